//! Compares the decoder with htscodecs, for the tests and for the fuzzer.

use super::{Content, Excerpts, Request, Scratch, Wanted, decode};
use crate::simd::Simd;
use sluice_htscodecs::{Codec, Decoder};

/// Decodes blocks together at every width, both to bytes and to marks. Each is given with the size of
/// its content. Returns how many of them every vector width has taken.
///
/// # Panics
/// If it takes a block that htscodecs refuses, or gives another content.
pub fn check_rans(blocks: &[(Codec, &[u8], usize)], min_quality: u8) -> usize {
    let expected = Vec::from_iter(blocks.iter().map(|&(codec, data, size)| {
        std::cell::LazyCell::new(move || {
            let mut content = Vec::new();
            Decoder::default().decode(codec, data, size, &mut content).expect("htscodecs takes it");
            content
        })
    }));
    // Four requests for each block are enough company for it.
    let requests = Vec::from_iter(blocks.iter().flat_map(|&(codec, data, size)| {
        let marks = |keeps_symbols| Wanted::Marks { min_quality, keeps_symbols };
        [Wanted::Bytes, marks(false), marks(false), marks(true)].map(|wanted| Request {
            codec,
            data,
            size,
            wanted,
        })
    }));
    let (mut scratch, mut taken) =
        (Scratch { always_gathers: true, ..Scratch::default() }, Vec::new());
    for simd in Simd::available().filter(|simd| *simd != Simd::PORTABLE) {
        let contents = decode(simd, &requests, &mut scratch, 64 << 20);
        taken.push(contents.iter().flatten().count() / 4);
        for (index, content) in contents.into_iter().enumerate() {
            let Some(content) = content else { continue };
            let expected = &expected[index / 4][..];
            match (&content, requests[index].wanted) {
                (Content::Bytes(bytes), Wanted::Bytes) => assert!(bytes == expected, "{simd:?}"),
                (Content::Marks(marks), Wanted::Marks { .. }) => {
                    let mut excerpts = Excerpts::open(requests[index], marks);
                    assert_eq!(excerpts.is_some(), marks.trail.is_some());
                    // They go back and forth, and some have symbols of two states.
                    for sixteenths in [7, 0, 3, 13, 14] {
                        let start = (sixteenths * expected.len() + expected.len() / 2) / 16;
                        let range = start..start + (expected.len() / 24).min(100);
                        let excerpt = excerpts.as_mut().map(|excerpts| excerpts.get(range.clone()));
                        assert!(sixteenths != 7 || expected.len() < 64 || excerpt != Some(None));
                        assert!(
                            excerpt.flatten().is_none_or(|bytes| bytes == expected[range]),
                            "{simd:?}"
                        );
                    }
                    for (index, quality) in expected.iter().enumerate() {
                        let is_set = |bitmap: &Vec<u8>| bitmap[index / 8] >> (index % 8) & 1 == 1;
                        assert_eq!(is_set(&marks.low), *quality < min_quality, "{simd:?} {index}");
                        assert_eq!(marks.given.as_ref().is_none_or(is_set), *quality < u8::MAX);
                    }
                }
                _ => panic!("this was not asked for"),
            }
            content.recycle(&mut scratch.buffers);
        }
    }
    taken.into_iter().min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::{Codec, Request, Scratch, Simd, Wanted, check_rans, decode};
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use sluice_htscodecs::encode_rans;

    fn has_vectors() -> bool {
        Simd::available().count() > 1
    }

    /// A block of any order, number of states and transform, with skewed symbols and some runs.
    fn block(rng: &mut StdRng, max_size: usize) -> (Codec, Vec<u8>, usize) {
        let symbols = *[2, 3, 4, 5, 8, 16, 40, 256].choose(rng).unwrap();
        let mut alphabet = Vec::from_iter((0..symbols).map(|_| rng.random::<u8>()));
        alphabet[1] = *[0, 255, alphabet[1]].choose(rng).unwrap();
        let (size, mut content) = (rng.random_range(max_size / 4..max_size), Vec::new());
        let longest = *[1, 1, 6, 40, 700].choose(rng).unwrap();
        while content.len() < size {
            let symbol = alphabet[(rng.random::<f64>().powi(4) * symbols as f64) as usize];
            let run = if rng.random_bool(0.1) { rng.random_range(1..=longest) } else { 1 };
            content.extend(std::iter::repeat_n(symbol, run));
        }
        let (codec, flags) = match rng.random_bool(0.3) {
            true => (Codec::Rans4x8, rng.random::<u8>() & 1),
            false => (Codec::RansNx16, rng.random::<u8>() & 0xc5),
        };
        (codec, encode_rans(codec, flags, &content[..size]).unwrap(), size)
    }

    fn check(blocks: &[(Codec, Vec<u8>, usize)], min_quality: u8) -> usize {
        let blocks = blocks.iter().map(|(codec, data, size)| (*codec, &data[..], *size));
        check_rans(&Vec::from_iter(blocks), min_quality)
    }

    #[test]
    fn sound_blocks_are_taken_and_give_what_htscodecs_gives() {
        let (mut all, mut taken) = (0, 0);
        for seed in 0..150 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let count = *[1, 2, 5, 30].choose(rng).unwrap();
            let blocks = Vec::from_iter((0..count).map(|_| block(rng, 40_000)));
            (all, taken) = (all + count, taken + check(&blocks, rng.random()));
        }
        assert!(!has_vectors() || taken * 10 > all * 8, "{taken} of {all}");
    }

    /// Qualities of few levels, some of which are so rare that a state needs two bytes after them.
    fn qualities(rng: &mut StdRng, codec: Codec, levels: u8) -> (Codec, Vec<u8>, usize) {
        let skew = *[1, 3, 12].choose(rng).unwrap();
        let level =
            |_| 40 - 5 * (rng.random::<f64>().powi(skew).powi(skew) * f64::from(levels)) as u8;
        let content = Vec::from_iter((0..9000 + usize::from(levels) * 1001).map(level));
        let size = rng.random_range(8000..content.len());
        (codec, encode_rans(codec, 1, &content[..size]).unwrap(), size)
    }

    #[test]
    fn qualities_of_few_levels_give_their_marks_and_excerpts_even_if_damaged() {
        for codec in [Codec::Rans4x8, Codec::RansNx16] {
            check_qualities(codec);
            let marked = crate::input::cram::large_tests::MARKED_SYMBOLS.take();
            assert!(!has_vectors() || marked > 10_000_000, "only {marked} were decoded to marks");
        }
    }

    fn check_qualities(codec: Codec) {
        let (mut all, mut taken) = (0, 0);
        for seed in 0..210 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (levels, count) = (2 + seed as u8 % 7, rng.random_range(1..12));
            let mut blocks = Vec::from_iter((0..count).map(|_| qualities(rng, codec, levels)));
            let min_quality = rng.random_range(0..45);
            (all, taken) = (all + count, taken + check(&blocks, min_quality));
            for (_, data, _) in &mut blocks {
                let at = rng.random_range(0..data.len());
                data[at] ^= 1 << rng.random_range(0..8);
            }
            check(&blocks, min_quality);
        }
        assert!(!has_vectors() || taken * 10 > all * 8, "{taken} of {all}");
    }

    #[test]
    fn a_damaged_block_is_left_to_htscodecs_or_gives_the_same() {
        let (mut all, mut taken) = (0, 0);
        for seed in 0..600 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut blocks = vec![block(rng, [200, 5000][seed as usize % 2]); 12];
            for (_, data, _) in &mut blocks {
                let at = (rng.random::<f64>().powi(2) * data.len() as f64) as usize;
                match rng.random_range(0..6) {
                    0 => data.truncate(at),
                    1 => data[at] = *[0, 1, 0x7f, 0x80, 0xff].choose(rng).unwrap(),
                    _ => data[at] ^= 1 << rng.random_range(0..8),
                }
            }
            (all, taken) = (all + blocks.len(), taken + check(&blocks, rng.random()));
        }
        assert!(!has_vectors() || (all / 20..all * 3 / 4).contains(&taken), "{taken} of {all}");
    }

    #[test]
    fn blocks_that_do_not_fit_into_the_memory_are_left_out() {
        let (codec, size) = (Codec::Rans4x8, 100_000);
        let data = &encode_rans(codec, 1, &[2, 11, 37, 37].repeat(size / 4)).unwrap();
        let requests = [Request { codec, data, size, wanted: Wanted::Bytes }; 16];
        for simd in Simd::available().skip(1) {
            let contents = decode(simd, &requests, &mut Scratch::default(), 10 * size);
            assert_eq!(contents.iter().flatten().count(), 8);
        }
    }
}
