//! Writes sorted records as a run with one segment for each partition.
//!
//! A group goes whole to its partition, unless the job can [divide](SkewSplitter) its records and
//! partition bounds fall inside it. Each record is then divided as it comes. Segments are written
//! one after another, so the shares wait in a sorter until the group ends.

use crate::run::RunWriter;
use crate::sample::Sampler;
use crate::sorter::Sorter;
use crate::{Failure, Job, PartitionBounds, Records, Result, Run, SkewSplitter, Workspace};

/// Writes `records` as a run that is partitioned by `bounds`, and shows each to the sampler if
/// there is one. Those that it divides are also added to `undivided` as they were.
pub(crate) fn write_partitioned(
    job: &dyn Job,
    records: &mut dyn Records,
    bounds: &PartitionBounds,
    workspace: &Workspace,
    mut sampler: Option<&mut Sampler>,
    mut undivided: Option<&mut Undivided>,
) -> Result<Run> {
    let mut writer = RunWriter::new(bounds, &workspace.folder)?;
    let (mut partition, skew_splitter) = (0, job.skew_splitter());
    let mut divided: Option<Divided<'_>> = None;
    while let Some((key, value)) = records.next()? {
        let group = job.group(key);
        if let Some(ended) = divided.take_if(|divided| divided.group != group) {
            partition = ended.write(&mut writer)?;
        }
        let (passed, ahead) = bounds.0.split_at(partition as usize);
        if passed.last().is_some_and(|bound| group < bound.as_slice()) {
            return Err(Failure::Fatal(
                "the job's groups do not ascend with its keys; fix its `group`".into(),
            ));
        }
        if ahead.first().is_some_and(|bound| group >= bound.as_slice()) {
            partition = bounds.partition_of(group);
        }
        if let (Some(skew_splitter), None) = (skew_splitter, &divided) {
            let ahead = &bounds.0[partition as usize..];
            let inside = ahead
                .iter()
                .take_while(|bound| bound.starts_with(group) && job.group(bound) == group);
            divided =
                Some(&ahead[..inside.count()]).filter(|bounds| !bounds.is_empty()).map(|bounds| {
                    Divided {
                        skew_splitter,
                        group: group.to_vec(),
                        first: partition,
                        bounds,
                        shares: Sorter::new(job, workspace),
                    }
                });
        }
        match &mut divided {
            Some(divided) => {
                divided.add(key, value)?;
                if let Some(undivided) = &mut undivided {
                    undivided.add(group, key, value, workspace)?;
                }
            }
            None => {
                let bytes = writer.push(partition, key, value)?;
                if let Some(sampler) = &mut sampler {
                    sampler.observe_record(job, key, value, bytes as u64)?;
                }
            }
        }
    }
    divided.map(|ended| ended.write(&mut writer)).transpose()?;
    writer.finish()
}

/// The records that were divided, for a run that may later get other bounds.
#[derive(Default)]
pub(crate) struct Undivided {
    groups: Vec<Vec<u8>>,
    writer: Option<RunWriter>,
}

impl Undivided {
    fn add(&mut self, group: &[u8], key: &[u8], value: &[u8], space: &Workspace) -> Result<()> {
        if self.groups.last().is_none_or(|last| last != group) {
            self.groups.push(group.to_vec());
        }
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(RunWriter::spill(&space.folder)?),
        };
        writer.push(0, key, value).map(drop)
    }

    /// Their groups, and a run of one segment unless there were none.
    pub fn finish(self) -> Result<(Vec<Vec<u8>>, Option<Run>)> {
        Ok((self.groups, self.writer.map(RunWriter::finish).transpose()?))
    }
}

/// A group with partition bounds inside it, as far as it has been read.
struct Divided<'a> {
    skew_splitter: &'a dyn SkewSplitter,
    group: Vec<u8>,
    /// The partition in which it begins.
    first: u32,
    bounds: &'a [Vec<u8>],
    /// The divided records. Each key is prefixed with the number of its partition.
    shares: Sorter<'a>,
}

impl Divided<'_> {
    fn add(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let mut numbered = [&[0; 4], key].concat();
        let mut kept = Ok(());
        self.skew_splitter.divide(key, value, self.bounds, &mut |range, share| {
            assert!(range <= self.bounds.len(), "`divide` gave a share beyond its last bound");
            numbered[..4].copy_from_slice(&(self.first + range as u32).to_be_bytes());
            if kept.is_ok() {
                kept = self.shares.push(&numbered, share);
            }
        })?;
        kept
    }

    /// Writes the shares, and returns the partition in which the group ends.
    fn write(self, writer: &mut RunWriter) -> Result<u32> {
        let mut shares = self.shares.finish()?;
        while let Some((numbered, share)) = shares.next()? {
            let (partition, key) = numbered.split_first_chunk().expect("`add` numbered it");
            writer.push(u32::from_be_bytes(*partition), key, share)?;
        }
        Ok(self.first + self.bounds.len() as u32)
    }
}
