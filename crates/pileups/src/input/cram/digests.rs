//! Finds the MD5 of the reference under each slice of a batch, one slice in each lane of a vector.
//!
//! MD5 is one chain of dependent steps, so sixteen sums take little longer than one. This is only a fast
//! path: a slice whose sum is not confirmed here is checked again by itself.

#![cfg_attr(not(target_arch = "x86_64"), expect(unused))]

#[cfg(target_arch = "x86_64")]
use super::vector::{Avx2, Avx512, Instructions, Vector};
use crate::reference::{LastBlock, Reference};
use crate::simd::Simd;
use std::ops::Range;

/// A contig of the reference, and positions within it.
pub type Span = (u32, Range<u64>);

const BLOCK_BYTES: usize = 64;
/// The blocks of each span that are read at once. The strides of all lanes stay in the nearest cache.
const STRIDE_BLOCKS: usize = 24;
/// So many spans advance together, in one vector or in two.
const SPANS: usize = 16;

type Strides = [[[u8; BLOCK_BYTES]; STRIDE_BLOCKS]; SPANS];
type State = [[u32; SPANS]; 4];

/// The MD5 of the bases of each span, as far as vectors are faster at it.
pub fn digests(simd: Simd, reference: &Reference, spans: &[Span]) -> Vec<Option<[u8; 16]>> {
    let mut found = vec![None; spans.len()];
    #[cfg(target_arch = "x86_64")]
    match (Avx512::new(simd), Avx2::new(simd)) {
        (Some(cpu), _) => _ = find::<_, 1>(cpu, reference, spans, &mut found),
        (_, Some(cpu)) => _ = find::<_, 2>(cpu, reference, spans, &mut found),
        _ => {}
    }
    found
}

/// Returns `None` if the reference cannot be read, which the check of a single slice then reports.
#[cfg(target_arch = "x86_64")]
fn find<I: Instructions, const VECTORS: usize>(
    cpu: I,
    reference: &Reference,
    spans: &[Span],
    found: &mut [Option<[u8; 16]>],
) -> Option<()> {
    static SINES: std::sync::LazyLock<[u32; 64]> = std::sync::LazyLock::new(|| {
        std::array::from_fn(|step| (libm::sin(step as f64 + 1.0).abs() * 2f64.powi(32)) as u32)
    });
    let length = |(_, positions): &Span| positions.end.saturating_sub(positions.start) as usize;
    // A message is followed by one bit, by zeros, and by its length.
    let blocks = |span: &Span| (length(span) + 9).div_ceil(BLOCK_BYTES);
    for (spans, found) in spans.chunks(SPANS).zip(found.chunks_mut(SPANS)) {
        let most = spans.iter().map(blocks).max()?;
        if spans.iter().map(blocks).sum::<usize>() < 2 * most {
            continue;
        }
        let mut state = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476].map(|word| [word; _]);
        let (mut strides, mut read): (Strides, [LastBlock; SPANS]) =
            ([[[0; _]; _]; _], Default::default());
        let mut first = 0;
        // A stride stops where any message ends.
        while let Some(end) = spans.iter().map(blocks).filter(|end| *end > first).min() {
            let end = end.min(first + STRIDE_BLOCKS);
            let own = first * BLOCK_BYTES..end * BLOCK_BYTES;
            for (lane, span @ (contig, positions)) in
                spans.iter().enumerate().filter(|(_, span)| first < blocks(span))
            {
                let stride = &mut strides[lane].as_flattened_mut()[..own.len()];
                let (letters, padding) =
                    stride.split_at_mut(length(span).saturating_sub(own.start).min(own.len()));
                let from = (*contig, positions.start + own.start as u64);
                reference.read_as(&mut read[lane], from, letters, |letter| letter).ok()?;
                if own.end > length(span) {
                    padding.fill(0);
                    padding[0] = if own.contains(&length(span)) { 0x80 } else { 0 };
                }
                if end == blocks(span) {
                    *padding.last_chunk_mut()? = (8 * length(span) as u64).to_le_bytes();
                }
            }
            cpu.run(
                #[inline(always)]
                || {
                    for block in 0..end - first {
                        add_block::<I, VECTORS>(cpu, &mut state, (&strides, block), &SINES);
                    }
                },
            );
            for lane in (0..spans.len()).filter(|lane| blocks(&spans[*lane]) == end) {
                let sum = state.map(|lanes| lanes[lane].to_le_bytes());
                found[lane] = sum.as_flattened().try_into().ok();
            }
            first = end;
        }
    }
    Some(())
}

/// The four rounds of RFC 1321, for one block of each lane's stride. The vectors take turns, so that their steps overlap.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn add_block<I: Instructions, const VECTORS: usize>(
    cpu: I,
    state: &mut State,
    (strides, block): (&Strides, usize),
    sines: &[u32; 64],
) {
    let (mut words, mut sums) = ([[[cpu.splat(0); 4]; 4]; VECTORS], [[cpu.splat(0); 4]; VECTORS]);
    for vector in 0..VECTORS {
        let first = vector * I::LANES;
        for (quarter, words) in words[vector].iter_mut().enumerate() {
            for (lane, row) in words.iter_mut().enumerate() {
                *row = cpu.load_quads(|quad| {
                    &strides[first + 4 * quad + lane][block].as_chunks().0[quarter]
                });
            }
            *words = Vector::transpose(*words);
            sums[vector][quarter] = cpu.load(&state[quarter][first..]);
        }
    }
    // Written out, so that each step's word and rotation are constants.
    macro_rules! steps {
        ($($first:literal)+) => {$(
            for step in $first..$first + 2usize {
                for (sums, words) in sums.iter_mut().zip(&words) {
                    let [a, b, c, d] = *sums;
                    let (mixed, word, rotations) = match step / 16 {
                        0 => (d ^ b & (c ^ d), step, [7, 12, 17, 22]),
                        1 => (c ^ d & (b ^ c), 5 * step + 1, [5, 9, 14, 20]),
                        2 => (c ^ d ^ b, 3 * step + 5, [4, 11, 16, 23]),
                        _ => (c ^ (b | d ^ cpu.splat(u32::MAX)), 7 * step, [6, 10, 15, 21]),
                    };
                    let sum = a + cpu.splat(sines[step]) + words.as_flattened()[word % 16] + mixed;
                    let bits = rotations[step % 4];
                    *sums = [d, b + (sum << cpu.splat(bits) | sum >> cpu.splat(32 - bits)), b, c];
                }
            }
        )+};
    }
    steps!(0 2 4 6 8 10 12 14 16 18 20 22 24 26 28 30 32 34 36 38 40 42 44 46 48 50 52 54 56 58 60 62);
    for (vector, sums) in sums.into_iter().enumerate() {
        for (lanes, added) in state.iter_mut().zip(sums) {
            let lanes = &mut lanes[vector * I::LANES..];
            (cpu.load(lanes) + added).store(lanes);
        }
    }
}

#[cfg(test)]
#[test]
fn every_width_gives_the_sums_of_the_library() {
    let fasta = tempfile::NamedTempFile::new().unwrap();
    let bases = (0..60_000usize).map(|index| char::from(b"ACGTN"[index * index / 7 % 5]));
    std::fs::write(&fasta, format!(">a\n{}\n", String::from_iter(bases))).unwrap();
    let reference = Reference::of_fasta(fasta.path(), None).unwrap();
    let lengths = (0..160).chain(16_304..16_464).chain((0..16).map(|step| 20_000 + 2000 * step));
    let spans = Vec::from_iter(lengths.map(|length| (0, length % 9..length % 9 + length)));
    let expected =
        Vec::from_iter(spans.iter().map(|span| reference.md5_of(0, span.1.clone()).ok()));
    for simd in Simd::available().skip(1) {
        assert_eq!(digests(simd, &reference, &spans), expected);
    }
}
