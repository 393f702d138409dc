//! The [cohort stores](sluice_protocol::CohortSpec) in the catalog.
//!
//! Whatever changes are proposed, and in whatever order, these hold:
//!
//! - Each member is in one batch at most, and its number is never used again.
//! - Every member of a kept or a hidden version, of the head, and of a file of the data set is in a batch.
//! - A member gives way only to one that serves the same references.
//! - What a store lets go of stays until the jobs over its data set that were accepted before have
//!   ended. So a job may rely on any member or summary that it has seen, without pinning it.
//! - When a file is erased, which takes a user's wish, every blob that was ever made of it is [unlinked](crate::blobs).

mod carving;
mod changes;
mod concealment;
mod descent;
mod erasure;
mod files;
mod fills;
mod found;
mod imports;
mod index_chores;
mod layers;
mod lifetime;
mod references;
mod remade;
#[cfg(test)]
mod tests;
mod units;

pub use changes::{NewVersion, StoreChange};
pub use erasure::{Erasures, Source};
pub use files::{Coverage, MemberKey};
pub(crate) use fills::Fills;
pub use fills::fill_target;
pub use imports::keys_of;
pub use index_chores::{IndexChore, chore_among};
pub use layers::{Index, Layer, Sums};
pub use references::{Reference, reference_of};
pub use units::{Forfeits, Summed, Units};

use crate::MetaState;
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    BasePart, BlobId, CohortSpec, CohortUse, ContentHash, DataFile, Input, JobId, JobSpec, Judged,
    MemberId, Members, Partition, PartitionBounds, Resource,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// How many stores a data set may have.
pub const MAX_STORES: usize = 4;

/// A store's number, which no other ever has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl std::fmt::Display for StoreId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

/// A batch is known by its first blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId(pub BlobId);

/// The records of some members.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub members: Members,
    /// One for each range.
    pub blobs: Vec<BasePart>,
    /// The size of those together.
    pub bytes: u64,
    /// The file of each member, in order.
    files: Vec<MemberKey>,
}

impl Batch {
    pub fn id(&self) -> BatchId {
        BatchId(self.blobs[0].blob)
    }

    /// Each member, with its file.
    pub(crate) fn files(&self) -> impl Iterator<Item = (MemberId, &MemberKey)> {
        self.members.iter().zip(&self.files)
    }
}

/// Some members, and what their records add up to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The user's job that made it, or that made the head with the same members and remarks which it has replaced.
    pub job: Option<JobId>,
    /// The ordinary job whose output has the same rows, if it is the head that a fill has made.
    pub twin: Option<JobId>,
    pub members: Members,
    /// The [`CohortSpec::summary_key`] of the job that made it.
    pub summary_key: ContentHash,
    /// A hash of that job's [`CohortSpec::remarks`].
    pub remarks: ContentHash,
    /// One for each range, or only the ledger's.
    pub summaries: Vec<BasePart>,
    /// The [layers](Store::sums) that lie under those, the nearest first.
    pub under: Vec<BlobId>,
    /// Whether its [changes](sluice_protocol::Changes) may name a label that was withdrawn.
    pub names_withdrawn: bool,
    /// What its review has settled.
    pub judged: Judged,
    /// The members of the labels that its changes call added or changed.
    pub fresh: Members,
}

/// Where a range's blobs were last known to be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// The workers that are to have all of them.
    pub homes: Vec<String>,
    /// Any others that have some, or may have on a disk that is away.
    pub others: Vec<String>,
}

/// The records of one data set's files, as jobs of one kind and [key](CohortSpec::key) map them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Store {
    pub id: StoreId,
    pub dataset: String,
    pub owner: String,
    pub ranges: Arc<PartitionBounds>,
    /// What internal jobs are made from: the spec of the latest job that wrote here, without what
    /// concerned only its own input.
    pub spec: Arc<JobSpec>,
    /// One for each range.
    pub placements: Vec<Placement>,
    /// The members whose files gave no records.
    pub blank: Members,
    /// Whether its data set still exists. A later one of the same name has stores of its own.
    is_attached: bool,
    batches: Vec<Arc<Batch>>,
    /// The members of those.
    held: Members,
    /// The summaries that lie under those of a kept version.
    sums: Vec<Arc<Sums>>,
    /// That of its latest head, which may have been dropped.
    judged: Judged,
    index: Vec<Arc<Index>>,
    /// The members that have ever been in a batch.
    used: Members,
    next_member: MemberId,
    files: files::Files,
    head: Option<Arc<Version>>,
    versions: BTreeMap<JobId, Arc<Version>>,
    /// The user of each of those that is neither the owner's nor an operator's.
    readers: BTreeMap<JobId, String>,
    /// Those of the others that [can do without their sums](Store::can_remake).
    remakeable: BTreeSet<JobId>,
    released: VecDeque<lifetime::Released>,
    erasures: erasure::Erasures,
    /// The first blob of each append since version 7, by its first member.
    appends: BTreeMap<MemberId, BlobId>,
    carvings: carving::Carvings,
    finds: found::Finds,
    units: units::MemberUnits,
    /// The members that are [to be made again](StoreChange::Renew).
    pub to_renew: Members,
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    references: references::References,
}

impl Store {
    /// What the next review need not do again.
    pub fn judged(&self) -> &Judged {
        &self.judged
    }

    /// The [options](CohortSpec::options) of the latest job that wrote here.
    pub fn options(&self) -> Option<String> {
        let cohort = cohort_of(&self.spec).filter(|cohort| !cohort.options.is_empty())?;
        let limit = if cohort.is_narrow() { " (it holds nothing else)" } else { "" };
        Some(format!("{}{limit}", cohort.options))
    }

    pub fn range_count(&self) -> u32 {
        self.ranges.partitions()
    }

    pub fn is_attached(&self) -> bool {
        self.is_attached
    }

    /// The latest version that the owner or an operator has made.
    pub fn head(&self) -> Option<&Arc<Version>> {
        self.head.as_ref()
    }

    /// The versions that are kept as outputs.
    pub fn versions(&self) -> &BTreeMap<JobId, Arc<Version>> {
        &self.versions
    }

    /// The versions whose summaries a job may bring up to date: the head, and then the newest first.
    ///
    /// Nothing proves that a job's keys stand for its options. So only a reader herself builds on hers.
    pub fn trusted_by(&self, spec: &JobSpec) -> impl Iterator<Item = &Arc<Version>> {
        let is_own = |reader: &String| *reader == spec.user && !may_write(spec, &self.owner);
        let trusted =
            self.versions.iter().filter(move |(job, _)| self.readers.get(job).is_none_or(is_own));
        self.head.iter().chain(trusted.rev().map(|(_, version)| version))
    }

    /// Every version whose summaries must be kept. One may come twice.
    pub fn kept_versions(&self) -> impl Iterator<Item = &Arc<Version>> {
        let released = self.released.iter().filter_map(|released| released.version());
        self.head.iter().chain(self.versions.values()).chain(released)
    }

    /// The batches, the oldest first. A merge takes the place of the oldest that it replaces.
    pub fn batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    /// The members that are in a batch.
    pub fn held(&self) -> &Members {
        &self.held
    }

    pub fn has_erased(&self) -> bool {
        self.used != self.held
    }

    /// The members of the files that the data set has now.
    pub fn current(&self) -> &Members {
        self.files.current()
    }

    /// The log has given out no member from this one on.
    pub fn next_member(&self) -> MemberId {
        self.next_member
    }

    pub fn member_of(&self, file: &DataFile) -> Option<MemberId> {
        self.files.member_of(file)
    }

    /// Whether a file has a member, or is to get one by carving.
    pub(crate) fn has_counted(&self, file: &DataFile) -> bool {
        self.member_of(file).is_some()
            || MemberKey::of(file).is_some_and(|key| self.original_for(&key).is_some())
    }

    /// How many of the data set's files have no member.
    pub fn lacking_files(&self) -> usize {
        self.files.lacking()
    }

    /// The batches that have any of these members.
    pub fn batches_of<'a>(&'a self, members: &Members) -> impl Iterator<Item = &'a Arc<Batch>> {
        self.batches.iter().filter(move |batch| batch.members.intersects(members))
    }

    /// A range's blob of each of those.
    pub fn blobs_of(&self, members: &Members, range: Partition) -> Vec<BasePart> {
        self.batches_of(members).map(|batch| batch.blobs[range as usize]).collect()
    }

    /// The members that a merge may leave out.
    pub fn unneeded(&self) -> Members {
        let released = self.released.iter().map(|released| released.members());
        let heads = self.head.iter().map(|head| &head.members);
        let forgotten = self.forgotten();
        let needed = released.chain(heads).chain([&forgotten]);
        needed.fold(self.without_kept(&self.held).difference(&self.originals()), |left, needed| {
            left.difference(needed)
        })
    }

    /// Whether only the jobs that are still running keep some member from being erased.
    pub fn keeps_members_for_jobs(&self) -> bool {
        self.released.iter().any(|released| !self.without_kept(released.members()).is_empty())
    }

    /// The members that it holds only for hidden versions.
    pub fn expired_members(&self) -> Members {
        let hidden = self.hidden_versions().values();
        let members = hidden.fold(Members::default(), |all, members| all.union(members));
        self.without_listed(&members)
    }

    /// Whether only the head keeps somebody, or her name, from being erased.
    pub fn head_is_stale(&self) -> bool {
        self.head.as_ref().is_some_and(|head| {
            !self.versions.values().rev().any(|version| version.is(head))
                && (head.names_withdrawn || !self.without_kept(&head.members).is_empty())
        })
    }

    /// Those of some members that neither the data set nor an output has, not even a hidden one.
    fn without_kept(&self, members: &Members) -> Members {
        let hidden = self.hidden_versions().values();
        hidden.fold(self.without_listed(members), |left, members| left.difference(members))
    }

    fn without_listed(&self, members: &Members) -> Members {
        let left = members.difference(self.current()).difference(&self.spares());
        self.versions.values().fold(left, |left, version| left.difference(&version.members))
    }

    /// Whether a job makes just the records that it has, and so could add to it.
    pub fn is_made_by(&self, spec: &JobSpec) -> bool {
        self.has_key(spec, cohort_of(spec).map(|cohort| cohort.key))
    }

    /// Whether it has more records than a job needs.
    pub(crate) fn is_wider_than(&self, spec: &JobSpec) -> bool {
        self.has_key(spec, cohort_of(spec).and_then(|cohort| cohort.wider_key))
    }

    fn has_key(&self, spec: &JobSpec, key: Option<ContentHash>) -> bool {
        self.is_attached
            && dataset_of(spec) == Some(&self.dataset)
            && spec.program.kind == self.spec.program.kind
            && key == cohort_of(&self.spec).map(|cohort| cohort.key)
    }

    /// A job that tells its changes keeps to its own store, since it must be able to add files.
    fn serves(&self, spec: &JobSpec) -> bool {
        self.is_made_by(spec) || spec.changes.is_none() && self.is_wider_than(spec)
    }

    /// Whether a job reads only a part of its records.
    pub fn is_read_in_part_by(&self, spec: &JobSpec) -> bool {
        !self.is_made_by(spec) || cohort_of(spec).is_some_and(CohortSpec::is_widened)
    }

    /// Whether a job over all samples becomes its own job, which its head, its listing and its exports go by. One that
    /// reads only a part does not take that place from one that reads all.
    pub fn follows(&self, spec: &JobSpec) -> bool {
        let is_for_sites = cohort_of(&self.spec).is_some_and(CohortSpec::is_widened);
        self.is_written_by(spec)
            && (!self.is_read_in_part_by(spec) || spec.changes.is_some() && is_for_sites)
    }

    /// Whether a job may add files to it, and move its head.
    pub fn is_written_by(&self, spec: &JobSpec) -> bool {
        self.is_made_by(spec) && may_write(spec, &self.owner)
    }
}

impl Version {
    fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.summaries.iter().map(|part| part.blob)
    }

    /// Whether the two are one. No blob is among the summaries of two.
    pub fn is(&self, other: &Version) -> bool {
        self.summaries.first() == other.summaries.first()
    }
}

/// Whether the job is that of the data set's owner, or of an operator.
pub fn may_write(spec: &JobSpec, owner: &str) -> bool {
    spec.program.folders.is_none() || spec.user == owner
}

pub(crate) fn cohort_of(spec: &JobSpec) -> Option<&CohortSpec> {
    if let CohortUse::Fit(cohort) = &spec.cohort { Some(cohort) } else { None }
}

fn dataset_of(spec: &JobSpec) -> Option<&String> {
    if let [Input::Dataset(name)] = &spec.inputs[..] { Some(name) } else { None }
}

impl MetaState {
    /// The store that a job could use: its own, or else a wider one.
    pub fn store_for(&self, spec: &JobSpec) -> Option<&Store> {
        let stores = self.stores.values().filter(|store| store.serves(spec));
        stores.max_by_key(|store| store.is_made_by(spec))
    }

    pub fn stores_of<'a>(&'a self, dataset: &str) -> impl Iterator<Item = &'a Store> {
        self.stores.values().filter(move |store| store.is_attached && store.dataset == dataset)
    }

    /// A job's output, if that is a version and is kept.
    pub fn version_of(&self, job: JobId) -> Option<(&Store, &Arc<Version>)> {
        self.stores.values().find_map(|store| Some((store, store.versions.get(&job)?)))
    }

    /// The entry of this name, unless it is a version, whose blobs are its store's.
    pub fn plain_entry(&self, name: &str) -> Option<&crate::Entry> {
        self.datasets.get(name).filter(|_| self.version_named(name).is_none())
    }

    /// The version that is the output of this name.
    pub fn version_named(&self, name: &str) -> Option<(&Store, &Arc<Version>)> {
        if let Resource::Job(job) = Resource::in_catalog(name) {
            self.version_of(job)
        } else {
            None
        }
    }
}
