//! Which blobs stand in for missing copies of adopted files.

use crate::protocol::{BlobId, ContentHash, DataFile, Fact, Memo, PlainFile};
use crate::{Entry, MetaState, hash_of};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MAX_FORMER: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandIn {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: ContentHash,
    pub origin: ContentHash,
}

impl StandIn {
    pub const IDS: Range<BlobId> = BlobId(5 << 61)..BlobId(6 << 61);

    pub fn has_id(blob: BlobId) -> bool {
        blob >= StandIn::IDS.start
    }

    pub fn id_of(content: ContentHash) -> BlobId {
        content.stand_in()
    }
}

fn origin_of((worker, copy): &(String, PlainFile)) -> ContentHash {
    hash_of(&(worker, &copy.path))
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandIns(pub BTreeMap<ContentHash, Vec<StandIn>>);

impl StandIns {
    pub fn iter(&self) -> impl Iterator<Item = &StandIn> {
        self.0.values().flatten()
    }

    pub fn of(&self, file: &DataFile) -> Option<&StandIn> {
        let alike = self.0.get(&file.hash?)?;
        let mut origins = file.proved_copies().iter().map(origin_of);
        origins.find_map(|origin| alike.iter().find(|stand_in| stand_in.origin == origin))
    }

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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandInBlobs {
    pub holders: BTreeMap<BlobId, Vec<String>>,
    pub former: BTreeMap<BlobId, BlobId>,
    pub given_up: BTreeMap<BlobId, u64>,
    pub noted: Uses,
    pub claims: Uses,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uses(pub BTreeMap<String, BTreeSet<BlobId>>);

impl Uses {
    fn add(&mut self, dataset: &str, blobs: &[BlobId]) {
        self.0.entry(dataset.into()).or_default().extend(blobs);
    }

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
    fn give_up(&mut self, dataset: Option<&str>, contents: &BTreeSet<BlobId>, epoch: u64) {
        self.noted.end(dataset, contents);
        remember(&mut self.given_up, contents.iter().map(|content| (*content, epoch)).collect());
    }

    pub fn end_claims(&mut self, contents: &BTreeSet<BlobId>) {
        self.claims.end(None, contents);
    }
}

fn remember<T>(all: &mut BTreeMap<BlobId, T>, new: BTreeMap<BlobId, T>) {
    let excess = (all.len() + new.len()).saturating_sub(MAX_FORMER);
    all.extract_if(.., |_, _| true).take(excess).for_each(drop);
    all.extend(new);
}

impl MetaState {
    pub fn note_removed_adoptions(&mut self, name: &str, files: &[DataFile]) {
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

    pub fn record_holders_of_stand_ins(&mut self, moves: &[(BlobId, Vec<String>)]) {
        let mut moves = moves.iter().filter(|(blob, _)| StandIn::has_id(*blob)).peekable();
        if moves.peek().is_some() {
            let in_use = BTreeSet::from_iter(self.stand_ins.iter().map(|stand_in| stand_in.blob));
            self.stand_in_blobs
                .holders
                .extend(moves.filter(|(blob, _)| in_use.contains(blob)).cloned());
        }
    }

    pub fn note_use_of_stand_ins(&mut self, dataset: &str, blobs: &[BlobId]) {
        self.stand_in_blobs.noted.add(dataset, blobs);
        self.remember([Fact::StandInsServe { dataset: dataset.into(), blobs: blobs.into() }]);
    }

    pub fn end_uses_by(&mut self, removed: &Entry) {
        let dataset = removed.id();
        self.stand_in_blobs.claims.0.remove(&dataset);
        if self.stand_in_blobs.noted.0.remove(&dataset).is_some() {
            self.remember([Fact::StandInsServe { dataset, blobs: Vec::new() }]);
        }
    }

    pub fn recall_claims(&mut self, held: &[Memo]) {
        let claims = &mut self.stand_in_blobs.claims;
        for memo in self.memos.forgotten(held) {
            match memo.fact {
                Fact::StandInsServe { dataset, blobs } if blobs.is_empty() => {
                    _ = claims.0.remove(&dataset)
                }
                Fact::StandInsServe { dataset, blobs } => claims.add(&dataset, &blobs),
                Fact::Consent { dataset, files: Some(files), .. } => {
                    let hers = files
                        .into_iter()
                        .filter(|file| file.is_dropped)
                        .flat_map(|file| file.contents);
                    claims.end(Some(&dataset), &hers.map(StandIn::id_of).collect());
                }
                _ => {}
            }
        }
    }

    pub fn change_stand_ins(&mut self, added: &[StandIn], dropped: &BTreeSet<BlobId>) {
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
