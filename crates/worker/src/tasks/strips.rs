//! The worker's half of a reduce that is [shared among threads](sluice_mapreduce::SharesReduces).

use super::Runner;
use super::pieces::divide;
use crate::executor::{Call, PartPaths, Services};
use sluice_mapreduce::{DetachedRun, FlushInput, Landmark, PartStrip, Result, Run, StageInput};
use sluice_protocol::{BaseInput, Failure, Part, RecordTotals};
use std::collections::BTreeSet;
use std::sync::Arc;

/// With so many landmarks for each strip, the strips are even and read few blocks in vain.
const LANDMARKS_PER_STRIP: u64 = 1024;

impl Runner<'_> {
    /// Cuts a partition's input into strips, if several threads can and should reduce it. A part of a base
    /// can only be read whole.
    pub(super) fn strips(
        &mut self,
        input: &StageInput,
        base: &BaseInput,
    ) -> Result<Option<Vec<StageInput>>> {
        let (threads, bytes) = (self.worker.budget.threads, input.bytes());
        let count = self
            .worker
            .with_job(self.job, |job| job.strips(threads, bytes, input.segments.len()))?;
        if count == 1 || *base != BaseInput::default() {
            return Ok(None);
        }
        let step_bytes = bytes.div_ceil(count as u64 * LANDMARKS_PER_STRIP);
        let groups = divide(input.segments.clone(), |(_, extent)| extent.bytes, threads);
        let calls = groups.into_iter().map(|segments| Call::Landmarks { segments, step_bytes });
        let found: Vec<Vec<Vec<Landmark>>> =
            self.share(calls, |runner, call| runner.call(call, Services::default()))?;
        let strips = input.strips(&Vec::from_iter(found.into_iter().flatten()), count);
        if strips.len() == 1 {
            return Ok(None);
        }
        tracing::debug!(bytes, strips = strips.len(), "a partition is cut into strips");
        Ok(Some(strips))
    }

    /// Returns the broadcast of a stage before the last, and the totals of what it was made from.
    pub(super) fn broadcast_of_strips(
        &mut self,
        stage: u32,
        strips: Vec<StageInput>,
    ) -> Result<(Run, RecordTotals)> {
        let calls = strips.into_iter().map(|input| Call::StageReduce {
            stage,
            input,
            base: Default::default(),
        });
        let (runs, read): (Vec<Run>, Vec<RecordTotals>) =
            self.share(calls, |runner, call| runner.merge(call))?.into_iter().unzip();
        let joined = self.write(Call::MergePartitions(FlushInput::of(&runs)))?;
        let totals =
            |run: &Run| run.segments().iter().map(|segment| segment.totals).sum::<RecordTotals>();
        if totals(&joined) != runs.iter().map(totals).sum() {
            return Err(Failure::Disk(
                "the strips of a broadcast did not read back as written".into(),
            ));
        }
        Ok((joined, read.into_iter().sum()))
    }

    pub(super) fn part_of_strips(
        &mut self,
        strips: Vec<StageInput>,
        is_staged: bool,
        labels: &Arc<BTreeSet<String>>,
        part: PartPaths,
    ) -> Result<Part> {
        let calls = strips.into_iter().map(|input| Call::ReduceStrip {
            is_staged,
            input,
            labels: labels.clone(),
        });
        let made = self.share(calls, |runner, call| {
            runner.worker.store.check_room(0)?;
            let PartStrip::<DetachedRun> { file, checksum, read } =
                runner.call(call, Services::default())?;
            Ok(PartStrip { file: runner.keep(file)?, checksum, read })
        })?;
        let strips = made.iter().map(|strip| (strip.file.path().into(), strip.checksum)).collect();
        let services = Services { store: Some(&self.worker.store), ..Services::default() };
        let part = self.call(Call::JoinStrips { strips, part }, services)?;
        Ok(Part { totals: made.iter().map(|strip| strip.read).sum(), ..part })
    }
}
