//! One loss after another under a load that never ends. No copy may wait for an idle cluster.

use crate::client::{Client, shared_files, spec};
use crate::worker::SHARED_PATH;
use crate::world::{Node, World, ms};
use rand::Rng;
use sluice_protocol::Request;
use std::collections::BTreeSet;

/// How long the copies of one disk may take to return, at 500 kB/s in a single slot that the load shares.
const SECOND_COPIES_S: u32 = 120;
/// Third copies also take turns with those of the load's own outputs.
const ALL_COPIES_S: u32 = 1200;
const LOSSES: usize = 3;

impl World {
    /// Begins in a cluster at rest. There is no other fault, so the leader soon knows of each loss.
    pub fn lose_disks_under_steady_load(&mut self, workers: usize) {
        self.begin_steady_load(workers);
        for _ in 0..LOSSES {
            let (pause, lost) = (self.between(2000, 10_000), self.rng.random_range(0..workers));
            self.run(pause, |_| false);
            let blobs = BTreeSet::from_iter(self.checker.promised.values().flatten().copied());
            for blob in self.worker(lost).disk.blobs.clone() {
                self.lose(lost, blob);
            }
            self.worker(lost).disk.trash.clear();
            let outage = self.between(100, 20_000);
            self.restart(lost, outage);
            self.checker.losses_are_known_from = Some(self.now + ms(500));
            for waited_s in 0.. {
                let is_single = |blob| blobs.contains(&blob) && self.machines_with(blob).len() < 2;
                if let Some(short) = self.misplaced_among(is_single) {
                    assert!(waited_s < SECOND_COPIES_S, "{short}, under steady load");
                } else if let Some(short) = self.misplaced_among(|blob| blobs.contains(&blob)) {
                    assert!(waited_s < ALL_COPIES_S, "{short}, under steady load");
                } else if self.nodes[lost].running {
                    break;
                }
                self.run(ms(1000), |_| false);
            }
        }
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
