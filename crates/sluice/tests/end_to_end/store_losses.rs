//! A cohort store gives up nothing that no user has removed, and counts nothing that a user has replaced.

use crate::backup::wipe_and_restore;
use crate::kept::write_reads;
use crate::sandbox::{Sandbox, VARIANTS, until};
use crate::store_homes::{
    add, files_with, found, night, store, until_at_rest, withdraw, write_sample,
};
use sluice::local_cluster::Signal;

const HER: &str = "Wilhelmina";

pub fn adopt(sandbox: &Sandbox, samples: &[&str]) {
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
    sandbox.shell("mv cohort/Bea.sam redone && ln -s ../redone cohort/Bea.sam");
    sandbox.fails(&format!("run {VARIANTS} -o stale data:cohort"), "Bea.sam has changed");
    sandbox.shell("mv archived cohort/Cleo.sam && mv redone cohort/Bea.sam");
    sandbox.shell("sluice data add cohort --replace --adopt $PWD/cohort Bea.sam");
    night(&sandbox).reads_back(&sandbox);
}

#[test]
fn a_night_commits_only_when_its_old_batches_have_their_copies() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    sandbox.ok("admin store-copies 2");
    stored_night(&sandbox);
    until_at_rest(&sandbox, 2);
    // A folder under a blob's name keeps a worker from storing it.
    sandbox.shell(
        "for blob in $(basename -a cluster/worker-?/blobs/*); do for folder in cluster/worker-?/blobs; do
             [ -e $folder/$blob ] || mkdir $folder/$blob
         done; done",
    );
    sandbox.ok("admin store-copies 3");
    sandbox.ok(&format!("submit {VARIANTS} --deliver changes data:cohort"));
    until("it waits", || {
        let status = sandbox.ok("status 2");
        assert_ne!(status["state"], "committed");
        status.to_string().contains("a further copy of the cohort store")
    });
    sandbox.shell("find cluster/worker-?/blobs -mindepth 1 -type d -delete && sluice wait 2");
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

#[test]
fn a_lost_range_costs_an_archived_file_none_of_its_other_ranges() {
    let sandbox = Sandbox::with_cluster("--workers 6 --threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    let before = stored_night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.shell("sluice data rm job-1 && rm cohort/Ada.sam");
    let homes = sandbox.shell(
        "blob=$(basename $(ls -S cluster/worker-?/blobs/* | head -n1)); ls cluster/worker-?/blobs/$blob | cut -d/ -f2",
    );
    homes.lines().for_each(|home| sandbox.signal(home, Signal::KILL));
    until("they have left", || sandbox.workers_up() == 6 - homes.lines().count());
    homes.lines().for_each(|home| _ = sandbox.ok(&format!("admin forget {home}")));
    until("the store misses its files", || store(&sandbox).lacking_files == 2);
    sandbox.fails(&format!("run {VARIANTS} --deliver changes data:cohort"), "Ada.sam is gone");

    // They bring back only their own ranges.
    sandbox.restart();
    until("it has them again", || store(&sandbox).lacking_files == 0);
    assert!(stored_night(&sandbox) == before);
}

#[track_caller]
fn until_only_current_files_are_held(sandbox: &Sandbox) {
    until("the others have left the store", || {
        let store = store(sandbox);
        store.former_files + store.files_to_erase == 0 && !store.summary_to_erase
    });
}

fn expire_all_outputs(sandbox: &Sandbox) {
    sandbox.ok("admin keep-outputs 1s");
    until("they have expired", || store(sandbox).versions.is_empty());
    until_only_current_files_are_held(sandbox);
}

#[test]
fn versions_that_expire_after_a_drop_and_a_recount_come_back_from_the_trash() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    sandbox.ok(&format!("run {VARIANTS} --reuse none --deliver changes -o check data:cohort"));
    withdraw(&sandbox, "Bea");
    let last = night(&sandbox);
    sandbox.ok("admin backup backup");
    expire_all_outputs(&sandbox);
    wipe_and_restore(&sandbox, "backup");
    until_at_rest(&sandbox, 3);
    first.reads_back(&sandbox);
    last.reads_back(&sandbox);
}

#[test]
fn a_file_that_is_archived_after_a_check_still_counts_and_the_others_are_taken_in_again() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    let before = stored_night(&sandbox);
    // No fill follows a check of some samples.
    sandbox.ok(&format!("run {VARIANTS} --reuse none --samples Ada -o check data:cohort"));
    sandbox.shell("mv cohort/Bea.sam archived");
    assert_eq!(store(&sandbox).lacking_files, 0);
    assert!(stored_night(&sandbox) == before);
    assert_eq!(store(&sandbox).former_files, 1);
}

#[test]
fn an_expired_version_outlasts_the_erasure_of_somebody_who_was_only_in_its_batch() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea", HER]);
    night(&sandbox);
    sandbox.shell(&format!("sluice data withdraw cohort {HER} && rm cohort/{HER}.sam"));
    night(&sandbox);
    let last = night(&sandbox);
    withdraw(&sandbox, "Bea");
    sandbox.ok("admin backup backup");
    // The head lets go of Bea, and then all outputs expire at once.
    night(&sandbox);
    expire_all_outputs(&sandbox);
    wipe_and_restore(&sandbox, "backup");
    until("the version has a copy", || {
        let all = sandbox.ok("data ls")["datasets"].take();
        all.as_array().unwrap().iter().any(|it| it["name"] == "job-3" && it["copies"] != 0)
    });
    last.reads_back(&sandbox);
}

#[test]
fn an_expired_version_with_a_dropped_file_outlasts_the_erasure_of_somebody_of_its_batch() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Clementine", HER]);
    night(&sandbox);
    sandbox.ok(&format!("run {VARIANTS} --samples Clementine -o hers data:cohort"));
    withdraw(&sandbox, "Clementine");
    sandbox.ok("admin backup backup");
    expire_all_outputs(&sandbox);
    assert_eq!(store(&sandbox).expired_files, 1);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("the person is erased", || files_with(&sandbox, "?", HER).is_empty());
    let left = files_with(&sandbox, "?", "Clementine.sam");
    assert!(left.contains("/blobs/"), "another's erasure has taken the dropped file");
    wipe_and_restore(&sandbox, "backup");
    until("the version has a copy", || {
        let all = sandbox.ok("data ls")["datasets"].take();
        all.as_array().unwrap().iter().any(|entry| entry["name"] == "job-2" && entry["copies"] != 0)
    });
    sandbox.ok("fetch 2 -o again");
    assert!(sandbox.vcf("again") == sandbox.vcf("hers"));
}

#[test]
fn a_dropped_file_leaves_the_store_when_its_hidden_versions_are_purged() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    night(&sandbox);
    withdraw(&sandbox, HER);
    expire_all_outputs(&sandbox);
    assert_eq!(store(&sandbox).expired_files, 1);
    sandbox.ok("admin purge");
    until("it is erased", || files_with(&sandbox, "?", HER).is_empty());
}

#[test]
fn an_erasure_reaches_what_a_lost_history_has_put_into_the_trash() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", HER]);
    sandbox.shell("sluice admin store-room 0 && sluice admin backup backup");
    sandbox.ok(&format!("run {VARIANTS} --count-mates-once -o night data:cohort"));
    sandbox.ok("admin keep-outputs 1s");
    until("the output is in the trash", || {
        let parts = files_with(&sandbox, "?", "SluiceV1");
        parts.contains("/trash/") && !parts.contains("/blobs/")
    });
    wipe_and_restore(&sandbox, "backup");
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    until("it is erased", || files_with(&sandbox, "?", "SluiceV1").is_empty());
}

#[test]
fn a_withdrawal_erases_what_an_expiry_has_left_of_her_in_the_trash() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    night(&sandbox);
    sandbox.shell(&format!("sed -i '$d' cohort/{HER}.sam"));
    sandbox.ok(&format!("data add cohort --replace cohort/{HER}.sam"));
    night(&sandbox);
    expire_all_outputs(&sandbox);
    until("she is in the trash", || files_with(&sandbox, "?", HER).contains("trash"));
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
}

#[test]
fn a_withdrawal_erases_the_header_of_a_file_that_was_only_ever_withheld() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", "Bea"]);
    let run = format!("run {VARIANTS} --overwrite --deliver changes --since none -o changes");
    let run = format!("{run} --sample-sheet sheet data:cohort");
    let sheet = "file,read_group,sample\nAda.sam,g,Ada\nBea.sam,g,Bea\n";
    sandbox.write("sheet", sheet);
    sandbox.ok(&run);
    sandbox.ok("data withdraw cohort Bea --outputs");
    add(&sandbox, "Misspelt");
    sandbox.write("sheet", format!("{sheet}Misspelt.sam,g,Bea\n"));
    let late = sandbox.ok(&run)["job"].take();
    assert_eq!(store(&sandbox).files, 2, "the late file has a member");

    let withdrawal = sandbox.ok("data withdraw cohort Bea --outputs");
    assert_eq!(withdrawal["dropped_files"], serde_json::json!(["Misspelt.sam"]));
    sandbox.write("sheet", sheet);
    sandbox.ok(&run);
    until("the file's header is erased", || files_with(&sandbox, "?", "Misspelt").is_empty());
    sandbox.ok(&format!("fetch {late} -o kept"));
}

#[test]
fn a_backups_version_is_read_from_the_batch_that_has_replaced_its_own() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea", HER]);
    let first = night(&sandbox);
    withdraw(&sandbox, "Bea");
    let second = night(&sandbox);
    sandbox.ok("admin backup older");
    first.remove(&sandbox);
    until_only_current_files_are_held(&sandbox);
    let later = ["Cleo", "Dora", "Edna", "Faye"].map(|name| {
        add(&sandbox, name);
        night(&sandbox)
    });
    until("batches are merged", || store(&sandbox).batches <= 2);
    sandbox.ok("admin backup newer");

    wipe_and_restore(&sandbox, "older");
    until("the store has the files of job 2", || {
        sandbox.ok("data ls")["datasets"][2]["copies"] == 3
    });
    second.reads_back(&sandbox);
    until("the newer files have left it", || store(&sandbox).files_to_erase == 0);
    second.reads_back(&sandbox);
    wipe_and_restore(&sandbox, "newer");
    until_at_rest(&sandbox, 3);
    later[3].reads_back(&sandbox);
}

#[test]
fn restoring_a_backup_from_the_middle_of_a_night_destroys_nothing_of_its_output() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    night(&sandbox).remove(&sandbox);
    add(&sandbox, "Cleo");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok(&format!("submit {VARIANTS} --deliver changes data:cohort"));
    sandbox.ok("data drop cohort Bea.sam Cleo.sam");
    sandbox.ok("admin backup older");
    sandbox.restart();
    let before = sandbox.shell("sluice wait 2 >&2 && sluice fetch 2 --regions c");
    sandbox.ok("admin backup newer");
    wipe_and_restore(&sandbox, "older");
    until_only_current_files_are_held(&sandbox);
    until_at_rest(&sandbox, 3);
    wipe_and_restore(&sandbox, "newer");
    until_at_rest(&sandbox, 3);
    assert_eq!(sandbox.shell("sluice fetch 2 --regions c"), before);
}

pub fn write_family(sandbox: &Sandbox) {
    let groups = format!("@RG\tID:0\tSM:{HER}\n@RG\tID:1\tSM:Bea\n@RG\tID:2\tSM:Clementine\n");
    let reads = [(100, "C", "\tRG:Z:0"), (200, "G", "\tRG:Z:1"), (300, "G", "\tRG:Z:2")];
    write_reads(sandbox, "cohort/family.sam", &groups, &reads);
}

fn with_an_archived_family() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1");
    write_family(&sandbox);
    adopt(&sandbox, &["Ada"]);
    stored_night(&sandbox);
    sandbox.shell("mv cohort/family.sam archived");
    sandbox
}

#[test]
fn a_relative_keeps_her_pileups_when_one_is_readmitted_and_another_withdraws() {
    let sandbox = with_an_archived_family();
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
    sandbox.ok(&format!("data readmit cohort {HER}"));
    sandbox.ok("data withdraw cohort Clementine --outputs");
    until("the second is erased", || files_with(&sandbox, "?", "Clementine").is_empty());
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    let vcf = stored_night(&sandbox);
    sandbox.shell("mv archived cohort/family.sam");
    sandbox.ok(&format!("run {VARIANTS} --reuse none -o recount data:cohort"));
    assert!(sandbox.vcf("recount") == vcf);
}

#[test]
fn an_erasure_is_seen_to_end_though_no_night_has_followed_a_readmission() {
    let sandbox = with_an_archived_family();
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until_only_current_files_are_held(&sandbox);
    sandbox.ok(&format!("data readmit cohort {HER}"));
    sandbox.ok("data withdraw cohort Clementine --outputs");
    until_only_current_files_are_held(&sandbox);
    until("the second is erased", || files_with(&sandbox, "?", "Clementine").is_empty());
}

#[test]
fn relatives_keep_their_pileups_when_others_in_an_archived_file_withdraw() {
    let sandbox = with_an_archived_family();
    let mut vcf = Vec::new();
    for name in [HER, "Clementine"] {
        sandbox.ok(&format!("data withdraw cohort {name} --outputs"));
        until("she is erased", || files_with(&sandbox, "?", name).is_empty());
        sandbox.ok(&format!("run {VARIANTS} --overwrite -o night data:cohort"));
        vcf = sandbox.vcf("night");
    }
    sandbox.shell("mv archived cohort/family.sam");
    let counters = ["all", "none"].map(|reuse| {
        let mut job = sandbox.ok(&format!("run {VARIANTS} --reuse {reuse} -o {reuse} data:cohort"));
        assert!(sandbox.vcf(reuse) == vcf);
        job["report"]["counters"].take()
    });
    assert_eq!(counters[0], counters[1]);
}

#[test]
fn a_new_leader_fills_the_store_after_a_first_night() {
    let sandbox = Sandbox::with_cluster("--threads 2 --allow-stream");
    found(&sandbox, &["Ada", "Bea"]);
    // This job puts the fill off.
    sandbox.write("endless", "#!/bin/sh\nsleep 1000");
    sandbox.ok("submit stream --file endless --mapper endless cohort/Ada.sam");
    sandbox.ok(&format!("run {VARIANTS} -o night data:cohort"));
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.ok("cancel 1");
    until("it is full", || sandbox.ok("data ls cohort")["stores"][0]["files"] == 2);
}

#[test]
fn a_night_is_compared_with_a_version_whose_store_has_other_homes() {
    let sandbox = Sandbox::with_cluster("--workers 10 --threads 1 --schedulers 1");
    found(&sandbox, &["Ada", "Bea"]);
    sandbox.ok("admin store-copies 2");
    night(&sandbox);
    // Each list of sites gets a store, whose homes are chosen at random.
    for place in 50..53 {
        sandbox.write("sites.vcf", format!("c\t{place}\t.\tA\tC\n"));
        let sites = "--sites sites.vcf --only-sites --deliver changes --since 1";
        sandbox.ok(&format!("run {VARIANTS} {sites} --overwrite -o sites data:cohort"));
        assert!(!sandbox.shell("cat sites/changes.tsv").contains("Ada"));
    }
}

#[test]
fn a_restored_store_takes_back_what_was_carved_after_its_backup() {
    for later in [&[][..], &["Cleo", "Dora", "Edna", "Faye"]] {
        let sandbox = with_an_archived_family();
        sandbox.ok("admin backup backup");
        sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
        until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
        let before = stored_night(&sandbox);
        for name in later {
            add(&sandbox, name);
            stored_night(&sandbox);
        }
        until("batches are merged", || store(&sandbox).batches <= 3);
        sandbox.ok("admin purge");
        wipe_and_restore(&sandbox, "backup");
        sandbox.ok("data rm job-1");
        until("the relatives are back", || {
            let store = store(&sandbox);
            store.copies > 0 && store.lacking_files == 0
        });
        sandbox.ok(&format!("run {VARIANTS} -o after data:cohort"));
        assert!(sandbox.vcf("after") == before);
    }
}

#[test]
fn changes_are_told_though_the_last_nights_batches_are_on_workers_that_stay_down() {
    let sandbox = Sandbox::with_cluster("--workers 4 --threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", "Bea"]);
    sandbox.shell("for n in 3 4; do sluice admin drain worker-$n; done");
    stored_night(&sandbox);
    ["worker-1", "worker-2"].into_iter().for_each(|home| sandbox.signal(home, Signal::KILL));
    sandbox.shell("for n in 3 4; do sluice admin undrain worker-$n; done");
    add(&sandbox, "Cleo");
    stored_night(&sandbox);
    assert_eq!(sandbox.shell("tail -n +3 changes/changes.tsv").trim(), "Cleo\tadded");
}

#[test]
fn a_newer_backups_night_outlives_an_erasure_under_an_older_one() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea", HER]);
    let first = night(&sandbox);
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    sandbox.ok(&format!("run {VARIANTS} -o second data:cohort"));
    sandbox.ok("admin backup older");
    for name in ["Cleo", "Dora", "Edna", "Faye"] {
        add(&sandbox, name);
        sandbox.ok(&format!("run {VARIANTS} --overwrite -o last data:cohort"));
    }
    until("batches are merged", || store(&sandbox).batches <= 2);
    until_at_rest(&sandbox, 3);
    sandbox.shell("sluice admin purge && sluice admin backup newer");

    wipe_and_restore(&sandbox, "older");
    until_at_rest(&sandbox, 3);
    first.remove(&sandbox);
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
    wipe_and_restore(&sandbox, "newer");
    sandbox.ok("data rm job-1");
    until_at_rest(&sandbox, 3);
    sandbox.ok("fetch 6 -o again");
    assert!(sandbox.vcf("again") == sandbox.vcf("last"));
}

#[test]
fn an_expired_version_with_a_dropped_file_outlives_another_persons_withdrawal() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    withdraw(&sandbox, "Bea");
    add(&sandbox, HER);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    sandbox.ok("admin backup backup");
    expire_all_outputs(&sandbox);
    wipe_and_restore(&sandbox, "backup");
    until_at_rest(&sandbox, 3);
    first.reads_back(&sandbox);
}

#[test]
fn a_withdrawal_reaches_the_trash_of_workers_that_have_served_a_lost_history() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", HER]);
    for name in ["Bea", "Cleo", "Dora", "Edna", "Faye"] {
        add(&sandbox, name);
        stored_night(&sandbox);
    }
    until("she is in the trash", || files_with(&sandbox, "?", HER).contains("trash"));
    sandbox.ok("admin backup backup");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    until_at_rest(&sandbox, 3);
    wipe_and_restore(&sandbox, "backup");
    until_at_rest(&sandbox, 3);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
}

#[test]
fn a_night_with_mostly_new_files_counts_an_archived_one() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada"]);
    stored_night(&sandbox);
    ["Bea", "Cleo", "Dora"].into_iter().for_each(|name| add(&sandbox, name));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o here cohort/*.sam"));
    sandbox.shell("rm cohort/Ada.sam");
    sandbox.ok(&format!("run {VARIANTS} -o night data:cohort"));
    assert!(sandbox.vcf("night") == sandbox.vcf("here"));
}

#[test]
fn a_withdrawal_that_a_restore_repeats_destroys_no_newer_output() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", HER]);
    night(&sandbox).remove(&sandbox);
    sandbox.ok("admin backup older");
    let kept = night(&sandbox);
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    sandbox.ok("admin backup newer");
    let restore_older = || {
        wipe_and_restore(&sandbox, "older");
        until("she is withdrawn again", || store(&sandbox).files == 1);
        until_only_current_files_are_held(&sandbox);
    };
    restore_older();
    add(&sandbox, "Bea");
    sandbox.ok("data withdraw cohort Bea");
    wipe_and_restore(&sandbox, "newer");
    until_at_rest(&sandbox, 3);
    kept.reads_back(&sandbox);
    restore_older();
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("her batch is erased", || !files_with(&sandbox, "?", HER).contains("trash"));
}

#[test]
fn a_repeated_withdrawal_spares_the_others_in_a_file_that_came_after_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    let withdrawal = format!("data withdraw cohort {HER} --outputs");
    sandbox.ok(&withdrawal);
    write_family(&sandbox);
    sandbox.shell("sluice data add cohort --adopt $PWD/cohort family.sam");
    let before = stored_night(&sandbox);
    sandbox.shell("rm cohort/family.sam && sluice data rm job-1");
    sandbox.ok(&withdrawal);
    until_only_current_files_are_held(&sandbox);
    sandbox.ok(&format!("run {VARIANTS} -o after data:cohort"));
    assert!(sandbox.vcf("after") == before);
}

#[test]
fn a_file_that_came_back_after_a_backup_outlives_a_removal_under_that_backup() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    sandbox.shell("sluice data drop cohort Bea.sam && sluice admin backup older");
    add(&sandbox, "Bea");
    let second = night(&sandbox);
    sandbox.ok("admin backup newer");
    wipe_and_restore(&sandbox, "older");
    first.remove(&sandbox);
    until_only_current_files_are_held(&sandbox);
    wipe_and_restore(&sandbox, "newer");
    second.reads_back(&sandbox);
}

#[test]
fn relatives_keep_their_pileups_in_a_store_that_knows_her_by_another_name() {
    let sandbox = with_an_archived_family();
    sandbox.shell("cp archived cohort/family.sam");
    sandbox.write("sheet", "sample,read_group\nAnn,0\nBea,1\nClementine,2\nAda,g\n");
    let run = format!("{VARIANTS} --sample-sheet sheet --deliver changes --since none data:cohort");
    sandbox.shell("sluice data add cohort --adopt $PWD/cohort family.sam && sluice data rm job-1");
    sandbox.ok(&format!("run {run} --min-mapq 5 -o second-store"));
    sandbox.shell("rm cohort/family.sam && sluice data withdraw cohort Ann --outputs");
    until("both stores have erased her", || {
        let stores = sandbox.ok("data ls cohort")["stores"].take();
        (0..2).all(|at| stores[at]["files"] == 2 && stores[at]["files_to_erase"] == 0)
    });
    sandbox.ok(&format!("submit {run}"));
    until("the night commits", || {
        let status = sandbox.ok("status 3");
        let is_missed = status["message"].to_string().contains("family.sam");
        assert!(!is_missed, "the relatives' pileups are lost");
        status["state"] == "committed"
    });
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
    sandbox.shell("sluice fetch 3 -o carved && mv archived cohort/family.sam");
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet --reuse none -o recount data:cohort"));
    assert!(sandbox.vcf("recount") == sandbox.vcf("carved"));
}

#[test]
fn an_erasure_leaves_no_id_of_a_withdrawn_read_group_of_a_shared_file() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let groups = format!("@RG\tID:{HER}.0\tSM:{HER}\n@RG\tID:1\tSM:Bea\n");
    let own_tag = format!("\tRG:Z:{HER}.0");
    let reads = [(100, "C", own_tag.as_str()), (200, "G", "\tRG:Z:1")];
    write_reads(&sandbox, "cohort/family.sam", &groups, &reads);
    adopt(&sandbox, &["Ada"]);
    stored_night(&sandbox);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("the sample is erased", || {
        let store = store(&sandbox);
        (store.files, store.files_to_erase, store.summary_to_erase) == (2, 0, false)
    });
    until("the name has gone", || files_with(&sandbox, "?", HER).is_empty());

    // A sheet may still name that read group, with its file or without, and no file is read for that.
    sandbox.shell("rm cohort/*.sam");
    for file in ["family.sam", ""] {
        let lines = format!("Ada.sam,,Ada\nfamily.sam,1,Bea\n{file},{HER}.0,{HER}\n");
        sandbox.write("sheet", format!("file,read_group,sample\n{lines}"));
        let night = format!("run {VARIANTS} --deliver changes --sample-sheet sheet data:cohort");
        assert_eq!(crate::samples::columns(&sandbox, &sandbox.ok(&night)), "Ada Bea");
    }
}

#[test]
fn a_store_keeps_neither_the_name_nor_the_header_of_a_late_file() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    adopt(&sandbox, &["Ada", HER]);
    stored_night(&sandbox);
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    stored_night(&sandbox);
    let late = [format!("{HER}.sam"), format!("{HER}/second-lane.sam")];
    for (file, lane) in late.iter().zip(1..) {
        let groups = format!("@RG\tID:{HER}.{lane}\tSM:{HER}\n");
        let tag = format!("\tRG:Z:{HER}.{lane}");
        write_reads(&sandbox, &format!("cohort/{file}"), &groups, &[(100 + lane, "C", &tag)]);
        sandbox.shell(&format!("sluice data add cohort --adopt $PWD/cohort {file}"));
    }
    let vcf = stored_night(&sandbox);
    assert_eq!(store(&sandbox).files, 3);
    sandbox.shell("sluice data rm job-2 && mkdir archived && mv cohort/*.sam cohort/*/ archived");

    // The sheet is held against the members, which have no files and no names.
    let lines = format!("Ada.sam,,Ada\n{HER}.sam,,{HER}\nsecond-lane.sam,{HER}.2,{HER}\n");
    sandbox.write("sheet", format!("file,read_group,sample\n{lines}"));
    let night = format!("run {VARIANTS} --deliver changes --sample-sheet sheet data:cohort");
    assert_eq!(crate::samples::columns(&sandbox, &sandbox.ok(&night)), "Ada");
    assert!(stored_night(&sandbox) == vcf);

    // The output of the late files' night is still kept.
    sandbox.shell("mv archived/* cohort");
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("the names have gone", || {
        [HER, "second-lane"].iter().all(|name| files_with(&sandbox, "?", name).is_empty())
    });
    sandbox.ok("fetch 3 -o kept");
}

#[test]
fn relatives_keep_the_pileups_of_a_night_during_which_she_was_withdrawn() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    adopt(&sandbox, &["Ada"]);
    stored_night(&sandbox);
    write_family(&sandbox);
    sandbox.shell("sluice data add cohort --adopt $PWD/cohort family.sam");
    sandbox.shell("for n in 1 2 3; do sluice admin drain worker-$n; done");
    sandbox.ok(&format!("submit {VARIANTS} --deliver changes data:cohort"));
    sandbox.ok(&format!("data withdraw cohort {HER}"));
    sandbox.shell("for n in 1 2 3; do sluice admin undrain worker-$n; done");
    sandbox.shell("sluice wait 2 -o second && mv cohort/family.sam archived");
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    until("she is erased", || files_with(&sandbox, "?", HER).is_empty());
    assert!(!files_with(&sandbox, "?", "Clementine").is_empty());
    sandbox.ok(&format!("run {VARIANTS} -o carved data:cohort"));
    let vcf = sandbox.vcf("carved");
    sandbox.shell("mv archived cohort/family.sam");
    sandbox.ok(&format!("run {VARIANTS} --reuse none -o recount data:cohort"));
    assert!(sandbox.vcf("recount") == vcf);
}

#[test]
fn a_readers_night_needs_no_night_of_the_owner_after_a_withdrawal_from_a_shared_file() {
    for making in ["put cohort cohort/*.sam", "adopt cohort $PWD/cohort"] {
        let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
        write_family(&sandbox);
        sandbox.shell(&format!("sluice data {making} && sluice share data:cohort bob"));
        sandbox.ok("credentials issue cluster/credentials --user bob");
        stored_night(&sandbox);
        sandbox.ok(&format!("data withdraw cohort {HER}"));
        let bob = "--credential cluster/credentials/client-bob.pem";
        let night = sandbox.ok(&format!("{bob} run {VARIANTS} --deliver changes data:cohort"));
        assert_eq!(crate::samples::columns(&sandbox, &night), "Bea Clementine");
    }
}

#[test]
fn a_dropped_lane_is_erased_though_a_later_sheet_has_renamed_her() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    let groups = format!("@RG\tID:h\tSM:{HER}\n");
    write_reads(&sandbox, "cohort/lane.sam", &groups, &[(77, "G", "\tRG:Z:h")]);
    found(&sandbox, &["Ada"]);
    stored_night(&sandbox);
    add(&sandbox, HER);
    sandbox.ok("data drop cohort lane.sam");
    expire_all_outputs(&sandbox);
    sandbox.ok("admin keep-outputs 1h");
    sandbox.write("sheet", format!("file,sample\nAda.sam,Ada\n{HER}.sam,Ann\n"));
    let changes = "--sample-sheet sheet --deliver changes --since none";
    sandbox.ok(&format!("run {VARIANTS} {changes} -o renamed data:cohort"));
    assert!(
        store(&sandbox).expired_files == 1 && !files_with(&sandbox, "?", "lane.sam").is_empty()
    );
    sandbox.ok("data withdraw cohort Ann --outputs");
    until("her lane is erased", || files_with(&sandbox, "?", "lane.sam").is_empty());
}

/// Stops job 1 short of its commit, and demands that no part is left once it has been brought to its end.
fn end_an_interrupted_job(end: fn(&Sandbox, [&str; 3])) {
    // On slow disks a part does not stay every time.
    (0..12).for_each(|_| end_one_interrupted_job(end));
}

fn end_one_interrupted_job(end: fn(&Sandbox, [&str; 3])) {
    let sandbox = Sandbox::with_cluster("--threads 1");
    let parts = || files_with(&sandbox, "?", "SluiceV1");
    found(&sandbox, &["Ada", HER]);
    sandbox.signal("worker-3", Signal::KILL);
    sandbox.ok(&format!("submit {VARIANTS} --copies 3 --reuse none data:cohort"));
    until("it waits for a third machine", || {
        sandbox.ok("status 1")["message"].as_str().is_some_and(|why| why.contains("machine"))
            && parts().contains("/blobs/")
    });
    let nodes = [&sandbox.leader(), "worker-1", "worker-2"];
    nodes.iter().for_each(|node| sandbox.signal(node, Signal::STOP));
    end(&sandbox, nodes);
    until("no part is stored", || !parts().contains("/blobs/"));
    assert!(!parts().contains("/trash/"), "a part is in the trash");
}

#[test]
fn a_part_that_is_interrupted_with_its_worker_and_its_leader_goes_with_the_output() {
    end_an_interrupted_job(|sandbox, paused| {
        paused.iter().for_each(|node| sandbox.signal(node, Signal::KILL));
        sandbox.restart();
        sandbox.shell("sluice wait 1 && sluice data rm job-1");
    });
}

#[test]
fn a_job_that_is_cancelled_before_its_workers_join_a_new_leader_leaves_no_part() {
    end_an_interrupted_job(|sandbox, [leader, workers @ ..]| {
        sandbox.signal(leader, Signal::KILL);
        sandbox.shell("sluice cancel 1");
        workers.iter().for_each(|worker| sandbox.signal(worker, Signal::CONT));
    });
}

#[test]
fn a_pooled_store_outlasts_a_withdrawal_from_an_archived_file() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_family(&sandbox);
    adopt(&sandbox, &["Ada"]);
    let night = format!("{VARIANTS} --pooled --deliver changes --since none data:cohort");
    sandbox.ok(&format!("run {night}"));
    sandbox.shell(&format!("rm cohort/family.sam && sluice data withdraw cohort {HER}"));
    sandbox.ok(&format!("submit {night}"));
    until("the night commits", || {
        let status = sandbox.ok("status 2");
        assert!(
            !status["message"].to_string().contains("family.sam"),
            "the pooled pileups are lost"
        );
        status["state"] == "committed"
    });
}

#[test]
fn a_pooled_store_keeps_reads_without_a_group_apart_from_a_sample_with_the_files_name() {
    for is_pooled_first in [false, true] {
        let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
        sandbox.write("c.fa", ">c\nCCCCCCCCCC\n");
        let reads = |at: u32, tag: &str| {
            format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tA\t*{tag}\n").repeat(5)
        };
        let header = "@SQ\tSN:c\tLN:10\n@RG\tID:g1\tSM:a\n@RG\tID:g2\tSM:run\n".into();
        sandbox.write(
            "reads/run.sam",
            [header, reads(1, "\tRG:Z:g1"), reads(2, "\tRG:Z:g2"), reads(3, "")].concat(),
        );
        sandbox.write(
            "sheet",
            "sample,file,read_group\nAda,run.sam,\nAda,run.sam,g1\nBea,run.sam,g2\n",
        );
        sandbox.shell("sluice data adopt cohort $PWD/reads");
        let night = "run variants --reference c.fa --deliver changes --since none data:cohort";
        let mut nights = [format!("{night} --sample-sheet sheet"), format!("{night} --pooled")];
        nights.rotate_left(is_pooled_first.into());
        nights.iter().for_each(|night| _ = sandbox.ok(night));
        if is_pooled_first {
            sandbox.fails("data withdraw cohort Ada", "those of run.sam in cohort store");
            continue;
        }
        sandbox.shell("rm -r reads; sluice data withdraw cohort Ada --confirm --outputs");
        let job =
            sandbox.ok(&format!("{night} --pooled").replacen("run", "submit", 1))["job"].take();
        until("the night commits", || {
            let status = sandbox.ok(&format!("status {job}"));
            assert!(!status["message"].to_string().contains("run.sam"), "it needs the file");
            status["state"] == "committed"
        });
        assert_eq!(crate::folders::carriers(&sandbox, &job.to_string()), "pooled@2");
    }
}

const POOLED_RUN: &str =
    "run variants --reference c.fa --deliver changes --since none --pooled data:cohort";

/// A store has pooled Bea's reads with Ada's that have no group, before a sheet said whose they are.
fn pooled_with_a_namesake() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("c.fa", ">c\nCCCCCCCCCC\n");
    let reads = [(1, "\tRG:Z:g1"), (2, "\tRG:Z:g2"), (3, "")]
        .map(|(at, tag)| format!("r{at}\t0\tc\t{at}\t60\t1M\t*\t0\t0\tA\t*{tag}\n").repeat(5));
    let header = "@SQ\tSN:c\tLN:10\n@RG\tID:g1\tSM:a\n@RG\tID:g2\tSM:run\n";
    sandbox.write("reads/run.sam", format!("{header}{}", reads.concat()));
    let sheet = "sample,file,read_group\nAda,run.sam,\nAda,run.sam,g1\nBea,run.sam,g2\n";
    sandbox.write("sheet", sheet);
    sandbox.shell("sluice data adopt cohort $PWD/reads");
    sandbox.ok(POOLED_RUN);
    sandbox.ok(&POOLED_RUN.replace("--pooled", "--sample-sheet sheet"));
    sandbox
}

#[test]
fn reads_without_a_group_outlast_the_withdrawal_of_a_sample_with_which_they_were_pooled() {
    let sandbox = pooled_with_a_namesake();
    // This night stores them apart.
    sandbox.ok(POOLED_RUN);
    sandbox.shell("rm -r reads; sluice data withdraw cohort Bea --confirm --outputs");
    let job = sandbox.ok(POOLED_RUN)["job"].to_string();
    assert_eq!(crate::folders::carriers(&sandbox, &job), "pooled@1 pooled@3");
}

#[test]
fn a_withdrawal_asks_before_it_destroys_pooled_reads_without_a_group() {
    let sandbox = pooled_with_a_namesake();
    let said = sandbox.shell("sluice data withdraw cohort Bea 2>&1 || true");
    assert!(said.contains("those of run.sam in cohort store"), "it has not asked: {said}");
}

#[test]
fn a_sheet_renames_and_joins_the_columns_of_archived_files() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_family(&sandbox);
    adopt(&sandbox, &["Ada"]);
    let sheet = |[first, second, third]: [&str; 3]| {
        let lines = format!("Ada,g\n{first},0\n{second},1\n{third},2\n");
        sandbox.write("sheet", format!("sample,read_group\n{lines}"));
        format!("run {VARIANTS} --sample-sheet sheet --overwrite")
    };
    let run = sheet([HER, "Bea", "Clementine"]);
    sandbox.ok(&format!("{run} --deliver changes -o first data:cohort"));
    sandbox.shell("mkdir archive && mv cohort/*.sam archive");
    for columns in [["z", "y", "x"], ["sisters", "sisters", "Clementine"], ["x", "y", "y"]] {
        let run = sheet(columns);
        let stored = sandbox.ok(&format!("{run} -o night data:cohort"));
        let here = sandbox.ok(&format!("{run} --cluster= -o here archive"));
        assert!(sandbox.vcf("night") == sandbox.vcf("here"), "{columns:?}");
        assert_eq!(stored["report"]["counters"], here["report"]["counters"]);
        assert_eq!(stored["report"]["reused_files"], 2);
    }
}

#[test]
fn a_withdrawal_asks_before_it_destroys_what_a_store_has_summed_under_one_header_name() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    write_family(&sandbox);
    sandbox.shell("sed -i 's/SM:.*/SM:plate/' cohort/family.sam");
    adopt(&sandbox, &["Ada"]);
    let pooled = format!("run {VARIANTS} --pooled --deliver changes --since none data:cohort");
    sandbox.ok(&pooled);
    sandbox.write("sheet", format!("sample,read_group\nAda,g\n{HER},0\nBea,1\nClementine,2\n"));
    sandbox.ok(&format!("run {VARIANTS} --sample-sheet sheet --deliver changes data:cohort"));
    let withdrawal = format!("data withdraw cohort {HER}");
    sandbox.fails(&withdrawal, "those of family.sam in cohort store");

    // Its next night stores them apart.
    sandbox.ok(&pooled);
    sandbox.shell("rm cohort/family.sam");
    sandbox.ok(&withdrawal);
    sandbox.ok(&format!("{pooled} -o pooled"));
    let positions = sandbox.shell("bcftools query -f '%POS ' pooled/sites.vcf.gz");
    assert!(positions.contains("200 300") && !positions.contains("100"), "{positions}");
}

#[test]
fn a_hidden_version_gives_up_its_files_when_the_stores_are_short_of_room() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    night(&sandbox);
    withdraw(&sandbox, HER);
    expire_all_outputs(&sandbox);
    let before = store(&sandbox);
    assert_eq!(before.expired_files, 1);
    sandbox.ok(&format!("admin store-room {}B", 2 * before.bytes));
    until("the file has left", || files_with(&sandbox, "?", HER).is_empty());
}

#[test]
fn a_withdrawal_lists_an_expired_output_over_paths_and_leaves_it_to_a_purge() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    sandbox.ok(&format!("run {VARIANTS} -o by-path cohort/{HER}.sam"));
    sandbox.ok("admin keep-outputs 1s");
    let is_in_trash = || files_with(&sandbox, "?", "SluiceV1").contains("/trash/");
    until("it has expired", is_in_trash);
    let withdrawal = format!("data withdraw cohort {HER} --outputs");
    let listed = sandbox.ok(&withdrawal)["outputs"][0].take();
    assert!(listed["job"] == 1 && listed["removed"] == false && listed["doubt"].is_string());
    assert!(is_in_trash());
    until("a purge has taken it", || {
        sandbox.ok("admin purge");
        files_with(&sandbox, "?", "SluiceV1").is_empty()
    });
    until("it is no longer listed", || sandbox.ok(&withdrawal)["outputs"][0].is_null());
}

#[test]
fn a_withdrawal_erases_the_expired_outputs_that_have_read_her_adopted_file_by_its_path() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    ["Ada", HER].iter().for_each(|name| write_sample(&sandbox, name));
    let expire = |jobs: &[&str]| {
        sandbox.ok("admin keep-outputs 1s");
        until("they have expired", || {
            let listed = sandbox.ok("data ls")["datasets"].to_string();
            !jobs.iter().any(|job| listed.contains(job))
        });
        sandbox.ok("admin keep-outputs forever");
    };
    let removed = || {
        let outputs = sandbox.ok(&format!("data withdraw cohort {HER}"))["outputs"].take();
        let removed = outputs.as_array().unwrap().iter().filter(|output| output["removed"] == true);
        Vec::from_iter(removed.map(|output| output["job"].as_u64().unwrap()))
    };
    let trashed = || std::collections::BTreeSet::from_iter(sandbox.trashed());
    sandbox.ok(&format!("run {VARIANTS} cohort/Ada.sam"));
    sandbox.ok(&format!("run {VARIANTS} --samples Ada cohort/*.sam"));
    expire(&["job-1", "job-2"]);
    until("both are in the trash", || sandbox.blobs().is_empty());
    let others = trashed();
    assert!(!others.is_empty());
    sandbox.ok(&format!("run {VARIANTS} --pooled cohort/*.sam"));
    expire(&["job-3"]);
    sandbox.ok(&format!("run wordcount cohort/{HER}.sam"));

    sandbox.ok(&format!("data adopt cohort {}", sandbox.path("cohort").display()));
    assert_eq!(removed(), [3]);
    expire(&["job-4"]);
    assert_eq!(removed(), [4]);
    until("only the others are left", || sandbox.blobs().is_empty() && trashed() == others);
}

#[test]
fn a_withdrawal_lists_an_expired_output_of_a_data_set_that_was_removed() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    sandbox.shell("sluice data put other cohort/Ada.sam");
    for name in ["cohort", "other"] {
        sandbox.ok(&format!("run {VARIANTS} -o of-{name} data:{name}"));
    }
    sandbox.shell("sluice data rm cohort && sluice data put cohort cohort/*.sam");
    sandbox.ok("admin keep-outputs 1s");
    until("both have expired", || !sandbox.ok("data ls")["datasets"].to_string().contains("job-"));
    let listed = sandbox.ok(&format!("data withdraw cohort {HER} --outputs"))["outputs"].take();
    assert!(listed[0]["job"] == 1 && listed[0]["doubt"].is_string(), "{listed}");
    assert!(listed[0]["removed"] == false && listed[1].is_null(), "{listed}");
}

#[test]
fn a_readmitted_samples_dropped_file_is_erased_with_its_last_output() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    found(&sandbox, &["Ada", HER]);
    let first = night(&sandbox);
    sandbox
        .shell(&format!("sluice data withdraw cohort {HER} && sluice data readmit cohort {HER}"));
    first.remove(&sandbox);
    until("it is erased", || files_with(&sandbox, "?", HER).is_empty());
}

#[test]
fn the_fetch_of_a_version_says_what_it_waits_for_and_may_be_repeated() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3");
    found(&sandbox, &["Ada", "Bea"]);
    night(&sandbox);
    add(&sandbox, "Cleo");
    let second = night(&sandbox);
    until_at_rest(&sandbox, 3);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell(r#"sed -i '1i input-timeout = "20s"' cluster/scheduler-?.toml"#);
    sandbox.restart();
    second.reads_back(&sandbox);
    sandbox.signal("worker", Signal::KILL);
    let fetch =
        format!("sluice fetch {} -o again --timeout 10s 2>&1 || echo status $?", second.job);
    let said = sandbox.shell(&fetch);
    assert!(said.contains("waiting, since") && said.contains("workers that are down"), "{said}");
    assert!(said.ends_with("status 3\n"), "{said}");
}

#[test]
fn a_version_is_not_called_lost_while_its_batchs_successor_is_sought() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    found(&sandbox, &["Ada", "Bea"]);
    let first = night(&sandbox);
    for name in ["Cleo", "Dora", HER] {
        add(&sandbox, name);
        night(&sandbox);
    }
    until("batches are merged", || store(&sandbox).batches == 1);
    sandbox.ok("admin backup backup");
    sandbox.ok(&format!("data withdraw cohort {HER} --outputs"));
    night(&sandbox);
    until_at_rest(&sandbox, 3);
    wipe_and_restore(&sandbox, "backup");
    let ask = format!("sluice fetch {} >rows 2>said; echo $?", first.job);
    until("it answers", || {
        let status = sandbox.shell(&format!("set +e; {ask}"));
        assert_ne!(status, "1\n", "{}", sandbox.shell("cat said"));
        status == "0\n"
    });
}
