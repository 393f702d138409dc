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

use super::{Batch, MemberKey, Store};
use crate::hash_of;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_protocol::{BasePart, BatchLabel, MemberId, Members};
use std::collections::BTreeMap;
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
        let carved = self.keys(&members.intersection(self.carved()));
        let carved = carved.into_iter().map(|(member, key)| (member, key.0));
        let found = self.finds.carved.iter().filter(|(member, _)| members.contains(**member));
        BatchLabel {
            store: self.id.0,
            marks: self.marks(members).into_values().collect(),
            carved: carved.chain(found.map(|(member, key)| (*member, *key))).collect(),
        }
    }

    /// The label for a batch that is carved for these files.
    pub fn label_to_carve(&self, first: MemberId, files: &[MemberKey]) -> BatchLabel {
        let carved = (first..).zip(files.iter().map(|key| key.0)).collect();
        BatchLabel {
            store: self.id.0,
            marks: files.iter().copied().map(mark_of_carved).collect(),
            carved,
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
        let append = |member| self.appends.range(..=member).next_back().map(|(_, blob)| blob.0);
        let keys = self.keys(members).into_iter();
        let mark = |member, key: MemberKey| match self.finds.marks.get(&member) {
            Some(mark) => *mark,
            None if self.carved().contains(member) => mark_of_carved(key),
            None => hash_of(&(key.0, append(member))).id().0,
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
    pub(super) fn recognizes(&self, members: &Members, label: &BatchLabel) -> bool {
        let (own, marks) = (self.marks(members), &label.marks);
        let agrees = |(member, mark)| own.get(&member).is_none_or(|own| own == mark);
        !(own.is_empty() && self.wanted_carved(label).is_empty())
            && members.len() == marks.len()
            && members.iter().zip(marks).all(agrees)
    }

    /// Has these members read from this batch from now on.
    pub(super) fn take_found(&mut self, members: &Members, label: &BatchLabel, blobs: &[BasePart]) {
        let mut known = self.keys(members);
        let carved = self.wanted_carved(label);
        known.extend(&carved);
        let (new, finds) = (members.difference(&self.used), &mut self.finds);
        let forgotten = new.difference(&carved.keys().copied().collect());
        let marks = members.iter().zip(label.marks.iter().copied());
        finds.marks.extend(marks.filter(|(member, _)| !known.contains_key(member)));
        finds.carved.extend(label.carved.iter().copied().filter(|it| forgotten.contains(it.0)));
        finds.forgotten = finds.forgotten.union(&forgotten);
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
        self.prune_originals(&Default::default());
    }
}

/// A carve labels its batch before it knows that batch's first blob.
fn mark_of_carved(key: MemberKey) -> u64 {
    hash_of(&key.0).id().0
}
