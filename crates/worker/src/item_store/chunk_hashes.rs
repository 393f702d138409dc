//! The two ends of a transfer that copies the [hashes of a file's chunks](crate::files::chunk_hashes).
//!
//! The receiver keeps them only if they make up the file's hash. Nobody needs them yet, so no failure here is one
//! that the leader holds against a worker.

use crate::files::chunk_hashes::{CHUNK_BYTES, ChunkHash, ChunkHashes, Draft, HashFolder};
use sluice_exchange::{Incoming, Outgoing};
use sluice_mapreduce::Result;
use sluice_protocol::{ContentHash, ContentHasher, Failure};
use std::sync::Arc;

pub struct ChunkHashesOut {
    hashes: Arc<ChunkHashes>,
    /// Where the next chunk begins, and what is left to send of the last one's hash.
    offset: u64,
    unsent: Vec<u8>,
}

impl ChunkHashesOut {
    pub fn open(folder: &HashFolder, hash: ContentHash) -> Result<ChunkHashesOut> {
        let hashes = folder.get(hash).ok_or_else(lost)?;
        Ok(ChunkHashesOut { hashes, offset: 0, unsent: Vec::new() })
    }
}

impl Outgoing for ChunkHashesOut {
    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        while self.unsent.len() < buffer.len() {
            self.unsent.extend(self.hashes.get(self.offset).ok_or_else(lost)?);
            self.offset += CHUNK_BYTES;
        }
        buffer.copy_from_slice(self.unsent.drain(..buffer.len()).as_slice());
        Ok(())
    }
}

pub struct ChunkHashesIn {
    hash: ContentHash,
    file_bytes: u64,
    hasher: ContentHasher,
    draft: Draft,
    /// The start of a hash whose rest has yet to come.
    partial: Vec<u8>,
}

impl ChunkHashesIn {
    pub fn create(folder: &HashFolder, hash: ContentHash, file_bytes: u64) -> ChunkHashesIn {
        let (hasher, partial) = Default::default();
        ChunkHashesIn { hash, file_bytes, hasher, draft: folder.draft(), partial }
    }
}

impl Incoming for ChunkHashesIn {
    fn take(&mut self, bytes: &[u8]) -> Result<()> {
        self.partial.extend(bytes);
        let (whole, rest): (&[ChunkHash], _) = self.partial.as_chunks();
        for chunk in whole {
            self.hasher.add_chunk(chunk, (self.file_bytes - self.hasher.bytes()).min(CHUNK_BYTES));
            self.draft.push(chunk);
        }
        self.partial = rest.to_vec();
        Ok(())
    }

    fn keep(self: Box<Self>) -> Result<()> {
        let ChunkHashesIn { hash, hasher, draft, .. } = *self;
        (hasher.finish() == hash).then(|| draft.finish(hash)).ok_or_else(lost)
    }
}

fn lost() -> Failure {
    Failure::Retryable("the hashes of a file's chunks are missing or damaged".into())
}

#[cfg(test)]
#[test]
fn only_the_hashes_of_the_named_content_are_kept() {
    let top = tempfile::tempdir().unwrap();
    let open = |name| HashFolder::open(&sluice_store::Store::open(&top.path().join(name)).unwrap());
    let (sender, receiver) = (open("sender"), open("receiver"));
    let content = Vec::from_iter((0..300_000u32).map(|at| (at % 251) as u8));
    let (hash, bytes) = (ContentHash::of(&content), content.len() as u64);
    let mut draft = sender.draft();
    let chunks = content.chunks(CHUNK_BYTES as usize).map(ContentHash::of_chunk);
    chunks.for_each(|chunk| draft.push(&chunk));
    draft.finish(hash);
    for is_damaged in [true, false] {
        let mut outgoing = ChunkHashesOut::open(&sender, hash).unwrap();
        let mut incoming = Box::new(ChunkHashesIn::create(&receiver, hash, bytes));
        for piece in vec![0; ContentHash::chunk_hashes_bytes(bytes) as usize].chunks_mut(50) {
            outgoing.fill(piece).unwrap();
            piece[0] ^= u8::from(is_damaged);
            incoming.take(piece).unwrap();
        }
        assert_eq!(incoming.keep().is_err(), is_damaged);
        assert_eq!(receiver.get(hash).is_some_and(|kept| kept.reach(bytes)), !is_damaged);
    }
}
