//! The reduce half of a stage: from segments to parts that are on two machines or, in a stage before
//! the last, to a broadcast.
//!
//! A partition is reduced once its wave is complete and all of its segments have arrived. A result
//! counts only while its digest names exactly the segments that the partition now has.
//!
//! There is one exception. When a stage map has to be repeated for one partition, all partitions of
//! its wave get other segments, which stand for the same input. So a part that has passed every check
//! is *sealed*, and counts for as long as its wave has the same sources, or replacements of them.

use super::Stage;
use super::attempts::{BroadcastPart, ReduceAttempt, ReduceState, Seal};
use super::wave::WaveState;
use crate::cluster::Cluster;
use crate::job::blame::Task;
use crate::job::context::Context;
use crate::job::waits::Need;
use crate::tuning::{MAX_COMPRESSED_PORT_RATE, MAX_TRIES, MIN_STRAGGLING_REDUCE, RETRY_DELAY};
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

impl Stage {
    pub(super) fn wave(&self, partition: Partition) -> &WaveState {
        &self.waves[self.plan.wave_of(partition) as usize]
    }

    fn digest(&self, partition: Partition) -> u64 {
        // Adding them would not do: both may be sums of the same hashes.
        let digests = [self.partitions[partition].digest, self.wave(partition).digest];
        xxh3_64(digests.map(u64::to_le_bytes).as_flattened())
    }

    pub(super) fn current_broadcast_part(&self, partition: Partition) -> Option<BroadcastPart> {
        self.partitions[partition].attempts.broadcast_part(|| self.digest(partition))
    }

    /// Whether this stage needs no result of a partition, which is divided or has gone direct.
    pub(super) fn is_left_out(&self, partition: Partition) -> bool {
        self.partitions[partition].is_divided || self.skips(self.plan.wave_of(partition))
    }

    /// Whether a partition has its result, or needs none.
    pub fn is_reduced(&self, cluster: &Cluster, partition: Partition) -> bool {
        self.is_left_out(partition)
            || self.current_broadcast_part(partition).is_some()
            || self.current_part(cluster, partition).is_some()
    }

    /// Whether the partition has no result, or only one that would be slow or impossible to copy. That is then
    /// made again elsewhere, and whichever part is first on two machines is used.
    pub(super) fn wants_reduce(&self, cluster: &Cluster, partition: Partition) -> bool {
        !self.is_left_out(partition)
            && self.current_broadcast_part(partition).is_none()
            && self.current_part(cluster, partition).is_none_or(|part| is_stranded(cluster, &part))
    }

    pub(super) fn sealed_part(&self, partition: Partition) -> Option<Part> {
        let wave = self.wave(partition);
        if wave.is_inherited {
            return self.inherited_part(partition);
        }
        let seal = self.partitions[partition].attempts.seal?;
        (seal.wave == (wave.version, wave.digest)).then_some(seal.part)
    }

    /// Whether a part was made from exactly what its partition's reduce would now be given.
    pub(super) fn is_exact(&self, part: &Part) -> bool {
        let entry = &self.partitions[part.partition];
        self.wave(part.partition).is_complete
            && !self.wave(part.partition).is_inherited
            && (part.digest, part.totals) == (self.digest(part.partition), entry.totals())
    }

    /// Whether a current part was made from the records that the mappers wrote.
    pub fn has_right_totals(&self, part: &Part) -> bool {
        self.sealed_part(part.partition) == Some(*part)
            || part.totals == self.partitions[part.partition].totals()
    }

    /// A part that is sealed or was made from exactly the segments now in the partition, and that is
    /// within reach.
    pub fn current_part(&self, cluster: &Cluster, partition: Partition) -> Option<Part> {
        let parts = self.partitions[partition].attempts.parts();
        let is_inherited = self.wave(partition).is_inherited;
        let exact = parts.filter(|part| !is_inherited && part.digest == self.digest(partition));
        let current =
            exact.chain(self.sealed_part(partition)).filter(|part| is_in_reach(cluster, part));
        let rank = |part: &Part| (!is_durable(cluster, part), is_stranded(cluster, part));
        // As a rule there is one, which need not be ranked.
        current.reduce(
            |best, part| if part != best && rank(&part) < rank(&best) { part } else { best },
        )
    }

    /// The same, if it is on two machines.
    pub fn durable_part(&self, cluster: &Cluster, partition: Partition) -> Option<Part> {
        self.current_part(cluster, partition).filter(|part| is_durable(cluster, part))
    }

    /// Takes a partition's next step, if it is ready for one.
    pub(super) fn advance(&mut self, cx: &mut Context, partition: Partition) {
        let is_open = !self.wave(partition).is_complete && self.sealed_part(partition).is_none();
        if is_open || self.is_left_out(partition) {
            return;
        }
        if let Some(BroadcastPart { id, read, .. }) = self.current_broadcast_part(partition) {
            if read != self.partitions[partition].totals() {
                self.discard(cx, id);
                self.wrong_totals(cx, partition, read);
            }
            return;
        }
        let (part, wave) = (self.current_part(cx.cluster, partition), self.wave(partition));
        if let Some(part) =
            part.filter(|it| wave.is_complete && wave.is_mapped() && self.has_right_totals(it))
        {
            let seal = Seal { part, wave: (wave.version, wave.digest) };
            self.partitions.attempts_mut(partition).seal = Some(seal);
        }
        match part {
            _ if !cx.job.is_running() => {}
            None => self.reduce_if_delivered(cx, partition),
            Some(part) if is_durable(cx.cluster, &part) => {
                self.changes.newly_durable = Some(partition)
            }
            Some(_) if self.partitions[partition].attempts.is_copy_held => {}
            Some(part)
                if cx
                    .cluster
                    .replicas()
                    .holders(part.blob)
                    .iter()
                    .any(|holder| cx.job.absentees.contains(*holder)) => {}
            Some(part) if !is_stranded(cx.cluster, &part) && self.compute_copy(cx, &part) => {}
            Some(part) => {
                if !cx.cluster.copy(part.blob, cx.job.flow(), Purpose::OutputCopy) {
                    cx.reconcile_in(RETRY_DELAY);
                    if cx.cluster.lacks_room_for_copy(part.blob, part.bytes) {
                        let bytes = units::show_bytes(part.bytes);
                        let reason = format!(
                            "waiting for room on another machine, to hold a copy of a part of {bytes}"
                        );
                        cx.note_lack_of_room(&reason);
                        cx.wait_for(Need::Room, reason);
                    }
                }
                if is_stranded(cx.cluster, &part) {
                    let reducer = self.partitions[partition].reducer;
                    match reducer.filter(|id| !strands(cx.cluster, *id, &part)) {
                        Some(id) if cx.cluster.workers()[id].can_work(cx.now()) => {
                            self.reduce_if_delivered(cx, partition)
                        }
                        _ => cx.reconcile_in(RETRY_DELAY),
                    }
                }
            }
        }
    }

    fn reduce_if_delivered(&mut self, cx: &mut Context, partition: Partition) {
        // An inherited wave lacks its segments. It goes through the stages again if it needs a part.
        if self.wave(partition).is_inherited {
            return cx.reconcile_in(Duration::ZERO);
        }
        let (entry, digest) = (&self.partitions[partition], self.digest(partition));
        let Some(reducer) = entry.reducer.filter(|_| self.wave(partition).is_complete) else {
            return;
        };
        if entry.undelivered > 0
            || !cx.job.goal.is_ready(partition)
            || entry.attempts.running().is_some_and(|it| it.0.digest == digest)
        {
            return;
        }
        let stored = self.stored_input(cx, partition);
        let has_all =
            stored.iter().all(|part| cx.cluster.replicas().is_held_by(part.blob, reducer));
        if !has_all || !cx.cluster.has_attachments(reducer, &cx.job.program) {
            // A job without input has just begun, and its attachments are about to arrive.
            let is_brief = !cx.job.goal.has_input() && cx.now() - cx.job.started < RETRY_DELAY;
            return cx.reconcile_in(if is_brief { Duration::ZERO } else { RETRY_DELAY });
        }
        let wave = self.wave(partition);
        let broadcasts = wave.broadcast.as_ref().map_or(&[][..], |it| &it.parts);
        if !broadcasts.is_empty() && !wave.informed.contains(&reducer) {
            return;
        }
        let (job, began) = (cx.job.id, cx.now());
        let (task, order) = if self.is_last() {
            let Some(blob) = cx.cluster.new_part_id(cx.job.flow(), partition) else {
                return cx.reconcile_in(Duration::ZERO);
            };
            let task = self.last_task(cx, partition, blob);
            cx.job.trace.reducing(partition, cx.job.elapsed_s(began));
            (TaskId::Reduce(blob), FromLeader::Reduce(job, task))
        } else {
            let (output, step) = (MapOutputId(cx.cluster.fresh_id()), StageStep::Reduce(partition));
            let inputs = entry.map_outputs();
            let broadcasts = broadcasts.iter().copied().filter(|it| it.0 == partition).collect();
            let base = BaseInput { part: self.base_part(partition), ..BaseInput::default() };
            let task = StageTask {
                output,
                stage: self.index,
                step,
                inputs,
                broadcasts,
                base,
                exclusive: Exclusive::default(),
                digest,
            };
            (TaskId::Stage(output), FromLeader::RunStage(job, task))
        };
        cx.cluster.send(reducer, order);
        let state = ReduceState::Running(began);
        self.partitions.attempts_mut(partition).record(ReduceAttempt { task, digest, state });
        self.forward(cx, partition);
    }

    fn base_part(&self, partition: Partition) -> Option<BasePart> {
        Some(self.wave(partition).broadcast.as_ref()?.base.as_ref()?.parts()[partition as usize])
    }

    /// The blobs that a partition's reducer must have in its store.
    pub(super) fn stored_input(&self, cx: &Context, partition: Partition) -> Vec<BasePart> {
        let mut blobs = cx.job.goal.blobs_to_read(cx.cluster.meta(), partition);
        blobs.extend(self.base_part(partition));
        blobs
    }

    /// The task that makes a partition's part.
    pub(super) fn last_task(&self, cx: &Context, partition: Partition, blob: BlobId) -> ReduceTask {
        let wave = self.wave(partition);
        let settled =
            wave.broadcast.as_ref().and_then(|it| Some(it.base.as_ref()?.settled().clone()));
        let cohort = cx.job.goal.task(cx.cluster.meta(), partition);
        ReduceTask {
            partition,
            map_outputs: self.partitions[partition].map_outputs(),
            labels: if cohort.is_some() { Default::default() } else { self.labels.clone() },
            broadcast: wave.broadcast.as_ref().and_then(|it| Some(it.segment_of(partition)?.0)),
            is_direct: wave.forwards(),
            base: BaseInput {
                settled: settled.unwrap_or_default(),
                part: self.base_part(partition),
            },
            cohort,
            blob,
            expected: None,
            may_compress: cx.job.goal.step().is_none()
                && cx.cluster.topology().full_rate() <= MAX_COMPRESSED_PORT_RATE,
            digest: self.digest(partition),
        }
    }

    /// A worker reports what it made of a partition in a stage before the last.
    pub(super) fn reduced_for_broadcast(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        partition: Partition,
        output: StageOutput,
    ) {
        let StageOutput { id, digest, read, segments, .. } = output;
        let is_ours = segments.iter().all(|segment| segment.partition == partition);
        if !is_ours || self.is_last() || self.partitions.get(partition).is_none() {
            return;
        }
        let (segment, holder) = (segments.first().copied(), Some(worker));
        let state = ReduceState::Broadcast(BroadcastPart { id, read, segment, holder });
        let attempt = ReduceAttempt { task: TaskId::Stage(id), digest, state };
        self.partitions.attempts_mut(partition).record(attempt);
        self.broadcast_ids.insert(id);
        self.advance(cx, partition);
    }

    /// Gives up a broadcast part that is lost or damaged, and says whether this stage had it.
    pub fn discard(&mut self, cx: &mut Context, id: MapOutputId) -> bool {
        cx.reconcile_in(Duration::ZERO);
        self.partitions.ids().any(|it| self.partitions.attempts_mut(it).discard(TaskId::Stage(id)))
    }

    /// The review of a version has come, for which all ranges but the first were waiting.
    pub fn reviewed(&mut self, cx: &mut Context, review: Review) {
        cx.job.goal.take_review(review);
        self.partitions.ids().for_each(|partition| self.advance(cx, partition));
    }

    pub fn reduced(&mut self, cx: &mut Context, part: Part) {
        if !cx.job.goal.accepts_parts() {
            return cx.cluster.keep_blob(part.blob, part.bytes, part.hash, cx.job.flow());
        }
        let Some(entry) = self.partitions.get(part.partition) else { return };
        if entry.attempts.parts().any(|known| known == part) {
            self.copies_computed += u32::from(self.computed_copies.contains_key(&part.partition));
        } else {
            let (now_s, began) = (cx.elapsed_s(), entry.attempts.running().map(|it| it.1));
            cx.job.trace.reduced(part.partition, entry.reducer, now_s);
            self.last_reduced.extend(entry.reducer.map(|reducer| (reducer, cx.now())));
            let (took, (count, took_s, bytes)) =
                (cx.now() - began.unwrap_or(cx.now()), &mut self.reduces);
            self.partitions.attempts_mut(part.partition).took = took;
            *count += 1;
            *took_s += took.as_secs_f64();
            *bytes += part.copy_bytes() as f64;
            if self.has_reduced_most_ranges(cx) {
                cx.reconcile_in(MIN_STRAGGLING_REDUCE / 2);
            }
        }
        let (task, digest, state) =
            (TaskId::Reduce(part.blob), part.digest, ReduceState::Part(part));
        self.partitions.attempts_mut(part.partition).record(ReduceAttempt { task, digest, state });
        self.partitions_of_parts.insert(part.blob, part.partition);
        cx.cluster.keep_blob(part.blob, part.bytes, part.hash, cx.job.flow());
        cx.cluster.set_compressed_bytes(part.blob, part.compressed_bytes);
        self.advance(cx, part.partition);
    }

    pub(super) fn reduce_failed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        task: TaskId,
        failure: &Failure,
    ) {
        let Some(partition) = self
            .partitions
            .find(|entry| entry.attempts.running().is_some_and(|it| it.0.task == task))
        else {
            return;
        };
        let running = self.partitions[partition].attempts.running();
        let is_current =
            running.is_some_and(|(attempt, _)| attempt.digest == self.digest(partition));
        self.partitions.attempts_mut(partition).stop();
        cx.reconcile_in(Duration::ZERO);
        if *failure == Failure::NotExclusive {
            let wave = self.plan.wave_of(partition);
            let mut tasks = self.waves[wave as usize].tasks().keys();
            // A job that says so without cause is failing.
            let has_cause = !is_current || tasks.any(|id| !self.unassuming.contains(id));
            if has_cause && self.index == 0 && !self.is_last() {
                return self.stop_assuming(cx, wave);
            }
            return cx.job.fail(failure.to_string());
        }
        if let Failure::LostSegment(map_output) = failure {
            // The mapper's own copy may be the damaged one.
            self.outputs.holder(*map_output).inspect(|maker| cx.blame_for_damage(*maker));
            self.lose(cx, *map_output);
        }
        self.count_failure(cx, Some(worker), partition, failure);
    }

    /// Discards a part whose records are not those that the mappers wrote.
    pub fn reject(&mut self, cx: &mut Context, part: &Part) {
        self.partitions.attempts_mut(part.partition).discard(TaskId::Reduce(part.blob));
        self.wrong_totals(cx, part.partition, part.totals);
    }

    fn wrong_totals(&mut self, cx: &mut Context, partition: Partition, read: RecordTotals) {
        cx.reconcile_in(Duration::ZERO);
        let emitted = self.partitions[partition].totals();
        let why = format!("its mappers emitted {emitted:?}, but it reduced {read:?}");
        self.count_failure(
            cx,
            self.partitions[partition].reducer,
            partition,
            &Failure::Retryable(why),
        );
    }

    /// A partition that fails twice is tried on another worker, and one that keeps failing fails
    /// the job.
    fn count_failure(
        &mut self,
        cx: &mut Context,
        worker: Option<NodeId>,
        partition: Partition,
        failure: &Failure,
    ) {
        let (task, need) = (Task::Reduce(self.index, partition), Need::Partition(partition));
        let tries = (task, MAX_TRIES as usize);
        if let Some(times) = worker.and_then(|it| cx.failed(tries, need, it, failure)) {
            return cx
                .job
                .fail(format!("reducing partition {partition} failed {times} times: {failure}"));
        }
        // These have remedies of their own.
        if let Failure::Disk(_) | Failure::LostBlob(_) | Failure::LacksFile(..) = failure {
            return;
        }
        let failed_on = &mut self.partitions.attempts_mut(partition).failed_on;
        worker.inspect(|it| *failed_on.entry(cx.cluster.workers()[*it].port).or_default() += 1);
        let failures: u32 = failed_on.values().sum();
        if cx.job.faults.failures(task) >= 2 && cx.job.base.is_some() {
            cx.give_up_base(failure);
        } else if failures >= 2 {
            self.move_away(cx, partition);
        }
    }

    pub fn copy_moved(&mut self, cx: &mut Context, blob: BlobId, outcome: &Outcome) {
        let has_it =
            |it: &Partition| self.partitions[*it].attempts.parts().any(|it| it.blob == blob);
        match self.partitions_of_parts.get(&blob).copied().filter(has_it) {
            Some(partition) if *outcome == Outcome::Stored => self.advance(cx, partition),
            _ => cx.reconcile_in(RETRY_DELAY),
        }
    }
}

fn is_in_reach(cluster: &Cluster, part: &Part) -> bool {
    let mut holders = cluster.replicas().holders(part.blob).iter();
    holders.any(|holder| !cluster.workers().is_out_of_reach(cluster.now(), *holder))
}

/// Whether a partition that has this part needs no other.
pub(super) fn is_of_use(cluster: &Cluster, part: &Part) -> bool {
    is_in_reach(cluster, part) && !is_stranded(cluster, part)
}

/// Whether a part has yet to be copied, and only workers that strand it hold it.
fn is_stranded(cluster: &Cluster, part: &Part) -> bool {
    let holders = cluster.replicas().holders(part.blob).iter();
    holders.filter(|id| cluster.workers()[**id].up).all(|id| strands(cluster, *id, part))
        && !is_durable(cluster, part)
}

/// Whether a worker sends slowly, or reaches too few machines for a part's copies.
fn strands(cluster: &Cluster, worker: NodeId, part: &Part) -> bool {
    cluster.workers()[worker].sends_slowly()
        || cluster.is_marooned(worker, cluster.needed_copies(part.blob))
}

fn is_durable(cluster: &Cluster, part: &Part) -> bool {
    cluster.is_durable(part.blob, part.bytes)
}
