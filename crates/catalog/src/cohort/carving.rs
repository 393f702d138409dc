//! The members that have the last records of others besides a withdrawn person.
//!
//! A withdrawal marks a file that she shares, which then lacks a member. The file may have been archived, and a
//! reader's night cannot add it anyway. So its old member is kept until a new one has been *carved* out of that: a copy of its [units](super::units) without hers.
//!
//! If no such copy can be made, the erasure waits until a night has read the file again, the file is dropped, or the owner
//! has confirmed the loss. Only a confirmed withdrawal *forfeits* a member.

use super::{MemberKey, Store};
use crate::{Entry, MetaState};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{DataFile, Input, JobId, MemberId, Members};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Carvings {
    /// By the keys of the files that lack a member.
    originals: BTreeMap<MemberKey, Original>,
    pub carved: Members,
    /// The keys for which a carve was refused, since it would have lost others' records.
    #[serde(with = "since::Field::<9>")]
    indivisible: BTreeSet<MemberKey>,
    /// The members whose owner has confirmed such a loss.
    #[serde(with = "since::Field::<9>")]
    pub forfeited: Members,
}

/// The member that a file had under other marks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Original {
    member: MemberId,
    withdrawn: BTreeSet<u64>,
    /// The key and the marks of the member that is to be carved out of it. If it lacks somebody who was readmitted,
    /// they are those that the file has once she is withdrawn again, and that member becomes the original.
    next: Option<(MemberKey, BTreeSet<u64>)>,
}

impl Store {
    /// The files whose members are yet to be carved, each with the member that it had.
    pub(super) fn uncarved(&self) -> impl Iterator<Item = (MemberKey, MemberId)> {
        let originals = self.carvings.originals.values();
        let originals =
            originals.filter_map(|original| Some((original.next.as_ref()?.0, original.member)));
        originals.chain(self.spares_to_carve())
    }

    /// A batch has each file once, so a spare comes after its file's original.
    fn spares_to_carve(&self) -> BTreeMap<MemberKey, MemberId> {
        let mut by_file = self.references.uncarved_spares();
        let originals = self.carvings.originals.iter();
        let due =
            originals.filter_map(|(listed, original)| Some((listed, &original.next.as_ref()?.0)));
        due.clone().for_each(|(listed, _)| _ = by_file.remove(listed));
        let mut spares = BTreeMap::from_iter(by_file.into_values());
        due.for_each(|(_, next)| _ = spares.remove(next));
        spares
    }

    /// Those of them whose carve may begin.
    pub fn to_carve(&self) -> impl Iterator<Item = (MemberKey, MemberId)> {
        self.uncarved().filter(|(key, member)| !self.awaits_confirmation(key, *member))
    }

    /// The members of the others.
    pub fn indivisible(&self) -> Members {
        let waiting =
            self.uncarved().filter(|(key, member)| self.awaits_confirmation(key, *member));
        waiting.map(|(_, member)| member).collect()
    }

    fn awaits_confirmation(&self, key: &MemberKey, member: MemberId) -> bool {
        self.carvings.indivisible.contains(key) && !self.forfeited().contains(member)
    }

    /// The members that may be given up with others' last records.
    pub fn forfeited(&self) -> &Members {
        &self.carvings.forfeited
    }

    pub(super) fn note_indivisible(&mut self, keys: &[MemberKey]) {
        self.carvings.indivisible.extend(keys);
    }

    /// The keys that files have in the data set, by those for which they are to be carved.
    pub(super) fn listed_keys(&self) -> FxHashMap<MemberKey, MemberKey> {
        let spares = self.references.uncarved_spares().into_iter();
        let of_spares = spares.map(|(listed, (next, _))| (next, listed));
        // Of several with one key, the first original counts.
        let originals = self.carvings.originals.iter().rev();
        let of_originals =
            originals.filter_map(|(listed, original)| Some((original.next.as_ref()?.0, *listed)));
        of_spares.chain(of_originals).collect()
    }

    /// Follows an append of files as they were before a withdrawal marked them.
    pub(super) fn keep_late_originals(&mut self, entry: &Entry) {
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

    /// The originals that have nobody left to erase, and that are kept only until a night reads their files again.
    pub fn resting_originals(&self) -> Members {
        let resting = self.carvings.originals.values().filter(|original| original.next.is_none());
        self.without_kept(&resting.map(|original| original.member).collect())
    }

    /// Keeps the originals of the files that version 6 has marked, if it still has them.
    pub(super) fn keep_old_originals(&mut self, files: &[DataFile]) {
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

    /// The members that were carved. They lack their files' counters.
    pub fn carved(&self) -> &Members {
        &self.carvings.carved
    }

    /// The member from which that of a file with this key is to be carved.
    pub(super) fn original_for(&self, key: &MemberKey) -> Option<MemberId> {
        self.carvings.originals.get(key).map(|original| original.member)
    }

    pub(super) fn originals(&self) -> Members {
        self.carvings.originals.values().map(|original| original.member).collect()
    }

    /// Prepares for such an edit. A key recurs when somebody is readmitted and withdrawn again, and its old member may lack
    /// others who have been readmitted since. The file's later member has them, so that one is carved.
    pub(super) fn forget_earlier_carves(
        &mut self,
        removed: &[(usize, DataFile)],
        added: &[DataFile],
    ) {
        let removed = FxHashMap::from_iter(removed.iter().map(|(_, file)| (&file.name, file)));
        for new in added.iter().filter(|new| !new.labels.withdrawn.is_empty()) {
            let has_gained_marks = |old: &&&DataFile| {
                old.hash == new.hash
                    && old.labels.withdrawn.iter().all(|mark| new.labels.withdrawn.contains(mark))
            };
            let latest =
                removed.get(&new.name).filter(has_gained_marks).and_then(|old| self.member_of(old));
            if let Some((earlier, key)) = self.member_of(new).zip(MemberKey::of(new))
                && latest.is_some_and(|latest| latest > earlier)
            {
                self.files.erase(earlier, &key);
            }
        }
    }

    /// Follows an edit, which may have marked some files anew.
    pub(super) fn keep_originals(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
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
        let is_due = all != withdrawn || all == marks(new);
        let next = MemberKey::with_marks(new, &all).zip(is_due.then_some(all));
        Some(Original { member, withdrawn, next })
    }

    /// Takes in members that were carved for these keys. Returns those that are no longer current.
    pub(super) fn take_carved(&mut self, members: &Members, keys: &[MemberKey]) -> Members {
        self.carvings.carved = self.carvings.carved.union(members);
        let mut carved = FxHashMap::from_iter(keys.iter().copied().zip(members.iter()));
        let pairs =
            self.uncarved().filter_map(|(key, original)| Some((*carved.get(&key)?, original)));
        let pairs = Vec::from_iter(pairs);
        self.references.inherit(&pairs);
        let lossy = pairs.iter().filter(|(_, original)| self.forfeited().contains(*original));
        self.references.unfit =
            self.references.unfit.union(&lossy.map(|(copy, _)| *copy).collect());
        for (key, spare) in self.spares_to_carve() {
            if let Some(copy) = carved.remove(&key) {
                self.units.inherit(copy, spare);
                self.references.replace_spare(spare, copy);
            }
        }
        let mut originals = std::mem::take(&mut self.carvings.originals);
        for original in originals.values_mut() {
            if let Some((key, marks)) = original.next.take_if(|(key, _)| carved.contains_key(key)) {
                self.units.inherit(carved[&key], original.member);
                (original.member, original.withdrawn) = (carved[&key], marks);
            }
        }
        self.carvings.originals = originals;
        let current = members.iter().zip(keys).filter(|(_, key)| carved.contains_key(key));
        let (members, keys): (Vec<_>, Vec<MemberKey>) = current.unzip();
        self.give_members(&Members::from_iter(members), &keys)
    }

    /// Notes that these members are copies of those, in order, and lack whatever those do.
    pub(super) fn note_renamed(&mut self, copies: &Members, originals: &Members) {
        let inherit = |set: &mut Members| {
            let pairs = copies.iter().zip(originals.iter());
            let heirs = pairs.filter(|(_, original)| set.contains(*original));
            *set = set.union(&heirs.map(|(copy, _)| copy).collect());
        };
        self.references.inherit(&Vec::from_iter(copies.iter().zip(originals.iter())));
        inherit(&mut self.blank);
        inherit(&mut self.to_renew);
        inherit(&mut self.carvings.carved);
        for (copy, original) in copies.iter().zip(originals.iter()) {
            self.units.inherit(copy, original);
        }
    }

    pub(super) fn abandon_originals(&mut self, members: &Members) {
        self.carvings.originals.retain(|_, original| !members.contains(original.member));
        self.references.drop_spares(members);
    }

    /// Lets go of the originals whose files have a member, or have left the data set and are not `awaited`.
    pub(super) fn prune_originals(&mut self, awaited: &Awaited) {
        self.prune_spares();
        if !self.carvings.originals.is_empty() {
            let lacking = self.files.lacking_keys();
            self.carvings.originals.retain(|key, original| {
                let is_due = original.next.as_ref().is_some_and(|(next, _)| next == key);
                lacking.contains(key)
                    || is_due && awaited.contains_key(key) && !self.files.has_member_for(key)
            });
        }
        if !self.carvings.indivisible.is_empty() || !self.carvings.forfeited.is_empty() {
            let (keys, members): (BTreeSet<_>, Vec<_>) = self.uncarved().unzip();
            self.carvings.indivisible.retain(|key| keys.contains(key));
            self.carvings.forfeited = self.forfeited().intersection(&Members::from_iter(members));
        }
    }
}

/// The keys of the marked files that a data set no longer has so, each with an unfinished job that does.
pub type Awaited = BTreeMap<MemberKey, JobId>;

impl MetaState {
    /// Those of this data set. A night that is accepted between two withdrawals needs a member that lacks only the first.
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

    /// Follows the end of a job that has read this data set.
    pub(crate) fn prune_originals(&mut self, name: &str) {
        let awaited = self.awaited_carvings(name);
        let stores = self.stores.values_mut().filter(|store| store.dataset == name);
        stores.for_each(|store| store.prune_originals(&awaited));
    }
}
