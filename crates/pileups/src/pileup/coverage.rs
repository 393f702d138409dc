//! Adds up many samples' coded pileups at every position of a window.
//!
//! Counts add up, so each interval and each exception goes straight to the sums. Whether a sample has
//! any depth does not, so her own depths are spelled out too. All of that passes over the [`Blocks`] in which
//! no read lies, since most windows of an exome have only a read or two.

use super::codec::split_piece;
use super::lookup::{add, for_each, for_each_edge};
use super::{Column, Pileup, Site};
use crate::window::WIDTH;
use std::mem::take;
use std::ops::Range;

/// The positions of a window. Each table has one more, for all that lies past them.
const END: usize = WIDTH as usize;

/// Some of the blocks into which a window's positions are divided.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Blocks(u32);

impl Blocks {
    /// The positions of each.
    pub const WIDTH: usize = END / u32::BITS as usize;
    /// The whole window.
    pub const ALL: Blocks = Blocks(u32::MAX);

    /// Adds those that have any of these offsets, which lie in the window.
    pub fn insert(&mut self, offsets: Range<usize>) {
        if !offsets.is_empty() {
            let (first, last) = (offsets.start / Blocks::WIDTH, (offsets.end - 1) / Blocks::WIDTH);
            self.0 |= u32::MAX << first & u32::MAX >> (u32::BITS as usize - 1 - last);
        }
    }

    /// Those that either has.
    pub fn union(self, other: Blocks) -> Blocks {
        Blocks(self.0 | other.0)
    }

    /// How many they are.
    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    /// The offsets of each, in order.
    pub fn iter(self) -> impl Iterator<Item = Range<usize>> {
        let own = (0..u32::BITS as usize).filter(move |block| self.0 >> block & 1 == 1);
        own.map(|block| block * Blocks::WIDTH..(block + 1) * Blocks::WIDTH)
    }
}

const _: () = assert!(Blocks::WIDTH * u32::BITS as usize == END);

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
    /// The blocks in which any sample has a read, and how many have one in each.
    blocks: Blocks,
    samples: [u64; u32::BITS as usize],
    /// Those of them that have no depth at each position.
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
    /// A bit for each block that has any of her steps.
    own_edges: u64,
    /// The blocks in which she has a read.
    own_blocks: Blocks,
    /// Buffers.
    head: Pileup,
    column: Column,
}

impl Coverage {
    /// One that changes nothing.
    pub fn new() -> Box<Coverage> {
        Box::new(Coverage {
            blocks: Blocks::default(),
            samples: [0; _],
            absent: [0; _],
            intervals: [0; _],
            blanks: [0; _],
            holes: [0; _],
            snvs: [0; _],
            own_steps: [0; _],
            own_depths: [0; _],
            own_edges: 0,
            own_blocks: Blocks::default(),
            head: Pileup::default(),
            column: Column::default(),
        })
    }

    /// Takes all that one sample has in the window, and returns her depth at each position.
    pub fn add(&mut self, mut value: &[u8], sign: Sign) -> Option<&[u64]> {
        for offsets in take(&mut self.own_blocks).iter() {
            self.own_steps[offsets.clone()].fill(0);
            self.own_depths[offsets].fill(0);
        }
        self.own_edges = 0;
        while !value.is_empty() {
            let piece;
            (piece, value) = split_piece(value)?;
            self.add_piece(piece, sign)?;
        }
        let mut covering = 0;
        for (block, offsets) in Blocks::ALL.iter().enumerate() {
            if covering == 0 && self.own_edges >> block & 1 == 0 {
                continue;
            }
            self.own_blocks.insert(offsets.clone());
            add(&mut self.samples[block], sign.times(1));
            for offset in offsets {
                add(&mut covering, self.own_steps[offset]);
                let depth = self.own_depths[offset].wrapping_add(covering);
                self.own_depths[offset] = depth;
                if depth == 0 {
                    add(&mut self.absent[offset], sign.times(1));
                }
            }
        }
        self.blocks = self.blocks.union(self.own_blocks);
        Some(&self.own_depths[..END])
    }

    fn add_piece(&mut self, piece: &[u8], sign: Sign) -> Option<()> {
        let Coverage {
            intervals,
            blanks,
            holes,
            snvs,
            own_steps,
            own_depths,
            own_edges,
            head,
            column,
            ..
        } = self;
        let bits = &mut head.read_head(piece)?;
        for_each(bits, column, |cell, count| {
            add(&mut snvs[(cell / 8).min(END) * 2 + cell % 2], sign.times(count));
        })?;
        for_each_edge(bits, column, head.usual_length, None, |cell, change| {
            let cell = cell.min(2 * END);
            add(&mut intervals[cell], sign.times(change));
            add(&mut own_steps[cell / 2], change);
            *own_edges |= 1 << (cell / 2 / Blocks::WIDTH);
        })?;
        for_each(bits, column, |cell, count| {
            let change = if cell % 2 == 0 { count } else { count.wrapping_neg() };
            let offset = (cell / 2).min(END);
            add(&mut blanks[offset], sign.times(change));
            add(&mut own_steps[offset], change);
            *own_edges |= 1 << (offset / Blocks::WIDTH);
        })?;
        for_each(bits, column, |cell, count| {
            let cell = cell.min(2 * END);
            add(&mut holes[cell], sign.times(count));
            add(&mut own_depths[cell / 2], count.wrapping_neg());
        })
    }

    /// Applies the change to the positions of the window, and begins another. Returns the blocks that may have changed.
    pub fn move_into(&mut self, positions: &mut [SiteSums]) -> Blocks {
        let (mut intervals, mut blanks) = ([0; 2], 0);
        for offsets in self.blocks.iter() {
            let all = take(&mut self.samples[offsets.start / Blocks::WIDTH]);
            for (offset, SiteSums { samples, site }) in offsets.clone().zip(&mut positions[offsets])
            {
                add(samples, all.wrapping_sub(take(&mut self.absent[offset])));
                add(&mut blanks, take(&mut self.blanks[offset]));
                add(&mut site.depth, blanks);
                for (strand, intervals) in intervals.iter_mut().enumerate() {
                    let cell = 2 * offset + strand;
                    add(intervals, take(&mut self.intervals[cell]));
                    let bases = intervals.wrapping_sub(take(&mut self.holes[cell]));
                    add(&mut site.depth, bases);
                    add(
                        &mut site.reference[strand],
                        bases.wrapping_sub(take(&mut self.snvs[cell])),
                    );
                }
            }
        }
        take(&mut self.blocks)
    }

    /// The blocks in which the last sample may have any depth.
    pub fn last_blocks(&self) -> Blocks {
        self.own_blocks
    }

    /// That sample's depth at each position.
    pub fn last_depths(&self) -> &[u64] {
        &self.own_depths[..END]
    }
}
