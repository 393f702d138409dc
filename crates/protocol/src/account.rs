//! Where a job's time went, for people to look at. No scheduling decision depends on it.

use crate::{Partition, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A job's time, divided by what it was waiting for. It is part of the job's report, and so
/// outlives any leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// In the order of their steps. They add up to the report's `elapsed_s`.
    pub parts: Vec<TimePart>,
    /// The wave that closed furthest behind its share of the input, and what it waited for. That
    /// costs time later, in the steps after the maps, so these seconds are not among the parts.
    pub late_wave: Option<(Wave, TimePart)>,
    /// What the report's `bound_s` rests on, if there is one.
    pub bounds: Option<Bounds>,
}

impl crate::JobReport {
    /// Takes out the name of every input file.
    pub fn withhold_files(&mut self) {
        const SOME_FILE: &str = "an input file";
        if let Some(Account { parts, late_wave, bounds }) = &mut self.account {
            let parts = parts.iter_mut().chain(late_wave.iter_mut().map(|(_, part)| part));
            let bounds = bounds.iter_mut().map(|bounds| &mut bounds.unsplittable_file);
            let files = parts.map(|part| &mut part.file).chain(bounds).flatten();
            files.for_each(|file| *file = SOME_FILE.into());
        }
        let differing = self
            .differing_files
            .pop_first()
            .map(|_| (SOME_FILE.into(), format!("the copies of {SOME_FILE} differ")));
        self.differing_files = differing.into_iter().collect();
        self.unproved_copies.fill(SOME_FILE.into());
        self.unchecked_files.fill(SOME_FILE.into());
        let told = std::collections::BTreeSet::from_iter(self.bad_files.warnings());
        if !std::mem::take(&mut self.bad_files).is_empty() {
            self.bad_files.add(SOME_FILE, "its job's user is told why");
            self.warnings.retain(|warning| !told.contains(warning));
            self.warnings.extend(self.bad_files.warnings());
        }
    }
}

impl Account {
    /// The seconds of each cause, the most first.
    pub fn by_cause(&self) -> Vec<(Cause, f64)> {
        let mut sums = BTreeMap::new();
        self.parts.iter().for_each(|part| *sums.entry(part.cause).or_default() += part.seconds);
        let mut sums: Vec<(Cause, f64)> = sums.into_iter().collect();
        sums.sort_by(|a, b| b.1.total_cmp(&a.1));
        sums
    }
}

/// The time that one cause took in one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimePart {
    /// How far the job had come.
    pub step: Step,
    /// Why it was no further.
    pub cause: Cause,
    /// For how long.
    pub seconds: f64,
    /// The worker that it waited for most.
    pub worker: Option<String>,
    /// The file, likewise.
    pub file: Option<String>,
    /// The partition, likewise, and its share of all that was shuffled.
    pub partition: Option<(Partition, f64)>,
    /// What it lacked in a [stall](Cause::Stall), if that is known.
    #[serde(default, with = "crate::encoding::since::OptionalField::<9>")]
    pub lack: Option<Lack>,
}

/// What a job that cannot go on is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// Room for a copy.
    Room,
    /// A worker that can run it, or a further machine or rack for its copies.
    Worker,
    /// A holder of some input, or of a range of its cohort store.
    Holder,
    /// Copies of its attachments.
    Attachments,
    /// A way between workers that it needs.
    Network,
    /// Data from S3.
    Storage,
    /// A task or a transfer that does not fail.
    Success,
    /// The holders' word on whether their adopted files have changed.
    FileChecks,
}

/// How far a job has come. After the maps, this is the step of the wave that is furthest behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// It does not run yet.
    #[default]
    Start,
    /// Some input is not mapped.
    Map,
    /// The last runs are being flushed.
    Flush,
    /// The stages before the last are at work.
    EarlyStages,
    /// Their result is on its way to the mappers.
    Broadcast,
    /// The last stage's maps are running.
    StageMap,
    /// Segments are on their way to the last stage's reducers.
    Shuffle,
    /// Parts are being made.
    Reduce,
    /// They are being copied to other machines.
    Copy,
}

/// What a job waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The most jobs that may run at once were running.
    Queue,
    /// An earlier leader ran the job, or a new one waited to hear from the workers.
    LeaderChange,
    /// The workers were reading and mapping.
    Mapping,
    /// Workers that were expected had not started, or had started too late to catch up.
    LateWorkers,
    /// Workers lacked the job's attachments, such as the reference.
    Attachments,
    /// Workers waited for input that others held.
    RemoteReads,
    /// Other jobs had the threads or the slots.
    OtherJobs,
    /// Workers were idle while one thread mapped a file that cannot be split.
    UnsplittableFile,
    /// They were idle while an unsorted file was mapped.
    UnsortedFile,
    /// They were idle because others held the input that remained.
    Holder,
    /// They were idle while the last splits were mapped.
    Straggler,
    /// A worker had a slow port or a slow disk.
    SickWorker,
    /// A worker had left, or work had to be done again.
    LostWork,
    /// It could not go on, for some [lack](TimePart::lack). If only a worker is named, it waited for that one to
    /// compare its copies.
    Stall,
    /// The slots were full of the job's transfers.
    Switch,
    /// A partition was far larger than the others.
    LargePartition,
    /// The steps after the maps took their course, with slots to spare.
    Finishing,
}

impl Cause {
    /// Whether the same job, run again on a healthy cluster of its own, would be spared it.
    pub fn is_incidental(self) -> bool {
        use Cause::*;
        matches!(self, Queue | LeaderChange | OtherJobs | SickWorker | LostWork | Stall)
    }
}

/// What no schedule could avoid, by the speeds and starts that the engine measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// The time that mapping alone needs.
    pub mapping_s: f64,
    /// The largest file that cannot be split, if such files decide that time.
    pub unsplittable_file: Option<String>,
    /// The time that the transfers alone need, if no slot is ever idle.
    pub crossing_s: f64,
    /// How much lower the bound would be with twice the slots.
    pub twice_the_slots_saves_s: f64,
    /// How much lower it would be with two of every worker.
    pub twice_the_workers_saves_s: f64,
}
