//! Compares each kernel with libdeflate. The input and the room lie against pages that cannot be
//! touched, since no sanitizer sees a gather.

use super::BlockBatch;
use super::decoder::Progress;
use crate::bgzf::{BLOCK_BYTES, END_MARKER, HEADER_BYTES, TRAILER_BYTES, trailer_of};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use proptest::prelude::{ProptestConfig, proptest};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::io::Write;

/// Calls `work` with a copy of `bytes` that begins or ends at a page that cannot be touched.
fn guarded(bytes: &[u8], at_end: bool, work: impl FnOnce(&mut [u8])) {
    const GUARD_BYTES: usize = 1 << 20;
    let inner = bytes.len().next_multiple_of(1 << 16);
    let (outer, flags) = (inner + 2 * GUARD_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the slice lies in the accessible part of a new mapping, which outlives it.
    unsafe {
        let mapping = libc::mmap(std::ptr::null_mut(), outer, libc::PROT_NONE, flags, -1, 0);
        assert_ne!(mapping, libc::MAP_FAILED);
        let start = mapping.add(GUARD_BYTES);
        assert_eq!(libc::mprotect(start, inner, libc::PROT_READ | libc::PROT_WRITE), 0);
        let start = start.cast::<u8>().add(if at_end { inner - bytes.len() } else { 0 });
        let copy = std::slice::from_raw_parts_mut(start, bytes.len());
        copy.copy_from_slice(bytes);
        work(copy);
        libc::munmap(mapping, outer);
    }
}

/// Text with literals of uneven frequency, and repeats of all lengths and distances.
fn text(rng: &mut StdRng) -> Vec<u8> {
    let most = *[0, 50, 3000, 20_000, 3 * BLOCK_BYTES].choose(rng).unwrap();
    let (length, mut text) = (rng.random_range(0..=most).min(BLOCK_BYTES), vec![0]);
    while text.len() < length {
        if rng.random() {
            text.push(rng.random::<u8>() >> rng.random_range(0..8));
            continue;
        }
        let [distance, length] = [16, 10].map(|bits| 1 << rng.random_range(0..bits));
        let distance = rng.random_range(1..=text.len().min(distance));
        (0..rng.random_range(0..length)).for_each(|_| text.push(text[text.len() - distance]));
    }
    text.truncate(length);
    text
}

/// A stream by libdeflate or zlib, at any level, and its text.
fn by_a_library(rng: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
    let text = text(rng);
    let level = rng.random_range(u32::from(text.len() > 60_000)..10);
    if rng.random() {
        let mut stream = vec![0; 2 * BLOCK_BYTES];
        let mut compressor = Compressor::new(CompressionLvl::new(level as i32).unwrap());
        let bytes = compressor.deflate_compress(&text, &mut stream).unwrap();
        return (stream[..bytes].to_vec(), text);
    }
    let mut stream = flate2::write::DeflateEncoder::new(vec![], flate2::Compression::new(level));
    for piece in text.chunks(*[500, BLOCK_BYTES].choose(rng).unwrap()) {
        stream.write_all(piece).and_then(|()| stream.flush()).unwrap();
    }
    (stream.finish().unwrap(), text)
}

/// The lengths of a complete code, many of them as long as they may be.
fn lopsided_code(symbols: usize, rng: &mut StdRng) -> Vec<u32> {
    let mut lengths = vec![0];
    while lengths.len() < symbols {
        let leaf = rng.random_range(0..3 * lengths.len()).min(lengths.len() - 1);
        if lengths[leaf] < 15 {
            lengths[leaf] += 1;
            lengths.push(lengths[leaf]);
        }
    }
    lengths.shuffle(rng);
    lengths
}

#[derive(Default)]
struct BitWriter(Vec<bool>);

impl BitWriter {
    fn number(&mut self, value: usize, bits: usize) {
        self.0.extend((0..bits).map(|bit| value >> bit & 1 == 1));
    }

    fn symbol(&mut self, lengths: &[u32], symbol: usize) {
        let earlier = lengths.iter().zip(0..).filter(|other| *other < (&lengths[symbol], symbol));
        let code: u32 = earlier.map(|(length, _)| 1 << (15 - length)).sum();
        self.0.extend((0..lengths[symbol]).map(|bit| code >> (14 - bit) & 1 == 1));
    }

    /// Writes a length or a distance, less its least value.
    fn float(&mut self, lengths: &[u32], first_symbol: usize, precision: usize, value: usize) {
        let extra_bits = (value | 1 << precision).ilog2() as usize - precision;
        self.symbol(lengths, first_symbol + (extra_bits << precision) + (value >> extra_bits));
        self.number(value, extra_bits);
    }
}

/// A stream that no library would write, and its text: a stored block, and then one in which the
/// longest codes are as common as any.
fn with_long_codes(rng: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
    let (mut out, mut text) = (BitWriter::default(), vec![0u8; rng.random_range(1..35_000)]);
    rng.fill(&mut text[..]);
    let length = text.len() as u16;
    let mut stream = [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), &text].concat();

    let (symbols, distances) = (lopsided_code(286, rng), lopsided_code(30, rng));
    [(0b101, 3), (29, 5), (29, 5), (15, 4), (0, 9)]
        .iter()
        .for_each(|(n, bits)| out.number(*n, *bits));
    (0..16).for_each(|_| out.number(4, 3));
    symbols.iter().chain(&distances).for_each(|length| out.symbol(&[4; 16], *length as usize));
    for _ in 0..110 {
        if rng.random_bool(0.3) {
            text.push(rng.random());
            out.symbol(&symbols, text[text.len() - 1].into());
            continue;
        }
        let (length, distance) = (rng.random_range(3..=258), rng.random_range(1..=1 << 15));
        let distance = text.len().min(distance);
        out.float(&symbols, 257, 2, length - 3);
        out.float(&distances, 0, 1, distance - 1);
        (0..length).for_each(|_| text.push(text[text.len() - distance]));
    }
    out.symbol(&symbols, 256);
    let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit));
    stream.extend(out.0.chunks(8).map(byte));
    (stream, text)
}

/// Inflates a batch of any blocks, with so large a share of them damaged.
fn check(seed: u64, damaged_share: f64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut file, mut sound) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(1..36) {
        let (mut stream, text) =
            if rng.random_bool(0.3) { with_long_codes(rng) } else { by_a_library(rng) };
        let is_damaged = rng.random_bool(damaged_share);
        let reach = *[4, 100, BLOCK_BYTES].choose(rng).unwrap();
        let place = rng.random_range(0..stream.len().min(reach));
        match rng.random_range(0..5) {
            _ if !is_damaged => {}
            0 => stream.truncate(stream.len() - 1 - place),
            1 => rng.fill(&mut stream[place..]),
            _ => stream[place] ^= 1 << rng.random_range(0..8),
        }
        let last_byte = (HEADER_BYTES + stream.len() + TRAILER_BYTES - 1) as u16;
        let block =
            [&END_MARKER[..16], &last_byte.to_le_bytes(), &stream, &trailer_of(&text)].concat();
        let offset = file.len() as u64;
        file.extend(&block);
        sound.extend((!is_damaged).then_some((offset, block, text)));
    }
    let inflate = |mut batch: BlockBatch, input: &[u8], room: &mut [u8]| {
        batch.plan(0, input);
        let planned = batch.range.clone();
        batch.inflate(input, room);
        // This does not lean on the checksum.
        for stream in batch.streams.iter().filter(|stream| stream.progress == Progress::Finished) {
            let (mut text, deflated) = (vec![0; BLOCK_BYTES], &input[stream.input.clone()]);
            let length = Decompressor::new().deflate_decompress(deflated, &mut text).unwrap();
            assert!(text[..length] == room[stream.text.clone()]);
        }
        for (offset, block, text) in sound.iter().filter(|block| planned.contains(&block.0)) {
            let found = batch.find(*offset, block, room);
            assert!(found.is_some_and(|found| room[found] == *text), "the block at {offset}");
        }
    };
    for batch in BlockBatch::of_each_kernel() {
        let (room, at_end) = (vec![0; BlockBatch::ROOM_BYTES], rng.random());
        guarded(&file, at_end, |input| guarded(&room, at_end, |room| inflate(batch, input, room)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_kernel_inflates_every_sound_block(seed: u64) {
        check(seed, 0.0);
    }

    #[test]
    fn a_damaged_block_is_inflated_as_by_libdeflate_or_not_at_all_and_harms_no_other(seed: u64) {
        check(seed, 0.7);
    }
}
