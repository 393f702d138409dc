//! What a store tells an export, and the batches that an import brings.

use super::changes::require;
use super::{MemberKey, Reference, Store, StoreChange, StoreId, cohort_of};
use crate::{Entry, MetaState, hash_of};
use rustc_hash::FxHashSet;
use sluice_protocol::{
    BasePart, ContentHash, DataFile, ImportedBatch, MemberId, Members, Refusal, StoreOutline,
    StoredFile, WhichStore,
};
use std::collections::BTreeMap;

impl Entry {
    /// Stands for all that is withdrawn from it.
    pub fn consents(&self) -> ContentHash {
        hash_of(&(self.id(), self.persons().withdrawn_names(), self.persons().withdrawn_lanes()))
    }
}

impl Store {
    /// The leader may have given out members that the log does not know of yet.
    pub fn outline(&self, next_member: MemberId) -> Option<StoreOutline> {
        Some(StoreOutline {
            id: self.id.0,
            program: self.spec.program.clone(),
            key: cohort_of(&self.spec)?.key,
            ranges: (*self.ranges).clone(),
            next_member,
            is_summed: self.lacking_files() == 0
                && self.versions.values().any(|version| version.members == *self.current()),
        })
    }

    /// What it has of each of these hashed files for its own job, besides the `lost` members.
    pub fn stored_files(&self, files: &[&DataFile], lost: &Members) -> Vec<StoredFile> {
        let originals = BTreeMap::from_iter(self.to_carve());
        let spares = self.own_spares(lost);
        let source = |file: &&DataFile| {
            let key = MemberKey::of(file).expect("a data set's hashed file has a key");
            let own = spares.get(&key).copied().or_else(|| self.member_of(file));
            let member = own.or(originals.get(&key).copied());
            (key, member.filter(|member| !lost.contains(*member)))
        };
        let sources = Vec::from_iter(files.iter().map(source));
        let marks = self.marks(&sources.iter().filter_map(|(_, member)| *member).collect());
        let stored = |(key, member): (MemberKey, Option<MemberId>)| StoredFile {
            key: key.0,
            member,
            mark: member.map_or(0, |member| marks[&member]),
            is_wanted: member.is_some_and(|member| self.to_renew.contains(member)),
        };
        sources.into_iter().map(stored).collect()
    }

    /// Follows the append of an imported batch.
    pub(super) fn note_import(&mut self, batch: &ImportedBatch) {
        let members = || (batch.first..).zip(&batch.files);
        let all = Members::from_iter(members().map(|(member, _)| member));
        let wanted = members().filter(|(_, file)| file.is_wanted).map(|(member, _)| member);
        let wanted = Members::from_iter(wanted);
        self.finds.marks.extend(members().map(|(member, file)| (member, file.mark)));
        self.carvings.carved = self.carvings.carved.union(&batch.carved.intersection(&all));
        self.to_renew = self.to_renew.union(&wanted);
        self.units.summed = self.units.summed.union(&wanted);
    }
}

/// The keys of an imported batch's files.
pub fn keys_of(batch: &ImportedBatch) -> Vec<MemberKey> {
    batch.files.iter().map(|file| MemberKey(file.key)).collect()
}

/// The part of an import that any new batch takes.
pub(super) fn as_append(
    batch: &ImportedBatch,
    blobs: &[BasePart],
    reference: Option<Reference>,
) -> StoreChange {
    StoreChange::Append {
        night: None,
        first: batch.first,
        files: keys_of(batch),
        blank: batch.blank.clone(),
        blobs: blobs.to_vec(),
        units: Vec::new(),
        reference,
    }
}

impl MetaState {
    pub fn chosen_store(&self, name: &str, which: &WhichStore) -> Result<Option<&Store>, Refusal> {
        let is_meant = |store: &&Store| match which {
            WhichStore::Only => true,
            WhichStore::Id(id) => store.id.to_string() == *id,
            WhichStore::Key(key) => cohort_of(&store.spec).is_some_and(|own| own.key == *key),
        };
        let mut stores = self
            .stores
            .values()
            .filter(|store| store.is_attached && store.dataset == name)
            .filter(is_meant);
        match (stores.next(), stores.next(), which) {
            (None, _, WhichStore::Id(id)) => Err(Refusal::not_found(format!(
                "{name} has no cohort store {id:.16}; `sluice data ls {name}` lists them"
            ))),
            (store, None, _) => Ok(store),
            _ => Err(Refusal::invalid(format!(
                "{name} has several cohort stores; give --store with one that `sluice data ls {name}` lists"
            ))),
        }
    }

    /// Refuses a batch that was made before a withdrawal, or for a file that has left. Either could bring back
    /// records that have been erased.
    pub fn check_import(&self, batch: &ImportedBatch) -> Result<(), Refusal> {
        let store = self.stores.get(&StoreId(batch.store)).filter(|store| store.is_attached);
        let store = store.ok_or_else(|| Refusal::not_found("the cohort store has been removed"))?;
        let entry = self.entry(&store.dataset)?;
        require(
            entry.consents() == batch.consents,
            "somebody was withdrawn or readmitted meanwhile",
        )?;
        let mut keys = FxHashSet::from_iter(keys_of(batch));
        require(
            keys.len() == batch.files.len() && !keys.is_empty(),
            "a batch has each of its files once",
        )?;
        store.files.lacking_keys().iter().for_each(|key| _ = keys.remove(key));
        let is_current = |key: &MemberKey| store.files.current_member(key).is_some();
        require(keys.iter().all(is_current), "a file has left the data set meanwhile")?;
        require(batch.blobs.len() == store.range_count() as usize, "each range needs one blob")
    }
}
