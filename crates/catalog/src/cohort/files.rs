//! Which member each file of a data set has, and which files lack one.
//!
//! This follows every edit, so that a job learns both at the cost of what has changed, and never goes
//! over the files that are in the store already.

use super::Store;
use crate::MetaState;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, JobId, Location, MemberId, Members};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_128;

/// Stands for a file's name and its verified content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberKey(pub [u8; 16]);

impl MemberKey {
    /// A file has none unless the cluster has hashed it.
    pub fn of(file: &DataFile) -> Option<MemberKey> {
        let content = file.hash.filter(|_| !matches!(file.location, Location::Shared(_)))?;
        let content = file.labels.countable(content);
        let name = xxh3_128(file.name.as_bytes()).to_le_bytes();
        Some(MemberKey(std::array::from_fn(|at| name[at] ^ content.0[at])))
    }

    /// The key that it would have under other marks.
    pub(super) fn with_marks(file: &DataFile, marks: &BTreeSet<u64>) -> Option<MemberKey> {
        let mut marked = file.clone();
        marked.labels.withdrawn = marks.iter().copied().collect();
        MemberKey::of(&marked)
    }
}

/// What a store has of a job's input.
#[derive(Debug, Default, PartialEq)]
pub struct Coverage<'a> {
    /// The members of the files that have one.
    pub members: Members,
    /// The other files.
    pub lacking: Vec<&'a DataFile>,
    /// The number and the size of all files.
    pub files: usize,
    pub input_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Files {
    /// Each file's latest member, until that is retired or erased. The file may have been dropped.
    members: FxHashMap<MemberKey, MemberId>,
    current: Members,
    /// The files without a member, by their ascending places in the data set.
    lacking: Vec<(usize, Option<MemberKey>)>,
    input_bytes: u64,
}

/// Each method that changes something returns the members that are no longer current for it.
impl Files {
    pub fn current(&self) -> &Members {
        &self.current
    }

    pub fn lacking(&self) -> usize {
        self.lacking.len()
    }

    pub fn member_of(&self, file: &DataFile) -> Option<MemberId> {
        self.members.get(&MemberKey::of(file)?).copied()
    }

    pub fn current_member(&self, key: &MemberKey) -> Option<MemberId> {
        self.members.get(key).copied().filter(|member| self.current.contains(*member))
    }

    pub fn has_member_for(&self, key: &MemberKey) -> bool {
        self.members.contains_key(key)
    }

    pub fn lacking_keys(&self) -> FxHashSet<MemberKey> {
        self.lacking.iter().filter_map(|(_, key)| *key).collect()
    }

    pub fn lacking_places(&self) -> impl Iterator<Item = usize> {
        self.lacking.iter().map(|(place, _)| *place)
    }

    /// Goes over all files of the data set.
    pub fn survey(&mut self, files: &[DataFile]) -> Members {
        let before = std::mem::take(&mut self.current);
        (self.lacking, self.input_bytes) = Default::default();
        self.take_in(files, 0);
        before.difference(&self.current)
    }

    /// Follows an edit that took files out of these ascending places, and appended so many.
    pub fn edit(
        &mut self,
        removed: &[(usize, DataFile)],
        added: usize,
        files: &[DataFile],
    ) -> Members {
        self.lacking.retain_mut(|(place, _)| {
            let found = removed.binary_search_by_key(place, |(place, _)| *place);
            found.inspect_err(|earlier| *place -= earlier).is_err()
        });
        let removed = removed.iter().map(|(_, file)| file);
        let left = Members::from_iter(removed.clone().filter_map(|file| self.member_of(file)));
        self.current = self.current.difference(&left);
        self.input_bytes = self.input_bytes.wrapping_sub(bytes_of(removed));
        self.take_in(files, files.len() - added);
        left.difference(&self.current)
    }

    fn take_in(&mut self, files: &[DataFile], from: usize) {
        let mut found = Vec::new();
        for (place, file) in files.iter().enumerate().skip(from) {
            let key = MemberKey::of(file);
            match key.and_then(|key| self.members.get(&key)) {
                Some(member) => found.push(*member),
                None => self.lacking.push((place, key)),
            }
        }
        self.current = self.current.union(&Members::from_iter(found));
        self.input_bytes = self.input_bytes.wrapping_add(bytes_of(&files[from..]));
    }

    /// Gives some files new members. Those of files that were dropped meanwhile are returned too.
    pub fn append(&mut self, new: &Members, keys: &[MemberKey]) -> Members {
        let mut unseen = FxHashSet::from_iter(keys);
        self.lacking.retain(|(_, key)| key.is_none_or(|key| !unseen.remove(&key)));
        let (mut joined, mut superseded) = (Vec::new(), Vec::new());
        for (member, key) in new.iter().zip(keys) {
            let earlier =
                self.members.insert(*key, member).filter(|old| self.current.contains(*old));
            joined.extend((earlier.is_some() || !unseen.contains(key)).then_some(member));
            superseded.extend(earlier);
        }
        let (joined, superseded) = (Members::from_iter(joined), Members::from_iter(superseded));
        self.current = self.current.difference(&superseded).union(&joined);
        new.difference(&joined).union(&superseded)
    }

    /// Has the files of these members lack one again.
    pub fn retire(&mut self, members: &Members, files: &[DataFile]) -> Members {
        self.members.retain(|_, member| !members.contains(*member));
        self.survey(files)
    }

    /// Forgets a member that is not current.
    pub fn erase(&mut self, member: MemberId, key: &MemberKey) {
        if self.members.get(key) == Some(&member) {
            self.members.remove(key);
        }
    }
}

fn bytes_of<'a>(files: impl IntoIterator<Item = &'a DataFile>) -> u64 {
    files.into_iter().map(|file| file.bytes).fold(0, u64::wrapping_add)
}

impl MetaState {
    /// What a store has of its data set, as that was when this unfinished job was accepted, or else as
    /// it is.
    pub fn coverage(&self, store: &Store, job: Option<JobId>) -> Coverage<'_> {
        let Some(entry) = self.datasets.get(&store.dataset).filter(|_| store.is_attached) else {
            return Coverage::default();
        };
        let (dropped, added) = entry.edited_since(job);
        let staying = &entry.dataset.files[..entry.dataset.files.len() - added.len()];
        let later = Members::from_iter(added.iter().filter_map(|file| store.member_of(file)));
        let earlier = Members::from_iter(dropped.iter().filter_map(|file| store.member_of(file)));
        let lacking = store.files.lacking.iter().map_while(|(place, _)| staying.get(*place));
        let lacked = dropped.iter().copied().filter(|file| store.member_of(file).is_none());
        let input_bytes = store.files.input_bytes.wrapping_sub(bytes_of(added));
        Coverage {
            members: store.current().difference(&later).union(&earlier),
            lacking: lacked.chain(lacking).collect(),
            files: staying.len() + dropped.len(),
            input_bytes: input_bytes.wrapping_add(bytes_of(dropped)),
        }
    }

    /// Those of the same files that have these members. This goes over them all.
    pub fn files_of_members(
        &self,
        store: &Store,
        job: Option<JobId>,
        members: &Members,
    ) -> Vec<&DataFile> {
        let entry = self.datasets.get(&store.dataset).filter(|_| store.is_attached);
        let mut files = entry.map(|entry| entry.files_for(job)).unwrap_or_default();
        files.retain(|file| store.member_of(file).is_some_and(|member| members.contains(member)));
        files
    }
}
