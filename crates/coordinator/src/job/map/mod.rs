//! The map stage: from input files to map outputs.
//!
//! ```text
//! unclaimed input ──► attempt ──► run ──flush──► map output
//! ```
//!
//! A worker maps one split for each thread into a sorted *run*. From time to time it is told to
//! *flush* its runs, which merges them into one *map output* with a segment for each partition.
//! Attempts and map outputs together claim each byte of the input at most once, and whatever is
//! given up frees its claim to be mapped again.
//!
//! This file joins the stage's tables and carries out what [`policy`] decides.

pub(super) mod attempts;
mod checks;
pub(super) mod coverage;
pub(super) mod locality;
pub(super) mod order;
pub(super) mod shares;
pub(super) mod strata;

use super::context::{Context, JobCore};
use super::policy::{self, MapView, Measured};
use crate::cluster::Cluster;
use crate::cluster::workers::Usage;
use crate::meta::Change;
use crate::network::{NodeId, Outcome, Route};
use crate::tuning::*;
use attempts::{Attempt, AttemptState, AttemptTable};
use checks::InputChecks;
use coverage::{Claim, InputCoverage};
use locality::{Holders, InputLocality};
use order::InputOrder;
use policy::partitioning::KeySample;
use policy::speculation::Help;
use shares::{Piece, Shares};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use strata::Strata;
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct MapStage {
    input: InputCoverage,
    locality: InputLocality,
    order: InputOrder,
    checks: InputChecks,
    shares: Shares,
    attempts: AttemptTable,
    /// What each map output in use was made from.
    outputs: BTreeMap<MapOutputId, Lineage>,
    labels: Labels,
    /// Present until the plan is chosen.
    sample: Option<KeySample>,
    strata: Strata,
    measured: Measured,
    failed_flushes: u32,
    /// What the later stages have yet to be told.
    events: Vec<MapEvent>,
}

struct Lineage {
    splits: Vec<Split>,
    accumulators: Accumulators,
}

/// The labels of the map outputs in use.
#[derive(Default)]
pub(super) struct Labels {
    /// How many map outputs have each.
    counts: BTreeMap<String, u32>,
    /// The wrapping sum of their hashes.
    digest: u64,
}

impl Labels {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn to_set(&self) -> BTreeSet<String> {
        self.counts.keys().cloned().collect()
    }

    fn add(&mut self, label: &str) {
        match self.counts.get_mut(label) {
            Some(count) => *count += 1,
            None => {
                self.counts.insert(label.to_owned(), 1);
                self.digest = self.digest.wrapping_add(xxh3_64(label.as_bytes()));
            }
        }
    }

    fn remove(&mut self, label: &str) {
        match self.counts.get_mut(label) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.counts.remove(label);
                self.digest = self.digest.wrapping_sub(xxh3_64(label.as_bytes()));
            }
        }
    }
}

/// A change to a set of map outputs.
pub(super) enum MapEvent {
    Added {
        id: MapOutputId,
        holder: NodeId,
        segments: Vec<Segment>,
    },
    /// The holder of a map output that is still in use has come back.
    Returned {
        id: MapOutputId,
        holder: NodeId,
    },
    Invalidated(MapOutputId),
}

impl MapStage {
    pub fn new(files: Vec<DataFile>, strata: Strata, cluster: &mut Cluster) -> MapStage {
        MapStage {
            input: InputCoverage::new(files.iter().map(|file| file.bytes)),
            order: InputOrder::new(files.iter().map(|file| file.bytes)),
            labels: Labels::default(),
            checks: InputChecks::new(files.len()),
            locality: InputLocality::new(files, cluster),
            shares: Shares::default(),
            attempts: AttemptTable::default(),
            outputs: BTreeMap::new(),
            sample: Some(KeySample::default()),
            strata,
            measured: Measured::default(),
            failed_flushes: 0,
            events: Vec::new(),
        }
    }

    pub fn view<'a>(&'a self, job: &'a JobCore, cluster: &'a Cluster) -> MapView<'a> {
        let MapStage { input, locality, order, shares, strata, attempts, measured, .. } = self;
        MapView { cluster, job, input, locality, order, shares, strata, attempts, measured }
    }

    pub fn take_events(&mut self) -> Vec<MapEvent> {
        std::mem::take(&mut self.events)
    }

    /// Whether all of the input is in map outputs whose records join up.
    pub fn is_complete(&self) -> bool {
        self.input.is_verified() && self.attempts.is_empty()
    }

    /// How many waves are believed to have all of their input in map outputs. The last is among
    /// them only when that is certain.
    pub fn closed_waves(&self, plan: &JobPlan) -> u32 {
        if self.is_complete() {
            plan.waves
        } else {
            plan.wave_of(self.order.front()).min(plan.waves - 1)
        }
    }

    pub fn labels(&self) -> &Labels {
        &self.labels
    }

    pub fn output_count(&self) -> usize {
        self.outputs.len()
    }

    /// The counters and labels of all map outputs.
    pub fn accumulators(&self) -> Accumulators {
        let mut all = Accumulators::default();
        self.outputs.values().for_each(|output| all.absorb(&output.accumulators));
        all
    }

    // Planning.

    pub fn replan_soon(&mut self) {
        self.shares.replan_soon();
    }

    pub fn replan_if_due(&mut self, cx: &mut Context) {
        self.put_back_released(cx.cluster);
        if self.shares.is_current() && !self.shares.is_plan_due(cx.now()) {
            return;
        }
        if !self.shares.is_listed_at(cx.cluster.replicas().version) {
            self.list_unclaimed(cx.cluster);
        }
        cx.cluster.count_steps(self.shares.piece_count() as u64);
        let view = self.view(cx.job, cx.cluster);
        let mappers = policy::assignment::expected_mappers(&view);
        let quotas = policy::baselines::quotas(&view, &mappers);
        let readers =
            (0..mappers.len()).filter(|at| !self.locality.is_excluded(NodeId(*at as u32)));
        self.shares.allot(quotas.as_ref().unwrap_or(&mappers), readers);
        let is_busy = |worker| self.attempts.running_on(worker) > 0;
        self.shares.reschedule(cx.now(), cx.now() - cx.job.started, mappers, is_busy);
        if cx.job.waves() > 1 {
            self.shares.reorder(|piece| self.order.position(piece));
        }
        if let Some(file) = self.view(cx.job, cx.cluster).unavailable_file() {
            self.stall_for(cx, file);
        }
    }

    /// What is free of some input, in pieces that each have the same holders throughout.
    fn free_pieces(&self, cluster: &Cluster, within: &Split) -> Vec<(Split, Holders)> {
        let max_bytes =
            (self.input.bytes() / PIECES_PER_JOB).clamp(MIN_PIECE_BYTES, MAX_SPLIT_BYTES);
        let (file, mut pieces) = (within.file, Vec::new());
        for (range, holders) in self.locality.holders(cluster.replicas(), file, &within.range) {
            let ranges = self.strata.divide(file, range).into_iter();
            let free = ranges.flat_map(|range| self.input.free_pieces(file, range, max_bytes));
            pieces.extend(free.map(|piece| (piece, holders.clone())));
        }
        pieces
    }

    /// Returns the splits that were given up to their groups, so that a failure does not cost a
    /// listing of all input.
    fn put_back_released(&mut self, cluster: &Cluster) {
        for split in self.shares.take_released() {
            for (piece, holders) in self.free_pieces(cluster, &split) {
                let position = self.order.position(&piece);
                self.shares.add(Piece { split: piece, position }, holders);
            }
        }
    }

    fn list_unclaimed(&mut self, cluster: &mut Cluster) {
        let whole = |file| Split { file, range: 0..self.locality.file(file).bytes };
        let files = self.input.unfinished_files().map(whole);
        let mut pieces = Vec::from_iter(files.flat_map(|file| self.free_pieces(cluster, &file)));
        // In random order, what is mapped first is a fair sample of the keys. The last pieces are
        // mapped first, so the pilots go there.
        cluster.shuffle(&mut pieces);
        pieces.sort_by_key(|(piece, _)| self.strata.pilot_bytes(piece).is_some());
        cluster.count_listing();
        self.shares.list(pieces, cluster.replicas().version);
    }

    fn stall_for(&self, cx: &mut Context, file: u32) {
        let name = &self.locality.file(file).name;
        cx.stall(format!("waiting for {name}, of which no worker that is up has a good copy"));
    }

    pub fn propose_plan_if_due(&mut self, cx: &mut Context) {
        let is_due = |sample| policy::partitioning::is_due(&self.view(cx.job, cx.cluster), sample);
        if cx.job.is_running() && self.sample.as_ref().is_some_and(is_due) {
            let sample = self.sample.take().unwrap_or_default();
            let plan = policy::partitioning::choose(&self.view(cx.job, cx.cluster), sample).into();
            cx.cluster.propose(Change::Plan { job: cx.job.id, plan }, None);
        }
    }

    pub fn set_plan(&mut self, plan: &Arc<JobPlan>) {
        self.sample = None;
        if !std::mem::take(&mut self.strata).is_empty() {
            // The input need no longer be divided for pilots that were not taken.
            self.shares.invalidate();
        }
        if plan.waves > 1 {
            self.order.track(plan.clone());
            self.shares.replan_soon();
        }
    }

    // Checking input.

    /// Gives files to check to each worker that takes part in the job and is checking none.
    pub fn start_checks(&mut self, cx: &mut Context) {
        if self.checks.has_waiting() {
            let workers = Vec::from_iter(cx.job.workers.keys().copied());
            workers.into_iter().for_each(|worker| self.start_check(cx, worker));
        }
    }

    fn start_check(&mut self, cx: &mut Context, worker: NodeId) {
        if cx.job.is_running() && cx.cluster.has_attachments(worker, &cx.job.program) {
            let files =
                self.checks.take(worker, &self.input, &self.locality, cx.cluster.replicas());
            if !files.is_empty() {
                cx.cluster.send(worker, FromLeader::Check(cx.job.id, files));
            }
        }
    }

    /// A bad file has the same consequences as if a map had found it. Other failures are left for
    /// the maps to meet.
    pub fn checked(&mut self, cx: &mut Context, worker: NodeId, failures: Vec<(u32, Failure)>) {
        let asked = self.checks.finish(worker);
        for (file, failure) in failures.into_iter().filter(|(file, _)| asked.contains(file)) {
            match failure {
                Failure::Input(reason) => {
                    cx.trace_fault(worker, &reason);
                    self.bad_input(cx, file, worker, &reason);
                    self.checks.repeat(file);
                }
                Failure::Fatal(reason) => cx.job.fail(reason),
                _ => {}
            }
        }
        if !asked.is_empty() {
            self.start_check(cx, worker);
        }
    }

    // Starting attempts.

    /// Gives a worker its next split, if it has one.
    pub fn assign(&mut self, cx: &mut Context, worker: NodeId) {
        let view = self.view(cx.job, cx.cluster);
        if let Some(group) = policy::assignment::next_group(&view, worker) {
            let bytes = policy::split_size::from_share(&view, group, worker);
            self.start(cx, worker, group, bytes);
        }
    }

    /// Gives workers that have run out of their own input another's, or a straggler's split.
    pub fn speculate(&mut self, cx: &mut Context) {
        for help in policy::speculation::plan(&self.view(cx.job, cx.cluster)) {
            match help {
                _ if !self.shares.is_current() => break,
                Help::Steal { helper, group, bytes } => self.start(cx, helper, group, bytes),
                Help::Race { helper, straggler } => {
                    let split = self.attempts[straggler].split.clone();
                    let (id, needs) = (AttemptId(cx.cluster.fresh_id()), vec![split.range.clone()]);
                    self.insert(
                        cx,
                        id,
                        Attempt { rival: Some(straggler), ..Attempt::new(helper, split) },
                    );
                    self.supply(cx, id, needs);
                }
            }
        }
    }

    /// Has a worker map about `bytes` of a locality group.
    fn start(&mut self, cx: &mut Context, worker: NodeId, group: usize, bytes: u64) {
        let bytes = policy::split_size::fitted(&self.view(cx.job, cx.cluster), group, bytes);
        let file_bytes = |split: &Split| self.locality.file(split.file).bytes;
        let (split, position) = self.shares.take(group, worker, bytes, file_bytes);
        if self.strata.pilot_bytes(&split).is_some() && bytes == split.bytes() {
            self.shares.postpone_next(group);
        }
        let wave = cx.job.wave_at(position);
        self.input.claim(&split, Claim::Open);
        let needs = match self.view(cx.job, cx.cluster).is_local(&split, worker) {
            true => vec![split.range.clone()],
            false => with_margins(&split.range, self.locality.file(split.file).bytes),
        };
        let id = AttemptId(cx.cluster.fresh_id());
        self.insert(cx, id, Attempt { wave, ..Attempt::new(worker, split) });
        cx.job.workers.entry(worker).and_modify(|it| it.wave = wave);
        self.supply(cx, id, needs);
    }

    /// Adds to the ranges that an attempt is given, and starts it when they are all on its worker.
    fn supply(&mut self, cx: &mut Context, id: AttemptId, needs: Vec<Range<u64>>) {
        let (worker, split) = (self.attempts[id].worker, self.attempts[id].split.clone());
        let file = split.file;
        let holders = |need| self.locality.holders_for(cx.cluster.replicas(), &split, need);
        let mut fetching = Vec::new();
        for (range, holders) in Vec::from_iter(needs.iter().flat_map(holders)) {
            let Holders::Only(holders) = holders else { continue };
            if holders.contains(&worker) || range.is_empty() {
                continue;
            }
            let Some(from) = cx.cluster.choose_sender(&holders, worker) else {
                self.abandon(cx, id);
                return self.stall_for(cx, file);
            };
            cx.enlist(from);
            let ranges = &[range.clone(), split.range.clone()];
            let item = Item::RemoteRange {
                job: cx.job.id,
                file,
                file_bytes: self.locality.file(file).bytes,
                source: self.locality.source(cx.cluster.replicas(), file, ranges, from),
                range: range.clone(),
            };
            cx.transfer(Purpose::RemoteRead, from, worker, item);
            fetching.push(range);
        }
        self.attempts.update_running(id, |attempt| attempt.needs.extend(needs));
        self.await_ranges(cx, id, fetching);
    }

    /// Notes which ranges an attempt still waits for, and starts it if there are none.
    fn await_ranges(&mut self, cx: &mut Context, id: AttemptId, ranges: Vec<Range<u64>>) {
        if !ranges.is_empty() {
            return self
                .attempts
                .update_running(id, |it| it.state = AttemptState::Fetching(ranges));
        }
        self.attempts.update_running(id, |it| it.state = AttemptState::Mapping(cx.now()));
        let Attempt { worker, split, needs, .. } = &self.attempts[id];
        let file = self.locality.file(split.file);
        let task = MapTask {
            attempt: id,
            split: split.clone(),
            name: file.name.clone(),
            file_bytes: file.bytes,
            source: self.locality.source(cx.cluster.replicas(), split.file, needs, *worker),
            first: self.input.known_start(split),
            precedence: policy::fair_share::precedence(cx.job.rank, &cx.cluster.workers()[*worker]),
        };
        cx.cluster.send(*worker, FromLeader::Map(cx.job.id, task));
    }

    /// A transfer of input has ended. `alone` says that it had nothing of other files, so that a
    /// failure must be this file's.
    pub fn range_moved(
        &mut self,
        cx: &mut Context,
        route: Route,
        moved: Split,
        outcome: &Outcome,
        alone: bool,
    ) {
        let is_for = |it: &Attempt| it.worker == route.to.node && it.split.file == moved.file;
        for id in self.attempts.ids_where(is_for) {
            match &self.attempts[id].state {
                AttemptState::Fetching(ranges) if ranges.contains(&moved.range) => match outcome {
                    Outcome::Stored => {
                        let others = ranges.iter().filter(|range| **range != moved.range);
                        self.await_ranges(cx, id, others.cloned().collect());
                    }
                    _ => self.abandon(cx, id),
                },
                _ => {}
            }
        }
        if alone && let Outcome::Failed(worker, Failure::Input(reason)) = outcome {
            self.bad_input(cx, moved.file, *worker, reason);
        }
    }

    // The ends of attempts.

    pub fn mapped(&mut self, cx: &mut Context, worker: NodeId, mapped: Mapped) {
        let (id, split) = (mapped.attempt, &mapped.split);
        let Some(attempt) = self.attempts.get(id) else {
            return cx.cluster.send(worker, FromLeader::Abandon(cx.job.id, id));
        };
        if attempt.worker != worker || attempt.split != *split || !attempt.holds_thread() {
            return;
        }
        self.abandon_rival(cx, id);
        let (attempt, state) = (self.remove(cx, id), AttemptState::Mapped(mapped.run_bytes));
        self.insert(cx, id, Attempt { state, needs: Vec::new(), ..attempt });

        if policy::fair_share::is_fair_measurement(&self.view(cx.job, cx.cluster), worker, split) {
            cx.cluster.time_split(
                worker,
                cx.job.kind(),
                split.bytes(),
                mapped.took,
                mapped.reading,
            );
        }
        cx.job.trace.mapped(worker, split.bytes());
        self.measured.add(worker, &mapped);
        self.input.set_mapped(split, mapped.boundaries);
        self.order.mapped(split, mapped.watermark.clone(), false);
        self.verify(cx, split.file);
        if let Some(sample) = &mut self.sample {
            let file_bytes = self.locality.file(split.file).bytes;
            let run_bytes = (mapped.run_bytes as f64 * self.strata.mapped(split)) as u64;
            sample.add(Mapped { run_bytes, ..mapped }, file_bytes, &cx.job.spec.bound_hints);
        }
        self.propose_plan_if_due(cx);
    }

    /// Checks that a file's splits join up, and has the first that does not mapped again.
    fn verify(&mut self, cx: &mut Context, file: u32) {
        let Err(split) = self.input.verify(file) else { return };
        let (name, at) = (&self.locality.file(file).name, split.range.start);
        tracing::info!(name, at, "a split guessed its first record wrong");
        if self.input.count_failure(&split) >= MAX_TRIES {
            cx.job.fail(format!(
                "{name}: the records around byte {at} do not join up; check the file"
            ));
        } else {
            self.revoke(cx, &split);
        }
    }

    pub fn map_failed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        id: AttemptId,
        failure: Failure,
    ) {
        let is_running_there = |it: &&Attempt| it.worker == worker && it.holds_thread();
        let Some(attempt) = self.attempts.get(id).filter(is_running_there) else { return };
        let (split, file_bytes) =
            (attempt.split.clone(), self.locality.file(attempt.split.file).bytes);
        let guessed_its_start = split.range.start > 0 && self.input.known_start(&split).is_none();
        match failure {
            Failure::NotLocal(offset)
                if offset < file_bytes && attempt.needs.len() < MAX_REMOTE_RANGES =>
            {
                // Each further range is as large as all before it, so even a huge record takes few
                // tries.
                let given: u64 = attempt.needs.iter().map(|need| need.end - need.start).sum();
                let more = offset..(offset + given.max(MIN_REMOTE_RANGE_BYTES)).min(file_bytes);
                let (attempt, again) = (self.remove(cx, id), AttemptId(cx.cluster.fresh_id()));
                self.insert(cx, again, attempt);
                self.supply(cx, again, vec![more]);
            }
            Failure::UncertainBoundary(_) if guessed_its_start => {
                self.abandon_rival(cx, id);
                self.abandon(cx, id);
                self.input.claim(&split, Claim::Uncertain);
                self.verify(cx, split.file);
            }
            Failure::Input(reason) | Failure::UncertainBoundary(reason) => {
                self.abandon(cx, id);
                self.bad_input(cx, split.file, worker, &reason);
            }
            Failure::Indivisible if split.range != (0..file_bytes) => {
                self.shares.invalidate();
                for split in self.input.make_indivisible(split.file) {
                    self.revoke(cx, &split);
                }
            }
            failure if failure.is_of_worker() => self.abandon(cx, id),
            failure => {
                self.abandon(cx, id);
                if self.input.count_failure(&split) >= MAX_TRIES {
                    let (name, range) = (&self.locality.file(split.file).name, split.range);
                    cx.job.fail(format!(
                        "{name}, bytes {range:?}, failed {MAX_TRIES} times: {failure}"
                    ));
                }
            }
        }
    }

    fn bad_input(&mut self, cx: &mut Context, file: u32, worker: NodeId, reason: &str) {
        if !self.locality.distrust(file, worker) {
            return cx.job.fail(reason.to_owned());
        }
        if cx
            .cluster
            .workers()
            .schedulable_for(cx.now(), &cx.job.program)
            .all(|(other, _)| other == worker)
        {
            cx.stall(format!("waiting for a second worker, since the only one says: {reason}"));
        }
        let worker = &cx.cluster.workers()[worker].name;
        tracing::warn!(worker, reason, "trying another copy");
        self.shares.invalidate();
    }

    // Flushing.

    pub fn flush_what_is_due(&mut self, cx: &mut Context) {
        for worker in policy::flush::due(&self.view(cx.job, cx.cluster)) {
            self.flush(cx, worker);
        }
    }

    pub fn flush_if_due(&mut self, cx: &mut Context, worker: NodeId) {
        if policy::flush::has_moved_on(&self.view(cx.job, cx.cluster), worker) {
            self.flush(cx, worker);
        }
    }

    fn flush(&mut self, cx: &mut Context, worker: NodeId) {
        let attempts = self.attempts.unflushed_on(worker).to_vec();
        let output = MapOutputId(cx.cluster.fresh_id());
        for &id in &attempts {
            let attempt = self.remove(cx, id);
            self.insert(cx, id, Attempt { state: AttemptState::Flushing(output), ..attempt });
        }
        cx.job.workers.entry(worker).and_modify(|it| it.last_flush = Some(cx.cluster.now()));
        cx.cluster.send(worker, FromLeader::Flush(cx.job.id, output, attempts));
    }

    /// A worker reports a map output that was asked for, or that it held when its session began. It
    /// is taken if each of its splits is still claimed by the attempt in it, or by none.
    pub fn flushed(&mut self, cx: &mut Context, worker: NodeId, output: MapOutput) {
        let MapOutput { id, splits, segments, accumulators } = output;
        if self.outputs.contains_key(&id) {
            return self.events.push(MapEvent::Returned { id, holder: worker });
        }
        let ours = |attempt| self.attempts.get(attempt).filter(|ours| ours.worker == worker);
        let fits = splits.iter().all(|FlushedSplit { attempt, split, .. }| match ours(*attempt) {
            Some(ours) => ours.split == *split,
            None => self.input.is_free(split),
        });
        let partitions = cx.job.plan.as_ref().map_or(0, |plan| plan.bounds.partitions());
        let in_range = segments.iter().all(|segment| segment.partition < partitions);
        let attempts =
            Vec::from_iter(splits.iter().map(|it| it.attempt).filter(|id| ours(*id).is_some()));
        if !fits || !in_range || !are_distinct(&splits) {
            return attempts.into_iter().for_each(|attempt| self.abandon(cx, attempt));
        }
        if attempts.len() < splits.len() {
            self.shares.invalidate();
        }
        for attempt in attempts {
            self.abandon_rival(cx, attempt);
            self.remove(cx, attempt);
        }
        let take = |FlushedSplit { split, boundaries, watermark, .. }| {
            self.input.set_mapped(&split, boundaries);
            self.order.mapped(&split, watermark, true);
            split
        };
        let splits = Vec::from_iter(splits.into_iter().map(take));
        let files = Vec::from_iter(splits.iter().map(|split| split.file));
        accumulators.labels.iter().for_each(|label| self.labels.add(label));
        self.outputs.insert(id, Lineage { splits, accumulators });
        self.events.push(MapEvent::Added { id, holder: worker, segments });
        files.into_iter().for_each(|file| self.verify(cx, file));
    }

    pub fn flush_failed(&mut self, cx: &mut Context, output: MapOutputId, failure: &Failure) {
        self.abandon_where(cx, |attempt| attempt.state == AttemptState::Flushing(output));
        self.failed_flushes += u32::from(!matches!(failure, Failure::Disk(_)));
        // A large job may be unlucky more often than a small one.
        let allowed = MAX_TRIES as usize + cx.job.workers.len() + self.outputs.len() / 4;
        if self.failed_flushes as usize >= allowed {
            cx.job.fail(format!(
                "merging map output failed {} times: {failure}",
                self.failed_flushes
            ));
        }
    }

    // Faults.

    /// Takes a map output out of the job, so that its input is mapped again.
    pub fn invalidate(&mut self, id: MapOutputId) {
        if let Some(output) = self.outputs.remove(&id) {
            output.splits.iter().for_each(|split| self.release(split));
            output.accumulators.labels.iter().for_each(|label| self.labels.remove(label));
            self.events.push(MapEvent::Invalidated(id));
        }
    }

    /// Gives up flushes that seem to hang, and attempts on workers that can reach no other.
    pub fn reconcile(&mut self, cx: &mut Context) {
        for id in policy::speculation::timed_out_flushes(&self.view(cx.job, cx.cluster)) {
            cx.cluster.quarantine(self.attempts[id].worker, "a flush has timed out");
            cx.set_seems_hung(self.attempts[id].worker, true);
            self.abandon(cx, id);
        }
        for id in self.attempts.ids_where(|it| !cx.cluster.workers()[it.worker].can_send()) {
            self.abandon(cx, id);
        }
    }

    pub fn worker_left(&mut self, cx: &mut Context, worker: NodeId) {
        self.checks.finish(worker).into_iter().for_each(|file| self.checks.repeat(file));
        self.abandon_where(cx, |attempt| attempt.worker == worker);
    }

    pub fn worker_joined(&mut self, worker: NodeId) {
        if self.locality.trust(worker) {
            self.shares.invalidate();
        }
        self.shares.replan_soon();
    }

    /// Takes back an attempt that a returning worker is still at, if its split is free.
    pub fn resume(&mut self, cx: &mut Context, worker: NodeId, id: AttemptId, split: Split) {
        if !self.input.is_free(&split) || self.attempts.get(id).is_some() {
            return cx.cluster.send(worker, FromLeader::Abandon(cx.job.id, id));
        }
        self.input.claim(&split, Claim::Open);
        self.shares.invalidate();
        let state = AttemptState::Mapping(cx.now());
        self.insert(cx, id, Attempt { state, ..Attempt::new(worker, split) });
    }

    /// Frees a claimed split, undoing whatever has become of it.
    fn revoke(&mut self, cx: &mut Context, split: &Split) {
        self.abandon_where(cx, |attempt| attempt.split.starts_with(split));
        let has_it = |output: &Lineage| output.splits.iter().any(|it| it.starts_with(split));
        if let Some((&id, _)) = self.outputs.iter().find(|(_, output)| has_it(output)) {
            self.invalidate(id);
        }
        self.release(split);
    }

    /// Gives an attempt up. Its split is free again, unless a rival is still at it.
    fn abandon(&mut self, cx: &mut Context, id: AttemptId) {
        let attempt = self.remove(cx, id);
        cx.cluster.send(attempt.worker, FromLeader::Abandon(cx.job.id, id));
        if attempt.rival.is_none() {
            self.release(&attempt.split);
        }
    }

    fn abandon_rival(&mut self, cx: &mut Context, id: AttemptId) {
        if let Some(rival) = self.attempts[id].rival {
            self.abandon(cx, rival);
        }
    }

    fn abandon_where(&mut self, cx: &mut Context, chosen: impl Fn(&Attempt) -> bool) {
        self.attempts.ids_where(chosen).into_iter().for_each(|id| self.abandon(cx, id));
    }

    fn release(&mut self, split: &Split) {
        self.order.release(split);
        if self.input.release(split) {
            self.shares.release(split);
        }
    }

    /// Enters an attempt in the table. This and [`MapStage::remove`] keep its worker's count of
    /// busy threads, which spans all jobs.
    fn insert(&mut self, cx: &mut Context, id: AttemptId, attempt: Attempt) {
        cx.enlist(attempt.worker);
        cx.cluster.occupy(attempt.worker, Usage::threads(u32::from(attempt.holds_thread())));
        self.attempts.insert(id, attempt);
    }

    fn remove(&mut self, cx: &mut Context, id: AttemptId) -> Attempt {
        let attempt = self.attempts.remove(id);
        cx.cluster.vacate(attempt.worker, Usage::threads(u32::from(attempt.holds_thread())));
        if let Some(since) = attempt.mapping_since() {
            let span = cx.job.elapsed_s(since)..cx.job.elapsed_s(cx.cluster.now());
            cx.job.trace.attempt_ended(
                attempt.worker,
                span,
                cx.cluster.workers()[attempt.worker].threads,
            );
        }
        attempt
    }

    /// Panics unless every claim on the input belongs to exactly one attempt, pair of rivals or
    /// map output.
    pub fn check(&self) {
        self.attempts.check();
        let (mut open, mut mapped) = (0, 0);
        for (id, attempt) in self.attempts.iter() {
            match self.input.claim_on(&attempt.split) {
                Some(Claim::Open) if attempt.holds_thread() => {
                    open += usize::from(attempt.rival.is_none_or(|rival| id < rival))
                }
                Some(Claim::Mapped(_)) if !attempt.holds_thread() => mapped += 1,
                claim => panic!("attempt {id} is {:?}, but its claim is {claim:?}", attempt.state),
            }
        }
        for split in self.outputs.values().flat_map(|output| &output.splits) {
            assert!(
                matches!(self.input.claim_on(split), Some(Claim::Mapped(_))),
                "{split:?} is not claimed"
            );
            mapped += 1;
        }
        assert_eq!(self.input.check(), (open, mapped), "some claim has no owner, or has two");
        assert_eq!(self.order.check(), mapped);
    }
}

/// Whether no attempt and no byte is named twice.
fn are_distinct(splits: &[FlushedSplit]) -> bool {
    let attempts: BTreeSet<_> = splits.iter().map(|it| it.attempt).collect();
    let mut ranges: Vec<_> = splits
        .iter()
        .map(|FlushedSplit { split: it, .. }| (it.file, it.range.start, it.range.end))
        .collect();
    ranges.sort_unstable();
    attempts.len() == splits.len() && ranges.is_sorted_by(|a, b| a.0 < b.0 || a.2.max(1) <= b.1)
}
