//! What stands for as much of a data set, or of one of its files, as a job may count.

use crate::Entry;
use crate::bases::FileKeys;
use sluice_protocol::{ContentHash, DataFile, FileKey, Location};

const MAX_HASHED_LABELS: usize = 10_000_000;

/// What stands for an upload's content. Workers have verified the hashes of its blocks, but that of the whole
/// file is only its client's claim.
pub fn identity_of_upload(file: &DataFile) -> Option<ContentHash> {
    let Location::Blocks(blocks) = &file.location else { return None };
    let blocks = Vec::from_iter(blocks.iter().map(|block| (block.range.end, block.hash)));
    Some(crate::hash_of(&(file.hash, blocks)))
}

fn keys_of(entry: &Entry, file: &DataFile) -> Vec<FileKey> {
    let uploaded = identity_of_upload(file);
    let key = |identity| {
        FileKey::in_catalog(&entry.owner, file.labels.countable(uploaded.unwrap_or(identity)))
    };
    file.identities().chain(file.unproved_identities()).map(key).collect()
}

impl Entry {
    /// The keys by which ordinary outputs know some of its files.
    pub fn file_keys(&self, files: &[&DataFile]) -> FileKeys {
        FileKeys::of(files.iter().map(|&file| (file, keys_of(self, file), Default::default())))
    }

    /// Stands for what a job over it would count. A file that was added after a withdrawal has no mark of that.
    pub fn countable_identity(&self) -> ContentHash {
        self.with_withdrawals(self.identity)
    }

    fn with_withdrawals(&self, identity: ContentHash) -> ContentHash {
        match Vec::from_iter(self.persons.withdrawn_names()) {
            withdrawn if withdrawn.is_empty() => identity,
            withdrawn => crate::hash_of(&(identity, withdrawn)),
        }
    }

    /// Its countable identity, then that without its last file, and so on for as long as that is cheap.
    pub(crate) fn identities_of_prefixes(&self) -> impl Iterator<Item = ContentHash> {
        let shorter = self.dataset.files.iter().rev().scan(self.identity, |identity, file| {
            Some(std::mem::replace(identity, crate::edits::toggle(*identity, file)))
        });
        let limit = MAX_HASHED_LABELS / self.persons.withdrawn_names().len().max(1);
        shorter.take(limit).map(|identity| self.with_withdrawals(identity))
    }
}
