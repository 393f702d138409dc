//! A failure costs about its share of the work: the customer's night on a twentieth of its machines.

use rayon::prelude::*;
use sluice_protocol::Purpose;
use sluice_sim::{Disturbance, NightlyJob};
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

/// Stand-ins begin while the survivors are still mapping, and have work for minutes.
#[test]
fn a_night_on_one_core_machines_waits_neither_for_a_lost_rack_nor_for_its_repair() {
    let night = NightlyJob::named("machines-240-rack").unwrap().scaled_to(48);
    let result = night.run(1);
    let mapped_s = result.report.mapped_s.unwrap();
    println!("mapped {mapped_s} wall {} {:?}", result.wall_s, result.report.bytes);
    assert!(mapped_s < 55.0, "the maps ended after {mapped_s} s");
    assert!(result.wall_s < mapped_s + 6.0, "committed after {} s", result.wall_s);
    assert!(result.peak_transfers <= night.switch.slots as usize);
}
