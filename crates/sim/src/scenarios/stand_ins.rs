//! Adopted files whose holders are lost, and copies that must return however busy the cluster is.

use super::{WORKERS, cluster, put};
use crate::client::spec;
use crate::consensus::LeaderFault;
use crate::world::{OPERATOR, World, ms};
use rand::Rng;
use sluice_coordinator::{Change, MetaState, StandIn};
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;

const COHORT: &str = "cohort";
const FILE_BYTES: u64 = 1_200_000;

/// No other blob that outlasts its request has an id so high.
fn is_stand_in(blob: &BlobId) -> bool {
    blob.0 >= 1 << 63
}

/// A cluster in which these workers have an adopted file.
fn adopted_on(seed: u64, holders: &[usize]) -> World {
    adopted_with_length(seed, holders, FILE_BYTES)
}

fn adopted_with_length(seed: u64, holders: &[usize], bytes: u64) -> World {
    adopted_as(seed, holders, bytes, DeclaredCopies::Listed)
}

fn adopted_as(seed: u64, holders: &[usize], bytes: u64, declared_copies: DeclaredCopies) -> World {
    let mut world = cluster(seed);
    let plain = PlainFile { path: "/reads/a".into(), ..PlainFile::default() };
    let copies = holders.iter().map(|worker| (format!("w{worker}"), plain.clone())).collect();
    let hash = Some(ContentHash::of(b"a"));
    let files = vec![DataFile {
        declared_copies,
        ..DataFile::new("a".into(), bytes, hash, Location::Adopted(copies))
    }];
    world.wait_a_minute();
    world.add_public(Arc::new(Dataset { name: COHORT.into(), files, copies: Copies::Default }));
    // Only the next leader knows of it.
    world.depose(LeaderFault::Killed, ms(0));
    world.wait_a_minute();
    world
}

/// The same, after both of two holders have been lost in turn.
fn with_only_stand_ins() -> World {
    let mut world = adopted_on(0, &[0, 1]);
    for holder in [0, 1] {
        world.destroy(holder);
        world.wait_a_minute();
    }
    assert_eq!(world.with_stand_in().len(), 2);
    world
}

impl World {
    /// For two minutes, a disk has only the room that blobs of this size leave on it. The fault comes early.
    fn run_with_full_disks(&mut self, blob_bytes: u64, fault: impl Fn(&mut World)) {
        let held =
            |world: &mut World, node| world.worker(node).disk.blobs.len() as u64 * blob_bytes;
        let sizes = Vec::from_iter((2..WORKERS).map(|node| (node, held(self, node) + 1)));
        for step in 0..1200 {
            for &(node, size) in &sizes {
                let room = size.saturating_sub(held(self, node));
                self.worker(node).used_bytes = crate::worker::FREE_BYTES - room;
            }
            if step == 20 {
                fault(self);
            }
            self.run(ms(100), |_| false);
        }
    }

    fn wait_a_minute(&mut self) {
        self.run(ms(60_000), |_| false);
    }

    fn destroy(&mut self, worker: usize) {
        self.kill(worker);
        self.worker(worker).disk.blobs.clear();
        self.worker(worker).disk.trash.clear();
        self.worker(worker).has_lost_adopted_files = true;
    }

    fn workers_that(&self, is_chosen: impl Fn(&crate::worker::Worker) -> bool) -> Vec<usize> {
        (0..WORKERS).filter(|at| self.nodes[*at].worker.as_ref().is_some_and(&is_chosen)).collect()
    }

    fn with_stand_in(&self) -> Vec<usize> {
        self.workers_that(|worker| worker.disk.blobs.iter().any(is_stand_in))
    }

    fn with_stand_in_in_trash(&self) -> Vec<usize> {
        self.workers_that(|worker| worker.disk.trash.iter().any(is_stand_in))
    }

    fn operate(&mut self, request: Request) -> usize {
        let operator = self.add_client(OPERATOR, request);
        assert_eq!(self.refusal(operator), None);
        operator
    }

    fn begin_drain(&mut self, worker: usize) {
        self.operate(Request::Configure(Setting::Drain(format!("w{worker}"), true)));
    }

    fn is_any_drained(&mut self) -> bool {
        let operator = self.operate(Request::Cluster);
        self.client(operator).cluster.as_ref().unwrap().workers.iter().any(|worker| worker.drained)
    }

    fn count_the_cohort(&mut self) {
        let job = spec("installments:cohort".into(), vec![Input::Dataset(COHORT.into())]);
        let client = self.add_client("ada", Request::Submit(job));
        self.commits_within(ms(60_000), client, "from a stand-in");
    }
}

#[test]
fn copies_return_within_two_minutes_of_each_loss_under_any_steady_load() {
    for seed in 0..30 {
        let mut world = adopted_on(seed, &[0, 1]);
        let uploader = world.add_client("ada", put("reads"));
        assert_eq!(world.refusal(uploader), None);
        // The job either keeps every thread busy, or the switch, with transfers that may take minutes each.
        match seed % 2 {
            0 => (0..WORKERS).for_each(|worker| world.worker(worker).speed = 5.0),
            _ => world.workload.selectivity = [1e3, 1e4][seed as usize / 2 % 2],
        }
        let job = world.submit("ada", 0);
        let are_all_back = |world: &World| {
            let own = world.workers_that(|worker| !worker.has_lost_adopted_files);
            let own = own.into_iter().filter(|worker| *worker < 2);
            let mut blocks = world.checker.promised["reads"].iter();
            BTreeSet::from_iter(own.chain(world.with_stand_in())).len() >= 2
                && blocks.all(|blob| world.machines_with(*blob).len() >= 3)
        };
        for round in 0..6 {
            assert!(world.run(ms(120_000), are_all_back), "seed {seed}, round {round}");
            let lost = if round < 2 { round } else { world.rng.random_range(0..WORKERS) };
            world.destroy(lost);
            let outage = world.between(100, 20_000);
            world.restart(lost, outage);
            if world.rng.random_bool(0.3) {
                world.depose(LeaderFault::Killed, ms(0));
            }
        }
        assert_eq!(world.status(job).state, JobState::Running, "seed {seed}");
    }
}

#[test]
fn a_holder_that_returns_empty_takes_a_stand_in_and_jobs_read_it_there() {
    let mut world = adopted_on(0, &[0, 1]);
    (3..WORKERS).for_each(|worker| world.kill(worker));
    for worker in 0..2 {
        world.destroy(worker);
        world.start(worker);
        world.wait_a_minute();
    }
    world.destroy(2);
    world.wait_a_minute();
    assert_eq!(world.with_stand_in(), [0, 1]);
    world.count_the_cohort();
}

#[test]
fn a_file_gets_a_stand_in_just_if_it_is_below_its_declared_copies() {
    for (declared, stand_ins) in [(DeclaredCopies::Listed, 0), (DeclaredCopies::Two, 1)] {
        assert_eq!(adopted_as(0, &[0], FILE_BYTES, declared).with_stand_in().len(), stand_ins);
    }
    for (declared, stand_ins) in [(DeclaredCopies::One, 0), (DeclaredCopies::Listed, 1)] {
        let mut world = adopted_as(0, &[0, 1], FILE_BYTES, declared);
        world.destroy(0);
        world.wait_a_minute();
        assert_eq!(world.with_stand_in().len(), stand_ins);
    }
}

#[test]
fn a_holder_is_drained_of_a_file_that_is_declared_to_need_only_its_other_copy() {
    let mut world = adopted_as(0, &[0, 1], FILE_BYTES, DeclaredCopies::One);
    world.begin_drain(0);
    world.wait_a_minute();
    assert!(world.is_any_drained() && world.with_stand_in().is_empty());
}

#[test]
fn the_last_rack_takes_a_stand_in_and_another_rack_does_when_it_is_back() {
    let mut world = adopted_on(0, &[0, WORKERS - 1]);
    world.name_racks();
    (0..WORKERS / 2).for_each(|worker| world.destroy(worker));
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 1);
    world.start(1);
    world.wait_a_minute();
    assert!(world.with_stand_in().contains(&1));
}

impl World {
    fn set_archived(&mut self, workers: &[usize], is_archived: bool) {
        for &worker in workers {
            self.worker(worker).has_archived = is_archived;
            self.worker(worker).has_lost_adopted_files = is_archived;
            if is_archived {
                self.report(worker, ToLeader::CopiesInDoubt);
            }
        }
    }
}

fn files_on_two_workers(count: u64) -> Vec<DataFile> {
    let file = |number: u64| {
        let plain = PlainFile { path: format!("/reads/{number:05}"), ..PlainFile::default() };
        let copies = ["w0", "w1"].map(|worker| (worker.into(), plain.clone()));
        let hash = Some(ContentHash::of(plain.path.as_bytes()));
        DataFile::new(format!("{number:05}"), 1, hash, Location::Adopted(copies.into()))
    };
    (0..count).map(file).collect()
}

#[test]
fn the_copies_on_vouched_lists_are_counted_rightly_through_failovers_and_restarts() {
    for seed in 0..40 {
        let mut world = cluster(seed);
        let declared = |file| DataFile { declared_copies: DeclaredCopies::One, ..file };
        let files = files_on_two_workers(100).into_iter().map(declared).collect();
        world.wait_a_minute();
        let dataset = Dataset { name: COHORT.into(), files, copies: Copies::Default };
        world.add_public(dataset.into());
        world.depose(LeaderFault::Killed, ms(0));
        world.wait_a_minute();
        assert!(!world.worker(0).lists.is_empty());
        for is_lost in [true, false, true, false] {
            // Unless a fault has it asked again, or its worker tells, the next round finds it.
            let mut patience = ms(400_000);
            world.worker(0).has_lost_adopted_files = is_lost;
            for _ in 0..world.rng.random_range(0..4) {
                let (pause, absence) = (world.between(0, 4000), world.between(0, 4000));
                match world.rng.random_range(0..4) {
                    0 => world.depose(LeaderFault::Killed, ms(0)),
                    1 => world.report(0, ToLeader::CopiesInDoubt),
                    2 => world.restart(0, absence),
                    _ => {
                        world.restart(1, absence);
                        continue;
                    }
                }
                patience = ms(30_000);
                world.run(pause + absence, |_| false);
            }
            world.run(patience, |_| false);
            let operator = world.operate(Request::Datasets);
            let copies = world.client(operator).datasets[0].copies;
            assert_eq!(copies, if is_lost { 1 } else { 2 }, "seed {seed}");
        }
    }
}

#[test]
fn many_archived_files_are_sought_at_a_bounded_rate_and_are_found_again() {
    const FILES: u64 = 10_000;
    let mut world = cluster(0);
    world.checks_invariants = false;
    let files = files_on_two_workers(FILES);
    let by_name = |file: &DataFile| -> u64 {
        let question = |(_, copy): &(_, _)| Question::Soundness(AdoptedCopy::of(file, copy));
        file.adopted_copies().map(|copy| encoded_size(&question(copy))).sum()
    };
    let round_bytes: u64 = files.iter().map(by_name).sum();
    world.wait_a_minute();
    world.add_public(Arc::new(Dataset { name: COHORT.into(), files, copies: Copies::Default }));
    world.depose(LeaderFault::Killed, ms(0));
    world.wait_a_minute();
    let copies = |world: &mut World| {
        let operator = world.operate(Request::Datasets);
        world.client(operator).datasets[0].copies
    };

    world.set_archived(&[0, 1], true);
    world.wait_a_minute();
    assert_eq!(copies(&mut world), 0);
    world.checker.stores.folder.asked_bytes = 0;
    world.run(ms(600_000), |_| false);
    let rounds = world.checker.stores.folder.asked_bytes / round_bytes;
    assert!(rounds <= 10, "each copy was sought {rounds} times in ten minutes");

    world.set_archived(&[0, 1], false);
    world.run(ms(120_000), |_| false);
    assert_eq!(copies(&mut world), 2);
}

#[test]
fn an_archived_file_gets_a_stand_in_once_one_of_its_copies_is_back() {
    for restarts in [false, true] {
        let mut world = adopted_on(0, &[0, 1]);
        world.set_archived(&[0, 1], true);
        world.wait_a_minute();
        assert!(world.with_stand_in().is_empty());
        world.set_archived(&[0], false);
        if restarts {
            world.restart(0, ms(100));
        }
        world.wait_a_minute();
        assert_eq!(world.with_stand_in().len(), 1);
    }
}

#[test]
fn a_stand_in_goes_to_the_trash_once_its_file_is_whole_and_for_good_with_its_file() {
    let mut world = with_only_stand_ins();
    let holders = world.with_stand_in();
    for worker in [0, 1] {
        assert_eq!(world.with_stand_in(), holders);
        world.worker(worker).has_lost_adopted_files = false;
        world.start(worker);
        world.wait_a_minute();
    }
    assert_eq!((world.with_stand_in(), world.with_stand_in_in_trash()), (vec![], holders.clone()));

    world.kill(holders[0]);
    world.operate(Request::Remove(COHORT.into()));
    world.depose(LeaderFault::Killed, ms(0));
    world.wait_a_minute();
    world.start(holders[0]);
    world.wait_a_minute();
    assert!(world.with_stand_in_in_trash().is_empty());
}

#[test]
fn a_stand_in_is_sent_no_further_once_its_file_is_removed() {
    let mut world = adopted_with_length(0, &[0, 1], 1000 * FILE_BYTES);
    world.destroy(0);
    world.wait_a_minute();
    let is_copying = |world: &World| world.transfers.copying().next().is_some();
    assert!(is_copying(&world) && world.with_stand_in().is_empty());
    world.operate(Request::Remove(COHORT.into()));
    world.run(ms(5000), |_| false);
    assert!(!world.run(ms(10_000), is_copying));
}

#[test]
fn a_restore_takes_back_the_stand_ins_of_its_files_and_sets_others_aside() {
    for has_the_file in [true, false] {
        let mut world = with_only_stand_ins();
        let mut backup = world.quorum.meta.clone();
        (backup.stand_ins, backup.stand_in_blobs) = Default::default();
        if !has_the_file {
            backup.apply(&Change::Remove(COHORT.into()));
        }
        world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
        world.wait_a_minute();
        assert_eq!(world.with_stand_in().len(), 2);
        assert_eq!(world.quorum.meta.stand_ins.is_empty(), !has_the_file);
    }
}

#[test]
fn a_restore_sets_aside_the_stand_ins_of_a_file_that_was_removed_before_and_adopted_again() {
    let mut world = with_only_stand_ins();
    let mut backup = world.quorum.meta.clone();
    let dropped = backup.stand_ins.iter().map(|stand_in| stand_in.blob).collect();
    backup.apply(&Change::Remove(COHORT.into()));
    backup.apply(&Change::StandIns { added: Vec::new(), dropped });
    world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 2);
}

#[test]
fn a_rollback_to_after_a_removal_keeps_stand_ins_only_if_their_file_was_adopted_again() {
    for is_adopted_again in [true, false] {
        let mut world = adopted_on(0, &[0, 1]);
        world.destroy(0);
        world.wait_a_minute();
        let dataset = world.quorum.meta.datasets[COHORT].dataset.clone();
        let holder = world.with_stand_in()[0];
        if !is_adopted_again {
            world.kill(holder);
        }
        world.operate(Request::Remove(COHORT.into()));
        world.wait_a_minute();
        let old_disks = world.quorum.meta.clone();
        if is_adopted_again {
            assert!(world.with_stand_in().is_empty());
            world.add_public(Arc::new(Dataset { name: "again".into(), ..(*dataset).clone() }));
            world.depose(LeaderFault::Killed, ms(0));
            world.wait_a_minute();
        }
        world.destroy(1);
        assert_eq!(world.with_stand_in().len(), 1);
        world.replace_schedulers(old_disks, None, ms(0));
        world.start(holder);
        world.wait_a_minute();
        assert_eq!(world.with_stand_in().len(), usize::from(is_adopted_again));
    }
}

#[test]
fn a_removal_after_a_restore_reaches_a_stand_in_that_the_backup_never_had() {
    let mut world = with_only_stand_ins();
    let (mut backup, holders) = (world.quorum.meta.clone(), world.with_stand_in());
    (backup.stand_ins, backup.stand_in_blobs) = Default::default();
    holders.iter().for_each(|worker| world.kill(*worker));
    (0..2).for_each(|worker| world.start(worker));
    world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
    world.wait_a_minute();
    world.operate(Request::Remove(COHORT.into()));
    holders.iter().for_each(|worker| world.start(*worker));
    world.wait_a_minute();
    assert_eq!((world.with_stand_in(), world.with_stand_in_in_trash()), (vec![], vec![]));
}

#[test]
fn the_holder_of_a_stand_in_is_drained_while_the_files_last_own_holder_drains_too() {
    let mut world = adopted_on(0, &[0, 1]);
    world.destroy(0);
    world.wait_a_minute();
    let holder = world.with_stand_in()[0];
    [1, holder].into_iter().for_each(|worker| world.begin_drain(worker));
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 3);
    let operator = world.operate(Request::Cluster);
    let mut workers = world.client(operator).cluster.as_ref().unwrap().workers.iter();
    assert!(workers.any(|worker| worker.drained && worker.name == format!("w{holder}")));
}

#[test]
fn a_holder_is_drained_only_once_the_file_is_in_two_racks_without_it() {
    let mut world = adopted_on(0, &[0, WORKERS - 2, WORKERS - 1]);
    world.name_racks();
    world.begin_drain(0);
    for _ in 0..60 {
        if world.is_any_drained() {
            return assert!(matches!(world.with_stand_in()[..], [1..4]));
        }
        world.run(ms(1000), |_| false);
    }
    panic!("the drain did not end");
}

#[test]
fn no_leader_calls_a_worker_drained_that_is_down_with_the_last_stand_in() {
    let mut world = with_only_stand_ins();
    let holders = world.with_stand_in();
    let others = Vec::from_iter((2..WORKERS).filter(|worker| !holders.contains(worker)));
    others.iter().for_each(|worker| world.kill(*worker));
    holders.iter().for_each(|worker| world.begin_drain(*worker));
    world.wait_a_minute();
    holders.iter().for_each(|worker| world.kill(*worker));
    world.depose(LeaderFault::Killed, ms(0));
    others.iter().for_each(|worker| world.start(*worker));
    world.wait_a_minute();
    assert!(!world.is_any_drained());
    world.start(holders[0]);
    world.wait_a_minute();
    assert!(world.is_any_drained());
}

#[test]
fn copies_that_cannot_cross_a_known_cut_do_not_hold_up_last_copies() {
    let mut world = cluster(0);
    world.name_racks();
    let mut request = crate::client::put("reads", vec![("f0".into(), 6_000_000)], 10_000);
    let Request::Put { copies, .. } = &mut request else { unreachable!() };
    *copies = Copies::Exactly(2);
    let uploader = world.add_client("ada", request);
    assert!(world.answers_within(ms(600_000), &[uploader]));
    for near in 0..WORKERS / 2 {
        let pairs = (WORKERS / 2..WORKERS).map(|far| ((near, far), Time(u64::MAX)));
        world.transfers.blocked_pairs.extend(pairs);
    }
    world.destroy(0);
    assert!(world.run(ms(60_000), |world| {
        world.checker.promised["reads"].iter().all(|blob| world.machines_with(*blob).len() >= 2)
    }));
    // Many blobs still lack a second rack, and each try for one would keep two ports from other copies.
    world.wait_a_minute();
    assert!(!world.run(ms(60_000), |world| {
        world.transfers.copying().any(|[from, to]| super::in_different_halves(from, to))
    }));
}

#[test]
fn third_copies_give_their_room_up_to_second_ones() {
    const BLOCK_BYTES: u64 = 10_000;
    for seed in 0..12 {
        let mut world = cluster(seed);
        let request =
            crate::client::put("reads", vec![("f0".into(), 200 * BLOCK_BYTES)], BLOCK_BYTES);
        let uploader = world.add_client("ada", request);
        assert_eq!(world.refusal(uploader), None);
        world.wait_a_minute();
        let fewest = |world: &World| {
            let blobs = world.checker.promised["reads"].iter();
            blobs.map(|blob| world.machines_with(*blob).len()).min()
        };
        assert_eq!(fewest(&world), Some(3));

        // A blob has more of its file than its block, and takes as much of a disk.
        let file = &world.quorum.meta.datasets["reads"].dataset.files[0];
        let Location::Blocks(blocks) = &file.location else { panic!("it is an upload") };
        let sizes = blocks.iter().map(|block| {
            block.extents(file.bytes).iter().map(|extent| extent.end - extent.start).sum::<u64>()
        });
        let blob_bytes = sizes.max().unwrap();
        world.run_with_full_disks(blob_bytes, |world| {
            (0..2).for_each(|node| world.destroy(node));
            assert_eq!(fewest(world), Some(1));
        });
        assert_eq!(fewest(&world), Some(2), "seed {seed}");
    }
}

#[test]
fn copies_that_begin_together_are_not_all_sent_to_the_same_room() {
    const BLOCK_BYTES: u64 = 100_000;
    for seed in 0..5 {
        let mut world = cluster(seed);
        (4..WORKERS).for_each(|node| world.kill(node));
        let request =
            crate::client::put("reads", vec![("f0".into(), 40 * BLOCK_BYTES)], BLOCK_BYTES);
        for step in 0..24_000 {
            for (node, blocks) in [3, 50, 50, 50].into_iter().enumerate() {
                let room = blocks - world.worker(node).disk.blobs.len() as u64;
                world.worker(node).used_bytes = crate::worker::FREE_BYTES - room * BLOCK_BYTES;
            }
            match step {
                1000 => _ = world.add_client("ada", request.clone()),
                12_000 => world.destroy(3),
                _ => {}
            }
            world.run(ms(10), |_| false);
        }
        let mut blobs = world.checker.promised["reads"].iter();
        assert!(blobs.all(|blob| world.machines_with(*blob).len() >= 2), "seed {seed}");
        assert!(!world.marks.0.contains_key("a blob found no room"), "seed {seed}");
    }
}

#[test]
fn a_holder_that_returns_empty_just_after_a_look_stops_counting_at_once() {
    let mut world = adopted_on(0, &[0, 1]);
    world.restart(0, ms(10));
    world.run(ms(800), |_| false);
    world.destroy(0);
    world.start(0);
    world.run(ms(800), |_| false);
    let operator = world.operate(Request::Datasets);
    assert_eq!(world.client(operator).datasets[0].copies, 1);
}

#[test]
fn a_purge_straight_after_a_restore_spares_the_stand_ins_of_the_backups_files() {
    let mut world = with_only_stand_ins();
    let mut backup = world.quorum.meta.clone();
    (backup.stand_ins, backup.stand_in_blobs) = Default::default();
    (0..2).for_each(|worker| world.start(worker));
    world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
    assert!(world.run(ms(60_000), |world| world.quorum.meta.memos.doubt().is_none()));
    assert!(world.quorum.meta.stand_ins.is_empty(), "they were taken back before the purge");
    world.operate(Request::Purge);
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 2);
}

#[test]
fn a_stand_in_comes_back_from_the_trash_when_both_holders_are_lost_together() {
    let mut world = adopted_on(0, &[0, 1]);
    world.kill(0);
    world.wait_a_minute();
    world.start(0);
    world.wait_a_minute();
    world.operate(Request::Purge);
    world.wait_a_minute();
    assert_eq!((world.with_stand_in().len(), world.with_stand_in_in_trash().len()), (0, 1));
    (0..2).for_each(|worker| world.destroy(worker));
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 2);
    world.count_the_cohort();
}

#[test]
fn a_removal_after_a_restore_spares_the_stand_ins_of_a_newer_data_set() {
    for (has_stand_ins, is_purged) in [(false, false), (true, false), (true, true)] {
        let mut world = with_only_stand_ins();
        let mut backup = world.quorum.meta.clone();
        if !has_stand_ins {
            (backup.stand_ins, backup.stand_in_blobs) = Default::default();
        }
        let dataset = (*backup.datasets[COHORT].dataset).clone();
        world.add_public(Arc::new(Dataset { name: "newer".into(), ..dataset }));
        world.depose(LeaderFault::Killed, ms(0));
        (0..2).for_each(|worker| world.start(worker));
        world.wait_a_minute();
        world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
        world.wait_a_minute();
        world.operate(Request::Remove(COHORT.into()));
        world.wait_a_minute();
        assert_eq!(world.with_stand_in().len(), 2, "the last copies are deleted");
        if is_purged {
            world.operate(Request::Purge);
            world.wait_a_minute();
            assert_eq!((world.with_stand_in(), world.with_stand_in_in_trash()), (vec![], vec![]));
            assert_eq!(world.quorum.meta.stand_in_blobs.claimed().count(), 0);
        }
    }
}

#[test]
fn a_purge_spares_the_stand_ins_of_a_file_that_the_backup_has_yet_to_hash() {
    let mut world = with_only_stand_ins();
    let mut backup = world.quorum.meta.clone();
    (backup.stand_ins, backup.stand_in_blobs) = Default::default();
    let mut dataset = (*backup.datasets[COHORT].dataset).clone();
    for file in &mut dataset.files {
        file.unproved.copies = file.proved_copies().to_vec();
        (file.hash, file.location) = (None, sluice_protocol::Location::Adopted(Vec::new()));
    }
    let (dataset, (owner, absences)) = (dataset.into(), Default::default());
    backup.apply(&Change::Remove(COHORT.into()));
    backup.apply(&Change::Add { dataset, owner, token: "lazy".into(), absences });
    world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
    world.wait_a_minute();
    world.operate(Request::Purge);
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 2);
}

#[test]
fn a_backup_with_a_stand_in_of_version_6_takes_back_its_successors() {
    let mut world = with_only_stand_ins();
    let mut backup = world.quorum.meta.clone();
    let new = backup.stand_ins.iter().next().unwrap().blob;
    let old = StandIn::new(StandIn::IDS.end, &backup.datasets[COHORT].dataset.files[0]);
    (backup.stand_ins, backup.stand_in_blobs) = Default::default();
    backup.apply(&Change::StandIns { added: Vec::from_iter(old), dropped: Default::default() });
    (0..2).for_each(|worker| world.start(worker));
    world.replace_schedulers(MetaState::default(), Some(&backup), ms(0));
    world.wait_a_minute();
    let is_back = world.quorum.meta.stand_ins.iter().any(|stand_in| stand_in.blob == new);
    assert!(is_back, "the last copies stay set aside");
}

#[test]
fn third_copies_give_their_room_up_to_a_stand_in() {
    const BLOCK_BYTES: u64 = 10_000;
    let mut world = adopted_with_length(0, &[0, 1], BLOCK_BYTES);
    let request = crate::client::put("reads", vec![("f0".into(), 200 * BLOCK_BYTES)], BLOCK_BYTES);
    let uploader = world.add_client("ada", request);
    assert_eq!(world.refusal(uploader), None);
    world.wait_a_minute();
    world.run_with_full_disks(BLOCK_BYTES, |world| world.destroy(0));
    assert!(!world.with_stand_in().is_empty(), "third copies keep its room");
}

#[test]
fn a_stand_in_of_version_6_comes_back_from_the_trash() {
    let mut world = adopted_on(0, &[0, 1]);
    let file = &world.quorum.meta.datasets[COHORT].dataset.files[0];
    let added = Vec::from_iter(StandIn::new(StandIn::IDS.end, file));
    world.quorum.meta.apply(&Change::StandIns { added, dropped: Default::default() });
    world.worker(2).disk.blobs.insert(StandIn::IDS.end);
    world.depose(LeaderFault::Killed, ms(0));
    world.wait_a_minute();
    world.operate(Request::Purge);
    world.wait_a_minute();
    assert_eq!((world.with_stand_in(), world.with_stand_in_in_trash()), (vec![], vec![2]));
    (0..2).for_each(|worker| world.destroy(worker));
    world.wait_a_minute();
    assert_eq!(world.with_stand_in().len(), 2);
    world.count_the_cohort();
}

#[test]
fn third_copies_give_their_room_up_to_one_in_a_second_rack() {
    const BLOCK_BYTES: u64 = 10_000;
    let mut world = cluster(0);
    world.name_racks();
    let files = (0..200).map(|file| (format!("f{file}"), BLOCK_BYTES)).collect();
    let request = crate::client::put("reads", files, BLOCK_BYTES);
    let uploader = world.add_client("ada", request);
    assert_eq!(world.refusal(uploader), None);
    world.wait_a_minute();
    world.run_with_full_disks(BLOCK_BYTES, |world| world.destroy(WORKERS - 1));
    for blob in &world.checker.promised["reads"] {
        let holders = world.workers_that(|worker| worker.disk.blobs.contains(blob));
        assert!(holders.iter().any(|worker| *worker >= WORKERS / 2), "{blob} stays in one rack");
    }
}

#[test]
fn no_leader_calls_a_worker_drained_that_has_returned_without_a_last_copy() {
    let mut world = cluster(0);
    let uploader = world.add_client("ada", put("reads"));
    assert_eq!(world.refusal(uploader), None);
    world.wait_a_minute();
    let blob = *world.checker.promised["reads"].first().unwrap();
    let holders = world.workers_that(|worker| worker.disk.blobs.contains(&blob));
    for &holder in &holders {
        world.kill(holder);
        world.worker(holder).disk.blobs.remove(&blob);
        world.start(holder);
    }
    world.begin_drain(holders[0]);
    for _ in 0..2 {
        world.wait_a_minute();
        assert!(!world.is_any_drained());
        world.depose(LeaderFault::Killed, ms(0));
    }
}
