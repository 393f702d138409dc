//! Which worker reduces each partition.

use super::fair_share::is_slow_for;
use crate::cluster::Cluster;
use crate::job::context::JobCore;
use crate::job::stage::attempts::ReduceAttempts;
use crate::job::stage::map_outputs::MapOutputTracker;
use crate::job::stage::partitions::{PartitionTable, SegmentEntry, SegmentState};
use crate::network::NodeId;
use crate::tuning::*;
use sluice_protocol::{JobPlan, Partition};
use std::collections::BTreeMap;

/// A reduce stage and its cluster, as a decision may see them.
#[derive(Clone, Copy)]
pub(in crate::job) struct ReduceView<'a> {
    pub cluster: &'a Cluster,
    pub job: &'a JobCore,
    pub plan: &'a JobPlan,
    pub outputs: &'a MapOutputTracker,
    pub partitions: &'a PartitionTable,
    /// The number of reducers that the partition bounds were chosen for.
    pub reducers: u32,
}

/// Gives each reducer its first partitions: more to a faster one, as far as its port can take them.
/// They are neighbours, so that a split of sorted input goes to few reducers.
pub(in crate::job) fn first_placement(view: &ReduceView) -> Vec<(Partition, NodeId)> {
    let ReduceView { cluster, job, partitions, reducers, .. } = *view;
    let mut unplaced = Vec::from_iter(partitions.ids().filter(|it| !partitions[*it].was_placed));
    let vacancies = (reducers as usize).saturating_sub(partitions.reducer_count());
    if unplaced.is_empty() || vacancies == 0 {
        return Vec::new();
    }
    let speeds = cluster.workers().speeds(job.kind());
    let speed = |id: NodeId| speeds[id.0 as usize];
    let free = cluster.workers().schedulable_for(cluster.now(), &job.program).map(|(id, _)| id);
    let mut free = Vec::from_iter(free.filter(|id| partitions.placed_on(*id) == 0));
    // Those with least to reduce for other jobs come first, and of those the fastest. But a small
    // job's part would be long in leaving a slow worker that is busy mapping.
    let burden = |id: NodeId| {
        let worker = &cluster.workers()[id];
        // The stages of a job share their reducers, and so their connections.
        let is_reducer = job.workers.get(&id).is_some_and(|it| it.is_reducer);
        (!is_reducer, job.rank.is_expedited && is_slow_for(job, worker), worker.partitions)
    };
    let burden = |id: NodeId| (cluster.workers()[id].is_sick(), burden(id));
    free.sort_by(|a, b| burden(*a).cmp(&burden(*b)).then(speed(*b).total_cmp(&speed(*a))));
    free.truncate(vacancies);
    if view.plan.is_staged() {
        return across_waves(view, unplaced, free);
    }

    let to_come =
        (vacancies - free.len()) as f64 * speeds.iter().sum::<f64>() / speeds.len() as f64;
    let mut speed_left = to_come + free.iter().map(|id| speed(*id)).sum::<f64>();
    // With few reducers, a port that has more than its part is still receiving after the maps.
    let slots = cluster.settings().slots;
    let has_spare_ports = reducers >= slots.saturating_mul(SPARE_REDUCERS_PER_SLOT);
    let ports = if has_spare_ports { REDUCERS_PER_SLOT * slots } else { reducers };
    let most = partitions.len().div_ceil(ports) as usize;
    let mut placed = Vec::new();
    for (taken, worker) in free.into_iter().enumerate() {
        let due = (unplaced.len() as f64 * speed(worker) / speed_left).round() as usize;
        // Whatever the speeds, every later reducer must get a partition, and none more than the
        // most.
        let later = vacancies - taken - 1;
        let fewest = unplaced.len().saturating_sub(later * most).max(1);
        let count = due.min(unplaced.len().saturating_sub(later)).min(most).max(fewest);
        placed.extend(unplaced.drain(..count.min(unplaced.len())).map(|it| (it, worker)));
        speed_left -= speed(worker);
    }
    placed
}

/// Spreads every wave evenly over the reducers, each of which has the same place in all waves.
/// Neighbouring partitions go to different reducers, since dense keys come in runs.
fn across_waves(
    view: &ReduceView,
    unplaced: Vec<Partition>,
    free: Vec<NodeId>,
) -> Vec<(Partition, NodeId)> {
    let mut by_place = BTreeMap::<u32, Vec<Partition>>::new();
    for partition in unplaced {
        let wave = view.plan.partitions_of(view.plan.wave_of(partition));
        by_place.entry((partition - wave.start) % view.reducers).or_default().push(partition);
    }
    let places = by_place.into_values().zip(free);
    places
        .flat_map(|(partitions, worker)| partitions.into_iter().map(move |it| (it, worker)))
        .collect()
}

pub(in crate::job) enum Placement {
    Keep,
    /// No worker should take the partition yet.
    Wait,
    MoveTo(NodeId),
}

/// Finds a reducer for a partition that has none, or whose reducer is sick or cannot be reached by
/// some of its mappers.
pub(in crate::job) fn replacement(
    view: &ReduceView,
    partition: Partition,
    is_mapping: bool,
) -> Placement {
    let (entry, workers, now) =
        (&view.partitions[partition], view.cluster.workers(), view.cluster.now());
    let cannot_get = |id: NodeId, needed: fn(&SegmentEntry) -> bool| {
        let needed = || entry.segments.iter().filter(|segment| needed(segment));
        let holds_one =
            |other| needed().any(|it| view.outputs.holder(it.map_output) == Some(other));
        workers.cut_off_from(now, id).any(holds_one)
    };
    let is_unsent = |segment: &SegmentEntry| segment.state == SegmentState::AtMapper;
    let is_reached = entry.reducer.is_some_and(|reducer| !cannot_get(reducer, is_unsent));
    if is_reached && !should_leave_sick_reducer(view, partition) {
        return Placement::Keep;
    }
    if !entry.was_placed && view.cluster.coming() > 0 && is_mapping {
        return Placement::Wait;
    }
    // Another reducer needs every segment, also those that have reached this one.
    let is_cut_off = |id: NodeId| cannot_get(id, |_| true);
    let cost = |id: &NodeId| {
        let ReduceAttempts { excluded, failed_deliveries, .. } = &entry.attempts;
        let trouble = (is_cut_off(*id), *excluded == Some(*id), failed_deliveries.get(id));
        (trouble, workers[*id].is_sick(), view.partitions.placed_on(*id), workers[*id].partitions)
    };
    match workers.schedulable_for(now, &view.job.program).map(|(id, _)| id).min_by_key(cost) {
        Some(best) if is_reached && workers[best].is_sick() => Placement::Keep,
        Some(best) if entry.reducer.is_none() || !is_cut_off(best) => Placement::MoveTo(best),
        Some(_) => Placement::Keep,
        None => Placement::Wait,
    }
}

/// Whether a partition's reducer is sick, and another could be sent all of its segments. Mapping
/// input again would usually cost more than waiting does.
fn should_leave_sick_reducer(view: &ReduceView, partition: Partition) -> bool {
    let (entry, workers) = (&view.partitions[partition], view.cluster.workers());
    let can_be_sent = |segment: &SegmentEntry| {
        let holder = view.outputs.holder(segment.map_output);
        holder.is_some_and(|it| !workers.is_out_of_reach(view.cluster.now(), it))
    };
    entry.reducer.is_some_and(|it| workers[it].is_sick()) && entry.segments.iter().all(can_be_sent)
}
