//! A partition that the first sample misjudged is divided, and one that it judged well is not.

use sluice_plan::{Load, Switch};
use sluice_sim::{Cores, NightlyJob};

fn job(unsampled_share: f64, port_rate: f64) -> NightlyJob {
    NightlyJob {
        workers: 32,
        stagger: Default::default(),
        switch: Switch { slots: 8, port_rate },
        load: Load { input_bytes: 800e6, shuffle_bytes: 200e6, output_bytes: 50e6 },
        files_per_sample: 0,
        staged: None,
        unsampled_share,
        ..NightlyJob::named("lab-nightly").unwrap()
    }
}

#[test]
fn a_job_whose_sample_misses_half_of_the_keys_still_ends_near_its_bound() {
    let result = job(0.5, 400e3).run(1);
    assert!(result.report.divisions > 0 && result.wall_s < 1.25 * result.bound_s, "{result:?}");
}

#[test]
fn a_hot_key_is_left_whole() {
    let result = NightlyJob { hot_share: 0.3, ..job(0.0, 400e3) }.run(1);
    assert_eq!(result.report.divisions, 0);
}

#[test]
fn nothing_is_divided_where_the_bounds_are_good_or_the_ports_have_time_to_spare() {
    for (unsampled_share, port_rate) in [(0.0, 400e3), (0.1, 400e6)] {
        assert_eq!(job(unsampled_share, port_rate).run(1).report.divisions, 0);
    }
}

fn on_mixed_cores(load: Load) -> NightlyJob {
    NightlyJob {
        workers: 40,
        load,
        file_bytes: 4_000_000,
        mean_speed: 2e6,
        cores: Cores::Mixed(2e6),
        merge_speedup: 2.0,
        switch: Switch { slots: 5, port_rate: 12.5e6 },
        stagger: Default::default(),
        staged: None,
        files_per_sample: 0,
        ..NightlyJob::named("lab-congested").unwrap()
    }
}

#[test]
fn reduces_that_wait_behind_a_hot_key_are_not_taken_to_be_slow() {
    let load = Load { input_bytes: 0.8e9, shuffle_bytes: 0.24e9, output_bytes: 0.08e9 };
    let job = NightlyJob { hot_share: 0.4, ..on_mixed_cores(load) };
    assert_eq!(job.run(1).report.divisions, 0);
}

/// This is expected to fail: see the known issues. Most seeds take about 38 s.
#[test]
#[should_panic = "divisions have slowed"]
fn a_sort_of_even_keys_is_not_slowed_by_divisions() {
    let sort =
        on_mixed_cores(Load { input_bytes: 0.9e9, shuffle_bytes: 0.9e9, output_bytes: 0.9e9 });
    for seed in 1..=100 {
        let result = sort.run(seed);
        let is_slowed = result.report.divisions > 0 && result.wall_s > 50.0;
        assert!(!is_slowed, "divisions have slowed seed {seed} to {:.0} s", result.wall_s);
    }
}
