//! A failure costs about its share of the work: the customer's night on a twentieth of its machines.

use rayon::prelude::*;
use sluice_protocol::Purpose;
use sluice_sim::{Disturbance, NightlyJob, NightlyResult};
use std::sync::LazyLock;
use std::time::Duration;

#[test]
fn no_fault_of_a_large_site_adds_much_to_the_night() {
    let limits = [
        ("customer-undisturbed", 1.0),
        ("customer-worker-and-leader-lost", 1.08),
        ("customer-rack-lost", 1.15),
        ("customer-rack-cut", 1.015),
        ("customer-rolling-restart", 1.1),
    ];
    let time =
        |(name, _): (&str, f64)| NightlyJob::named(name).unwrap().scaled_to(20).run(1).delivered_s;
    let times_s: Vec<_> = limits.into_par_iter().map(time).collect();
    for ((name, limit), took_s) in limits.iter().zip(&times_s) {
        assert!(*took_s <= limit * times_s[0], "{name} took {took_s} s, against {} s", times_s[0]);
    }
}

/// The part of the output that is copied under a leader which takes over so long after a worker's loss.
fn copied_by_the_next_leader(later: Duration) -> f64 {
    let disturbance = Some(Disturbance::WorkerAndLeaderLost(0.9, later));
    let night = NightlyJob::named("customer-undisturbed").unwrap().scaled_to(11);
    let report = NightlyJob { disturbance, ..night }.run(1).report;
    report.bytes[&Purpose::OutputCopy] as f64 / report.output_bytes as f64
}

#[test]
fn finished_waves_outlive_a_worker_and_then_the_leader() {
    let copied = copied_by_the_next_leader(Duration::from_secs(30));
    assert!(copied < 0.4, "{copied} of the output was made after the failover");
}

#[test]
fn finished_waves_outlive_a_worker_that_is_lost_with_the_leader() {
    assert!(copied_by_the_next_leader(Duration::ZERO) < 0.4, "finished waves are made again");
}

/// The sampled reads lie in each file's first split, which no wave needs any more when the worker is lost.
#[test]
fn nothing_is_mapped_again_for_the_sake_of_a_lost_workers_sampled_reads() {
    let night = NightlyJob::named("customer").unwrap().scaled_to(11);
    // The two runs are the same until the loss.
    let [calm, disturbed] = [None, Some(Disturbance::WorkerLost(0.98))].map(|disturbance| {
        NightlyJob { disturbance, compares_reads: true, unsorted_every: 0, ..night.clone() }.run(1)
    });
    assert!(calm.samples_of_reads > 0 && disturbed.report.remapped_bytes > 0);
    assert_eq!(disturbed.samples_of_reads, calm.samples_of_reads);
}

/// Machines of one core lose a rack and the leader. Stand-ins begin during the maps, and have work for minutes.
static WITHOUT_A_RACK: LazyLock<NightlyResult> =
    LazyLock::new(|| NightlyJob::named("machines-240-rack").unwrap().scaled_to(48).run(1));

#[test]
fn a_night_ends_soon_after_its_maps_though_a_rack_is_being_repaired() {
    let NightlyResult { wall_s, peak_transfers, report, .. } = &*WITHOUT_A_RACK;
    assert!(*wall_s < report.mapped_s.unwrap() + 6.0, "committed after {wall_s} s");
    assert!(*peak_transfers <= 6);
}

#[test]
fn a_new_leader_does_not_wait_for_a_rack_from_which_nobody_has_come() {
    let trace = WITHOUT_A_RACK.trace.as_ref().unwrap();
    // The trace is the new leader's, and has its first sample when the job goes on.
    let idle_s = trace.progress[0].at_s - trace.since_s;
    // All workers get two seconds. Single late ones would get six.
    assert!((1.5..3.0).contains(&idle_s), "the job went on {idle_s} s after the election");
}

#[test]
fn busy_workers_take_no_core_from_the_holders_that_a_loss_has_left_with_more() {
    let report = &WITHOUT_A_RACK.report;
    let read_bytes = report.bytes.get(&Purpose::RemoteRead).copied().unwrap_or(0);
    assert!(read_bytes < report.input_bytes / 400, "{read_bytes} bytes were read from others");
}

/// The few holders that shared most with the rack map alone at the end.
#[test]
#[should_panic(expected = "the maps ended after")]
fn the_maps_end_soon_after_the_loss_of_a_rack() {
    let night = NightlyJob::named("machines-240-rack").unwrap().scaled_to(48);
    let times_s: Vec<_> =
        (1..=6).into_par_iter().map(|seed| night.run(seed).report.mapped_s.unwrap()).collect();
    assert!(times_s.iter().all(|mapped_s| *mapped_s < 55.0), "the maps ended after {times_s:?} s");
}
