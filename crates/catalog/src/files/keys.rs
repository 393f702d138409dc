//! What stands for as much of a data set, or of one of its files, as a job may count.

use crate::{Entry, hash_of};
use sluice_protocol::{ContentHash, DataFile, FileKey, Location, Reread};

const MAX_HASHED_LABELS: usize = 10_000_000;

/// What stands for an upload's content. Workers have verified the hashes of its blocks, but that of the whole
/// file is only its client's claim.
pub fn identity_of_upload(file: &DataFile) -> Option<ContentHash> {
    let Location::Blocks(blocks) = &file.location else { return None };
    let blocks = Vec::from_iter(blocks.iter().map(|block| (block.range.end, block.hash)));
    Some(hash_of(&(file.hash, blocks)))
}

/// The identity of a data set that has gained or lost this file. An edit that undoes another restores it.
pub(crate) fn toggle(identity: ContentHash, file: &DataFile) -> ContentHash {
    let of_file = hash_of(&(&file.name, file.labels.countable(file.identity())));
    ContentHash(std::array::from_fn(|at| identity.0[at] ^ of_file.0[at]))
}

/// The keys by which a job's files are recognized. A file's name counts, since it can give a label.
pub struct FileKeys(pub(crate) Vec<KeyedFile>);

pub(crate) struct KeyedFile {
    /// The key of the content that the job reads.
    pub key: ContentHash,
    /// All that an earlier job may have called that content.
    pub known_as: Vec<ContentHash>,
    /// A short hash of its name, by which it is known once it has been overwritten.
    pub name: u32,
    pub bytes: u64,
    pub reread: Reread,
}

impl FileKeys {
    /// Those of some files. Each comes with the keys under which runs of the content that is read
    /// would be kept, the present one first, so a base tells apart all that kept runs do.
    pub fn of<'a>(
        files: impl IntoIterator<Item = (&'a DataFile, Vec<FileKey>, Reread)>,
    ) -> FileKeys {
        let keyed = |(file, keys, reread): (&DataFile, Vec<FileKey>, Reread)| {
            let known_as = Vec::from_iter(keys.iter().map(|key| hash_of(&(&file.name, key))));
            let name = sluice_protocol::name_hash(&file.name) as u32;
            KeyedFile { key: known_as[0], known_as, name, bytes: file.bytes, reread }
        };
        FileKeys(files.into_iter().map(keyed).collect())
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|file| file.bytes).fold(0, u64::saturating_add)
    }
}

fn keys_of(entry: &Entry, file: &DataFile) -> Vec<FileKey> {
    let uploaded = identity_of_upload(file);
    let key = |identity| {
        FileKey::in_catalog(&entry.owner, file.labels.countable(uploaded.unwrap_or(identity)))
    };
    file.identities().chain(file.unproved_identities()).map(key).collect()
}

impl Entry {
    /// All that the runs of one of its files may be kept under.
    pub(crate) fn kept_keys(&self, file: &DataFile) -> Vec<FileKey> {
        keys_of(self, file)
    }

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
            withdrawn => hash_of(&(identity, withdrawn)),
        }
    }

    /// Its countable identity, then that without its last file, and so on for as long as that is cheap.
    pub(crate) fn identities_of_prefixes(&self) -> impl Iterator<Item = ContentHash> {
        let shorter = self.dataset.files.iter().rev().scan(self.identity, |identity, file| {
            Some(std::mem::replace(identity, toggle(*identity, file)))
        });
        let limit = MAX_HASHED_LABELS / self.persons.withdrawn_names().len().max(1);
        shorter.take(limit).map(|identity| self.with_withdrawals(identity))
    }
}
