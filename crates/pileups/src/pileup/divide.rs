//! Divides a pileup by position, so that several reducers can share a window.
//!
//! A share shows exactly what the pileup does at its own positions, and nothing at any other.

use super::{Column, Pileup, Track};
use crate::window::WIDTH;
use std::ops::Range;

impl Pileup {
    /// One share for each of some ranges that cover the window in order. A range may begin inside
    /// the one before, but may not end before it.
    pub fn shares(self, ranges: impl Iterator<Item = Range<u16>>) -> impl Iterator<Item = Pileup> {
        let ranges = Vec::from_iter(ranges);
        let ends = Vec::from_iter(ranges.iter().map(|range| range.end));
        let overlaps = |(index, range): (usize, &Range<u16>)| {
            let is_shared = index > 0 && range.start < ends[index - 1];
            is_shared.then(|| self.clone().divide(&[range.start, range.end]).nth(1))?
        };
        let overlapping = Vec::from_iter(ranges.iter().enumerate().map(overlaps));
        let disjoint = Vec::from_iter(self.divide(&ends[..ends.len() - 1]));
        overlapping.into_iter().zip(disjoint).map(|(share, disjoint)| share.unwrap_or(disjoint))
    }

    /// One share for the offsets before each of `bounds`, which must not fall, and one for the
    /// rest.
    pub fn divide(mut self, bounds: &[u16]) -> impl Iterator<Item = Pileup> {
        self.spell_out_intervals_across(bounds);
        let end_of = |piece: usize| bounds.get(piece).copied().unwrap_or(WIDTH as u16);
        // What runs on from one share into the next: intervals on each strand, and blanks.
        let (mut start, mut intervals, mut blanks) = (0, [0u64; 2], 0u64);
        (0..=bounds.len()).map(end_of).map(move |end| {
            let mut columns = Track::ALL.map(|track| {
                let cells = if track == Track::Snv { 8 } else { 2 };
                self.column(track).between(start * cells, end * cells)
            });
            let [_, open, close, _, blank, _] = &mut columns;
            if start < end {
                for strand in 0..2 {
                    open.add(2 * start + strand, intervals[usize::from(strand)]);
                    intervals[usize::from(strand)] =
                        open.lane(strand).wrapping_sub(close.lane(strand));
                }
                blank.add(2 * start, blanks);
                blanks = blank.lane(0).wrapping_sub(blank.lane(1));
                if end < WIDTH as u16 {
                    close.add(2 * end, intervals[0]);
                    close.add(2 * end + 1, intervals[1]);
                    blank.add(2 * end + 1, blanks);
                }
            }
            let indels = self.indels.extract_if(.., |indel| indel.0.offset < end).collect();
            start = end;
            Pileup { usual_length: self.usual_length, columns, indels }
        })
    }

    /// Whether it shows nothing.
    pub fn is_empty(&self) -> bool {
        self.indels.is_empty() && self.columns.iter().all(|column| column.cells.is_empty())
    }

    /// Moves the intervals of the usual length that a partition bound would shorten to the columns
    /// for any length.
    fn spell_out_intervals_across(&mut self, bounds: &[u16]) {
        let length = self.usual_length;
        let fits = |(cell, _): &(u16, u64)| {
            let next = bounds.get(bounds.partition_point(|bound| *bound <= cell / 2));
            next.is_none_or(|bound| cell / 2 + length <= *bound)
        };
        let [whole, open, close, ..] = &mut self.columns;
        let (fitting, across): (Vec<_>, Vec<_>) = whole.iter().partition(fits);
        let ends = across.iter().map(|(cell, count)| (cell.saturating_add(2 * length), *count));
        *close =
            Column::sum(close.iter().chain(ends.filter(|end| end.0 < 2 * WIDTH as u16)).collect());
        *open = Column::sum(open.iter().chain(across).collect());
        *whole = Column::sum(fitting);
    }
}

impl Column {
    fn between(&self, first: u16, end: u16) -> Column {
        let [from, to] = [first, end].map(|cell| self.cells.partition_point(|other| *other < cell));
        Column { cells: self.cells[from..to].to_vec(), counts: self.counts[from..to].to_vec() }
    }

    fn add(&mut self, cell: u16, count: u64) {
        match self.cells.binary_search(&cell) {
            Ok(index) => self.counts[index] = self.counts[index].saturating_add(count),
            Err(_) if count == 0 => {}
            Err(index) => {
                self.cells.insert(index, cell);
                self.counts.insert(index, count);
            }
        }
    }

    /// The sum of the even cells, or of the odd.
    fn lane(&self, parity: u16) -> u64 {
        self.iter()
            .filter(|entry| entry.0 % 2 == parity)
            .fold(0, |sum, entry| entry.1.wrapping_add(sum))
    }
}
