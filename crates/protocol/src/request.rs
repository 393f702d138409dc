//! What clients ask and are answered. Every request can safely be repeated.

use crate::{
    AuditReport, BlobId, ContentHash, Credential, Dataset, Forecast, JobId, JobSpec, JobStatus,
    JobTrace, Program, Purpose, RevokedHolder, Serial, Sharing, Term, UploadFile,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A client's request. The leader answers only after confirming that it still leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Request {
    /// Run a job. Answered by [`Reply::Job`] once the submission is durable.
    Submit(JobSpec),
    /// Answered by [`Reply::Forecast`]. Runs nothing.
    Plan(JobSpec),
    /// Answered by [`Reply::Job`] when the job ends or `timeout` has passed, whichever is first.
    Status { job: JobId, timeout: Duration },
    /// Answered by [`Reply::Job`], which is committed if the commit came first.
    Cancel(JobId),
    /// Answered by [`Reply::Jobs`].
    Jobs,
    /// Answered by [`Reply::Cluster`].
    Cluster,
    /// Answered by [`Reply::Datasets`].
    Datasets,
    /// Answered by [`Reply::Dataset`], or by the first [`Reply::Page`] if that would be large.
    Dataset(String),
    /// The same, with only the files of these names.
    NamedFiles((String, Vec<String>)),
    /// Upload files. Transfers follow on this session, and [`Reply::Done`] once every block is
    /// synced [often enough](crate::Copies::confirmed_at). A repeat has the same `token`, and files of the same content.
    /// With an `edit`, they are added to a data set that exists, and get as many copies as it has.
    Put {
        name: String,
        token: String,
        files: Vec<UploadFile>,
        block_bytes: u64,
        copies: crate::Copies,
        edit: Option<Edit>,
    },
    /// Make a data set of what the workers have in `folder`, which is absolute or below one of
    /// their roots. Answered by [`Reply::Done`]. A repeat has the same `token` and `folder`, and
    /// finds the same files there. With an `edit`, they are added to a data set that exists.
    Adopt { name: String, token: String, folder: String, options: AdoptOptions, edit: Option<Edit> },
    /// Take these files out of a data set, all or none. Answered by [`Reply::Done`]. A repeat has the
    /// same `token`.
    RemoveFiles { name: String, token: String, files: Vec<String> },
    /// Withdraw labels from a data set, readmit them, or give its reads to others. It is an edit like that.
    Consent { name: String, token: String, consent: crate::Consent },
    /// Say what that would do. Answered by [`Reply::Preview`].
    Preview { name: String, consent: crate::Consent },
    /// List a data set's files `from` this place on, with their labels. Answered by [`Reply::FilePage`].
    FilePage { name: String, from: u32 },
    /// Trace a data set, and some of its withdrawn `labels`. Answered by [`Reply::Descendants`].
    Descendants { name: String, labels: BTreeSet<String> },
    /// Send these blobs by transfers on this session. Answered by [`Reply::Done`] when all are
    /// stored.
    Fetch(Vec<BlobId>),
    /// Delete a data set. Answered by [`Reply::Done`].
    Remove(String),
    /// Change a setting of the running cluster; operators only. Answered by [`Reply::Done`].
    Configure(Setting),
    /// Changes the roster of workers.
    EditRoster(crate::RosterEdit),
    /// Measure the switch of an idle cluster; operators only. Answered by [`Reply::Probe`].
    Probe,
    /// Answered by [`Reply::Trace`].
    Trace(JobId),
    /// Delete the blobs that are set aside or in the trash on the workers that are up; operators only. Answered by
    /// [`Reply::Done`].
    Purge,
    /// Send the piece of a backup that begins at `offset`; operators only. Offset 0 takes a new
    /// backup. Answered by [`Reply::Backup`].
    Backup { offset: u64 },
    /// Let some users and groups use a resource. Answered by [`Reply::Done`].
    Share(Sharing),
    /// Undo that. Downloads and jobs that depend on it are stopped. Answered by [`Reply::Done`].
    Unshare(Sharing),
    /// Answered by [`Reply::Sharings`].
    Sharings,
    /// The latest entries of the audit log. Answered by [`Reply::Audit`].
    Audit { last: u32 },
    /// Shut these credentials out for good; operators only. Answered by [`Reply::Done`].
    Revoke(Vec<Credential>, Option<RevokedHolder>),
    /// Answered by [`Reply::Revoked`].
    Revoked,
    /// Run tasks on the holders of an output's parts. Each result arrives as a
    /// [`FromLeader::Exported`](crate::FromLeader::Exported), and [`Reply::Done`] after the last.
    Export(crate::Export),
    /// Have a running `job`'s parts rendered in this output `format` as they are made, for an export
    /// that will follow its commit. It is only a hint, and is answered at once by [`Reply::Done`].
    RenderAhead { job: JobId, format: String },
    /// List the parts that begin a running `job`'s output, `from` this one on, as far as they are
    /// finished. They may be exported, but may yet change, and the last part is never among them. The
    /// answer is a [`Reply::Dataset`], with the program if it has the first part.
    FinishedParts { job: JobId, from: u32 },
    /// List paths of files that the cluster reads where they lie, so that no delivery replaces them:
    /// the input of this job and of those that have yet to end, and the adopted files. The
    /// [`Reply::Paths`] has only what the caller may see, and of many files one in each folder. It has
    /// the destination, which is the text, if a file there is read by a data set or a job that she may
    /// not see, or if one of the files that she describes is read under another path.
    InputPaths((Option<JobId>, String, Vec<FileStamp>)),
    /// Ask some workers what they have at these paths, [of which there may be few](MAX_PATHS_TO_EXAMINE).
    /// Answered by [`Reply::Sightings`].
    Examine(Vec<String>),
    /// Removes a cohort store that no output and no job uses. The reply is [`Reply::Done`].
    RemoveStore {
        /// Its data set.
        name: String,
        /// Its [id](crate::StoreStatus::id).
        store: String,
    },
    /// Record that a `job`'s whole output, or its changes, have been published. That counts only if the
    /// job is the caller's own. An operator speaks for this `user`. Answered by [`Reply::Done`].
    /// Before it delivers changes, a client sends this with `is_done` false, which is refused if a later
    /// night has taken their place.
    Delivered { job: JobId, user: String, is_done: bool },
    /// Describe the job whose output has this name, or the job that the data set of this name stands for.
    /// Answered by [`Reply::Topic`].
    Topic(String),
    /// A data set's files from this place on. Answered by [`Reply::Page`].
    Page { name: String, from: u32 },
    /// Have a holder read one adopted `file` of a data set, for what the catalog does not know of it.
    /// Answered by [`Reply::Undeclared`].
    Undeclared { name: String, file: String, sought: crate::Sought },
    /// Answered by [`Reply::Done`] once most workers have stored every [`Memo`](crate::Memo) so far. Only then is
    /// a revocation, an unsharing or a withdrawal sure to outlast a restore.
    StoreMemos,
    /// End all jobs that a user has submitted in this role; operators only. Answered by [`Reply::Done`] once none is left.
    StopJobsOf { user: String, role: crate::Role },
    /// Supplies what the catalog has as unknown.
    Settle(Settlement),
    /// Take a step of the export or the import of a data set.
    Carry { name: String, step: crate::Carry },
}

/// A fact that an upgrade has left unknown, as its owner supplies it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Settlement {
    /// Of this data set's files whose links are unknown, none was adopted by a link that is still in use.
    NoLinks(String),
    /// What the readers of a job's output get in place of its options.
    SharedOptions {
        /// The job.
        job: crate::JobId,
        /// The options.
        options: crate::SharedOptions,
        /// The attachment's data set, if they are too large to be sent.
        attached: Option<String>,
    },
    /// This data set's objects are archived if S3 [hides](crate::Verdict::Hidden) them.
    #[serde(with = "crate::encoding::since::Variant::<9>")]
    Archived(String),
    /// The content that has been counted is the one that is meant, and not that of a copy which was left out.
    #[serde(with = "crate::encoding::since::Variant::<9>")]
    CountedContent(FileOfDataset),
    /// Like [`Settlement::Archived`], and also if S3 hides all of them. The leader chooses between the two.
    #[serde(with = "crate::encoding::since::Variant::<9>")]
    AllArchived(String),
}

/// Names one file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileOfDataset {
    /// The data set.
    pub dataset: String,
    /// The file's name in it.
    pub file: String,
}

/// See [`Request::Examine`].
pub const MAX_PATHS_TO_EXAMINE: usize = 64;

/// What a file looks like under every mount of its file system.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileStamp {
    /// Its name, without any folder.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// As in a [`Stamp`](crate::Stamp).
    pub modified_ns: i64,
    /// Likewise.
    pub changed_ns: i64,
}

impl Request {
    /// Whether it may change the cluster's state, so that a lost answer leaves its sender in doubt.
    pub fn changes_something(&self) -> bool {
        use Request::*;
        match self {
            Carry { step, .. } => {
                use crate::Carry::*;
                !matches!(step, Transcript { .. } | Fetch { .. } | MayFetch)
            }
            Submit(_)
            | Cancel(_)
            | StopJobsOf { .. }
            | Put { .. }
            | Adopt { .. }
            | Remove(_)
            | RemoveFiles { .. }
            | Consent { .. }
            | RemoveStore { .. }
            | Settle(_)
            | Configure(_)
            | EditRoster(_)
            | Purge
            | Delivered { .. }
            | Share(_)
            | Unshare(_)
            | Revoke(..) => true,
            Plan(_)
            | Status { .. }
            | Jobs
            | Cluster
            | Datasets
            | Dataset(_)
            | NamedFiles(_)
            | Topic(_)
            | Page { .. }
            | Preview { .. }
            | FilePage { .. }
            | Descendants { .. }
            | Undeclared { .. }
            | Fetch(_)
            | Export(_)
            | RenderAhead { .. }
            | FinishedParts { .. }
            | Probe
            | Backup { .. }
            | Sharings
            | InputPaths(_)
            | Examine(_)
            | Revoked
            | StoreMemos
            | Audit { .. }
            | Trace(_) => false,
        }
    }
}

/// A random number that a command puts on every try of one request. Unlike a token, it is never used
/// by another command.
pub type Nonce = u128;

/// Whether the program that sent this nonce has made up the token itself, so that no earlier one can have
/// used it. Its nonces and its tokens all begin with the same 64 random bits.
pub fn is_own_token(token: &str, nonce: Nonce) -> bool {
    token.len() == 32 && token.starts_with(&format!("{:016x}", nonce >> 64))
}

/// One try of a request that changes something. If an earlier try has taken effect, the answer is
/// that one's, whatever has happened since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Try {
    /// The reply repeats it. Each try has a higher one than the last.
    pub number: u64,
    /// The same for all tries.
    pub nonce: Nonce,
    /// Whether an earlier try has gone unanswered, and so may have taken effect.
    pub is_in_doubt: bool,
    /// What is asked.
    pub request: Request,
    /// What else must hold for it.
    pub proviso: Option<Proviso>,
}

/// Something that a request depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Proviso {
    /// A [`Request::Submit`] also begins this adoption, under its own token. Both take effect, or
    /// neither does.
    Adopting(NewAdoption),
    /// A [`Request::Remove`] is meant only for the data set that has this [`DatasetSummary::id`]. It
    /// is done if that one is gone. An empty id says that the command has seen none of that name.
    Removing(String),
}

/// The lazy adoption of one of a job's inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewAdoption {
    /// The new data set.
    pub name: String,
    /// The folder on the workers.
    pub folder: String,
    /// Which of its files are taken.
    pub options: AdoptOptions,
}

/// What else happens to a data set in the one step in which it gains some files. Jobs that were
/// accepted before that step read the data set as it was.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    /// The names of the files that it loses. It must have each of them.
    pub remove: Vec<String>,
    /// Whether a new file may take the place of one that has its name and other content.
    pub replace: bool,
}

/// Which files an adoption takes, and the checks that it is told to skip.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdoptOptions {
    /// The paths of the files below the folder, or none for all that are there. Each must be found,
    /// so nothing can be left out, and it does not matter which other workers are down.
    pub only: Arc<BTreeSet<String>>,
    /// Who must answer if no files are named.
    pub roll_call: crate::RollCall,
    /// Which files it takes if none are named. By default, what [their names imply](crate::FileKind::implied_by).
    // This and the next three are off by default, and are explained at --for, --flat, --trust-copies and
    // --lazy in crates/sluice/src/data.rs. See journal/complete-input.md, journal/identity-of-data.md and
    // journal/first-night.md.
    pub kind: Option<crate::FileKind>,
    /// Leave the folder's subfolders out.
    pub is_flat: bool,
    /// Hash only one copy of each file now. The others must agree with it in their lengths and their first
    /// and last bytes, and are hashed when they are first read.
    pub trust_copies: bool,
    /// Make the data set at once, and let it gain its files as the workers list them. Jobs can read
    /// it meanwhile. The files are hashed as they are mapped, or else when their workers are idle.
    pub is_lazy: bool,
    /// How many copies each file should have. By default that is two if a quarter of the data set's files have two.
    pub copies: Option<crate::DeclaredCopies>,
    /// Pass over the files that the data set does not have already.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub takes_no_new_files: bool,
}

/// Something that an operator can change while the cluster runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    /// How many transfers the switch carries at once.
    Slots(u32),
    /// How long outputs are kept after their commit; `None` is for ever.
    KeepOutputs(Option<Duration>),
    /// Give this worker no new work and copy its data elsewhere (`true`), or undo that.
    Drain(String, bool),
    /// How much room the cohort stores may take.
    StoreRoom(crate::StoreRoom),
    /// How many copies they keep.
    StoreCopies(crate::Copies),
    /// How many transfers an uplink carries each way: this rack's, or else that of every rack which has no
    /// number of its own. Without a number, the earlier one is taken back.
    UplinkSlots(Option<String>, Option<u32>),
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// It is done, durably.
    Done,
    /// One job.
    Job(Box<JobStatus>),
    /// Every job that is remembered and that the caller may see, oldest first.
    Jobs(Vec<JobStatus>),
    /// How a job would run.
    Forecast(Forecast),
    /// The workers and the slots.
    Cluster(ClusterStatus),
    /// As much of the catalog as the caller may see.
    Datasets(Vec<DatasetSummary>),
    /// One data set and, if it is a job's output, the program that can assemble it.
    Dataset(Dataset, Option<Program>),
    /// Some files of a data set.
    FilePage(crate::FilePage),
    /// What a change of consent would do.
    Preview(Box<crate::Preview>),
    /// The jobs that may have a data set's records.
    Descendants(crate::Descendants),
    /// The switch's measured capacity.
    Probe(ProbeResult),
    /// One job, and its history if this leader has seen it run and still remembers that.
    Trace(Box<JobStatus>, Option<Arc<JobTrace>>),
    /// A piece of a backup.
    Backup(BackupPiece),
    /// What the caller has shared, and what is shared with the caller.
    Sharings(Vec<Sharing>),
    /// Entries of the audit log.
    Audit(AuditReport),
    /// The credentials that have been revoked.
    Revoked(Vec<Serial>),
    /// Paths of files, or URLs of objects.
    Paths(Vec<String>),
    /// For each worker that has answered, the file at each path, if it can open one.
    Sightings(Vec<Vec<Option<crate::Sighting>>>),
    /// The job that a look-up is about.
    Topic(Box<crate::Topic>),
    /// Some of a data set's files.
    Page(Box<DatasetPage>),
    /// Whether the file has such records.
    Undeclared(crate::Shown),
    /// A page of what an export or an import must know.
    Transcript(Box<crate::Transcript>),
}

/// A piece of the list of a data set's files, which can be larger than one message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetPage {
    /// The data set, with only those files.
    pub dataset: Dataset,
    /// As in [`Reply::Dataset`].
    pub program: Option<Program>,
    /// Whether no file follows.
    pub is_last: bool,
    /// Pages that differ in this do not belong together, since the data set was edited in between.
    pub state: ContentHash,
}

/// A piece of a backup of the schedulers' metadata, which can be larger than one message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupPiece {
    /// The hash of the whole backup. Pieces with different hashes do not belong together.
    pub hash: ContentHash,
    /// The length of the whole backup.
    pub total_bytes: u64,
    /// The piece.
    pub bytes: Vec<u8>,
}

/// An entry of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatasetSummary {
    /// Its name.
    pub name: String,
    /// Who made it.
    pub owner: String,
    /// How many files it has.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// The fewest machines, among those up, that hold any one block or adopted file. Where there are
    /// several racks, copies that are all in one count as one.
    pub copies: u32,
    /// How many machines should.
    pub wanted_copies: u8,
    /// If it is adopted lazily and does not have all of its files: what it waits for, or why it never
    /// will have them.
    #[serde(default)]
    pub incomplete: Option<String>,
    /// How many copies of its files have yet to be hashed.
    #[serde(default)]
    pub unproved_copies: u64,
    /// How many of its files have copies that differ.
    #[serde(default)]
    pub differing_files: u64,
    /// How many of its adopted files have a stand-in for a copy that is missing.
    #[serde(default)]
    pub stand_ins: u64,
    /// How many of its adopted files lie on shared storage. Those lack no copies, whichever workers are up.
    #[serde(default)]
    pub on_shared_storage: u64,
    /// Tells it from any earlier or later data set of its name.
    #[serde(default)]
    pub id: String,
    /// The workers without which it was adopted.
    #[serde(default)]
    pub absent: crate::Absent,
    /// Whether some of it is on several machines that are up, but only in one of several racks.
    #[serde(default)]
    pub lacks_second_rack: bool,
    /// How many copies it was confirmed at. Any further one that is wanted is made in idle slots.
    #[serde(default)]
    pub needed_copies: u8,
    /// Its cohort stores.
    #[serde(default)]
    pub stores: Vec<crate::StoreStatus>,
    /// Present if it is a version of a cohort store. Its files are then only that version's summaries,
    /// while its copies are the fewest of any blob that it is read from.
    #[serde(default)]
    pub version: Option<crate::VersionStatus>,
    /// The URLs of the cohorts that it was exported to or imported from. Only its owner and the operators are told.
    #[serde(default)]
    pub exports: Vec<String>,
    /// Whether a new leader has yet to hear from some workers, so that there may be more copies.
    #[serde(default, with = "crate::encoding::since::OptionalField::<9>")]
    pub awaits_workers: bool,
}

/// The cluster as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The leader's term.
    pub term: Term,
    /// How many transfers may run at once.
    pub slots: u32,
    /// What a slot carries, in bytes a second.
    pub port_rate: u64,
    /// Slots in use, rounded up.
    pub busy_slots: u32,
    /// The racks' uplinks, if any are stated.
    #[serde(default)]
    pub uplinks: Vec<crate::UplinkStatus>,
    /// Pairs of nodes with bytes waiting for a slot.
    pub waiting_transfers: u64,
    /// Transfers completed in this term.
    pub transfers: u64,
    /// Their bytes.
    pub bytes: BTreeMap<Purpose, u64>,
    /// The bytes of the small answers to look-ups in this term, which took no slot.
    #[serde(default)]
    pub answer_bytes: u64,
    /// How long transfers took, and how long slots stood idle.
    pub slot_times: Box<SlotTimes>,
    /// Every worker that is up or holds data.
    pub workers: Vec<WorkerStatus>,
    /// Every scheduler. The leader's state machine knows of none and leaves this for the server to
    /// fill in.
    pub schedulers: Vec<SchedulerStatus>,
    /// Why they are slow to commit, if they are.
    pub slow_commit: Option<String>,
    /// The longest that the leader has taken over one event in this term. The server fills this in too.
    #[serde(default)]
    pub longest_step_s: f64,
}

/// How the slots' time was spent in this term, by the leader's clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotTimes {
    /// From a transfer's grant to the report of its last byte.
    pub transfer: crate::Histogram,
    /// From a slot's falling free to its next grant, if bytes were waiting for all of that time.
    pub idle: crate::Histogram,
}

/// A scheduler as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchedulerStatus {
    /// Its number in `--peers`.
    pub id: u64,
    /// Where it takes sessions.
    pub address: String,
    /// Whether it is the leader.
    pub leads: bool,
    /// Whether it has recently taken part in the quorum.
    pub up: bool,
}

/// A worker as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Its name.
    pub name: String,
    /// Its machine.
    pub machine: String,
    /// Its rack, if it has named one.
    pub rack: Option<String>,
    /// What its port carries in a second, if it has said so.
    pub port_rate: Option<u64>,
    /// Where it takes transfers.
    pub address: String,
    /// Whether it has a session.
    pub up: bool,
    /// Whether an operator is emptying it.
    pub draining: bool,
    /// Whether it is draining and nothing depends on it any more.
    pub drained: bool,
    /// The threads that run its tasks.
    pub threads: u32,
    /// Splits that it is mapping.
    pub mapping: u32,
    /// Input bytes that it maps in a second, as last measured.
    pub speed: f64,
    /// The size of its blobs.
    pub stored_bytes: u64,
    /// How many of its blobs are set aside: kept, although the catalog does not know them, because
    /// the schedulers may have been restored from a backup that is older than they are.
    pub set_aside_blobs: u64,
    /// Room left on its disk.
    pub free_bytes: u64,
    /// How many of its disks it does without.
    #[serde(default)]
    pub failed_disks: u32,
    /// Why it is taken to be sick, and so given less work, if it is.
    #[serde(default)]
    pub symptom: Option<Symptom>,
    /// Whether it only maps, and holds nothing that is confirmed.
    #[serde(default)]
    pub compute_only: bool,
    /// For how many more seconds it may be down without being replaced, if an operator has said so.
    #[serde(default)]
    pub maintenance_s: Option<f64>,
}

/// What is wrong with a worker that is up, but far slower than the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    /// Its port is slow.
    SlowPort {
        /// The bytes that it carries in a second.
        rate: u64,
    },
    /// Its disk is slow to make data durable.
    SlowSync {
        /// How long a sync takes at least.
        seconds: u64,
    },
    /// Its disk is read too slowly to keep its port busy.
    SlowReads {
        /// The bytes that it reads in a second.
        rate: u64,
    },
}

impl std::fmt::Display for Symptom {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Symptom::SlowPort { rate } => {
                write!(out, "its port carries only {:.2} Mbit/s", rate as f64 * 8e-6)
            }
            Symptom::SlowSync { seconds } => {
                write!(out, "its disk takes {seconds} s or more to sync")
            }
            Symptom::SlowReads { rate } => {
                write!(out, "its disk reads only {:.2} MB/s", rate as f64 * 1e-6)
            }
        }
    }
}

/// What a probe found. Rates are of payload, in bytes a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProbeResult {
    /// What each machine's port carried.
    pub ports: Vec<ProbedPort>,
    /// The measurements of the core, in order. There are none if no two fast ports are joined by it.
    pub steps: Vec<ProbeStep>,
    /// The best rate of a single transfer.
    pub port_rate: u64,
    /// The most that the switch carried, as a multiple of one transfer's rate.
    pub slots: u32,
    /// Whether more transfers than that were tried. If not, the switch may carry more.
    pub filled: bool,
    /// The configured number of slots, which the probe did not exceed.
    pub configured_slots: u32,
    /// The port rate that the schedulers were given.
    pub configured_port_rate: u64,
}

/// One machine's port, as a probe found it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProbedPort {
    /// The machine.
    pub machine: String,
    /// The best rate of any of its transfers.
    pub rate: u64,
    /// The rate that its workers state, headers included.
    pub stated_rate: Option<u64>,
}

/// One measurement of a probe.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProbeStep {
    /// How many transfers ran at once.
    pub transfers: u32,
    /// Their combined rate.
    pub rate: u64,
}
