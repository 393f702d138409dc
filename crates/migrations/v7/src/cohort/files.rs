//! Which member each file of a data set has, and which files lack one.

use crate::protocol::{DataFile, Location, MemberId, Members};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberKey(pub [u8; 16]);

impl MemberKey {
    pub fn of(file: &DataFile) -> Option<MemberKey> {
        let content = file.hash.filter(|_| !matches!(file.location, Location::Shared(_)))?;
        let content = file.labels.countable(content);
        let name = xxh3_128(file.name.as_bytes()).to_le_bytes();
        Some(MemberKey(std::array::from_fn(|at| name[at] ^ content.0[at])))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub members: FxHashMap<MemberKey, MemberId>,
    pub current: Members,
    pub lacking: Vec<(usize, Option<MemberKey>)>,
    pub input_bytes: u64,
}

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

    pub fn has_member_for(&self, key: &MemberKey) -> bool {
        self.members.contains_key(key)
    }

    pub fn lacking_keys(&self) -> FxHashSet<MemberKey> {
        self.lacking.iter().filter_map(|(_, key)| *key).collect()
    }

    pub fn lister(&self) -> impl Fn(&MemberKey) -> bool {
        let lacking = self.lacking_keys();
        move |key| {
            lacking.contains(key)
                || self.members.get(key).is_some_and(|member| self.current.contains(*member))
        }
    }

    pub fn survey(&mut self, files: &[DataFile]) -> Members {
        let before = std::mem::take(&mut self.current);
        (self.lacking, self.input_bytes) = Default::default();
        self.take_in(files, 0);
        before.difference(&self.current)
    }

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

    pub fn retire(&mut self, members: &Members, files: &[DataFile]) -> Members {
        self.members.retain(|_, member| !members.contains(*member));
        self.survey(files)
    }

    pub fn erase(&mut self, member: MemberId, key: &MemberKey) {
        if self.members.get(key) == Some(&member) {
            self.members.remove(key);
        }
    }
}

fn bytes_of<'a>(files: impl IntoIterator<Item = &'a DataFile>) -> u64 {
    files.into_iter().map(|file| file.bytes).fold(0, u64::wrapping_add)
}
