//! Batches that were made in a history which the log has lost.
//!
//! A backup names the batches of its time. Those may have been merged or rewritten since, and then be gone.
//! Their successors have the same members' records, and say so themselves, by a
//! [label](sluice_protocol::BatchLabel). So a restored store can take those in their place.
//!
//! Two histories may give one number to different members. Each member therefore has a *mark*, which stands for
//! her file and for the very append that made her.
//!
//! Such a batch may also have members who were appended in the lost history. They are *forgotten*, and a newer backup
//! needs them. So they stay in the store, under the marks that they had, until an operator purges.
//!
//! A member that was [carved](Store::to_carve) there has taken the place of her original, which is erased. She is
//! taken in by her file's key, once the withdrawal has been made again.
//!
//! A rename or a recount there has given a file a new member, and the old one may be gone with the rest of its batch.
//! The new one is then taken in as its *successor*, by the file's key. The next night judges it like any other.
//!
//! Nothing says with which reference a successor or a carved member was counted. So all further members that the lost
//! history has made of such a file are taken in too, as [spares](Store::spares).

use super::{Batch, MemberKey, Store, StoreChange};
use crate::hash_of;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{BasePart, BatchLabel, BlobId, MemberId, Members};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl MemberKey {
    /// That of a member who was appended in a lost history.
    pub(super) const FORGOTTEN: MemberKey = MemberKey([0xff; 16]);
}

/// What the labels of found batches have said of the members that this log had never had.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Finds {
    /// Imported members have brought theirs too.
    pub marks: BTreeMap<MemberId, u64>,
    carved: BTreeMap<MemberId, [u8; 16]>,
    /// These, and the [spared](Store::keep_spared_members) ones.
    pub forgotten: Members,
    /// The files that have got a lost history's member in place of their own, until the next purge.
    #[serde(with = "since::Field::<9>")]
    pub replaced: BTreeSet<MemberKey>,
    /// This history had made no member from this one on when that last happened.
    #[serde(with = "since::Field::<9>")]
    first_later_member: MemberId,
}

impl Batch {
    /// The same blobs, from which these members are no longer read.
    pub(super) fn without(&self, members: &Members) -> Arc<Batch> {
        let members = self.members.difference(members);
        let files = self.files().filter(|(member, _)| members.contains(*member));
        let (files, blobs) = (files.map(|(_, key)| *key).collect(), self.blobs.clone());
        Arc::new(Batch { members, files, blobs, bytes: self.bytes })
    }
}

impl Store {
    /// The members that it keeps only for a newer backup.
    pub fn forgotten(&self) -> Members {
        let all = self.finds.forgotten.intersection(&self.held);
        let wanted = Members::from_iter(all.iter().filter(|member| !self.is_unwanted(*member)));
        self.without_kept(&wanted).difference(&self.originals())
    }

    /// The label for a batch of these members, whom it holds.
    pub fn label(&self, members: &Members) -> BatchLabel {
        let files = self.keys(members).into_iter().filter(|(_, key)| *key != MemberKey::FORGOTTEN);
        let carved = self.keys(&members.intersection(self.carved()));
        let carved = carved.into_iter().map(|(member, key)| (member, key.0));
        let found = self.finds.carved.iter().filter(|(member, _)| members.contains(**member));
        BatchLabel {
            store: self.id.0,
            marks: self.marks(members).into_values().collect(),
            carved: carved.chain(found.map(|(member, key)| (*member, *key))).collect(),
            files: files.map(|(member, key)| (member, key.0)).collect(),
        }
    }

    /// The label for a batch that is carved for these files.
    pub fn label_to_carve(&self, first: MemberId, files: &[MemberKey]) -> BatchLabel {
        let label = self.label_to_append(first, files);
        BatchLabel { carved: label.files.clone(), ..label }
    }

    /// The label for a batch of new members for these files. Their marks are completed when it is found.
    pub fn label_to_append(&self, first: MemberId, files: &[MemberKey]) -> BatchLabel {
        BatchLabel {
            store: self.id.0,
            marks: files.iter().copied().map(mark_of_file).collect(),
            carved: Vec::new(),
            files: (first..).zip(files.iter().map(|key| key.0)).collect(),
        }
    }

    /// The label for a batch of copies of these members.
    pub fn label_to_rename(
        &self,
        first: MemberId,
        originals: &BTreeMap<MemberId, MemberKey>,
    ) -> BatchLabel {
        let label = self.label_to_append(first, &Vec::from_iter(originals.values().copied()));
        let pairs = label.files.iter().zip(originals.keys());
        let carved = pairs.filter(|(_, original)| self.carved().contains(**original));
        BatchLabel { carved: carved.map(|(copy, _)| *copy).collect(), ..label }
    }

    /// The change that takes in a whole batch that was found, and how many members that brings back. The `missed` ones
    /// cannot be read now, and the `lost` ones are on no worker.
    pub fn finding(
        &self,
        (members, mut label): (Members, BatchLabel),
        blobs: Vec<BasePart>,
        missed: &Members,
        lost: &Members,
    ) -> (StoreChange, usize) {
        if let Some(first) = blobs.first() {
            complete_marks(&members, &mut label, first.blob);
        }
        let predecessors = self.predecessors(&label).into_iter();
        let wanted = predecessors.filter(|(_, (_, predecessor))| lost.contains(*predecessor));
        let successors = Members::from_iter(wanted.map(|(member, _)| member));
        let gain = members.intersection(missed).len()
            + self.wanted_carved(&label).len()
            + successors.len()
            + self.siblings(&label, &self.used).len();
        (StoreChange::Found { members, label, blobs, successors }, gain)
    }

    /// The file of each member of a batch that could be a successor, and the member on which that file rests now.
    fn predecessors(&self, label: &BatchLabel) -> BTreeMap<MemberId, (MemberKey, MemberId)> {
        let carved = self.wanted_carved(label);
        let originals = FxHashMap::from_iter(self.to_carve());
        // A batch may have several members of one file, of which the newest counts.
        let newest = label.files.iter().map(|(member, key)| (MemberKey(*key), *member));
        let newest = FxHashMap::from_iter(newest);
        let taken = FxHashSet::from_iter(carved.values());
        let in_batch = Members::from_iter(label.files.iter().map(|(member, _)| *member));
        let with_predecessor = |(key, member): (MemberKey, MemberId)| {
            let predecessor = self.files.current_member(&key).or(originals.get(&key).copied())?;
            let is_needed = !taken.contains(&key) && !in_batch.contains(predecessor);
            (is_needed && !self.used.contains(member)).then_some((member, (key, predecessor)))
        };
        newest.into_iter().filter_map(with_predecessor).collect()
    }

    /// Whether a lost history may have further members that it wants, though it can read all of its own.
    pub fn seeks_spares(&self) -> bool {
        !self.finds.replaced.is_empty()
    }

    /// The members of a batch, besides the `known` ones, whose files have got another member of a lost history.
    fn siblings(&self, label: &BatchLabel, known: &Members) -> BTreeMap<MemberId, MemberKey> {
        let is_sibling = |(member, key): &(MemberId, MemberKey)| {
            self.finds.replaced.contains(key)
                && *member < self.finds.first_later_member
                && !known.contains(*member)
                && self.files.current_member(key).is_some()
        };
        let all = label.files.iter().map(|(member, key)| (*member, MemberKey(*key)));
        all.filter(is_sibling).collect()
    }

    /// Makes spares of the siblings among the `forgotten` members of the batch that it has just taken in.
    fn take_siblings(&mut self, label: &BatchLabel, forgotten: &Members) {
        let siblings = self.siblings(label, &self.used.difference(forgotten));
        let members = Members::from_iter(siblings.keys().copied());
        let Some(batch) = self.batches.pop_if(|_| !siblings.is_empty()) else { return };
        let files = batch.files().map(|(member, key)| *siblings.get(&member).unwrap_or(key));
        let named = self.new_batch(&batch.members, files.collect(), &batch.blobs);
        self.batches.push(named);
        let carved = self.finds.carved.extract_if(.., |member, _| members.contains(*member));
        let carved = Members::from_iter(carved.map(|(member, _)| member));
        self.carvings.carved = self.carved().union(&carved);
        self.finds.forgotten = self.finds.forgotten.difference(&members);
        let mut uncarved = BTreeMap::from_iter(self.references.uncarved_spares().into_values());
        for (member, key) in siblings {
            let current = self.files.current_member(&key).expect("a sibling's file has one");
            self.units.inherit(member, current);
            match uncarved.remove(&key) {
                Some(spare) => self.references.replace_spare(spare, member),
                None => self.references.add_spare(member, key),
            }
        }
    }

    /// The carved members of a batch for whose files it has yet to carve one.
    pub fn wanted_carved(&self, label: &BatchLabel) -> BTreeMap<MemberId, MemberKey> {
        let mut wanted = FxHashSet::from_iter(self.to_carve().map(|(key, _)| key));
        let carved = label.carved.iter().map(|(member, key)| (*member, MemberKey(*key)));
        carved.filter(|(member, key)| !self.used.contains(*member) && wanted.remove(key)).collect()
    }

    /// The marks of those of these members that it holds.
    pub(super) fn marks(&self, members: &Members) -> BTreeMap<MemberId, u64> {
        let append = |member| self.appends.range(..=member).next_back().map(|(_, blob)| *blob);
        let keys = self.keys(members).into_iter();
        let mark = |member, key: MemberKey| match self.finds.marks.get(&member) {
            Some(mark) => *mark,
            None if self.carved().contains(member) => mark_of_file(key),
            None => mark_of_appended(key, append(member)),
        };
        keys.map(|(member, key)| (member, mark(member, key))).collect()
    }

    /// The files of those of these members that it holds.
    pub fn keys(&self, members: &Members) -> BTreeMap<MemberId, MemberKey> {
        let files = self.batches_of(members).flat_map(|batch| batch.files());
        let files = files.filter(|(member, _)| members.contains(*member));
        files.map(|(member, key)| (member, *key)).collect()
    }

    /// Whether it holds or wants some of these members, and holds none under another mark.
    pub(super) fn recognizes(
        &self,
        members: &Members,
        label: &BatchLabel,
        successors: &Members,
    ) -> bool {
        let (own, marks) = (self.marks(members), &label.marks);
        let agrees = |(member, mark)| own.get(&member).is_none_or(|own| own == mark);
        let possible = Members::from_iter(self.predecessors(label).into_keys());
        let wants_some = !self.wanted_carved(label).is_empty()
            || !successors.is_empty()
            || !self.siblings(label, &self.used).is_empty();
        (!own.is_empty() || wants_some)
            && successors.difference(&possible.intersection(members)).is_empty()
            && members.len() == marks.len()
            && members.iter().zip(marks).all(agrees)
    }

    /// Has these members read from this batch from now on. Returns those that the successors supersede.
    pub(super) fn take_found(
        &mut self,
        members: &Members,
        label: &BatchLabel,
        blobs: &[BasePart],
        successors: &Members,
    ) -> Members {
        let mut heirs = self.predecessors(label);
        heirs.retain(|member, _| successors.contains(*member));
        let mut known = self.keys(members);
        let carved = self.wanted_carved(label);
        known.extend(&carved);
        let (new, finds) = (members.difference(&self.used), &mut self.finds);
        let forgotten = new.difference(&carved.keys().copied().collect()).difference(successors);
        let marks = members.iter().zip(label.marks.iter().copied());
        finds.marks.extend(marks.filter(|(member, _)| !known.contains_key(member)));
        finds.carved.extend(label.carved.iter().copied().filter(|it| forgotten.contains(it.0)));
        finds.forgotten = finds.forgotten.union(&forgotten);
        known.extend(heirs.iter().map(|(member, (key, _))| (*member, *key)));
        let key = |member| known.get(&member).copied().unwrap_or(MemberKey::FORGOTTEN);
        let files = members.iter().map(key).collect();
        for old in self.batches.iter_mut().filter(|old| old.members.intersects(members)) {
            *old = old.without(members);
        }
        self.batches.retain(|old| !old.members.is_empty());
        let batch = self.new_batch(members, files, blobs);
        self.add_batch(batch);
        let (carved, keys) =
            (carved.keys().copied().collect(), Vec::from_iter(carved.into_values()));
        self.take_carved(&carved, &keys);
        let superseded = self.take_successors(&heirs, label);
        let taken = carved.union(successors);
        for (_, key) in label.files.iter().filter(|(member, _)| taken.contains(*member)) {
            self.finds.replaced.insert(MemberKey(*key));
            self.finds.first_later_member = self.next_member;
        }
        self.take_siblings(label, &forgotten);
        self.prune_originals(&Default::default());
        superseded
    }

    /// Their predecessors are lost, so none is worth keeping for another reference.
    fn take_successors(
        &mut self,
        heirs: &BTreeMap<MemberId, (MemberKey, MemberId)>,
        label: &BatchLabel,
    ) -> Members {
        let members = Members::from_iter(heirs.keys().copied());
        let carved = Members::from_iter(label.carved.iter().map(|(member, _)| *member));
        self.carvings.carved = self.carved().union(&carved.intersection(&members));
        let blank = heirs.iter().filter(|(_, (_, predecessor))| self.blank.contains(*predecessor));
        self.blank = self.blank.union(&blank.map(|(member, _)| *member).collect());
        for (member, (_, predecessor)) in heirs {
            self.units.inherit(*member, *predecessor);
        }
        self.files.append(&members, &Vec::from_iter(heirs.values().map(|(key, _)| *key)))
    }
}

/// A step labels its batch before it knows that batch's first blob. A carved member keeps this mark.
fn mark_of_file(key: MemberKey) -> u64 {
    hash_of(&key.0).id().0
}

fn mark_of_appended(key: MemberKey, first_blob: Option<BlobId>) -> u64 {
    hash_of(&(key.0, first_blob.map(|blob| blob.0))).id().0
}

/// Gives the members that a batch has brought into their store the marks by which that history has known them.
fn complete_marks(members: &Members, label: &mut BatchLabel, first_blob: BlobId) {
    let carved = Members::from_iter(label.carved.iter().map(|(member, _)| *member));
    let files = FxHashMap::from_iter(label.files.iter().copied());
    for (member, mark) in members.iter().zip(&mut label.marks) {
        let key = files.get(&member).copied().map(MemberKey).filter(|_| !carved.contains(member));
        if let Some(key) = key.filter(|key| *mark == mark_of_file(*key)) {
            *mark = mark_of_appended(key, Some(first_blob));
        }
    }
}
