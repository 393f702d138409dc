//! [`Lanes`] in the three widths of x86-64. A value of each type proves that the processor has its
//! instructions. Vectors are made from arrays of their own size, so no pointer is involved.

use super::{BIT_OF_BYTE, BITS_AT_ONCE, LANES, Lanes, Lists, list_by_bits};
use crate::simd::{SET_BITS, Simd, Width};
use bytemuck::must_cast as cast;
use std::arch::x86_64 as x86;

/// Part `number` of some bytes, as a vector.
#[inline(always)]
fn part<const BYTES: usize, V: bytemuck::Pod>(bytes: &[u8], number: usize) -> V {
    bytemuck::pod_read_unaligned(&bytes.as_chunks::<BYTES>().0[number])
}

/// A mask of the bytes that are zero.
#[inline(always)]
pub fn zeros(bytes: &[u8; 16]) -> u32 {
    // SAFETY: every x86-64 processor has SSE2.
    unsafe { x86::_mm_movemask_epi8(x86::_mm_cmpeq_epi8(cast(*bytes), cast(0u128))) as u32 }
}

/// Every x86-64 processor has these.
#[derive(Clone, Copy)]
pub struct Sse2;

impl Lanes for Sse2 {
    #[inline(always)]
    fn below(self, bytes: &[u8; LANES], threshold: u8) -> u64 {
        let mut reach = 0;
        for number in 0..4 {
            let bytes = part::<16, _>(bytes, number);
            // SAFETY: every x86-64 processor has SSE2.
            let bits = unsafe {
                let raised = x86::_mm_max_epu8(bytes, x86::_mm_set1_epi8(threshold as i8));
                x86::_mm_movemask_epi8(x86::_mm_cmpeq_epi8(raised, bytes))
            };
            reach |= (bits as u64) << (16 * number);
        }
        !reach
    }

    #[inline(always)]
    fn different(self, packed: &[u8; LANES / 2], codes: &[u8; LANES]) -> u64 {
        let mut equal = 0;
        for number in 0..4 {
            let pairs = part::<16, _>(packed, number / 2);
            // SAFETY: every x86-64 processor has SSE2.
            let bits = unsafe {
                let firsts = x86::_mm_srli_epi16(pairs, 4);
                let spread = match number % 2 {
                    0 => x86::_mm_unpacklo_epi8(firsts, pairs),
                    _ => x86::_mm_unpackhi_epi8(firsts, pairs),
                };
                let own = x86::_mm_and_si128(spread, x86::_mm_set1_epi8(15));
                x86::_mm_movemask_epi8(x86::_mm_cmpeq_epi8(own, part::<16, _>(codes, number)))
            };
            equal |= (bits as u64) << (16 * number);
        }
        !equal
    }
}

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    #[inline]
    pub fn within(simd: Simd) -> Option<Avx2> {
        (simd.width() >= Width::Avx2).then_some(Avx2(()))
    }

    /// Does some work, with these instructions in all that is inlined into it.
    #[inline]
    pub fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { run(work) }
    }
}

impl Lanes for Avx2 {
    #[inline(always)]
    fn below(self, bytes: &[u8; LANES], threshold: u8) -> u64 {
        let mut reach = 0;
        for number in 0..2 {
            let bytes = part::<32, _>(bytes, number);
            // SAFETY: `self` proves that the processor has the instructions.
            let bits = unsafe {
                let raised = x86::_mm256_max_epu8(bytes, x86::_mm256_set1_epi8(threshold as i8));
                x86::_mm256_movemask_epi8(x86::_mm256_cmpeq_epi8(raised, bytes))
            };
            reach |= u64::from(bits as u32) << (32 * number);
        }
        !reach
    }

    #[inline(always)]
    fn different(self, packed: &[u8; LANES / 2], codes: &[u8; LANES]) -> u64 {
        let mut equal = 0;
        for number in 0..2 {
            // SAFETY: `self` proves that the processor has the instructions.
            let bits = unsafe {
                let pairs = x86::_mm256_cvtepu8_epi16(part::<16, _>(packed, number));
                let firsts = x86::_mm256_srli_epi16(pairs, 4);
                let spread = x86::_mm256_or_si256(firsts, x86::_mm256_slli_epi16(pairs, 8));
                let own = x86::_mm256_and_si256(spread, x86::_mm256_set1_epi8(15));
                x86::_mm256_movemask_epi8(x86::_mm256_cmpeq_epi8(own, part::<32, _>(codes, number)))
            };
            equal |= u64::from(bits as u32) << (32 * number);
        }
        !equal
    }

    #[inline(always)]
    fn spell(self, bytes: &[u8; LANES], shift: u32, letters: [u8; 4]) -> [u8; LANES] {
        let mut halves: [x86::__m256i; 2] = cast(*bytes);
        for half in &mut halves {
            // SAFETY: `self` proves that the processor has the instructions.
            *half = unsafe {
                let shifted = x86::_mm256_srlv_epi32(*half, x86::_mm256_set1_epi32(shift as i32));
                let choices = x86::_mm256_and_si256(shifted, x86::_mm256_set1_epi8(3));
                x86::_mm256_shuffle_epi8(x86::_mm256_set1_epi32(cast(letters)), choices)
            };
        }
        cast(halves)
    }

    #[inline(always)]
    fn increment(self, counters: &mut [u8; LANES], mask: u64) {
        const BYTE_OF_LANE: [[u8; 8]; 4] = [[0; 8], [1; 8], [2; 8], [3; 8]];
        for (number, half) in counters.as_chunks_mut::<32>().0.iter_mut().enumerate() {
            // SAFETY: `self` proves that the processor has the instructions.
            *half = cast(unsafe {
                let bits = x86::_mm256_set1_epi32((mask >> (32 * number)) as i32);
                let bytes = x86::_mm256_shuffle_epi8(bits, cast(BYTE_OF_LANE));
                let own = x86::_mm256_set1_epi64x(BIT_OF_BYTE as i64);
                let minus_ones = x86::_mm256_cmpeq_epi8(x86::_mm256_and_si256(bytes, own), own);
                x86::_mm256_sub_epi8(cast(*half), minus_ones)
            });
        }
    }

    #[inline(always)]
    fn add_bits(self, plane: &mut [u64; 4], bits: [u64; 4]) -> [u64; 4] {
        let (before, bits) = (cast(*plane), cast(bits));
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe {
            *plane = cast(x86::_mm256_xor_si256(before, bits));
            cast(x86::_mm256_and_si256(before, bits))
        }
    }

    #[inline(always)]
    fn list(self, counters: &[u8; LANES], first: u16, lists: Lists<'_>) -> usize {
        let used = !self.below(counters, 1);
        if used.count_ones() as usize <= 2 * BITS_AT_ONCE {
            return list_by_bits(used, counters, first, lists);
        }
        let mut found = 0;
        for (number, bits) in used.to_le_bytes().into_iter().enumerate() {
            // SAFETY: `self` proves that the processor has the instructions.
            let (cells, counts): ([u16; 8], i64) = unsafe {
                let order = x86::_mm_cvtsi64_si128(cast(SET_BITS[usize::from(bits)]));
                let eight = x86::_mm_cvtsi64_si128(part::<8, _>(counters, number));
                let start = x86::_mm_set1_epi16(8 * number as i16);
                let start = x86::_mm_add_epi16(start, x86::_mm_set1_epi16(first as i16));
                let cells = x86::_mm_add_epi16(x86::_mm_cvtepu8_epi16(order), start);
                (cast(cells), x86::_mm_cvtsi128_si64(x86::_mm_shuffle_epi8(eight, order)))
            };
            lists.0[found..found + 8].copy_from_slice(&cells);
            lists.1[found..found + 8].copy_from_slice(&counts.to_le_bytes());
            found += bits.count_ones() as usize;
        }
        found
    }
}

#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    #[inline]
    pub fn within(simd: Simd) -> Option<Avx512> {
        (simd.width() >= Width::Avx512).then_some(Avx512(()))
    }

    /// Does some work, with these instructions in all that is inlined into it.
    #[inline]
    pub fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { run(work) }
    }
}

impl Lanes for Avx512 {
    #[inline(always)]
    fn below(self, bytes: &[u8; LANES], threshold: u8) -> u64 {
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { x86::_mm512_cmplt_epu8_mask(cast(*bytes), x86::_mm512_set1_epi8(threshold as i8)) }
    }

    #[inline(always)]
    fn different(self, packed: &[u8; LANES / 2], codes: &[u8; LANES]) -> u64 {
        const FIRST_BITS: [[u8; 8]; 8] = [[4, 0, 12, 8, 20, 16, 28, 24]; 8];
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe {
            let eights = x86::_mm512_cvtepu32_epi64(cast(*packed));
            let spread = x86::_mm512_multishift_epi64_epi8(cast(FIRST_BITS), eights);
            let changes = x86::_mm512_xor_si512(spread, cast(*codes));
            x86::_mm512_test_epi8_mask(changes, x86::_mm512_set1_epi8(15))
        }
    }

    #[inline(always)]
    fn increment(self, counters: &mut [u8; LANES], mask: u64) {
        let before = cast(*counters);
        // SAFETY: `self` proves that the processor has the instructions.
        let after = unsafe { x86::_mm512_mask_add_epi8(before, mask, before, cast([1u8; LANES])) };
        *counters = cast(after);
    }

    #[inline(always)]
    fn spell(self, bytes: &[u8; LANES], shift: u32, letters: [u8; 4]) -> [u8; LANES] {
        Avx2(()).spell(bytes, shift, letters)
    }

    #[inline(always)]
    fn add_bits(self, plane: &mut [u64; 4], bits: [u64; 4]) -> [u64; 4] {
        Avx2(()).add_bits(plane, bits)
    }

    #[inline(always)]
    fn list(self, counters: &[u8; LANES], first: u16, lists: Lists<'_>) -> usize {
        let numbers: [u8; LANES] = std::array::from_fn(|lane| lane as u8);
        let used = !self.below(counters, 1);
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe {
            let lanes: [x86::__m256i; 2] =
                cast(x86::_mm512_maskz_compress_epi8(used, cast(numbers)));
            let first = x86::_mm512_set1_epi16(first as i16);
            for (cells, lanes) in lists.0.as_chunks_mut::<32>().0.iter_mut().zip(lanes) {
                *cells = cast(x86::_mm512_add_epi16(x86::_mm512_cvtepu8_epi16(lanes), first));
            }
            *lists.1 = cast(x86::_mm512_maskz_compress_epi8(used, cast(*counters)));
        }
        used.count_ones() as usize
    }
}
