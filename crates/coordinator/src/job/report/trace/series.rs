//! Sums in a fixed number of cells. When they run out, neighbours merge, so nothing grows with the
//! job.

use rustc_hash::FxHashMap;
use sluice_slots::NodeId;
use std::ops::Range;

const BUCKETS: usize = 192;
const FIRST_BUCKET_S: f64 = 0.005;
const MATRIX_SIDE: usize = 64;

/// The width of the buckets that reach to `end_s`.
pub(super) fn bucket_s(end_s: f64) -> f64 {
    let mut width_s = FIRST_BUCKET_S;
    while end_s >= width_s * BUCKETS as f64 {
        width_s *= 2.0;
    }
    width_s
}

/// Seconds of some activity, by bucket of time. Until there are any, it takes no room.
#[derive(Clone, Default)]
pub(super) struct Series {
    bucket_s: f64,
    seconds: Vec<f32>,
}

impl Series {
    /// Adds `weight` seconds for each second of the span.
    pub fn add(&mut self, span: Range<f64>, weight: f64) {
        self.reach(span.end);
        let width = self.bucket_s;
        for index in (span.start / width) as usize..=((span.end / width) as usize).min(BUCKETS - 1)
        {
            let overlap =
                span.end.min((index + 1) as f64 * width) - span.start.max(index as f64 * width);
            self.seconds[index] += (overlap.max(0.0) * weight) as f32;
        }
    }

    pub fn absorb(&mut self, other: Series) {
        for (index, seconds) in other.seconds.iter().enumerate().filter(|(_, busy)| **busy > 0.0) {
            // No edge of a bucket lies within a narrower one, so its middle stands for it.
            let middle_s = (index as f64 + 0.5) * other.bucket_s;
            self.reach(middle_s.max(other.bucket_s * (BUCKETS / 2) as f64));
            self.seconds[(middle_s / self.bucket_s) as usize] += seconds;
        }
    }

    /// The mean weight in each bucket until `end_s`, which is no earlier than anything that was
    /// added.
    pub fn means(mut self, end_s: f64) -> impl Iterator<Item = f32> {
        self.reach(end_s);
        let width = self.bucket_s;
        let covered = move |index: usize| (end_s - index as f64 * width).min(width) as f32;
        let used = self.seconds.into_iter().take((end_s / width).ceil() as usize);
        used.enumerate().map(move |(index, seconds)| seconds / covered(index).max(1e-6))
    }

    fn reach(&mut self, end_s: f64) {
        if self.seconds.is_empty() {
            *self = Series { bucket_s: bucket_s(end_s), seconds: vec![0.0; BUCKETS] };
        }
        while end_s >= self.bucket_s * BUCKETS as f64 {
            self.bucket_s *= 2.0;
            fold(&mut self.seconds, |sum, more| *sum += more);
        }
    }
}

/// Merges each pair of neighbours, which leaves the upper half empty.
fn fold<T: Default>(cells: &mut [T], merge: impl Fn(&mut T, T)) {
    for index in 1..cells.len() {
        let cell = std::mem::take(&mut cells[index]);
        if index % 2 == 0 { cells[index / 2] = cell } else { merge(&mut cells[index / 2], cell) }
    }
}

/// Bytes by sender and receiver.
#[derive(Default)]
pub(super) struct Grid {
    pub senders: Axis,
    pub receivers: Axis,
    rows: Vec<Vec<u64>>,
}

/// Workers in the order of their first transfer.
#[derive(Default)]
pub(super) struct Axis {
    workers: Vec<NodeId>,
    places: FxHashMap<NodeId, usize>,
    folds: u32,
}

impl Axis {
    /// A worker's line. If it needs one more than there are, `fold` is called to make room.
    fn line(&mut self, worker: NodeId, fold: impl FnOnce()) -> usize {
        let place = *self.places.entry(worker).or_insert_with(|| {
            self.workers.push(worker);
            self.workers.len() - 1
        });
        if place >> self.folds == MATRIX_SIDE {
            self.folds += 1;
            fold();
        }
        place >> self.folds
    }

    pub fn lines(&self) -> impl ExactSizeIterator<Item = &[NodeId]> {
        self.workers.chunks(1 << self.folds)
    }
}

impl Grid {
    pub fn add(&mut self, from: NodeId, to: NodeId, bytes: u64) {
        let rows = &mut self.rows;
        rows.resize_with(MATRIX_SIDE, Vec::new);
        let merge_rows = |sums: &mut Vec<u64>, more: Vec<u64>| {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
        };
        let fold_row = |row: &mut Vec<u64>| fold(row, |sum, more| *sum += more);
        let row = self.senders.line(from, || fold(rows, merge_rows));
        let column = self.receivers.line(to, || rows.iter_mut().for_each(fold_row));
        rows[row].resize(MATRIX_SIDE, 0);
        rows[row][column] += bytes;
    }

    /// The bytes of a line that has several workers are given to its first.
    pub fn absorb(&mut self, other: &Grid) {
        for (senders, row) in other.senders.lines().zip(&other.rows) {
            for (receivers, bytes) in other.receivers.lines().zip(row) {
                self.add(senders[0], receivers[0], *bytes);
            }
        }
    }

    pub fn bytes(&self) -> Vec<Vec<u64>> {
        let (rows, columns) = (self.senders.lines().len(), self.receivers.lines().len());
        self.rows[..rows].iter().map(|row| row[..columns].to_vec()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_keeps_its_place_however_often_the_buckets_widen() {
        let mut series = Series::default();
        series.add(0.0..0.5, 1.0);
        series.add(1024.0..2048.0, 0.5);
        let width = bucket_s(3000.0);
        let means: Vec<_> = series.means(3000.0).map(f64::from).collect();
        assert!((BUCKETS / 2..=BUCKETS).contains(&means.len()));
        assert!((means[0] * width - 0.5).abs() < 1e-3);
        assert!((means[(1500.0 / width) as usize] - 0.5).abs() < 1e-3);
        assert!((means.iter().sum::<f64>() * width - 512.5).abs() < 1e-2);
    }

    #[test]
    fn a_grid_of_a_thousand_workers_is_small_and_loses_no_byte() {
        let mut grid = Grid::default();
        (0..1000).for_each(|from| grid.add(NodeId(from), NodeId(from % 100), 1 + u64::from(from)));
        let bytes = grid.bytes();
        assert_eq!((bytes.len(), bytes[0].len()), (63, 50));
        for (row, senders) in bytes.iter().zip(grid.senders.lines()) {
            for (cell, receivers) in row.iter().zip(grid.receivers.lines()) {
                let sent = senders.iter().filter(|from| receivers.contains(&NodeId(from.0 % 100)));
                assert_eq!(*cell, sent.map(|from| 1 + u64::from(from.0)).sum::<u64>());
            }
        }
    }
}
