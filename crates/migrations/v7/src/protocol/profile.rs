//! What a job measured of itself, from which the time of the next of its kind is predicted.

use crate::protocol::{ContentHash, Selectivity};
use serde::{Deserialize, Serialize};

/// The sizes and speeds of a committed job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// A hash of its options, and of the plan that its user asked for.
    pub options: ContentHash,
    /// Its input.
    pub input_bytes: f64,
    /// The part of that which had to be read, because nothing was kept of it.
    pub read_bytes: f64,
    /// Its map output and its output, for each byte of input.
    pub selectivity: Selectivity,
    /// What crossed the switch to the last stage's reducers.
    pub shuffle_bytes: f64,
    /// How long one worker would have taken over their work.
    pub reduce_s: f64,
    /// What crossed it to make further copies of the output.
    pub copy_bytes: f64,
    /// What came before those, if it had several stages.
    pub early: Option<EarlyWork>,
    /// Whether most of the input was ordered by key.
    pub is_ordered: bool,
    /// Whether most of it was in files that cannot be split.
    pub is_unsplittable: bool,
    /// Whether most workers' disks could give more than those workers could map.
    pub has_spare_reads: bool,
    /// What a slot carried while it was held, as a part of the rate of a port.
    pub slot_efficiency: f64,
    /// The input that each worker mapped in a second.
    pub speeds: Vec<(String, f32)>,
    /// The time until its maps ended.
    pub mapping: Fit,
    /// The time until its commit, given when its maps ended.
    pub finishing: Fit,
}

/// The work of a plan in several stages, up to the last shuffle. Times are those of one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EarlyWork {
    /// What the stages before the last shuffled.
    pub shuffle_bytes: f64,
    /// What was broadcast to each mapper.
    pub broadcast_bytes: f64,
    /// The maps of those stages.
    pub map_s: f64,
    /// Their reduces.
    pub reduce_s: f64,
    /// The last stage's maps.
    pub last_map_s: f64,
}

/// How well the planner's model accounts for a span of a job's time, given its true sizes and speeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fit {
    /// The least that the span could have been.
    pub least_s: f64,
    /// The span by the model.
    pub modelled_s: f64,
    /// The span as it was, less what faults and other jobs cost.
    pub real_s: f64,
}
