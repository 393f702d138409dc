//! The reduce half of a stage: from map outputs to parts that are on two machines or, in a stage
//! before the last, to a broadcast.
//!
//! ```text
//! segments ══ shuffle ══► reducer ──reduce──► part ══ copy ══► second machine
//! ```
//!
//! Segments cross the switch as soon as their partition has a reducer. A partition is reduced once
//! its wave's input is complete and all of its segments have arrived. A part counts only while its
//! digest names exactly the segments that the partition now has.
//!
//! This file joins the stage's tables and carries out what [`placement`] decides.

pub(super) mod map_outputs;
pub(super) mod partitions;

use super::context::{Context, JobCore};
use super::map::{Labels, MapEvent};
use super::policy::placement::{self, Placement, ReduceView};
use crate::cluster::Cluster;
use crate::cluster::workers::Usage;
use crate::network::{NodeId, Outcome, Route};
use crate::tuning::{MAX_LOST_SEGMENTS, MAX_TRIES, RETRY_DELAY};
use map_outputs::MapOutputTracker;
use partitions::{PartitionEntry, PartitionTable, RunningReduce, SegmentState};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub(super) struct ReduceStage {
    /// Its place among the stages of the plan.
    stage: u32,
    plan: Arc<JobPlan>,
    outputs: MapOutputTracker,
    partitions: PartitionTable,
    waves: Vec<WaveState>,
    /// The labels of all map outputs, as of when a wave's input was last complete.
    labels: BTreeSet<String>,
    labels_digest: u64,
    /// What a stage before the last has made, by partition and by the digest that it was made from.
    results: BTreeMap<(Partition, u64), StageResult>,
    result_ids: BTreeSet<MapOutputId>,
    /// Segments that reducers hold, of map outputs that their mappers have yet to report.
    unmatched: BTreeMap<MapOutputId, Vec<(Partition, NodeId)>>,
    /// Map outputs that were found lost or damaged, and that their maker has yet to be told of.
    damaged: Vec<MapOutputId>,
    /// A partition whose part was just found to be on two machines, so the job may be able to
    /// commit.
    newly_durable: Option<Partition>,
}

#[derive(Default)]
struct WaveState {
    /// Present while the wave's partitions are believed to have all of their segments.
    input: Option<WaveInput>,
    /// What the wave's results depend on besides their segments, as of when its input was last
    /// complete.
    digest: u64,
}

/// What reducing a wave needs besides its segments.
#[derive(Default, PartialEq)]
pub(super) struct WaveInput {
    /// The digest of what the stage before has broadcast, and the segments of that.
    pub digest: u64,
    pub broadcasts: Vec<(Partition, MapOutputId)>,
    /// The reducers that the broadcast has reached.
    pub informed: Vec<NodeId>,
}

struct StageResult {
    id: MapOutputId,
    read: RecordTotals,
    segment: Option<Segment>,
    holder: Option<NodeId>,
}

/// One partition's share of what a stage broadcasts.
pub(super) struct BroadcastPart {
    pub id: MapOutputId,
    pub segment: Segment,
    /// The worker that made it, unless that has left.
    pub holder: Option<NodeId>,
}

impl ReduceStage {
    pub fn new(stage: u32, plan: Arc<JobPlan>) -> ReduceStage {
        ReduceStage {
            stage,
            outputs: MapOutputTracker::default(),
            partitions: PartitionTable::new(plan.bounds.partitions()),
            waves: (0..plan.waves).map(|_| WaveState::default()).collect(),
            labels: BTreeSet::new(),
            labels_digest: 0,
            results: BTreeMap::new(),
            result_ids: BTreeSet::new(),
            unmatched: BTreeMap::new(),
            damaged: Vec::new(),
            newly_durable: None,
            plan,
        }
    }

    pub fn view<'a>(&'a self, job: &'a JobCore, cluster: &'a Cluster) -> ReduceView<'a> {
        let ReduceStage { plan, outputs, partitions, .. } = self;
        let reducers = plan.reducers[self.stage as usize].min(plan.partitions_of(0).end);
        ReduceView { cluster, job, plan, outputs, partitions, reducers }
    }

    fn is_last(&self) -> bool {
        self.stage + 1 == self.plan.stages()
    }

    pub fn report(&self, cluster: &Cluster) -> StageReport {
        StageReport {
            bytes: self.partitions.bytes(),
            delivered_bytes: self.partitions.delivered_bytes(),
            reducers: self.partitions.reducer_count() as u32,
            reduced: self.partitions.ids().filter(|it| self.is_reduced(cluster, *it)).count()
                as u32,
        }
    }

    pub fn partitions(&self) -> &PartitionTable {
        &self.partitions
    }

    pub fn take_damaged(&mut self) -> Vec<MapOutputId> {
        std::mem::take(&mut self.damaged)
    }

    pub fn take_newly_durable(&mut self) -> Option<Partition> {
        self.newly_durable.take()
    }

    /// Whether some reducer holds a segment whose mapper has not been heard from.
    pub fn has_unmatched_segments(&self) -> bool {
        !self.unmatched.is_empty()
    }

    pub fn forget_unmatched(&mut self, id: MapOutputId) {
        self.unmatched.remove(&id);
    }

    /// Whether the segments of this map output can only be this stage's.
    pub fn may_own(&self, id: MapOutputId) -> bool {
        !self.plan.is_staged() || self.outputs.contains(id) || self.result_ids.contains(&id)
    }

    // The stage's input.

    pub fn input_changed(&mut self, cx: &mut Context, event: &MapEvent) {
        match *event {
            MapEvent::Added { id, holder, ref segments } => {
                return self.add_output(cx, id, holder, segments);
            }
            MapEvent::Returned { id, holder } => self.outputs.holder_returned(id, holder),
            MapEvent::Invalidated(id) => {
                for partition in self.outputs.remove(id) {
                    self.partitions.remove_segment(id, partition);
                    self.waves[self.plan.wave_of(partition) as usize].input = None;
                }
            }
        }
        cx.reconcile_in(Duration::ZERO);
    }

    fn add_output(
        &mut self,
        cx: &mut Context,
        id: MapOutputId,
        holder: NodeId,
        segments: &[Segment],
    ) {
        self.outputs.add(id, holder, segments.iter().map(|segment| segment.partition).collect());
        for segment in segments {
            self.partitions.add_segment(id, *segment);
            self.waves[self.plan.wave_of(segment.partition) as usize].input = None;
            if self.is_last() {
                cx.job.trace.flushed(segment.partition, segment.bytes);
            }
        }
        for (partition, reducer) in self.unmatched.remove(&id).unwrap_or_default() {
            self.take_received(cx, reducer, id, partition);
        }
        if cx.job.is_running() {
            segments.iter().for_each(|segment| self.send(cx, id, segment.partition));
        }
    }

    pub fn has_input(&self, wave: Wave) -> bool {
        self.waves[wave as usize].input.is_some()
    }

    pub fn is_input_complete(&self) -> bool {
        self.waves.iter().all(|wave| wave.input.is_some())
    }

    /// Notes whether a wave's partitions have all of their segments, and reduces them if so.
    pub fn set_input(
        &mut self,
        cx: &mut Context,
        wave: Wave,
        input: Option<WaveInput>,
        labels: &Labels,
    ) {
        if self.is_last() && input.is_some() && self.labels_digest != labels.digest() {
            (self.labels, self.labels_digest) = (labels.to_set(), labels.digest());
        }
        let state = &mut self.waves[wave as usize];
        let digest =
            input.as_ref().map_or(state.digest, |it| it.digest.wrapping_add(self.labels_digest));
        if (&state.input, state.digest) == (&input, digest) {
            return;
        }
        let is_news = input.is_some() && (state.input.is_none() || state.digest != digest);
        *state = WaveState { input, digest };
        let partitions = self.plan.partitions_of(wave);
        // A partition whose result has gone stale may have no reducer, or segments that nobody is
        // sending.
        let is_neglected = |it: Partition| {
            let entry = &self.partitions[it];
            entry.reducer.is_none()
                || entry.segments.iter().any(|it| it.state == SegmentState::AtMapper)
        };
        if is_news && partitions.clone().any(is_neglected) {
            cx.reconcile_in(Duration::ZERO);
        }
        partitions.for_each(|partition| self.advance(cx, partition));
    }

    /// The reducers that have yet to reduce some partition of a wave.
    pub fn busy_reducers(&self, cluster: &Cluster, wave: Wave) -> Vec<NodeId> {
        let busy = self.plan.partitions_of(wave).filter(|it| !self.is_reduced(cluster, *it));
        busy.filter_map(|partition| self.partitions[partition].reducer).collect()
    }

    // The shuffle.

    /// Asks for a segment's transfer, if it is at its mapper and both ends are known.
    fn send(&mut self, cx: &mut Context, map_output: MapOutputId, partition: Partition) {
        let entry = &self.partitions[partition];
        let unsent = entry.segment(map_output).filter(|it| it.state == SegmentState::AtMapper);
        let (Some(segment), Some(to)) = (unsent, entry.reducer) else { return };
        let Some(from) = self.outputs.holder(map_output) else { return };
        if from == to {
            return self.partitions.set_state(map_output, partition, SegmentState::AtReducer);
        }
        let item = Item::Segment { job: cx.job.id, map_output, partition, bytes: segment.bytes };
        cx.transfer(Purpose::Shuffle, from, to, item);
        self.partitions.set_state(map_output, partition, SegmentState::Sent);
    }

    /// A worker holds a segment, which matters if it is that partition's reducer.
    fn note_received(&mut self, map_output: MapOutputId, partition: Partition, worker: NodeId) {
        let Some(entry) = self.partitions.get(partition).filter(|it| it.reducer == Some(worker))
        else {
            return;
        };
        match entry.segment(map_output) {
            Some(_) => self.partitions.set_state(map_output, partition, SegmentState::AtReducer),
            None => self.unmatched.entry(map_output).or_default().push((partition, worker)),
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
            Outcome::Failed(worker, _) if *worker == route.from.node => {
                return self.damaged.push(id);
            }
            Outcome::Unreachable => self.partitions.count_failed_delivery(partition, route.to.node),
            _ => {}
        }
        if self.partitions[partition].awaits(id, route.to.node) {
            self.partitions.set_state(id, partition, SegmentState::AtMapper);
            cx.reconcile_in(RETRY_DELAY);
        }
    }

    // Reducing and copying.

    fn wave(&self, partition: Partition) -> &WaveState {
        &self.waves[self.plan.wave_of(partition) as usize]
    }

    fn digest(&self, partition: Partition) -> u64 {
        self.partitions[partition].digest.wrapping_add(self.wave(partition).digest)
    }

    fn current_result(&self, partition: Partition) -> Option<&StageResult> {
        self.results.get(&(partition, self.digest(partition)))
    }

    pub fn is_reduced(&self, cluster: &Cluster, partition: Partition) -> bool {
        self.current_result(partition).is_some() || self.current_part(cluster, partition).is_some()
    }

    /// What this stage has to broadcast for a wave, once every partition of it is reduced from
    /// exactly the records that were written for it.
    pub fn broadcast(&self, wave: Wave) -> Option<Vec<BroadcastPart>> {
        self.waves[wave as usize].input.as_ref()?;
        let mut parts = Vec::new();
        for partition in self.plan.partitions_of(wave) {
            let StageResult { id, segment, holder, .. } = *self.current_result(partition)?;
            parts.extend(segment.map(|segment| BroadcastPart { id, segment, holder }));
        }
        Some(parts)
    }

    /// A part that was made from exactly the segments now in the partition, and that is within
    /// reach.
    pub fn current_part(&self, cluster: &Cluster, partition: Partition) -> Option<Part> {
        let is_in_reach = |part: &Part| {
            let mut holders = cluster.replicas().holders(part.blob).iter();
            holders.any(|holder| !cluster.workers().is_out_of_reach(cluster.now(), *holder))
        };
        let parts = self.partitions[partition].parts.iter().copied();
        let current =
            parts.filter(|part| part.digest == self.digest(partition) && is_in_reach(part));
        current.min_by_key(|part| !is_durable(cluster, part))
    }

    /// The same, if it is on two machines.
    pub fn durable_part(&self, cluster: &Cluster, partition: Partition) -> Option<Part> {
        self.current_part(cluster, partition).filter(|part| is_durable(cluster, part))
    }

    /// Takes a partition's next step, if it is ready for one.
    fn advance(&mut self, cx: &mut Context, partition: Partition) {
        if self.wave(partition).input.is_none() {
            return;
        }
        if let Some(&StageResult { id, read, .. }) = self.current_result(partition) {
            if read != self.partitions[partition].totals() {
                self.discard(cx, id);
                self.wrong_totals(cx, partition, read);
            }
            return;
        }
        match self.current_part(cx.cluster, partition) {
            _ if !cx.job.is_running() => {}
            None => self.reduce_if_delivered(cx, partition),
            Some(part) if is_durable(cx.cluster, &part) => self.newly_durable = Some(partition),
            Some(part) => {
                if !cx.cluster.copy(part.blob, cx.job.flow(), Purpose::OutputCopy) {
                    cx.reconcile_in(RETRY_DELAY);
                }
            }
        }
    }

    fn reduce_if_delivered(&mut self, cx: &mut Context, partition: Partition) {
        let (entry, digest) = (&self.partitions[partition], self.digest(partition));
        let Some(reducer) = entry.reducer else { return };
        if entry.undelivered > 0 || entry.reducing.is_some_and(|it| it.digest == digest) {
            return;
        }
        if !cx.cluster.has_attachments(reducer, &cx.job.program) {
            return cx.reconcile_in(RETRY_DELAY);
        }
        let Some(input) = &self.wave(partition).input else { return };
        if !input.broadcasts.is_empty() && !input.informed.contains(&reducer) {
            return;
        }
        let broadcast = input.broadcasts.iter().copied().find(|(of, _)| *of == partition);
        let (job, id, began) = (cx.job.id, cx.cluster.fresh_id(), cx.now());
        let inputs = entry.segments.iter().map(|segment| segment.map_output).collect();
        let (task, order) = if self.is_last() {
            let (blob, labels, broadcast) =
                (BlobId(id), self.labels.clone(), broadcast.map(|it| it.1));
            let task =
                ReduceTask { partition, map_outputs: inputs, labels, broadcast, blob, digest };
            cx.job.trace.reducing(partition, cx.job.elapsed_s(began));
            (TaskId::Reduce(blob), FromLeader::Reduce(job, task))
        } else {
            let (output, step) = (MapOutputId(id), StageStep::Reduce(partition));
            let broadcasts = Vec::from_iter(broadcast);
            let task = StageTask { output, stage: self.stage, step, inputs, broadcasts, digest };
            (TaskId::Stage(output), FromLeader::RunStage(job, task))
        };
        cx.cluster.send(reducer, order);
        self.partitions.set_reducing(partition, Some(RunningReduce { task, digest, began }));
    }

    /// A worker reports what it made of a partition in a stage before the last.
    pub fn reduced_for_broadcast(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        partition: Partition,
        output: StageOutput,
    ) {
        let StageOutput { id, digest, read, segments, .. } = output;
        let is_ours = segments.iter().all(|segment| segment.partition == partition);
        let Some(entry) = self.partitions.get(partition).filter(|_| is_ours && !self.is_last())
        else {
            return;
        };
        if entry.reducing.is_some_and(|reducing| reducing.task == TaskId::Stage(id)) {
            self.partitions.set_reducing(partition, None);
        }
        let result = StageResult { id, read, segment: segments.first().copied(), holder: None };
        let kept = self.results.entry((partition, digest)).or_insert(result);
        if kept.id == id {
            kept.holder = Some(worker);
        }
        self.result_ids.insert(id);
        self.advance(cx, partition);
    }

    /// Gives up a result that is lost or damaged, and says whether this stage had it.
    pub fn discard(&mut self, cx: &mut Context, id: MapOutputId) -> bool {
        cx.reconcile_in(Duration::ZERO);
        self.results.extract_if(.., |_, result| result.id == id).count() > 0
    }

    pub fn reduced(&mut self, cx: &mut Context, part: Part) {
        let Some(entry) = self.partitions.get(part.partition) else { return };
        let now_s = cx.elapsed_s();
        cx.job.trace.reduced(part.partition, entry.reducer, now_s);
        self.partitions.add_part(part);
        cx.cluster.keep_blob(part.blob, part.bytes, part.hash, cx.job.flow());
        self.advance(cx, part.partition);
    }

    pub fn reduce_failed(&mut self, cx: &mut Context, task: TaskId, failure: &Failure) {
        let Some(partition) =
            self.partitions.find(|entry| entry.reducing.is_some_and(|it| it.task == task))
        else {
            return;
        };
        self.partitions.set_reducing(partition, None);
        cx.reconcile_in(Duration::ZERO);
        if let Failure::LostSegment(map_output) = failure {
            // The mapper's own copy may be the damaged one.
            self.damaged.push(*map_output);
            self.outputs.holder(*map_output).inspect(|maker| cx.blame_for_damage(*maker));
        }
        if !failure.is_of_worker() {
            self.count_failure(cx, partition, failure);
        }
    }

    /// Discards a part whose records are not those that the mappers wrote.
    pub fn reject(&mut self, cx: &mut Context, part: &Part) {
        self.partitions.remove_part(part);
        self.wrong_totals(cx, part.partition, part.totals);
    }

    fn wrong_totals(&mut self, cx: &mut Context, partition: Partition, read: RecordTotals) {
        cx.reconcile_in(Duration::ZERO);
        let emitted = self.partitions[partition].totals();
        let why = format!("its mappers emitted {emitted:?}, but it reduced {read:?}");
        self.count_failure(cx, partition, &Failure::Retryable(why));
    }

    /// A partition that fails twice is tried on another worker, and one that keeps failing fails
    /// the job.
    fn count_failure(&mut self, cx: &mut Context, partition: Partition, failure: &Failure) {
        self.partitions.count_failure(partition, matches!(failure, Failure::LostSegment(_)));
        let PartitionEntry { failures, lost_segments, .. } = self.partitions[partition];
        if failures - lost_segments >= MAX_TRIES || lost_segments >= MAX_LOST_SEGMENTS {
            cx.job
                .fail(format!("reducing partition {partition} failed {failures} times: {failure}"));
        } else if failures >= 2 {
            self.move_away(cx, partition);
        }
    }

    pub fn copy_moved(&mut self, cx: &mut Context, blob: BlobId, outcome: &Outcome) {
        match self.partitions.find(|entry| entry.parts.iter().any(|part| part.blob == blob)) {
            Some(partition) if *outcome == Outcome::Stored => self.advance(cx, partition),
            _ => cx.reconcile_in(RETRY_DELAY),
        }
    }

    // Placement and faults.

    /// Moves a partition, and keeps the workers' counts of partitions, which span all jobs.
    fn place(&mut self, cx: &mut Context, partition: Partition, reducer: Option<NodeId>) {
        if let Some(earlier) = self.partitions.place(partition, reducer) {
            cx.cluster.vacate(earlier, Usage::PARTITION);
        }
        if let Some(reducer) = reducer {
            cx.enlist(reducer);
            cx.job.workers.entry(reducer).and_modify(|it| it.is_reducer = true);
            cx.cluster.occupy(reducer, Usage::PARTITION);
        }
    }

    fn move_away(&mut self, cx: &mut Context, partition: Partition) {
        self.partitions.exclude_reducer(partition);
        self.place(cx, partition, None);
    }

    /// Takes partitions away from reducers that are unhealthy, or whose reduce seems to hang.
    pub fn evict(&mut self, cx: &mut Context) {
        for partition in self.partitions.ids() {
            let entry = &self.partitions[partition];
            let Some(reducer) = entry.reducer else { continue };
            if entry.reducing.is_some_and(|it| cx.has_timed_out(reducer, it.began)) {
                cx.set_seems_hung(reducer, true);
                tracing::warn!(partition, "a reduce has timed out, and is tried elsewhere too");
                self.move_away(cx, partition);
            } else if !cx.cluster.workers()[reducer].can_work(cx.now()) {
                self.place(cx, partition, None);
            }
        }
    }

    /// Gives up the map outputs with a segment that is still needed and that nobody can send, and
    /// says whether there were any.
    pub fn give_up_lost_outputs(&mut self, cluster: &Cluster) -> bool {
        let is_lost = |holder: Option<NodeId>| {
            holder.is_none_or(|it| cluster.workers().is_out_of_reach(cluster.now(), it))
        };
        let is_needed = |id, partition: Partition| {
            self.partitions[partition]
                .segment(id)
                .is_some_and(|it| it.state != SegmentState::AtReducer)
                && !self.is_reduced(cluster, partition)
        };
        let lost: Vec<_> = (self.outputs.iter())
            .filter(|(id, holder, partitions)| {
                is_lost(*holder) && partitions.iter().any(|it| is_needed(*id, *it))
            })
            .map(|(id, ..)| id)
            .collect();
        self.damaged.extend(&lost);
        !lost.is_empty()
    }

    /// Goes over every partition, and starts whatever it lacks: a reducer, transfers, a reduce or a
    /// copy.
    pub fn reconcile(&mut self, cx: &mut Context, is_mapping: bool) {
        for (partition, worker) in placement::first_placement(&self.view(cx.job, cx.cluster)) {
            self.place(cx, partition, Some(worker));
        }
        for partition in self.partitions.ids() {
            cx.cluster.count_steps(1 + self.partitions[partition].segments.len() as u64);
            if !self.is_reduced(cx.cluster, partition) {
                self.find_reducer(cx, partition, is_mapping);
                for at in 0..self.partitions[partition].segments.len() {
                    self.send(cx, self.partitions[partition].segments[at].map_output, partition);
                }
            }
            self.advance(cx, partition);
        }
    }

    fn find_reducer(&mut self, cx: &mut Context, partition: Partition, is_mapping: bool) {
        match placement::replacement(&self.view(cx.job, cx.cluster), partition, is_mapping) {
            Placement::Keep => {}
            Placement::Wait => cx.reconcile_in(RETRY_DELAY),
            Placement::MoveTo(worker) => {
                if self.partitions[partition].reducer.is_some() {
                    // Some of what must now be sent again may be from mappers that are gone.
                    cx.reconcile_in(Duration::ZERO);
                }
                self.place(cx, partition, Some(worker));
            }
        }
    }

    pub fn worker_left(&mut self, cx: &mut Context, worker: NodeId) {
        for partition in self.partitions.ids() {
            if self.partitions[partition].reducer == Some(worker) {
                self.place(cx, partition, None);
            }
        }
        self.outputs.holder_left(worker);
        self.results.values_mut().for_each(|it| _ = it.holder.take_if(|it| *it == worker));
        self.unmatched.values_mut().for_each(|held| held.retain(|(_, it)| *it != worker));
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
        if self.result_ids.contains(&id) {
            return;
        }
        if self.partitions.get(partition).is_some_and(|entry| entry.reducer.is_none()) {
            self.place(cx, partition, Some(worker));
        }
        self.note_received(id, partition, worker);
    }

    /// Panics unless the partitions have exactly the segments of the tracked map outputs. Returns
    /// the number of those.
    pub fn check(&self) -> usize {
        let mut segments = 0;
        for (id, _, partitions) in self.outputs.iter() {
            let is_whole = partitions.iter().all(|it| self.partitions[*it].segment(id).is_some());
            assert!(is_whole, "map output {id} is used in part");
            segments += partitions.len();
        }
        assert_eq!(self.partitions.check(), segments, "a segment has outlived its map output");
        self.outputs.iter().count()
    }
}

fn is_durable(cluster: &Cluster, part: &Part) -> bool {
    cluster.replicas().is_safe(part.blob, cluster.workers())
}
