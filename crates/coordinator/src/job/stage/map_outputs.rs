//! The map outputs that a stage reads or shuffles: which worker has each, and where it has records.

use sluice_protocol::{MapOutputId, Partition};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(in crate::job) struct MapOutputTracker {
    outputs: BTreeMap<MapOutputId, Tracked>,
    /// Those that each worker holds. No entry is empty.
    held: BTreeMap<NodeId, BTreeSet<MapOutputId>>,
    /// Those that their makers do not hold.
    strays: BTreeSet<MapOutputId>,
}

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
            self.outputs.insert(id, Tracked { maker: holder, holder: Some(holder), partitions });
        assert!(earlier.is_none(), "map output {id} would be counted twice");
        self.held.entry(holder).or_default().insert(id);
    }

    /// Forgets a map output, and returns its partitions.
    pub fn remove(&mut self, id: MapOutputId) -> Vec<Partition> {
        self.set_holder(id, None);
        self.strays.remove(&id);
        self.outputs.remove(&id).map_or_else(Vec::new, |tracked| tracked.partitions)
    }

    pub fn contains(&self, id: MapOutputId) -> bool {
        self.outputs.contains_key(&id)
    }

    /// Its partitions, or its waves.
    pub fn places(&self, id: MapOutputId) -> &[Partition] {
        self.outputs.get(&id).map_or(&[], |tracked| &tracked.partitions)
    }

    /// Adds a partition, or a wave, after those that it has.
    pub fn add_place(&mut self, id: MapOutputId, place: Partition) {
        self.outputs.entry(id).and_modify(|tracked| tracked.partitions.push(place));
    }

    pub fn maker(&self, id: MapOutputId) -> NodeId {
        self.outputs[&id].maker
    }

    pub fn holder(&self, id: MapOutputId) -> Option<NodeId> {
        self.outputs.get(&id)?.holder
    }

    pub fn holder_returned(&mut self, id: MapOutputId, holder: NodeId) {
        self.set_holder(id, Some(holder));
    }

    fn set_holder(&mut self, id: MapOutputId, holder: Option<NodeId>) {
        let Some(tracked) = self.outputs.get_mut(&id) else { return };
        match holder == Some(tracked.maker) {
            true => self.strays.remove(&id),
            false => self.strays.insert(id),
        };
        if let Some(earlier) = std::mem::replace(&mut tracked.holder, holder)
            && self.held.get_mut(&earlier).is_some_and(|held| held.remove(&id) && held.is_empty())
        {
            self.held.remove(&earlier);
        }
        if let Some(holder) = holder {
            self.held.entry(holder).or_default().insert(id);
        }
    }

    pub fn held_by(&self, worker: NodeId) -> impl Iterator<Item = MapOutputId> {
        self.held.get(&worker).into_iter().flatten().copied()
    }

    /// The map outputs that their makers do not hold, and those of the chosen holders, in ascending order.
    /// This goes over the workers, and not over the other map outputs.
    pub fn in_doubt(&self, is_chosen: impl Fn(NodeId) -> bool) -> BTreeSet<MapOutputId> {
        let held = self
            .held
            .keys()
            .copied()
            .filter(|holder| is_chosen(*holder))
            .flat_map(|holder| self.held_by(holder));
        held.chain(self.strays.iter().copied()).collect()
    }

    /// The map outputs that have no holder, or one that is not `able`.
    pub fn stranded(&self, is_able: impl Fn(NodeId) -> bool) -> Vec<MapOutputId> {
        let in_doubt = self.in_doubt(|holder| !is_able(holder)).into_iter();
        in_doubt.filter(|id| !self.holder(*id).is_some_and(&is_able)).collect()
    }

    /// The worker's map outputs stay in use, since the reducers may have all that they need of
    /// them.
    pub fn holder_left(&mut self, worker: NodeId) {
        for id in self.held.remove(&worker).unwrap_or_default() {
            self.set_holder(id, None);
        }
    }

    /// How many workers hold some map output.
    pub fn holder_count(&self) -> usize {
        self.held.len()
    }

    pub fn len(&self) -> usize {
        self.outputs.len()
    }

    /// Each map output, its holder and its partitions.
    pub fn iter(&self) -> impl Iterator<Item = (MapOutputId, Option<NodeId>, &[Partition])> {
        self.outputs.iter().map(|(id, tracked)| (*id, tracked.holder, &tracked.partitions[..]))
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
