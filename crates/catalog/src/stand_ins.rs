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
use sluice_protocol::{BlobId, ContentHash, DataFile, Fact, Memo, PlainFile};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// So many of the stand-ins that were dropped are remembered, and so many of the files that were removed.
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
        content.stand_in()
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
    /// The ids that follow from the contents of which a file was removed, or a stand-in dropped, since the latest
    /// restore. Each has the epoch in which that last happened.
    pub(crate) given_up: BTreeMap<BlobId, u64>,
}

impl StandInBlobs {
    pub fn holders(&self, blob: BlobId) -> &[String] {
        self.holders.get(&blob).map_or(&[], Vec::as_slice)
    }

    /// Whether a blob was once a stand-in in this history.
    pub fn has_had(&self, blob: BlobId) -> bool {
        self.former.contains_key(&blob)
    }

    /// The epoch in which a file or a stand-in with this content last left the catalog, unless a restore has followed.
    pub fn given_up_in(&self, id_by_content: BlobId) -> Option<u64> {
        self.given_up.get(&id_by_content).copied()
    }

    fn give_up(&mut self, contents: impl Iterator<Item = ContentHash>, epoch: u64) {
        remember(&mut self.given_up, contents.map(|hash| (StandIn::id_of(hash), epoch)).collect());
    }

    /// The id that follows from the content of a stand-in which is not in use.
    pub fn id_by_content(&self, blob: BlobId) -> Option<BlobId> {
        if StandIn::IDS.contains(&blob) { Some(blob) } else { self.former.get(&blob).copied() }
    }
}

fn made_again(id: BlobId) -> Fact {
    Fact::StandInAgain(id.0 as u16 & 0xfff)
}

/// Adds entries, at the cost of older ones if there are too many.
fn remember<T>(all: &mut BTreeMap<BlobId, T>, new: BTreeMap<BlobId, T>) {
    let excess = (all.len() + new.len()).saturating_sub(MAX_FORMER);
    all.extract_if(.., |_, _| true).take(excess).for_each(drop);
    all.extend(new);
}

impl MetaState {
    /// Notes the adopted files that have left a data set. A worker may have stand-ins of them that this log never had.
    pub(crate) fn note_removed_adoptions(&mut self, name: &str, files: &[DataFile]) {
        let adopted = || files.iter().filter(|file| file.adopted_copies().next().is_some());
        let names = adopted().map(|file| &file.name);
        let present =
            self.datasets.get(name).map(|entry| entry.files_named(names)).unwrap_or_default();
        let gone = adopted()
            .filter(|file| present.get(&file.name).is_none_or(|new| new.hash != file.hash));
        self.stand_in_blobs.give_up(gone.filter_map(|file| file.hash), self.id_offset);
    }

    pub(crate) fn record_holders_of_stand_ins(&mut self, moves: &[(BlobId, Vec<String>)]) {
        let mut moves = moves.iter().filter(|(blob, _)| StandIn::has_id(*blob)).peekable();
        if moves.peek().is_some() {
            let in_use = BTreeSet::from_iter(self.stand_ins.iter().map(|stand_in| stand_in.blob));
            self.stand_in_blobs
                .holders
                .extend(moves.filter(|(blob, _)| in_use.contains(blob)).cloned());
        }
    }

    /// If a worker's memos show that a lost history has made stand-ins of removed content, those may be its last
    /// copies. Its removals from before then no longer name any, just as after a restore.
    pub(crate) fn spare_stand_ins_made_again(&mut self, held: &[Memo]) {
        let lost =
            BTreeSet::from_iter(self.memos.forgotten(held).into_iter().map(|memo| memo.fact));
        let given_up = &mut self.stand_in_blobs.given_up;
        given_up.retain(|id, epoch| *epoch == self.id_offset || !lost.contains(&made_again(*id)));
    }

    pub(crate) fn change_stand_ins(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        let ids = added.iter().map(|new| StandIn::id_of(new.hash)).filter(|_| !self.replays(6));
        let again = ids.filter(|id| self.stand_in_blobs.given_up_in(*id).is_some());
        self.remember(BTreeSet::from_iter(again.map(made_again)));
        let blobs = &mut self.stand_in_blobs;
        let leaving = || self.stand_ins.iter().filter(|stand_in| dropped.contains(&stand_in.blob));
        leaving().for_each(|stand_in| _ = blobs.holders.remove(&stand_in.blob));
        let former = leaving().map(|stand_in| (stand_in.blob, StandIn::id_of(stand_in.hash)));
        remember(&mut blobs.former, former.collect());
        blobs.give_up(leaving().map(|stand_in| stand_in.hash), self.id_offset);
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

#[cfg(test)]
#[test]
fn a_log_of_version_6_tells_which_stand_ins_were_dropped() {
    let (mut meta, blob, hash) = (MetaState::default(), BlobId(3 << 62), ContentHash::of(b"ACGT"));
    let added = vec![StandIn { blob, bytes: 4, hash, origin: hash }];
    let changes = [(added, BTreeSet::new()), (Vec::new(), [blob].into())];
    meta.replay(6, &changes.map(|(added, dropped)| crate::Change::StandIns { added, dropped }));
    assert_eq!(meta.stand_in_blobs.id_by_content(blob), Some(StandIn::id_of(hash)));
    assert_eq!(meta.stand_in_blobs.given_up_in(StandIn::id_of(hash)), Some(0));
}

#[cfg(test)]
#[test]
fn a_lost_historys_stand_in_voids_the_removal_of_only_its_own_content() {
    let (mut meta, ids) = (MetaState::default(), [BlobId(1), BlobId(2)]);
    meta.stand_in_blobs.given_up = ids.map(|id| (id, 7)).into();
    meta.spare_stand_ins_made_again(&[Memo { id: (7, 1), fact: made_again(ids[0]) }]);
    assert_eq!(ids.map(|id| meta.stand_in_blobs.given_up_in(id)), [None, Some(7)]);
}
