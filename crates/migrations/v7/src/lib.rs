//! The state machine of version 7, frozen. It replays the logs of versions 3 to 7 by the rules that they had.
//!
//! Nothing here may change its meaning, and it depends on no other crate of the workspace. Only
//! `sluice-migrations` uses it, which converts the resulting state to the live one.

#![allow(missing_docs, reason = "the live crates explain what is still true of it")]

pub mod abandoned;
pub mod access;
pub mod attachments;
pub mod audit;
pub mod baseline;
pub mod bases;
pub mod blob_ranges;
pub mod checkpoint;
pub mod cohort;
pub mod deliveries;
pub mod descendants;
pub mod duplicates;
pub mod earlier;
pub mod edits;
pub mod file_index;
pub mod input_paths;
pub mod kept;
pub mod known_workers;
pub mod lazy_adoption;
pub mod limits;
pub mod memos;
pub mod missed_copies;
pub mod profiles;
pub mod protocol;
pub mod receipts;
pub mod removed_hashes;
pub mod rereads;
pub mod sheet_lines;
pub mod sheets;
pub mod stand_ins;
pub mod topics;
pub mod withdrawals;
pub mod witnesses;

pub use bases::Provenance;
pub use edits::DatasetEdit;
pub use known_workers::{Place, RosterChange};
pub use lazy_adoption::AdoptionState;
pub use lazy_adoption::{AdoptionStep, LazyAdoption};
pub use memos::Doubt;
pub use missed_copies::{CopySearch, SearchStep};
pub use profiles::Profiles;
pub use receipts::{Asker, Requested};
pub use rereads::FilesReread;
pub use stand_ins::{StandIn, StandInBlobs, StandIns};

use crate::access::{AccessLists, output_entry};
use crate::audit::AuditLog;
use crate::blob_ranges::BlobRanges;
use crate::cohort::{Fate, NewVersion, Store, StoreChange, StoreId};
use crate::limits::InputSize;
use crate::protocol::encoding::Version;
use crate::protocol::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

const REMEMBERED_JOBS: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetaState {
    pub cluster: Option<u128>,
    pub last_job: u64,
    pub cold_start_term: Option<Term>,
    pub id_offset: u64,
    pub earlier_epochs: BTreeSet<u64>,
    pub removed_blobs: BlobRanges,
    pub expired_blobs: BlobRanges,
    pub jobs: BTreeMap<JobId, JobRecord>,
    pub datasets: BTreeMap<String, Entry>,
    pub slots: Option<u32>,
    pub keep_outputs: Option<Option<Duration>>,
    pub draining: BTreeSet<String>,
    pub workers: known_workers::KnownWorkers,
    pub uploads: Vec<PendingUpload>,
    pub access: AccessLists,
    pub audit: AuditLog,
    pub revoked: BTreeMap<Serial, Role>,
    pub revoked_holders: BTreeSet<RevokedHolder>,
    pub profiles: Profiles,
    pub receipts: receipts::Receipts,
    pub restores: Vec<u128>,
    pub cold_starts: Vec<u64>,
    pub rereads: rereads::Rereads,
    pub skipped_to: JobId,
    pub output_ages: BTreeMap<JobId, Duration>,
    pub memos: memos::Memos,
    pub seen_draining: BTreeMap<String, SeenWorker>,
    pub places: BTreeMap<String, Place>,
    pub uplinks: Uplinks,
    pub stores: BTreeMap<StoreId, Store>,
    pub store_room: StoreRoom,
    pub store_copies: Copies,
    pub stand_ins: StandIns,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub stand_in_blobs: StandInBlobs,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub fills: cohort::Fills,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub lately_removed_blobs: BlobRanges,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub erased_blobs: BlobRanges,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub abandoned: abandoned::Abandoned,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub removed_hashes: removed_hashes::RemovedHashes,
    #[serde(skip)]
    pub replayed: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeenWorker {
    pub machine: String,
    pub has_nothing_aside: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    pub spec: Arc<JobSpec>,
    pub submitted_unix_ms: u64,
    pub fingerprint: Fingerprint,
    pub lineage: Option<ContentHash>,
    pub counted: Option<topics::Counted>,
    pub plan: Option<Arc<JobPlan>>,
    pub checkpoint: checkpoint::Checkpoint,
    pub end: Option<(JobState, Option<String>, JobReport)>,
    pub is_delivered: bool,
    #[serde(with = "encoding::since::OptionalField::<7>")]
    pub speaks_for: BTreeSet<String>,
    #[serde(with = "encoding::since::OptionalField::<7>")]
    pub handover: deliveries::Handover,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub request: ContentHash,
    pub datasets: Vec<Option<ContentHash>>,
}

impl Fingerprint {
    fn repeats(&self, earlier: &Fingerprint) -> bool {
        let mut datasets = self.datasets.iter().zip(&earlier.datasets);
        self.request == earlier.request && datasets.all(|(now, then)| now.is_none() || now == then)
    }
}

fn runs_as(spec: &JobSpec, earlier: &JobSpec) -> bool {
    let how = |it: &JobSpec| (it.reuse, it.priority, it.reducers, it.stages, it.waves, it.changes);
    how(spec) == how(earlier)
        && spec.split_bytes.or(earlier.split_bytes) == earlier.split_bytes
        && spec.partition_bytes.or(earlier.partition_bytes) == earlier.partition_bytes
}

pub type Absences = BTreeMap<String, Absent>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub dataset: Arc<Dataset>,
    pub identity: ContentHash,
    pub owner: String,
    pub origin: Origin,
    pub history: edits::History,
    pub adoption: Option<LazyAdoption>,
    pub provenance: Option<Arc<Provenance>>,
    pub making: Option<receipts::Making>,
    pub absences: Absences,
    pub input_paths: Vec<String>,
    #[serde(skip)]
    pub index: file_index::FileIndex,
    pub sources: Option<BTreeSet<String>>,
    pub withdrawals: Arc<withdrawals::Withdrawals>,
    pub searches: Vec<Arc<CopySearch>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Client { token: String },
    Job { program: Program, committed_unix_ms: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingUpload {
    pub owner: String,
    pub request: ContentHash,
    pub first: BlobId,
    pub blocks: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Found(u128),
    Submit {
        spec: Arc<JobSpec>,
        unix_ms: u64,
    },
    Plan {
        job: JobId,
        plan: Arc<JobPlan>,
    },
    End {
        job: JobId,
        ending: Ending,
        report: Box<JobReport>,
        unix_ms: u64,
        provenance: Option<Arc<Provenance>>,
        profile: Option<Arc<Profile>>,
    },
    Add {
        dataset: Arc<Dataset>,
        owner: String,
        token: String,
        absences: Absences,
    },
    Remove(String),
    Holders(Vec<(BlobId, Vec<String>)>),
    Configure(Setting),
    BeginUpload(PendingUpload),
    EndUpload(BlobId),
    RegisterWorker(String),
    ColdStart {
        term: Term,
        job_gap: u64,
        id_offset: u64,
        mark: u64,
    },
    Restore(Box<MetaState>),
    Share(Sharing),
    Unshare(Sharing),
    Audit(Vec<AuditEntry>),
    Revoke(Vec<Credential>, Option<RevokedHolder>),
    Edit(Arc<DatasetEdit>),
    Adoption(Arc<AdoptionStep>),
    Divide((JobId, Division)),
    Requested(Arc<Requested>),
    Reread(Arc<FilesReread>),
    Expire(String),
    Elapsed(Duration),
    Recall(Vec<Memo>),
    RightsChecked(()),
    WorkersGone(Vec<String>),
    NoteOnRoster(String),
    NumberSkipped,
    SeenDraining(Vec<(String, SeenWorker)>),
    Place((String, Option<Place>)),
    Delivered(JobId),
    Roster(RosterChange),
    Store(StoreId, Arc<StoreChange>),
    Checkpoint(JobId, Arc<checkpoint::CheckpointUpdate>),
    StandIns {
        added: Vec<StandIn>,
        dropped: BTreeSet<BlobId>,
    },
    Search(String, Arc<SearchStep>),
    Delivering(JobId),
    StandInsServe {
        dataset: String,
        blobs: Vec<BlobId>,
    },
    EndClaims(BTreeSet<BlobId>),
    RosterStored(u64),
    Dismiss(String, Role),
}

impl Change {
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Committed(Vec<DataFile>),
    Failed(String),
    Cancelled,
    Version(Box<NewVersion>),
}

pub fn output_name(job: JobId) -> String {
    format!("job-{job}")
}

pub fn hash_of(value: &impl Serialize) -> ContentHash {
    ContentHash::of(&postcard::to_stdvec(value).unwrap_or_default())
}

pub fn identity<'a>(files: impl Iterator<Item = (&'a String, ContentHash)>) -> ContentHash {
    hash_of(&BTreeMap::from_iter(files))
}

fn dataset_identity(dataset: &Dataset) -> ContentHash {
    identity(dataset.files.iter().map(|file| (&file.name, file.identity())))
}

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
            withdrawals: Arc::default(),
            searches: Vec::new(),
        }
    }

    pub fn token_conflict(&self) -> Refusal {
        Refusal::conflict(format!(
            "a data set {} exists, and this token added it with other files or options, such as the \
             number of copies, or it has been edited since; remove it or choose another name",
            self.dataset.name
        ))
    }
}

impl MetaState {
    pub fn history(&self) -> (Vec<u128>, Vec<u64>) {
        (self.cluster.iter().chain(&self.restores).copied().collect(), self.cold_starts.clone())
    }

    pub fn epoch(&self) -> Option<u64> {
        let is_started = self.cold_start_term.is_some();
        self.cluster.map(|_| if is_started { self.id_offset } else { !self.id_offset })
    }

    fn restore(&mut self, backup: &MetaState) {
        let spares_stores = !self.replays(6);
        *self = MetaState { cold_start_term: None, uploads: Vec::new(), ..backup.clone() };
        if spares_stores {
            self.restore_stores();
        }
        // The time to keep outputs may have been raised since.
        self.keep_outputs = Some(None);
        let reason = "it had not ended when the schedulers' backup was taken; submit it again";
        for &job in backup.jobs.keys() {
            self.end(job, &Ending::Failed(reason.into()), &JobReport::default(), 0, &None);
        }
        self.settle_stores();
        // Another history may have had these blobs added again. What is left of them is set aside.
        (self.removed_hashes, self.expired_blobs) = Default::default();
        self.removed_blobs = self.erased_blobs.clone();
        self.stand_in_blobs.given_up.clear();
    }

    pub fn apply(&mut self, change: &Change) {
        if catch_unwind(AssertUnwindSafe(|| self.apply_if_allowed(change))).is_err() {
            tracing::error!("a change in the log could not be completed; please report this bug");
        }
    }

    fn end_upload_of(&mut self, change: &Change) {
        let files = match change {
            Change::Add { dataset, .. } => &dataset.files,
            Change::Edit(edit) => &edit.added.files,
            _ => return,
        };
        let blobs = BTreeSet::from_iter(blocks(files).map(|(_, Block { blob, .. })| blob.0));
        self.uploads.retain(|it| blobs.range(it.first.0..it.first.0 + it.blocks).next().is_none());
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
                if let Ending::Committed(_) = ending {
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
            }
            Change::Requested(requested) => self.apply_requested(requested),
            Change::Reread(files) => self.note_reread(files),
            Change::Edit(edit) => self.edit(edit),
            Change::Adoption(step) => self.take_step(step),
            Change::Store(store, change) => self.change_store(*store, change),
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
            }
            Change::Revoke(all, holder) => self.revoke(all, holder),
            Change::Recall(held) => {
                self.recall_claims(held);
                self.reprieve_readmitted(held);
                self.repeat_lost_withdrawals(change);
                self.recall(held)
            }
            Change::NoteOnRoster(worker) => self.remember([Fact::OnRoster(worker.clone())]),
            Change::Dismiss(user, role) => {
                self.dismiss_jobs(user, *role, JobId(self.last_job));
                self.remember([Fact::Dismissed(user.clone(), *role)])
            }
            Change::NumberSkipped => self.skip_a_number(),
            Change::RightsChecked(()) => {
                self.repeat_lost_withdrawals(change);
                self.note_ended_path_readers();
                self.dismiss_witnesses();
                (self.memos.doubt, self.memos.waiting) = Default::default()
            }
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
                self.spare_unfinished_work();
                self.keep_old_originals();
                self.lately_removed_blobs = BlobRanges::default();
                // A cluster that is only being founded has no offset, and nothing to forget.
                if *id_offset != 0 {
                    self.memos.doubt.get_or_insert(Doubt::ColdStart);
                    self.call_witnesses();
                }
                self.seen_draining.values_mut().for_each(|it| it.has_nothing_aside = false);
            }
            Change::BeginUpload(pending) => self.uploads.push(pending.clone()),
            Change::EndUpload(first) => self.end_upload(*first),
            Change::RegisterWorker(worker) => {
                self.seek_on_newcomer(worker);
                self.change_service(worker, |meta| meta.workers.register(worker))
            }
            Change::RosterStored(count) => {
                let changes = &mut self.memos.roster_changes;
                changes.drain(..changes.len().min(*count as usize));
            }
            Change::Roster(change @ RosterChange::Forget(worker)) => {
                self.change_service(worker, |meta| meta.workers.apply(change));
                if !self.workers.contains(worker) {
                    self.forget_worker(worker);
                    if !self.replays(6) {
                        self.stop_seeking_on(worker);
                    }
                }
            }
            Change::Roster(change) => self.workers.apply(change),
            Change::Delivering(job) => self.begin_handover(*job),
            Change::Delivered(job) => self.note_delivered(*job),
            Change::WorkersGone(workers) => self.workers.note_gone(workers),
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
        self.settle_stores();
    }

    pub fn check(&self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::Submit { spec, .. } if self.repeated_job(spec)?.is_none() => {
                self.check_countable(None, spec)?;
                self.input_size(spec)?;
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
            Change::Configure(Setting::StoreCopies(copies)) => limits::check_copies(*copies),
            Change::Configure(Setting::Slots(0) | Setting::UplinkSlots(_, Some(0))) => {
                Err(Refusal::invalid("a switch needs at least one slot"))
            }
            _ => Ok(()),
        }
    }

    pub fn job_of(&self, spec: &JobSpec) -> Option<JobId> {
        let same =
            |record: &JobRecord| record.spec.token == spec.token && record.spec.user == spec.user;
        self.jobs.iter().rev().find(|(_, record)| same(record)).map(|(job, _)| *job)
    }

    pub fn repeated_job(&self, spec: &JobSpec) -> Result<Option<JobId>, Refusal> {
        let repeats = |earlier: &JobRecord| {
            self.fingerprint(spec).repeats(&earlier.fingerprint) && runs_as(spec, &earlier.spec)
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
        Fingerprint { request: earlier::hashes::of_job(spec), datasets }
    }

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

    fn is_vacant(&self, name: &str) -> bool {
        let has_failed = self.datasets.get(name).is_some_and(|entry| entry.failure().is_some());
        has_failed && self.first_reader(name).is_none()
    }

    fn add(&mut self, mut entry: Entry) {
        if !self.replays(6) {
            Arc::make_mut(&mut entry.withdrawals).no_sheet_until = Some(JobId(self.last_job));
        }
        let name = &entry.dataset.name;
        if self.is_vacant(name) && self.datasets[name].origin != entry.origin {
            self.remove(&entry.dataset.name);
        }
        self.datasets.entry(entry.dataset.name.clone()).or_insert(entry);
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

    fn first_reader(&self, name: &str) -> Option<JobId> {
        let input = Input::Dataset(name.into());
        self.jobs.iter().find(|(_, job)| job.spec.inputs.contains(&input)).map(|(job, _)| *job)
    }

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
        let labels = self.label_rules(&spec.program, dataset_names(&spec.inputs));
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
            speaks_for: self.spoken_for_by(spec),
        };
        self.jobs.insert(JobId(self.last_job), record);
        if self.jobs.len() > REMEMBERED_JOBS {
            self.forget_a_job();
        }
    }

    fn forget_a_job(&mut self) {
        // A log from before there were receipts made no difference between users.
        let tells_users = !self.replays(5) || self.receipts.are_kept();
        let mut by_user = BTreeMap::new();
        let needed = self.naming_jobs().chain(self.last_deliveries());
        let needed = BTreeSet::from_iter(needed.filter(|_| !self.replays(6)));
        for (job, record) in self.jobs.iter().filter(|(job, _)| !needed.contains(job)) {
            if record.end.is_some() && !self.datasets.contains_key(&output_name(*job)) {
                let user = tells_users.then_some(&record.spec.user);
                by_user.entry(user).or_insert((0, *job)).0 += 1;
            }
        }
        // Version 4 counted the needed jobs too. Its logs must forget what they did then, since they may
        // use a forgotten job's token for a new job.
        let counted = match self.replays(4) {
            true => self.jobs.len(),
            false => by_user.values().map(|(count, _)| count).sum(),
        };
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
        let Some(record) = self.unfinished(job) else { return };
        let (state, message) = match ending {
            Ending::Version(new) => {
                let refused = |refusal: Refusal| Ending::Failed(refusal.reason);
                let ending = self.add_version(job, new).map_or_else(refused, Ending::Committed);
                return self.end(job, &ending, report, committed_unix_ms, &None);
            }
            Ending::Committed(_) => (JobState::Committed, None),
            Ending::Failed(reason) => (JobState::Failed, Some(reason.clone())),
            Ending::Cancelled => (JobState::Cancelled, None),
        };
        record.end = Some((state, message, report.clone()));
        record.checkpoint = Default::default();
        let names = record.spec.legend.names_for(record.plan.take().as_deref());
        // The large fields are no longer needed, and dropping the inputs lets them be removed.
        let spec = Arc::make_mut(&mut record.spec);
        (spec.bound_hints, spec.program.folders, spec.cohort) = Default::default();
        spec.program.submitter = None;
        let inputs = std::mem::take(&mut spec.inputs);
        let mut input_paths = Arc::unwrap_or_clone(std::mem::take(&mut spec.delivered_inputs));
        *spec.legend = Legend { names, ..Legend::default() };
        let options = std::mem::take(&mut spec.program.options);
        let shared_options = spec.program.shared_options.as_mut().map(std::mem::take);
        spec.program.labels = spec.program.labels.as_submitted().into();
        if let Ending::Committed(parts) = ending {
            input_paths.extend(input_paths::to_remember(&inputs));
            let program = Program { options, shared_options, ..spec.program.clone() };
            let dataset = Arc::new(Dataset {
                name: output_name(job),
                files: parts.clone(),
                copies: spec.copies,
            });
            let entry = Entry::new(dataset, &spec.user, Origin::Job { program, committed_unix_ms });
            self.audit.append(output_entry(job, &entry.owner, Action::Write, committed_unix_ms));
            self.remember_sheet(job);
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
            self.review_readers(name);
            self.forget_old_versions(name);
            self.end_in_stores(name, job, state);
        }
    }

    fn remove(&mut self, name: &str) {
        let Some(entry) = self.take_out(name, Fate::Removed) else { return };
        self.note_removed(&entry.dataset.files);
        self.note_removed_adoptions(name, &entry.dataset.files);
        self.end_uses_by(&entry);
    }

    fn expire(&mut self, name: &str) {
        // Version 5 left the blobs to be set aside.
        if let Some(entry) = self.take_out(name, Fate::Expired).filter(|_| !self.replays(5)) {
            self.expired_blobs.note(&entry.dataset.files);
            self.trace_expired_output(&entry);
        }
    }

    fn take_out(&mut self, name: &str, fate: Fate) -> Option<Entry> {
        let entry = self.datasets.remove(name)?;
        self.access.forget(&Resource::Dataset(name.into()));
        self.receipts.note_removed(&entry);
        if !self.replays(6) {
            self.receipts.retire_token(&entry);
        }
        (!self.take_out_of_stores(name, fate)).then_some(entry)
    }

    pub fn outputs(&self) -> impl Iterator<Item = (JobId, &Entry)> {
        self.datasets.iter().filter_map(|(name, entry)| match Resource::in_catalog(name) {
            Resource::Job(job) if matches!(entry.origin, Origin::Job { .. }) => Some((job, entry)),
            _ => None,
        })
    }

    fn note_removed(&mut self, files: &[DataFile]) {
        self.removed_blobs.note(files);
        self.lately_removed_blobs.note(files);
        if !self.replays(6) {
            self.removed_hashes.note(files);
        }
    }

    fn note_removed_runs(&mut self, runs: Vec<std::ops::Range<u64>>) {
        self.removed_blobs.note_runs(runs.clone());
        self.erased_blobs.note_runs(runs);
    }

    pub fn was_removed(&self, blob: BlobId) -> bool {
        self.removed_blobs.contains(blob)
    }

    pub fn has_expired(&self, blob: BlobId) -> bool {
        self.expired_blobs.contains(blob)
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

pub fn dataset_names(inputs: &[Input]) -> impl Iterator<Item = &String> {
    inputs.iter().filter_map(|it| if let Input::Dataset(name) = it { Some(name) } else { None })
}

pub fn blocks<'a>(
    files: impl IntoIterator<Item = &'a DataFile>,
) -> impl Iterator<Item = (&'a DataFile, &'a Block)> {
    files.into_iter().flat_map(|file| {
        let blocks = if let Location::Blocks(blocks) = &file.location { &blocks[..] } else { &[] };
        blocks.iter().map(move |block| (file, block))
    })
}
