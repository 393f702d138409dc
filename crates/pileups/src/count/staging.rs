//! Counts the usual reads of a run that share a builder, in a loop that calls nothing and has no branch on their bases.
//!
//! A read is *usual* if its holes fit one [`ReadHoles`] and neither of its ends is trimmed. What such reads add to the
//! logs is collected here, and appended at once.

use super::bases::{Bases, MIN_TRIM_BASES};
use super::builder::PileupBuilder;
use super::interval::Interval;
use super::lanes::{LANES, Lanes};
use super::plain::{MAX_RUN, PlainRead, Run};
use super::planes::{FIRST_BITS, ReadHoles, WORDS};
use crate::reference::{PAGE_LEAD, Page};
use crate::window::WIDTH;

/// A usual read that is compared with the reference takes so many masks.
const MASKS: usize = WORDS - 1;

/// Its arrays have room for a whole run, and for what is written past the last entry.
pub struct Staging {
    holes: [ReadHoles; MAX_RUN],
    cells: [u16; 2 * MAX_RUN + 1],
    /// Masks of mismatches, and for each the place of its read in the run and its own in the read.
    mismatches: [u64; MAX_RUN * WORDS],
    places: [[u8; 2]; MAX_RUN * WORDS],
}

/// How much of a [`Staging`] is in use.
#[derive(Default)]
pub struct Staged {
    holes: usize,
    cells: usize,
    mismatches: usize,
}

/// A plain read that lies within one window.
#[derive(Clone, Copy)]
pub struct Placed<'a> {
    pub plain: &'a PlainRead,
    /// Its place in the run, and in the window.
    pub number: usize,
    pub offset: usize,
}

impl<'a> Placed<'a> {
    /// Present if the read, which does not begin before the window at `start`, ends within it.
    #[inline(always)]
    pub fn within(start: u32, number: usize, plain: &'a PlainRead) -> Option<Placed<'a>> {
        let read = Placed { plain, number, offset: (plain.position - start) as usize };
        (read.offset + read.length() <= WIDTH as usize).then_some(read)
    }

    #[inline(always)]
    fn length(&self) -> usize {
        (self.plain.stretch.end - self.plain.stretch.start) as usize
    }
}

impl Staging {
    pub fn new() -> Box<Staging> {
        Box::new(Staging {
            holes: [ReadHoles::at(0, [0; _], 0); _],
            cells: [0; _],
            mismatches: [0; _],
            places: [[0; _]; _],
        })
    }

    /// The holes of a read whose run has these marks from the bit `first` on, if it is usual.
    #[inline(always)]
    pub fn marked((marks, first): (&[u8], usize), read: Placed<'_>) -> Option<ReadHoles> {
        let first = first + read.plain.qualities as usize + read.plain.stretch.start as usize;
        let begins_low_run = |bit: usize| {
            let pair = marks.get(bit / 8..bit / 8 + 2)?.as_chunks().0[0];
            Some(
                !u32::from(u16::from_le_bytes(pair)) >> (bit % 8) & ((1 << MIN_TRIM_BASES) - 1)
                    == 0,
            )
        };
        let last = first + read.length().checked_sub(MIN_TRIM_BASES)?;
        (!(begins_low_run(first)? | begins_low_run(last)?)).then_some(())?;
        ReadHoles::of_marks((marks, first), read.offset, read.length(), read.plain.strand())
    }

    /// The same for a read that has a byte for each quality. Its mismatches with the page are staged.
    #[inline(always)]
    pub fn compared(
        &mut self,
        (lanes, staged): (impl Lanes, &mut Staged),
        (packed, qualities, min_baseq): (&[u8], &[u8], u8),
        page: &Page,
        read: Placed<'_>,
    ) -> Option<ReadHoles> {
        const ONES: u32 = u32::MAX / 0xff;
        // Comparisons begin on a whole byte of the read, which may be one base early.
        let (start, first) = (read.plain.stretch.start as usize, read.plain.qualities as usize);
        let (early, end) = (start % 2, start % 2 + read.length());
        ((1 + MIN_TRIM_BASES..=MASKS * LANES).contains(&end) && *qualities.get(first)? != u8::MAX)
            .then_some(())?;
        let at = first + start - early;
        let qualities = qualities.get(at..at + MASKS * LANES)?;
        let at = read.plain.packed as usize + start / 2;
        let packed = packed.get(at..at + MASKS * LANES / 2)?;
        let at = PAGE_LEAD + read.offset - early;
        let codes = page.get(at..at + MASKS * LANES)?;
        // The highest bits are ignored, which can only make a read seem unusual.
        let may_begin_low_run = |index: usize| {
            let four: [u8; MIN_TRIM_BASES] = qualities[index..].as_chunks().0[0];
            ((u32::from_le_bytes(four) | ONES << 7) - u32::from(min_baseq.min(0x80)) * ONES)
                & ONES << 7
                == 0
        };
        (!(may_begin_low_run(early) | may_begin_low_run(end - MIN_TRIM_BASES))).then_some(())?;
        let (mut wanted, mut holes) = (FIRST_BITS[end], [0; MASKS]);
        wanted[0] -= early as u64;
        for mask in 0..MASKS {
            holes[mask] = lanes.below(&qualities.as_chunks().0[mask], min_baseq) & wanted[mask];
            let different = lanes
                .different(&packed.as_chunks().0[mask], &codes.as_chunks().0[mask])
                & (wanted[mask] ^ holes[mask]);
            let next = staged.mismatches % self.mismatches.len();
            (self.mismatches[next], self.places[next]) =
                (different, [read.number as u8, mask as u8]);
            staged.mismatches += usize::from(different != 0);
        }
        Some(ReadHoles::at(read.offset as i16 - early as i16, holes, read.plain.strand()))
    }

    /// Adds a usual read, for a builder of this usual length.
    #[inline(always)]
    pub fn add(
        &mut self,
        staged: &mut Staged,
        read: Placed<'_>,
        holes: ReadHoles,
        usual_length: u16,
    ) {
        self.holes[staged.holes % MAX_RUN] = holes;
        staged.holes += usize::from({ holes.masks }.iter().fold(0, |any, mask| any | mask) != 0);
        let offsets = read.offset..read.offset + read.length();
        let (cells, count) = PileupBuilder::cells_of(offsets, read.plain.strand(), usual_length);
        self.cells[staged.cells % (2 * MAX_RUN)..][..2].copy_from_slice(&cells);
        staged.cells += count;
    }

    /// Logs the intervals and the holes.
    #[inline(always)]
    pub fn log(&self, staged: &Staged, builder: &mut PileupBuilder) {
        builder.add_all(&self.cells[..staged.cells], &self.holes[..staged.holes]);
    }

    /// Logs the mismatches, of reads in the window that has this start and page.
    #[inline(always)]
    pub fn log_mismatches(
        &self,
        (lanes, staged): (impl Lanes, &Staged),
        run: &Run<'_>,
        (start, page): (u32, &Page),
        builder: &mut PileupBuilder,
    ) {
        for (different, [number, mask]) in
            self.mismatches[..staged.mismatches].iter().zip(&self.places)
        {
            let plain = &run.reads[usize::from(*number)];
            let bases = &Bases::of_codes(&run.packed[plain.packed as usize..], lanes);
            let first = ((plain.position - start) as usize, plain.stretch.start as usize);
            Interval::open(bases, plain.strand(), builder, page, first)
                .add_mismatches_of(usize::from(*mask), *different);
        }
    }
}
