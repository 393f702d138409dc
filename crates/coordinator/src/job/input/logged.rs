//! Map outputs as the job's [checkpoint](sluice_catalog::checkpoint) has them.

use super::MapStage;
use super::coverage::Claim;
use super::outputs::Lineage;
use crate::job::context::Context;
use sluice_catalog::checkpoint::LoggedOutput;
use sluice_protocol::{AttemptId, FileReads, FlushedSplit, MapOutput, MapOutputId, Segment, Split};
use sluice_slots::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl MapStage {
    fn lineage(&self, id: MapOutputId) -> &Lineage {
        self.outputs.get(&id).unwrap_or_else(|| &self.lost[&id])
    }

    /// A name for a map output that always stands for the same records. What is left of one that is
    /// partly replaced has a name of its own, lest it be taken for the whole.
    pub fn lasting_name(&self, id: MapOutputId) -> MapOutputId {
        let Some(rest) = self.lost.get(&id).filter(|lost| lost.is_remainder) else { return id };
        let starts = rest.splits.iter().flat_map(|split| [split.file.into(), split.range.start]);
        MapOutputId(xxh3_64_with_seed(&Vec::from_iter(starts.flat_map(u64::to_le_bytes)), id.0))
    }

    /// Whether the log should have a map output's sampled reads, since no later leader could get them otherwise.
    pub fn must_log_reads(&self, id: MapOutputId, is_held: bool) -> bool {
        !is_held && self.outputs.get(&id).is_some_and(|output| !output.reads.are_abridged)
    }

    /// A map output as its maker would describe it, but perhaps without its sampled reads.
    pub fn describe(
        &self,
        id: MapOutputId,
        maker: String,
        segments: &[Segment],
        is_held: bool,
    ) -> LoggedOutput {
        let &Lineage {
            ref splits,
            ref accumulators,
            ref labellings,
            ref are_foreign,
            ref read_unproved,
            ref reads,
            is_remainder,
        } = self.lineage(id);
        let describe = |(at, split): (usize, &Split)| {
            let (boundaries, cuts) = match (self.input.lost(split), self.input.claim_on(split)) {
                (Some(lost), _) => (lost.boundaries, lost.cuts),
                (_, Some(Claim::Mapped(boundaries, cuts))) => (boundaries, cuts),
                _ => panic!("{split:?} is in map output {id}, and is not mapped"),
            };
            let unproved = read_unproved.get(&(split.file, split.range.start)).copied();
            FlushedSplit {
                // No leader gives out these.
                attempt: AttemptId(u64::MAX - at as u64),
                split: split.clone(),
                content: unproved.unwrap_or(self.locality.identity(split.file).id()),
                boundaries,
                cuts,
                watermark: self.order.watermark(split),
                // Its replacements will tell these.
                labelling: if is_remainder { Default::default() } else { labellings[at].1.clone() },
                is_foreign: !is_remainder && are_foreign[at],
                is_reused: self.kept.is_reused(split),
                has_records: self.has_records(split.file),
                kept: Vec::new(),
            }
        };
        let mut files = reads.unpack();
        let is_sampled = files.values().any(|file| !file.sample.is_empty());
        let is_abridged = is_sampled && !self.must_log_reads(id, is_held);
        if is_abridged {
            files.values_mut().for_each(FileReads::keep_only_sums);
        }
        let output = MapOutput {
            id: self.lasting_name(id),
            splits: splits.iter().enumerate().map(describe).collect(),
            segments: segments.to_vec(),
            accumulators: accumulators.clone(),
            reads: files,
        };
        LoggedOutput::new(maker, &output, is_remainder, is_abridged)
    }

    /// Takes one in as if its maker had reported it. The stages must then hear that it has left.
    pub fn inherit(&mut self, cx: &mut Context, maker: NodeId, logged: &LoggedOutput) {
        let Some(output) = logged.output() else { return };
        let id = output.id;
        self.flushed(cx, maker, output);
        self.same_reads.forget_holder(id);
        self.outputs.entry(id).and_modify(|output| output.reads.are_abridged = logged.is_abridged);
        if logged.is_remainder {
            self.recompute(id);
            self.lost.entry(id).and_modify(|lost| lost.is_remainder = true);
        }
    }
}
