//! Adds up the logs of a builder.
//!
//! There is a counter for every cell. They are bytes, so that they stay in the nearest cache, and
//! so that one instruction adds a mask of holes to them. Only the groups of 64 that a log has
//! touched are scanned, so a pileup of one read is cheap too.

use super::builder::{Holes, Logs};
use super::lanes::{LANES, Lanes};
use crate::pileup::{Column, ShortIndel, Track};
use crate::window::WIDTH;

const GROUPS: usize = Track::CELLS / LANES;
/// The groups of one strand's holes. A mask may reach over either end of the window.
const STRAND_GROUPS: usize = 1 + WIDTH as usize / LANES + 1;

/// The masks of two groups reach a counter, and it keeps 1 when it is carried. So it cannot overflow
/// if it is carried after this many masks of either.
const MAX_MASKS: u8 = 127;

/// A load must wait for a store that it partly overlaps, as the masks of neighbouring reads do.
/// So the log is taken from this many places in turn.
const STREAMS: usize = 16;

/// With fewer indels, comparing them costs less than clearing and summing a radix sort's counters.
const MIN_RADIX_INDELS: usize = 256;

/// All counters are zero between uses.
#[repr(C, align(64))]
pub struct Tally {
    counters: [[u8; LANES]; GROUPS],
    /// The counters of the holes, before the two strands are interleaved.
    holes: [[u8; LANES]; 2 * STRAND_GROUPS],
    /// For each group of `counters`, 1 if it has been touched.
    touched: [u8; GROUPS + LANES],
    /// For each group of `holes`, how many masks have begun in it.
    masks: [u8; 2 * STRAND_GROUPS],
    /// What has been taken out of each cell's counter to make room. Only deep pileups need this.
    carried: Vec<u32>,
    has_carried: bool,
    /// The cells and counts of one column, with room after them.
    listed: (Vec<u16>, Vec<u8>),
    spare_indels: Vec<ShortIndel>,
}

impl Tally {
    #[inline(never)]
    pub fn new() -> Box<Tally> {
        Box::new(Tally {
            counters: [[0; _]; _],
            holes: [[0; _]; _],
            touched: [0; _],
            masks: [0; _],
            carried: Vec::new(),
            has_carried: false,
            listed: Default::default(),
            spare_indels: Vec::new(),
        })
    }

    /// Replaces the columns with the sums of the logs.
    #[inline(always)]
    pub fn count(
        &mut self,
        lanes: impl Lanes,
        logs: &Logs,
        columns: &mut [Column; Track::ALL.len()],
    ) {
        self.add_holes(lanes, &logs.holes);
        for cell in logs.cells.iter().map(|cell| usize::from(*cell)) {
            let counter = &mut self.counters.as_flattened_mut()[cell];
            *counter += 1;
            self.touched[cell / LANES] = 1;
            if *counter == u8::MAX {
                *counter = 1;
                self.carried()[cell] += u32::from(u8::MAX - 1);
            }
        }
        for (track, column) in Track::ALL.into_iter().zip(columns) {
            self.take(lanes, track, column);
        }
        self.has_carried = false;
    }

    #[inline(always)]
    fn add_holes(&mut self, lanes: impl Lanes, log: &[Holes]) {
        let stride = log.len().div_ceil(STREAMS);
        for first in 0..stride {
            let mut entry = first;
            while let Some(&Holes { mask, offset, strand }) = log.get(entry) {
                let start = (usize::from(strand) * STRAND_GROUPS + 1) * LANES;
                let at = start.wrapping_add_signed(offset.into());
                let counters = self.holes.as_flattened_mut()[at..].first_chunk_mut();
                lanes.increment(counters.expect("the holes have a margin"), mask);
                self.masks[at / LANES] += 1;
                if self.masks[at / LANES] == MAX_MASKS {
                    self.carry_holes(at / LANES);
                }
                entry += stride;
            }
        }
        let mut begun = 0;
        for start in [0, STRAND_GROUPS] {
            let mut masks = [0; LANES];
            masks[..STRAND_GROUPS].copy_from_slice(&self.masks[start..][..STRAND_GROUPS]);
            begun |= !lanes.below(&masks, 1);
        }
        self.masks.fill(0);
        let mut reached = (begun | begun >> 1) & ((1 << (STRAND_GROUPS - 2)) - 1);
        while reached != 0 {
            let group = reached.trailing_zeros() as usize;
            let forward = std::mem::replace(&mut self.holes[1 + group], [0; _]);
            let reverse = std::mem::replace(&mut self.holes[STRAND_GROUPS + 1 + group], [0; _]);
            let first = usize::from(Track::Hole.first()) / LANES + 2 * group;
            let pairs = self.counters[first..first + 2].as_flattened_mut().as_chunks_mut().0;
            for lane in 0..LANES {
                pairs[lane] =
                    (u16::from(forward[lane]) | u16::from(reverse[lane]) << 8).to_le_bytes();
            }
            self.touched[first..first + 2].fill(1);
            reached &= reached - 1;
        }
    }

    /// Makes room in the counters that the masks of this group reach.
    #[cold]
    fn carry_holes(&mut self, group: usize) {
        self.masks[group] = 1;
        let strand = group / STRAND_GROUPS;
        for group in [group, group + 1] {
            let counters = self.holes[group];
            self.holes[group] = counters.map(|counter| counter.min(1));
            // The margins have only zeros, so it does no harm that their cells are other tracks'.
            let first = usize::from(Track::Hole.first()) + group % STRAND_GROUPS * 2 * LANES;
            let pairs = self.carried()[first - 2 * LANES + strand..].as_chunks_mut::<2>().0;
            for (pair, counter) in pairs.iter_mut().zip(counters) {
                pair[0] += u32::from(counter.saturating_sub(1));
            }
        }
    }

    #[cold]
    fn carried(&mut self) -> &mut [u32] {
        self.has_carried = true;
        self.carried.resize(Track::CELLS, 0);
        &mut self.carried
    }

    /// Moves a track's counts to its column.
    #[inline(always)]
    fn take(&mut self, lanes: impl Lanes, track: Track, column: &mut Column) {
        let ((cells, counts), mut found) = (&mut self.listed, 0);
        let first = usize::from(track.first());
        let next = Track::ALL.get(track as usize + 1);
        let end = next.map_or(Track::CELLS, |next| next.first().into()) / LANES;
        for start in (first / LANES..end).step_by(LANES) {
            let flags = self.touched[start..].first_chunk().expect("the flags have a margin");
            let mut touched = !lanes.below(flags, 1) & super::bases::first_lanes(end - start);
            while touched != 0 {
                let group = start + touched.trailing_zeros() as usize;
                let room = cells[found..].first_chunk_mut().zip(counts[found..].first_chunk_mut());
                let Some(room) = room else {
                    cells.resize(2 * found + LANES, 0);
                    counts.resize(2 * found + LANES, 0);
                    continue;
                };
                found += lanes.list(&self.counters[group], (group * LANES - first) as u16, room);
                (self.counters[group], self.touched[group]) = ([0; _], 0);
                touched &= touched - 1;
            }
        }
        column.clear();
        column.cells.extend_from_slice(&cells[..found]);
        column.counts.extend(counts[..found].iter().map(|count| u64::from(*count)));
        if self.has_carried {
            for (cell, count) in column.cells.iter().zip(&mut column.counts) {
                *count += u64::from(std::mem::take(&mut self.carried[first + usize::from(*cell)]));
            }
        }
    }

    /// Sorts indels by their alleles.
    pub fn sort(&mut self, indels: &mut [ShortIndel]) {
        if indels.len() < MIN_RADIX_INDELS {
            return indels.sort_unstable();
        }
        let spare = &mut self.spare_indels;
        spare.resize(indels.len(), ShortIndel::default());
        sort_by_digit::<{ ShortIndel::CHANGES }>(indels, spare, ShortIndel::change_number);
        sort_by_digit::<{ WIDTH as usize }>(spare, indels, |indel| indel.offset().into());
    }
}

/// One pass of a radix sort.
fn sort_by_digit<const DIGITS: usize>(
    from: &[ShortIndel],
    to: &mut [ShortIndel],
    digit: impl Fn(ShortIndel) -> usize,
) {
    let (mut places, mut sum) = ([0u32; DIGITS], 0);
    from.iter().for_each(|indel| places[digit(*indel)] += 1);
    for place in &mut places {
        sum += std::mem::replace(place, sum);
    }
    for indel in from {
        let place = &mut places[digit(*indel)];
        to[*place as usize] = *indel;
        *place += 1;
    }
}
