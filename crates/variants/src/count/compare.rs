//! Compares 64 bases of a read with the reference at once.
//!
//! SSE2 is part of every x86-64 processor, so nothing is detected at run time. Elsewhere a plain
//! loop does it.

/// The bases in one comparison.
pub const LANES: usize = 64;

/// One bit for each base, the first base lowest.
#[derive(Debug, PartialEq)]
pub struct Exceptions {
    /// Its code is not the reference's.
    pub different: u64,
    /// Its quality is below the threshold.
    pub low_quality: u64,
}

/// `packed` holds two bases a byte, as in BAM. It and `qualities` may be short; the missing lanes
/// mean nothing.
#[inline]
pub fn compare(
    packed: &[u8],
    qualities: &[u8],
    reference: &[u8; LANES],
    threshold: u8,
) -> Exceptions {
    match (packed.first_chunk(), qualities.first_chunk()) {
        (Some(packed), Some(qualities)) => lanes(packed, qualities, reference, threshold),
        _ => lanes(&padded(packed), &padded(qualities), reference, threshold),
    }
}

/// One bit for each of the first bytes that is below the threshold. The compiler drops the half of
/// the comparison that is not used.
#[inline]
pub fn below(bytes: &[u8], threshold: u8) -> u64 {
    compare(&[0; LANES / 2], bytes, &[0; _], threshold).low_quality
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

fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let (mut array, length) = ([0; N], bytes.len().min(N));
    array[..length].copy_from_slice(&bytes[..length]);
    array
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn lanes(
    packed: &[u8; LANES / 2],
    qualities: &[u8; LANES],
    reference: &[u8; LANES],
    threshold: u8,
) -> Exceptions {
    use std::arch::x86_64::*;
    let (mut equal, mut strong) = (0, 0);
    // SAFETY: every x86-64 processor has SSE2, and each unaligned load is of a slice of 16 bytes.
    unsafe {
        let load =
            |bytes: &[u8], chunk: usize| _mm_loadu_si128(bytes[16 * chunk..][..16].as_ptr().cast());
        let same = |a, b| _mm_movemask_epi8(_mm_cmpeq_epi8(a, b)) as u64;
        let (nibble, threshold) = (_mm_set1_epi8(15), _mm_set1_epi8(threshold as i8));
        for chunk in 0..LANES / 16 {
            let pairs = load(packed, chunk / 2);
            let (first, second) =
                (_mm_and_si128(_mm_srli_epi16(pairs, 4), nibble), _mm_and_si128(pairs, nibble));
            let codes = if chunk % 2 == 0 {
                _mm_unpacklo_epi8(first, second)
            } else {
                _mm_unpackhi_epi8(first, second)
            };
            let quality = load(qualities, chunk);
            equal |= same(codes, load(reference, chunk)) << (16 * chunk);
            strong |= same(_mm_max_epu8(quality, threshold), quality) << (16 * chunk);
        }
    }
    Exceptions { different: !equal, low_quality: !strong }
}

#[cfg(not(target_arch = "x86_64"))]
use one_by_one as lanes;

#[cfg(any(test, not(target_arch = "x86_64")))]
fn one_by_one(
    packed: &[u8; LANES / 2],
    qualities: &[u8; LANES],
    reference: &[u8; LANES],
    threshold: u8,
) -> Exceptions {
    let mask =
        |test: &dyn Fn(usize) -> bool| (0..LANES).map(|lane| u64::from(test(lane)) << lane).sum();
    Exceptions {
        different: mask(&|lane| super::read::code_at(packed, lane) != reference[lane]),
        low_quality: mask(&|lane| qualities[lane] < threshold),
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn vectors_agree_with_the_plain_loop(
        packed: [u8; LANES / 2], qualities: [u8; LANES], reference: [u8; LANES], threshold: u8,
    ) {
        let reference = reference.map(|code| code % 16);
        let expected = one_by_one(&packed, &qualities, &reference, threshold);
        assert_eq!(compare(&packed, &qualities, &reference, threshold), expected);
    }
}
