//! The kinds of task, and the kinds of thing that they make.

use super::{Disk, FoundRuns, KeptRun, PremergedRun};
use sluice_protocol::*;
use std::collections::BTreeMap;

/// One execution of a task. An order that is stopped and then given again has the same [`TaskId`]
/// but a new key, so the late result of the first is never taken for that of the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskKey {
    /// The task's job.
    pub job: JobId,
    pub(super) serial: u64,
    /// Whether it makes a further copy of a blob that exists elsewhere.
    pub(super) makes_copy: bool,
}

/// A task for the driver to run.
pub struct Task<D: Disk> {
    /// What to hand back with the result.
    pub key: TaskKey,
    /// What to do.
    pub work: Work<D>,
}

/// What a task does. It may wait long for a thread, so it names the segments that it reads, and
/// looks them up in its [`OpenJob`](super::OpenJob) only when it begins.
pub enum Work<D: Disk> {
    /// Look at input files, to make a [`Product::Checked`]. If the task itself fails, the leader is
    /// not told, since the maps will find whatever it would have.
    Check(Vec<InputCheck>),
    /// Look at these kept runs of these input files, to make a [`Product::Found`]. It should not
    /// fail, since the leader would wait for it in vain.
    Offer(Vec<(InputCheck, Vec<KeptRun>)>),
    /// Map a split into a [`Product::Run`].
    Map(MapTask),
    /// Merge runs into a [`Product::MapOutput`].
    Flush(Flush<D>),
    /// Reduce a partition into a [`Product::Part`].
    Reduce(ReduceTask),
    /// Map a wave or reduce a partition into a [`Product::Staged`].
    Stage(StageTask),
    /// Sample the keys of a partition, to make a [`Product::Sampled`]. The leader is not told of a
    /// failure, since it can do without.
    Sample(Partition),
    /// Merge some received segments into a [`Product::Premerged`]. The worker does this of its own
    /// accord. A failure costs nothing, as the reduce will then read the segments themselves.
    Premerge {
        /// The segments' partition.
        partition: Partition,
        /// The segments' map outputs, in ascending order.
        map_outputs: Vec<MapOutputId>,
    },
}

impl<D: Disk> Work<D> {
    /// The name by which the leader knows the task, if it knows of it.
    pub fn id(&self) -> Option<TaskId> {
        match self {
            Work::Map(task) => Some(TaskId::Map(task.attempt)),
            Work::Flush(flush) => Some(TaskId::Flush(flush.id)),
            Work::Reduce(task) => Some(TaskId::Reduce(task.blob)),
            // The leader must not hear of a preview that fails, since its input was not all there.
            Work::Stage(task) if task.digest == StageTask::PREVIEW_DIGEST => None,
            Work::Stage(task) => Some(TaskId::Stage(task.output)),
            Work::Check(_) | Work::Offer(_) | Work::Sample(_) | Work::Premerge { .. } => None,
        }
    }

    /// Whether the leader gives it up if it shows no progress. A slow map is only raced, but the
    /// rival of one that has a whole file may be long too, and should then not be begun again.
    pub fn can_time_out(&self) -> bool {
        match self {
            Work::Map(task) => task.split.range == (0..task.file_bytes),
            _ => matches!(self, Work::Flush(_) | Work::Reduce(_) | Work::Stage(_)),
        }
    }

    /// The partition that it reduces, in any stage.
    pub(super) fn reduces(&self) -> Option<Partition> {
        match *self {
            Work::Reduce(ReduceTask { partition, .. })
            | Work::Stage(StageTask { step: StageStep::Reduce(partition), .. }) => Some(partition),
            _ => None,
        }
    }

    /// The attempts that an inventory lists as busy while the task runs.
    pub(super) fn attempts(&self) -> Vec<(AttemptId, Split)> {
        match self {
            Work::Map(task) => vec![(task.attempt, task.split.clone())],
            Work::Flush(flush) => flush
                .runs
                .iter()
                .map(|run| (run.mapped.attempt, run.mapped.split.clone()))
                .collect(),
            _ => Vec::new(),
        }
    }
}

/// What a task made.
#[allow(clippy::large_enum_variant, reason = "each is moved once, and never kept in a list")]
pub enum Product<D: Disk> {
    /// The input files that failed their check. Nothing is kept.
    Checked(Vec<(u32, Failure)>),
    /// The sample of a partition's keys. Nothing is kept.
    Sampled(PartitionSample),
    /// Kept runs that can stand in for maps.
    Found(FoundRuns<D>),
    /// A run, which is held until it is flushed or abandoned.
    Run(Box<MappedRun<D>>),
    /// A map output and its file. Its segments can be sent, and read by other tasks.
    MapOutput(MapOutput, D::Output),
    /// The result of a stage task, and its file. It is kept like a map output.
    Staged(StageOutput, D::Output),
    /// A part, whose blob is synced.
    Part(Part),
    /// A shortcut for a later reduce.
    Premerged(PremergedRun<D>),
}

/// The result of a map attempt.
pub struct MappedRun<D: Disk> {
    /// What the leader is told.
    pub mapped: Mapped,
    /// The records.
    pub run: D::Run,
    /// What the mapper learned besides.
    pub accumulators: Accumulators,
    /// The names under which the records are kept for later jobs, if they are.
    pub kept: Vec<KeptRun>,
    /// Whether they were taken up from those, and not mapped now.
    pub is_reused: bool,
}

/// The runs that are to become one map output.
pub struct Flush<D: Disk> {
    /// Their job.
    pub job: JobId,
    /// The map output.
    pub id: MapOutputId,
    /// The runs, in the order that the leader named them.
    pub runs: Vec<MappedRun<D>>,
}

impl<D: Disk> Flush<D> {
    /// Separates the runs from the description of the map output, which has no segments yet.
    pub fn into_parts(self) -> (MapOutput, Vec<D::Run>) {
        let (mut splits, mut runs) = (Vec::new(), Vec::new());
        let (mut all, mut of_files) = (Accumulators::default(), BTreeMap::new());
        let mut reads = BTreeMap::<_, FileReads>::new();
        for MappedRun { mapped, run, accumulators, is_reused, kept } in self.runs {
            let Mapped { attempt, split, content, boundaries, cuts, watermark, run_bytes, .. } =
                mapped;
            // A run that the job has lost and got back is still the map that it was.
            let is_reused = is_reused && kept.iter().all(|name| name.job != self.job);
            all.absorb(&accumulators);
            if accumulators.reads != FileReads::default() {
                reads.entry(split.file).or_default().absorb(&accumulators.reads);
            }
            // Each split of a file may name thousands of samples, so each is told once for the file.
            let told: &mut Labelling = of_files.entry(split.file).or_default();
            let labelling = Labelling {
                labels: &accumulators.labels - &told.labels,
                premises: &accumulators.premises - &told.premises,
            };
            told.absorb(&labelling);
            splits.push(FlushedSplit {
                attempt,
                split,
                content,
                boundaries,
                cuts,
                watermark,
                labelling,
                is_reused,
                is_foreign: accumulators.has_foreign_counters,
                has_records: run_bytes > 0,
                kept: if is_reused { Vec::new() } else { kept },
            });
            runs.push(run);
        }
        (MapOutput { id: self.id, splits, segments: Vec::new(), accumulators: all, reads }, runs)
    }
}
