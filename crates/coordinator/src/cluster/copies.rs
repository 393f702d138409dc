//! How a blob's copies are counted, and how many it needs.
//!
//! Only copies on workers that are up and not draining count, and they count as the
//! [topology](sluice_slots::Spread) says: once for each machine, and only once in all if they share
//! one of several racks. A blob is *confirmable* when it has the copies that an upload or a commit
//! waits for, and *complete* when it also has its [third](super::third_copies).

use super::Cluster;
use sluice_protocol::{BlobId, Copies};
use sluice_slots::{NodeId, Spread};

impl Cluster {
    /// Where these workers are.
    pub fn spread(&self, workers: impl IntoIterator<Item = NodeId>) -> Spread<'_> {
        self.topology().spread(workers.into_iter().map(|id| self.workers[id].port))
    }

    /// Where those of them are whose copies count.
    pub fn spread_of_staying(&self, holders: &[NodeId]) -> Spread<'_> {
        self.spread(holders.iter().copied().filter(|id| self.workers[*id].is_staying()))
    }

    pub fn has_copies(&self, blob: BlobId, copies: u8) -> bool {
        self.spread_of_staying(self.replicas.holders(blob)).copies() >= copies.into()
    }

    fn copies_of(&self, blob: BlobId) -> Copies {
        self.replicas.copies(blob).unwrap_or_else(|| self.store_copies())
    }

    /// How many copies a blob must have for an upload or a commit.
    pub fn needed_copies(&self, blob: BlobId) -> u8 {
        self.copies_of(blob).confirmed_at()
    }

    /// How many it should have in the end, on the machines that are there to take them.
    pub fn wanted_copies(&self, blob: BlobId) -> u8 {
        self.copies_of(blob).kept_on(self.places.staying_machines())
    }

    pub fn is_confirmable(&self, blob: BlobId) -> bool {
        self.has_copies(blob, self.needed_copies(blob))
    }

    pub fn is_complete(&self, blob: BlobId) -> bool {
        self.has_copies(blob, self.wanted_copies(blob))
    }
}
