//! The [`Vector`]s of AVX2 and AVX-512, and the kernels that are made of them.
//!
//! This is all of the inflater's `unsafe`, and it rests on two arguments.
//!
//! - **Instructions.** The vector types are private, and only the kernels below use them. A kernel
//!   is given out only for a [`Simd`], which proves that the processor has its instructions.
//! - **Memory.** A load or store goes through a slice that was cut to the vector's length. A gather
//!   first clamps its indexes to its slice. So neither depends on the input or on a table being right.

use super::kernel::Kernel;
use super::lanes::{LANES, Lanes};
use super::tokens::{self, Room};
use super::vector::Vector;
use crate::simd::{Simd, Width};
use std::arch::x86_64::{self as arch, __m256i, __m512i};

/// The kernels that `simd` allows.
pub fn kernels(simd: Simd) -> Vec<Kernel> {
    macro_rules! kernel {
        ($round:expr, $expand:expr) => {
            Kernel {
                // SAFETY: the kernel is dropped below unless the processor has its instructions.
                round: |lanes, count, input, tokens| unsafe { $round(lanes, count, input, tokens) },
                // SAFETY: the same.
                expand: |tokens, room| unsafe { $expand(tokens, room) },
            }
        };
    }
    let all = [
        (Width::Avx512, kernel!(round_avx512, expand_avx512)),
        (Width::Avx2, kernel!(round_avx2::<true>, expand_avx2)),
        (Width::Avx2, kernel!(round_avx2::<false>, expand_avx2)),
    ];
    all.into_iter()
        .filter_map(|(width, kernel)| (width <= simd.width()).then_some(kernel))
        .collect()
}

#[target_feature(enable = "avx512f,avx512dq,avx512vbmi2,popcnt")]
fn round_avx512(lanes: &mut Lanes, count: usize, input: &[u8], tokens: &mut [u32]) {
    match count {
        ..=16 => lanes.round::<Avx512, 1>(input, tokens),
        _ => lanes.round::<Avx512, 2>(input, tokens),
    }
}

#[target_feature(enable = "avx2,popcnt")]
fn round_avx2<const GATHERS: bool>(
    lanes: &mut Lanes,
    count: usize,
    input: &[u8],
    tokens: &mut [u32],
) {
    match count {
        ..=8 => lanes.round::<Avx2<GATHERS>, 1>(input, tokens),
        9..=16 => lanes.round::<Avx2<GATHERS>, 2>(input, tokens),
        17..=24 => lanes.round::<Avx2<GATHERS>, 3>(input, tokens),
        _ => lanes.round::<Avx2<GATHERS>, 4>(input, tokens),
    }
}

#[target_feature(enable = "avx512f,avx512dq,avx512bw,avx512vl,avx512vbmi2,popcnt")]
fn expand_avx512(tokens: &[u32], room: &mut Room) -> Option<usize> {
    tokens::expand::<Avx512>(tokens, room)
}

#[target_feature(enable = "avx2,popcnt")]
fn expand_avx2(tokens: &[u32], room: &mut Room) -> Option<usize> {
    tokens::expand::<Avx2<false>>(tokens, room)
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

impl Avx512 {
    methods! {
        fn unzip(self, next: Self) -> [Self; 2] {
            let even = Self::load(&[0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30]);
            let odd = even.add(Self::splat(1));
            [
                Self(arch::_mm512_permutex2var_epi32(self.0, even.0, next.0)),
                Self(arch::_mm512_permutex2var_epi32(self.0, odd.0, next.0)),
            ]
        }
    }

    /// Four of these transpose a square.
    #[inline(always)]
    fn unzip_all(square: [Self; 16]) -> [Self; 16] {
        let mut next = square;
        for pair in 0..8 {
            [next[pair], next[pair + 8]] = square[2 * pair].unzip(square[2 * pair + 1]);
        }
        next
    }
}

impl Vector for Avx512 {
    const LANES: usize = 16;
    type Square = [Self; 16];

    methods! {
        fn splat(value: u32) -> Self { Self(arch::_mm512_set1_epi32(value as i32)) }
        fn load(values: &[u32]) -> Self {
            Self(arch::_mm512_loadu_si512(values[..16].as_ptr().cast()))
        }
        fn store(self, values: &mut [u32]) {
            arch::_mm512_storeu_si512(values[..16].as_mut_ptr().cast(), self.0)
        }
        fn add(self, other: Self) -> Self { Self(arch::_mm512_add_epi32(self.0, other.0)) }
        fn first_lane(self) -> u32 { arch::_mm512_cvtsi512_si32(self.0) as u32 }
        fn subtract(self, other: Self) -> Self { Self(arch::_mm512_sub_epi32(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(arch::_mm512_min_epu32(self.0, other.0)) }
        fn exceeds(self, other: Self) -> Self {
            Self(arch::_mm512_movm_epi32(arch::_mm512_cmpgt_epi32_mask(self.0, other.0)))
        }
        fn and(self, other: Self) -> Self { Self(arch::_mm512_and_si512(self.0, other.0)) }
        fn and_not(self, other: Self) -> Self { Self(arch::_mm512_andnot_si512(other.0, self.0)) }
        fn or(self, other: Self) -> Self { Self(arch::_mm512_or_si512(self.0, other.0)) }
        fn shift_left(self, by: Self) -> Self { Self(arch::_mm512_sllv_epi32(self.0, by.0)) }
        fn shift_right(self, by: Self) -> Self { Self(arch::_mm512_srlv_epi32(self.0, by.0)) }
        fn shift_in(self, above: Self, by: Self) -> Self {
            Self(arch::_mm512_shrdv_epi32(self.0, above.0, by.0))
        }
        fn spread_sign(self) -> Self { Self(arch::_mm512_srai_epi32::<31>(self.0)) }

        fn look_up(self, entries: &[u32]) -> Self {
            let at = self.min(Self::splat(last_index(entries.len(), 1))).0;
            Self(arch::_mm512_i32gather_epi32::<4>(at, entries.as_ptr().cast()))
        }

        fn read_words(self, bytes: &[u8]) -> [Self; 2] {
            let at = self.min(Self::splat(last_index(bytes.len(), 8))).0;
            let first = arch::_mm512_castsi512_si256(at);
            let second = arch::_mm512_extracti64x4_epi64::<1>(at);
            Self(arch::_mm512_i32gather_epi64::<1>(first, bytes.as_ptr().cast()))
                .unzip(Self(arch::_mm512_i32gather_epi64::<1>(second, bytes.as_ptr().cast())))
        }

        fn store_low_bytes(self, bytes: &mut [u8]) {
            let low = arch::_mm512_cvtepi32_epi8(self.0);
            arch::_mm_storeu_si128(bytes[..16].as_mut_ptr().cast(), low)
        }

        fn running_sums(self) -> Self {
            let (sums, zero) = (self.add(self.previous_lanes()), Self::splat(0).0);
            let sums = sums.add(Self(arch::_mm512_alignr_epi32::<14>(sums.0, zero)));
            let sums = sums.add(Self(arch::_mm512_alignr_epi32::<12>(sums.0, zero)));
            sums.add(Self(arch::_mm512_alignr_epi32::<8>(sums.0, zero)))
        }

        fn previous_lanes(self) -> Self {
            Self(arch::_mm512_alignr_epi32::<15>(self.0, Self::splat(0).0))
        }

        fn last_lane(self) -> Self {
            Self(arch::_mm512_permutexvar_epi32(Self::splat(15).0, self.0))
        }

        fn store_except(self, mask: Self, values: &mut [u32]) -> usize {
            let kept = arch::_mm512_cmpge_epi32_mask(mask.0, Self::splat(0).0);
            Self(arch::_mm512_mask_compress_epi32(self.0, kept, self.0)).store(values);
            kept.count_ones() as usize
        }
    }

    #[inline(always)]
    fn columns(rows: &[[u32; LANES]], first: usize) -> [Self; 16] {
        let mut square = [Self::splat(0); 16];
        for (vector, row) in square.iter_mut().zip(&rows[..16]) {
            *vector = Self::load(&row[first..]);
        }
        Self::unzip_all(Self::unzip_all(Self::unzip_all(Self::unzip_all(square))))
    }
}

/// Without `GATHERS`, it loads each lane by itself, which is faster on some processors.
#[derive(Clone, Copy)]
struct Avx2<const GATHERS: bool>(__m256i);

/// For each set of eight bits, the places of those that are clear.
static CLEAR_BITS: [[u8; 8]; 256] = {
    let (mut places, mut set) = ([[0; 8]; 256], 0);
    while set < 256 {
        let (mut clear, mut count) = (!(set as u8), 0);
        while clear != 0 {
            places[set][count] = clear.trailing_zeros() as u8;
            (clear, count) = (clear & (clear - 1), count + 1);
        }
        set += 1;
    }
    places
};

impl<const GATHERS: bool> Avx2<GATHERS> {
    methods! {
        // The even and the odd lanes of both, within each half.
        fn unzip_halves(self, next: Self) -> [Self; 2] {
            let (this, next) = (arch::_mm256_castsi256_ps(self.0), arch::_mm256_castsi256_ps(next.0));
            [
                Self(arch::_mm256_castps_si256(arch::_mm256_shuffle_ps::<0x88>(this, next))),
                Self(arch::_mm256_castps_si256(arch::_mm256_shuffle_ps::<0xdd>(this, next))),
            ]
        }

        fn load_halves(low: &[u32], high: &[u32]) -> Self {
            Self(arch::_mm256_loadu2_m128i(high[..4].as_ptr().cast(), low[..4].as_ptr().cast()))
        }
    }

    #[inline(always)]
    fn four_columns(rows: &[[u32; LANES]], first: usize) -> [Self; 4] {
        let mut pairs = [Self::splat(0); 4];
        for (row, pair) in pairs.iter_mut().enumerate() {
            *pair = Self::load_halves(&rows[row][first..], &rows[row + 4][first..]);
        }
        let (upper, lower) = (pairs[0].unzip_halves(pairs[1]), pairs[2].unzip_halves(pairs[3]));
        let (even, odd) = (upper[0].unzip_halves(lower[0]), upper[1].unzip_halves(lower[1]));
        [even[0], odd[0], even[1], odd[1]]
    }

    /// The lanes, by way of memory. Left alone, the compiler extracts each, which is slower.
    #[inline(always)]
    fn spill(self, lanes: &mut [u32; 8]) -> &[u32; 8] {
        self.store(lanes);
        std::hint::black_box(&mut *lanes);
        lanes
    }
}

impl<const GATHERS: bool> Vector for Avx2<GATHERS> {
    const LANES: usize = 8;
    type Square = [Self; 8];

    methods! {
        fn splat(value: u32) -> Self { Self(arch::_mm256_set1_epi32(value as i32)) }
        fn load(values: &[u32]) -> Self {
            Self(arch::_mm256_loadu_si256(values[..8].as_ptr().cast()))
        }
        fn store(self, values: &mut [u32]) {
            arch::_mm256_storeu_si256(values[..8].as_mut_ptr().cast(), self.0)
        }
        fn add(self, other: Self) -> Self { Self(arch::_mm256_add_epi32(self.0, other.0)) }
        fn first_lane(self) -> u32 { arch::_mm256_cvtsi256_si32(self.0) as u32 }
        fn subtract(self, other: Self) -> Self { Self(arch::_mm256_sub_epi32(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(arch::_mm256_min_epu32(self.0, other.0)) }
        fn exceeds(self, other: Self) -> Self { Self(arch::_mm256_cmpgt_epi32(self.0, other.0)) }
        fn and(self, other: Self) -> Self { Self(arch::_mm256_and_si256(self.0, other.0)) }
        fn and_not(self, other: Self) -> Self { Self(arch::_mm256_andnot_si256(other.0, self.0)) }
        fn or(self, other: Self) -> Self { Self(arch::_mm256_or_si256(self.0, other.0)) }
        fn shift_left(self, by: Self) -> Self { Self(arch::_mm256_sllv_epi32(self.0, by.0)) }
        fn shift_right(self, by: Self) -> Self { Self(arch::_mm256_srlv_epi32(self.0, by.0)) }
        fn shift_in(self, above: Self, by: Self) -> Self {
            let kept = Self(arch::_mm256_sub_epi32(Self::splat(32).0, by.0));
            self.shift_right(by).or(above.shift_left(kept))
        }
        fn spread_sign(self) -> Self { Self(arch::_mm256_srai_epi32::<31>(self.0)) }

        fn look_up(self, entries: &[u32]) -> Self {
            let at = self.min(Self::splat(last_index(entries.len(), 1)));
            if GATHERS {
                return Self(arch::_mm256_i32gather_epi32::<4>(entries.as_ptr().cast(), at.0));
            }
            let mut found = [0; 8];
            for (entry, at) in found.iter_mut().zip(at.spill(&mut [0; 8])) {
                *entry = *entries.get_unchecked(*at as usize);
            }
            Self::load(&found)
        }

        fn read_words(self, bytes: &[u8]) -> [Self; 2] {
            let (at, start) = (self.min(Self::splat(last_index(bytes.len(), 8))), bytes.as_ptr());
            // In the order that `unzip_halves` undoes.
            let at = Self(arch::_mm256_permute4x64_epi64::<0xd8>(at.0));
            if GATHERS {
                let first = arch::_mm256_castsi256_si128(at.0);
                let second = arch::_mm256_extracti128_si256::<1>(at.0);
                return Self(arch::_mm256_i32gather_epi64::<1>(start.cast(), first))
                    .unzip_halves(Self(arch::_mm256_i32gather_epi64::<1>(start.cast(), second)));
            }
            let mut words = [0; 8];
            for (word, at) in words.iter_mut().zip(at.spill(&mut [0; 8])) {
                *word = start.add(*at as usize).cast::<i64>().read_unaligned();
            }
            Self(arch::_mm256_setr_epi64x(words[0], words[1], words[2], words[3]))
                .unzip_halves(Self(arch::_mm256_setr_epi64x(words[4], words[5], words[6], words[7])))
        }

        fn store_low_bytes(self, bytes: &mut [u8]) {
            let halves = arch::_mm256_shuffle_epi8(self.0, Self::splat(0x0c08_0400).0);
            let low = arch::_mm256_permutevar8x32_epi32(halves, arch::_mm256_set1_epi64x(4 << 32));
            arch::_mm_storeu_si64(bytes[..8].as_mut_ptr(), arch::_mm256_castsi256_si128(low))
        }

        fn running_sums(self) -> Self {
            let sums = self.add(Self(arch::_mm256_slli_si256::<4>(self.0)));
            let sums = sums.add(Self(arch::_mm256_slli_si256::<8>(sums.0)));
            let halves = arch::_mm256_shuffle_epi32::<0xff>(sums.0);
            sums.add(Self(arch::_mm256_permute2x128_si256::<0x08>(halves, halves)))
        }

        fn previous_lanes(self) -> Self {
            let low_half_above = arch::_mm256_permute2x128_si256::<0x08>(self.0, self.0);
            Self(arch::_mm256_alignr_epi8::<12>(self.0, low_half_above))
        }

        fn last_lane(self) -> Self {
            Self(arch::_mm256_permutevar8x32_epi32(self.0, Self::splat(7).0))
        }

        fn store_except(self, mask: Self, values: &mut [u32]) -> usize {
            let signs = arch::_mm256_movemask_ps(arch::_mm256_castsi256_ps(mask.0)) as u8;
            let order = arch::_mm_cvtsi64_si128(i64::from_le_bytes(CLEAR_BITS[usize::from(signs)]));
            Self(arch::_mm256_permutevar8x32_epi32(self.0, arch::_mm256_cvtepu8_epi32(order)))
                .store(values);
            signs.count_zeros() as usize
        }
    }

    #[inline(always)]
    fn columns(rows: &[[u32; LANES]], first: usize) -> [Self; 8] {
        let (left, right) = (Self::four_columns(rows, first), Self::four_columns(rows, first + 4));
        [left[0], left[1], left[2], left[3], right[0], right[1], right[2], right[3]]
    }
}
