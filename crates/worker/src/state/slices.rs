//! A split that several threads map.
//!
//! It is cut into equal *slices*, each of which the driver maps like a split of its own. Their runs are
//! joined only once each begins at the record where its neighbour ended, which is the leader's rule for
//! splits. A slice that guessed wrong is mapped again. The leader hears of the whole split, once.
//!
//! The cuts follow from the order alone, so any worker that is given the same order makes the same runs.

use super::{Disk, Effect, Garbage, MappedRun, Product, Work, WorkerState};
use sluice_protocol::{AttemptId, Failure, JobId, MapTask, Mapped, SkewSample, Split, TaskId};
use std::collections::BTreeSet;
use std::ops::Range;

pub(super) struct SlicedMap<D: Disk> {
    task: MapTask,
    slices: Vec<Slice<D>>,
}

struct Slice<D: Disk> {
    range: Range<u64>,
    start: Start,
    state: State<D>,
}

/// What a mapper is told of its first record.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    Unknown,
    Likely(u64),
    Certain(u64),
}

enum State<D: Disk> {
    Waiting,
    Running,
    Mapped(Box<MappedRun<D>>),
    /// Its mapper failed for this reason, perhaps only because it began in the wrong place.
    Uncertain(String),
}

impl<D: Disk> Slice<D> {
    fn mapped(&self) -> Option<&Mapped> {
        if let State::Mapped(run) = &self.state { Some(&run.mapped) } else { None }
    }

    /// Has it wait for a thread again, and returns the run that it had.
    fn reset(&mut self) -> Option<MappedRun<D>> {
        match std::mem::replace(&mut self.state, State::Waiting) {
            State::Mapped(run) => Some(*run),
            _ => None,
        }
    }
}

impl<D: Disk> SlicedMap<D> {
    fn new(task: MapTask) -> Self {
        let slice = |range| Slice { range, start: Start::Unknown, state: State::Waiting };
        let mut slices = Vec::from_iter(task.split.slices(task.cuts).map(slice));
        let told = task.first.map(Start::Certain).or(task.likely_first.map(Start::Likely));
        slices[0].start = told.unwrap_or(Start::Unknown);
        if task.cuts > 0 {
            tracing::debug!(split = ?task.split, slices = slices.len(), "a split is cut into slices");
        }
        SlicedMap { task, slices }
    }

    pub fn split(&self) -> &Split {
        &self.task.split
    }

    /// The slices that should begin now, by their places.
    fn take_due(&mut self) -> Vec<(usize, MapTask)> {
        let SlicedMap { task, slices } = self;
        let running = slices.iter().filter(|slice| matches!(slice.state, State::Running)).count();
        let room = (MapTask::slices_for(task.threads) as usize).saturating_sub(running);
        let all = slices.iter_mut().enumerate();
        let waiting = all.filter(|(_, slice)| matches!(slice.state, State::Waiting));
        let begin = |(at, slice): (usize, &mut Slice<D>)| {
            slice.state = State::Running;
            let (first, likely_first) = match slice.start {
                Start::Unknown => (None, None),
                Start::Likely(first) => (None, Some(first)),
                Start::Certain(first) => (Some(first), None),
            };
            let split = Split { file: task.split.file, range: slice.range.clone() };
            let wants_trial = task.wants_trial && at == 0;
            (at, MapTask { split, first, likely_first, wants_trial, ..task.clone() })
        };
        waiting.take(room).map(begin).collect()
    }

    fn has_ended(&self) -> bool {
        self.slices.iter().all(|slice| !matches!(slice.state, State::Waiting | State::Running))
    }

    /// The slices that do not begin where a mapped neighbour ended, with that place.
    fn broken_seams(&self) -> Vec<(usize, u64)> {
        let broken = |at: usize| {
            let next = self.slices[at - 1].mapped()?.boundaries.next;
            let first = self.slices[at].mapped().map(|mapped| mapped.boundaries.first);
            (first != Some(next)).then_some((at, next))
        };
        (1..self.slices.len()).filter_map(broken).collect()
    }

    /// Has the slices that do not join up mapped again, and returns the runs that they had.
    ///
    /// The first of them is as sure of its start as the split is. The others may be told a wrong one, and
    /// so are told only once before they are the first.
    fn mend(&mut self) -> Result<Vec<MappedRun<D>>, Failure> {
        let is_certain = self.task.first.is_some() || self.task.split.range.start == 0;
        let mut wrong = Vec::new();
        for (nth, (at, next)) in self.broken_seams().into_iter().enumerate() {
            let slice = &mut self.slices[at];
            let start = match (nth, slice.start) {
                (0, _) if is_certain => Start::Certain(next),
                (0, _) | (_, Start::Unknown) => Start::Likely(next),
                _ => continue,
            };
            if std::mem::replace(&mut slice.start, start) == start {
                let (name, byte) = (&self.task.name, slice.range.start);
                return Err(Failure::UncertainBoundary(match &slice.state {
                    State::Uncertain(why) => why.clone(),
                    _ => MapTask::does_not_join_up(name, byte),
                }));
            }
            wrong.extend(slice.reset());
        }
        Ok(wrong)
    }

    pub fn take_runs(&mut self) -> Vec<MappedRun<D>> {
        self.slices.iter_mut().filter_map(Slice::reset).collect()
    }

    /// The run of the whole split. All slices must be mapped, and join up.
    fn join(&mut self) -> MappedRun<D> {
        let runs = self.take_runs();
        assert_eq!(runs.len(), self.slices.len(), "a slice would be left out");
        assert!(runs.is_sorted_by(|run, next| run.mapped.is_followed_by(&next.mapped)));
        let reports = Vec::from_iter(runs.iter().map(|run| &run.mapped));
        let (sample, skew_sample) = (joined_sample(&reports), joined_skew_sample(&reports));
        let mut run = runs.into_iter().reduce(MappedRun::join).expect("a split has a slice");
        // Threads are left without a slice only if they would have waited for the same disk.
        let slices = self.slices.len() as u32;
        let unused =
            (run.mapped.took / slices).saturating_mul(self.task.threads.saturating_sub(slices));
        let [took, reading] =
            [run.mapped.took, run.mapped.reading].map(|time| time.saturating_add(unused));
        run.mapped = Mapped { took, reading, sample, skew_sample, ..run.mapped };
        run
    }
}

/// Groups at equal steps through the bytes of all the runs, and as many as one run gives.
fn joined_sample(runs: &[&Mapped]) -> Vec<Vec<u8>> {
    let mut groups = Vec::new();
    for Mapped { sample, run_bytes, .. } in runs {
        let weight = (*run_bytes).max(1) as f64 / sample.len() as f64;
        groups.extend(sample.iter().map(|group| (group, weight)));
    }
    groups.sort_by_key(|(group, _)| *group);
    let size = runs.iter().map(|run| run.sample.len()).max().unwrap_or(0);
    let step = groups.iter().map(|(_, weight)| weight).sum::<f64>() / size as f64;
    // Like splits must not all give the same places.
    let mut ahead = step * (runs[0].attempt.0.wrapping_mul(159) % 257) as f64 / 257.0;
    let mut sample = Vec::new();
    for (group, weight) in groups {
        ahead -= weight;
        while ahead < 0.0 && sample.len() < size {
            sample.push(group.clone());
            ahead += step;
        }
    }
    sample
}

fn joined_skew_sample(runs: &[&Mapped]) -> SkewSample {
    let samples = || runs.iter().map(|run| &run.skew_sample);
    let ends = samples().flat_map(|sample| sample.ends.iter().flatten());
    let lowest = samples().map(|sample| sample.threshold).min().unwrap_or(0);
    let rows = samples().flat_map(|sample| &sample.rows).filter(|(_, hash)| *hash <= lowest);
    let mut rows = BTreeSet::from_iter(rows.map(|(place, hash)| (*hash, place))).into_iter();
    let kept = rows.by_ref().take(SkewSample::MAX_ROWS);
    SkewSample {
        ends: ends.clone().min().zip(ends.max()).map(|(first, last)| [first.clone(), last.clone()]),
        rows: kept.map(|(hash, place)| (place.clone(), hash)).collect(),
        threshold: rows.next().map_or(lowest, |(hash, _)| hash.saturating_sub(1)),
        records: samples().map(|sample| sample.records).sum(),
        groups: samples().map(|sample| sample.groups).sum(),
    }
}

impl<D: Disk> WorkerState<D> {
    pub(super) fn start_map(&mut self, job: JobId, task: MapTask) {
        let attempt = task.attempt;
        match self.jobs.get_mut(&job) {
            Some(open) if task.is_shared() && !open.knows(TaskId::Map(attempt)) => {
                open.sliced.insert(attempt, SlicedMap::new(task));
                self.start_slices(job, attempt);
            }
            _ => self.start(job, Work::Map(task)),
        }
    }

    fn sliced(&mut self, job: JobId, attempt: AttemptId) -> &mut SlicedMap<D> {
        let map = self.jobs.get_mut(&job).and_then(|job| job.sliced.get_mut(&attempt));
        map.expect("a map is forgotten only when its slices are stopped")
    }

    fn start_slices(&mut self, job: JobId, attempt: AttemptId) {
        for (at, task) in self.sliced(job, attempt).take_due() {
            self.run(job, Work::Map(task), Some((attempt, at)));
        }
    }

    /// Takes the result of one slice. Returns that of its split, if that is now decided.
    pub(super) fn finish_slice(
        &mut self,
        job: JobId,
        (attempt, at): (AttemptId, usize),
        result: Result<Product<D>, Failure>,
    ) -> Option<Result<Product<D>, Failure>> {
        let whole = self.advance_slices(job, (attempt, at), result).transpose()?;
        self.abandon(job, attempt);
        Some(whole)
    }

    fn advance_slices(
        &mut self,
        job: JobId,
        (attempt, at): (AttemptId, usize),
        result: Result<Product<D>, Failure>,
    ) -> Result<Option<Product<D>>, Failure> {
        self.sliced(job, attempt).slices[at].state = match result {
            Ok(Product::Run(run)) => State::Mapped(run),
            Ok(_) => unreachable!("a map makes a run"),
            // Only the leader can find out where the first slice begins.
            Err(Failure::UncertainBoundary(why)) if at > 0 => State::Uncertain(why),
            Err(failure) => return Err(failure),
        };
        let map = self.sliced(job, attempt);
        if map.has_ended() {
            let wrong = map.mend()?;
            if map.has_ended() {
                return Ok(Some(Product::Run(Box::new(map.join()))));
            }
            self.discard_runs(wrong);
        }
        self.start_slices(job, attempt);
        Ok(None)
    }

    /// Gets rid of runs of which the leader has not heard, and which are not yet listed as kept.
    pub(super) fn discard_runs(&mut self, runs: Vec<MappedRun<D>>) {
        let kept = Vec::from_iter(runs.iter().flat_map(|run| &run.kept).copied());
        self.effects.extend((!kept.is_empty()).then_some(Effect::DeleteKept(kept)));
        self.effects.extend((!runs.is_empty()).then_some(Effect::Drop(Garbage::Runs(runs))));
    }
}
