//! The flush and the reduce of a job that makes a batch.
//!
//! A file can be withdrawn by itself, so the records of two files are never combined. From the flush
//! on, each value begins with the number of its file in the job.

use super::batch::{BatchWriter, StoredMember};
use super::facts_by_file::FactsByFile;
use super::file_names::name_to_store;
use super::trailer::encode;
use super::{FileFacts, malformed, summarizer};
use crate::block::{put_varint, take_varint};
use crate::merge::{Merge, Source, merge, merge_with};
use crate::run::RunWriter;
use crate::tasks::{catching_panics, half_of, write_part};
use crate::{
    Extent, FlushInput, Job, PartitionBounds, RecordTotals, Records, Result, Run, Workspace,
};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BatchLabel, LEDGER, MapOutputId, Member, Partition};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::Write;

/// What some splits of one file have given.
#[derive(Debug, Serialize, Deserialize)]
pub struct FileRecords {
    /// The file's number in the job.
    pub file: u32,
    /// The segments of their runs, under the store's ranges.
    pub partitions: Vec<FlushInput>,
    /// What goes into the ledger, unless another piece of the flush writes that.
    pub facts: Option<FileFacts>,
}

impl FileRecords {
    /// Divides a flush into pieces that have no range in common. `divide` groups neighbouring ranges, which
    /// come with their sizes, and must give at least one group.
    pub fn by_ranges(
        mut files: Vec<FileRecords>,
        divide: impl FnOnce(Vec<(u32, u64)>) -> Vec<Vec<(u32, u64)>>,
    ) -> Vec<Vec<FileRecords>> {
        let mut sizes = BTreeMap::<u32, u64>::new();
        for input in files.iter().flat_map(|file| &file.partitions) {
            *sizes.entry(input.partition).or_default() += input.bytes();
        }
        let piece = |ranges: Vec<(u32, u64)>| {
            let last = ranges.last().map_or(LEDGER, |(range, _)| *range);
            let take = |FileRecords { file, partitions, facts }: &mut FileRecords| {
                let count = partitions.partition_point(|input| input.partition <= last);
                let (partitions, facts) = (partitions.drain(..count).collect(), facts.take());
                (count > 0 || facts.is_some()).then_some(FileRecords {
                    file: *file,
                    partitions,
                    facts,
                })
            };
            files.iter_mut().filter_map(take).collect()
        };
        divide(sizes.into_iter().collect()).into_iter().map(piece).collect()
    }
}

/// Merges the runs of some files into one, in which each record names its file.
pub fn flush(
    job: &dyn Job,
    files: Vec<FileRecords>,
    ranges: &PartitionBounds,
    workspace: &Workspace,
) -> Result<Run> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let runs = files.into_iter().map(|file| tag(job, file, ranges, workspace));
        let mut runs = runs.collect::<Result<Vec<_>>>()?;
        if runs.len() == 1 {
            return Ok(runs.remove(0));
        }
        let mut writer = RunWriter::new(ranges, &workspace.folder)?;
        for input in FlushInput::of(&runs) {
            writer.append(input.partition, &mut merge_with(None, sources(input), workspace)?)?;
        }
        writer.finish()
    })
}

fn sources<'a>(input: FlushInput) -> impl Iterator<Item = Source<'a>> {
    input.segments.into_iter().map(|(_, extent)| Source::within_run(extent))
}

fn tag(
    job: &dyn Job,
    FileRecords { file, partitions, facts }: FileRecords,
    ranges: &PartitionBounds,
    workspace: &Workspace,
) -> Result<Run> {
    let (mut writer, mut tagged) = (RunWriter::new(ranges, &workspace.folder)?, Vec::new());
    let mut push = |partition, key: &[u8], value: &[u8]| {
        tagged.clear();
        put_varint(&mut tagged, file.into());
        tagged.extend_from_slice(value);
        writer.push(partition, key, &tagged)
    };
    facts.map(|facts| push(LEDGER, &[], &encode(&facts))).transpose()?;
    for input in partitions {
        let (partition, mut records) = (input.partition, merge(job, sources(input), workspace)?);
        while let Some((key, value)) = records.next()? {
            push(partition, key, value)?;
        }
    }
    writer.finish()
}

/// Merges a range's segments into its blob of the batch, in which the job's files are these members.
/// Returns the totals of the segments' records.
pub fn append(
    job: &dyn Job,
    members: &[Member],
    label: Option<(Partition, &BatchLabel)>,
    segments: &[(MapOutputId, Extent)],
    workspace: &Workspace,
    out: &mut dyn Write,
) -> Result<RecordTotals> {
    catching_panics(|| {
        let sources = segments.iter().map(Source::Fetched);
        let mut records = merge_with(None, sources, &half_of(workspace))?;
        write_part(out, |out| write_batch(job, members, label, &mut records, workspace, out))?;
        records.finish()
    })
}

fn write_batch(
    job: &dyn Job,
    members: &[Member],
    label: Option<(Partition, &BatchLabel)>,
    records: &mut Merge<'_>,
    workspace: &Workspace,
    out: &mut dyn Write,
) -> Result<()> {
    let summarizer = summarizer(job)?;
    let mut batch = BatchWriter::new(summarizer.schema(), out);
    let (mut key, mut by_file) = (Vec::new(), BTreeMap::<usize, Vec<u8>>::new());
    let mut record = records.next()?;

    let mut ledger = FactsByFile::new(workspace);
    while let Some(([], tagged)) = record {
        let (file, facts) = untag(tagged)?;
        ledger.add(file, facts)?;
        record = records.next()?;
    }
    let labelling = LazyCell::new(|| summarizer.labelling_key());
    ledger.for_each(|file, mut facts| {
        let member = members.get(file).ok_or_else(malformed)?;
        facts.name = name_to_store(&facts.name, !member.labels.is_empty());
        batch.push(&[], member.id, &facts.to_entry(*labelling))
    })?;

    loop {
        if record.is_none_or(|(next, _)| next != key) {
            for (file, mut value) in std::mem::take(&mut by_file) {
                let member = members.get(file).ok_or_else(malformed)?;
                job.compact(&key, &mut value)?;
                batch.push(&key, member.id, &value)?;
            }
        }
        let Some((next, tagged)) = record else { break };
        next.clone_into(&mut key);
        let (file, value) = untag(tagged)?;
        match by_file.entry(file) {
            Entry::Vacant(first) => _ = first.insert(value.into()),
            Entry::Occupied(sum) => job.combine(&key, sum.into_mut(), value)?,
        }
        record = records.next()?;
    }
    let stored = members.iter().map(|Member { id, identity, labels }| StoredMember {
        id: *id,
        identity: *identity,
        labels: labels.iter().map(String::as_str).collect(),
    });
    batch.finish(&Vec::from_iter(stored), label)
}

/// The file that a flushed value is of, and the rest of the value.
fn untag(tagged: &[u8]) -> Result<(usize, &[u8])> {
    let mut start = 0;
    let file = take_varint(tagged, &mut start).ok_or_else(malformed)?;
    Ok((file as usize, &tagged[start..]))
}
