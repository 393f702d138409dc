//! What was stored while somebody was withheld, and may name them although it has none of their reads.
//!
//! Such a member is *telling*. It may be in any output, so it keeps its number, and its batch is merged anew, which
//! leaves only hashes of those names. The kept runs of its file are a cache, and are dropped.

use super::erasure::batches_not_in;
use super::{Batch, Layer, Store, StoreId};
use crate::{Departure, MetaState};
use sluice_protocol::{BasePart, DataFile, Members, name_hash};
use std::sync::Arc;

impl Store {
    /// Whether a layer of sums must go with its version, since no erasure would find the names in it.
    pub fn has_telling_sums(&self, layer: &Layer) -> bool {
        self.erasures.telling_sums.contains(&layer.id())
    }
}

impl MetaState {
    /// Takes the sums of all versions for telling.
    pub fn conceal_sums(&mut self) {
        for store in self.stores.values_mut() {
            let versions = store.versions().values().chain(store.head());
            let layers = versions.flat_map(|version| store.stack(version));
            store.erasures.telling_sums = layers.map(|layer| layer.id()).collect();
        }
    }

    /// Takes all for telling that may have been made of a file with withheld reads.
    pub fn conceal_withheld(&mut self) {
        for store in self.stores.values_mut().filter(|store| !store.is_attached) {
            if !store.spec.program.labels.withdrawn.is_empty() {
                store.erasures.telling = store.held.clone();
            }
        }
        for (name, entry) in &self.datasets {
            if entry.persons().withdrawn_names().is_empty() {
                continue;
            }
            let rules = entry.persons().rules();
            let has_rule = |file: &&DataFile| rules.contains_key(&name_hash(&file.name));
            let (mut telling, plain): (Vec<_>, Vec<_>) =
                entry.dataset.files.iter().partition(has_rule);
            for store in
                self.stores.values_mut().filter(|store| store.is_attached && store.dataset == *name)
            {
                // Only a sheet may have known whose a file is that gave no records.
                let is_blank = |file: &&DataFile| {
                    store.member_of(file).is_some_and(|member| store.blank.contains(member))
                };
                telling.extend(plain.iter().copied().filter(is_blank));
                let plain =
                    Members::from_iter(plain.iter().filter_map(|file| store.member_of(file)));
                store.erasures.telling = store.held.difference(&plain.difference(&store.blank));
            }
            self.blobs
                .telling_runs
                .extend(telling.into_iter().flat_map(|file| entry.kept_keys(file)));
        }
    }

    /// Follows a merge that has written these blobs, in a store that had these batches before.
    pub(super) fn follow_concealment(
        &mut self,
        id: StoreId,
        before: &[Arc<Batch>],
        new: &[BasePart],
    ) {
        let Some(store) = self.stores.get_mut(&id) else { return };
        for old in batches_not_in(before, &store.batches) {
            // One whose ledger is lost keeps that blob, which may yet come back.
            if old.members.intersects(store.telling()) && new.first() != old.blobs.first() {
                store.erasures.telling = store.telling().difference(&old.members);
                let replaced = old.blobs.iter().filter(|part| !new.contains(part));
                self.blobs.leave_store(replaced.map(|part| part.blob), Departure::Removed);
            }
        }
    }
}
