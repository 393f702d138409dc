//! A histogram of durations, in the form that Prometheus takes.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How many durations fell into each of some fixed buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// For each of `Histogram::BOUNDS_US`, the durations above the last bound and up to this one.
    /// Then those above all.
    pub counts: [u64; 14],
    /// The sum of all durations, in microseconds.
    pub sum_us: u64,
}

impl Histogram {
    /// The buckets' upper bounds, in microseconds.
    pub const BOUNDS_US: [u64; 13] = [
        100,
        300,
        1_000,
        3_000,
        10_000,
        30_000,
        100_000,
        300_000,
        1_000_000,
        3_000_000,
        10_000_000,
        30_000_000,
        100_000_000,
    ];

    /// Counts one duration.
    pub fn observe(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|bound| *bound < us)] += 1;
        self.sum_us += us;
    }
}
