//! The contents of the blobs that users have lately removed.
//!
//! The clone of a running scheduler gives out the same ids as its original. So an order to delete a blob names its hash
//! too, under whichever leader, and a worker keeps a blob that has only the id.

use crate::blocks;
use crate::protocol::{BlobId, ContentHash, DataFile};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// So many take about a megabyte. Earlier removals go by their ids alone.
const REMEMBERED: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedHashes {
    pub hashes: BTreeMap<BlobId, ContentHash>,
    /// Those keys, the earliest first.
    pub order: VecDeque<BlobId>,
}

impl RemovedHashes {
    pub fn note(&mut self, files: &[DataFile]) {
        for (_, block) in blocks(files) {
            if self.hashes.insert(block.blob, block.hash).is_none() {
                self.order.push_back(block.blob);
            }
            if self.order.len() > REMEMBERED
                && let Some(first) = self.order.pop_front()
            {
                self.hashes.remove(&first);
            }
        }
    }

    pub fn get(&self, blob: BlobId) -> Option<ContentHash> {
        self.hashes.get(&blob).copied()
    }
}
