//! Racks in randomized runs, and the checks of where copies lie.

use crate::cohort::STORE;
use crate::planned_stops::SPOT;
use crate::world::{Node, World};
use rand::Rng;
use sluice_protocol::{BlobId, Copies};
use std::collections::BTreeSet;

impl World {
    /// Puts the machines in two or three racks, and has racks fail. In some runs each worker is told
    /// its rack only at a restart, by when data has been stored.
    pub fn add_racks(&mut self, workers: usize) {
        let (racks, is_named_late) = (self.rng.random_range(2..4), self.rng.random_bool(0.3));
        self.put_in_racks(workers, racks, is_named_late);
    }

    /// The same, but the workers know their racks from the start.
    pub fn add_named_racks(&mut self, workers: usize) {
        let racks = self.rng.random_range(2..4);
        self.put_in_racks(workers, racks, false);
    }

    fn put_in_racks(&mut self, workers: usize, racks: usize, is_named_late: bool) {
        let first_on_machine = |node: &Node| {
            self.nodes.iter().position(|other| other.machine == node.machine).unwrap_or_default()
        };
        let rack_of = Vec::from_iter(
            self.nodes[..workers].iter().map(|node| first_on_machine(node) * racks / workers),
        );
        for (worker, rack) in rack_of.iter().enumerate() {
            let rack = Some(format!("r{rack}"));
            if is_named_late {
                let (delay, outage) = (self.between(5_000, 30_000), self.between(50, 2000));
                self.after(delay, move |world| {
                    world.restart(worker, outage);
                    world.worker(worker).rack = rack;
                    world.marks.note("a rack was named late");
                });
            } else {
                self.worker(worker).rack = rack;
            }
        }
        for _ in 0..self.rng.random_range(0..3) {
            let (rack, is_wiped) = (self.rng.random_range(0..racks), self.rng.random::<bool>());
            let members = Vec::from_iter((0..workers).filter(|worker| rack_of[*worker] == rack));
            let (delay, outage) = (self.between(0, 40_000), self.between(50, 20_000));
            self.after(delay, move |world| {
                for worker in members {
                    if is_wiped {
                        world.lose_most_blobs(worker);
                    }
                    world.restart(worker, outage);
                }
                world.marks.note(if is_wiped { "rack wiped" } else { "rack killed" });
            });
        }
    }

    /// The workers that nobody has told to drain.
    fn in_service(&self) -> impl Iterator<Item = &Node> {
        let workers = self
            .nodes
            .iter()
            .filter(|node| node.worker.as_ref().is_some_and(|worker| !worker.is_compute_only));
        workers.filter(|node| !self.quorum.meta.draining.contains(&node.name))
    }

    /// Whether these workers are all on one machine, or in one of several racks.
    pub fn can_be_lost_together<'n>(&self, workers: impl Iterator<Item = &'n String>) -> bool {
        let nodes = workers.filter_map(|name| self.nodes.iter().find(|node| node.name == *name));
        let machines = BTreeSet::from_iter(nodes.map(|node| node.machine.as_str()));
        machines.len() < 2
            || self.share_one_rack(machines, |node| node.worker.as_ref()?.rack.as_ref())
    }

    /// Whether these machines are all in one of several racks, given each worker's.
    fn share_one_rack<'w>(
        &'w self,
        machines: impl IntoIterator<Item = &'w str>,
        rack_of: impl Fn(&'w Node) -> Option<&'w String>,
    ) -> bool {
        // After a move, a worker that has yet to come back is still logged in its old rack.
        let is_stale = |node: &'w Node| {
            rack_of(node) != node.worker.as_ref().and_then(|worker| worker.rack.as_ref())
        };
        let rack_of_machine = |machine| {
            let there =
                self.nodes.iter().filter(|node| node.machine == machine && rack_of(node).is_some());
            there.min_by_key(|node| is_stale(node)).and_then(&rack_of)
        };
        let racks = BTreeSet::from_iter(machines.into_iter().map(rack_of_machine));
        BTreeSet::from_iter(self.in_service().filter_map(&rack_of)).len() > 1
            && racks.len() == 1
            && !racks.contains(&None)
    }

    /// The machines on which a blob was ever synced, but for those that only compute.
    pub fn synced_for_good(&self, blob: BlobId) -> impl Iterator<Item = &str> {
        self.checker.synced[&blob].iter().map(String::as_str).filter(|name| !name.starts_with(SPOT))
    }

    /// P3: what is confirmed has been in two racks, if the log had named two before.
    pub fn check_confirmed_in_two_racks(&self, blob: BlobId) {
        let machines = self.synced_for_good(blob);
        assert!(
            !self.share_one_rack(machines, |node| self
                .quorum
                .meta
                .places
                .get(&node.name)?
                .rack
                .as_ref()),
            "P3: blob {blob} was confirmed in one rack"
        );
    }

    /// Describes a promised blob that a cluster at rest should have put on more machines or racks.
    pub fn misplaced_blob(&self) -> Option<String> {
        self.misplaced_among(|_| true)
    }

    pub fn misplaced_among(&self, is_chosen: impl Fn(BlobId) -> bool) -> Option<String> {
        let in_service = BTreeSet::from_iter(self.in_service().map(|node| &node.machine));
        self.checker.promised.iter().find_map(|(name, blobs)| {
            let copies = self.quorum.meta.datasets.get(name).map(|entry| entry.dataset.copies);
            let wants_third = copies == Some(Copies::Default) || name == STORE;
            let has_third = wants_third && in_service.len() >= 3;
            let wanted = if has_third { 3 } else { 2 + self.checker.extra_copies };
            blobs.iter().filter(|blob| is_chosen(**blob)).find_map(|blob| {
                let machines = self.machines_with(*blob);
                let is_in_one_rack = self
                    .share_one_rack(machines.clone(), |node| node.worker.as_ref()?.rack.as_ref());
                (machines.len() < wanted || is_in_one_rack)
                    .then(|| format!("P3: blob {blob} of {name} is on {machines:?} only"))
            })
        })
    }
}
