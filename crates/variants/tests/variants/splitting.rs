//! However a file is cut, each record counts once.

use crate::awkward::Awkward;
use crate::bench::{
    Bench, SMALL_HEADER, assert_same_lines, bench, block, blocks, sam_lines, small_sam,
};
use rand::Rng;
use sluice_mapreduce::{Failure, InputSplit, Job, ReadAt, RecordBoundaries, Result, Workspace};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A file in memory that counts what is read of it.
pub struct Metered(Vec<u8>, AtomicUsize);

impl ReadAt for Metered {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let read = self.0.read_at(offset, buffer)?;
        self.1.fetch_add(read, Ordering::Relaxed);
        Ok(read)
    }
}

impl Metered {
    pub fn new(bytes: Vec<u8>) -> Metered {
        Metered(bytes, AtomicUsize::new(0))
    }

    pub fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn bytes_read(&self) -> u64 {
        self.1.swap(0, Ordering::Relaxed) as u64
    }

    pub fn map(
        &self,
        bench: &Bench,
        job: &dyn Job,
        name: &str,
        range: Range<u64>,
        first: Option<u64>,
    ) -> Result<RecordBoundaries> {
        let workspace = &Workspace::new(bench.path(""), 16 << 20);
        let name = &bench.path(name).display().to_string();
        let split =
            InputSplit { name, file: self, file_bytes: self.bytes(), range, first, workspace };
        sluice_mapreduce::map(job, &split, None).map(|output| output.boundaries)
    }

    /// What each split makes of the file when left to guess, and its true record boundaries.
    fn guesses(
        &self,
        bench: &Bench,
        split_bytes: u64,
    ) -> Vec<(Result<RecordBoundaries>, RecordBoundaries)> {
        let (job, mut first) = (bench.job("").unwrap(), None);
        let both = |start: u64| {
            let range = start..self.bytes().min(start + split_bytes);
            let truth = self.map(bench, &*job, "s.bam", range.clone(), first).unwrap();
            first = Some(truth.next);
            (self.map(bench, &*job, "s.bam", range, None), truth)
        };
        (0..self.bytes()).step_by(split_bytes as usize).map(both).collect()
    }
}

#[test]
fn the_output_is_the_same_for_any_blocks_and_any_splits() {
    let mut bench = bench!();
    let mut awkward = Awkward::new(&bench, 11);
    bench.bam("s.bam", &awkward.sam(2000));
    let expected = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap();
    let data = bench.inflate("s.bam");
    for (largest_block, split_bytes) in [(60_000, 1000), (60_000, 50_001), (3000, 777), (40, 4096)]
    {
        let rng = &mut awkward.rng;
        let size = || if rng.random_bool(0.2) { 0 } else { rng.random_range(1..largest_block) };
        bench.write("s.bam", blocks(&data, 1, size));
        bench.split_bytes = Some(split_bytes);
        let output = bench.run("--min-alt-reads 1", &["s.bam"]).unwrap();
        assert_same_lines(output.vcf.lines(), expected.vcf.lines());
        assert_eq!(output.accumulators, expected.accumulators);
    }
}

#[test]
fn every_byte_of_a_small_file_is_a_boundary_that_chains_unaided() {
    let bench = bench!();
    bench.bam("s.bam", &small_sam(&["0 one 1 4M ACGT IIII"; 9]));
    let mut sizes = [30, 0, 100, 0, 0, 52].into_iter().cycle();
    let file = Metered::new(blocks(&bench.inflate("s.bam"), 1, || sizes.next().unwrap()));
    for (guess, truth) in file.guesses(&bench, 1) {
        assert_eq!(guess, Ok(truth));
    }
}

#[test]
fn records_that_hold_records_and_blocks_fool_the_guess_but_not_the_job() {
    let mut bench = bench!();
    bench.bam("bare.bam", SMALL_HEADER);
    bench.bam("decoy.bam", &small_sam(&["0 two 1 4M TTTT IIII"; 20]));
    let decoys = bench.inflate("decoy.bam")[bench.inflate("bare.bam").len()..].to_vec();
    let carrier = |cargo: &[u8]| {
        let numbers: String = cargo.iter().map(|byte| format!(",{byte}")).collect();
        sam_lines(&[&format!("0 one 1 4M AGGT IIII XB:B:C{numbers}")])
    };
    // Decoys at a record's very end lead on into real records, so nothing ever looks wrong. The
    // others derail.
    let carriers = carrier(&decoys)
        + &carrier(&[&decoys[..], &[0xff; 50]].concat())
        + &carrier(&block(&decoys, 6));
    bench.bam("s.bam", &(SMALL_HEADER.to_owned() + &carriers.repeat(40)));
    bench.write("s.bam", blocks(&bench.inflate("s.bam"), 0, || 701));

    let guesses = Metered::new(bench.read("s.bam")).guesses(&bench, 1000);
    assert!(guesses.iter().any(|(guess, truth)| {
        guess.as_ref().is_ok_and(|boundaries| boundaries.first != truth.first)
    }));
    assert!(guesses.iter().any(|(guess, _)| matches!(guess, Err(Failure::UncertainBoundary(_)))));
    assert!(
        guesses
            .iter()
            .all(|(guess, _)| matches!(guess, Ok(_) | Err(Failure::UncertainBoundary(_))))
    );
    for split_bytes in [300, 1000, 5000] {
        bench.split_bytes = Some(split_bytes);
        assert_eq!(bench.run("", &["s.bam"]).unwrap().rows(), ["one 2 C G 120:0,120:0,120:0,0"]);
    }
}

#[test]
fn a_split_reads_little_outside_its_range() {
    let bench = bench!();
    bench.bam("s.bam", &Awkward::new(&bench, 12).sam(20_000));
    let (job, file) = (bench.job("").unwrap(), Metered::new(bench.read("s.bam")));
    file.map(&bench, &*job, "s.bam", 0..file.bytes(), None).unwrap();
    assert!(file.bytes_read() < file.bytes() + 1000);
    file.map(&bench, &*job, "s.bam", 300_000..700_000, None).unwrap();
    assert!(file.bytes_read() < 400_000 + 40_000, "no more than the rest of its last block");
}
