//! Two ways to catch a worker in the middle of a phase, so that no test depends on timing.

use crate::sandbox::{Sandbox, until};
use serde::{Deserialize, Serialize};
use sluice::mapreduce::{
    Emit, Host, InputSplit, Job, JobFactory, Layout, OutputFormat, PartBytes, PartitionContext,
    RecordBoundaries, Records, Result, SkewSplitter,
};
use sluice_variants::Variants;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread;

/// Stops tasks for as long as a file exists in the cluster's folder, which is where its workers
/// run.
pub struct Gate(PathBuf);

impl Gate {
    pub fn close(sandbox: &Sandbox, task: &str) -> Gate {
        let gate = sandbox.path("cluster").join(task);
        fs::write(&gate, "").unwrap();
        Gate(gate)
    }

    /// The first worker that is stopped at the gate.
    pub fn caught(&self, sandbox: &Sandbox) -> String {
        let cluster = sandbox.cluster();
        let caught = || {
            let left_a_mark = |pid: i32| self.0.with_extension(pid.to_string()).exists();
            cluster.nodes().iter().find(|node| left_a_mark(node.process.as_ref().unwrap().pid))
        };
        until("a task reaches the gate", || caught().is_some());
        caught().unwrap().name.clone()
    }

    pub fn open(self) {
        fs::remove_file(self.0).unwrap();
    }

    fn pass(task: &str) {
        if Path::new(task).exists() {
            let worker = std::os::unix::process::parent_id();
            fs::write(format!("{task}.{worker}"), "").unwrap();
            until("the gate opens", || !Path::new(task).exists());
        }
    }
}

/// Mapping this byte of `poison.bam` passes the gate `poison`, and then crashes if the file
/// `deadly` exists.
pub const POISON_AT: u64 = 100_000;

/// `variants`, with gates named `start`, `map` and `reduce`.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Gated {
    #[command(flatten)]
    variants: Variants,
}

impl JobFactory for Gated {
    const NAME: &'static str = Variants::NAME;
    const ABOUT: &'static str = Variants::ABOUT;

    fn prepare(&mut self) -> Result<()> {
        self.variants.prepare()
    }

    fn output_format(name: &str) -> Box<dyn OutputFormat> {
        let format = Variants::output_format(name);
        if Path::new("other-compressor").exists() { Box::new(Padded(format)) } else { format }
    }

    fn open(self, host: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(GatedJob { job: self.variants.open(host)?, maps: AtomicU32::new(0) }))
    }
}

/// A VCF with the same text in other bytes, as another build of its compressor might make it. Only
/// workers open a format by its name, so the client does not use this one.
struct Padded(Box<dyn OutputFormat>);

impl OutputFormat for Padded {
    fn name(&self) -> String {
        self.0.name()
    }

    fn layout(&self) -> Layout {
        self.0.layout()
    }

    fn write_part(
        &self,
        part: PartBytes<'_>,
        header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> std::io::Result<Vec<u8>> {
        let index = self.0.write_part(part, header, out)?;
        out.write_all(self.layout().trailer()).map(|()| index)
    }
}

struct GatedJob {
    job: Box<dyn Job>,
    maps: AtomicU32,
}

impl Job for GatedJob {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        Gate::pass("start");
        if split.name.ends_with("poison.bam") && split.range.contains(&POISON_AT) {
            Gate::pass("poison");
            if Path::new("deadly").exists() {
                std::process::abort();
            }
        }
        let boundaries = self.job.map(split, out);
        // Not at once: the worker should have finished work to lose too.
        if self.maps.fetch_add(1, SeqCst) >= 10 {
            Gate::pass("map");
        }
        boundaries
    }

    fn reduce(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        self.job.reduce(partition, records, out).inspect(|()| Gate::pass("reduce"))
    }

    fn check_input(&self, file: &InputSplit<'_>) -> Result<()> {
        self.job.check_input(file)
    }

    fn combines(&self) -> bool {
        self.job.combines()
    }

    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        self.job.combine(key, value, other)
    }

    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        self.job.group(key)
    }

    fn skew_splitter(&self) -> Option<&dyn SkewSplitter> {
        self.job.skew_splitter()
    }

    fn bound_hints(&self) -> Vec<Vec<u8>> {
        self.job.bound_hints()
    }

    fn output_format(&self) -> Box<dyn OutputFormat> {
        self.job.output_format()
    }
}

/// More than a TLS handshake and a ticket: these bytes are a transfer's own.
const TRIP_BYTES: usize = 4096;

/// A relay before every worker's data port. Once armed, it withholds the rest of the first transfer
/// that it sees under way, and of every later one, until it is disarmed.
#[derive(Default)]
pub struct Tripwire {
    armed: AtomicBool,
    caught: OnceLock<String>,
}

impl Tripwire {
    /// Restarts the workers behind relays.
    pub fn lay(sandbox: &Sandbox) -> Arc<Tripwire> {
        let tripwire = Arc::new(Tripwire::default());
        let workers = sandbox.nodes().workers;
        sandbox.signal("worker", sluice::local_cluster::Signal::KILL);
        until("the workers are missed", || sandbox.workers_up() == 0);
        for worker in workers {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let config = sandbox.path("cluster").join(format!("{}.toml", worker.name));
            let mut config = fs::File::options().append(true).open(config).unwrap();
            writeln!(config, "advertise = '{}'", listener.local_addr().unwrap()).unwrap();
            let tripwire = tripwire.clone();
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    let Ok(far) = TcpStream::connect(&worker.address) else { continue };
                    for (from, to) in
                        [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
                    {
                        let (tripwire, worker) = (tripwire.clone(), worker.name.clone());
                        thread::spawn(move || tripwire.relay(from, to, worker));
                    }
                }
            });
        }
        sandbox.restart();
        tripwire
    }

    pub fn arm(&self, armed: bool) {
        self.armed.store(armed, SeqCst);
    }

    /// The worker at one end of the first transfer that was cut short.
    pub fn caught(&self) -> String {
        until("a transfer is under way", || self.caught.get().is_some());
        self.caught.get().unwrap().clone()
    }

    fn relay(&self, mut from: TcpStream, mut to: TcpStream, worker: String) {
        let _ = to.set_nodelay(true);
        let (mut buffer, mut relayed_bytes) = ([0; TRIP_BYTES], 0);
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            relayed_bytes += length;
            if relayed_bytes > TRIP_BYTES && self.armed.load(SeqCst) {
                self.caught.get_or_init(|| worker.clone());
                until("the tripwire is disarmed", || !self.armed.load(SeqCst));
            }
            if to.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Write);
    }
}
