//! Inputs whose keys are uneven, or follow the place in the input, so that what is mapped first is
//! a poor guide to the partition bounds.

use crate::genome::{Contig, Genome, random_base};
use crate::pileup::Pileup;
use crate::sequencer::{Op, Read};
use crate::{Shape, Text, Truth, stream};
use anyhow::{Context, Result};
use flate2::read::GzDecoder;
use rand::{Rng, rngs::SmallRng};
use rayon::prelude::*;
use std::collections::HashMap;
use std::fs::File;
use std::io::{Read as _, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};

const DICTIONARY: &str = "/usr/share/dictd/gcide.dict.dz";
const READ_BASES: usize = 100;
/// About what a read takes in FASTQ or SAM.
const READ_BYTES: u64 = 230;
const ERROR_SHARE: f64 = 0.003;
const ADAPTER: &[u8] = b"AGATCGGAAGAGCACACGTCTGAACTCCAGTCA";

/// The names of `count` files in `folder`, which is made.
fn paths(folder: &Path, count: usize, extension: &str) -> Result<Vec<PathBuf>> {
    std::fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
    Ok((0..count).map(|index| folder.join(format!("s{index:05}.{extension}"))).collect())
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("writing {}", path.display()))
}

impl Text {
    /// The length of the k-mers that [`Text::reads`] counts.
    pub const KMER_BASES: usize = 12;

    /// Writes `files` files of about `file_bytes` each, which between them go through the GNU
    /// Collaborative International Dictionary of English from a random place, as often as it takes.
    ///
    /// Two things are added, both common in logs. One word is a fifth of all. And a quarter of the
    /// others come as the end of an address, so that they share their first 150 bytes.
    pub fn dictionary(folder: &Path, files: usize, file_bytes: u64, seed: u64) -> Result<Text> {
        let mut bytes = Vec::new();
        File::open(DICTIONARY)
            .and_then(|file| GzDecoder::new(file).read_to_end(&mut bytes))
            .with_context(|| format!("reading {DICTIONARY}; install the package dict-gcide"))?;
        let source = String::from_utf8_lossy(&bytes);
        let words = Vec::from_iter(source.split_whitespace());
        let address = format!("https://archive.example.org/{:/<122}", "collections/dictionaries");

        let (rng, mut counts) = (&mut stream(seed, "dictionary"), HashMap::<_, u64>::new());
        let mut words = words.iter().cycle().skip(rng.random_range(0..words.len()));
        let files = paths(folder, files, "txt")?;
        for path in &files {
            let mut text = String::new();
            while (text.len() as u64) < file_bytes {
                let parts = match rng.random_range(0..5) {
                    0 => ["", "null"],
                    1 => [&address, *words.next().context("the dictionary is empty")?],
                    _ => ["", *words.next().context("the dictionary is empty")?],
                };
                *counts.entry(parts).or_default() += 1;
                text.extend(parts);
                text.push(if rng.random_ratio(1, 12) { '\n' } else { ' ' });
            }
            write(path, text.as_bytes())?;
        }
        let counts = counts.into_iter().map(|(parts, count)| (parts.concat(), count)).collect();
        Ok(Text { files, counts })
    }

    /// Writes `files` lists of words, of about `file_bytes` each, each in alphabetical order.
    pub fn alphabetical(folder: &Path, files: usize, file_bytes: u64, seed: u64) -> Result<Text> {
        let files = paths(folder, files, "txt")?;
        let list = |(index, path): (usize, &PathBuf)| {
            let rng = &mut stream(seed, &format!("list {index}"));
            let (mut words, mut bytes) = (Vec::new(), 0);
            while bytes < file_bytes {
                // The early letters are the most common.
                let letter = |_| char::from(b'a' + (rng.random::<f64>().powi(2) * 26.0) as u8);
                let (word, count) =
                    (String::from_iter((0..9).map(letter)), rng.random_range(1..16));
                bytes += count * (word.len() as u64 + 1);
                words.push((word, count));
            }
            words.sort_unstable();
            let lines =
                words.iter().map(|(word, count)| format!("{word}\n").repeat(*count as usize));
            write(path, String::from_iter(lines).as_bytes()).map(|()| words)
        };
        let lists: Vec<_> = files.par_iter().enumerate().map(list).collect::<Result<_>>()?;
        let mut text = Text { files, counts: Default::default() };
        for (word, count) in lists.into_iter().flatten() {
            *text.counts.entry(word).or_default() += count;
        }
        Ok(text)
    }

    /// Writes `files` FASTQ files of about `file_bytes` each. The "words" that are counted are
    /// their canonical k-mers.
    ///
    /// The genome is rich in A and T, more so in some regions than in others, and has short tandem
    /// repeats. The reads are in its order, as when they are extracted from alignments. They have
    /// errors, and some run into the adapter and then into G, as a two-colour sequencer's do.
    pub fn reads(folder: &Path, files: usize, file_bytes: u64, seed: u64) -> Result<Text> {
        let genome = uneven_genome(file_bytes as usize / 4, &mut stream(seed, "genome"));
        let counts = Vec::from_iter((0..1 << (2 * Self::KMER_BASES)).map(|_| AtomicU32::new(0)));
        let files = paths(folder, files, "fq")?;
        files.par_iter().enumerate().try_for_each(|(index, path)| {
            let (rng, mut fastq) = (&mut stream(seed, &format!("reads {index}")), Vec::new());
            for start in read_starts(file_bytes / READ_BYTES, genome.len(), rng) {
                let mut bases = with_errors(&genome[start..][..READ_BASES], rng);
                if rng.random_bool(0.05) {
                    bases.truncate(rng.random_range(20..READ_BASES));
                    bases.extend(ADAPTER);
                    bases.resize(READ_BASES, b'G');
                }
                for kmer in bases.windows(Self::KMER_BASES) {
                    counts[canonical(kmer)].fetch_add(1, Ordering::Relaxed);
                }
                let (bases, qualities) = (bases.escape_ascii(), "F".repeat(READ_BASES));
                writeln!(fastq, "@sample{index:05}:{start:012}\n{bases}\n+\n{qualities}")?;
            }
            write(path, &fastq)
        })?;
        let spell = |code: usize| {
            let base = |place: usize| char::from(b"ACGT"[code >> (2 * place) & 3]);
            String::from_iter((0..Self::KMER_BASES).rev().map(base))
        };
        let seen = counts.into_iter().map(AtomicU32::into_inner).enumerate().filter(|it| it.1 > 0);
        Ok(Text { files, counts: seen.map(|(code, count)| (spell(code), count.into())).collect() })
    }
}

/// The lesser of a k-mer and its reverse complement, at two bits a base.
fn canonical(kmer: &[u8]) -> usize {
    let codes = kmer.iter().map(|base| b"ACGT".partition_point(|other| other < base));
    let forward = codes.clone().fold(0, |all, code| all << 2 | code);
    forward.min(codes.rev().fold(0, |all, code| all << 2 | (3 - code)))
}

fn uneven_genome(length: usize, rng: &mut SmallRng) -> Vec<u8> {
    let mut genome = Vec::new();
    while genome.len() <= length.max(READ_BASES) {
        let gc_share = rng.random_range(0.2..0.55);
        for _ in 0..20 {
            let mut base = |_| {
                let pair = if rng.random_bool(gc_share) { b"CG" } else { b"AT" };
                pair[rng.random_range(0..2)]
            };
            genome.extend((0..1000).map(&mut base));
            let unit = Vec::from_iter((0..3).map(base));
            genome.extend(unit[..rng.random_range(1..=3)].repeat(20));
        }
    }
    genome
}

/// Ascending places for so many reads.
fn read_starts(reads: u64, genome_bases: usize, rng: &mut SmallRng) -> Vec<usize> {
    let start = |_| rng.random_range(0..genome_bases - READ_BASES);
    let mut starts = Vec::from_iter((0..reads).map(start));
    starts.sort_unstable();
    starts
}

fn with_errors(bases: &[u8], rng: &mut SmallRng) -> Vec<u8> {
    let read = |&base| if rng.random_bool(ERROR_SHARE) { random_base(rng) } else { base };
    bases.iter().map(read).collect()
}

/// Input for `variants` with very many alleles, as where a library of barcodes is inserted.
pub struct Barcodes {
    /// Sorted SAM files.
    pub files: Vec<PathBuf>,
    /// The FASTA file, which has its `.fai` beside it.
    pub reference: PathBuf,
    /// The answer.
    pub truth: Truth,
}

impl Barcodes {
    const BARCODE_BASES: usize = 16;
    /// A pileup counts in 16 bits.
    const MAX_PER_SAMPLE: u64 = 20_000;

    /// Writes `samples` files of about `file_bytes` each. A quarter of their reads have a barcode,
    /// all at one site.
    pub fn generate(folder: &Path, samples: usize, file_bytes: u64, seed: u64) -> Result<Self> {
        let (reads, min_reads) = (file_bytes / READ_BYTES, Shape::new(0, 0, 0).min_alt_reads);
        let (genome, reference) = Self::genome(folder, reads as usize * 10, seed)?;
        let bases = &genome.contigs[0].bases;
        let amplicon = bases.len() * 2 / 3 - READ_BASES / 2;
        let files = paths(folder, samples, "sam")?;
        let names = Vec::from_iter((0..samples).map(|index| format!("s{index:05}")));
        let sample = |(name, path): (&String, &PathBuf)| {
            let rng = &mut stream(seed, name);
            let mut all = Vec::new();
            for start in read_starts(reads * 3 / 4, bases.len(), rng) {
                all.push(aligned(start, &with_errors(&bases[start..][..READ_BASES], rng), &[]));
            }
            for _ in 0..(reads / 4 / u64::from(min_reads)).min(Self::MAX_PER_SAMPLE) {
                let plain = &bases[amplicon..][..READ_BASES];
                let barcode = Self::barcode(plain, rng);
                all.extend((0..min_reads).map(|_| aligned(amplicon, plain, &barcode)));
            }
            all.sort_by_key(|read| read.placement.position);
            let mut pileup = Pileup::new(&genome);
            all.iter().for_each(|read| pileup.add(read, 0, bases));
            write_sam(path, bases.len(), name, &all).map(|()| pileup)
        };
        let pileups: Vec<_> = names.par_iter().zip(&files).map(sample).collect::<Result<_>>()?;
        let truth = Truth::new(&genome, &names, &pileups, min_reads);
        Ok(Barcodes { files, reference, truth })
    }

    /// The same, but every read has a barcode of its own, anywhere in the genome. The answer is that
    /// of `--pooled --min-alt-reads 1`.
    pub fn scattered(folder: &Path, samples: usize, file_bytes: u64, seed: u64) -> Result<Self> {
        let reads = file_bytes / READ_BYTES;
        let (genome, reference) = Self::genome(folder, reads as usize * 10, seed)?;
        let (bases, mut pileup) = (&genome.contigs[0].bases, Pileup::new(&genome));
        let files = paths(folder, samples, "sam")?;
        for (index, path) in files.iter().enumerate() {
            let name = format!("s{index:05}");
            let (rng, mut all) = (&mut stream(seed, &name), Vec::new());
            for start in read_starts(reads, bases.len(), rng) {
                let plain = with_errors(&bases[start..][..READ_BASES], rng);
                all.push(aligned(start, &plain, &Self::barcode(&plain, rng)));
            }
            all.iter().for_each(|read| pileup.add(read, 0, bases));
            write_sam(path, bases.len(), &name, &all)?;
        }
        let truth = Truth::new(&genome, &["pooled".into()], &[pileup], 1);
        Ok(Barcodes { files, reference, truth })
    }

    /// Makes a genome of one contig, and writes it into `folder`.
    fn genome(folder: &Path, length: usize, seed: u64) -> Result<(Genome, PathBuf)> {
        let bases = uneven_genome(length, &mut stream(seed, "genome"));
        let contig = Contig { name: "chr1".into(), bases, windows: vec![], variants: vec![] };
        let (genome, path) = (Genome { contigs: vec![contig] }, folder.join("reference.fa"));
        std::fs::create_dir_all(folder)
            .and_then(|()| genome.write(&path))
            .with_context(|| format!("writing {}", path.display()))?;
        Ok((genome, path))
    }

    /// A barcode for the middle of a read.
    fn barcode(read: &[u8], rng: &mut SmallRng) -> Vec<u8> {
        let mut barcode = Vec::from_iter((0..Self::BARCODE_BASES).map(|_| random_base(rng)));
        // If it ended as the base before it does, it could be aligned further left.
        barcode[Self::BARCODE_BASES - 1] =
            if read[READ_BASES / 2 - 1] == b'A' { b'C' } else { b'A' };
        barcode
    }
}

/// A read of these bases, with `inserted` in their middle.
fn aligned(start: usize, bases: &[u8], inserted: &[u8]) -> Read {
    let mut read = Read::default();
    read.placement.position = start as u32;
    read.extend(Op::Match, &bases[..READ_BASES / 2]);
    read.extend(Op::Insert, inserted);
    read.extend(Op::Match, &bases[READ_BASES / 2..]);
    read.qualities = vec![37; read.bases.len()];
    read
}

fn write_sam(path: &Path, contig_bases: usize, sample: &str, reads: &[Read]) -> Result<()> {
    let mut sam = Vec::new();
    writeln!(sam, "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:{contig_bases}")?;
    writeln!(sam, "@RG\tID:{sample}\tSM:{sample}")?;
    for (number, read) in reads.iter().enumerate() {
        write!(sam, "r{number}\t0\tchr1\t{}\t60\t", read.placement.position + 1)?;
        for &(op, length) in &read.cigar {
            write!(sam, "{length}{}", char::from(b"MIDNS"[op as usize]))?;
        }
        let qualities = String::from_iter(read.qualities.iter().map(|it| char::from(it + 33)));
        writeln!(sam, "\t*\t0\t0\t{}\t{qualities}\tRG:Z:{sample}", read.bases.escape_ascii())?;
    }
    write(path, &sam)
}
