//! A job's plan, and the tasks of a job that runs in several stages.
//!
//! In a plan of one stage, map outputs are sent to the reducers as they are. In a plan of several,
//! they stay on the workers that made them, and each stage sends only what it derives from them:
//!
//! ```text
//! map outputs ─stage map─► ══ shuffle ══► stage reduce ══ broadcast ══╗
//!      ╔══════════════════════════════════════════════════════════════╝
//! map outputs ─stage map─► ══ shuffle ══► reduce ─► part
//! ```
//!
//! The partitions are grouped into *waves*. If the input is ordered by key, a wave can go through
//! all of its stages while the input of later waves is still being mapped.
//!
//! A wave for which the stages turn out to cost more than they save goes *direct*: each worker
//! [forwards](StageStep::Forward) its records as they are, and they are reduced as in one stage.

use crate::protocol::encoding::encode;
use crate::protocol::{
    BlobId, ContentHash, Division, JobId, MapOutputId, Partition, PartitionBounds, RecordTotals,
    Segment,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// A run of neighbouring partitions, by its place among the job's waves.
pub type Wave = u32;

/// How a job is to be shuffled. It is chosen once, from a sample of the map output, and committed
/// to the metadata, so that segments mean the same under every leader. Later it only
/// gains [divisions](Division).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobPlan {
    /// Where the keys are divided. Every stage has the same partitions.
    pub bounds: Arc<PartitionBounds>,
    /// For each stage, the number of workers that reduce one wave of it.
    pub reducers: Vec<u32>,
    /// The number of planned waves, which is at least one and at most the number of partitions.
    pub waves: u32,
    /// For a plan of several stages, the part of the input that is expected to lie before each
    /// partition, from 0 to 1.
    pub starts: Vec<f32>,
    /// For a plan of several stages, the bytes that all are expected to shuffle, and the expected
    /// output.
    pub expected_bytes: Option<(u64, u64)>,
    /// The earlier job on whose output this one builds, for as long as that can be read. Each
    /// partition then has the keys of one of its parts.
    pub base: Option<JobId>,
    /// The partitions that have been divided since, the earliest first.
    #[serde(default)]
    pub divisions: Vec<Division>,
    /// Whether each record names its file, as it must if the job [appends](crate::protocol::CohortStep::Append)
    /// to a cohort store. Such a plan has one stage, and is never divided.
    #[serde(default)]
    pub keeps_files_apart: bool,
}

impl JobPlan {
    /// A hash by which a leader tells its own plan from one that a rolled-back log has forgotten.
    pub fn digest(&self) -> ContentHash {
        self.digests().last().expect("there is one for the plan as it was chosen")
    }

    /// Whether this is its digest, or was before some of its divisions.
    pub fn had_digest(&self, digest: ContentHash) -> bool {
        self.digests().any(|it| it == digest)
    }

    fn digests(&self) -> impl Iterator<Item = ContentHash> {
        // Nodes of different releases compare it, so it is always taken at the same version.
        fn hash(value: &impl Serialize) -> ContentHash {
            ContentHash::of(&encode(6, value).expect("plain data can be written"))
        }
        let mut divisions = self.divisions.iter();
        let chosen = hash(&(&self.bounds, &self.reducers, self.waves));
        std::iter::successors(Some(chosen), move |before| Some(hash(&(before, divisions.next()?))))
    }

    /// A plan of one stage and one wave.
    pub fn simple(bounds: PartitionBounds, reducers: u32) -> JobPlan {
        JobPlan {
            bounds: Arc::new(bounds),
            reducers: vec![reducers],
            waves: 1,
            starts: Vec::new(),
            expected_bytes: None,
            divisions: Vec::new(),
            base: None,
            keeps_files_apart: false,
        }
    }

    /// The number of stages.
    pub fn stages(&self) -> u32 {
        self.reducers.len() as u32
    }

    /// Whether map outputs stay where they were made.
    pub fn is_staged(&self) -> bool {
        self.stages() > 1
    }

    /// The partitions of a wave.
    pub fn partitions_of(&self, wave: Wave) -> Range<Partition> {
        if let Some((_, pieces)) =
            wave.checked_sub(self.waves).and_then(|index| self.pieces().nth(index as usize))
        {
            return pieces;
        }
        let partitions = u64::from(self.bounds.partitions());
        let start =
            |wave: Wave| (u64::from(wave) * partitions).div_ceil(self.waves.into()) as Partition;
        start(wave)..start(wave + 1)
    }

    /// The part of the input that is expected to lie before a partition, or before the end.
    pub fn start_of(&self, partition: Partition) -> f64 {
        self.starts.get(partition as usize).map_or(1.0, |start| f64::from(*start))
    }

    /// A partition's share of the job, as far as the plan can tell. Waves may differ in size.
    pub fn share_of(&self, partition: Partition) -> f64 {
        if let Some(Division { partition, cuts }) = self.division_of(self.wave_of(partition)) {
            return self.share_of(*partition) / (cuts.len() + 1) as f64;
        }
        let wave = self.partitions_of(self.wave_of(partition));
        let input = self.start_of(wave.end) - self.start_of(wave.start);
        (if self.waves > 1 { input } else { 1.0 }) / wave.len() as f64
    }

    /// The wave that is expected after this part of the input.
    pub fn wave_at(&self, position: f64) -> Wave {
        let begun = self.starts.partition_point(|start| f64::from(*start) <= position);
        self.wave_of(begun.saturating_sub(1) as Partition)
    }

    /// The wave of a partition. That of the partition after the last planned one is the number of
    /// planned waves.
    pub fn wave_of(&self, partition: Partition) -> Wave {
        if partition >= self.bounds.partitions() {
            let before = self.pieces().take_while(|(_, pieces)| pieces.end <= partition);
            return self.waves + before.count() as u32;
        }
        (u64::from(partition) * u64::from(self.waves) / u64::from(self.bounds.partitions())) as Wave
    }
}

/// What a task of a stage does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageStep {
    /// Run the stage's map on some of this worker's own map outputs, for each partition of a wave.
    Map(Wave),
    /// Reduce a partition of a stage that is not the last, into a segment that will be broadcast.
    Reduce(Partition),
    /// In a direct wave, take the place of the last stage's map: merge the records, and change none.
    Forward(Wave),
}

impl StageStep {
    /// The wave that it belongs to.
    pub fn wave(self, plan: &JobPlan) -> Wave {
        match self {
            StageStep::Map(wave) | StageStep::Forward(wave) => wave,
            StageStep::Reduce(partition) => plan.wave_of(partition),
        }
    }
}

/// A task of a plan in several stages, other than the last stage's reduce.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageTask {
    /// The name for the result.
    pub output: MapOutputId,
    /// The stage, counting from zero.
    pub stage: u32,
    /// What to do.
    pub step: StageStep,
    /// The map outputs whose segments it reads, in ascending order.
    pub inputs: Vec<MapOutputId>,
    /// What the stage before has broadcast for its partitions, where that is not empty.
    pub broadcasts: Vec<(Partition, MapOutputId)>,
    /// What it takes from the job's base.
    pub base: BaseInput,
    /// For a map of the first stage, what no other is believed to read.
    pub exclusive: crate::protocol::Exclusive,
    /// Names what the result depends on besides `inputs`, and is repeated in it.
    pub digest: u64,
}

/// What a task takes from the job's [base](JobPlan::base). It is empty if there is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BaseInput {
    /// The labels that exactly the same files have as in the base. A stage map is told only those
    /// of its own input, and a reduce before the last stage none.
    pub settled: BTreeSet<String>,
    /// For a reduce, the base's part of its partition, which is in the worker's store.
    pub part: Option<BasePart>,
}

/// One part of a base.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Part`")]
pub struct BasePart {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: ContentHash,
}

impl BasePart {
    /// Some blobs as one file, and its length.
    pub fn concatenate(parts: &[BasePart]) -> (crate::protocol::Source, u64) {
        let (mut blobs, mut end) = (Vec::new(), 0u64);
        for &BasePart { blob, bytes, hash } in parts {
            let start = end;
            end = start.saturating_add(bytes);
            blobs.push((blob, hash, std::iter::once(start..end).collect()));
        }
        (crate::protocol::Source::Blobs(blobs), end)
    }
}

/// What a `StageTask` made. Its segments are sent like those of a map output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageOutput {
    /// The `StageTask::output`.
    pub id: MapOutputId,
    /// The task's stage.
    pub stage: u32,
    /// The task's step.
    pub step: StageStep,
    /// The inputs of a map. Those of a reduce are left out, since its digest names them.
    pub inputs: Vec<MapOutputId>,
    /// The `StageTask::digest`.
    pub digest: u64,
    /// The records that were read from the inputs.
    pub read: RecordTotals,
    /// Its segments, by ascending partition.
    pub segments: Vec<Segment>,
}

impl StageTask {
    /// The digest of a reduce that reads only what has arrived so far, so that the leader learns how
    /// large the broadcast is becoming. Its result is never used.
    pub const PREVIEW_DIGEST: u64 = u64::MAX - 1;

    /// The partitions that it works on.
    pub fn partitions(&self, plan: &JobPlan) -> Range<Partition> {
        match self.step {
            StageStep::Map(wave) | StageStep::Forward(wave) => plan.partitions_of(wave),
            StageStep::Reduce(partition) => partition..partition + 1,
        }
    }

    /// The broadcast that goes with a partition.
    pub fn broadcast(&self, partition: Partition) -> Option<MapOutputId> {
        let at = self.broadcasts.binary_search_by_key(&partition, |it| it.0).ok()?;
        Some(self.broadcasts[at].1)
    }

    /// The report of the task's result.
    pub fn done(self, read: RecordTotals, segments: Vec<Segment>) -> StageOutput {
        let StageTask { output: id, stage, step, inputs, digest, .. } = self;
        let inputs = if let StageStep::Reduce(_) = step { Vec::new() } else { inputs };
        StageOutput { id, stage, step, inputs, digest, read, segments }
    }
}
