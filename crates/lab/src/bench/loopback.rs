//! A cluster on plain loopback, with TLS, for benchmarks whose ports are faster than the lab's switch can be.

use super::look_ups::printed_by;
use anyhow::{Context, Result, ensure};
use nix::unistd::{SysconfVar, sysconf};
use serde_json::Value;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

/// It is at rest once it has used fewer cores than this for so many seconds.
const RESTING_CORES: f64 = 0.2;
const RESTING_SECONDS: usize = 4;

/// It is stopped when this is dropped, and its folder stays.
pub struct Loopback {
    sluice: PathBuf,
    folder: PathBuf,
}

impl Loopback {
    /// Starts the cluster that a folder has, or else a new one with these options of `sluice cluster up`.
    pub fn up(sluice: PathBuf, folder: &Path, options: &str) -> Result<Loopback> {
        let cluster = Loopback { sluice, folder: folder.into() };
        let options = options.split(' ').filter(|_| !folder.exists());
        let mut up = cluster.sluice();
        printed_by(up.args(["cluster", "up", "--dir"]).arg(folder).args(options))?;
        Ok(cluster)
    }

    /// The command line, as the cluster's operator.
    pub fn sluice(&self) -> Command {
        let mut command = Command::new(&self.sluice);
        command.env("SLUICE_CLUSTER", &self.folder);
        command
    }

    /// What a command prints with `--json`.
    pub fn ask(&self, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<Value> {
        Ok(serde_json::from_slice(&printed_by(self.sluice().args(words).arg("--json"))?)?)
    }

    /// The folder of its credentials.
    pub fn credentials(&self) -> PathBuf {
        self.folder.join("credentials")
    }

    /// The processes of the nodes whose names begin so.
    pub fn processes(&self, name: &str) -> Result<Vec<u64>> {
        let record = fs::read(self.folder.join("sluice-cluster.json"))?;
        let record: Value = serde_json::from_slice(&record)?;
        let nodes = record["nodes"].as_array().into_iter().flatten();
        let named =
            nodes.filter(|node| node["name"].as_str().is_some_and(|own| own.starts_with(name)));
        named.map(|node| node["process"]["pid"].as_u64().context("a node is not running")).collect()
    }

    /// The processor time of all nodes so far, with that of their executors. Fails if a node has ended.
    pub fn cpu_s(&self) -> Result<f64> {
        let of_node = |node| Ok(cpu_s_of(node).context("a node has ended")? + cpu_s_below(node));
        self.processes("")?.into_iter().map(of_node).sum()
    }

    /// Waits until it has done the work that it does in idle time.
    pub fn await_rest(&self, timeout: Duration) -> Result<()> {
        let (began, mut readings) = (Instant::now(), Vec::new());
        loop {
            readings.push(self.cpu_s()?);
            if let Some(last) = readings.last_chunk::<{ RESTING_SECONDS + 1 }>()
                && last.windows(2).all(|step| step[1] - step[0] < RESTING_CORES)
            {
                return Ok(());
            }
            ensure!(began.elapsed() < timeout, "the cluster never comes to rest");
            std::thread::sleep(Duration::from_secs(1));
        }
    }
}

impl Drop for Loopback {
    fn drop(&mut self) {
        _ = printed_by(self.sluice().args(["cluster", "stop", "--dir"]).arg(&self.folder));
    }
}

/// That of a process, and of its children that have ended.
fn cpu_s_of(process: u64) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let fields = text.rsplit(") ").next()?.split(' ');
    let ticks: u64 = fields.skip(11).take(4).flat_map(str::parse::<u64>).sum();
    Some(ticks as f64 / sysconf(SysconfVar::CLK_TCK).ok()?? as f64)
}

/// That of its running children.
fn cpu_s_below(process: u64) -> f64 {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    String::from_iter(lists).split(' ').flat_map(str::parse).filter_map(cpu_s_of).sum()
}
