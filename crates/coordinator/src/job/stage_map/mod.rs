//! The map half of a stage in a plan of several stages.
//!
//! The job's map outputs stay on the workers that made them, and are this stage's *sources*. For
//! each wave, a worker runs the stage's map on its sources together with what the stage before has
//! broadcast, and the result is shuffled like any map output.
//!
//! A result is tied to the *content* of its broadcast, by a digest of the broadcast's records. So
//! when a fault has the stage before run again and that finds the same, nothing here is redone.

pub(super) mod sources;

use super::context::Context;
use super::map::MapEvent;
use super::reduce::BroadcastPart;
use crate::cluster::Cluster;
use crate::network::{NodeId, Outcome, Route};
use crate::transfers::broadcast::Broadcast;
use crate::tuning::MAX_TRIES;
use sluice_protocol::*;
use sources::{SourceTable, StageMapTask};
use std::sync::Arc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct StageMaps {
    stage: u32,
    plan: Arc<JobPlan>,
    table: SourceTable,
    /// For each wave, what the stage before made of it, while that stage has a result.
    broadcasts: Vec<Option<WaveBroadcast>>,
    failures: u32,
    changes: Changes,
}

/// What the other stages have yet to be told.
#[derive(Default)]
pub(super) struct Changes {
    /// For this stage's reduce half.
    pub outputs: Vec<MapEvent>,
    /// Sources that the job has to map again.
    pub lost_sources: Vec<MapOutputId>,
    /// Broadcast parts that the stage before has to make again.
    pub lost_broadcasts: Vec<MapOutputId>,
}

struct WaveBroadcast {
    /// The parts that are not empty, by ascending partition. They are the items of `spread`.
    parts: Vec<BroadcastPart>,
    digest: u64,
    spread: Broadcast,
}

impl WaveBroadcast {
    fn new(job: JobId, parts: Vec<BroadcastPart>) -> WaveBroadcast {
        let item = |part: &BroadcastPart| {
            let Segment { partition, bytes, .. } = part.segment;
            Item::Segment { job, map_output: part.id, partition, bytes }
        };
        let mut spread = Broadcast::new(parts.iter().map(item).collect());
        for (index, part) in parts.iter().enumerate() {
            part.holder.into_iter().for_each(|holder| spread.set_holds(holder, index, true));
        }
        let numbers = parts.iter().flat_map(|BroadcastPart { segment, .. }| {
            [segment.partition.into(), segment.totals.records, segment.totals.checksum]
        });
        let digest = xxh3_64(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)));
        WaveBroadcast { parts, digest, spread }
    }
}

impl StageMaps {
    pub fn new(stage: u32, plan: Arc<JobPlan>) -> StageMaps {
        let broadcasts = (0..plan.waves).map(|_| None).collect();
        let table = SourceTable::new(plan.waves);
        StageMaps { stage, plan, table, broadcasts, failures: 0, changes: Changes::default() }
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    pub fn sources_changed(&mut self, cx: &mut Context, event: &MapEvent) {
        match *event {
            MapEvent::Added { id, holder, ref segments } => {
                self.table.add_source(&self.plan, id, holder, segments)
            }
            MapEvent::Returned { id, holder } => self.table.source_returned(id, holder),
            MapEvent::Invalidated(id) => {
                self.table.tasks_of(id).into_iter().for_each(|task| self.drop_task(cx, task));
                self.table.remove_source(id);
            }
        }
    }

    // The broadcast.

    /// Takes the result of the stage before for a wave, or notes that there is none at present.
    pub fn set_broadcast(
        &mut self,
        cx: &mut Context,
        wave: Wave,
        parts: Option<Vec<BroadcastPart>>,
    ) {
        let broadcast = &mut self.broadcasts[wave as usize];
        let ids = |parts: &[BroadcastPart]| Vec::from_iter(parts.iter().map(|part| part.id));
        if broadcast.as_ref().map(|it| ids(&it.parts)) == parts.as_deref().map(ids) {
            return;
        }
        *broadcast = parts.map(|parts| WaveBroadcast::new(cx.job.id, parts));
        if let Some(digest) = self.digest(wave) {
            let stale = self.table.tasks_where(|task| task.wave == wave && task.digest != digest);
            stale.into_iter().for_each(|task| self.drop_task(cx, task));
        }
    }

    /// The digest of a wave's broadcast, if that is known.
    pub fn digest(&self, wave: Wave) -> Option<u64> {
        self.broadcasts[wave as usize].as_ref().map(|broadcast| broadcast.digest)
    }

    /// The segments of a wave's broadcast.
    pub fn broadcast_segments(&self, wave: Wave) -> Vec<(Partition, MapOutputId)> {
        let parts = self.broadcasts[wave as usize].iter().flat_map(|it| &it.parts);
        parts.map(|part| (part.segment.partition, part.id)).collect()
    }

    pub fn has_broadcast(&self, wave: Wave, worker: NodeId) -> bool {
        self.broadcasts[wave as usize].as_ref().is_some_and(|it| it.spread.has_all(worker))
    }

    /// Sends a wave's broadcast on towards the workers that have sources to map, and these
    /// reducers.
    pub fn spread(&mut self, cx: &mut Context, wave: Wave, reducers: &[NodeId]) {
        let Some(WaveBroadcast { parts, spread, .. }) = &mut self.broadcasts[wave as usize] else {
            return;
        };
        let (now, mut is_needed) = (cx.now(), false);
        for &worker in self.table.pending(wave).keys().chain(reducers) {
            if !spread.has_all(worker) && cx.job.workers.contains_key(&worker) {
                spread.set_wants(worker, true);
                is_needed |= cx.cluster.workers()[worker].can_work(now);
            }
        }
        if !is_needed || !cx.job.is_running() {
            return;
        }
        spread.advance(cx.cluster, cx.job.flow());
        if spread.is_idle() {
            // Some worker cannot be reached by any holder, so all of the job's workers must help to
            // pass the broadcast on.
            cx.job.workers.keys().for_each(|worker| spread.set_wants(*worker, true));
            spread.advance(cx.cluster, cx.job.flow());
        }
        let lost = spread.unavailable(|holder| !cx.cluster.workers().is_out_of_reach(now, holder));
        self.changes.lost_broadcasts.extend(lost.map(|index| parts[index].id));
    }

    pub fn broadcast_moved(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        for broadcast in self.broadcasts.iter_mut().flatten() {
            broadcast.spread.moved(route.from.node, route.to.node, items, outcome);
        }
    }

    // Tasks.

    /// Whether all sources' segments in a wave are mapped, with the present broadcast.
    pub fn is_complete(&self, wave: Wave) -> bool {
        self.digest(wave).is_some() && self.table.is_covered(wave)
    }

    /// Starts a wave's stage map on each worker that has the broadcast, and whose pending bytes
    /// `is_due`.
    pub fn start(
        &mut self,
        cx: &mut Context,
        wave: Wave,
        is_due: impl Fn(&Context, NodeId, u64) -> bool,
    ) {
        let Some(digest) = self.digest(wave).filter(|_| cx.job.is_running()) else { return };
        let mut tasks = Vec::new();
        for (&worker, sources) in self.table.pending(wave) {
            let can_start = self.has_broadcast(wave, worker)
                && is_due(cx, worker, self.table.pending_bytes(wave, worker))
                && cx.cluster.workers()[worker].can_work(cx.now())
                && cx.cluster.has_attachments(worker, &cx.job.program)
                && sources.iter().all(|source| self.table.is_held(*source));
            if can_start {
                let (sources, running_since) = (sources.iter().copied().collect(), Some(cx.now()));
                tasks.push(StageMapTask { wave, worker, sources, digest, running_since });
            }
        }
        for task in tasks {
            let output = MapOutputId(cx.cluster.fresh_id());
            let (inputs, broadcasts) = (task.sources.clone(), self.broadcast_segments(wave));
            let order = StageTask {
                output,
                stage: self.stage,
                step: StageStep::Map(wave),
                inputs,
                broadcasts,
                digest,
            };
            cx.cluster.send(task.worker, FromLeader::RunStage(cx.job.id, order));
            self.table.add_task(output, task);
        }
    }

    /// A worker reports an output that was asked for, or that it held when its session began. It is
    /// taken if no other task has any of its sources, and it has read exactly their records.
    pub fn mapped(&mut self, cx: &mut Context, worker: NodeId, wave: Wave, output: StageOutput) {
        let StageOutput { id, inputs: sources, digest, read, segments, .. } = output;
        match self.table.task(id) {
            Some(task) if task.worker != worker => return,
            Some(task) if task.running_since.is_none() => {
                return self.changes.outputs.push(MapEvent::Returned { id, holder: worker });
            }
            _ => self.drop_task_quietly(id),
        }
        let is_in_wave =
            |segment: &Segment| self.plan.partitions_of(wave).contains(&segment.partition);
        let fits = wave < self.plan.waves
            && segments.iter().all(is_in_wave)
            && self.digest(wave).is_none_or(|known| known == digest);
        let task = StageMapTask { wave, worker, sources, digest, running_since: None };
        if !fits || !self.table.add_task(id, task.clone()) {
            return;
        }
        self.changes.outputs.push(MapEvent::Added { id, holder: worker, segments });
        let written = self.table.totals(wave, &task.sources);
        if written != read {
            let why = format!("its sources have {written:?}, but it read {read:?}");
            self.failed(cx, id, &Failure::Retryable(why));
        }
    }

    /// A stage map can run only where its sources are, so after a failure they are mapped again.
    pub fn failed(&mut self, cx: &mut Context, id: MapOutputId, failure: &Failure) {
        let Some(StageMapTask { worker, sources, .. }) = self.table.task(id).cloned() else {
            return;
        };
        self.drop_task(cx, id);
        match failure {
            Failure::LostSegment(lost) if sources.contains(lost) => {
                cx.blame_for_damage(worker);
                self.changes.lost_sources.push(*lost)
            }
            Failure::LostSegment(lost) => self.changes.lost_broadcasts.push(*lost),
            Failure::LostBlob(_) | Failure::LacksFile(..) => {}
            _ => self.changes.lost_sources.extend(sources),
        }
        self.failures += u32::from(!failure.is_of_worker());
        // A large job may be unlucky more often than a small one.
        if self.failures >= MAX_TRIES * (self.plan.waves + cx.job.workers.len() as u32) {
            cx.job.fail(format!("stage {} failed {} times: {failure}", self.stage, self.failures));
        }
    }

    /// Gives up an output of this stage, or a part of its broadcast, that is lost or damaged.
    pub fn invalidate(&mut self, cx: &mut Context, id: MapOutputId) {
        match self.table.task(id) {
            Some(_) => self.drop_task(cx, id),
            None => self.changes.lost_broadcasts.push(id),
        }
    }

    fn drop_task(&mut self, cx: &mut Context, id: MapOutputId) {
        self.drop_task_quietly(id);
        // Its sources are pending again, and their worker may be gone.
        cx.reconcile_in(Duration::ZERO);
    }

    fn drop_task_quietly(&mut self, id: MapOutputId) {
        if self.table.remove_task(id).is_some_and(|task| task.running_since.is_none()) {
            self.changes.outputs.push(MapEvent::Invalidated(id));
        }
    }

    // Faults.

    /// Gives up the tasks that seem to hang.
    pub fn reconcile(&mut self, cx: &mut Context) {
        let has_timed_out = |task: &StageMapTask| {
            task.running_since.is_some_and(|since| cx.has_timed_out(task.worker, since))
        };
        for id in self.table.tasks_where(has_timed_out) {
            let Some(worker) = self.table.task(id).map(|task| task.worker) else { continue };
            let why = "a stage's map has timed out";
            cx.cluster.quarantine(worker, why);
            cx.set_seems_hung(worker, true);
            self.failed(cx, id, &Failure::Retryable(why.into()));
        }
    }

    /// Whether a wave has its broadcast, and waits for a worker that is up but gets no work.
    pub fn is_held_up(&self, cluster: &Cluster, wave: Wave) -> bool {
        let mut workers = self.table.pending(wave).keys().map(|id| &cluster.workers()[*id]);
        self.digest(wave).is_some() && workers.any(|it| it.up && !it.can_work(cluster.now()))
    }

    /// The sources that have yet to be mapped, and that are gone or on a worker that holds their
    /// wave up.
    pub fn lost_sources(&self, cluster: &Cluster, closed_waves: u32) -> Vec<MapOutputId> {
        let mut lost = Vec::new();
        for wave in 0..self.plan.waves {
            for (&worker, sources) in self.table.pending(wave) {
                let is_awaited = wave < closed_waves && self.digest(wave).is_some();
                let is_in_the_way = cluster.workers().is_out_of_reach(cluster.now(), worker)
                    || (is_awaited && !cluster.workers()[worker].can_work(cluster.now()));
                lost.extend(sources.iter().filter(|it| is_in_the_way || !self.table.is_held(**it)));
            }
        }
        lost
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        let running =
            self.table.tasks_where(|it| it.worker == worker && it.running_since.is_some());
        running.into_iter().for_each(|id| self.drop_task_quietly(id));
        self.table.worker_left(worker);
        self.broadcasts.iter_mut().flatten().for_each(|it| it.spread.worker_left(worker));
    }

    /// Panics if an invariant is broken. Returns the numbers of sources and of outputs.
    pub fn check(&self) -> (usize, usize) {
        let is_stale =
            |task: &StageMapTask| self.digest(task.wave).is_some_and(|it| it != task.digest);
        assert_eq!(self.table.tasks_where(is_stale), [], "tasks have outlived their broadcast");
        self.table.check()
    }
}
