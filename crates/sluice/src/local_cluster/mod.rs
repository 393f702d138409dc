//! A whole cluster on this machine, as separate processes: `sluice cluster up`, `stop` and `down`.
//!
//! All of it lies in one folder, which only its owner can enter. A process is recorded there as
//! soon as it is started, and only recorded processes are ever signalled. Outside the nodes' own
//! folders, a file is deleted only if its content shows that it is the cluster's.

mod layout;
mod process;

pub use layout::Shape;
pub use process::Process;
pub use rustix::process::Signal;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sluice_client::{Client, Contact};
use sluice_wire::{sync_folder, write_durably};
use std::fs::TryLockError::WouldBlock;
use std::fs::{self, File, Permissions};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const RECORD: &str = "sluice-cluster.json";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A cluster on this machine. Dropping it leaves it running.
#[derive(Debug, Serialize, Deserialize)]
pub struct LocalCluster {
    #[serde(skip)]
    dir: PathBuf,
    /// Variables for the nodes that it starts, beside those of this process.
    #[serde(skip)]
    pub environment: Vec<(&'static str, String)>,
    program: PathBuf,
    nodes: Vec<Node>,
}

/// A scheduler or a worker. Its folder, its `.toml` and its `.log` bear its name.
#[derive(Debug, Serialize, Deserialize)]
pub struct Node {
    /// Such as `scheduler-1` or `worker-3`.
    pub name: String,
    /// Its latest run.
    pub process: Option<Process>,
}

impl Node {
    /// Whether its process runs, or is paused.
    pub fn is_alive(&self) -> bool {
        self.process.as_ref().is_some_and(Process::is_alive)
    }

    /// Signals its process, if that is alive.
    pub fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|process| process.signal(signal));
    }

    fn command(&self) -> &str {
        self.name.split('-').next().unwrap_or_default()
    }
}

impl LocalCluster {
    /// Makes `dir` if it is missing, and keeps others from starting a cluster there while the file is open.
    /// A start that fails deletes what it takes for its own.
    pub fn lock(dir: &Path) -> Result<File> {
        let shown = dir.display();
        fs::create_dir_all(dir).with_context(|| format!("cannot make {shown}"))?;
        let folder = File::open(dir).with_context(|| format!("cannot open {shown}"))?;
        // Some file systems cannot lock a folder.
        let is_taken = matches!(folder.try_lock(), Err(WouldBlock));
        ensure!(!is_taken, "another `cluster up` is at work in {shown}");
        Ok(folder)
    }

    /// Lays out a cluster of `program` in a new or empty folder, and starts nothing.
    pub fn create(dir: &Path, program: &Path, shape: &Shape) -> Result<LocalCluster> {
        let shown = dir.display();
        fs::create_dir_all(dir).with_context(|| format!("cannot make {shown}"))?;
        ensure!(dir.read_dir()?.next().is_none(), "{shown} is not empty; name a new folder");
        fs::set_permissions(dir, Permissions::from_mode(0o700))?;
        let dir = dir.canonicalize()?;
        let names = layout::write(&dir, shape).inspect_err(|_| drop(fs::remove_dir_all(&dir)))?;
        let nodes = names.into_iter().map(|name| Node { name, process: None }).collect();
        let cluster = LocalCluster { dir, environment: Vec::new(), program: program.into(), nodes };
        cluster.record()?;
        // Any later record will do as well as this one.
        sync_folder(&cluster.dir)?;
        Ok(cluster)
    }

    /// Opens the cluster in `dir`, running or not.
    pub fn open(dir: &Path) -> Result<LocalCluster> {
        let record = fs::read(dir.join(RECORD)).with_context(|| {
            format!("`sluice cluster up` made no cluster in {}; check --dir", dir.display())
        })?;
        let mut cluster: LocalCluster = serde_json::from_slice(&record)
            .with_context(|| dir.join(RECORD).display().to_string())?;
        // A copy of a cluster's folder has the record of the original's processes.
        for node in &mut cluster.nodes {
            node.process.take_if(|process| process.is_node_of_another(dir));
        }
        Ok(LocalCluster { dir: dir.canonicalize()?, ..cluster })
    }

    /// Whether `dir` holds a cluster.
    pub fn is_in(dir: &Path) -> bool {
        dir.join(RECORD).exists()
    }

    /// Opens the cluster in `dir`, to start the nodes that are down as `program`.
    pub fn reopen(dir: &Path, program: &Path) -> Result<LocalCluster> {
        let cluster = LocalCluster { program: program.into(), ..LocalCluster::open(dir)? };
        let shown = dir.display();
        ensure!(
            !cluster.nodes.iter().all(Node::is_alive),
            "{shown} holds a cluster that is up already"
        );
        for node in &cluster.nodes {
            let made_in = cluster.setting(node, "credential")?.unwrap_or_default();
            let made_in = Path::new(&made_in).ancestors().nth(2).unwrap_or(&cluster.dir);
            ensure!(
                made_in.canonicalize().is_ok_and(|it| it == cluster.dir),
                "{shown} holds a cluster that was made in {}, and starts only there",
                made_in.display()
            );
        }
        cluster.check_none_is_unrecorded()?;
        Ok(cluster)
    }

    /// Refuses if a node's folder is in use by a process that `up` did not start.
    fn check_none_is_unrecorded(&self) -> Result<()> {
        for Node { name, .. } in self.nodes.iter().filter(|node| !node.is_alive()) {
            let lock = File::open(self.dir.join(name).join("lock"));
            // A node's children may outlast it for a moment, and hold its lock.
            let began = Instant::now();
            while lock.as_ref().is_ok_and(|it| matches!(it.try_lock_shared(), Err(WouldBlock))) {
                ensure!(
                    began.elapsed() < STOP_TIMEOUT,
                    "{name} was started by hand, and still runs; stop it, and try again"
                );
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    fn setting(&self, node: &Node, key: &str) -> Result<Option<String>> {
        let config: toml::Table =
            fs::read_to_string(self.dir.join(format!("{}.toml", node.name)))?.parse()?;
        Ok(config.get(key).and_then(toml::Value::as_str).map(String::from))
    }

    /// How many nodes are a `scheduler`, or a `worker`.
    pub fn count(&self, command: &str) -> usize {
        self.nodes.iter().filter(|node| node.command() == command).count()
    }

    /// Its folder, which is what `SLUICE_CLUSTER` is set to.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Its schedulers, then its workers.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Where each scheduler serves the HTTP API.
    pub fn web_addresses(&self) -> Result<Vec<String>> {
        let address = |node: &Node| {
            let address = self.setting(node, "http")?;
            Ok(format!(
                "https://{}",
                address.with_context(|| format!("{} has no web port", node.name))?
            ))
        };
        self.nodes.iter().filter(|node| node.command() == "scheduler").map(address).collect()
    }

    /// Starts every node that is not running, and waits until a leader has heard from every worker.
    pub async fn start(&mut self) -> Result<()> {
        for name in self.nodes.iter().map(|node| node.name.clone()).collect::<Vec<_>>() {
            self.start_node(&name)?;
        }
        let mut client = Client::new(&Contact::read(&self.dir)?)?;
        client.timeout = Duration::from_secs(1);
        let workers = self.count("worker");
        let started = Instant::now();
        loop {
            let lacking = match client.cluster().await {
                Ok(status) => match status.workers.iter().filter(|worker| worker.up).count() {
                    up if up >= workers => return Ok(()),
                    up => format!("only {up} of {workers} workers joined"),
                },
                Err(error) => error.to_string(),
            };
            if let Some(node) = self.nodes.iter().find(|node| !node.is_alive()) {
                let log = fs::read_to_string(self.dir.join(format!("{}.log", node.name)))
                    .unwrap_or_default();
                bail!("{} stopped at once: {}", node.name, log.trim_end());
            }
            ensure!(started.elapsed() < START_TIMEOUT, "the cluster did not come up: {lacking}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Starts one node, unless it is running.
    pub fn start_node(&mut self, name: &str) -> Result<()> {
        let node = self
            .nodes
            .iter_mut()
            .find(|node| node.name == name)
            .with_context(|| format!("no node {name}"))?;
        if node.is_alive() {
            return Ok(());
        }
        let mut command = Command::new(&self.program);
        command
            .current_dir(&self.dir)
            .envs(self.environment.clone())
            .args([node.command(), "--config"])
            .arg(self.dir.join(format!("{name}.toml")));
        // These are about whichever cluster the user was a client of before.
        for variable in [
            "SLUICE_CLUSTER",
            "SLUICE_CREDENTIAL",
            "SLUICE_PLAINTEXT",
            "SLUICE_MACHINE",
            "SLUICE_RACK",
        ] {
            command.env_remove(variable);
        }
        let log =
            File::options().create(true).append(true).open(self.dir.join(format!("{name}.log")))?;
        node.process = Some(
            Process::spawn(&mut command, log).with_context(|| format!("cannot start {name}"))?,
        );
        self.record()
    }

    /// Stops every node.
    pub fn stop(&self) -> Result<()> {
        for (signal, timeout) in [(Signal::TERM, STOP_TIMEOUT), (Signal::KILL, KILL_TIMEOUT)] {
            self.nodes.iter().for_each(|node| {
                [signal, Signal::CONT].into_iter().for_each(|one| node.signal(one))
            });
            let signalled = Instant::now();
            while self.nodes.iter().any(Node::is_alive) && signalled.elapsed() < timeout {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        if let Some(node) = self.nodes.iter().find(|node| node.is_alive()) {
            bail!("{} does not stop; is it another user's?", node.name);
        }
        self.check_none_is_unrecorded()
    }

    /// Stops every node, and deletes the cluster. The folder stays if anything else is in it.
    pub fn remove(self) -> Result<()> {
        self.stop()?;
        for node in &self.nodes {
            let is_own = match node.command() {
                "worker" => sluice_worker::is_workers_path,
                _ => sluice_server::is_schedulers_name,
            };
            remove_own(&self.dir.join(&node.name), "", &is_own)?;
        }
        let credentials = self.dir.join("credentials");
        // If their list cannot be read, they stay with it.
        let own = sluice_wire::Authority::own_files_in(&credentials).unwrap_or_default();
        let mut own = Vec::from_iter(own.iter().map(|name| credentials.join(name)));
        for node in &self.nodes {
            let [settings, log] =
                ["toml", "log"].map(|end| self.dir.join(&node.name).with_extension(end));
            let folder = self.setting(node, "dir").ok().flatten();
            own.extend(folder.filter(|dir| Path::new(dir).ends_with(&node.name)).map(|_| settings));
            own.extend(Some(log).filter(|log| is_log(log)));
        }
        own.extend(Contact::read(&self.dir).ok().map(|_| self.dir.join(Contact::FILE)));
        // The record goes last, so that a `down` which was interrupted can be repeated.
        let record = self.dir.join(RECORD);
        for path in own.into_iter().chain([record.with_extension("next"), record]) {
            if path.symlink_metadata().is_ok_and(|found| found.is_file()) {
                remove(&path)?;
            }
        }
        let _ = fs::remove_dir(credentials);
        let _ = fs::remove_dir(&self.dir);
        Ok(())
    }

    fn record(&self) -> Result<()> {
        let next = self.dir.join(RECORD).with_extension("next");
        write_durably(&next, serde_json::to_vec_pretty(self)?)?;
        Ok(fs::rename(next, self.dir.join(RECORD))?)
    }
}

/// Whether a file begins as a node's output does: with a line of its log in either format, or with the
/// reason why it has not started.
fn is_log(path: &Path) -> bool {
    let mut start = String::new();
    let read = File::open(path).and_then(|file| file.take(20).read_to_string(&mut start));
    let shape = start.replace(|letter: char| letter.is_ascii_digit(), "0");
    let starts = ["0000-00-00T00:00:00.", "{\"timestamp\":", "error: ", "warning: "];
    read.is_ok() && (start.is_empty() || starts.iter().any(|start| shape.starts_with(start)))
}

/// Removes what has our names below a folder, and then the folder unless it has others. `is_own` is given
/// paths that begin with `above`. A link to a folder is not followed.
fn remove_own(folder: &Path, above: &str, is_own: &dyn Fn(&str) -> bool) -> Result<()> {
    if folder.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        for entry in folder.read_dir()? {
            let entry = entry?;
            let name = format!("{above}{}", entry.file_name().to_string_lossy());
            // In a job's own folder, the job chooses the names.
            match entry.file_type()?.is_dir() && above != "scratch/" {
                _ if !is_own(&name) => {}
                true => remove_own(&entry.path(), &(name + "/"), is_own)?,
                false => remove(&entry.path())?,
            }
        }
        let _ = fs::remove_dir(folder);
    }
    Ok(())
}

fn remove(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() {
        sluice_mapreduce::remove_tree(path)
            .with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(())
}
