//! What must outlive a leader: jobs, commits and the catalog.
//!
//! Every scheduler applies the same changes in the same order, so each race between clients or
//! leaders is settled here, once. A job ends by its first [`Change::End`], and a commit publishes
//! the whole output in that same step.
//!
//! This file has the types that all share. Each folder names only what those below it define, which the test `layers` checks.
//!
//! | folder | has |
//! |---|---|
//! | `state` | backups, the invariants, and the upgrade from version 8 |
//! | `jobs` | bases, deliveries, checkpoints, and what a question is about |
//! | `datasets` | edits, withdrawals, and the receipts of requests |
//! | [`blobs`] | each blob's label, and the rule that deletes it |
//! | [`cohort`] | the cohort stores |
//! | `rights` | access, the audit log, the roster, and the memos that outlast a rollback |
//! | `files` | hashes, copies, lazy adoptions and stand-ins |
//! | [`persons`] | whose reads are |
//! | `bounds` | the limits of requests |
//! | `rules` | whether those of version 8 are still in force |

#![allow(missing_docs, reason = "only the coordinator reads these tables, by their plain names")]

pub mod blobs;
mod bounds;
pub mod cohort;
mod datasets;
mod files;
mod jobs;
pub mod persons;
mod rights;
mod rules;
mod state;

pub use bounds::limits;
pub use bounds::request_hashes;
pub use datasets::attachments;
pub use datasets::consent::{ConsentChange, Reads};
pub use datasets::duplicates;
pub use datasets::edits::DatasetEdit;
pub use datasets::receipts::{Asker, Requested};
pub use datasets::receipts::{MadeEdit, stamps};
pub use datasets::transcript::Surveyed;
pub use files::copy_lists::ListName;
pub use files::declare_copies;
pub use files::file_index::{HolderGroup, Totals};
pub use files::lazy_adoption::{AdoptionState, Listings, Supposed, was_listed_by};
pub use files::lazy_adoption::{AdoptionStep, LazyAdoption};
pub use files::missed_copies::{CopySearch, SearchStep};
pub use files::stand_ins::{StandIn, StandInBlobs, StandIns};
pub use files::{FileKeys, identity_of_upload};
pub use jobs::baseline;
pub use jobs::bases;
pub use jobs::bases::Provenance;
pub use jobs::checkpoint;
pub use jobs::profiles::Profiles;
pub use jobs::rereads::FilesReread;
pub use rights::access;
pub use rights::known_workers::{KnownWorkers, Maintenance, Place, RosterChange, StatedSize};
pub use rights::memos::{Doubt, Seen};
pub use rules::Rules;
pub use state::backup;

use crate::blobs::BlobChange;
use crate::bounds::limits::InputSize;
use crate::cohort::{NewVersion, Store, StoreChange, StoreId};
use crate::rights::access::{AccessLists, output_entry};
use crate::rights::audit::AuditLog;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

/// So many ended jobs are remembered besides those whose outputs are still kept.
const REMEMBERED_JOBS: usize = 10_000;

/// The replicated state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetaState {
    #[serde(skip, default = "Rules::of_stored")]
    rules: Rules,
    cluster: Option<u128>,
    last_job: u64,
    /// The term and the offset of the latest [`Change::ColdStart`].
    cold_start_term: Option<Term>,
    pub id_offset: u64,
    /// The offsets that it had before.
    earlier_epochs: BTreeSet<u64>,
    blobs: blobs::Blobs,
    pub jobs: BTreeMap<JobId, JobRecord>,
    pub datasets: BTreeMap<String, Entry>,
    pub slots: Option<u32>,
    pub keep_outputs: Option<Option<Duration>>,
    pub draining: BTreeSet<String>,
    /// Every worker that has ever joined, so that a new leader knows who is missing.
    pub workers: rights::known_workers::KnownWorkers,
    pub uploads: Vec<PendingUpload>,
    pub access: AccessLists,
    pub audit: AuditLog,
    revoked: BTreeMap<Serial, Role>,
    revoked_holders: BTreeSet<RevokedHolder>,
    /// What committed jobs have measured.
    pub profiles: Profiles,
    pub receipts: datasets::receipts::Receipts,
    /// A random mark for each restore that has led to this state.
    restores: Vec<u128>,
    /// The mark of each [`Change::ColdStart`] since the last of those.
    cold_starts: Vec<u64>,
    pub rereads: jobs::rereads::Rereads,
    /// The last job number that the latest [`Change::ColdStart`] has skipped.
    skipped_to: JobId,
    /// For how long each output has existed at least, by [`Change::Elapsed`].
    pub output_ages: BTreeMap<JobId, Duration>,
    pub memos: rights::memos::Memos,
    pub seen_draining: BTreeMap<String, SeenWorker>,
    /// Where each worker is that has stated a rack or a rate.
    pub places: BTreeMap<String, Place>,
    pub uplinks: Uplinks,
    pub stores: BTreeMap<StoreId, Store>,
    pub store_room: StoreRoom,
    pub store_copies: Copies,
    pub stand_ins: StandIns,
    pub stand_in_blobs: StandInBlobs,
    fills: cohort::Fills,
    numbering: persons::Numbering,
    #[serde(with = "encoding::since::Field::<9>")]
    member_records: jobs::columns::MemberRecords,
}

/// What leaders have seen of a draining worker, and the catalog cannot tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeenWorker {
    /// It is empty if no leader has met the worker since it was told to drain.
    pub machine: String,
    /// Whether it is known, since the latest [`Change::ColdStart`], to hold no blob that is set aside.
    pub has_nothing_aside: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    pub spec: Arc<JobSpec>,
    pub submitted_unix_ms: u64,
    /// Outlasts the spec, which is emptied when the job ends.
    pub fingerprint: Fingerprint,
    /// Its [`MetaState::lineage`], as of its submission.
    pub lineage: Option<ContentHash>,
    pub counted: Option<jobs::topics::Counted>,
    pub plan: Option<Arc<JobPlan>>,
    pub checkpoint: jobs::checkpoint::Checkpoint,
    pub end: Option<(JobState, Option<String>, JobReport)>,
    /// Whether its own user is known to have got what it was submitted for: its changes, or else its whole
    /// output. Only such a job is [`Since::LastDelivered`], so a delivery that fails loses no sample.
    pub is_delivered: bool,
    pub handover: jobs::deliveries::Handover,
    pub reads: Arc<Reads>,
    /// Its [`JobReport::unchecked_files`], until it ends. A later leader may not ask about its files again.
    pub unchecked_files: Vec<String>,
    /// The members that it has made with `--reuse none`, until it ends. A later leader does not make them again.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub appended: sluice_protocol::Members,
}

impl JobRecord {
    pub(crate) fn is_committed(&self) -> bool {
        matches!(self.end, Some((JobState::Committed, ..)))
    }
}

/// What decides a job's output. The rest of what its token stands for stays in its spec.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A hash of the program, the names of the data sets, and the shared files with their times.
    request: ContentHash,
    /// The [`Entry::countable_identity`] of each data set, unless there is none of its name. Any further ones
    /// are not compared: each is an [`Entry::mark_for_readers`].
    datasets: Vec<Option<ContentHash>>,
}

impl Fingerprint {
    /// Whether a submission with this fingerprint repeats an `earlier` one. A data set may have
    /// been removed since, but not replaced by other content.
    fn repeats(&self, earlier: &Fingerprint) -> bool {
        let mut datasets = self.datasets.iter().zip(&earlier.datasets);
        self.request == earlier.request && datasets.all(|(now, then)| now.is_none() || now == then)
    }
}

/// The options of a job that its fingerprint leaves out. They do not change its output, but whoever
/// changes one wants to see the job run that way: `--reuse none` is a check of what was reused.
/// A repeat that leaves the size of the pieces to the planner is content with any.
fn runs_as(spec: &JobSpec, earlier: &JobSpec) -> bool {
    let how = |it: &JobSpec| (it.reuse, it.priority, it.reducers, it.stages, it.waves, it.changes);
    how(spec) == how(earlier)
        && spec.split_bytes.or(earlier.split_bytes) == earlier.split_bytes
        && spec.partition_bytes.or(earlier.partition_bytes) == earlier.partition_bytes
}

/// Who was absent from the latest adoption of all of a folder, by the folder.
pub type Absences = BTreeMap<String, Absent>;

/// A data set in the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub dataset: Arc<Dataset>,
    /// Stands for its files or, from a lazy adoption until the first edit, for that request. It is their
    /// [`identity`] until they are edited.
    pub identity: ContentHash,
    pub owner: String,
    pub origin: Origin,
    history: datasets::edits::History,
    pub adoption: Option<LazyAdoption>,
    /// For an output on which later jobs may build, what it was made from.
    provenance: Option<Arc<Provenance>>,
    pub making: Option<datasets::receipts::Making>,
    pub absences: Absences,
    /// For an output, where the input lay that a delivery could replace.
    pub input_paths: Vec<String>,
    #[serde(skip)]
    index: files::file_index::FileIndex,
    /// For an output, the [ids](Entry::id) of the data sets that it was made from, also by way of other
    /// outputs, if they are known.
    sources: Option<BTreeSet<String>>,
    /// The last job that was accepted before its latest withdrawal, readmission or relabel.
    last_job_before_consent: Option<JobId>,
    persons: Arc<persons::Persons>,
    /// The searches for copies on workers that were down at an adoption, the oldest first.
    pub searches: Vec<Arc<CopySearch>>,
    /// The names of its adopted files of which it is not known by which links they were found.
    pub unknown_links: BTreeSet<String>,
    /// Whether a job has committed on it. From then on a copy that differs from its file is no copy.
    has_been_counted: bool,
    /// The cohorts in folders that it was exported to or imported from, by their URLs.
    links: BTreeMap<String, Link>,
    /// What an export or an import must not undo.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    events: BTreeSet<sluice_protocol::CohortEvent>,
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    hidden_objects: datasets::unknowns::HiddenObjects,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Client { token: String },
    Job { program: Program, committed_unix_ms: u64 },
}

/// What the metadata records of an unfinished upload. Its blobs have consecutive ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingUpload {
    pub owner: String,
    /// A hash of the request, which includes the hash of every block.
    pub request: ContentHash,
    pub first: BlobId,
    pub blocks: u64,
}

impl PendingUpload {
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        self.ids().map(BlobId)
    }

    pub fn ids(&self) -> std::ops::Range<u64> {
        self.first.0..self.first.0 + self.blocks
    }
}

/// One entry of the replicated log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Change {
    /// Names the cluster, unless it has a name.
    Found(u128),
    /// Accepts a job, unless its user has submitted its token before.
    Submit { spec: Arc<JobSpec>, unix_ms: u64 },
    /// Fixes a job's plan, unless it has one.
    Plan { job: JobId, plan: Arc<JobPlan> },
    /// Ends a job, unless it has ended.
    End {
        job: JobId,
        ending: Ending,
        report: Box<JobReport>,
        unix_ms: u64,
        provenance: Option<Arc<Provenance>>,
        profile: Option<Arc<Profile>>,
    },
    /// Adds a data set, unless its name is taken.
    Add { dataset: Arc<Dataset>, owner: String, token: String, absences: Absences },
    /// Removes a data set, unless a job has yet to read it or it is an attachment in use.
    Remove(String),
    /// Records which workers now hold these blobs.
    Holders(Vec<(BlobId, Vec<String>)>),
    /// Changes a setting.
    Configure(Setting),
    /// Reserves blob ids for an upload.
    BeginUpload(PendingUpload),
    /// Gives up the upload with this first blob, or forgets it now that it is a data set.
    EndUpload(BlobId),
    /// Notes a worker that has joined for the first time, or that was gone and is back.
    RegisterWorker(String),
    /// Made by the first leader after a time when most schedulers were not running.
    ///
    /// Their disks may have been rolled back meanwhile, and nothing on those disks could say so.
    /// Workers and clients may then remember ids from a history that the log has lost. The leader
    /// therefore skips `job_gap` job numbers and adds `id_offset` to all other ids, and chooses
    /// both at random, so that no id recurs. The random `mark` tells this history from the one that
    /// may have been lost. It is zero in a new cluster.
    ColdStart { term: Term, job_gap: u64, id_offset: u64, mark: u64 },
    /// Takes the place of [`Change::Found`]: the cluster carries on from this backup, unless it has
    /// a name. A [`Change::ColdStart`] must follow.
    Restore(Box<MetaState>),
    /// Shares a resource, if it exists.
    Share(Sharing),
    /// Undoes that.
    Unshare(Sharing),
    /// Appends to the audit log. This comes before whatever the entries record.
    Audit(Vec<AuditEntry>),
    /// Revokes credentials, and perhaps any others that their holder has been issued.
    Revoke(Vec<Credential>, Option<RevokedHolder>),
    /// Edits a data set, unless the same request has done so.
    Edit(Arc<DatasetEdit>),
    /// Takes a step of a lazy adoption.
    Adoption(Arc<AdoptionStep>),
    /// Adds a division to a job's plan, unless it does not fit.
    Divide((JobId, Division)),
    /// Does all that a client's request asks, unless an earlier try has.
    Requested(Arc<Requested>),
    /// Retires what other jobs have made of some files so far.
    Reread(Arc<FilesReread>),
    /// Takes a data set out of the catalog like [`Change::Remove`], but by no user's wish. A history
    /// that was lost may still want its blobs, so they only go to the trash.
    Expire(String),
    /// At least this much time has passed since the last such change, by a monotonic clock.
    Elapsed(Duration),
    /// Does again what these say, as far as the log has lost it.
    Recall(Vec<Memo>),
    /// Since the latest [`Change::ColdStart`], the workers have shown what was withdrawn.
    RightsChecked(()),
    /// These workers have left, and no bytes of theirs can still be crossing the switch.
    WorkersGone(Vec<String>),
    /// Has the workers remember that this one is on the roster.
    NoteOnRoster(String),
    /// Notes what is known of these workers, if they are draining.
    SeenDraining(Vec<(String, SeenWorker)>),
    /// Notes the rack and the rate that a worker has stated, or that it states neither.
    Place((String, Option<Place>)),
    /// Notes that a committed job's user has had it delivered.
    Delivered(JobId),
    /// Changes the roster of workers.
    Roster(RosterChange),
    /// Labels blobs that are about to be made, or lets go of hidden outputs.
    Blobs(BlobChange),
    /// Changes a cohort store.
    Store(StoreId, Arc<StoreChange>),
    /// Brings a job's checkpoint up to date, unless the job has ended.
    Checkpoint(JobId, Arc<jobs::checkpoint::CheckpointUpdate>),
    /// Names blobs that stand in for copies of adopted files, and gives others up.
    StandIns { added: Vec<StandIn>, dropped: BTreeSet<BlobId> },
    /// Takes a step of a search for further copies of this data set's files.
    Search(String, Arc<SearchStep>),
    /// Notes that a committed job's user begins to have its changes delivered, unless it is too late for them.
    Delivering(JobId),
    /// Has the workers remember that the data set with this id relies on these stand-ins.
    StandInsServe { dataset: String, blobs: Vec<BlobId> },
    /// These stand-ins are no longer spared for the data sets of lost histories.
    EndClaims(BTreeSet<BlobId>),
    /// Enough workers have stored so many of the oldest changes of the roster.
    RosterStored(u64),
    /// Dooms the unfinished jobs of a user who has been revoked.
    Dismiss(String, Role),
    /// Records a fact that was unknown.
    Settle(Settlement),
    /// Notes the files of an unfinished job whose holders could not be asked whether they have changed.
    Unchecked(JobId, Vec<String>),
    /// Records what is known of an export of the data set that has this name and this id.
    Link { dataset: String, id: String, url: String, step: LinkStep },
    /// Records the read groups of the files of these members of a store, as their notes have them.
    #[serde(with = "sluice_protocol::encoding::since::Variant::<9>")]
    ReadGroups((StoreId, Vec<(sluice_protocol::MemberId, Vec<sluice_protocol::DeclaredGroup>)>)),
}

impl Change {
    /// The name and the token of the data set that it adds, if it adds one.
    pub fn new_dataset(&self) -> Option<(&String, &String)> {
        match self {
            Change::Add { dataset, token, .. } => Some((&dataset.name, token)),
            Change::Adoption(step) if let AdoptionStep::Begin { name, token, .. } = &**step => {
                Some((name, token))
            }
            _ => None,
        }
    }
}

/// How a job ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// With these parts, each on as many machines as the job asked for.
    Committed(Vec<DataFile>),
    /// For this reason.
    Failed(String),
    /// By a client's wish.
    Cancelled,
    /// Committed, with a version of a cohort store as its output.
    Version(Box<NewVersion>),
}

/// Why blobs leave the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Departure {
    /// A user has wished it.
    Removed,
    /// Nobody has, and a log that is rolled back may name them.
    Expired,
}

pub fn output_name(job: JobId) -> String {
    format!("job-{job}")
}

/// If the hash is stored, the value must be encoded alike by every release: see [`request_hashes`]. So it is encoded
/// in version 8, unless it says something that version 8 cannot.
pub fn hash_of(value: &impl Serialize) -> ContentHash {
    let encoded =
        encoding::encode(Rules::OLD_VERSION, value).or_else(|_| postcard::to_stdvec(value));
    ContentHash::of(&encoded.unwrap_or_default())
}

/// A hash of the names and the contents of some files, in whatever order they come.
pub fn identity<'a>(files: impl Iterator<Item = (&'a String, ContentHash)>) -> ContentHash {
    hash_of(&BTreeMap::from_iter(files))
}

fn dataset_identity(dataset: &Dataset) -> ContentHash {
    identity(dataset.files.iter().map(|file| (&file.name, file.identity())))
}

/// Whether it has no adopted files.
fn is_stored(dataset: &Dataset) -> bool {
    dataset.files.iter().all(|file| matches!(file.location, Location::Blocks(_)))
}

impl Entry {
    fn new(dataset: Arc<Dataset>, owner: &str, origin: Origin) -> Entry {
        let (identity, history) = (dataset_identity(&dataset), Default::default());
        Entry {
            identity,
            dataset,
            owner: owner.into(),
            origin,
            history,
            adoption: None,
            provenance: None,
            making: None,
            absences: Absences::new(),
            input_paths: Vec::new(),
            index: Default::default(),
            sources: None,
            last_job_before_consent: None,
            persons: Arc::default(),
            searches: Vec::new(),
            unknown_links: BTreeSet::new(),
            has_been_counted: false,
            hidden_objects: Default::default(),
            links: BTreeMap::new(),
            events: BTreeSet::new(),
        }
    }

    /// Refuses a request that has the token of the one that added this data set, but other files.
    pub fn token_conflict(&self) -> Refusal {
        Refusal::conflict(format!(
            "a data set {} exists, and this token added it with other files or options, such as the \
             number of copies, or it has been edited since; remove it or choose another name",
            self.dataset.name
        ))
    }
}

impl MetaState {
    /// The cluster's identity, once it is founded.
    pub fn cluster(&self) -> Option<u128> {
        self.cluster
    }

    /// What tells this state's log from others: the cluster's identity followed by the mark of each
    /// restore, and the marks of the cold starts since.
    pub fn history(&self) -> (Vec<u128>, Vec<u64>) {
        (self.cluster.iter().chain(&self.restores).copied().collect(), self.cold_starts.clone())
    }

    /// What tells this state from those before its latest cold start or restore, whichever release made
    /// that. A restored state does not pass for its backup, even before the cold start that follows.
    pub fn epoch(&self) -> Option<u64> {
        let is_started = self.cold_start_term.is_some();
        self.cluster.map(|_| if is_started { self.id_offset } else { !self.id_offset })
    }

    /// The credentials that have been revoked.
    pub fn revoked(&self) -> Vec<Serial> {
        self.revoked.keys().copied().collect()
    }

    /// The next change that the leader of `term` must commit before it serves, if any. Enough
    /// schedulers have been running at every moment since the term `running_since`. A cluster without
    /// an identity takes that of the `backup`, or else a new one.
    pub fn next_step_to_serve(
        &self,
        term: Term,
        running_since: Term,
        backup: Option<&MetaState>,
        rng: &mut impl Rng,
    ) -> Option<Change> {
        let is_cold = self.cold_start_term.is_none_or(|latest| latest < running_since.min(term));
        match (self.cluster, backup) {
            (None, Some(backup)) => {
                let mut restored = MetaState { cold_starts: Vec::new(), ..backup.clone() };
                restored.restores.push(rng.random());
                restored.memos.doubt = Some(Doubt::Restore);
                Some(Change::Restore(Box::new(restored)))
            }
            // A new cluster has a new identity, so no earlier id can be taken for one of its own.
            (None, None) if is_cold => {
                Some(Change::ColdStart { term, job_gap: 0, id_offset: 0, mark: 0 })
            }
            (None, None) => Some(Change::Found(rng.random())),
            (Some(_), _) if !is_cold => None,
            (Some(_), _) => Some(Change::ColdStart {
                term,
                // Job numbers stay below 2^53, where JSON is exact, for thousands of cold starts.
                job_gap: 10_000 * rng.random_range(1..100_000_000),
                id_offset: rng.random_range(1 << 60..1 << 63),
                mark: rng.random_range(1..=u64::MAX),
            }),
        }
    }

    /// Carries on from a backup. Nothing that the backup had planned is carried out, because it may
    /// have been done or called off since.
    fn restore(&mut self, backup: &MetaState) {
        *self = MetaState { cold_start_term: None, uploads: Vec::new(), ..backup.clone() };
        self.blobs.follow_restore();
        self.restore_stores();
        // The time to keep outputs may have been raised since.
        self.keep_outputs = Some(None);
        let reason = "it had not ended when the schedulers' backup was taken; submit it again";
        for &job in backup.jobs.keys() {
            self.end(job, &Ending::Failed(reason.into()), &JobReport::default(), 0, &None);
        }
        self.settle_stores();
        self.blobs.follow_restore();
        self.stand_in_blobs.given_up.clear();
    }

    /// Makes a change, if it is allowed.
    ///
    /// A committed change is applied again at every start, so a panic here would stop every scheduler
    /// for good. If a bug causes one, the change ends at that point, which is the same on all of them.
    pub fn apply(&mut self, change: &Change) {
        if catch_unwind(AssertUnwindSafe(|| self.apply_if_allowed(change))).is_err() {
            tracing::error!("a change in the log could not be completed; please report this bug");
        }
        self.forget_returns_of_version_8();
    }

    /// Ends an upload in the entry that brings its files, whether or not those are taken. A later leader
    /// would otherwise resume it, perhaps after their removal, and commit ids that count as removed.
    fn end_upload_of(&mut self, change: &Change) {
        let files = match change {
            Change::Add { dataset, .. } => &dataset.files,
            Change::Edit(edit) => &edit.added.files,
            _ => return,
        };
        let blobs = BTreeSet::from_iter(blocks(files).map(|(_, Block { blob, .. })| blob.0));
        self.end_uploads(|ids| blobs.range(ids).next().is_some());
    }

    fn apply_if_allowed(&mut self, change: &Change) {
        change.parts().iter().for_each(|part| self.end_upload_of(part));
        if self.check(change).is_err() {
            return;
        }
        match change {
            Change::Found(cluster) => self.cluster = self.cluster.or(Some(*cluster)),
            Change::Restore(_) if self.cluster.is_some() => {}
            Change::Restore(backup) => self.restore(backup),
            Change::Submit { spec, unix_ms } => self.submit(spec, *unix_ms),
            Change::Plan { job, plan } => {
                if let Some(record) = self.unfinished(*job) {
                    record.plan.get_or_insert_with(|| plan.clone());
                }
            }
            Change::Divide((job, division)) => {
                if let Some(plan) = self.unfinished(*job).and_then(|record| record.plan.as_mut())
                    && let Some(divided) = plan.divided(division)
                {
                    *plan = Arc::new(divided);
                }
            }
            Change::Checkpoint(job, update) => {
                if let Some(record) = self.unfinished(*job) {
                    record.checkpoint.update(update);
                }
            }
            Change::End { job, ending, report, unix_ms, provenance, profile } => {
                let unfinished = self.jobs.get(job).filter(|record| record.end.is_none());
                if let Some((record, profile)) = unfinished.zip(profile.clone()) {
                    self.profiles.add(&record.spec, profile);
                }
                // A fill would count the files that the job has set aside.
                let has_all = report.bad_files.is_empty() || self.rules == Rules::Version8;
                if matches!(ending, Ending::Committed(_)) && has_all {
                    self.note_fill(*job);
                }
                self.end(*job, ending, report, *unix_ms, provenance);
                self.note_ended_path_readers()
            }
            Change::Add { dataset, owner, token, absences } => {
                let origin = Origin::Client { token: token.clone() };
                self.add(Entry {
                    absences: absences.clone(),
                    ..Entry::new(dataset.clone(), owner, origin)
                });
                self.datasets.get(&dataset.name).into_iter().for_each(Entry::index_if_large);
            }
            Change::Requested(requested) => self.apply_requested(requested),
            Change::Reread(files) => self.note_reread(files),
            Change::Edit(edit) if edit.consent.is_some() => self.edit_with_receipt(edit),
            Change::Edit(edit) => self.edit(edit),
            Change::Adoption(step) => self.take_step(step),
            Change::Blobs(change) => self.change_blobs(change),
            Change::Store(store, change) => {
                self.remember_retired_members(*store);
                self.change_store(*store, change)
            }
            Change::StandIns { added, dropped } => self.change_stand_ins(added, dropped),
            Change::StandInsServe { dataset, blobs } => self.note_use_of_stand_ins(dataset, blobs),
            Change::EndClaims(contents) => self.stand_in_blobs.end_claims(contents),
            Change::Search(dataset, step) => self.take_search_step(dataset, step),
            Change::Remove(name) => self.remove(name),
            Change::Expire(name) => self.expire(name),
            Change::Elapsed(span) => {
                let age = |job| self.output_ages.get(&job).map(|age| age.saturating_add(*span));
                let ages = self.outputs().map(|(job, _)| (job, age(job).unwrap_or_default()));
                self.output_ages = ages.collect();
                self.age_hidden_outputs(*span);
            }
            Change::Revoke(all, holder) => self.revoke(all, holder),
            Change::Recall(held) => {
                self.recall_claims(held);
                self.spare_readmitted(held);
                self.repeat_lost_withdrawals(change);
                self.recall(held)
            }
            Change::NoteOnRoster(worker) => self.remember([Fact::OnRoster(worker.clone())]),
            Change::Dismiss(user, role) => {
                self.dismiss_jobs(user, *role, JobId(self.last_job));
                self.remember([Fact::Dismissed(user.clone(), *role)])
            }
            Change::Unchecked(job, files) => {
                if let Some(record) = self.unfinished(*job) {
                    record.unchecked_files.clone_from(files);
                }
            }
            Change::RightsChecked(()) => {
                self.repeat_lost_readmissions(change);
                self.repeat_lost_withdrawals(change);
                self.note_ended_path_readers();
                self.dismiss_witnesses();
                (self.memos.doubt, self.memos.waiting) = Default::default()
            }
            Change::Settle(settlement) => self.settle(settlement),
            Change::ReadGroups((store, groups)) => self.describe_members(*store, groups),
            Change::Link { dataset, url, step, .. } => self.change_link(dataset, url, step),
            Change::Share(sharing) => self.access.share(sharing),
            Change::Unshare(sharing) => self.unshare(sharing),
            Change::Audit(entries) => entries.iter().for_each(|it| self.audit.append(it.clone())),
            Change::ColdStart { term, job_gap, id_offset, mark } => {
                self.cold_starts.extend(Some(*mark).filter(|mark| *mark != 0));
                self.earlier_epochs.insert(self.id_offset);
                (self.cold_start_term, self.id_offset) = (Some(*term), *id_offset);
                self.last_job += job_gap;
                self.skipped_to = JobId(self.last_job);
                // Their parts may have been committed in the history that is lost.
                self.jobs.values_mut().for_each(|record| record.checkpoint = Default::default());
                self.blobs.follow_cold_start();
                self.keep_old_originals();
                // A cluster that is only being founded has no offset, and nothing to forget.
                if *id_offset != 0 {
                    self.memos.doubt.get_or_insert(Doubt::ColdStart);
                    self.call_witnesses();
                }
                self.seen_draining.values_mut().for_each(|it| it.has_nothing_aside = false);
            }
            Change::BeginUpload(pending) => self.uploads.push(pending.clone()),
            Change::EndUpload(first) => self.end_uploads(|ids| ids.start == first.0),
            Change::RegisterWorker(worker) => {
                self.seek_on_newcomer(worker);
                self.change_service(worker, |meta| meta.workers.register(worker))
            }
            Change::RosterStored(count) => {
                let changes = &mut self.memos.roster_changes;
                changes.drain(..changes.len().min(*count as usize));
            }
            Change::Roster(change @ RosterChange::Forget(worker)) => {
                self.change_service(worker, |meta| meta.workers.apply(change, meta.rules));
                if !self.workers.contains(worker) {
                    self.forget_worker(worker);
                }
            }
            Change::Roster(change) => self.workers.apply(change, self.rules),
            Change::Delivering(job) => self.begin_handover(*job),
            Change::Delivered(job) => self.note_delivered(*job),
            Change::WorkersGone(workers) => {
                let passing =
                    workers.iter().filter(|name| self.workers.compute_only.contains(*name));
                passing.for_each(|name| _ = self.places.remove(name));
                self.workers.note_gone(workers)
            }
            Change::SeenDraining(workers) => {
                let draining = workers.iter().filter(|(name, _)| self.draining.contains(name));
                self.seen_draining.extend(draining.cloned());
            }
            Change::Place((worker, place)) => self.set_place(worker, place),
            Change::Holders(moves) => self.record_holders(moves),
            Change::Configure(Setting::Slots(slots)) => self.slots = Some(*slots),
            Change::Configure(Setting::UplinkSlots(rack, slots)) => {
                self.uplinks.set(rack.as_deref(), *slots)
            }
            Change::Configure(Setting::KeepOutputs(keep)) => self.keep_outputs = Some(*keep),
            Change::Configure(Setting::StoreRoom(room)) => self.store_room = *room,
            Change::Configure(Setting::StoreCopies(copies)) => self.store_copies = *copies,
            Change::Configure(Setting::Drain(worker, is_draining)) => {
                self.change_service(worker, |meta| match is_draining {
                    true => _ = meta.draining.insert(worker.clone()),
                    false => _ = meta.draining.remove(worker),
                });
                self.note_drained_witness(worker, *is_draining);
                self.seen_draining.retain(|name, _| self.draining.contains(name));
            }
        }
        // A data set that is added has its id only once its request has been applied.
        if matches!(change, Change::Requested(_) | Change::Edit(_) | Change::Adoption(_)) {
            self.repeat_awaited_withdrawals();
        }
        self.settle_stores();
        self.forget_departed_labels();
        self.forget_unneeded_members();
        if change.may_free_lanes() {
            self.settle_erasures();
        }
    }

    /// Why [`MetaState::apply`] would refuse a change. A repeat of one that was made is not
    /// refused.
    pub fn check(&self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::Submit { spec, .. } if self.repeated_job(spec)?.is_none() => {
                self.check_room_for_blobs()?;
                self.check_countable(None, spec)?;
                self.input_size(spec)?;
                self.reads_of(spec)?;
                let attachments = &spec.program.attachments;
                attachments.iter().try_for_each(|it| self.attachment_block(it).map(drop))
            }
            Change::Add { dataset, owner, token, .. } => match self
                .added_by(&dataset.name, token)?
            {
                Some(entry)
                    if entry.first_files() != dataset_identity(dataset)
                        || entry.dataset.copies.confirmed_at() != dataset.copies.confirmed_at()
                        || is_stored(&entry.dataset) != is_stored(dataset) =>
                {
                    Err(entry.token_conflict())
                }
                Some(_) => Ok(()),
                None => self.receipts.check_new_dataset((&dataset.name, owner), token, true),
            },
            Change::Remove(name) | Change::Expire(name)
                if let Some(user) = self.attachments_in_use().get(name.as_str()) =>
            {
                Err(Refusal::conflict(format!("{user} needs {name}")))
            }
            Change::Remove(name) | Change::Expire(name)
                if let Some(job) = self.first_reader(name) =>
            {
                Err(Refusal::conflict(format!("job {job} reads {name}; wait for it or cancel it")))
            }
            Change::Edit(edit) => self.check_edit(edit),
            Change::Settle(settlement) => self.check_settlement(settlement),
            Change::Link { dataset, id, url, step } => self.check_link((dataset, id), url, step),
            Change::Delivering(job) => self.check_handover(*job),
            Change::Store(store, change) => self.check_store_change(*store, change),
            Change::Adoption(step) => self.check_step(step),
            Change::Share(sharing) => match &sharing.resource {
                Resource::Dataset(name) if !self.datasets.contains_key(name) => {
                    Err(MetaState::no_dataset(name))
                }
                Resource::Job(job) if !self.jobs.contains_key(job) => Err(MetaState::no_job(*job)),
                _ => self.access.check(sharing),
            },
            Change::Revoke(all, _)
                if self.revoked.len().max(self.revoked_holders.len()) + all.len() > MAX_REVOKED =>
            {
                Err(Refusal::too_large(format!(
                    "{MAX_REVOKED} credentials can be revoked at most; let replaced ones expire"
                )))
            }
            Change::Configure(Setting::StoreCopies(copies)) => {
                bounds::limits::check_copies(*copies)
            }
            Change::Configure(Setting::Slots(0) | Setting::UplinkSlots(_, Some(0))) => {
                Err(Refusal::invalid("a switch needs at least one slot"))
            }
            _ => Ok(()),
        }
    }

    /// The job that an earlier submission of this spec became.
    pub fn job_of(&self, spec: &JobSpec) -> Option<JobId> {
        let same =
            |record: &JobRecord| record.spec.token == spec.token && record.spec.user == spec.user;
        self.jobs.iter().rev().find(|(_, record)| same(record)).map(|(job, _)| *job)
    }

    /// Like [`MetaState::job_of`], but refuses a token that was used with other options or other
    /// content, because that job's output would be a wrong answer.
    pub fn repeated_job(&self, spec: &JobSpec) -> Result<Option<JobId>, Refusal> {
        let repeats = |earlier: &JobRecord| {
            let is_as_strict = spec.sets_aside_bad_files == earlier.spec.sets_aside_bad_files;
            self.fingerprint(spec).repeats(&earlier.fingerprint)
                && runs_as(spec, &earlier.spec)
                && (is_as_strict || self.rules == Rules::Version8)
        };
        match self.job_of(spec) {
            None if let Some(job) = self.receipts.job_with_token(&spec.user, &spec.token) => {
                Err(Refusal::conflict(format!(
                    "this token belongs to job {job}, which ended long ago and is forgotten; use a \
                     new token to run the job again"
                )))
            }
            Some(job)
                if let Program { kind, revision, .. } = &self.jobs[&job].spec.program
                    && *kind == spec.program.kind
                    && *revision != spec.program.revision =>
            {
                Err(Refusal::conflict(format!(
                    "this token belongs to job {job}, whose revision {revision} of `{kind}` may give \
                     another answer; use a new token, or `sluice wait {job}` for that job's outcome"
                )))
            }
            Some(job) if !repeats(&self.jobs[&job]) => Err(Refusal::conflict(format!(
                "this token belongs to job {job}, which has other options or input; \
                     use a new token"
            ))),
            job => Ok(job),
        }
    }

    fn fingerprint(&self, spec: &JobSpec) -> Fingerprint {
        let identity = |name| self.datasets.get(name).map(Entry::countable_identity);
        let datasets = dataset_names(&spec.inputs).map(identity).collect();
        Fingerprint { request: bounds::request_hashes::of_job(spec), datasets }
    }

    /// The data set that an earlier request with this token added, or a refusal if another request
    /// has taken the name. The caller must check that the files are the same.
    pub fn added_by(&self, name: &str, token: &str) -> Result<Option<&Entry>, Refusal> {
        match self.datasets.get(name) {
            None => Ok(None),
            Some(entry @ Entry { origin: Origin::Client { token: earlier }, .. })
                if earlier == token =>
            {
                Ok(Some(entry))
            }
            Some(_) if self.is_vacant(name) => Ok(None),
            Some(_) => Err(Refusal::conflict(format!(
                "a data set {name} exists; add to it with `sluice data add`, or choose another name"
            ))),
        }
    }

    /// Whether a data set of this name is only what a failed adoption has left.
    fn is_vacant(&self, name: &str) -> bool {
        let has_failed = self.datasets.get(name).is_some_and(|entry| entry.failure().is_some());
        has_failed && self.first_reader(name).is_none()
    }

    /// Adds a data set, unless its name is taken. The repeat of a failed adoption leaves it as it is,
    /// so that its job is found again.
    fn add(&mut self, entry: Entry) {
        let name = &entry.dataset.name;
        if self.is_vacant(name) && self.datasets[name].origin != entry.origin {
            self.remove(&entry.dataset.name);
        }
        let name = entry.dataset.name.clone();
        if !self.datasets.contains_key(&name) {
            self.blobs.commit_files(&entry.dataset.files);
        }
        self.datasets.entry(name.clone()).or_insert(entry);
        self.record_files(&name);
    }

    pub fn entry(&self, name: &str) -> Result<&Entry, Refusal> {
        self.datasets.get(name).ok_or_else(|| MetaState::no_dataset(name))
    }

    pub fn no_dataset(name: &str) -> Refusal {
        Refusal::not_found(format!("there is no data set {name}; `sluice data ls` lists them"))
    }

    pub fn no_job(job: JobId) -> Refusal {
        Refusal::not_found(format!("there is no job {job}; `sluice jobs` lists them"))
    }

    /// The oldest unfinished job that reads a data set.
    fn first_reader(&self, name: &str) -> Option<JobId> {
        let input = Input::Dataset(name.into());
        self.jobs.iter().find(|(_, job)| job.spec.inputs.contains(&input)).map(|(job, _)| *job)
    }

    /// The files that a job would read if it were accepted now.
    pub fn files<'a>(&'a self, spec: &'a JobSpec) -> Result<Vec<&'a DataFile>, Refusal> {
        self.files_for(None, spec)
    }

    /// A job's input as it was when the job was accepted, in the order by which splits name their
    /// files. A forecast's job has not been accepted.
    pub fn input_of<'a>(
        &'a self,
        job: JobId,
        spec: &'a JobSpec,
    ) -> Result<Vec<&'a DataFile>, Refusal> {
        self.files_for(self.jobs.contains_key(&job).then_some(job), spec)
    }

    fn files_for<'a>(
        &'a self,
        job: Option<JobId>,
        spec: &'a JobSpec,
    ) -> Result<Vec<&'a DataFile>, Refusal> {
        self.input_size(spec)?;
        let mut files = Vec::new();
        for input in &spec.inputs {
            match input {
                Input::File(file) => files.push(file),
                Input::Dataset(name) => files.extend(self.entry(name)?.files_for(job)),
            }
        }
        Ok(files)
    }

    /// How much a job would read if it were accepted now. Input that no job can read is refused.
    pub fn input_size(&self, spec: &JobSpec) -> Result<InputSize, Refusal> {
        let (mut size, mut seen) = (InputSize::default(), BTreeSet::new());
        for input in &spec.inputs {
            let (name, more) = match input {
                Input::File(file @ DataFile { location: Location::Shared(_), .. })
                    if file.unproved == Unproved::default() =>
                {
                    (file.name.clone(), InputSize::of_file(file))
                }
                Input::File(file) => {
                    return Err(Refusal::invalid(format!("{} is not a shared file", file.name)));
                }
                // Its summaries tell more than its rows do.
                Input::Dataset(name) if self.version_named(name).is_some() => {
                    return Err(Refusal::invalid(format!(
                        "data:{name} lies in a cohort store, where no job can read it; fetch it, and \
                         give the job its files"
                    )));
                }
                Input::Dataset(name) => {
                    (format!("data:{name}"), InputSize::of_dataset(self.entry(name)?))
                }
            };
            if let Some(name) = seen.replace(name) {
                return Err(Refusal::invalid(format!(
                    "{name} is given twice; give each input once"
                )));
            }
            size.add(more);
        }
        let is_adopting = |name| self.datasets.get(name).is_some_and(|it| it.adoption.is_some());
        match size.files == 0 && !dataset_names(&spec.inputs).any(is_adopting) {
            true => Err(Refusal::invalid("the job has no input")),
            false => Ok(size),
        }
    }

    fn unfinished(&mut self, job: JobId) -> Option<&mut JobRecord> {
        self.jobs.get_mut(&job).filter(|record| record.end.is_none())
    }

    fn submit(&mut self, spec: &Arc<JobSpec>, submitted_unix_ms: u64) {
        if self.job_of(spec).is_some() {
            return;
        }
        self.last_job += 1;
        let mut accepted = spec.clone();
        // Files that are found later must not change the numbers of the others.
        if let Some(growing) = self.growing_input(spec) {
            let growing = Input::Dataset(growing.dataset.name.clone());
            Arc::make_mut(&mut accepted).inputs.sort_by_key(|input| *input == growing);
        }
        if !spec.program.attachments.is_empty() {
            for attachment in &mut Arc::make_mut(&mut accepted).program.attachments {
                attachment.block = self.attachment_block(attachment).ok().cloned();
            }
        }
        let with_sheet = |(mut reads, files): (Reads, _)| {
            reads.sheet = self.sheet_to_record(spec);
            (reads, files)
        };
        let (reads, files) = self.reads_of(spec).map(with_sheet).unwrap_or_default();
        self.note_late_lanes(spec);
        let mut labels = self.label_rules(&spec.program, dataset_names(&spec.inputs));
        Arc::make_mut(&mut labels).files = files;
        if labels != spec.program.labels {
            Arc::make_mut(&mut accepted).program.labels = labels;
        }
        let record = JobRecord {
            spec: accepted,
            fingerprint: self.fingerprint(spec),
            lineage: self.lineage(spec),
            counted: self.counted_by(spec),
            submitted_unix_ms,
            plan: None,
            checkpoint: Default::default(),
            end: None,
            is_delivered: false,
            handover: self.new_handover(spec),
            unchecked_files: Vec::new(),
            appended: Default::default(),
            reads: Arc::new(reads),
        };
        self.jobs.insert(JobId(self.last_job), record);
        self.remember_choice(spec);
        if self.jobs.len() > REMEMBERED_JOBS {
            self.forget_a_job();
        }
    }

    /// Forgets the oldest job of the user who has most, if too many jobs are no longer needed.
    fn forget_a_job(&mut self) {
        let mut by_user = BTreeMap::new();
        let needed = self.last_deliveries();
        let needed = BTreeSet::from_iter(needed);
        for (job, record) in self.jobs.iter().filter(|(job, _)| !needed.contains(job)) {
            if record.end.is_some() && !self.datasets.contains_key(&output_name(*job)) {
                by_user.entry(&record.spec.user).or_insert((0, *job)).0 += 1;
            }
        }
        let counted: usize = by_user.values().map(|(count, _)| count).sum();
        if counted > REMEMBERED_JOBS
            && let Some((_, oldest)) = by_user.into_values().max()
        {
            self.jobs.remove(&oldest);
            self.access.forget(&Resource::Job(oldest));
        }
    }

    fn end(
        &mut self,
        job: JobId,
        ending: &Ending,
        report: &JobReport,
        committed_unix_ms: u64,
        provenance: &Option<Arc<Provenance>>,
    ) {
        if self.unfinished(job).is_none() {
            return;
        }
        let (state, message) = match ending {
            Ending::Version(new) => {
                let refused = |refusal: Refusal| Ending::Failed(refusal.reason);
                let ending = self.add_version(job, new).map_or_else(refused, Ending::Committed);
                if let Ending::Committed(_) = ending {
                    self.record_columns(job, new);
                }
                return self.end(job, &ending, report, committed_unix_ms, &None);
            }
            Ending::Committed(_) => (JobState::Committed, None),
            Ending::Failed(reason) => (JobState::Failed, Some(reason.clone())),
            Ending::Cancelled => (JobState::Cancelled, None),
        };
        self.record_sheet(job, state == JobState::Committed);
        self.resolve_choice(job);
        if state != JobState::Committed || !report.bad_files.0.is_empty() {
            self.forget_paths(job);
        }
        if state == JobState::Committed && self.rules == Rules::Present {
            self.record_set_aside(job, &report.bad_files);
        }
        let Some(record) = self.unfinished(job) else { return };
        let unchecked_files = std::mem::take(&mut record.unchecked_files);
        record.end = Some((state, message, JobReport { unchecked_files, ..report.clone() }));
        record.checkpoint = Default::default();
        record.appended = Default::default();
        let names = record.spec.legend.names_for(record.plan.take().as_deref());
        // The large fields are no longer needed, and dropping the inputs lets them be removed.
        let spec = Arc::make_mut(&mut record.spec);
        (spec.bound_hints, spec.program.folders, spec.cohort) = Default::default();
        spec.program.submitter = None;
        let inputs = std::mem::take(&mut spec.inputs);
        let mut input_paths = Arc::unwrap_or_clone(std::mem::take(&mut spec.delivered_inputs));
        *spec.legend = Legend { names, ..Legend::default() };
        let options = std::mem::take(&mut spec.program.options);
        let shared_options = spec.program.shared_options.take();
        spec.program.labels = spec.program.labels.as_submitted().into();
        if let Ending::Committed(parts) = ending {
            input_paths.extend(datasets::input_paths::to_remember(&inputs));
            let program = Program { options, shared_options, ..spec.program.clone() };
            let dataset = Arc::new(Dataset {
                name: output_name(job),
                files: parts.clone(),
                copies: spec.copies,
            });
            let entry = Entry::new(dataset, &spec.user, Origin::Job { program, committed_unix_ms });
            self.audit.append(output_entry(job, &entry.owner, Action::Write, committed_unix_ms));
            self.blobs.commit_files(parts);
            let owner = entry.owner.clone();
            let entry = Entry { sources: self.sources_of(&inputs), ..entry };
            self.datasets.insert(
                output_name(job),
                Entry { provenance: provenance.clone(), input_paths, ..entry },
            );
            if provenance.is_some() {
                self.forget_old_provenances(&owner);
            }
        }
        for name in dataset_names(&inputs) {
            if report.store.is_some() && state == JobState::Committed {
                self.note_night(job, name);
            }
            if state == JobState::Committed {
                self.note_counted(job, name);
            }
            self.review_readers(name);
            self.forget_old_versions(name);
            self.prune_originals(name);
        }
        self.blobs.end_job(job, state);
    }

    fn remove(&mut self, name: &str) {
        if let Resource::Job(job) = Resource::in_catalog(name) {
            self.blobs.end_output(job, Departure::Removed);
        }
        let Some(entry) = self.take_out(name, Departure::Removed) else { return };
        self.blobs.remove_files(&entry.dataset.files);
        self.note_removed_adoptions(name, &entry.dataset.files);
        self.end_uses_by(&entry);
    }

    fn expire(&mut self, name: &str) {
        if let Resource::Job(job) = Resource::in_catalog(name)
            && let Some(output) = self.datasets.get(name).cloned()
            && self.hide(job, &output) == Departure::Removed
        {
            self.remove_with_attachments(name);
        } else if let Some(entry) = self.take_out(name, Departure::Expired) {
            self.blobs.give_up_files(&entry.dataset.files);
        }
    }

    /// Returns the entry, unless its blobs are a store's.
    fn take_out(&mut self, name: &str, why: Departure) -> Option<Entry> {
        let entry = self.datasets.remove(name)?;
        self.access.forget(&Resource::Dataset(name.into()));
        self.receipts.note_removed(&entry);
        self.receipts.retire_token(&entry);
        self.pass_samples_on(&entry);
        if let Resource::Job(job) = Resource::in_catalog(name) {
            self.forget_paths(job);
        }
        (!self.take_out_of_stores(&entry, why)).then_some(entry)
    }

    /// The outputs in the catalog, with their jobs.
    pub fn outputs(&self) -> impl Iterator<Item = (JobId, &Entry)> {
        self.datasets.iter().filter_map(|(name, entry)| match Resource::in_catalog(name) {
            Resource::Job(job) if matches!(entry.origin, Origin::Job { .. }) => Some((job, entry)),
            _ => None,
        })
    }

    /// Whether this has ever been the [`MetaState::id_offset`] in this history.
    pub fn has_had_epoch(&self, epoch: u64) -> bool {
        epoch == self.id_offset || self.earlier_epochs.contains(&epoch)
    }

    fn record_holders(&mut self, moves: &[(BlobId, Vec<String>)]) {
        self.record_holders_of_stand_ins(moves);
        let moves: FxHashMap<_, _> = moves.iter().map(|(blob, holders)| (*blob, holders)).collect();
        let versions = self.stores.values().flat_map(|store| store.versions().keys());
        let versions = BTreeSet::from_iter(versions.copied().map(output_name));
        for (name, entry) in &mut self.datasets {
            if versions.contains(name)
                || !entry.kept_blocks().any(|block| moves.contains_key(&block.blob))
            {
                continue;
            }
            for file in entry.kept_files_mut() {
                let Location::Blocks(blocks) = &mut file.location else { continue };
                for block in blocks {
                    if let Some(holders) = moves.get(&block.blob) {
                        block.holders.clone_from(holders);
                    }
                }
            }
        }
    }
}

/// The data sets among a job's inputs.
pub fn dataset_names(inputs: &[Input]) -> impl Iterator<Item = &String> {
    inputs.iter().filter_map(|it| if let Input::Dataset(name) = it { Some(name) } else { None })
}

/// Every block of some files, with its file.
pub fn blocks<'a>(
    files: impl IntoIterator<Item = &'a DataFile>,
) -> impl Iterator<Item = (&'a DataFile, &'a Block)> {
    files.into_iter().flat_map(|file| {
        let blocks = if let Location::Blocks(blocks) = &file.location { &blocks[..] } else { &[] };
        blocks.iter().map(move |block| (file, block))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Submits a job and ends it.
    fn run(meta: &mut MetaState, token: &str, ending: Ending) -> JobId {
        let file = DataFile::new("reads".into(), 9, None, Location::Shared(PlainFile::default()));
        let spec = Arc::new(JobSpec::new(token, Program::new("sort", ""), vec![Input::File(file)]));
        meta.apply(&Change::Submit { spec: spec.clone(), unix_ms: 0 });
        let (job, report) = (meta.job_of(&spec).unwrap(), Box::default());
        meta.apply(&Change::End {
            job,
            ending,
            report,
            unix_ms: 0,
            provenance: None,
            profile: None,
        });
        job
    }

    fn with_many_outputs() -> MetaState {
        let mut meta = MetaState::default();
        for token in 0..REMEMBERED_JOBS {
            run(&mut meta, &token.to_string(), Ending::Committed(Vec::new()));
        }
        meta
    }

    #[test]
    fn the_latest_jobs_are_remembered_however_many_outputs_are_kept() {
        let mut meta = with_many_outputs();
        let first = run(&mut meta, "first", Ending::Cancelled);
        let second = run(&mut meta, "second", Ending::Cancelled);
        assert!(meta.jobs.contains_key(&first), "it ended a moment ago");

        for _ in 2..REMEMBERED_JOBS {
            meta.last_job += 1;
            meta.jobs.insert(JobId(meta.last_job), meta.jobs[&second].clone());
        }
        run(&mut meta, "one more", Ending::Cancelled);
        assert!(meta.jobs.contains_key(&first));
        run(&mut meta, "too many", Ending::Cancelled);
        assert!(!meta.jobs.contains_key(&first) && meta.jobs.contains_key(&second));
        assert_eq!(meta.jobs.len(), 2 * REMEMBERED_JOBS + 1);
    }
}
