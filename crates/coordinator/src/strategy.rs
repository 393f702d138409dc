//! The decisions in which other ways to share out a job's input differ from Sluice's.
//!
//! The shipped scheduler has only [`Installments`]. The trait is a seam through which the simulator
//! and the lab run the simpler strategies that it is compared with.

use sluice_plan::{Load, Mapper, Switch};
use sluice_protocol::JobSpec;
use sluice_slots::NodeId;

/// How a job's input is shared out, and when its map output is sent. The defaults are Sluice's own.
pub trait Strategy {
    /// Whether it samples all of the input, steals work, spares slow ports and may choose stages.
    fn is_adaptive(&self) -> bool {
        false
    }

    /// If it fixes the shares in advance, made-up mappers that all end together when each has its
    /// quota.
    fn quotas(&self, _: &dyn JobView, _: &[Mapper]) -> Option<Vec<Mapper>> {
        None
    }

    /// Whether it races an attempt that is merely late.
    fn races_stragglers(&self) -> bool {
        true
    }

    /// The locality group that a worker should map from next.
    fn next_group(&self, job: &dyn JobView, worker: NodeId) -> Option<usize> {
        job.best_group(worker)
    }

    /// How much of that group it should take.
    fn split_bytes(&self, job: &dyn JobView, _group: usize, worker: NodeId) -> u64 {
        job.best_split_bytes(worker)
    }

    /// Which of these workers should flush now, though they have more to map.
    fn early_flushes(&self, job: &dyn JobView, workers: Vec<NodeId>) -> Vec<NodeId> {
        job.to_feed_the_switch(workers)
    }
}

/// Shares follow measured speeds to the end, and map output is flushed whenever a slot would idle.
pub struct Installments;

impl Strategy for Installments {
    fn is_adaptive(&self) -> bool {
        true
    }
}

/// What a [`Strategy`] may know of a job. Times are in seconds since the leader took the job up.
pub trait JobView {
    /// What was submitted.
    fn spec(&self) -> &JobSpec;
    /// The job's sizes, as far as they can be told, and the switch that they must cross.
    fn load_and_switch(&self) -> (Load, Switch);
    /// When a worker joined the job, or else when it will, if it can start in `start_s` from now.
    fn joins_s(&self, worker: NodeId, start_s: f64) -> f64;
    /// Whether a worker has been told to flush.
    fn has_flushed(&self, worker: NodeId) -> bool;
    /// How much input each of the first so many workers has been given.
    fn taken(&self, workers: usize) -> Vec<f64>;
    /// How much more of a locality group the plan has a worker map.
    fn share(&self, group: usize, worker: NodeId) -> f64;
    /// Any locality group that a worker holds, and that has input left.
    fn any_group(&self, worker: NodeId) -> Option<usize>;
    /// The group that Sluice would have a worker map from next.
    fn best_group(&self, worker: NodeId) -> Option<usize>;
    /// The size that Sluice would give a worker's next split.
    fn best_split_bytes(&self, worker: NodeId) -> u64;
    /// Those of these workers that Sluice would have flush now.
    fn to_feed_the_switch(&self, workers: Vec<NodeId>) -> Vec<NodeId>;
}
