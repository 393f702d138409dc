//! What limits a job.
//!
//! The bound knows only of mapping and the switch. A queue, a straggler, a large partition or a
//! slow port is named instead when it was seen to cost a good part of the time; and when the bound
//! explains less than half of the time, the verdict goes by what was seen to be busy.

use crate::cluster::Cluster;
use crate::job::RunningJob;
use crate::network::NodeId;
use sluice_plan::{Load, Mapper, Switch, lower_bound, map_time};
use sluice_protocol::{Diagnosis, Limit};
use std::ops::Range;

/// The part of a job's time that a straggler or a hot key must cost to be named.
const TELLING: f64 = 0.25;
/// A partition is hot if it is this many times the mean of the others.
const HOT: f64 = 3.0;
/// The switch is full if this part of the slots is busy on average.
const FULL: f64 = 0.7;

pub(super) fn diagnose(
    job: &RunningJob,
    cluster: &Cluster,
    mappers: &[Mapper],
    load: Load,
    remaining_s: f64,
) -> Option<Diagnosis> {
    let switch = cluster.settings().switch();
    let bound_s = Some(lower_bound(mappers, load, switch)).filter(|bound_s| bound_s.is_finite())?;
    let wider = Switch { slots: switch.slots.saturating_mul(2), ..switch };
    let twice_the_slots_saves_s = bound_s - lower_bound(mappers, load, wider);
    let twice_the_workers_saves_s = bound_s - lower_bound(&mappers.repeat(2), load, switch);

    let since_s = job.core.queued_for.as_secs_f64();
    let whole_s = job.core.elapsed_s(cluster.now()) - since_s + remaining_s;
    let queued_s = (!job.core.is_inherited).then_some(since_s);
    let mapping_s = map_time(mappers, load.input_bytes);
    let crossing_s = (load.shuffle_bytes + load.output_bytes) / switch.capacity();
    let laggards =
        [straggler(job, cluster), hot_key(job, cluster), slow_port(job, cluster, whole_s, bound_s)];
    let laggard = (laggards.into_iter().flatten())
        .max_by(|a, b| a.0.total_cmp(&b.0))
        .filter(|(cost_s, _)| *cost_s >= TELLING * whole_s);
    let was_mapping = job.core.trace.mapped_s.is_none_or(|end_s| end_s - since_s >= whole_s / 2.0);
    let limit = match laggard {
        _ if queued_s.is_some_and(|queued_s| queued_s > whole_s) => Limit::Queue,
        Some((_, limit)) => limit,
        None if crossing_s > mapping_s && bound_s >= whole_s / 2.0 => Limit::Switch,
        None if bound_s >= whole_s / 2.0 => Limit::Mapping,
        None if mean_busy_slots(job) >= FULL * f64::from(switch.slots) => Limit::BusySlots,
        None if was_mapping => Limit::Mapping,
        None => Limit::Reducing,
    };
    Some(Diagnosis {
        limit,
        queued_s,
        mapping_s,
        crossing_s,
        twice_the_slots_saves_s,
        twice_the_workers_saves_s,
    })
}

/// A slow port that was busy for most of the job, and the time that the bound does not explain.
fn slow_port(
    job: &RunningJob,
    cluster: &Cluster,
    whole_s: f64,
    bound_s: f64,
) -> Option<(f64, Limit)> {
    let ports = job.core.trace.slow_port_s.iter();
    let (&worker, &busy_s) = ports.max_by(|a, b| a.1.total_cmp(b.1))?;
    let limit = Limit::SlowPort { worker: cluster.workers()[worker].name.clone(), busy_s };
    (busy_s >= whole_s / 2.0).then_some((whole_s - bound_s, limit))
}

fn mean_busy_slots(job: &RunningJob) -> f64 {
    let samples = &job.core.trace.progress;
    let spans = || samples.windows(2).map(|pair| (pair[1].at_s - pair[0].at_s, pair[1].busy_slots));
    let busy_s: f64 = spans().map(|(span_s, busy)| span_s * busy).sum();
    busy_s / spans().map(|(span_s, _)| span_s).sum::<f64>().max(1e-9)
}

/// The worker that mapped last, and for how long after nine in ten were done, or should have
/// been.
fn straggler(job: &RunningJob, cluster: &Cluster) -> Option<(f64, Limit)> {
    let mut last = job.core.trace.last_maps();
    last.resize(cluster.workers().len(), None);
    // The oldest attempt under way is the one that stays.
    for (_, attempt) in job.view(cluster).attempts.iter().rev() {
        if let Some(since) = attempt.mapping_since() {
            let span = job.core.elapsed_s(since)..job.core.elapsed_s(cluster.now());
            last[attempt.worker.0 as usize] = Some(span);
        }
    }
    let mut last: Vec<(NodeId, Range<f64>)> = cluster
        .workers()
        .ids()
        .zip(last)
        .filter_map(|(worker, span)| Some((worker, span?)))
        .collect();
    // A straggler and its speculative attempt end together, but the straggler began first.
    last.sort_by(|(_, a), (_, b)| b.end.total_cmp(&a.end).then(a.start.total_cmp(&b.start)));
    let ((worker, span), others) = last.split_first()?;
    let (_, usual) = others.get((others.len() / 10).max(1)).or(others.last())?;
    let alone_s = span.end - due_s(job, cluster).map_or(usual.end, |due_s| due_s.min(usual.end));
    Some((alone_s, Limit::Straggler { worker: cluster.workers()[*worker].name.clone(), alone_s }))
}

/// When the maps would have ended, had the last tenth of the input gone as fast as the rest.
/// Second tries at a few slow splits can keep every worker of a small cluster busy, but they do
/// not move this.
fn due_s(job: &RunningJob, cluster: &Cluster) -> Option<f64> {
    // A new leader has not seen the pace.
    if job.core.is_inherited {
        return None;
    }
    let (since_s, nine_tenths) =
        (job.core.queued_for.as_secs_f64(), job.view(cluster).input.bytes() / 10 * 9);
    let late = job
        .core
        .trace
        .progress
        .iter()
        .rev()
        .take_while(|sample| sample.mapped_bytes >= nine_tenths);
    late.last().map(|sample| since_s + (sample.at_s - since_s) / 0.9)
}

/// A partition far larger than the rest, and how long the job ran on after other reducers were
/// done.
fn hot_key(job: &RunningJob, cluster: &Cluster) -> Option<(f64, Limit)> {
    let (histories, now_s) = (&job.core.trace.partitions, job.core.elapsed_s(cluster.now()));
    let partitions = job.stages.last()?.partitions();
    if !job.stages.map.is_complete() || partitions.len() < 2 {
        return None;
    }
    let mapped_s = job.core.trace.mapped_s?;
    let (partition, hottest) =
        histories.iter().enumerate().max_by_key(|(_, history)| history.bytes)?;
    let all_bytes = histories.iter().map(|history| history.bytes as f64).sum::<f64>();
    let usual_bytes = (all_bytes - hottest.bytes as f64) / f64::from(partitions.len() - 1);
    let reducer = partitions[partition as u32].reducer;
    let elsewhere =
        histories.iter().zip(partitions.ids()).filter(|(_, it)| partitions[*it].reducer != reducer);
    let others_s =
        elsewhere.map(|(history, _)| history.reduced_s.unwrap_or(now_s)).fold(mapped_s, f64::max);
    let alone_s = if hottest.reduced_s.is_some_and(|end_s| end_s < others_s) {
        0.0
    } else {
        now_s - others_s
    };
    let limit = Limit::HotKey {
        partition: partition as u32,
        share: hottest.bytes as f64 / all_bytes,
        alone_s,
    };
    (hottest.bytes as f64 > HOT * usual_bytes).then_some((alone_s, limit))
}
