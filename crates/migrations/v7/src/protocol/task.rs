//! The three tasks of a worker (map, flush, reduce) and what it reports of them.

use crate::protocol::{BlobId, ContentHash, FileReads, Partition};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBoundaries {
    pub first: u64,
    pub next: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordTotals {
    pub records: u64,
    pub checksum: u64,
}

impl AddAssign for RecordTotals {
    #[inline]
    fn add_assign(&mut self, other: RecordTotals) {
        self.records = self.records.wrapping_add(other.records);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl std::iter::Sum for RecordTotals {
    fn sum<I: Iterator<Item = RecordTotals>>(all: I) -> RecordTotals {
        let mut sum = RecordTotals::default();
        all.for_each(|totals| sum += totals);
        sum
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accumulators {
    pub counters: BTreeMap<String, u64>,
    pub labels: BTreeSet<String>,
    #[serde(default)]
    pub premises: BTreeSet<u64>,
    #[serde(default)]
    pub has_foreign_counters: bool,
    #[serde(default)]
    pub marks: BTreeSet<u64>,
    pub reads: FileReads,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labelling {
    pub labels: BTreeSet<String>,
    pub premises: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionBounds(pub Vec<Vec<u8>>);

impl PartitionBounds {
    pub fn partitions(&self) -> u32 {
        self.0.len() as u32 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub partition: Partition,
    pub bytes: u64,
    pub totals: RecordTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub partition: Partition,
    pub blob: BlobId,
    pub bytes: u64,
    pub compressed_bytes: Option<u64>,
    pub hash: ContentHash,
    pub totals: RecordTotals,
    pub digest: u64,
}
