//! A job that prints its input's lines in order, and that a test can hold up at a [`Gate`].

use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::*;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Probe {}

impl JobFactory for Probe {
    const NAME: &'static str = "probe";
    const ABOUT: &'static str = "Sorts lines";

    fn open(self, _: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(self))
    }
}

impl Job for Probe {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let mut lines = Lines::new(split);
        while let Some(line) = lines.next_line()? {
            match line {
                b"panic" => panic!("as it was told to"),
                b"abort" => std::process::abort(),
                b"killed" => kill_process(getpid(), Signal::KILL).unwrap(),
                b"exit" => std::process::exit(0),
                b"hoard" => drop(std::hint::black_box(Vec::<u8>::with_capacity(6 << 30))),
                b"borrow" => std::mem::forget(split.workspace.borrow(1 << 40)),
                _ => wait_at("map", line),
            }
            out.emit(line, b"")?;
            out.count("lines", 1);
        }
        Ok(split.exact_boundaries())
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, key: &[u8], _: &mut Vec<u8>, _: &[u8]) -> Result<()> {
        wait_at("flush", key);
        wait_at("combine", key);
        if key.starts_with(b"flush ") {
            Err(Failure::Retryable("the flush fails".into()))
        } else {
            Ok(())
        }
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        while let Some((key, _)) = records.next()? {
            wait_at("reduce", key);
            match key {
                b"sleep" => std::thread::sleep(std::time::Duration::MAX),
                b"spin" => loop {
                    std::hint::spin_loop()
                },
                _ => {}
            }
            out.write_all(&[key, b"\n"].concat()).map_err(unwritable)?;
        }
        Ok(())
    }
}

/// A line that ends in `PHASE PATH` holds that phase up until the gate at `PATH` is open. The waiting is left to
/// another program, which tells the gate its process id.
fn wait_at(phase: &str, line: &[u8]) {
    const WAIT: &str = "echo $$ >$0.pid; : >$0.reached
        while [ -e $0.reached ] && [ ! -e $0.open ]; do sleep 0.01; done";
    if let Some((word, path)) = String::from_utf8_lossy(line).split_once(' ')
        && word.ends_with(phase)
    {
        Command::new("sh").args(["-c", WAIT, path]).status().unwrap();
    }
}

pub struct Gate(PathBuf);

impl Gate {
    pub fn new(folder: &Path) -> Gate {
        Gate(folder.join(format!(".gate{}", rand::random::<u64>())))
    }

    pub fn line(&self, phase: &str) -> String {
        format!("{phase} {}\n", self.0.display())
    }

    pub async fn reached(&self) {
        crate::script::until("the gate is reached", || self.mark("reached").exists()).await;
    }

    /// Waits until the program that reached the gate has ended, though the gate is shut.
    pub async fn deserted(&self) {
        let pid = fs::read_to_string(self.mark("pid")).unwrap();
        // A process that has ended has no arguments, even if nobody has waited for it.
        let arguments = || fs::read(format!("/proc/{}/cmdline", pid.trim())).unwrap_or_default();
        crate::script::until("the gate is deserted", || arguments().is_empty()).await;
    }

    pub fn open(&self) {
        fs::write(self.mark("open"), "").unwrap();
    }

    /// Makes a gate that has been passed as new.
    pub fn shut(&self) {
        ["open", "reached"].iter().for_each(|it| fs::remove_file(self.mark(it)).unwrap());
    }

    fn mark(&self, what: &str) -> PathBuf {
        self.0.with_extension(what)
    }
}
