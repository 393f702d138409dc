//! A job's history, for people to look at. No decision depends on it.

use serde::{Deserialize, Serialize};

/// A job's history as one leader saw it. Times count from the job's submission.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobTrace {
    /// When this leader took over the job.
    pub since_s: f64,
    /// Whether an earlier leader ran the job, in which case its earlier history is lost.
    pub inherited: bool,
    /// When the job's end was in the metadata.
    pub ended_s: Option<f64>,
    /// When the workers had written or sent the last of its output, if that began at the commit.
    pub delivered_s: Option<f64>,
    /// The slots of the cluster.
    pub slots: u32,
    /// The width of a time bucket. The first begins at the submission.
    pub bucket_s: f64,
    /// The first plan that was based on measured speeds.
    pub plan: Option<FirstPlan>,
    /// The job's progress, sampled from time to time.
    #[serde(rename = "moments")]
    pub progress: Vec<ProgressSample>,
    /// For each bucket, the slots that the bytes of the shuffle, of remote reads and of the
    /// output's second copy would fill at the full rate of a port.
    pub carried: Vec<[f32; 3]>,
    /// Every worker that took part.
    pub workers: Vec<WorkerTimeline>,
    /// Who shuffled how much to whom.
    pub matrix: ShuffleMatrix,
    /// The first faults.
    pub faults: Vec<Fault>,
    /// How many there were in all.
    pub fault_count: u64,
}

/// What the planner expected, early on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstPlan {
    /// When it expected the commit.
    pub commit_s: f64,
    /// Times from the making of the plan to the end of the maps, and the input that would be mapped
    /// by each.
    pub mapped: Vec<(f64, u64)>,
}

/// A job's progress at one time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgressSample {
    /// The time.
    pub at_s: f64,
    /// The input that has been mapped.
    pub mapped_bytes: u64,
    /// The map output that has reached its reducers.
    pub delivered_bytes: u64,
    /// How many parts are on two machines.
    pub copied: u32,
    /// Slots in use for any job or purpose, on average since the previous sample.
    pub busy_slots: f64,
    /// The planner's estimate of the time that remains.
    pub remaining_s: Option<f64>,
}

/// What one worker did. An activity has a digit for each bucket, from 0 (none) to 9 (all the time).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerTimeline {
    /// The worker.
    pub name: String,
    /// Its share of the input in the first plan, if it had joined by then.
    pub planned_bytes: Option<u64>,
    /// The input that it mapped.
    pub mapped_bytes: u64,
    /// How many of its threads were mapping.
    pub map: String,
    /// How much of its port's rate it was sending.
    pub send: String,
    /// How much of its port's rate it was receiving.
    pub receive: String,
    /// Whether it had a partition to reduce.
    pub reduce: String,
}

/// Shuffled bytes by mapper and reducer. In a large cluster, several workers share a row or a
/// column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShuffleMatrix {
    /// The workers of each row.
    pub mappers: Vec<Vec<String>>,
    /// The workers of each column.
    pub reducers: Vec<Vec<String>>,
    /// The bytes, row by row.
    pub bytes: Vec<Vec<u64>>,
}

/// Something that went wrong. The job recovered from it, unless the job failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it happened.
    pub at_s: f64,
    /// The worker on which it happened.
    pub worker: String,
    /// What happened.
    pub what: String,
}
