//! A process that outlives its parent, and can still be told from one that has inherited its id.

use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

/// One run of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    /// Its id, which is also that of its process group.
    pub pid: i32,
    /// Which boot of the machine it began in, and at which tick.
    start_time: String,
}

impl Process {
    /// Starts `command` in a group of its own, where the terminal's signals do not reach it.
    pub(super) fn spawn(command: &mut Command, log: File) -> io::Result<Process> {
        let mut child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        let pid = child.id() as i32;
        let start_time = start_time(pid).unwrap_or_default();
        // Matters only to a parent that stays, such as a test.
        std::thread::spawn(move || child.wait());
        Ok(Process { pid, start_time })
    }

    /// Whether it still runs, or is paused.
    pub fn is_alive(&self) -> bool {
        start_time(self.pid).is_some_and(|start_time| start_time == self.start_time)
    }

    /// Whether it runs in another folder than `dir`. Each node is started in its cluster's.
    pub(super) fn is_node_of_another(&self, dir: &Path) -> bool {
        let inode = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
        let own = inode(format!("/proc/{}/cwd", self.pid).as_ref());
        own.is_some() && own != inode(dir)
    }

    /// Signals it and its children, unless it has ended.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid)
            && self.is_alive()
        {
            let _ = kill_process_group(pid, signal);
        }
    }
}

/// See proc_pid_stat(5).
fn start_time(pid: i32) -> Option<String> {
    const STATE: usize = 0;
    const THREADS: usize = 17;
    const START_TIME: usize = 19;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    // Until its last thread has gone, a dying process still holds its ports and its files.
    if matches!(*fields.get(STATE)?, "Z" | "X") && matches!(*fields.get(THREADS)?, "0" | "1") {
        return None;
    }
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(format!("{}/{}", boot.trim(), fields.get(START_TIME)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_process_with_the_same_id_is_left_alone() {
        let mut other = Command::new("sleep").arg("600").process_group(0).spawn().unwrap();
        let pid = other.id() as i32;
        Process { pid, start_time: "an earlier boot/1".into() }.signal(Signal::KILL);
        Process { pid, start_time: start_time(pid).unwrap() }.signal(Signal::TERM);
        let ended_by = std::os::unix::process::ExitStatusExt::signal(&other.wait().unwrap());
        assert_eq!(ended_by, Some(Signal::TERM.as_raw()));
    }
}
