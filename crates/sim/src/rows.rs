//! Where the rows of a modelled job's output lie among its keys, and which of them a mapper sees.
//!
//! Most rows are spread evenly, and each is seen in few files. A few sites of deep coverage have
//! many rows, which most files show. So a sample misjudges where the work is, as the real one does.

use crate::worker::key;
use sluice_protocol::SkewSample;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Where the hot sites begin.
const HOT_SITES: [f64; 4] = [0.21, 0.46, 0.77, 0.9];
/// Each has so many rows, unless that would make it wider than [`MAX_HOT_WIDTH`].
const HOT_ROWS: f64 = 600.0;
const MAX_HOT_WIDTH: f64 = 0.01;
/// It has so many times the usual rows for each key.
const HOT_DENSITY: f64 = 6.0;
/// The share of the files that show each of its rows.
const HOT_FREQUENCY: f64 = 0.3;
/// The rows that stand for all in the mappers' samples.
const SAMPLED_ROWS: f64 = 16384.0;

/// The rows of a job's output.
#[derive(Clone, Copy, Debug)]
pub struct Rows(pub f64);

impl Rows {
    /// The stretches of keys over which rows are evenly spread, and the share of all that each has.
    /// The first is all keys.
    fn stretches(self) -> impl Iterator<Item = (Range<f64>, f64)> {
        let width = (HOT_ROWS / HOT_DENSITY / self.0).min(MAX_HOT_WIDTH);
        let share = (HOT_DENSITY - 1.0) * width;
        let hot = HOT_SITES.map(|start| (start..start + width, share));
        std::iter::once((0.0..1.0, 1.0 - share * hot.len() as f64)).chain(hot)
    }

    /// How many times the mean number of rows for each key these keys have.
    pub(crate) fn density(self, keys: &Range<f64>) -> f64 {
        let within = |(stretch, share): (Range<f64>, f64)| {
            let overlap = stretch.end.min(keys.end) - stretch.start.max(keys.start);
            share * overlap.max(0.0) / (stretch.end - stretch.start)
        };
        self.stretches().map(within).sum::<f64>() / (keys.end - keys.start).max(f64::MIN_POSITIVE)
    }

    /// A mapper's sample of the rows among these keys, if it has this part of a file's reads there.
    pub(crate) fn sample(self, file: u32, keys: &Range<f64>, depth: f64, sample: &mut SkewSample) {
        let chance = |of: [u64; 2]| {
            xxh3_64(of.map(u64::to_le_bytes).as_flattened()) as f64 / u64::MAX as f64
        };
        let sampled = self.0.min(SAMPLED_ROWS);
        for (index, (stretch, share)) in self.stretches().enumerate() {
            let rows = (sampled * share).round();
            let place =
                |row| stretch.start + (stretch.end - stretch.start) * (row as f64 + 0.5) / rows;
            let is_seen = |place: &f64| {
                // A twentieth of the rows are in a typical file, and most are in one of a hundred.
                let usual = (0.001 / chance([place.to_bits(), u64::MAX]).powi(2)).min(0.7);
                let frequency = if index == 0 { usual } else { HOT_FREQUENCY };
                chance([place.to_bits(), file.into()]) < frequency * depth
            };
            let seen = (0..rows as u32).map(place).filter(|it| keys.contains(it)).filter(is_seen);
            sample.rows.extend(seen.map(|place| (key(place), 0)));
        }
        sample.rows.sort_unstable();
        sample.threshold = (f64::from(u32::MAX) * sampled / self.0) as u32;
    }
}
