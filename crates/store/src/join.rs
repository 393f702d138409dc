//! Joining damaged copies of a blob, chunk by chunk. All calls block on the disk.
//!
//! One worker sends the [`Remains`] of its copy, and another takes each chunk from whichever copy has
//! it under a good hash. The result counts only if all of it has the catalog's hash. Otherwise the
//! receiver's own content is tried as it is, and failing that the result is kept beside the damaged copy,
//! for a third to complete. No damaged copy is ever written to.

use crate::checked::{CHUNK_BYTES, HASH_BYTES, trailer};
use crate::{Draft, Store, Volume};
use sluice_protocol::{BlobId, ContentHash, Failure};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

/// What is left of a copy. It goes by the catalog's length, since its own may be damaged.
pub struct Remains {
    file: File,
    bytes: u64,
}

impl Remains {
    /// Opens this store's copy of a blob of so many `bytes`, in whatever state it is.
    pub fn open(store: &Store, id: BlobId, bytes: u64) -> Result<Remains, Failure> {
        let gone = || Failure::Retryable(format!("nothing is left of blob {id}"));
        // It would hang too, and hold up the sound blobs in its transfer.
        if store.is_being_read(id) {
            return Err(Failure::Retryable(format!("a read of blob {id} has yet to end")));
        }
        Remains::all(store, id, bytes).into_iter().next().ok_or_else(gone)
    }

    fn all(store: &Store, id: BlobId, bytes: u64) -> Vec<Remains> {
        let volumes = store.with_remains_of(id).into_iter();
        let paths = volumes.flat_map(|on| [on.joined_path(id), on.damaged_path(id), on.path(id)]);
        paths.flat_map(File::open).map(|file| Remains { file, bytes }).collect()
    }

    /// Reads the form in which it is sent: the hashes of the chunks, and then the content. Whatever
    /// cannot be read is zeros.
    pub fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) {
        let hashes = ContentHash::chunk_hashes_bytes(self.bytes);
        while !buffer.is_empty() {
            // A bad sector must not take another chunk with it.
            let (at, most) = match offset.checked_sub(hashes) {
                Some(at) => (at, CHUNK_BYTES as u64 - at % CHUNK_BYTES as u64),
                None => (self.bytes + offset, (hashes - offset).min(HASH_BYTES as u64)),
            };
            let (now, later) = buffer.split_at_mut(buffer.len().min(most as usize));
            if self.file.read_exact_at(now, at).is_err() {
                now.fill(0);
            }
            (offset, buffer) = (offset + now.len() as u64, later);
        }
    }

    fn read(&self, offset: u64, bytes: usize) -> Vec<u8> {
        let mut read = vec![0; bytes];
        self.read_at(offset, &mut read);
        read
    }

    /// The chunks of the content, with their offsets.
    fn chunks(&self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let hashes = ContentHash::chunk_hashes_bytes(self.bytes);
        let length = |at: u64| (self.bytes - at).min(CHUNK_BYTES as u64) as usize;
        (0..self.bytes).step_by(CHUNK_BYTES).map(move |at| (at, self.read(hashes + at, length(at))))
    }

    /// Whether the content has this hash, whatever has become of the hashes of its chunks.
    fn has_content(&self, hash: ContentHash) -> bool {
        let hashes = Vec::from_iter(self.chunks().flat_map(|it| ContentHash::of_chunk(&it.1)));
        ContentHash::from_chunk_hashes(&hashes, self.bytes) == hash
    }
}

/// Takes another store's [`Remains`] of a blob, and joins them with this one's.
pub struct Joiner {
    volume: Volume,
    id: BlobId,
    bytes: u64,
    hash: ContentHash,
    draft: Draft,
    own: Vec<Remains>,
    /// What has arrived of the sender's hashes, or after those of its next chunk.
    arrived: Vec<u8>,
    /// What each copy says that the hashes of the chunks are, once the sender's have arrived.
    claims: Vec<Vec<u8>>,
    /// The hashes of the chunks that were taken, and those that they should have had.
    found: Vec<u8>,
    wanted: Vec<u8>,
}

impl Joiner {
    /// Starts to make the blob `id`, of which the catalog has this length and this hash.
    pub fn create(
        store: &Store,
        id: BlobId,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Joiner, Failure> {
        let (draft, own) = (Draft::create(store, id)?, Remains::all(store, id, bytes));
        let (arrived, claims, found, wanted) = Default::default();
        Ok(Joiner {
            volume: draft.volume().clone(),
            id,
            bytes,
            hash,
            draft,
            own,
            arrived,
            claims,
            found,
            wanted,
        })
    }

    /// Takes the sender's next bytes.
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<(), Failure> {
        while !bytes.is_empty() {
            let done = (self.found.len() / HASH_BYTES * CHUNK_BYTES) as u64;
            let due = match self.claims.is_empty() {
                true => ContentHash::chunk_hashes_bytes(self.bytes) as usize,
                false => self.bytes.saturating_sub(done).min(CHUNK_BYTES as u64) as usize,
            };
            if due == 0 {
                return Err(Failure::Retryable(format!("blob {} is too long", self.id)));
            }
            let (now, later) = bytes.split_at(bytes.len().min(due - self.arrived.len()));
            self.arrived.extend_from_slice(now);
            bytes = later;
            if self.arrived.len() == due {
                let whole = std::mem::take(&mut self.arrived);
                if self.claims.is_empty() {
                    self.take_hashes(whole)
                } else {
                    self.take_chunk(done, whole)?
                }
            }
        }
        Ok(())
    }

    fn take_hashes(&mut self, sent: Vec<u8>) {
        self.claims = self.own.iter().map(|it| it.read(0, sent.len())).collect();
        self.claims.push(sent);
        // If some copy has all of the true hashes, no other is believed.
        let is_true = |it: &Vec<u8>| ContentHash::from_chunk_hashes(it, self.bytes) == self.hash;
        if self.claims.iter().any(is_true) {
            self.claims.retain(is_true);
        }
    }

    fn take_chunk(&mut self, offset: u64, sent: Vec<u8>) -> Result<(), Failure> {
        let (at, bytes) = (ContentHash::chunk_hashes_bytes(self.bytes) + offset, sent.len());
        let claims = self.claims.iter().map(|it| &it[self.found.len()..][..HASH_BYTES]);
        let is_blank = |bytes: &[u8]| bytes.iter().all(|it| *it == 0);
        let claim = claims.clone().find(|it| !is_blank(it)).unwrap_or(&[0; HASH_BYTES]);
        // If none matches, it may be the hashes that are damaged.
        let mut best = None;
        for chunk in [sent].into_iter().chain(self.own.iter().map(|it| it.read(at, bytes))) {
            let hash = ContentHash::of_chunk(&chunk);
            if claims.clone().any(|it| it == hash) {
                best = Some((chunk, hash, hash.to_vec()));
                break;
            } else if best.as_ref().is_none_or(|(chunk, ..): &(Vec<u8>, _, _)| is_blank(chunk)) {
                best = Some((chunk, hash, claim.to_vec()));
            }
        }
        let (chunk, found, wanted) = best.expect("the sender's is among them");
        self.found.extend(found);
        self.wanted.extend(wanted);
        self.write(&chunk)
    }

    fn write(&self, bytes: &[u8]) -> Result<(), Failure> {
        self.draft.file().write_all(bytes).map_err(|error| self.volume.failing(error))
    }

    fn is_whole(&self) -> bool {
        ContentHash::from_chunk_hashes(&self.found, self.bytes) == self.hash
    }

    /// Overwrites what was taken with a copy of this store's, if one has all of the content. Under a
    /// damaged hash nothing but the whole tells a sound chunk from noise.
    fn take_own_content(&mut self) -> Result<(), Failure> {
        let Some(own) = self.own.iter().find(|it| it.has_content(self.hash)) else { return Ok(()) };
        for ((at, chunk), found) in own.chunks().zip(self.found.chunks_mut(HASH_BYTES)) {
            found.copy_from_slice(&ContentHash::of_chunk(&chunk));
            self.draft
                .file()
                .write_all_at(&chunk, at)
                .map_err(|error| self.volume.failing(error))?;
        }
        Ok(())
    }

    /// Makes the blob durable and visible, if it is whole.
    pub fn commit(mut self) -> Result<(), Failure> {
        if !self.is_whole() {
            self.take_own_content()?;
        }
        let (volume, id) = (&self.volume, self.id);
        if !self.is_whole() {
            self.write(&self.wanted)?;
            self.draft.keep_as_joined();
            return Err(Failure::Retryable(format!(
                "the copies of blob {id} do not make it whole"
            )));
        }
        self.write(&self.found)?;
        self.write(&trailer(id.0, self.bytes, self.hash))?;
        self.draft.commit()?;
        tracing::info!(blob = %id, "joined the damaged copies of a blob");
        volume.announce(id);
        Ok(())
    }
}
