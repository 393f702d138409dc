//! Each limit is named for a job that is built to have it, and the savings that are promised come
//! true.

use sluice_plan::{Load, Switch};
use sluice_protocol::{Diagnosis, Limit, Purpose};
use sluice_sim::{Cores, NightlyJob, NightlyResult, Sickness};
use std::time::Duration;

/// Mapping needs 30 s, and the switch 5 s.
fn roomy() -> NightlyJob {
    NightlyJob {
        workers: 40,
        stagger: Duration::ZERO,
        cores: Cores::Mixed(10e6),
        merge_speedup: 1.7,
        switch: Switch { slots: 6, port_rate: 1e6 },
        load: Load { input_bytes: 1e9, shuffle_bytes: 30e6, output_bytes: 1.5e6 },
        ..NightlyJob::named("lab-nightly").unwrap()
    }
}

fn with_slots(night: &NightlyJob, slots: u32) -> NightlyJob {
    NightlyJob { switch: Switch { slots, ..night.switch }, ..night.clone() }
}

fn run(night: &NightlyJob) -> (NightlyResult, Diagnosis) {
    let timing = night.run(1);
    let diagnosis = timing.report.diagnosis.clone().unwrap();
    (timing, diagnosis)
}

#[track_caller]
fn assert_saves(promised_s: f64, before: &NightlyResult, after: NightlyJob) {
    let saved_s = before.wall_s - after.run(1).wall_s;
    assert!(
        (saved_s - promised_s).abs() < 0.1 * before.wall_s,
        "{promised_s} s promised, {saved_s} s saved"
    );
}

#[test]
fn slow_workers_behind_a_wide_switch_are_limited_by_mapping() {
    let (timing, diagnosis) = run(&roomy());
    assert_eq!(diagnosis.limit, Limit::Mapping);
    assert_saves(
        diagnosis.twice_the_workers_saves_s,
        &timing,
        NightlyJob { workers: 80, ..roomy() },
    );
    assert_saves(diagnosis.twice_the_slots_saves_s, &timing, with_slots(&roomy(), 12));
}

#[test]
fn the_same_job_behind_a_narrow_switch_is_limited_by_that() {
    let night = NightlyJob { switch: Switch { slots: 3, port_rate: 0.1e6 }, ..roomy() };
    let (timing, diagnosis) = run(&night);
    assert_eq!(diagnosis.limit, Limit::Switch);
    assert_saves(diagnosis.twice_the_slots_saves_s, &timing, with_slots(&night, 6));
    assert_saves(diagnosis.twice_the_workers_saves_s, &timing, NightlyJob { workers: 80, ..night });
}

#[test]
fn a_slow_worker_is_a_straggler_only_if_the_job_waits_for_it() {
    let night = NightlyJob { straggling: 20.0, ..roomy() };
    assert_eq!(run(&night).1.limit, Limit::Mapping);
    let limit = run(&NightlyJob { strategy: "equal", ..night }).1.limit;
    assert!(matches!(&limit, Limit::Straggler { worker, .. } if worker == "w0"), "{limit:?}");
}

#[test]
fn a_key_is_hot_only_if_the_job_waits_for_it() {
    let night = NightlyJob { merge_speedup: 0.04, ..roomy() };
    let limit = run(&NightlyJob { hot_share: 0.7, ..night }).1.limit;
    assert!(matches!(limit, Limit::HotKey { share: 0.65..0.8, .. }), "{limit:?}");
    assert_eq!(run(&NightlyJob { hot_share: 0.2, ..roomy() }).1.limit, Limit::Mapping);
}

#[test]
fn slow_reducers_with_even_partitions_are_not_taken_for_a_hot_key() {
    assert_eq!(run(&NightlyJob { merge_speedup: 0.0017, ..roomy() }).1.limit, Limit::Reducing);
}

#[test]
fn the_switch_is_not_blamed_when_mapping_needs_longer_than_the_bytes_do() {
    // Late starts and a large output, which has to cross after the maps, make more slots worth
    // more than more workers.
    let load = Load { input_bytes: 1e9, shuffle_bytes: 30e6, output_bytes: 280e6 };
    let night = NightlyJob { stagger: Duration::from_secs(2), load, ..roomy() };
    let (_, it) = run(&NightlyJob { merge_speedup: 20.0, ..night });
    assert!(it.crossing_s < it.mapping_s, "{it:?}");
    assert!(it.twice_the_slots_saves_s > it.twice_the_workers_saves_s, "{it:?}");
    assert_eq!(it.limit, Limit::Mapping);
}

#[test]
fn a_slow_port_is_the_limit_only_if_the_job_waits_for_it() {
    let (after, sync) = (Duration::from_secs(6), Duration::ZERO);
    let night = NightlyJob {
        sickness: Some(Sickness { after, port_slowdown: 20.0, sync, read_rate: None }),
        load: Load { shuffle_bytes: 100e6, ..roomy().load },
        files_per_sample: 0,
        ..roomy()
    };
    assert_eq!(run(&night).1.limit, Limit::Mapping);
    // With fixed shares, the worker has to send all that it was allotted.
    let (timing, diagnosis) = run(&NightlyJob { strategy: "equal", ..night });
    let sick = &timing.report.sick_workers[0].worker;
    assert!(
        matches!(&diagnosis.limit, Limit::SlowPort { worker, .. } if worker == sick),
        "{timing:?}"
    );
}

#[test]
fn once_a_job_has_run_the_plan_for_another_like_it_is_within_a_quarter() {
    let narrow = NightlyJob { switch: Switch { slots: 3, port_rate: 0.1e6 }, ..roomy() };
    let staged =
        NightlyJob { stagger: Duration::ZERO, ..NightlyJob::named("lab-congested").unwrap() };
    for night in [roomy(), narrow, staged] {
        let NightlyResult { wall_s, predicted_again_s, .. } = night.run(1);
        let ratio = predicted_again_s.unwrap() / wall_s;
        println!("predicted {predicted_again_s:?} s, took {wall_s} s");
        assert!((0.75..1.25).contains(&ratio), "{ratio} for {night:?}");
    }
}

#[test]
fn the_trace_agrees_with_the_report() {
    let night = roomy();
    let NightlyResult { report, trace, .. } = night.run(1);
    let trace = trace.unwrap();
    let shuffled = report.bytes[&Purpose::Shuffle];
    assert_eq!(trace.workers.len(), 40);
    assert_eq!(trace.workers.iter().map(|lane| lane.mapped_bytes).sum::<u64>(), report.input_bytes);
    assert_eq!(trace.matrix.bytes.iter().flatten().sum::<u64>(), shuffled);
    let slot_s: f64 = trace.carried.iter().map(|slots| f64::from(slots[0]) * trace.bucket_s).sum();
    assert!((slot_s * night.switch.port_rate / shuffled as f64 - 1.0).abs() < 0.02);
    assert!((trace.plan.as_ref().unwrap().commit_s / report.elapsed_s - 1.0).abs() < 0.2);
}
