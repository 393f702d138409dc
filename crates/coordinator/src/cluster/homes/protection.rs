//! How well a store's batches are kept now: what a commit waits for, and what cannot be read.
//!
//! All of this is worked out from the copies of the moment, and none of it is logged. So a store never gives
//! a batch up for being absent, and one that comes back with a late disk is simply there again.

use super::HomeSet;
use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::tuning::{MAX_PATIENCE, STRANDED_HANDOVER};
use sluice_catalog::cohort::{Batch, Layer, Store};
use sluice_protocol::{BasePart, BlobId, Failure, Members, Partition};
use sluice_slots::NodeId;

impl Cluster {
    /// The blobs of these members' batches that have fewer copies than a commit needs. A copy on a draining
    /// worker counts, since that is not drained before the copy is replaced.
    pub fn short_of_copies(
        &self,
        store: &Store,
        members: &Members,
    ) -> impl Iterator<Item = BasePart> {
        let needed = self.store_copies().confirmed_at().into();
        let suffice =
            move |holders: &[NodeId]| self.count_copies(holders.iter().copied()).0 >= needed;
        let short = self.blobs_with_too_few(store, suffice);
        short.filter(|(batch, _)| batch.members.intersects(members)).map(|(_, part)| part)
    }

    /// The same among the blobs of another layer.
    pub fn short_in(&self, layer: &Layer) -> Option<BasePart> {
        let needed = self.store_copies().confirmed_at().into();
        let copies =
            |part: &BasePart| self.count_copies(self.replicas.holders(part.blob).iter().copied()).0;
        layer.blobs().iter().copied().find(|part| copies(part) < needed)
    }

    /// Whether each of a store's ranges is whole on some worker that is up.
    pub fn has_every_range(&self, store: &Store) -> bool {
        (0..store.range_count()).map(|range| RangeId { store: store.id, range }).all(|id| {
            let mut holders = self.replicas.holdings.holders(id);
            holders.any(|holder| self.workers[holder].up && self.lacks(id, holder) == 0)
        })
    }

    /// Whether any of a store's blobs is being copied.
    pub fn is_shipping(&self, store: &Store) -> bool {
        let mut ranges = (0..store.range_count()).map(|range| RangeId { store: store.id, range });
        ranges.any(|id| self.homes.shipments.is_under_way(id))
    }

    /// Whether a part may be committed. A rewritten batch needs as many copies as those that it replaces have,
    /// unless an erasure would then wait for room.
    pub fn is_durable(&self, part: BlobId, bytes: u64) -> bool {
        let had = |old| self.spread_of_staying(self.replicas.holders(old)).copies();
        let most = self.blobs_replaced_by(part).map(had).max();
        self.is_confirmable(part)
            && (most.is_none_or(|most| had(part) >= most.min(self.wanted_copies(part).into()))
                || self.lacks_room_for_copy(part, bytes) && self.holds_up_an_erasure(part))
    }

    /// Whether there are other machines for a further copy of a part, and all of them are too full.
    pub fn lacks_room_for_copy(&self, part: BlobId, bytes: u64) -> bool {
        let spread = self.spread_of_staying(self.replicas.holders(part));
        let staying = self.workers.iter().filter(|(_, worker)| worker.is_staying());
        let others = staying.filter(|(_, worker)| spread.would_gain_from(worker.port));
        others.map(|(_, worker)| worker.free_bytes).max().is_some_and(|room| room <= bytes)
    }

    /// The members of whose batches some blob is on no worker that is up.
    pub fn unreadable_members(&self, store: &Store) -> Members {
        self.unreadable_where(store, |_| true)
    }

    /// Those of them that no worker which is up has in its trash either.
    pub fn missed_members(&self, store: &Store) -> Members {
        self.unreadable_where(store, |blob| {
            self.is_only_on(blob, |worker| !self.workers[worker].up)
        })
    }

    /// Those of them that are no longer worth waiting for, if their files can be read.
    pub fn absent_members(&self, store: &Store) -> Members {
        self.unreadable_where(store, |blob| self.is_absent(blob))
    }

    fn is_absent(&self, blob: BlobId) -> bool {
        let is_long_gone = |worker: NodeId| {
            let worker = &self.workers[worker];
            !worker.up && self.now - worker.since.unwrap_or(self.term.began()) > MAX_PATIENCE
        };
        self.is_only_on(blob, |worker| is_long_gone(worker) || self.is_off_roster(worker))
    }

    /// Whether all workers have lately left. The fault is then likelier this leader's, and a follower is about to take over.
    fn may_be_cut_off_from_workers(&self) -> bool {
        let mut left = self.workers.iter().filter_map(|(_, worker)| worker.since);
        self.places.workers_up() == 0 && left.any(|at| self.now - at < STRANDED_HANDOVER)
    }

    /// What a question that needs this blob of a range is told, if no worker that has it is up or about to be.
    pub fn failure_for_lack_of(&self, blob: BlobId, range: Partition) -> Option<Failure> {
        if !self.is_only_on(blob, |worker| !self.workers[worker].up && !self.is_expected(worker))
            || self.may_be_cut_off_from_workers()
        {
            return None;
        }
        let holders = self.replicas.holders(blob).iter().filter(|id| !self.is_off_roster(**id));
        let names = Vec::from_iter(holders.map(|id| self.workers[*id].name.as_str())).join(", ");
        let why = match names.as_str() {
            "" => format!(
                "range {range} of the cohort store is lost, since no worker has it any more"
            ),
            _ => format!(
                "range {range} of the cohort store is only on workers that are down ({names}); start \
                 one of them"
            ),
        } + ". The next job over the data set makes the range again from its files";
        let is_final = self.is_absent(blob) && !self.lacks_disks() && self.is_settled();
        match is_final {
            true => (!self.is_search_open()).then_some(Failure::Fatal(why)),
            false => Some(Failure::Retryable(why)),
        }
    }

    /// Those of them that are *lost*: no worker on the roster is known to have some blob of theirs.
    pub fn lost_members(&self, store: &Store) -> Members {
        self.unreadable_where(store, |blob| self.is_lost(blob))
    }

    /// The erased members whose records are back on a worker, in a blob that was lost when they left its batch.
    pub fn returned_members(&self, store: &Store) -> Members {
        let mut returned = Members::default();
        for batch in store.batches().iter().filter(|_| store.has_erased()) {
            if store.has_erased_records(&batch.blobs) {
                let back = batch.blobs.iter().copied().filter(|part| !self.is_lost(part.blob));
                returned = returned.union(&store.erased_members_in(&Vec::from_iter(back)));
            }
        }
        returned
    }

    /// The ranges in which a batch is lost.
    pub fn lost_ranges(&self, batch: &Batch) -> impl Iterator<Item = Partition> {
        (0..).zip(&batch.blobs).filter(|(_, part)| self.is_lost(part.blob)).map(|(range, _)| range)
    }

    /// Whether a blob is lost, and every worker on the roster has said what it holds. After a restore, one
    /// that has not may have ranges that were moved there since the backup.
    pub fn is_surely_lost(&self, blob: BlobId) -> bool {
        let has_joined = |name: &String| {
            self.workers.find(name).is_some_and(|worker| self.workers[worker].since.is_some())
        };
        self.is_lost(blob) && self.meta.workers.iter().all(has_joined)
    }

    /// Whether a worker on the roster does without a disk, with which a lost blob may come back.
    pub fn lacks_disks(&self) -> bool {
        self.workers.iter().any(|(id, worker)| worker.failed_disks > 0 && !self.is_off_roster(id))
    }

    fn is_lost(&self, blob: BlobId) -> bool {
        self.is_only_on(blob, |worker| self.is_off_roster(worker))
    }

    fn is_off_roster(&self, worker: NodeId) -> bool {
        !self.workers[worker].up && !self.meta.workers.contains(&self.workers[worker].name)
    }

    /// Whether only such workers can have a blob. That is not known while others may be about to join.
    fn is_only_on(&self, blob: BlobId, is_such: impl Fn(NodeId) -> bool) -> bool {
        self.replicas.holders(blob).iter().copied().chain(self.trashes_with(blob)).all(is_such)
            && !self.may_be_joined(blob)
            && !self.awaits_returns()
            && self.first_arrival().is_none()
    }

    fn unreadable_where(&self, store: &Store, counts: impl Fn(BlobId) -> bool) -> Members {
        let mut members = Members::default();
        let is_any_up = |holders: &[NodeId]| holders.iter().any(|holder| self.workers[*holder].up);
        for (batch, part) in self.blobs_with_too_few(store, is_any_up) {
            if !members.intersects(&batch.members) && counts(part.blob) {
                members = members.union(&batch.members);
            }
        }
        members
    }

    /// The batches' blobs whose holders do not suffice. It looks at no blob of a range that enough workers have whole.
    fn blobs_with_too_few<'a>(
        &self,
        store: &'a Store,
        suffice: impl Fn(&[NodeId]) -> bool + Copy,
    ) -> impl Iterator<Item = (&'a Batch, BasePart)> {
        let ranges = (0..store.range_count()).filter(move |&range| {
            let id = RangeId { store: store.id, range };
            let holders = self.replicas.holdings.holders(id);
            !suffice(&HomeSet::from_iter(holders.filter(|holder| self.lacks(id, *holder) == 0)))
        });
        let blobs = ranges.flat_map(|range| {
            store.batches().iter().map(move |batch| (&**batch, batch.blobs[range as usize]))
        });
        blobs.filter(move |(_, part)| !suffice(self.replicas.holders(part.blob)))
    }
}
