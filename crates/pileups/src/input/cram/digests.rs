//! Finds the MD5 of the reference under each slice of a batch, one slice in each lane of a vector.
//!
//! MD5 is one chain of dependent steps, so sixteen sums take little longer than one. This is only a fast
//! path: a slice whose sum is not confirmed here is checked again by itself.

#![cfg_attr(not(target_arch = "x86_64"), expect(unused))]

#[cfg(target_arch = "x86_64")]
use super::vector::{Avx2, Avx512, Instructions, Vector};
use crate::reference::Reference;
use crate::simd::Simd;
use std::ops::Range;

/// A contig of the reference, and positions within it.
pub type Span = (u32, Range<u64>);

const BLOCK_BYTES: usize = 64;
/// The blocks of each span that are read at once.
const STRIDE_BLOCKS: usize = 256;

/// The MD5 of the bases of each span, as far as vectors are faster at it.
pub fn digests(simd: Simd, reference: &Reference, spans: &[Span]) -> Vec<Option<[u8; 16]>> {
    let mut found = vec![None; spans.len()];
    #[cfg(target_arch = "x86_64")]
    match (Avx512::new(simd), Avx2::new(simd)) {
        (Some(cpu), _) => _ = find(cpu, reference, spans, &mut found),
        (_, Some(cpu)) => _ = find(cpu, reference, spans, &mut found),
        _ => {}
    }
    found
}

/// Returns `None` if the reference cannot be read, which the check of a single slice then reports.
#[cfg(target_arch = "x86_64")]
fn find<I: Instructions>(
    cpu: I,
    reference: &Reference,
    spans: &[Span],
    found: &mut [Option<[u8; 16]>],
) -> Option<()> {
    let length = |(_, positions): &Span| positions.end.saturating_sub(positions.start) as usize;
    // A message is followed by one bit, by zeros, and by its length.
    let blocks = |span: &Span| (length(span) + 9).div_ceil(BLOCK_BYTES);
    for (spans, found) in spans.chunks(I::LANES).zip(found.chunks_mut(I::LANES)) {
        let most = spans.iter().map(blocks).max()?;
        if spans.iter().map(blocks).sum::<usize>() < 2 * most {
            continue;
        }
        let sines =
            std::array::from_fn(|step| (libm::sin(step as f64 + 1.0).abs() * 2f64.powi(32)) as u32);
        let mut state = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476].map(|word| [word; 16]);
        let mut strides = vec![vec![0; STRIDE_BLOCKS * BLOCK_BYTES]; I::LANES];
        for first in (0..most).step_by(STRIDE_BLOCKS) {
            for (lane, span @ (contig, positions)) in
                spans.iter().enumerate().filter(|(_, span)| first < blocks(span))
            {
                let own =
                    first * BLOCK_BYTES..blocks(span).min(first + STRIDE_BLOCKS) * BLOCK_BYTES;
                let position = |offset: usize| positions.start + offset.min(length(span)) as u64;
                let letters = &mut strides[lane];
                letters.truncate(length(span).saturating_sub(own.start));
                if own.start < length(span) {
                    reference
                        .read(*contig, position(own.start)..position(own.end), letters)
                        .ok()?;
                }
                letters.extend(own.contains(&length(span)).then_some(0x80));
                letters.resize(own.len(), 0);
                if own.end == blocks(span) * BLOCK_BYTES {
                    *letters.last_chunk_mut()? = (8 * length(span) as u64).to_le_bytes();
                }
                letters.resize(STRIDE_BLOCKS * BLOCK_BYTES, 0);
            }
            for block in first..most.min(first + STRIDE_BLOCKS) {
                cpu.run(
                    #[inline(always)]
                    || add_block(cpu, &mut state, (&strides, block - first), &sines),
                );
                for lane in (0..spans.len()).filter(|lane| blocks(&spans[*lane]) == block + 1) {
                    let sum = state.map(|lanes| lanes[lane].to_le_bytes());
                    found[lane] = sum.as_flattened().try_into().ok();
                }
            }
        }
    }
    Some(())
}

/// The four rounds of RFC 1321, for one block of each lane's stride.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn add_block(
    cpu: impl Instructions,
    state: &mut [[u32; 16]; 4],
    (strides, block): (&[Vec<u8>], usize),
    sines: &[u32; 64],
) {
    let mut words = [[cpu.splat(0); 4]; 4];
    for (quarter, words) in words.iter_mut().enumerate() {
        for (lane, row) in words.iter_mut().enumerate() {
            *row =
                cpu.load_quads(|quad| &strides[4 * quad + lane].as_chunks().0[4 * block + quarter]);
        }
        *words = Vector::transpose(*words);
    }
    let words = words.as_flattened();
    let [mut a, mut b, mut c, mut d] =
        [cpu.load(&state[0]), cpu.load(&state[1]), cpu.load(&state[2]), cpu.load(&state[3])];
    // Written out, so that each step's word and rotation are constants.
    macro_rules! steps {
        ($($first:literal)+) => {$(
            for step in $first..$first + 4usize {
                let (mixed, word, rotations) = match step / 16 {
                    0 => (d ^ b & (c ^ d), step, [7, 12, 17, 22]),
                    1 => (c ^ d & (b ^ c), 5 * step + 1, [5, 9, 14, 20]),
                    2 => (b ^ c ^ d, 3 * step + 5, [4, 11, 16, 23]),
                    _ => (c ^ (b | d ^ cpu.splat(u32::MAX)), 7 * step, [6, 10, 15, 21]),
                };
                let (sum, bits) = (a + cpu.splat(sines[step]) + words[word % 16] + mixed, rotations[step % 4]);
                let rotated = sum << cpu.splat(bits) | sum >> cpu.splat(32 - bits);
                (a, b, c, d) = (d, b + rotated, b, c);
            }
        )+};
    }
    steps!(0 4 8 12 16 20 24 28 32 36 40 44 48 52 56 60);
    for (lanes, added) in state.iter_mut().zip([a, b, c, d]) {
        (cpu.load(lanes) + added).store(lanes);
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
