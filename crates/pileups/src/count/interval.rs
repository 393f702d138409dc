//! Counts one interval of a read within one window. Its bases are compared with the reference 64 at
//! a time, and only its ends and its exceptions are logged.

use super::bases::{Bases, first_lanes};
use super::builder::PileupBuilder;
use super::lanes::{LANES, Lanes};
use super::planes::{ReadHoles, WORDS};
use crate::pileup::{Allele, Change, MAX_SHORT_DELETION, MAX_SHORT_INSERTION, ShortIndel};
use crate::reference::{PAGE_LEAD, Page};
use std::hint::select_unpredictable;

/// The letter of each code in an allele.
const LETTERS: &[u8; 16] = b"NACNGNNNTNNNNNNN";

pub struct Interval<'i, L> {
    bases: &'i Bases<'i, L>,
    strand: usize,
    builder: &'i mut PileupBuilder,
    page: &'i Page,
    start: usize,
    /// Where in the window it ends so far, and the read's base that comes next.
    pub offset: usize,
    pub index: usize,
}

impl<'i, L: Lanes> Interval<'i, L> {
    /// Begins one at this offset of the window, with the read's base `index`.
    #[inline(always)]
    pub fn open(
        bases: &'i Bases<'i, L>,
        strand: usize,
        builder: &'i mut PileupBuilder,
        page: &'i Page,
        (offset, index): (usize, usize),
    ) -> Interval<'i, L> {
        Interval { bases, strand, builder, page, start: offset, offset, index }
    }

    /// Ends it after so many more bases, or before those at their end that are low.
    #[inline(always)]
    pub fn close_after(mut self, length: usize) {
        let length = length - self.bases.low_tail(self.index..self.index + length);
        self.compare(length, 0);
        self.builder.add_interval(self.start..self.offset + length, self.strand);
    }

    /// The same, but compiled for each of the usual lengths of a short read.
    #[inline(always)]
    pub fn close_after_read(mut self, length: usize) {
        let length = length - self.bases.low_tail(self.index..self.index + length);
        let done = match (self.index % 2 + length).div_ceil(LANES) {
            3 => self.compare_at_once::<3>(length),
            2 => self.compare_at_once::<2>(length),
            4 => self.compare_at_once::<4>(length),
            _ => None,
        };
        if done.is_none() {
            std::hint::cold_path();
            self.compare(length, 0);
        }
        self.builder.add_interval(self.start..self.offset + length, self.strand);
    }

    /// Adds `length` bases, and the allele of the indel of `changed` bases that is anchored on the
    /// last. With `BRIDGES`, the interval goes on past the indel. Whether that is an insertion,
    /// and whether it counts, cannot be predicted, so no branch depends on either.
    #[inline(always)]
    pub fn add_bases_and_indel<const BRIDGES: bool>(
        &mut self,
        length: usize,
        inserts: bool,
        changed: u32,
    ) {
        let (anchor, index) = (self.offset + length - 1, self.index + length - 1);
        let (low, codes) = (self.bases.low(index), self.bases.four_codes(index));
        let (counts, code) = (low & 1 == 0, (codes >> 12) as u8);
        if changed <= select_unpredictable(inserts, MAX_SHORT_INSERTION, MAX_SHORT_DELETION) {
            let indel = ShortIndel::new(anchor, inserts, changed, codes, self.strand);
            self.builder.add_short_indel(indel, counts);
        } else if counts {
            let change = match inserts {
                true => insertion(*self.bases, index + 1, changed as usize),
                false => Change::Deletion(changed),
            };
            self.builder.add_long_indel(Allele { offset: anchor as u16, change }, self.strand);
        }

        let passed = if BRIDGES { changed as usize } else { 0 };
        let gap = select_unpredictable(inserts, 0, passed);
        // The anchor cannot support the reference, so it is a blank, unless it is an SNV. A gap has
        // the quality of the next base.
        let is_snv = code.is_power_of_two() & (code != self.page[PAGE_LEAD + anchor]);
        let counted_gap = select_unpredictable(low & 2 == 0, gap, 0);
        self.builder.add_blank(anchor + usize::from(is_snv | !counts)..anchor + 1 + counted_gap);
        self.compare(length - usize::from(!is_snv), usize::from(!is_snv) + gap);
        (self.offset, self.index) = (anchor + 1 + gap, index + 1 + passed - gap);
    }

    /// Logs the exceptions among the next `length` bases, and so many holes after them.
    #[inline(always)]
    fn compare(&mut self, length: usize, holes: usize) {
        // Comparisons begin on a whole byte of the read, which may be one base early.
        let early = self.index % 2;
        let (mut index, mut in_page) = (self.index - early, PAGE_LEAD + self.offset - early);
        let (mut left, mut wanted) = (early + length, u64::MAX << early);
        while left >= LANES {
            self.compare_lanes((index, in_page), wanted, 0);
            (index, in_page, left, wanted) =
                (index + LANES, in_page + LANES, left - LANES, u64::MAX);
        }
        let after = first_lanes(holes % LANES);
        self.compare_lanes((index, in_page), wanted & first_lanes(left), after << left);
        if left + holes > LANES {
            let offset = (in_page + LANES - PAGE_LEAD) as i16;
            self.builder.add_holes(offset, [after >> (LANES - left)], self.strand);
        }
    }

    /// As [`Interval::compare`] for bases that take so many masks, but with one check of bounds, and one
    /// branch for all mismatches. Does nothing if the read lacks its padding.
    #[inline(always)]
    fn compare_at_once<const MASKS: usize>(&mut self, length: usize) -> Option<()> {
        let early = self.index % 2;
        let (index, in_page) = (self.index - early, PAGE_LEAD + self.offset - early);
        let bases = self.bases.in_place::<MASKS>(index)?;
        let codes = self.page.get(in_page..)?.get(..MASKS * LANES)?.as_chunks().0;
        let mut wanted = [u64::MAX; MASKS];
        wanted[0] <<= early;
        wanted[MASKS - 1] >>= MASKS * LANES - early - length;
        let (mut holes, mut different, mut any) = ([0; MASKS], [0; MASKS], 0);
        for mask in 0..MASKS {
            holes[mask] = bases.low(mask * LANES) & wanted[mask];
            different[mask] =
                bases.different(mask * LANES, &codes[mask]) & wanted[mask] & !holes[mask];
            any |= different[mask];
        }
        if any != 0 {
            for mask in 0..MASKS {
                let first = (index + mask * LANES, in_page + mask * LANES);
                holes[mask] |= self.add_mismatches(first, different[mask]);
            }
        }
        let offset = in_page as i16 - PAGE_LEAD as i16;
        if MASKS < WORDS {
            let masks = std::array::from_fn(|mask| holes.get(mask).copied().unwrap_or(0));
            self.builder.add_read_holes(ReadHoles::at(offset, masks, self.strand));
        } else {
            self.builder.add_holes(offset, holes, self.strand);
        }
        Some(())
    }

    #[inline(always)]
    fn compare_lanes(&mut self, (index, in_page): (usize, usize), wanted: u64, mut holes: u64) {
        let codes = self.page[in_page..].first_chunk().expect("pages have a margin");
        holes |= self.bases.low(index) & wanted;
        holes |= self
            .add_mismatches((index, in_page), self.bases.different(index, codes) & wanted & !holes);
        self.builder.add_holes(in_page as i16 - PAGE_LEAD as i16, [holes], self.strand);
    }

    /// Logs the mismatches in one of the masks that [`Interval::compare`] would make, and nothing else.
    #[inline(always)]
    pub fn add_mismatches_of(mut self, mask: usize, different: u64) {
        let skipped = (mask * LANES).wrapping_sub(self.index % 2);
        let in_page = (PAGE_LEAD + self.offset).wrapping_add(skipped);
        let holes = self.add_mismatches((self.index.wrapping_add(skipped), in_page), different);
        if holes != 0 {
            self.builder.add_holes(in_page as i16 - PAGE_LEAD as i16, [holes], self.strand);
        }
    }

    /// Logs some bases whose codes are not the reference's, and returns those that become holes.
    #[inline(always)]
    fn add_mismatches(&mut self, (index, in_page): (usize, usize), mut different: u64) -> u64 {
        let mut holes = 0;
        while different != 0 {
            let lane = different.trailing_zeros() as usize;
            let (offset, code) = (in_page + lane - PAGE_LEAD, self.bases.code(index + lane));
            // The code 0 is `=`, which stands for the reference, whatever that is.
            if code.is_power_of_two() {
                self.builder.add_snv(offset, code.trailing_zeros() as usize, self.strand);
            } else if code != 0 {
                holes |= 1 << lane;
                self.builder.add_blank(offset..offset + 1);
            }
            different &= different - 1;
        }
        holes
    }
}

/// Counts an interval as [`Interval::close_after`] does, but for its mismatches. It needs no bases.
#[inline(always)]
pub fn add_uncompared(
    bases: &Bases<'_, impl Lanes>,
    strand: usize,
    builder: &mut PileupBuilder,
    (offset, first): (usize, usize),
    length: usize,
) {
    let length = length - bases.low_tail(first..first + length);
    match bases.marks(first).and_then(|marks| ReadHoles::of_marks(marks, offset, length, strand)) {
        Some(holes) => builder.add_read_holes(holes),
        None => {
            for done in (0..length).step_by(LANES) {
                let holes = bases.low(first + done) & first_lanes(length - done);
                builder.add_holes((offset + done) as i16, [holes], strand);
            }
        }
    }
    builder.add_interval(offset..offset + length, strand);
}

#[inline(never)]
fn insertion(bases: Bases<'_, impl Lanes>, first: usize, length: usize) -> Change {
    let codes = (first..first + length).map(|index| bases.code(index));
    Change::Insertion(codes.map(|code| LETTERS[usize::from(code)]).collect())
}
