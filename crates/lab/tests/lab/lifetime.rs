//! However a lab ends, nothing is left of it.

use crate::rig::*;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, geteuid};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

const UP: &str = "up --workers 2 --slots 1 --port-rate 1Mbit --no-engine";

/// A folder, and the command line for a lab in it.
struct Site {
    dir: TempDir,
    program: PathBuf,
    user: Option<u32>,
}

impl Site {
    fn new() -> Option<Site> {
        host_allows_labs().then(|| Site {
            dir: tempfile::tempdir().unwrap(),
            program: SLUICE_LAB.into(),
            user: None,
        })
    }

    fn lab(&self, words: &str) -> Command {
        let (mut command, mut words) = (Command::new(&self.program), words.split(' '));
        command.args(words.next()).arg("--dir").arg(self.dir.path()).args(words).current_dir("/");
        if let Some(user) = self.user {
            command.uid(user).gid(user);
        }
        command
    }

    /// Starts a lab, and in it a process that would run for ever and has no parent to end it.
    fn up(&self) {
        said(self.lab(UP));
        let mut daemon = self.lab("exec -- sh -c");
        daemon
            .arg("setsid sh -c 'while sleep 1; do :; done' $0 >/dev/null 2>&1 &")
            .arg(self.dir.path());
        said(daemon);
        eventually(|| self.processes().len() >= 4);
    }

    /// Every process that has the folder on its command line.
    fn processes(&self) -> Vec<Pid> {
        let names_it = |process: &Path| {
            let words = fs::read(process.join("cmdline")).unwrap_or_default();
            String::from_utf8_lossy(&words).contains(self.dir.path().to_str().unwrap())
        };
        let ours = fs::read_dir("/proc").unwrap().flatten().filter(|entry| names_it(&entry.path()));
        ours.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .map(Pid::from_raw)
            .collect()
    }

    /// The reaper, init and the supervisor: each is the parent of the next. Their ids may have
    /// wrapped around.
    fn own_processes(&self) -> [Pid; 3] {
        let read =
            |pid: &Pid, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        let mut own = self.processes();
        own.retain(|pid| read(pid, "cmdline").contains("\0supervise\0"));
        let is_parent = |parent: &Pid, child: &Pid| {
            read(child, "status").contains(&format!("PPid:\t{parent}\n"))
        };
        let child_of = |parent: &Pid| own.iter().copied().find(|child| is_parent(parent, child));
        let line = |reaper: &Pid| {
            child_of(reaper).and_then(|init| Some([*reaper, init, child_of(&init)?]))
        };
        own.iter().find_map(line).expect("the lab has three processes")
    }

    fn is_clean(&self) -> bool {
        self.processes().is_empty() && fs::read_dir(&self.dir).unwrap().next().is_none()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let _ = self.lab("down").output();
    }
}

#[test]
fn down_leaves_nothing_and_the_hosts_network_is_never_touched() {
    let Some(site) = Site::new() else { return };
    let devices = || fs::read_to_string("/proc/net/dev").unwrap().lines().count();
    let before = devices();
    site.up();
    assert_eq!(devices(), before);
    assert!(String::from_utf8_lossy(&site.lab(UP).output().unwrap().stderr).contains("already up"));
    said(site.lab("down"));
    assert!(site.is_clean());
}

#[test]
fn a_crash_of_any_of_the_labs_own_processes_ends_all() {
    let Some(site) = Site::new() else { return };
    for victim in 0..3 {
        site.up();
        kill(site.own_processes()[victim], Signal::SIGKILL).unwrap();
        eventually(|| site.processes().is_empty());
        said(site.lab("down"));
        assert!(site.is_clean());
    }
}

#[test]
fn a_lab_ends_with_the_command_that_was_starting_it() {
    let Some(site) = Site::new() else { return };
    // At this rate the calibration takes over a minute.
    let up = Running::start(site.lab("up --workers 2 --slots 1 --port-rate 16kbit --no-engine"));
    eventually(|| site.processes().len() >= 4);
    drop(up);
    eventually(|| site.is_clean());
}

#[test]
fn it_needs_no_root() {
    let Some(mut site) = Site::new() else { return };
    let programs = tempfile::tempdir().unwrap();
    if geteuid().is_root() {
        let nobody = 65534;
        if !Command::new("unshare")
            .args(["-rn", "true"])
            .uid(nobody)
            .gid(nobody)
            .status()
            .is_ok_and(|it| it.success())
        {
            return skip("this host allows no user namespaces");
        }
        // Copied by another process, as a file that this one has open for writing cannot be run.
        sluice_testing::printed_by(Command::new("cp").arg(SLUICE_LAB).arg(programs.path()));
        for folder in [programs.path(), site.dir.path()] {
            fs::set_permissions(folder, fs::Permissions::from_mode(0o777)).unwrap();
        }
        (site.program, site.user) = (programs.path().join("sluice-lab"), Some(nobody));
    }
    site.up();
    for words in [
        "fault partition worker-0",
        "fault slow-link worker-1 100kbit",
        "fault pause client-0",
        "meter --json",
        "down",
    ] {
        said(site.lab(words));
    }
    assert!(site.is_clean());
}

#[test]
fn a_folder_with_a_space_will_do_and_every_command_takes_json() {
    let Some(mut site) = Site::new() else { return };
    site.dir = tempfile::Builder::new().prefix("my lab").tempdir().unwrap();
    let lines = [
        &format!("{UP} --json"),
        "exec -- grep -c shim.so /proc/self/maps",
        "fault heal --json",
        "down --json",
    ];
    for words in lines {
        serde_json::from_str::<serde_json::Value>(&said(site.lab(words))).unwrap();
    }
}

#[test]
fn exec_finds_the_programs_beside_the_lab_without_a_path_to_them() {
    let Some(site) = Site::new() else { return };
    said(site.lab(UP));
    let mut exec = site.lab("exec -- sluice-lab --version");
    exec.env("PATH", "/usr/bin:/bin");
    assert!(said(exec).contains("sluice-lab"));
}
