//! A folder in which a test types commands as a user would, against real processes that it can
//! kill.

#![allow(dead_code, reason = "each test binary uses a part")]

use flate2::read::MultiGzDecoder;
use serde_json::Value;
use sluice::local_cluster::{LocalCluster, Node, Signal};
use sluice_cohort::{Cohort, Shape};
use sluice_protocol::{ClusterStatus, JobStatus, Purpose};
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::{NamedTempFile, TempDir};

/// No test depends on speed. This only turns a hang into a failure.
const HANG: Duration = Duration::from_secs(180);

pub const VARIANTS: &str = "variants --reference cohort/reference.fa";
pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/python");

pub struct Sandbox {
    folder: TempDir,
    program: PathBuf,
    environment: Vec<(&'static str, String)>,
    /// The user and group that commands run as, if not the test's own.
    user: Option<u32>,
}

impl Sandbox {
    pub fn new() -> Sandbox {
        Sandbox::of(env!("CARGO_BIN_EXE_sluice").into())
    }

    pub fn of(program: PathBuf) -> Sandbox {
        let folder = tempfile::tempdir().unwrap();
        Sandbox { folder, program, environment: Vec::new(), user: None }
    }

    /// A sandbox whose commands are bound by the modes of files, even if the test runs as root.
    pub fn unprivileged() -> Sandbox {
        const NOBODY: u32 = 65534;
        let mut sandbox = Sandbox::new();
        if rustix::process::geteuid().is_root() {
            // The build may lie where that user cannot go.
            let copy = sandbox.path("sluice");
            sandbox.shell(&format!("cp '{}' . && chown {NOBODY} .", sandbox.program.display()));
            (sandbox.program, sandbox.user) = (copy, Some(NOBODY));
        }
        sandbox
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The names in a folder, hidden ones too, in order.
    pub fn names(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(folder)).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// Sets a variable for all further commands.
    pub fn set(&mut self, name: &'static str, value: impl Into<String>) {
        self.environment.push((name, value.into()));
    }

    fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let cluster = if self.path("cluster/client.toml").exists() { "cluster" } else { "" };
        let mut command = Command::new(program);
        command.current_dir(&self.folder).envs(self.environment.clone());
        command.env("SLUICE_CLUSTER", cluster).env_remove("SLUICE_CREDENTIAL");
        if let Some(user) = self.user {
            command.uid(user).gid(user).env("HOME", self.folder.path());
        }
        command
    }

    /// Runs a script that must succeed, with `sluice` on its path, and returns what it printed.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        let folder = self.program.with_file_name("");
        let script = format!("set -eo pipefail; PATH={}:$PATH\n{script}", folder.display());
        let limit = HANG.as_secs().to_string();
        let done = self.command("timeout").args([&limit, "bash", "-c", &script]).output().unwrap();
        let [printed, said] = [&done.stdout, &done.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(done.status.success(), "{script}\n{printed:.2000}\n{said}");
        printed.into()
    }

    /// The bytes that have crossed the switch for this purpose.
    pub fn moved(&self, purpose: Purpose) -> u64 {
        self.nodes().bytes.get(&purpose).copied().unwrap_or(0)
    }

    /// Restarts the workers, with their settings changed by a `sed` script.
    pub fn reconfigure_workers(&self, edit: &str) {
        self.signal("worker", Signal::KILL);
        until("the workers have left", || self.workers_up() == 0);
        self.shell(&format!("sed -i '{edit}' cluster/worker-*.toml"));
        self.restart();
    }

    /// Starts `sluice --json`, on the sandbox's cluster if it has one. `FOLDER/*END` is expanded.
    pub fn start(&self, line: &str) -> Running {
        let mut command = self.command(&self.program);
        command.arg("--json");
        for word in line.split_whitespace() {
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
        Running { line: line.into(), child: command.spawn().unwrap(), stdout, stderr }
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> Value {
        self.start(line).ends_with(0)
    }

    /// Runs a command that must fail, with an error that mentions `reason`.
    #[track_caller]
    pub fn fails(&self, line: &str, reason: &str) -> Value {
        let answer = self.start(line).ends_with(1);
        assert!(
            answer["error"].as_str().unwrap().contains(reason),
            "`{line}` did not say `{reason}`: {answer}"
        );
        answer
    }

    /// Starts a cluster. Unless told otherwise it has three schedulers, so killing two stops it.
    pub fn up(&self, options: &str) {
        let schedulers = if options.contains("--schedulers") { "" } else { "--schedulers 3" };
        self.ok(&format!("cluster up --dir cluster {schedulers} {options}"));
    }

    pub fn cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.path("cluster")).unwrap()
    }

    pub fn status(&self, job: u64) -> JobStatus {
        serde_json::from_value(self.ok(&format!("status {job}"))).unwrap()
    }

    pub fn nodes(&self) -> ClusterStatus {
        serde_json::from_value(self.ok("nodes")).unwrap()
    }

    pub fn workers_up(&self) -> usize {
        self.nodes().workers.iter().filter(|worker| worker.up).count()
    }

    pub fn leader(&self) -> String {
        format!(
            "scheduler-{}",
            self.nodes().schedulers.iter().find(|scheduler| scheduler.leads).unwrap().id
        )
    }

    /// Signals the node of this name, or with `worker` or `scheduler` all of that kind. All must be
    /// alive.
    pub fn signal(&self, name: &str, signal: Signal) {
        let cluster = self.cluster();
        let named = |node: &&Node| node.name == name || node.name.starts_with(&format!("{name}-"));
        let nodes: Vec<_> = cluster.nodes().iter().filter(named).collect();
        assert!(
            !nodes.is_empty() && nodes.iter().all(|node| node.is_alive()),
            "{name} is not running"
        );
        nodes.iter().for_each(|node| node.signal(signal));
        until("the node is dead", || {
            signal != Signal::KILL || !nodes.iter().any(|node| node.is_alive())
        });
    }

    /// Starts the nodes that were killed, and waits until all workers have joined.
    pub fn restart(&self) {
        tokio::runtime::Runtime::new().unwrap().block_on(self.cluster().start()).unwrap();
    }

    /// Makes `cohort/`, and returns the VCF that one machine makes of it, checked against the
    /// generator's.
    pub fn cohort(&self, bytes: u64) -> Vec<u8> {
        let shape = Shape::new(bytes, 5, 7);
        let cohort = Cohort::generate(&self.path("cohort"), shape).unwrap();
        assert!(cohort.truth.rows() > 20, "the cohort is too small to show anything");
        self.ok(&format!("run {VARIANTS} --cluster= -o expected cohort/*.bam"));
        cohort.truth.check(&self.path("expected/variants.vcf.gz")).unwrap();
        self.vcf("expected")
    }

    pub fn vcf(&self, folder: &str) -> Vec<u8> {
        let mut text = Vec::new();
        let file = File::open(self.path(folder).join("variants.vcf.gz")).unwrap();
        MultiGzDecoder::new(file).read_to_end(&mut text).unwrap();
        text
    }

    /// A folder's parts, joined.
    pub fn parts(&self, folder: &str) -> Vec<u8> {
        self.names(folder)
            .iter()
            .flat_map(|name| fs::read(self.path(folder).join(name)).unwrap())
            .collect()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let Ok(cluster) = LocalCluster::open(&self.path("cluster")) else { return };
        let mut panicked = Vec::new();
        for Node { name, .. } in cluster.nodes() {
            let log =
                fs::read_to_string(cluster.dir().join(format!("{name}.log"))).unwrap_or_default();
            panicked.extend(log.contains("panicked").then(|| name.clone()));
            if std::thread::panicking() || panicked.contains(name) {
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {name}\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
        let removed = cluster.remove();
        assert!(
            std::thread::panicking() || (removed.is_ok() && panicked.is_empty()),
            "{removed:?} {panicked:?}"
        );
    }
}

/// A command that has been started.
pub struct Running {
    line: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Running {
    pub fn said(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    #[track_caller]
    pub fn until_it_says(&mut self, words: &str) {
        until(&format!("it says `{words}`"), || {
            self.child.try_wait().unwrap().is_some() || self.said().contains(words)
        });
        assert!(self.said().contains(words), "it ended without saying `{words}`");
    }

    pub fn press_ctrl_c(&self) {
        self.signal(Signal::INT);
    }

    pub fn signal(&self, signal: Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.child), signal)
            .unwrap();
    }

    /// Waits for its end, checks its exit status, and returns the one object that it printed.
    #[track_caller]
    pub fn ends_with(mut self, code: i32) -> Value {
        until(&format!("`{}` ends", self.line), || self.child.try_wait().unwrap().is_some());
        let printed = fs::read_to_string(&self.stdout).unwrap();
        assert_eq!(
            self.child.wait().unwrap().code(),
            Some(code),
            "`{}` printed {printed}",
            self.line
        );
        serde_json::from_str(&printed).unwrap()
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

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < HANG, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Whether a command that a test needs works here. If not, the test is skipped, but never in CI.
pub fn has_tool(command: &str) -> bool {
    let works =
        Command::new("sh").args(["-c", command]).output().is_ok_and(|it| it.status.success());
    if !works {
        assert!(
            std::env::var("CI").as_deref() != Ok("true"),
            "`{command}` fails; run `make setup`"
        );
        let _ = std::io::Write::write_all(
            &mut std::io::stderr(),
            format!("SKIPPED: `{command}` fails\n").as_bytes(),
        );
    }
    works
}
