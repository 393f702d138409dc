//! A job's scheduling decisions, each a function of a read-only view.
//!
//! | module | decides |
//! |---|---|
//! | [`assignment`] | how fast and how soon each worker can map, and which input it takes next |
//! | [`sole_readers`] | which worker reads a file of shared storage that is mapped ahead of its adoption |
//! | [`split_size`] | how much of that input goes into one split, and how many threads map it |
//! | [`partitioning`] | the plan: its stages, its waves and its partition bounds |
//! | [`base`] | whether the job builds on an earlier output |
//! | [`direct`] | which waves leave the stages, and are shuffled as in one stage |
//! | [`division`] | which partitions are divided while the job runs, and where |
//! | [`flush`] | when a worker turns its runs into a map output |
//! | [`placement`] | which worker reduces each partition |
//! | [`sites`] | the same, if a reduce reads a base or works on a cohort store |
//! | [`speculation`] | work stealing, speculative attempts, and tasks that seem to hang |
//! | [`fair_share`] | whose split a thread maps next, and preemption by small jobs |
//!
//! A wrong decision here costs time, never a right answer. The numbers that the decisions depend on
//! are all in [`crate::tuning`].

pub mod assignment;
pub mod base;
pub mod direct;
pub mod division;
pub mod fair_share;
pub mod fetching;
pub mod flush;
mod intake;
pub mod partitioning;
pub mod placement;
pub mod sites;
pub mod sole_readers;
pub mod speculation;
pub mod split_size;
#[cfg(test)]
mod tests;

use super::context::JobCore;
use super::input::attempts::AttemptTable;
use super::input::coverage::InputCoverage;
use super::input::locality::{Holders, InputLocality};
use super::input::order::InputOrder;
use super::input::shares::{Shares, weight};
use super::input::strata::Strata;
use crate::cluster::Cluster;
use crate::strategy::{JobView, Strategy};
use sluice_plan::{Load, Switch};
use sluice_protocol::{JobSpec, Mapped, Split, Time};
use sluice_slots::NodeId;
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
    /// The map outputs that have been flushed, and their segments.
    pub map_outputs: u64,
    pub segments: u64,
    /// The time that the maps took, less what they waited for their input.
    pub computing_s: f64,
    /// For each worker, the least time by which a map's report has followed its order, besides the map itself.
    round_trips: BTreeMap<NodeId, Duration>,
    /// The input that each worker has mapped, and the seconds that its threads took.
    by_worker: BTreeMap<NodeId, (f64, f64)>,
}

impl Measured {
    /// Takes in the report of a map that was ordered so long ago.
    pub fn add(&mut self, worker: NodeId, mapped: &Mapped, age: Option<Duration>) {
        if let Some(round_trip) = age.and_then(|age| age.checked_sub(mapped.held)) {
            let least = self.round_trips.entry(worker).or_insert(round_trip);
            *least = round_trip.min(*least);
        }
        let (bytes, took_s) = self.by_worker.entry(worker).or_default();
        *bytes += mapped.split.bytes() as f64;
        *took_s += mapped.took.as_secs_f64();
        self.input_bytes += mapped.split.bytes();
        self.run_bytes = self.run_bytes.saturating_add(mapped.run_bytes);
        self.computing_s += mapped.took.saturating_sub(mapped.reading).as_secs_f64();
    }

    /// The round trip to the median worker. The nearest may share the leader's machine.
    pub fn round_trip(&self) -> Option<Duration> {
        let mut round_trips = Vec::from_iter(self.round_trips.values().copied());
        round_trips.sort_unstable();
        round_trips.get(round_trips.len() / 2).copied()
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

    pub fn strategy(&self) -> &'static dyn Strategy {
        self.cluster.strategy(&self.job.spec)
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
        output_rate > crate::tuning::TIGHT_SWITCH_LOAD * self.cluster.topology().switch().capacity()
    }

    /// Whether a worker should be given splits. One that drains is only while no other will do.
    pub fn may_map(&self, worker: NodeId) -> bool {
        self.cluster.workers().takes_splits(self.now(), worker, &self.job.program)
            || self.locality.last_readers.contains_key(&worker)
                && self.cluster.can_work_on(worker, &self.job.program)
    }

    /// Whether a worker can read all of a split without a transfer.
    pub fn is_local(&self, split: &Split, worker: NodeId) -> bool {
        self.holders_of(split).contains(worker)
    }

    /// The workers that can.
    pub fn holders_of(&self, split: &Split) -> Holders {
        let ranges = self.locality.holders(self.cluster.replicas(), split.file, &split.range);
        ranges.into_iter().fold(Holders::Everyone, |of_all, (_, holders)| match holders {
            Holders::Everyone => of_all,
            Holders::Only(mut holders) => {
                holders.retain(|holder| of_all.contains(*holder));
                Holders::Only(holders)
            }
        })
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

impl JobView for MapView<'_> {
    fn spec(&self) -> &JobSpec {
        &self.job.spec
    }

    fn load_and_switch(&self) -> (Load, Switch) {
        (self.load(), self.cluster.topology().switch())
    }

    fn joins_s(&self, worker: NodeId, start_s: f64) -> f64 {
        let joined = self.job.workers.get(&worker).map(|it| it.joined - self.job.started);
        joined.map_or(self.running_s() + start_s, |after| after.as_secs_f64())
    }

    fn has_flushed(&self, worker: NodeId) -> bool {
        self.job.workers.get(&worker).is_some_and(|it| it.last_flush.is_some())
    }

    fn taken(&self, workers: usize) -> Vec<f64> {
        let mut taken = vec![0.0; workers];
        for (_, attempt) in self.attempts.iter() {
            taken[attempt.worker.0 as usize] += weight(&attempt.split);
        }
        taken
    }

    fn share(&self, group: usize, worker: NodeId) -> f64 {
        self.shares.share(group, worker)
    }

    fn any_group(&self, worker: NodeId) -> Option<usize> {
        assignment::groups_of(self, worker).next()
    }

    fn best_group(&self, worker: NodeId) -> Option<usize> {
        assignment::best_group(self, worker)
    }

    fn best_split_bytes(&self, worker: NodeId) -> u64 {
        split_size::for_worker(self, worker)
    }

    fn to_feed_the_switch(&self, workers: Vec<NodeId>) -> Vec<NodeId> {
        flush::to_feed_the_switch(self, workers)
    }
}
