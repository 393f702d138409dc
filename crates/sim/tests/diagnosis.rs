//! The account of a job that is built to wait for one thing names that thing, its parts add up, and
//! the savings that it promises come true.

use sluice_plan::{Load, Switch};
use sluice_protocol::{Account, Bounds, Cause, Purpose, Step, TimePart};
use sluice_sim::{Cores, Disturbance, NightlyJob, NightlyResult, Sickness};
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

/// Two stages in several waves, on a switch that one stage would overrun.
fn staged() -> NightlyJob {
    let night = NightlyJob::named("lab-congested").unwrap();
    NightlyJob { stagger: Duration::ZERO, unsorted_every: 0, ..night }
}

struct Run {
    result: NightlyResult,
    account: Account,
    bounds: Bounds,
}

impl Run {
    fn of(night: &NightlyJob) -> Run {
        let result = night.run(1);
        let account = result.report.account.clone().unwrap();
        println!("{:.2} s, {:?}, {:?}", result.wall_s, account.bounds, account.late_wave);
        account.parts.iter().for_each(|part| println!("{part:?}"));
        let all_s: f64 = account.parts.iter().map(|part| part.seconds).sum();
        assert!((all_s - result.report.elapsed_s).abs() < 1e-6, "the parts add up to {all_s} s");
        let trace = result.trace.as_ref().unwrap();
        for (own_s, true_s) in
            [(trace.ended_s, result.wall_s), (trace.delivered_s, result.delivered_s)]
        {
            assert!((own_s.unwrap() - true_s).abs() < 0.1, "{own_s:?} s for {true_s} s");
        }
        Run { bounds: account.bounds.clone().unwrap(), account, result }
    }

    fn seconds(&self, cause: Cause) -> f64 {
        let parts = self.account.parts.iter().filter(|part| part.cause == cause);
        parts.map(|part| part.seconds).sum()
    }

    fn share(&self, cause: Cause) -> f64 {
        self.seconds(cause) / self.result.wall_s
    }

    /// Asserts that this cause took longest, and returns its largest part.
    #[track_caller]
    fn is_limited_by(&self, cause: Cause) -> &TimePart {
        assert_eq!(self.account.by_cause()[0].0, cause);
        self.largest(cause)
    }

    fn largest(&self, cause: Cause) -> &TimePart {
        let parts = self.account.parts.iter().filter(|part| part.cause == cause);
        parts.max_by(|a, b| a.seconds.total_cmp(&b.seconds)).unwrap()
    }

    /// Asserts that the job would be so much faster as `other`, within a tenth of its time.
    #[track_caller]
    fn would_save(&self, promised_s: f64, other: NightlyJob) {
        let saved_s = self.result.wall_s - other.run(1).wall_s;
        assert!(
            (saved_s - promised_s).abs() < 0.1 * self.result.wall_s,
            "{promised_s} s promised, {saved_s} s saved"
        );
    }
}

#[test]
fn slow_workers_behind_a_wide_switch_are_limited_by_mapping() {
    let run = Run::of(&roomy());
    assert!(run.share(Cause::Mapping) > 0.9);
    run.would_save(run.bounds.twice_the_workers_saves_s, NightlyJob { workers: 80, ..roomy() });
    run.would_save(run.bounds.twice_the_slots_saves_s, with_slots(&roomy(), 12));
}

#[test]
fn the_same_job_behind_a_narrow_switch_is_limited_by_that() {
    let night = NightlyJob { switch: Switch { slots: 3, port_rate: 0.1e6 }, ..roomy() };
    let run = Run::of(&night);
    assert!(run.share(Cause::Switch) > 0.9);
    run.would_save(run.bounds.twice_the_slots_saves_s, with_slots(&night, 6));
    run.would_save(run.bounds.twice_the_workers_saves_s, NightlyJob { workers: 80, ..night });
}

#[test]
fn late_starts_are_charged_what_they_cost_and_the_last_worker_is_named() {
    let run = Run::of(&NightlyJob { stagger: Duration::from_secs(1), ..roomy() });
    run.would_save(run.seconds(Cause::LateWorkers), roomy());
    assert!(run.share(Cause::LateWorkers) > 0.3);
    assert_eq!(run.largest(Cause::LateWorkers).worker.as_deref(), Some("w39"));
}

#[test]
fn a_slow_worker_is_blamed_only_if_the_job_waits_for_it() {
    let night = NightlyJob { straggling: 20.0, ..roomy() };
    assert!(Run::of(&night).share(Cause::Mapping) > 0.9);
    // Nobody else has its input, and its disk is what limits it.
    let night = NightlyJob { copies: 1, cores: Cores::Alike(100e6), ..night };
    let run = Run::of(&night);
    assert_eq!(run.is_limited_by(Cause::SickWorker).worker.as_deref(), Some("w0"));
}

#[test]
fn a_straggler_is_not_blamed_while_the_switch_has_more_to_do() {
    let night = NightlyJob { strategy: "equal", ..roomy() };
    let waited = Run::of(&night);
    assert!(waited.share(Cause::Holder) > 0.4);
    let port_rate = night.load.shuffle_bytes / 3.0 / (1.5 * waited.result.wall_s);
    let run = Run::of(&NightlyJob { switch: Switch { slots: 3, port_rate }, ..night });
    assert!(run.seconds(Cause::Switch) > 0.9 * run.bounds.crossing_s);
    assert!(run.share(Cause::Holder) < 0.1);
}

#[test]
fn a_file_that_cannot_be_split_is_named_and_is_in_the_bound() {
    let run = Run::of(&NightlyJob { unsplittable_bytes: Some(150_000_000), ..roomy() });
    assert_eq!(run.is_limited_by(Cause::UnsplittableFile).file.as_deref(), Some("f0"));
    assert_eq!(run.bounds.unsplittable_file.as_deref(), Some("f0"));
    assert!((0.75..1.0).contains(&(run.result.report.bound_s.unwrap() / run.result.wall_s)));
    assert_eq!(run.bounds.twice_the_workers_saves_s, 0.0);

    let run = Run::of(&NightlyJob { unsplittable_bytes: Some(2_000_000), ..roomy() });
    assert!(run.share(Cause::Mapping) > 0.9 && run.bounds.unsplittable_file.is_none());
}

#[test]
fn a_key_is_hot_only_if_the_job_waits_for_it() {
    let run = Run::of(&NightlyJob { merge_speedup: 0.04, hot_share: 0.7, ..roomy() });
    let partition = run.is_limited_by(Cause::LargePartition).partition;
    assert!(matches!(partition, Some((_, 0.65..0.8))));
    assert!(Run::of(&NightlyJob { hot_share: 0.2, ..roomy() }).share(Cause::Mapping) > 0.8);
}

#[test]
fn slow_reducers_with_even_partitions_are_not_taken_for_a_hot_key() {
    let run = Run::of(&NightlyJob { merge_speedup: 0.0017, ..roomy() });
    assert_eq!(run.is_limited_by(Cause::Finishing).step, Step::Reduce);
}

#[test]
fn a_long_copy_of_the_output_is_charged_to_the_switch_and_the_maps_before_it_are_not() {
    let load = Load { output_bytes: 120e6, ..roomy().load };
    let run = Run::of(&NightlyJob { load, merge_speedup: 20.0, ..roomy() });
    let copying = run.account.parts.iter().filter(|part| part.step == Step::Copy);
    let copying_s: f64 = copying.map(|part| part.seconds).sum();
    run.would_save(copying_s, roomy());
    assert!(copying_s > 0.3 * run.result.wall_s);
    assert_eq!(run.largest(Cause::Switch).step, Step::Copy);
    // The copy needs 20 s of the switch. Its end, when slots are free, is charged to a worker.
    assert!(run.seconds(Cause::Switch) > 0.8 * 20.0 && run.share(Cause::Mapping) > 0.5);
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
    Run::of(&night).is_limited_by(Cause::Mapping);
    // With fixed shares, the worker has to send all that it was allotted.
    let run = Run::of(&NightlyJob { strategy: "equal", ..night });
    let sick = &run.result.report.sick_workers[0].worker;
    assert_eq!(run.largest(Cause::SickWorker).worker.as_ref(), Some(sick));
    assert!(run.share(Cause::SickWorker) > 0.25);
}

#[test]
fn a_worker_that_is_lost_late_is_charged_what_it_costs() {
    // In one wave, all that it has mapped is lost with it.
    let night = NightlyJob { forced_plan: (Some(2), Some(1)), reads_chunks: false, ..staged() };
    let run =
        Run::of(&NightlyJob { disturbance: Some(Disturbance::WorkerLost(0.98)), ..night.clone() });
    run.would_save(run.seconds(Cause::LostWork), night);
    assert!(run.share(Cause::LostWork) > 0.15);
    let lost = &run.result.trace.as_ref().unwrap().faults[0].worker;
    assert_eq!(run.largest(Cause::LostWork).worker.as_ref(), Some(lost));
}

#[test]
fn what_holds_the_front_back_is_named() {
    let late_wave = |night: NightlyJob| {
        let Run { account, result, .. } = Run::of(&night);
        account.late_wave.map(|it| it.1).filter(|part| part.seconds > 0.1 * result.wall_s)
    };
    assert_eq!(late_wave(staged()), None);

    let part = late_wave(NightlyJob { stagger: Duration::from_millis(200), ..staged() }).unwrap();
    assert_eq!(part.cause, Cause::LateWorkers);
    let place: u32 = part.worker.unwrap()[1..].parse().unwrap();
    assert!(place >= 75, "worker {place} of 100 is not among the last to start");

    let unsorted = NightlyJob { unsorted_every: 100, unsorted_slowdown: 500.0, ..staged() };
    let part = late_wave(NightlyJob { forced_plan: (Some(2), Some(4)), ..unsorted }).unwrap();
    assert_eq!(part.cause, Cause::UnsortedFile);
    assert!(part.file.unwrap().ends_with("99"));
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
