//! The record of a run: what clients asked and were told, what was broken, and what was left at the
//! end.
//!
//! It is plain data. Those who write it judge nothing, and the checker reads nothing else.

use super::corpus::Work;
use super::harm::Harm;
use crate::Node;
use serde::Serialize;
use sluice_protocol::{DatasetSummary, JobId, JobState};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

/// Seconds since the run began, on the one clock that no fault touches.
pub type Span = Range<f64>;

/// How the name begins of a data set that a job adopts as it counts it.
pub const UNSEEN: &str = "adopted-unseen";

/// A hash of a folder's contents, which is the same for every right answer.
pub type Digest = u64;

#[derive(Debug, Default, Serialize)]
pub struct History {
    /// When the run began, in seconds since 1970, for reading the nodes' logs beside it.
    pub began_unix_s: f64,
    /// In order of their ends.
    pub calls: Vec<Call>,
    pub blows: Vec<Blow>,
    pub silences: Vec<Silence>,
    /// What one machine makes of each kind of work. Work that is not here must fail.
    pub outputs: BTreeMap<Work, Digest>,
    /// A night's changes, since each of the jobs that it may count them from.
    pub changes: BTreeMap<Work, Vec<Digest>>,
    /// The rows that one machine gives for the alleles that are looked up in a night's output.
    pub look_ups: BTreeMap<Work, Digest>,
    /// What it makes of the other copy, for work on a file whose copies differ. Such work may fail.
    pub other_outputs: BTreeMap<Work, Digest>,
    /// The most that any worker was seen to keep for later jobs.
    pub most_kept_bytes: u64,
    /// The most runs of files in data sets that the workers were seen to keep.
    pub most_kept_of_datasets: usize,
    pub remains: Remains,
}

impl History {
    pub fn refused_as_busy(&self) -> usize {
        self.calls.iter().filter(|call| matches!(call.answer, Answer::Busy(_))).count()
    }

    /// The work behind each job that a submission was answered with, by the name of its output.
    pub fn works(&self) -> BTreeMap<String, Work> {
        let accepted = self.calls.iter().filter_map(|call| match (&call.ask, &call.answer) {
            (Ask::Submit { work, .. }, Answer::Job(job)) => Some((output_of(job.id), *work)),
            _ => None,
        });
        accepted.collect()
    }

    /// The first end that each job was seen to have, or else the state in which it was last seen.
    pub fn states(&self) -> BTreeMap<JobId, JobState> {
        let mut states = BTreeMap::new();
        for job in self.calls.iter().flat_map(|call| call.answer.jobs()) {
            let state = states.entry(job.id).or_insert(job.state);
            *state = if state.is_final() { *state } else { job.state };
        }
        states
    }

    /// The work of every job that was seen committed.
    pub fn committed(&self) -> Vec<Work> {
        let (works, mut states) = (self.works(), self.states());
        states.retain(|_, state| *state == JobState::Committed);
        states.keys().filter_map(|job| works.get(&output_of(*job)).copied()).collect()
    }
}

/// One run of the command line.
#[derive(Debug, Serialize)]
pub struct Call {
    pub span: Span,
    pub client: Node,
    pub ask: Ask,
    pub answer: Answer,
    /// What was in the folder that it was to make, if that exists, whatever the command said.
    pub folder: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Ask {
    Submit {
        token: String,
        work: Work,
        /// The data set that it makes in the same step, if any.
        adopts: Option<String>,
    },
    Status(JobId),
    Cancel(JobId),
    Jobs,
    Put {
        name: String,
        files: Digest,
    },
    Adopt(String),
    /// A `data add` or `data drop`, and what the data set has after it, unless that is adopted.
    Edit {
        name: String,
        token: String,
        adds: bool,
        files: Option<Digest>,
    },
    /// A data set, or the output of a job.
    Get(String),
    /// What such an output says has changed.
    Changes(String),
    /// The counts of some alleles in such an output, of which only some have rows.
    LookUp(String),
    Remove(String),
    Catalog,
    Nodes,
}

impl Ask {
    /// What this leaves in the data set of that name, if it writes it.
    pub fn makes(&self, dataset: &str) -> Option<Digest> {
        match self {
            Ask::Put { name, files } if name == dataset => Some(*files),
            Ask::Edit { name, files, .. } if name == dataset => *files,
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub enum Answer {
    Done,
    Job(Job),
    Jobs(Vec<Job>),
    Catalog(Vec<DatasetSummary>),
    Nodes(Nodes),
    /// Not done, and a retry will not help.
    Refused(String),
    /// Not done: the leader has no room for it now.
    Busy(String),
    /// Not done: no leader was found.
    Unreachable(String),
    /// It may or may not take effect. So it is with a command that was killed.
    Unknown(String),
    /// None of the endings that the command line documents.
    Nonsense(String),
}

impl Answer {
    /// Whether it can only have come from a leader.
    pub fn is_a_leaders(&self) -> bool {
        !matches!(self, Answer::Unreachable(_) | Answer::Unknown(_) | Answer::Nonsense(_))
    }

    pub fn jobs(&self) -> &[Job] {
        match self {
            Answer::Job(job) => std::slice::from_ref(job),
            Answer::Jobs(jobs) => jobs,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Job {
    pub id: JobId,
    pub user: String,
    pub state: JobState,
    pub message: Option<String>,
    pub has_output: bool,
    pub remapped_bytes: u64,
    pub reused_bytes: u64,
    /// Whether it builds on an earlier job's output.
    pub has_base: bool,
    /// Whether its plan has several stages and several waves.
    pub is_staged: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Nodes {
    pub term: u64,
    pub leader: Option<Node>,
    pub up: usize,
    /// Slots in use, and transfers that wait for one.
    pub transfers: u64,
    pub repaired_bytes: u64,
}

/// One fault, from its beginning to its end.
#[derive(Debug, Serialize)]
pub struct Blow {
    pub span: Span,
    pub harm: Harm,
    pub what: Vec<String>,
    /// Whether it met a living process, a packet or a file.
    pub hit: bool,
}

/// A time in which no scheduler had the right to answer, by this promise.
#[derive(Debug, Serialize)]
pub struct Silence {
    pub span: Span,
    pub promise: &'static str,
}

/// The most transfers that the meter saw on one uplink, and when.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct UplinkPeak {
    pub slots: u32,
    pub transfers: u32,
    pub at_s: f64,
}

/// What was found once all was mended and the cluster had had its time.
#[derive(Debug, Default, Serialize)]
pub struct Remains {
    pub peak_transfers: u32,
    pub peak_s: f64,
    pub peak_unweighted: u32,
    pub busiest_uplink: Option<UplinkPeak>,
    #[serde(rename = "cues")]
    pub hand_offs: u64,
    #[serde(default)]
    pub swept_transfers: u64,
    /// Blobs that are on only one worker's disk.
    pub lone_blobs: Vec<String>,
    /// Cohort stores that still have something to erase, to copy or to move.
    pub restless_stores: Vec<String>,
    /// Files on the workers' disks after every data set was removed.
    pub leftovers: Vec<String>,
    /// The most that any worker still keeps, which can only be of files on shared storage.
    pub kept_bytes: u64,
    /// Panics, and processes that ended without a documented reason.
    pub crashes: Vec<String>,
}

/// A history that many threads are writing.
pub struct Recorder {
    began: Instant,
    history: Mutex<History>,
}

impl Recorder {
    pub fn new(history: History) -> Recorder {
        Recorder { began: Instant::now(), history: Mutex::new(history) }
    }

    pub fn now_s(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no writer panics")
    }
}

pub fn output_of(job: JobId) -> String {
    format!("job-{job}")
}
