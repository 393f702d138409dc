//! A network that loses packets sends no job in circles.

use super::*;

/// Workers that take some seconds over a job that shuffles all of its input.
fn many_workers(seed: u64, workers: usize) -> World {
    let settings = Settings { slots: 8, port_rate: 625_000, ..Settings::default() };
    let mut world = World::new(seed, settings, cluster(seed).workload);
    world.checker.input = vec![400_000; workers];
    world.start_cluster(workers, 50e3);
    world
}

impl World {
    fn narrow_links(&mut self, workers: usize, are_narrow: impl Fn(usize, usize) -> bool) {
        let pairs = (0..workers).flat_map(|a| (a + 1..workers).map(move |b| (a, b)));
        self.transfers.bad_links.narrow.extend(pairs.filter(|(a, b)| are_narrow(*a, *b)));
    }

    /// Runs a job, and returns how many times its input was mapped again.
    #[track_caller]
    fn repeats_of_a_job(&mut self, limit: Duration, case: &str) -> f64 {
        let client = self.submit("ada", 0);
        self.spec_of(client).reducers = Some(self.checker.input.len() as u32);
        self.commits_within(limit, client, case);
        self.status(client).report.remapped_bytes as f64
            / self.checker.input.iter().sum::<u64>() as f64
    }
}

#[test]
fn a_job_goes_round_links_that_drop_large_packets_and_they_are_used_again_once_mended() {
    let shapes: [fn(usize, usize) -> bool; 3] =
        [|a, b| (a < 10) != (b < 10), |a, _| a == 0, |a, b| a % 3 != b % 3];
    for (shape, are_narrow) in shapes.into_iter().enumerate() {
        for seed in 0..4 {
            let (mut world, case) = (many_workers(seed, 20), format!("shape {shape}, seed {seed}"));
            world.narrow_links(20, are_narrow);
            assert!(world.repeats_of_a_job(ms(180_000), &case) <= 1.0, "{case}");
            world.run(ms(300_000), |_| false);
            assert_eq!(world.repeats_of_a_job(ms(90_000), &case), 0.0, "{case}");
            world.transfers.bad_links.narrow.clear();
            world.run(ms(10_000), |_| false);
            let held = |world: &mut World| {
                Vec::from_iter((0..20).map(|it| world.worker(it).disk.blobs.len()))
            };
            let before = held(&mut world);
            world.repeats_of_a_job(ms(60_000), &case);
            assert!(held(&mut world).iter().zip(before).all(|(now, then)| *now > then), "{case}");
        }
    }
}

#[test]
fn a_job_that_cannot_go_round_a_wrong_mtu_names_it() {
    for (seed, mut world) in both_plans(3) {
        world.checker.input = vec![150_000; WORKERS];
        world.narrow_links(WORKERS, in_different_halves);
        let client = world.submit_adopted_on(|file| vec![file]);
        assert!(!world.answers_within(ms(100_000), &[client]), "seed {seed}");
        let message = world.status(client).message.clone().unwrap_or_default();
        assert!(message.contains("check the MTU"), "seed {seed}: {message}");
        world.transfers.bad_links.narrow.clear();
        world.commits_within(ms(30_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_repeats_little_on_a_network_that_loses_packets() {
    for (seed, workers, loss) in [(0, 60, 0.1), (1, 60, 0.05), (2, 30, 0.2), (3, 12, 0.3)] {
        let (mut world, case) = (many_workers(seed, workers), format!("seed {seed}"));
        world.transfers.bad_links.loss = loss;
        let repeats = world.repeats_of_a_job(ms(1_800_000), &case);
        println!("{case}: {repeats:.2} times the input was mapped again, by {:?}", world.now);
        assert!(repeats < 0.5, "{case}");
    }
}

#[test]
fn a_cut_is_still_found_on_a_network_that_loses_packets() {
    for seed in 0..4 {
        let (mut world, case) = (many_workers(seed, 12), format!("seed {seed}"));
        world.transfers.bad_links.loss = 0.1;
        match seed % 2 {
            0 => world.narrow_links(12, |a, b| (a < 6) != (b < 6)),
            _ => world.cut_for_good(12, |a, b| (a < 6) != (b < 6)),
        }
        assert!(world.repeats_of_a_job(ms(600_000), &case) <= 1.0, "{case}");
    }
}
