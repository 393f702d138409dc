//! Work does not go back to where it has just failed.

use super::*;
use std::sync::Arc;

impl World {
    pub(super) fn cut_for_good(&mut self, workers: usize, are_cut: impl Fn(usize, usize) -> bool) {
        let pairs = (0..workers).flat_map(|a| (a + 1..workers).map(move |b| (a, b)));
        let cuts = pairs.filter(|(a, b)| are_cut(*a, *b)).map(|pair| (pair, Time(u64::MAX)));
        self.transfers.blocked_pairs.extend(cuts);
    }

    pub(super) fn spec_of(&mut self, client: usize) -> &mut JobSpec {
        let Request::Submit(spec) = &mut self.client_mut(client).script[0] else { unreachable!() };
        spec
    }

    /// Submits a job whose files each lie on one worker.
    fn submit_adopted(&mut self, holder_of: impl Fn(usize) -> usize) -> usize {
        self.submit_adopted_on(|file| vec![holder_of(file)])
    }

    /// Submits a job whose files each lie on some workers.
    pub(super) fn submit_adopted_on(&mut self, holders_of: impl Fn(usize) -> Vec<usize>) -> usize {
        let file = |(index, bytes): (usize, &u64)| {
            let plain = PlainFile { path: format!("/disk/f{index}"), ..PlainFile::default() };
            let copies = holders_of(index).into_iter().map(|it| (format!("w{it}"), plain.clone()));
            let location = Location::Adopted(copies.collect());
            crate::copies::adopted_without_stand_in("reads", format!("f{index}"), *bytes, location)
        };
        let files = self.checker.input.iter().enumerate().map(file).collect();
        self.add_public(Arc::new(Dataset { name: "reads".into(), files, copies: Copies::Default }));
        // Only a new leader reads the log.
        self.depose(LeaderFault::Killed, ms(0));
        let client = self.submit("ada", 0);
        self.spec_of(client).inputs = vec![Input::Dataset("reads".into())];
        client
    }
}

/// `a_job_ends_if_all_workers_reach_only_one`, on many more workers.
#[test]
fn a_job_ends_if_all_of_many_workers_reach_only_one() {
    for (is_staged, seed, many) in [(true, 1, 32), (false, 0, 32), (false, 2, 128)] {
        let mut workload = CLUSTERS[usize::from(is_staged)](seed).workload;
        workload.staged.iter_mut().for_each(|work| work.is_deterministic = true);
        let settings = Settings { slots: 4, port_rate: 625_000, ..Settings::default() };
        let mut world = World::new(seed, settings, workload);
        world.checker.input = vec![150_000; 32];
        world.start_cluster(many, 50e6);
        world.cut_for_good(many, |a, _| a != 0);
        let client = world.submit("ada", 0);
        world.spec_of(client).reducers = None;
        world.commits_within(ms(600_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_over_shared_input_ends_though_no_worker_reaches_all() {
    let shapes: [fn(usize, usize) -> bool; 3] =
        [in_different_halves, |a, b| a / 2 == b / 2, |a, b| b != a + 1];
    for (shape, are_cut) in shapes.into_iter().enumerate() {
        for (seed, mut world) in both_plans(20) {
            let delay = world.between(0, 4000) * (seed % 2) as u32;
            world.after(delay, move |world| world.cut_for_good(WORKERS, are_cut));
            let client = world.submit("ada", 0);
            world.commits_within(ms(60_000), client, &format!("shape {shape}, seed {seed}"));
        }
    }
}

#[test]
fn a_job_moves_to_the_side_that_has_its_input() {
    for (seed, mut world) in both_plans(20) {
        world.cut_for_good(WORKERS, |a, b| (a < 6) != (b < 6));
        let client = world.submit_adopted(|file| 6 + file % 2);
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_moves_to_the_side_that_has_its_mount() {
    for (seed, mut world) in both_plans(24) {
        let failure = [Failure::Unreadable, Failure::Outage][seed as usize % 2]("no mount".into());
        (0..6).for_each(|node| world.worker(node).refuses = Some(failure.clone()));
        world.cut_for_good(WORKERS, |a, b| (a < 6) != (b < 6));
        if seed % 4 < 2 {
            // The leader learns of the cut from an earlier job.
            let uploader = world.add_client("ada", put("more"));
            assert_eq!(world.refusal(uploader), None);
        }
        if seed % 3 == 0 {
            // For a while, nobody can read the input.
            (6..WORKERS)
                .for_each(|node| world.worker(node).refuses = Some(Failure::Outage("503".into())));
            world.after(ms(30_000), |world| {
                (6..WORKERS).for_each(|it| world.worker(it).refuses = None)
            });
        }
        let client = world.submit("ada", 0);
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_with_input_on_both_sides_says_so_and_ends_soon_after_they_meet_again() {
    for (seed, mut world) in both_plans(20) {
        world.checker.input = vec![150_000; WORKERS];
        world.cut_for_good(WORKERS, in_different_halves);
        let client = world.submit_adopted(|file| file);
        assert!(!world.answers_within(ms(100_000), &[client]), "seed {seed}");
        let message = world.status(client).message.clone().unwrap_or_default();
        assert!(message.starts_with("waiting for the network"), "seed {seed}: {message}");
        world.transfers.blocked_pairs.clear();
        world.commits_within(ms(30_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_file_that_cannot_be_split_goes_to_the_worker_that_reaches_all_of_its_blocks() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        world.workload.unsplittable_file = Some(0);
        world.kill(0);
        let uploader = world.add_client("ada", put("reads"));
        assert_eq!(world.refusal(uploader), None);
        world.start(0);
        world.cut_for_good(WORKERS, |a, b| a != 0 && in_different_halves(a, b));
        let client = world.submit("ada", 0);
        world.spec_of(client).inputs = vec![Input::Dataset("reads".into())];
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

/// Uploads a file that cannot be split, and submits a job over it to five workers that stand in a ring.
/// Each reaches only its two neighbours.
fn submit_to_a_ring(world: &mut World) -> usize {
    world.workload.unsplittable_file = Some(0);
    (5..WORKERS).for_each(|node| world.kill(node));
    let upload = crate::client::put("reads", vec![("f0".into(), 1_200_000)], 12_000);
    let uploader = world.add_client("ada", upload);
    assert_eq!(world.refusal(uploader), None);
    world.cut_for_good(5, |a, b| [2, 3].contains(&(b - a)));
    let client = world.submit("ada", 0);
    world.spec_of(client).inputs = vec![Input::Dataset("reads".into())];
    client
}

#[test]
fn a_file_that_cannot_be_split_is_mapped_though_no_worker_reaches_all_of_its_blocks() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        let client = submit_to_a_ring(&mut world);
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_that_finds_no_room_to_relay_a_block_says_so_and_gives_up() {
    for seed in 0..5 {
        let mut world = impatient(cluster(seed));
        world.workload.poison = Some((JobId(1), u64::MAX));
        let client = submit_to_a_ring(&mut world);
        (0..WORKERS).for_each(|node| world.worker(node).used_bytes = FREE_BYTES - 1000);
        assert!(world.answers_within(ms(180_000), &[client]), "seed {seed} waits for ever");
        let message = world.status(client).message.clone().unwrap_or_default();
        assert!(message.contains("waiting for the network"), "seed {seed}: {message}");
    }
}

#[test]
fn a_part_is_made_again_if_its_holder_reaches_no_other_machine() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        let twin = world.add(Node::worker(WORKERS, 0, Worker::new(50e6, 1)));
        world.start(twin);
        let client = world.submit("ada", 0);
        world.spec_of(client).reducers = Some(WORKERS as u32 + 1);
        let has_part = |world: &World| {
            let mut blobs = [0, twin]
                .into_iter()
                .flat_map(|it| &world.nodes[it].worker)
                .flat_map(|it| &it.disk.blobs);
            blobs.any(|blob| world.machines_with(*blob).len() == 1)
        };
        assert!(world.run(ms(60_000), has_part), "seed {seed}");
        world.cut_for_good(WORKERS + 1, |a, b| (a % WORKERS == 0) != (b % WORKERS == 0));
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_job_outlives_a_worker_that_keeps_restarting() {
    for (seed, mut world) in both_plans(20) {
        world.checker.input.iter_mut().for_each(|bytes| *bytes *= 10);
        let client = world.submit("ada", 0);
        for turn in 1..200 {
            world.after(ms(1000 + 500 * (seed % 3)) * turn, |world| world.restart(1, ms(100)));
        }
        world.commits_within(ms(120_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_split_is_raced_again_if_its_rivals_hang_too() {
    for (seed, hung) in (0..20).zip([2, 3].into_iter().cycle()) {
        let mut world = cluster(seed);
        world.checker.input = vec![40_000];
        (0..WORKERS).for_each(|node| world.worker(node).speed = 1e-3);
        (hung..WORKERS).for_each(|node| world.kill(node));
        let client = world.submit("ada", 0);
        world.run(ms(200_000), |_| false);
        for node in hung..WORKERS {
            world.worker(node).speed = 50e6;
            world.start(node);
        }
        world.commits_within(ms(3_600_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_split_is_raced_again_though_both_of_the_only_two_workers_have_a_hung_try() {
    for seed in 0..10 {
        let mut world = cluster(seed);
        world.checker.input = vec![40_000];
        (0..WORKERS).for_each(|node| world.worker(node).speed = 1e-3);
        (2..WORKERS).for_each(|node| world.kill(node));
        let client = world.submit("ada", 0);
        world.run(ms(200_000), |_| false);
        // The tries that have begun stay as slow as they were.
        (0..2).for_each(|node| world.worker(node).speed = 50e6);
        world.commits_within(ms(3_600_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn an_upload_ends_though_a_rack_is_cut_off_from_the_others() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        for node in 0..WORKERS {
            world.restart(node, ms(100));
            world.worker(node).rack = Some(format!("r{}", node / 3));
        }
        world.run(ms(10_000), |_| false);
        world.cut_for_good(WORKERS, |a, b| a / 3 != b / 3 && (a < 3 || seed % 2 == 0));
        let uploader = world.add_client("ada", put("reads"));
        assert!(world.answers_within(ms(120_000), &[uploader]), "seed {seed}");
    }
}

#[test]
fn a_client_that_cannot_reach_the_fastest_worker_uses_the_others() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        for node in 1..WORKERS {
            world.restart(node, ms(100));
            world.worker(node).port_rate = Some(312_500);
        }
        world.run(ms(10_000), |_| false);
        let downloader = downloader(&mut world);
        world.block_permanently(downloader, 0..1);
        assert_eq!(world.refusal(downloader), None, "seed {seed}");
    }
}

/// Her other commands keep asking for data, from a machine that reaches no worker or all but one.
#[test]
fn tries_over_a_clients_dead_routes_do_not_hold_up_her_job() {
    for (seed, unreached) in (0..10).zip([1, WORKERS].into_iter().cycle()) {
        let mut world = cluster(seed);
        let small = crate::client::put("reads", vec![("f0".into(), 800)], 100);
        let uploader = world.add_client("ada", small);
        assert_eq!(world.refusal(uploader), None);
        for turn in 0..100 {
            world.after(ms(1000) * turn, move |world| {
                let script = [Request::Dataset("reads".into())];
                let node = world.add(Node::client("ada", "laptop", Client::new(script)));
                world.block_permanently(node, 0..unreached);
                world.start(node);
            });
        }
        world.run(ms(50_000), |_| false);
        let client = world.submit("ada", 0);
        world.commits_within(ms(30_000), client, &format!("seed {seed}"));
    }
}

/// The first of them to be overdue makes the route dead, which ends the others.
#[test]
fn tries_in_both_directions_of_a_dead_route_may_be_overdue_together() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        let small = |name: &str| crate::client::put(name, vec![("f0".into(), 800)], 100);
        let uploader = world.add_client("ada", small("reads"));
        assert_eq!(world.refusal(uploader), None);
        let download = || Request::Dataset("reads".into());
        for request in [download(), download(), small("more"), small("yet-more")] {
            let node = world.add(Node::client("ada", "laptop", Client::new([request])));
            world.block_permanently(node, 0..WORKERS);
            world.start(node);
        }
        world.run(ms(60_000), |_| false);
        let client = world.submit("ada", 0);
        world.commits_within(ms(30_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn an_upload_ends_though_racks_are_cut_and_the_client_misses_a_worker() {
    for seed in 0..20 {
        let mut world = cluster(seed);
        for node in 0..WORKERS {
            world.restart(node, ms(100));
            world.worker(node).rack = Some(format!("r{}", node.min(2) / 2));
        }
        world.run(ms(10_000), |_| false);
        world.cut_for_good(WORKERS, |a, b| (a < 2) != (b < 2));
        let uploader = world.add(Node::client("ada", "laptop", Client::new([put("reads")])));
        world.block_permanently(uploader, 0..1);
        world.start(uploader);
        let is_done = world.answers_within(ms(120_000), &[uploader]);
        assert!(is_done && world.refusal(uploader).is_none(), "the upload insists on a dead route");
    }
}
