//! Keeps a map output from reporting sampled reads that cannot be in their file's sample.
//!
//! A small file's splits each draw a whole sample, since none knows how many reads the others have. But the lowest
//! reads of some splits bound those of the file. That holds even if their map outputs are given up.

use sluice_protocol::{ContentId, FileReads, FlushedSplit, MapOutput};
use std::collections::BTreeMap;
use std::ops::Range;

/// What one job's map outputs have shown of each file.
#[derive(Default)]
pub(super) struct ReportedReads(BTreeMap<(u32, ContentId), Reported>);

#[derive(Default)]
struct Reported {
    ranges: Vec<Range<u64>>,
    reads: FileReads,
}

impl ReportedReads {
    /// Takes in a new map output, and drops from it what the earlier ones have ruled out.
    pub fn narrow(&mut self, output: &mut MapOutput) {
        let mut by_file = BTreeMap::<u32, Vec<&FlushedSplit>>::new();
        for flushed in &output.splits {
            by_file.entry(flushed.split.file).or_default().push(flushed);
        }
        for (file, splits) in by_file {
            let Some(reads) = output.reads.get_mut(&file) else { continue };
            // A kept run may have more reads than this job counts, or have been drawn by an earlier release.
            let content = splits[0].content;
            if splits.iter().any(|flushed| {
                flushed.is_reused || flushed.is_foreign || flushed.content != content
            }) {
                continue;
            }
            let so_far = self.0.entry((file, content)).or_default();
            let ranges = splits.iter().map(|flushed| flushed.split.range.clone());
            let is_repeated = |own: Range<u64>| {
                so_far.ranges.iter().any(|other| own.start < other.end && other.start < own.end)
            };
            if !ranges.clone().any(is_repeated) {
                so_far.ranges.extend(ranges);
                so_far.reads.absorb(reads);
                reads.narrow_to(&so_far.reads);
            }
        }
    }
}
