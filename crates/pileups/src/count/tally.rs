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

#[cfg(test)]
mod tests {
    use super::{Holes, LANES, Logs, Tally, Track, WIDTH};
    use crate::count::lanes::with_lanes;
    use crate::pileup::{Allele, Change, Pileup, Room, ShortIndel};
    use crate::simd::Simd;
    use proptest::collection::vec;
    use proptest::prelude::{any, prop_oneof};
    use std::collections::BTreeMap;

    const LAST: i16 = WIDTH as i16 - 1;

    proptest::proptest! {
        #[test]
        fn every_width_counts_each_cell_however_often_it_was_logged(
            cells in vec((0..Track::Hole.first(), 1..800usize), 0..20),
            late_cells in vec((Track::Blank.first()..Track::CELLS as u16, 1..800usize), 0..20),
            masks in vec(
                (prop_oneof![-1..130i16, LAST - 70..=LAST, 0..LAST], any::<u64>(), 0..2u16, 1..400usize),
                0..12,
            ),
        ) {
            let (mut logs, mut sums) = (Logs::default(), BTreeMap::new());
            for (cell, times) in cells.into_iter().chain(late_cells) {
                logs.cells.extend(std::iter::repeat_n(cell, times));
                *sums.entry(cell).or_insert(0) += times as u64;
            }
            for (offset, bits, strand, times) in masks {
                let mut mask = 0;
                for (lane, at) in (0..LANES).zip(offset..=LAST) {
                    if at >= 0 && bits >> lane & 1 == 1 {
                        mask |= 1 << lane;
                        *sums.entry(Track::Hole.cell(2 * at as usize) + strand).or_insert(0) += times as u64;
                    }
                }
                logs.holes.extend(std::iter::repeat_n(Holes { mask, offset, strand }, times));
            }
            let (mut tally, mut pileup) = (Tally::new(), Pileup::default());
            for simd in Simd::available().chain([Simd::PORTABLE]) {
                with_lanes!(simd, |lanes| tally.count(lanes, &logs, &mut pileup.columns));
                let counted = Track::ALL.into_iter().zip(&pileup.columns).flat_map(|(track, column)| {
                    column.iter().map(move |(cell, count)| (track.first() + cell, count))
                });
                assert!(counted.eq(sums.clone()), "{simd:?}");
            }
        }

        #[test]
        fn short_indels_get_the_code_of_their_alleles(
            reads in vec((prop_oneof![0..4u16, 0..WIDTH as u16], any::<bool>(), 1..=32u32, any::<u16>(), 0..2u64), 0..600),
        ) {
            let (mut short, mut alleles) = (Vec::new(), Vec::new());
            for (offset, inserts, length, codes, strand) in reads {
                let length = if inserts { 1 + length % 3 } else { length };
                let letters = [8, 4, 0].map(|shift| b"NACNGNNNTNNNNNNN"[usize::from(codes >> shift & 15)]);
                let change = match inserts {
                    true => Change::Insertion(letters[..length as usize].into()),
                    false => Change::Deletion(length),
                };
                short.push(ShortIndel::new(offset.into(), inserts, length, codes, strand as usize));
                alleles.push((Allele { offset, change }, [1 - strand, strand]));
            }
            let (mut pileup, mut found, mut expected) = (Pileup::default(), Vec::new(), Vec::new());
            Tally::new().sort(&mut short);
            pileup.encode_with(&short, &mut Room::default(), &mut found);
            pileup.set_indels(alleles);
            pileup.encode(&mut expected);
            assert_eq!(found, expected);
        }
    }
}
