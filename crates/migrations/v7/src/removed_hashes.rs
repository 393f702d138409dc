//! The contents of the blobs that users have lately removed.

use crate::blocks;
use crate::protocol::{BlobId, ContentHash, DataFile};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

const REMEMBERED: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedHashes {
    pub hashes: BTreeMap<BlobId, ContentHash>,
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
}
