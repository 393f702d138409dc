//! A withdrawal outlasts the restore of a backup in which its data set was another, or was not whole.

use crate::backup::wipe_and_restore;
use crate::samples::{columns, write_file};
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;

/// Also returns the command that adopts them.
fn two_files() -> (Sandbox, String) {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    let adopt = format!("data adopt cohort {}", sandbox.path("cohort").display());
    (sandbox, adopt)
}

#[test]
fn a_withdrawal_from_a_data_set_that_was_made_anew_holds_for_the_restored_one() {
    let (sandbox, adopt) = two_files();
    for command in [&adopt, "admin backup before", "data rm cohort", &adopt] {
        sandbox.ok(command);
    }
    sandbox.ok("data withdraw cohort S2");
    wipe_and_restore(&sandbox, "before");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S1");
}

#[test]
fn her_file_is_marked_in_a_restored_data_set_that_calls_it_otherwise() {
    let (sandbox, adopt) = two_files();
    for command in [&adopt, "admin backup before", "data rm cohort"] {
        sandbox.ok(command);
    }
    sandbox.shell("mv cohort/S2.sam cohort/new.sam");
    sandbox.ok(&adopt);
    sandbox.write("sheet.tsv", SHEET.replace("S2", "new"));
    sandbox.ok(&format!("run {VARIANTS} data:cohort --sample-sheet sheet.tsv"));
    sandbox.ok("data withdraw cohort Bea");
    sandbox.shell("mv cohort/new.sam cohort/S2.sam");
    wipe_and_restore(&sandbox, "before");
    sandbox.fails(&format!("run {VARIANTS} data:cohort"), "withdrawn");
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "her reads are counted"]
fn her_file_is_known_in_a_restored_data_set_that_has_trusted_its_copies() {
    let (sandbox, adopt) = two_files();
    sandbox.ok(&format!("{adopt} --trust-copies"));
    sandbox.shell(
        "sluice admin backup before; sluice data rm cohort; sluice data put cohort cohort/*.sam",
    );
    sandbox.write("sheet.tsv", SHEET);
    sandbox.ok(&format!("run {VARIANTS} data:cohort --sample-sheet sheet.tsv"));
    sandbox.ok("data withdraw cohort Bea");
    wipe_and_restore(&sandbox, "before");
    let said = sandbox.shell(&format!("sluice run {VARIANTS} data:cohort 2>&1 || true"));
    assert!(said.contains("withdrawn"), "her reads are counted");
}

const SHEET: &str = "file\tsample\nS1.sam\tAnn\nS2.sam\tBea\n";

/// Bea is withdrawn, and a backup is restored in which no worker has listed the files.
fn restored_amid_adoption() -> (Sandbox, impl Sized) {
    let (sandbox, adopt) = two_files();
    sandbox.signal("worker", Signal::KILL);
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.ok(&format!("{adopt} --lazy"));
    sandbox.ok("admin backup before");
    sandbox.restart();
    sandbox.write("sheet.tsv", SHEET);
    sandbox.ok(&format!("run {VARIANTS} data:cohort --sample-sheet sheet.tsv"));
    sandbox.ok("data withdraw cohort Bea");

    // The withdrawal is made again while the listing still waits for a worker.
    sandbox.signal("worker-3", Signal::STOP);
    sandbox.signal("scheduler", Signal::KILL);
    let schedulers = crate::remembered::restored_schedulers(&sandbox);
    sandbox.ok("data ls");
    sandbox.signal("worker-3", Signal::CONT);
    (sandbox, schedulers)
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "her file is read"]
fn no_kind_of_job_reads_her_file_after_such_a_backup() {
    let (sandbox, _schedulers) = restored_amid_adoption();
    let job = sandbox.ok("run wordcount data:cohort")["job"].take();
    assert!(!sandbox.shell(&format!("sluice fetch {job}")).contains("SM:S2"), "her file is read");
}

#[test]
fn a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back() {
    let (sandbox, _schedulers) = restored_amid_adoption();
    let night = format!("run {VARIANTS} data:cohort");
    sandbox.fails(&night, "withdrawn");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("{night} --sample-sheet sheet.tsv"))), "Ann");
}
