//! Which blobs stand in for missing copies of adopted files.
//!
//! A *stand-in* is one blob with all of a file's content, so it has the file's hash. It is no part of any
//! data set, and changes nothing by which a file is known. It serves only files that have the very copy
//! for which it was first made, so whoever reads it could have read that copy. The leader decides when to
//! make and drop one, and logs who holds it.
//!
//! Its id follows from its content. So a catalog that has forgotten it, as one from an older backup has,
//! still knows which file it is of.

use crate::{MetaState, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, ContentHash, DataFile, PlainFile};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// So many of the stand-ins that were dropped are remembered.
const MAX_FORMER: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandIn {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: ContentHash,
    /// Stands for the worker and the path of one adopted copy.
    origin: ContentHash,
}

impl StandIn {
    /// The ids that follow from contents. Version 6 gave its stand-ins higher ones.
    pub const IDS: Range<BlobId> = BlobId(5 << 61)..BlobId(6 << 61);

    /// Whether a blob of the catalog is a stand-in.
    pub fn has_id(blob: BlobId) -> bool {
        blob >= StandIn::IDS.start
    }

    pub fn id_of(content: ContentHash) -> BlobId {
        BlobId(StandIn::IDS.start.0 | content.id().0 >> 3)
    }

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

    /// Those of equal files at different paths may share a blob.
    pub fn iter(&self) -> impl Iterator<Item = &StandIn> {
        self.0.values().flatten()
    }

    /// One for each blob with this content. Only version 6 made several.
    pub fn with_hash(&self, hash: ContentHash) -> &[StandIn] {
        match self.0.get(&hash).map_or(&[][..], Vec::as_slice) {
            all @ [first, ..] if StandIn::IDS.contains(&first.blob) => &all[..1],
            all => all,
        }
    }

    pub fn of(&self, file: &DataFile) -> Option<&StandIn> {
        let alike = self.0.get(&file.hash?)?;
        let mut origins = file.proved_copies().iter().map(origin_of);
        origins.find_map(|origin| alike.iter().find(|stand_in| stand_in.origin == origin))
    }

    /// One that could be added for a file. It has the blob of any other with that content.
    pub fn new_for(&self, file: &DataFile) -> Option<StandIn> {
        let equal = self.with_hash(file.hash?).first().map(|stand_in| stand_in.blob);
        StandIn::new(equal.unwrap_or(StandIn::id_of(file.hash?)), file)
    }

    /// Of two for one copy, as when data sets share a file, only the first is added.
    fn change(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        self.0.retain(|_, alike| {
            alike.retain(|stand_in| !dropped.contains(&stand_in.blob));
            !alike.is_empty()
        });
        let mut contents = BTreeMap::from_iter(self.iter().map(|own| (own.blob, own.hash)));
        for stand_in in added {
            // An id has only a part of the hash.
            if *contents.entry(stand_in.blob).or_insert(stand_in.hash) != stand_in.hash {
                continue;
            }
            let alike = self.0.entry(stand_in.hash).or_default();
            if alike.iter().all(|other| other.origin != stand_in.origin) {
                alike.push(*stand_in);
            }
        }
    }
}

/// Where the stand-ins lie, and which there were.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandInBlobs {
    holders: BTreeMap<BlobId, Vec<String>>,
    /// Those that were dropped, each with the id that follows from its content.
    former: BTreeMap<BlobId, BlobId>,
}

impl StandInBlobs {
    pub fn holders(&self, blob: BlobId) -> &[String] {
        self.holders.get(&blob).map_or(&[], Vec::as_slice)
    }

    /// Whether a blob was once a stand-in in this history.
    pub fn has_had(&self, blob: BlobId) -> bool {
        self.former.contains_key(&blob)
    }

    /// The id that follows from the content of a stand-in which is not in use.
    pub fn id_by_content(&self, blob: BlobId) -> Option<BlobId> {
        if StandIn::IDS.contains(&blob) { Some(blob) } else { self.former.get(&blob).copied() }
    }
}

impl MetaState {
    pub(crate) fn record_holders_of_stand_ins(&mut self, moves: &[(BlobId, Vec<String>)]) {
        let mut moves = moves.iter().filter(|(blob, _)| StandIn::has_id(*blob)).peekable();
        if moves.peek().is_some() {
            let in_use = BTreeSet::from_iter(self.stand_ins.iter().map(|stand_in| stand_in.blob));
            self.stand_in_blobs
                .holders
                .extend(moves.filter(|(blob, _)| in_use.contains(blob)).cloned());
        }
    }

    pub(crate) fn change_stand_ins(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        if !self.replays(6) {
            let StandInBlobs { holders, former } = &mut self.stand_in_blobs;
            for stand_in in
                self.stand_ins.iter().filter(|stand_in| dropped.contains(&stand_in.blob))
            {
                holders.remove(&stand_in.blob);
                former.insert(stand_in.blob, StandIn::id_of(stand_in.hash));
            }
            let excess = former.len().saturating_sub(MAX_FORMER);
            former.extract_if(.., |blob, _| !dropped.contains(blob)).take(excess).for_each(drop);
        }
        self.stand_ins.change(added, dropped);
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
