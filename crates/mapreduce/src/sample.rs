//! Samples a run, so that the coordinator can choose partition bounds.
//!
//! The key sample is groups at equal steps through the run's bytes, taken in one pass without
//! knowing the run's length. The skew sample is a bottom-k sketch of the output rows that the job
//! expects from the run's records: it keeps the rows with the lowest hashes.

use crate::{Job, KeyRange, Result, SkewSample};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SAMPLE_SIZE: usize = 64;
const MAX_CANDIDATES: usize = 16 * SAMPLE_SIZE;
const MAX_ROWS: usize = SkewSample::MAX_ROWS;
/// A prefix of a group divides keys as well as the group does, and samples travel in control
/// messages. So this much is kept beyond what a group shares with the one before it...
pub(crate) const KEY_BYTES: usize = 128;
/// ...up to this much in all.
const MAX_KEY_BYTES: usize = 4096;
const MAX_PLACE_BYTES: usize = 256;

/// Candidate `i` is the group that holds byte `i * step_bytes`.
pub(crate) struct Sampler {
    candidates: Vec<Vec<u8>>,
    step_bytes: u64,
    seen_bytes: u64,
    last: Vec<u8>,
    /// How much of the last group a sample would keep.
    kept_bytes: usize,
    records: u64,
    groups: u64,
    /// The hash and place of each row. One more is kept than is reported, to find the threshold.
    rows: BTreeSet<(u32, Vec<u8>)>,
    /// The keys among which rows are wanted, if any are.
    rows_among: Option<KeyRange>,
}

impl Sampler {
    pub fn new() -> Self {
        Sampler {
            candidates: Vec::new(),
            step_bytes: 16,
            seen_bytes: 0,
            last: Vec::new(),
            kept_bytes: 0,
            records: 0,
            groups: 0,
            rows: BTreeSet::new(),
            rows_among: Some(KeyRange::ALL),
        }
    }

    pub fn without_rows() -> Self {
        Sampler { rows_among: None, ..Sampler::new() }
    }

    pub fn within(keys: &KeyRange) -> Self {
        Sampler { rows_among: Some(keys.clone()), ..Sampler::new() }
    }

    /// Takes in the next record, which has so many bytes in its run.
    pub fn observe_record(
        &mut self,
        job: &dyn Job,
        key: &[u8],
        value: &[u8],
        bytes: u64,
    ) -> Result<()> {
        self.observe(job.group(key), bytes);
        let Some(splitter) = job.skew_splitter().filter(|_| self.rows_among.is_some()) else {
            return Ok(());
        };
        splitter.estimate_rows(key, value, &mut |place, row| {
            if self.rows_among.as_ref().is_some_and(|keys| keys.contains(place)) {
                self.estimate_rows(place, row)
            }
        })
    }

    /// A heavy group becomes a candidate many times, which gives it its weight in the sample.
    fn observe(&mut self, group: &[u8], bytes: u64) {
        self.seen_bytes += bytes;
        let group = &group[..group.len().min(MAX_KEY_BYTES)];
        if self.records == 0 || group != self.last {
            self.kept_bytes = group.len();
            if group.len() > KEY_BYTES {
                let shared = group.iter().zip(&self.last).take_while(|(a, b)| a == b).count();
                self.kept_bytes = group.len().min(shared + KEY_BYTES);
            }
            group.clone_into(&mut self.last);
            self.groups += 1;
        }
        self.records += 1;
        while self.candidates.len() as u64 * self.step_bytes < self.seen_bytes {
            self.candidates.push(self.last[..self.kept_bytes].to_vec());
            if self.candidates.len() == MAX_CANDIDATES {
                self.candidates = self.candidates.drain(..).step_by(2).collect();
                self.step_bytes *= 2;
            }
        }
    }

    fn estimate_rows(&mut self, place: &[u8], row: u64) {
        let hash = xxh3_64_with_seed(place, row) as u32;
        if self.rows.len() <= MAX_ROWS || self.rows.last().is_some_and(|last| hash < last.0) {
            self.rows.insert((hash, place[..place.len().min(MAX_PLACE_BYTES)].to_vec()));
        }
        if self.rows.len() > MAX_ROWS + 1 {
            self.rows.pop_last();
        }
    }

    pub fn finish(self) -> (Vec<Vec<u8>>, SkewSample) {
        let threshold =
            self.rows.iter().nth(MAX_ROWS).map_or(u32::MAX, |(hash, _)| hash.saturating_sub(1));
        let candidates = self.spaced_sample();
        let rows =
            self.rows.into_iter().take(MAX_ROWS).map(|(hash, place)| (place, hash)).collect();
        let last = self.last[..self.kept_bytes].to_vec();
        let ends = self.candidates.into_iter().next().map(|first| [first, last]);
        (
            candidates,
            SkewSample { ends, rows, threshold, records: self.records, groups: self.groups },
        )
    }

    /// One candidate from each of up to 64 equal slices. Its place in them differs from run to run:
    /// if similar runs all gave their middles, their samples would fall in 64 clumps, and say
    /// nothing of what lies between.
    fn spaced_sample(&self) -> Vec<Vec<u8>> {
        let (candidates, size) = (self.candidates.len(), self.candidates.len().min(SAMPLE_SIZE));
        let hash = self
            .candidates
            .iter()
            .fold(self.seen_bytes, |hash, candidate| xxh3_64_with_seed(candidate, hash));
        (0..size)
            .map(|slice| {
                self.candidates[(slice * candidates + hash as usize % candidates) / size].clone()
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sampled_rows_and_their_threshold_estimate_the_number_of_rows() {
        let mut sampler = Sampler::new();
        (0..60_000u32).for_each(|row| {
            sampler.estimate_rows(&(row % 10_000).to_be_bytes(), (row % 20_000).into())
        });
        let SkewSample { rows, threshold, .. } = sampler.finish().1;
        assert!(rows.len() == MAX_ROWS && rows.iter().all(|row| row.1 <= threshold));
        assert!((16_000..24_000).contains(&(MAX_ROWS as u32 * (u32::MAX / threshold))));
    }

    #[test]
    fn a_long_group_is_cut_short_but_not_where_others_share_its_start() {
        let sample = |shared_bytes: usize| {
            let mut sampler = Sampler::new();
            for key in 0..10_000u32 {
                let group = [&vec![b'/'; shared_bytes], &key.to_be_bytes()[..], &[0; 999]].concat();
                sampler.observe(&group, 100);
            }
            sampler.finish().0
        };
        for shared_bytes in [0, 150, 3000] {
            let keys = sample(shared_bytes);
            assert!(keys.len() == SAMPLE_SIZE && keys.is_sorted_by(|a, b| a < b));
            assert!(keys.iter().all(|key| key.len() < shared_bytes + 4 + KEY_BYTES));
        }
    }

    #[test]
    fn the_samples_of_similar_runs_leave_no_wide_gap() {
        let sample = |run: u32| {
            let mut sampler = Sampler::new();
            (0..10_000u32).for_each(|key| sampler.observe(&(key * 100 + run).to_be_bytes(), 100));
            sampler.finish().0
        };
        let mut keys: Vec<_> = (0..100)
            .flat_map(sample)
            .map(|key| u32::from_be_bytes(key.try_into().unwrap()))
            .collect();
        keys.sort_unstable();
        assert!(keys.windows(2).all(|pair| pair[1] - pair[0] < 1_000_000 / 64 / 4));
    }
}
