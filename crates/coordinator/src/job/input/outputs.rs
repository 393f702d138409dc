//! The map outputs in use: how they are flushed, what each was made from, and how one is given up.

use super::same_reads::PackedReads;
use super::*;

pub(super) struct Lineage {
    pub splits: Vec<Split>,
    pub accumulators: Accumulators,
    /// Each split's file, and what the split gave.
    pub labellings: Vec<(u32, Labelling)>,
    /// Whether each split [is foreign](FlushedSplit::is_foreign).
    pub are_foreign: Vec<bool>,
    /// The content of each split that was read from a copy which had yet to be hashed, by its file and its start.
    pub read_unproved: BTreeMap<(u32, u64), ContentId>,
    pub reads: PackedReads,
    /// Whether it is lost, and `splits` lacks those that have been replaced.
    pub is_remainder: bool,
}

/// The labels of the map outputs in use.
#[derive(Default)]
pub(in crate::job) struct Labels {
    /// How many map outputs have each.
    counts: BTreeMap<String, u32>,
    /// The wrapping sum of their hashes.
    digest: u64,
    /// The sum of their [weights](Accumulators::weight).
    weight: usize,
}

impl Labels {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn count(&self) -> usize {
        self.counts.len()
    }

    pub fn to_set(&self) -> BTreeSet<String> {
        self.counts.keys().cloned().collect()
    }

    fn add(&mut self, label: &str) {
        match self.counts.get_mut(label) {
            Some(count) => *count += 1,
            None => {
                self.counts.insert(label.to_owned(), 1);
                self.weight += Accumulators::weight(label);
                self.digest = self.digest.wrapping_add(xxh3_64(label.as_bytes()));
            }
        }
    }

    pub(super) fn remove(&mut self, label: &str) {
        match self.counts.get_mut(label) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.counts.remove(label);
                self.weight = self.weight.saturating_sub(Accumulators::weight(label));
                self.digest = self.digest.wrapping_sub(xxh3_64(label.as_bytes()));
            }
        }
    }
}

/// A change to a set of map outputs.
pub(in crate::job) enum MapEvent {
    Added {
        id: MapOutputId,
        holder: NodeId,
        segments: Arc<[Segment]>,
        /// The lost map output of which it repeats some splits.
        replaces: Option<MapOutputId>,
    },
    /// The holder of a map output that is still in use has come back.
    Returned {
        id: MapOutputId,
        holder: NodeId,
    },
    /// It can no longer be read, and is being [recomputed](super::recompute).
    Lost(MapOutputId),
    /// All of a lost map output is in replacements.
    Replaced(MapOutputId),
    Invalidated(MapOutputId),
}

impl MapStage {
    pub fn flush_what_is_due(&mut self, cx: &mut Context) {
        self.flush_reused(cx);
        for worker in policy::flush::due(&self.view(cx.job, cx.cluster)) {
            self.flush(cx, worker);
        }
    }

    pub fn flush_if_due(&mut self, cx: &mut Context, worker: NodeId) {
        if policy::flush::has_moved_on(&self.view(cx.job, cx.cluster), worker) {
            self.flush(cx, worker);
        }
    }

    pub(super) fn flush(&mut self, cx: &mut Context, worker: NodeId) {
        // The runs of settled files are kept apart, so that the first stage need not read them.
        let is_settled =
            |id: &AttemptId| cx.job.base.iter().any(|it| it.settles(self.attempts[*id].split.file));
        let (settled, fresh): (Vec<_>, Vec<_>) =
            self.attempts.unflushed_on(worker).iter().copied().partition(is_settled);
        for attempts in [fresh, settled].iter().flat_map(|all| all.chunks(MAX_RUNS_PER_FLUSH)) {
            self.flush_runs(cx, worker, attempts.to_vec());
        }
    }

    pub(super) fn flush_runs(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        attempts: Vec<AttemptId>,
    ) {
        if cx.job.goal.only_maps() {
            return;
        }
        let output = MapOutputId(cx.cluster.fresh_id());
        for &id in &attempts {
            let attempt = self.remove(cx, id);
            self.insert(cx, id, Attempt { state: AttemptState::Flushing(output), ..attempt });
        }
        cx.job.workers.entry(worker).and_modify(|it| it.last_flush = Some(cx.cluster.now()));
        cx.cluster.send(worker, FromLeader::Flush(cx.job.id, output, attempts));
    }

    /// A worker reports a map output that was asked for, or that it held when its session began. It
    /// is taken if each of its splits is still claimed by the attempt in it, or by none, and if it is
    /// either a replacement or has nothing of a lost map output.
    pub fn flushed(&mut self, cx: &mut Context, worker: NodeId, output: MapOutput) {
        let MapOutput { id, splits, segments, accumulators, reads } = output;
        if let Some(known) = self.outputs.get(&id) {
            if known.reads.are_abridged {
                self.same_reads.note_holder(id, worker);
            }
            return self.events.push(MapEvent::Returned { id, holder: worker });
        }
        splits.iter().for_each(|it| self.follow_reader(cx, it.split.file, Some(it.content)));
        let is_known = splits.iter().all(|it| self.locality.reads(it.split.file, it.content));
        let ours = |attempt| self.attempts.get(attempt).filter(|ours| ours.worker == worker);
        let fits = splits.iter().all(|it| match ours(it.attempt) {
            Some(ours) => ours.split == it.split,
            None => {
                self.input.is_free(&it.split)
                    && !self.is_known_to_be_wrong(&it.split, it.boundaries)
            }
        });
        let partitions = cx.job.plan.as_ref().map_or(0, |plan| plan.bounds.partitions());
        let in_range = segments.is_sorted_by(|a, b| a.partition < b.partition)
            && segments.last().is_none_or(|segment| segment.partition < partitions);
        let attempts =
            Vec::from_iter(splits.iter().map(|it| it.attempt).filter(|id| ours(*id).is_some()));
        let replaces = self.replaced_by(&splits);
        let agrees_with_lost = self.agrees_with_lost(id, &splits);
        let is_sound = fits && is_known && in_range && agrees_with_lost && are_distinct(&splits);
        if !is_sound {
            for attempt in attempts {
                if self.attempts.get(attempt).is_some() {
                    self.abandon(cx, attempt);
                }
            }
            return;
        }
        if attempts.len() < splits.len() {
            self.shares.invalidate();
        }
        let plan_and_end = cx.job.plan.as_ref().zip(segments.last());
        let last_wave = plan_and_end.map_or(0, |(plan, segment)| plan.wave_of(segment.partition));
        splits.iter().for_each(|flushed| self.note_flushed(cx, worker, flushed, last_wave));
        for attempt in attempts {
            self.abandon_rival(cx, attempt);
            self.remove(cx, attempt);
        }
        let with_records = splits.iter().filter(|split| split.has_records);
        self.duplicates.with_records.extend(with_records.map(|flushed| flushed.split.file));
        let mut labellings = Vec::new();
        let mut read_unproved = BTreeMap::new();
        let are_foreign = splits.iter().map(|flushed| flushed.is_foreign).collect();
        let take =
            |FlushedSplit { split, content, boundaries, cuts, watermark, labelling, .. }| {
                if self.locality.note_read(split.file, content) {
                    read_unproved.insert((split.file, split.range.start), content);
                }
                cx.compare_with_base(split.file, &labelling);
                self.label_files.add(split.file, &labelling);
                labellings.push((split.file, labelling));
                self.input.set_mapped(&split, boundaries, cuts);
                self.order.mapped(&split, watermark, true);
                split
            };
        let splits = Vec::from_iter(splits.into_iter().map(take));
        let files = Vec::from_iter(splits.iter().map(|split| split.file));
        accumulators.labels.iter().for_each(|label| self.labels.add(label));
        let reads = PackedReads::sums(&reads, worker);
        if reads.are_abridged {
            self.same_reads.note_holder(id, worker);
        }
        // In a plan of one stage, the reducers may have all of it in a moment.
        if !cx.job.is_staged() || segments.is_empty() {
            self.want_reads(id);
        }
        if self.labels.weight > Accumulators::MAX_LABEL_BYTES {
            cx.job.fail(Accumulators::too_many_labels());
        }
        let replaced = replaces.filter(|lost| self.replace(*lost, &splits));
        let lineage = Lineage {
            splits,
            accumulators,
            labellings,
            are_foreign,
            read_unproved,
            reads,
            is_remainder: false,
        };
        self.outputs.insert(id, lineage);
        self.same_reads.begin_afresh();
        self.measured.map_outputs += 1;
        self.measured.segments += segments.len() as u64;
        if replaces == Some(id) {
            self.events.push(MapEvent::Returned { id, holder: worker });
        } else {
            let segments = segments.into();
            self.events.push(MapEvent::Added { id, holder: worker, segments, replaces });
            self.events.extend(replaced.map(MapEvent::Replaced));
        }
        files.into_iter().for_each(|file| self.verify(cx, file));
        if cx.job.base.is_some() && self.is_complete() {
            cx.compare_all_with_base(&self.labellings());
        }
    }

    /// A worker has come back with a map output. The attempts that others have made at its input
    /// meanwhile give way to it, unless some of that is in another map output by now.
    pub fn returned(&mut self, cx: &mut Context, worker: NodeId, output: MapOutput) {
        for id in self.attempts_in_the_way(&output).unwrap_or_default() {
            self.abandon(cx, id);
        }
        let (id, was_in_use) = (output.id, self.outputs.contains_key(&output.id));
        self.flushed(cx, worker, output);
        if let Some(lineage) = self.outputs.get(&id)
            && !was_in_use
            && cx.job.absentees.departures(worker) > 0
        {
            lineage.splits.iter().for_each(|split| self.input.note_recovered(split));
        }
    }

    /// The attempts that keep a map output out of the job, if nothing else does.
    fn attempts_in_the_way(
        &self,
        MapOutput { id, splits, .. }: &MapOutput,
    ) -> Option<BTreeSet<AttemptId>> {
        if self.outputs.contains_key(id) || !self.agrees_with_lost(*id, splits) {
            return None;
        }
        let mut in_the_way = BTreeSet::new();
        for FlushedSplit { split, content, boundaries, .. } in splits {
            if !self.locality.reads(split.file, *content)
                || self.is_known_to_be_wrong(split, *boundaries)
            {
                return None;
            }
            for claimed in self.input.claims_within(split) {
                let attempts =
                    self.attempts.ids_where(|attempt| attempt.split.starts_with(&claimed));
                in_the_way.extend(Some(attempts).filter(|attempts| !attempts.is_empty())?);
            }
        }
        Some(in_the_way)
    }

    pub fn flush_failed(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        output: MapOutputId,
        failure: &Failure,
    ) {
        self.abandon_where(cx, |attempt| attempt.state == AttemptState::Flushing(output));
        if failure.blame() == Blame::Job {
            cx.job.faults.bench(worker, cx.cluster.now());
        }
        // A large job may be unlucky more often than a small one.
        let tries = MAX_TRIES as usize + cx.job.workers.len() + self.outputs.len() / 4;
        if let Some(times) = cx.failed((Task::Flushes, tries), Need::Flush, worker, failure) {
            cx.job.fail(format!("merging map output failed {times} times: {failure}"));
        }
    }

    /// Takes a map output out of the job, so that its input is mapped again.
    pub fn invalidate(&mut self, id: MapOutputId) {
        if let Some(output) = self.outputs.remove(&id) {
            output.splits.iter().for_each(|split| self.release(split));
            output.accumulators.labels.iter().for_each(|label| self.labels.remove(label));
            self.events.push(MapEvent::Invalidated(id));
        }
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
