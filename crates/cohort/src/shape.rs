//! What kind of cohort to generate.

use crate::library::READ_BASES;

/// What to generate. Start from [`Shape::new`] or [`Shape::as_delivered`], and replace fields.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Roughly the size of all BAM files together. A sample takes at least 100 kB.
    pub bytes: u64,
    /// How many people.
    pub samples: usize,
    /// Cuts each sample by region into files of about this size, give or take a third. With `None`,
    /// every file covers the whole genome.
    // This and the fields down to `platform` turn on other kinds of input. Each is explained at its
    // flag in crates/lab/src/cli/cohort.rs, with its journal entry.
    pub file_bytes: Option<u64>,
    /// The share of the samples whose reads are divided among the files of 2 to 4 lanes.
    pub laned_share: f64,
    /// The share of the files whose reads are in the sequencer's order, under `SO:unsorted`.
    pub unsorted_share: f64,
    /// How many further files are in that order though their header says `SO:coordinate`.
    pub mislabeled_files: usize,
    /// How many of the samples are replaced by new ones on [the next night](crate::NextNight). It
    /// does not change the first night's files.
    pub replaced: usize,
    /// How the samples differ from the reference.
    pub population: Population,
    /// Whether the reads come mostly from short targets, at 100×, and thinly from all the rest.
    pub exome: bool,
    /// What kind of reads there are.
    pub platform: Platform,
    /// The `--min-alt-reads` that the expected answer is for. It does not change the reads.
    pub min_alt_reads: u16,
    /// Decides everything else.
    pub seed: u64,
}

/// How the samples differ from the reference.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Population {
    /// People from a population that has always had the same size.
    Steady,
    /// People from a population that has grown fast, as ours has. Most alleles are rare, and their
    /// number keeps rising with the number of samples.
    Grown,
    /// Haploid strains, any two of which differ at 2% of the positions.
    Strains,
}

/// What kind of reads there are.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Platform {
    /// Pairs of 150 bases, with qualities in the eight bins of a HiSeq X.
    Binned,
    /// The same, with the 40 levels of quality that older Illumina machines report.
    Unbinned,
    /// Single reads of about 8,000 bases, with 50 levels of quality and an error in every twenty
    /// bases, most of them indels.
    Nanopore,
    /// Pairs of 150 bases, with the four bins of a NovaSeq, nearly all of them the best.
    Novaseq,
    /// The same, with 250 bases.
    Novaseq250,
    /// Single reads of about 15,000 bases, with the seven bins of a Revio and an error in every few
    /// hundred bases.
    Hifi,
}

impl Platform {
    /// The length of each read, if they come in pairs.
    pub(crate) fn paired_bases(self) -> Option<usize> {
        match self {
            Platform::Binned | Platform::Unbinned | Platform::Novaseq => Some(READ_BASES),
            Platform::Novaseq250 => Some(250),
            Platform::Nanopore | Platform::Hifi => None,
        }
    }
}

impl Shape {
    /// The simplest cohort: one sorted file for each sample.
    pub const fn new(bytes: u64, samples: usize, seed: u64) -> Shape {
        Shape {
            bytes,
            samples,
            file_bytes: None,
            laned_share: 0.0,
            unsorted_share: 0.0,
            mislabeled_files: 0,
            replaced: 0,
            population: Population::Steady,
            exome: false,
            platform: Platform::Binned,
            min_alt_reads: 3,
            seed,
        }
    }

    /// A cohort as a sequencing centre delivers it: whole-genome files, a third of the samples in
    /// several lanes, one file in twenty unsorted, and mostly rare alleles.
    pub const fn as_delivered(bytes: u64, samples: usize, seed: u64) -> Shape {
        Shape {
            laned_share: 1.0 / 3.0,
            unsorted_share: 1.0 / 20.0,
            population: Population::Grown,
            ..Shape::new(bytes, samples, seed)
        }
    }

    /// Whether every file is in the order of the genome.
    pub fn is_sorted(&self) -> bool {
        self.unsorted_share == 0.0 && self.mislabeled_files == 0
    }

    /// A name for a folder, which no other shape has.
    pub fn name(&self) -> String {
        let hash = xxhash_rust::xxh3::xxh3_64(format!("{self:?}").as_bytes());
        format!("cohort-{}-{}-{}-{hash:016x}", self.bytes, self.samples, self.seed)
    }
}
