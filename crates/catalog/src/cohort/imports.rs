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
            descent: cohort_of(&self.spec)?.descent.own,
            ranges: (*self.ranges).clone(),
            next_member,
            is_summed: self.lacking_files() == 0
                && self.versions.values().any(|version| version.members == *self.current()),
        })
    }

    /// What it has of each of these hashed files for its own job, and then their spares, all without the `lost` members.
    pub fn stored_files(
        &self,
        files: &[&DataFile],
        lost: &Members,
    ) -> (Vec<StoredFile>, Vec<StoredFile>) {
        let originals = BTreeMap::from_iter(self.to_carve());
        let own_spares = self.own_spares(lost);
        let mut spares = self.references.whole_spares();
        let mut sources = Vec::new();
        for file in files {
            let key = MemberKey::of(file).expect("a data set's hashed file has a key");
            let current = self.member_of(file);
            let own = own_spares.get(&key).copied().or(current).or(originals.get(&key).copied());
            let mut others = spares.remove(&key).unwrap_or_default();
            others.extend(current);
            others.retain(|member| Some(*member) != own && !lost.contains(*member));
            sources.push((key, own.filter(|member| !lost.contains(*member)), others));
        }
        let members = sources.iter().flat_map(|(_, own, others)| own.iter().chain(others));
        let marks = self.marks(&members.copied().collect());
        let mut own_members = Vec::new();
        let mut other_members = Vec::new();
        for (key, own, others) in sources {
            let stored = |member: MemberId| {
                // All members that were carved here for one file have one mark.
                let is_ambiguous = !others.is_empty()
                    && self.carved().contains(member)
                    && !self.finds.marks.contains_key(&member);
                let mark = marks[&member];
                let references = self.references.served_by(member).into_iter();
                StoredFile {
                    key: key.0,
                    member: Some(member),
                    mark: if is_ambiguous { hash_of(&(mark, member)).id().0 } else { mark },
                    is_wanted: self.to_renew.contains(member),
                    references: references.map(|Reference(number)| number).collect(),
                }
            };
            own_members.push(own.map_or(StoredFile { key: key.0, ..Default::default() }, stored));
            other_members.extend(others.iter().copied().map(stored));
        }
        (own_members, other_members)
    }

    /// Takes in an imported batch of spares.
    pub(super) fn add_imported_spares(&mut self, batch: &ImportedBatch, blobs: &[BasePart]) {
        let members = members_of(batch);
        let added = self.new_batch(&members, keys_of(batch), blobs);
        self.add_batch(added);
        self.blank = self.blank.union(&batch.blank.intersection(&members));
        let mut served = BTreeMap::<_, Vec<_>>::new();
        for (member, file) in members.iter().zip(&batch.files) {
            self.references.add_spare(member, MemberKey(file.key));
            for &number in &file.references {
                served.entry(Reference(number)).or_default().push(member);
            }
        }
        for (reference, members) in served {
            self.references.note_served(reference, &Members::from_iter(members));
        }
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

/// Its members.
pub(super) fn members_of(batch: &ImportedBatch) -> Members {
    Members::from(batch.first..batch.first.saturating_add(batch.files.len() as MemberId))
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
