//! Where a partition is reduced if its reduce reads stored blobs, or adds one to a cohort store.
//!
//! What is stored is far larger than what is added to it, so the work goes to where it lies. A *reader*
//! of a partition has all of the blobs that its reduce reads: a base's part, or a range of a store.

use super::placement::{ReduceView, can_all_be_sent, is_unwell};
use crate::cluster::Cluster;
use crate::job::context::JobCore;
use crate::tuning::{
    BASE_READ_PATIENCE, CRAWL_FACTOR, MIN_STRAGGLING_REDUCE, MIN_TASK_TIMEOUT, OVERDUE_FACTOR,
    RECONNECT_GRACE, REDUCERS_PER_SLOT, STORED_INPUT_PATIENCE, TRANSFER_COST_IN_PART_BYTES,
};
use rustc_hash::FxHashMap;
use sluice_protocol::{BasePart, Part, Partition, Program};
use sluice_slots::NodeId;
use std::cmp::Reverse;
use std::time::Duration;

/// The stored blobs that a partition's reduce reads. Without any, every worker can reduce it.
pub(in crate::job) fn blobs(
    job: &JobCore,
    cluster: &Cluster,
    partition: Partition,
) -> Vec<BasePart> {
    match &job.base {
        Some(base) => Vec::from_iter(base.parts().get(partition as usize).copied()),
        None => job.goal.blobs_to_read(cluster.meta(), partition),
    }
}

/// The workers on which a partition's part belongs, if it belongs anywhere.
pub(super) fn homes<'a>(view: &ReduceView<'a>, partition: Partition) -> &'a [NodeId] {
    view.job.goal.step().map_or(&[], |step| view.cluster.homes(step.store, partition))
}

/// Whether this is a step on a cohort store, and the worker has lately held one up.
pub(super) fn is_straggler(view: &ReduceView, id: NodeId) -> bool {
    view.job.goal.step().is_some() && view.cluster.workers()[id].has_straggled(view.cluster.now())
}

fn size_of(blobs: &[BasePart]) -> u64 {
    blobs.iter().map(|blob| blob.bytes).fold(0, u64::saturating_add)
}

fn can_be_asked(cluster: &Cluster, program: &Program, id: NodeId) -> bool {
    cluster.workers().takes_tasks(cluster.now(), id, program)
}

/// The workers that hold all of these blobs, and can be given a task that reads them.
pub(in crate::job) fn readers(
    cluster: &Cluster,
    program: &Program,
    blobs: &[BasePart],
) -> impl Iterator<Item = NodeId> {
    let replicas = cluster.replicas();
    let holders = blobs.first().map_or(&[][..], |first| replicas.holders(first.blob));
    holders.iter().copied().filter(|id| {
        can_be_asked(cluster, program, *id)
            && blobs[1..].iter().all(|other| replicas.is_held_by(other.blob, *id))
    })
}

/// Whether a blob has a reader, or a holder that is expected at any moment.
pub(in crate::job) fn is_available(cluster: &Cluster, program: &Program, part: &BasePart) -> bool {
    let is_expected = |id: &NodeId| {
        let worker = &cluster.workers()[*id];
        let has_just_left = worker.since.is_some_and(|at| cluster.now() - at < RECONNECT_GRACE);
        let is_coming = cluster.workers().is_yet_to_come(worker) && cluster.coming() > 0;
        !worker.up
            && (has_just_left || is_coming || worker.since.is_none() && cluster.awaits_returns())
    };
    readers(cluster, program, &[*part]).next().is_some()
        || cluster.replicas().holders(part.blob).iter().any(is_expected)
}

/// Gives each partition to the first of its homes that can reduce it, or else to the reader that would be
/// done with it sooner. One that has neither now is left out.
///
/// Each further reducer costs a transfer from every mapper. So a thin step prefers a home that has other ranges already, as
/// long as that leaves enough reducers to keep the slots full. The first home then gets the second copy.
pub(in crate::job) fn place(
    view: &ReduceView,
    partitions: Vec<Partition>,
) -> Vec<(Partition, NodeId)> {
    let ReduceView { cluster, job, .. } = *view;
    let speeds = cluster.workers().speeds(job.kind());
    let mappers = if job.goal.has_input() { job.workers.len() } else { 0 };
    let first_bytes = mappers as f64 * TRANSFER_COST_IN_PART_BYTES;
    let mut loads = FxHashMap::<NodeId, f64>::default();
    let fewest_reducers = REDUCERS_PER_SLOT.saturating_mul(cluster.topology().slots()).max(1);
    let most_gathered = match job.goal.is_thin() {
        true => view.partitions.len() / fewest_reducers,
        false => 0,
    };
    let mut counts = FxHashMap::<NodeId, u32>::default();
    let with_blobs = |partition| (partition, blobs(job, cluster, partition));
    let mut partitions = Vec::from_iter(partitions.into_iter().map(with_blobs));
    partitions.sort_by_cached_key(|(_, blobs)| Reverse(size_of(blobs)));
    let deal = |(partition, blobs): (Partition, Vec<BasePart>)| {
        let homes = homes(view, partition);
        let is_fit =
            |id: &NodeId| can_be_asked(cluster, &job.program, *id) && job.crew.can_reduce(*id);
        let (candidates, weight): (Vec<_>, _) = match blobs.is_empty() {
            true => (homes.iter().copied().filter(is_fit).collect(), TRANSFER_COST_IN_PART_BYTES),
            false => (readers(cluster, &job.program, &blobs).collect(), size_of(&blobs) as f64),
        };
        let cost = |id: &NodeId| {
            let bytes = loads.get(id).map_or(first_bytes, |load| *load) + weight;
            (
                is_unwell(view, *id),
                is_straggler(view, *id),
                counts.get(id).is_none_or(|count| *count >= most_gathered),
                homes.iter().position(|home| home == id).unwrap_or(homes.len()),
                (bytes / speeds[id.0 as usize] * 1e9) as u64,
            )
        };
        let reducer = candidates.into_iter().min_by_key(cost)?;
        *loads.entry(reducer).or_default() += weight;
        *counts.entry(reducer).or_default() += 1;
        Some((partition, reducer))
    };
    partitions.into_iter().filter_map(deal).collect()
}

/// Whether another reader should repeat a reduce that took so long, rather than be sent its part.
pub(in crate::job) fn should_compute_copy(
    job: &JobCore,
    cluster: &Cluster,
    part: &Part,
    took: Duration,
) -> bool {
    // A summary may be far smaller than the records that were read for it. All reducers send at once.
    let share = cluster.topology().switch().capacity() / job.workers.len().max(1) as f64;
    let rate = share.min(cluster.topology().full_rate() as f64);
    job.goal.version().is_none() || part.bytes as f64 > rate * took.as_secs_f64()
}

/// How much longer a partition waits for its reducer, if another reader of its blobs could take over.
///
/// A disk that has stopped shows in no map and no transfer, if all that is asked of it is stored. So
/// the reduce itself is timed. It may merely be long, and therefore a partition moves only once for
/// this reason, and the first result is used.
pub(super) fn patience(
    view: &ReduceView,
    partition: Partition,
    blobs: &[BasePart],
) -> Option<Duration> {
    let (ReduceView { cluster, job, .. }, entry) = (*view, &view.partitions[partition]);
    let reducer = entry.reducer.filter(|_| entry.attempts.excluded.is_none())?;
    let is_fit = |id: NodeId| id != reducer && !is_unwell(view, id) && job.crew.can_reduce(id);
    if !readers(cluster, &job.program, blobs).any(is_fit) || !can_all_be_sent(view, partition) {
        return None;
    }
    if job.seems_hung(reducer) {
        return Some(Duration::ZERO);
    }
    let heard = entry.attempts.running()?.1.max(job.workers.get(&reducer)?.last_progress);
    let allowed = reading_time(cluster, size_of(blobs).saturating_add(entry.bytes));
    Some(allowed.saturating_sub(cluster.now() - heard))
}

/// The most that any finished reduce of a step on a cohort store has taken, and has received.
#[derive(Clone, Copy)]
pub(in crate::job) struct Longest {
    pub took: Duration,
    pub bytes: u64,
}

/// How much longer a range waits for its reducer, once most others are done, if another home could try too.
///
/// The ranges are about equal and the other homes are idle by then, so this need not wait for a report of progress.
pub(in crate::job) fn patience_beside(
    view: &ReduceView,
    range: Partition,
    longest: Longest,
) -> Option<Duration> {
    let (ReduceView { cluster, job, .. }, entry) = (*view, &view.partitions[range]);
    let reducer = entry.reducer.filter(|_| entry.attempts.excluded.is_none())?;
    let (_, began) = entry.attempts.running()?;
    let blobs = blobs(job, cluster, range);
    let is_fit = |id: &NodeId| {
        *id != reducer
            && can_be_asked(cluster, &job.program, *id)
            && !is_unwell(view, *id)
            && job.crew.can_reduce(*id)
            && blobs.iter().all(|blob| cluster.replicas().is_held_by(blob.blob, *id))
    };
    let size = (entry.bytes as f64 / longest.bytes.max(1) as f64).max(1.0);
    let allowed = Duration::try_from_secs_f64(longest.took.as_secs_f64() * OVERDUE_FACTOR * size);
    let allowed = allowed.ok()?.max(MIN_STRAGGLING_REDUCE);
    (homes(view, range).iter().any(is_fit) && can_all_be_sent(view, range))
        .then(|| allowed.saturating_sub(cluster.now() - began))
}

/// How long a reduce that reads so many bytes may be silent before its disk is suspected.
fn reading_time(cluster: &Cluster, bytes: u64) -> Duration {
    let crawl_s = bytes as f64 * CRAWL_FACTOR / cluster.topology().full_rate().max(1) as f64;
    BASE_READ_PATIENCE + Duration::from_secs_f64(crawl_s.min(MIN_TASK_TIMEOUT.as_secs_f64()))
}

/// Whether a partition's reduce is silent, no sound reader could take over, and the job can do without
/// what is stored.
///
/// That is then waited for no longer than any reduce. Doing without is costly, so a shorter silence counts
/// only if the job has another reason to suspect the worker, and it must last twice as long while there is
/// another reader, which may be mended.
pub(in crate::job) fn is_holding_up(view: &ReduceView, partition: Partition) -> bool {
    let (ReduceView { cluster, job, .. }, entry) = (*view, &view.partitions[partition]);
    let holds_up = || {
        let reducer = entry.reducer.filter(|_| job.base.is_some() || job.goal.is_dispensable())?;
        let heard = entry.attempts.running()?.1.max(job.workers.get(&reducer)?.last_progress);
        let blobs = Some(blobs(job, cluster, partition)).filter(|blobs| !blobs.is_empty())?;
        let others = || readers(cluster, &job.program, &blobs).filter(|id| *id != reducer);
        let mut allowed = STORED_INPUT_PATIENCE;
        if others().next().is_some() {
            allowed *= 2;
        } else if job.seems_hung(reducer) || cluster.is_stalled(reducer) {
            allowed =
                allowed.min(reading_time(cluster, size_of(&blobs).saturating_add(entry.bytes)));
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
