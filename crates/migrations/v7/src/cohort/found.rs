//! Batches that were made in a history which the log has lost.

use super::{Batch, Fate, MemberKey, Store};
use crate::hash_of;
use crate::protocol::{BasePart, BatchLabel, MemberId, Members};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

impl MemberKey {
    pub const FORGOTTEN: MemberKey = MemberKey([0xff; 16]);
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finds {
    pub marks: BTreeMap<MemberId, u64>,
    pub carved: BTreeMap<MemberId, [u8; 16]>,
    pub forgotten: Members,
}

impl Batch {
    pub fn without(&self, members: &Members) -> Arc<Batch> {
        let members = self.members.difference(members);
        let files = self.files().filter(|(member, _)| members.contains(*member));
        let (files, blobs) = (files.map(|(_, key)| *key).collect(), self.blobs.clone());
        Arc::new(Batch { members, files, blobs, bytes: self.bytes })
    }
}

impl Store {
    pub fn forgotten(&self) -> &Members {
        &self.finds.forgotten
    }

    pub fn wanted_carved(&self, label: &BatchLabel) -> BTreeMap<MemberId, MemberKey> {
        let mut wanted = FxHashSet::from_iter(self.to_carve().map(|(key, _)| key));
        let carved = label.carved.iter().map(|(member, key)| (*member, MemberKey(*key)));
        carved.filter(|(member, key)| !self.used.contains(*member) && wanted.remove(key)).collect()
    }

    fn marks(&self, members: &Members) -> BTreeMap<MemberId, u64> {
        let append = |member| self.appends.range(..=member).next_back().map(|(_, blob)| blob.0);
        let keys = self.keys(members).into_iter();
        let mark = |member, key: MemberKey| match self.finds.marks.get(&member) {
            Some(mark) => *mark,
            None if self.carved().contains(member) => mark_of_carved(key),
            None => hash_of(&(key.0, append(member))).id().0,
        };
        keys.map(|(member, key)| (member, mark(member, key))).collect()
    }

    pub fn keys(&self, members: &Members) -> BTreeMap<MemberId, MemberKey> {
        let files = self.batches_of(members).flat_map(|batch| batch.files());
        let files = files.filter(|(member, _)| members.contains(*member));
        files.map(|(member, key)| (member, *key)).collect()
    }

    pub fn recognizes(&self, members: &Members, label: &BatchLabel) -> bool {
        let (own, marks) = (self.marks(members), &label.marks);
        let agrees = |(member, mark)| own.get(&member).is_none_or(|own| own == mark);
        !(own.is_empty() && self.wanted_carved(label).is_empty())
            && members.len() == marks.len()
            && members.iter().zip(marks).all(agrees)
    }

    pub fn take_found(
        &mut self,
        members: &Members,
        label: &BatchLabel,
        blobs: &[BasePart],
    ) -> Vec<(Vec<Range<u64>>, Fate)> {
        let (mut known, mut runs) = (self.keys(members), Vec::new());
        let carved = self.wanted_carved(label);
        carved.keys().for_each(|member| _ = self.find_again(*member));
        known.extend(&carved);
        let (new, finds) = (members.difference(&self.used), &mut self.finds);
        let forgotten = new.difference(&carved.keys().copied().collect());
        let marks = members.iter().zip(label.marks.iter().copied());
        finds.marks.extend(marks.filter(|(member, _)| !known.contains_key(member)));
        finds.carved.extend(label.carved.iter().copied().filter(|it| forgotten.contains(it.0)));
        finds.forgotten = finds.forgotten.union(&forgotten);
        let key = |member| known.get(&member).copied().unwrap_or_else(|| self.find_again(member));
        let files = members.iter().map(key).collect();
        for old in std::mem::take(&mut self.batches) {
            match old.without(members) {
                left if left.members.is_empty() => runs.push(self.give_up(&old)),
                left => self.batches.push(left),
            }
        }
        let mut ids = Vec::from_iter(blobs.iter().map(|part| part.blob.0));
        ids.sort_unstable();
        for run in ids.chunk_by(|id, next| id + 1 == *next) {
            self.traces.begin(&(run[0]..run[0] + run.len() as u64), members, &[]);
        }
        let batch = self.new_batch(members, files, blobs);
        self.add_batch(batch);
        let (carved, keys) =
            (carved.keys().copied().collect(), Vec::from_iter(carved.into_values()));
        self.note_carved(&carved, &keys);
        self.files.append(&carved, &keys);
        self.prune_originals(&Default::default());
        runs
    }
}

fn mark_of_carved(key: MemberKey) -> u64 {
    hash_of(&key.0).id().0
}
