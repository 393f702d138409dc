//! Content hashes: the identity of a blob or a file.
//!
//! A content hash is a Merkle tree of two levels, built from BLAKE3. Each chunk of the content is
//! hashed, and the root is the hash of those hashes and of the length. A reader who knows the root
//! and has the chunk hashes can therefore verify any range without reading the rest.

use crate::protocol::ContentId;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The content is hashed in chunks of this size. Changing it changes every hash.
pub const HASH_CHUNK_BYTES: usize = 64 << 10;

/// A cryptographic hash. Equal hashes mean equal content.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    /// The hash of content that is all in memory.
    pub fn of(content: &[u8]) -> ContentHash {
        let mut hasher = ContentHasher::default();
        hasher.update(content);
        hasher.finish()
    }

    /// The hash of the first so many `bytes` of a file, or of all that it has. `read_at` may fill less
    /// than its buffer, and returns 0 at the end.
    pub fn of_reads<E>(
        bytes: u64,
        mut read_at: impl FnMut(u64, &mut [u8]) -> Result<usize, E>,
    ) -> Result<ContentHash, E> {
        let room = |done: u64| (bytes - done).min(4 * HASH_CHUNK_BYTES as u64) as usize;
        let (mut hasher, mut buffer) = (ContentHasher::default(), vec![0; room(0)]);
        while hasher.bytes < bytes
            && let read @ 1.. = read_at(hasher.bytes, &mut buffer[..room(hasher.bytes)])?
        {
            hasher.update(&buffer[..read]);
        }
        Ok(hasher.finish())
    }

    /// Encrypts or decrypts `content`, with this as the key. A key must serve only one content.
    pub fn mask(&self, content: &mut [u8]) {
        let (mut stream, mut mask) = (blake3::Hasher::new_keyed(&self.0).finalize_xof(), [0; 4096]);
        for piece in content.chunks_mut(mask.len()) {
            stream.fill(&mut mask);
            piece.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
    }

    /// Enough of it to tell apart the few contents that one file of a job may have.
    pub fn id(&self) -> ContentId {
        ContentId(u64::from_le_bytes(std::array::from_fn(|at| self.0[at])))
    }

    /// The id of the blob that stands in for adopted files with this content.
    pub fn stand_in(&self) -> crate::protocol::BlobId {
        crate::protocol::BlobId(5 << 61 | self.id().0 >> 3)
    }

    /// The hash of one chunk, which is a leaf of the tree.
    pub fn of_chunk(chunk: &[u8]) -> [u8; 32] {
        blake3::hash(chunk).into()
    }

    /// How long the hashes of the chunks of `bytes` of content are together.
    pub fn chunk_hashes_bytes(bytes: u64) -> u64 {
        bytes.div_ceil(HASH_CHUNK_BYTES as u64) * 32
    }

    /// The hash of `bytes` of content whose chunks have these hashes, one after another.
    pub fn from_chunk_hashes(chunk_hashes: &[u8], bytes: u64) -> ContentHash {
        let mut root = blake3::Hasher::new();
        root.update(chunk_hashes);
        finish_root(root, bytes)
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

/// Computes a `ContentHash` from a stream, in constant memory.
#[derive(Clone, Default)]
pub struct ContentHasher {
    pub root: blake3::Hasher,
    pub chunk: blake3::Hasher,
    pub bytes: u64,
}

impl ContentHasher {
    /// Adds the next bytes of the content.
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

    /// Adds the next chunk by its [hash](ContentHash::of_chunk) and its length. All that was added
    /// before must be whole chunks.
    pub fn add_chunk(&mut self, hash: &[u8; 32], bytes: u64) {
        assert_eq!(self.bytes % HASH_CHUNK_BYTES as u64, 0, "a chunk is unfinished");
        self.root.update(hash);
        self.bytes += bytes;
    }

    /// How much has been added.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The hash of all that was added.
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
