//! When a wave leaves the stages, and sends its map output in one shuffle after all.
//!
//! A plan rests on a few percent of the input, from which the size of a broadcast can hardly be told.
//! But the stages before it send little, and once they have reduced a wave, that size is known
//! exactly. So each wave is weighed again then, before anything is broadcast.

use super::MapView;
use crate::job::context::JobCore;
use crate::job::stage::Stage;
use crate::tuning::*;
use sluice_plan::StagedLoad;
use sluice_protocol::Wave;

/// Whether the job's waves may go direct, which they may unless its user has asked for the stages
/// or it has a base.
pub(in crate::job) fn is_allowed(job: &JobCore) -> bool {
    job.spec.stages.is_none() && job.plan.as_ref().is_none_or(|plan| plan.base.is_none())
}

/// The most that may be broadcast for a wave with so much map output. It is what a shuffle of
/// that would send, given that each reducer has some of its records already.
pub(in crate::job) fn broadcast_limit(job: &JobCore, map_output_bytes: u64) -> u64 {
    let shuffled = map_output_bytes - map_output_bytes / job.workers.len().max(1) as u64;
    if is_allowed(job) { shuffled } else { u64::MAX }
}

/// Whether a wave would do better to go direct than to give the `last` stage this broadcast. Only
/// the leader that chose the plan has the estimates to tell.
pub(in crate::job) fn is_better(view: &MapView, last: &Stage, wave: Wave, bytes: u64) -> bool {
    let Some(expected) = view.job.expected.filter(|_| is_allowed(view.job)) else { return false };
    let (plan, (mappers, map_output_bytes)) = (last.plan(), last.sources_of(wave));
    let load = expected.of_wave(mappers, map_output_bytes as f64, bytes as f64);
    // Waves that are further on have shown what the last stage sends for each byte of a broadcast.
    let (asked, answered) = (0..plan.waves)
        .filter_map(|wave| last.broadcast_and_shuffle_bytes(wave))
        .fold((0.0, 0.0), |sums, wave| (sums.0 + wave.0 as f64, sums.1 + wave.1 as f64));
    let last_bytes = if asked > 0.0 { bytes as f64 * answered / asked } else { load.last_bytes };
    StagedLoad { last_bytes, ..load }.is_direct_better(
        view.cluster.settings().switch(),
        last.view(view.job, view.cluster).reducers,
        plan.partitions_of(wave).len() as u32,
    )
}

/// Whether so much of the job has gone direct that the waves which are still open need not try the
/// stages.
pub(in crate::job) fn is_usual(view: &MapView, last: &Stage) -> bool {
    let decided = (0..last.plan().waves).filter(|wave| last.has_broadcast(*wave));
    let (direct, staged): (Vec<_>, Vec<_>) = decided.partition(|wave| last.is_direct(*wave));
    let bytes = |waves: &[Wave]| waves.iter().map(|it| last.sources_of(*it).1 as f64).sum::<f64>();
    let is_convincing = |selectivity: f64| {
        let expected = selectivity * view.input.bytes() as f64;
        bytes(&direct) > bytes(&staged).max(CONVINCING_DIRECT_PART * expected)
    };
    direct.len() >= CONVINCING_DIRECT_WAVES
        && view.measured.selectivity().is_some_and(is_convincing)
}
