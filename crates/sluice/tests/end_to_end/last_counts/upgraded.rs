//! The cluster of `golden/released/7-trio.sh`, whose notes have only a hash of the names that a sheet gave.

use crate::folders::carriers;
use crate::sandbox::Sandbox;
use sluice::local_cluster::Signal;

fn upgraded() -> Sandbox {
    let mut sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.set("SLUICE_USER", "uid-0");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.signal("worker", Signal::KILL);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/7-trio.tar.gz");
    sandbox.shell(&format!(
        "rm -r cluster/scheduler-1 cluster/worker-? cluster/credentials; tar --extract --no-same-owner -f {archive}
         sed -i '1i force-join = true' cluster/scheduler-1.toml; sed -i '1i input-timeout = \"20s\"' cluster/scheduler-1.toml"
    ));
    sandbox.restart();
    sandbox
}

#[track_caller]
fn night(sandbox: &Sandbox, name: &str) -> String {
    let job = sandbox.ok(&format!(
        "run variants --reference reference.fa --sample-sheet {name}.csv --deliver changes --since none data:{name}"
    ));
    carriers(sandbox, &job["job"].to_string())
}

#[test]
fn a_relabel_needs_no_file() {
    let sandbox = upgraded();
    assert_eq!(night(&sandbox, "trio"), "Cat@100 Dan@200 Eve@300");
    sandbox.shell("sed -i 's/Cat/X/; s/Eve/Cat/; s/X/Eve/' trio.csv");
    sandbox.ok("data relabel trio --sample-sheet trio.csv");
    assert_eq!(night(&sandbox, "trio"), "Eve@100 Dan@200 Cat@300");
}

#[test]
fn a_second_withdrawal_keeps_the_third_samples_counts() {
    let sandbox = upgraded();
    assert_eq!(night(&sandbox, "pair"), "Cat@100 Eve@300");
    sandbox.shell("sed -i /Dan/d pair.csv");
    assert_eq!(night(&sandbox, "pair"), "Cat@100 Eve@300");
    sandbox.shell("sluice data withdraw pair Eve --outputs; sed -i /Eve/d pair.csv");
    assert_eq!(night(&sandbox, "pair"), "Cat@100");
}

#[test]
fn a_withdrawal_from_an_export_keeps_the_others_counts() {
    let sandbox = upgraded();
    night(&sandbox, "trio");
    sandbox.shell("sluice data export trio study; sluice cohort withdraw study Dan; sluice cohort update study");
    assert_eq!(carriers(&sandbox, "study"), "Cat@100 Eve@300");
}
