//! Where copies go when there are racks, and when the third is made.

use super::{WORKERS, both_plans, cluster, put};
use crate::consensus::LeaderFault;
use crate::world::{OPERATOR, World, ms};
use sluice_protocol::{BlobId, Copies, JobState, Request, RosterEdit, Setting};
use std::collections::BTreeSet;
use std::ops::Range;

const RACKS: [Range<usize>; 2] = [0..WORKERS / 2, WORKERS / 2..WORKERS];

impl World {
    /// Restarts each worker in turn with its rack.
    pub(super) fn name_racks(&mut self) {
        for (rack, workers) in RACKS.into_iter().enumerate() {
            for worker in workers {
                self.worker(worker).rack = Some(format!("r{rack}"));
                self.restart(worker, ms(100));
                self.run(ms(3000), |_| false);
            }
        }
    }

    fn upload(&mut self, name: &str, wanted: Copies) {
        let mut request = put(name);
        let Request::Put { copies, .. } = &mut request else { unreachable!() };
        *copies = wanted;
        let uploader = self.add_client("ada", request);
        assert_eq!(self.refusal(uploader), None);
    }

    /// The numbers of copies that the blobs of a data set have.
    fn copies_of(&self, name: &str) -> Vec<usize> {
        let counts = self.checker.promised[name].iter().map(|blob| self.machines_with(*blob).len());
        BTreeSet::from_iter(counts).into_iter().collect()
    }

    fn is_all_in_both_racks(&self) -> bool {
        let has = |worker: usize, blob: &BlobId| {
            self.nodes[worker].worker.as_ref().is_some_and(|own| own.disk.blobs.contains(blob))
        };
        let mut blobs = self.checker.promised.values().flatten();
        blobs.all(|blob| RACKS.into_iter().all(|mut rack| rack.any(|worker| has(worker, blob))))
    }
}

#[test]
fn what_is_confirmed_survives_its_rack_and_is_copied_within_the_other() {
    for (seed, mut world) in both_plans(10) {
        world.name_racks();
        world.upload("reads", Copies::Default);
        assert!(world.is_all_in_both_racks(), "seed {seed}");
        let client = world.submit("ada", 0);
        world.commits_within(ms(60_000), client, "with racks");
        assert!(world.is_all_in_both_racks(), "seed {seed}");

        for worker in RACKS[seed as usize % 2].clone() {
            world.kill(worker);
            world.worker(worker).disk.blobs.clear();
        }
        world.run(ms(60_000), |_| false);
        assert!(
            world.copies_of("reads")[0] >= 2 && world.copies_of("job-1")[0] >= 2,
            "seed {seed}"
        );
    }
}

#[test]
fn data_that_was_stored_before_racks_were_named_is_spread_over_them() {
    for (seed, copies) in (0..10).zip([Copies::Default, Copies::Exactly(2)].into_iter().cycle()) {
        let mut world = cluster(seed);
        RACKS[1].clone().for_each(|worker| world.kill(worker));
        world.upload("reads", copies);
        world.run(ms(60_000), |_| false);
        RACKS[1].clone().for_each(|worker| world.start(worker));
        world.name_racks();
        assert!(world.run(ms(60_000), World::is_all_in_both_racks), "seed {seed}");
        // No copy that is needed is then taken for a surplus one.
        world.depose(LeaderFault::Killed, ms(0));
        assert!(!world.run(ms(60_000), |world| !world.is_all_in_both_racks()), "seed {seed}");
    }
}

#[test]
fn a_commit_waits_for_a_second_rack_under_any_leader_until_that_is_back_or_given_up() {
    for (seed, mut world) in both_plans(3) {
        world.name_racks();
        RACKS[1].clone().for_each(|worker| world.kill(worker));
        world.depose(LeaderFault::Killed, ms(0));
        let (client, uploader) = (world.submit("ada", 0), world.add_client("ada", put("reads")));
        assert!(world.refusal(uploader).unwrap().reason.contains("in two racks"));
        world.run(ms(60_000), |_| false);
        let status = world.status(client);
        assert_eq!(status.state, JobState::Running);
        assert!(status.message.as_ref().unwrap().contains("waiting for a second rack"));

        for worker in RACKS[1].clone() {
            let name = format!("w{worker}");
            match seed {
                0 => world.start(worker),
                1 => _ = world.add_client(OPERATOR, Request::Configure(Setting::Drain(name, true))),
                _ => _ = world.add_client(OPERATOR, Request::EditRoster(RosterEdit::Forget(name))),
            }
        }
        world.commits_within(ms(30_000), client, "when the wait is over");
    }
}

#[test]
fn the_rack_of_a_forgotten_worker_is_recorded_again_when_it_returns() {
    let mut world = cluster(0);
    world.name_racks();
    world.kill(0);
    world.run(ms(10_000), |_| false);
    let operator = world.add_client(OPERATOR, Request::EditRoster(RosterEdit::Forget("w0".into())));
    assert_eq!(world.refusal(operator), None);
    assert!(!world.quorum.meta.places.contains_key("w0"));

    world.start(0);
    assert!(world.run(ms(10_000), |world| world.quorum.meta.places.contains_key("w0")));
}

#[test]
fn only_the_default_gets_a_third_copy_after_it_is_confirmed() {
    let mut world = cluster(0);
    let cases = [(Copies::Default, 2, 3), (Copies::Exactly(2), 2, 2), (Copies::Exactly(3), 3, 3)];
    for (number, (copies, at_first, in_the_end)) in cases.into_iter().enumerate() {
        let name = format!("set{number}");
        world.upload(&name, copies);
        assert_eq!(world.copies_of(&name), [at_first]);
        world.depose(LeaderFault::Killed, ms(0));
        world.run(ms(60_000), |_| false);
        assert_eq!(world.copies_of(&name), [in_the_end]);
    }
}

#[test]
fn third_copies_are_made_beside_a_long_job() {
    let mut world = cluster(0);
    world.upload("reads", Copies::Default);
    // Each worker maps for hours.
    (0..WORKERS).for_each(|worker| world.worker(worker).speed = 5.0);
    world.checker.input = vec![100_000_000];
    let client = world.submit("ada", 0);
    world.run(ms(30_000), |_| false);
    assert_eq!(world.status(client).state, JobState::Running);
    assert_eq!(world.copies_of("reads"), [3]);
}

#[test]
fn third_copies_take_all_slots_of_an_idle_cluster() {
    let mut world = cluster(0);
    let files = vec![("f0".into(), 120_000_000)];
    let uploader = world.add_client("ada", crate::client::put("reads", files, 6_000_000));
    assert!(world.answers_within(ms(1_000_000), &[uploader]));
    world.checker.peak = 0;
    assert!(world.copies_of("reads").contains(&2));
    assert!(world.run(ms(1_000_000), |world| world.copies_of("reads") == [3]));
    assert_eq!(world.checker.peak, 2, "a slot stayed idle");
}
