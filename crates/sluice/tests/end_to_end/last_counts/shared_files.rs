//! A withdrawal from a file that others share.

use crate::folders::carriers;
use crate::sandbox::{Sandbox, until};
use crate::store_homes::store;
use sluice::local_cluster::Signal;
use sluice_protocol::ErasureWait;

const NIGHT: &str = "run variants --reference c.fa --deliver changes --since none data:cohort";

/// A file with two read groups of these samples, at positions 1 and 2, and one of Cleo's at 3.
fn write_files(sandbox: &Sandbox, [first, second]: [&str; 2]) {
    sandbox.write("c.fa", ">c\nCCCCCCCCCC\n");
    let reads =
        |at: u32| format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tA\t*\tRG:Z:g{at}\n").repeat(5);
    let groups = format!("@RG\tID:g1\tSM:{first}\n@RG\tID:g2\tSM:{second}\n");
    sandbox.write("reads/pair.sam", format!("@SQ\tSN:c\tLN:10\n{groups}{}{}", reads(1), reads(2)));
    sandbox.write("reads/cleo.sam", format!("@SQ\tSN:c\tLN:10\n@RG\tID:g3\tSM:Cleo\n{}", reads(3)));
}

fn write_sheet(sandbox: &Sandbox, [first, second]: [&str; 2]) {
    let lines = format!("{first},pair.sam,g1\n{second},pair.sam,g2\nCleo,cleo.sam,\n");
    sandbox.write("sheet", format!("sample,file,read_group\n{lines}"));
}

#[track_caller]
fn night(sandbox: &Sandbox, options: &str) -> String {
    carriers(sandbox, &sandbox.ok(&format!("{NIGHT} {options}"))["job"].to_string())
}

#[test]
fn a_folder_asks_before_it_gives_up_a_sum_of_two_persons() {
    let sandbox = Sandbox::new();
    write_files(&sandbox, ["plate", "plate"]);
    write_sheet(&sandbox, ["Ada", "Bea"]);
    sandbox.shell(
        "sluice cohort init study --reference c.fa; sluice cohort add study reads; sluice cohort update study
         sluice cohort relabel study --sample-sheet sheet",
    );
    sandbox.fails("cohort withdraw study Ada", "those of pair.sam");
    assert_eq!(carriers(&sandbox, "study"), "plate@1 plate@2 Cleo@3");

    sandbox.ok("cohort withdraw study Ada --confirm");
    sandbox.fails("cohort update study", "pair.sam");
    sandbox.shell("sluice cohort add study reads; sluice cohort update study");
    assert_eq!(carriers(&sandbox, "study"), "Bea@2 Cleo@3");
}

/// A cluster that has counted Ada's read group and some reads without a group in one file, which is archived.
fn with_ungrouped_reads(options: &str) -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["Ada", "Bea"]);
    let lines = "Ada,pair.sam,g1\nBeatrice,pair.sam,\nCleo,cleo.sam,\n";
    sandbox.write("sheet", format!("sample,file,read_group\n{lines}"));
    sandbox.shell(
        "sed -i '/ID:g2/d; s/\tRG:Z:g2//' reads/pair.sam; sluice data adopt cohort $PWD/reads",
    );
    night(&sandbox, options);
    sandbox.shell("rm reads/*; touch reads/README");
    sandbox
}

#[test]
fn an_export_keeps_the_ungrouped_reads_beside_a_withdrawn_persons_in_an_archived_file() {
    for (options, due) in [("--sample-sheet sheet", "Beatrice@2 Cleo@3"), ("", "pair@2 Cleo@3")] {
        let sandbox = with_ungrouped_reads(options);
        sandbox.shell("sed -i /Ada/d sheet; sluice data withdraw cohort Ada --outputs --confirm");
        assert_eq!(night(&sandbox, options), due);
        sandbox.ok("data export cohort study");
        assert_eq!(carriers(&sandbox, "study"), due);
        assert_eq!(sandbox.ok("data export cohort study")["bytes"], 0);
    }
}

#[test]
fn a_withdrawal_erases_the_ungrouped_reads_of_an_archived_file_also_from_the_trash() {
    let sandbox = with_ungrouped_reads("--sample-sheet sheet");
    sandbox.shell(
        "sed -i /Beatrice/d sheet; sluice data withdraw cohort Beatrice --outputs --confirm",
    );
    assert_eq!(night(&sandbox, "--sample-sheet sheet"), "Ada@1 Cleo@3");
    until("no worker has her", || {
        crate::store_homes::files_with(&sandbox, "?", "Beatrice").is_empty()
    });
}

#[test]
fn an_export_can_be_imported_after_an_archived_sample_was_renamed_and_withdrawn() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["Ada", "Bea"]);
    sandbox.write(
        "sheet",
        "sample,file,read_group\nAda,pair.sam,g1\nBea,pair.sam,g2\nClio,cleo.sam,g3\n",
    );
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "--sample-sheet sheet");
    sandbox.shell(
        "sluice data export cohort study; rm reads/*; touch reads/README; sed -i s/Clio/Chloe/ sheet
         sluice data relabel cohort --sample-sheet sheet; sed -i /Chloe/d sheet
         sluice data withdraw cohort Chloe --outputs --confirm",
    );
    night(&sandbox, "--sample-sheet sheet");
    sandbox.shell("sluice data export cohort study; sluice data import drill study");
    assert_eq!(carriers(&sandbox, "data:drill"), "Ada@1 Bea@2");
}

#[test]
fn an_export_follows_the_relabel_of_a_file_that_has_been_dropped_since() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["Ada", "Bea"]);
    write_sheet(&sandbox, ["Ada", "Bea"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "--sample-sheet sheet");
    sandbox.shell(
        "sluice data export cohort study; sed -i 's/^Bea/Cleo/; t; s/^Cleo/Bea/' sheet
         sluice data relabel cohort --sample-sheet sheet; sluice data drop cohort cleo.sam
         sed -i /cleo.sam/d sheet",
    );
    night(&sandbox, "--sample-sheet sheet");
    sandbox.shell(
        "sluice data export cohort study; sluice data withdraw cohort Cleo --outputs; sed -i /Cleo/d sheet",
    );
    night(&sandbox, "--sample-sheet sheet");
    sandbox.ok("data export cohort study");
    assert_eq!(carriers(&sandbox, "study"), "Ada@1");
}

#[test]
fn an_import_brings_back_a_shared_file_that_a_restore_has_lost_with_its_withdrawal() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_files(&sandbox, ["Ada", "Bea"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads cleo.sam");
    night(&sandbox, "");
    sandbox.shell("sluice admin backup before; sluice data add cohort --adopt $PWD/reads");
    night(&sandbox, "");
    sandbox.ok("data withdraw cohort Ada --outputs");
    night(&sandbox, "");
    sandbox.shell("sluice data export cohort study; rm reads/*; touch reads/README");
    crate::backup::wipe_and_restore(&sandbox, "before");
    sandbox.ok("data import cohort study");
    assert_eq!(night(&sandbox, ""), "Bea@2 Cleo@3");
}

#[test]
fn a_relabel_that_gives_half_a_sum_to_a_withdrawn_person_erases_it_only_once_that_is_confirmed() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["Bea", "Bea"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "");
    sandbox.shell("sluice data withdraw cohort Cleo --outputs");
    write_sheet(&sandbox, ["Cleo", "Bea"]);
    sandbox.shell(
        "rm -r reads; sed -i /cleo.sam/d sheet; sluice data relabel cohort --sample-sheet sheet",
    );
    until("the erasure waits", || {
        store(&sandbox).erasure_waits_for == Some(ErasureWait::Confirmation)
    });
    assert_eq!(store(&sandbox).lacking_files, 1);

    sandbox.ok("data withdraw cohort Cleo --outputs --confirm");
    until("it is done", || {
        let store = store(&sandbox);
        store.files_to_erase + store.former_files == 0 && store.erasure_waits_for.is_none()
    });
}

#[test]
fn a_file_is_lacking_once_a_relabel_has_divided_its_sum() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["plate", "plate"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "");
    write_sheet(&sandbox, ["Ada", "Ada"]);
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    assert_eq!(store(&sandbox).lacking_files, 0);
    write_sheet(&sandbox, ["Ada", "Bea"]);
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    assert_eq!(store(&sandbox).lacking_files, 1);

    night(&sandbox, "--sample-sheet sheet");
    assert_eq!(store(&sandbox).lacking_files, 0);
    sandbox.shell("rm reads/*");
    assert_eq!(night(&sandbox, "--sample-sheet sheet"), "Ada@1 Bea@2 Cleo@3");
}

#[test]
fn a_withdrawal_while_the_disks_are_late_keeps_the_others_counts() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["Ada", "Bea"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "");
    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("rm reads/*; for n in 1 2 3; do mv cluster/worker-$n disk-$n; done");
    sandbox.restart();
    until("the store misses its files", || store(&sandbox).lacking_files == 2);
    sandbox.ok("data withdraw cohort Ada --confirm");
    until("the erasure waits", || {
        store(&sandbox).erasure_waits_for == Some(ErasureWait::Confirmation)
    });
    // That leaves a head to drop, which shows when the upkeep has looked at the store.
    sandbox.ok("data rm job-1");
    until("the upkeep has had its turn", || !store(&sandbox).summary_to_erase);

    sandbox.signal("worker", Signal::KILL);
    sandbox.shell("for n in 1 2 3; do rm -r cluster/worker-$n; mv disk-$n cluster/worker-$n; done");
    sandbox.restart();
    until("it has them again", || store(&sandbox).lacking_files == 0);
    assert_eq!(night(&sandbox, ""), "Bea@2 Cleo@3");
}

/// The folder has counted the file again, and so has nothing to ask.
#[test]
fn a_withdrawal_that_an_import_passes_on_gives_up_no_sum() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_files(&sandbox, ["plate", "plate"]);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    night(&sandbox, "--pooled");
    night(&sandbox, "");
    let stores = || sandbox.ok("data ls cohort")["stores"].as_array().unwrap().clone();
    let is_pooled = |store: &serde_json::Value| store["options"].to_string().contains("--pooled");
    let plain = stores().into_iter().find(|store| !is_pooled(store)).unwrap();
    write_sheet(&sandbox, ["Ada", "Bea"]);
    sandbox.ok("data relabel cohort --sample-sheet sheet");
    night(&sandbox, "--sample-sheet sheet");
    sandbox.shell(&format!(
        "rm -r reads; sluice data export cohort study --store {}; sluice cohort withdraw study Ada
         sluice data import cohort study",
        plain["id"]
    ));
    until("the pooled store's erasure waits", || {
        let pooled = stores().into_iter().find(is_pooled).unwrap();
        pooled["erasure_waits_for"] == serde_json::json!(ErasureWait::Confirmation)
    });
}
