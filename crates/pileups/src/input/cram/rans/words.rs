//! Vectors of sixteen 16-bit *words*, in AVX2. A *quad* is four words, and a *half* is eight.
//!
//! A vector can only be made from an [`Avx2`], so every operation is safe.

use crate::input::cram::vector::{Avx2, methods};
use bytemuck::must_cast as cast;
use std::arch::x86_64 as x86;
use std::ops::{Add, BitAnd, BitOr, Mul, Sub};

/// Arithmetic wraps, and a comparison gives all ones or zero.
#[derive(Clone, Copy)]
pub struct Words(x86::__m256i);

macro_rules! operators {
    ($($operator:ident $method:ident $instruction:ident,)*) => {$(
        impl $operator for Words {
            type Output = Self;
            methods! { fn $method(self, other: Self) -> Self { Self(x86::$instruction(self.0, other.0)) } }
        }
    )*};
}

operators! {
    Add add _mm256_add_epi16,
    Sub sub _mm256_sub_epi16,
    Mul mul _mm256_mullo_epi16,
    BitAnd bitand _mm256_and_si256,
    BitOr bitor _mm256_or_si256,
}

macro_rules! binary {
    ($($(#[$doc:meta])* $method:ident $instruction:ident,)*) => {$(
        methods! { $(#[$doc])* pub fn $method(self, other: Self) -> Self { Self(x86::$instruction(self.0, other.0)) } }
    )*};
}

impl Words {
    #[inline(always)]
    pub fn new(_: Avx2, words: [u16; 16]) -> Words {
        Words(cast(words))
    }

    #[inline(always)]
    pub fn splat(cpu: Avx2, word: u16) -> Words {
        Words::new(cpu, [word; 16])
    }

    #[inline(always)]
    pub fn words(self) -> [u16; 16] {
        cast(self.0)
    }

    #[inline(always)]
    pub fn quads(self) -> [u64; 4] {
        cast(self.0)
    }

    binary! {
        min _mm256_min_epu16,
        max _mm256_max_epu16,
        /// The high half of the product.
        mul_high _mm256_mulhi_epu16,
        /// Half of the sum, rounded up.
        mean _mm256_avg_epu16,
        equals _mm256_cmpeq_epi16,
        /// Compares signed numbers.
        exceeds _mm256_cmpgt_epi16,
        /// For each byte of `other`, zero if it is over 127, or else the byte of the same half that its low four bits name.
        pick_bytes _mm256_shuffle_epi8,
        /// Takes each quad for one number.
        add_quads _mm256_add_epi64,
    }

    methods! {
        pub fn of_quads(_cpu: Avx2, quads: [u64; 4]) -> Self {
            let [a, b, c, d] = quads;
            let (a, b) = (x86::_mm256_set1_epi64x(a as i64), x86::_mm256_set1_epi64x(b as i64));
            let (c, d) = (x86::_mm256_set1_epi64x(c as i64), x86::_mm256_set1_epi64x(d as i64));
            let (low, high) = (x86::_mm256_blend_epi32::<0x0c>(a, b), x86::_mm256_blend_epi32::<0xc0>(c, d));
            Self(x86::_mm256_blend_epi32::<0xf0>(low, high))
        }
        pub fn left(self, bits: i32) -> Self {
            Self(x86::_mm256_sll_epi16(self.0, x86::_mm_cvtsi32_si128(bits)))
        }
        pub fn right(self, bits: i32) -> Self {
            Self(x86::_mm256_srl_epi16(self.0, x86::_mm_cvtsi32_si128(bits)))
        }
        pub fn has_zero(self) -> bool {
            x86::_mm256_movemask_epi8(x86::_mm256_cmpeq_epi16(self.0, x86::_mm256_setzero_si256())) != 0
        }
        /// Adds to each word those before it in its quad.
        pub fn running_sums(self) -> Self {
            let pairs = self + Self(x86::_mm256_slli_epi64::<16>(self.0));
            pairs + Self(x86::_mm256_slli_epi64::<32>(pairs.0))
        }
        /// The last word of each quad, as the number of that quad.
        pub fn last_of_quads(self) -> Self { Self(x86::_mm256_srli_epi64::<48>(self.0)) }
        /// For each of the sixteen places, the words that four vectors have there as one number, the first lowest.
        pub fn join(four: [Self; 4]) -> [u64; 16] {
            let [Self(a), Self(b), Self(c), Self(d)] = four;
            let (ab_low, ab_high) = (x86::_mm256_unpacklo_epi16(a, b), x86::_mm256_unpackhi_epi16(a, b));
            let (cd_low, cd_high) = (x86::_mm256_unpacklo_epi16(c, d), x86::_mm256_unpackhi_epi16(c, d));
            let (first, second) = (x86::_mm256_unpacklo_epi32(ab_low, cd_low), x86::_mm256_unpackhi_epi32(ab_low, cd_low));
            let (third, fourth) = (x86::_mm256_unpacklo_epi32(ab_high, cd_high), x86::_mm256_unpackhi_epi32(ab_high, cd_high));
            cast([
                x86::_mm256_permute2x128_si256::<0x20>(first, second),
                x86::_mm256_permute2x128_si256::<0x20>(third, fourth),
                x86::_mm256_permute2x128_si256::<0x31>(first, second),
                x86::_mm256_permute2x128_si256::<0x31>(third, fourth),
            ])
        }
    }
}
