//! The ways to share input out: Sluice's own, and the simpler ones that it is compared with.
//!
//! No other file of the leader knows which strategy a job has.

use super::{MapView, assignment, flush, split_size};
use crate::job::input::shares::weight;
use crate::network::NodeId;
use crate::tuning::MIN_SPLIT_BYTES;
use sluice_plan::{Load, Mapper, Switch, lower_bound, one_installment};
use sluice_protocol::{JobSpec, Strategy};

/// The decisions in which strategies differ. The defaults are Sluice's own.
pub(in crate::job) trait Sharing {
    /// Whether it samples all of the input, steals work, spares slow ports and may choose stages.
    fn is_adaptive(&self) -> bool {
        false
    }

    /// If it fixes the shares in advance, made-up mappers that all end together when each has its
    /// quota.
    fn quotas(&self, _: &MapView, _: &[Mapper]) -> Option<Vec<Mapper>> {
        None
    }

    fn races_stragglers(&self) -> bool {
        true
    }

    /// The locality group that a worker should map from next.
    fn next_group(&self, view: &MapView, worker: NodeId) -> Option<usize> {
        assignment::best_group(view, worker)
    }

    /// How much of that group it should take.
    fn split_bytes(&self, view: &MapView, _group: usize, worker: NodeId) -> u64 {
        split_size::for_thread(view, worker)
    }

    /// Which of these workers should flush now, though they have more to map.
    fn early_flushes(&self, view: &MapView, workers: Vec<NodeId>) -> Vec<NodeId> {
        flush::to_feed_the_switch(view, workers)
    }

    /// When the shuffle of a plan of one stage would end.
    fn shuffled_s(&self, mappers: &[Mapper], load: Load, switch: Switch) -> f64 {
        lower_bound(mappers, Load { output_bytes: 0.0, ..load }, switch)
    }
}

pub(in crate::job) fn of(spec: &JobSpec) -> &'static dyn Sharing {
    match spec.strategy {
        Strategy::Installments => &Installments,
        Strategy::Dynamic => &Dynamic,
        Strategy::OneInstallment => &FixedShares { are_equal: false },
        Strategy::Equal => &FixedShares { are_equal: true },
    }
}

struct Installments;

impl Sharing for Installments {
    fn is_adaptive(&self) -> bool {
        true
    }
}

struct Dynamic;

impl Sharing for Dynamic {
    fn next_group(&self, view: &MapView, worker: NodeId) -> Option<usize> {
        assignment::groups_of(view, worker).next()
    }

    fn split_bytes(&self, view: &MapView, _: usize, worker: NodeId) -> u64 {
        view.job.spec.split_bytes.unwrap_or_else(|| split_size::for_thread(view, worker))
    }

    fn early_flushes(&self, _: &MapView, workers: Vec<NodeId>) -> Vec<NodeId> {
        workers
    }
}

struct FixedShares {
    are_equal: bool,
}

/// A worker that has sent its one map output counts as this many times full, so that it gets only
/// what no other can take.
const FULL: f64 = 1e3;

impl Sharing for FixedShares {
    fn quotas(&self, view: &MapView, mappers: &[Mapper]) -> Option<Vec<Mapper>> {
        let enlisted = |index: usize| view.job.workers.get(&NodeId(index as u32));
        let from_the_start = |(index, mapper): (usize, &Mapper)| {
            let joined = enlisted(index).filter(|_| mapper.start_s.is_finite()).map(|it| it.joined);
            let joined_s = joined.map(|time| (time - view.job.started).as_secs_f64());
            Mapper { start_s: joined_s.unwrap_or(view.running_s() + mapper.start_s), ..*mapper }
        };
        let quotas = if self.are_equal {
            vec![1.0; mappers.len()]
        } else {
            let mappers = Vec::from_iter(mappers.iter().enumerate().map(from_the_start));
            one_installment(&mappers, view.load(), view.cluster.settings().switch()).shares
        };
        let quota_per_byte = quotas.iter().sum::<f64>().max(1.0) / view.input.bytes().max(1) as f64;
        let mut taken = vec![0.0; mappers.len()];
        for (_, attempt) in view.attempts.iter() {
            taken[attempt.worker.0 as usize] += weight(&attempt.split);
        }
        let by_quota = |(index, mapper): (usize, &Mapper)| {
            let speed = (quotas[index] / quota_per_byte).max(1.0);
            let has_flushed = enlisted(index).is_some_and(|it| it.last_flush.is_some());
            let filled = if has_flushed { FULL } else { taken[index] / speed };
            Mapper {
                start_s: if mapper.start_s.is_finite() { filled } else { f64::INFINITY },
                speed,
            }
        };
        Some(mappers.iter().enumerate().map(by_quota).collect())
    }

    fn races_stragglers(&self) -> bool {
        false
    }

    fn split_bytes(&self, view: &MapView, group: usize, worker: NodeId) -> u64 {
        let share = (view.shares.share(group, worker) as u64).max(MIN_SPLIT_BYTES);
        split_size::for_thread(view, worker).min(share)
    }

    fn early_flushes(&self, _: &MapView, _: Vec<NodeId>) -> Vec<NodeId> {
        Vec::new()
    }

    fn shuffled_s(&self, mappers: &[Mapper], load: Load, switch: Switch) -> f64 {
        match self.are_equal {
            true => load.shuffle_bytes / switch.capacity(),
            false => one_installment(mappers, load, switch).shuffled_s,
        }
    }
}
