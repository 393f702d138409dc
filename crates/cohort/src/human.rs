//! Reads on a reference of human size: gene panels, exomes, low-pass genomes and whole chromosomes.
//!
//! Counts for every base of such a genome would not fit in memory, so a contig is made in pieces.
//! Each piece is sequenced and counted as a small genome of its own, and no read spans two.

use crate::bam::{self, Header};
use crate::cohort::REFERENCE;
use crate::genome::{self, Contig, FASTA_LINE, Genome};
use crate::library::{READ_BASES, place};
use crate::pileup::{Pileup, table};
use crate::sequencer::Sequencer;
use crate::{Cohort, Platform, Shape, Truth, stream, truth};
use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::SmallRng};
use rayon::prelude::*;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The lengths of the human chromosomes, in millions of bases.
const CHROMOSOMES: [u64; 24] = [
    249, 242, 198, 190, 182, 171, 159, 145, 138, 134, 135, 133, 114, 107, 102, 90, 83, 80, 59, 64,
    47, 51, 156, 57,
];
/// The other contigs are decoys and unplaced scaffolds, of 1,000 to 9,000 bases.
const CONTIGS: u64 = 3000;
/// A whole number of FASTA lines.
const PIECE_BASES: usize = 16_000 * FASTA_LINE;
/// One piece in so many is a gap in the assembly: all N, and without reads.
const GAP_EVERY: usize = 20;

/// Which parts of the genome are sequenced, and how deeply.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Assay {
    /// 40,000 bases of a whole genome at 500×, with 2% of the reads off target.
    Panel,
    /// 1.2% of the genome at 40×, with a quarter of the reads off target.
    Exome,
    /// All of the genome at 0.5×.
    LowPass,
    /// Chromosome 20 at 30×.
    Chromosome,
    /// Chromosomes 1 to 4 at 30×, which make a CRAM file of about 3 GB.
    QuarterGenome,
}

impl Assay {
    /// Whether the contig of this number, from 0, has reads.
    fn covers(self, contig: usize) -> bool {
        match self {
            Assay::Chromosome => contig == 19,
            Assay::QuarterGenome => contig < 4,
            Assay::Panel | Assay::Exome | Assay::LowPass => true,
        }
    }

    /// Draws the depth of one window.
    fn depth(self, rng: &mut SmallRng) -> f64 {
        let (target_share, on_target, off_target) = match self {
            Assay::Panel => (1.3e-5, 500.0, 1.3e-4),
            Assay::Exome => (0.012, 40.0, 0.16),
            Assay::LowPass => return 0.5,
            Assay::Chromosome | Assay::QuarterGenome => return 30.0,
        };
        match rng.random_bool(target_share) {
            true => on_target * rng.random_range(0.3..1.7),
            false => off_target,
        }
    }
}

/// What to generate. The reference is the same for every assay.
#[derive(Clone, Copy, Debug)]
pub struct Human {
    /// The length of the genome. The reads shrink in step with it.
    pub bases: u64,
    /// How many contigs it has, though never fewer than its chromosomes.
    pub contigs: usize,
    /// How many people. Each has one sorted file.
    pub samples: usize,
    /// How they are sequenced.
    pub assay: Assay,
    /// One that gives pairs of 150 bases.
    pub platform: Platform,
    /// Decides everything else.
    pub seed: u64,
}

/// What was made of a contig, or of a piece of one.
#[derive(Default)]
struct Sequenced {
    /// Each sample's reads, as BGZF blocks.
    blocks: Vec<Vec<u8>>,
    /// The expected rows of the VCF.
    rows: String,
}

impl Human {
    /// The length of the real genome.
    pub const BASES: u64 = 3_100_000_000;

    /// Binned qualities, and contigs in step with the genome's length.
    pub fn new(bases: u64, samples: usize, assay: Assay, seed: u64) -> Human {
        let contigs = (CONTIGS * bases / Human::BASES) as usize;
        Human { bases, contigs, samples, assay, platform: Platform::Binned, seed }
    }

    /// Writes `reference.fa`, the BAM files and `expected.vcf` into `folder`, on all cores. It
    /// holds up to as much memory as it writes.
    pub fn generate(&self, folder: &Path) -> Result<Cohort> {
        ensure!(self.samples > 0, "a cohort needs at least one sample");
        ensure!(self.bases <= 4 * Human::BASES, "chromosomes that long do not fit a BAM file");
        ensure!(self.platform.paired_bases() == Some(READ_BASES), "its reads have another length");
        let write = || {
            std::fs::create_dir_all(folder)?;
            self.write(folder)
        };
        let cohort = write().with_context(|| format!("writing to {}", folder.display()))?;
        cohort.save_truth(folder)
    }

    fn write(&self, folder: &Path) -> io::Result<Cohort> {
        let (contigs, reference) = (self.contigs(), folder.join(REFERENCE));
        let samples = Vec::from_iter((1..=self.samples).map(|number| format!("S{number:05}")));
        let header = |dictionary: &str, sample: &String| {
            Header::new(&contigs, dictionary, sample, 1, stream(self.seed, sample).random())
        };
        let headers = Vec::from_iter(samples.iter().map(|sample| header("", sample)));
        let (fasta, offsets) =
            (File::create(&reference)?, genome::write_fai(&reference, &contigs)?);

        let make_contig = |(number, (name, length)): (usize, &(String, usize))| {
            let title = format!(">{name}\n");
            fasta.write_all_at(title.as_bytes(), (offsets[number] - title.len()) as u64)?;
            let make_piece = |start: usize| {
                let mut piece = self.piece(name, start, PIECE_BASES.min(length - start));
                let sequenced = match start / PIECE_BASES % GAP_EVERY == GAP_EVERY / 2 {
                    true => Sequenced::gap(&mut piece.contigs[0]),
                    false if !self.assay.covers(number) => Sequenced::default(),
                    false => self.sequence(&piece, number, start, &headers)?,
                };
                let offset = offsets[number] + start + start / FASTA_LINE;
                fasta.write_all_at(&piece.contigs[0].fasta_lines(), offset as u64)?;
                Ok((piece.contigs.remove(0).bases, sequenced))
            };
            let starts = (0..*length).into_par_iter().step_by(PIECE_BASES);
            let (bases, pieces): (Vec<_>, Vec<_>) =
                starts.map(make_piece).collect::<io::Result<_>>()?;
            Ok((Header::dictionary_line(name, &bases), pieces))
        };
        let each = contigs.par_iter().enumerate().with_max_len(1).map(make_contig);
        let (dictionary, pieces): (String, Vec<Vec<Sequenced>>) =
            each.collect::<io::Result<_>>()?;

        let mut files = Vec::new();
        for (index, sample) in samples.iter().enumerate() {
            let path = folder.join(format!("{sample}.bam"));
            let mut file = File::create(&path)?;
            let header = header(&dictionary, sample).bytes("coordinate");
            bam::Writer::new(&mut file, &header)?.flush()?;
            for blocks in pieces.iter().flatten().filter_map(|piece| piece.blocks.get(index)) {
                file.write_all(blocks)?;
            }
            bam::Writer::new(file, &[])?.finish()?;
            files.push(path);
        }
        let rows: String = pieces.iter().flatten().map(|piece| piece.rows.as_str()).collect();
        Ok(Cohort { reference, files, truth: Truth::with_rows(&contigs, &samples, &rows) })
    }

    /// The name and length of each contig.
    fn contigs(&self) -> Vec<(String, usize)> {
        let (rng, whole) = (&mut stream(self.seed, "contigs"), CHROMOSOMES.iter().sum::<u64>());
        let chromosomes = CHROMOSOMES.iter().zip(1..).map(|(share, number)| {
            (format!("chr{number}"), (self.bases * share / whole).max(1000) as usize)
        });
        let scaffolds = (CHROMOSOMES.len()..self.contigs)
            .map(|number| (format!("chrUn_{number}"), rng.random_range(1000..9000)));
        chromosomes.chain(scaffolds).collect()
    }

    /// So many bases of a contig from `start` on, as a genome of one contig.
    fn piece(&self, name: &str, start: usize, length: usize) -> Genome {
        let rng = &mut stream(self.seed, &format!("{name} {start}"));
        let mut contig = Contig::new(name, length, &Shape::new(0, self.samples, self.seed), rng);
        contig.windows.iter_mut().for_each(|window| window.depth *= self.assay.depth(rng));
        Genome { contigs: vec![contig] }
    }

    /// Sequences a piece that begins at `start` of the contig with this number.
    fn sequence(
        &self,
        piece: &Genome,
        number: usize,
        start: usize,
        headers: &[Header],
    ) -> io::Result<Sequenced> {
        let contig = &piece.contigs[0];
        let (mut sequencer, mut record) = (Sequencer::new(self.platform), Vec::new());
        let (mut sequenced, mut pileups) = (Sequenced::default(), Vec::new());
        for (sample, header) in headers.iter().enumerate() {
            let rng = &mut stream(self.seed, &format!("{} {start} {sample}", contig.name));
            let haplotypes = [contig.haplotype(rng), contig.haplotype(rng)];
            let (mut blocks, mut pileup) = (Vec::new(), Pileup::new(piece));
            let mut writer = bam::Writer::new(&mut blocks, &[])?;
            for placement in place(contig, 1.0, READ_BASES, rng) {
                let haplotype = &haplotypes[usize::from(placement.haplotype)];
                let read = sequencer.sequence(contig, haplotype, placement, rng);
                pileup.add(read, 0, &contig.bases);
                header.encode(read, (number, start as u32), &contig.bases, &mut record);
                writer.write(&record)?;
            }
            writer.flush()?;
            sequenced.blocks.push(blocks);
            pileups.push(pileup);
        }
        let rows = table(&pileups, Shape::new(0, 0, 0).min_alt_reads);
        sequenced.rows =
            rows.map(|(allele, cells)| truth::row(&contig.name, start, allele, &cells)).collect();
        Ok(sequenced)
    }
}

impl Sequenced {
    /// Turns a piece into a gap, which has no reads.
    fn gap(piece: &mut Contig) -> Sequenced {
        piece.bases.fill(b'N');
        Sequenced::default()
    }
}
