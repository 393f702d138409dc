//! The layers of a store: whatever has one blob in each range.
//!
//! [`Store::layers`] lists them all, so that one rule copies, repairs and counts every kind. A blob leaves the store
//! when no layer has it any more.
//!
//! A version's summaries may have only what differs from those of earlier versions, which then lie *under* them. Those
//! have no other members than it has, so whatever lets a member leave the store has let go of them before.

use super::changes::require;
use super::{Batch, Store, Version};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BasePart, BlobId, LEDGER, Members, Partition, Refusal};
use std::sync::Arc;

/// The summaries of a version, as they lie under those of a later one.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Sums {
    pub members: Members,
    pub blobs: Vec<BasePart>,
}

/// A layer of any kind.
#[derive(Clone)]
pub enum Layer {
    Batch(Arc<Batch>),
    Sums(Arc<Sums>),
    Version(Arc<Version>),
}

impl Layer {
    /// One for each range.
    pub fn blobs(&self) -> &[BasePart] {
        match self {
            Layer::Batch(batch) => &batch.blobs,
            Layer::Sums(sums) => &sums.blobs,
            Layer::Version(version) => &version.summaries,
        }
    }

    /// Those whose records it was made from.
    pub fn members(&self) -> &Members {
        match self {
            Layer::Batch(batch) => &batch.members,
            Layer::Sums(sums) => &sums.members,
            Layer::Version(version) => &version.members,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.blobs().iter().map(|part| part.bytes).fold(0, u64::wrapping_add)
    }

    /// A layer is known by its first blob.
    pub fn id(&self) -> BlobId {
        self.blobs()[0].blob
    }
}

impl Store {
    /// All of its layers. One may come twice.
    pub fn layers(&self) -> impl Iterator<Item = Layer> {
        let batches = self.batches.iter().cloned().map(Layer::Batch);
        let sums = self.sums.iter().cloned().map(Layer::Sums);
        batches.chain(sums).chain(self.kept_versions().cloned().map(Layer::Version))
    }

    /// The blobs of those.
    pub fn parts(&self) -> impl Iterator<Item = &BasePart> {
        let summaries = self.kept_versions().flat_map(|version| &version.summaries);
        let sums = self.sums.iter().flat_map(|sums| &sums.blobs);
        self.batches.iter().flat_map(|batch| &batch.blobs).chain(sums).chain(summaries)
    }

    /// The summaries that are known by this blob, if it has them.
    pub fn sums(&self, id: BlobId) -> Option<Layer> {
        let sums = self.sums.iter().cloned().map(Layer::Sums);
        sums.chain(self.kept_versions().cloned().map(Layer::Version)).find(|layer| layer.id() == id)
    }

    /// A kept version's own summaries, and then those under them.
    pub fn stack(&self, version: &Arc<Version>) -> Vec<Layer> {
        let under = version.under.iter().filter_map(|id| self.sums(*id));
        [Layer::Version(version.clone())].into_iter().chain(under).collect()
    }

    /// The blobs that lie under a kept version's summary of a range. That of the ledger stands alone.
    pub fn blobs_under(&self, version: &Version, range: Partition) -> Vec<BasePart> {
        let under = version.under.iter().filter(|_| range != LEDGER);
        under.filter_map(|id| Some(self.sums(*id)?.blobs()[range as usize])).collect()
    }

    pub(super) fn check_under(&self, version: &Version) -> Result<(), Refusal> {
        version.under.iter().try_for_each(|id| {
            let fits = |layer: Layer| layer.members().difference(&version.members).is_empty();
            require(
                self.sums(*id).is_some_and(fits),
                "the earlier sums have left the store meanwhile",
            )
        })
    }

    /// Keeps what lies under a new version, whatever becomes of the versions that have made it.
    pub(super) fn keep_under(&mut self, version: &Version) {
        for id in &version.under {
            if let Some(Layer::Version(earlier)) = self.sums(*id) {
                let (members, blobs) = (earlier.members.clone(), earlier.summaries.clone());
                self.sums.push(Arc::new(Sums { members, blobs }));
            }
        }
    }

    /// Follows a version that is kept once less. Returns the layers that have left with it.
    pub(super) fn let_go_of(&mut self, version: Arc<Version>) -> Vec<Layer> {
        let is_under = |sums: &&Arc<Sums>| {
            self.kept_versions().any(|kept| kept.under.contains(&sums.blobs[0].blob))
        };
        let (staying, leaving): (Vec<_>, Vec<_>) = self.sums.iter().partition(is_under);
        let mut left = Vec::from_iter(leaving.into_iter().cloned().map(Layer::Sums));
        self.sums = staying.into_iter().cloned().collect();
        left.push(Layer::Version(version));
        left.retain(|layer| self.sums(layer.id()).is_none());
        left
    }
}
