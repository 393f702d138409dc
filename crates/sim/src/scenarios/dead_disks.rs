//! What can be made again is not waited for, though its worker still sends heartbeats.

use super::*;
use crate::world::OPERATOR;

/// A task on a worker of this speed never ends, and reports no progress.
const DEAD: f64 = 1e-3;

#[test]
fn a_disk_that_dies_after_it_has_offered_its_kept_runs_is_not_waited_for() {
    for (seed, mut world) in both_plans(24) {
        world.workload.keep_limit = u64::MAX;
        world.checker.input.iter_mut().zip(0..).for_each(|(bytes, file)| *bytes += file);
        world.run(ms(5000), |_| false);
        let first = world.submit("ada", 0);
        world.commits_within(ms(60_000), first, "the first night");
        let (second, node) = (world.submit("ada", 0), seed as usize % WORKERS);
        // A flush that has begun still ends, so with stages it may be their maps that hang.
        let is_time = |world: &World| {
            let state = &world.nodes[node].worker.as_ref().expect("it is a worker").state;
            let job = state.job(JobId(2)).ok();
            match seed % 3 == 0 && world.workload.staged.is_some() {
                true => job.is_some_and(|job| job.map_outputs().next().is_some()),
                false => job.is_some(),
            }
        };
        assert!(world.run(ms(10_000), is_time), "seed {seed}");
        // Its offer is under way, and takes no longer for this.
        world.run(ms(1), |_| false);
        (world.worker(node).speed, world.worker(node).health.sync) = (DEAD, ms(36_000_000));
        world.report_syncs(node, world.now);
        world.commits_within(ms(40_000), second, &format!("seed {seed}"));
    }
}

#[test]
fn a_straggler_is_soon_raced_though_no_split_of_its_job_is_done() {
    for seed in 0..10 {
        let mut world = cluster(seed);
        (0..WORKERS).for_each(|node| world.worker(node).speed = 20e3);
        world.run(ms(5000), |_| false);
        // This tells the leader that a split takes a few seconds.
        let first = world.submit("ada", 0);
        world.commits_within(ms(600_000), first, "the first job");
        world.checker.input = vec![30_000];
        (0..WORKERS).for_each(|node| world.worker(node).speed = DEAD);
        let second = world.submit("ada", 0);
        let is_mapping = |world: &World, node: usize| {
            let mut jobs = world.nodes[node].worker.iter().flat_map(|it| it.state.jobs());
            jobs.any(|(_, job)| !job.busy_attempts().is_empty())
        };
        assert!(world.run(ms(5000), |world| (0..WORKERS).any(|node| is_mapping(world, node))));
        // The try that has begun stays as slow as it was.
        (0..WORKERS).for_each(|node| world.worker(node).speed = 20e3);
        world.commits_within(ms(40_000), second, &format!("seed {seed}"));
    }
}

/// Both holders of the base hang. A partition leaves the first on a mere suspicion, and the second
/// when it has timed out. By then the first has been mended.
#[test]
fn a_base_is_not_given_up_for_one_suspicion_and_one_timeout() {
    for seed in 0..10 {
        let mut world = staged_cluster(seed);
        (2..WORKERS).for_each(|node| world.kill(node));
        for night in 0..2 {
            let client = world.submit("ada", 0);
            let spec = world.spec_of(client);
            (spec.series, spec.reducers) =
                (Some(ContentHash::default()), (night == 0).then_some(2));
            for (input, file) in spec.inputs.iter_mut().zip(0..) {
                let Input::File(input) = input else { continue };
                input.name = format!("f{file}.{} s{file}", if file == 0 { night } else { 0 });
            }
            if night == 1 {
                (2..WORKERS).for_each(|node| world.start(node));
                (0..2).for_each(|node| world.worker(node).health.sync = ms(36_000_000));
                world.run(ms(60_000), |_| false);
                let mended = seed as usize % 2;
                world.worker(mended).health.sync = Duration::ZERO;
                world.restart(mended, ms(100));
            }
            world.commits_within(ms(3_600_000), client, &format!("seed {seed}"));
        }
        assert!(world.marks.0.contains_key("a part was built on a base"), "seed {seed}");
        assert!(!world.marks.0.contains_key("a base was given up"), "seed {seed}");
    }
}

#[test]
fn a_base_is_soon_given_up_if_one_holder_hangs_and_the_other_dies() {
    base_is_given_up(true, ms(100_000));
}

#[test]
fn a_base_is_given_up_if_both_holders_hang() {
    base_is_given_up(false, ms(150_000));
}

/// Both holders of the base hang, one may then die, and the job commits `within` so long after that.
fn base_is_given_up(one_dies: bool, within: Duration) {
    for seed in 0..10 {
        let mut world = staged_cluster(seed);
        (2..WORKERS).for_each(|node| world.kill(node));
        for night in 0..2 {
            let client = world.submit("ada", 0);
            let spec = world.spec_of(client);
            (spec.series, spec.reducers) =
                (Some(ContentHash::default()), (night == 0).then_some(2));
            for (input, file) in spec.inputs.iter_mut().zip(0..) {
                let Input::File(input) = input else { continue };
                input.name = format!("f{file}.{} s{file}", if file == 0 { night } else { 0 });
            }
            if night == 1 {
                (2..WORKERS).for_each(|node| world.start(node));
                (0..2).for_each(|node| world.worker(node).speed = DEAD);
                (0..2).for_each(|node| world.worker(node).health.send_rate = Some(0.01));
                world.run(ms(2000 * (1 + seed)), |_| false);
                if one_dies {
                    world.kill(seed as usize % 2);
                }
            }
            world.commits_within(within, client, &format!("seed {seed}"));
        }
        assert!(world.marks.0.contains_key("a base was given up"), "seed {seed}");
    }
}

/// Its stage maps are sound, but outlast the job's patience. No other worker has the mount.
#[test]
fn a_job_goes_back_to_a_silent_worker_if_no_other_can_do_its_work() {
    for seed in 0..6 {
        let mut world = impatient(staged_cluster(seed));
        world.workload.staged.iter_mut().for_each(|work| work.speedups.last_map = 3e-4);
        let failure = [Failure::Unreadable, Failure::Outage][seed as usize % 2]("no mount".into());
        (1..WORKERS).for_each(|node| world.worker(node).refuses = Some(failure.clone()));
        let client = world.submit("ada", 0);
        world.commits_within(ms(600_000), client, &format!("seed {seed}"));
    }
}

/// The same, but the only other worker finds the input bad, and so is given no more of it.
#[test]
fn a_job_goes_back_to_a_silent_worker_if_the_only_other_has_a_stale_mount() {
    for seed in 0..6 {
        let mut world = staged_cluster(seed);
        world.workload.staged.iter_mut().for_each(|work| work.speedups.last_map = 1.5e-3);
        (2..WORKERS).for_each(|node| world.kill(node));
        world.worker(1).refuses = Some(Failure::Input("a stale mount".into()));
        let client = world.submit("ada", 0);
        world.commits_within(ms(60_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn two_bad_mounts_do_not_condemn_a_sound_file() {
    for seed in 0..12 {
        let mut world = cluster(seed);
        world.worker(0).refuses = Some(Failure::Input("a stale mount".into()));
        let second = ["f0: it is damaged", "a stale mount"][seed as usize % 2];
        world.worker(1).refuses = Some(Failure::Input(second.into()));
        world.run(ms(5000), |_| false);
        let client = world.submit("ada", 0);
        world.commits_within(ms(60_000), client, &format!("seed {seed}"));
    }
}

/// The job is old by then, so the timeout of its tasks has grown to most of an hour.
#[test]
fn a_reduce_that_hangs_is_soon_tried_elsewhere_though_its_disk_still_syncs() {
    for seed in 0..8 {
        let (mut world, client) = hang_a_reduce(seed);
        world.commits_within(ms(90_000), client, &format!("seed {seed}"));
    }
}

/// Runs a slow job until a reducer has a segment, and lets that worker hang. Returns the client too.
fn hang_a_reduce(seed: u64) -> (World, usize) {
    let mut world = cluster(seed);
    (0..WORKERS).for_each(|node| world.worker(node).speed = 200.0);
    let client = world.submit("ada", 0);
    let is_mapped = |world: &World| {
        let splits = world.checker.map_outputs.values().flat_map(|output| &output.splits);
        splits.map(|it| it.split.bytes()).sum::<u64>() >= world.checker.input.iter().sum()
    };
    assert!(world.run(ms(3_600_000), is_mapped), "seed {seed}");
    let is_reducer = |world: &World, node: usize| {
        let state = &world.nodes[node].worker.as_ref().expect("it is a worker").state;
        state.job(JobId(1)).is_ok_and(|job| job.received().next().is_some())
    };
    (0..WORKERS).for_each(|node| world.worker(node).speed = 50e6);
    assert!(world.run(ms(3_600_000), |world| (0..WORKERS).any(|it| is_reducer(world, it))));
    let reducer = (0..WORKERS).find(|it| is_reducer(&world, *it)).expect("one has a segment");
    world.worker(reducer).speed = DEAD;
    (world, client)
}

/// Submits a job over one small file that so many workers hold, and lets its first map hang. Returns the
/// client and that map's worker.
fn hang_a_map(world: &mut World, holders: usize, strategy: &str) -> (usize, usize) {
    world.checker.input = vec![40_000];
    (0..WORKERS).for_each(|node| world.worker(node).speed = DEAD);
    let client = world.submit_adopted_on(|_| Vec::from_iter(0..holders));
    world.spec_of(client).token = format!("{strategy}:1");
    let mapper = |world: &World| {
        (0..WORKERS).find(|node| {
            let mut jobs = world.nodes[*node].worker.iter().flat_map(|it| it.state.jobs());
            jobs.any(|(_, job)| !job.busy_attempts().is_empty())
        })
    };
    assert!(world.run(ms(20_000), |world| mapper(world).is_some()));
    let hung = mapper(world).expect("one is mapping");
    // The try that has begun stays as slow as it was.
    (0..WORKERS).for_each(|node| world.worker(node).speed = 50e6);
    (client, hung)
}

/// Half of the torture test's jobs have a strategy that does not race a map which is merely late.
#[test]
fn a_map_that_hangs_is_soon_raced_under_every_strategy() {
    for (seed, strategy) in (0..16).zip(crate::rivals::STRATEGIES.into_iter().cycle()) {
        let mut world = cluster(seed);
        let (client, _) = hang_a_map(&mut world, 2, strategy);
        world.commits_within(ms(30_000), client, &format!("seed {seed}, {strategy}"));
    }
}

#[test]
fn a_map_that_hangs_is_soon_raced_though_its_other_holder_can_only_send() {
    for seed in 0..16 {
        let mut world = cluster(seed);
        let (client, hung) = hang_a_map(&mut world, 2, "installments");
        let drain = Setting::Drain(format!("w{}", 1 - hung), true);
        world.add_client(OPERATOR, Request::Configure(drain));
        world.commits_within(ms(30_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_rival_whose_link_crawls_gives_way_to_a_holder_that_has_become_free() {
    for seed in 0..8 {
        let mut world = cluster(seed);
        let (_, hung) = hang_a_map(&mut world, 2, "installments");
        (2..WORKERS).for_each(|node| world.worker(node).health.port_slowdown = Some(3000.0));
        let drain = |is_on| Request::Configure(Setting::Drain(format!("w{}", 1 - hung), is_on));
        world.add_client(OPERATOR, drain(true));
        world.run(ms(14_000), |_| false);
        assert!(!world.transfers.is_idle(), "seed {seed}: no rival is fetching the input");
        world.add_client(OPERATOR, drain(false));
        assert!(world.run(ms(10_000), |world| world.checker.mapped_bytes > 0), "seed {seed}");
    }
}

/// Lets a map of a whole file hang, and has its other holder begin a rival that needs five minutes.
fn begin_a_long_rival(world: &mut World) -> usize {
    let (client, hung) = hang_a_map(world, 2, "installments");
    world.worker(1 - hung).speed = 40_000.0 / 300.0;
    world.after(ms(20_000), move |world| world.worker(1 - hung).speed = 50e6);
    client
}

#[test]
fn a_rival_that_is_long_and_gets_on_is_not_begun_again() {
    for seed in 0..4 {
        let mut world = cluster(seed);
        (2..WORKERS).for_each(|node| world.kill(node));
        let client = begin_a_long_rival(&mut world);
        assert!(!world.answers_within(ms(250_000), &[client]), "seed {seed}: the rival was short");
        world.commits_within(ms(100_000), client, &format!("seed {seed}"));
    }
}

#[test]
fn a_file_that_cannot_be_split_soon_leaves_holders_that_are_known_to_be_slow() {
    for seed in 0..4 {
        let mut world = cluster(seed);
        world.checker.input = vec![400_000];
        (0..2).for_each(|node| world.worker(node).speed = 1e3);
        (2..WORKERS).for_each(|node| world.kill(node));
        let first = world.submit_adopted_on(|_| vec![0, 1]);
        world.commits_within(ms(3_600_000), first, "on the holders");
        (2..WORKERS).for_each(|node| world.start(node));
        let second = world.submit("ada", 0);
        world.commits_within(ms(3_600_000), second, "on all");

        (world.workload.unsplittable_file, world.checker.mapped_bytes) = (Some(0), 0);
        let third = world.submit("ada", 0);
        world.spec_of(third).inputs = vec![Input::Dataset("reads".into())];
        assert!(world.run(ms(90_000), |world| world.checker.mapped_bytes > 0), "seed {seed}");
    }
}

/// Nobody knows that the rival's thread is slow.
#[test]
fn a_file_that_cannot_be_split_soon_leaves_a_slow_thread_that_was_never_timed() {
    let mut world = cluster(0);
    world.workload.unsplittable_file = Some(0);
    let client = begin_a_long_rival(&mut world);
    let is_soon = world.answers_within(ms(60_000), &[client]);
    world.commits_within(ms(100_000), client, "in the end");
    assert!(is_soon, "a slow thread is waited for");
}

/// The disk is sound, and only the task is stuck.
#[test]
fn a_map_that_hangs_on_its_only_holder_is_soon_raced() {
    let mut world = cluster(0);
    let (client, _) = hang_a_map(&mut world, 1, "installments");
    let is_soon = world.answers_within(ms(40_000), &[client]);
    world.commits_within(ms(600_000), client, "in the end");
    assert!(is_soon, "a stuck task is waited for");
}

#[test]
fn a_map_whose_rival_hangs_too_is_soon_raced_again() {
    let mut world = cluster(0);
    let (client, hung) = hang_a_map(&mut world, 2, "installments");
    world.worker(1 - hung).speed = DEAD;
    world.after(ms(20_000), move |world| world.worker(1 - hung).speed = 50e6);
    let is_soon = world.answers_within(ms(60_000), &[client]);
    world.commits_within(ms(600_000), client, "in the end");
    assert!(is_soon, "a stuck task is waited for");
}

#[test]
fn a_reduce_that_hangs_is_tried_elsewhere_as_soon_as_a_map() {
    let (mut world, client) = hang_a_reduce(0);
    let is_soon = world.answers_within(ms(30_000), &[client]);
    world.commits_within(ms(600_000), client, "in the end");
    assert!(is_soon, "a stuck task is waited for");
}

#[test]
fn a_reduce_whose_second_try_hangs_too_is_soon_tried_again() {
    let (mut world, client) = hang_a_reduce(0);
    let sound = Vec::from_iter((0..WORKERS).filter(|node| world.worker(*node).speed > DEAD));
    for (after, speed) in [(ms(10_000), DEAD), (ms(30_000), 50e6)] {
        assert!(!world.answers_within(after, &[client]), "a try has not hung");
        sound.iter().for_each(|node| world.worker(*node).speed = speed);
    }
    world.commits_within(ms(50_000), client, "at the third try");
}

#[test]
fn a_file_that_all_sound_holders_find_bad_is_not_kept_for_one_whose_disks_are_dead() {
    for seed in 0..8 {
        let mut world = cluster(seed);
        // This tells the checker that the job is to fail. No task gets that far.
        world.workload.poison = Some((JobId(1), u64::MAX));
        let bad = Failure::Input("a bad header".into());
        (0..WORKERS).for_each(|node| world.worker(node).refuses = Some(bad.clone()));
        world.worker(seed as usize % WORKERS).refuses = Some(Failure::Disk("no disk".into()));
        let client = world.submit_adopted_on(|_| Vec::from_iter(0..WORKERS));
        assert!(world.answers_within(ms(20_000), &[client]), "seed {seed}");
    }
}
