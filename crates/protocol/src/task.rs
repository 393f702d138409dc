//! The three tasks of a worker (map, flush, reduce) and what it reports of them.

use crate::{
    AttemptId, BaseInput, BlobId, ContentHash, ContentId, FileReads, JobId, MapOutputId, Partition,
    Source, StageOutput,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::time::Duration;

/// A byte range of one input file. It owns the records that begin inside it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The file, by its place in the job's input.
    pub file: u32,
    /// The bytes.
    pub range: Range<u64>,
}

impl Split {
    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start)
    }

    /// The ranges for each of which the job's mapper is called, if the split is cut in so many places.
    pub fn slices(&self, cuts: u16) -> impl Iterator<Item = Range<u64>> + use<> {
        let (start, bytes, count) =
            (self.range.start, u128::from(self.bytes()), u128::from(cuts) + 1);
        let edge = move |nth| start + (bytes * nth / count) as u64;
        (0..count).map(move |nth| edge(nth)..edge(nth + 1))
    }

    /// Whether both begin at the same byte of the same file.
    pub fn starts_with(&self, other: &Split) -> bool {
        (self.file, self.range.start) == (other.file, other.range.start)
    }
}

/// Where a split's records began and ended, as positions that only the job understands.
///
/// A mapper that starts in mid-file may have to guess where a record begins. A job commits only if,
/// in every file, each split's `first` is the `next` of the split before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBoundaries {
    /// The first record that begins at or after the split's start.
    pub first: u64,
    /// The first record that begins at or after the split's end.
    pub next: u64,
}

/// A count and a checksum of records, neither of which depends on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordTotals {
    /// How many.
    pub records: u64,
    /// The wrapping sum of their hashes.
    pub checksum: u64,
}

impl AddAssign for RecordTotals {
    #[inline]
    fn add_assign(&mut self, other: RecordTotals) {
        self.records = self.records.wrapping_add(other.records);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl std::iter::Sum for RecordTotals {
    fn sum<I: Iterator<Item = RecordTotals>>(all: I) -> RecordTotals {
        let mut sum = RecordTotals::default();
        all.for_each(|totals| sum += totals);
        sum
    }
}

/// What mappers learn besides records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accumulators {
    /// Sums for the job's report, such as the reads that a filter dropped.
    pub counters: BTreeMap<String, u64>,
    /// Names that every reducer is told, such as the samples of a cohort.
    pub labels: BTreeSet<String>,
    /// Hashes of whatever else has decided the records, besides the file's name and identity and the
    /// job's [series](crate::JobSpec::series).
    #[serde(default)]
    pub premises: BTreeSet<u64>,
    /// Whether some run was kept by a job that selected more records, so that the counters are not
    /// this job's.
    #[serde(default)]
    pub has_foreign_counters: bool,
    /// Hashes of names that the input has, for the job's [cautions](crate::Cautions::marks).
    #[serde(default)]
    pub marks: BTreeSet<u64>,
    /// For the runs of one file, which reads they have. It is not [absorbed](Self::absorb).
    pub reads: FileReads,
}

/// The [`Accumulators`] that are recorded for each file of an output. A file that gives a later job
/// any other labels or premises has changed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Accumulators`")]
pub struct Labelling {
    pub labels: BTreeSet<String>,
    pub premises: BTreeSet<u64>,
}

impl Labelling {
    /// The upper half of each premise of a split that [`MapTask::is_unchecked`]. Premises are stored as
    /// bare numbers, so nothing else can tell their kind.
    const SENT_COPY: u64 = 0x73656e74;

    /// Such a premise. With a `random` number it does not recur.
    pub fn premise_of_sent_copy(random: u32) -> u64 {
        Labelling::SENT_COPY << 32 | u64::from(random)
    }

    /// The [identity](crate::Member::identity) of the file that has this key and has given these.
    pub fn identity(&self, key: &[u8]) -> u64 {
        let bytes = postcard::to_stdvec(&(key, &self.labels, &self.premises));
        ContentHash::of(&bytes.unwrap_or_default()).id().0
    }

    /// The same without the premises of sent copies.
    pub fn without_premises_of_sent_copies(&self) -> Labelling {
        let mut rest = self.clone();
        rest.premises.retain(|premise| premise >> 32 != Labelling::SENT_COPY);
        rest
    }

    /// Whether it has all that the other has.
    pub fn includes(&self, other: &Labelling) -> bool {
        other.labels.is_subset(&self.labels) && other.premises.is_subset(&self.premises)
    }

    /// Adds what another split of the file has given.
    pub fn absorb(&mut self, other: &Labelling) {
        self.labels.extend(other.labels.iter().cloned());
        self.premises.extend(&other.premises);
    }
}

impl Accumulators {
    /// The most that the labels of one job may [weigh](Self::weight). Every reduce is sent them.
    pub const MAX_LABEL_BYTES: usize = 16 << 20;

    /// What a label counts towards that limit.
    pub fn weight(label: &str) -> usize {
        label.len() + 16
    }

    /// Why a job fails that passes the limit.
    pub fn too_many_labels() -> String {
        format!(
            "the names of the job's samples, or its other labels, take more than {} MiB; \
             shorten them, or make several jobs of this one",
            Self::MAX_LABEL_BYTES >> 20
        )
    }

    /// Adds only the counters of another mapper.
    pub fn add_counters(&mut self, other: &Accumulators) {
        for (name, count) in &other.counters {
            match self.counters.get_mut(name) {
                Some(sum) => *sum = sum.saturating_add(*count),
                None => _ = self.counters.insert(name.clone(), *count),
            }
        }
        self.has_foreign_counters |= other.has_foreign_counters;
    }

    /// Adds what another mapper learned.
    pub fn absorb(&mut self, other: &Accumulators) {
        self.add_counters(other);
        self.labels.extend(other.labels.iter().cloned());
        self.premises.extend(&other.premises);
        self.marks.extend(&other.marks);
    }
}

/// The keys that divide a job into partitions, ascending. Partition `p` holds the groups from cut
/// `p - 1` up to, but not including, cut `p`. If the job can divide its records, a cut may fall
/// inside a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionBounds(pub Vec<Vec<u8>>);

impl PartitionBounds {
    /// How many partitions there are.
    pub fn partitions(&self) -> u32 {
        self.0.len() as u32 + 1
    }

    /// The partition of a group of keys.
    pub fn partition_of(&self, group: &[u8]) -> Partition {
        self.0.partition_point(|cut| cut.as_slice() <= group) as Partition
    }
}

/// Map one split into a run, and keep it until it is flushed or abandoned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapTask {
    /// This try.
    pub attempt: AttemptId,
    /// What to map.
    pub split: Split,
    /// The file's name.
    pub name: String,
    /// The whole file's length.
    pub file_bytes: u64,
    /// Where to read it, besides the remote ranges of it that this worker was sent.
    pub source: Source,
    /// Which content that is. Only remote ranges of the same content may be used.
    pub content: ContentId,
    /// Whether the file has no hash and lies on other workers, so that this one cannot tell if it has
    /// changed since it was listed.
    pub is_unchecked: bool,
    /// The split's [`RecordBoundaries::first`], if it is known for certain.
    pub first: Option<u64>,
    /// Otherwise, where the split before it ended, if that differs from this one's own guess. That
    /// split may have guessed wrong too.
    pub likely_first: Option<u64>,
    /// How it stands to the worker's other splits.
    pub precedence: Precedence,
    /// Whether to try the job's stages on its run.
    pub wants_trial: bool,
    /// How to keep its run for later jobs, if at all.
    pub keep: Option<crate::KeepAs>,
    /// How many of the worker's threads the leader counts for it.
    pub threads: u32,
    /// In how many places the worker cuts it, into equal [slices](Split::slices).
    pub cuts: u16,
}

impl MapTask {
    /// How many slices a split with so many threads may have under way. With two for each thread, those
    /// of the worker's next split are waiting when a thread is done.
    pub fn slices_for(threads: u32) -> u32 {
        if threads > 1 { threads.saturating_mul(2) } else { 1 }
    }

    /// Whether it is more than one call of the mapper on one thread.
    pub fn is_shared(&self) -> bool {
        self.threads > 1 || self.cuts > 0
    }

    /// Why a job fails whose mapper does not begin at the record where it ended before.
    pub fn does_not_join_up(name: &str, byte: u64) -> String {
        format!("{name}: the records around byte {byte} do not join up; check the file")
    }

    /// What to report of a failure of the job's code, which takes even a likely start for certain.
    pub fn excuse(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Input(why) | Failure::Fatal(why) | Failure::Retryable(why)
                if self.first.is_none() && self.likely_first.is_some() =>
            {
                Failure::UncertainBoundary(why)
            }
            other => other,
        }
    }
}

/// An input file whose header and end are to be looked at, ahead of its maps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputCheck {
    /// Its number among the job's files.
    pub file: u32,
    /// Its name.
    pub name: String,
    /// Its length.
    pub file_bytes: u64,
    /// Which content of it the source has.
    pub content: ContentId,
    /// Where to read its end.
    pub source: Source,
}

/// Which of two splits goes first on a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precedence {
    /// It has a thread, and may be paused for a split that preempts it.
    Preemptible,
    /// It has a thread, and keeps it.
    NonPreemptible,
    /// It begins though no thread is idle, in the place of a preemptible split.
    Preempting,
}

/// A split was mapped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mapped {
    /// The try.
    pub attempt: AttemptId,
    /// What was mapped.
    pub split: Split,
    /// The [`MapTask::content`]. All splits of one file must have the same.
    pub content: ContentId,
    /// Where its records began and ended.
    pub boundaries: RecordBoundaries,
    /// The [`MapTask::cuts`].
    pub cuts: u16,
    /// The size of its run.
    pub run_bytes: u64,
    /// A group below which the rest of the file is claimed to have no records. It is empty if the
    /// split had nothing to say, and absent if the file is not ordered.
    pub watermark: Option<Vec<u8>>,
    /// How long its threads took over it, added up.
    pub took: Duration,
    /// How much of that they waited for its input.
    pub reading: Duration,
    /// How long the worker had the order, waiting for a thread included.
    pub held: Duration,
    /// Up to 64 groups of keys at equal steps through the run's bytes. Empty once the job has its
    /// partition bounds.
    pub sample: Vec<Vec<u8>>,
    /// What else the choice of partition bounds needs to know. Empty once the job has them.
    pub skew_sample: SkewSample,
    /// What the job's stages made of some of the run, if that was asked for and they did not fail.
    pub trial: Option<Box<crate::Trial>>,
}

/// The range of a run's keys, and a uniform sample of the output rows expected from its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SkewSample {
    /// Its first and its last group, unless it is empty.
    pub ends: Option<[Vec<u8>; 2]>,
    /// Each row's place among the keys, and a hash of it that is the same at every mapper.
    pub rows: Vec<(Vec<u8>, u32)>,
    /// The rows left out are those whose hashes are higher than this.
    pub threshold: u32,
    /// The number of records in the run.
    pub records: u64,
    /// The number of groups that they belong to.
    pub groups: u64,
}

impl SkewSample {
    /// The most rows that it has.
    pub const MAX_ROWS: usize = 256;
}

/// The runs of some attempts, merged and cut into one segment for each partition that has records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MapOutput {
    /// Its name.
    pub id: MapOutputId,
    /// The input that it stands for.
    pub splits: Vec<FlushedSplit>,
    /// Its segments, by ascending partition.
    pub segments: Vec<Segment>,
    /// What its mappers learned.
    pub accumulators: Accumulators,
    /// The [`Accumulators::reads`] of its splits, by their files. A worker reports only
    /// [their sums](FileReads::keep_only_sums), and the rest [when it is asked](crate::FromLeader::TellReads).
    pub reads: BTreeMap<u32, FileReads>,
}

/// What a map output repeats of a split's [`Mapped`], for a leader that has not heard that, and what
/// the split adds to the [`Labelling`] that the output's earlier splits give its file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Mapped`")]
pub struct FlushedSplit {
    pub attempt: AttemptId,
    pub split: Split,
    pub content: ContentId,
    pub boundaries: RecordBoundaries,
    pub cuts: u16,
    pub watermark: Option<Vec<u8>>,
    pub labelling: Labelling,
    /// Whether it was not mapped, but taken from an earlier job's kept runs.
    pub is_reused: bool,
    /// Whether those were kept by a job that selected more records.
    pub is_foreign: bool,
    /// Whether its run has any.
    pub has_records: bool,
    /// The names under which it was kept when it was mapped.
    pub kept: Vec<crate::KeptRun>,
}

/// The sorted records of one map output for one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The partition.
    pub partition: Partition,
    /// Its size, on disk and in a transfer.
    pub bytes: u64,
    /// Its records, counted as they were written.
    pub totals: RecordTotals,
}

/// Merge exactly these segments, reduce them, and sync the result as a blob.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReduceTask {
    /// The partition.
    pub partition: Partition,
    /// The map outputs that have a segment for it, each flushed on this worker or sent to it.
    pub map_outputs: Vec<MapOutputId>,
    /// The [`Accumulators::labels`] of the whole input.
    pub labels: Arc<BTreeSet<String>>,
    /// In a plan of several stages, what the stage before broadcast for the partition, if anything.
    pub broadcast: Option<MapOutputId>,
    /// In a plan of several stages, whether the partition's wave has gone direct, so that its
    /// segments hold the job's own records.
    pub is_direct: bool,
    /// What it takes from the job's base.
    pub base: BaseInput,
    /// What it does instead, if the job works on a cohort store.
    pub cohort: Option<Box<crate::CohortTask>>,
    /// The name for the result.
    pub blob: BlobId,
    /// If another worker has made that blob, its hash. The task then makes a further copy of it, and
    /// fails if that comes out otherwise.
    pub expected: Option<ContentHash>,
    /// A digest of the above, to be repeated in the [`Part`].
    pub digest: u64,
    /// Whether to make a compressed form of the part too, if that is much smaller.
    pub may_compress: bool,
}

/// One partition's output, synced on the worker that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The partition.
    pub partition: Partition,
    /// The output.
    pub blob: BlobId,
    /// Its size.
    pub bytes: u64,
    /// The size of the compressed form that its reducer holds, if it made one.
    pub compressed_bytes: Option<u64>,
    /// The hash of its content.
    pub hash: ContentHash,
    /// The records that went into it, counted as they were read from their segments.
    pub totals: RecordTotals,
    /// The [`ReduceTask::digest`].
    pub digest: u64,
}

impl Part {
    /// What crosses the switch when it is copied.
    pub fn copy_bytes(&self) -> u64 {
        self.compressed_bytes.unwrap_or(self.bytes)
    }
}

/// A task, by the id of what it was to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TaskId {
    /// A map.
    Map(AttemptId),
    /// A flush. The runs that it was given are gone.
    Flush(MapOutputId),
    /// A reduce.
    Reduce(BlobId),
    /// A task of a plan in several stages.
    Stage(MapOutputId),
}

/// Why a task failed. The kind tells the leader whether a retry can help, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The input is bad. Only another copy of it can help.
    #[error("{0}")]
    Input(String),
    /// The input looks bad, but the mapper guessed where its first record begins and may have been
    /// wrong.
    #[error("{0}")]
    UncertainBoundary(String),
    /// The job cannot go on: bad options, a path that no job may read, input that changed.
    #[error("{0}")]
    Fatal(String),
    /// The job's own code failed, and may not the next time.
    #[error("{0}")]
    Retryable(String),
    /// This worker's disk is full or failing. Another worker can help.
    #[error("{0}")]
    Disk(String),
    /// This file can only be mapped from start to end, as one split.
    #[error("the file cannot be split")]
    Indivisible,
    /// The mapper needs the file's bytes from this offset on, and they are not on this worker.
    #[error("byte {0} of the file is on another worker")]
    NotLocal(u64),
    /// This worker's copy of a blob is missing, damaged or unreadable, and it no longer lists it.
    #[error("blob {0} is missing or damaged")]
    LostBlob(BlobId),
    /// This worker's copy of a segment is missing or damaged.
    #[error("a segment of map output {0} is missing or damaged")]
    LostSegment(MapOutputId),
    /// This worker lacks the [`OnDemand`](crate::OnDemand) file with this hash, for this reason.
    #[error("{1}")]
    LacksFile(ContentHash, String),
    /// This worker's unproved copy at this path has been touched since it was listed. The worker has
    /// reported its hash, by which the leader will know what to read.
    #[error("{0} was touched before it was hashed")]
    Touched(String),
    /// This path or URL is not shared with the job's user. The audit log records that.
    #[error(
        "{0} is outside the folders that are shared with you; an operator can add one with \
         `sluice share FOLDER USER`"
    )]
    NotShared(String),
    /// This worker does not find the input, or is refused it. Its mount may be late, or its key old.
    #[error("{0}")]
    Unreadable(String),
    /// The storage that has the input is failing, or does not answer.
    #[error("{0}")]
    Outage(String),
    /// Something that this worker had kept or noted proved wrong, or a try's result is in doubt, and
    /// it has been dropped. A retry can help, even here.
    #[error("{0}")]
    Damaged(String),
    /// This worker has another file than the listed one at its path. Either that has changed, or this is
    /// a copy of the worker's own, and other workers can read the right one.
    #[error("{0}")]
    OtherFile(String),
    /// This file on shared storage is outside this worker's roots. Other workers may have other roots.
    #[error("{0}")]
    OutsideRoots(String),
    /// A reduce has found that what a stage map took to be [exclusive](crate::Exclusive) was not.
    #[error("another worker has records that a stage's map took to be its own")]
    NotExclusive,
    /// This worker's copy of an adopted file has been deleted: its folder is there, and has other files.
    #[error("{0}")]
    Deleted(String),
}

/// Whose fault a [`Failure`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blame {
    /// Its code, its options or the content of its input. Only this can use up a task's tries.
    Job,
    /// The worker's own.
    Machine,
    /// That of the file system or the service that has the input, or of this worker's way to it.
    Storage,
    /// It is how a mapper asks for other input.
    Nobody,
}

impl Failure {
    /// Whose fault it is.
    pub fn blame(&self) -> Blame {
        use Failure::*;
        match self {
            Input(_) | Fatal(_) | Retryable(_) | NotShared(_) | OtherFile(_) => Blame::Job,
            Disk(_) | LostBlob(_) | LostSegment(_) | LacksFile(..) | Damaged(_) => Blame::Machine,
            Unreadable(_) | Outage(_) | OutsideRoots(_) | Deleted(_) => Blame::Storage,
            UncertainBoundary(_) | Indivisible | NotLocal(_) | Touched(_) | NotExclusive => {
                Blame::Nobody
            }
        }
    }

    /// An error in opening or reading a job's input.
    pub fn of_storage(error: &std::io::Error, why: String) -> Failure {
        use std::io::ErrorKind::*;
        match error.kind() {
            NotFound | PermissionDenied | NotADirectory => Failure::Unreadable(why),
            _ => Failure::Outage(why),
        }
    }
}

/// All that a worker holds for one job, or is making.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobHoldings {
    /// The job.
    pub job: JobId,
    /// The [`digest`](crate::JobPlan::digest) of the job's plan, if the worker has been told it.
    pub plan: Option<ContentHash>,
    /// Attempts that are being mapped or flushed. Their reports will follow in the new session.
    pub busy: Vec<(AttemptId, Split)>,
    /// Runs that wait to be flushed.
    pub mapped: Vec<Mapped>,
    /// Map outputs flushed here.
    pub flushed: Vec<MapOutput>,
    /// What stage tasks have made here, the oldest first.
    pub staged: Vec<StageOutput>,
    /// Segments received from other workers.
    pub received: Vec<(MapOutputId, Partition)>,
    /// Parts made here.
    pub parts: Vec<Part>,
}

#[cfg(test)]
#[test]
fn only_the_premise_of_a_sent_copy_is_left_out() {
    let premises = [7, Labelling::premise_of_sent_copy(7)].into();
    let labelling = Labelling { premises, ..Labelling::default() };
    assert_eq!(labelling.without_premises_of_sent_copies().premises, [7].into());
}
