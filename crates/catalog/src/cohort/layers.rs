//! The layers of a store: whatever has one blob in each of some ranges.
//!
//! [`Store::layers`] lists them all, so that one rule copies, repairs and counts every kind. A blob leaves the store
//! when no layer has it any more.
//!
//! A version's summaries may have only what differs from those of earlier versions, which then lie *under* them. Those
//! have no other members than it has, so whatever lets a member leave the store has let go of them before.
//!
//! An old version may do without all of its summaries but the ledger's, and have them [made again](super::StoreChange::Sums).
//! Its output still lists the parts that it was committed with.
//!
//! The [index](sluice_protocol::IndexOrder) is only a cache, which keeps no member in the store. A layer of it leaves
//! as soon as any of its members does.

use super::changes::require;
use super::{Batch, Store, StoreId, Version, cohort_of};
use crate::{Departure, MetaState};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BasePart, BlobId, JobId, LEDGER, Members, Partition, Refusal};
use std::ops::Range;
use std::sync::Arc;

/// The summaries of a version, as they lie under those of a later one.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Sums {
    pub members: Members,
    /// One for each range but the ledger.
    pub blobs: Vec<BasePart>,
}

/// A layer of the index.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// The members whose labels it has.
    pub covers: Members,
    /// All members of those labels.
    pub members: Members,
    pub floor: u64,
    pub blobs: Vec<BasePart>,
}

impl Index {
    pub fn id(&self) -> BlobId {
        self.blobs[0].blob
    }
}

/// A layer of any kind.
#[derive(Clone)]
pub enum Layer {
    Batch(Arc<Batch>),
    Sums(Arc<Sums>),
    /// A version's summary of the ledger.
    Ledger(Arc<Version>),
    /// Its other summaries.
    Version(Arc<Version>),
    Index(Arc<Index>),
}

impl Layer {
    /// The ranges in which it has a blob.
    pub fn ranges(&self) -> Range<Partition> {
        let first = match self {
            Layer::Batch(_) | Layer::Ledger(_) | Layer::Index(_) => LEDGER,
            Layer::Sums(_) | Layer::Version(_) => LEDGER + 1,
        };
        first..first + self.blobs().len() as Partition
    }

    pub fn blob(&self, range: Partition) -> Option<BasePart> {
        self.blobs().get(range.checked_sub(self.ranges().start)? as usize).copied()
    }

    /// One for each of its ranges.
    pub fn blobs(&self) -> &[BasePart] {
        match self {
            Layer::Batch(batch) => &batch.blobs,
            Layer::Sums(sums) => &sums.blobs,
            Layer::Ledger(version) => &version.summaries[..1],
            Layer::Version(version) => &version.summaries[1..],
            Layer::Index(index) => &index.blobs,
        }
    }

    /// Those whose records it was made from.
    pub fn members(&self) -> &Members {
        match self {
            Layer::Batch(batch) => &batch.members,
            Layer::Sums(sums) => &sums.members,
            Layer::Ledger(version) | Layer::Version(version) => &version.members,
            Layer::Index(index) => &index.members,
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

impl Version {
    /// Whether it has the summaries of all ranges.
    pub fn has_sums(&self) -> bool {
        self.summaries.len() > 1
    }

    /// The ledger's summary, and then any others.
    pub fn layers(self: &Arc<Self>) -> impl Iterator<Item = Layer> + use<> {
        let others = self.has_sums().then(|| Layer::Version(self.clone()));
        [Layer::Ledger(self.clone())].into_iter().chain(others)
    }
}

impl Store {
    /// All of its layers. One may come twice.
    pub fn layers(&self) -> impl Iterator<Item = Layer> {
        let batches = self.batches.iter().cloned().map(Layer::Batch);
        let sums = self.sums.iter().cloned().map(Layer::Sums);
        let index = self.index.iter().cloned().map(Layer::Index);
        batches.chain(sums).chain(index).chain(self.kept_versions().flat_map(Version::layers))
    }

    /// The blobs of those.
    pub fn parts(&self) -> impl Iterator<Item = &BasePart> {
        let summaries = self.kept_versions().flat_map(|version| &version.summaries);
        let sums = self.sums.iter().flat_map(|sums| &sums.blobs);
        let index = self.index.iter().flat_map(|index| &index.blobs);
        self.batches.iter().flat_map(|batch| &batch.blobs).chain(sums).chain(index).chain(summaries)
    }

    /// The layers of its index, the oldest first.
    pub fn index(&self) -> &[Arc<Index>] {
        &self.index
    }

    /// The [floor](sluice_protocol::IndexOrder::floor) that its latest job needs, if it keeps an index.
    pub fn index_floor(&self) -> Option<u64> {
        cohort_of(&self.spec)?.index_floor
    }

    /// The summaries that are known by this blob, if it has them.
    pub fn sums(&self, id: BlobId) -> Option<Layer> {
        let sums = self.sums.iter().cloned().map(Layer::Sums);
        sums.chain(self.kept_versions().flat_map(|version| version.layers().skip(1)))
            .find(|layer| layer.id() == id)
    }

    /// A kept version's own summaries besides the ledger's, and then those under them.
    pub fn stack(&self, version: &Arc<Version>) -> Vec<Layer> {
        let under = version.under.iter().filter_map(|id| self.sums(*id));
        version.layers().skip(1).chain(under).collect()
    }

    /// The blobs that lie under a kept version's summary of a range. That of the ledger stands alone.
    pub fn blobs_under(&self, version: &Version, range: Partition) -> Vec<BasePart> {
        version.under.iter().filter_map(|id| self.sums(*id)?.blob(range)).collect()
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
                let (members, blobs) = (earlier.members.clone(), earlier.summaries[1..].to_vec());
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
        left.extend(version.layers());
        left.retain(|layer| match layer {
            Layer::Ledger(version) => !self.kept_versions().any(|kept| kept.is(version)),
            _ => self.sums(layer.id()).is_none(),
        });
        left
    }
}

impl Store {
    /// The version of an output, with these other summaries than the ledger's.
    pub(super) fn with_sums(
        &self,
        job: JobId,
        blobs: &[BasePart],
        under: &[BlobId],
    ) -> Result<Version, Refusal> {
        let old = self
            .versions
            .get(&job)
            .ok_or_else(|| Refusal::not_found("the output has been removed"))?;
        let summaries = [&old.summaries[..1], blobs].concat();
        let new = Version { summaries, under: under.to_vec(), ..Version::clone(old) };
        require(new.has_sums() != old.has_sums(), "its sums have been dropped or made meanwhile")?;
        require(self.can_remake(job), "its sums could not be made again")?;
        require(new.has_sums() || under.is_empty(), "nothing lies under a ledger")?;
        require(self.head.as_ref().is_none_or(|head| !head.is(old)), "the head keeps its sums")?;
        self.check_under(&new).map(|()| new)
    }

    /// Whether a job of the owner's or an operator's has made this output.
    pub fn is_owners(&self, job: JobId) -> bool {
        !self.readers.contains_key(&job)
    }

    /// Whether an output's sums can be made again from what the cluster keeps. That is so if it is the owner's, and if the
    /// cluster had the reference and the job's other files when it was committed. Every backup that has it then has those too.
    pub fn can_remake(&self, job: JobId) -> bool {
        self.remakeable.contains(&job)
    }
}

impl MetaState {
    /// Lets go of these layers of a store's index, and of any that has a member which has left the store.
    pub(super) fn drop_from_index(&mut self, id: StoreId, dropped: &[BlobId]) {
        let Some(Store { index, held, .. }) = self.stores.get_mut(&id) else { return };
        let leaves = |layer: &mut Arc<Index>| {
            dropped.contains(&layer.id()) || !layer.members.difference(held).is_empty()
        };
        for layer in index.extract_if(.., leaves) {
            // No backup needs a cache, so none goes to the trash.
            self.blobs.leave_store(layer.blobs.iter().map(|part| part.blob), Departure::Removed);
        }
    }
}
