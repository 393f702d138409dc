//! What workers of versions 3 to 5 kept in files of their own.

use super::Migrate;
use super::data::{PlainFile, set_inode};
use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{self as protocol, ContentId, RecordBoundaries};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The end of a kept run. `Contents` is the engine's description of the records.
#[derive(Serialize, Deserialize)]
pub struct Trailer<Contents> {
    contents: Contents,
    boundaries: RecordBoundaries,
    watermark: Option<Vec<u8>>,
    took: Duration,
    reading: Duration,
    accumulators: Accumulators,
    stamp: Option<(PlainFile, u64)>,
}

/// What the end of an old kept run says, in today's types.
pub struct KeptTrailer<Contents> {
    pub contents: Contents,
    pub boundaries: RecordBoundaries,
    pub watermark: Option<Vec<u8>>,
    pub took: Duration,
    pub reading: Duration,
    pub accumulators: protocol::Accumulators,
    /// The file as the worker found it.
    pub stamp: Option<protocol::PlainFile>,
}

impl<Contents> Migrate for Trailer<Contents> {
    type Live = KeptTrailer<Contents>;

    fn migrate(self) -> Self::Live {
        let Trailer { contents, boundaries, watermark, took, reading, accumulators, stamp } = self;
        let accumulators = accumulators.migrate();
        let stamp = stamp.map(|(file, inode)| {
            let mut file = file.migrate();
            set_inode(&mut file, inode);
            file
        });
        KeptTrailer { contents, boundaries, watermark, took, reading, accumulators, stamp }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Accumulators {
    counters: BTreeMap<String, u64>,
    labels: BTreeSet<String>,
    #[serde(with = "since::Field::<4>")]
    premises: BTreeSet<u64>,
    #[serde(with = "since::Field::<5>")]
    has_foreign_counters: bool,
    #[serde(with = "since::Field::<5>")]
    witness: Option<Witness>,
    #[serde(with = "since::Field::<5>")]
    marks: BTreeSet<u64>,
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
    view: u64,
    hash: Option<ContentId>,
    stamp: (u64, i64),
}
