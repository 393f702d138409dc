//! A cluster goes from this build to the next release, one node at a time and under a running job.
//! `scripts/next-release.sh` says how that release differs.

mod sandbox;

use sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::{LocalCluster, Shape, Signal};
use sluice_protocol::JobState;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

const THIS: &str = env!("CARGO_BIN_EXE_sluice");

static NEXT: LazyLock<PathBuf> = LazyLock::new(|| {
    let target = Path::new(THIS).ancestors().nth(2).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/next-release.sh");
    let mut command = Command::new(script);
    // Build scripts that see cargo's variables for this test would have to run again.
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG")) {
        command.env_remove(name);
    }
    command.env_remove("CARGO_MANIFEST_DIR").env("CARGO_TARGET_DIR", target);
    assert!(command.status().unwrap().success(), "the next release does not build");
    target.join("next/release/sluice")
});

/// A cluster of this build. Its nodes and its client are started through links, which a test can
/// point at the other build.
struct Cluster {
    sandbox: Sandbox,
    links: tempfile::TempDir,
}

impl Cluster {
    fn up(options: &str) -> Cluster {
        #[derive(clap::Parser)]
        struct Options {
            #[command(flatten)]
            shape: Shape,
        }
        LazyLock::force(&NEXT);
        let links = tempfile::tempdir().unwrap();
        let cluster = Cluster { sandbox: Sandbox::of(links.path().join("client")), links };
        ["client", "node"].iter().for_each(|link| cluster.point(link, THIS));
        let Options { shape } = clap::Parser::parse_from(format!("up {options}").split(' '));
        let (folder, program) =
            (cluster.sandbox.path("cluster"), cluster.links.path().join("node"));
        LocalCluster::create(&folder, &program, &shape).unwrap();
        cluster.sandbox.restart();
        cluster
    }

    fn point(&self, link: &str, program: impl AsRef<Path>) {
        let link = self.links.path().join(link);
        _ = fs::remove_file(&link);
        symlink(program, link).unwrap();
    }

    /// Replaces one node as an operator would, and waits until the cluster is whole again.
    fn replace(&self, node: &str, program: impl AsRef<Path>) {
        self.point("node", program);
        self.sandbox.signal(node, Signal::KILL);
        self.sandbox.cluster().start_node(node).unwrap();
        let log = self.sandbox.path(&format!("cluster/{node}.log"));
        until("every node is up", || {
            let text = fs::read_to_string(&log).unwrap();
            let since_start = text.rsplit("the worker has started").next().unwrap();
            let nodes = self.sandbox.nodes();
            (node.starts_with("scheduler") || since_start.contains("in session"))
                && nodes.schedulers.iter().all(|it| it.up)
                && nodes.workers.iter().all(|it| it.up)
        });
    }
}

#[test]
fn every_node_is_replaced_while_jobs_run() {
    let cluster = Cluster::up("--threads 1 --workers 3 --schedulers 3");
    let sandbox = &cluster.sandbox;
    let expected = sandbox.cohort(6_000_000);
    sandbox.ok("data put cohort --block-size 500kB cohort/*.bam");

    // Workers and schedulers take turns, so that each kind meets both releases of the other. One
    // scheduler also goes back, which it may until the last has been replaced.
    let (this, next) = (Path::new(THIS), NEXT.as_path());
    let steps = [
        ("worker-1", next),
        ("scheduler-1", next),
        ("scheduler-2", next),
        ("scheduler-1", this),
        ("worker-2", next),
        ("scheduler-3", next),
        ("scheduler-1", next),
        ("worker-3", next),
    ];
    for (job, (node, program)) in (1..).zip(steps) {
        // Clients of both releases take turns too.
        cluster.point("client", [this, next][job as usize % 2]);
        // The job cannot end too early, because its third copy has to wait for a drained worker.
        let spare = if node == "worker-3" { "worker-1" } else { "worker-3" };
        sandbox.ok(&format!("admin drain {spare}"));
        sandbox.ok(&format!(
            "submit {VARIANTS} --reuse none --copies 3 --split-size 20kB data:cohort"
        ));
        until("the job is under way", || sandbox.status(job).report.mapped_bytes > 0);
        let report = sandbox.status(job).report;
        println!("replacing {node} at {} of {} bytes", report.mapped_bytes, report.input_bytes);
        cluster.replace(node, program);
        assert_eq!(sandbox.status(job).state, JobState::Running);
        sandbox.ok(&format!("admin undrain {spare}"));
        sandbox.ok(&format!("wait {job} -o out --overwrite"));
        assert!(sandbox.vcf("out") == expected, "job {job} has another result");
    }

    // The new release reads what the old one stored, also after a restart of everything.
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    sandbox.restart();
    sandbox.ok("fetch 1 -o first");
    assert!(sandbox.vcf("first") == expected);

    // The log has moved on to the new version, so the old release must now refuse it.
    cluster.point("node", this);
    sandbox.signal("scheduler-2", Signal::KILL);
    sandbox.cluster().start_node("scheduler-2").unwrap();
    let log = sandbox.path("cluster/scheduler-2.log");
    until("it refuses", || fs::read_to_string(&log).unwrap().contains("run a newer release"));
}

#[test]
fn workers_that_count_differently_never_share_a_job() {
    let cluster = Cluster::up("--threads 1 --workers 3 --schedulers 1");
    let sandbox = &cluster.sandbox;
    sandbox.write("text", "Word word ".repeat(100_000));
    sandbox.ok("data put text --block-size 50kB text");
    let count = |client: &Path, expected: &[u8]| {
        cluster.point("client", client);
        sandbox.ok("run wordcount --split-size 10kB --reducers 3 -o out --overwrite data:text");
        assert_eq!(sandbox.parts("out"), expected);
    };
    // With one worker left of a release, some blocks lie only on workers of the other.
    for worker in ["worker-1", "worker-2"] {
        cluster.replace(worker, &*NEXT);
        count(Path::new(THIS), b"Word\t100000\nword\t100000\n");
        count(&NEXT, b"word\t200000\n");
    }

    cluster.replace("worker-3", &*NEXT);
    cluster.point("client", THIS);
    sandbox.ok("submit wordcount data:text");
    until("it says why it waits", || {
        sandbox.status(5).message.is_some_and(|message| message.contains("revision 1 of"))
    });
    cluster.replace("worker-3", THIS);
    sandbox.ok("wait 5 -o late");
    assert_eq!(sandbox.parts("late"), b"Word\t100000\nword\t100000\n");
}
