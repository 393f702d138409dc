//! A blob that has no good copy is put together from its damaged ones, through the slots.
//!
//! Each holder's remains go to each other holder in turn, and then to a worker that has none, since
//! the holders' disks may take no more writes. A receiver keeps what it has joined so far.

use crate::cluster::Cluster;
use crate::tuning::*;
use sluice_protocol::{BlobId, Item, Purpose, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Joins {
    look_at: Time,
    tries: BTreeMap<BlobId, Tries>,
    /// The blob that each worker is being sent. It has one at a time, to leave room for repair.
    receivers: BTreeMap<NodeId, BlobId>,
}

#[derive(Default)]
struct Tries {
    /// Those that are up, and when their sessions began. If these change, the count begins again.
    holders: Vec<(NodeId, Option<Time>)>,
    count: usize,
    next: Time,
}

impl Cluster {
    pub(super) fn start_joins(&mut self) {
        let under_way = self.joins.receivers.len();
        self.joins.receivers.retain(|to, blob| self.replicas.is_copying_to(*blob, *to));
        if self.joins.receivers.len() < under_way {
            // Repair has passed those blobs over, even if a good copy has come back meanwhile.
            self.repair.review_soon(self.now);
            let rest = JOIN_PAUSE_PER_BLOB * self.joins.tries.len() as u32;
            self.joins.look_at = self.joins.look_at.min(self.now + rest);
        }
        if self.now < self.joins.look_at {
            return;
        }
        self.joins.look_at = self.now + REPAIR_BACKOFF;
        let mut earlier = std::mem::take(&mut self.joins.tries);
        for (blob, holders) in self.replicas.only_damaged(&self.workers) {
            // A join would keep repair from a sound copy that was never counted.
            self.replicas.fall_back_on_unconfirmed(blob, &self.workers);
            if self.replicas.holders(blob).iter().any(|holder| self.workers[*holder].up) {
                self.replace_damaged(blob);
                continue;
            }
            let mut tries = earlier.remove(&blob).unwrap_or_default();
            let sessions = Vec::from_iter(holders.iter().map(|it| (*it, self.workers[*it].since)));
            if tries.holders != sessions {
                tries = Tries { holders: sessions, ..Tries::default() };
            }
            if tries.next <= self.now
                && !self.replicas.is_copying(blob)
                && self.sources_of(blob).next().is_none()
            {
                self.try_join(blob, &holders, &mut tries);
            }
            self.joins.tries.insert(blob, tries);
        }
    }

    /// Whether a blob has damaged copies, and not every way to put them together has been tried twice.
    pub(super) fn may_be_joined(&self, blob: BlobId) -> bool {
        let is_spent = |tries: &Tries| tries.count >= 2 * tries.holders.len().pow(2);
        self.replicas.damaged_copies(blob) > 0 && !self.joins.tries.get(&blob).is_some_and(is_spent)
    }

    fn try_join(&mut self, blob: BlobId, holders: &[NodeId], tries: &mut Tries) {
        let Some(Item::Blob { bytes, hash, .. }) = self.replicas.catalog_item(blob) else { return };
        let (flow, purpose, count) = (Flow::Repair, Purpose::Repair, holders.len());
        let (round, turn) = (tries.count / count.pow(2), tries.count % count.pow(2));
        let (from, step) = (turn % count, turn / count + 1);
        let to = if step < count {
            Some(holders[(from + step) % count])
        } else if self.replicas.damaged_copies(blob) <= self.wanted_copies(blob).into() {
            self.choose_target(flow, purpose, (blob, bytes), holders)
        } else {
            None
        };
        if let Some(to) = to {
            if self.joins.receivers.contains_key(&to) {
                return;
            }
            self.joins.receivers.insert(to, blob);
            self.want(flow, purpose, holders[from], to, Item::Remains((blob, bytes, hash)));
            self.replicas.note_copying(blob, to);
        }
        tries.count += 1;
        self.replicas.holdings.changed.extend(self.replicas.range_of(blob));
        if turn + 1 == count.pow(2) {
            tries.next = self.now + (JOIN_BACKOFF * (1 << round.min(16))).min(MAX_JOIN_BACKOFF);
        }
    }
}
