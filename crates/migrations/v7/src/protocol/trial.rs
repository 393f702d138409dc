//! What a job's stages did when a worker tried them on a few kilobytes of its map output.
//!
//! One run shows only a few of the rows that the whole input will have, so its plain pass says little
//! of what a row costs. The *dense* pass lets several workers seem to have the same records. What is
//! rare in the run then adds up to many rows, most of which the run hardly shows, as in the real job.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The two passes of a trial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// The size of the records that it was run on.
    pub sample_bytes: u64,
    /// A hash of their [labels](crate::protocol::Accumulators::labels).
    pub labels: u64,
    /// The pass over those records alone.
    pub plain: TrialPass,
    /// The pass over several copies of them. Its figures are those of one copy.
    pub dense: TrialPass,
    /// Whether all of a worker's threads can take part in one reduce of the job.
    pub shares_reduces: bool,
}

/// What each step of both plans took. The stages before the last are added up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrialPass {
    /// The rows that the job expected of the records.
    pub rows: u64,
    /// The maps of the earlier stages, and what they would shuffle.
    pub early_map: StepCost,
    /// Their reduces, and what they would broadcast.
    pub early_reduce: StepCost,
    /// The last stage's map, and what it would shuffle.
    pub last_map: StepCost,
    /// Its reduce, and the part.
    pub finish: StepCost,
    /// The reduce of a plan of one stage, and the part.
    pub direct: StepCost,
}

/// One step of a trial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepCost {
    /// What it made.
    pub bytes: u64,
    /// Its processor time, which other work on the machine hardly changes.
    pub cpu: Duration,
}
