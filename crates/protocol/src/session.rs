//! The session between a node and the leader.

use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How often a node sends a heartbeat.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// How long either side waits for a message before it closes the session. The leader answers a
/// heartbeat, unless it has just sent something else.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a worker that is told to stop has for passing its work on.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a worker judges whether its long tasks are making progress.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// How long a worker keeps a blob in its trash, unless room is short.
pub const KEEP_TRASH: Duration = Duration::from_secs(7 * 86_400);

/// The revision that a worker announces of a kind of job that it may not run. No job has it.
pub const REFUSED_REVISION: u32 = 0;

/// The first message of a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// A worker's name, or a client's user.
    pub name: String,
    /// The machine that the node is on. Nodes of one machine share a port of the switch and fail
    /// together.
    pub machine: String,
    /// The cluster that this node's disk belongs to, if it has ever joined one. Any other cluster
    /// refuses the node.
    pub cluster: Option<u128>,
    /// The node's clock.
    pub clock: Time,
    /// What a worker has. A client has none.
    pub worker: Option<Inventory>,
}

/// All that a worker holds. The leader believes this, not its own memory, so a worker that comes
/// back with an old or empty disk is never asked for what it no longer has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// Where it takes transfers.
    pub address: String,
    /// The threads that run its tasks.
    pub threads: u32,
    /// Input bytes a second, by a short calibration. Measurements on real work replace it.
    pub speed: f64,
    /// Room left on its disk.
    pub free_bytes: u64,
    /// How many of its disks it does without.
    pub failed_disks: u32,
    /// Its synced blobs.
    pub blobs: Vec<BlobId>,
    /// What it holds for jobs. This does not outlive its process.
    pub jobs: Vec<JobHoldings>,
    /// The [`Program::revision`] of each kind of job that it knows, or [`REFUSED_REVISION`].
    pub revisions: BTreeMap<String, u32>,
    /// The files of which it has kept runs, and [of which kinds](crate::KeptRun::listed_key).
    pub kept: Vec<FileKey>,
    /// The blobs of which it keeps a copy that has failed a read.
    pub damaged: Vec<BlobId>,
    /// What it remembers for the schedulers.
    pub memos: Vec<Memo>,
    /// The rack that it is in, if it was told.
    pub rack: Option<String>,
    /// What its machine's port carries, in bytes a second, if it was told.
    pub port_rate: Option<u64>,
    /// The transfers that have lately ended before their last byte, with its end of each.
    pub unfinished: Vec<(TransferId, crate::End)>,
    /// Its kernel's boot id, unless it was told its machine. Workers with the same are on one
    /// machine, whatever their host names.
    pub kernel: Option<String>,
    /// The blobs in its trash.
    pub trash: Vec<BlobId>,
    /// The epochs of the latest leaders that have [welcomed](FromLeader::Welcome) it.
    pub epochs: Vec<u64>,
    /// The labels of its blobs, also of those that are damaged or in its trash.
    pub labels: Vec<LabelledIds>,
    /// Whether it only maps, and is to hold nothing that is confirmed.
    pub is_compute_only: bool,
    /// The files of data sets of which an open job has left kept runs, each with the input bytes that those cover.
    pub lately_kept: Vec<(FileKey, u64)>,
}

/// From a node to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLeader {
    /// The node is alive.
    Heartbeat {
        /// Its clock, read before this was sent.
        clock: Time,
        /// Room left on its disk.
        free_bytes: u64,
    },
    /// Something happened to a transfer.
    Transfer(TransferId, TransferEvent),
    /// A client asks for a slot, for bytes that it will fetch by its own means.
    Borrow(Borrow),
    /// A map is done.
    Mapped(JobId, Mapped),
    /// A flush is done.
    Flushed(JobId, MapOutput),
    /// A reduce is done.
    Reduced(JobId, Part),
    /// A task failed.
    Failed(JobId, TaskId, Failure),
    /// A read found this blob missing, damaged or unreadable, and the worker no longer lists it.
    LostBlob(BlobId),
    /// The answer to [`FromLeader::List`], with its number.
    Listed(u64, Result<Vec<FoundFile>, String>),
    /// A client's request, with a number that the reply repeats.
    Request(u64, Request),
    /// A transfer left this blob here. This is reported separately, because a transfer that was
    /// aborted just as it finished is never reported as stored.
    Kept(BlobId),
    /// The worker has had a flush, a reduce, a stage task or a whole file's map of this job for a whole
    /// [`PROGRESS_INTERVAL`], and all of those are getting on or are in line behind tasks that are.
    Progress(JobId),
    /// A task has something to tell the job's user. This comes before the task's result.
    Warning(JobId, String),
    /// What the review has found that makes this blob. This too comes before the task's result.
    Reviewed(JobId, BlobId, crate::Review),
    /// How far the [`FromLeader::List`] with this number has come with hashing its files.
    Hashed(u64, HashProgress),
    /// A stage task is done.
    StageDone(JobId, StageOutput),
    /// The answer to [`FromLeader::Check`]: the files that failed, by their numbers.
    Checked(JobId, Vec<(u32, Failure)>),
    /// The result of the [`ExportOrder`] with this number.
    Exported(u64, Result<Exported, Failure>),
    /// The step of a look-up that has this number is running, and has made progress since it last said so.
    StepAdvanced(u64),
    /// A worker asks for a slot, to use shared storage that lies behind the switch. It is answered
    /// like a [`Borrow`].
    BorrowForStorage {
        /// The worker's name for the loan.
        number: u64,
        /// Which way the bytes go.
        access: StorageAccess,
        /// About how many there are.
        bytes: u64,
    },
    /// The worker's syncs take at least this long. It says so every second, and says nothing while
    /// they take less than one.
    SlowSync(std::time::Duration),
    /// The worker has hashed an unproved copy, by mapping it or as it was asked to.
    HashedCopy(HashedCopy),
    /// A change to [`Inventory::kept`].
    KeptFiles {
        /// The files of which it now has runs.
        gained: Vec<FileKey>,
        /// Those of which it no longer has any.
        lost: Vec<FileKey>,
    },
    /// The answer to [`FromLeader::FindKept`].
    Offered(JobId, Offer),
    /// The answer to [`FromLeader::TellReads`] for one map output, by file. It is empty if the worker has lost that.
    Reads(JobId, MapOutputId, BTreeMap<u32, FileReads>),
    /// The answer to [`FromLeader::Sample`].
    Sampled(JobId, PartitionSample),
    /// Takes the place of [`ToLeader::Request`] for a request that changes something.
    Try(Box<crate::Try>),
    /// A report or an order of this job did not fit in a message, so the job cannot go on.
    TooLarge(JobId),
    /// The worker holds this blob, whatever it has said before.
    FoundBlob(BlobId),
    /// A blob that a transfer has brought is slow to sync, and has got through one of its syncs.
    Syncing(BlobId),
    /// Comes before the [`ToLeader::Listed`] with this number, and says why that may lack files.
    Unmounted((u64, String)),
    /// What the roster should have of this worker, in place of the latest [`FromLeader::Storage`].
    Storage(crate::Storage),
    /// The next findings of the [`Examination`] with this number. Without any, it says that work goes on.
    Examined(u64, Vec<Finding>),
    /// The answer to [`FromLeader::ReadBlobs`]: its number, and the blobs that were sound.
    BlobsRead((u64, Vec<BlobId>)),
    /// Some copy of an adopted file may no longer be as the worker last said.
    CopiesInDoubt,
    /// The answer to the [`FromLeader::StoreMemos`] with this number.
    MemosStored(u64),
    /// The answer to [`FromLeader::AskAbout`] if not even a damaged file of the blob is here.
    NoRemains(BlobId),
    /// The worker has been told to stop. The leader ends its session once no job would lose work by that.
    Stopping,
    /// The worker has obeyed a [`FromLeader::Wipe`], and nothing of that is left on any of its disks.
    Wiped,
    /// Some files of the next [`ToLeader::Listed`], which has no room for all.
    ListedAhead(Vec<FoundFile>),
}

impl ToLeader {
    /// Whether it is a client's request, which a [`FromLeader::Reply`] will answer.
    pub fn is_request(&self) -> bool {
        matches!(self, ToLeader::Request(..) | ToLeader::Try(_))
    }

    /// The number of a request and its refusal, if this error says that it was too large to decode.
    pub fn refusal_after(error: &std::io::Error) -> Option<(u64, Refusal)> {
        let cause: &crate::encoding::TooHeavy = error.get_ref()?.downcast_ref()?;
        let it =
            Try { number: 0, nonce: 0, is_in_doubt: false, request: Request::Jobs, proviso: None };
        let requests = [ToLeader::Request(0, Request::Jobs), ToLeader::Try(it.into())];
        let number = requests.iter().find_map(|like| cause.number_if_like(like))?;
        Some((number, Refusal::too_large(format!("{cause}; ask for less at a time"))))
    }
}

/// From the leader to a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromLeader {
    /// The first message. Transfers of earlier sessions have ended with them.
    Welcome {
        /// The cluster's identity.
        cluster: u128,
        /// The leader's term. A node that has seen a later one in the same epoch hangs up.
        term: Term,
        /// The limits on every transfer of this session.
        socket_limits: SocketLimits,
        /// Changes whenever all schedulers have been down at once. They may then have been restored
        /// from a backup, so terms of different epochs cannot be compared.
        epoch: u64,
    },
    /// The first and only message, from a scheduler that does not lead: the leader's address.
    Redirect(String),
    /// The last message: the session is refused or ended, for this reason.
    Goodbye(String),
    /// The answer to a heartbeat.
    Heartbeat,
    /// An order about a transfer.
    Transfer(TransferOrder),
    /// What became of the [`Borrow`] with this number.
    Loan(u64, Loan),
    /// Comes before the job's first task or transfer in each session.
    Open(JobId, Arc<Program>),
    /// Comes before the job's first flush or reduce in each session, and again whenever the plan
    /// gains a division.
    Plan(JobId, Arc<JobPlan>),
    /// Map a split.
    Map(JobId, MapTask),
    /// Stop this attempt and drop its run, without a report.
    Abandon(JobId, AttemptId),
    /// Flush the runs of these attempts as one map output.
    Flush(JobId, MapOutputId, Vec<AttemptId>),
    /// Reduce a partition.
    Reduce(JobId, ReduceTask),
    /// The job has ended: stop its tasks and drop all that is held for it, except finished blobs.
    Close(JobId),
    /// Delete these blobs for good, from the trash too. Keep one that has another owner or hash than those given.
    Delete(Option<OwnerId>, Vec<(BlobId, Option<ContentHash>)>),
    /// List and hash the files below a folder. The fourth field is as [`Program::folders`], and the last
    /// says whose listing it is.
    List(u64, String, AdoptOptions, Option<Vec<String>>, String),
    /// The roster has this storage of the worker's.
    Storage(crate::Storage),
    /// The answer to [`ToLeader::Request`].
    Reply(u64, Result<Reply, Refusal>),
    /// How far all workers together have come with the adoption that has this request's number.
    Hashed(u64, HashProgress),
    /// The first and only message, from a scheduler that knows of no leader.
    NoLeader(NoLeader),
    /// Run a task of a plan in several stages.
    RunStage(JobId, StageTask),
    /// Look at the header and the end of these input files.
    Check(JobId, Vec<InputCheck>),
    /// To a worker: the revoked credentials of schedulers, which it must never follow again.
    Revoked(Vec<Revocation>),
    /// The answer to [`Failure::LacksFile`]: the worker now holds that file's blocks.
    Attach(crate::Attached),
    /// Carry out a step of an export.
    Export(Box<ExportOrder>),
    /// Nobody waits for the [`ExportOrder`] with this number any more.
    StopExport(u64),
    /// To a client: the result of its [`ExportTask`] that has this id.
    Exported(u32, Result<Exported, Failure>),
    /// Another holder has delivered this part, so any rendering of it here can go.
    Delivered(BlobId),
    /// To a client: why the schedulers are slow to commit, which may be holding up its request.
    SlowCommit(String),
    /// Hash these unproved copies, whenever no job wants the worker.
    Hash(Vec<crate::CopyToHash>),
    /// Offer the kept runs of these input files.
    FindKept(JobId, Vec<KeptQuery>),
    /// The answer to [`ToLeader::Offered`]: the offered runs within each of these splits become the
    /// run of its attempt. The others are not needed.
    Reuse(JobId, Vec<(AttemptId, Split)>),
    /// Delete the kept runs of these files. If a user is named, delete only those that serve nobody
    /// else.
    DropKept(Vec<FileKey>, Option<String>),
    /// Tell the sampled reads of these map outputs, which their descriptions leave out.
    TellReads(JobId, Vec<MapOutputId>),
    /// Sample the keys that this worker's map outputs have for a partition. A failure is not
    /// reported.
    Sample(JobId, Partition),
    /// As many [`FromLeader::Abandon`] in a row.
    AbandonAll(Vec<(JobId, AttemptId)>),
    /// Answer with [`ToLeader::FoundBlob`] if this blob is here. The report of a loss may be older
    /// than the news of a good copy.
    AskAbout(BlobId),
    /// These blobs have enough good copies, so delete any that has failed a read.
    DropDamaged(Vec<BlobId>),
    /// To a worker: keep these, and show them to every later leader.
    Memos(Arc<[Memo]>),
    /// Nobody waits for the [`FromLeader::List`] with this number any more.
    StopList(u64),
    /// Answer these questions about files.
    Examine(Examination),
    /// Move these blobs to the trash.
    Trash(Vec<BlobId>),
    /// Take these blobs out of the trash if they have these hashes, and say [`ToLeader::FoundBlob`] of each.
    Recover(Vec<(BlobId, ContentHash)>),
    /// Read all of these blobs, which should have these hashes. The number is for the answer.
    ReadBlobs((u64, Vec<(BlobId, ContentHash)>)),
    /// To a worker: the addresses that the schedulers have now.
    Schedulers(Vec<String>),
    /// To a worker: answer with this number once all of your memos are on a disk.
    StoreMemos(u64),
    /// A client's request waits, for this reason.
    Waiting(String),
    /// Comes before an order that may leave a blob with one of these ids on the worker.
    Label(LabelledIds),
    /// To a compute-only worker that is stopping: no job needs you any more, so delete all that jobs have left with you.
    Wipe,
    /// Hash these ranges of unproved copies now, since others map them. Say [`ToLeader::HashedCopy`] of each copy
    /// that is then whole. A failure is not reported.
    HashRanges(Vec<(crate::CopyToHash, std::ops::Range<u64>)>),
}

/// Whom a message concerns. Whoever has a say in some messages could test guesses at others by
/// watching the sizes of the packets, so only those of one job are compressed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// It has only numbers that no user chooses, and may be compressed with any other.
    Nobody,
    /// It may have names, options or keys of this job.
    Job(JobId),
    /// It is compressed by itself.
    Private,
}

impl ToLeader {
    /// Whom it concerns.
    pub fn subject(&self) -> Subject {
        match *self {
            ToLeader::Transfer(_, TransferEvent::Broken(_) | TransferEvent::Failed(_)) => {
                Subject::Private
            }
            ToLeader::Heartbeat { .. }
            | ToLeader::Transfer(..)
            | ToLeader::Kept(_)
            | ToLeader::Progress(_)
            | ToLeader::StepAdvanced(_)
            | ToLeader::KeptFiles { .. }
            | ToLeader::BorrowForStorage { .. } => Subject::Nobody,
            ToLeader::Mapped(job, _)
            | ToLeader::Flushed(job, _)
            | ToLeader::Reads(job, ..)
            | ToLeader::Reduced(job, _)
            | ToLeader::StageDone(job, _) => Subject::Job(job),
            _ => Subject::Private,
        }
    }
}

impl FromLeader {
    /// Whom it concerns.
    pub fn subject(&self) -> Subject {
        match *self {
            FromLeader::Transfer(TransferOrder::Prepare(Prepare { ref items, .. })) => {
                let job_of = |item: &Item| match *item {
                    Item::Segment { job, .. }
                    | Item::RemoteRange { job, .. }
                    | Item::CompressedPart { job, .. } => Subject::Job(job),
                    _ => Subject::Private,
                };
                let common = |a, b| if a == b { a } else { Subject::Private };
                items.iter().map(job_of).reduce(common).unwrap_or(Subject::Nobody)
            }
            FromLeader::Transfer(TransferOrder::Sweep(ref sweep)) => {
                sweep.turns.first().map_or(Subject::Nobody, |turn| Subject::Job(turn.ask.job))
            }
            FromLeader::Transfer(TransferOrder::SweepKey(_)) => Subject::Private,
            FromLeader::Heartbeat
            | FromLeader::Transfer(_)
            | FromLeader::Loan(..)
            | FromLeader::Abandon(..)
            | FromLeader::Flush(..)
            | FromLeader::TellReads(..)
            | FromLeader::Delivered(_) => Subject::Nobody,
            FromLeader::Open(job, ..)
            | FromLeader::Plan(job, _)
            | FromLeader::Map(job, _)
            | FromLeader::Reduce(job, _)
            | FromLeader::RunStage(job, _) => Subject::Job(job),
            _ => Subject::Private,
        }
    }
}

/// How much of some files has been hashed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HashProgress {
    /// So far.
    pub bytes: u64,
    /// In all.
    pub total_bytes: u64,
}

/// What a credential allows its holder to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A member of the schedulers' quorum.
    Scheduler,
    /// A node that holds data and runs tasks.
    Worker,
    /// A client who may also change settings, and cancel or remove other users' jobs and data.
    Operator,
    /// An analyst.
    Client,
}
