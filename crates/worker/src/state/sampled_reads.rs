//! Keeps the sampled reads of a job's map outputs until the leader asks for them.
//!
//! A small file's splits each draw a whole sample, since none knows how many reads the others have. But the lowest
//! reads of some splits bound those of the file, even if their map outputs are given up. So the later the leader asks,
//! the fewer reads it is told, and the file's sample comes out the same.

use sluice_protocol::{ContentId, FileReads, FlushedSplit, MapOutput, MapOutputId};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(super) struct SampledReads {
    /// What all map outputs together have shown of each file.
    files: BTreeMap<(u32, ContentId), SoFar>,
    outputs: BTreeMap<MapOutputId, Vec<Portion>>,
}

#[derive(Default)]
struct SoFar {
    ranges: Vec<Range<u64>>,
    reads: FileReads,
}

/// What one map output has of one file.
struct Portion {
    file: u32,
    reads: FileReads,
    /// The content of the [`SoFar`] that includes it, if one does.
    counted_in: Option<ContentId>,
}

impl SampledReads {
    /// Takes the sampled reads out of a new map output, and leaves it their sums.
    pub fn take_from(&mut self, output: &mut MapOutput) {
        let mut by_file = BTreeMap::<u32, Vec<&FlushedSplit>>::new();
        for flushed in &output.splits {
            by_file.entry(flushed.split.file).or_default().push(flushed);
        }
        let mut portions = Vec::new();
        for (file, splits) in by_file {
            let Some(sums) = output.reads.get_mut(&file) else { continue };
            let mut reads = sums.clone();
            sums.keep_only_sums();
            let counted_in = self.count(file, &splits, &mut reads);
            portions.push(Portion { file, reads, counted_in });
        }
        if portions.iter().any(|portion| !portion.reads.sample.is_empty()) {
            self.outputs.insert(output.id, portions);
        }
    }

    /// Adds the reads of these splits to their file's, if they are new, and drops from them what that rules out.
    fn count(
        &mut self,
        file: u32,
        splits: &[&FlushedSplit],
        reads: &mut FileReads,
    ) -> Option<ContentId> {
        // A kept run may have more reads than this job counts, or have been drawn by an earlier release.
        let content = splits[0].content;
        let is_unlike = |flushed: &&FlushedSplit| {
            flushed.is_reused || flushed.is_foreign || flushed.content != content
        };
        if splits.iter().any(is_unlike) {
            return None;
        }
        let so_far = self.files.entry((file, content)).or_default();
        let ranges = splits.iter().map(|flushed| flushed.split.range.clone());
        let is_repeated = |own: Range<u64>| {
            so_far.ranges.iter().any(|other| own.start < other.end && other.start < own.end)
        };
        if ranges.clone().any(is_repeated) {
            return None;
        }
        so_far.ranges.extend(ranges);
        so_far.reads.absorb(reads);
        reads.narrow_to(&so_far.reads);
        Some(content)
    }

    /// A map output's reads, without those that the others have ruled out.
    pub fn of(&self, output: MapOutputId) -> BTreeMap<u32, FileReads> {
        let narrowed = |Portion { file, reads, counted_in }: &Portion| {
            let mut reads = reads.clone();
            if let Some(content) = counted_in {
                reads.narrow_to(&self.files[&(*file, *content)].reads);
            }
            (*file, reads)
        };
        self.outputs.get(&output).into_iter().flatten().map(narrowed).collect()
    }
}
