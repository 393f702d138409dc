//! The map's fast paths against its general one: whatever a file holds, both must say the same, or fail alike.
//!
//! The input is inflated BAM, or CRAM whose blocks are not compressed. Its checksums are made right, so that mutations
//! reach the records. Its last three bytes choose the codec, the job's options, and the size that the file seems to have.
//! The general path counts each read by itself, and uses no vectors.

#![no_main]

use sluice_fuzz::{FOLDER, bgzf, cram, open, program};
use sluice_htscodecs::Codec;
use sluice_mapreduce::{Emit, FileReads, InputSplit, Job, ReadAt, Result, Workspace};
use sluice_pileups::{Simd, oracle};
use std::sync::LazyLock;

const OPTIONS: [&[&str]; 6] = [
    &[],
    &["--min-baseq", "0", "--exclude-flags", "0"],
    &["--min-baseq", "30", "--min-mapq", "20"],
    &["--min-baseq", "3"],
    &["--regions", "a:900-2800,a:2840-6000,b"],
    &["--min-baseq", "200"],
];

const CODECS: [Option<(Codec, u8)>; 8] = [
    None,
    Some((Codec::Rans4x8, 0)),
    Some((Codec::Rans4x8, 1)),
    Some((Codec::Rans4x8, 1)),
    Some((Codec::RansNx16, 0x01)),
    Some((Codec::RansNx16, 0x05)),
    Some((Codec::RansNx16, 0x81)),
    Some((Codec::RansNx16, 0xc5)),
];

/// The samples of a large file pass over most reads, and its qualities are decoded straight to marks.
const GAP_BYTES: [u64; 4] = [0, 32 << 20, 1 << 30, 30 << 30];
const MEMORY_BYTES: [usize; 2] = [64 << 20, 1 << 20];
const BAM_END_BYTES: usize = 28;
const CRAM_END_BYTES: usize = 38;

static JOBS: LazyLock<[Box<dyn Job>; OPTIONS.len()]> = LazyLock::new(|| {
    let reference = FOLDER.join("reference.fa");
    std::fs::write(&reference, include_bytes!("../seeds/reference.fa")).unwrap();
    let line = ["variants", "--reference", reference.to_str().unwrap()];
    OPTIONS.map(|options| open(&program(&[&line, options].concat())))
});

/// A file that has zeros before its end marker.
struct Stretched<'a> {
    start: &'a [u8],
    gap_bytes: u64,
    end: &'a [u8],
}

impl ReadAt for Stretched<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let gap = self.start.len() as u64..self.start.len() as u64 + self.gap_bytes;
        let mut rest = match offset {
            _ if offset < gap.start => &self.start[offset as usize..],
            _ if offset < gap.end => &[0; 4096][..(gap.end - offset).min(4096) as usize],
            _ => self.end.get((offset - gap.end) as usize..).unwrap_or_default(),
        };
        Ok(std::io::Read::read(&mut rest, buffer).expect("it is in memory"))
    }
}

/// All that a mapper says, in order.
#[derive(Default, PartialEq)]
struct Said {
    records: Vec<[Vec<u8>; 2]>,
    reads: Vec<FileReads>,
    rest: Vec<String>,
}

impl Emit for Said {
    fn emit(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.records.push([key.into(), value.into()]);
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
        self.reads.push(reads);
    }
    // It only lets the engine free memory, so the paths may say it at different times.
    fn advance(&mut self, _: &[u8]) {}
    fn note(&mut self, note: Vec<u8>) {
        self.rest.push(format!("{note:?}"));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let &[ref file @ .., codec, options, sizes] = input else { return };
    let (file, end_bytes) = match file.starts_with(b"BAM\x01") {
        true => (Some(bgzf(file, 60_000 - 230 * usize::from(codec))), BAM_END_BYTES),
        false => (cram::rewritten(file, CODECS[usize::from(codec) % CODECS.len()]), CRAM_END_BYTES),
    };
    let Some(file) = file.filter(|file| file.len() > end_bytes) else { return };
    let (start, end) = file.split_at(file.len() - end_bytes);
    let gap_bytes = GAP_BYTES[usize::from(sizes) % GAP_BYTES.len()];
    let split = InputSplit {
        name: "fuzz",
        file: &Stretched { start, gap_bytes, end },
        file_bytes: file.len() as u64 + gap_bytes,
        range: 0..start.len() as u64,
        first: None,
        workspace: &Workspace::new(FOLDER.clone(), MEMORY_BYTES[usize::from(sizes >> 7)]),
    };
    let map = |simd: Simd, forbids_plain: bool| {
        oracle::SIMD.set(Some(simd));
        oracle::FORBIDS_PLAIN.set(forbids_plain);
        let mut said = Said::default();
        let job = &JOBS[usize::from(options) % OPTIONS.len()];
        job.map(&split, &mut said).map(|boundaries| (boundaries, said))
    };
    let general = map(Simd::PORTABLE, true);
    let widths = Vec::from_iter(Simd::available());
    let simd = widths[usize::from(sizes >> 2) % widths.len()];
    match (general, map(simd, false)) {
        (Ok((general_ends, general)), Ok((fast_ends, fast))) => {
            assert_eq!((general_ends, &general.rest), (fast_ends, &fast.rest), "{simd:?}");
            assert!(general.records == fast.records, "{simd:?} gives other pileups");
            assert!(general.reads == fast.reads, "{simd:?} gives other fingerprints or samples");
        }
        (general, fast) => assert_eq!(general.err(), fast.err(), "{simd:?}"),
    }
});
