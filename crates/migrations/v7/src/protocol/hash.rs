//! Content hashes: the identity of a blob or a file.

use crate::protocol::ContentId;
use serde::{Deserialize, Serialize};
use std::fmt;

pub const HASH_CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    pub fn of(content: &[u8]) -> ContentHash {
        let mut hasher = ContentHasher::default();
        hasher.update(content);
        hasher.finish()
    }

    pub fn id(&self) -> ContentId {
        ContentId(u64::from_le_bytes(std::array::from_fn(|at| self.0[at])))
    }

    pub fn stand_in(&self) -> crate::protocol::BlobId {
        crate::protocol::BlobId(5 << 61 | self.id().0 >> 3)
    }
}

fn finish_root(mut root: blake3::Hasher, bytes: u64) -> ContentHash {
    ContentHash(root.update(&bytes.to_le_bytes()).finalize().into())
}

impl fmt::Display for ContentHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Default)]
pub struct ContentHasher {
    pub root: blake3::Hasher,
    pub chunk: blake3::Hasher,
    pub bytes: u64,
}

impl ContentHasher {
    pub fn update(&mut self, mut content: &[u8]) {
        while !content.is_empty() {
            let room = HASH_CHUNK_BYTES - self.chunk.count() as usize;
            let (now, later) = content.split_at(room.min(content.len()));
            self.chunk.update(now);
            self.bytes += now.len() as u64;
            if now.len() == room {
                self.close_chunk();
            }
            content = later;
        }
    }

    pub fn finish(mut self) -> ContentHash {
        if self.chunk.count() > 0 {
            self.close_chunk();
        }
        finish_root(self.root, self.bytes)
    }

    fn close_chunk(&mut self) {
        self.root.update(self.chunk.finalize().as_bytes());
        self.chunk.reset();
    }
}
