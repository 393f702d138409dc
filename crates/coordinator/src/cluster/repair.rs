//! Re-replication: every blob of a data set is brought back to the number of copies that was asked
//! for. The new copies use slots like any other transfer.

use crate::cluster::Cluster;
use crate::meta::Change;
use crate::network::Flow;
use crate::tuning::*;
use sluice_protocol::{BlobId, FromLeader, Purpose, Time};

#[derive(Default)]
pub(super) struct Repair {
    review_at: Option<Time>,
    under_replicated: Vec<BlobId>,
    under_way: Vec<BlobId>,
    recorded: Time,
}

impl Repair {
    /// Schedules a check of all blobs, because one may have lost a replica.
    pub fn review_soon(&mut self, now: Time) {
        self.review_at.get_or_insert(now + REPAIR_GRACE);
    }
}

impl Cluster {
    pub fn advance_repair(&mut self) {
        if self.repair.review_at.is_some_and(|time| time <= self.now) && self.coming() == 0 {
            self.review_copies();
        }
        // A copy may have failed, or its blob may need more than one.
        let ended = self.repair.under_way.extract_if(.., |blob| !self.replicas.is_copying(*blob));
        let is_short = |blob: &BlobId| !self.replicas.is_safe(*blob, &self.workers);
        self.repair.under_replicated.extend(ended.filter(is_short));
        while self.repair.under_way.len() < 4 * self.settings.slots as usize {
            let Some(blob) = self.repair.under_replicated.pop() else { break };
            if self.replicas.catalog_item(blob).is_none()
                || self.replicas.is_safe(blob, &self.workers)
            {
                continue;
            }
            self.replicas.fall_back_on_unconfirmed(blob, &self.workers);
            if self.copy(blob, Flow::Repair, Purpose::Repair) {
                self.repair.under_way.push(blob);
            } else {
                self.repair.review_soon(self.now);
            }
        }
        if !self.replicas.moved.is_empty() && self.now - self.repair.recorded > RECORD_HOLDERS_EVERY
        {
            self.repair.recorded = self.now;
            let moved = std::mem::take(&mut self.replicas.moved).into_iter();
            let holders =
                moved.map(|blob| (blob, self.replicas.holder_names(blob, &self.workers))).collect();
            self.propose(Change::Holders(holders), None);
        }
    }

    fn review_copies(&mut self) {
        self.repair.review_at = None;
        self.repair.under_replicated.clear();
        for blob in self.replicas.catalog_blobs().collect::<Vec<_>>() {
            let workers = &self.workers;
            let (holders, now) = (self.replicas.holders(blob), self.now);
            let just_left = |h: &_| {
                !workers[*h].up && workers[*h].since.is_some_and(|since| now - since < REPAIR_GRACE)
            };
            if self.replicas.is_safe(blob, workers) {
                let wanted = self.replicas.wanted_copies(blob);
                let most = usize::from(wanted) + SPARE_COPIES;
                let staying: Vec<_> =
                    holders.iter().copied().filter(|h| workers[*h].is_schedulable(now)).collect();
                // A copy on a worker that is being avoided is not counted yet, and may be surplus.
                let is_staying = |h: &&_| workers[**h].up && !workers[**h].draining;
                if holders.iter().filter(is_staying).count() > staying.len().max(most) {
                    self.repair.review_soon(now);
                }
                let (kept, surplus) = staying.split_at(staying.len().min(most));
                if workers.machines(kept.iter().copied()) >= wanted.into()
                    && !self.replicas.pinned.contains(&blob)
                {
                    for &holder in surplus {
                        self.replicas.remove(blob, holder);
                        self.send(holder, FromLeader::Delete(vec![blob]));
                    }
                }
            } else if holders.iter().any(just_left) {
                self.repair.review_soon(now);
            } else if !self.replicas.is_copying(blob) {
                self.repair.under_replicated.push(blob);
            }
        }
    }
}
