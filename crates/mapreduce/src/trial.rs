//! Tries both of a job's plans on a few kilobytes of a run, so that the planner knows what they cost.
//!
//! All steps run in memory, one after another, and what they make is measured and thrown away.
//! [`Trial`] says why there are two passes.

use crate::merge::{Source, merge};
use crate::segment::SegmentWriter;
use crate::tasks::{catching_panics, half_of};
use crate::{Append, Extent, Job, KeyRange, PartitionContext, Records, Result, Workspace};
use rustix::time::{ClockId, clock_gettime};
use sluice_protocol::{StepCost, Trial, TrialPass};
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::io;
use std::time::Duration;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// A trial takes a few milliseconds over so many bytes of records.
const SAMPLE_BYTES: usize = 16 << 10;
/// So many workers seem to have the records in the dense pass.
const DENSE_COPIES: u32 = 4;

/// Runs a job's stages, and its plain reduce, on some neighbouring groups of a run. Returns nothing
/// if the job has no stages, or the run no records.
pub fn trial(
    job: &dyn Job,
    run: Vec<Extent>,
    labels: &BTreeSet<String>,
    workspace: &Workspace,
) -> Result<Option<Trial>> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let mut sample = sample(job, run, workspace)?;
        if let (Some(staged), Some((first, _))) = (job.staged(), sample.0.first())
            && let Some(end) = staged.trial_end(job.group(first))?
        {
            sample.0.retain(|(key, _)| *key < end);
        }
        let (Some(_), Some((first, _)), Some((last, _))) =
            (job.staged(), sample.0.first(), sample.0.last())
        else {
            return Ok(None);
        };
        // A job may have output for keys that nobody emitted, so the partition is no wider than the
        // sample.
        let end = Some([job.group(last), &[0xff; 8]].concat());
        let keys = &KeyRange { start: Some(job.group(first).to_vec()), end };
        let partition =
            &PartitionContext { index: 1, keys, ..PartitionContext::sole(labels, workspace) };
        // The first pass also pays for whatever the job prepares on first use.
        let [_, dense, plain] = [1, DENSE_COPIES, 1].map(|it| pass(job, partition, &sample, it));
        let mut hasher = Xxh3Default::new();
        labels.hash(&mut hasher);
        let (sample_bytes, labels) = (sample.segment_bytes(), hasher.finish());
        Ok(Some(Trial {
            sample_bytes,
            labels,
            plain: plain?,
            dense: dense?,
            shares_reduces: job.shares_reduces().is_some(),
        }))
    })
}

/// The records from the start of the group that holds some byte of the run. So a group is as likely
/// to be tried as it is large.
fn sample(job: &dyn Job, run: Vec<Extent>, workspace: &Workspace) -> Result<RecordList> {
    let run_bytes: u64 = run.iter().map(|extent| extent.bytes).sum();
    let room = run_bytes.saturating_sub(SAMPLE_BYTES as u64);
    let mut to_skip = xxh3_64(&run_bytes.to_le_bytes()) % (room + 1);
    let mut records = merge(job, run.into_iter().map(Source::within_run), workspace)?;
    let (mut sample, mut bytes) = (RecordList::default(), 0);
    while let Some((key, value)) = records.next()?.filter(|_| to_skip > 0 || bytes < SAMPLE_BYTES) {
        if to_skip > 0 && sample.0.last().is_some_and(|it| job.group(&it.0) != job.group(key)) {
            (sample, bytes) = Default::default();
        }
        if bytes < SAMPLE_BYTES {
            sample.append(key, value)?;
            bytes += key.len() + value.len();
        }
        to_skip = to_skip.saturating_sub((key.len() + value.len()) as u64);
    }
    Ok(sample)
}

/// Runs both plans as if so many workers each had the sample.
fn pass(
    job: &dyn Job,
    partition: &PartitionContext<'_>,
    sample: &RecordList,
    copies: u32,
) -> Result<TrialPass> {
    let staged = job.staged().expect("only a job with stages is tried");
    let unlabelled = &PartitionContext { labels: &BTreeSet::new(), ..*partition };
    let (mut pass, mut broadcast) = (TrialPass::default(), RecordList::default());
    let map = |stage, broadcast: &RecordList, cost: &mut StepCost| {
        make_records(cost, |out| {
            staged.map(stage, unlabelled, &mut sample.read(1), &mut broadcast.read(1), out)
        })
    };
    let last = staged.staging().stages.saturating_sub(1);
    for stage in 0..last {
        let sent = map(stage, &broadcast, &mut pass.early_map)?;
        broadcast = make_records(&mut pass.early_reduce, |out| {
            staged.reduce(stage, unlabelled, &mut sent.read(copies), &mut broadcast.read(1), out)
        })?;
    }
    let sent = map(last, &broadcast, &mut pass.last_map)?;
    pass.finish = make_part(|out| {
        staged.finish(partition, &mut sent.read(copies), &mut broadcast.read(1), out)
    })?;
    pass.early_reduce.cpu /= copies;
    pass.finish.cpu /= copies;

    let all = sample.combined(job, copies)?;
    pass.direct = make_part(|out| job.reduce(partition, &mut all.read(1), out))?;
    let mut rows = BTreeSet::new();
    if let Some(splitter) = job.skew_splitter() {
        for (key, value) in &all.0 {
            let add = &mut |place: &[u8], row| _ = rows.insert((xxh3_64(place), row));
            splitter.estimate_rows(key, value, add)?;
        }
    }
    Ok(TrialPass { rows: rows.len() as u64, ..pass })
}

/// Runs a step that makes records, and adds what it took to `cost`.
fn make_records(
    cost: &mut StepCost,
    step: impl FnOnce(&mut RecordList) -> Result<()>,
) -> Result<RecordList> {
    let (began, mut made) = (thread_cpu(), RecordList::default());
    step(&mut made)?;
    cost.cpu += thread_cpu() - began;
    cost.bytes += made.segment_bytes();
    Ok(made)
}

fn make_part(step: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<StepCost> {
    let (began, mut part) = (thread_cpu(), Vec::new());
    step(&mut part)?;
    Ok(StepCost { bytes: part.len() as u64, cpu: thread_cpu() - began })
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Keys and values, in ascending order.
#[derive(Default)]
struct RecordList(Vec<(Vec<u8>, Vec<u8>)>);

impl RecordList {
    /// Reads each record so many times.
    fn read(&self, copies: u32) -> impl Records {
        Copies { list: self, copies: copies as usize, next: 0 }
    }

    /// What a merge of so many copies would give.
    fn combined(&self, job: &dyn Job, copies: u32) -> Result<RecordList> {
        let mut all = RecordList::default();
        for (key, value) in &self.0 {
            let mut sum = value.clone();
            for _ in 1..copies {
                match job.combines() {
                    true => job.combine(key, &mut sum, value)?,
                    false => all.append(key, value)?,
                }
            }
            job.compact(key, &mut sum)?;
            all.append(key, &sum)?;
        }
        Ok(all)
    }

    /// What they would take in a transfer.
    fn segment_bytes(&self) -> u64 {
        let (mut writer, sink) = (SegmentWriter::compressing(), &mut io::sink());
        let pushed = self.0.iter().try_for_each(|it| writer.push(&it.0, &it.1, sink).map(drop));
        let bytes = pushed.and_then(|()| writer.finish(sink)).expect("a sink takes everything");
        if self.0.is_empty() { 0 } else { bytes }
    }
}

impl Append for RecordList {
    fn append(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.0.push((key.to_vec(), value.to_vec()));
        Ok(())
    }
}

struct Copies<'a> {
    list: &'a RecordList,
    copies: usize,
    next: usize,
}

impl Records for Copies<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let record = self.list.0.get(self.next / self.copies);
        self.next += 1;
        Ok(record.map(|(key, value)| (&key[..], &value[..])))
    }
}
