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
fn her_file_is_dropped_from_a_restored_data_set_that_calls_it_otherwise() {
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
    assert_that_her_file_is_not_read(&sandbox);
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S1");
}

/// She is withdrawn from an upload, and a backup is restored in which the same files were adopted on trust.
fn restored_with_trusted_copies(options: &str, her: &str) -> Sandbox {
    let (sandbox, adopt) = two_files();
    sandbox.ok(&format!("{adopt} --trust-copies"));
    sandbox.shell(
        "sluice admin backup before; sluice data rm cohort; sluice data put cohort cohort/*.sam",
    );
    sandbox.write("sheet.tsv", SHEET);
    sandbox.ok(&format!("run {VARIANTS} data:cohort {options}"));
    sandbox.ok(&format!("data withdraw cohort {her}"));
    wipe_and_restore(&sandbox, "before");
    sandbox
}

#[test]
fn her_file_is_known_in_a_restored_data_set_that_has_trusted_its_copies() {
    let sandbox = restored_with_trusted_copies("--sample-sheet sheet.tsv", "Bea");
    let night = format!("run {VARIANTS} data:cohort");
    assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S1");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("{night} --sample-sheet sheet.tsv"))), "Ann");
}

#[track_caller]
fn assert_that_her_file_is_not_read(sandbox: &Sandbox) {
    let job = sandbox.ok("run wordcount data:cohort")["job"].take();
    let words = sandbox.shell(&format!("sluice fetch {job}"));
    assert!(words.contains("SM:S1"));
    assert!(!words.contains("SM:S2"), "her file is read");
}

#[test]
fn a_trusted_copy_is_dropped_after_a_restore_if_its_name_and_its_header_are_hers() {
    assert_that_her_file_is_not_read(&restored_with_trusted_copies("", "S2"));
}

#[test]
fn a_trusted_copy_is_dropped_after_a_restore_if_only_a_sheet_called_it_hers() {
    let sandbox = restored_with_trusted_copies("--sample-sheet sheet.tsv", "Bea");
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn anothers_trusted_copy_stays_after_a_restore_though_her_file_has_taken_its_name() {
    let (sandbox, adopt) = two_files();
    sandbox.ok(&format!("{adopt} --trust-copies"));
    sandbox.ok("admin backup before");
    sandbox.shell("cp cohort/S1.sam S2.sam && cp cohort/S2.sam S1.sam && sluice data rm cohort");
    sandbox.ok("data put cohort S1.sam S2.sam");
    sandbox.ok("data withdraw cohort S2");
    wipe_and_restore(&sandbox, "before");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S1");
}

const SHEET: &str = "file\tsample\nS1.sam\tAnn\nS2.sam\tBea\n";

fn withdraw_by_a_sheet(sandbox: &Sandbox) {
    sandbox.write("sheet.tsv", SHEET);
    sandbox.ok(&format!("run {VARIANTS} data:cohort --sample-sheet sheet.tsv"));
    sandbox.ok("data withdraw cohort Bea");
}

/// She is withdrawn, and a backup is restored in which no worker has listed the files.
fn restored_amid_adoption(withdraw: fn(&Sandbox)) -> (Sandbox, impl Sized) {
    let (sandbox, adopt) = two_files();
    sandbox.signal("worker", Signal::KILL);
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.ok(&format!("{adopt} --lazy"));
    sandbox.ok("admin backup before");
    sandbox.restart();
    withdraw(&sandbox);

    // The withdrawal is made again while the listing still waits for a worker.
    sandbox.signal("worker-3", Signal::STOP);
    sandbox.signal("scheduler", Signal::KILL);
    let schedulers = crate::remembered::restored_schedulers(&sandbox);
    sandbox.ok("data ls");
    sandbox.signal("worker-3", Signal::CONT);
    (sandbox, schedulers)
}

#[test]
fn no_kind_of_job_reads_her_file_after_such_a_backup() {
    let (sandbox, _schedulers) = restored_amid_adoption(withdraw_by_a_sheet);
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn nor_does_one_if_the_data_set_was_made_anew_before_her_withdrawal() {
    let (sandbox, _schedulers) = restored_amid_adoption(|sandbox| {
        until("they are back", || sandbox.workers_up() == 3);
        sandbox.shell("sluice data rm cohort && sluice data put cohort cohort/*.sam");
        sandbox.ok("data withdraw cohort S2");
    });
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back() {
    let (sandbox, _schedulers) = restored_amid_adoption(withdraw_by_a_sheet);
    let night = format!("run {VARIANTS} data:cohort");
    assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S1");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("{night} --sample-sheet sheet.tsv"))), "Ann");
    assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S1");
}

#[test]
fn a_second_withdrawal_from_a_data_set_of_the_same_name_outlasts_a_restore() {
    let (sandbox, adopt) = two_files();
    let withdraw = "data withdraw cohort S2";
    for command in [&adopt, withdraw, "data rm cohort", &adopt, "admin backup before", withdraw] {
        sandbox.ok(command);
    }
    wipe_and_restore(&sandbox, "before");
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn a_copy_of_her_file_that_the_withdrawal_has_never_seen_leaves_a_restored_data_set() {
    let (sandbox, adopt) = two_files();
    sandbox.shell("mkdir cohort/again && cp cohort/S2.sam cohort/again");
    for command in [&adopt, "admin backup before", "data rm cohort"] {
        sandbox.ok(command);
    }
    sandbox.shell("sluice data put cohort cohort/*.sam; sluice data withdraw cohort S2");
    wipe_and_restore(&sandbox, "before");
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn both_names_of_her_file_leave_a_restored_data_set() {
    let (sandbox, adopt) = two_files();
    sandbox.shell("mkdir cohort/again && cp cohort/S2.sam cohort/again");
    for command in [&adopt, "admin backup before", "data withdraw cohort S2"] {
        sandbox.ok(command);
    }
    wipe_and_restore(&sandbox, "before");
    assert_that_her_file_is_not_read(&sandbox);
}

#[test]
fn a_restored_data_set_that_has_only_her_file_is_not_read() {
    let (sandbox, adopt) = two_files();
    sandbox.ok(&format!("{adopt} S2.sam"));
    sandbox.shell(
        "sluice admin backup before
         sluice data add cohort cohort/S1.sam; sluice data withdraw cohort S2",
    );
    wipe_and_restore(&sandbox, "before");
    sandbox.fails("run wordcount data:cohort", "withdrawn before a restore");
    sandbox.shell("sluice data add cohort cohort/S1.sam; sluice data withdraw cohort S2");
    assert_that_her_file_is_not_read(&sandbox);
}
