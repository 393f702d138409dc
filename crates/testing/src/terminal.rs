//! A folder in which a test types commands as a user would.

use crate::{HANG, printed_by, until, until_within};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::Value;
use sluice_protocol::{ClusterStatus, JobStatus};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tempfile::{NamedTempFile, TempDir};

/// A temporary folder, and the `sluice` program to run in it. Commands use the cluster in its
/// subfolder `cluster`, if there is one.
pub struct Terminal {
    /// The `sluice` program.
    pub program: PathBuf,
    /// What starts that program elsewhere, such as on a client of a lab.
    pub launcher: Option<Command>,
    /// A command that takes longer than this has hung.
    pub timeout: Duration,
    folder: TempDir,
    environment: Vec<(&'static str, String)>,
    /// The user and group that commands run as, if not the test's own.
    user: Option<u32>,
}

impl Terminal {
    /// Makes the folder.
    pub fn new(program: PathBuf) -> Terminal {
        Terminal::within(tempfile::tempdir().unwrap(), program)
    }

    /// Makes the folder in memory, if there is room there and programs may run from it. The test then
    /// does not wait for a disk that others use too.
    pub fn in_memory(program: PathBuf) -> Terminal {
        let is_fit = rustix::fs::statvfs("/dev/shm").is_ok_and(|it| {
            it.f_bavail * it.f_frsize > 4 << 30
                && !it.f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC)
        });
        match is_fit.then(|| tempfile::tempdir_in("/dev/shm")) {
            Some(Ok(folder)) => Terminal::within(folder, program),
            _ => Terminal::new(program),
        }
    }

    fn within(folder: TempDir, program: PathBuf) -> Terminal {
        // Without keys, a program would ask the cloud's metadata service for some.
        let mut environment = vec![("AWS_METADATA_ENDPOINT", "http://127.0.0.1:1".into())];
        // Each test is a user of its own, and sees no other's notes of adoptions.
        environment.push(("XDG_STATE_HOME", folder.path().join(".state").display().to_string()));
        Terminal { program, launcher: None, timeout: HANG, folder, environment, user: None }
    }

    /// Has further commands bound by the modes of files, even if the test runs as root.
    pub fn drop_privileges(&mut self) {
        const NOBODY: u32 = 65534;
        if geteuid().is_root() {
            // The build may lie where that user cannot go.
            self.shell(&format!("cp '{}' . && chown {NOBODY} .", self.program.display()));
            (self.program, self.user) = (self.path("sluice"), Some(NOBODY));
        }
    }

    /// A path in the folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Writes a file in the folder, and any folders that it needs.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.path(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, content)).unwrap();
    }

    /// The names in a folder, hidden ones too, in order.
    pub fn names(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(folder)).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// A folder's files, joined.
    pub fn parts(&self, folder: &str) -> Vec<u8> {
        let read = |name: String| fs::read(self.path(folder).join(name)).unwrap();
        self.names(folder).into_iter().flat_map(read).collect()
    }

    /// Sets a variable for all further commands.
    pub fn set(&mut self, name: &'static str, value: impl Into<String>) {
        self.environment.push((name, value.into()));
    }

    /// The variables that tell its commands how to reach S3. Of two with one name the later counts.
    pub fn s3_settings(&self) -> Vec<(&'static str, String)> {
        self.environment.iter().filter(|(name, _)| name.starts_with("AWS_")).cloned().collect()
    }

    fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let cluster = if self.path("cluster/client.toml").exists() { "cluster" } else { "" };
        let mut command = Command::new(program);
        command.env("SLUICE_CLUSTER", cluster).env_remove("SLUICE_CREDENTIAL");
        command.current_dir(&self.folder).envs(self.environment.clone());
        if let Some(user) = self.user {
            command.uid(user).gid(user).env("HOME", self.folder.path());
        }
        command
    }

    /// Runs a script that must succeed, with `sluice` on its path, and returns what it printed.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        let folder = self.program.with_file_name("");
        let script = format!("set -euo pipefail; PATH={}:$PATH\n{script}", folder.display());
        let limit = self.timeout.as_secs().to_string();
        printed_by(self.command("timeout").args([&limit, "bash", "-c", &script]))
    }

    /// Starts `sluice --json`. The words may be quoted, and `FOLDER/*END` is expanded.
    pub fn start(&self, line: &str) -> Running {
        let mut command = match &self.launcher {
            Some(launcher) => self.command(launcher.get_program()),
            None => self.command(&self.program),
        };
        command.args(self.launcher.iter().flat_map(Command::get_args)).arg("--json");
        for word in shlex::split(line).expect("a quote is not closed") {
            let Some((folder, end)) = word.split_once("/*") else {
                command.arg(word);
                continue;
            };
            let names = self.names(folder).into_iter().filter(|name| name.ends_with(end));
            command.args(names.map(|name| format!("{folder}/{name}")));
        }
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command
            .stdin(Stdio::null())
            .stdout(stdout.reopen().unwrap())
            .stderr(stderr.reopen().unwrap());
        let child = command.spawn().unwrap();
        Running { line: line.into(), timeout: self.timeout, child, stdout, stderr }
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> Value {
        let answer = self.start(line).ends_with(0);
        assert!(answer["error"].is_null(), "`{line}`: {answer}");
        answer
    }

    /// Runs a command that must fail, with an error that mentions `reason`.
    #[track_caller]
    pub fn fails(&self, line: &str, reason: &str) -> Value {
        self.exits(1, line, reason)
    }

    /// The same, for another exit status.
    #[track_caller]
    pub fn exits(&self, code: i32, line: &str, reason: &str) -> Value {
        let answer = self.start(line).ends_with(code);
        let error = answer["error"].as_str().unwrap();
        assert!(error.contains(reason), "`{line}` did not say `{reason}`: {answer}");
        answer
    }

    /// What `sluice status` says.
    pub fn status(&self, job: u64) -> JobStatus {
        serde_json::from_value(self.ok(&format!("status {job}"))).unwrap()
    }

    /// What `sluice nodes` says.
    pub fn nodes(&self) -> ClusterStatus {
        serde_json::from_value(self.ok("nodes")).unwrap()
    }
}

/// A command that has been started.
pub struct Running {
    line: String,
    timeout: Duration,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Running {
    /// Its standard error so far.
    pub fn said(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    /// Waits for these words on its standard error.
    #[track_caller]
    pub fn until_it_says(&mut self, words: &str) {
        until(&format!("it says `{words}`"), || {
            self.child.try_wait().unwrap().is_some() || self.said().contains(words)
        });
        assert!(self.said().contains(words), "it ended without saying `{words}`");
    }

    /// Interrupts it.
    pub fn press_ctrl_c(&self) {
        self.signal(Signal::INT);
    }

    /// Sends it a signal.
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits for its end, and returns the one object that it printed.
    #[track_caller]
    pub fn ends(&mut self) -> Value {
        let what = format!("`{}` ends", self.line);
        until_within(self.timeout, &what, || self.child.try_wait().unwrap().is_some());
        let printed = fs::read_to_string(&self.stdout).unwrap();
        let status = self.child.wait().unwrap();
        serde_json::from_str(&printed).unwrap_or_else(|_| panic!("{status}; it printed {printed}"))
    }

    /// The same, and checks its exit status.
    #[track_caller]
    pub fn ends_with(mut self, code: i32) -> Value {
        let answer = self.ends();
        assert_eq!(self.child.wait().unwrap().code(), Some(code), "`{}`: {answer}", self.line);
        answer
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.line, self.said());
        }
    }
}
