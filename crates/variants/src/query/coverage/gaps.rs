//! The stretches in which a sample's depth is under a bound.
//!
//! A window without reads has no pileup. So the holders tell where the depth is reached, and the gaps are the rest.

use super::pileups::Held;
use sluice_pileups::pileup::{self, Sign};
use std::ops::Range;

/// Ascending positions from 0, of which no two ranges touch.
#[derive(Clone, Default)]
pub struct Covered(pub Vec<Range<u32>>);

impl Covered {
    /// Adds positions that follow its own.
    pub fn push(&mut self, range: Range<u32>) {
        match self.0.last_mut().filter(|last| last.end == range.start) {
            Some(last) => last.end = range.end,
            None => self.0.push(range),
        }
    }

    /// What it leaves of a range that has all of it.
    pub fn gaps_in(&self, whole: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let starts = [whole.start].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([whole.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }
}

/// The most memory that a pileup's [`measure`] takes, which is when every other position is a gap.
pub fn most_bytes_of(held: &Held) -> usize {
    let ranges = held.overlaps.iter().map(|(_, offsets)| offsets.len().div_ceil(2).max(4));
    ranges.map(|ranges| size_of::<Covered>() + ranges * size_of::<Range<u32>>()).sum()
}

/// Where each pileup has this depth, in each region that touches its window.
pub fn measure(held: &[Held], least: u64) -> Option<Vec<Covered>> {
    let (mut coverage, mut found) = (pileup::Coverage::new(), Vec::new());
    for Held { window, pileup, overlaps, .. } in held {
        let depths = coverage.add(pileup, Sign::Plus)?;
        for (_, offsets) in overlaps.iter() {
            let mut covered = Covered::default();
            for offset in offsets.clone().filter(|offset| depths[*offset] >= least) {
                let position = window.start() as u32 + offset as u32;
                covered.push(position..position + 1);
            }
            found.push(covered);
        }
    }
    Some(found)
}
