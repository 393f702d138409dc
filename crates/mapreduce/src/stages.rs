//! The staged plan: a job's map outputs stay where they were made, and only what the job extracts
//! from them crosses the network.
//!
//! For each partition, and for each stage in turn:
//!
//! ```text
//!  every worker that holds map outputs             the partition's reducer
//!
//!  its own segments ─► Staged::map ══ shuffle ══► Staged::reduce   (Staged::finish ─► part,
//!                           ▲                           ║           in the last stage)
//!                           ╚═ in the next stage ═ broadcast
//! ```
//!
//! A job that has stages must still have [`Job::reduce`], which makes the same part in one round.
//! The planner chooses between the two, and may change its mind for any wave of partitions.
//!
//! To choose, it tries both on about 16 kB of a job's first runs, and throws the results away. So these
//! functions must have no side effects, and must make do with the labels of one split. A trial that fails
//! is only left out.
//!
//! [`PartitionContext::exclusive`] tells the first stage's map where it probably has all of a label's
//! records. A job that sends less there must mark what it sends. If its reduce finds the mark beside another
//! worker's record, it returns [`Failure::NotExclusive`], and the maps are repeated without the hint.
//!
//! A job with a [`Staged::series`] may be given an earlier job's output as its [`Base`].

use crate::merge::{Source, merge, merge_with};
use crate::run::{RunWriter, UNPARTITIONED};
use crate::tasks::{ReduceInput, catching_panics, half_of, write_part};
use crate::{
    ContentHash, Exclusive, Extent, Failure, Job, KeyRange, PartBytes, PartitionContext,
    RecordTotals, Records, Result, Run, Staging, Workspace,
};
use serde::{Deserialize, Serialize};
use sluice_protocol::MapOutputId;
use std::collections::BTreeSet;
use std::io::Write;

/// The stages of a job. Many threads call one value at once.
///
/// In every method, `broadcast` is what the previous stage's [`Staged::reduce`] made for this
/// partition, and is empty in stage 0. [`PartitionContext::labels`] is empty except in
/// [`Staged::finish`].
pub trait Staged: Sync {
    /// The number of stages, and whether the job's mapper is deterministic.
    fn staging(&self) -> Staging;

    /// For a job that can build on a [`Base`], a hash of every option that decides what a part says
    /// of a label. Only the output of a job with the same hash is offered. An option that concerns
    /// single files is better left out, and given as their [premises](crate::Emit::premise).
    ///
    /// Each record of such a job must belong to one label, and some split of the record's file must
    /// [give](crate::Emit::label) that label.
    // On a base, a second night of `variants` shuffled 261 kB in place of 63,591 kB (100 workers,
    // 1.5 GB, one run each). It is off since the job must keep the rule above, and read its own
    // earlier parts. Give one if most of the input is the same as in the last job. See
    // journal/building-on-last-night.md.
    fn series(&self) -> Option<ContentHash> {
        None
    }

    /// For a job that has much output for keys that nobody emitted: a later group at which a trial that
    /// begins with `group` should end, so that it stays small.
    fn trial_end(&self, _group: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Runs on each worker that holds map outputs of the partition. `records` are that worker's
    /// own, merged with the job's combiner, and are the same in every stage. What is appended to
    /// `out` goes to the partition's reducer, whatever its keys.
    fn map(
        &self,
        stage: u32,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()>;

    /// Ends a stage that is not the last. `records` are what every [`Staged::map`] of this stage
    /// appended, merged without a combiner. `out` is the next stage's broadcast.
    ///
    /// The broadcast must depend only on the content of the job's input, and not on how that was
    /// split or shared among workers. After a fault the leader compares its record totals with the
    /// earlier ones, and keeps the work of later stages if they agree.
    fn reduce(
        &self,
        stage: u32,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()>;

    /// Ends the last stage by writing the part: the same bytes that [`Job::reduce`] would write.
    fn finish(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()>;
}

/// The committed output of an earlier job of the same series, with the same partitions, over mostly
/// the same files.
///
/// A label is *settled* if exactly the same files have it now as then, so its records are the same
/// too. The job may take from the base what that says of settled labels, and must ignore what it says
/// of others. The first stage's map must make nothing of a settled label's records, and is not run
/// where there are no others. The part must be the same as without a base.
#[derive(Clone, Copy)]
pub struct Base<'a> {
    /// The settled labels. [`Staged::map`] is given those that its records may have, and
    /// [`Staged::reduce`] none.
    pub settled: &'a BTreeSet<String>,
    /// The base's part for this partition, in [`Staged::reduce`] and [`Staged::finish`].
    pub part: Option<PartBytes<'a>>,
}

impl Base<'_> {
    /// What a job without a base is given.
    pub const NONE: Base<'static> = Base { settled: &BTreeSet::new(), part: None };

    /// Whether the label with these bytes is settled.
    pub fn is_settled(&self, label: &[u8]) -> bool {
        !self.settled.is_empty() && str::from_utf8(label).is_ok_and(|it| self.settled.contains(it))
    }
}

/// Where a stage puts its records. Nothing sorts them, so they must come in order.
pub trait Append {
    /// Adds a record. Fails unless its key is greater than the one before.
    fn append(&mut self, key: &[u8], value: &[u8]) -> Result<()>;
}

/// What a stage's task reads for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageInput {
    /// The partition's number.
    pub partition: u32,
    /// Its keys.
    pub keys: KeyRange,
    /// For [`stage_map`], the segments of this worker's map outputs. For [`stage_reduce`] and
    /// [`stage_finish`], those that the stage's maps made.
    pub segments: Vec<(MapOutputId, Extent)>,
    /// The segment that the previous stage's reduce made, unless it made none.
    pub broadcast: Option<(MapOutputId, Extent)>,
}

impl StageInput {
    /// The size of all that is read.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().chain(&self.broadcast).map(|(_, extent)| extent.bytes).sum()
    }
}

/// Runs a stage's map on each of `inputs`, whose partitions must ascend. Returns a run with a
/// segment for each partition that has records, and the totals of all the inputs' `segments`.
///
/// In this task and the next two, the totals cover every record, however many the job read, and a
/// segment or broadcast that is missing or damaged is [`Failure::LostSegment`].
pub fn stage_map(
    job: &dyn Job,
    stage: u32,
    inputs: &[StageInput],
    settled: &BTreeSet<String>,
    exclusive: &Exclusive,
    workspace: &Workspace,
) -> Result<(Run, RecordTotals)> {
    catching_panics(|| {
        let staged = stages_of(job, stage.saturating_add(1))?;
        if !inputs.is_sorted_by(|a, b| a.partition < b.partition) {
            return Err(Failure::Fatal("the partitions of a stage's map do not ascend".into()));
        }
        let (workspace, labels) = (&half_of(workspace), &BTreeSet::new());
        let mut writer = RunWriter::new(&UNPARTITIONED, &workspace.folder)?;
        let (mut totals, base) = (RecordTotals::default(), Base { settled, part: None });
        for input in inputs {
            let (index, keys) = (input.partition, &input.keys);
            let partition = PartitionContext { index, keys, labels, base, exclusive, workspace };
            totals +=
                read(input, job.combines().then_some(job), workspace, |records, broadcast| {
                    append_to(&mut writer, input.partition, |out| {
                        staged.map(stage, &partition, records, broadcast, out)
                    })
                })?;
        }
        Ok((writer.finish()?, totals))
    })
}

/// Stands in for [`stage_map`] in a wave that has left the stages. It only merges and combines the
/// records, for [`reduce`](crate::reduce) to read.
pub fn stage_forward(
    job: &dyn Job,
    inputs: &[StageInput],
    workspace: &Workspace,
) -> Result<(Run, RecordTotals)> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let mut writer = RunWriter::new(&UNPARTITIONED, &workspace.folder)?;
        let mut totals = RecordTotals::default();
        for input in inputs {
            let mut merged = merge(job, input.segments.iter().map(Source::Fetched), workspace)?;
            writer.append(input.partition, &mut merged)?;
            totals += merged.finish()?;
        }
        Ok((writer.finish()?, totals))
    })
}

/// Reduces a stage that is not the last. Returns the broadcast, as a run with one segment of this
/// partition or none, and the totals of the input's `segments`.
pub fn stage_reduce(
    job: &dyn Job,
    stage: u32,
    partition: &PartitionContext<'_>,
    input: &StageInput,
) -> Result<(Run, RecordTotals)> {
    catching_panics(|| {
        let staged = stages_of(job, stage.saturating_add(2))?;
        let (workspace, labels) = (&half_of(partition.workspace), &BTreeSet::new());
        let partition = PartitionContext { labels, workspace, ..*partition };
        let mut writer = RunWriter::new(&UNPARTITIONED, &workspace.folder)?;
        let totals = read(input, None, workspace, |records, broadcast| {
            append_to(&mut writer, partition.index, |out| {
                staged.reduce(stage, &partition, records, broadcast, out)
            })
        })?;
        Ok((writer.finish()?, totals))
    })
}

/// Reduces the last stage into `out`. Returns the totals of the input's `segments`.
pub fn stage_finish(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    input: &StageInput,
    out: &mut dyn Write,
) -> Result<RecordTotals> {
    catching_panics(|| {
        let staged = stages_of(job, 1)?;
        let workspace = &half_of(partition.workspace);
        let partition = PartitionContext { workspace, ..*partition };
        read(input, None, workspace, |records, broadcast| {
            write_part(out, |out| staged.finish(&partition, records, broadcast, out))
        })
    })
}

/// The job's stages, of which there must be at least `needed`.
fn stages_of(job: &dyn Job, needed: u32) -> Result<&dyn Staged> {
    job.staged().filter(|staged| staged.staging().stages >= needed).ok_or_else(|| {
        Failure::Fatal(format!(
            "the job has fewer than {needed} stages on this worker; check that all workers run \
             the same version of it"
        ))
    })
}

/// Gives `work` the input's records and its broadcast, and then checks both to their end.
fn read(
    input: &StageInput,
    combiner: Option<&dyn Job>,
    workspace: &Workspace,
    work: impl FnOnce(&mut dyn Records, &mut dyn Records) -> Result<()>,
) -> Result<RecordTotals> {
    let records = merge_with(combiner, input.segments.iter().map(Source::Fetched), workspace)?;
    let broadcast = merge_with(None, input.broadcast.iter().map(Source::Fetched), workspace)?;
    let (mut records, mut broadcast) = (ReduceInput::new(records), ReduceInput::new(broadcast));
    let outcome = work(&mut records, &mut broadcast);
    records.check()?;
    broadcast.check()?;
    outcome?;
    broadcast.finish()?;
    records.finish()
}

/// Lets `work` append one partition's segment to a run.
fn append_to(
    writer: &mut RunWriter,
    partition: u32,
    work: impl FnOnce(&mut dyn Append) -> Result<()>,
) -> Result<()> {
    let mut appender = Appender { writer, partition, last_key: None, failure: None };
    let outcome = work(&mut appender);
    appender.failure.map_or(outcome, Err)
}

struct Appender<'a> {
    writer: &'a mut RunWriter,
    partition: u32,
    last_key: Option<Vec<u8>>,
    /// The first failure, which ends the task even if the job swallows it.
    failure: Option<Failure>,
}

impl Append for Appender<'_> {
    fn append(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let pushed = if self.last_key.as_deref().is_some_and(|last| key <= last) {
            Err(Failure::Fatal(
                "a stage of the job appended a key that is not greater than the one before; fix \
                 the job"
                    .into(),
            ))
        } else {
            key.clone_into(self.last_key.get_or_insert_default());
            self.writer.push(self.partition, key, value).map(drop)
        };
        pushed.inspect_err(|failure| _ = self.failure.get_or_insert_with(|| failure.clone()))
    }
}
