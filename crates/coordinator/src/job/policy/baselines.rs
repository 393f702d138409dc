//! The strategies that fix each worker's share in advance, for comparison with the default.

use super::MapView;
use crate::job::map::shares::weight;
use crate::network::NodeId;
use sluice_plan::{Mapper, one_installment};
use sluice_protocol::Strategy;

/// A worker that has sent its one map output counts as this many times full, so that it gets only
/// what no other can take.
const FULL: f64 = 1e3;

/// If the job's strategy fixes the shares, made-up mappers that all end together when each has its
/// quota.
pub(in crate::job) fn quotas(view: &MapView, mappers: &[Mapper]) -> Option<Vec<Mapper>> {
    let enlisted = |index: usize| view.job.workers.get(&NodeId(index as u32));
    let quotas = match view.job.spec.strategy {
        Strategy::Installments | Strategy::Dynamic => return None,
        Strategy::Equal => vec![1.0; mappers.len()],
        Strategy::OneInstallment => {
            let from_the_start = |(index, mapper): (usize, &Mapper)| {
                let start_s = match enlisted(index) {
                    Some(it) if mapper.start_s.is_finite() => {
                        (it.joined - view.job.started).as_secs_f64()
                    }
                    _ => view.running_s() + mapper.start_s,
                };
                Mapper { start_s, ..*mapper }
            };
            let mappers = Vec::from_iter(mappers.iter().enumerate().map(from_the_start));
            one_installment(&mappers, view.load(), view.cluster.settings().switch()).shares
        }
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
        Mapper { start_s: if mapper.start_s.is_finite() { filled } else { f64::INFINITY }, speed }
    };
    Some(mappers.iter().enumerate().map(by_quota).collect())
}
