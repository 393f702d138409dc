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

/// Input for `variants` in which one site has very many alleles, as where a library of barcodes is
/// inserted.
pub struct Barcodes {
    /// A sorted SAM file for each sample.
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

    /// Writes `samples` files of about `file_bytes` each. A quarter of their reads have a barcode.
    pub fn generate(folder: &Path, samples: usize, file_bytes: u64, seed: u64) -> Result<Self> {
        let (files, reference) = (paths(folder, samples, "sam")?, folder.join("reference.fa"));
        let (reads, min_reads) = (file_bytes / READ_BYTES, Shape::new(0, 0, 0).min_alt_reads);
        let bases = uneven_genome(reads as usize * 10, &mut stream(seed, "genome"));
        let (length, site) = (bases.len(), bases.len() * 2 / 3);
        let contig = Contig { name: "chr1".into(), bases, windows: vec![], variants: vec![] };
        let genome = Genome { contigs: vec![contig] };
        genome.write(&reference).with_context(|| format!("writing {}", reference.display()))?;

        let names = Vec::from_iter((0..samples).map(|index| format!("s{index:05}")));
        let bases = &genome.contigs[0].bases;
        let sample = |(name, path): (&String, &PathBuf)| {
            let rng = &mut stream(seed, name);
            let mut all = Vec::new();
            for start in read_starts(reads * 3 / 4, length, rng) {
                all.push((start, with_errors(&bases[start..][..READ_BASES], rng), None));
            }
            for _ in 0..(reads / 4 / u64::from(min_reads)).min(Self::MAX_PER_SAMPLE) {
                let mut barcode =
                    Vec::from_iter((0..Self::BARCODE_BASES).map(|_| random_base(rng)));
                // If it ended as the base before it does, it could be aligned further left.
                barcode[Self::BARCODE_BASES - 1] =
                    if bases[site - 1] == b'A' { b'C' } else { b'A' };
                let start = site - READ_BASES / 2;
                let read = (start, bases[start..][..READ_BASES].to_vec(), Some(barcode));
                all.extend(std::iter::repeat_n(read, min_reads.into()));
            }
            all.sort_by_key(|read| read.0);

            let mut pileup = Pileup::new(&genome);
            let mut sam = Vec::new();
            writeln!(sam, "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:{length}")?;
            writeln!(sam, "@RG\tID:{name}\tSM:{name}")?;
            for (number, (start, aligned, barcode)) in all.into_iter().enumerate() {
                let mut read = Read::default();
                read.placement.position = start as u32;
                read.extend(Op::Match, &aligned[..READ_BASES / 2]);
                read.extend(Op::Insert, &barcode.unwrap_or_default());
                read.extend(Op::Match, &aligned[READ_BASES / 2..]);
                read.qualities = vec![37; read.bases.len()];
                pileup.add(&read, 0, bases);
                write_sam(&mut sam, number, &read, name)?;
            }
            write(path, &sam).map(|()| pileup)
        };
        let pileups: Vec<_> = names.par_iter().zip(&files).map(sample).collect::<Result<_>>()?;
        let truth = Truth::new(&genome, &names, &pileups, min_reads);
        Ok(Barcodes { files, reference, truth })
    }
}

fn write_sam(sam: &mut Vec<u8>, number: usize, read: &Read, group: &str) -> std::io::Result<()> {
    write!(sam, "r{number}\t0\tchr1\t{}\t60\t", read.placement.position + 1)?;
    for &(op, length) in &read.cigar {
        write!(sam, "{length}{}", char::from(b"MIDNS"[op as usize]))?;
    }
    let qualities = String::from_iter(read.qualities.iter().map(|it| char::from(it + 33)));
    writeln!(sam, "\t*\t0\t0\t{}\t{qualities}\tRG:Z:{group}", read.bases.escape_ascii())
}
