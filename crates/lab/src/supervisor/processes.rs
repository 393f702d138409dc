//! The processes on a node: all those in its network namespace, whoever started them.
//!
//! The supervisor's `/proc` shows the lab's processes and no others, so no signal can stray.

use crate::Usage;
use anyhow::{Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// A process may have to finish a write to a busy disk before it obeys.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The unit of CPU time in `/proc`, on every Linux.
const TICKS_PER_S: f64 = 100.0;

/// The processes in the network namespaces that have these inodes.
pub fn within(namespaces: &BTreeSet<u64>) -> Result<Vec<Pid>> {
    let all =
        fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_within = |pid: &i32| {
        fs::metadata(format!("/proc/{pid}/ns/net")).is_ok_and(|ns| namespaces.contains(&ns.ino()))
    };
    Ok(all.filter(is_within).map(Pid::from_raw).collect())
}

/// Signals a node's processes, and any that they start meanwhile, until all have obeyed.
pub fn signal(namespace: u64, signal: Signal) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let mut pids = within(&BTreeSet::from([namespace]))?;
        pids.retain(|&pid| kill(pid, signal).is_ok());
        let obeyed = match signal {
            Signal::SIGKILL => pids.is_empty(),
            Signal::SIGSTOP => pids.iter().all(|&pid| is_stopped(pid)),
            _ => true,
        };
        if obeyed {
            return Ok(());
        } else if Instant::now() > deadline {
            bail!("processes {pids:?} did not obey {signal} within {TIMEOUT:?}");
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub fn usage(pids: &[Pid]) -> Usage {
    let mut usage = Usage { processes: pids.len(), ..Usage::default() };
    for pid in pids {
        let folder = Path::new("/proc").join(pid.to_string());
        // Its own time, and that of its children that have ended.
        let ticks: u64 = stat(&folder)
            .iter()
            .skip(11)
            .take(4)
            .filter_map(|field| field.parse::<u64>().ok())
            .sum();
        usage.cpu_s += ticks as f64 / TICKS_PER_S;
        usage.memory_bytes += size_bytes(&folder.join("smaps_rollup"), "Pss:").unwrap_or(0);
        usage.peak_resident_bytes += size_bytes(&folder.join("status"), "VmHWM:").unwrap_or(0);
    }
    usage
}

/// A thread that waits for a child to start is as good as stopped, and will not say so until the
/// child wakes. One that is traced, as a `stream` program is, stops in a state of its own.
fn is_stopped(pid: Pid) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.all(|thread| {
        let is_starting_a_child = || {
            fs::read_to_string(thread.path().join("wchan"))
                .is_ok_and(|at| at.contains("clone") || at.contains("fork"))
        };
        stat(&thread.path()).first().is_none_or(|state| ["T", "t", "Z"].contains(&&**state))
            || is_starting_a_child()
    })
}

/// The fields of `stat` from the state on.
fn stat(folder: &Path) -> Vec<String> {
    let line = fs::read_to_string(folder.join("stat")).unwrap_or_default();
    line.rsplit(')').next().unwrap_or_default().split_whitespace().map(String::from).collect()
}

fn size_bytes(file: &Path, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let kib: u64 = text
        .lines()
        .find_map(|line| line.strip_prefix(label))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()?;
    Some(kib * 1024)
}
