//! The tasks by which a partition that turns out large is divided into pieces. Both run on the
//! workers that hold its segments.

use crate::merge::{Source, merge};
use crate::partitioner::write_partitioned;
use crate::sample::Sampler;
use crate::tasks::{catching_panics, half_of};
use crate::{
    Extent, Job, KeyRange, PartitionBounds, RecordTotals, Records, Result, Run, SkewSample,
    Workspace,
};
use sluice_protocol::MapOutputId;

/// Samples those records of some segments that lie among `keys`. Returns their size too.
pub fn sample(
    job: &dyn Job,
    segments: &[(MapOutputId, Extent)],
    keys: &KeyRange,
    workspace: &Workspace,
) -> Result<(u64, Vec<Vec<u8>>, SkewSample)> {
    catching_panics(|| {
        let mut merged = merge(job, segments.iter().map(Source::Fetched), &half_of(workspace))?;
        let (mut sampler, mut before, mut all_bytes) = (Sampler::within(keys), Vec::new(), 0);
        // The keys may begin inside a group.
        let first_group = keys.start.as_deref().filter(|_| job.skew_splitter().is_some());
        let first_group = first_group.map(|start| job.group(start));
        while let Some((key, value)) = merged.next()? {
            if keys.contains(job.group(key)) || first_group == Some(job.group(key)) {
                let shared = key.iter().zip(&before).take_while(|(a, b)| a == b).count();
                let bytes = (1 + key.len() - shared + value.len()) as u64;
                sampler.observe_record(job, key, value, bytes)?;
                key.clone_into(&mut before);
                all_bytes += bytes;
            }
        }
        let (sample, skew_sample) = sampler.finish();
        Ok((all_bytes, sample, skew_sample))
    })
}

/// Merges some segments, and cuts their records that lie among `keys` into pieces. Returns a run
/// with a segment for each piece that has records, numbered from `first_piece`, and the totals of
/// all that was read.
pub fn divide(
    job: &dyn Job,
    segments: &[(MapOutputId, Extent)],
    (keys, cuts): (&KeyRange, &[Vec<u8>]),
    first_piece: u32,
    workspace: &Workspace,
) -> Result<(Run, RecordTotals)> {
    catching_panics(|| {
        let workspace = &half_of(workspace);
        let bounds = keys.start.iter().chain(cuts).chain(&keys.end).cloned().collect();
        let mut merged = merge(job, segments.iter().map(Source::Fetched), workspace)?;
        let run =
            write_partitioned(job, &mut merged, &PartitionBounds(bounds), workspace, None, None)?;
        let first = u32::from(keys.start.is_some());
        Ok((run.renumbered(first..first + cuts.len() as u32 + 1, first_piece), merged.finish()?))
    })
}
