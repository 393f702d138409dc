//! Executors: the child processes in which the jobs' code runs.
//!
//! A worker can kill an executor whatever it is doing, and outlives one that crashes or runs out of
//! memory. An executor is the worker's own program, so it knows the same jobs. It runs one task at
//! a time, and is kept for further tasks of any job.
//!
//! ```text
//! worker                                   executor
//!   │── Order::Open, Order::Bounds ──────────►│  once for each job
//!   │── Order::Call ─────────────────────────►│
//!   │◄─ Request::Read, Grow, Borrow, Repay ───│  any number of times
//!   │◄─ Request::Return ──────────────────────│
//! ```
//!
//! An executor reads and writes runs, segments and parts by itself, and reads input by a
//! [shortcut](crate::files::shortcut::Shortcut) where it has one. The worker keeps all that tasks share: the
//! store of blobs, the slots for shared storage, and the loans of memory.
//!
//! This contains faults, not attacks: an executor has all the rights of its worker.

mod borders;
mod channel;
mod child;
mod parent;
mod read_step;

pub use child::run_executor;
pub use parent::{Executor, Services, kill_tree, process_tree};

use crate::files::shortcut::Shortcut;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::cohort::FileRecords;
use sluice_mapreduce::kept::{Contents, Rewrite};
use sluice_mapreduce::{Extent, FlushInput, Host, StageInput};
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

/// The first message to an executor.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Greeting {
    worker_pid: i32,
    budget: crate::budget::Budget,
}

/// From a worker to its executor. Each job is named by the folder that it has in this executor.
#[derive(Serialize, Deserialize)]
enum Order {
    /// Open a job's code. Returns `()`.
    Open {
        job: PathBuf,
        program: Box<Program>,
        host: Box<Host>,
    },
    /// Remember a job's partition bounds. Nothing is returned.
    Bounds {
        job: PathBuf,
        bounds: Arc<PartitionBounds>,
    },
    /// Drop a job's code. Nothing is returned.
    Close {
        job: PathBuf,
    },
    Call {
        job: PathBuf,
        call: Box<Call>,
    },
    /// Run a method of an output's format on a part of so many bytes. Returns `Vec<u8>`. The first decides the `threads`.
    Format {
        kind: String,
        format: String,
        call: FormatCall,
        part_bytes: u64,
        shortcut: Option<Shortcut>,
        threads: usize,
    },
}

/// The methods of [`sluice_mapreduce::OutputFormat`] that read a part.
#[derive(Serialize, Deserialize)]
pub enum FormatCall {
    ReadHeader,
    Prologue,
    WritePart(Vec<u8>),
    /// Returns the encoded [`SelectionPlan`].
    PlanSelection(Selection),
    Select(Vec<u8>, Reach),
}

/// The functions of [`sluice_mapreduce`] that run a job's code. Each variant says what it returns.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// `()`
    Check(InputFile),
    /// `(MapResult<DetachedRun>, Duration, Option<(ContentHash, Contents)>)`: the result, how long
    /// the mapper waited for input, and the run's key and contents if it is to be kept and can be.
    Map { file: InputFile, range: Range<u64>, first: Option<u64>, keep: bool },
    /// `ReadList`
    ListReads { file: InputFile, range: Range<u64>, query: ReadQuery },
    /// `Vec<ContentHash>`: the keys of the kept runs that the job can use.
    Keys,
    /// `(Vec<Option<Contents>>, BTreeMap<String, String>)`: those, and the file's [`FileReads::named_by_group`].
    Narrow { file: String, contents: Vec<Contents> },
    /// `(DetachedRun, Vec<Vec<u8>>, SkewSample)`
    Sample(Rewrite),
    /// `DetachedRun`
    Rewrite(Rewrite),
    /// `Option<Trial>`
    Trial { run: Vec<Extent>, labels: BTreeSet<String> },
    /// `DetachedRun`
    Repartition(Vec<Extent>),
    /// `DetachedRun`
    MergePartitions(Vec<FlushInput>),
    /// `DetachedRun`
    FlushByFile(Vec<FileRecords>),
    /// `(DetachedRun, RecordTotals)`
    MergeAhead(Vec<(MapOutputId, Extent)>),
    /// `(DetachedRun, RecordTotals)`
    StageMap {
        stage: u32,
        inputs: Vec<StageInput>,
        settled: BTreeSet<String>,
        exclusive: sluice_protocol::Exclusive,
    },
    /// `(DetachedRun, RecordTotals)`
    StageForward(Vec<StageInput>),
    /// `(u64, Vec<Vec<u8>>, SkewSample)`
    SamplePartition(StageInput),
    /// `(DetachedRun, RecordTotals)`
    Divide { whole: StageInput, cuts: Vec<Vec<u8>>, first_piece: Partition },
    /// `(DetachedRun, RecordTotals)`
    StageReduce { stage: u32, input: StageInput, base: BaseFile },
    /// `Part`, without its digest
    Reduce {
        is_staged: bool,
        input: StageInput,
        labels: Arc<BTreeSet<String>>,
        base: BaseFile,
        part: PartPaths,
    },
    /// `Vec<Vec<Landmark>>`
    Landmarks { segments: Vec<(MapOutputId, Extent)>, step_bytes: u64 },
    /// `PartStrip<DetachedRun>`
    ReduceStrip { is_staged: bool, input: StageInput, labels: Arc<BTreeSet<String>> },
    /// `Part`, without its partition, totals and digest. Each strip's file comes with its checksum.
    JoinStrips { strips: Vec<(PathBuf, u64)>, part: PartPaths },
    /// `(Part, Option<Review>)`. A review, for which all else waits, may use so many threads.
    ReduceRange {
        step: Box<CohortStep>,
        input: StageInput,
        blobs: InputFile,
        part: PartPaths,
        threads: usize,
    },
}

/// Where a reduce writes.
#[derive(Serialize, Deserialize)]
pub struct PartPaths {
    pub blob: BlobId,
    pub draft: PathBuf,
    pub compressed: Option<PathBuf>,
}

/// The file that a call reads.
#[derive(Serialize, Deserialize)]
pub struct InputFile {
    pub name: String,
    pub bytes: u64,
    /// See [`sluice_mapreduce::ReadAt::identity`].
    pub identity: Option<u128>,
    /// See [`sluice_mapreduce::ReadAt::stamp`].
    pub stamp: Option<(u64, i64)>,
    pub shortcut: Option<Shortcut>,
}

/// What a reduce takes from the job's base. Its part is the file that the call reads.
#[derive(Default, Serialize, Deserialize)]
pub struct BaseFile {
    pub settled: BTreeSet<String>,
    pub part: Option<InputFile>,
}

/// From an executor to its worker, during a call.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Read input. The answer is a `Result<(), Failure>`, with the bytes as its payload.
    Read { offset: u64, bytes: u32 },
    /// Check that the disk has room for the part to grow. The answer is a `Result<(), Failure>`.
    Grow(u64),
    /// Lend so much memory. The answer is `()`, and may take long.
    Borrow(usize),
    /// The loan is no longer needed.
    Repay,
    /// The payload is the next piece of what a format writes. The answer is a `Result<(), Failure>`.
    Write,
    /// The payload is a warning for the job's user. There is no answer.
    Warn,
    /// The call has ended. The payload is its encoded `Result`.
    Return,
}

/// The most input that one [`Request::Read`] gets.
const MAX_READ_BYTES: usize = 1 << 20;
