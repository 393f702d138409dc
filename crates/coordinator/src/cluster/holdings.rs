//! How many blobs of each range of a cohort store each worker holds.
//!
//! A store may have a million blobs. These counts follow the [replicas](super::replicas), and say
//! whether a range is where it should be without a look at any of its blobs.

use rustc_hash::FxHashMap;
use sluice_catalog::cohort::StoreId;
use sluice_protocol::Partition;
use sluice_slots::NodeId;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RangeId {
    pub store: StoreId,
    pub range: Partition,
}

/// It counts only committed blobs, and also on workers that are down.
#[derive(Default)]
pub(super) struct Holdings {
    counts: FxHashMap<RangeId, Vec<(NodeId, usize)>>,
    ranges: FxHashMap<(NodeId, StoreId), BTreeSet<Partition>>,
    bytes: FxHashMap<NodeId, u64>,
    /// The workers that have come back without blobs of each range, until those have enough other copies.
    vanished: BTreeSet<(RangeId, NodeId)>,
    /// The ranges that must be looked at again.
    pub changed: BTreeSet<RangeId>,
}

impl Holdings {
    /// The workers that have any of a range's blobs, and how many.
    pub fn of(&self, range: RangeId) -> &[(NodeId, usize)] {
        self.counts.get(&range).map_or(&[], Vec::as_slice)
    }

    pub fn holders(&self, range: RangeId) -> impl Iterator<Item = NodeId> + Clone {
        self.of(range).iter().map(|(holder, _)| *holder)
    }

    pub fn count(&self, range: RangeId, worker: NodeId) -> usize {
        self.of(range).iter().find(|(holder, _)| *holder == worker).map_or(0, |(_, count)| *count)
    }

    /// The ranges of which a worker has any blobs.
    pub fn ranges_on(
        &self,
        worker: NodeId,
        store: StoreId,
    ) -> impl ExactSizeIterator<Item = RangeId> {
        let ranges = self.ranges.get(&(worker, store)).map(BTreeSet::iter).unwrap_or_default();
        ranges.map(move |&range| RangeId { store, range })
    }

    /// The bytes of all stores on a worker.
    pub fn bytes_on(&self, worker: NodeId) -> u64 {
        self.bytes.get(&worker).copied().unwrap_or(0)
    }

    /// The workers that may have some of a range, if only on a disk that is away. One may be named twice.
    pub fn possible_holders(&self, range: RangeId) -> impl Iterator<Item = NodeId> {
        let vanished = self.vanished.range((range, NodeId(0))..=(range, NodeId(u32::MAX)));
        self.holders(range).chain(vanished.map(|(_, worker)| *worker))
    }

    pub fn note_vanished(&mut self, range: RangeId, worker: NodeId) {
        self.vanished.insert((range, worker));
        self.changed.insert(range);
    }

    /// Forgets all vanished holders but these.
    pub fn keep_vanished(&mut self, missed: &BTreeSet<(RangeId, NodeId)>) {
        let replaced = self.vanished.extract_if(.., |entry| !missed.contains(entry));
        self.changed.extend(replaced.map(|(range, _)| range));
    }

    pub fn add(&mut self, range: RangeId, worker: NodeId, blobs: usize, bytes: u64) {
        let counts = self.counts.entry(range).or_default();
        match counts.iter_mut().find(|(holder, _)| *holder == worker) {
            Some((_, count)) => *count += blobs,
            None => {
                counts.push((worker, blobs));
                self.ranges.entry((worker, range.store)).or_default().insert(range.range);
            }
        }
        self.bytes.insert(worker, self.bytes_on(worker).wrapping_add(bytes));
        self.changed.insert(range);
    }

    pub fn remove(&mut self, range: RangeId, worker: NodeId, bytes: u64) {
        let counts = self.counts.entry(range).or_default();
        counts.retain_mut(|(holder, count)| {
            *count -= usize::from(*holder == worker);
            *count > 0
        });
        if counts.is_empty() {
            self.counts.remove(&range);
        }
        if self.count(range, worker) == 0 {
            self.ranges.entry((worker, range.store)).or_default().remove(&range.range);
        }
        self.bytes.insert(worker, self.bytes_on(worker).wrapping_sub(bytes));
        self.changed.insert(range);
    }
}
