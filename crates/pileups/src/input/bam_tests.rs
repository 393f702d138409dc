//! Compares the ways in which a BAM record can be parsed and counted.

use super::Header;
use super::bam_record::{self, Records};
use super::split_reader::SplitReader;
use crate::count::{Counter, Details, GroupTag, Qualities, Read};
use crate::options::MapOptions;
use crate::options::tests::Given;
use crate::reference::{Reference, code};
use crate::selection::{Region, Regions};
use crate::simd::Simd;
use proptest::prelude::{ProptestConfig, Strategy, prop, prop_oneof};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_mapreduce::{Emit, FileReads, InputSplit, Result, Workspace};

const BASES: u32 = 7000;
const READS: usize = 3000;
const PADDING: usize = 64;

/// The header lists the contigs in another order than the reference, and has two samples.
const HEADER: &str = "@SQ\tSN:b\tLN:7000\n@SQ\tSN:a\tLN:7000\n@RG\tID:1\tSM:s\n\
    @RG\tID:a-lane-whose-id-is-longer-than-two-vectors\tSM:s\n@RG\tID:other\tSM:t\n";

/// All that a mapper says, in order.
#[derive(Default, PartialEq)]
pub struct Said {
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
    pub rest: Vec<String>,
    /// These are compared as a part of the rest.
    pub reads: Uncompared<FileReads>,
}

#[derive(Default)]
pub struct Uncompared<T>(pub T);

impl<T> PartialEq for Uncompared<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Emit for Said {
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.records.push((key.into(), value.into()));
        Ok(())
    }
    fn count(&mut self, counter: &str, amount: u64) {
        self.rest.push(format!("{counter} {amount}"));
    }
    fn label(&mut self, label: &str) {
        self.rest.push(label.into());
    }
    fn premise(&mut self, hash: u64) {
        self.rest.push(hash.to_string());
    }
    fn mark(&mut self, hash: u64) {
        self.rest.push(hash.to_string());
    }
    fn reads(&mut self, reads: FileReads) {
        // A sketch's floor is estimated from the file's size, which differs between formats. Its reads must not.
        let said = format!("{reads:?}");
        let (before, floor) = said.split_once("Floor { level: ").unwrap();
        self.rest.push([before, floor.trim_start_matches(char::is_numeric)].concat());
        self.reads = Uncompared(reads);
    }
    fn advance(&mut self, group: &[u8]) {
        self.rest.push(format!("{group:?}"));
    }
    fn note(&mut self, note: Vec<u8>) {
        self.rest.push(format!("{note:?}"));
    }
}

/// A record without its tags and its length, which [`with_tags`] adds.
fn record(place: (u32, u32), flags: u32, mapq: u32, cigar: &[u32], bases: &[(u8, u8)]) -> Vec<u8> {
    let (operations, length) = (flags << 16 | cigar.len() as u32, bases.len() as u32);
    let fixed = [0, place.0, place.1, mapq << 8 | 4, operations, length, u32::MAX, u32::MAX, 0];
    let name = u32::from_le_bytes(*b"abc\0");
    let words = fixed.iter().chain([&name]).chain(cigar).flat_map(|word| word.to_le_bytes());
    let packed = bases.chunks(2).map(|pair| pair[0].0 << 4 | pair[pair.len() - 1].0);
    words.chain(packed).chain(bases.iter().map(|base| base.1)).collect()
}

fn with_tags(mut record: Vec<u8>, tags: &[u8]) -> Vec<u8> {
    record.extend(tags);
    let length = record.len() as u32 - 4;
    record[..4].copy_from_slice(&length.to_le_bytes());
    record
}

/// A read that is usually plain. `aligned` is the operation that its stretches get.
fn random_record(rng: &mut StdRng, letters: &[u8], place: (u32, u32), aligned: u32) -> Vec<u8> {
    let length = if rng.random_bool(0.7) { 151 } else { rng.random_range(1..330) };
    let mut clip = || if rng.random_bool(0.2) { rng.random_range(0..20) } else { 0u32 };
    let (head, tail) = (clip(), clip());
    let mut cigar = vec![head << 4 | 4, length << 4 | aligned, tail << 4 | 4];
    cigar.retain(|word| word / 16 > 0 || rng.random_bool(0.02));
    if rng.random_bool(0.02) {
        cigar.push(3 << 4 | 2);
    }
    let low = *[0.0, 0.05, 0.05, 0.7, 1.0].choose(rng).unwrap();
    let mut bases = Vec::from_iter((0..head + length + tail).map(|index| {
        let letter = letters[((BASES + place.1 + index - head) % BASES) as usize];
        let base = if rng.random_bool(0.02) { rng.random_range(0..16) } else { code(letter) };
        (base, if rng.random_bool(low) { 12 } else { 13 })
    }));
    if rng.random_bool(0.02) {
        bases[0].1 = u8::MAX;
    }
    let mut flags = *[0x63, 0x93].choose(rng).unwrap();
    if rng.random_bool(0.1) {
        flags |= *[0x4, 0x100, 0x400, 0x400, 0x800].choose(rng).unwrap();
    }
    let usual = ["NMC\0RGZ1\0", "RGZa-lane-whose-id-is-longer-than-two-vectors\0"];
    let rare = ["", "RGZother\0", "RGZunlisted\0"];
    let tags = if rng.random_bool(0.97) { &usual[..] } else { &rare }.choose(rng).unwrap();
    with_tags(record(place, flags, rng.random_range(0..60), &cigar, &bases), tags.as_bytes())
}

/// Sorted records, and padding.
fn random_records(seed: u64, letters: &[u8], aligned: u32) -> Vec<u8> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let place = |_| (rng.random_range(0..2), rng.random_range(0..BASES + 20));
    let mut places = Vec::from_iter((0..READS).map(place));
    places.sort_unstable();
    let records = places.into_iter().flat_map(|place| random_record(rng, letters, place, aligned));
    records.chain([0; PADDING]).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    OneByOne,
    InRuns,
    WithBits,
}

/// Returns what was said, and how many reads were counted one by one.
fn count(
    job: (&MapOptions<'_>, &Reference),
    (name, file_bytes): (&str, u64),
    padded: &[u8],
    simd: Simd,
    way: Way,
) -> (Said, usize) {
    let (file, workspace) = (&Vec::<u8>::new(), &Workspace::new(Default::default(), 1 << 20));
    let split = &InputSplit::whole(name, file, file_bytes, workspace);
    let header =
        Header::new(Some(job.0), &SplitReader::new(split), HEADER.as_bytes(), None, 0).unwrap();
    let (mut said, mut single, end) = (Said::default(), 0, padded.len() - PADDING);
    let mut counter =
        Counter::new(job.0, job.1, &header, split, super::Format::Bam, &mut said).with_simd(simd);
    let mut records = Records::new(padded, 0..end, end, 2);
    while let Some(read) = records.next() {
        single += 1;
        if let (Way::WithBits, Qualities::Bytes(bytes)) = (way, read.qualities) {
            let (bytes, first, mut bits) = (&bytes[..read.length], single % 16, [0; 50]);
            for (quality, bit) in bytes.iter().zip(first..) {
                let is_low = bytes[0] != u8::MAX && *quality < job.0.pileup.min_baseq;
                bits[bit / 8] |= u8::from(is_low) << (bit % 8);
            }
            let details = Details { qualities: Some(bytes.into()), ..Details::named(read.name) };
            let read = Read { qualities: Qualities::Low { bits: &bits, first }, ..read };
            counter.add_unnamed(&read, &"", || Ok(details)).unwrap();
        } else {
            counter.add(&read, &"").unwrap();
        }
        if way == Way::InRuns {
            records = records.count_plain(&mut counter, &header.samples, &mut Vec::new()).unwrap();
        }
    }
    assert_eq!(records.offset(), end);
    counter.finish().unwrap();
    (said, single)
}

/// The read group, by the standard's words. `None` if the tags are malformed.
fn group_plainly(mut tags: &[u8]) -> Option<Option<&[u8]>> {
    let size = |kind: &u8| Some([1, 1, 1, 2, 2, 4, 4, 4, 8][memchr::memchr(*kind, b"AcCsSiIfd")?]);
    let mut group = None;
    while !tags.is_empty() {
        let (name, rest) = tags.split_at_checked(3)?;
        let length = match name[2] {
            b'Z' | b'H' => memchr::memchr(0, rest)? + 1,
            b'B' => {
                5 + size(rest.first()?)? * u32::from_le_bytes(*rest[1..].first_chunk()?) as usize
            }
            kind => size(&kind)?,
        };
        tags = rest.get(length..)?;
        group = group.or((name == b"RGZ").then(|| &rest[..length - 1]));
    }
    Some(group)
}

fn tag() -> impl Strategy<Value = String> {
    prop_oneof![
        9 => "(RG|MD)[ZZH][a-z]{0,40}\0",
        9 => "(RG|NM)([AcC][\0a]|[sS][\0a]{2}|[iIf][\0a]{4}|d[\0a]{8})",
        3 => "(CG|ML)B(C\x03\0\0\0abc|I\x01\0\0\0abcd|s\0\0\0\0)",
        1 => "[RGZBCd\0\x01]{1,9}",
    ]
}

proptest::proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn every_way_and_width_says_the_same_bytes(
        seed: u64,
        min_baseq in prop::sample::select(vec!["--min-baseq=0", "--min-baseq=13", "--min-baseq=13"]),
        has_regions: bool,
        // Reads without a group are of the first sample, or of a third.
        name in "[su]",
        // A large file's reads are mostly passed over by its samples.
        file_bytes in prop::sample::select(vec![0u64, 16 << 20, 1 << 30]),
    ) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let letters = String::from_iter((0..BASES).map(|_| *b"ACGTACGTACGTN".choose(rng).unwrap() as char));
        let fasta = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&fasta, format!(">a\n{letters}\n>b\n{letters}\n")).unwrap();
        let reference = Reference::of_fasta(fasta.path(), None).unwrap();
        let given = Given::parse(&["--min-mapq=5", min_baseq]);
        let regions = [(0, 500, 2000), (0, 2100, 6900), (1, 0, 3072), (1, 3400, 7000)];
        let regions = regions.map(|(contig, start, end)| Region { contig, start, end });
        let regions = has_regions.then(|| Regions::new(regions.into()));
        let options = MapOptions { regions: regions.as_ref(), ..given.options() };

        // With `=` in place of `M`, no read has a sole stretch, and every CIGAR is followed.
        let [plain, followed] = [0, 7].map(|aligned| random_records(seed, letters.as_bytes(), aligned));
        let job = (&options, &reference);
        let (expected, single) = count(job, (&name, file_bytes), &followed, Simd::PORTABLE, Way::InRuns);
        assert_eq!(single, READS);
        for simd in Simd::available() {
            assert!(count(job, (&name, file_bytes), &followed, simd, Way::WithBits).0 == expected, "{simd:?}");
            for way in [Way::OneByOne, Way::InRuns, Way::WithBits] {
                let (said, single) = count(job, (&name, file_bytes), &plain, simd, way);
                assert_eq!(said.rest, expected.rest, "{simd:?} {way:?}");
                assert!(said == expected, "{simd:?} {way:?}");
                assert!(way != Way::InRuns || single < READS / 2, "{single} were in no run");
            }
        }
    }
}

proptest::proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn tags_are_judged_by_their_own_bytes_and_not_by_what_follows(
        tags in prop::collection::vec(tag(), 0..6),
        cut in prop_oneof![0..1usize, 0..12usize],
        padding in "[\0CZa]{64}",
    ) {
        let tags = tags.concat().into_bytes();
        let (tags, after) = tags.split_at(tags.len().saturating_sub(cut));
        let record = with_tags(record((0, 0), 0, 0, &[1 << 4], &[(1, 1)]), tags);
        let padded = [&record, after, padding.as_bytes()].concat();
        let found = bam_record::parse(&padded).ok().map(|read| match read.group {
            GroupTag::Id(id) => Some(id),
            GroupTag::Missing | GroupTag::Listed(_) => None,
        });
        assert_eq!(found, group_plainly(tags));
    }
}
