//! Ten thousand randomized runs of nearly every [`Variation`]. `FIRST_SEED` and `SEEDS` choose others. To
//! replay one with every event shown:
//!
//! ```text
//! VARIATION=edge-cases SEED=17 cargo test --release -p sluice-sim --test randomized replays -- --nocapture
//! ```

use rayon::prelude::*;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use sluice_sim::{Variation, run_with_faults};
use std::collections::BTreeMap;

/// With the system's allocator, an eighth of the time goes to allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("a number"))
}

/// Runs every seed, and insists that each of the `rare` things happened in some.
fn check_all_seeds(variation: Variation, rare: &[&str]) {
    check_seeds(variation, 10_000, rare);
}

fn check_seeds(variation: Variation, count: u64, rare: &[&str]) {
    let first = setting("FIRST_SEED").unwrap_or(0);
    let seeds = first..first + setting("SEEDS").unwrap_or(count);
    let runs: Vec<_> = seeds
        .into_par_iter()
        .map(|seed| (seed, std::panic::catch_unwind(|| run_with_faults(variation, seed))))
        .collect();
    let failed: Vec<_> =
        runs.iter().filter(|(_, run)| run.is_err()).map(|(seed, _)| seed).collect();
    assert!(
        failed.is_empty(),
        "{} seeds failed, among them {:?}",
        failed.len(),
        &failed[..failed.len().min(20)]
    );

    let mut marks = BTreeMap::new();
    for (what, count) in runs.into_iter().flat_map(|(_, run)| run.expect("none failed").0) {
        *marks.entry(what).or_insert(0) += count;
    }
    println!("{marks:#?}");
    for what in rare {
        assert!(marks.contains_key(what), "no seed reached: {what}");
    }
}

#[test]
fn every_promise_holds_and_every_job_ends() {
    let rare = [
        "change committed unknown to its leader",
        "clear-to-send was lost",
        "chained transfer skipped",
        "a sender handed a slot on",
        "lease ran out at a sender",
        "map found its block damaged",
        "record ran into another worker's block",
        "reduce found a segment damaged",
        "remote read",
        "map preempted another",
        "task found its disk full",
        "wrong guess broke a map",
        "a likely start was right",
        "a likely start was wrong",
        "everything killed",
        "job cancelled",
    ];
    check_all_seeds(Variation::Plain, &rare);
}

#[test]
fn every_promise_holds_with_difficult_input_and_a_busy_operator() {
    check_all_seeds(
        Variation::EdgeCases,
        &[
            "file could not be split",
            "mount was stale",
            "task failed by chance",
            "output removed",
            "download lost its data set",
        ],
    );
}

#[test]
fn every_promise_holds_when_segments_are_silently_corrupted() {
    check_all_seeds(
        Variation::Corruption,
        &["corrupt segment was sent", "segments were pre-merged"],
    );
}

#[test]
fn every_promise_holds_when_the_variations_are_mixed() {
    check_all_seeds(Variation::Mixed, &["staged job committed", "kept run was reused"]);
}

#[test]
fn every_promise_holds_when_racks_fail() {
    check_all_seeds(Variation::Racks, &["rack killed", "rack wiped", "a rack was named late"]);
}

#[test]
fn every_promise_holds_on_mixed_ports_and_uplinks() {
    let rare = [
        "transfers shared a port",
        "transfers shared a slot",
        "a transfer stayed in its rack",
        "a port's rate changed",
        "a machine changed its rack",
    ];
    check_seeds(Variation::Links, 1500, &rare);
}

#[test]
fn every_promise_holds_when_segments_go_in_sweeps() {
    let rare = [
        "a sweep had several turns",
        "a turn broke",
        "a turn failed",
        "a turn was not answered",
        "a turn was postponed",
        "a sender was cleared too late",
        "a transfer waited for a turn to end",
        "corrupt segment was sent",
        "transfers shared a port",
        "a transfer stayed in its rack",
    ];
    check_seeds(Variation::Sweeps, 5000, &rare);
}

/// Only one of a machine's two workers has named its rack, and a new leader has met only the other.
#[test]
fn a_machine_keeps_its_rack_while_the_worker_that_named_it_is_down() {
    run_with_faults(Variation::Racks, 401_742);
}

#[test]
fn every_job_ends_though_some_workers_never_reach_each_other() {
    check_all_seeds(Variation::LastingCuts, &["staged job committed", "remote read"]);
}

#[test]
fn every_promise_holds_when_a_worker_hangs_for_a_minute() {
    check_all_seeds(
        Variation::HungWorker,
        &["staged job committed", "kept run was reused", "leader got stuck"],
    );
}

#[test]
fn every_promise_holds_when_jobs_have_stages() {
    check_all_seeds(
        Variation::Stages,
        &[
            "staged job committed",
            "later stage ran during the maps",
            "a stage's map was wrongly told that its records were exclusive",
            "corrupt segment was sent",
            "everything killed",
        ],
    );
}

#[test]
fn every_promise_holds_when_lost_map_outputs_are_recomputed() {
    let rare =
        ["a split was used from two map outputs", "wrong guess broke a map", "leader killed"];
    check_all_seeds(Variation::Recomputation, &rare);
}

#[test]
fn every_promise_holds_when_kept_runs_and_the_log_make_up_for_losses() {
    let rare = [
        "a kept run stood for a lost split",
        "a worker came back with a job's kept run",
        "a spare run served its own job",
        "a spare run served a later job",
        "a spare run was refused",
        "a logged wave outlived its leader",
        "the rest of a lost map output was logged",
    ];
    check_seeds(Variation::Losses, 600, &rare);
}

#[test]
fn equal_reads_are_refused_though_checkpoints_leave_them_out() {
    let rare = [
        "equal reads were refused",
        "a map output was logged without its reads",
        "a logged wave outlived its leader",
    ];
    check_seeds(Variation::EqualReads, 400, &rare);
}

#[test]
fn every_promise_holds_when_workers_are_stopped_or_reclaimed() {
    let rare = [
        "a stopping worker was let go",
        "a worker was told to stop during maintenance",
        "a compute-only worker was reclaimed at work",
    ];
    check_seeds(Variation::PlannedStops, 300, &rare);
}

#[test]
fn nothing_is_counted_of_a_file_that_is_set_aside() {
    let rare = ["a file was bad further on", "staged job committed", "kept run was reused"];
    check_seeds(Variation::BadFiles, 600, &rare);
}

#[test]
fn a_stale_mount_fails_no_job_though_another_worker_has_found_a_bad_file() {
    for seed in [37, 720_005, 720_021, 720_212, 720_231] {
        run_with_faults(Variation::BadFiles, seed);
    }
}

#[test]
fn every_promise_holds_when_several_threads_map_a_split() {
    let rare = [
        "a slice was told its start",
        "a split was used from two map outputs",
        "file could not be split",
        "kept run was reused",
    ];
    check_seeds(Variation::Gangs, 1000, &rare);
}

#[test]
fn a_file_that_cannot_be_split_is_raced_in_time() {
    for seed in [2264, 800_971, 1_100_326, 1_100_330] {
        run_with_faults(Variation::Gangs, seed);
    }
}

/// This is expected to fail. The maps of its seven jobs alone take longer than the deadline, on the fastest
/// threads that can read their file (`journal/returning-workers.md`).
#[test]
#[should_panic = "no progress after the faults"]
fn seven_jobs_over_a_file_that_cannot_be_split_end_in_time() {
    run_with_faults(Variation::Gangs, 800_074);
}

#[test]
fn equal_files_are_always_refused_and_others_of_their_length_never() {
    let rare = ["equal files were refused", "staged job committed", "leader killed"];
    check_all_seeds(Variation::EqualLengths, &rare);
}

#[test]
fn every_promise_holds_when_runs_are_kept_and_reused() {
    let rare = ["kept run was reused", "kept run was damaged", "staged job committed"];
    check_all_seeds(Variation::Reuse, &rare);
}

#[test]
fn every_promise_holds_when_waves_leave_the_stages() {
    check_all_seeds(
        Variation::ChangeOfPlan,
        &[
            "a broadcast was previewed",
            "every wave went direct",
            "only some waves went direct",
            "a wave went direct before its first stage",
            "a wave went direct after its last stage had begun",
            "a split was used from two map outputs",
            "leader killed",
        ],
    );
}

#[test]
fn every_promise_holds_when_partitions_are_divided() {
    check_all_seeds(
        Variation::Division,
        &[
            "a piece was reduced in one stage",
            "a piece went through several stages",
            "a piece was divided again",
            "a part was copied compressed",
            "only some waves went direct",
            "a split was used from two map outputs",
            "corrupt segment was sent",
            "leader killed",
        ],
    );
}

#[test]
fn every_promise_holds_when_jobs_build_on_earlier_outputs() {
    let rare = [
        "a part was built on a base",
        "an old label was counted afresh",
        "a base was given up",
        "a task found its base's part gone",
        "a copy was computed",
        "a computed copy differed",
    ];
    check_all_seeds(Variation::Bases, &rare);
}

#[test]
fn every_promise_holds_when_nights_reuse_both_runs_and_outputs() {
    let rare = ["kept run was damaged", "a part was built on a base", "a base was given up"];
    check_all_seeds(Variation::Nights, &rare);
}

#[test]
fn every_version_of_a_cohort_store_is_right_and_what_is_withdrawn_is_erased() {
    let rare = [
        "batches were merged",
        "members were erased",
        "members were relabelled",
        "a store made its own head",
        "a whole output came from a store",
        "changes were told since a version",
        "changes were told since an ordinary output",
        "summaries were brought up to date",
        "a summary stayed under another",
        "some members were indexed",
        "old sums were made again",
        "an indexed label had further members",
        "a task found a blob of its store gone",
        "a copy was computed",
        "kept run was reused",
        "rack wiped",
    ];
    // A run has many jobs, and so costs several times what others do.
    check_seeds(Variation::Cohort, 2_000, &rare);
}

#[test]
fn any_worker_reads_a_cohort_on_shared_storage_and_a_rewritten_file_is_noticed() {
    let rare = [
        "a worker lacked the mount",
        "a list was sent",
        "a list was updated",
        "a file was mapped as it was hashed",
        "a night took an adoption's shuffle over",
        "a batch's copy was computed from forwarded segments",
        "kept run was reused",
        "summaries were brought up to date",
        "rack wiped",
    ];
    check_seeds(Variation::SharedCohort, 1_000, &rare);
}

#[test]
fn a_night_is_right_with_several_rounds_under_way() {
    let rare = [
        "a round was committed before an earlier one",
        "a ledger's copy was computed",
        "a night took an adoption's shuffle over",
        "a batch's copy was computed from forwarded segments",
        "members were relabelled",
        "rack wiped",
    ];
    check_seeds(Variation::Rounds, 1_000, &rare);
}

#[test]
fn a_night_is_right_with_thin_rounds() {
    check_seeds(Variation::ThinRounds, 500, &["a thin round's copy was computed", "rack wiped"]);
}

#[test]
fn every_promise_holds_when_versions_of_a_cohort_store_expire() {
    let rare = ["a version expired", "batches were merged", "members were erased"];
    check_seeds(Variation::ExpiringCohort, 1_000, &rare);
}

/// A worker is sent a blob while it computes a copy of it, and a new leader then closes that job.
#[test]
fn a_blob_that_a_stopped_copy_hid_from_the_inventory_is_not_left_behind() {
    run_with_faults(Variation::ExpiringCohort, 1669);
}

#[test]
fn every_promise_holds_when_disks_are_lost_under_steady_load() {
    let rare = [
        "nights never rested",
        "threads were full",
        "the switch was full",
        "a night committed after a known loss",
        "a batch was rewritten after a known loss",
        "a copy stood back for short transfers",
    ];
    check_seeds(Variation::SteadyLoad, 300, &rare);
}

#[test]
fn every_promise_holds_when_folders_are_unshared() {
    let rare = ["job was refused for its folder", "job failed for its folder", "job committed"];
    check_seeds(Variation::Rights, 2_000, &rare);
}

#[test]
fn every_promise_holds_when_jobs_have_attachments() {
    check_all_seeds(
        Variation::Attachments,
        &["attachment removed", "task found an attachment damaged"],
    );
}

#[test]
fn every_promise_holds_when_the_schedulers_lose_their_history() {
    let rare = ["schedulers rolled back", "schedulers restored", "data set forgotten"];
    check_all_seeds(Variation::LostHistory, &rare);
}

#[test]
fn nothing_expires_early_or_is_deleted_on_a_guess() {
    check_all_seeds(
        Variation::Expiry,
        &["output removed", "an older blob expired", "a blob came back from the trash"],
    );
}

#[test]
fn a_copy_that_fails_a_read_is_kept_until_it_is_replaced_and_the_counts_are_true() {
    let rare = [
        "a last copy could be read again",
        "a damaged copy was dropped",
        "a worker was drained",
        "a worker was not drained",
    ];
    check_all_seeds(Variation::FailingReads, &rare);
}

#[test]
fn every_promise_holds_with_two_revisions_of_the_code_and_three_copies() {
    check_all_seeds(Variation::Upgrade, &["remote read"]);
}

#[test]
fn every_promise_holds_when_workers_deliver_the_output() {
    check_all_seeds(
        Variation::Exports,
        &[
            "worker delivered a part",
            "storage lost a write",
            "client had to read a part back",
            "worker selected from a part",
            "a small answer took no slot",
            "a step of a look-up said that it advances",
            "a selection was sent from a second holder",
            "client had to download a part",
            "export step outlived its session",
            "download lost its data set",
        ],
    );
}

#[test]
fn every_promise_holds_when_data_sets_are_edited() {
    check_all_seeds(
        Variation::Edits,
        &["data set edited beside a job", "repeat came after an edit"],
    );
}

#[test]
fn every_promise_holds_when_files_are_counted_as_they_are_found() {
    let rare = [
        "a committed job was told that copies differ",
        "an adoption did without a replacement",
        "job failed for its adoption",
        "map found its copy touched",
        "job was refused for its adoption",
        "a split was used from two map outputs",
        "remote read",
        "schedulers rolled back",
    ];
    check_all_seeds(Variation::FirstNight, &rare);
}

#[test]
fn no_job_commits_on_copies_that_differ_though_their_holder_gives_no_proof() {
    let rare = [
        "a file was counted from two copies",
        "a holder was lost before its proof",
        "a job committed after it had mapped copies that differ",
        "a committed job was told that copies differ",
    ];
    check_all_seeds(Variation::MixedCopies, &rare);
}

#[test]
fn every_promise_holds_when_parts_are_rendered_before_the_commit() {
    check_all_seeds(
        Variation::Rendering,
        &[
            "worker rendered a part before its commit",
            "worker rendered a part for an export",
            "parts that were written ahead were used",
            "parts that were written ahead had gone stale",
            "a part was damaged while it waited for the commit",
            "a round of writing ahead was refused",
            "worker delivered a part",
            "export step outlived its session",
        ],
    );
}

#[test]
fn a_seed_replays_exactly() {
    let name = std::env::var("VARIATION").unwrap_or("plain".into());
    let variation = Variation::deserialize(StrDeserializer::<Error>::new(&name)).unwrap();
    let simulate = |seed| run_with_faults(variation, seed);
    match setting("SEED") {
        Some(seed) => {
            let events = tracing_subscriber::fmt()
                .with_env_filter("debug")
                .without_time()
                .with_ansi(false)
                .finish();
            println!("{:#?}", tracing::subscriber::with_default(events, || simulate(seed)));
        }
        None => (0..20).for_each(|seed| assert_eq!(simulate(seed), simulate(seed))),
    }
}
