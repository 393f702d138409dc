//! A read's bases and qualities as the kernel wants them: as masks of 64 from any index on. Whatever
//! form the qualities came in, a base either counts or is *low*. Lanes past the read mean nothing.

use super::lanes::{LANES, Lanes};
use super::read::{Qualities, Read};
use std::ops::Range;

/// From this many on, low bases at an interval's end take fewer bits as a shorter interval than as
/// holes.
pub const MIN_TRIM_BASES: usize = 4;

#[derive(Clone, Copy)]
pub struct Bases<'r, L> {
    pub lanes: L,
    packed: &'r [u8],
    qualities: Qualities<'r>,
    /// What a byte of the qualities must reach.
    threshold: u8,
}

/// Evaluates an expression with so many bytes from a place on. They are read in place, unless the
/// slice ends first. What it lacks is all ones: the base N, and a quality that counts.
macro_rules! with_bytes {
    ($bytes:expr, $at:expr, $length:expr, |$chunk:ident| $body:expr) => {{
        let (at, spare): (usize, [u8; $length]);
        // No read has 2³² bases. Knowing that, the compiler needs only one comparison.
        at = $at as u32 as usize;
        let $chunk: &[u8; $length] = match $bytes.get(at..at + $length) {
            Some(whole) => whole.try_into().expect("it has that length"),
            None => {
                spare = padded($bytes, at);
                &spare
            }
        };
        $body
    }};
}

#[cold]
fn padded<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    let (mut array, rest) = ([u8::MAX; N], bytes.get(at..).unwrap_or_default());
    array[..rest.len()].copy_from_slice(rest);
    array
}

/// A mask of the first lanes, or of all if that is more than there are.
#[inline(always)]
pub fn first_lanes(count: usize) -> u64 {
    std::hint::select_unpredictable(count < LANES, !(u64::MAX << (count % LANES)), u64::MAX)
}

impl<'r, L: Lanes> Bases<'r, L> {
    /// A read without `SEQ` has only Ns, and none of them is low. Nor is any without `QUAL`.
    #[inline(always)]
    pub fn of(read: &Read<'r>, min_baseq: u8, lanes: L) -> Bases<'r, L> {
        let Read { packed, qualities, .. } = *read;
        match qualities {
            _ if read.length == 0 => {
                Bases { lanes, packed: &[], qualities: Qualities::Bytes(&[]), threshold: 0 }
            }
            Qualities::Bytes([u8::MAX, ..]) => Bases { lanes, packed, qualities, threshold: 0 },
            _ => Bases { lanes, packed, qualities, threshold: min_baseq },
        }
    }

    /// Bases of which only the codes are needed.
    #[inline(always)]
    pub fn of_codes(packed: &'r [u8], lanes: L) -> Bases<'r, L> {
        Bases { lanes, packed, qualities: Qualities::Bytes(&[]), threshold: 0 }
    }

    /// The bases from `index` on, which must be even, if so many masks of them can be read in place.
    /// The compiler then knows that too, and checks none of those reads.
    #[inline(always)]
    pub fn in_place<const MASKS: usize>(&self, index: usize) -> Option<Bases<'r, L>> {
        let part = |bytes: &'r [u8], at: usize, length: usize| {
            bytes.get(at as u32 as usize..at as u32 as usize + length)
        };
        let qualities = match self.qualities {
            Qualities::Bytes(bytes) => Qualities::Bytes(part(bytes, index, MASKS * LANES)?),
            Qualities::Low { bits, first } => Qualities::Low {
                bits: part(bits, (first + index) / 8, (MASKS + 1) * LANES / 8)?,
                first: (first + index) % 8,
            },
        };
        Some(Bases { packed: part(self.packed, index / 2, MASKS * LANES / 2)?, qualities, ..*self })
    }

    /// The low bases from `index` on.
    #[inline(always)]
    pub fn low(&self, index: usize) -> u64 {
        match self.qualities {
            Qualities::Bytes(bytes) => {
                with_bytes!(bytes, index, LANES, |bytes| self.lanes.below(bytes, self.threshold))
            }
            Qualities::Low { bits, first } => with_bytes!(bits, (first + index) / 8, 16, |bits| {
                (u128::from_le_bytes(*bits) >> ((first + index) % 8)) as u64
            }),
        }
    }

    /// The same, but right only for the first eight.
    #[inline(always)]
    pub fn few_low(&self, index: usize) -> u64 {
        match self.qualities {
            Qualities::Bytes(_) => self.low(index),
            Qualities::Low { bits, first } => with_bytes!(bits, (first + index) / 8, 2, |bits| {
                u64::from(u16::from_le_bytes(*bits)) >> ((first + index) % 8)
            }),
        }
    }

    /// The bits that say which bases are low, if it has such, and the one for the base `index`.
    #[inline(always)]
    pub fn marks(&self, index: usize) -> Option<(&'r [u8], usize)> {
        match self.qualities {
            Qualities::Bytes(_) => None,
            Qualities::Low { bits, first } => Some((bits, first + index)),
        }
    }

    /// The bases from `index` on, which must be even, that differ from these codes.
    #[inline(always)]
    pub fn different(&self, index: usize, codes: &[u8; LANES]) -> u64 {
        with_bytes!(self.packed, index / 2, LANES / 2, |pairs| self.lanes.different(pairs, codes))
    }

    /// The codes of four bases from `index` on, the first one highest.
    #[inline(always)]
    pub fn four_codes(&self, index: usize) -> u16 {
        with_bytes!(self.packed, index / 2, 4, |pairs| {
            (u32::from_be_bytes(*pairs) >> (16 - index % 2 * 4)) as u16
        })
    }

    #[inline(always)]
    pub fn code(&self, index: usize) -> u8 {
        self.packed.get(index / 2).unwrap_or(&u8::MAX) >> (4 - index % 2 * 4) & 15
    }

    /// How many low bases these begin with, if they are enough to be worth trimming.
    #[inline(always)]
    pub fn low_head(&self, Range { start, end }: Range<usize>) -> usize {
        if !self.begins_low_run(start) || end - start < MIN_TRIM_BASES {
            return 0;
        }
        let mut at = start;
        loop {
            let run = self.low(at).trailing_ones() as usize;
            at += run;
            if run < LANES || at >= end {
                return at.min(end) - start;
            }
        }
    }

    /// The same for their end.
    #[inline(always)]
    pub fn low_tail(&self, Range { start, end }: Range<usize>) -> usize {
        if end - start < MIN_TRIM_BASES || !self.begins_low_run(end - MIN_TRIM_BASES) {
            return 0;
        }
        let mut at = end;
        loop {
            let step = LANES.min(at - start);
            let run = (self.low(at - step) << (LANES - step)).leading_ones() as usize;
            at -= run;
            if run < LANES || at == start {
                return end - at;
            }
        }
    }

    /// That all of a few bases are low is rare, so asking this first makes the branch predictable.
    #[inline(always)]
    fn begins_low_run(&self, index: usize) -> bool {
        !self.few_low(index) & first_lanes(MIN_TRIM_BASES) == 0
    }
}
