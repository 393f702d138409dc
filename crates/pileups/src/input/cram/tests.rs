//! Compares CRAM's fast paths with the general one, and with the same reads in SAM.

use super::container::{Block, Container, Cursor};
use super::{FILE_DEFINITION_BYTES, map_with};
use crate::input::bam_tests::Said;
use crate::input::split_reader::SplitReader;
use crate::input::{HeaderCache, Mapper};
use crate::options::tests::Given;
use crate::reference::{LazyReference, Reference};
use crate::simd::Simd;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::{Host, InputSplit, Result, Workspace};
use std::cell::Cell;
use std::path::Path;

thread_local! {
    pub static FORBIDS_PLAIN: Cell<bool> = const { Cell::new(false) };
    /// How many records were plain, and how many slices' qualities were decoded to marks.
    pub static PLAIN_READS: Cell<usize> = const { Cell::new(0) };
    pub static MARKED_SLICES: Cell<usize> = const { Cell::new(0) };
    /// How many of those were decoded again, to bytes.
    pub static SECOND_DECODINGS: Cell<usize> = const { Cell::new(0) };
}

const BASES: usize = 20_000;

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
fn prepare(
    folder: &Path,
    rng: &mut StdRng,
    reads: usize,
    levels: &[u8],
    format: &str,
) -> LazyReference {
    let letters = Vec::from_iter((0..BASES).map(|_| *b"ACGTACGTACGTN".choose(rng).unwrap()));
    let mut positions = Vec::from_iter((0..reads).map(|_| rng.random_range(0..BASES - 340)));
    positions.sort_unstable();
    let mut sam = format!("@SQ SN:a LN:{BASES}\n@RG ID:1 SM:s\n@RG ID:2 SM:s\n@RG ID:3 SM:s\n");
    sam.extend(positions.into_iter().map(|position| random_line(rng, &letters, position, levels)));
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
fn said(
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
        let reference = &prepare(folder.path(), rng, READS, levels[seed as usize % 3], &format);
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
fn damaged_records_give_the_same_with_and_without_the_plain_loop() {
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let reference = &prepare(folder.path(), rng, 600, b"#$-.7<AF", "cram,version=3.0,level=0");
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
