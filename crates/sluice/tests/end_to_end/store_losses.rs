//! A cohort store gives up nothing that no user has removed, and counts nothing that a user has replaced.

use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::{night, store, until_at_rest, write_sample};
use sluice::local_cluster::Signal;

fn adopt(sandbox: &Sandbox, samples: &[&str]) {
    samples.iter().for_each(|name| write_sample(sandbox, name));
    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
}

/// The whole VCF of a night on the store, for which no file need be there.
#[track_caller]
fn stored_night(sandbox: &Sandbox) -> Vec<u8> {
    let run = format!("run {VARIANTS} --overwrite --deliver changes -o changes data:cohort");
    sandbox.ok(&format!("fetch {} --overwrite -o whole", sandbox.ok(&run)["job"]));
    sandbox.vcf("whole")
}

#[test]
fn a_store_takes_back_the_batches_of_disks_that_come_late() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    let before = stored_night(&sandbox);
    sandbox.shell("sluice data rm job-1 && rm cohort/*.sam");
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("for n in 1 2 3; do mv cluster/worker-$n disk-$n; done");
    sandbox.restart();
    until("the store misses its files", || store(&sandbox).lacking_files == 2);
    sandbox.ok(&format!("submit {VARIANTS} --deliver changes data:cohort"));
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("for n in 1 2 3; do rm -r cluster/worker-$n; mv disk-$n cluster/worker-$n; done");
    sandbox.restart();
    until("it has them again", || store(&sandbox).lacking_files == 0);
    assert!(stored_night(&sandbox) == before);
}

#[test]
fn a_night_refuses_a_rewritten_file_but_not_one_that_is_touched_or_archived() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea", "Cleo"]);
    let before = stored_night(&sandbox);
    sandbox.shell("touch cohort/Ada.sam && mv cohort/Cleo.sam archived");
    assert!(stored_night(&sandbox) == before);

    // The first edit keeps the file's length.
    for edit in ["s/SM:Bea/SM:Bee/", "$d"] {
        sandbox.shell(&format!("sed -i '{edit}' cohort/Bea.sam"));
        for delivery in ["", "--deliver changes"] {
            let run = format!("run {VARIANTS} {delivery} -o stale data:cohort");
            sandbox.fails(&run, "Bea.sam has changed");
        }
    }
    sandbox.shell("mv archived cohort/Cleo.sam");
    sandbox.shell("sluice data add cohort --replace --adopt $PWD/cohort Bea.sam");
    night(&sandbox).reads_back(&sandbox);
}

#[test]
fn a_night_commits_only_when_its_old_batches_have_their_copies() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --slots 1 --port-rate 2Mbit");
    sandbox.cohort(20_000_000);
    sandbox.shell("sluice data adopt cohort $PWD/cohort $(cd cohort; ls *.bam)");
    sandbox.ok("admin store-copies 2");
    let night = format!("sluice wait $(sluice submit {VARIANTS} --deliver changes data:cohort)");
    sandbox.shell(&night);
    until_at_rest(&sandbox, 2);
    sandbox.shell(&format!("sluice admin store-copies 3 && {night}"));
    assert_eq!(store(&sandbox).copies, 3);
}

#[test]
fn a_night_reads_the_files_again_whose_batches_are_on_workers_that_stay_down() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    sandbox.shell(&format!(
        "for n in 3 4; do sluice admin drain worker-$n; done
         sluice wait $(sluice submit {VARIANTS} --deliver changes data:cohort)"
    ));
    ["worker-1", "worker-2"].into_iter().for_each(|home| sandbox.signal(home, Signal::KILL));
    sandbox.shell("for n in 3 4; do sluice admin undrain worker-$n; done");
    until("the store cannot be read", || store(&sandbox).copies == 0);
    night(&sandbox).reads_back(&sandbox);
}
