//! Whether a job builds on an earlier output, with what plan, and which workers read that output.
//!
//! The base's parts are far larger than what is added to them, so the work goes to where they lie.

use super::partitioning::staging;
use super::placement::{ReduceView, can_all_be_sent};
use crate::cluster::Cluster;
use crate::job::base::Base;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_catalog::bases::FileKeys;
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::cmp::Reverse;
use std::time::Duration;

/// The plan that builds on the best base, if there is one and the user has left the choice open.
///
/// It needs no sample. The shuffle needs waves only for as much as the base leaves to do. A large job
/// has more, so that old samples are read and parts are made while new files are still being mapped.
pub(in crate::job) fn plan(cluster: &Cluster, spec: &JobSpec, files: &FileKeys) -> Option<JobPlan> {
    let is_allowed = spec.reuse == Reuse::All && spec.reducers.is_none();
    let Staging { stages, .. } = staging(cluster, spec).filter(|_| is_allowed)?;
    let usable = |(job, settled_bytes)| {
        let base = Base::new(cluster.meta(), job, files)?;
        let is_there = base.parts().iter().all(|part| is_available(cluster, &spec.program, part));
        is_there.then_some((base, settled_bytes))
    };
    let (base, settled) =
        cluster.meta().possible_bases(spec, files).into_iter().find_map(usable)?;
    let (bounds, fresh) = (base.layout.bounds.clone(), 1.0 - settled as f64 / files.bytes() as f64);
    let partitions = bounds.partitions();
    let output_bytes = base.parts().iter().map(|part| part.bytes).fold(0, u64::saturating_add);
    let reducers = cluster.topology().slots().saturating_mul(REDUCERS_PER_SLOT).min(partitions);
    let transfers = cluster.workers().len().max(1) as u64 * u64::from(reducers);
    let affordable = (output_bytes / transfers / MIN_PART_BYTES_PER_TRANSFER).min(WAVES_ON_A_BASE);
    let needed = (f64::from(base.layout.waves) * fresh).ceil() as u32;
    let waves = spec.waves.unwrap_or(needed.max(affordable as u32));
    Some(JobPlan {
        reducers: vec![reducers; stages as usize],
        waves: waves.clamp(1, partitions),
        starts: (0..partitions).map(|it| it as f32 / partitions as f32).collect(),
        expected_bytes: Some(((output_bytes as f64 * fresh) as u64, output_bytes)),
        base: Some(base.job),
        ..JobPlan::simple(PartitionBounds::clone(&bounds), reducers)
    })
}

/// The workers that hold a part of the base, and can be given a task that reads it.
pub(in crate::job) fn readers(
    cluster: &Cluster,
    program: &Program,
    part: &BasePart,
) -> impl Iterator<Item = NodeId> {
    cluster.replicas().holders(part.blob).iter().copied().filter(|id| {
        let worker = &cluster.workers()[*id];
        worker.is_schedulable(cluster.now()) && worker.can_run(program)
    })
}

/// Whether a part has a reader, or a holder that is expected at any moment.
pub(in crate::job) fn is_available(cluster: &Cluster, program: &Program, part: &BasePart) -> bool {
    let is_expected = |id: &NodeId| {
        let worker = &cluster.workers()[*id];
        let has_just_left = worker.since.is_some_and(|at| cluster.now() - at < RECONNECT_GRACE);
        let is_coming = cluster.workers().is_yet_to_come(worker) && cluster.coming() > 0;
        !worker.up
            && (has_just_left || is_coming || worker.since.is_none() && cluster.awaits_returns())
    };
    readers(cluster, program, part).next().is_some()
        || cluster.replicas().holders(part.blob).iter().any(is_expected)
}

/// Gives each partition to the reader of its base's part that would be done with it sooner. One that
/// has no reader now is left out.
pub(in crate::job) fn place(
    view: &ReduceView,
    base: &Base,
    mut partitions: Vec<Partition>,
) -> Vec<(Partition, NodeId)> {
    let ReduceView { cluster, job, .. } = *view;
    let speeds = cluster.workers().speeds(job.kind());
    // Each further reducer costs a transfer from every mapper.
    let first_bytes = job.workers.len() as f64 * TRANSFER_COST_IN_PART_BYTES;
    let mut loads = FxHashMap::<NodeId, f64>::default();
    partitions.sort_by_key(|it| Reverse(base.parts()[*it as usize].bytes));
    let deal = |partition: Partition| {
        let part = &base.parts()[partition as usize];
        let cost = |id: &NodeId| {
            let bytes = loads.get(id).map_or(first_bytes, |load| *load) + part.bytes as f64;
            (is_unwell(view, *id), (bytes / speeds[id.0 as usize] * 1e9) as u64)
        };
        let reader = readers(cluster, &job.program, part).min_by_key(cost)?;
        *loads.entry(reader).or_default() += part.bytes as f64;
        Some((partition, reader))
    };
    partitions.into_iter().filter_map(deal).collect()
}

pub(super) fn is_unwell(view: &ReduceView, id: NodeId) -> bool {
    view.cluster.workers()[id].is_sick() || view.cluster.is_stalled(id) || view.job.seems_hung(id)
}

/// How much longer a partition waits for its reducer, if another reader of its base's part could
/// take over.
///
/// A disk that has stopped shows in no map and no transfer, if all that is asked of it is a base. So
/// the reduce itself is timed. It may merely be long, and therefore a partition moves only once for
/// this reason, and the first result is used.
pub(super) fn patience(view: &ReduceView, partition: Partition) -> Option<Duration> {
    let (ReduceView { cluster, job, .. }, entry) = (*view, &view.partitions[partition]);
    let part = job.base.as_ref()?.parts().get(partition as usize)?;
    let reducer = entry.reducer.filter(|_| entry.attempts.excluded.is_none())?;
    let is_fit = |id: NodeId| id != reducer && !is_unwell(view, id) && job.crew.can_reduce(id);
    if !readers(cluster, &job.program, part).any(is_fit) || !can_all_be_sent(view, partition) {
        return None;
    }
    if job.seems_hung(reducer) {
        return Some(Duration::ZERO);
    }
    let heard = entry.attempts.running()?.1.max(job.workers.get(&reducer)?.last_progress);
    let allowed = reading_time(cluster, part.bytes.saturating_add(entry.bytes));
    Some(allowed.saturating_sub(cluster.now() - heard))
}

/// How long a reduce on a base may be silent before its disk is suspected.
fn reading_time(cluster: &Cluster, bytes: u64) -> Duration {
    let crawl_s = bytes as f64 * CRAWL_FACTOR / cluster.topology().full_rate().max(1) as f64;
    BASE_READ_PATIENCE + Duration::from_secs_f64(crawl_s.min(MIN_TASK_TIMEOUT.as_secs_f64()))
}

/// Whether a partition's reduce is silent, and no sound worker that holds the base's part could take over.
///
/// The base can be made again, so it is waited for no longer than any reduce. That is costly, so a
/// shorter silence counts only if the job has another reason to suspect the worker, and it must last twice
/// as long while there is another holder, which may be mended.
pub(in crate::job) fn is_holding_up(view: &ReduceView, partition: Partition) -> bool {
    let (ReduceView { cluster, job, .. }, entry) = (*view, &view.partitions[partition]);
    let holds_up = || {
        let (part, reducer) = (job.base.as_ref()?.parts().get(partition as usize)?, entry.reducer?);
        let heard = entry.attempts.running()?.1.max(job.workers.get(&reducer)?.last_progress);
        let others = || readers(cluster, &job.program, part).filter(|id| *id != reducer);
        let mut allowed = SILENT_REDUCE_PATIENCE;
        if others().next().is_some() {
            allowed *= 2;
        } else if job.seems_hung(reducer) || cluster.is_stalled(reducer) {
            allowed = allowed.min(reading_time(cluster, part.bytes.saturating_add(entry.bytes)));
        }
        let is_fit = |id: NodeId| id != reducer && !is_unwell(view, id) && job.crew.can_reduce(id);
        let mut all = cluster.workers().schedulable_for(cluster.now(), &job.program);
        Some(
            cluster.now() - heard > allowed
                && others().all(|id| is_unwell(view, id))
                && all.any(|(id, _)| is_fit(id)),
        )
    };
    holds_up() == Some(true)
}
