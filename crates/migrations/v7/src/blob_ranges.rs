//! A bounded record of blobs that have left the catalog, for the workers that were down then.

use crate::blocks;
use crate::protocol::{BlobId, DataFile};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

const REMEMBERED: usize = 50_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlobRanges {
    pub ends: BTreeMap<u64, u64>,
    pub order: VecDeque<u64>,
}

impl BlobRanges {
    pub fn note(&mut self, files: &[DataFile]) {
        let mut ids = Vec::from_iter(blocks(files).map(|(_, block)| block.blob.0));
        ids.sort_unstable();
        let runs = ids.chunk_by(|id, next| id + 1 == *next);
        self.note_runs(runs.map(|run| run[0]..run[0] + run.len() as u64));
    }

    pub fn note_runs(&mut self, runs: impl IntoIterator<Item = Range<u64>>) {
        while self.order.len() > REMEMBERED
            && let Some(first) = self.order.pop_front()
        {
            self.ends.remove(&first);
        }
        for run in runs {
            if self.ends.insert(run.start, run.end).is_none() {
                self.order.push_back(run.start);
            }
        }
    }

    pub fn latest(&self) -> impl Iterator<Item = Range<BlobId>> {
        self.order.iter().rev().map(|first| BlobId(*first)..BlobId(self.ends[first]))
    }

    pub fn contains(&self, blob: BlobId) -> bool {
        self.ends.range(..=blob.0).next_back().is_some_and(|(_, end)| blob.0 < *end)
    }
}

impl From<BTreeMap<u64, u64>> for BlobRanges {
    fn from(ends: BTreeMap<u64, u64>) -> BlobRanges {
        BlobRanges { order: ends.keys().copied().collect(), ends }
    }
}
