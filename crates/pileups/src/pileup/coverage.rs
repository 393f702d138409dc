//! Adds up many samples' coded pileups at every position of a window.
//!
//! Counts add up, so each interval and each exception goes straight to the sums. Whether a sample has
//! any depth does not, so her own depths are spelled out too.

use super::codec::split_piece;
use super::lookup::{add, for_each, for_each_edge};
use super::{Column, Pileup, Site};
use crate::window::WIDTH;
use std::mem::take;

/// The positions of a window. Each table has one more, for all that lies past them.
const END: usize = WIDTH as usize;

/// Whether a sample is put into some sums, or taken out of them.
#[derive(Clone, Copy)]
pub enum Sign {
    /// It is added.
    Plus = 1,
    /// It is taken away.
    Minus = -1,
}

impl Sign {
    /// What to add to a sum that wraps.
    #[inline]
    pub fn times(self, count: u64) -> u64 {
        count.wrapping_mul(self as i64 as u64)
    }
}

/// What all samples together have at one position.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SiteSums {
    /// How many have any depth.
    pub samples: u64,
    /// The samples' sites, added up.
    pub site: Site,
}

/// A change to the [`SiteSums`] of a window. All numbers wrap, since it may be negative.
pub struct Coverage {
    samples: u64,
    /// Those that have no depth at each position.
    absent: [u64; END],
    /// On each strand, how many more intervals cover a position than the one before.
    intervals: [u64; 2 * (END + 1)],
    /// The same for blanks, which have no strand.
    blanks: [u64; END + 1],
    holes: [u64; 2 * (END + 1)],
    snvs: [u64; 2 * (END + 1)],
    /// How many more of one sample's intervals and blanks cover a position than the one before.
    own_steps: [u64; END + 1],
    /// Her depths. Until they are known, her holes are subtracted here.
    own_depths: [u64; END + 1],
    /// Buffers.
    head: Pileup,
    column: Column,
}

impl Coverage {
    /// One that changes nothing.
    pub fn new() -> Box<Coverage> {
        Box::new(Coverage {
            samples: 0,
            absent: [0; _],
            intervals: [0; _],
            blanks: [0; _],
            holes: [0; _],
            snvs: [0; _],
            own_steps: [0; _],
            own_depths: [0; _],
            head: Pileup::default(),
            column: Column::default(),
        })
    }

    /// Takes all that one sample has in the window, and returns her depth at each position.
    pub fn add(&mut self, mut value: &[u8], sign: Sign) -> Option<&[u64]> {
        self.own_steps.fill(0);
        self.own_depths.fill(0);
        while !value.is_empty() {
            let piece;
            (piece, value) = split_piece(value)?;
            self.add_piece(piece, sign)?;
        }
        let mut covering = 0;
        for offset in 0..END {
            add(&mut covering, self.own_steps[offset]);
            let depth = self.own_depths[offset].wrapping_add(covering);
            self.own_depths[offset] = depth;
            if depth == 0 {
                add(&mut self.absent[offset], sign.times(1));
            }
        }
        add(&mut self.samples, sign.times(1));
        Some(&self.own_depths[..END])
    }

    fn add_piece(&mut self, piece: &[u8], sign: Sign) -> Option<()> {
        let Coverage {
            intervals, blanks, holes, snvs, own_steps, own_depths, head, column, ..
        } = self;
        let bits = &mut head.read_head(piece)?;
        for_each(bits, column, |cell, count| {
            add(&mut snvs[(cell / 8).min(END) * 2 + cell % 2], sign.times(count));
        })?;
        for_each_edge(bits, column, head.usual_length, None, |cell, change| {
            let cell = cell.min(2 * END);
            add(&mut intervals[cell], sign.times(change));
            add(&mut own_steps[cell / 2], change);
        })?;
        for_each(bits, column, |cell, count| {
            let change = if cell % 2 == 0 { count } else { count.wrapping_neg() };
            let offset = (cell / 2).min(END);
            add(&mut blanks[offset], sign.times(change));
            add(&mut own_steps[offset], change);
        })?;
        for_each(bits, column, |cell, count| {
            let cell = cell.min(2 * END);
            add(&mut holes[cell], sign.times(count));
            add(&mut own_depths[cell / 2], count.wrapping_neg());
        })
    }

    /// Applies the change to all positions of the window, and begins another.
    pub fn move_into(&mut self, positions: &mut [SiteSums]) {
        let (all, mut intervals, mut blanks) = (take(&mut self.samples), [0; 2], 0);
        for (offset, SiteSums { samples, site }) in positions[..END].iter_mut().enumerate() {
            add(samples, all.wrapping_sub(take(&mut self.absent[offset])));
            add(&mut blanks, take(&mut self.blanks[offset]));
            add(&mut site.depth, blanks);
            for (strand, intervals) in intervals.iter_mut().enumerate() {
                let cell = 2 * offset + strand;
                add(intervals, take(&mut self.intervals[cell]));
                let bases = intervals.wrapping_sub(take(&mut self.holes[cell]));
                add(&mut site.depth, bases);
                add(&mut site.reference[strand], bases.wrapping_sub(take(&mut self.snvs[cell])));
            }
        }
    }
}
