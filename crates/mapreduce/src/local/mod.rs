//! A whole job on one machine, through the same tasks and checks as on a cluster.
//!
//! Map every split, choose partition bounds from all of the samples, flush, reduce. Each phase is
//! more tasks than threads, and only the choice of partition bounds is serial.

mod duplicates;
mod executor;
mod files;
mod for_store;
mod mapping;
mod same_reads;

pub use files::Arriving;
pub use for_store::MappedFiles;
pub use same_reads::compare_files;

use crate::tasks::catching_panics;
use crate::{
    Accumulators, BadFiles, Failure, Job, MapResult, PartitionBounds, PartitionContext,
    RecordTotals, Result, Run, Workspace, disk, flush, reduce,
};
use executor::Executor;
use mapping::OnBadFile;
use sluice_protocol::{FileReads, MapOutputId, Suspects, compare_reads};
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::path::{Path, PathBuf};

const MIN_PARTITION_BYTES: u64 = 64 << 10;
const PARTITIONS_PER_THREAD: usize = 6;
/// Fewer batches combine more, and leave the reducers fewer segments to merge.
const BATCHES_PER_THREAD: usize = 2;
/// Enough to make partitions equal within about a fifth. All threads wait while the sample is
/// sorted.
const SAMPLES_PER_PARTITION: usize = 32;
const TRIES: usize = 4;
/// Only so that a command ends which stalls its own machine in every try.
const PAUSED_TRIES: usize = 1000;

/// Ends the text of a [`Failure::Damaged`] if the try was paused, which may be all that was wrong
/// with it.
pub const AFTER_A_PAUSE: &str = ", in a try that was paused";

/// How to run a job on this machine.
#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The most tasks at once.
    pub threads: usize,
    /// The folder for runs and parts, and the memory of all threads together.
    pub workspace: Workspace,
    /// The largest split, if not the default.
    pub split_bytes: Option<u64>,
}

/// What a job made.
#[derive(Debug)]
pub struct LocalOutput {
    /// Its parts, in order, in the workspace's folder: ready for [`assemble`](crate::assemble).
    pub parts: Vec<PathBuf>,
    /// What its mappers learned.
    pub accumulators: Accumulators,
    /// The size of the flushed map output.
    pub run_bytes: u64,
    /// What came of its [cautions](Job::cautions), and what its tasks had to say.
    pub warnings: Vec<String>,
    /// The inodes of the files that it has read.
    pub inodes: BTreeSet<u64>,
    /// The files that it has [set aside](run_locally_as).
    pub bad_files: BadFiles,
}

/// Runs a job over `files`. Each call of `progress` tells of so many more bytes of input mapped.
pub fn run_locally(
    job: &dyn Job,
    files: &[PathBuf],
    options: &LocalOptions,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<LocalOutput> {
    let named = Vec::from_iter(files.iter().map(|path| (path.display().to_string(), path.clone())));
    run_locally_as(job, &named, &HashMap::new(), options, false, progress)
}

/// As [`run_locally`], with the name by which the job is to know each file, such as the URL of
/// which it is a copy. Those of some names may still be `arriving`. If it `sets_aside`, it does without bad files.
pub fn run_locally_as(
    job: &dyn Job,
    files: &[(String, PathBuf)],
    arriving: &HashMap<&str, Arriving>,
    options: &LocalOptions,
    sets_aside: bool,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<LocalOutput> {
    let on_bad_file = match job.summarizes() {
        _ if sets_aside => OnBadFile::ReadOn,
        Some(_) => OnBadFile::EndThePass,
        None => OnBadFile::Fail,
    };
    let executor = Executor::new(job, options.threads, &options.workspace)?;
    let files = files::open_all(files, arriving)?;
    let checked =
        if job.refuses_equal_inputs() { executor.refuse_equal_files(&files) } else { Ok(()) };
    let mapped = checked
        .and_then(|()| executor.map_files(&files, options.split_bytes, on_bad_file, progress));
    // A file that changed explains whatever else went wrong.
    executor.each(&files, files::InputFile::check_unchanged)?;
    let (mapped, bad_files) = mapped?;
    if !bad_files.is_empty() && !sets_aside {
        return Err(Failure::Input(bad_files.refusal()));
    } else if !bad_files.is_empty() && mapped.iter().all(Vec::is_empty) {
        return Err(Failure::Input(bad_files.refusal_since(BadFiles::NOTHING_LEFT)));
    }
    let reads = files.iter().zip(&mapped).map(|(file, outputs)| {
        let mut reads = FileReads::default();
        outputs.iter().for_each(|output| reads.absorb(&output.accumulators.reads));
        (file.name.as_str(), reads)
    });
    let reads = Vec::from_iter(reads);
    compare_reads(&reads, job.refuses_equal_inputs()).map_err(Failure::Input)?;
    if job.refuses_equal_inputs() {
        let numbered = Vec::from_iter((0..).zip(reads.iter().map(|(_, reads)| reads)));
        let suspects = Suspects::among(&numbered, |_| true);
        executor.compare_suspects(suspects, &|number| files.get(number as usize))?;
    }
    drop(reads);
    let mapped = Vec::from_iter(mapped.into_iter().flatten());

    let mut accumulators = Accumulators::default();
    mapped.iter().for_each(|output| accumulators.absorb(&output.accumulators));
    let names = files.iter().map(|file| file.name.as_str());
    let cautions =
        if bad_files.is_empty() { job.cautions() } else { job.cautions().without_marks() };
    let mut warnings = cautions
        .judge(&accumulators.labels, &accumulators.marks, names, &Default::default())
        .map_err(Failure::Input)?;
    warnings.extend(cautions.judge_skips(&accumulators.counters).map_err(Failure::Input)?);
    warnings.extend(bad_files.warnings());
    let bounds = catching_panics(|| Ok(executor.choose_bounds(&mapped)))?;
    let flushed = executor.flush_all(mapped, &bounds)?;
    let parts = executor.each(0..bounds.partitions(), |index| {
        let part = options.workspace.folder.join(format!("part-{index:05}"));
        retrying(|| executor.reduce_one(index, &bounds, &flushed, &accumulators, &part))
            .map(|()| part)
    })?;
    let mut of_tasks = crate::TaskWarnings::default();
    job.take_warnings().iter().for_each(|warning| of_tasks.add(warning));
    warnings.extend(of_tasks.lines());
    let run_bytes = flushed.iter().map(Run::bytes).sum();
    // Freeing a large file's pages takes long enough to be worth sharing out.
    executor.each(flushed, |run| Ok(run.bytes()))?;
    let inodes = files.iter().map(files::InputFile::inode).collect();
    Ok(LocalOutput { parts, accumulators, run_bytes, warnings, inodes, bad_files })
}

impl Executor<'_> {
    fn choose_bounds(&self, mapped: &[MapResult]) -> PartitionBounds {
        let run_bytes: u64 = mapped.iter().map(|output| output.run.bytes()).sum();
        let partitions = ((run_bytes / MIN_PARTITION_BYTES) as usize)
            .clamp(1, self.threads() * PARTITIONS_PER_THREAD);
        let groups = mapped.iter().flat_map(|MapResult { run, sample, .. }| {
            sample.iter().map(|group| (group, run.bytes() as f64 / sample.len() as f64))
        });
        // Thin the sample: a group that stands for fewer than `due_bytes` is kept with a
        // probability in proportion. Multiples of the golden ratio are spread evenly, and unlike
        // every nth group they cannot fall into step with the runs.
        let due_bytes = run_bytes as f64 / (partitions * SAMPLES_PER_PARTITION) as f64;
        let sample = groups.enumerate().filter_map(|(index, (group, bytes))| {
            let draw = (index as f64 * 0.618_033_988_75).fract();
            (draw * due_bytes < bytes).then(|| (group.clone(), bytes.max(due_bytes)))
        });
        PartitionBounds(sluice_plan::choose_bounds(sample.collect(), partitions))
    }

    /// Flushes neighbouring runs together, in batches of about equal size.
    fn flush_all(&self, mapped: Vec<MapResult>, bounds: &PartitionBounds) -> Result<Vec<Run>> {
        let run_bytes: u64 = mapped.iter().map(|output| output.run.bytes()).sum();
        let batch_bytes = run_bytes / (self.threads() * BATCHES_PER_THREAD) as u64;
        let mut batches: Vec<(u64, Vec<MapResult>)> = Vec::new();
        for output in mapped {
            match batches.last_mut() {
                Some((bytes, batch)) if *bytes + output.run.bytes() <= batch_bytes => {
                    *bytes += output.run.bytes();
                    batch.push(output);
                }
                _ => batches.push((output.run.bytes(), vec![output])),
            }
        }
        batches.sort_by_key(|(bytes, _)| std::cmp::Reverse(*bytes));
        self.each(batches, |(_, batch)| {
            flush(
                self.job,
                batch.into_iter().map(|output| output.run).collect(),
                bounds,
                self.workspace(),
            )
        })
    }

    fn reduce_one(
        &self,
        index: u32,
        bounds: &PartitionBounds,
        flushed: &[Run],
        accumulators: &Accumulators,
        part: &Path,
    ) -> Result<()> {
        let (written, segments) = segments_of(flushed, index);
        let workspace = self.workspace();
        let mut out = File::create(part).map_err(disk(part))?;
        let (keys, labels) = (&bounds.keys_of(index), &accumulators.labels);
        let partition =
            PartitionContext { index, keys, ..PartitionContext::sole(labels, workspace) };
        check_read_back(reduce(self.job, &partition, &segments, &mut out), written, workspace)
    }
}

/// The segments that some map outputs have for one partition, after the totals of their records.
fn segments_of(
    flushed: &[Run],
    partition: u32,
) -> (RecordTotals, Vec<(MapOutputId, crate::Extent)>) {
    let mut written = RecordTotals::default();
    let mut segments = Vec::new();
    for (number, (segment, extent)) in
        flushed.iter().filter_map(|run| run.find(partition)).enumerate()
    {
        written += segment.totals;
        segments.push((MapOutputId(number as u64), extent));
    }
    (written, segments)
}

fn check_read_back(
    read: Result<RecordTotals>,
    written: RecordTotals,
    workspace: &Workspace,
) -> Result<()> {
    match read {
        Ok(read) if read == written => Ok(()),
        Ok(_) | Err(Failure::LostSegment(_)) => Err(Failure::Disk(format!(
            "the map output in {} did not read back as it was written; check the disk",
            workspace.folder.display()
        ))),
        Err(failure) => Err(failure),
    }
}

fn retrying<T>(task: impl Fn() -> Result<T>) -> Result<T> {
    let (mut failed, mut paused) = (0, 0);
    loop {
        let outcome = task();
        match &outcome {
            Err(Failure::Damaged(why)) if why.ends_with(AFTER_A_PAUSE) => paused += 1,
            Err(Failure::Retryable(_) | Failure::Damaged(_)) => failed += 1,
            _ => return outcome,
        }
        if failed == TRIES || paused == PAUSED_TRIES {
            return outcome;
        }
    }
}
