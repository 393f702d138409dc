//! A [`Terminal`] with a cluster of real processes on this machine, which a test can kill.

#![allow(dead_code, unused_imports, reason = "each test binary uses a part")]

use flate2::read::MultiGzDecoder;
use sluice::local_cluster::{LocalCluster, Node, Signal};
use sluice_cohort::{Cohort, Shape};
use sluice_protocol::Purpose;
use sluice_testing::Terminal;
use std::fs::{self, File};
use std::io::Read;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::Mutex;

pub use sluice_testing::{Running, has_tool, until};

pub const VARIANTS: &str = "variants --reference cohort/reference.fa";
pub const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/python");

/// The second part is the settings for S3 with which the cluster was started.
pub struct Sandbox(Terminal, Mutex<Vec<(&'static str, String)>>);

impl Deref for Sandbox {
    type Target = Terminal;

    fn deref(&self) -> &Terminal {
        &self.0
    }
}

impl DerefMut for Sandbox {
    fn deref_mut(&mut self) -> &mut Terminal {
        &mut self.0
    }
}

impl Sandbox {
    pub fn new() -> Sandbox {
        Sandbox::of(env!("CARGO_BIN_EXE_sluice").into())
    }

    pub fn with_cluster(options: &str) -> Sandbox {
        let sandbox = Sandbox::new();
        sandbox.up(options);
        sandbox
    }

    pub fn of(program: PathBuf) -> Sandbox {
        Sandbox(Terminal::new(program), Mutex::default())
    }

    pub fn in_memory() -> Sandbox {
        Sandbox(Terminal::in_memory(env!("CARGO_BIN_EXE_sluice").into()), Mutex::default())
    }

    pub fn unprivileged() -> Sandbox {
        let mut sandbox = Sandbox::new();
        sandbox.drop_privileges();
        sandbox
    }

    /// The bytes that have crossed the switch for this purpose.
    pub fn moved(&self, purpose: Purpose) -> u64 {
        self.nodes().bytes.get(&purpose).copied().unwrap_or(0)
    }

    /// The bytes that clients have had from workers, in slots or as small answers.
    pub fn downloaded(&self) -> u64 {
        self.moved(Purpose::Download) + self.nodes().answer_bytes
    }

    /// The files of all blobs on the first three workers.
    pub fn blobs(&self) -> Vec<PathBuf> {
        let of_worker = |worker| {
            let folder = format!("cluster/worker-{worker}/blobs");
            self.names(&folder).into_iter().map(move |name| self.path(&folder).join(name))
        };
        (1..=3).flat_map(of_worker).collect()
    }

    /// The ids of the blobs in all the workers' trash.
    pub fn trashed(&self) -> Vec<String> {
        let folders = (1..=3).map(|worker| self.path(&format!("cluster/worker-{worker}/trash")));
        let entries = folders.flat_map(std::fs::read_dir).flatten().flatten();
        let ids = entries
            .filter_map(|entry| Some(entry.file_name().to_str()?.split_once('-')?.0.to_owned()));
        ids.filter(|id| id != "minute").collect()
    }

    pub fn set_aside(&self) -> usize {
        self.nodes().workers.iter().map(|worker| worker.set_aside_blobs as usize).sum()
    }

    /// Restarts the workers, with their settings changed by a `sed` script.
    pub fn reconfigure_workers(&self, edit: &str) {
        self.signal("worker", Signal::KILL);
        until("the workers have left", || self.workers_up() == 0);
        self.shell(&format!("sed -i '{edit}' cluster/worker-*.toml"));
        self.restart();
    }

    /// Starts a cluster. Unless told otherwise it has three schedulers, so killing two stops it.
    pub fn up(&self, options: &str) {
        let schedulers = if options.contains("--schedulers") { "" } else { "--schedulers 3" };
        *self.1.lock().unwrap() = self.s3_settings();
        self.ok(&format!("cluster up --dir cluster {schedulers} {options}"));
    }

    /// The nodes that this starts again get the keys and the endpoint for S3 that they had before.
    pub fn cluster(&self) -> LocalCluster {
        let mut cluster = LocalCluster::open(&self.path("cluster")).unwrap();
        cluster.environment = [self.s3_settings(), self.1.lock().unwrap().clone()].concat();
        cluster
    }

    pub fn job_count(&self) -> usize {
        self.ok("jobs")["jobs"].as_array().unwrap().len()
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
