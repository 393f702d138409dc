//! Stratified sampling of a job's keys.
//!
//! Keys often follow the place in the input, as in a sorted text, so the splits that happen to be
//! mapped first say little about the rest. The input is therefore divided into equal *strata*, and
//! until the plan is chosen the workers first map a small *pilot* split in each. A pilot is an
//! ordinary split whose output is used like any other. What it stands for in the key sample
//! depends on the kind of [`Sampling`].

use crate::tuning::*;
use sluice_protocol::Split;
use std::f64::consts::SQRT_2;
use std::ops::Range;

/// How a job's input is sampled.
#[derive(Clone, Copy, Default)]
pub(in crate::job) struct Sampling {
    /// There are about so many strata for each worker...
    strata_per_worker: u64,
    /// ...unless they would be smaller than this.
    min_stratum_bytes: u64,
    /// The part of a stratum that its pilot takes.
    pilot_part: f64,
    /// Whether a pilot stands for its whole stratum, so that the sample needs all of them.
    is_weighted: bool,
}

impl Sampling {
    /// For keys of which nothing is known.
    pub const STRATIFIED: Sampling = Sampling {
        strata_per_worker: STRATA_PER_WORKER,
        min_stratum_bytes: MIN_STRATUM_BYTES,
        pilot_part: SAMPLED_PART_WHEN_BEHIND,
        is_weighted: true,
    };
    /// For sorted files that have much the same keys. The pilots are few and large, and only keep the
    /// sample from being all of the files' beginnings.
    pub const SCATTERED: Sampling = Sampling {
        strata_per_worker: SCATTERED_PILOTS_PER_WORKER,
        min_stratum_bytes: MIN_SCATTERED_STRATUM_BYTES,
        pilot_part: SAMPLED_PART,
        is_weighted: false,
    };

    /// The slower the ports, the more a dense stretch of keys costs if the plan has missed it.
    pub fn for_ports_of(self, port_rate: u64) -> Sampling {
        let slow_bytes = port_rate.saturating_mul(SLOW_STRATUM_S).max(MIN_STRATUM_BYTES);
        Sampling { min_stratum_bytes: self.min_stratum_bytes.min(slow_bytes), ..self }
    }
}

/// The default has no strata, and so no pilots.
#[derive(Default)]
pub(in crate::job) struct Strata {
    sampling: Sampling,
    files: Vec<Option<Pilots>>,
    /// How many more pilots the sample should have.
    missing_pilots: u64,
}

/// A file's pilots begin at `first`, and every `step` bytes after it.
#[derive(Clone, Copy)]
struct Pilots {
    first: u64,
    step: u64,
    /// The step, or the length of the file if that is less.
    period: u64,
}

impl Strata {
    pub fn new(file_bytes: &[u64], workers: u32, sampling: Sampling) -> Strata {
        let wanted = u64::from(workers.max(1)) * sampling.strata_per_worker;
        let input_bytes = file_bytes.iter().copied().fold(0, u64::saturating_add);
        let least = if sampling.is_weighted { 1 } else { sampling.min_stratum_bytes };
        let usual = (input_bytes / wanted).max(least);
        if input_bytes < usual && !sampling.is_weighted {
            return Strata::default();
        }
        let (mut strata, mut small_bytes) = (Strata { sampling, ..Strata::default() }, 0);
        for (index, &bytes) in file_bytes.iter().enumerate() {
            let (mut count, mut step) =
                (bytes.div_ceil(usual.max(sampling.min_stratum_bytes)), usual);
            if bytes >= usual {
                step = bytes.div_ceil(count);
            } else {
                // Small files share a stratum, whose pilot is in the one that completes it.
                small_bytes += bytes;
                (count, small_bytes) = (small_bytes / usual, small_bytes % usual);
            }
            // Files that are each sorted have like keys at like places, so each is sampled at other
            // places. The multiples of an irrational number leave no wide gap between them.
            let room = step.min(bytes).saturating_sub(MIN_SPLIT_BYTES) as f64;
            let first = ((index as f64 * SQRT_2).fract() * room) as u64;
            strata.files.push((count > 0).then_some(Pilots {
                first,
                step,
                period: step.min(bytes),
            }));
            strata.missing_pilots += count;
        }
        strata
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Whether the sample has yet to reach all of the input.
    pub fn lacks_pilots(&self) -> bool {
        self.sampling.is_weighted && self.missing_pilots > 0
    }

    /// The length of the stratum whose pilot begins where this split does, if there is one.
    fn sampled_by(&self, split: &Split) -> Option<u64> {
        let Pilots { first, step, .. } = (*self.files.get(split.file as usize)?)?;
        (split.range.start % step == first).then_some(step)
    }

    /// How much of a piece to map as a pilot, if it begins with one.
    ///
    /// A pilot that is too long for any split takes several. If it reaches the end of its file it goes on at
    /// the start, so that all places are sampled alike.
    pub fn pilot_bytes(&self, piece: &Split) -> Option<u64> {
        let part = |bytes| (bytes as f64 * self.sampling.pilot_part).ceil() as u64;
        let Pilots { first, step, period } = (*self.files.get(piece.file as usize)?)?;
        if part(step) > MAX_SPLIT_BYTES && !self.sampling.is_weighted {
            let offset = piece.range.start.checked_rem(period)?;
            let mapped =
                offset.checked_sub(first).unwrap_or_else(|| period.saturating_sub(first - offset));
            return (mapped < part(step)).then(|| (part(step) - mapped).max(MIN_PILOT_BYTES));
        }
        self.sampled_by(piece).map(|bytes| part(bytes).max(MIN_PILOT_BYTES))
    }

    /// Divides a range of a file wherever a pilot begins.
    pub fn divide(&self, file: u32, range: Range<u64>) -> Vec<Range<u64>> {
        let (mut rest, mut ranges) = (range, Vec::new());
        if let Some(&Some(Pilots { first, step, .. })) = self.files.get(file as usize) {
            let mut pilot = first + (rest.start + 1).saturating_sub(first).next_multiple_of(step);
            while pilot < rest.end {
                ranges.push(rest.start..pilot);
                (rest.start, pilot) = (pilot, pilot.saturating_add(step));
            }
        }
        ranges.push(rest);
        ranges
    }

    /// Notes that a split is mapped, and returns how many times its output counts in the sample.
    pub fn mapped(&mut self, split: &Split) -> f64 {
        let Some(bytes) = self.sampled_by(split).filter(|_| self.sampling.is_weighted) else {
            return 1.0;
        };
        self.missing_pilots = self.missing_pilots.saturating_sub(1);
        (bytes as f64 / split.bytes().max(1) as f64).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRATUM: u64 = MIN_STRATUM_BYTES;

    #[test]
    fn each_stratum_has_a_pilot_that_stands_for_it() {
        let mut strata = Strata::new(&[2 * STRATUM], 8, Sampling::STRATIFIED);
        assert_eq!(strata.divide(0, 5..2 * STRATUM), [5..STRATUM, STRATUM..2 * STRATUM]);
        let split = |start| Split { file: 0, range: start..start + STRATUM / 8 };
        assert_eq!(strata.pilot_bytes(&split(STRATUM)), Some(MIN_PILOT_BYTES));
        assert_eq!(strata.pilot_bytes(&split(5)), None);

        assert_eq!([0, 5].map(|start| strata.mapped(&split(start))), [8.0, 1.0]);
        assert!(strata.lacks_pilots());
        strata.mapped(&split(STRATUM));
        assert!(!strata.lacks_pilots());
    }

    #[test]
    fn a_small_input_has_fewer_scattered_pilots_but_still_some() {
        let strata = Strata::new(&[MIN_SCATTERED_STRATUM_BYTES / 2; 20], 100, Sampling::SCATTERED);
        assert_eq!(strata.files.iter().flatten().count(), 10);
    }

    #[test]
    fn pilots_of_many_splits_cover_every_part_of_the_files_alike() {
        const GB: u64 = 1_000_000_000;
        let sizes = [50 * GB, 16 * GB, 17 * GB].repeat(2000);
        let strata = Strata::new(&sizes, 1000, Sampling::SCATTERED);
        let sampled = [0, 1, 10, 50, 99].map(|percent| {
            let rest =
                |(file, &bytes): (u32, &u64)| Split { file, range: bytes / 100 * percent..bytes };
            (0..).zip(&sizes).map(rest).filter(|piece| strata.pilot_bytes(piece).is_some()).count()
        });
        assert!(sampled.iter().all(|files| (450..600).contains(files)), "{sampled:?}");
    }

    #[test]
    fn few_of_many_small_files_are_sampled() {
        let strata = Strata::new(&[1000; 3200], 2, Sampling::STRATIFIED);
        let weights =
            (0..3200).filter_map(|file| strata.sampled_by(&Split { file, range: 0..1000 }));
        assert_eq!(Vec::from_iter(weights), [100_000; 32]);
    }

    #[test]
    fn files_of_one_stratum_are_sampled_at_different_places() {
        let bytes = 100 * STRATUM;
        let strata = Strata::new(&[bytes; 32], 2, Sampling::STRATIFIED);
        let place = |file| strata.divide(file, 0..bytes).last().unwrap().start;
        let mut places = Vec::from_iter((0..32).map(place).chain([bytes]));
        places.sort_unstable();
        assert!(places.windows(2).all(|pair| pair[1] - pair[0] < bytes / 16), "{places:?}");
    }
}
