//! Compares CRAM's fast paths with the general one, and with the same reads in SAM.

use super::container::{Block, Container, Cursor};
use super::qualities::{ExactQualities, QualityBlock};
use super::rans::{self, Request, Wanted};
use super::{END_MARKER, FILE_DEFINITION_BYTES, codecs, first_header, map_with};
use crate::input::bam_tests::Said;
use crate::input::split_reader::SplitReader;
use crate::input::{HeaderCache, Mapper};
use crate::options::tests::Given;
use crate::oracle::FORBIDS_PLAIN;
use crate::reference::{LazyReference, Reference};
use crate::simd::Simd;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::{Host, InputSplit, Result, Workspace};
use std::cell::Cell;
use std::path::Path;

thread_local! {
    /// How many records were plain, and how many slices' qualities were decoded to marks.
    pub static PLAIN_READS: Cell<usize> = const { Cell::new(0) };
    pub static MARKED_SLICES: Cell<usize> = const { Cell::new(0) };
    /// How many of those were decoded again, to bytes.
    pub static SECOND_DECODINGS: Cell<usize> = const { Cell::new(0) };
    /// At how many places a container's header was sought.
    pub static TRIED_HEADERS: Cell<usize> = const { Cell::new(0) };
}

pub const BASES: usize = 20_000;

/// Takes the reference, a position and the levels of quality.
type LineMaker = fn(&mut StdRng, &[u8], usize, &[u8]) -> String;

/// A line of SAM, usually of a plain read.
fn random_line(rng: &mut StdRng, letters: &[u8], position: usize, levels: &[u8]) -> String {
    let length = if rng.random_bool(0.7) { 151 } else { rng.random_range(12..340) };
    let bases = String::from_iter((position..position + length).map(|position| {
        let own = letters.get(position).filter(|_| rng.random_bool(0.99));
        char::from(*own.unwrap_or_else(|| b"ACGTACGTACGTNR".choose(rng).unwrap()))
    }));
    let mut quality = levels[0];
    let qualities = String::from_iter((0..length).map(|_| {
        quality = if rng.random_bool(0.8) { quality } else { *levels.choose(rng).unwrap() };
        char::from(quality)
    }));
    let (whole, mut flags) = (format!("{length}M"), *[0, 16, 99, 147, 1024].choose(rng).unwrap());
    let (cigar, bases, qualities) = match rng.random_range(0..60) {
        0 => (format!("3S{}M", length - 3), &bases[..], &qualities[..]),
        1 => (format!("{}M2D3M1I4M2H", length - 8), &bases[..], &qualities[..]),
        2 if levels.len() > 4 => (whole, &bases[..], "*"),
        3 if levels.len() > 4 => (whole, "*", "*"),
        kind => {
            flags |= if kind == 4 { 4 } else { 0 };
            (whole, &bases[..], &qualities[..])
        }
    };
    let (name, mapq, group) = (position / 50, rng.random_range(0..60), rng.random_range(1..4));
    let position = position + 1;
    format!("r{name} {flags} a {position} {mapq} {cigar} * 0 0 {bases} {qualities} RG:Z:{group}\n")
}

/// Writes a reference and a sorted file as SAM and as CRAM, and returns the reference.
pub fn prepare(
    folder: &Path,
    rng: &mut StdRng,
    (reads, line): (usize, LineMaker),
    levels: &[u8],
    format: &str,
) -> LazyReference {
    let letters = Vec::from_iter((0..BASES).map(|_| *b"ACGTACGTACGTN".choose(rng).unwrap()));
    let mut positions = Vec::from_iter((0..reads).map(|_| rng.random_range(0..BASES - 340)));
    positions.sort_unstable();
    let mut sam = format!("@SQ SN:a LN:{BASES}\n@RG ID:1 SM:s\n@RG ID:2 SM:s\n@RG ID:3 SM:s\n");
    sam.extend(positions.into_iter().map(|position| line(rng, &letters, position, levels)));
    let fasta = folder.canonicalize().unwrap().join("ref.fa");
    std::fs::write(&fasta, [b">a\n", &letters[..], b"\n"].concat()).unwrap();
    std::fs::write(folder.join("s.sam"), sam.replace(' ', "\t")).unwrap();
    let mut samtools = std::process::Command::new("samtools");
    samtools.args(["view", "-T", "ref.fa", "-O", format, "-o", "s.cram", "s.sam"]);
    sluice_testing::printed_by(samtools.current_dir(folder));

    let hash = Reference::of_fasta(&fasta, None).unwrap().hash();
    let host = Host { roots: vec![folder.canonicalize().unwrap()], ..Host::default() };
    LazyReference::new(fasta, hash, host)
}

/// All that the mapper says of a file, which is CRAM if a width is given.
pub fn said(
    reference: &LazyReference,
    file: &Vec<u8>,
    simd: Option<Simd>,
    memory_bytes: usize,
) -> Result<Said> {
    let given = Given::parse(&["--min-mapq=5"]);
    let job = &Mapper { options: given.options(), headers: &HeaderCache::default(), reference };
    let workspace = &Workspace::new(Default::default(), memory_bytes);
    let (split, mut said) =
        (&InputSplit::whole("s", file, file.len() as u64, workspace), Said::default());
    match simd {
        Some(simd) => map_with(simd, job, SplitReader::new(split), &mut said),
        None => crate::input::map(job, split, &mut said),
    }?;
    Ok(said)
}

#[test]
fn every_width_gives_the_pileups_and_fingerprints_of_the_same_reads_in_sam() {
    const READS: usize = 9000;
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    let levels = [&b"#,:F"[..], b"#$-.7<AF", &Vec::from_iter(b'#'..b'J')];
    for seed in 0..12 {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
        let (minor, slices) = (seed % 2, 1 + seed / 6 * 2);
        let format =
            format!("cram,version=3.{minor},seqs_per_slice=400,slices_per_container={slices}");
        let reference =
            &prepare(folder.path(), rng, (READS, random_line), levels[seed as usize % 3], &format);
        let [sam, cram] =
            ["s.sam", "s.cram"].map(|name| std::fs::read(folder.path().join(name)).unwrap());
        for memory_bytes in [1 << 20, 64 << 20] {
            let expected = said(reference, &sam, None, memory_bytes).unwrap();
            for simd in Simd::available() {
                let found = said(reference, &cram, Some(simd), memory_bytes).unwrap();
                assert_eq!(found.rest, expected.rest, "{seed} {simd:?}");
                assert!(found == expected, "{seed} {simd:?}");
                let (plain, marked) = (PLAIN_READS.take(), MARKED_SLICES.take());
                assert!(plain > READS / 2, "{seed} {simd:?}: {plain} were plain");
                // Of 23 slices. With little memory, more are left to htscodecs.
                let least = if memory_bytes > 1 << 20 { 12 } else { 1 };
                assert_eq!(marked >= least, simd != Simd::PORTABLE, "{seed} {simd:?}: {marked}");
            }
        }
    }
}

#[test]
fn reads_are_plain_in_a_slice_whose_bases_are_too_many_to_copy() {
    const READS: usize = 1500;
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    for line in [random_line, usual_line] {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let reference = &prepare(folder.path(), rng, (READS, line), b"#,:F", "cram,version=3.0");
        let cram = std::fs::read(folder.path().join("s.cram")).unwrap();
        for simd in Simd::available() {
            // A copy may take a sixteenth of the memory.
            let [general, plain] = [true, false].map(|forbids| {
                FORBIDS_PLAIN.set(forbids);
                said(reference, &cram, Some(simd), 15 * BASES).unwrap()
            });
            assert!(general == plain && PLAIN_READS.take() > READS / 2, "{simd:?}");
        }
    }
}

#[test]
fn damaged_records_give_the_same_with_and_without_the_plain_loop() {
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let reference =
        &prepare(folder.path(), rng, (600, random_line), b"#$-.7<AF", "cram,version=3.0,level=0");
    let sound = std::fs::read(folder.path().join("s.cram")).unwrap();
    let mut start = FILE_DEFINITION_BYTES as usize;
    start += Container::parse(&sound[start..]).unwrap().bytes();
    start += Container::parse(&sound[start..]).unwrap().header_bytes;
    // Where each block begins, and where its content lies.
    let (mut cursor, mut blocks) = (Cursor(&sound[start..]), Vec::new());
    while let Some(block) = Block::parse(&mut cursor) {
        let end = sound.len() - cursor.0.len() - 4;
        blocks.extend((!block.data.is_empty()).then_some((start, end - block.data.len()..end)));
        start = end + 4;
    }
    let mut refused = 0;
    for round in 0..1000 {
        let (mut cram, (start, content)) = (sound.clone(), blocks.choose(rng).unwrap());
        cram[rng.random_range(content.clone())] ^= 1 << rng.random_range(0..8);
        let checksum = libdeflater::crc32(&cram[*start..content.end]);
        cram[content.end..][..4].copy_from_slice(&checksum.to_le_bytes());
        let [general, plain] = [true, false].map(|forbids| {
            FORBIDS_PLAIN.set(forbids);
            said(reference, &cram, Some(Simd::chosen()), 1 << 20)
        });
        assert!(general == plain, "{round}: {:?} {:?}", general.err(), plain.err());
        refused += usize::from(plain.is_err());
    }
    assert!((100..900).contains(&refused) && PLAIN_READS.get() > 100_000, "{refused}");
}

#[test]
fn a_container_is_found_after_a_megabyte_of_noise_by_trying_few_places() {
    let mut bytes = vec![0; 1 << 20];
    StdRng::seed_from_u64(1).fill(&mut bytes[..]);
    bytes.extend(END_MARKER);
    assert_eq!(first_header(&bytes, u64::MAX), Some(1 << 20));
    assert!(TRIED_HEADERS.get() < 1000, "{}", TRIED_HEADERS.get());
}

/// A line of SAM as a sequencer's reads give them: of one length, mostly good, and with few differences.
pub fn usual_line(rng: &mut StdRng, letters: &[u8], position: usize, levels: &[u8]) -> String {
    let (head, tail) = *[(0, 0), (0, 0), (0, 0), (9, 0), (0, 20), (3, 4)].choose(rng).unwrap();
    let bases = String::from_iter((0..150usize).map(|index| {
        let own = index.checked_sub(head).map(|step| letters[position + step]);
        char::from(own.filter(|_| rng.random_bool(0.997)).unwrap_or(*b"ACGT".choose(rng).unwrap()))
    }));
    let mut level = || if rng.random_bool(0.9) { b'F' } else { *levels.choose(rng).unwrap() };
    let qualities = String::from_iter((0..150).map(|_| char::from(level())));
    let clip = |bases: usize| if bases == 0 { String::new() } else { format!("{bases}S") };
    let cigar = format!("{}{}M{}", clip(head), 150 - head - tail, clip(tail));
    let (flags, position) = ([0, 16, 0, 16, 1024].choose(rng).unwrap(), position + 1);
    format!("r{position} {flags} a {position} 60 {cigar} * 0 0 {bases} {qualities} RG:Z:1\n")
}

#[test]
fn usual_reads_are_plain_even_if_clipped_and_a_small_file_is_decoded_once() {
    const READS: usize = 6000;
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    for (minor, levels) in [(0, &b"#,:F"[..]), (0, b"#$-.7<AF"), (1, b"#,:F"), (1, b"#$-.7<AF")] {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(minor));
        let format = format!("cram,version=3.{minor},seqs_per_slice=500");
        let reference = &prepare(folder.path(), rng, (READS, usual_line), levels, &format);
        let [sam, cram] =
            ["s.sam", "s.cram"].map(|name| std::fs::read(folder.path().join(name)).unwrap());
        let expected = said(reference, &sam, None, 64 << 20).unwrap();
        for simd in Simd::available() {
            assert!(
                said(reference, &cram, Some(simd), 64 << 20).unwrap() == expected,
                "{format} {simd:?}"
            );
            assert_eq!(SECOND_DECODINGS.get(), 0, "{format} {simd:?}");
            let plain = PLAIN_READS.take();
            assert!(plain > READS * 9 / 10, "{format} {simd:?}: {plain} were plain");
        }
    }
}

#[test]
fn a_few_reads_get_their_qualities_without_a_second_decoding_of_the_block() {
    let rng = &mut StdRng::seed_from_u64(1);
    let qualities =
        Vec::from_iter((0..1_500_000).map(|_| *b"#,:FFFFFFFFFFFFFFFF".choose(rng).unwrap()));
    // Order 1 with 4 or 32 states, and then also packed, and with runs.
    for (method, flags) in [(4, 1), (5, 1), (5, 5), (5, 0x85), (5, 0xc5)] {
        let mut block = Block { id: 1, method, raw_bytes: qualities.len(), data: &[] };
        let codec = codecs::rans(&block).unwrap();
        let data = sluice_htscodecs::encode_rans(codec, flags, &qualities).unwrap();
        block.data = &data;
        let wanted = Wanted::Marks { min_quality: b'.', keeps_symbols: false };
        let requests = [Request { codec, data: &data, size: qualities.len(), wanted }; 4];
        for simd in Simd::available().skip(1) {
            let content =
                rans::decode(simd, &requests, &mut Default::default(), 64 << 20).remove(0).unwrap();
            let mut exact = ExactQualities::new(QualityBlock::new(&block, &content));
            let mut check = |read: usize| {
                let range = 150 * read..150 * read + 150;
                assert_eq!(exact.get(range.clone()).unwrap(), qualities[range], "{flags} {read}");
            };
            [3, 4, 5, 6, 2499, 2500, 7777, 12].into_iter().for_each(&mut check);
            assert_eq!(SECOND_DECODINGS.get(), 0, "{method} {flags}");
            (0..10_000).for_each(check);
            assert!(SECOND_DECODINGS.take() <= 1);
        }
    }
}
