//! A stage's shuffle: which worker reduces each partition, and the segments on their way there.
//!
//! Segments cross the switch as soon as their partition has a reducer. This file carries out what
//! [`placement`] decides.

use super::Stage;
use super::attempts::BroadcastPart;
use super::partitions::SegmentState;
use crate::cluster::Cluster;
use crate::cluster::workers::Usage;
use crate::job::context::Context;
use crate::job::policy::placement::{self, Placement};
use crate::job::policy::sites;
use crate::job::waits::Need;
use crate::tuning::{MIN_TASK_TIMEOUT, RETRY_CUT_EVERY, RETRY_DELAY, SEGMENTS_PER_STEP};
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome, Route};
use std::time::Duration;

impl Stage {
    /// Whether the segments of this map output can only be this stage's.
    pub fn may_own(&self, id: MapOutputId) -> bool {
        !self.plan.is_staged() || self.outputs.contains(id) || self.broadcast_ids.contains(&id)
    }

    pub(super) fn add_output(
        &mut self,
        cx: &mut Context,
        id: MapOutputId,
        holder: NodeId,
        segments: &[Segment],
    ) {
        self.outputs.add(id, holder, segments.iter().map(|segment| segment.partition).collect());
        for segment in segments {
            self.partitions.add_segment(id, *segment);
            self.reopen_wave_of(segment.partition);
            if self.is_last() && !self.partitions[segment.partition].is_divided {
                cx.job.trace.flushed(segment.partition, segment.bytes);
            }
        }
        for (partition, reducer) in self.unmatched.remove(&id).unwrap_or_default() {
            self.take_received(cx, reducer, id, partition);
        }
        for &Segment { partition, .. } in segments {
            let is_done =
                self.sealed_part(partition).is_some() && !self.wants_reduce(cx.cluster, partition);
            if cx.job.is_running() && !is_done {
                self.send(cx, id, partition);
            }
        }
    }

    pub(super) fn output_returned(&mut self, cx: &mut Context, id: MapOutputId, holder: NodeId) {
        self.outputs.holder_returned(id, holder);
        self.changes.waves.extend(0..self.plan.all_waves());
        cx.reconcile_in(Duration::ZERO);
    }

    pub(super) fn remove_output(&mut self, cx: &mut Context, id: MapOutputId) {
        self.changes.unwanted_at.extend(self.outputs.holder(id));
        for partition in self.outputs.remove(id) {
            self.partitions.remove_segment(id, partition);
            self.reopen_wave_of(partition);
        }
        self.changes.waves.extend(0..self.plan.all_waves());
        cx.reconcile_in(Duration::ZERO);
    }

    /// Has a partition's wave looked at again, as if it had yet to be complete.
    pub fn reopen_wave_of(&mut self, partition: Partition) {
        let wave = self.plan.wave_of(partition);
        if std::mem::take(&mut self.waves[wave as usize].is_complete) {
            self.changes.waves.push(wave);
        }
    }

    /// Asks for a segment's transfer, if it is at its mapper and both ends are known.
    fn send(&mut self, cx: &mut Context, map_output: MapOutputId, partition: Partition) {
        let entry = &self.partitions[partition];
        let unsent = entry.segment(map_output).filter(|it| it.state == SegmentState::AtMapper);
        let (Some(segment), Some(to)) = (unsent, entry.reducer) else { return };
        let Some(from) = self.outputs.holder(map_output) else { return };
        if from == to {
            self.partitions.set_state(map_output, partition, SegmentState::AtReducer);
            return;
        }
        if cx.cluster.workers().cannot_call(from, to) {
            return cx.reconcile_in(RETRY_CUT_EVERY);
        }
        let item = Item::Segment { job: cx.job.id, map_output, partition, bytes: segment.bytes };
        cx.transfer(Purpose::Shuffle, from, to, item);
        cx.job.segments_queued += 1;
        self.partitions.set_state(map_output, partition, SegmentState::Sent);
    }

    /// Asks for all of a partition's transfers, unless this step has asked for its share. Then a later one does.
    fn send_all(&mut self, cx: &mut Context, partition: Partition) {
        let entry = &self.partitions[partition];
        if entry.unsent > 0 && cx.job.segments_queued >= SEGMENTS_PER_STEP {
            return cx.reconcile_in(Duration::ZERO);
        }
        let unsent =
            entry.segments.iter().filter(|segment| segment.state == SegmentState::AtMapper);
        for id in Vec::from_iter(unsent.take(entry.unsent).map(|segment| segment.map_output)) {
            self.send(cx, id, partition);
        }
    }

    /// A worker holds a segment, which matters if it is that partition's reducer.
    fn note_received(&mut self, map_output: MapOutputId, partition: Partition, worker: NodeId) {
        if self.partitions.get(partition).is_some_and(|entry| entry.reducer == Some(worker))
            && !self.partitions.set_state(map_output, partition, SegmentState::AtReducer)
        {
            self.unmatched.entry(map_output).or_default().push((partition, worker));
        }
    }

    pub fn segment_moved(
        &mut self,
        cx: &mut Context,
        route: Route,
        id: MapOutputId,
        partition: Partition,
        outcome: &Outcome,
    ) {
        match outcome {
            Outcome::Stored => {
                self.note_received(id, partition, route.to.node);
                return self.advance(cx, partition);
            }
            Outcome::Failed(_, Failure::LostSegment(lost)) if *lost != id => {}
            Outcome::Failed(worker, _) if *worker == route.from.node => return self.lose(cx, id),
            Outcome::Unreachable => {
                let failed = &mut self.partitions.attempts_mut(partition).failed_deliveries;
                *failed.entry(route.to.node).or_default() += 1;
            }
            _ => {}
        }
        if self.partitions[partition].awaits(id, route.to.node) {
            self.partitions.set_state(id, partition, SegmentState::AtMapper);
            cx.reconcile_in(RETRY_DELAY);
        }
    }

    /// A returning worker holds a segment. It becomes the partition's reducer if that has none.
    pub fn take_received(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        id: MapOutputId,
        partition: Partition,
    ) {
        if !self.may_own(id) {
            return self.unmatched.entry(id).or_default().push((partition, worker));
        }
        if self.broadcast_ids.contains(&id) {
            return;
        }
        if self.partitions.get(partition).is_some_and(|it| it.reducer.is_none())
            && !self.is_left_out(partition)
        {
            self.place(cx, partition, Some(worker));
        }
        self.note_received(id, partition, worker);
        self.changes.unwanted_at.insert(worker);
    }

    /// Gives a wave its reducers, unless it has them. That waits for the broadcast of the stage
    /// before, whose segments tell which partitions will be large.
    pub(super) fn place_wave(
        &mut self,
        cx: &mut Context,
        wave: Wave,
        is_closed: bool,
        broadcast: &[BroadcastPart],
    ) {
        let is_due =
            |it: &Partition| !self.partitions[*it].was_placed && self.wants_reduce(cx.cluster, *it);
        let size = |partition| {
            let mut segments = broadcast.iter().filter_map(|part| part.segment);
            (partition, segments.find(|it| it.partition == partition).map_or(0, |it| it.bytes))
        };
        let sizes = Vec::from_iter(self.plan.partitions_of(wave).filter(is_due).map(size));
        if sizes.is_empty() || !cx.job.is_running() {
            return;
        }
        let mut view = self.view(cx.job, cx.cluster);
        if self.is_direct(wave) || self.plan.division_of(wave).is_some() {
            // It sends far more than its reducers were chosen for.
            view.reducers = sizes.len() as u32;
        }
        let placed = match &cx.job.base {
            Some(_) => sites::place(&view, sizes.iter().map(|it| it.0).collect()),
            None => placement::for_wave(&view, sizes, is_closed),
        };
        for (partition, worker) in placed {
            self.place(cx, partition, Some(worker));
            self.send_all(cx, partition);
        }
    }

    /// Moves a partition, and keeps the workers' counts of partitions, which span all jobs.
    pub(super) fn place(
        &mut self,
        cx: &mut Context,
        partition: Partition,
        reducer: Option<NodeId>,
    ) {
        if let Some(earlier) = self.partitions.place(partition, reducer) {
            cx.cluster.vacate(earlier, Usage::PARTITION);
            self.changes.unwanted_at.insert(earlier);
        }
        if let Some(reducer) = reducer {
            cx.enlist(reducer);
            cx.cluster.occupy(reducer, Usage::PARTITION);
        }
    }

    /// Takes a partition from a reducer on which it keeps failing, or has timed out.
    pub(super) fn move_away(&mut self, cx: &mut Context, partition: Partition) {
        let attempts = self.partitions.attempts_mut(partition);
        if std::mem::replace(&mut attempts.has_failed_a_reducer, true) {
            cx.do_without_stored("two holders of a part have failed to reduce it");
        }
        self.prefer_another(cx, partition);
    }

    fn prefer_another(&mut self, cx: &mut Context, partition: Partition) {
        self.partitions.attempts_mut(partition).excluded = self.partitions[partition].reducer;
        self.partitions.attempts_mut(partition).moves += 1;
        self.place(cx, partition, None);
    }

    /// Gives the job's base up if a part that is still needed cannot be read.
    pub fn check_base(&self, cx: &mut Context) {
        let Some(base) = cx.job.base.clone() else { return };
        let is_removed = cx.cluster.meta().base(base.job).is_none();
        for (partition, part) in self.partitions.ids().zip(base.parts()) {
            let has_reader = sites::readers(cx.cluster, &cx.job.program, &[*part]).next().is_some();
            if (has_reader && !is_removed) || self.is_reduced(cx.cluster, partition) {
                continue;
            }
            match !is_removed && sites::is_available(cx.cluster, &cx.job.program, part) {
                true => cx.reconcile_in(RETRY_DELAY),
                false => {
                    return cx.give_up_base(format!("no worker can read its part {partition}"));
                }
            }
        }
    }

    /// Has the blobs of a store's range brought together, if they are still needed and no worker has all.
    pub fn check_ranges(&self, cx: &mut Context) {
        let Some(store) = cx.job.goal.step().map(|step| step.store) else { return };
        for range in self.partitions.ids() {
            let blobs = sites::blobs(cx.job, cx.cluster, range);
            if blobs.is_empty()
                || self.is_reduced(cx.cluster, range)
                || sites::readers(cx.cluster, &cx.job.program, &blobs).next().is_some()
            {
                continue;
            }
            cx.cluster.gather_for(store, range, &cx.job.program);
            // A baseline's ledger may lie in another store.
            cx.cluster.gather_beside(store, range, &blobs);
            cx.reconcile_in(RETRY_DELAY);
            let reason = format!("waiting for a worker that has range {range} of the cohort store");
            if !blobs.iter().all(|blob| sites::is_available(cx.cluster, &cx.job.program, blob)) {
                cx.do_without_stored(&reason);
            }
            cx.wait_for(Need::Range, reason);
        }
    }

    /// Whether this is a step on a cohort store, of whose ranges three quarters have been reduced.
    pub(super) fn has_reduced_most_ranges(&self, cx: &Context) -> bool {
        cx.job.goal.step().is_some() && self.reduces.0 >= (3 * self.partitions.len()).div_ceil(4)
    }

    /// Has another home try the last few ranges too, if they take far longer than the rest.
    fn race_stragglers(&mut self, cx: &mut Context) {
        if !self.has_reduced_most_ranges(cx) {
            return;
        }
        let (left, done): (Vec<_>, Vec<_>) =
            self.partitions.ids().partition(|range| self.wants_reduce(cx.cluster, *range));
        let done = done.iter().map(|range| &self.partitions[*range]);
        let took = done.clone().map(|entry| entry.attempts.took).max();
        let Some((took, bytes)) = took.zip(done.map(|entry| entry.bytes).max()) else { return };
        for range in left {
            let view = self.view(cx.job, cx.cluster);
            let patience = sites::patience_beside(&view, range, sites::Longest { took, bytes });
            let Some((patience, reducer)) = patience.zip(self.partitions[range].reducer) else {
                continue;
            };
            cx.reconcile_in(patience.min(MIN_TASK_TIMEOUT));
            if patience.is_zero() {
                tracing::info!(
                    range,
                    "a reduce is far behind the rest, and is tried elsewhere too"
                );
                cx.cluster.note_straggler(reducer);
                self.prefer_another(cx, range);
            }
        }
    }

    /// Takes partitions away from reducers that are unhealthy, or whose reduce seems to hang.
    pub fn evict(&mut self, cx: &mut Context) {
        self.race_stragglers(cx);
        for partition in self.partitions.ids() {
            let entry = &self.partitions[partition];
            let Some(reducer) = entry.reducer else { continue };
            if entry.attempts.running().is_some_and(|(_, began)| cx.has_timed_out(reducer, began)) {
                cx.set_seems_hung(reducer, true);
                tracing::warn!(partition, "a reduce has timed out, and is tried elsewhere too");
                self.move_away(cx, partition);
            } else if !cx.cluster.can_work_on(reducer, &cx.job.program)
                || cx.job.crew.shuns(reducer)
                || cx.cluster.workers()[reducer].is_stopping
                    && entry.attempts.running().is_none()
                    && self.wants_reduce(cx.cluster, partition)
            {
                self.place(cx, partition, None);
            } else if self.wants_reduce(cx.cluster, partition)
                && sites::is_holding_up(&self.view(cx.job, cx.cluster), partition)
            {
                cx.set_seems_hung(reducer, true);
                cx.do_without_stored("every holder of a part seems to hang");
                // Those that have moved before would otherwise stay until they time out.
                for other in self.partitions.ids() {
                    let is_stuck =
                        self.partitions[other].reducer.is_some_and(|it| cx.job.seems_hung(it));
                    if is_stuck && self.wants_reduce(cx.cluster, other) {
                        self.prefer_another(cx, other);
                    }
                }
            } else if self.wants_reduce(cx.cluster, partition)
                && let Some(left) = placement::patience(&self.view(cx.job, cx.cluster), partition)
            {
                // The worker's other partitions are judged then too.
                cx.reconcile_in(left);
                if left.is_zero() {
                    cx.set_seems_hung(reducer, true);
                    tracing::warn!(partition, "a reduce is late, and is tried elsewhere too");
                    self.prefer_another(cx, partition);
                }
            }
        }
    }

    /// The map outputs with a segment that is still needed and that nobody can send.
    pub(super) fn lost_outputs(&self, cx: &Context) -> Vec<MapOutputId> {
        let is_needed = |id, partition: Partition| {
            self.partitions[partition]
                .segment(id)
                .is_some_and(|it| it.state != SegmentState::AtReducer)
                && !self.is_reduced(cx.cluster, partition)
        };
        let mut lost = self.outputs.stranded(|holder| !cx.is_out_of_reach(holder));
        lost.retain(|id| {
            !cx.job.absentees.contains(self.outputs.maker(*id))
                && self.outputs.places(*id).iter().any(|partition| is_needed(*id, *partition))
        });
        lost
    }

    /// Whether a worker that is stopping runs one of its tasks, or has a segment or a part that has yet to leave it.
    pub fn has_work_on(&self, cluster: &Cluster, worker: NodeId) -> bool {
        let is_unsent = |id, partition: Partition| {
            let entry = &self.partitions[partition];
            entry.reducer.is_some()
                && entry.segment(id).is_some_and(|segment| segment.state != SegmentState::AtReducer)
                && !self.is_reduced(cluster, partition)
        };
        let is_uncopied = |partition| {
            let part = self.current_part(cluster, partition);
            part.is_some_and(|part| cluster.replicas().holders(part.blob) == [worker])
        };
        let mut held = self.outputs.held_by(worker);
        self.busy_workers().any(|busy| busy == worker)
            || held.any(|id| self.outputs.places(id).iter().any(|place| is_unsent(id, *place)))
            || self.partitions.ids().any(is_uncopied)
    }

    /// The size of the segments that another reducer would have to be sent in this one's place.
    pub fn bytes_awaiting_reduce_on(&self, cluster: &Cluster, worker: NodeId) -> u64 {
        let own = self.partitions.ids().filter(|id| self.partitions[*id].reducer == Some(worker));
        let unreduced = own.filter(|id| !self.is_reduced(cluster, *id));
        unreduced.map(|id| self.partitions[id].delivered_bytes).fold(0, u64::saturating_add)
    }

    /// Goes over every partition, and starts whatever it lacks: a reducer, transfers, a reduce or a
    /// copy.
    pub fn reconcile(&mut self, cx: &mut Context, is_mapping: bool) {
        for (partition, worker) in placement::first_placement(&self.view(cx.job, cx.cluster)) {
            self.place(cx, partition, Some(worker));
        }
        for partition in self.partitions.ids() {
            cx.cluster.count_steps(1 + self.partitions[partition].unsent as u64);
            if self.wants_reduce(cx.cluster, partition) {
                self.find_reducer(cx, partition, is_mapping);
                self.send_all(cx, partition);
            }
            self.advance(cx, partition);
        }
    }

    fn find_reducer(&mut self, cx: &mut Context, partition: Partition, is_mapping: bool) {
        let entry = &self.partitions[partition];
        let absent = entry.attempts.absent_reducer.filter(|_| entry.reducer.is_none());
        if absent.is_some_and(|worker| cx.job.absentees.contains(worker)) {
            return;
        }
        match placement::replacement(&self.view(cx.job, cx.cluster), partition, is_mapping) {
            Placement::Keep => {}
            Placement::Wait => cx.reconcile_in(RETRY_DELAY),
            Placement::WithoutBase => cx.give_up_base("the holders of a part cannot be reached"),
            Placement::MoveTo(worker) => {
                if self.partitions[partition].reducer.is_some() {
                    // Some of what must now be sent again may be from mappers that are gone.
                    cx.reconcile_in(Duration::ZERO);
                }
                self.place(cx, partition, Some(worker));
            }
        }
    }
}
