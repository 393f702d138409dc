//! Once a job of its kind has run, `plan` predicts another within a quarter of its time. The second
//! job always has other files in other places, and a new leader that has seen none of the workers.
//! `journal/forecast.md` explains the misses.

use sluice_plan::{Load, Switch};
use sluice_sim::{Cores, Disturbance, NightlyJob, Sickness, StagedWork};
use std::time::Duration;

/// `variants` in two stages, on workers that start one after another, behind a congested switch.
fn congested() -> NightlyJob {
    let night = NightlyJob::named("lab-congested").unwrap();
    let switch = Switch { slots: 5, ..night.switch };
    let stagger = Duration::from_millis(500);
    NightlyJob { workers: 40, switch, stagger, ..sized(night, 0.4) }
}

fn all_up() -> NightlyJob {
    NightlyJob { stagger: Duration::ZERO, ..congested() }
}

/// A job of one stage on unordered input, which shuffles and writes these parts of it.
fn plain(shuffled: f64, written: f64) -> NightlyJob {
    let input_bytes = 1e9;
    NightlyJob {
        load: Load {
            input_bytes,
            shuffle_bytes: shuffled * input_bytes,
            output_bytes: written * input_bytes,
        },
        file_bytes: 4_000_000,
        mean_speed: 2e6,
        cores: Cores::Mixed(2e6),
        merge_speedup: 2.0,
        switch: Switch { slots: 5, port_rate: 12.5e6 },
        staged: None,
        files_per_sample: 0,
        ..all_up()
    }
}

/// The same job with so many times the files.
fn sized(night: NightlyJob, factor: f64) -> NightlyJob {
    let Load { input_bytes, shuffle_bytes, output_bytes } = night.load;
    let [input_bytes, shuffle_bytes, output_bytes] =
        [input_bytes, shuffle_bytes, output_bytes].map(|bytes| bytes * factor);
    NightlyJob { load: Load { input_bytes, shuffle_bytes, output_bytes }, ..night }
}

fn with_ports(night: NightlyJob, factor: f64) -> NightlyJob {
    NightlyJob {
        switch: Switch { port_rate: night.switch.port_rate * factor, ..night.switch },
        ..night
    }
}

/// Each case has a name, the earlier job and the predicted one. So many `misses` are allowed, of up
/// to a half.
fn assert_predicted(misses: usize, cases: &[(&str, NightlyJob, NightlyJob)]) {
    let error = |(name, earlier, later): &(&str, NightlyJob, NightlyJob)| {
        let earlier = sized(earlier.clone(), 0.9).run(1);
        let result = later.run_after(Some(&earlier), 1);
        let (earlier_s, predicted_s, wall_s) =
            (earlier.wall_s, result.predicted_s.unwrap(), result.wall_s);
        let error = predicted_s / wall_s - 1.0;
        println!(
            "| {name} | {earlier_s:.1} | {predicted_s:.1} | {wall_s:.1} | {:+.0}% |",
            100.0 * error
        );
        error.abs()
    };
    let missed = Vec::from_iter(cases.iter().map(error).filter(|error| *error > 0.25));
    assert!(missed.len() <= misses && missed.iter().all(|error| *error < 0.5), "{missed:?}");
}

#[test]
fn a_job_like_the_last() {
    let in_one_stage = NightlyJob { forced_plan: (Some(1), None), ..congested() };
    let dense =
        congested().staged.map(|it| StagedWork { last_part: 0.6, rows: 8.0 * it.rows, ..it });
    let cases = [
        ("two stages, all up", all_up()),
        ("two stages, staggered starts", congested()),
        ("two stages, ports of a fifth", with_ports(congested(), 0.2)),
        ("two stages, no file sorted", NightlyJob { files_per_sample: 0, ..congested() }),
        ("two stages, slow unsorted files", NightlyJob { unsorted_slowdown: 300.0, ..all_up() }),
        ("dense rows", NightlyJob { staged: dense, ..congested() }),
        ("one stage, congested", in_one_stage),
        ("one copy, equal bytes on each disk", NightlyJob { copies: 1, ..all_up() }),
        ("the same, bound by the cores", NightlyJob { copies: 1, ..plain(0.05, 0.01) }),
        ("a shuffle and an output as large as the input", plain(1.0, 1.0)),
        ("slow reducers", NightlyJob { merge_speedup: 0.2, ..plain(0.3, 0.1) }),
    ];
    assert_predicted(0, &cases.map(|(name, night)| (name, night.clone(), night)));
}

#[test]
fn a_job_of_another_size() {
    let mut cases = Vec::new();
    for (names, night) in [
        (["two stages, 8 times the last", "two stages, an eighth of the last"], all_up()),
        (
            ["congested, 8 times the last", "congested, an eighth of the last"],
            with_ports(all_up(), 0.2),
        ),
        (["staggered, 8 times the last", "staggered, an eighth of the last"], congested()),
        (["sorting, 8 times the last", "sorting, an eighth of the last"], plain(1.0, 1.0)),
    ] {
        let (small, large) = (sized(night.clone(), 0.25), sized(night, 2.0));
        cases.extend([(names[0], small.clone(), large.clone()), (names[1], large, small)]);
    }
    assert_predicted(1, &cases);
}

#[test]
fn a_job_in_other_circumstances() {
    let (after, sync) = (Duration::from_secs(3), Duration::from_secs(5));
    let sickness = Some(Sickness { after, port_slowdown: 10.0, sync, read_rate: None });
    let cpu_bound = plain(0.05, 0.01);
    assert_predicted(
        1,
        &[
            ("staggered, after all up", all_up(), congested()),
            ("all up, after staggered", congested(), all_up()),
            ("ports of a fifth, after the usual", all_up(), with_ports(all_up(), 0.2)),
            ("slow ports, after fast ones", with_ports(all_up(), 100.0), all_up()),
            ("fast ports, after slow ones", all_up(), with_ports(all_up(), 100.0)),
            ("one copy, after two", all_up(), NightlyJob { copies: 1, ..all_up() }),
            ("two copies, after one", NightlyJob { copies: 1, ..all_up() }, all_up()),
            (
                "one copy, after two, bound by the cores",
                cpu_bound.clone(),
                NightlyJob { copies: 1, ..cpu_bound },
            ),
            (
                "after a job that lost a worker",
                NightlyJob { disturbance: Some(Disturbance::WorkerLost(0.9)), ..all_up() },
                all_up(),
            ),
            ("after a job with sick workers", NightlyJob { sickness, ..all_up() }, all_up()),
        ],
    );
}
