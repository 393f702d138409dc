//! The map phase on one machine: all splits are mapped in parallel, each guessing where its first
//! record begins. A split is mapped again if its guess is not where the previous split ended.

use super::files::InputFile;
use super::{Executor, retrying};
use crate::tasks::{catching_panics, map_locally};
use crate::{BadFiles, Failure, InputSplit, MapResult, Result};
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

/// Each split combines only its own records, so large ones are cheaper; but threads end together
/// only on small ones.
const SPLIT_BYTES: RangeInclusive<u64> = 512 << 10..=64 << 20;

/// What came of the first try at a split.
enum Guess {
    Mapped(MapResult),
    /// The mapper could not tell where its first record begins, or another split is mapping the
    /// whole file.
    Skipped,
    /// The file cannot be split, and this is all of it.
    WholeFile(MapResult),
}

/// How far a job goes once it has met a bad file.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnBadFile {
    Fail,
    /// It ends the pass that it is in, over the files' headers and ends or over their records, so as to name the others.
    EndThePass,
    ReadOn,
}

/// What the splits of one file have found out about it.
struct Progress<'a> {
    file: &'a InputFile,
    is_indivisible: AtomicBool,
    /// Why it is bad.
    fault: OnceLock<String>,
}

impl Progress<'_> {
    /// Does some work on the file, unless it is bad. If the job `reads_on`, a fault of the file is only noted.
    fn attempt<T>(&self, reads_on: bool, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        match self.fault.get().is_none().then(work).transpose() {
            Err(Failure::Input(why))
                if reads_on && BadFiles::is_fault_of(&self.file.name, &why) =>
            {
                self.fault.get_or_init(|| why);
                Ok(None)
            }
            outcome => outcome,
        }
    }
}

fn bad_among(states: &[Progress<'_>]) -> BadFiles {
    let mut bad = BadFiles::default();
    for Progress { file, fault, .. } in states {
        fault.get().inspect(|why| bad.add(&file.name, why));
    }
    bad
}

impl Executor<'_> {
    /// Returns, for each file, outputs that tile it exactly once. A bad file has none.
    pub(super) fn map_files(
        &self,
        files: &[InputFile],
        split_bytes: Option<u64>,
        on_bad_file: OnBadFile,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<(Vec<Vec<MapResult>>, BadFiles)> {
        let begin = |file| Progress { file, is_indivisible: false.into(), fault: OnceLock::new() };
        let states = Vec::from_iter(files.iter().map(begin));
        let reads_on = on_bad_file != OnBadFile::Fail;
        self.each(&states, |state| state.attempt(reads_on, || self.check_input(state.file)))?;
        if on_bad_file == OnBadFile::EndThePass && !bad_among(&states).is_empty() {
            return Err(Failure::Input(bad_among(&states).refusal()));
        }
        let sizes = Vec::from_iter(files.iter().map(|file| file.bytes));
        let ranges =
            divide(&sizes, self.threads(), split_bytes.map_or(SPLIT_BYTES, |bytes| bytes..=bytes));
        let splits = states
            .iter()
            .zip(&ranges)
            .flat_map(|(state, ranges)| ranges.iter().map(move |range| (state, range.clone())));
        let guesses = self.each(splits, |(state, range)| {
            let guess = || self.guess(state.file, range.clone(), &state.is_indivisible);
            let guess = state.attempt(reads_on, guess)?.unwrap_or(Guess::Skipped);
            progress(range.end - range.start);
            Ok((range, guess))
        })?;

        let mut guesses = guesses.into_iter();
        let by_file = states
            .iter()
            .zip(&ranges)
            .map(|(state, ranges)| (state, guesses.by_ref().take(ranges.len()).collect()));
        let mapped = self.each(by_file, |(state, guesses)| {
            Ok(state.attempt(reads_on, || self.chain(state.file, guesses))?.unwrap_or_default())
        })?;
        Ok((mapped, bad_among(&states)))
    }

    fn check_input(&self, file: &InputFile) -> Result<()> {
        let opened = file.open()?;
        let whole = InputSplit::whole(&file.name, &opened, file.bytes, self.workspace());
        retrying(|| catching_panics(|| self.job.check_input(&whole)))
    }

    fn guess(
        &self,
        file: &InputFile,
        range: Range<u64>,
        indivisible: &AtomicBool,
    ) -> Result<Guess> {
        if indivisible.load(Ordering::Relaxed) {
            return Ok(Guess::Skipped);
        }
        match self.map_split(file, range, None) {
            Ok(output) => Ok(Guess::Mapped(output)),
            Err(Failure::UncertainBoundary(_)) => Ok(Guess::Skipped),
            Err(Failure::Indivisible) if indivisible.swap(true, Ordering::Relaxed) => {
                Ok(Guess::Skipped)
            }
            Err(Failure::Indivisible) => {
                self.map_split(file, 0..file.bytes, None).map(Guess::WholeFile)
            }
            Err(failure) => Err(failure),
        }
    }

    fn chain(
        &self,
        file: &InputFile,
        mut guesses: Vec<(Range<u64>, Guess)>,
    ) -> Result<Vec<MapResult>> {
        if let Some(whole) =
            guesses.iter().position(|(_, guess)| matches!(guess, Guess::WholeFile(_)))
        {
            guesses = vec![guesses.swap_remove(whole)];
        }
        let mut chain: Vec<MapResult> = Vec::new();
        for (range, guess) in guesses {
            let first = chain.last().map(|before| before.boundaries.next);
            let chains =
                |output: &MapResult| first.is_none_or(|first| first == output.boundaries.first);
            let output = match guess {
                Guess::Mapped(output) | Guess::WholeFile(output) if chains(&output) => output,
                _ => match self.map_split(file, range.clone(), first) {
                    Err(Failure::Indivisible) => {
                        return Ok(vec![self.map_split(file, 0..file.bytes, None)?]);
                    }
                    outcome => outcome?,
                },
            };
            if !chains(&output) {
                return Err(Failure::Fatal(format!(
                    "{}: the split at byte {} did not begin where it was told to; \
                     the job must honour `InputSplit::first`",
                    file.name, range.start
                )));
            }
            chain.push(output);
        }
        Ok(chain)
    }

    fn map_split(
        &self,
        file: &InputFile,
        range: Range<u64>,
        first: Option<u64>,
    ) -> Result<MapResult> {
        let is_certain = range.start == 0 || first.is_some();
        let (name, file_bytes, workspace) = (&file.name, file.bytes, self.workspace());
        let split = InputSplit { name, file: &file.open()?, file_bytes, range, first, workspace };
        let map = || match self.bounds {
            Some(bounds) => crate::map(self.job, &split, Some(bounds)),
            None => map_locally(self.job, &split),
        };
        retrying(map).map_err(|failure| match failure {
            Failure::UncertainBoundary(why) if is_certain => Failure::Input(why),
            failure => failure,
        })
    }
}

/// The splits of files of these sizes. They shrink towards the end: each is as large as it can be
/// without holding up the other threads, even if it turns out twice as slow as theirs. An empty
/// file has one split too, so that the job decides whether it is an error.
fn divide(sizes: &[u64], threads: usize, split_bytes: RangeInclusive<u64>) -> Vec<Vec<Range<u64>>> {
    let mut left_bytes: u64 = sizes.iter().sum();
    let divide_file = |&file_bytes: &u64| {
        let (mut ranges, mut start) = (Vec::new(), 0);
        while start < file_bytes || ranges.is_empty() {
            let due_bytes = (left_bytes / (2 * threads as u64 - 1))
                .clamp(*split_bytes.start(), *split_bytes.end());
            let bytes = due_bytes.max(1).min(file_bytes - start);
            ranges.push(start..start + bytes);
            (start, left_bytes) = (start + bytes, left_bytes - bytes);
        }
        ranges
    };
    sizes.iter().map(divide_file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_end_together_on_one_file_or_many() {
        for sizes in [vec![1 << 30], vec![33 << 20; 31], vec![5 << 20, 0, 900 << 20, 1, 70 << 20]] {
            let (ranges, mut loads) = (divide(&sizes, 16, SPLIT_BYTES), [0; 16]);
            for (ranges, size) in ranges.iter().zip(&sizes) {
                let end =
                    ranges.iter().try_fold(0, |at, range| (range.start == at).then_some(range.end));
                assert!(end == Some(*size) && !ranges.is_empty());
            }
            for range in ranges.iter().flatten() {
                *loads.iter_mut().min().unwrap() += range.end - range.start;
            }
            assert!(
                loads.iter().max().unwrap() - loads.iter().min().unwrap() <= *SPLIT_BYTES.start()
            );
            assert!(ranges.iter().flatten().count() < 200);
        }
    }
}
