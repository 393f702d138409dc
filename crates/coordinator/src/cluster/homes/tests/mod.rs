//! Each test judges by what is on the workers' disks.

mod counting;
mod protection;
mod regrouping;
mod rig;

use super::review::BLOBS_PER_RANGE;
use crate::tuning::REVIEW_HOMES_EVERY;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rig::{BLOB_BYTES, Rig, STORE, Spent, file, keys};
use sluice_catalog::Change;
use sluice_catalog::cohort::{MemberKey, Source, StoreChange};
use sluice_protocol::{BasePart, Failure, JobId, RosterEdit, Setting, StoreRoom, ToLeader};
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeSet;
use std::time::Duration;

const RANGES: usize = 24;

impl Rig {
    /// One with three batches, and all of their copies.
    fn filled(workers: usize, racks: usize) -> Rig {
        let mut rig = Rig::new(workers, racks, RANGES as u16);
        ["first", "second", "third"].into_iter().for_each(|name| drop(rig.append(name)));
        rig.settles_at(3);
        rig
    }

    /// Waits, and checks that each range is on so many workers, in two racks, and nowhere else.
    #[track_caller]
    fn settles_at(&mut self, copies: usize) {
        self.wait(40);
        let is_staying = |index: &usize| {
            self.workers[*index].is_up && !self.cluster.meta.draining.contains(&format!("w{index}"))
        };
        for range in 0..self.store().range_count() {
            let readers = Vec::from_iter(self.readers(range).into_iter().filter(is_staying));
            let racks = BTreeSet::from_iter(readers.iter().map(|index| self.workers[*index].rack));
            assert!(readers.len() == copies && racks.len() >= 2, "range {range} is on {readers:?}");
        }
        let held =
            (0..self.workers.len()).filter(is_staying).map(|index| self.workers[index].blobs.len());
        assert_eq!(held.sum::<usize>(), copies * self.store().batches().len() * RANGES);
        assert!(self.status().copies as usize >= copies && self.status().moving_ranges == 0);
    }

    fn ranges_on_each(&self) -> Vec<usize> {
        self.workers
            .iter()
            .map(|worker| worker.blobs.len() / self.store().batches().len())
            .collect()
    }

    fn has_any_of(&self, parts: &[BasePart]) -> bool {
        let mut all = self.workers.iter().flat_map(|worker| worker.blobs.union(&worker.trash));
        all.any(|blob| parts.iter().any(|part| part.blob == *blob))
    }
}

#[test]
fn a_new_store_is_spread_evenly_and_no_blob_crosses_the_switch_in_vain() {
    let mut rig = Rig::filled(6, 3);
    assert!(rig.ranges_on_each().iter().all(|ranges| (11..=13).contains(ranges)));
    for worker in rig.cluster.workers.ids() {
        let is_first = |range: &u32| rig.cluster.homes(STORE, *range)[0] == worker;
        assert_eq!((0..RANGES as u32).filter(is_first).count(), 4);
    }
    rig.append("fourth");
    assert_eq!((rig.status().copies, rig.status().moving_ranges), (2, RANGES as u32));
    rig.elect(rig.cluster.meta.clone(), false);
    rig.settles_at(3);
    rig.stop(0);
    rig.wait(3);
    rig.start(0);
    rig.settles_at(3);
    assert_eq!(rig.sent, 2 * 4 * RANGES);
}

#[test]
fn only_what_a_lost_rack_held_is_copied_and_its_return_costs_nothing() {
    let mut rig = Rig::filled(9, 3);
    let lost = [0, 3, 6].map(|index| rig.workers[index].blobs.len()).iter().sum::<usize>();
    [0, 3, 6].into_iter().for_each(|index| rig.stop(index));
    assert!(rig.is_readable());
    rig.sent = 0;
    rig.settles_at(3);
    [0, 3, 6].into_iter().for_each(|index| rig.start(index));
    rig.settles_at(3);
    assert!(rig.ranges_on_each().iter().all(|ranges| (7..=9).contains(ranges)));
    assert!((lost..lost * 3 / 2).contains(&rig.sent), "{} for {lost}", rig.sent);
}

impl Rig {
    /// The different sets of workers that have some range, and the fewest racks that any of those is in.
    fn sets_and_racks(&self) -> (usize, usize) {
        let sets =
            BTreeSet::from_iter((0..self.store().range_count()).map(|range| self.readers(range)));
        let racks = |set: &Vec<usize>| {
            BTreeSet::from_iter(set.iter().map(|index| self.workers[*index].rack)).len()
        };
        (sets.len(), sets.iter().map(racks).min().unwrap())
    }
}

#[test]
fn homes_lie_in_few_sets_across_three_racks_and_replacements_add_few() {
    // A worker that is left over from the sets may get each of its twelve ranges from another one.
    for (workers, racks, ranges, most) in [(24, 3, 96, 8), (64, 8, 256, 21 + 12)] {
        let mut rig = Rig::new(workers, racks, ranges);
        rig.append("first");
        rig.wait(100);
        let (first, fewest_racks) = rig.sets_and_racks();
        assert!(first <= most && fewest_racks == 3, "{first} sets in {fewest_racks} racks");
        for lost in 0..3 {
            rig.stop(lost);
            rig.wait(20);
            rig.add_worker(lost % racks);
            rig.wait(70);
        }
        let (later, _) = rig.sets_and_racks();
        println!("{workers} workers: {first} sets, and {later} after three replacements");
        assert!(later <= first + 3 * 12 / 2, "{later} sets, after {first}");
    }
}

#[test]
fn maintenance_holds_repair_back_while_two_copies_are_left_and_for_its_time() {
    let mut rig = Rig::filled(9, 3);
    let excuse = |rig: &mut Rig, name: &str| {
        let edit = RosterEdit::Maintenance(name.into(), Duration::from_secs(100));
        rig.change(rig.cluster.edit_roster(edit).unwrap());
    };
    excuse(&mut rig, "rack:0");
    rig.sent = 0;
    [0, 3, 6].into_iter().for_each(|index| rig.stop(index));
    rig.wait(30);
    rig.elect(rig.cluster.meta.clone(), false);
    rig.wait(60);
    assert_eq!((rig.sent, rig.status().copies), (0, 2));
    rig.wait(40);
    rig.settles_at(3);

    let mut rig = Rig::filled(9, 3);
    let [first, second, _] = rig.readers(1)[..] else { panic!("it has three copies") };
    for index in [first, second] {
        excuse(&mut rig, &format!("w{index}"));
        rig.stop(index);
    }
    rig.wait(30);
    assert!(rig.readers(1).len() >= 2);
}

#[test]
fn a_batch_whose_files_are_deleted_is_lost_without_any_try_to_join_it() {
    let mut rig = Rig::filled(3, 3);
    let blob = rig.store().batches()[0].blobs[1].blob;
    for worker in rig.cluster.workers.ids() {
        rig.cluster.note_failure(worker, &Failure::LostBlob(blob));
    }
    assert!(rig.cluster.lost_members(rig.store()).is_empty(), "the copies may only be damaged");
    assert_eq!(rig.cluster.failure_for_lack_of(blob, 1), None);
    for session in (0..3).map(crate::cluster::SessionId) {
        rig.cluster.receive(session, ToLeader::NoRemains(blob));
    }
    assert_eq!(rig.cluster.lost_members(rig.store()).len(), 1);
    assert!(matches!(rig.cluster.failure_for_lack_of(blob, 1), Some(Failure::Fatal(_))));
}

#[test]
fn a_question_waits_for_homes_that_restart_and_names_those_that_stay_down() {
    let mut rig = Rig::filled(6, 3);
    let (blob, homes) = (rig.store().batches()[0].blobs[1].blob, rig.readers(1));
    homes.iter().for_each(|home| rig.stop(*home));
    rig.wait(3);
    assert_eq!(rig.cluster.failure_for_lack_of(blob, 1), None);
    rig.wait(3);
    let failure = rig.cluster.failure_for_lack_of(blob, 1);
    let Some(Failure::Retryable(why)) = failure else { panic!("{failure:?}") };
    assert!(homes.iter().all(|home| why.contains(&format!("w{home}"))), "{why}");
    rig.wait(30);
    assert!(matches!(rig.cluster.failure_for_lack_of(blob, 1), Some(Failure::Fatal(_))));
}

#[test]
fn a_worker_that_has_changed_its_rack_is_replaced_where_that_matters() {
    let mut rig = Rig::filled(6, 2);
    for index in [1, 3] {
        rig.workers[index].rack = 0;
        rig.start(index);
    }
    assert_eq!(rig.status().copies, 1);
    rig.settles_at(3);
}

#[test]
fn a_draining_worker_keeps_its_copies_and_the_others_get_all_of_theirs() {
    let mut rig = Rig::filled(6, 3);
    let held = rig.workers[0].blobs.clone();
    rig.change(Change::Configure(Setting::Drain("w0".into(), true)));
    assert_eq!(rig.cluster.to_prove_for(NodeId(0)).count(), held.len());
    assert!(!rig.cluster.is_drained_of_data(NodeId(0)));
    rig.settles_at(3);
    assert_eq!(rig.workers[0].blobs, held);
}

#[test]
fn new_workers_get_their_share_while_a_client_is_served() {
    let mut rig = Rig::filled(4, 2);
    let client = Flow::Request(NodeId(1000), 1);
    rig.cluster.open_flow(client, "ada");
    rig.sent = 0;
    (0..4).for_each(|index| rig.add_worker(index % 2));
    rig.wait(30);
    rig.settles_at(3);
    assert!(
        rig.ranges_on_each().iter().all(|ranges| (8..=10).contains(ranges)),
        "{:?}",
        rig.ranges_on_each()
    );
    assert!(rig.sent <= 3 * 3 * RANGES / 2, "{}", rig.sent);
}

#[test]
fn ranges_leave_a_disk_that_has_filled_up() {
    let mut rig = Rig::filled(6, 3);
    rig.workers[0].disk_bytes = 0;
    rig.settles_at(3);
    assert!(rig.workers[0].blobs.is_empty());
}

#[test]
fn a_range_whose_homes_have_each_lost_another_blob_is_whole_again_at_once() {
    let mut rig = Rig::filled(6, 3);
    rig.cluster.open_flow(Flow::Request(NodeId(1000), 1), "ada");
    for (home, part) in rig.readers(1).into_iter().zip(rig.store().blobs_of(rig.store().held(), 1))
    {
        rig.workers[home].blobs.remove(&part.blob);
        rig.cluster.note_failure(NodeId(home as u32), &Failure::LostBlob(part.blob));
    }
    assert!(!rig.is_readable() && rig.status().copies == 2);
    rig.wait(1);
    assert!(rig.is_readable());
}

#[test]
fn an_erasure_reaches_merged_batches_moved_copies_orphans_and_a_worker_that_was_down() {
    let mut rig = Rig::new(4, 2, RANGES as u16);
    let flow = Flow::Job(JobId(1));
    rig.edit(vec![file("hers")], Vec::new());
    rig.cluster.begin_append(flow, STORE, &keys("hers"), Source::Files(None));
    let mut hers = rig.make(flow);
    rig.elect(rig.cluster.meta.clone(), false);
    rig.wait(5);
    assert!(rig.has_any_of(&hers), "a clone of the leader may have committed them");
    hers.extend(rig.append("hers"));
    let others = rig.append("first");
    hers.extend(rig.merge(2));
    rig.add_worker(0);
    rig.settles_at(3);

    rig.stop(1);
    rig.edit(Vec::new(), vec!["hers".into()]);
    assert_eq!(rig.status().files_to_erase, 1);
    rig.merge(1);
    rig.wait(1);
    assert_eq!(
        (rig.status().files_to_erase, rig.status().workers_to_catch_up),
        (0, vec!["w1".into()])
    );
    let down = std::mem::take(&mut rig.workers[1]);
    assert!(!rig.has_any_of(&hers));
    rig.workers[1] = down;
    rig.elect(rig.cluster.meta.clone(), true);
    rig.start(1);
    rig.settles_at(3);
    assert!(!rig.has_any_of(&hers) && rig.has_any_of(&others));
}

#[test]
fn what_a_cold_start_has_set_aside_goes_with_its_store() {
    let (mut rig, flow) = (Rig::filled(4, 2), Flow::Job(JobId(1)));
    rig.cluster.begin_append(flow, STORE, &keys("new"), Source::Files(None));
    let orphans = rig.make(flow);
    rig.elect(rig.cluster.meta.clone(), true);
    rig.wait(5);
    assert!(rig.has_any_of(&orphans));
    rig.change(StoreChange::Remove.of(STORE));
    rig.step();
    assert!(rig.workers.iter().all(|worker| worker.blobs.is_empty() && worker.trash.is_empty()));
}

#[test]
fn what_a_cold_start_has_set_aside_goes_when_its_own_file_is_dropped_and_not_before() {
    let (mut rig, flow) = (Rig::filled(4, 2), Flow::Job(JobId(1)));
    rig.edit(vec![file("hers")], Vec::new());
    rig.cluster.begin_append(flow, STORE, &keys("hers"), Source::Files(None));
    let orphans = rig.make(flow);
    rig.elect(rig.cluster.meta.clone(), true);
    rig.append("hers");
    rig.edit(Vec::new(), vec!["second".into()]);
    rig.append("hers");
    rig.wait(5);
    assert!(rig.has_any_of(&orphans), "a log that was lost may have committed them");
    rig.edit(Vec::new(), vec!["hers".into()]);
    rig.merge(rig.store().batches().len());
    rig.step();
    assert!(!rig.has_any_of(&orphans));
}

#[test]
fn a_log_that_is_rolled_back_past_a_merge_and_a_move_finds_its_batches_again() {
    let mut rig = Rig::filled(4, 2);
    let earlier = rig.cluster.meta.clone();
    (0..4).for_each(|index| rig.add_worker(index % 2));
    rig.settles_at(3);
    rig.merge(3);
    rig.settles_at(3);
    let later = rig.cluster.meta.clone();
    for meta in [earlier, later] {
        rig.elect(meta, true);
        rig.wait(60);
        assert!(rig.is_readable());
        assert_eq!((rig.status().copies, rig.status().lacking_files), (3, 0));
    }
}

#[test]
fn files_are_taken_in_again_if_their_batch_is_lost_but_not_while_its_holders_are_only_down() {
    let mut rig = Rig::filled(6, 3);
    let (homes, lost) = (rig.readers(5), rig.store().batches()[1].blobs[5].blob);
    homes.iter().for_each(|home| rig.stop(*home));
    rig.wait(60);
    rig.elect(rig.cluster.meta.clone(), true);
    rig.wait(60);
    assert!(!rig.cluster.gather(STORE, 5));
    assert_eq!((rig.status().copies, rig.status().lacking_files), (0, 0));
    for home in homes {
        rig.workers[home].blobs.remove(&lost);
        rig.start(home);
    }
    rig.wait(30);
    assert_eq!((rig.status().files, rig.status().lacking_files), (2, 1));
}

#[test]
fn the_blobs_of_a_job_that_is_stopped_wait_for_its_commit() {
    let (mut rig, flow) = (Rig::filled(6, 3), Flow::Job(JobId(1)));
    let (first, blobs) = (
        rig.cluster.begin_append(flow, STORE, &keys("new"), Source::Files(None)).start,
        rig.make(flow),
    );
    let (files, blank) = (vec![MemberKey([0; 16])], Default::default());
    rig.cluster.propose(
        StoreChange::Append {
            night: None,
            reference: None,
            first,
            files,
            units: Vec::new(),
            blank,
            blobs,
        }
        .of(STORE),
        None,
    );
    rig.cluster.close_flow(flow);
    rig.cluster.sweep();
    rig.settles_at(3);
}

#[test]
fn third_copies_give_way_before_a_store_stops_growing() {
    let mut rig = Rig::filled(6, 3);
    let copy = 3 * RANGES as u64 * BLOB_BYTES;
    rig.change(Change::Configure(Setting::StoreRoom(StoreRoom::Bytes(copy * 5 / 2))));
    rig.settles_at(2);
    assert!(rig.cluster.store_room(copy / 4).is_ok());
    assert!(rig.cluster.store_room(copy / 2).unwrap_err().reason.contains("72"));
    rig.change(Change::Configure(Setting::StoreRoom(StoreRoom::Percent(0))));
    assert!(rig.cluster.store_room(0).is_err());
    rig.settles_at(3);
}

#[test]
fn the_default_room_takes_the_cohort_of_the_design_with_some_to_spare() {
    let mut rig = Rig::new(8, 8, 2);
    rig.workers.iter_mut().for_each(|worker| worker.disk_bytes = 128 * 10u64.pow(12));
    rig.stop(0);
    rig.wait(1);
    assert!(rig.cluster.store_room(2 * 170 * 10u64.pow(12)).is_ok());
    assert!(rig.cluster.store_room(400 * 10u64.pow(12)).is_err());
}

#[test]
fn the_leaders_work_for_a_new_batch_does_not_grow_with_the_store() {
    let mut rig = Rig::filled(6, 3);
    let mut night = |number: u32| {
        let before = rig.cluster.effort().steps;
        rig.append(&number.to_string());
        (0..100).for_each(|_| _ = rig.step());
        rig.cluster.effort().steps - before
    };
    let steps = Vec::from_iter((0..200).map(&mut night));
    assert!(steps[0] > 0 && steps[199] < 2 * steps[0], "{steps:?}");
}

#[test]
fn after_any_faults_that_spare_a_copy_every_range_ends_up_on_its_homes() {
    for seed in 0..40 {
        let (mut rig, mut random) = (Rig::filled(6, 3), StdRng::seed_from_u64(seed));
        for turn in 0..25 {
            // Two racks always keep a worker.
            let victim = random.random_range(2..rig.workers.len());
            match random.random_range(0..9) {
                0 => rig.stop(victim),
                1 | 2 => rig.start(victim),
                3 if rig.status().copies >= 2 => {
                    rig.workers[victim].blobs.retain(|_| random.random());
                    rig.start(victim);
                }
                4 => rig.add_worker(turn % 3),
                5 => rig.change(Change::Configure(Setting::Drain(
                    format!("w{victim}"),
                    random.random(),
                ))),
                6 => rig.elect(rig.cluster.meta.clone(), false),
                7 if rig.is_readable() => drop(rig.merge(rig.store().batches().len().min(2))),
                _ => drop(rig.append(&turn.to_string())),
            }
            rig.wait(random.random_range(0..8));
        }
        (0..rig.workers.len()).for_each(|index| rig.start(index));
        rig.add_worker(2);
        println!("seed {seed}");
        rig.settles_at(3);
        assert_eq!(rig.status().lacking_files, 0);
        let (sent, steps) = (rig.sent, rig.cluster.effort().steps);
        rig.wait(REVIEW_HOMES_EVERY.as_secs());
        let one_review = (RANGES * BLOBS_PER_RANGE) as u64;
        assert_eq!(
            (rig.sent, rig.cluster.effort().steps),
            (sent, steps + one_review),
            "it does not rest"
        );
    }
}

/// Prints the figures of `journal/homes.md`.
#[test]
#[ignore = "it measures time"]
fn a_store_of_a_million_blobs_survives_a_rack() {
    use std::time::{Duration, Instant};
    let mut rig = Rig::new(256, 8, 1024);
    let longest_step = |rig: &mut Rig, what: &str| {
        let (began, mut steps) = (Instant::now(), 0);
        while steps < 100 || steps % 50 > 0 || rig.status().moving_ranges > 0 {
            rig.step();
            steps += 1;
        }
        let Spent { ticks, longest_tick, longest_change } = std::mem::take(&mut rig.spent);
        println!("{what}: {steps} ticks took {ticks:?} of {:?}", began.elapsed());
        println!("  the longest took {longest_tick:?}, and the longest change {longest_change:?}");
    };
    let time = |work: &mut dyn FnMut()| -> Duration {
        let began = Instant::now();
        work();
        began.elapsed()
    };
    longest_step(&mut rig, "a new store");
    rig.makers = 3;
    (0..999).for_each(|number| drop(rig.append(&number.to_string())));
    longest_step(&mut rig, "filling it");
    rig.makers = 1;
    rig.append("last");
    println!("a listing: {:?}", time(&mut || drop(rig.status())));
    longest_step(&mut rig, "one more batch");
    println!(
        "a new leader, and 256 inventories: {:?}",
        time(&mut || rig.elect(rig.cluster.meta.clone(), false))
    );
    longest_step(&mut rig, "after that");
    (0..256).step_by(8).for_each(|index| rig.stop(index));
    longest_step(&mut rig, "a lost rack");
    assert!(rig.is_readable() && rig.status().copies == 3);
}
