//! The blobs on the workers' disks, and what the leader's sweep does with them.

use crate::cluster::{Cluster, label_of};
use crate::files::group_id;
use crate::jobs::Worker;
use sluice_catalog::blobs::{BlobChange, Fate, Issued, Maker, Sighting};
use sluice_catalog::{Change, blocks};
use sluice_model::{Lane, Person, Place, Reads};
use sluice_protocol::{
    BasePart, BatchLabel, BlobId, BlobLabel, ContentHash, LabelRules, Lanes, MemberId, Members,
    OwnerId, Whose, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What stands for a blob's bytes.
#[derive(Clone, Debug)]
pub enum Bytes {
    Upload(Reads),
    /// A part of an ordinary output, or a summary of a version.
    Sums(Reads),
    /// One range of a layer of the index.
    Index(Reads),
    /// One range of a batch.
    Pileups(Pileups),
}

/// What was counted of one file.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub file: String,
    /// Each lane, with the name of its column.
    pub columns: BTreeMap<Lane, Person>,
}

impl Member {
    /// What a map would keep of it under these rules.
    pub fn under(mut self, rules: &LabelRules) -> Member {
        let rule = rules.files.get(&name_hash(&self.file));
        self.columns.retain(|lane, column| {
            let sample = label_of(lane.declared());
            let whose = rule.map(|rule| rule.whose(Some(&group_id(*lane)), sample.as_bytes()));
            whose != Some(Whose::Withheld) && !rules.withholds(&label_of(*column))
        });
        self
    }

    pub fn into_lanes(self) -> impl Iterator<Item = Lane> {
        self.columns.into_keys()
    }

    /// Its lanes, or only those in one column.
    pub fn chosen(&self, only: Option<Person>) -> impl Iterator<Item = Lane> {
        let chosen =
            self.columns.iter().filter(move |(_, column)| only.is_none_or(|only| only == **column));
        chosen.map(|(lane, _)| *lane)
    }
}

#[derive(Clone, Debug)]
pub struct Pileups {
    pub by_member: BTreeMap<MemberId, Member>,
    /// What a merged or carved batch says of itself.
    pub label: Option<BatchLabel>,
}

pub struct Stored {
    pub part: BasePart,
    pub bytes: Bytes,
    pub place: Place,
    pub label: Arc<BlobLabel>,
}

impl Bytes {
    pub fn kind(&self) -> &'static str {
        match self {
            Bytes::Upload(_) => "the upload",
            Bytes::Sums(_) => "the part",
            Bytes::Index(_) => "the index",
            Bytes::Pileups(_) => "the batch",
        }
    }

    pub fn reads(&self) -> Reads {
        match self {
            Bytes::Upload(reads) | Bytes::Sums(reads) | Bytes::Index(reads) => reads.clone(),
            Bytes::Pileups(pileups) => {
                pileups.by_member.values().flat_map(|member| member.chosen(None)).collect()
            }
        }
    }
}

impl Pileups {
    pub fn members(&self) -> Members {
        self.by_member.keys().copied().collect()
    }
}

impl Cluster {
    /// Has the log label so many blobs, and stores them. Their hashes and their owner differ from all others, also
    /// from those of a clone.
    pub fn store(
        &mut self,
        count: u32,
        lanes: Option<Lanes>,
        maker: Maker,
        bytes: Bytes,
    ) -> Vec<BasePart> {
        self.owners += 1;
        let owner = OwnerId(self.owners.into());
        let owner = if matches!(bytes, Bytes::Index(_)) { owner.of_cache() } else { owner };
        let label = Arc::new(BlobLabel { owner, lanes });
        let ids = self.last_id + 1..self.last_id + 1 + u64::from(count);
        self.last_id = ids.end - 1;
        let begin = BlobChange::Begin { ids: ids.clone(), label: label.clone(), maker };
        self.commit(Change::Blobs(begin)).expect("it is never refused");
        let part = |id: u64| {
            let mut hash = ContentHash::default();
            hash.0[..16].copy_from_slice(&[self.owners.to_be_bytes(), id.to_be_bytes()].concat());
            BasePart { blob: BlobId(id), bytes: 1, hash }
        };
        let parts = Vec::from_iter(ids.map(part));
        for &part in &parts {
            self.disks.insert(
                part.hash,
                Stored { part, bytes: bytes.clone(), place: Place::InUse, label: label.clone() },
            );
        }
        parts
    }

    pub fn open(&self, hash: ContentHash) -> Result<&Bytes, String> {
        let stored = self.disks.get(&hash).filter(|stored| stored.place == Place::InUse);
        stored.map(|stored| &stored.bytes).ok_or_else(|| "a blob is gone".into())
    }

    pub fn has_all(&self, parts: &[BasePart]) -> bool {
        parts.iter().all(|part| self.disks.contains_key(&part.hash))
    }

    /// A batch that was taken in from a lost history has members that the store only keeps for a newer backup. Those
    /// count as set aside, and so are left out.
    pub fn remembered_reads(&self, stored: &Stored) -> Reads {
        let mut bytes = stored.bytes.clone();
        if let Bytes::Pileups(pileups) = &mut bytes
            && let Some(store) = self
                .meta
                .stores
                .values()
                .find(|store| store.parts().any(|part| *part == stored.part))
        {
            let is_known = |member| store.lanes_of(&Members::from_iter([member])).is_some();
            let forgotten = store.forgotten();
            pileups.by_member.retain(|member, _| !forgotten.contains(*member) || is_known(*member));
        }
        bytes.reads()
    }

    fn blobs_of_the_catalog(&self) -> BTreeSet<ContentHash> {
        let entries = self.meta.datasets.values();
        let files =
            entries.flat_map(|entry| blocks(entry.kept_files())).map(|(_, block)| block.hash);
        let of_stores = self.meta.stores.values().flat_map(|store| store.parts());
        files.chain(of_stores.map(|part| part.hash)).collect()
    }

    /// Has each blob meet its fate.
    pub fn sweep(&mut self) {
        self.work.retain(|worker, _| !matches!(worker, Worker::Upkeep(store) if !self.meta.stores.contains_key(store)));
        let mut used = self.blobs_of_the_catalog();
        used.extend(self.work.values().flat_map(|work| &work.parts).map(|part| part.hash));
        let mut disks = std::mem::take(&mut self.disks);
        disks.retain(|hash, stored| {
            let was_in_trash = stored.place == Place::Trash;
            stored.place = match used.contains(hash) {
                true => Place::InUse,
                false => match self.fate_of(stored) {
                    Fate::Unlink => {
                        self.marks
                            .extend(was_in_trash.then_some("a blob is unlinked from the trash"));
                        return false;
                    }
                    Fate::SetAside if !was_in_trash => Place::SetAside,
                    Fate::SetAside | Fate::Trash => Place::Trash,
                },
            };
            let is_index = matches!(stored.bytes, Bytes::Index(_));
            assert!(!is_index || stored.place == Place::InUse, "an unused index is kept");
            self.marks.extend(
                (was_in_trash && stored.place == Place::InUse).then_some("a blob leaves the trash"),
            );
            true
        });
        self.disks = disks;
    }

    pub fn fate_of(&self, stored: &Stored) -> Fate {
        let blob = stored.part.blob;
        let issued = if !(self.meta.id_offset..=self.last_id).contains(&blob.0) {
            Issued::BeforeColdStart
        } else if blob.0 <= self.last_inherited_id {
            Issued::ByEarlierLeader
        } else {
            Issued::ByThisLeader
        };
        self.meta.fate(&Sighting {
            blob,
            label: Some(&stored.label),
            issued,
            is_in_trash: stored.place == Place::Trash,
            has_strayed: self.has_strayed,
        })
    }
}
