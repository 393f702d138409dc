//! The disks and the backup of a cluster that spoke version 4. `golden/released/4-cluster.sh` made
//! them, with uploads, eager and lazy adoptions, edits, outputs, kept pileups and shares. Some of
//! that is in a snapshot, and the rest in the log.

use crate::sandbox::{Sandbox, has_tool, until};
use serde_json::Value;
use sluice::local_cluster::Signal;
use std::fs;

const COUNT: &str = "run variants --reference old/reference.fa";

/// A stopped cluster with new credentials and the old disks. What the old program fetched is in
/// `old/`. Each node will start with a `/mnt` of its own, where the adopted files lay.
fn stopped_cluster() -> Option<Sandbox> {
    if !has_tool("unshare --user --map-root-user --mount mount --bind /tmp /mnt") {
        return None;
    }
    let mut sandbox = Sandbox::with_cluster("--schedulers 3 --workers 3 --threads 1");
    sandbox.set("SLUICE_USER", "uid-0");
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/4-cluster.tar.gz");
    sandbox.shell(&format!("mkdir old && tar --extract --no-same-owner -C old -f {archive}"));
    sandbox.shell("rm -r cluster/{scheduler,worker}-? && mv old/cluster/* cluster");

    let (files, program) = (sandbox.path("old/mnt"), env!("CARGO_BIN_EXE_sluice"));
    let start = format!("mount --bind {files:?} /mnt && exec {program:?} \"$@\"");
    let unshare = "unshare --user --map-root-user --mount";
    sandbox.write("node.txt", format!("#!/bin/sh\nexec {unshare} sh -c '{start}' sh \"$@\"\n"));
    // A program cannot be run while a child of another test's thread still has it open for writing.
    sandbox.shell("install node.txt node");
    let mut record = json(&sandbox, "cluster/sluice-cluster.json");
    record["program"] = sandbox.path("node").to_str().into();
    sandbox.write("cluster/sluice-cluster.json", record.to_string());
    Some(sandbox)
}

fn json(sandbox: &Sandbox, name: &str) -> Value {
    serde_json::from_slice(&fs::read(sandbox.path(name)).unwrap()).unwrap()
}

/// Whether `new` says all that `old` said. It may have further fields.
fn says_the_same(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (_, Value::Object(old)) => old.iter().all(|(key, old)| says_the_same(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| says_the_same(new, old))
        }
        _ => new == old,
    }
}

#[track_caller]
fn has_its_data_and_outputs(sandbox: &Sandbox) {
    for old in json(sandbox, "old/datasets.json")["datasets"].as_array().unwrap() {
        until(&format!("{old} is listed"), || {
            let listed = sandbox.ok("data ls");
            listed["datasets"].as_array().unwrap().iter().any(|new| says_the_same(new, old))
        });
        let name = old["name"].as_str().unwrap();
        let files = sandbox.ok(&format!("data ls {name}"));
        let old_files = json(sandbox, &format!("old/files-{name}.json"));
        assert!(says_the_same(&files, &old_files), "{name} has {files}");
    }
    sandbox.fails("data ls removed", "removed");
    for job in 1..=6 {
        sandbox.ok(&format!("fetch {job} -o out --overwrite"));
        assert!(sandbox.vcf("out") == sandbox.vcf(&format!("old/job-{job}")), "job {job} differs");
    }
    for name in ["text", "numbers"] {
        sandbox.ok(&format!("data get {name} -o copy --overwrite"));
        assert!(sandbox.parts("copy") == fs::read(sandbox.path("old").join(name)).unwrap());
    }
    let shares = sandbox.ok("shares");
    assert!(says_the_same(&shares, &json(sandbox, "old/shares.json")), "{shares}");
}

/// Adopted files can be read only by jobs. Those may use what the old program kept, or may not.
#[track_caller]
fn counts_its_data_sets_right(sandbox: &Sandbox) {
    for (name, samples) in
        [("reads", "bcd"), ("eager", "abc"), ("lazy", "cd"), ("second-lazy", "ab")]
    {
        let files = String::from_iter(samples.chars().map(|sample| format!(" old/{sample}.bam")));
        sandbox.ok(&format!("{COUNT} --cluster= -o expected --overwrite {files}"));
        for reuse in ["all", "pileups", "none"] {
            sandbox.ok(&format!("{COUNT} --reuse {reuse} -o out --overwrite data:{name}"));
            assert!(sandbox.vcf("out") == sandbox.vcf("expected"), "{name} differs with {reuse}");
        }
    }
}

#[test]
fn a_cluster_of_version_4_restarts_with_all_that_it_had() {
    let Some(sandbox) = stopped_cluster() else { return };
    sandbox.restart();
    assert_eq!(sandbox.nodes().slots, 7);
    let audit = sandbox.ok("audit --last 1000");
    for old in json(&sandbox, "old/audit.json")["entries"].as_array().unwrap() {
        let mut entries = audit["entries"].as_array().unwrap().iter();
        assert!(entries.any(|new| says_the_same(new, old)), "{old} is gone");
    }

    // Job 7 was waiting for the workers, which had been drained.
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    sandbox.ok("wait 7 -o counts");
    assert_eq!(sandbox.parts("counts"), b"be\t2\nnot\t1\nor\t1\nto\t2\n");
    assert_eq!(sandbox.ok("submit wordcount --token unfinished data:text")["job"], 7);
    // The edit's token is remembered, so this changes nothing.
    sandbox.ok("data add reads old/c.bam --token one-more");
    has_its_data_and_outputs(&sandbox);
    counts_its_data_sets_right(&sandbox);

    // The log now has entries of both versions.
    ["scheduler", "worker"].iter().for_each(|kind| sandbox.signal(kind, Signal::KILL));
    sandbox.restart();
    has_its_data_and_outputs(&sandbox);
}

#[test]
fn an_upload_of_version_4_is_not_counted_beside_its_source() {
    let Some(sandbox) = stopped_cluster() else { return };
    sandbox.restart();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    sandbox.shell("ln old/text link; tr o u <link >other");
    sandbox.ok("data put again link");
    for source in ["old/text", "link", "data:again"] {
        sandbox.fails(&format!("run wordcount data:text {source}"), "may be given twice");
    }
    sandbox.ok("run wordcount data:text other");
    // The refusal's advice, for two files that are equal.
    sandbox.shell("mkdir new; cp link new/text");
    sandbox.ok("data rm text");
    sandbox.ok("data put text new/text");
    sandbox.ok("run wordcount data:text link");
}

#[test]
fn a_scheduler_with_an_empty_disk_joins_a_cluster_of_version_4() {
    let Some(sandbox) = stopped_cluster() else { return };
    sandbox.shell("rm -r cluster/scheduler-2");
    sandbox.restart();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    until("it has joined", || sandbox.nodes().schedulers.iter().all(|scheduler| scheduler.up));
    has_its_data_and_outputs(&sandbox);
}

#[test]
fn a_backup_of_version_4_can_be_restored() {
    let Some(sandbox) = stopped_cluster() else { return };
    let setting = format!("restore = {:?}", sandbox.path("old/backup"));
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-?; echo '{setting}' | tee -a cluster/scheduler-?.toml"
    ));
    sandbox.restart();
    has_its_data_and_outputs(&sandbox);
    counts_its_data_sets_right(&sandbox);
}
