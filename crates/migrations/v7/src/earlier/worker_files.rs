//! What workers of versions 3 to 5 kept in files of their own.

use super::Migrate;
use super::data::{PlainFile, set_inode};
use crate::kept::Contents;
use crate::protocol::encoding::since;
use crate::protocol::{self, ContentId, RecordBoundaries};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The end of a kept run.
#[derive(Serialize, Deserialize)]
pub struct Trailer {
    pub contents: Contents,
    pub boundaries: RecordBoundaries,
    pub watermark: Option<Vec<u8>>,
    pub took: Duration,
    pub reading: Duration,
    pub accumulators: Accumulators,
    pub stamp: Option<(PlainFile, u64)>,
}

impl Migrate for Trailer {
    type Live = crate::kept::Trailer;

    fn migrate(self) -> Self::Live {
        let Trailer { contents, boundaries, watermark, took, reading, accumulators, stamp } = self;
        let accumulators = accumulators.migrate();
        let stamp = stamp.map(|(file, inode)| {
            let mut file = file.migrate();
            set_inode(&mut file, inode);
            file
        });
        let chunks_read = None;
        Self::Live {
            contents,
            boundaries,
            watermark,
            took,
            reading,
            accumulators,
            stamp,
            chunks_read,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Accumulators {
    pub counters: BTreeMap<String, u64>,
    pub labels: BTreeSet<String>,
    #[serde(with = "since::Field::<4>")]
    pub premises: BTreeSet<u64>,
    #[serde(with = "since::Field::<5>")]
    pub has_foreign_counters: bool,
    #[serde(with = "since::Field::<5>")]
    pub witness: Option<Witness>,
    #[serde(with = "since::Field::<5>")]
    pub marks: BTreeSet<u64>,
}

impl Migrate for Accumulators {
    type Live = protocol::Accumulators;

    fn migrate(self) -> Self::Live {
        Self::Live {
            counters: self.counters,
            labels: self.labels,
            premises: self.premises,
            has_foreign_counters: self.has_foreign_counters,
            marks: self.marks,
            reads: protocol::FileReads::default(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub view: u64,
    pub hash: Option<ContentId>,
    pub stamp: (u64, i64),
}
