//! Has the workers write an output's parts into the files of one format.
//!
//! Unless the parts are the user's files as they are, their holders first render them, so that each one's
//! length and place are known. No step is repeated that a killed client has [logged](super::takeover), if
//! what it wrote is still found on the storage.
//!
//! A round that fails can be repeated, with or without further parts. Each part keeps the place that it was given.

use crate::error::{Error, Result};
use crate::output::export::{Output, Watcher};
use crate::output::overlapping::{Steps, Writes, as_written};
use crate::output::read_back::{LastCheck, Piece, Vouched};
use crate::output::s3::object_size::{self, SizeForecast};
use crate::output::takeover::{DeliveryLog, Entry, key_of};
use crate::{Client, Notice, StagingFolder, blocking, is_s3};
use rayon::prelude::*;
use sluice_mapreduce::{Layout, OutputFormat, Placement, Shards};
use sluice_protocol::{
    DataFile, ExportStep, ExportTask, Exported, ReadBack, Rendering, Target, Written,
};
use sluice_storage::UploadPlan;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The files of one format.
pub(crate) struct Files {
    pub format: Arc<dyn OutputFormat>,
    /// All that has been written, in order, each with its piece of the index.
    pub written: Vec<(Placement, Vec<u8>)>,
    shard_bytes: Option<u64>,
    /// What each part so far is like in this format.
    renderings: Vec<Rendering>,
    /// The target of each file that has been begun.
    targets: BTreeMap<String, Target>,
    /// On S3, how each file is cut into chunks.
    plans: BTreeMap<String, UploadPlan>,
    /// What the first part says to all others.
    header: Option<Vec<u8>>,
    /// The places that follow the written ones, with the steps that fill them.
    planned: VecDeque<(Placement, ExportStep)>,
    /// On S3, the steps that make the chunks which lie across written parts, each with its file's name.
    gatherings: Vec<(String, (u32, ExportStep))>,
    /// The written parts that the workers are to read once more.
    vouched: Vec<Vouched>,
    pub writes: Writes,
}

/// What the steps of one round have in common.
struct Round<'a> {
    client: &'a mut Client,
    output: Output,
    header: Vec<u8>,
    staging: &'a mut StagingFolder,
    log: &'a Arc<DeliveryLog>,
}

impl Files {
    pub fn new(format: Arc<dyn OutputFormat>, shard_bytes: Option<u64>) -> Files {
        let shard_bytes = shard_bytes.filter(|_| format.can_be_sharded());
        Files {
            writes: Writes::new(format.name()),
            format,
            written: Vec::new(),
            shard_bytes,
            renderings: Vec::new(),
            targets: BTreeMap::new(),
            plans: BTreeMap::new(),
            header: None,
            planned: VecDeque::new(),
            gatherings: Vec::new(),
            vouched: Vec::new(),
        }
    }

    /// Returns all that has been written, and begins anew.
    pub fn take(&mut self) -> Files {
        std::mem::replace(self, Files::new(self.format.clone(), self.shard_bytes))
    }

    /// Writes the parts that have not been written. If about `more_parts` will follow them, it may only begin to.
    pub async fn write(
        &mut self,
        client: &mut Client,
        output: &Output,
        (staging, log): (&mut StagingFolder, &Arc<DeliveryLog>),
        more_parts: u32,
    ) -> Result<()> {
        let output = output.in_format(self.format.clone());
        if self.header.is_none() && self.format.needs_header() {
            self.header = Some(client.context(&output, ExportStep::ReadHeader).await?);
        }
        let header = self.header.clone().unwrap_or_default();
        let mut shards = None;
        if let Some(max_bytes) = self.shard_bytes {
            let prologue = client.context(&output, ExportStep::ReadPrologue).await?;
            shards = Some(Shards::new(&*self.format, max_bytes, prologue, &header)?);
        }
        let round = &mut Round { client, output, header, staging, log };
        self.renderings.extend(round.render(self.renderings.len(), shards.is_some()).await?);
        let places = self.place(shards.as_ref(), more_parts);
        let steps = self.begin_files(round, &places)?;
        self.planned.extend(places.into_iter().zip(steps));

        // What an earlier client has logged must be checked first.
        if more_parts > 0 && log.results.is_empty() {
            self.begin(round, self.due());
            return Ok(());
        }

        self.run_due(round).await?;
        self.writes.settle().await;
        self.run_due(round).await?;
        let targets = self.planned.iter().filter_map(|(place, step)| match (place.part, step) {
            (None, ExportStep::Write { target, .. }) => Some(target.clone()),
            _ => None,
        });
        let shards = shards.unwrap_or_default();
        let prologue = Rendering::of(&shards.prologue);
        let prologues = write_prologues(shards, targets.collect()).await?;
        self.take_results(round.staging, prologues.into_iter().map(|written| (prologue, written)))?;
        if !self.planned.is_empty() {
            return Err(Error::InvalidReply("a part was not written".into()));
        }

        if more_parts == 0 {
            self.run_due(round).await?;
            self.take_results(round.staging, std::iter::empty())?;
            let pieces = std::mem::take(&mut self.vouched);
            round.staging.check_at_last(LastCheck { output: round.output.clone(), pieces });
        }
        Ok(())
    }

    /// Takes in what the rounds have written since, and fails if one of them has.
    pub fn collect(&mut self, staging: &mut StagingFolder) -> Result<()> {
        let outcome = self.writes.collect();
        self.take_results(staging, std::iter::empty()).and(outcome)
    }

    /// Begins to make the chunks that would otherwise wait for the next round.
    pub fn gather(
        &mut self,
        client: &mut Client,
        output: &Output,
        (staging, log): (&mut StagingFolder, &Arc<DeliveryLog>),
    ) {
        let steps = self.writes.due(self.gatherings.iter().map(|(_, step)| step.clone()).collect());
        if !steps.is_empty() && self.writes.has_room() && log.results.is_empty() {
            let output = output.in_format(self.format.clone());
            self.begin(&Round { client, output, header: Vec::new(), staging, log }, steps);
        }
    }

    /// The steps for parts, and the gatherings, that are neither done nor under way.
    fn due(&self) -> Steps {
        let of_part =
            |(place, step): &(Placement, ExportStep)| Some((place.part? as u32, step.clone()));
        let gatherings = self.gatherings.iter().map(|(_, step)| step.clone());
        self.writes.due(self.planned.iter().filter_map(of_part).chain(gatherings).collect())
    }

    fn begin(&mut self, round: &Round<'_>, steps: Steps) {
        let setup = (round.output.clone(), round.header.clone());
        self.writes.begin(round.client.another(), setup, steps, round.log);
    }

    async fn run_due(&mut self, round: &mut Round<'_>) -> Result<()> {
        let steps = self.due();
        let results = round.write(steps.clone()).await?;
        self.writes.add_results(&steps, results);
        Ok(())
    }

    /// Takes the results of the gatherings, and those of the places up to the first that has none.
    fn take_results(
        &mut self,
        staging: &mut StagingFolder,
        mut prologues: impl Iterator<Item = (Rendering, Written)>,
    ) -> Result<()> {
        self.gatherings.retain(|(name, (part, step))| {
            let gathered = self.writes.take_result(*part, step);
            gathered.map(|gathered| staging.record(name, &[], gathered.chunks)).is_none()
        });
        while let Some((place, step)) = self.planned.front() {
            let result = match place.part {
                Some(part) => {
                    let written = self.writes.take_result(part as u32, step);
                    written.map(|written| (self.renderings[part], written))
                }
                None => prologues.next(),
            };
            let Some((expected, written)) = result else { break };
            if written.bytes != place.bytes {
                let changed = format!("a part of {} changed its length", place.name);
                return Err(Error::InvalidReply(changed));
            }
            let (place, _) = self.planned.pop_front().expect("it was at the front");
            self.note_written(staging, place, expected, written);
        }
        Ok(())
    }

    /// Takes the result of the next place, and notes the steps that must follow it.
    fn note_written(
        &mut self,
        staging: &mut StagingFolder,
        place: Placement,
        expected: Rendering,
        written: Written,
    ) {
        let piece = Piece { expected, read_back: written.read_back };
        let part = place.part.map(|part| part as u32);
        match &self.targets[&place.name] {
            Target::Upload(upload, _) => {
                let plan = self.plans.get_mut(&place.name);
                let role = plan.and_then(|plan| plan.gather(&written, place.ends_file));
                if let Some((part, role)) = part.zip(role) {
                    let target = Target::Upload(upload.clone(), role);
                    let step =
                        ExportStep::Write { target, offset: 0, ends_file: false, expected: None };
                    self.gatherings.push((place.name.clone(), (part, step)));
                }
            }
            Target::File(file) => {
                if let Some((part, ReadBack { crc, .. })) = part.zip(piece.read_back) {
                    let file = file.clone();
                    self.vouched.push(Vouched { part, file, offset: place.offset, expected, crc });
                }
            }
        }
        let trailer = Piece::from(Rendering::of(self.format.layout().trailer()));
        let pieces: &[_] = if place.ends_file { &[piece, trailer] } else { &[piece] };
        staging.record(&place.name, pieces, written.chunks);
        self.written.push((place, written.index));
    }

    /// The places that have yet to be planned. If `more_parts` will follow, the last stands for all of those.
    fn place(&self, shards: Option<&Shards>, more_parts: u32) -> Vec<Placement> {
        let mut lengths = Vec::from_iter(self.renderings.iter().map(|rendering| rendering.bytes));
        let mean_bytes =
            lengths.iter().copied().fold(0, u64::saturating_add) / lengths.len() as u64;
        lengths.extend((more_parts > 0).then(|| mean_bytes.saturating_mul(more_parts.into())));
        self.format
            .layout()
            .place(&lengths, shards)
            .split_off(self.written.len() + self.planned.len())
    }

    /// Begins the files that are new, and returns the step that fills each place whose content is known.
    fn begin_files(&mut self, round: &mut Round, places: &[Placement]) -> Result<Vec<ExportStep>> {
        let ends = places.iter().filter(|place| place.ends_file);
        let mut lengths = BTreeMap::from_iter(ends.map(|end| (end.name.clone(), end.end())));
        let (known, to_come) = places
            .split_at(places.partition_point(|place| place.part < Some(self.renderings.len())));
        // The parts that are yet to come may have files of their own.
        if let ([.., last], [next]) = (known, to_come)
            && last.ends_file
        {
            lengths.remove(&next.name);
        }
        if round.is_to_s3() {
            lengths.iter().try_for_each(|(name, bytes)| object_size::check(name, *bytes))?;
        }
        lengths.retain(|name, _| !self.targets.contains_key(name));
        for (name, target) in round.staging.create(lengths.keys().cloned().collect(), round.log)? {
            if let Target::Upload(upload, _) = &target {
                let plan =
                    match round.log.uploads.get(&name).filter(|(earlier, _)| earlier == upload) {
                        Some((_, chunk_bytes)) => UploadPlan::with_chunks_of(*chunk_bytes),
                        None => UploadPlan::new(lengths[&name], !round.output.is_committed),
                    };
                round.log.note(&Entry::Began(name.clone(), upload.clone(), plan.chunk_bytes()));
                self.plans.insert(name.clone(), plan);
            }
            self.targets.insert(name, target);
        }
        // A plan must not keep the cuts of a round that has failed half-way.
        let mut plans = self.plans.clone();
        let step = |&Placement { part, ref name, offset, bytes, ends_file, .. }: &Placement| {
            let target = match (&self.targets[name], plans.get_mut(name)) {
                (Target::Upload(upload, _), Some(plan)) => {
                    Target::Upload(upload.clone(), plan.cut(bytes, ends_file)?)
                }
                (file, _) => file.clone(),
            };
            let expected =
                part.filter(|_| !self.format.is_verbatim()).map(|part| self.renderings[part]);
            Ok(ExportStep::Write { target, offset, ends_file, expected })
        };
        let steps = known.iter().map(step).collect::<Result<_>>()?;
        self.plans = plans;
        Ok(steps)
    }
}

impl Round<'_> {
    fn is_to_s3(&self) -> bool {
        self.output.destination.as_ref().is_some_and(is_s3)
    }

    /// Learns what the parts from the `first` on are like. It gives up as soon as they are seen not to
    /// fit one object.
    async fn render(&mut self, first: usize, is_sharded: bool) -> Result<Vec<Rendering>> {
        let parts = &self.output.dataset.files;
        if self.output.format.is_verbatim() {
            return parts[first..].iter().map(verbatim).collect();
        }
        let forecast = match self.output.format.layout() {
            Layout::Joined { name, .. } if self.is_to_s3() && !is_sharded => {
                Some(SizeForecast::new(name, parts.iter().map(|part| part.bytes).collect()))
            }
            _ => None,
        };
        let watch = |task: &ExportTask, result: &Exported| match (&forecast, result) {
            (Some(forecast), Exported::Rendered(rendering)) => {
                forecast.add(task.part, rendering.bytes)
            }
            _ => Ok(()),
        };
        let steps =
            Vec::from_iter((first..parts.len()).map(|part| (part as u32, ExportStep::Render)));
        let rendering = |result| match result {
            Exported::Rendered(rendering) => Ok(rendering),
            _ => Err(Error::InvalidReply("expected a part to have been rendered".into())),
        };
        self.run(self.recall(&steps), steps, &watch).await?.into_iter().map(rendering).collect()
    }

    /// Runs steps that write, except for those whose bytes are found where an earlier try has put them.
    async fn write(&mut self, steps: Steps) -> Result<Vec<Written>> {
        let mut results = self.recall(&steps);
        let (mut unchecked, mut checks) = (Vec::new(), Vec::new());
        for (result, (part, step)) in results.iter_mut().zip(&steps) {
            let (
                Some(Exported::Written(written)),
                ExportStep::Write { target, offset, expected, .. },
            ) = (result.take(), step.clone())
            else {
                continue;
            };
            match target {
                Target::Upload(upload, _) if self.staging.has_chunks(&upload, &written.chunks) => {
                    *result = Some(Exported::Written(written));
                }
                Target::Upload(..) => {}
                Target::File(file) => {
                    let as_it_is = || verbatim(&self.output.dataset.files[*part as usize]);
                    let expected = expected.map_or_else(as_it_is, Ok)?;
                    checks.push((*part, ExportStep::Check { file, offset, expected }));
                    unchecked.push((result, written));
                }
            }
        }
        let findings = self.client.export(&self.output, Vec::new(), checks).await?;
        for ((result, written), found) in unchecked.into_iter().zip(findings) {
            if let Exported::Checked(read_back @ Some(_)) = found {
                *result = Some(Exported::Written(Written { read_back, ..written }));
            }
        }
        let all = steps.iter().filter(|(_, step)| !step.only_gathers()).count();
        let kept = results[..all].iter().flatten().count();
        if kept > 0 {
            let notice =
                format!("{kept} of {all} parts are taken over from an interrupted delivery");
            (self.client.observer)(Notice::Detour(notice));
        }
        self.run(results, steps, &|_, _| Ok(())).await?.into_iter().map(as_written).collect()
    }

    /// What an earlier try has logged for each step.
    fn recall(&self, steps: &Steps) -> Vec<Option<Exported>> {
        let format = self.output.format.name();
        let keys = steps.iter().map(|(part, step)| key_of(&format, *part, step));
        keys.map(|key| self.log.results.get(&key).cloned()).collect()
    }

    /// Runs and logs the steps whose results are not `known`, and returns the results of all.
    async fn run(
        &mut self,
        known: Vec<Option<Exported>>,
        steps: Steps,
        watch: Watcher<'_>,
    ) -> Result<Vec<Exported>> {
        let (format, log) = (self.output.format.name(), self.log);
        let note = |task: &ExportTask, result: &Exported| {
            log.note(&Entry::Did(key_of(&format, task.part, &task.step), result.clone()));
            watch(task, result)
        };
        let due = steps.into_iter().zip(&known).filter(|(_, result)| result.is_none());
        let due = due.map(|(step, _)| step).collect();
        let fresh = self.client.export_watched(&self.output, self.header.clone(), due, &note);
        let mut fresh = fresh.await?.into_iter();
        Ok(known.into_iter().filter_map(|result| result.or_else(|| fresh.next())).collect())
    }
}

/// Begins each of these files with the prologue, from this machine.
async fn write_prologues(shards: Shards, targets: Vec<Target>) -> Result<Vec<Written>> {
    let write = move |target| {
        let written = sluice_storage::write_start(&shards.prologue[..], &target)?;
        Ok(Written { index: shards.prologue_index.clone(), ..written })
    };
    blocking(move || targets.into_par_iter().map(write).collect()).await
}

/// What the user gets of a part that is delivered as it is.
pub(crate) fn verbatim(part: &DataFile) -> Result<Rendering> {
    let hash =
        part.hash.ok_or_else(|| Error::InvalidReply(format!("{} has no hash", part.name)))?;
    Ok(Rendering { bytes: part.bytes, hash })
}
