//! A job's scheduling decisions, each a function of a read-only view.
//!
//! | module | decides |
//! |---|---|
//! | [`assignment`] | how fast and how soon each worker can map, and which input it takes next |
//! | [`split_size`] | how much of that input goes into one split |
//! | [`partitioning`] | the plan: its stages, its waves and its partition bounds |
//! | [`flush`] | when a worker turns its runs into a map output |
//! | [`placement`] | which worker reduces each partition |
//! | [`speculation`] | work stealing, speculative attempts, and tasks that seem to hang |
//! | [`fair_share`] | whose split a thread maps next, and preemption by small jobs |
//! | [`strategy`] | where the simpler strategies that Sluice is compared with decide otherwise |
//!
//! A wrong decision here costs time, never a right answer. The numbers that the decisions depend on
//! are all in [`crate::tuning`].

pub mod assignment;
pub mod fair_share;
pub mod flush;
pub mod partitioning;
pub mod placement;
pub mod speculation;
pub mod split_size;
pub mod strategy;
#[cfg(test)]
mod tests;

use super::context::JobCore;
use super::input::attempts::AttemptTable;
use super::input::coverage::InputCoverage;
use super::input::locality::{Holders, InputLocality};
use super::input::order::InputOrder;
use super::input::shares::Shares;
use super::input::strata::Strata;
use crate::cluster::Cluster;
use crate::network::NodeId;
use sluice_plan::Load;
use sluice_protocol::{Mapped, Split, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A job's map stage and its cluster, as a decision may see them.
#[derive(Clone, Copy)]
pub(super) struct MapView<'a> {
    pub cluster: &'a Cluster,
    pub job: &'a JobCore,
    pub input: &'a InputCoverage,
    pub locality: &'a InputLocality,
    pub order: &'a InputOrder,
    pub shares: &'a Shares,
    pub strata: &'a Strata,
    pub attempts: &'a AttemptTable,
    pub measured: &'a Measured,
}

/// What went into every map so far, and what came out.
#[derive(Default)]
pub(super) struct Measured {
    pub input_bytes: u64,
    pub run_bytes: u64,
    /// The time that the maps took, less what they waited for their input.
    pub computing_s: f64,
    /// The least time by which a map's report has followed its order, besides the map itself.
    pub round_trip: Option<Duration>,
    /// The input that each worker has mapped, and the seconds that its threads took.
    by_worker: BTreeMap<NodeId, (f64, f64)>,
}

impl Measured {
    /// Takes in the report of a map that was ordered so long ago.
    pub fn add(&mut self, worker: NodeId, mapped: &Mapped, age: Option<Duration>) {
        let round_trip = age.and_then(|age| age.checked_sub(mapped.took));
        self.round_trip = self.round_trip.into_iter().chain(round_trip).min();
        let (bytes, took_s) = self.by_worker.entry(worker).or_default();
        *bytes += mapped.split.bytes() as f64;
        *took_s += mapped.took.as_secs_f64();
        self.input_bytes += mapped.split.bytes();
        self.run_bytes = self.run_bytes.saturating_add(mapped.run_bytes);
        self.computing_s += mapped.took.saturating_sub(mapped.reading).as_secs_f64();
    }

    /// The input that one of a worker's threads has mapped in a second, in this job alone.
    pub fn thread_speed(&self, worker: NodeId) -> Option<f64> {
        let (bytes, took_s) = *self.by_worker.get(&worker)?;
        (bytes > 0.0 && took_s > 0.0).then(|| bytes / took_s)
    }

    /// Map output for each byte of input, once there is any.
    pub fn selectivity(&self) -> Option<f64> {
        (self.input_bytes > 0).then(|| self.run_bytes as f64 / self.input_bytes as f64)
    }
}

impl MapView<'_> {
    pub fn now(&self) -> Time {
        self.cluster.now()
    }

    pub fn strategy(&self) -> &'static dyn strategy::Sharing {
        strategy::of(&self.job.spec)
    }

    /// Seconds since this leader took the job up.
    pub fn running_s(&self) -> f64 {
        (self.now() - self.job.started).as_secs_f64()
    }

    /// How long the mapping will have taken in all.
    pub fn map_span_s(&self) -> f64 {
        self.running_s() + self.shares.schedule().left_s(self.now())
    }

    /// The job's sizes, as far as they can be told.
    pub fn load(&self) -> Load {
        let input_bytes = self.input.bytes() as f64;
        if let Some((shuffle, output)) = self.job.plan.as_ref().and_then(|it| it.expected_bytes) {
            return Load {
                input_bytes,
                shuffle_bytes: shuffle as f64,
                output_bytes: output as f64,
            };
        }
        let usual = self.cluster.selectivity_of(&self.job.spec);
        let shuffle_bytes = input_bytes * self.measured.selectivity().unwrap_or(usual.shuffle);
        Load { input_bytes, shuffle_bytes, output_bytes: input_bytes * usual.output }
    }

    /// Whether the mappers, once all are at work, will keep the switch full. It can then never make
    /// up for having idled.
    pub fn is_switch_tight(&self) -> bool {
        let schedule = self.shares.schedule();
        let working = schedule.mappers.iter().filter(|mapper| mapper.start_s < schedule.end_s);
        let output_rate =
            self.load().selectivity() * working.map(|mapper| mapper.speed).sum::<f64>();
        output_rate > crate::tuning::TIGHT_SWITCH_LOAD * self.cluster.settings().switch().capacity()
    }

    /// Whether a worker can read all of a split without a transfer.
    pub fn is_local(&self, split: &Split, worker: NodeId) -> bool {
        let ranges = self.locality.holders(self.cluster.replicas(), split.file, &split.range);
        ranges.iter().all(|(_, holders)| holders.contains(worker))
    }

    /// A file of which some unclaimed input is on no worker that is up or expected.
    pub fn unavailable_file(&self) -> Option<u32> {
        let is_unavailable = |holders: &Holders| match holders {
            Holders::Only(holders) => !holders.iter().any(|it| self.cluster.workers()[*it].up),
            Holders::Everyone => false,
        };
        let groups = self.shares.groups().iter().filter(|group| is_unavailable(&group.holders));
        let piece = groups.filter_map(|group| group.pieces.first()).next()?;
        (self.cluster.coming() == 0).then_some(piece.split.file)
    }
}
