//! Adds up the logs of a builder.
//!
//! There is a counter for every cell. They are bytes, so that they stay in the nearest cache, and
//! so that one instruction adds a mask of holes to them. Only the groups of 64 that a log has
//! touched are scanned, so a pileup of one read is cheap too.

use super::builder::{Holes, Logs};
use super::lanes::{LANES, Lanes};
use super::planes::{MAX_TAKEN, Planes, ReadHoles, STRAND_WORDS, WORDS};
use crate::pileup::{Column, Counters, DenseShape, ShortIndel, Track};
use crate::window::WIDTH;
use std::ops::Range;

const GROUPS: usize = Track::CELLS / LANES;
/// The groups of one strand's holes, which are numbered as the words of a plane are.
const STRAND_GROUPS: usize = STRAND_WORDS;
const WINDOW_GROUPS: usize = WIDTH as usize / LANES;
const HOLE_GROUPS: Range<usize> =
    Track::Hole.first() as usize / LANES..Track::Blank.first() as usize / LANES;

/// The masks of two groups reach a counter, and it keeps 1 when it is carried. So it cannot overflow
/// if it is carried after this many masks of either, even when the planes are added.
const MAX_MASKS: u8 = (u8::MAX - 1 - MAX_TAKEN) / 2;

/// The holes of fewer reads are sooner added to the counters than taken out of the planes.
const MIN_PLANE_READS: usize = 48;
/// Nor are fewer likely to be [dense](DenseShape).
const MIN_DENSE_ENTRIES: usize = 64;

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
    /// The counters of the last pileup's holes, if they were dense.
    dense: Counters,
    planes: Planes,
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
            dense: [0; _],
            planes: Planes::new(),
            touched: [0; _],
            masks: [0; _],
            carried: Vec::new(),
            has_carried: false,
            listed: Default::default(),
            spare_indels: Vec::new(),
        })
    }

    /// Replaces the columns with the sums of the logs. If it returns a shape, the holes are not in their column but
    /// [dense](Tally::dense_holes).
    #[inline(always)]
    pub fn count(
        &mut self,
        lanes: impl Lanes,
        logs: &Logs,
        columns: &mut [Column; Track::ALL.len()],
    ) -> Option<DenseShape> {
        self.add_holes(lanes, logs);
        let may_be_dense =
            !self.has_carried && logs.holes.len() + logs.read_holes.len() >= MIN_DENSE_ENTRIES;
        let shape = if may_be_dense { self.take_dense_holes() } else { None };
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
        shape
    }

    pub fn dense_holes(&self) -> &Counters {
        &self.dense
    }

    #[inline(always)]
    fn take_dense_holes(&mut self) -> Option<DenseShape> {
        let counters = self.counters[HOLE_GROUPS].as_flattened_mut();
        let counters: &mut Counters =
            counters.try_into().expect("the holes have two cells a position");
        let shape = DenseShape::of(counters)?;
        self.dense = *counters;
        counters.fill(0);
        self.touched[HOLE_GROUPS].fill(0);
        Some(shape)
    }

    /// Adds a mask to the counters of the holes from this one on.
    #[inline(always)]
    fn add_mask(&mut self, lanes: impl Lanes, at: usize, mask: u64) {
        let counters = self.holes.as_flattened_mut()[at..].first_chunk_mut();
        lanes.increment(counters.expect("the holes have a margin"), mask);
        self.masks[at / LANES] += 1;
        if self.masks[at / LANES] == MAX_MASKS {
            self.carry_holes(at / LANES);
        }
    }

    /// Adds the holes of whole reads to the counters, and returns a bit for each of a strand's groups that it has touched.
    #[inline(always)]
    fn add_read_holes(&mut self, lanes: impl Lanes, log: &[ReadHoles]) -> u64 {
        let mut touched = [0u8; 2 * LANES];
        if log.len() < MIN_PLANE_READS {
            for &ReadHoles { masks, word } in log {
                for (group, mask) in (usize::from(word)..).zip(masks) {
                    lanes.increment(&mut self.holes[group], mask);
                    touched[group] |= u8::from(mask != 0);
                }
            }
            const { assert!(MIN_PLANE_READS <= MAX_TAKEN as usize) };
        } else {
            in_turns(
                log,
                #[inline(always)]
                |holes| {
                    self.planes.add(lanes, holes);
                    touched[usize::from(holes.word)..][..WORDS].fill(1);
                },
            );
            for group in (0..2 * STRAND_GROUPS).filter(|group| touched[*group] > 0) {
                let (carried, has_carried) = (&mut self.carried, &mut self.has_carried);
                let carry = |lane: usize, count: u32| {
                    *has_carried = true;
                    carried.resize(Track::CELLS, 0);
                    carried[first_cell_of(group) + 2 * lane] += count;
                };
                self.planes.take(lanes, group, &mut self.holes[group], carry);
            }
            self.planes.reset();
        }
        let of_strand = |start: usize| {
            !lanes.below(touched[start..].first_chunk().expect("it is long enough"), 1)
        };
        of_strand(0) | of_strand(STRAND_GROUPS)
    }

    #[inline(always)]
    fn add_holes(&mut self, lanes: impl Lanes, logs: &Logs) {
        in_turns(
            &logs.holes,
            #[inline(always)]
            |Holes { mask, offset, strand }| {
                let start = (usize::from(strand) * STRAND_GROUPS + 1) * LANES;
                self.add_mask(lanes, start.wrapping_add_signed(offset.into()), mask);
            },
        );
        let touched = self.add_read_holes(lanes, &logs.read_holes);
        let mut begun = 0;
        for start in [0, STRAND_GROUPS] {
            let mut masks = [0; LANES];
            masks[..STRAND_GROUPS].copy_from_slice(&self.masks[start..][..STRAND_GROUPS]);
            begun |= !lanes.below(&masks, 1);
        }
        self.masks.fill(0);
        let mut reached = (begun | (begun | touched) >> 1) & ((1 << WINDOW_GROUPS) - 1);
        while reached != 0 {
            let group = reached.trailing_zeros() as usize;
            let forward = std::mem::replace(&mut self.holes[1 + group], [0; _]);
            let reverse = std::mem::replace(&mut self.holes[STRAND_GROUPS + 1 + group], [0; _]);
            let first = HOLE_GROUPS.start + 2 * group;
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
        for group in [group, group + 1] {
            let counters = self.holes[group];
            self.holes[group] = counters.map(|counter| counter.min(1));
            // The margins have only zeros, so it does no harm that their cells are other tracks'.
            let pairs = self.carried()[first_cell_of(group)..].as_chunks_mut::<2>().0;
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

/// The cell of the first counter in a group of holes.
fn first_cell_of(group: usize) -> usize {
    usize::from(Track::Hole.first()) + group % STRAND_GROUPS * 2 * LANES - 2 * LANES
        + group / STRAND_GROUPS
}

/// Visits a log from [`STREAMS`] places in turn.
#[inline(always)]
fn in_turns<T: Copy>(log: &[T], mut visit: impl FnMut(T)) {
    let stride = log.len().div_ceil(STREAMS);
    for first in 0..stride {
        let mut index = first;
        while let Some(entry) = log.get(index) {
            visit(*entry);
            index += stride;
        }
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
    use super::{Column, Holes, LANES, Logs, ReadHoles, Tally, Track, WIDTH};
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
                (prop_oneof![-1..130i16, LAST - 70..=LAST, 0..LAST], any::<u64>(), 0..2u16, prop_oneof![1..4usize, 1..400usize], any::<bool>()),
                0..12,
            ),
        ) {
            let (mut logs, mut sums) = (Logs::default(), BTreeMap::new());
            for (cell, times) in cells.into_iter().chain(late_cells) {
                logs.cells.extend(std::iter::repeat_n(cell, times));
                *sums.entry(cell).or_insert(0) += times as u64;
            }
            for (offset, bits, strand, times, is_whole) in masks {
                let mut mask = 0;
                for (lane, at) in (0..LANES).zip(offset..=LAST) {
                    if at >= 0 && bits >> lane & 1 == 1 {
                        mask |= 1 << lane;
                        *sums.entry(Track::Hole.cell(2 * at as usize) + strand).or_insert(0) += times as u64;
                    }
                }
                match is_whole {
                    true => logs.read_holes.extend(vec![ReadHoles::at(offset, [mask, 0, 0], strand.into()); times]),
                    false => logs.holes.extend(vec![Holes { mask, offset, strand }; times]),
                }
            }
            let (mut tally, mut pileup) = (Tally::new(), Pileup::default());
            for simd in Simd::available().chain([Simd::PORTABLE]) {
                if with_lanes!(simd, |lanes| tally.count(lanes, &logs, &mut pileup.columns)).is_some() {
                    let dense = (0..).zip(tally.dense_holes().map(u64::from));
                    pileup.columns[Track::Hole as usize] = Column::sum(dense.collect());
                }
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
            pileup.encode_with(&short, None, &mut Room::default(), &mut found);
            pileup.set_indels(alleles);
            pileup.encode(&mut expected);
            assert_eq!(found, expected);
        }
    }
}
