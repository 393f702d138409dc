//! Reading every blob now and then, so that a damaged copy is found while the other is still good.

use crate::checked::CHUNK_BYTES;
use crate::{Blob, Store};
use sluice_protocol::{BlobId, Failure};

/// One pass over a store, made in steps so that its owner sets the pace. It holds nothing open
/// between steps.
pub struct Scrub {
    store: Store,
    /// The blob and offset to go on from, until the pass is over.
    next: Option<(BlobId, u64)>,
    last: BlobId,
}

impl Scrub {
    /// Starts a pass.
    pub fn new(store: &Store) -> Scrub {
        Scrub::starting_at(store, BlobId(0))
    }

    /// Starts a pass that leaves out the blobs before this one.
    pub fn starting_at(store: &Store, first: BlobId) -> Scrub {
        Scrub { store: store.clone(), next: Some((first, 0)), last: BlobId(u64::MAX) }
    }

    /// Starts a pass over this blob alone, if the store still has it.
    pub fn of_one(store: &Store, id: BlobId) -> Scrub {
        Scrub { last: id, ..Scrub::starting_at(store, id) }
    }

    /// Whether every blob has been read.
    pub fn is_done(&self) -> bool {
        self.next.is_none()
    }

    /// Verifies about `budget_bytes` more, and returns the blobs that have failed.
    pub fn step(&mut self, mut budget_bytes: u64) -> Vec<BlobId> {
        let mut lost = Vec::new();
        while let Some((from, offset)) = self.next.take_if(|_| budget_bytes > 0) {
            let Some(id) = self.store.first_from(from).filter(|id| *id <= self.last) else { break };
            let following = id.0.checked_add(1).map(|next| (BlobId(next), 0));
            // Opening costs a seek, so a store of tiny blobs must use up the budget too.
            budget_bytes = budget_bytes.saturating_sub(CHUNK_BYTES as u64);
            self.next =
                match self.verify(id, if id == from { offset } else { 0 }, &mut budget_bytes) {
                    Ok(Some(offset)) => Some((id, offset)),
                    Ok(None) => following,
                    Err(Failure::LostBlob(_)) => {
                        lost.push(id);
                        following
                    }
                    Err(failure) => {
                        tracing::warn!(%failure, "cannot check a blob");
                        following
                    }
                };
        }
        lost
    }

    /// Returns where it stopped, if the budget ended before the blob did.
    fn verify(
        &self,
        id: BlobId,
        mut offset: u64,
        budget_bytes: &mut u64,
    ) -> Result<Option<u64>, Failure> {
        let volume = self.store.holders(id).next().ok_or(Failure::LostBlob(id))?;
        let mut blob = Blob::open_without_catalog(volume, id)?;
        let mut buffer = vec![0; 4 * CHUNK_BYTES];
        while offset < blob.bytes() {
            let bytes = (blob.bytes() - offset).min(buffer.len() as u64);
            blob.read_exact_at(offset, &mut buffer[..bytes as usize])?;
            offset += bytes;
            *budget_bytes = budget_bytes.saturating_sub(bytes);
            if *budget_bytes == 0 {
                break;
            }
        }
        Ok((offset < blob.bytes()).then_some(offset))
    }
}
