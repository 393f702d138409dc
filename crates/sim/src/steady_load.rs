//! One loss after another under a load that never ends. No copy may wait for an idle cluster.

use crate::client::{Client, shared_files, spec};
use crate::worker::SHARED_PATH;
use crate::world::{Node, World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_protocol::{BlobId, Request};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long the next of the lost copies may take, since all of them take as long as there are bytes.
const NEXT_SECOND_COPY: Duration = Duration::from_secs(90);
/// Third copies also take turns with those of the load's own outputs.
const NEXT_THIRD_COPY: Duration = Duration::from_secs(900);
const LOSSES: usize = 3;

impl World {
    /// Begins in a cluster at rest. There is no other fault, so the leader soon knows of each loss.
    pub fn lose_disks_under_steady_load(&mut self, workers: usize) {
        self.begin_steady_load(workers);
        for _ in 0..LOSSES {
            let (pause, count) = (self.between(2000, 10_000), self.rng.random_range(1..=2));
            self.run(pause, |_| false);
            let blobs = BTreeSet::from_iter(self.checker.promised.values().flatten().copied());
            let lost = (0..workers).choose_multiple(&mut self.rng, count);
            lost.iter().for_each(|worker| self.replace_disk(*worker));
            self.checker.losses_are_known_from = Some(self.now + ms(500));
            self.await_copies(&blobs);
            assert!(
                self.run(ms(30_000), |world| lost
                    .iter()
                    .all(|worker| world.nodes[*worker].running))
            );
        }
    }

    fn await_copies(&mut self, blobs: &BTreeSet<BlobId>) {
        let (mut fewest_lacking, mut gained) = (usize::MAX, self.now);
        while let Some(short) = self.misplaced_among(|blob| blobs.contains(&blob)) {
            let promised =
                self.checker.promised.values().flatten().filter(|blob| blobs.contains(blob));
            let copies = Vec::from_iter(promised.map(|blob| self.machines_with(*blob).len()));
            let lacking = copies.iter().map(|copies| 3 - copies.min(&3)).sum();
            if lacking < fewest_lacking {
                (fewest_lacking, gained) = (lacking, self.now);
            }
            let limit = if copies.contains(&1) { NEXT_SECOND_COPY } else { NEXT_THIRD_COPY };
            assert!(self.now - gained < limit, "{short}, under steady load");
            self.run(ms(1000), |_| false);
        }
    }

    /// The new one has only those blobs of which the old one had the last copy.
    fn replace_disk(&mut self, worker: usize) {
        for blob in self.worker(worker).disk.blobs.clone() {
            self.lose(worker, blob);
        }
        self.worker(worker).disk.trash.clear();
        let outage = self.between(100, 20_000);
        self.restart(worker, outage);
    }

    fn begin_steady_load(&mut self, workers: usize) {
        let kind = self.rng.random_range(0..3);
        self.marks.note(["nights never rested", "threads were full", "the switch was full"][kind]);
        match kind {
            0 => return self.add_endless_nights(),
            1 => (0..workers).for_each(|worker| self.worker(worker).speed = 5.0),
            _ => self.workload.selectivity = 1e4,
        }
        let job = spec("installments:load".into(), shared_files(&[10_000_000], SHARED_PATH));
        let node = self.add(Node::client("user1", "load", Client::new([Request::Submit(job)])));
        self.start(node);
    }
}
