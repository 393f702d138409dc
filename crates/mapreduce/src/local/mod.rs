//! A whole job on one machine, through the same tasks and checks as on a cluster.
//!
//! Map every split, choose cuts from all of the samples, seal, reduce. Each phase is many more tasks than
//! threads, and only the choice of cuts is serial.

mod files;
mod mapping;

use crate::tasks::catching_panics;
use crate::{
    Cuts, Facts, Failure, Job, MapOutput, Partition, Result, Run, Tally, Workspace, disk, reduce, seal,
};
use sluice_protocol::InstallmentId;
use std::fs::File;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

/// Threads beyond those that can have this much are not started.
const LEAST_TASK_BYTES: usize = 8 << 20;
const LEAST_PARTITION_BYTES: u64 = 64 << 10;
const TASKS_PER_THREAD: usize = 8;
const TRIES: usize = 4;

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
    /// Its parts, in order, in the workspace's folder: ready for [`Job::assemble`].
    pub parts: Vec<PathBuf>,
    /// What its mappers learned.
    pub facts: Facts,
    /// The size of the sealed map output.
    pub run_bytes: u64,
}

/// Runs a job over `files`. Each call of `progress` tells of so many more bytes of input mapped.
pub fn run_locally(
    job: &dyn Job,
    files: &[PathBuf],
    options: &LocalOptions,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<LocalOutput> {
    let Workspace { folder, memory_bytes } = options.workspace.clone();
    std::fs::create_dir_all(&folder).map_err(disk(&folder))?;
    let threads = options.threads.min(memory_bytes / LEAST_TASK_BYTES).max(1);
    let crew = Crew { job, threads, workspace: Workspace { folder, memory_bytes: memory_bytes / threads } };

    let files = files::open_all(files)?;
    let mapped = crew.map_files(&files, options.split_bytes, progress);
    // A file that changed explains whatever else went wrong.
    files.iter().try_for_each(files::InputFile::check_unchanged)?;
    let mapped = mapped?;

    let mut facts = Facts::default();
    mapped.iter().for_each(|output| facts.absorb(&output.facts));
    let cuts = catching_panics(|| Ok(crew.choose_cuts(&mapped)))?;
    let sealed = crew.seal_all(mapped, &cuts)?;
    let parts =
        crew.each(0..cuts.partitions(), |index| retrying(|| crew.reduce_one(index, &cuts, &sealed, &facts)))?;
    let run_bytes = sealed.iter().map(Run::bytes).sum();
    // Freeing a large file's pages takes long enough to be worth sharing out.
    crew.each(sealed, |run| Ok(run.bytes()))?;
    Ok(LocalOutput { parts, facts, run_bytes })
}

/// The threads that run one job, and what each may use.
struct Crew<'a> {
    job: &'a dyn Job,
    threads: usize,
    workspace: Workspace,
}

impl Crew<'_> {
    fn choose_cuts(&self, mapped: &[MapOutput]) -> Cuts {
        let run_bytes: u64 = mapped.iter().map(|output| output.run.bytes()).sum();
        let partitions =
            ((run_bytes / LEAST_PARTITION_BYTES) as usize).clamp(1, self.threads * TASKS_PER_THREAD);
        let sample = mapped.iter().flat_map(|MapOutput { run, sample, .. }| {
            sample.iter().map(|group| (group.clone(), run.bytes() as f64 / sample.len() as f64))
        });
        Cuts(sluice_plan::choose_cuts(sample.collect(), &self.job.landmarks(), partitions))
    }

    /// Seals neighbouring runs together, in batches of about equal size.
    fn seal_all(&self, mapped: Vec<MapOutput>, cuts: &Cuts) -> Result<Vec<Run>> {
        let run_bytes: u64 = mapped.iter().map(|output| output.run.bytes()).sum();
        let batch_bytes = run_bytes / (self.threads * TASKS_PER_THREAD) as u64;
        let mut batches: Vec<(u64, Vec<Run>)> = Vec::new();
        for MapOutput { run, .. } in mapped {
            match batches.last_mut() {
                Some((bytes, runs)) if *bytes + run.bytes() <= batch_bytes => {
                    *bytes += run.bytes();
                    runs.push(run);
                }
                _ => batches.push((run.bytes(), vec![run])),
            }
        }
        self.each(batches, |(_, runs)| seal(self.job, runs, cuts, &self.workspace))
    }

    fn reduce_one(&self, index: u32, cuts: &Cuts, sealed: &[Run], facts: &Facts) -> Result<PathBuf> {
        let mut written = Tally::default();
        let mut segments = Vec::new();
        for (number, (segment, stretch)) in sealed.iter().filter_map(|run| run.find(index)).enumerate() {
            written += segment.tally;
            segments.push((InstallmentId(number as u64), stretch));
        }
        let folder = &self.workspace.folder;
        let path = folder.join(format!("part-{index:05}"));
        let mut out = File::create(&path).map_err(disk(&path))?;
        let partition = Partition { index, cuts, labels: &facts.labels, workspace: &self.workspace };
        match reduce(self.job, &partition, &segments, &mut out) {
            Ok(read) if read == written => Ok(path),
            Ok(_) | Err(Failure::LostSegment(_)) => Err(Failure::Disk(format!(
                "the map output in {} did not read back as it was written; check the disk",
                folder.display()
            ))),
            Err(failure) => Err(failure),
        }
    }

    /// Works through the items on all threads, and returns the results in order. Stops at the first failure.
    fn each<I: Send, O: Send>(
        &self,
        items: impl IntoIterator<Item = I, IntoIter: Send>,
        work: impl Fn(I) -> Result<O> + Sync,
    ) -> Result<Vec<O>> {
        let queue = Mutex::new(items.into_iter().enumerate());
        let next = || queue.lock().expect("taking an item does not panic").next();
        let results = Mutex::new(Vec::new());
        let failure = OnceLock::new();
        std::thread::scope(|scope| {
            for _ in 0..self.threads {
                scope.spawn(|| {
                    while let (None, Some((place, item))) = (failure.get(), next()) {
                        match work(item) {
                            Ok(result) => {
                                results.lock().expect("pushing does not panic").push((place, result))
                            }
                            Err(error) => _ = failure.set(error),
                        }
                    }
                });
            }
        });
        if let Some(failure) = failure.into_inner() {
            return Err(failure);
        }
        let mut results = results.into_inner().expect("pushing does not panic");
        results.sort_unstable_by_key(|(place, _)| *place);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}

fn retrying<T>(task: impl Fn() -> Result<T>) -> Result<T> {
    for _ in 1..TRIES {
        match task() {
            Err(Failure::Flaky(_)) => {}
            outcome => return outcome,
        }
    }
    task()
}
