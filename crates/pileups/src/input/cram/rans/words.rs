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
    pub fn of_bytes(_: Avx2, bytes: [u8; 32]) -> Words {
        Words(cast(bytes))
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

    /// Has the compiler compute these words here. It would otherwise put that off, and keep what they are made of in memory.
    #[inline(always)]
    pub fn pinned(self) -> Words {
        #[inline]
        #[target_feature(enable = "avx2")]
        fn pin(mut vector: x86::__m256i) -> x86::__m256i {
            // SAFETY: it is only a comment.
            unsafe {
                std::arch::asm!("/* {} */", inout(ymm_reg) vector, options(nomem, nostack, preserves_flags))
            };
            vector
        }
        // SAFETY: `self` proves that the processor has AVX2.
        Words(unsafe { pin(self.0) })
    }

    binary! {
        min _mm256_min_epu16,
        max _mm256_max_epu16,
        /// The high half of the product.
        mul_high _mm256_mulhi_epu16,
        /// Half of the sum, rounded up.
        mean _mm256_avg_epu16,
        /// The difference, or zero if that would be negative.
        excess_over _mm256_subs_epu16,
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
            let [a, b, c, d] = quads.map(u64::cast_signed);
            Self(x86::_mm256_setr_epi64x(a, b, c, d))
        }
        /// Takes the words of `other` where a comparison has given ones.
        pub fn replace(self, mask: Self, other: Self) -> Self { Self(x86::_mm256_blendv_epi8(self.0, other.0, mask.0)) }
        /// Whether any byte is over 127.
        pub fn has_high_byte(self) -> bool { x86::_mm256_movemask_epi8(self.0) != 0 }
        pub fn left(self, bits: i32) -> Self {
            Self(x86::_mm256_sll_epi16(self.0, x86::_mm_cvtsi32_si128(bits)))
        }
        pub fn right(self, bits: i32) -> Self {
            Self(x86::_mm256_srl_epi16(self.0, x86::_mm_cvtsi32_si128(bits)))
        }
        pub fn has_zero(self) -> bool {
            x86::_mm256_movemask_epi8(x86::_mm256_cmpeq_epi16(self.0, x86::_mm256_setzero_si256())) != 0
        }
        /// A byte for each word of two comparisons. Each half has those of the first, and then those of the second.
        pub fn narrow(both: [Self; 2]) -> Self { Self(x86::_mm256_packs_epi16(both[0].0, both[1].0)) }
        /// The reverse, for any bytes. A word has its byte twice.
        pub fn widen(self) -> [Self; 2] {
            [Self(x86::_mm256_unpacklo_epi8(self.0, self.0)), Self(x86::_mm256_unpackhi_epi8(self.0, self.0))]
        }
        /// Takes each two words for one number.
        pub fn mul_pairs(self, other: Self) -> Self { Self(x86::_mm256_mullo_epi32(self.0, other.0)) }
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
