//! A staged job hides its exchanges behind the maps, and knows when it will end.

use sluice_plan::{Load, Switch};
use sluice_protocol::Purpose;
use sluice_sim::{Disturbance, NightlyJob, Overheads, StagedWork};
use std::time::Duration;

/// A quarter of `congested`.
fn congested() -> NightlyJob {
    let full = NightlyJob::named("lab-congested").unwrap();
    NightlyJob {
        workers: 25,
        stagger: 4 * full.stagger,
        switch: Switch { slots: 3, ..full.switch },
        load: Load { input_bytes: 2.5e9, shuffle_bytes: 100e6, output_bytes: 7e6 },
        staged: full.staged.map(|work| StagedWork { rows: 19e3, ..work }),
        ..full
    }
}

#[test]
fn the_planner_chooses_waves_where_they_beat_one_round() {
    let staged = congested().run(1);
    let one_round = NightlyJob { forced_plan: (Some(1), None), ..congested() }.run(1);
    assert!(staged.report.stages.len() == 2 && staged.report.waves.len() > 1);
    assert!(staged.wall_s < 0.6 * one_round.wall_s, "{staged:?} against {one_round:?}");
    assert!(staged.wall_s > staged.bound_s.max(staged.map_bound_s), "{staged:?}");
}

#[test]
fn once_a_wave_is_reduced_a_wrong_first_guess_no_longer_spoils_the_estimate() {
    let night = NightlyJob { overstated: 3.0, forced_plan: (Some(2), Some(6)), ..congested() };
    let result = night.run(1);
    let (since_s, end_s) = (result.report.waves[0].reduced_s.unwrap(), result.report.elapsed_s);
    let trace = result.trace.unwrap();
    let samples = Vec::from_iter(trace.progress.iter().filter(|sample| sample.at_s > since_s));
    assert!(samples.len() > 5);
    for sample in samples {
        let expected_s = sample.at_s + sample.remaining_s.unwrap_or(0.0);
        assert!((expected_s / end_s - 1.0).abs() < 0.1, "{sample:?}, but it ended at {end_s} s");
    }
}

#[test]
fn on_separate_machines_most_of_them_reduce_and_the_job_ends_soon_after_its_maps() {
    let far = NightlyJob::named("machines-64").unwrap();
    let overheads = Overheads { round_trip: Duration::from_millis(1), ..far.overheads };
    for seed in 1..=3 {
        let it = NightlyJob { overheads, ..far.clone() }.run(seed);
        assert!(it.delivered_s < 1.2 * it.map_bound_s && it.report.reducers > 32, "{it:?}");
    }
}

#[test]
fn with_longer_round_trips_it_ends_as_soon_by_fewer_transfers() {
    for seed in 1..=3 {
        let it = NightlyJob::named("machines-64").unwrap().run(seed);
        let transfers = it.report.transfers[&Purpose::Shuffle];
        assert!(it.delivered_s < 1.2 * it.map_bound_s && transfers < 6500, "{it:?}");
        assert!(it.report.reducers >= 16, "{it:?}");
    }
}

#[test]
fn a_worker_that_is_lost_late_undoes_the_finished_waves_only_if_its_mapper_is_not_deterministic() {
    let copied_per_byte = |is_deterministic, seed| {
        let staged = congested().staged.map(|work| StagedWork { is_deterministic, ..work });
        let forced_plan = (Some(2), Some(8));
        let report = NightlyJob {
            staged,
            forced_plan,
            disturbance: Some(Disturbance::WorkerLost(0.98)),
            ..congested()
        }
        .run(seed)
        .report;
        assert!(report.remapped_bytes > 0);
        report.bytes[&Purpose::OutputCopy] as f64 / report.output_bytes as f64
    };
    // One seed's figure depends on how many parts the lost worker happened to hold.
    let mean = |it| (1..=16).map(|seed| copied_per_byte(it, seed)).sum::<f64>() / 16.0;
    let [kept, undone] = [true, false].map(mean);
    assert!(kept < 1.15 && undone > kept + 0.15, "each byte was copied {kept} or {undone} times");
}

#[test]
fn a_second_night_reads_little_sends_little_and_takes_under_a_quarter_of_the_first() {
    let night = NightlyJob::named("lab-second-night").unwrap().run(1);
    let (report, first_s) = (&night.report, night.first_delivered_s.unwrap());
    assert!(report.reused_bytes > report.input_bytes / 20 * 19, "{night:?}");
    assert!(report.bytes[&Purpose::Shuffle] < report.output_bytes / 2, "{night:?}");
    assert!(night.bound_s < night.delivered_s && night.delivered_s < first_s / 4.0, "{night:?}");
}

#[test]
fn busy_workers_relieve_slow_holders_of_only_copies_and_no_others() {
    let full = NightlyJob::named("machines-64").unwrap();
    let night = NightlyJob { switch: Switch { port_rate: 120e6, ..full.switch }, ..full };
    for seed in 1..=2 {
        let alone = NightlyJob { copies: 1, ..night.clone() }.run(seed);
        assert!(alone.report.mapped_s.unwrap() < 0.95 * alone.map_bound_s, "{alone:?}");
        let even = night.run(seed);
        assert!(!even.report.bytes.contains_key(&Purpose::RemoteRead), "{even:?}");
    }
}

#[test]
fn holders_of_only_copies_are_relieved_though_short_transfers_take_all_slots() {
    let full = NightlyJob::named("machines-64").unwrap();
    let night = NightlyJob {
        switch: Switch { slots: 4, port_rate: 120e6 },
        // Each transfer holds its slot for 25 ms, as on a network whose first packets are late.
        overheads: Overheads { transfer_bytes: 3_000_000, ..full.overheads },
        overloading: 2.5,
        mean_speed: 0.3 * full.mean_speed,
        forced_plan: (Some(2), Some(12)),
        ..full
    };
    for seed in [1, 3] {
        let result = night.run(seed);
        let mapped_s = result.report.mapped_s.unwrap();
        // The other workers need 59 s.
        assert!(mapped_s < 73.0 && result.peak_transfers <= 4, "mapped in {mapped_s} s");
    }
}

/// The figures are those of a real night, whose one stage took twice as long as its two would have.
#[test]
fn slow_round_trips_at_a_jobs_start_do_not_make_it_shuffle_all_pileups() {
    let load = sluice_plan::StagedLoad {
        map_end_s: 24.8,
        held_until_s: 0.0,
        is_ordered: true,
        mappers: 240,
        workers: 240,
        round_trip_s: 0.018,
        transfer_overhead_s: None,
        wave_map_s: 0.43,
        map_output_bytes: 60.5e9,
        direct_reduce_s: 5139.0,
        early_bytes: 2.12e9,
        broadcast_bytes: 2.42e6,
        last_bytes: 4.94e9,
        output_bytes: 4.4e9,
        early_map_s: 207.0,
        stage_map_s: 1385.0,
        row_part: 0.77,
        early_reduce_s: 136.0,
        reduce_s: 977.0,
    };
    let switch = Switch { slots: 29, port_rate: 125e6 };
    let layout = sluice_plan::choose_staged_layout(load, switch, None, None);
    assert!(load.should_begin_staged(switch, layout, 240, 25.6), "it shuffles all pileups");
}
