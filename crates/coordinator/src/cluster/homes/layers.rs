//! Keeps the replicas in step with the catalog's stores, at the cost of what has changed.

use super::{RangeState, StoreState};
use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::cohort::{Layer, Placement, StoreId};

/// A batch that is rewritten in some ranges may keep its id.
fn are_one(one: &Layer, other: &Layer) -> bool {
    std::ptr::eq(one.blobs(), other.blobs()) || one.blobs() == other.blobs()
}

impl Cluster {
    pub(in crate::cluster) fn follow_stores(&mut self) {
        let removed = self.homes.stores.extract_if(.., |id, _| !self.meta.stores.contains_key(id));
        for layer in removed.flat_map(|(_, state)| state.layers) {
            layer.blobs().iter().for_each(|part| self.replicas.take_out_of_store(part.blob));
        }
        for id in Vec::from_iter(self.meta.stores.keys().copied()) {
            if !self.homes.stores.contains_key(&id) {
                self.meet_store(id);
            }
            self.follow_layers(id);
        }
    }

    fn meet_store(&mut self, store: StoreId) {
        let known = &self.meta.stores[&store];
        let ranges = vec![RangeState::default(); known.placements.len()];
        let (layers, loads, next_member) = (Vec::new(), Vec::new(), known.next_member());
        self.homes.stores.insert(
            store,
            StoreState {
                layers,
                blob_counts: vec![0; ranges.len()],
                bytes: 0,
                ranges,
                loads,
                sets: FxHashMap::default(),
                next_member,
                rounds: None,
            },
        );
        for (range, placement) in (0..).zip(&known.placements) {
            let homes = placement.homes.iter().map(|name| self.workers.named(name)).collect();
            self.homes.set(RangeId { store, range }, homes, None);
        }
        if known.placements.iter().all(|placement| placement.homes.is_empty()) {
            self.choose_first_homes(store);
        }
        self.homes.review_all();
    }

    fn follow_layers(&mut self, id: StoreId) {
        let Cluster { meta, homes, replicas, workers, .. } = self;
        let (store, Some(state)) = (&meta.stores[&id], homes.stores.get_mut(&id)) else { return };
        let mut gone = FxHashMap::from_iter(state.layers.iter().map(|layer| (layer.id(), layer)));
        let mut seen = FxHashSet::default();
        let mut new = Vec::from_iter(store.layers().filter(|layer| seen.insert(layer.id())));
        new.retain(|layer| {
            let is_known = gone.get(&layer.id()).is_some_and(|old| are_one(old, layer));
            !is_known || gone.remove(&layer.id()).is_none()
        });
        let gone = FxHashSet::from_iter(gone.into_keys());
        let gone = Vec::from_iter(state.layers.extract_if(.., |layer| gone.contains(&layer.id())));
        let mut leaving =
            FxHashSet::from_iter(gone.iter().flat_map(Layer::blobs).map(|part| part.blob));
        let parts = new.iter().flat_map(Layer::blobs).map(|part| part.blob);
        let kept = FxHashSet::from_iter(parts.filter(|blob| leaving.remove(blob)));
        for layer in gone {
            let parts = layer.blobs().iter().filter(|part| !kept.contains(&part.blob));
            parts.for_each(|part| replicas.take_out_of_store(part.blob));
            state.bytes = state.bytes.wrapping_sub(layer.bytes());
            layer.ranges().for_each(|range| state.blob_counts[range as usize] -= 1);
        }
        if new.is_empty() {
            return;
        }
        state.bytes = new.iter().map(Layer::bytes).fold(state.bytes, u64::wrapping_add);
        for (range, Placement { homes, others }) in (0..).zip(&store.placements) {
            // A worker that had any of a range is believed to have all, until it says what it holds.
            let named = homes.iter().chain(others).filter(|_| state.layers.is_empty());
            let mut believed = Vec::from_iter(named.map(|name| workers.named(name)));
            believed.retain(|worker| workers[*worker].since.is_none());
            let parts = new.iter().filter_map(|layer| layer.blob(range));
            let parts = parts.filter(|part| !kept.contains(&part.blob));
            replicas.put_in_store(parts, RangeId { store: id, range }, &believed);
        }
        new.iter().flat_map(Layer::ranges).for_each(|range| state.blob_counts[range as usize] += 1);
        state.layers.extend(new);
    }
}
