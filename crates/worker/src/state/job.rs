//! What a worker holds for one job, and the tasks that it runs for it.

use super::running::RunningTasks;
use super::sampled_reads::SampledReads;
use super::segments::{Description, SegmentTable};
use super::slices::SlicedMap;
use super::{Audience, Disk, KeptRun, MappedRun, MergeInputs, Product, SegmentId, TaskKey};
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A smaller strip of a partition would spend too much on its call and its file...
const MIN_STRIP_BYTES: u64 = 256 << 10;
/// ...or on the blocks at its ends, which it reads in every segment and shares with its neighbours.
const MIN_STRIP_BYTES_PER_SEGMENT: u64 = 16 << 10;
/// Bytes only roughly tell a strip's work. With more than one each, threads end at about one time.
const STRIPS_PER_THREAD: usize = 2;
/// The executor that joins the strips has all of their files open.
const MAX_STRIPS: usize = 256;

/// One open job. Dropping it drops the handles of all its files.
pub struct OpenJob<D: Disk> {
    pub(super) plan: Option<Arc<JobPlan>>,
    pub(super) running: RunningTasks,
    /// The maps that several threads are at.
    pub(super) sliced: BTreeMap<AttemptId, SlicedMap<D>>,
    /// The runs that wait to be flushed.
    pub(super) runs: BTreeMap<AttemptId, MappedRun<D>>,
    pub(super) user: Audience,
    /// The kept runs of each offer that the leader has yet to answer, by their files and starts.
    pub(super) offers: VecDeque<BTreeMap<(u32, u64), MappedRun<D>>>,
    /// The kept runs that it has taken up, and that have not been checked since.
    pub(super) reused: Vec<KeptRun>,
    pub(super) segments: SegmentTable<D>,
    pub(super) sampled_reads: SampledReads,
    pub(super) parts: BTreeMap<BlobId, Part>,
    /// Declared last, so that the job's folder is dropped after the files in it.
    context: D::Context,
}

pub(super) struct RunningTask {
    pub id: Option<TaskId>,
    /// The partition that it reduces.
    pub reduces: Option<Partition>,
    /// The attempts that it maps or flushes.
    pub attempts: Vec<(AttemptId, Split)>,
    /// Which slice of which attempt it maps, if not all of a split.
    pub slice: Option<(AttemptId, usize)>,
    /// The session in which it was started.
    pub ordered_in: u64,
}

impl RunningTask {
    /// The blob that it makes, if it makes one.
    pub fn blob(&self) -> Option<BlobId> {
        if let Some(TaskId::Reduce(blob)) = self.id { Some(blob) } else { None }
    }

    /// What to report as failed in a session. A later session has never heard of a flush. Its
    /// inventory listed the flush's attempts as busy, so those are what the leader waits for.
    pub fn ids_known_to(&self, session: u64) -> Vec<TaskId> {
        if session == self.ordered_in || self.attempts.is_empty() {
            return self.id.into_iter().collect();
        }
        self.attempts.iter().map(|(attempt, _)| TaskId::Map(*attempt)).collect()
    }
}

impl<D: Disk> OpenJob<D> {
    pub(super) fn new(user: Audience, context: D::Context) -> Self {
        OpenJob {
            plan: None,
            running: RunningTasks::default(),
            sliced: BTreeMap::new(),
            runs: BTreeMap::new(),
            user,
            offers: VecDeque::new(),
            reused: Vec::new(),
            segments: SegmentTable::default(),
            sampled_reads: SampledReads::default(),
            parts: BTreeMap::new(),
            context,
        }
    }

    /// What the driver keeps for the job.
    pub fn context(&self) -> &D::Context {
        &self.context
    }

    /// The partition bounds, once the leader has sent them.
    pub fn bounds(&self) -> Option<&Arc<PartitionBounds>> {
        self.plan().map(|plan| &plan.bounds)
    }

    /// The plan, once the leader has sent it.
    pub fn plan(&self) -> Option<&Arc<JobPlan>> {
        self.plan.as_ref()
    }

    /// Whether a task has been started, and has neither finished nor been stopped.
    pub fn is_running(&self, key: TaskKey) -> bool {
        self.running.contains_key(&key)
    }

    /// Whether any reduce has been ordered. From then on a pre-merge would only delay the job.
    pub fn has_begun_reducing(&self) -> bool {
        !self.parts.is_empty() || self.unfinished_blobs().next().is_some()
    }

    /// Into how many strips a worker of so many threads should cut a partition of this size. The job's
    /// reduces share the threads equally, and one that gets a single thread is not cut.
    pub fn strips(&self, threads: usize, bytes: u64, segments: usize) -> usize {
        let reduces = self.running.values().filter(|task| task.reduces.is_some()).take(threads);
        let useful = bytes / MIN_STRIP_BYTES.max(segments as u64 * MIN_STRIP_BYTES_PER_SEGMENT);
        match threads / reduces.count().max(1) {
            ..=1 => 1,
            own => (useful as usize).clamp(1, (own * STRIPS_PER_THREAD).min(MAX_STRIPS)),
        }
    }

    /// The attempts that are being mapped or flushed, in ascending order.
    pub fn busy_attempts(&self) -> Vec<(AttemptId, Split)> {
        let mut busy: Vec<_> = self.running.values().flat_map(|it| it.attempts.clone()).collect();
        busy.sort_by_key(|(attempt, _)| *attempt);
        busy.dedup();
        busy
    }

    /// The map outputs that were made here, in ascending order.
    pub fn map_outputs(&self) -> impl Iterator<Item = &MapOutput> {
        self.segments.map_outputs()
    }

    /// What stage tasks have made here, in ascending order.
    pub fn stage_outputs(&self) -> impl Iterator<Item = &StageOutput> {
        self.segments.stage_outputs()
    }

    /// The segments that were sent here, in ascending order.
    pub fn received(&self) -> impl Iterator<Item = SegmentId> {
        self.segments.received()
    }

    /// Where a segment lies, whether it was made here or sent here.
    pub fn segment(&self, id: SegmentId) -> Result<D::Segment, Failure> {
        self.segments.find(id)
    }

    /// What to read in order to merge these map outputs' segments for a partition.
    pub fn merge_inputs(
        &self,
        map_outputs: &[MapOutputId],
        partition: Partition,
    ) -> Result<MergeInputs<D>, Failure> {
        self.segments.merge_inputs(map_outputs, partition)
    }

    /// The segments that a stage task reads for one of its partitions. A map's inputs were made
    /// here, and each may have any number.
    pub fn stage_inputs(
        &self,
        task: &StageTask,
        partition: Partition,
    ) -> Result<Vec<(MapOutputId, D::Segment)>, Failure> {
        let is_map = !matches!(task.step, StageStep::Reduce(_));
        let mut inputs = Vec::new();
        for &id in &task.inputs {
            match self.segments.own(id).filter(|_| is_map) {
                Some(own) => {
                    inputs.extend(D::segments(own, partition).into_iter().map(|it| (id, it)))
                }
                None => inputs.push((id, self.segment((id, partition))?)),
            }
        }
        Ok(inputs)
    }

    /// The segments that the map outputs made here have for a planned partition.
    pub fn own_segments(&self, partition: Partition) -> Vec<(MapOutputId, D::Segment)> {
        let mut found = Vec::new();
        for id in self.map_outputs().map(|output| output.id) {
            let segments = self.segments.own(id).map(|own| D::segments(own, partition));
            found.extend(segments.into_iter().flatten().map(|segment| (id, segment)));
        }
        found
    }

    pub(super) fn unfinished_blobs(&self) -> impl Iterator<Item = (TaskKey, BlobId)> {
        self.running.iter().filter_map(|(key, task)| Some((*key, task.blob()?)))
    }

    /// Whether an order for this task is a repeat: it is running, or what it made is still held.
    /// A part does not count, because its blob may have been lost since.
    pub(super) fn knows(&self, id: TaskId) -> bool {
        self.running.has(id)
            || match id {
                TaskId::Map(attempt) => self.runs.contains_key(&attempt),
                TaskId::Flush(output) | TaskId::Stage(output) => self.segments.has_output(output),
                TaskId::Reduce(_) => false,
            }
    }

    /// Keeps what a task made, and returns the report of it, if the leader is to hear of it.
    pub(super) fn keep(&mut self, job: JobId, product: Product<D>) -> Option<ToLeader> {
        match product {
            Product::Checked(failures) => Some(ToLeader::Checked(job, failures)),
            Product::Sampled(sample) => Some(ToLeader::Sampled(job, sample)),
            Product::Run(run) => {
                let report = ToLeader::Mapped(job, run.mapped.clone());
                self.runs.insert(run.mapped.attempt, *run);
                Some(report)
            }
            Product::MapOutput(mut output, file) => {
                self.sampled_reads.take_from(&mut output);
                self.segments.add_output(
                    output.id,
                    Description::Flushed(output.clone().into()),
                    file,
                );
                Some(ToLeader::Flushed(job, output))
            }
            Product::Staged(output, file) => {
                self.segments.add_output(output.id, Description::Staged(output.clone()), file);
                Some(ToLeader::StageDone(job, output))
            }
            Product::Part(part) => {
                self.parts.insert(part.blob, part);
                Some(ToLeader::Reduced(job, part))
            }
            Product::Found(_) => unreachable!("the state makes the offer"),
            Product::Premerged(run) => {
                self.segments.add_premerged(run);
                None
            }
        }
    }

    /// The size of those parts of its entry in an inventory that its input can inflate.
    pub(super) fn described_bytes(&self) -> u64 {
        let runs = self.runs.values().map(|run| encoded_size(&run.mapped));
        let outputs = self.map_outputs().map(encoded_size);
        runs.chain(outputs).chain(self.stage_outputs().map(encoded_size)).sum()
    }

    /// The job's entry in an inventory that lists `blobs`, which ascend.
    pub(super) fn describe(&self, job: JobId, blobs: &[BlobId]) -> JobHoldings {
        let is_listed = |part: &&Part| blobs.binary_search(&part.blob).is_ok();
        JobHoldings {
            job,
            plan: self.plan.as_ref().map(|plan| plan.digest()),
            busy: self.busy_attempts(),
            mapped: self.runs.values().map(|run| run.mapped.clone()).collect(),
            flushed: self.map_outputs().cloned().collect(),
            staged: self.stage_outputs().cloned().collect(),
            received: self.received().collect(),
            parts: self.parts.values().filter(is_listed).copied().collect(),
        }
    }
}
