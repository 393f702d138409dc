//! Which blobs stand in for missing copies of adopted files.
//!
//! A *stand-in* is one blob with all of a file's content, so it has the file's hash. It is no part of any
//! data set, and changes nothing by which a file is known. It serves only files that have the very copy
//! for which it was first made, so whoever reads it could have read that copy. The leader decides when to
//! make and drop one, and logs who holds it.
//!
//! Its id follows from its content. So a catalog that has forgotten it, as one from an older backup has,
//! still knows which file it is of.
//!
//! An older catalog may have that content in another data set, and would delete the stand-in with it. So the workers
//! [remember](Fact::StandInsServe) who relies on such a one, and the data sets of a lost history then *claim* it.

use crate::{Entry, MetaState, hash_of};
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
    /// The present uses of which the workers have been told.
    noted: Uses,
    /// Those in histories that were lost.
    claims: Uses,
}

/// For each data set's [id](Entry::id), the ids by content of some stand-ins that serve it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Uses(BTreeMap<String, BTreeSet<BlobId>>);

impl Uses {
    fn add(&mut self, dataset: &str, blobs: &[BlobId]) {
        self.0.entry(dataset.into()).or_default().extend(blobs);
    }

    /// Ends those of one data set, or else of all.
    fn end(&mut self, dataset: Option<&str>, contents: &BTreeSet<BlobId>) {
        self.0.retain(|user, blobs| {
            if dataset.is_none_or(|dataset| dataset == user) {
                contents.iter().for_each(|content| _ = blobs.remove(content));
            }
            !blobs.is_empty()
        });
    }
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

    fn give_up(&mut self, dataset: Option<&str>, contents: &BTreeSet<BlobId>, epoch: u64) {
        self.noted.end(dataset, contents);
        remember(&mut self.given_up, contents.iter().map(|content| (*content, epoch)).collect());
    }

    /// Whether a data set of a lost history relied on a stand-in with this content.
    pub fn is_claimed(&self, id_by_content: BlobId) -> bool {
        self.claims.0.values().any(|blobs| blobs.contains(&id_by_content))
    }

    pub fn claimed(&self) -> impl Iterator<Item = BlobId> {
        self.claims.0.values().flatten().copied()
    }

    pub(crate) fn end_claims(&mut self, contents: &BTreeSet<BlobId>) {
        self.claims.end(None, contents);
    }

    /// The id that follows from the content of a stand-in which is not in use.
    pub fn id_by_content(&self, blob: BlobId) -> Option<BlobId> {
        if StandIn::IDS.contains(&blob) { Some(blob) } else { self.former.get(&blob).copied() }
    }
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
        let gone = BTreeSet::from_iter(gone.filter_map(|file| file.hash).map(StandIn::id_of));
        let dataset = self.datasets.get(name).map(Entry::id).unwrap_or_default();
        self.stand_in_blobs.claims.end(Some(&dataset), &gone);
        self.stand_in_blobs.give_up(Some(&dataset), &gone, self.id_offset);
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

    /// Of the data sets that have these contents, the ids of those whose uses the workers have yet to be told.
    pub fn unnoted_users_of_stand_ins(
        &self,
        users: &BTreeMap<ContentHash, BTreeSet<&String>>,
    ) -> BTreeMap<String, Vec<BlobId>> {
        let (blobs, mut by_name) = (&self.stand_in_blobs, BTreeMap::<_, Vec<_>>::new());
        for (hash, names) in users {
            let content = StandIn::id_of(*hash);
            if names.len() > 1 || blobs.given_up_in(content).is_some() {
                names.iter().for_each(|name| by_name.entry(*name).or_default().push(content));
            }
        }
        let unnoted = by_name.into_iter().filter_map(|(name, mut contents)| {
            let dataset = self.datasets.get(name)?.id();
            let noted = blobs.noted.0.get(&dataset);
            contents.retain(|content| noted.is_none_or(|noted| !noted.contains(content)));
            (!contents.is_empty()).then_some((dataset, contents))
        });
        unnoted.collect()
    }

    pub(crate) fn note_use_of_stand_ins(&mut self, dataset: &str, blobs: &[BlobId]) {
        self.stand_in_blobs.noted.add(dataset, blobs);
        self.remember([Fact::StandInsServe { dataset: dataset.into(), blobs: blobs.into() }]);
    }

    pub(crate) fn end_uses_by(&mut self, removed: &Entry) {
        let dataset = removed.id();
        self.stand_in_blobs.claims.0.remove(&dataset);
        if self.stand_in_blobs.noted.0.remove(&dataset).is_some() {
            self.remember([Fact::StandInsServe { dataset, blobs: Vec::new() }]);
        }
    }

    /// Takes in the claims of a lost history, but for those that it has ended by a removal or a withdrawal.
    pub(crate) fn recall_claims(&mut self, held: &[Memo]) {
        let claims = &mut self.stand_in_blobs.claims;
        for memo in self.memos.forgotten(held) {
            match memo.fact {
                Fact::StandInsServe { dataset, blobs } if blobs.is_empty() => {
                    _ = claims.0.remove(&dataset)
                }
                Fact::StandInsServe { dataset, blobs } => claims.add(&dataset, &blobs),
                Fact::Consent { dataset, files: Some(files), .. } => {
                    let hers =
                        files.into_iter().filter(|file| file.is_dropped).map(|file| file.content);
                    claims.end(Some(&dataset), &hers.map(StandIn::id_of).collect());
                }
                _ => {}
            }
        }
    }

    pub(crate) fn change_stand_ins(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
        let blobs = &mut self.stand_in_blobs;
        let leaving = || self.stand_ins.iter().filter(|stand_in| dropped.contains(&stand_in.blob));
        leaving().for_each(|stand_in| _ = blobs.holders.remove(&stand_in.blob));
        let former = leaving().map(|stand_in| (stand_in.blob, StandIn::id_of(stand_in.hash)));
        remember(&mut blobs.former, former.collect());
        let contents = leaving().map(|stand_in| StandIn::id_of(stand_in.hash)).collect();
        blobs.give_up(None, &contents, self.id_offset);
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
fn a_lost_history_claims_only_the_stand_ins_that_it_has_not_withdrawn() {
    let [hers, his, other] = [b"a", b"b", b"c"].map(|content| ContentHash::of(content));
    let (dataset, blobs) = (String::from("newer"), [hers, his].map(StandIn::id_of).into());
    let file = sluice_protocol::WithheldFile {
        content: hers,
        parts: Default::default(),
        has_all_else: None,
        is_dropped: true,
        is_nobody_elses: false,
    };
    let facts = [
        Fact::StandInsServe { dataset: dataset.clone(), blobs },
        Fact::Consent { owner: "ada".into(), dataset, label: 0, files: Some(vec![file]) },
    ];
    let mut meta = MetaState::default();
    meta.recall_claims(&Vec::from_iter(
        (1..).zip(facts).map(|(nth, fact)| Memo { id: (7, nth), fact }),
    ));
    let is_claimed = |hash| meta.stand_in_blobs.is_claimed(StandIn::id_of(hash));
    assert_eq!([hers, his, other].map(is_claimed), [false, true, false]);
    let fact = Fact::StandInsServe { dataset: "newer".into(), blobs: Vec::new() };
    meta.recall_claims(&[Memo { id: (7, 3), fact }]);
    assert_eq!(meta.stand_in_blobs.claimed().count(), 0);
}
