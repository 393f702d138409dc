//! The job's options, as the analyst gives them and as workers receive them.

mod pileup;
mod thresholds;

pub use pileup::PileupOptions;
pub use thresholds::Thresholds;

use crate::input::IndexChunks;
use crate::job::Counting;
use crate::output::Style;
use crate::reference::Reference;
use crate::selection::{Compressed, Ploidy, PloidyPreset, Regions, SampleSheet, Sites};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Cache, ContentHash, Failure, Host, Job, JobFactory, OutputFormat, Result};
use std::path::PathBuf;

/// Counts the reads that support each allele in each sample.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Variants {
    /// The FASTA file that the reads were aligned to. Workers that lack it at this path are sent it
    #[arg(long, value_name = "FASTA")]
    pub(crate) reference: PathBuf,

    #[command(flatten)]
    pub(crate) pileup: PileupOptions,

    #[command(flatten)]
    pub(crate) thresholds: Thresholds,

    /// Name the samples by a table (TSV or CSV) with the columns "sample", and "file" or
    /// "read_group" or both
    #[arg(long, value_name = "FILE", conflicts_with = "pooled")]
    sample_sheet: Option<PathBuf>,

    /// Report only alleles whose POS lies in these regions: a BED file, or a list such as
    /// chr7:55000000-55300000,chrX. May be repeated. A BAM file's index saves reading the rest
    #[arg(long, value_name = "BED|REGIONS")]
    regions: Vec<PathBuf>,

    /// Report these alleles too, whatever their counts
    #[arg(long, value_name = "VCF")]
    sites: Option<PathBuf>,

    /// Report no alleles but those of --sites
    #[arg(long, requires = "sites")]
    pub(crate) only_sites: bool,

    /// Also call a genotype from each sample's counts: GT, GQ and PL
    #[arg(long)]
    pub(crate) genotypes: bool,

    /// Where samples are not diploid, by a table of `bcftools call`
    #[arg(long, value_name = "NAME", requires = "genotypes")]
    ploidy: Option<PloidyPreset>,

    /// The same from a file, with lines of CHROM FROM TO SEX PLOIDY
    #[arg(long, value_name = "FILE", requires = "genotypes", conflicts_with = "ploidy")]
    ploidy_file: Option<PathBuf>,

    /// Lines of a sample and its sex (M or F) or its ploidy (0, 1 or 2), or a PED file. Other
    /// samples are F
    #[arg(long, value_name = "FILE", requires = "genotypes")]
    sexes: Option<PathBuf>,

    /// Where all of a sample's reads support the reference, write only its depth and any genotype
    #[arg(long)]
    #[serde(default)]
    pub(crate) terse: bool,

    /// What to write
    #[arg(long, default_value = "vcf")]
    pub(crate) format: Format,

    #[arg(skip)]
    pub(crate) prepared: Compressed<Prepared>,

    #[arg(skip)]
    #[serde(default)]
    pub(crate) style: Compressed<Style>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize, Deserialize)]
pub enum Format {
    /// variants.vcf.gz and its CSI index: a row for each allele
    Vcf,
    /// variants.parquet/, a folder of files: a row for each allele and sample
    Parquet,
}

/// What the client made of the files that the options name. Of those, a worker reads only the
/// reference.
///
/// The options are stored with an output, and are read again to fetch it. So these fields must stay
/// as they are, and a new field of [`Variants`] needs a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prepared {
    pub reference: ContentHash,
    pub sheet: Option<SampleSheet>,
    pub regions: Option<Regions>,
    pub sites: Sites,
    pub index_chunks: IndexChunks,
}

impl Variants {
    /// The [keys](sluice_mapreduce::Reusable::keys) of the pileups that this job can use. Every
    /// option is named here, so that a new one does not compile until it has been thought about.
    pub(crate) fn pileup_keys(&self) -> Vec<ContentHash> {
        let Variants {
            pileup,
            prepared: Compressed(prepared),
            // These are in `prepared`, by their content.
            reference: _,
            sample_sheet: _,
            regions: _,
            sites: _,
            // These only choose and format rows.
            thresholds: _,
            only_sites: _,
            genotypes: _,
            ploidy: _,
            ploidy_file: _,
            sexes: _,
            terse: _,
            format: _,
            style: _,
        } = self;
        // The sheet and the chunks differ for each file, and so are in each map's note.
        let Prepared { reference, regions, sites: _, sheet: _, index_chunks: _ } = prepared;
        // The pileups of a whole file do for any regions.
        let selections = regions.iter().map(Some).chain([None]);
        selections.map(|regions| crate::reuse::hash(&(pileup, reference, regions))).collect()
    }

    /// A hash of all that decides the rows and their counts, except how each file's samples are named.
    /// There is none if samples can earn a row together, because an earlier output lacks the few reads
    /// that each has for a new allele.
    pub(crate) fn series(&self) -> Option<ContentHash> {
        let Variants { pileup, thresholds, only_sites, prepared, .. } = self;
        let Prepared { reference, regions, sites, sheet: _, index_chunks: _ } = &prepared.0;
        let all = (pileup, thresholds, only_sites, reference, regions, sites);
        let bytes = postcard::to_stdvec(&all).expect("a vector can grow");
        thresholds.min_cohort_alt_reads.is_none().then(|| ContentHash::of(&bytes))
    }

    fn read_style(&self, reference: &Reference) -> Result<Style> {
        if self.terse && matches!(self.format, Format::Parquet) {
            return Err(Failure::Input("--terse is for VCF; leave it or --format out".into()));
        }
        let mut ploidy = match &self.ploidy_file {
            Some(path) => Ploidy::read(path, reference)?,
            None => self.ploidy.map(Ploidy::of_preset).unwrap_or_default(),
        };
        self.sexes.iter().try_for_each(|path| ploidy.read_sexes(path))?;
        Ok(Style { genotypes: self.genotypes.then_some(ploidy), terse: self.terse })
    }
}

impl JobFactory for Variants {
    const NAME: &'static str = "variants";
    const ABOUT: &'static str = "Count the reads that support each allele in each sample";
    const REVISION: u32 = 2;
    const EXTENSIONS: &'static [&'static str] = &["bam", "cram", "sam"];
    const PREPARATION: &'static str = "the reference";

    fn prepare(&mut self) -> Result<()> {
        self.reference = std::path::absolute(&self.reference)
            .map_err(|error| Failure::Input(format!("--reference: {error}; name a FASTA file")))?;
        let reference = Reference::of_fasta(&self.reference, Cache::of_user().as_ref())?;
        self.style.0 = self.read_style(&reference)?;
        let prepared = &mut self.prepared.0;
        prepared.reference = reference.hash();
        prepared.sheet = self.sample_sheet.as_deref().map(SampleSheet::read).transpose()?;
        if !self.regions.is_empty() {
            prepared.regions = Some(Regions::from_arguments(&self.regions, &reference)?);
        }
        if let Some(vcf) = &self.sites {
            prepared.sites = Sites::read(vcf, &reference, prepared.regions.as_ref())?;
        }
        if self.only_sites {
            prepared.regions = Some(prepared.sites.regions());
        }
        Ok(())
    }

    fn inspect_inputs(&mut self, files: &[PathBuf]) -> Result<()> {
        let prepared = &mut self.prepared.0;
        if let Some(regions) = &prepared.regions {
            let host = Host { roots: vec!["/".into()], cache: Cache::of_user(), ..Host::default() };
            let reference = Reference::open(&self.reference, prepared.reference, &host)?;
            prepared.index_chunks = IndexChunks::plan(files, regions, &reference);
        }
        Ok(())
    }

    fn open(self, host: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(Counting::new(self, host.clone())))
    }

    fn output_format(name: &str) -> Box<dyn OutputFormat> {
        Box::new(if name == Format::Parquet.name() { Format::Parquet } else { Format::Vcf })
    }
}
