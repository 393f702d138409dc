//! The first parts of an output go into the hidden folder while its job runs.

use crate::sandbox::{Running, Sandbox, until};
use sluice::local_cluster::Signal;
use sluice_protocol::Purpose;

const WORDS: &str = "wordcount --reducers 4 numbers";
const HIDDEN: &str = "$(echo .sluice-*/*/output/part-00000.tsv)";

/// Two of its five workers take work.
fn cluster() -> Sandbox {
    let mut sandbox =
        Sandbox::with_cluster("--schedulers 1 --workers 5 --threads 1 --allow-stream");
    sandbox.set("SLUICE_LOG", "sluice_client=info");
    sandbox.shell("seq 100000 >numbers; for n in 3 4 5; do sluice admin drain worker-$n; done");
    sandbox
}

/// Starts a job that cannot commit before a third worker is undrained, and waits until all parts but the last are written.
fn written_ahead(sandbox: &Sandbox, job: &str) -> Running {
    let mut run = sandbox.start(&format!("run {job} --copies 3 -o out"));
    run.until_it_says("3 parts are written ahead");
    assert!(!sandbox.path("out").exists());
    run
}

fn assert_is_the_committed_output(sandbox: &Sandbox) {
    sandbox.shell("sluice fetch 1 -o committed && diff -r out committed && ! ls -d .sluice-*");
    assert_eq!(sandbox.moved(Purpose::Download), 0);
}

#[test]
fn parts_that_were_written_ahead_are_published_after_the_commit() {
    let sandbox = cluster();
    let mut run = written_ahead(&sandbox, WORDS);
    let written = sandbox.shell(&format!("stat -c %i%y {HIDDEN}"));
    sandbox.ok("admin undrain worker-3");
    run.until_it_says("3 parts were written before the commit");
    run.ends_with(0);
    assert_eq!(sandbox.shell("stat -c %i%y out/part-00000.tsv"), written);
    assert_is_the_committed_output(&sandbox);
}

#[test]
fn a_cancelled_job_leaves_nothing_of_them() {
    let sandbox = cluster();
    let run = written_ahead(&sandbox, WORDS);
    sandbox.ok("cancel 1");
    run.ends_with(1);
    sandbox.shell("! ls -d .sluice-* && ! ls -d out");
}

#[test]
fn damage_to_a_part_that_has_waited_is_found_before_it_is_published() {
    let sandbox = cluster();
    let mut run = written_ahead(&sandbox, WORDS);
    sandbox.shell(&format!("printf x | dd of={HIDDEN} bs=1 seek=5000 conv=notrunc"));
    sandbox.ok("admin undrain worker-3");
    run.until_it_says("will be written afresh");
    run.ends_with(0);
    assert_is_the_committed_output(&sandbox);
}

#[test]
fn a_part_that_was_made_again_otherwise_is_not_published() {
    let sandbox = cluster();
    sandbox.shell("echo 'sed s/$/-$(date +%N)/' >stamp");
    let mut run =
        written_ahead(&sandbox, "stream --file stamp --mapper stamp --reducers 4 numbers");
    ["worker-1", "worker-2"].into_iter().for_each(|worker| sandbox.signal(worker, Signal::KILL));
    sandbox.shell("for n in 3 4 5; do sluice admin undrain worker-$n; done");
    run.until_it_says("some parts were made again");
    run.ends_with(0);
    assert_is_the_committed_output(&sandbox);
}

#[test]
fn they_outlast_a_restart_of_the_leader_and_a_killed_client() {
    let sandbox = cluster();
    drop(written_ahead(&sandbox, WORDS));
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until("the workers are back", || sandbox.workers_up() == 5);
    let said =
        sandbox.shell("sluice admin undrain worker-3; sluice wait 1; sluice fetch 1 -o out 2>&1");
    assert!(said.contains("3 of 4 parts are taken over"), "{said}");
    assert_is_the_committed_output(&sandbox);
}
