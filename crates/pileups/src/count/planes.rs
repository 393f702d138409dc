//! Adds up the holes of whole reads in *bit planes*: plane `k` has bit `k` of each position's count.
//!
//! A read's holes are then added to 256 positions at once, by a few steps of `xor` and `and`.

use super::lanes::{LANES, Lanes, Portable};
use crate::window::WIDTH;

/// The words of one read's holes.
pub const WORDS: usize = 4;
/// The words of one strand. The first lies before the window, and a read may reach past its end.
pub const STRAND_WORDS: usize = 1 + WIDTH as usize / LANES + WORDS;

/// So many planes are enough for nearly all positions at an ordinary depth.
const USUAL_PLANES: usize = 4;
/// The planes from here on are not expanded to bytes.
const BYTE_PLANES: usize = 5;
/// No log has so many reads that it would need more.
const MAX_PLANES: usize = 32;
/// The most that [`Planes::take`] adds to a counter.
pub const MAX_TAKEN: u8 = (1 << BYTE_PLANES) - 1 + (MAX_PLANES - BYTE_PLANES) as u8;

/// For each number, a mask of so many bits.
pub static FIRST_BITS: [[u64; WORDS]; WORDS * LANES + 1] = {
    let (mut masks, mut bits) = ([[0; WORDS]; WORDS * LANES + 1], 0);
    while bits < WORDS * LANES {
        masks[bits + 1] = masks[bits];
        masks[bits + 1][bits / LANES] |= 1 << (bits % LANES);
        bits += 1;
    }
    masks
};

/// The holes of one read.
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
pub struct ReadHoles {
    /// Only bits that are not set may lie outside the window.
    pub masks: [u64; WORDS],
    /// The word that they begin at, among those of both strands.
    pub word: u16,
}

impl ReadHoles {
    /// Those of masks that begin at any offset from -1 on.
    #[inline(always)]
    pub fn at(offset: i16, masks: [u64; WORDS - 1], strand: usize) -> ReadHoles {
        let start = (offset + LANES as i16) as usize;
        let [first, second, third] = masks;
        let shifted = |high: u64, low: u64| {
            (((u128::from(high) << 64 | u128::from(low)) << (start % LANES)) >> 64) as u64
        };
        ReadHoles {
            masks: [
                shifted(first, 0),
                shifted(second, first),
                shifted(third, second),
                shifted(0, third),
            ],
            word: (strand * STRAND_WORDS + start / LANES) as u16,
        }
    }

    /// Those of so many bases from this offset on, whose marks begin at bit `first`. They must lie
    /// within [`WORDS`] words, and not at either end of the marks.
    #[inline(always)]
    pub fn of_marks(
        (marks, first): (&[u8], usize),
        offset: usize,
        length: usize,
        strand: usize,
    ) -> Option<ReadHoles> {
        let early = offset % LANES;
        let from = first.checked_sub(early)?;
        let bytes = marks.get(from / 8..from / 8 + 8 * WORDS + 1)?;
        let (before, through) = (&FIRST_BITS[early], FIRST_BITS.get(early + length)?);
        let mut masks = [0; WORDS];
        for word in 0..WORDS {
            let low = u64::from_le_bytes(bytes.as_chunks().0[word]) >> (from % 8);
            let high = u64::from_le_bytes(bytes[1..].as_chunks().0[word]) << (8 - from % 8);
            masks[word] = (low | high) & through[word] & !before[word];
        }
        Some(ReadHoles { masks, word: (strand * STRAND_WORDS + 1 + offset / LANES) as u16 })
    }
}

type Plane = [u64; 2 * STRAND_WORDS];

/// All are zero between uses.
pub struct Planes {
    usual: [Plane; USUAL_PLANES],
    higher: Vec<Plane>,
}

impl Planes {
    pub fn new() -> Planes {
        Planes { usual: [[0; _]; _], higher: Vec::new() }
    }

    #[inline(always)]
    pub fn add(&mut self, lanes: impl Lanes, ReadHoles { masks: mut carry, word }: ReadHoles) {
        for plane in &mut self.usual {
            carry = lanes.add_bits(words_of(plane, word.into()), carry);
        }
        if carry != [0; WORDS] {
            self.add_higher(word.into(), carry);
        }
    }

    #[cold]
    fn add_higher(&mut self, word: usize, mut carry: [u64; WORDS]) {
        for number in 0..MAX_PLANES - USUAL_PLANES {
            if number == self.higher.len() {
                self.higher.push([0; _]);
            }
            carry = Portable.add_bits(words_of(&mut self.higher[number], word), carry);
            if carry == [0; WORDS] {
                return;
            }
        }
        unreachable!("a log is far shorter");
    }

    /// Moves the counts of one word to `counters`. What would not fit is given to `carry`, with its lane.
    #[inline(always)]
    pub fn take(
        &mut self,
        lanes: impl Lanes,
        word: usize,
        counters: &mut [u8; LANES],
        mut carry: impl FnMut(usize, u32),
    ) {
        let mut counts = [0u8; LANES];
        if let Some(plane) = self.higher.first_mut() {
            const { assert!(BYTE_PLANES == USUAL_PLANES + 1) };
            lanes.increment(&mut counts, std::mem::take(&mut plane[word]));
        }
        for plane in self.usual.iter_mut().rev() {
            counts.iter_mut().for_each(|count| *count = count.wrapping_add(*count));
            lanes.increment(&mut counts, std::mem::take(&mut plane[word]));
        }
        for (counter, count) in counters.iter_mut().zip(counts) {
            *counter += count;
        }
        for (bit, plane) in (BYTE_PLANES..).zip(self.higher.iter_mut().skip(1)) {
            let mut set = std::mem::take(&mut plane[word]);
            while set != 0 {
                // A cell is listed only if its counter is not zero.
                counters[set.trailing_zeros() as usize] += 1;
                carry(set.trailing_zeros() as usize, (1 << bit) - 1);
                set &= set - 1;
            }
        }
    }

    /// Ends a use, once all words have been taken.
    pub fn reset(&mut self) {
        self.higher.clear();
    }
}

#[inline(always)]
fn words_of(plane: &mut Plane, first: usize) -> &mut [u64; WORDS] {
    plane[first..].first_chunk_mut().expect("a plane has a margin")
}
