//! Small jobs beside a large one, in a cluster where only the workers' threads are scarce.

use crate::client::{Client, shared_files, spec};
use crate::worker::Workload;
use crate::world::{Node, World, ms};
use sluice_coordinator::Settings;
use sluice_protocol::*;
use std::ops::Range;

const WORKERS: usize = 10;
/// What all of them map in a second.
const SPEED: f64 = 100e6;
const LARGE_S: f64 = 400.0;
const SEEDS: Range<u64> = 0..10;

fn idle_cluster(seed: u64, speed: f64) -> World {
    let workload =
        Workload { selectivity: 0.01, output: 0.1, merge_speedup: 8.0, ..Workload::default() };
    let mut world = World::new(seed, Settings::default(), workload);
    world.checks_invariants = false;
    world.start_cluster(WORKERS, speed / WORKERS as f64);
    world
}

/// Ada's large job has run for a minute, and its splits last twenty seconds.
fn busy_cluster(seed: u64) -> (World, usize) {
    let mut world = idle_cluster(seed, SPEED);
    let large = world.submit_work("ada", 0, LARGE_S);
    world.run(ms(60_000), |_| false);
    (world, large)
}

impl World {
    /// Submits a job that all the workers together would map in `work_s`, and returns its client.
    fn submit_work(&mut self, user: &str, priority: i32, work_s: f64) -> usize {
        self.submit_as(user, work_s, |spec| spec.priority = priority)
    }

    fn submit_as(&mut self, user: &str, work_s: f64, adjust: impl FnOnce(&mut JobSpec)) -> usize {
        let (token, bytes) = (self.nodes.len().to_string(), (work_s * SPEED) as u64);
        let mut spec = spec(token, shared_files(&[bytes], ""));
        adjust(&mut spec);
        let script = [Request::Submit(spec)];
        let client = self.add(Node::client(user, "desk", Client::new(script)));
        self.start(client);
        self.run(ms(60_000), |world| world.client(client).status.is_some());
        let job = self.status(client).job;
        self.checker.other_inputs.insert(job, vec![bytes]);
        client
    }

    /// Runs until a client's job is committed, and returns how long that took.
    fn time_s(&mut self, client: usize) -> f64 {
        assert!(self.answers_within(ms(3_600_000), &[client]), "it waits for ever");
        self.status(client).report.elapsed_s
    }
}

#[test]
fn a_small_job_does_not_wait_for_long_splits_and_costs_them_only_its_work() {
    for seed in SEEDS {
        let (mut world, large) = busy_cluster(seed);
        let alone_s = world.time_s(large);

        let (mut world, large) = busy_cluster(seed);
        for _ in 0..20 {
            let small = world.submit_work("bob", 0, 2.0);
            let small_s = world.time_s(small);
            assert!(small_s < 2.5, "seed {seed}: {small_s}");
            world.run(ms(5000), |_| false);
        }
        let loss_s = world.time_s(large) - alone_s;
        assert!((36.0..44.0).contains(&loss_s), "seed {seed}: {loss_s}");
    }
}

#[test]
fn the_smallest_job_goes_first() {
    for seed in SEEDS {
        let (mut world, _) = busy_cluster(seed);
        let jobs = [("bob", 4.0), ("cy", 3.0), ("di", 2.0)]
            .map(|(user, it)| world.submit_work(user, 0, it));
        let times_s = jobs.map(|job| world.time_s(job));
        // Side by side they would take 9, 8 and 6 s.
        assert!(
            times_s[0] < 9.7 && times_s[1] < 5.6 && times_s[2] < 2.6,
            "seed {seed}: {times_s:?}"
        );
    }
}

#[test]
fn an_endless_stream_of_small_jobs_gets_little_more_than_its_half() {
    for seed in SEEDS {
        let (mut world, large) = busy_cluster(seed);
        let mut small = [(); 3].map(|()| world.submit_work("bob", 0, 2.0));
        let fair_s = 60.0 + 2.0 * (LARGE_S - 60.0);
        while !world.client(large).is_done() {
            assert!(
                world.now < Time(0) + ms(1100 * fair_s as u64),
                "seed {seed}: the large job starves"
            );
            world.time_s(small[0]);
            small[0] = world.submit_work("bob", 0, 2.0);
            small.rotate_left(1);
        }
    }
}

#[test]
fn a_small_job_stays_behind_its_own_analysts_more_urgent_one() {
    let (mut world, _) = busy_cluster(0);
    let small = world.submit_work("ada", -1, 2.0);
    assert!(world.time_s(small) > LARGE_S - 60.0 - 5.0);
}

#[test]
fn a_small_job_preempts_a_slow_kind_of_which_no_split_has_ever_ended() {
    for seed in SEEDS {
        // Far below their calibration: Ada's first splits last half a minute.
        let mut world = idle_cluster(seed, SPEED / 1000.0);
        let other_s = |world: &mut World, work_s| {
            let other = world.submit_as("bob", work_s, |spec| spec.program.kind = "another".into());
            world.time_s(other)
        };
        other_s(&mut world, 0.1);
        world.submit_work("ada", 0, 1.0);
        world.run(ms(5000), |_| false);
        let beside_s = other_s(&mut world, 1e-4);
        assert!(beside_s < 5.0, "seed {seed}: {beside_s}");
    }
}
