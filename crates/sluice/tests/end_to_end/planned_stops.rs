//! Stops and losses that are meant to cost little: maintenance, compute-only workers, and files that are deleted by hand.

use crate::backup::wipe_and_restore;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::{add, files_with, found, night, store, until_at_rest, write_sample};
use sluice::local_cluster::Signal;

pub fn adopt_shared(sandbox: &Sandbox, samples: &[&str]) {
    samples.iter().for_each(|name| write_sample(sandbox, name));
    sandbox.ok(&format!("data adopt cohort --shared {}", sandbox.path("cohort").display()));
}

#[test]
fn a_file_that_is_deleted_from_shared_storage_has_no_copy_until_it_is_dropped() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt_shared(&sandbox, &["Ada", "Bea"]);
    let copies = || sandbox.ok("data ls")["datasets"][0]["copies"].clone();
    assert_eq!(copies(), 2);
    sandbox.shell("rm cohort/Bea.sam");
    until("the deletion is noticed", || copies() == 0);
    sandbox.ok("data drop cohort Bea.sam");
    assert_eq!(copies(), 2);
}

#[test]
fn a_question_about_deleted_blobs_says_so_and_the_next_night_makes_them_again() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt_shared(&sandbox, &["Ada", "Bea"]);
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    // A worker that ran could have its copy repaired before the others are gone.
    sandbox.signal("worker", Signal::STOP);
    sandbox.shell("rm -f cluster/worker-?/blobs/*");
    sandbox.signal("worker", Signal::CONT);
    sandbox.fails("fetch 1 --no-samples -o asked", "of the cohort store is lost");
    night(&sandbox).reads_back(&sandbox);
}

#[test]
fn maintenance_is_shown_until_it_is_ended_and_needs_a_known_name() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let excused = || {
        let workers = sandbox.nodes().workers.into_iter();
        Vec::from_iter(
            workers.filter(|worker| worker.maintenance_s.is_some()).map(|worker| worker.name),
        )
    };
    sandbox.fails("admin maintenance worker-9 --for 1h", "no worker or rack");
    sandbox.ok("admin maintenance worker-2 --for 1h");
    assert_eq!(excused(), ["worker-2"]);
    sandbox.ok("admin maintenance worker-2 --for 0s");
    assert!(excused().is_empty());
}

#[test]
fn a_compute_only_worker_holds_no_range_and_leaves_without_an_operator() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    sandbox.signal("worker-4", Signal::KILL);
    until("it is down", || sandbox.workers_up() == 3);
    sandbox.shell("sluice admin forget worker-4 && sluice admin roster-size 3");
    sandbox.shell("sed -i '1i compute-only = true' cluster/worker-4.toml");
    sandbox.restart();
    assert!(sandbox.nodes().workers[3].compute_only);
    adopt_shared(&sandbox, &["Ada", "Bea", "Cleo", "Dora"]);
    let first = night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.signal("worker-4", Signal::KILL);
    until("it has left", || sandbox.nodes().workers.len() == 3);
    assert_eq!(store(&sandbox).copies, 3);
    first.reads_back(&sandbox);
    // No roll call waits for it.
    sandbox.ok(&format!("data adopt again {}", sandbox.path("cohort").display()));
    sandbox.ok(&format!("run {VARIANTS} -o again data:again"));
}

#[test]
fn a_night_that_needs_three_copies_does_not_wait_for_the_end_of_a_maintenance() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    sandbox.ok("admin store-copies 3");
    found(&sandbox, &["Ada", "Bea"]);
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.ok("admin maintenance worker-1 --for 1h");
    sandbox.signal("worker-1", Signal::KILL);
    add(&sandbox, "Cleo");
    let job = sandbox.ok(&format!("submit {VARIANTS} data:cohort"))["job"].as_u64().unwrap();
    until("the night has ended", || sandbox.status(job).state.is_final());
    sandbox.ok(&format!("wait {job}"));
    assert_eq!(store(&sandbox).copies, 3);
}

#[test]
fn a_sample_is_erased_during_a_maintenance_that_outlasts_a_restore() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1");
    found(&sandbox, &["Ada", "Beatrice"]);
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.ok("admin maintenance worker-1 --for 1h");
    sandbox.ok("admin backup saved");
    wipe_and_restore(&sandbox, "saved");
    until("all are back", || sandbox.workers_up() == 4);
    assert!(sandbox.nodes().workers[0].maintenance_s.is_some());

    sandbox.signal("worker-1", Signal::KILL);
    assert!(!files_with(&sandbox, "[234]", "Beatrice").is_empty());
    sandbox.ok("data withdraw cohort Beatrice --outputs");
    sandbox.ok(&format!("run {VARIANTS} -o during data:cohort"));
    until("the others have erased her", || files_with(&sandbox, "[234]", "Beatrice").is_empty());
    sandbox.restart();
    until("all have", || files_with(&sandbox, "?", "Beatrice").is_empty());
    until_at_rest(&sandbox, 3);
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o alone cohort/Ada.sam"));
    assert!(sandbox.vcf("during") == sandbox.vcf("alone"));
}
