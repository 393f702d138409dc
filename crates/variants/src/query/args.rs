//! The options by which `sluice fetch` asks a question.

use super::allele_file::AlleleFiles;
use super::alleles::NamedAllele;
use super::carriers::Comparison;
use super::client::Asked;
use super::coverage::{Coverage, Lines};
use super::filters::{Bounds, Filters};
use super::groups::Groups;
use super::names::SampleNames;
use super::partial::IfPartial;
use super::pedigree::Pedigree;
use super::{Query, Question};
use crate::output::CallFilter;
use crate::ploidy::Ploidy;
use clap::{ArgMatches, FromArgMatches};
use sluice_mapreduce::{Failure, JobId, LookUp, Result};
use sluice_pileups::selection::{inline_region_files, read_names};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

const ABOUT_ROWS: [&str; 14] = [
    "alleles",
    "new_since",
    "frequencies",
    "groups",
    "sums",
    "alleles_file",
    "exclude_alleles_file",
    "min_af",
    "max_af",
    "min_ac",
    "max_ac",
    "min_gq",
    "min_depth",
    "min_fraction",
];
const USUAL_THRESHOLDS: [u64; 4] = [1, 10, 20, 30];

// Each of these asks for less than the whole output, or for something else, and so is off by default.
// journal/look-ups.md has what they gain.
#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Questions about variants")]
pub struct FetchOptions {
    /// Only the rows whose POS lies in these regions, such as chr7:55000000-55300000,chrM, or in
    /// those of a file: BED, such lines, contigs and positions, a VCF or an interval list
    #[arg(long, value_name = "REGIONS|BED")]
    regions: Vec<String>,

    /// Rows for these alleles, whether or not the output has them
    #[arg(long, value_name = "CHROM:POS:REF:ALT,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["regions", "new_since", "alleles_file", "exclude_alleles_file"])]
    alleles: Vec<String>,

    #[command(flatten)]
    allele_files: AlleleFiles,

    #[command(flatten)]
    bounds: Bounds,

    #[command(flatten)]
    calls: CallFilter,

    /// Answer with a warning if the job has not counted all of those regions, or if the reads for
    /// those indels at other positions cannot be looked for
    #[arg(long)]
    allow_partial: bool,

    /// Pass over the samples and contigs of a list that the cohort lacks, empty regions, and groups
    /// called NA, and count them in a warning
    #[arg(long)]
    skip_unknown: bool,

    /// Only the rows that the output of this earlier job lacks. With --kinship, the relatives of the
    /// samples that it lacks
    #[arg(long, value_name = "JOB", value_parser = job_id)]
    new_since: Option<JobId>,

    /// Only these samples, in this order, with commas
    #[arg(long)]
    samples: Vec<String>,

    /// The same from a file, which has a name on each line, or PLINK's two columns. - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "samples")]
    samples_file: Option<PathBuf>,

    /// Leave these samples out
    #[arg(long, value_name = "SAMPLES")]
    exclude_samples: Vec<String>,

    /// The same from a file
    #[arg(long, value_name = "FILE")]
    exclude_samples_file: Option<PathBuf>,

    /// Only the first eight columns of the VCF
    #[arg(long, group = "question")]
    no_samples: bool,

    /// A line for each sample whose own reads meet the job's thresholds for an allele
    #[arg(long, group = "question", conflicts_with = "sums")]
    carriers: bool,

    /// Only the carriers that are children of --pedigree and are called with the allele, while both
    /// parents are called without it
    #[arg(long, requires = "pedigree")]
    de_novo: bool,

    /// A PED file, which names each child's parents. --kinship checks it against the reads
    #[arg(long, value_name = "PED")]
    pedigree: Option<PathBuf>,

    /// Set each carrier beside the reads, the depth and the highest fraction that the samples in
    /// this file have for its allele
    #[arg(long, value_name = "FILE")]
    background: Option<PathBuf>,

    /// Each sample's mean depth, and the share of the positions that reach some depths, in --regions or
    /// else everywhere
    #[arg(long, group = "question", conflicts_with_all = ABOUT_ROWS)]
    coverage: bool,

    /// Those depths [default: 1,10,20,30]
    #[arg(long, value_name = "DEPTH,...", value_delimiter = ',')]
    thresholds: Vec<u64>,

    /// Give the coverage of each region, or of each contig, by itself
    #[arg(long, group = "lines")]
    by_region: bool,

    /// Give the coverage of each name in the BED file, such as a gene's exons together
    #[arg(long, group = "lines", requires = "regions")]
    by_name: bool,

    /// List the stretches in which a sample's depth is under this
    #[arg(long, group = "lines", value_name = "DEPTH", conflicts_with = "thresholds")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    gaps: Option<u64>,

    /// The pairs of duplicates, and of relatives up to the third degree. With --samples, the
    /// relatives that those have in the whole cohort
    #[arg(long, group = "question")]
    #[arg(conflicts_with_all = ["alleles", "frequencies", "groups", "sums"])]
    kinship: bool,

    /// Each sample's statistics, which tell if it is thin, contaminated, swapped or duplicated
    #[arg(long, group = "question", conflicts_with_all = ABOUT_ROWS)]
    sample_stats: bool,

    /// The sexes that those are checked against [default: the job's own --sexes]
    #[arg(long, value_name = "FILE")]
    sexes: Option<PathBuf>,

    /// Add AC, AN and AF, from those calls of the chosen samples that pass the bounds
    #[arg(long)]
    frequencies: bool,

    /// Let INFO add up the reads of the chosen samples, and not those of the whole cohort. With
    /// --no-samples and without --frequencies it does so anyway
    #[arg(long)]
    sums: bool,

    /// Add AC, AN and AF for each group too, by a table of samples and their groups. If it has more than two
    /// columns, name those that are meant: samples.tsv:population,batch
    #[arg(long, value_name = "FILE[:COLUMNS]")]
    groups: Option<String>,

    /// What to write [default: with -o the job's own format, and otherwise vcf; or tsv for an answer
    /// that is no VCF]
    #[arg(long)]
    format: Option<AnswerFormat>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum AnswerFormat {
    Vcf,
    Bcf,
    Parquet,
    Tsv,
    /// The genotypes as variants.pgen, .pvar and .psam, for plink2 and regenie
    Pgen,
}

fn job_id(text: &str) -> std::result::Result<JobId, &'static str> {
    let number = text.trim_start_matches("job-").parse();
    number.map(JobId).map_err(|_| "name the earlier job by its number")
}

impl FetchOptions {
    /// The look-up that these options ask for, unless none is given.
    pub fn look_up(matches: &ArgMatches) -> Result<Option<Box<dyn LookUp>>> {
        let mut options = FetchOptions::from_arg_matches(matches)
            .map_err(|error| Failure::Input(error.to_string()))?;
        let FetchOptions { allow_partial, skip_unknown, .. } = options;
        let nothing = || FetchOptions { allow_partial, skip_unknown, ..FetchOptions::default() };
        if options == nothing() {
            return Ok(None);
        }
        let mut files = Vec::from_iter(options.regions.iter().map(PathBuf::from));
        files.extend(options.samples_file.iter().chain(&options.exclude_samples_file).cloned());
        files.extend(options.groups.iter().map(|groups| Groups::split(groups).0.to_owned()));
        files.extend(
            [&options.sexes, &options.pedigree, &options.background].into_iter().flatten().cloned(),
        );
        files.extend(options.allele_files.paths().cloned());
        files.retain(|path| match path.metadata() {
            Ok(found) => found.is_file(),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        });
        let FetchOptions { new_since: since, format, .. } = options;
        let is_whole = options == FetchOptions { format, ..nothing() };
        let sexes = options.sexes.as_deref().map(Ploidy::read_sexes_to_check).transpose()?;
        options.check()?;
        let pedigree = options.pedigree.as_deref().map(Pedigree::read).transpose()?;
        let mut warnings = Vec::new();
        Ok(Some(Box::new(Asked {
            allele_files: std::mem::take(&mut options.allele_files),
            query: options.into_query(pedigree.as_ref(), &mut warnings)?,
            warnings,
            pedigree,
            since,
            format,
            is_whole,
            if_partial: if allow_partial { IfPartial::Warn } else { IfPartial::Refuse },
            files,
            sexes,
        })))
    }

    fn question(&self) -> Question {
        match self {
            FetchOptions { carriers: true, .. } => Question::Carriers,
            FetchOptions { sample_stats: true, .. } => Question::SampleStats(None),
            FetchOptions { kinship: true, .. } => Question::Kinship(None),
            FetchOptions { coverage: true, thresholds, .. } => {
                let thresholds =
                    if thresholds.is_empty() { &USUAL_THRESHOLDS[..] } else { thresholds };
                let thresholds = BTreeSet::from_iter(thresholds).into_iter().copied().collect();
                let lines = match self.gaps {
                    Some(depth) => Lines::Gaps(depth),
                    None if self.by_name => Lines::ByName,
                    None if self.by_region => Lines::ByRegion,
                    None => Lines::BySample,
                };
                Question::Coverage(Coverage { thresholds, lines, skipped: 0 })
            }
            FetchOptions { no_samples: true, .. } => Question::Sites,
            FetchOptions { format: Some(AnswerFormat::Pgen), .. } => Question::Pgen,
            _ => Question::Rows,
        }
    }

    /// Refuses an option that lacks the question which it is for.
    fn check(&self) -> Result<()> {
        let companions = [
            (
                self.by_region || !self.thresholds.is_empty(),
                self.coverage,
                "--thresholds and --by-region are for --coverage",
            ),
            (
                self.by_name || self.gaps.is_some(),
                self.coverage,
                "--by-name and --gaps are for --coverage",
            ),
            (self.sexes.is_some(), self.sample_stats, "--sexes is for --sample-stats"),
            (
                self.de_novo || self.background.is_some(),
                self.carriers,
                "--de-novo and --background are for --carriers",
            ),
            (
                self.pedigree.is_some(),
                self.de_novo || self.kinship,
                "--pedigree is for --de-novo or --kinship",
            ),
        ];
        match companions.iter().find(|(is_given, has_question, _)| *is_given && !has_question) {
            Some((.., rule)) => Err(Failure::Input(format!("{rule}; give that too"))),
            None => self.bounds.check(),
        }
    }

    fn into_query(self, pedigree: Option<&Pedigree>, warnings: &mut Vec<String>) -> Result<Query> {
        let question = self.question();
        let groups = self
            .groups
            .as_deref()
            .map(|file| Groups::read(file, self.skip_unknown, warnings))
            .transpose()?;
        let frequencies = groups.or(self.frequencies.then(Groups::default));
        let in_file = |path: &Option<PathBuf>| path.as_deref().map_or(Ok(Vec::new()), read_names);
        let samples = SampleNames {
            chosen: in_file(&self.samples_file)?,
            chosen_lists: self.samples,
            excluded: in_file(&self.exclude_samples_file)?,
            excluded_lists: self.exclude_samples,
        };
        let are_only_summed = question == Question::Sites && frequencies.is_none();
        let has_own_sums = (self.sums || are_only_summed) && !samples.are_all();
        let parents = pedigree.filter(|_| self.de_novo).cloned();
        let comparison = Comparison { parents, background: in_file(&self.background)? };
        let alleles = self.alleles.iter().map(|text| NamedAllele::parse(text));
        let alleles = Some(alleles.collect::<Result<Vec<_>>>()?).filter(|all| !all.is_empty());
        let may_be_region = |text: &&String| !text.contains('/') && Path::new(text).is_file();
        let region_files = self.regions.iter().filter(may_be_region).cloned().collect();
        let mut names = inline_region_files(&self.regions, self.skip_unknown, warnings)?;
        let regions = names.iter().map(|(region, _)| region.clone()).collect();
        if let Some((region, _)) = names.iter().find(|(_, name)| self.by_name && name.is_empty()) {
            return Err(Failure::Input(format!(
                "--by-name: {} has no name; give a BED file that has one in the fourth column of each line",
                region.replace(['{', '}'], "")
            )));
        }
        let shows_names = self.carriers || self.by_name || self.by_region || self.gaps.is_some();
        names.retain(|(_, name)| shows_names && !name.is_empty());
        let goes_by_reads = self.calls.min_gq > 0
            || self.calls.min_fraction > 0.0
            || self.bounds.are_given()
            || comparison.is_given();
        let rechecks_indels = question == Question::Carriers && alleles.is_none() && goes_by_reads;
        Ok(Query {
            question,
            regions,
            names,
            region_files,
            alleles,
            amendments: Vec::new(),
            samples,
            frequencies,
            has_own_sums,
            filters: Filters {
                bounds: self.bounds,
                calls: self.calls,
                rechecks_indels,
                page: None,
            },
            comparison,
            skips_unknown: self.skip_unknown,
        })
    }
}
