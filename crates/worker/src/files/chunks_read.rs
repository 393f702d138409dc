//! What a map has read of a copy that had no hash yet.
//!
//! Those reads usually give the copy its hash. They do not if the worker restarts first, and the hash may then
//! be that of other bytes. So the run that is kept of such a map records its chunks, and once the file has a
//! hash it serves only if they agree with that. It is then as good as a run whose reads were checked.

use crate::files::chunk_hashes::{CHUNK_BYTES, ChunkHash};
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, HASH_CHUNK_BYTES};
use std::ops::Range;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ChunksRead {
    /// The stretches of whole chunks, in the order of their reading.
    stretches: Vec<Range<u64>>,
    /// Stands for the hashes of those chunks, in that order.
    digest: ContentHash,
}

impl ChunksRead {
    pub fn note(&mut self, offset: u64, hash: &ChunkHash) {
        match self.stretches.last_mut() {
            Some(last) if last.end == offset => last.end += CHUNK_BYTES,
            _ => self.stretches.push(offset..offset + CHUNK_BYTES),
        }
        self.digest = ContentHash::of(&[&self.digest.0[..], hash].concat());
    }

    /// Whether each had the hash that this gives for its offset.
    pub fn agree_with(&self, hash_at: impl Fn(u64) -> Option<ChunkHash>) -> bool {
        let mut expected = ChunksRead::default();
        let stretches = self.stretches.iter().cloned();
        let offsets = stretches.flat_map(|stretch| stretch.step_by(HASH_CHUNK_BYTES));
        for (offset, hash) in offsets.map_while(|offset| Some((offset, hash_at(offset)?))) {
            expected.note(offset, &hash);
        }
        expected == *self
    }
}
