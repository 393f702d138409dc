//! A job works around a slow port and a slow disk, names them, and takes neither for dead.

use sluice_plan::{Load, Switch};
use sluice_protocol::{SickWorker, Symptom};
use sluice_sim::{NightlyJob, NightlyResult, Sickness};
use std::time::Duration;

/// Returns the run in which two machines fall sick, and its time over that of an undisturbed run.
fn compare(night: &NightlyJob, port_slowdown: f64, seed: u64) -> (NightlyResult, f64) {
    let undisturbed = night.run(seed);
    assert_eq!(undisturbed.report.sick_workers, []);
    let after = Duration::from_secs_f64(undisturbed.wall_s / 5.0);
    let sickness =
        Some(Sickness { after, port_slowdown, sync: Duration::from_secs(30), read_rate: None });
    let sick = NightlyJob { sickness, ..night.clone() }.run(seed);
    let ratio = sick.wall_s / undisturbed.wall_s;
    println!("seed {seed}: {:.1} s against {:.1} s", sick.wall_s, undisturbed.wall_s);
    (sick, ratio)
}

#[track_caller]
fn assert_named_and_kept(sick: &NightlyResult) {
    let named = &sick.report.sick_workers;
    let has_slow_port = |it: &&SickWorker| matches!(it.symptom, Symptom::SlowPort { .. });
    assert_eq!((named.len(), named.iter().filter(has_slow_port).count()), (2, 1), "{named:?}");
    assert_eq!(sick.report.remapped_bytes, 0);
}

#[test]
fn a_staged_job_loses_little_to_two_sick_reducers() {
    for seed in 1..=3 {
        let (sick, ratio) = compare(&NightlyJob::named("lab-congested").unwrap(), 10.0, seed);
        assert_named_and_kept(&sick);
        assert!(ratio < 1.25, "seed {seed}: {ratio}");
    }
}

#[test]
fn a_reducer_whose_reads_are_slow_is_named_and_its_parts_are_made_again_elsewhere() {
    let night = NightlyJob::named("lab-congested").unwrap();
    for seed in 1..=3 {
        let undisturbed_s = night.run(seed).wall_s;
        let after = Duration::from_secs_f64(undisturbed_s / 5.0);
        let (port_slowdown, sync, read_rate) = (1.0, Duration::ZERO, Some(50e3));
        let sickness = Some(Sickness { after, port_slowdown, sync, read_rate });
        let sick = NightlyJob { sickness, ..night.clone() }.run(seed);
        println!("seed {seed}: {:.1} s against {undisturbed_s:.1} s", sick.wall_s);
        assert!(sick.wall_s < 1.35 * undisturbed_s && sick.report.remapped_bytes == 0);
        let named = &sick.report.sick_workers[..];
        assert!(
            matches!(named, [SickWorker { symptom: Symptom::SlowReads { .. }, .. }]),
            "{named:?}"
        );
    }
}

#[test]
fn a_port_at_a_twentieth_is_given_less_to_map_when_all_of_the_input_is_shuffled() {
    let sort = NightlyJob {
        workers: 64,
        stagger: Duration::ZERO,
        mean_speed: 5e6,
        switch: Switch { slots: 8, port_rate: 50e6 },
        load: Load { input_bytes: 10e9, shuffle_bytes: 10e9, output_bytes: 1e9 },
        file_bytes: 20_000_000,
        files_per_sample: 0,
        ..NightlyJob::named("lab-nightly").unwrap()
    };
    for seed in 1..=3 {
        let (sick, ratio) = compare(&sort, 20.0, seed);
        assert_named_and_kept(&sick);
        assert!(ratio < 1.25, "seed {seed}: {ratio}");
    }
}
