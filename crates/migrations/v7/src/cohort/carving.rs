//! The members that have the last records of others besides a withdrawn person.

use super::{MemberKey, Store};
use crate::protocol::{DataFile, Input, JobId, MemberId, Members};
use crate::{Entry, MetaState};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carvings {
    pub originals: BTreeMap<MemberKey, Original>,
    pub carved: Members,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original {
    pub member: MemberId,
    pub withdrawn: BTreeSet<u64>,
    pub next: Option<(MemberKey, BTreeSet<u64>)>,
}

impl Store {
    pub fn to_carve(&self) -> impl Iterator<Item = (MemberKey, MemberId)> {
        let originals = self.carvings.originals.values();
        originals.filter_map(|original| Some((original.next.as_ref()?.0, original.member)))
    }

    pub fn listed_key(&self, key: MemberKey) -> MemberKey {
        let mut all = self.carvings.originals.iter();
        let found = all.find(|(_, it)| it.next.as_ref().is_some_and(|(next, _)| *next == key));
        found.map_or(key, |(listed, _)| *listed)
    }

    pub fn keep_late_originals(&mut self, entry: &Entry) {
        let present = entry.files_named(entry.retired_files().map(|file| &file.name));
        for old in entry.retired_files() {
            if let Some(&file) = present.get(&old.name).filter(|file| self.lacks_original(file)) {
                self.keep_originals(&[(0, old.clone())], std::slice::from_ref(file));
            }
        }
        self.keep_old_originals(&entry.dataset.files);
    }

    fn lacks_original(&self, file: &DataFile) -> bool {
        !file.labels.withdrawn.is_empty()
            && self.member_of(file).is_none()
            && MemberKey::of(file).is_some_and(|key| !self.carvings.originals.contains_key(&key))
    }

    pub fn keep_old_originals(&mut self, files: &[DataFile]) {
        for file in files {
            if !self.lacks_original(file) {
                continue;
            }
            let marks = &file.labels.withdrawn;
            let without = |mark| marks.iter().copied().filter(|other| *other != mark).collect();
            for withdrawn in [Box::default()].into_iter().chain(marks.iter().copied().map(without))
            {
                let mut old = file.clone();
                old.labels.withdrawn = withdrawn;
                self.keep_originals(&[(0, old)], std::slice::from_ref(file));
            }
        }
    }

    pub fn carved(&self) -> &Members {
        &self.carvings.carved
    }

    pub fn originals(&self) -> Members {
        self.carvings.originals.values().map(|original| original.member).collect()
    }

    pub fn keep_originals(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
        let removed = FxHashMap::from_iter(removed.iter().map(|(_, file)| (&file.name, file)));
        for file in added {
            let old = removed.get(&file.name).filter(|old| old.hash == file.hash);
            let original = old.and_then(|old| self.original_of(old, file));
            self.carvings.originals.extend(MemberKey::of(file).zip(original));
        }
    }

    fn original_of(&self, old: &DataFile, new: &DataFile) -> Option<Original> {
        let marks = |file: &DataFile| BTreeSet::from_iter(file.labels.withdrawn.iter().copied());
        let earlier = self.carvings.originals.get(&MemberKey::of(old)?);
        let earlier = earlier.map(|original| (original.member, original.withdrawn.clone()));
        let (member, withdrawn) = earlier.or_else(|| Some((self.member_of(old)?, marks(old))))?;
        let all = &withdrawn | &marks(new);
        let mut marked = new.clone();
        marked.labels.withdrawn = all.iter().copied().collect();
        let is_due = all != withdrawn || all == marks(new);
        let next = MemberKey::of(&marked).zip(is_due.then_some(all));
        Some(Original { member, withdrawn, next })
    }

    pub fn note_carved(&mut self, members: &Members, keys: &[MemberKey]) {
        self.carvings.carved = self.carvings.carved.union(members);
        let carved = FxHashMap::from_iter(keys.iter().copied().zip(members.iter()));
        let mut originals = std::mem::take(&mut self.carvings.originals);
        let lacking = self.files.lacking_keys();
        for (listed, original) in &mut originals {
            if let Some((key, marks)) = original.next.take_if(|(key, _)| carved.contains_key(key)) {
                self.inherit_names(carved[&key], original.member, &marks);
                // It is for an earlier night alone, and has somebody who has withdrawn since.
                if key == *listed && !lacking.contains(&key) && !self.files.has_member_for(&key) {
                    self.doom(carved[&key]);
                }
                (original.member, original.withdrawn) = (carved[&key], marks);
            }
        }
        self.carvings.originals = originals;
    }

    pub fn prune_originals(&mut self, awaited: &Awaited) {
        if !self.carvings.originals.is_empty() {
            let lacking = self.files.lacking_keys();
            self.carvings.originals.retain(|key, original| {
                let is_due = original.next.as_ref().is_some_and(|(next, _)| next == key);
                lacking.contains(key)
                    || is_due && awaited.contains_key(key) && !self.files.has_member_for(key)
            });
        }
    }
}

pub type Awaited = BTreeMap<MemberKey, JobId>;

impl MetaState {
    pub fn awaited_carvings(&self, name: &str) -> Awaited {
        let is_marked = |file: &DataFile| !file.labels.withdrawn.is_empty();
        let entry = self.datasets.get(name).filter(|entry| entry.retired_files().any(is_marked));
        let Some(entry) = entry else { return Awaited::new() };
        let mut awaited = Awaited::new();
        for (&job, record) in self.jobs.iter().filter(|(_, record)| record.end.is_none()) {
            if matches!(&record.spec.inputs[..], [Input::Dataset(input)] if input == name) {
                let (lost, gained) = entry.edited_since(Some(job));
                let gained = BTreeSet::from_iter(gained.iter().filter_map(MemberKey::of));
                let keys =
                    lost.into_iter().filter(|file| is_marked(file)).filter_map(MemberKey::of);
                awaited.extend(keys.filter(|key| !gained.contains(key)).map(|key| (key, job)));
            }
        }
        awaited
    }

    pub fn prune_originals(&mut self, name: &str) {
        let awaited = self.awaited_carvings(name);
        let stores = self.stores.values_mut().filter(|store| store.dataset == name);
        stores.for_each(|store| store.prune_originals(&awaited));
    }
}
