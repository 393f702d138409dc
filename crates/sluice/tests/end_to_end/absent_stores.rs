//! A night waits for a cohort store that is briefly away, if nothing else has what it needs.

use crate::backup::wipe_and_restore;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::{add, files_with, night, store, until_at_rest, write_sample};
use crate::store_losses::adopt;
use sluice::local_cluster::Signal;

const HER: &str = "Wilhelmina";

/// Each worker has two disks. The folder `here` has the VCF of all three files.
fn with_an_archived_file() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    crate::disks::add_disks(&sandbox);
    adopt(&sandbox, &["Ada", "Bea", "Cleo"]);
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.shell("rm cohort/Cleo.sam");
    sandbox
}

fn stop_workers(sandbox: &Sandbox) {
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
}

#[track_caller]
fn until_job_2_waits_for(sandbox: &Sandbox, what: &str) {
    until("the night waits", || {
        let status = sandbox.ok("status 2");
        assert_ne!(status["state"], "failed", "{status}");
        status.to_string().contains(what)
    });
}

/// Leaves all blobs on disks that are not mounted.
fn unmount_disks(sandbox: &Sandbox) {
    stop_workers(sandbox);
    sandbox.shell(
        "for n in 1 2 3; do
             find cluster/worker-$n/blobs -type f -exec mv -t disk-$n/blobs {} +
             mv disk-$n away-$n; touch disk-$n
         done",
    );
    sandbox.restart();
    until("the store misses its files", || store(sandbox).files == 0);
}

fn mount_disks(sandbox: &Sandbox) {
    stop_workers(sandbox);
    sandbox.shell("for n in 1 2 3; do rm disk-$n; mv away-$n disk-$n; done");
    sandbox.restart();
}

/// Runs job 2, for the first part of which all blobs are on disks that are not mounted.
fn run_with_late_disks(sandbox: &Sandbox, options: &str) {
    unmount_disks(sandbox);
    sandbox.ok(&format!("submit {VARIANTS} {options} data:cohort"));
    until_job_2_waits_for(sandbox, "a disk");
    mount_disks(sandbox);
    sandbox.shell("sluice wait 2 && sluice fetch 2 -o whole");
}

#[test]
fn a_night_with_an_archived_file_outlasts_a_restart_of_the_workers() {
    let sandbox = with_an_archived_file();
    stop_workers(&sandbox);
    sandbox.ok(&format!("submit {VARIANTS} data:cohort"));
    until("the store has failed it", || {
        !sandbox.shell("grep -rls 'cohort store has failed' cluster || true").is_empty()
    });
    sandbox.restart();
    sandbox.shell("sluice wait 2 && sluice fetch 2 -o whole");
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"));
}

#[test]
fn a_night_with_an_archived_file_waits_for_late_disks() {
    let sandbox = with_an_archived_file();
    // Their pileups would stand in for the file.
    stop_workers(&sandbox);
    sandbox.shell("rm -rf cluster/worker-?/kept disk-?/kept");
    sandbox.restart();
    run_with_late_disks(&sandbox, "");
    assert!(sandbox.vcf("whole") == sandbox.vcf("here"));
}

#[test]
fn changes_after_a_drop_wait_for_late_disks() {
    let sandbox = with_an_archived_file();
    sandbox.ok("data drop cohort Cleo.sam");
    run_with_late_disks(&sandbox, "--deliver changes");
    assert!(
        sandbox
            .shell("sluice fetch 2 --deliver changes -o last; cat last/changes.tsv")
            .contains("Cleo")
    );
}

#[test]
fn a_night_after_a_lost_readmission_outlives_a_removal_under_the_older_backup() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    adopt(&sandbox, &["Ada", HER]);
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    let hers = files_with(&sandbox, "?/blobs", HER);
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    sandbox.ok("admin backup older");
    sandbox.ok(&format!("data readmit cohort {HER}"));
    sandbox.shell(&format!("sluice data add cohort --adopt $PWD/cohort {HER}.sam"));
    let second = night(&sandbox);
    sandbox.ok("admin backup newer");
    let remove_under_older = || {
        wipe_and_restore(&sandbox, "older");
        sandbox.ok("data rm job-1");
        until_at_rest(&sandbox, 3);
    };
    remove_under_older();
    until("her pileups are kept only for the newer backup", || {
        let store = store(&sandbox);
        store.former_files + store.files_to_erase == 0 && store.set_aside_blobs > 0
    });
    wipe_and_restore(&sandbox, "newer");
    until_at_rest(&sandbox, 3);
    second.reads_back(&sandbox);
    remove_under_older();
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("her blobs have left", || hers.lines().all(|blob| !sandbox.path(blob).exists()));
    until("her batch is erased", || !files_with(&sandbox, "?", HER).contains("trash"));
}

#[test]
fn an_erasure_does_not_wait_for_a_batch_that_a_lost_history_has_erased() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    adopt(&sandbox, &["Ada", HER]);
    night(&sandbox).remove(&sandbox);
    add(&sandbox, "Bea");
    night(&sandbox).remove(&sandbox);
    sandbox.ok("admin backup backup");
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    sandbox.ok("data drop cohort Ada.sam");
    until("their batch is erased", || {
        store(&sandbox).batches == 1 && files_with(&sandbox, "?", HER).is_empty()
    });
    until_at_rest(&sandbox, 3);
    wipe_and_restore(&sandbox, "backup");
    until("nothing is left to erase", || {
        let store = store(&sandbox);
        store.files + store.lacking_files == 2
            && store.former_files + store.files_to_erase == 0
            && store.erasure_waits_for.is_none()
    });
    sandbox.shell(&format!("rm cohort/{HER}.sam"));
    sandbox.ok(&format!("run {VARIANTS} --deliver changes --since none -o anew data:cohort"));
    night(&sandbox).reads_back(&sandbox);
    until_at_rest(&sandbox, 3);
}

#[test]
fn a_night_tells_its_changes_though_the_last_output_and_the_whole_store_are_lost() {
    let sandbox = with_an_archived_file();
    sandbox.ok("data rm job-1");
    stop_workers(&sandbox);
    write_sample(&sandbox, "Cleo");
    sandbox.shell("find cluster/worker-?/blobs disk-?/blobs -type f -delete");
    sandbox.restart();
    until("the store misses its files", || store(&sandbox).files == 0);
    sandbox.write("sheet", "file,sample\nAda.sam,Ann\nBea.sam,Bea\nCleo.sam,Cleo\n");
    let run = format!("run {VARIANTS} --sample-sheet sheet --deliver changes -o last data:cohort");
    sandbox.ok(&run);
    assert_eq!(
        sandbox.shell("xargs < last/changes.tsv"),
        "#since job-1 sample change Ada withdrawn Ann added\n"
    );
}

/// Each worker has two disks. The store has one batch, of Ada and her, and no version.
fn with_her_batch(options: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster(&format!("--schedulers 1 {options}"));
    crate::disks::add_disks(&sandbox);
    adopt(&sandbox, &["Ada", HER]);
    night(&sandbox).remove(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox
}

fn her_blobs(sandbox: &Sandbox) -> String {
    let folders = "cluster/worker-?/blobs cluster/worker-?/trash disk-?/blobs disk-?/trash";
    sandbox.shell(&format!("grep -rlsa {HER} {folders} || true"))
}

#[test]
fn a_batch_that_was_away_during_her_withdrawal_is_to_be_erased_when_it_returns() {
    let sandbox = with_her_batch("--threads 2 --allow-stream");
    unmount_disks(&sandbox);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("she is struck from the batch", || {
        let store = store(&sandbox);
        store.former_files + store.files_to_erase == 0 && store.erasure_waits_for.is_none()
    });
    // Nothing is rewritten while all workers drain.
    sandbox.shell("for n in 1 2 3; do sluice admin drain worker-$n; done");
    mount_disks(&sandbox);
    until("the batch is back", || store(&sandbox).copies == 3);
    let status = store(&sandbox);
    assert_ne!(her_blobs(&sandbox), "");
    assert!(status.files_to_erase == 1 && status.erasure_waits_for.is_some(), "{status:?}");

    sandbox.write("endless", "#!/bin/sh\nsleep 1000");
    sandbox.ok("submit stream --file endless --mapper endless cohort/Ada.sam");
    sandbox.shell("for n in 1 2 3; do sluice admin undrain worker-$n; done");
    until_at_rest(&sandbox, 3);
    until("she is erased", || her_blobs(&sandbox).is_empty());
    sandbox.shell(&format!("sluice cancel 2 && rm cohort/{HER}.sam"));
    night(&sandbox).reads_back(&sandbox);
}

/// She is withdrawn when one range of her batch is lost for good.
fn withdrawn_from_a_partly_lost_batch() -> Sandbox {
    let sandbox = with_her_batch("--threads 1");
    stop_workers(&sandbox);
    // Only the ledger has the names of the files.
    sandbox.shell(&format!(
        "tar -cf lost --xattrs --remove-files $(grep -rlsa {HER}.sam cluster/worker-?/blobs disk-?/blobs)"
    ));
    sandbox.shell("rm -f cluster/worker-?/trash/* disk-?/trash/*");
    sandbox.restart();
    until("the store misses its files", || store(&sandbox).files == 0);
    sandbox.shell(&format!("sluice data withdraw cohort {HER} --outputs && rm cohort/{HER}.sam"));
    until("the head is dropped", || {
        let store = store(&sandbox);
        store.former_files == 0 && !store.summary_to_erase
    });
    sandbox
}

#[test]
fn a_night_mends_a_batch_that_is_partly_lost_and_lets_its_erasure_end() {
    let sandbox = withdrawn_from_a_partly_lost_batch();
    assert_eq!(store(&sandbox).copies, 0);
    sandbox.ok(&format!("run {VARIANTS} --deliver changes --since none -o anew data:cohort"));
    until_at_rest(&sandbox, 3);
    until("she is erased", || her_blobs(&sandbox).is_empty());
}

#[test]
fn an_erasure_in_a_batch_that_is_partly_lost_ends_without_a_night() {
    let sandbox = withdrawn_from_a_partly_lost_batch();
    until("the other ranges have lost her", || {
        store(&sandbox).files_to_erase == 0 && her_blobs(&sandbox).is_empty()
    });
}

#[test]
fn a_range_that_returns_after_the_rest_was_rewritten_serves_the_others_and_is_erased_too() {
    let sandbox = withdrawn_from_a_partly_lost_batch();
    until("the other ranges have lost her", || her_blobs(&sandbox).is_empty());
    stop_workers(&sandbox);
    sandbox.shell("tar -xf lost --xattrs && mv cohort/Ada.sam .");
    sandbox.restart();
    until("the store has the other's file", || store(&sandbox).files == 1);
    until("she is erased", || her_blobs(&sandbox).is_empty());
    let night = sandbox.ok(&format!("run {VARIANTS} --deliver changes --since none data:cohort"));
    sandbox.ok(&format!("fetch {} -o night", night["job"]));
    sandbox.ok(&format!("run {VARIANTS} --cluster= --overwrite -o here Ada.sam"));
    assert!(sandbox.vcf("night") == sandbox.vcf("here"));
}

#[test]
fn an_erasure_from_a_shared_file_ends_though_its_member_is_partly_lost() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    crate::store_losses::write_family(&sandbox);
    adopt(&sandbox, &["Ada"]);
    sandbox.shell(&format!(
        "sluice run {VARIANTS} --deliver changes data:cohort && sluice data rm job-1"
    ));
    until_at_rest(&sandbox, 3);
    stop_workers(&sandbox);
    sandbox.shell("rm -f $(grep -rlsa family.sam cluster/worker-?/blobs) cluster/worker-?/trash/*");
    sandbox.restart();
    until("the store misses its files", || store(&sandbox).files == 0);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    // The range may yet come back, with the last counts of the file's other samples.
    until("the erasure waits", || {
        store(&sandbox).erasure_waits_for == Some(sluice_protocol::ErasureWait::Confirmation)
    });
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs --confirm"));
    until("the other ranges have lost her", || {
        store(&sandbox).files_to_erase == 0 && her_blobs(&sandbox).is_empty()
    });
}
