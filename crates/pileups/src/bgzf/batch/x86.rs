//! The [`Vector`]s of AVX2 and AVX-512, and the kernels that are made of them.
//!
//! Its `unsafe` rests on two arguments.
//!
//! - **Instructions.** The vector types are private, and only the kernels below use them. A kernel
//!   is given out only for a [`Simd`], which proves that the processor has its instructions.
//! - **Memory.** A load or store goes through a slice that was cut to the vector's length. A gather
//!   first clamps its indexes to its slice. So neither depends on the input or on a table being right.

use super::copies::Room;
use super::kernel::Kernel;
use super::lanes::{Lanes, Work};
use super::vector::Vector;
use crate::simd::{SET_BITS, Simd, Width};
use std::arch::x86_64::{self as arch, __m256i, __m512i};

/// The kernels that `simd` allows.
pub fn kernels(simd: Simd) -> Vec<Kernel> {
    macro_rules! kernel {
        ($width:expr, $run:expr, $step_cycles:expr) => {
            (simd.width() >= $width).then_some(Kernel {
                // SAFETY: the processor has the instructions of this width.
                run: |lanes, count, input, room| unsafe { $run(lanes, count, input, room) },
                step_cycles: $step_cycles,
            })
        };
    }
    let allowed = [
        kernel!(Width::Avx512, run_avx512, [85, 90]),
        kernel!(Width::Avx2, run_avx2::<true>, [80, 135]),
        kernel!(Width::Avx2, run_avx2::<false>, [80, 135]),
    ];
    allowed.into_iter().flatten().collect()
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vbmi2,popcnt")]
fn run_avx512(lanes: &mut Lanes, _count: usize, input: &[u8], room: &mut Room) -> Work {
    lanes.run::<Avx512, 1, 11>(input, room)
}

#[target_feature(enable = "avx2,popcnt")]
fn run_avx2<const GATHERS: bool>(
    lanes: &mut Lanes,
    count: usize,
    input: &[u8],
    room: &mut Room,
) -> Work {
    match count {
        ..=8 => lanes.run::<Avx2<GATHERS>, 1, 5>(input, room),
        _ => lanes.run::<Avx2<GATHERS>, 2, 5>(input, room),
    }
}

/// Defines methods whose bodies use the vector's instructions.
macro_rules! methods {
    ($(fn $name:ident $parameters:tt $(-> $result:ty)? $body:block)+) => {$(
        #[inline(always)]
        fn $name $parameters $(-> $result)? {
            // SAFETY: by the two arguments at the top of this module.
            unsafe { $body }
        }
    )+};
}

/// The last index at which `size` items fit into `length`. Gathers take it as signed.
#[inline(always)]
fn last_index(length: usize, size: usize) -> u32 {
    assert!((size..1 << 31).contains(&length));
    (length - size) as u32
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

impl Vector for Avx512 {
    const LANES: usize = 16;

    methods! {
        fn splat(value: u32) -> Self { Self(arch::_mm512_set1_epi32(value as i32)) }
        fn load(values: &[u32]) -> Self {
            Self(arch::_mm512_loadu_si512(values[..16].as_ptr().cast()))
        }
        fn store(self, values: &mut [u32]) {
            arch::_mm512_storeu_si512(values[..16].as_mut_ptr().cast(), self.0)
        }
        fn add(self, other: Self) -> Self { Self(arch::_mm512_add_epi32(self.0, other.0)) }
        fn subtract(self, other: Self) -> Self { Self(arch::_mm512_sub_epi32(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(arch::_mm512_min_epu32(self.0, other.0)) }
        fn signed_min(self, other: Self) -> Self { Self(arch::_mm512_min_epi32(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(arch::_mm512_and_si512(self.0, other.0)) }
        fn and_not(self, other: Self) -> Self { Self(arch::_mm512_andnot_si512(other.0, self.0)) }
        fn or(self, other: Self) -> Self { Self(arch::_mm512_or_si512(self.0, other.0)) }
        fn shift_right(self, by: Self) -> Self { Self(arch::_mm512_srlv_epi32(self.0, by.0)) }

        fn exceeds(self, other: Self) -> Self {
            Self(arch::_mm512_movm_epi32(arch::_mm512_cmpgt_epi32_mask(self.0, other.0)))
        }

        fn select(self, if_set: Self, if_clear: Self) -> Self {
            let mask = arch::_mm512_movepi32_mask(self.0);
            Self(arch::_mm512_mask_blend_epi32(mask, if_clear.0, if_set.0))
        }

        fn shift_right_from(self, above: Self, [counts, _]: [Self; 2]) -> Self {
            Self(arch::_mm512_shrdv_epi32(self.0, above.0, counts.0))
        }

        fn top_bits(self, [counts, _]: [Self; 2]) -> Self {
            Self(arch::_mm512_shldv_epi32(Self::splat(0).0, self.0, counts.0))
        }

        fn look_up(self, entries: &[u32]) -> Self {
            let at = self.min(Self::splat(last_index(entries.len(), 1))).0;
            Self(arch::_mm512_i32gather_epi32::<4>(at, entries.as_ptr().cast()))
        }

        fn read_words(self, bytes: &[u8]) -> [Self; 2] {
            let at = self.min(Self::splat(last_index(bytes.len(), 8))).0;
            let at = [arch::_mm512_castsi512_si256(at), arch::_mm512_extracti64x4_epi64::<1>(at)];
            let first = arch::_mm512_i32gather_epi64::<1>(at[0], bytes.as_ptr().cast());
            let second = arch::_mm512_i32gather_epi64::<1>(at[1], bytes.as_ptr().cast());
            let even = Self::load(&[0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30]);
            [
                Self(arch::_mm512_permutex2var_epi32(first, even.0, second)),
                Self(arch::_mm512_permutex2var_epi32(first, even.add(Self::splat(1)).0, second)),
            ]
        }

        fn store_only(self, mask: Self, values: &mut [u32]) -> usize {
            let mask = arch::_mm512_movepi32_mask(mask.0);
            Self(arch::_mm512_mask_compress_epi32(self.0, mask, self.0)).store(values);
            mask.count_ones() as usize
        }
    }
}

/// Without `GATHERS`, it loads each lane by itself, which is faster on some processors.
#[derive(Clone, Copy)]
struct Avx2<const GATHERS: bool>(__m256i);

impl<const GATHERS: bool> Avx2<GATHERS> {
    /// The lanes, by way of memory. Left alone, the compiler extracts each, which is slower.
    #[inline(always)]
    fn spill(&mut self) -> &[u32; 8] {
        std::hint::black_box(&mut *self);
        // SAFETY: a vector is eight integers, and is aligned at least as they are.
        unsafe { &*std::ptr::from_ref(&self.0).cast() }
    }
}

impl<const GATHERS: bool> Vector for Avx2<GATHERS> {
    const LANES: usize = 8;

    methods! {
        fn splat(value: u32) -> Self { Self(arch::_mm256_set1_epi32(value as i32)) }
        fn load(values: &[u32]) -> Self {
            Self(arch::_mm256_loadu_si256(values[..8].as_ptr().cast()))
        }
        fn store(self, values: &mut [u32]) {
            arch::_mm256_storeu_si256(values[..8].as_mut_ptr().cast(), self.0)
        }
        fn add(self, other: Self) -> Self { Self(arch::_mm256_add_epi32(self.0, other.0)) }
        fn subtract(self, other: Self) -> Self { Self(arch::_mm256_sub_epi32(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(arch::_mm256_min_epu32(self.0, other.0)) }
        fn signed_min(self, other: Self) -> Self { Self(arch::_mm256_min_epi32(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(arch::_mm256_and_si256(self.0, other.0)) }
        fn and_not(self, other: Self) -> Self { Self(arch::_mm256_andnot_si256(other.0, self.0)) }
        fn or(self, other: Self) -> Self { Self(arch::_mm256_or_si256(self.0, other.0)) }
        fn shift_right(self, by: Self) -> Self { Self(arch::_mm256_srlv_epi32(self.0, by.0)) }
        fn exceeds(self, other: Self) -> Self { Self(arch::_mm256_cmpgt_epi32(self.0, other.0)) }

        fn select(self, if_set: Self, if_clear: Self) -> Self {
            Self(arch::_mm256_blendv_epi8(if_clear.0, if_set.0, self.0))
        }

        fn shift_right_from(self, above: Self, [counts, others]: [Self; 2]) -> Self {
            self.shift_right(counts).or(Self(arch::_mm256_sllv_epi32(above.0, others.0)))
        }

        fn top_bits(self, [_, others]: [Self; 2]) -> Self {
            Self(arch::_mm256_srlv_epi32(self.0, others.0))
        }

        fn look_up(self, entries: &[u32]) -> Self {
            let at = self.min(Self::splat(last_index(entries.len(), 1)));
            if GATHERS {
                return Self(arch::_mm256_i32gather_epi32::<4>(entries.as_ptr().cast(), at.0));
            }
            let mut found = [0; 8];
            for (entry, at) in found.iter_mut().zip({ at }.spill()) {
                *entry = *entries.get_unchecked(*at as usize);
            }
            Self::load(&found)
        }

        fn read_words(self, bytes: &[u8]) -> [Self; 2] {
            let (at, start) = (self.min(Self::splat(last_index(bytes.len(), 8))), bytes.as_ptr());
            // In the order that the last shuffles undo.
            let at = Self(arch::_mm256_permute4x64_epi64::<0xd8>(at.0));
            let [first, second] = if GATHERS {
                let low = arch::_mm256_castsi256_si128(at.0);
                let high = arch::_mm256_extracti128_si256::<1>(at.0);
                [
                    arch::_mm256_i32gather_epi64::<1>(start.cast(), low),
                    arch::_mm256_i32gather_epi64::<1>(start.cast(), high),
                ]
            } else {
                let mut words = [0; 8];
                for (word, at) in words.iter_mut().zip({ at }.spill()) {
                    *word = start.add(*at as usize).cast::<i64>().read_unaligned();
                }
                [
                    arch::_mm256_setr_epi64x(words[0], words[1], words[2], words[3]),
                    arch::_mm256_setr_epi64x(words[4], words[5], words[6], words[7]),
                ]
            };
            let first = arch::_mm256_castsi256_ps(first);
            let second = arch::_mm256_castsi256_ps(second);
            [
                Self(arch::_mm256_castps_si256(arch::_mm256_shuffle_ps::<0x88>(first, second))),
                Self(arch::_mm256_castps_si256(arch::_mm256_shuffle_ps::<0xdd>(first, second))),
            ]
        }

        fn store_only(self, mask: Self, values: &mut [u32]) -> usize {
            let mask = arch::_mm256_movemask_ps(arch::_mm256_castsi256_ps(mask.0)) as u8;
            let order = arch::_mm_cvtsi64_si128(i64::from_le_bytes(SET_BITS[usize::from(mask)]));
            Self(arch::_mm256_permutevar8x32_epi32(self.0, arch::_mm256_cvtepu8_epi32(order)))
                .store(values);
            mask.count_ones() as usize
        }
    }
}
