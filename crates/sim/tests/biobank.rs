//! A biobank's night on a sixteenth of its machines. Times are simulated, and so the same on every host.

use sluice_plan::Load;
use sluice_protocol::{Cause, Purpose};
use sluice_sim::{Biobank, NightlyJob, NightlyResult};

fn night(name: &str, stored_samples: usize) -> (NightlyResult, f64) {
    let night = NightlyJob { stored_samples, ..NightlyJob::named(name).unwrap().scaled_to(16) };
    (night.run(1), night.load.input_bytes)
}

#[test]
fn each_new_byte_is_read_once_and_nothing_is_sent_for_an_old_file() {
    let (small, new_bytes) = night("biobank-night", 600);
    let (large, _) = night("biobank-night", 6000);
    for result in [&small, &large] {
        // The top-up lanes are a further 4%.
        let reads = result.storage_read_bytes as f64 / new_bytes;
        assert!((1.0..1.05).contains(&reads), "the new files were read {reads} times");
        assert!(result.delivered_s < 2.0 * result.map_bound_s, "{} s", result.delivered_s);
    }
    let more_bytes = large.examination_bytes.saturating_sub(small.examination_bytes);
    assert!(
        small.examination_bytes > 0 && more_bytes < 540,
        "{more_bytes} bytes for 5,400 old files"
    );
    let [few, many] = [&small, &large].map(|result| result.leader_work.events as f64);
    assert!(many < 1.1 * few, "the leader had {few} and {many} events");
    assert!(large.delivered_s < 1.05 * small.delivered_s);
}

#[test]
fn workers_that_keep_no_runs_do_not_map_the_files_twice() {
    let (result, new_bytes) = night("biobank-night-uncached", 600);
    let reads = result.storage_read_bytes as f64 / new_bytes;
    assert!((2.0..2.1).contains(&reads), "the new files were read {reads} times");
}

#[test]
fn a_night_after_its_adoption_sends_nothing_twice_and_waits_for_no_crossing() {
    let (result, new_bytes) = night("biobank-night", 600);
    let report = &result.report;
    let [shuffled, copied] = [Purpose::Shuffle, Purpose::OutputCopy].map(|why| report.bytes[&why]);
    assert!(shuffled <= report.shuffle_bytes, "{shuffled} of {} bytes", report.shuffle_bytes);
    assert!(copied <= report.shuffle_bytes + report.output_bytes, "{copied} bytes of copies");
    assert!(report.reused_bytes as f64 > new_bytes && report.sick_workers.is_empty());
    // The pileups need 6.7 s to cross the switch once.
    let for_switch = report.account.iter().flat_map(|account| &account.parts);
    let for_switch = for_switch.filter(|part| part.cause == Cause::Switch);
    let waited_s = for_switch.map(|part| part.seconds).sum::<f64>();
    assert!(waited_s < 2.0, "it has waited {waited_s} s for the switch");
}

#[test]
fn the_rounds_of_a_first_count_overlap() {
    let count = NightlyJob::named("biobank-three-rounds").unwrap();
    let result = NightlyJob { round_files: 8, ..count.scaled_to(4) }.run(1);
    let appended_s = result.report.waves[0].mapped_s.unwrap();
    assert!(appended_s < 1.1 * result.map_bound_s, "the batches have taken {appended_s} s");
}

#[test]
fn a_new_leader_has_nothing_read_again_that_was_mapped() {
    let night = NightlyJob::named("biobank-night").unwrap().scaled_to(16);
    let biobank = Some(Biobank::NightWithNewLeader);
    let result = NightlyJob { stored_samples: 600, biobank, ..night }.run(1);
    // Three fifths had been read by then.
    let reads = result.storage_read_bytes as f64 / night.load.input_bytes;
    assert!((1.0..1.05).contains(&reads), "the new files were read {reads} times");
}

fn disturbed_night(biobank: Biobank) -> (NightlyResult, f64) {
    let night = NightlyJob::named("biobank-night").unwrap().scaled_to(16);
    let result = NightlyJob { stored_samples: 600, biobank: Some(biobank), ..night }.run(1);
    let reads = result.storage_read_bytes as f64 / night.load.input_bytes;
    (result, reads)
}

#[test]
fn a_rolling_restart_has_nothing_read_again_that_was_mapped() {
    let (_, reads) = disturbed_night(Biobank::NightWithRestarts);
    assert!((1.0..1.05).contains(&reads), "the new files were read {reads} times");
}

#[test]
fn a_home_that_stops_holds_up_only_one_step_of_a_night() {
    let [calm_s, slow_s] =
        [Biobank::Night, Biobank::NightWithSlowHome].map(|what| disturbed_night(what).0.wall_s);
    assert!(slow_s < calm_s + 21.0, "{slow_s} s against {calm_s}");
}

#[test]
fn workers_that_are_stopped_in_turn_stay_until_the_batch_is_written() {
    let report = disturbed_night(Biobank::NightWithRestarts).0.report;
    let times = report.bytes[&Purpose::Shuffle] as f64 / report.shuffle_bytes as f64;
    assert!(times < 2.5, "the records were shuffled {times} times");
}

#[test]
fn a_few_full_disks_have_only_their_own_files_read_again() {
    for disks in [1, 4] {
        let (_, reads) = disturbed_night(Biobank::NightWithFullDisks(disks));
        assert!(reads < 1.2, "with {disks}, the new files were read {reads} times");
    }
}

#[test]
fn the_new_files_do_not_gather_on_the_last_disks_to_fill() {
    let [calm_s, full_s] = [Biobank::Night, Biobank::NightWithFullDisks(16)]
        .map(|what| disturbed_night(what).0.wall_s);
    assert!(full_s < 2.0 * calm_s, "{full_s} s against {calm_s}");
}

#[test]
fn segments_are_not_forwarded_in_vain_to_a_slow_port() {
    let [calm, slow] = [Biobank::Night, Biobank::NightWithSlowPort]
        .map(|what| disturbed_night(what).0.report.bytes[&Purpose::OutputCopy] as f64);
    assert!(slow < 1.04 * calm, "{slow} bytes of copies against {calm}");
}

#[test]
fn a_resumed_adoption_does_not_wait_for_the_leaders_rack() {
    let [calm_s, lost_s] =
        [Biobank::Night, Biobank::NightWithLostRack].map(|what| disturbed_night(what).0.wall_s);
    assert!(lost_s < calm_s + 43.0, "{lost_s} s against {calm_s}");
}

/// A third copy would take the switch from the rounds, and then the homes' ports from the copies of the sums.
#[test]
fn no_third_copy_is_made_before_a_nights_commit() {
    for name in ["biobank-night", "biobank-night-uncached"] {
        assert_eq!(night(name, 600).0.third_copies_before_commit, 0, "in {name}");
    }
}

#[test]
fn a_first_count_costs_no_more_for_each_file_when_it_has_more_files() {
    let count = NightlyJob::named("biobank-three-rounds").unwrap().scaled_to(4);
    for times in [1.0, 3.0] {
        let load = Load { input_bytes: times * count.load.input_bytes, ..count.load };
        let NightlyResult { report, leader_work, .. } =
            NightlyJob { round_files: 8, load, ..count }.run(1);
        let files = 48.0 * times;
        let transfers = report.transfers.values().sum::<u64>() as f64 / files;
        let events = leader_work.events as f64 / files;
        let crossings = report.bytes.values().sum::<u64>() as f64 / report.shuffle_bytes as f64;
        assert!(transfers < 45.0, "{transfers} transfers for each of {files} files");
        assert!(events < 750.0, "{events} events for each of {files} files");
        assert!(crossings < 1.85, "its records have crossed the switch {crossings} times");
    }
}

/// The night on 240 machines, on a fifth of them. Its ranges and its rounds are in step.
#[test]
fn a_large_cluster_fills_a_store_in_few_transfers_and_shares_its_sums() {
    let night = NightlyJob::named("machines-240-store").unwrap().scaled_to(48);
    let report = NightlyJob { store_ranges: Some(44), round_files: 205, ..night }.run(1).report;
    // Six rounds need 8, and one round in which every first home receives needs over 6.
    let for_each_pair = report.transfers[&Purpose::Shuffle] as f64 / (48.0 * 44.0);
    assert!(for_each_pair < 5.0, "{for_each_pair} transfers for each mapper and range");
    // The batches are half as large again as their segments.
    let [shuffled, copied] = [Purpose::Shuffle, Purpose::OutputCopy].map(|why| report.bytes[&why]);
    assert!(copied < shuffled + 2 * report.output_bytes, "{copied} bytes of copies for {shuffled}");
    assert!(report.reducers >= 40, "{} workers have made the sums", report.reducers);
}

#[test]
fn an_adoption_does_not_wait_for_readers_that_drain() {
    let night = NightlyJob::named("biobank-night").unwrap().scaled_to(16);
    let biobank = Some(Biobank::NightWithDrains);
    let result = NightlyJob { stored_samples: 600, biobank, ..night }.run(1);
    assert!(result.storage_read_bytes as f64 >= night.load.input_bytes);
}
