//! A restore loses nobody's counts, and lets no withdrawal go by what a lost history has overruled.

use crate::backup::wipe_and_restore;
use crate::folders::carriers;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::store;

const SHEET: &str = "--sample-sheet sheet.csv --allow-unused-lines";

/// Writes `reads/ann.sam` and so on. Ann's reads lie at position 100, Bea's at 200, and so on.
fn four_people() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("cohort/reference.fa", format!(">c\n{}\n", "A".repeat(1000)));
    for (name, at) in [("ann", 100), ("bea", 200), ("cleo", 300), ("dora", 400)] {
        write_sam(&sandbox, name, at);
    }
    sandbox
}

fn write_sam(sandbox: &Sandbox, name: &str, at: u32) {
    let header = format!("@SQ\tSN:c\tLN:1000\n@RG\tID:g{at}\tSM:{name}\n");
    let read = format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tC\tI\tRG:Z:g{at}\n");
    sandbox.write(&format!("reads/{name}.sam"), header + &read.repeat(5));
}

/// These are the samples of `ann.sam`, `bea.sam`, `cleo.sam` and `dora.sam`.
fn write_sheet(sandbox: &Sandbox, [ann, bea, cleo, dora]: [&str; 4]) {
    let lines = format!("{ann},ann.sam\n{bea},bea.sam\n{cleo},cleo.sam\n{dora},dora.sam\n");
    sandbox.write("sheet.csv", format!("sample,file\n{lines}"));
}

fn adopt(sandbox: &Sandbox, options: &str) {
    sandbox.ok(&format!("data adopt cohort {} {options}", sandbox.path("reads").display()));
}

fn night_command(options: &str) -> String {
    format!(
        "run {VARIANTS} --deliver changes --since none --overwrite -o out {options} data:cohort"
    )
}

/// Returns its carriers.
#[track_caller]
fn night(sandbox: &Sandbox, options: &str) -> String {
    carriers(sandbox, &sandbox.ok(&night_command(options))["job"].to_string())
}

/// Keeps only the last output, and lets the store give up what the others needed.
fn remove_old_outputs(sandbox: &Sandbox) {
    let mut versions = store(sandbox).versions;
    versions.sort();
    versions.pop();
    versions.iter().for_each(|job| _ = sandbox.ok(&format!("data rm job-{job}")));
    until("the store is tidy", || {
        let store = store(sandbox);
        store.former_files == 0 && store.files_to_erase == 0 && !store.summary_to_erase
    });
}

pub fn until_gone(sandbox: &Sandbox, old_blobs: &[std::path::PathBuf]) {
    until("the backup's blobs have gone, from the trash too", || {
        let files = sandbox.shell("find cluster/worker-?/ -type f -printf '%f\\n' || true");
        let mut names = old_blobs.iter().filter_map(|blob| blob.file_name()?.to_str());
        names.all(|name| !files.contains(name))
    });
}

/// After the backup, `supersede` gives some files new members. The old ones are then unlinked with Dora's.
fn counts_outlast_a_restore(supersede: fn(&Sandbox), expected: &str) {
    let sandbox = four_people();
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    adopt(&sandbox, "");
    night(&sandbox, SHEET);
    sandbox.ok("admin backup before");
    let old_blobs = sandbox.blobs();
    supersede(&sandbox);
    remove_old_outputs(&sandbox);
    sandbox.shell("rm reads/{ann,bea,cleo}.sam; sluice data drop cohort dora.sam");
    night(&sandbox, SHEET);
    remove_old_outputs(&sandbox);
    until_gone(&sandbox, &old_blobs);

    wipe_and_restore(&sandbox, "before");
    sandbox.ok("data drop cohort dora.sam");
    assert_eq!(night(&sandbox, SHEET), expected);
}

#[test]
fn counts_outlast_a_restore_after_a_trial_without_the_sheet() {
    let trial = |sandbox: &Sandbox| {
        night(sandbox, "");
        night(sandbox, SHEET);
    };
    counts_outlast_a_restore(trial, "P1@100 P2@200 P3@300");
}

#[test]
fn counts_outlast_a_restore_after_a_recount() {
    let recount = |sandbox: &Sandbox| _ = night(sandbox, &format!("{SHEET} --reuse none"));
    counts_outlast_a_restore(recount, "P1@100 P2@200 P3@300");
}

#[test]
fn counts_outlast_a_restore_though_their_new_batch_was_never_merged() {
    let rename_three = |sandbox: &Sandbox| {
        write_sheet(sandbox, ["Q1", "Q2", "Q3", "P4"]);
        night(sandbox, SHEET);
    };
    counts_outlast_a_restore(rename_three, "Q1@100 Q2@200 Q3@300");
}

/// Bea is withdrawn from a data set that the restored backup does not have.
fn restored_before_the_adoption() -> Sandbox {
    let sandbox = four_people();
    sandbox.ok("admin backup before");
    adopt(&sandbox, "");
    sandbox.ok("data withdraw cohort bea");
    wipe_and_restore(&sandbox, "before");
    sandbox
}

#[test]
fn a_lost_withdrawal_holds_in_a_data_set_that_is_made_again_until_a_readmission() {
    let sandbox = restored_before_the_adoption();
    for make in ["put cohort reads/*.sam", "adopt cohort $PWD/reads --lazy"] {
        sandbox.shell(&format!("sluice data {make}"));
        assert_eq!(night(&sandbox, ""), "ann@100 cleo@300 dora@400");
        sandbox.ok("data rm cohort");
    }
    adopt(&sandbox, "");
    sandbox.shell("sluice data readmit cohort bea; sluice data rm cohort");
    adopt(&sandbox, "");
    assert_eq!(night(&sandbox, ""), "ann@100 bea@200 cleo@300 dora@400");
}

#[test]
fn a_lost_withdrawal_holds_if_an_operator_makes_an_analysts_data_set_again() {
    let sandbox = four_people();
    sandbox.shell(
        "sluice credentials issue cluster/credentials --user ada; sluice admin backup before
         export SLUICE_CREDENTIAL=cluster/credentials/client-ada.pem
         sluice data put cohort reads/*.sam; sluice data withdraw cohort bea",
    );
    wipe_and_restore(&sandbox, "before");
    adopt(&sandbox, "");
    assert_eq!(night(&sandbox, ""), "ann@100 cleo@300 dora@400");
}

#[test]
fn a_lost_withdrawal_takes_nothing_from_a_namesake() {
    let sandbox = restored_before_the_adoption();
    write_sam(&sandbox, "bea", 250);
    adopt(&sandbox, "");
    assert_eq!(night(&sandbox, ""), "ann@100 bea@250 cleo@300 dora@400");
}

#[test]
fn a_sheet_of_before_a_lost_relabel_gives_a_withdrawn_person_nobodys_reads() {
    let sandbox = four_people();
    sandbox.ok("data put cohort reads/*.sam");
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    night(&sandbox, SHEET);
    sandbox.ok("admin backup before");
    write_sheet(&sandbox, ["P2", "P1", "P3", "P4"]);
    sandbox.shell(
        "sluice data relabel cohort --sample-sheet sheet.csv; sluice data withdraw cohort P1",
    );

    wipe_and_restore(&sandbox, "before");
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    sandbox.fails(&night_command(SHEET), "a restore has undone a relabel");
    sandbox.shell("sluice data withdraw cohort P1; sluice data get cohort ann.sam -o back");
    write_sheet(&sandbox, ["P2", "P1", "P3", "P4"]);
    assert_eq!(night(&sandbox, SHEET), "P2@100 P3@300 P4@400");
}

#[test]
fn a_swap_that_a_trial_has_shown_is_still_in_doubt_after_a_restore() {
    let sandbox = four_people();
    sandbox.shell("sluice data put cohort reads/*.sam; sluice admin backup before");
    write_sheet(&sandbox, ["bea", "ann", "cleo", "dora"]);
    sandbox.ok(&format!("run {VARIANTS} {SHEET} --samples ann,bea data:cohort"));
    wipe_and_restore(&sandbox, "before");
    sandbox.fails("data withdraw cohort ann", "not known whose");
}

#[test]
fn a_lost_trial_of_a_new_file_unsettles_no_other() {
    let sandbox = four_people();
    sandbox.ok("data put cohort reads/ann.sam reads/bea.sam reads/cleo.sam");
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    night(&sandbox, SHEET);
    sandbox.shell("sluice admin backup before; sluice data add cohort reads/dora.sam");
    sandbox.ok(&format!("run {VARIANTS} {SHEET} --samples P4 data:cohort"));

    wipe_and_restore(&sandbox, "before");
    write_sheet(&sandbox, ["P2", "P1", "P3", "P4"]);
    sandbox.fails(&night_command(SHEET), "recorded as");
    sandbox.ok("data withdraw cohort P3");
}

/// The backup has no sheet, or not even the data set.
fn a_stale_sheet_is_refused(is_adopted_first: bool) {
    let sandbox = four_people();
    if is_adopted_first {
        adopt(&sandbox, "");
        sandbox.ok("admin backup before");
    } else {
        sandbox.ok("admin backup before");
        adopt(&sandbox, "");
    }
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    night(&sandbox, SHEET);
    write_sheet(&sandbox, ["P2", "P1", "P3", "P4"]);
    sandbox.shell(
        "sluice data relabel cohort --sample-sheet sheet.csv; sluice data withdraw cohort P1",
    );

    wipe_and_restore(&sandbox, "before");
    if !is_adopted_first {
        adopt(&sandbox, "");
    }
    write_sheet(&sandbox, ["P1", "P2", "P3", "P4"]);
    sandbox.fails(&night_command(SHEET), "a restore has undone a relabel");
    write_sheet(&sandbox, ["P2", "P1", "P3", "P4"]);
    assert_eq!(night(&sandbox, SHEET), "P2@100 P3@300 P4@400");

    // A later file of the withdrawn person stops no night.
    write_sam(&sandbox, "late", 500);
    sandbox.ok(&format!("data add cohort --adopt {} late.sam", sandbox.path("reads").display()));
    sandbox.shell("echo P1,late.sam >> sheet.csv");
    assert_eq!(night(&sandbox, SHEET), "P2@100 P3@300 P4@400");
}

#[test]
fn a_stale_sheet_is_refused_though_the_backup_is_older_than_any_sheet() {
    a_stale_sheet_is_refused(true);
}

#[test]
fn a_stale_sheet_is_refused_in_a_data_set_that_is_made_again() {
    a_stale_sheet_is_refused(false);
}

#[test]
fn a_run_that_would_adopt_what_a_lost_withdrawal_awaits_says_how_to_go_on() {
    let sandbox = restored_before_the_adoption();
    let options = format!("--adopt {}", sandbox.path("reads").display());
    sandbox.fails(&night_command(&options), "first run `sluice data adopt");
    adopt(&sandbox, "");
    assert_eq!(night(&sandbox, ""), "ann@100 cleo@300 dora@400");
}

#[test]
fn a_lost_withdrawal_holds_in_a_data_set_that_is_made_again_of_her_new_files() {
    let sandbox = restored_before_the_adoption();
    // The same read group, sequenced again.
    sandbox.shell("sed -i 's/^r200/again/' reads/bea.sam");
    adopt(&sandbox, "");
    sandbox.fails(&night_command(""), "run `sluice data withdraw cohort bea`");
    sandbox.ok("data withdraw cohort bea");
    assert_eq!(night(&sandbox, ""), "ann@100 cleo@300 dora@400");

    sandbox.ok("data rm cohort");
    adopt(&sandbox, "");
    write_sheet(&sandbox, ["ann", "another", "cleo", "dora"]);
    assert_eq!(night(&sandbox, SHEET), "ann@100 another@200 cleo@300 dora@400");
}

/// Ann and Bea share a file, and Bea is withdrawn after an output of Ann alone has expired. Also returns that job.
fn with_an_expired_subset() -> (Sandbox, String) {
    let sandbox = four_people();
    sandbox.shell(
        "{ grep -h '^@' reads/ann.sam; grep -h '^@RG' reads/bea.sam; grep -hv '^@' reads/{ann,bea}.sam; } > pair.sam
         sluice data put cohort pair.sam reads/cleo.sam",
    );
    night(&sandbox, "");
    let job = sandbox.ok(&format!("run {VARIANTS} --samples ann data:cohort"))["job"].to_string();
    sandbox.shell("sluice admin backup before; sluice admin keep-outputs 1s");
    until("both have expired", || !sandbox.ok("data ls")["datasets"].to_string().contains("job-"));
    sandbox.ok("admin keep-outputs forever");
    sandbox.ok("data withdraw cohort bea");
    until("the erasure has ended", || {
        let store = store(&sandbox);
        store.files_to_erase == 0 && !store.summary_to_erase
    });
    night(&sandbox, "");
    (sandbox, job)
}

#[test]
fn a_restore_brings_back_an_expired_subset_whose_file_has_a_withdrawn_relative() {
    let (sandbox, job) = with_an_expired_subset();
    wipe_and_restore(&sandbox, "before");
    assert_eq!(carriers(&sandbox, &job), "ann@100");
}

#[test]
fn an_erasure_shows_that_it_waits_for_an_expired_subset_until_that_is_given_up() {
    let (sandbox, job) = with_an_expired_subset();
    let listed = sandbox.ok("data withdraw cohort bea --outputs")["outputs"][0].take();
    assert!(listed["job"].as_u64() == job.parse().ok() && listed["removed"] == false, "{listed}");
    assert!(listed["doubt"].to_string().contains("--confirm"), "{listed}");
    assert_eq!(store(&sandbox).former_files, 1);

    assert_eq!(sandbox.ok("data withdraw cohort bea --confirm")["outputs"][0]["removed"], true);
    until("her pileups are erased", || {
        let store = store(&sandbox);
        store.former_files + store.expired_files + store.files_to_erase == 0
    });
}

#[test]
fn a_repeated_withdrawal_changes_nobody_in_a_lazily_adopted_file_that_came_after_it() {
    let sandbox = restored_before_the_adoption();
    write_sam(&sandbox, "bea2", 250);
    sandbox.shell(
        "{ grep -h '^@' reads/ann.sam; grep -h '^@RG' reads/bea2.sam; grep -hv '^@' reads/{ann,bea2}.sam; } \\
             | sed s/SM:bea2/SM:bea/ > reads/pair.sam; rm reads/{ann,bea2}.sam",
    );
    adopt(&sandbox, "--lazy");
    assert_eq!(night(&sandbox, ""), "ann@100 cleo@300 dora@400");
    let done = sandbox.ok("data withdraw cohort bea --confirm");
    assert_eq!(done["kept_files"][0], "pair.sam");
    let next =
        sandbox.ok(&format!("run {VARIANTS} --deliver changes --overwrite -o out data:cohort"));
    assert_eq!(sandbox.shell("tail -n +3 out/changes.tsv"), "");
    assert_eq!(carriers(&sandbox, &next["job"].to_string()), "ann@100 cleo@300 dora@400");
    assert_eq!(store(&sandbox).former_files, 0);
}

/// Bea shares a file with Ann, and Cleo has her own. The backup `before` has both of them withdrawn.
fn readmitted_after_a_backup() -> Sandbox {
    let sandbox = four_people();
    sandbox.shell(
        "{ grep -h '^@' reads/ann.sam; grep -h '^@RG' reads/bea.sam; grep -hv '^@' reads/{ann,bea}.sam; } > pair.sam
         sluice data put cohort pair.sam reads/cleo.sam; sluice data withdraw cohort bea cleo
         sluice admin backup before; sluice data readmit cohort bea cleo",
    );
    sandbox
}

#[test]
fn a_readmission_outlasts_a_restore_and_may_be_repeated() {
    let sandbox = readmitted_after_a_backup();
    wipe_and_restore(&sandbox, "before");
    sandbox.ok("data add cohort reads/cleo.sam");
    assert_eq!(night(&sandbox, ""), "ann@100 bea@200 cleo@300");
    sandbox.ok("data readmit cohort bea cleo");
    sandbox.fails("data readmit cohort ann", "is not withdrawn");
}

#[test]
fn a_lost_readmission_undoes_no_later_withdrawal() {
    let sandbox = readmitted_after_a_backup();
    sandbox.ok("data withdraw cohort cleo");
    wipe_and_restore(&sandbox, "before");
    sandbox.shell("sluice data add cohort reads/cleo.sam reads/dora.sam");
    assert_eq!(night(&sandbox, ""), "ann@100 bea@200 dora@400");
    sandbox.ok("data withdraw cohort bea");
    wipe_and_restore(&sandbox, "before");
    assert_eq!(night(&sandbox, ""), "ann@100");
}
