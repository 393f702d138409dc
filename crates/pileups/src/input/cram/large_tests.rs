//! Tests what is done only for a large file of CRAM.

use super::container::Container;
use super::tests::{BASES, prepare, said, usual_line};
use super::{END_MARKER, FILE_DEFINITION_BYTES, MIN_BITS_PER_BASE, MIN_ESTIMATED_BYTES};
use crate::input::split_reader::SplitReader;
use crate::oracle::FORBIDS_PLAIN;
use crate::simd::Simd;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sluice_mapreduce::{FileReads, InputSplit, Workspace};
use sluice_protocol::compare_reads;
use std::cell::Cell;
use std::path::Path;
use std::process::Command;

thread_local! {
    /// How many qualities the decoder that gives only marks has decoded.
    pub static MARKED_SYMBOLS: Cell<usize> = const { Cell::new(0) };
}

const MEMORY_BYTES: usize = 256 << 20;

/// Makes `s.cram` so large, by containers of an unmapped read with a long tag.
fn padded(folder: &Path, rng: &mut StdRng, bytes: usize) -> Vec<u8> {
    let tag = String::from_iter((0..1 << 20).map(|_| rng.random_range('!'..='~')));
    let line = format!("pad\t4\t*\t0\t0\t*\t*\t0\t0\tA\tF\tXX:Z:{tag}\tRG:Z:1\n");
    std::fs::write(folder.join("pad.sam"), "@RG\tID:1\tSM:s\n".to_owned() + &line).unwrap();
    let mut samtools = Command::new("samtools");
    samtools.args(["view", "-O", "cram,version=3.0,no_ref=1", "-o", "pad.cram", "pad.sam"]);
    sluice_testing::printed_by(samtools.current_dir(folder));
    let [mut cram, pad] =
        ["s.cram", "pad.cram"].map(|name| std::fs::read(folder.join(name)).unwrap());
    let containers = &pad[first_container(&pad)..pad.len() - END_MARKER.len()];
    cram.truncate(cram.len() - END_MARKER.len());
    while cram.len() < bytes {
        cram.extend(containers);
    }
    cram.extend(END_MARKER);
    cram
}

/// Where the header's container ends.
fn first_container(cram: &[u8]) -> usize {
    let start = FILE_DEFINITION_BYTES as usize;
    start + Container::parse(&cram[start..]).unwrap().bytes()
}

/// A usual line whose qualities come in runs, for which samtools chooses rANS of order 1.
fn line_with_runs(rng: &mut StdRng, letters: &[u8], position: usize, levels: &[u8]) -> String {
    let line = usual_line(rng, letters, position, levels);
    let mut quality = b'F';
    let qualities = String::from_iter((0..150).map(|_| {
        quality = if rng.random_bool(0.8) { quality } else { *levels.choose(rng).unwrap() };
        char::from(quality)
    }));
    let mut fields = Vec::from_iter(line.split(' '));
    fields[10] = &qualities;
    fields.join(" ")
}

#[test]
fn qualities_that_are_decoded_straight_to_marks_give_the_pileups_of_the_same_reads_in_sam() {
    const READS: usize = 30_000;
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    for levels in [&b"#F"[..], b"#,:F", b"#,.:F", b"#$-.7<AF"] {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let format = "cram,version=3.0,seqs_per_slice=1300";
        let reference = &prepare(folder.path(), rng, (READS, line_with_runs), levels, format);
        let sam = std::fs::read(folder.path().join("s.sam")).unwrap();
        let pileups = said(reference, &sam, None, MEMORY_BYTES).unwrap().records;
        let cram = padded(folder.path(), rng, 16 << 20);
        // The sample of reads depends on the file's size, so it is compared with what htscodecs and the general path give.
        FORBIDS_PLAIN.set(true);
        let expected = said(reference, &cram, Some(Simd::PORTABLE), MEMORY_BYTES).unwrap();
        FORBIDS_PLAIN.set(false);
        let portable = said(reference, &cram, Some(Simd::PORTABLE), MEMORY_BYTES).unwrap();
        assert!(portable == expected, "{levels:?}");
        assert!(expected.records == pileups, "{levels:?}");
        for simd in Simd::available().skip(1) {
            let found = said(reference, &cram, Some(simd), MEMORY_BYTES).unwrap();
            assert!(found == expected, "{levels:?} {simd:?}");
            let marked = MARKED_SYMBOLS.take();
            assert!(marked > READS * 150 / 2, "{levels:?} {simd:?}: {marked} were marked");
        }
    }
}

/// A long read with errors. Only the first reads of the file have flat qualities.
fn long_line(rng: &mut StdRng, letters: &[u8], position: usize, _: &[u8]) -> String {
    let mut bases = letters[position..BASES.min(position + 4000)].to_vec();
    let length = bases.len();
    for _ in 0..8 {
        bases[rng.random_range(0..length)] = b"ACGT"[rng.random_range(0..4)];
    }
    let mut qualities = vec![0; length];
    if position >= BASES / 50 {
        rng.fill(&mut qualities[..]);
    }
    qualities.iter_mut().for_each(|quality| *quality = b'0' + *quality % 64);
    let [bases, qualities] = [bases, qualities].map(|text| String::from_utf8(text).unwrap());
    let (name, position) = (rng.random::<u32>(), position + 1);
    format!("r{name} 0 a {position} 60 {length}M * 0 0 {bases} {qualities} RG:Z:1\n")
}

#[test]
fn a_copy_is_refused_beside_a_large_file_whose_first_reads_take_far_fewer_bits() {
    if !sluice_testing::has_tool("command -v samtools") {
        return;
    }
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let format = "cram,version=3.0,bases_per_slice=1000000";
    let reference = &prepare(folder.path(), rng, (26_000, long_line), &[], format);
    let cram = std::fs::read(folder.path().join("s.cram")).unwrap();
    assert!(cram.len() as u64 >= MIN_ESTIMATED_BYTES, "{}", cram.len());
    let workspace = &Workspace::new(Default::default(), MEMORY_BYTES);
    let split = &InputSplit::whole("s", &cram, cram.len() as u64, workspace);
    let bits = super::bits_per_base(&mut SplitReader::new(split), first_container(&cram) as u64);
    assert_eq!(bits.unwrap(), Some(MIN_BITS_PER_BASE));

    let reads_of = |file: &Vec<u8>| said(reference, file, None, MEMORY_BYTES).unwrap().reads.0;
    let original = reads_of(&cram);
    let sam = std::fs::read_to_string(folder.path().join("s.sam")).unwrap();
    let (header, lines): (Vec<_>, Vec<_>) =
        sam.split_inclusive('\n').partition(|line| line.starts_with('@'));
    // Without the first reads, it shares only those that are chosen by rank.
    let part = lines[lines.len() / 2..].iter().copied();
    let copy = reads_of(&String::from_iter(header.into_iter().chain(part)).into_bytes());
    let as_version_7 = FileReads {
        lanes: copy.lanes.clone(),
        sample: copy.sample.clone(),
        ..FileReads::default()
    };
    for copy in [copy, as_version_7] {
        let refusal = compare_reads(&[("copy", copy), ("original", original.clone())], true);
        assert!(refusal.is_err_and(|reason| reason.contains("the same reads")));
    }
}
