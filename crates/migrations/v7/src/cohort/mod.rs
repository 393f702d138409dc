//! The [cohort stores](crate::protocol::CohortSpec) in the catalog.

pub mod carving;
pub mod changes;
pub mod erasure;
pub mod files;
pub mod fills;
pub mod found;
pub mod lifetime;
pub mod traces;

pub use changes::{NewVersion, StoreChange};
pub use erasure::Names;
pub use files::MemberKey;
pub use fills::Fills;
pub use traces::Fate;
pub use traces::Source;

use crate::MetaState;
use crate::protocol::encoding::since;
use crate::protocol::{
    BasePart, BlobId, CohortSpec, CohortUse, ContentHash, DataFile, Input, JobId, JobSpec,
    MemberId, Members, PartitionBounds, Resource,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub const MAX_STORES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl std::fmt::Display for StoreId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId(pub BlobId);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub members: Members,
    pub blobs: Vec<BasePart>,
    pub bytes: u64,
    pub files: Vec<MemberKey>,
}

impl Batch {
    pub fn id(&self) -> BatchId {
        BatchId(self.blobs[0].blob)
    }

    pub fn files(&self) -> impl Iterator<Item = (MemberId, &MemberKey)> {
        self.members.iter().zip(&self.files)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub job: Option<JobId>,
    pub twin: Option<JobId>,
    pub members: Members,
    pub summary_key: ContentHash,
    pub remarks: ContentHash,
    pub summaries: Vec<BasePart>,
    pub names_withdrawn: bool,
    pub fresh: Members,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub homes: Vec<String>,
    pub others: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Store {
    pub id: StoreId,
    pub dataset: String,
    pub owner: String,
    pub ranges: Arc<PartitionBounds>,
    pub spec: Arc<JobSpec>,
    pub placements: Vec<Placement>,
    pub blank: Members,
    pub is_attached: bool,
    pub batches: Vec<Arc<Batch>>,
    pub held: Members,
    pub used: Members,
    pub next_member: MemberId,
    pub files: files::Files,
    pub head: Option<Arc<Version>>,
    pub versions: BTreeMap<JobId, Arc<Version>>,
    pub readers: BTreeMap<JobId, String>,
    pub released: VecDeque<lifetime::Released>,
    pub traces: traces::Traces,
    #[serde(with = "since::Field::<7>")]
    pub erasures: erasure::Erasures,
    #[serde(with = "since::Field::<7>")]
    pub appends: BTreeMap<MemberId, BlobId>,
    #[serde(with = "since::Field::<7>")]
    pub carvings: carving::Carvings,
    #[serde(with = "since::Field::<7>")]
    pub finds: found::Finds,
    #[serde(with = "since::Field::<7>")]
    pub to_renew: Members,
}

impl Store {
    pub fn range_count(&self) -> u32 {
        self.ranges.partitions()
    }

    pub fn is_attached(&self) -> bool {
        self.is_attached
    }

    pub fn versions(&self) -> &BTreeMap<JobId, Arc<Version>> {
        &self.versions
    }

    pub fn kept_versions(&self) -> impl Iterator<Item = &Arc<Version>> {
        let released = self.released.iter().filter_map(|released| released.version());
        self.head.iter().chain(self.versions.values()).chain(released)
    }

    pub fn batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    pub fn held(&self) -> &Members {
        &self.held
    }

    pub fn current(&self) -> &Members {
        self.files.current()
    }

    pub fn member_of(&self, file: &DataFile) -> Option<MemberId> {
        self.files.member_of(file)
    }

    pub fn lacking_files(&self) -> usize {
        self.files.lacking()
    }

    pub fn batches_of<'a>(&'a self, members: &Members) -> impl Iterator<Item = &'a Arc<Batch>> {
        self.batches.iter().filter(move |batch| batch.members.intersects(members))
    }

    pub fn unneeded(&self) -> Members {
        let released = self.released.iter().map(|released| released.members());
        let heads = self.head.iter().map(|head| &head.members);
        let needed = released.chain(heads).chain([self.forgotten()]);
        needed.fold(self.without_kept(&self.held).difference(&self.originals()), |left, needed| {
            left.difference(needed)
        })
    }

    fn without_kept(&self, members: &Members) -> Members {
        let left = members.difference(self.current());
        self.versions.values().fold(left, |left, version| left.difference(&version.members))
    }

    pub fn is_made_by(&self, spec: &JobSpec) -> bool {
        self.has_key(spec, cohort_of(spec).map(|cohort| cohort.key))
    }

    pub fn is_wider_than(&self, spec: &JobSpec) -> bool {
        self.has_key(spec, cohort_of(spec).and_then(|cohort| cohort.wider_key))
    }

    fn has_key(&self, spec: &JobSpec, key: Option<ContentHash>) -> bool {
        self.is_attached
            && dataset_of(spec) == Some(&self.dataset)
            && spec.program.kind == self.spec.program.kind
            && key == cohort_of(&self.spec).map(|cohort| cohort.key)
    }

    fn serves(&self, spec: &JobSpec) -> bool {
        self.is_made_by(spec) || spec.changes.is_none() && self.is_wider_than(spec)
    }
}

impl Version {
    pub fn is(&self, other: &Version) -> bool {
        self.summaries.first() == other.summaries.first()
    }
}

pub fn may_write(spec: &JobSpec, owner: &str) -> bool {
    spec.program.folders.is_none() || spec.user == owner
}

pub fn cohort_of(spec: &JobSpec) -> Option<&CohortSpec> {
    if let CohortUse::Fit(cohort) = &spec.cohort { Some(cohort) } else { None }
}

fn dataset_of(spec: &JobSpec) -> Option<&String> {
    if let [Input::Dataset(name)] = &spec.inputs[..] { Some(name) } else { None }
}

impl MetaState {
    pub fn store_for(&self, spec: &JobSpec) -> Option<&Store> {
        let stores = self.stores.values().filter(|store| store.serves(spec));
        stores.max_by_key(|store| store.is_made_by(spec))
    }

    pub fn stores_of<'a>(&'a self, dataset: &str) -> impl Iterator<Item = &'a Store> {
        self.stores.values().filter(move |store| store.is_attached && store.dataset == dataset)
    }

    pub fn version_of(&self, job: JobId) -> Option<(&Store, &Arc<Version>)> {
        self.stores.values().find_map(|store| Some((store, store.versions.get(&job)?)))
    }

    pub fn version_named(&self, name: &str) -> Option<(&Store, &Arc<Version>)> {
        if let Resource::Job(job) = Resource::in_catalog(name) {
            self.version_of(job)
        } else {
            None
        }
    }
}
