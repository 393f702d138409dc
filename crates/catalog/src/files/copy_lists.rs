//! The digests of a data set's [lists of copies](sluice_protocol::ListedCopy), and their latest changes.
//!
//! They follow every edit, so a worker's list is brought up to date at the cost of what has changed.

use crate::Entry;
use sluice_protocol::{DataFile, ListDigest, ListUpdate, ListedCopy};
use std::collections::{BTreeMap, VecDeque};

/// A worker that has missed more changes to its list than these, and than half of its entries, is sent all of it.
const MIN_CHANGES_KEPT: usize = 64;
const MAX_CHANGES_KEPT: usize = 4096;

/// Names one of a data set's lists.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct ListName {
    pub worker: String,
    /// Whether it has the files on shared storage that this worker has hashed, and not its own copies.
    pub is_shared: bool,
}

impl ListName {
    /// What workers call this list of a data set.
    pub fn number(&self, dataset: &str) -> u64 {
        crate::hash_of(&(dataset, self)).id().0
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct CopyLists(BTreeMap<ListName, List>);

#[derive(Clone, Debug, Default)]
struct List {
    digest: ListDigest,
    entries: usize,
    /// The oldest first.
    changes: VecDeque<ListChange>,
}

#[derive(Clone, Debug)]
struct ListChange {
    key: ListDigest,
    /// For an addition, the [key of its file's name](super::file_index::name_key).
    added: Option<u64>,
}

fn entries_of(file: &DataFile) -> impl Iterator<Item = (ListName, ListedCopy)> {
    let is_shared = file.on_shared_storage;
    file.distinct_copies().map(move |copy| {
        (ListName { worker: copy.0.clone(), is_shared }, ListedCopy::new(file, copy))
    })
}

impl CopyLists {
    pub fn of(files: &[DataFile]) -> CopyLists {
        let mut lists = CopyLists::default();
        files.iter().for_each(|file| lists.add(file));
        lists
    }

    pub fn add(&mut self, file: &DataFile) {
        for (name, entry) in entries_of(file) {
            let list = self.0.entry(name).or_default();
            list.entries += 1;
            let added = Some(super::file_index::name_key(&file.name));
            list.note(ListChange { key: entry.key(), added });
        }
    }

    pub fn remove(&mut self, file: &DataFile) {
        for (name, entry) in entries_of(file) {
            let list = self.0.get_mut(&name).expect("the file was added");
            list.entries -= 1;
            list.note(ListChange { key: entry.key(), added: None });
            if list.entries == 0 {
                assert_eq!(list.digest, ListDigest::default());
                self.0.remove(&name);
            }
        }
    }
}

impl List {
    fn note(&mut self, change: ListChange) {
        self.digest.toggle(change.key);
        self.changes.push_back(change);
        let kept = (self.entries / 2).clamp(MIN_CHANGES_KEPT, MAX_CHANGES_KEPT);
        self.changes.drain(..self.changes.len().saturating_sub(kept));
    }

    /// The changes since it had this digest, if they are known.
    fn changes_since(&self, earlier: ListDigest) -> Option<impl Iterator<Item = &ListChange>> {
        let mut digest = self.digest;
        let mut first = self.changes.len();
        while digest != earlier {
            first = first.checked_sub(1)?;
            digest.toggle(self.changes[first].key);
        }
        Some(self.changes.range(first..))
    }
}

impl Entry {
    fn lists(&self) -> &BTreeMap<ListName, List> {
        &self.index.copy_lists(&self.dataset.files).0
    }

    /// The lists that have entries.
    pub fn list_names(&self) -> impl Iterator<Item = &ListName> {
        self.lists().keys()
    }

    pub fn list_len(&self, name: &ListName) -> usize {
        self.lists().get(name).map_or(0, |list| list.entries)
    }

    pub fn list_digest(&self, name: &ListName) -> ListDigest {
        self.lists().get(name).map(|list| list.digest).unwrap_or_default()
    }

    /// What turns a list with the `held` digest into the present one.
    pub fn list_update(&self, name: &ListName, held: ListDigest) -> ListUpdate {
        let in_list =
            |file| entries_of(file).filter(|(list, _)| list == name).map(|(_, entry)| entry);
        let Some(changes) = self.lists().get(name).and_then(|list| list.changes_since(held)) else {
            let groups = self.totals().holders().filter(|group| {
                group.is_shared == name.is_shared && group.workers.contains(&name.worker)
            });
            let files = self.files_by_holders_or_content(groups, std::iter::empty());
            return ListUpdate {
                clears: true,
                removed: Vec::new(),
                added: files.flat_map(in_list).collect(),
            };
        };
        let mut update = ListUpdate::default();
        for change in changes {
            let Some(name_key) = change.added else {
                update.removed.push(change.key);
                continue;
            };
            // One that has been removed since is not found.
            let files = self.places().of_name_key(name_key).map(|place| &self.dataset.files[place]);
            update.added.extend(files.flat_map(in_list).filter(|entry| entry.key() == change.key));
        }
        update
    }
}
