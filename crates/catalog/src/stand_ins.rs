//! Which blobs stand in for missing copies of adopted files.
//!
//! A *stand-in* is one blob with all of a file's content, so it has the file's hash. It is no part of any
//! data set, and changes nothing by which a file is known. It serves only files that have the very copy
//! for which it was first made, so whoever reads it could have read that copy. The leader decides when to
//! make and drop one, and learns from the workers who holds it.

use crate::hash_of;
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, ContentHash, DataFile, PlainFile};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandIn {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: ContentHash,
    /// Stands for the worker and the path of one adopted copy.
    origin: ContentHash,
}

impl StandIn {
    /// One for this file, if a worker has hashed that.
    pub fn new(blob: BlobId, file: &DataFile) -> Option<StandIn> {
        let origin = origin_of(file.proved_copies().first()?);
        Some(StandIn { blob, bytes: file.bytes, hash: file.hash?, origin })
    }
}

fn origin_of((worker, copy): &(String, PlainFile)) -> ContentHash {
    hash_of(&(worker, &copy.path))
}

/// By their hashes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandIns(BTreeMap<ContentHash, Vec<StandIn>>);

impl StandIns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &StandIn> {
        self.0.values().flatten()
    }

    pub fn of(&self, file: &DataFile) -> Option<&StandIn> {
        self.0.get(&file.hash?)?.iter().find(|stand_in| {
            file.proved_copies().iter().any(|copy| origin_of(copy) == stand_in.origin)
        })
    }

    /// Of two for one copy, as when data sets share a file, only the first is added.
    pub(crate) fn change(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        self.0.retain(|_, alike| {
            alike.retain(|stand_in| !dropped.contains(&stand_in.blob));
            !alike.is_empty()
        });
        for stand_in in added {
            let alike = self.0.entry(stand_in.hash).or_default();
            if alike.iter().all(|other| other.origin != stand_in.origin) {
                alike.push(*stand_in);
            }
        }
    }
}

#[cfg(test)]
#[test]
fn equal_content_at_another_path_gives_no_access_to_a_stand_in() {
    let file = |path: &str, content: &[u8]| {
        let copy = ("w".into(), PlainFile { path: path.into(), ..PlainFile::default() });
        let location = sluice_protocol::Location::Adopted(vec![copy]);
        DataFile::new("reads".into(), 4, Some(ContentHash::of(content)), location)
    };
    let (hers, mut all) = (file("/ada", b"ACGT"), StandIns::default());
    all.change(&[1, 2].map(|id| StandIn::new(BlobId(id), &hers).unwrap()), &BTreeSet::new());
    assert_eq!((all.iter().count(), all.of(&hers).unwrap().blob), (1, BlobId(1)));
    assert_eq!((all.of(&file("/eve", b"ACGT")), all.of(&file("/ada", b"TGCA"))), (None, None));
}
