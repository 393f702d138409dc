//! The three tasks: map, flush and reduce.
//!
//! They tolerate careless job code. A panic becomes a failure of the job and not of the worker,
//! and a failure of the engine's ends the task even if the job swallows it.

use crate::merge::{Merge, Source, merge};
use crate::partitioner::{Undivided, write_partitioned};
use crate::run::{RunWriter, UNPARTITIONED};
use crate::sample::{KEY_BYTES, Sampler};
use crate::sorter::Sorter;
use crate::{
    Accumulators, Emit, Extent, Failure, FileReads, InputSplit, Job, PartitionBounds,
    PartitionContext, RecordBoundaries, RecordTotals, Records, Result, Run, SkewSample, Workspace,
    unwritable,
};
use serde::{Deserialize, Serialize};
use sluice_protocol::{MapOutputId, Segment};
use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The result of mapping a split. To reach another process, its run is [detached](Run::detach).
#[derive(Debug, Serialize, Deserialize)]
pub struct MapResult<R = Run> {
    /// Its records.
    pub run: R,
    /// Where they began and ended.
    pub boundaries: RecordBoundaries,
    /// What else the mapper learned.
    pub accumulators: Accumulators,
    /// Up to 64 groups at equal steps through the run's bytes. Empty if the partition bounds were
    /// given.
    pub sample: Vec<Vec<u8>>,
    /// What else the choice of partition bounds needs to know. Empty if the partition bounds were
    /// given.
    pub skew_sample: SkewSample,
    /// The last group that the job gave to [`Emit::advance`], or a prefix of it if it is long. If
    /// the job gave none, this is the empty group when the split emitted nothing, and otherwise
    /// `None`: the file is not ordered.
    pub watermark: Option<Vec<u8>>,
    /// What the mapper gave to [`Emit::note`].
    pub note: Vec<u8>,
}

impl MapResult {
    /// The same with its run [detached](Run::detach).
    pub fn detach(self) -> MapResult<crate::DetachedRun> {
        let MapResult { run, boundaries, accumulators, sample, skew_sample, watermark, note } =
            self;
        let run = run.detach();
        MapResult { run, boundaries, accumulators, sample, skew_sample, watermark, note }
    }
}

/// Maps a split into a run, which is partitioned if the bounds are chosen, and otherwise sampled.
/// The job's code gets half of the split's workspace, and the sort buffer the rest.
pub fn map(
    job: &dyn Job,
    split: &InputSplit<'_>,
    bounds: Option<&PartitionBounds>,
) -> Result<MapResult> {
    let sampler = bounds.is_none().then(Sampler::new);
    map_into(job, split, bounds.unwrap_or(&UNPARTITIONED), sampler, None)
}

/// For a job on one machine, which has no network ports to spread its output over, and so needs no
/// skew sample.
pub(crate) fn map_locally(job: &dyn Job, split: &InputSplit<'_>) -> Result<MapResult> {
    map_into(job, split, &UNPARTITIONED, Some(Sampler::without_rows()), None)
}

pub(crate) fn map_into(
    job: &dyn Job,
    split: &InputSplit<'_>,
    bounds: &PartitionBounds,
    mut sampler: Option<Sampler>,
    undivided: Option<&mut Undivided>,
) -> Result<MapResult> {
    catching_panics(|| {
        let workspace = &half_of(split.workspace);
        let mut collector = Collector {
            sorter: Sorter::new(job, workspace),
            accumulators: Accumulators::default(),
            labels_weight: 0,
            watermark: None,
            note: Vec::new(),
            failure: None,
        };
        let boundaries = job
            .map(&InputSplit { range: split.range.clone(), workspace, ..*split }, &mut collector);
        let boundaries = collector.failure.take().map_or(boundaries, Err)?;

        let run = write_partitioned(
            job,
            &mut *collector.sorter.finish()?,
            bounds,
            workspace,
            sampler.as_mut(),
            undivided,
        )?;
        let (sample, skew_sample) = sampler.map(Sampler::finish).unwrap_or_default();
        let watermark = collector.watermark.or_else(|| run.segments().is_empty().then(Vec::new));
        let Collector { accumulators, note, .. } = collector;
        Ok(MapResult { run, boundaries, accumulators, sample, skew_sample, watermark, note })
    })
}

/// Merges and combines runs into one that is partitioned by `bounds`. A run that has other
/// bounds must have none inside a group, because the shares of a record may overlap.
pub fn flush(
    job: &dyn Job,
    runs: Vec<Run>,
    bounds: &PartitionBounds,
    workspace: &Workspace,
) -> Result<Run> {
    let (mut ready, others): (Vec<_>, Vec<_>) =
        runs.into_iter().partition(|run| run.is_partitioned_by(bounds));
    if !others.is_empty() {
        let extents = others.iter().flat_map(Run::extents).collect();
        ready.push(repartition(job, extents, bounds, workspace)?);
        drop(others);
    }
    if ready.len() == 1 {
        return Ok(ready.remove(0));
    }
    merge_partitions(job, FlushInput::of(&ready), bounds, workspace)
}

/// The first step of a [`flush`]: merges the segments of runs that have other bounds.
pub fn repartition(
    job: &dyn Job,
    extents: Vec<Extent>,
    bounds: &PartitionBounds,
    workspace: &Workspace,
) -> Result<Run> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let mut merged = merge(job, extents.into_iter().map(Source::within_run), workspace)?;
        write_partitioned(job, &mut merged, bounds, workspace, None, None)
    })
}

/// The segments that some runs have for one partition.
#[derive(Debug, Serialize, Deserialize)]
pub struct FlushInput {
    pub(crate) partition: u32,
    pub(crate) segments: Vec<(Segment, Extent)>,
}

impl FlushInput {
    /// Those of each partition that has any, in ascending order. The runs must have the same
    /// bounds, and outlive the result.
    pub fn of<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Vec<FlushInput> {
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for run in runs {
            for (segment, extent) in run.segments().iter().zip(run.extents()) {
                partitions.entry(segment.partition).or_default().push((*segment, extent));
            }
        }
        let input = |(partition, segments)| FlushInput { partition, segments };
        partitions.into_iter().map(input).collect()
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|(segment, _)| segment.bytes).sum()
    }
}

/// The second step of a [`flush`], which may be done for a few partitions at a time.
pub fn merge_partitions(
    job: &dyn Job,
    inputs: Vec<FlushInput>,
    bounds: &PartitionBounds,
    workspace: &Workspace,
) -> Result<Run> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let mut writer = RunWriter::new(bounds, &workspace.folder)?;
        for FlushInput { partition, segments } in inputs {
            if let [(segment, extent)] = &segments[..] {
                writer.copy(*segment, extent)?;
            } else {
                let sources = segments.into_iter().map(|(_, extent)| Source::within_run(extent));
                writer.append(partition, &mut merge(job, sources, workspace)?)?;
            }
        }
        writer.finish()
    })
}

/// Merges and combines some of a partition's segments into one, which is partition 0 of the run.
/// Returns the totals of their records too.
pub fn merge_ahead(
    job: &dyn Job,
    segments: &[(MapOutputId, Extent)],
    workspace: &Workspace,
) -> Result<(Run, RecordTotals)> {
    catching_panics(|| {
        let mut merged = merge(job, segments.iter().map(Source::Fetched), &half_of(workspace))?;
        let mut writer = RunWriter::spill(&workspace.folder)?;
        writer.append(0, &mut merged)?;
        Ok((writer.finish()?, merged.finish()?))
    })
}

/// Merges a partition's segments and reduces them into `out`. Returns the totals of all the
/// segments' records, however many of them the job read. A segment that is missing or damaged is
/// [`Failure::LostSegment`].
pub fn reduce(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    segments: &[(MapOutputId, Extent)],
    out: &mut dyn Write,
) -> Result<RecordTotals> {
    catching_panics(|| {
        let workspace = &half_of(partition.workspace);
        let merged = merge(job, segments.iter().map(Source::Fetched), workspace)?;
        let mut input = ReduceInput::new(merged);
        let partition = PartitionContext { workspace, ..*partition };
        let reduced = write_part(out, |out| job.reduce(&partition, &mut input, out));
        input.check().and(reduced)?;
        input.finish()
    })
}

/// Lets `work` write to `out` through a buffer.
pub(crate) fn write_part(
    out: &mut dyn Write,
    work: impl FnOnce(&mut dyn Write) -> Result<()>,
) -> Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, out);
    work(&mut out)?;
    out.flush().map_err(unwritable)
}

/// Runs code that belongs to a job, and turns a panic in it into a failure.
pub fn catching_panics<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(Failure::Fatal(format!("the job's code panicked: {text}")))
    })
}

pub(crate) fn half_of(workspace: &Workspace) -> Workspace {
    Workspace { memory_bytes: workspace.memory_bytes / 2, ..workspace.clone() }
}

/// What a mapper emits into.
struct Collector<'a> {
    sorter: Sorter<'a>,
    accumulators: Accumulators,
    labels_weight: usize,
    watermark: Option<Vec<u8>>,
    note: Vec<u8>,
    failure: Option<Failure>,
}

impl Emit for Collector<'_> {
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.sorter.push(key, value).inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    fn count(&mut self, counter: &str, amount: u64) {
        match self.accumulators.counters.get_mut(counter) {
            Some(sum) => *sum = sum.saturating_add(amount),
            None => _ = self.accumulators.counters.insert(counter.to_owned(), amount),
        }
    }

    fn label(&mut self, label: &str) {
        if self.accumulators.labels.contains(label) {
            return;
        }
        self.labels_weight += Accumulators::weight(label);
        if self.labels_weight <= Accumulators::MAX_LABEL_BYTES {
            self.accumulators.labels.insert(label.to_owned());
        } else if self.failure.is_none() {
            self.failure = Some(Failure::Fatal(Accumulators::too_many_labels()));
        }
    }

    fn premise(&mut self, hash: u64) {
        self.accumulators.premises.insert(hash);
    }

    fn mark(&mut self, hash: u64) {
        self.accumulators.marks.insert(hash);
    }

    fn reads(&mut self, reads: FileReads) {
        self.accumulators.reads.absorb(&reads);
    }

    fn advance(&mut self, group: &[u8]) {
        group[..group.len().min(KEY_BYTES)].clone_into(self.watermark.get_or_insert_default());
    }

    fn note(&mut self, note: Vec<u8>) {
        self.note = note;
    }
}

/// What a reducer reads from.
pub(crate) struct ReduceInput<'a> {
    merged: Merge<'a>,
    failure: Option<Failure>,
}

impl<'a> ReduceInput<'a> {
    pub fn new(mut merged: Merge<'a>) -> Self {
        merged.compacts = false;
        ReduceInput { merged, failure: None }
    }

    /// Fails if a read has failed, even if the job carried on.
    pub fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Reads whatever the job left, and returns the totals of all the records.
    pub fn finish(self) -> Result<RecordTotals> {
        self.merged.finish()
    }
}

impl Records for ReduceInput<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.check()?;
        self.merged.next().inspect_err(|failure| self.failure = Some(failure.clone()))
    }
}
