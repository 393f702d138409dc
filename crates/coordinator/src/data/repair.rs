//! Re-replication: every blob of a data set is brought back to the number of copies that was asked
//! for. The new copies use slots like any other transfer.

use crate::cluster::Cluster;
use crate::meta::Change;
use crate::network::Flow;
use sluice_protocol::{BlobId, FromLeader, Purpose, Time};
use std::time::Duration;

/// The blobs of a worker that returns within this time are not copied.
const GRACE: Duration = Duration::from_secs(5);
/// A holder that returns after a repair leaves one replica too many, which is kept as a spare.
/// Any further ones are deleted.
const SPARE_COPIES: usize = 1;
const RECORD_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Repair {
    review_at: Option<Time>,
    under_replicated: Vec<BlobId>,
    under_way: Vec<BlobId>,
    recorded: Time,
}

impl Repair {
    /// Schedules a check of all blobs, because one may have lost a replica.
    pub fn review_soon(&mut self, now: Time) {
        self.review_at.get_or_insert(now + GRACE);
    }

    pub fn advance(&mut self, cluster: &mut Cluster) {
        if self.review_at.is_some_and(|time| time <= cluster.now) && cluster.coming() == 0 {
            self.review(cluster);
        }
        for blob in self.under_way.extract_if(.., |blob| !cluster.replicas.is_copying(*blob)) {
            // The copy failed, or the blob needs more than one new copy.
            self.under_replicated
                .extend((!cluster.replicas.is_safe(blob, &cluster.workers)).then_some(blob));
        }
        while self.under_way.len() < 4 * cluster.settings.slots as usize {
            let Some(blob) = self.under_replicated.pop() else { break };
            if cluster.replicas.catalog_item(blob).is_none()
                || cluster.replicas.is_safe(blob, &cluster.workers)
            {
                continue;
            }
            if cluster.copy(blob, Flow::Repair, Purpose::Repair) {
                self.under_way.push(blob);
            } else {
                self.review_soon(cluster.now);
            }
        }
        if !cluster.replicas.moved.is_empty() && cluster.now - self.recorded > RECORD_EVERY {
            self.recorded = cluster.now;
            let moved = std::mem::take(&mut cluster.replicas.moved).into_iter();
            let holders = moved
                .map(|blob| (blob, cluster.replicas.holder_names(blob, &cluster.workers)))
                .collect();
            cluster.propose(Change::Holders(holders), None);
        }
    }

    fn review(&mut self, cluster: &mut Cluster) {
        self.review_at = None;
        self.under_replicated.clear();
        for blob in cluster.replicas.catalog_blobs().collect::<Vec<_>>() {
            let workers = &cluster.workers;
            let (holders, now) = (cluster.replicas.holders(blob), cluster.now);
            let just_left = |h: &_| {
                !workers[*h].up && workers[*h].since.is_some_and(|since| now - since < GRACE)
            };
            if cluster.replicas.is_safe(blob, workers) {
                let wanted = cluster.replicas.wanted_copies(blob);
                let most = usize::from(wanted) + SPARE_COPIES;
                let staying: Vec<_> =
                    holders.iter().copied().filter(|h| workers[*h].is_schedulable(now)).collect();
                // A copy on a worker that is being avoided is not counted yet, and may be surplus.
                let is_staying = |h: &&_| workers[**h].up && !workers[**h].draining;
                if holders.iter().filter(is_staying).count() > staying.len().max(most) {
                    self.review_soon(now);
                }
                let (kept, surplus) = staying.split_at(staying.len().min(most));
                if workers.machines(kept.iter().copied()) >= wanted.into()
                    && !cluster.replicas.pinned.contains(&blob)
                {
                    for &holder in surplus {
                        cluster.replicas.remove(blob, holder);
                        cluster.send(holder, FromLeader::Delete(vec![blob]));
                    }
                }
            } else if holders.iter().any(just_left) {
                self.review_soon(now);
            } else if !cluster.replicas.is_copying(blob) {
                self.under_replicated.push(blob);
            }
        }
    }
}
