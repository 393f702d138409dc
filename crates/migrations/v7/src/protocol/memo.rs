//! What workers remember for the schedulers, whose log may be restored or rolled back: the rights that
//! were taken away, the labels that were withdrawn, the sheets, the nights that were committed or delivered, and who is on the
//! roster and in which rack. To forget any of those would be unsafe.

use crate::protocol::{
    ContentHash, JobId, Principal, Resource, RevokedHolder, Role, Serial, encoded_size,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const REMEMBERED_BYTES: u64 = 1 << 20;

const REMEMBERED_LABEL_BYTES: u64 = 16 << 20;

const REMEMBERED_USE_BYTES: u64 = 1 << 20;

pub const MAX_REVOKED: usize = 100_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    pub id: (u64, u64),
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    Withdrawn(Right),
    OnRoster(String),
    InRack {
        worker: String,
        place: Option<(String, String)>,
    },
    Consent {
        owner: String,
        dataset: String,
        label: u64,
        files: Option<Vec<TracedFile>>,
        former: Vec<(u64, ContentHash)>,
    },
    Delivery {
        user: String,
        dataset: String,
        job: JobId,
    },
    Sheet {
        user: String,
        dataset: String,
        job: JobId,
        sheet: u64,
    },
    StandInsServe {
        dataset: String,
        blobs: Vec<crate::protocol::BlobId>,
    },
    PathsRead,
    Version,
    InService(String, bool),
    Dismissed(String, Role),
    Retired(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TracedFile {
    pub name: u64,
    pub contents: Vec<ContentHash>,
    pub is_dropped: bool,
    pub members: Vec<[u8; 16]>,
    pub aliases: BTreeSet<ContentHash>,
    #[serde(with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub sheet_lines: crate::protocol::SheetLines,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    Credential(Serial, Role),
    Holder(RevokedHolder),
    Share { owner: Option<String>, resource: Resource, principal: Principal },
    SomeSharesOf(Option<String>),
}

impl Memo {
    pub fn trim(all: &mut Vec<Memo>) {
        if encoded_size(all) <= REMEMBERED_BYTES {
            return;
        }
        // Of any other fact, the latest mention is enough.
        let mut others = BTreeSet::new();
        all.reverse();
        all.retain(|memo| memo.sharer().is_some() || others.insert(memo.fact.clone()));
        let mut use_bytes = 0;
        all.retain(|memo| {
            let is_use = matches!(memo.fact, Fact::StandInsServe { .. });
            use_bytes += if is_use { encoded_size(memo) } else { 0 };
            !is_use || use_bytes <= REMEMBERED_USE_BYTES
        });
        all.reverse();
        Memo::trim_consents(all);
        loop {
            let mut bytes = BTreeMap::<_, u64>::new();
            for memo in all.iter() {
                if let Some(owner) = memo.sharer() {
                    *bytes.entry(owner).or_default() += encoded_size(memo);
                }
            }
            let is_full = bytes.values().sum::<u64>() > REMEMBERED_BYTES;
            let most = bytes.into_iter().max_by_key(|(_, bytes)| *bytes).filter(|_| is_full);
            let Some((owner, bytes)) = most else { return };
            let owner = owner.clone();
            Memo::sum_up(all, &owner, bytes / 2);
        }
    }

    fn trim_consents(all: &mut Vec<Memo>) {
        let (mut labels, mut gone, mut total) = (BTreeSet::new(), BTreeSet::new(), 0);
        let mut by_owner = BTreeMap::<_, (u64, Vec<_>)>::new();
        for memo in all.iter().rev() {
            let (owner, dataset, label) = match &memo.fact {
                Fact::Consent { owner, dataset, label, .. } => (owner, dataset, Some(label)),
                Fact::Delivery { user, dataset, .. } | Fact::Sheet { user, dataset, .. } => {
                    (user, dataset, None)
                }
                _ => continue,
            };
            if labels.insert((memo.id.0, owner, dataset, label)) {
                let ((bytes, hers), size) =
                    (by_owner.entry(owner).or_default(), encoded_size(memo));
                (*bytes, total) = (*bytes + size, total + size);
                hers.push((memo.id, size));
            } else {
                gone.insert(memo.id);
            }
        }
        while total > REMEMBERED_LABEL_BYTES
            && let Some((bytes, hers)) = by_owner.values_mut().max_by_key(|(bytes, _)| *bytes)
            && let Some((oldest, size)) = hers.pop()
        {
            (*bytes, total) = (*bytes - size, total - size);
            gone.insert(oldest);
        }
        all.retain(|memo| !gone.contains(&memo.id));
    }

    fn sharer(&self) -> Option<&Option<String>> {
        match &self.fact {
            Fact::Withdrawn(Right::Share { owner, .. } | Right::SomeSharesOf(owner)) => Some(owner),
            _ => None,
        }
    }

    fn sum_up(all: &mut Vec<Memo>, owner: &Option<String>, bytes: u64) {
        let (mut older, mut size) = (BTreeSet::new(), 0);
        for memo in all.iter().filter(|memo| memo.sharer() == Some(owner)) {
            // One that is left must stand for another, or else the list would not shrink.
            if size <= bytes || older.len() < 2 {
                older.insert(memo.id);
                size += encoded_size(memo);
            }
        }
        let mut last = BTreeMap::from_iter(older.iter().copied());
        if last.len() == older.len() {
            last.clear();
        }
        all.retain_mut(|memo| {
            let is_last = last.get(&memo.id.0) == Some(&memo.id.1);
            if is_last {
                memo.fact = Fact::Withdrawn(Right::SomeSharesOf(owner.clone()));
            }
            is_last || !older.contains(&memo.id)
        });
    }
}
