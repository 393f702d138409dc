//! The worker's half of the tasks of a [cohort store](sluice_protocol::CohortSpec).

use super::pieces::divide;
use super::{Runner, segments_of};
use crate::disk::RunRecords;
use crate::executor::{Call, InputFile, PartPaths};
use crate::state::{Flush, Product};
use sluice_mapreduce::cohort::{FileFacts, FileRecords};
use sluice_mapreduce::kept::ReusedRun;
use sluice_mapreduce::{FlushInput, Result, Run, StageInput};
use sluice_protocol::{
    CohortStep, CohortTask, MapOutput, Part, PartitionBounds, Review, SummaryOrder, ToLeader,
};
use sluice_store::Store;
use std::collections::BTreeMap;

/// What a flush has of one file.
#[derive(Default)]
struct FileRuns {
    facts: FileFacts,
    mapped: Vec<Run>,
    reused: Vec<ReusedRun>,
}

impl Runner<'_> {
    /// Flushes runs without combining those of different files.
    pub(super) fn flush_by_file(
        &mut self,
        flush: Flush<Store>,
        ranges: &PartitionBounds,
    ) -> Result<Product<Store>> {
        let learned = flush.runs.iter().map(|run| run.accumulators.clone());
        let (learned, (output, runs)) = (Vec::from_iter(learned), flush.into_parts());
        let mut files = BTreeMap::<_, FileRuns>::new();
        for ((flushed, run), accumulators) in output.splits.iter().zip(runs).zip(learned) {
            let file = files.entry(flushed.split.file).or_default();
            file.facts.absorb(FileFacts { name: run.file_name, notes: run.notes, accumulators });
            match run.records {
                RunRecords::Mapped(runs) => file.mapped.extend(runs),
                RunRecords::Reused(runs) => file.reused.extend(runs),
            }
        }
        let (mut inputs, mut in_use) = (Vec::new(), Vec::new());
        for (file, FileRuns { facts, mut mapped, reused }) in files {
            mapped.extend(self.rewrite(output.id, &reused)?);
            let runs = self.partitioned(mapped, ranges)?;
            inputs.push(FileRecords {
                file,
                partitions: FlushInput::of(&runs),
                facts: Some(facts),
            });
            in_use.extend(runs);
        }
        let threads = self.worker.budget.threads;
        let pieces =
            FileRecords::by_ranges(inputs, |ranges| divide(ranges, |(_, bytes)| *bytes, threads));
        let calls = pieces.into_iter().map(Call::FlushByFile);
        let runs = self.share(calls, |runner, call| runner.write(call))?;
        // The reads go into the ledger, and are compared by the review.
        let reads = BTreeMap::new();
        Ok(Product::MapOutput(MapOutput { segments: segments_of(&runs), reads, ..output }, runs))
    }

    /// Makes one blob of one range.
    pub(super) fn reduce_range(
        &mut self,
        CohortTask { step, batches }: CohortTask,
        input: StageInput,
        part: PartPaths,
    ) -> Result<Part> {
        let earlier = match &step {
            CohortStep::Summarize(SummaryOrder { earlier, .. }) => earlier.as_slice(),
            CohortStep::Recall(order) => std::slice::from_ref(&order.summary),
            CohortStep::Review(order) => &order.baseline_blobs(),
            CohortStep::Append(..)
            | CohortStep::Merge(..)
            | CohortStep::Carve(_)
            | CohortStep::Index(_) => &[],
        };
        let (blob, blobs) = (part.blob, [earlier, &batches].concat());
        let threads = self.worker.budget.threads;
        let step = Box::new(step);
        let call = |blobs: InputFile| Call::ReduceRange { step, input, blobs, part, threads };
        let (part, review): (Part, Option<Review>) =
            self.call_with_blobs(&blobs, Some(&self.worker.store), call)?;
        if let Some(review) = review {
            self.worker.report(ToLeader::Reviewed(self.job, blob, review));
        }
        Ok(part)
    }
}
