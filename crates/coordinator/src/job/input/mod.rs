//! The map stage: from input files to map outputs.
//!
//! ```text
//! unclaimed input ──► attempt ──► run ──flush──► map output
//! ```
//!
//! A worker maps each split, on one thread or on several, into a sorted *run*. From time to time it is told to
//! *flush* its runs, which merges them into one *map output* with a segment for each partition.
//! Attempts and map outputs together claim each byte of the input at most once, and whatever is
//! given up frees its claim to be mapped again.
//!
//! [`MapStage`] joins the tables, and carries out what [`policy`] decides. Its steps are in
//! [`planning`], [`readers`], [`reuse`], [`start`], [`finish`], [`outputs`], [`recompute`], [`copies`],
//! [`exposure`], [`logged`], [`hash_orders`], [`comparison`], [`unproved_splits`], [`sole_readers`], [`duplicates`] and
//! [`bad_files`], and what it does about faults is here.

pub(super) mod attempts;
mod bad_files;
mod checks;
mod comparison;
mod copies;
pub(super) mod coverage;
mod duplicates;
mod exclusive;
mod exposure;
mod finish;
mod hash_orders;
pub(super) mod locality;
mod logged;
pub(super) mod order;
mod outputs;
mod planning;
mod readers;
mod recompute;
mod reuse;
mod same_reads;
pub(super) mod shares;
mod sole_readers;
mod stalls;
mod start;
pub(super) mod strata;
mod suspects;
mod trusted;
mod unproved_splits;

pub(super) use outputs::MapEvent;

use super::blame::Task;
use super::context::{Context, JobCore};
use super::policy::{self, MapView, Measured};
use super::rechecked::Rechecked;
use super::waits::Need;
use crate::cluster::Cluster;
use crate::cluster::workers::Usage;
use crate::tuning::*;
use attempts::{Attempt, AttemptState, AttemptTable};
use checks::InputChecks;
use comparison::Comparison;
use coverage::{Claim, InputCoverage, LostSplit};
use duplicates::Duplicates;
use locality::{Holders, InputLocality};
use order::InputOrder;
use outputs::{Labels, Lineage};
use policy::partitioning::KeySample;
use policy::speculation::Help;
use readers::Readers;
use reuse::KeptInput;
use shares::{Piece, Shares};
use sluice_catalog::Change;
use sluice_catalog::FileKeys;
use sluice_protocol::*;
use sluice_slots::{NodeId, Outcome, Route};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use strata::Strata;
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct MapStage {
    input: Rechecked<InputCoverage>,
    locality: InputLocality,
    order: Rechecked<InputOrder>,
    checks: InputChecks,
    readers: Readers,
    hash_orders: hash_orders::HashOrders,
    comparison: Comparison,
    duplicates: Duplicates,
    condemned: bad_files::Condemned,
    /// The workers without which the input was adopted.
    pub absent: Absent,
    kept: KeptInput,
    exposure: exposure::Exposure,
    shares: Shares,
    attempts: Rechecked<AttemptTable>,
    /// What each map output in use was made from.
    outputs: Rechecked<BTreeMap<MapOutputId, Lineage>>,
    /// The same for those that are being recomputed, without the splits that already have been.
    lost: Rechecked<BTreeMap<MapOutputId, Lineage>>,
    labels: Labels,
    label_files: exclusive::LabelFiles,
    same_reads: same_reads::SameReads,
    /// Present once it is known which files are to be compared read by read.
    inquest: Option<suspects::Inquest>,
    /// Present until the plan is chosen.
    sample: Option<KeySample>,
    strata: Strata,
    measured: Measured,
    /// What the later stages have yet to be told.
    events: Vec<MapEvent>,
}

impl MapStage {
    pub fn new(files: Vec<DataFile>, strata: Strata, cluster: &mut Cluster) -> MapStage {
        MapStage {
            input: Rechecked::new(InputCoverage::new(files.iter().map(|file| file.bytes))),
            order: Rechecked::new(InputOrder::new(files.iter().map(|file| file.bytes))),
            labels: Labels::default(),
            label_files: Default::default(),
            same_reads: Default::default(),
            inquest: None,
            checks: InputChecks::new(files.len()),
            locality: InputLocality::new(files, cluster),
            readers: Readers::default(),
            hash_orders: Default::default(),
            comparison: Comparison::default(),
            duplicates: Duplicates::default(),
            condemned: Default::default(),
            absent: Absent::default(),
            kept: KeptInput::default(),
            exposure: Default::default(),
            shares: Shares::default(),
            attempts: Rechecked::default(),
            outputs: Rechecked::default(),
            lost: Rechecked::default(),
            sample: Some(KeySample::default()),
            strata,
            measured: Measured::default(),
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
        self.input.is_verified() && self.attempts.is_empty() && !self.condemned.is_fatal()
    }

    /// How many waves are believed to have all of their input in map outputs. The last is among
    /// them only when that is certain.
    pub fn closed_waves(&self, plan: &JobPlan) -> u32 {
        // A map output that is being recomputed holds up only the stage maps that need it.
        match plan.wave_of(self.order.front()) {
            _ if self.is_complete() => plan.waves,
            _ if !self.input.is_sealed() => 0,
            wave if self.lost.is_empty() => wave.min(plan.waves - 1),
            wave => wave,
        }
    }

    pub fn labels(&self) -> &Labels {
        &self.labels
    }

    /// What each file has given to the map outputs in use.
    pub fn labellings(&self) -> Vec<Labelling> {
        let mut all = vec![Labelling::default(); self.input.file_count()];
        for (file, labelling) in self.outputs.values().flat_map(|output| &output.labellings) {
            all[*file as usize].absorb(labelling);
        }
        all
    }

    /// Whether a file has given any records.
    pub fn has_records(&self, file: u32) -> bool {
        self.duplicates.with_records.contains(&file)
    }

    /// The file of each split of a map output in use.
    pub fn files_of(&self, id: MapOutputId) -> impl Iterator<Item = u32> {
        self.outputs[&id].splits.iter().map(|split| split.file)
    }

    /// Judges what needs all of the job's labels and files. The input must be complete.
    pub fn judge(
        &self,
        cautions: &sluice_protocol::Cautions,
        dropped: &std::collections::HashSet<u64>,
    ) -> Result<Vec<String>, String> {
        let files = (0..self.input.file_count() as u32).map(|file| &*self.locality.file(file).name);
        let marks = self.outputs.values().flat_map(|output| &output.accumulators.marks);
        let lenient = (!self.bad_files().is_empty()).then(|| cautions.without_marks());
        let cautions = lenient.as_ref().unwrap_or(cautions);
        let mut warnings =
            cautions.judge(&self.labels.to_set(), &marks.copied().collect(), files, dropped)?;
        let all = self.all_counters();
        warnings.extend(match all.has_foreign_counters {
            true => cautions.warn_of_skips(&all.counters),
            false => cautions.judge_skips(&all.counters)?,
        });
        warnings.extend(self.bad_files().warnings());
        Ok(warnings)
    }

    /// For all of the input that is not on shared storage, the lists of workers that have a copy.
    pub fn holder_sets(&self, cluster: &Cluster) -> BTreeSet<Vec<NodeId>> {
        let mut sets = BTreeSet::new();
        for file in 0..self.input.file_count() as u32 {
            match &self.locality.file(file).location {
                Location::Shared(_) => {}
                Location::Adopted(_) | Location::Archived => {
                    sets.insert(self.locality.copies(file).map(|copy| copy.0).collect());
                }
                Location::Blocks(blocks) => {
                    sets.extend(blocks.iter().map(|it| cluster.replicas().holders(it.blob).into()))
                }
            }
        }
        sets
    }

    pub fn output_count(&self) -> usize {
        self.outputs.len() + self.lost.len()
    }

    /// The counters of all map outputs, unless they are not exact.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        let all = self.all_counters();
        if all.has_foreign_counters { BTreeMap::new() } else { all.counters }
    }

    fn all_counters(&self) -> Accumulators {
        let mut all = Accumulators::default();
        self.outputs.values().for_each(|output| all.add_counters(&output.accumulators));
        all
    }

    pub fn threads_on(&self, worker: NodeId) -> u32 {
        self.attempts.running_on(worker)
    }

    /// The workers that are mapping or flushing.
    pub fn busy_workers(&self) -> impl Iterator<Item = NodeId> {
        let busy =
            self.attempts.iter().filter(|(_, it)| !matches!(it.state, AttemptState::Mapped(_)));
        busy.map(|(_, it)| it.worker)
    }

    /// Whether a worker that is stopping has a split that it can finish, or runs that it can flush.
    pub fn has_work_on(&self, job: &JobCore, cluster: &Cluster, worker: NodeId) -> bool {
        let view = self.view(job, cluster);
        self.attempts.ids_on(worker).into_iter().map(|id| &self.attempts[id]).any(|attempt| {
            match attempt.holds_thread() {
                true => policy::speculation::ends_before_stop(&view, attempt),
                false => job.plan.is_some() && !job.goal.only_maps(),
            }
        })
    }

    /// Whether a split has begun elsewhere than at the record that is known to be its first.
    pub fn is_known_to_be_wrong(&self, split: &Split, boundaries: RecordBoundaries) -> bool {
        (split.file as usize) < self.input.file_count()
            && self.input.known_start(split).is_some_and(|first| first != boundaries.first)
    }

    // Faults.

    /// Gives up flushes and rivals that seem to hang, and attempts on workers that cannot reach the others or will stop first.
    pub fn reconcile(&mut self, cx: &mut Context) {
        for id in policy::speculation::timed_out_flushes(&self.view(cx.job, cx.cluster)) {
            cx.note_hang(self.attempts[id].worker, "a flush has timed out");
            self.abandon(cx, id);
        }
        for id in policy::speculation::irreplaceable_rivals(&self.view(cx.job, cx.cluster)) {
            self.abandon(cx, id);
        }
        let view = self.view(cx.job, cx.cluster);
        let is_returned = |attempt: &Attempt| {
            cx.cluster.workers()[attempt.worker].is_stopping
                && attempt.holds_thread()
                && !policy::speculation::ends_before_stop(&view, attempt)
        };
        for id in self.attempts.ids_where(is_returned) {
            self.abandon(cx, id);
        }
        let is_apart = |id: NodeId| !cx.cluster.workers()[id].can_send() || cx.job.crew.shuns(id);
        for id in self.attempts.ids_where(|it| is_apart(it.worker)) {
            self.abandon(cx, id);
        }
    }

    pub fn worker_left(&mut self, cx: &mut Context, worker: NodeId) {
        self.checks.finish(worker).into_iter().for_each(|file| self.checks.repeat(file));
        self.attempts.ids_on(worker).into_iter().for_each(|id| self.abandon(cx, id));
        match cx.cluster.workers()[worker].may_be_restarting(cx.now()) {
            true => self.expect_kept_on(cx.cluster, worker),
            false => self.stop_waiting_for(worker),
        }
        self.readers.worker_left(worker);
        self.same_reads.worker_left(worker);
    }

    pub fn worker_joined(&mut self, cx: &mut Context, worker: NodeId) {
        self.expect_kept_on(cx.cluster, worker);
        self.hash_orders.catch_up(worker);
        if self.locality.trust(worker) {
            self.shares.invalidate();
        }
        self.shares.replan_soon();
    }

    /// Takes back an attempt that a returning worker is still at, if its split is free.
    pub fn resume(&mut self, cx: &mut Context, worker: NodeId, id: AttemptId, split: Split) {
        if !self.input.is_free(&split)
            || self.input.cuts_lost(&split).is_some()
            || self.attempts.get(id).is_some()
        {
            return cx.cluster.send(worker, FromLeader::Abandon(cx.job.id, id));
        }
        self.follow_reader(cx, split.file, self.locality.content_on(split.file, worker));
        self.input.claim(&split, Claim::Open);
        self.shares.invalidate();
        let state = AttemptState::Mapping(cx.now());
        // The worker does not say how many threads it has given it. A whole file may have to do with one.
        let threads = match split.bytes() < self.locality.file(split.file).bytes {
            true => policy::split_size::threads(&self.view(cx.job, cx.cluster), worker, &split),
            false => 1,
        };
        self.insert(cx, id, Attempt { state, threads, ..Attempt::new(worker, split) });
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
        self.release_reused(split);
        if self.input.lost(split).is_none() {
            self.order.release(split);
        }
        if self.input.release(split) {
            self.shares.release(split);
        }
    }

    /// Enters an attempt in the table. This and [`MapStage::remove`] keep its worker's count of
    /// busy threads, which spans all jobs.
    fn insert(&mut self, cx: &mut Context, id: AttemptId, attempt: Attempt) {
        cx.enlist(attempt.worker);
        cx.cluster.occupy(attempt.worker, Usage::threads(attempt.held_threads()));
        self.attempts.insert(id, attempt);
    }

    fn remove(&mut self, cx: &mut Context, id: AttemptId) -> Attempt {
        let attempt = self.attempts.remove(id);
        cx.cluster.vacate(attempt.worker, Usage::threads(attempt.held_threads()));
        if let Some(since) = attempt.mapping_since() {
            let span = cx.job.elapsed_s(since)..cx.job.elapsed_s(cx.cluster.now());
            cx.job.trace.attempt_ended(
                attempt.worker,
                span,
                attempt.part_of(&cx.cluster.workers()[attempt.worker]),
            );
        }
        attempt
    }

    /// Panics unless every claim on the input belongs to exactly one attempt, pair of rivals or
    /// map output.
    pub fn check(&self) {
        if !(self.attempts.take_change()
            | self.input.take_change()
            | self.order.take_change()
            | self.outputs.take_change()
            | self.lost.take_change())
        {
            return;
        }
        self.attempts.check();
        let (mut open, mut mapped) = (0, 0);
        for (id, attempt) in self.attempts.iter() {
            match self.input.claim_on(&attempt.split) {
                Some(Claim::Open) if attempt.holds_thread() => {
                    open += usize::from(attempt.rival.is_none_or(|rival| id < rival))
                }
                Some(Claim::Mapped(..)) if !attempt.holds_thread() => mapped += 1,
                claim => panic!("attempt {id} is {:?}, but its claim is {claim:?}", attempt.state),
            }
        }
        for split in self.outputs.values().flat_map(|output| &output.splits) {
            assert!(
                matches!(self.input.claim_on(split), Some(Claim::Mapped(..))),
                "{split:?} is not claimed"
            );
            mapped += 1;
        }
        assert_eq!(self.input.check(), (open, mapped), "some claim has no owner, or has two");
        // The order keeps a lost split, whatever has become of it since.
        let lost = self.lost.iter().flat_map(|(id, it)| it.splits.iter().map(move |it| (*id, it)));
        for (id, split) in lost {
            assert_eq!(self.input.lost(split).map(|it| it.of), Some(id));
            mapped += usize::from(!matches!(self.input.claim_on(split), Some(Claim::Mapped(..))));
        }
        assert_eq!(self.order.check(), mapped);
    }
}
