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
fn a_backup_from_the_middle_of_a_lazy_adoption_does_not_bring_her_reads_back() {
    let (sandbox, adopt) = two_files();
    sandbox.signal("worker", Signal::KILL);
    until("they are missed", || sandbox.workers_up() == 0);
    sandbox.ok(&format!("{adopt} --lazy"));
    sandbox.ok("admin backup before");
    sandbox.restart();
    sandbox.write("sheet.tsv", "file\tsample\nS1.sam\tAnn\nS2.sam\tBea\n");
    let night = format!("run {VARIANTS} data:cohort");
    sandbox.ok(&format!("{night} --sample-sheet sheet.tsv"));
    sandbox.ok("data withdraw cohort Bea");

    wipe_and_restore(&sandbox, "before");
    sandbox.fails(&night, "withdrawn");
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("{night} --sample-sheet sheet.tsv"))), "Ann");
}
