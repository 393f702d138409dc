//! How a blob's copies are counted, and how many it needs.
//!
//! Commits, repair, drains, stand-ins, listings and alerts all count with [`Cluster::counted`], for blobs, stores and
//! adopted files alike. Whether a copy counts goes by its worker's [`Standing`]. Those that do are counted as the
//! [topology](sluice_slots::Spread) says: once for each machine, and only once in all if they share one of several racks.
//!
//! A blob is *confirmable* when it has the lasting copies that an upload or a commit waits for, and *complete* when it
//! also has its third. The copies of a [stand-in](super::stand_ins) include those that its file has of its own.

use super::Cluster;
use super::workers::WorkerInfo;
use sluice_protocol::{BlobId, Copies};
use sluice_slots::{NodeId, Spread};
use std::borrow::Cow;

/// What the copies on a worker are worth, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// It is down, or is compute-only and may vanish at any time. Its copies never count, though they may be read.
    Void,
    /// It drains. Its copies guard the data until others replace them, but no other copy is spared for their sake.
    Leaving,
    Lasting,
}

impl WorkerInfo {
    pub fn standing(&self) -> Standing {
        if !self.up || self.is_compute_only {
            Standing::Void
        } else if self.draining {
            Standing::Leaving
        } else {
            Standing::Lasting
        }
    }
}

impl Cluster {
    /// Where those of these holders are whose copies count, which takes the `least` standing.
    pub fn counted(
        &self,
        least: Standing,
        holders: impl IntoIterator<Item = NodeId>,
    ) -> Spread<'_> {
        let counts = |id: &NodeId| self.workers[*id].standing() >= least.max(Standing::Leaving);
        self.spread(holders.into_iter().filter(counts))
    }

    /// Where these workers are, whether or not a copy on them would count.
    pub fn spread(&self, workers: impl IntoIterator<Item = NodeId>) -> Spread<'_> {
        self.topology().spread(workers.into_iter().map(|id| self.workers[id].port))
    }

    /// Where the lasting copies of these holders are.
    pub fn spread_of_staying(&self, holders: &[NodeId]) -> Spread<'_> {
        self.counted(Standing::Lasting, holders.iter().copied())
    }

    /// The holders of a blob, and for a stand-in also the workers that have its file. Data sets that share a
    /// file may know of different copies, and then the worst off decides.
    pub(super) fn holders_of_content(&self, blob: BlobId) -> Cow<'_, [NodeId]> {
        let holders = self.replicas.holders(blob);
        let with_own = self.stand_ins.files_of(blob).iter().map(|file| {
            Vec::from_iter(self.adopters(file, Cluster::counts_copy).chain(holders.iter().copied()))
        });
        let worst = with_own.min_by_key(|all| {
            let spread = self.spread_of_staying(all);
            (spread.copies(), spread.machines())
        });
        worst.map_or(holders.into(), Cow::Owned)
    }

    /// Those of a file's own holders whose copies count. The last one's does even if it drains, since that drain cannot end.
    pub(super) fn lasting(
        &self,
        adopters: impl Iterator<Item = NodeId> + Clone,
    ) -> impl Iterator<Item = NodeId> + Clone {
        let up = adopters.filter(|id| self.workers[*id].standing() > Standing::Void);
        let last = up.clone().min_by_key(|id| self.workers[*id].draining);
        up.filter(move |id| !self.workers[*id].draining || Some(*id) == last)
    }

    pub fn has_copies(&self, blob: BlobId, copies: u8) -> bool {
        let all = self.holders_of_content(blob);
        let (own, holders) = all.split_at(all.len() - self.replicas.holders(blob).len());
        let staying = holders.iter().copied().filter(|id| self.workers[*id].is_staying());
        // A holder's drain ends only on copies that stay.
        let drains = |id: &NodeId| self.workers[*id].draining;
        let own = self.lasting(own.iter().copied());
        let own = own.filter(|id| !drains(id) || !holders.iter().any(drains));
        self.counted(Standing::Leaving, own.chain(staying)).copies() >= copies.into()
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
