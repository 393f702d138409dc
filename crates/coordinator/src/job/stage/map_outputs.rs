//! The map outputs that a stage reads or shuffles: which worker has each, and where it has records.

use sluice_protocol::{MapOutputId, Partition};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(in crate::job) struct MapOutputTracker(BTreeMap<MapOutputId, Tracked>);

struct Tracked {
    maker: NodeId,
    /// Its maker, while that is in the same session or has come back with it.
    holder: Option<NodeId>,
    /// The partitions for which it has a segment or, among a stage's sources, their waves.
    partitions: Vec<Partition>,
}

impl MapOutputTracker {
    pub fn add(&mut self, id: MapOutputId, holder: NodeId, partitions: Vec<Partition>) {
        let earlier =
            self.0.insert(id, Tracked { maker: holder, holder: Some(holder), partitions });
        assert!(earlier.is_none(), "map output {id} would be counted twice");
    }

    /// Forgets a map output, and returns its partitions.
    pub fn remove(&mut self, id: MapOutputId) -> Vec<Partition> {
        self.0.remove(&id).map_or_else(Vec::new, |tracked| tracked.partitions)
    }

    pub fn contains(&self, id: MapOutputId) -> bool {
        self.0.contains_key(&id)
    }

    /// Its partitions, or its waves.
    pub fn places(&self, id: MapOutputId) -> &[Partition] {
        self.0.get(&id).map_or(&[], |tracked| &tracked.partitions)
    }

    /// Adds a partition, or a wave, after those that it has.
    pub fn add_place(&mut self, id: MapOutputId, place: Partition) {
        self.0.entry(id).and_modify(|tracked| tracked.partitions.push(place));
    }

    pub fn maker(&self, id: MapOutputId) -> NodeId {
        self.0[&id].maker
    }

    pub fn holder(&self, id: MapOutputId) -> Option<NodeId> {
        self.0.get(&id)?.holder
    }

    pub fn holder_returned(&mut self, id: MapOutputId, holder: NodeId) {
        self.0.entry(id).and_modify(|tracked| tracked.holder = Some(holder));
    }

    /// The worker's map outputs stay in use, since the reducers may have all that they need of
    /// them.
    pub fn holder_left(&mut self, worker: NodeId) {
        for tracked in self.0.values_mut() {
            tracked.holder.take_if(|holder| *holder == worker);
        }
    }

    /// How many workers hold some map output.
    pub fn holder_count(&self) -> usize {
        BTreeSet::from_iter(self.0.values().filter_map(|tracked| tracked.holder)).len()
    }

    /// Each map output, its holder and its partitions.
    pub fn iter(&self) -> impl Iterator<Item = (MapOutputId, Option<NodeId>, &[Partition])> {
        self.0.iter().map(|(id, tracked)| (*id, tracked.holder, &tracked.partitions[..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_output_outlives_its_holder_and_can_get_it_back() {
        let (mut tracker, id, worker) = (MapOutputTracker::default(), MapOutputId(1), NodeId(3));
        tracker.add(id, worker, vec![0, 2]);
        tracker.holder_left(worker);
        assert_eq!(Vec::from_iter(tracker.iter()), [(id, None, &[0, 2][..])]);

        tracker.holder_returned(id, worker);
        assert_eq!((tracker.holder(id), tracker.holder_count()), (Some(worker), 1));
        assert_eq!(tracker.remove(id), [0, 2]);
        tracker.holder_returned(id, worker);
        assert_eq!(tracker.holder(id), None);
    }
}
