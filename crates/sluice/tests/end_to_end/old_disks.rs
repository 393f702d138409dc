//! The disks and the backup of a cluster that spoke version 3. `golden/released/3-cluster.sh` made
//! them: some of their content is in a snapshot, and the rest in the log.

use crate::sandbox::Sandbox;
use serde_json::Value;
use sluice::local_cluster::Signal;
use std::fs;

/// A stopped cluster with new credentials and the old disks. What the old program fetched is in
/// `old/`.
fn stopped_cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/3-cluster.tar.gz");
    sandbox.shell(&format!("mkdir old && tar --extract --no-same-owner -C old -f {archive}"));
    for node in ["scheduler-1", "worker-1", "worker-2"] {
        sandbox.shell(&format!("rm -r cluster/{node} && mv old/cluster/{node} cluster"));
    }
    sandbox
}

fn old_json(sandbox: &Sandbox, name: &str) -> Value {
    serde_json::from_slice(&fs::read(sandbox.path("old").join(name)).unwrap()).unwrap()
}

#[track_caller]
fn has_its_data_and_outputs(sandbox: &Sandbox) {
    for job in [1, 2] {
        sandbox.ok(&format!("fetch {job} -o out --overwrite"));
        assert!(sandbox.vcf("out") == sandbox.vcf(&format!("old/job-{job}")), "job {job} differs");
    }
    sandbox.ok("fetch 3 -o table --overwrite");
    assert!(sandbox.parts("table/variants.parquet") == sandbox.parts("old/job-3/variants.parquet"));
    sandbox.ok("fetch 1 --regions one:4 --samples b -o some --overwrite");
    let some = String::from_utf8(sandbox.vcf("some")).unwrap();
    assert!(some.contains("FORMAT\tb\none\t4\t") && some.ends_with("\t5:0,5:0,5:0,0\n"), "{some}");
    sandbox.ok("data get text -o copy --overwrite");
    assert_eq!(sandbox.parts("copy"), fs::read(sandbox.path("old/text")).unwrap());
    assert_eq!(sandbox.ok("shares"), old_json(sandbox, "shares.json"));
}

#[test]
fn a_cluster_of_version_3_restarts_with_all_that_it_had() {
    let sandbox = stopped_cluster();
    sandbox.restart();
    assert_eq!(sandbox.nodes().slots, 7);
    let audit = sandbox.ok("audit --last 200");
    for entry in old_json(&sandbox, "audit.json")["entries"].as_array().unwrap() {
        assert!(audit["entries"].as_array().unwrap().contains(entry), "{entry} is gone");
    }
    has_its_data_and_outputs(&sandbox);

    // Job 4 was waiting for the workers, which had been drained.
    ["worker-1", "worker-2"].iter().for_each(|it| _ = sandbox.ok(&format!("admin undrain {it}")));
    sandbox.ok("wait 4 -o counts");
    assert_eq!(sandbox.parts("counts"), b"be\t2\nnot\t1\nor\t1\nto\t2\n");

    // An edit needs version 4, so the log then has entries of both versions.
    sandbox.ok("data drop reads b.bam");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    has_its_data_and_outputs(&sandbox);
    sandbox.ok("data get reads -o reads");
    assert_eq!(sandbox.names("reads"), ["a.bam"]);
}

#[test]
fn a_backup_of_version_3_can_be_restored() {
    let sandbox = stopped_cluster();
    let setting = format!("restore = {:?}", sandbox.path("old/backup"));
    sandbox
        .shell(&format!("rm -r cluster/scheduler-1; echo '{setting}' >>cluster/scheduler-1.toml"));
    sandbox.restart();
    has_its_data_and_outputs(&sandbox);
}
