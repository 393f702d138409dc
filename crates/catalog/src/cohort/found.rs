//! Batches that were made in a history which the log has lost.
//!
//! A backup names the batches of its time. Those may have been merged or rewritten since, and then be gone.
//! Their successors have the same members' records, and say so themselves, by a
//! [label](sluice_protocol::BatchLabel). So a restored store can take those in their place.
//!
//! Two histories may give one number to different members. Each member therefore has a *mark*, which stands for
//! her file and for the very append that made her.

use super::{Batch, Fate, MemberKey, Store};
use crate::hash_of;
use sluice_protocol::{BasePart, MemberId, Members};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

impl MemberKey {
    /// That of a member who was appended in a lost history.
    pub(super) const FORGOTTEN: MemberKey = MemberKey([0xff; 16]);
}

impl Store {
    /// The marks of those of these members that it holds.
    pub fn marks(&self, members: &Members) -> BTreeMap<MemberId, u64> {
        let append = |member| self.appends.range(..=member).next_back().map(|(_, blob)| blob.0);
        let keys = self.keys(members).into_iter();
        keys.map(|(member, key)| (member, hash_of(&(key.0, append(member))).id().0)).collect()
    }

    pub(super) fn keys(&self, members: &Members) -> BTreeMap<MemberId, MemberKey> {
        let files = self.batches_of(members).flat_map(|batch| batch.files());
        let files = files.filter(|(member, _)| members.contains(*member));
        files.map(|(member, key)| (member, *key)).collect()
    }

    /// Whether it holds some of these members, and none under another mark.
    pub(super) fn recognizes(&self, members: &Members, marks: &[u64]) -> bool {
        let own = self.marks(members);
        let agrees = |(member, mark)| own.get(&member).is_none_or(|own| own == mark);
        !own.is_empty() && members.len() == marks.len() && members.iter().zip(marks).all(agrees)
    }

    /// Has these members read from this batch from now on. Returns the runs of the batches that are left without any.
    pub(super) fn take_found(
        &mut self,
        members: &Members,
        blobs: &[BasePart],
    ) -> Vec<(Vec<Range<u64>>, Fate)> {
        let (known, mut runs) = (self.keys(members), Vec::new());
        let key = |member| known.get(&member).copied().unwrap_or_else(|| self.find_again(member));
        let files = members.iter().map(key).collect();
        for old in std::mem::take(&mut self.batches) {
            let left = old.members.difference(members);
            if left.is_empty() {
                runs.push(self.give_up(&old));
                continue;
            }
            let files = old.files().filter(|(member, _)| left.contains(*member));
            let (files, blobs) = (files.map(|(_, key)| *key).collect(), old.blobs.clone());
            self.batches.push(Arc::new(Batch { members: left, files, blobs, bytes: old.bytes }));
        }
        let mut ids = Vec::from_iter(blobs.iter().map(|part| part.blob.0));
        ids.sort_unstable();
        for run in ids.chunk_by(|id, next| id + 1 == *next) {
            self.traces.begin(&(run[0]..run[0] + run.len() as u64), members, &[]);
        }
        let batch = self.new_batch(members, files, blobs);
        self.add_batch(batch);
        runs
    }
}
