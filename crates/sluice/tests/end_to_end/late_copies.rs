//! A worker that missed a lazy adoption has its copies compared whenever it returns, and every job is told.

use crate::first_night::{cluster_without, summary};
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};

fn write_sample(sandbox: &Sandbox, folder: &str, name: &str, at: u32, letter: &str) {
    let (path, group) = (format!("{folder}/{name}.sam"), format!("@RG\tID:g\tSM:{name}\n"));
    write_reads(sandbox, &path, &group, &[(at, letter, "\tRG:Z:g")]);
}

#[test]
fn edits_and_nights_on_a_store_do_not_end_the_comparison() {
    let sandbox = cluster_without(&[3]);
    for (folder, letter) in [("root-1/reads", "C"), ("root-3/reads", "G")] {
        write_sample(&sandbox, folder, "ann", 1000, letter);
        write_sample(&sandbox, folder, "bob", 2000, "C");
    }
    sandbox.write("list", "ann.sam\nbob.sam\n");
    let first = sandbox.ok(&format!("run {VARIANTS} --adopt reads --adopt-list list data:reads"));
    assert!(first["report"]["unproved_copies"].to_string().contains("worker-3"));
    // The late worker's copy of this one is out of date, and no difference.
    write_sample(&sandbox, "new", "bob", 2000, "T");
    sandbox.ok("data add reads --replace new/bob.sam");
    let second = sandbox.ok(&format!("run {VARIANTS} --deliver changes -o night data:reads"));

    sandbox.restart();
    until("they are compared", || {
        let summary = summary(&sandbox);
        summary["differing_files"] != 0 && summary["unproved_copies"] == 0
    });
    for job in [first, second] {
        let told = sandbox.status(job["job"].as_u64().unwrap()).report.differing_files;
        assert_eq!(Vec::from_iter(told.keys()), ["ann.sam"]);
    }
}
