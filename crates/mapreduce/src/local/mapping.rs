//! The map phase on one machine: all splits at once on a guess, then again those whose seams do not chain.

use super::files::InputFile;
use super::{Crew, retrying};
use crate::{Failure, MapOutput, Result, Split, map};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

/// More would even out the threads, but each split combines only its own records.
const SPLITS_PER_THREAD: usize = 4;

/// What came of the first try at a split.
enum Guess {
    Mapped(MapOutput),
    /// The mapper doubted its start, or another split is mapping the whole file.
    Nothing,
    /// The file cannot be split, and this is all of it.
    WholeFile(MapOutput),
}

impl Crew<'_> {
    /// Returns outputs that tile every file exactly once.
    pub(super) fn map_files(
        &self,
        files: &[InputFile],
        split_bytes: Option<u64>,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<MapOutput>> {
        let input_bytes: u64 = files.iter().map(|file| file.bytes).sum();
        let even_bytes = input_bytes / (self.threads * SPLITS_PER_THREAD) as u64;
        let split_bytes = split_bytes.unwrap_or(even_bytes.clamp(1 << 20, 64 << 20)).max(1);

        let indivisible: Vec<_> = files.iter().map(|_| AtomicBool::new(false)).collect();
        let splits = files.iter().zip(&indivisible).flat_map(|(file, indivisible)| {
            ranges(file, split_bytes).map(move |range| (file, range, indivisible))
        });
        let guesses = self.each(splits, |(file, range, indivisible)| {
            let guess = self.guess(file, range.clone(), indivisible)?;
            progress(range.end - range.start);
            Ok((range, guess))
        })?;

        let mut guesses = guesses.into_iter();
        let by_file = files
            .iter()
            .map(|file| (file, guesses.by_ref().take(ranges(file, split_bytes).count()).collect()));
        let chained = self.each(by_file, |(file, guesses)| self.chain(file, guesses))?;
        Ok(chained.into_iter().flatten().collect())
    }

    fn guess(&self, file: &InputFile, range: Range<u64>, indivisible: &AtomicBool) -> Result<Guess> {
        if indivisible.load(Ordering::Relaxed) {
            return Ok(Guess::Nothing);
        }
        match self.map_split(file, range, None) {
            Ok(output) => Ok(Guess::Mapped(output)),
            Err(Failure::Doubt(_)) => Ok(Guess::Nothing),
            Err(Failure::Indivisible) if indivisible.swap(true, Ordering::Relaxed) => Ok(Guess::Nothing),
            Err(Failure::Indivisible) => self.map_split(file, 0..file.bytes, None).map(Guess::WholeFile),
            Err(failure) => Err(failure),
        }
    }

    fn chain(&self, file: &InputFile, mut guesses: Vec<(Range<u64>, Guess)>) -> Result<Vec<MapOutput>> {
        if let Some(whole) = guesses.iter().position(|(_, guess)| matches!(guess, Guess::WholeFile(_))) {
            guesses = vec![guesses.swap_remove(whole)];
        }
        let mut chain: Vec<MapOutput> = Vec::new();
        for (range, guess) in guesses {
            let first = chain.last().map(|before| before.seam.next);
            let chains = |output: &MapOutput| first.is_none_or(|first| first == output.seam.first);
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
                    "{}: the split at byte {} did not begin where it was told to; the job must honour `Split::first`",
                    file.name, range.start
                )));
            }
            chain.push(output);
        }
        Ok(chain)
    }

    fn map_split(&self, file: &InputFile, range: Range<u64>, first: Option<u64>) -> Result<MapOutput> {
        let is_certain = range.start == 0 || first.is_some();
        let (name, file_bytes, workspace) = (&file.name, file.bytes, &self.workspace);
        let split = Split { name, file: &file.open()?, file_bytes, range, first, workspace };
        retrying(|| map(self.job, &split, None)).map_err(|failure| match failure {
            Failure::Doubt(why) if is_certain => Failure::Input(why),
            failure => failure,
        })
    }
}

/// An empty file has one split too, so that the job decides whether it is an error.
fn ranges(file: &InputFile, split_bytes: u64) -> impl Iterator<Item = Range<u64>> + use<> {
    let file_bytes = file.bytes;
    (0..file_bytes.div_ceil(split_bytes).max(1))
        .map(move |index| index * split_bytes..(index + 1).saturating_mul(split_bytes).min(file_bytes))
}
