//! A column in the code of Elias and Fano, in which a cell can be looked up without decoding those
//! before it.
//!
//! Each cell is listed as often as it counts. The low `shift` bits of each member are kept as they
//! are. The high bits name its *bucket*, and the buckets' sizes follow in unary: a one for each
//! member, and a zero to end each bucket. So bucket `n` begins after the `n`th zero, and counting
//! the bits of whole words gets there fast. The price is up to half a bit more for each member than
//! a Rice code of the gaps takes.

use super::Column;
use super::bits::{Reader, RiceRoom, STEP, Writer};
use std::array::from_fn;
use std::hint::black_box;
use std::ops::Range;

/// A shorter column is soon decoded whole.
const MIN_CELLS: usize = 96;

/// For each byte, how many zeros lie below each of its ones, and how many ones it has.
static ONES: [([u16; 8], u16); 256] = {
    let (mut table, mut index) = ([([0; 8], 0); 256], 0);
    while index < 256 * 8 {
        let ((zeros, ones), bit) = (&mut table[index / 8], index % 8);
        if (index / 8) >> bit & 1 == 1 {
            zeros[*ones as usize] = bit as u16 - *ones;
            *ones += 1;
        }
        index += 1;
    }
    table
};

pub struct Multiset<'a> {
    members: usize,
    /// The even cell at or before the least member, which is subtracted from all.
    first: usize,
    shift: u32,
    lows: Reader<'a>,
}

impl<'a> Multiset<'a> {
    /// A column's members and the best `shift` for them, unless it is short, or its repeats would take
    /// over about a bit for each cell.
    #[inline(always)]
    pub fn shape_of(Column { cells, counts }: &Column) -> Option<(u64, u32)> {
        if cells.len() < MIN_CELLS {
            return None;
        }
        let members = counts.iter().fold(0, |sum, count| sum + count.min(&(1 << 32)));
        let span = u64::from(cells[cells.len() - 1] - cells[0]);
        Some((members, Multiset::shift_for(cells.len(), members, span)?))
    }

    /// The same for a column of so many cells and members, whose last cell lies so far past its first.
    #[inline(always)]
    pub fn shift_for(cells: usize, members: u64, span: u64) -> Option<u32> {
        let shift = (span / members).max(1).ilog2();
        let repeats = members - cells as u64;
        (cells >= MIN_CELLS && repeats * u64::from(shift + 1) <= cells as u64).then_some(shift)
    }

    #[inline(always)]
    pub fn write_head(members: u64, first: u16, shift: u32, out: &mut Writer<'_>) {
        out.golomb(members, 8);
        out.golomb((first / 2).into(), 5);
        out.put(shift.into(), 4);
    }

    #[inline(always)]
    pub fn write(
        column: &Column,
        (members, shift): (u64, u32),
        room: &mut RiceRoom,
        out: &mut Writer<'_>,
    ) {
        let (first, last) = (column.cells[0] & !1, column.cells[column.cells.len() - 1]);
        Multiset::write_head(members, first, shift, out);
        // Each member as a Rice code whose unary part is the step from the bucket before.
        let mut codes = room.begin(shift, members as usize, usize::from(last - first) >> shift);
        codes.set_members(&column.cells, first, &column.counts);
        out.rices(codes);
    }

    /// Reads the start of one. What is left of it is still in `bits`.
    #[inline]
    pub fn open(bits: &mut Reader<'a>) -> Option<Multiset<'a>> {
        let members =
            bits.golomb(8).filter(|members| *members <= bits.bits_left() as u64)? as usize;
        let first = 2 * usize::from(u16::try_from(bits.golomb(5)?).ok()?);
        Some(Multiset { members, first, shift: bits.take(4) as u32, lows: *bits })
    }

    pub fn members(&self) -> usize {
        self.members
    }

    /// Replaces `cells` with all members, and moves `bits` past the last.
    ///
    /// No step branches on a single member. A table gives the buckets of those in one byte of the sizes,
    /// and their low bits are added eight at a time.
    pub fn decode(&self, bits: &mut Reader<'_>, cells: &mut Vec<u16>) -> Option<()> {
        let Multiset { members, shift, .. } = *self;
        bits.skip(members * shift as usize);
        cells.resize(members + STEP as usize + 8, 0);
        let (mut found, mut passed) = (0, 0);
        while found < members {
            (passed < bits.bits_left()).then_some(())?;
            for byte in &bits.peek_at(passed).to_le_bytes()[..STEP as usize / 8] {
                let ((zeros, ones), bucket) = (&ONES[usize::from(*byte)], (passed - found) as u16);
                let buckets = zeros.map(|zeros| bucket.wrapping_add(zeros));
                cells[found..][..8].copy_from_slice(&buckets);
                (found, passed) = (found + usize::from(*ones), passed + 8);
            }
        }
        bits.skip(cells[..members].last().map_or(0, |bucket| members + usize::from(*bucket)));
        self.add_lows(cells);
        cells.truncate(members);
        Some(())
    }

    /// Visits the members in a range of cells and a few beside it, and moves `bits` past the last of all.
    /// The others cost only a count of the bits in each word.
    #[inline]
    pub fn visit_near(
        &self,
        bits: &mut Reader<'_>,
        cells: Range<usize>,
        mut visit: impl FnMut(usize),
    ) -> Option<()> {
        let Multiset { members, first, shift, lows } = *self;
        let [least, greatest] =
            [cells.start, cells.end].map(|cell| cell.saturating_sub(first) >> shift);
        bits.skip(members * shift as usize);
        let (mut found, mut passed) = (0, 0);
        while found < members {
            (passed < bits.bits_left()).then_some(())?;
            let mut word = bits.peek_at(passed) & ((1 << STEP) - 1);
            let (width, ones) = match after_bits(word, members - found) {
                Ok(width) => (width, members - found),
                Err(ones) => (STEP as usize, ones),
            };
            if passed - found <= greatest && passed + width - found - ones >= least {
                for member in found..found + ones {
                    let bucket = passed + word.trailing_zeros() as usize - member;
                    let low = lows.peek_at(member * shift as usize) as usize % (1 << shift);
                    visit((bucket << shift | low) + first);
                    word &= word - 1;
                }
            }
            (found, passed) = (found + ones, passed + width);
        }
        bits.skip(passed);
        Some(())
    }

    /// Turns each member's bucket into its cell. There must be room for seven more.
    fn add_lows(&self, cells: &mut [u16]) {
        let (&Multiset { members, shift, lows, .. }, first) = (self, self.first as u16);
        let lows_of = |member: usize| lows.peek_at(member * shift as usize);
        let cell = |bucket: u16, low: u16| (bucket << shift | low).wrapping_add(first);
        if !(1..=4).contains(&shift) {
            for (member, bucket) in cells[..members].iter_mut().enumerate() {
                let low = if shift == 0 { 0 } else { lows_of(member) % (1 << shift) };
                *bucket = cell(*bucket, low as u16);
            }
            return;
        }
        // Not every processor can shift the lanes of a vector by different amounts, but all can multiply.
        // If the compiler saw that these are powers of two, it would shift each lane by itself.
        let below = u16::BITS - shift;
        let to_top: [u16; 8] = black_box(from_fn(|lane| 1 << (below - lane as u32 % 4 * shift)));
        for (index, eight) in cells.as_chunks_mut().0[..members.div_ceil(8)].iter_mut().enumerate()
        {
            let word = lows_of(8 * index);
            let [early, late] = [word as u16, (word >> (4 * shift)) as u16];
            let fours = [early, early, early, early, late, late, late, late];
            let buckets: [u16; 8] = *eight;
            *eight = from_fn(|lane| {
                cell(buckets[lane], fours[lane].wrapping_mul(to_top[lane]) >> below)
            });
        }
    }

    /// Replaces `column`, and moves `bits` past the last member.
    pub fn read_into(&self, column: &mut Column, bits: &mut Reader<'_>) -> Option<()> {
        let Column { cells, counts } = column;
        self.decode(bits, cells)?;
        counts.resize(self.members, 0);
        let (mut distinct, mut last, mut count) = (0, None, 0);
        for member in 0..self.members {
            let cell = cells[member];
            distinct += usize::from(last != Some(cell));
            count = count * u64::from(last == Some(cell)) + 1;
            (cells[distinct - 1], counts[distinct - 1], last) = (cell, count, Some(cell));
        }
        cells.truncate(distinct);
        counts.truncate(distinct);
        cells.is_sorted().then_some(())
    }

    /// Returns a function that counts an even cell and the one after it. It must be called with
    /// cells that never fall.
    #[inline]
    pub fn pairs(&self) -> impl FnMut(usize) -> [u64; 2] {
        let Multiset { members, first, shift, lows } = *self;
        let mut sizes = lows;
        sizes.skip(members * shift as usize);
        // A place in `sizes`, and the zeros before it.
        let (mut word_at, mut zeros_before) = (0, 0);
        move |even| {
            let Some(even) = even.checked_sub(first) else { return [0, 0] };
            let bucket = even >> shift;
            let at = loop {
                let zeros = !sizes.peek_at(word_at) & ((1 << STEP) - 1);
                match after_bits(zeros, bucket - zeros_before) {
                    Ok(bits) => break word_at + bits,
                    Err(all) => {
                        (word_at, zeros_before) = (word_at + STEP as usize, zeros_before + all)
                    }
                }
            };
            let size_at = |at: usize, bucket: usize| {
                let mut size = 0;
                while sizes.peek_at(at + size).trailing_ones() == STEP {
                    size += STEP as usize;
                }
                size += sizes.peek_at(at + size).trailing_ones() as usize;
                // Whatever follows the last member is not ours.
                size.min(members.saturating_sub(at - bucket))
            };
            let size = size_at(at, bucket);
            if shift == 0 {
                return [size as u64, size_at(at + size + 1, bucket + 1) as u64];
            }
            let mut counts = [0, 0];
            for index in at - bucket..at - bucket + size {
                let low = lows.peek_at(index * shift as usize) as usize & ((1 << shift) - 1);
                counts[low % 2] += u64::from((bucket << shift | low & !1) == even);
            }
            counts
        }
    }
}

/// The fewest low bits of `word` that hold `wanted` ones, or else the number of its ones.
#[inline(always)]
fn after_bits(word: u64, wanted: usize) -> Result<usize, usize> {
    const BYTES: u64 = u64::MAX / 0xff;
    /// For each byte, the answer for each number of ones.
    static IN_BYTE: [[u8; 9]; 256] = {
        let (mut table, mut index) = ([[0; 9]; 256], 0);
        while index < 256 * 8 {
            let (byte, bit) = (index / 8, index % 8);
            if byte >> bit & 1 == 1 {
                table[byte][(byte & ((2 << bit) - 1) as usize).count_ones() as usize] =
                    bit as u8 + 1;
            }
            index += 1;
        }
        table
    };
    // Each byte of `sums` counts the ones in that byte of the word and in those below it.
    let pairs = word - (word >> 1 & (0x55 * BYTES));
    let nibbles = (pairs & (0x33 * BYTES)) + (pairs >> 2 & (0x33 * BYTES));
    let sums = ((nibbles + (nibbles >> 4)) & (0x0f * BYTES)).wrapping_mul(BYTES);
    if wanted > (sums >> 56) as usize {
        return Err((sums >> 56) as usize);
    }
    let has_enough = ((sums | (0x80 * BYTES)) - wanted as u64 * BYTES) & (0x80 * BYTES);
    let skipped = has_enough.trailing_zeros() as usize & !7;
    let (byte, before) = ((word >> skipped) as u8, (sums << 8 >> skipped) as u8);
    Ok(skipped + usize::from(IN_BYTE[usize::from(byte)][wanted - usize::from(before)]))
}
