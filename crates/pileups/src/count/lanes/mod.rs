//! The few steps of counting that take 64 bases or counters at once.
//!
//! The kernel and the tally are written once, over [`Lanes`], and compiled for each width of
//! vectors. Every width gives the same results, and so the same bytes of a pileup.

#[cfg(target_arch = "x86_64")]
pub mod x86;

/// The bases or counters in one step.
pub const LANES: usize = 64;

/// A mask has one bit for each lane, the first lane lowest. The methods' bodies here say what each
/// width must do.
pub trait Lanes: Copy {
    /// The lanes that are under the threshold.
    #[inline(always)]
    fn below(self, bytes: &[u8; LANES], threshold: u8) -> u64 {
        mask_of(|lane| bytes[lane] < threshold)
    }

    /// The lanes in which the codes differ. `packed` has two to a byte, as in BAM.
    #[inline(always)]
    fn different(self, packed: &[u8; LANES / 2], codes: &[u8; LANES]) -> u64 {
        let unpacked = packed.map(|pair| [pair >> 4, pair & 15]);
        mask_of(|lane| unpacked.as_flattened()[lane] != codes[lane])
    }

    /// For each byte, the letter that its two bits from `shift` on choose.
    #[inline(always)]
    fn spell(self, bytes: &[u8; LANES], shift: u32, letters: [u8; 4]) -> [u8; LANES] {
        let mut spelled = *bytes;
        for byte in &mut spelled {
            let [low, high] =
                [1, 2].map(|bit| 0u8.wrapping_sub((*byte & bit << shift != 0).into()));
            let [a, b, c, d] = letters;
            *byte = a ^ low & (a ^ b) ^ high & (a ^ c) ^ low & high & (a ^ b ^ c ^ d);
        }
        spelled
    }

    /// Adds one to the counters in the mask, none of which may be full.
    #[inline(always)]
    fn increment(self, counters: &mut [u8; LANES], mask: u64) {
        const ONES: u64 = u64::MAX / 0xff;
        for (eight, bits) in counters.as_chunks_mut().0.iter_mut().zip(mask.to_le_bytes()) {
            let spread = (((u64::from(bits) * ONES) & BIT_OF_BYTE) + 0x7f * ONES) >> 7 & ONES;
            *eight = (u64::from_le_bytes(*eight) + spread).to_le_bytes();
        }
    }

    /// Adds bits to a [plane](super::planes), and returns those that are carried.
    #[inline(always)]
    fn add_bits(self, plane: &mut [u64; 4], mut bits: [u64; 4]) -> [u64; 4] {
        for (word, bits) in plane.iter_mut().zip(&mut bits) {
            (*word, *bits) = (*word ^ *bits, *word & *bits);
        }
        bits
    }

    /// Lists the counters that are not zero, numbered from `first`, and returns how many they are.
    /// The rest of the lists may be overwritten.
    #[inline(always)]
    fn list(self, counters: &[u8; LANES], first: u16, lists: Lists<'_>) -> usize {
        list_by_bits(!self.below(counters, 1), counters, first, lists)
    }
}

/// Room for the numbers of some counters, and for their counts.
pub type Lists<'a> = (&'a mut [u16; LANES], &'a mut [u8; LANES]);

/// Byte `n` has bit `n`.
const BIT_OF_BYTE: u64 = 0x8040_2010_0804_0201;

/// A loop over a mask's few bits would end in a mispredicted branch. Taking this many, set or not,
/// costs less.
const BITS_AT_ONCE: usize = 4;

#[inline(always)]
fn mask_of(test: impl Fn(usize) -> bool) -> u64 {
    let bytes: [u8; LANES] = std::array::from_fn(|lane| test(lane).into());
    u64::from_le_bytes(std::array::from_fn(|at| crate::pileup::bits_of(bytes.as_chunks().0[at])))
}

#[inline(always)]
fn list_by_bits(mut used: u64, counters: &[u8; LANES], first: u16, lists: Lists<'_>) -> usize {
    let found = used.count_ones() as usize;
    for start in (0..found).step_by(BITS_AT_ONCE) {
        for at in start..start + BITS_AT_ONCE {
            let lane = used.trailing_zeros() as usize % LANES;
            (lists.0[at % LANES], lists.1[at % LANES]) = (first + lane as u16, counters[lane]);
            used &= used.wrapping_sub(1);
        }
    }
    found
}

/// Plain loops, for which the compiler finds what vectors it can.
#[cfg(any(test, not(target_arch = "x86_64")))]
#[derive(Clone, Copy)]
pub struct Plain;

#[cfg(any(test, not(target_arch = "x86_64")))]
impl Lanes for Plain {}

#[cfg(not(target_arch = "x86_64"))]
pub use Plain as Portable;
#[cfg(target_arch = "x86_64")]
pub use x86::{Sse2 as Portable, zeros};

/// Evaluates an expression with the [`Lanes`] of a [`Simd`](crate::simd::Simd). Only what is inlined
/// into it gets the wider instructions, so whatever takes lanes must be `#[inline(always)]`.
macro_rules! with_lanes {
    ($simd:expr, |$lanes:ident| $body:expr) => {
        'done: {
            let _simd: $crate::simd::Simd = $simd;
            #[cfg(target_arch = "x86_64")]
            if let Some($lanes) = $crate::count::lanes::x86::Avx512::within(_simd) {
                break 'done $lanes.enable(
                    #[inline(always)]
                    || $body,
                );
            } else if let Some($lanes) = $crate::count::lanes::x86::Avx2::within(_simd) {
                break 'done $lanes.enable(
                    #[inline(always)]
                    || $body,
                );
            }
            let $lanes = $crate::count::lanes::Portable;
            break 'done $crate::count::lanes::apart(|| $body);
        }
    };
}
pub(crate) use with_lanes;

/// Keeps some work from being inlined into its caller.
#[inline(never)]
pub fn apart<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// A mask of the bytes that are zero.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub fn zeros(bytes: &[u8; 16]) -> u32 {
    mask_of(|lane| bytes.get(lane) == Some(&0)) as u32
}

/// Begins to fetch a byte from memory, without waiting for it.
#[inline]
pub fn prefetch(_byte: &u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, and it changes nothing but the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(_byte).cast());
    }
}

#[cfg(test)]
mod tests {
    use super::{LANES, Lanes, Plain};
    use crate::simd::Simd;

    fn listed(lanes: impl Lanes, counters: &[u8; LANES]) -> Vec<(u16, u8)> {
        let (mut cells, mut counts) = ([0; _], [0; _]);
        let found = lanes.list(counters, 640, (&mut cells, &mut counts));
        cells.into_iter().zip(counts).take(found).collect()
    }

    fn check(lanes: impl Lanes, packed: [u8; 32], bytes: [u8; LANES], threshold: u8, mask: u64) {
        let has = |mask: u64, lane: usize| mask >> lane & 1 == 1;
        let codes = bytes.map(|byte| byte % 16);
        let before = bytes.map(|byte| byte.saturating_sub(threshold.max(1)));
        let mut after = before;
        lanes.increment(&mut after, mask);
        for lane in 0..LANES {
            let code = packed[lane / 2] >> (4 - lane % 2 * 4) & 15;
            assert_eq!(has(lanes.below(&bytes, threshold), lane), bytes[lane] < threshold);
            assert_eq!(has(lanes.different(&packed, &codes), lane), code != codes[lane]);
            assert_eq!(after[lane], before[lane] + u8::from(has(mask, lane)));
        }
        let (shift, letters) = (u32::from(threshold % 4 * 2), *packed.first_chunk().unwrap());
        let spelled = bytes.map(|byte| packed[usize::from(byte >> shift & 3)]);
        assert_eq!(lanes.spell(&bytes, shift, letters), spelled);
        let (mut plane, bits) = ([mask, !mask, 0, 1], bytemuck::cast::<_, [u64; 4]>(packed));
        let mut expected = plane;
        assert_eq!(lanes.add_bits(&mut plane, bits), Plain.add_bits(&mut expected, bits));
        assert_eq!(plane, expected);
        let used = (640..).zip(before).filter(|(_, count)| *count > 0);
        assert_eq!(listed(lanes, &before), Vec::from_iter(used));
    }

    proptest::proptest! {
        #[test]
        fn every_width_does_to_each_lane_what_it_should(
            packed: [u8; 32], bytes: [u8; LANES], threshold: u8, mask: u64,
        ) {
            check(Plain, packed, bytes, threshold, mask);
            for simd in Simd::available() {
                with_lanes!(simd, |lanes| check(lanes, packed, bytes, threshold, mask));
            }
        }
    }
}
