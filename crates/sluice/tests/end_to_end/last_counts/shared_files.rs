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
