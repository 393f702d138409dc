//! A stage's partitions: the reducer of each, where its segments are, and the attempts to reduce it.
//!
//! A partition's *digest* names the exact set of map outputs that have a segment in it. A part
//! records the digest that it was made from, so adding or removing a segment makes the part stale
//! without any further bookkeeping.

use super::attempts::ReduceAttempts;
use crate::job::rechecked::Rechecked;
use rustc_hash::FxHashMap;
use sluice_protocol::{MapOutputId, Partition, RecordTotals, Segment};
use sluice_slots::NodeId;
use std::ops::{Index, Range};
use xxhash_rust::xxh3::xxh3_64;

/// So many segments are moved, or searched one by one, in no time.
const FEW_SEGMENTS: usize = 32;

pub(in crate::job) struct PartitionTable {
    partitions: Vec<Rechecked<PartitionEntry>>,
    /// How many partitions each reducer has. There is no entry of zero.
    placed: FxHashMap<NodeId, u32>,
    /// The size of all segments that are to be reduced, and of those that are at their reducers.
    bytes: u64,
    delivered_bytes: u64,
}

/// What the leader knows of one partition. Only its table can change it.
#[derive(Default)]
pub(in crate::job) struct PartitionEntry {
    pub reducer: Option<NodeId>,
    /// Whether it has ever had a reducer.
    pub was_placed: bool,
    /// Whether its pieces have taken its place.
    pub is_divided: bool,
    /// Its segments, and the wrapping sum of their sizes. The first so many are by ascending map output.
    pub segments: Vec<SegmentEntry>,
    sorted: usize,
    pub bytes: u64,
    /// How many of them are not at the reducer, and the size of the others.
    pub undelivered: usize,
    pub delivered_bytes: u64,
    /// How many of them are at their mappers, and not on their way.
    pub unsent: usize,
    totals: RecordTotals,
    /// The wrapping sum of the hashes of their map outputs.
    pub digest: u64,
    pub attempts: ReduceAttempts,
}

#[derive(Clone, Copy)]
pub(in crate::job) struct SegmentEntry {
    pub map_output: MapOutputId,
    pub bytes: u64,
    pub totals: RecordTotals,
    pub state: SegmentState,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::job) enum SegmentState {
    AtMapper,
    /// It is queued for a slot, or crossing.
    Sent,
    AtReducer,
}

impl PartitionEntry {
    fn find(&self, map_output: MapOutputId) -> Option<usize> {
        let (sorted, rest) = self.segments.split_at(self.sorted);
        if rest.last().is_some_and(|last| last.map_output == map_output) {
            return Some(self.segments.len() - 1);
        }
        let found = sorted.binary_search_by_key(&map_output, |segment| segment.map_output).ok();
        let is_this = |segment: &SegmentEntry| segment.map_output == map_output;
        found.or_else(|| Some(self.sorted + rest.iter().position(is_this)?))
    }

    /// The same, but later searches will be fast too.
    fn sort_and_find(&mut self, map_output: MapOutputId) -> Option<usize> {
        let is_last = self.segments.last().is_some_and(|last| last.map_output == map_output);
        if !is_last && self.segments.len() - self.sorted > FEW_SEGMENTS {
            self.sort();
        }
        self.find(map_output)
    }

    fn sort(&mut self) {
        self.segments.sort_by_key(|segment| segment.map_output);
        self.sorted = self.segments.len();
    }

    /// A new leader hears of the map outputs in any order. To put each segment in its place at once would
    /// move half of all the others.
    fn insert(&mut self, segment: SegmentEntry) {
        let near_the_end = self.segments.len().saturating_sub(FEW_SEGMENTS);
        let is_earlier = |other: &SegmentEntry| other.map_output < segment.map_output;
        if self.sorted < self.segments.len()
            || near_the_end > 0 && !is_earlier(&self.segments[near_the_end - 1])
        {
            return self.segments.push(segment);
        }
        let at = near_the_end + self.segments[near_the_end..].partition_point(is_earlier);
        self.segments.insert(at, segment);
        self.sorted += 1;
    }

    /// The map outputs of its segments, in ascending order.
    pub fn map_outputs(&self) -> Vec<MapOutputId> {
        let mut ids = Vec::from_iter(self.segments.iter().map(|segment| segment.map_output));
        ids.sort();
        ids
    }

    pub fn segment(&self, map_output: MapOutputId) -> Option<SegmentEntry> {
        self.find(map_output).map(|at| self.segments[at])
    }

    /// Whether this map output's segment is on its way to this worker, which is still the reducer.
    pub fn awaits(&self, map_output: MapOutputId, at: NodeId) -> bool {
        self.reducer == Some(at)
            && self.segment(map_output).is_some_and(|it| it.state == SegmentState::Sent)
    }

    /// The records that the mappers wrote for it.
    pub fn totals(&self) -> RecordTotals {
        self.totals
    }

    fn check(&self) {
        let segments = || self.segments.iter();
        assert!(self.segments[..self.sorted].is_sorted_by(|a, b| a.map_output < b.map_output));
        assert!(
            self.sorted == self.segments.len() || self.map_outputs().is_sorted_by(|a, b| a < b)
        );
        assert_eq!(self.digest, sum(segments().map(|segment| hash(segment.map_output))));
        assert_eq!(
            self.undelivered,
            segments().filter(|segment| segment.state != SegmentState::AtReducer).count()
        );
        assert_eq!(self.totals, segments().map(|segment| segment.totals).sum());
        assert_eq!(
            self.unsent,
            segments().filter(|segment| segment.state == SegmentState::AtMapper).count()
        );
        let is_idle = self.attempts.running().is_none()
            && segments().all(|segment| segment.state == SegmentState::AtMapper);
        assert!(self.reducer.is_some() || is_idle, "a partition is at work without a reducer");
        assert!(self.reducer.is_none() || !self.is_divided, "a divided partition has one");
        let delivered = segments().filter(|segment| segment.state == SegmentState::AtReducer);
        assert_eq!(self.delivered_bytes, sum(delivered.map(|segment| segment.bytes)));
        assert_eq!(self.bytes, sum(segments().map(|segment| segment.bytes)));
    }
}

fn sum(numbers: impl Iterator<Item = u64>) -> u64 {
    numbers.fold(0, u64::wrapping_add)
}

pub(super) fn hash(map_output: MapOutputId) -> u64 {
    xxh3_64(&map_output.0.to_le_bytes())
}

impl PartitionTable {
    pub fn new(partitions: u32) -> PartitionTable {
        let partitions = (0..partitions).map(|_| Rechecked::default()).collect();
        PartitionTable { partitions, placed: FxHashMap::default(), bytes: 0, delivered_bytes: 0 }
    }

    pub fn grow_to(&mut self, partitions: u32) {
        self.partitions.resize_with(partitions as usize, Rechecked::default);
    }

    /// Notes that a partition, which has no reducer, will never have one again.
    pub fn set_divided(&mut self, partition: Partition) {
        let entry = &mut *self.partitions[partition as usize];
        entry.is_divided = true;
        self.bytes = self.bytes.wrapping_sub(entry.bytes);
    }

    pub fn len(&self) -> u32 {
        self.partitions.len() as u32
    }

    pub fn ids(&self) -> Range<Partition> {
        0..self.len()
    }

    pub fn get(&self, partition: Partition) -> Option<&PartitionEntry> {
        self.partitions.get(partition as usize).map(|entry| &**entry)
    }

    pub fn find(&self, chosen: impl Fn(&PartitionEntry) -> bool) -> Option<Partition> {
        self.ids().find(|partition| chosen(&self[*partition]))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    pub fn placed_on(&self, worker: NodeId) -> u32 {
        self.placed.get(&worker).copied().unwrap_or(0)
    }

    pub fn reducer_count(&self) -> usize {
        self.placed.len()
    }

    /// Enters a segment that the partition does not have.
    pub fn add_segment(
        &mut self,
        map_output: MapOutputId,
        Segment { partition, bytes, totals }: Segment,
    ) {
        let entry = &mut *self.partitions[partition as usize];
        entry.insert(SegmentEntry { map_output, bytes, totals, state: SegmentState::AtMapper });
        entry.undelivered += 1;
        entry.unsent += 1;
        entry.totals += totals;
        entry.digest = entry.digest.wrapping_add(hash(map_output));
        // Sizes are a worker's word, and may be anything.
        entry.bytes = entry.bytes.wrapping_add(bytes);
        self.bytes = self.bytes.wrapping_add(if entry.is_divided { 0 } else { bytes });
    }

    pub fn remove_segment(&mut self, map_output: MapOutputId, partition: Partition) {
        self.set_state(map_output, partition, SegmentState::AtMapper);
        let entry = &mut *self.partitions[partition as usize];
        let Some(at) = entry.find(map_output) else { return };
        entry.sorted -= usize::from(at < entry.sorted);
        let SegmentEntry { bytes, totals, .. } = entry.segments.remove(at);
        entry.totals += RecordTotals {
            records: totals.records.wrapping_neg(),
            checksum: totals.checksum.wrapping_neg(),
        };
        entry.unsent -= 1;
        entry.bytes = entry.bytes.wrapping_sub(bytes);
        self.bytes = self.bytes.wrapping_sub(if entry.is_divided { 0 } else { bytes });
        entry.undelivered -= 1;
        entry.digest = entry.digest.wrapping_sub(hash(map_output));
    }

    /// Notes where a segment is, and says whether the partition has it.
    pub fn set_state(
        &mut self,
        map_output: MapOutputId,
        partition: Partition,
        state: SegmentState,
    ) -> bool {
        let found = self.partitions[partition as usize].sort_and_find(map_output);
        found.map(|at| self.set_state_at(partition, at, state)).is_some()
    }

    fn set_state_at(&mut self, partition: Partition, at: usize, state: SegmentState) {
        let entry = &mut *self.partitions[partition as usize];
        let segment = &mut entry.segments[at];
        let before = std::mem::replace(&mut segment.state, state);
        entry.unsent += usize::from(state == SegmentState::AtMapper);
        entry.unsent -= usize::from(before == SegmentState::AtMapper);
        if before == SegmentState::AtReducer {
            entry.undelivered += 1;
            entry.delivered_bytes = entry.delivered_bytes.wrapping_sub(segment.bytes);
            self.delivered_bytes = self.delivered_bytes.wrapping_sub(segment.bytes);
        }
        if state == SegmentState::AtReducer {
            entry.undelivered -= 1;
            entry.delivered_bytes = entry.delivered_bytes.wrapping_add(segment.bytes);
            self.delivered_bytes = self.delivered_bytes.wrapping_add(segment.bytes);
        }
    }

    /// Moves a partition, and returns its earlier reducer. What that has received no longer counts.
    pub fn place(&mut self, partition: Partition, reducer: Option<NodeId>) -> Option<NodeId> {
        for at in 0..self[partition].segments.len() {
            self.set_state_at(partition, at, SegmentState::AtMapper);
        }
        let entry = &mut *self.partitions[partition as usize];
        entry.was_placed = true;
        entry.attempts.stop();
        let earlier = std::mem::replace(&mut entry.reducer, reducer);
        if let Some(earlier) = earlier {
            match self.placed_on(earlier) {
                1 => self.placed.remove(&earlier),
                count => self.placed.insert(earlier, count - 1),
            };
        }
        if let Some(reducer) = reducer {
            *self.placed.entry(reducer).or_default() += 1;
        }
        earlier
    }

    pub fn attempts_mut(&mut self, partition: Partition) -> &mut ReduceAttempts {
        &mut self.partitions[partition as usize].attempts
    }

    pub fn segment_count(&self) -> usize {
        self.partitions.iter().map(|entry| entry.segments.len()).sum()
    }

    /// Panics unless the counts and digests follow from the segments. Says of each partition
    /// whether it may have changed since the last check.
    pub fn check(&self) -> Vec<bool> {
        let changed: Vec<_> = self.partitions.iter().map(Rechecked::take_change).collect();
        for (entry, _) in self.partitions.iter().zip(&changed).filter(|(_, changed)| **changed) {
            entry.check();
        }
        let whole = self.partitions.iter().filter(|entry| !entry.is_divided);
        assert_eq!(self.bytes, sum(whole.map(|entry| entry.bytes)));
        assert_eq!(
            self.delivered_bytes,
            sum(self.partitions.iter().map(|entry| entry.delivered_bytes))
        );
        let placed = self.partitions.iter().filter_map(|entry| entry.reducer);
        assert_eq!(self.placed.values().sum::<u32>() as usize, placed.count());
        changed
    }
}

impl Index<Partition> for PartitionTable {
    type Output = PartitionEntry;

    fn index(&self, partition: Partition) -> &PartitionEntry {
        &self.partitions[partition as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: Segment =
        Segment { partition: 0, bytes: 10, totals: RecordTotals { records: 1, checksum: 7 } };

    #[test]
    fn the_digest_names_the_set_of_segments_whatever_their_order() {
        let digest = |ids: &[u64]| {
            let mut table = PartitionTable::new(1);
            ids.iter().for_each(|id| table.add_segment(MapOutputId(*id), SEGMENT));
            table.remove_segment(MapOutputId(9), 0);
            table.check();
            table[0].digest
        };
        assert_eq!(digest(&[1, 2]), digest(&[2, 9, 1]));
        assert_ne!(digest(&[1, 2]), digest(&[3]));
    }

    #[test]
    fn segments_that_come_in_any_order_are_all_found() {
        let mut table = PartitionTable::new(1);
        let ids = Vec::from_iter((0..500).map(|nth| MapOutputId(nth * 211 % 500)));
        table.place(0, Some(NodeId(0)));
        for (nth, id) in ids.iter().enumerate() {
            table.add_segment(*id, SEGMENT);
            assert!(table[0].segment(ids[nth / 2]).is_some());
            if nth % 100 == 99 {
                assert!(table.set_state(ids[nth - 3], 0, SegmentState::AtReducer));
            }
            table.check();
        }
        ids[..400].iter().for_each(|id| table.remove_segment(*id, 0));
        table.check();
        let mut left = ids[400..].to_vec();
        left.sort();
        assert_eq!((table[0].map_outputs(), table[0].undelivered), (left, 99));
    }

    #[test]
    fn a_new_reducer_has_received_nothing() {
        let (mut table, id) = (PartitionTable::new(1), MapOutputId(1));
        table.add_segment(id, SEGMENT);
        table.place(0, Some(NodeId(0)));
        table.set_state(id, 0, SegmentState::AtReducer);
        assert_eq!((table[0].undelivered, table.delivered_bytes()), (0, 10));

        assert_eq!(table.place(0, Some(NodeId(1))), Some(NodeId(0)));
        assert_eq!((table[0].undelivered, table.delivered_bytes()), (1, 0));
        assert_eq!((table.reducer_count(), table.placed_on(NodeId(1))), (1, 1));
        table.check();
    }
}
