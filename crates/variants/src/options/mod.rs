//! The job's options, as the analyst gives them and as workers receive them.

mod growing;
mod store_keys;
mod thresholds;

pub use thresholds::{Thresholds, is_at_least, parse_fraction};

use crate::job::Counting;
use crate::output::{Style, check_contig_names, format_named};
use crate::ploidy::{Ploidy, PloidyPreset};
use crate::query::FetchOptions;
use crate::sites::{Block as SiteBlock, SiteRules, Sites};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{
    Cache, Cautions, ContentHash, Failure, FileKind, Host, Job, JobFactory, KeyRange, OutputFormat,
    Result, Roster, Skips,
};
use sluice_mapreduce::{InputSplit, Inspection, LabelRules};
use sluice_pileups::input::{IndexChunks, ProvedFiles};
use sluice_pileups::pileup::Allele;
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{Compressed, Regions, SampleChoice, SampleSheet, checksum, hash};
use sluice_pileups::window::Window;
use sluice_pileups::{MapOptions, PileupOptions};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};

const TAKE_FOR_F: &str = "give --allow-unknown-sexes to take them for F";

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

    #[command(flatten)]
    #[serde(default, skip_serializing_if = "SampleChoice::takes_all")]
    pub(crate) choice: SampleChoice,

    /// Name the samples by a table (TSV or CSV) with the columns "sample", and "file" or
    /// "read_group" or both
    // Names samples without rewriting the files' headers; there is no measured gain. It is off
    // since the headers name them. Give it if those names are wrong or missing.
    // journal/bugs/sheet-line-for-a-missing-group.md tells how it is applied.
    #[arg(long, value_name = "FILE", conflicts_with = "pooled")]
    sample_sheet: Option<PathBuf>,

    /// Let the sample sheet name files and read groups that the job does not have, and
    /// --ploidy-file places and sexes
    // Lets one sheet serve for a part of its cohort; nothing else is gained. It is off since a file
    // that is missing by mistake would leave its sample out. Turn it on if you leave some out on
    // purpose. See journal/tables.md.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_unused_lines: bool,

    /// Pass over the reads on contigs that the reference lacks, and over the samples, contigs, files and
    /// empty regions of a list that the job lacks. The sample sheet may then name only some files
    // Takes lists and files as they come. It is off since a misspelt name then costs reads or rows, with
    // only a warning. Give it for reads on decoys, and for lists of a wider cohort. See journal/untidy-input.md.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    skip_unknown: bool,

    /// Report only alleles whose POS lies in these regions: a list such as chr7:55000000-55300000,chrX, or a
    /// file of those, of BED, of positions, a VCF or an interval list. May be repeated. A BAM file's index saves reading the rest
    // Saves reading: one region of 295 MB of BAM took 2 s of CPU the first time, to prove the
    // index, and 0.05 s after that (one run each, busy machine). It is off since all other rows are
    // left out. Give it if you need only those regions. See journal/bugs/index-of-other-reads.md.
    #[arg(long, value_name = "BED|REGIONS")]
    regions: Vec<PathBuf>,

    /// Report the alleles of this VCF or BCF file too, whatever their counts
    // Gives counts at known alleles that would get no row; the gain was not measured. It is off
    // since it needs your list. Give it to count or genotype such a list, with its indels shifted
    // left. See journal/bugs/unshifted-site-is-called-reference.md, and
    // journal/thirty-million-sites.md for the cost of a long one.
    #[arg(long, value_name = "VCF|BCF")]
    sites: Option<PathBuf>,

    /// Report no alleles but those of --sites
    // Makes the sites the regions, so less is read and written; the gain was not measured. It is
    // off since no new allele is then found. Turn it on if only the list matters. No journal entry
    // treats it, apart from checks of other fixes.
    #[arg(long, requires = "sites")]
    pub(crate) only_sites: bool,

    /// Give the rows of --sites the IDs that they have there
    // Lets plink2 and others find the variants by name. It is off since IDs make the list and the
    // output larger, and change the text. See journal/thirty-million-sites.md.
    #[arg(long, requires = "sites")]
    #[serde(skip)]
    keep_ids: bool,

    /// Skip the alleles of --sites that cannot be counted, and say how many there were for each reason
    // Lets a list be used as it was published. It is off since such an allele may mean a wrong file, and
    // then has no row. See journal/thirty-million-sites.md.
    #[arg(long, requires = "sites")]
    #[serde(skip)]
    skip_unusable_sites: bool,

    /// Changes nothing: a listed indel's genotype takes its reads wherever they show it
    // Scripts that were written for earlier releases give it.
    #[arg(long, requires = "genotypes", hide = true)]
    #[serde(skip)]
    allow_unshifted_reads: bool,

    /// Also call a genotype from each sample's counts: GT, GQ and PL
    // Lets plink2, sgkit and `bcftools call` use the output. On simulated reads of three bacterial
    // genomes (30×, 150 bases), 93.5 to 98.3% of indel genotypes were right, against bcftools' 96.7
    // to 99.0%. It is off since the job's answer is counts, and bcftools calls better. Turn it on
    // for those tools. See journal/genotypes.md and journal/options-for-the-next-tool.md.
    #[arg(long)]
    pub(crate) genotypes: bool,

    /// Where samples are not diploid, by a table of `bcftools call`
    // This, --ploidy-file and --sexes give the right genotypes where a sample is not diploid; the
    // gain was not measured. They are off since the job is not otherwise told the species or the
    // sexes. Give them for bacteria, or for X, Y and the mitochondrion, but not if `bcftools call`
    // is to call again. See journal/genotypes.md.
    #[arg(long, value_name = "NAME", requires = "genotypes")]
    ploidy: Option<PloidyPreset>,

    /// The same from a file, with lines of CHROM FROM TO SEX PLOIDY
    // Off by default: see --ploidy above, and journal/genotypes.md.
    #[arg(long, value_name = "FILE", requires = "genotypes", conflicts_with = "ploidy")]
    ploidy_file: Option<PathBuf>,

    /// Lines of a sample and its sex (M or F) or its ploidy (0, 1 or 2), or a PED file
    // Off by default: see --ploidy above, and journal/genotypes.md.
    #[arg(long, value_name = "FILE", requires = "genotypes")]
    sexes: Option<PathBuf>,

    /// Take the samples whose sex is not given for F, where the ploidy goes by sex
    // Lets a job run before all sexes are known. It is off since a man among them is then diploid on X, and
    // has no genotype on Y. See journal/bugs/unknown-sex-is-called-female.md.
    #[arg(long, requires = "genotypes")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_unknown_sexes: bool,

    /// Where all of a sample's reads support the reference, write only its depth and any genotype
    // On 400 generated samples with mostly rare alleles, the text was 3.6 times smaller and the
    // file 2.1 times. It is off since such cells lose their strands, GQ and PL. Turn it on for a
    // large cohort whose file does not go to `bcftools call`. See journal/genotypes.md.
    #[arg(long)]
    #[serde(default)]
    pub(crate) terse: bool,

    /// Count the same reads again if several inputs have them
    // Lets a file and its copy be two inputs; there is no measured gain. It is off since a copy that
    // was left in a folder doubles the depth unnoticed. Turn it on for tests and benchmarks that
    // repeat a file on purpose. See journal/file-versions.md.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) allow_duplicates: bool,

    /// What to write
    #[arg(long, default_value = "vcf")]
    pub(crate) format: Format,

    #[arg(skip)]
    pub(crate) prepared: Compressed<Prepared>,

    #[arg(skip)]
    #[serde(default)]
    pub(crate) style: Compressed<Style>,

    #[arg(skip)]
    #[serde(default, skip_serializing_if = "ProvedFiles::are_none")]
    pub(crate) proved: Compressed<ProvedFiles>,

    /// The alleles of `--sites`.
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) given: Option<Sites>,

    /// If the sites are the regions and get genotypes, the rest of their indels' repeats. The reads there are counted too.
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    repeats: Option<Compressed<Regions>>,

    /// Those and the regions together, once they are needed.
    #[arg(skip)]
    #[serde(skip)]
    regions_with_repeats: OnceLock<Regions>,

    #[arg(skip)]
    #[serde(skip)]
    regions_checksum: OnceLock<Option<u64>>,

    /// What the client found doubtful in the files that the options name.
    #[arg(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Format {
    /// variants.vcf.gz and its indexes: a row for each allele
    Vcf,
    /// variants.bcf and its index: the same in binary
    Bcf,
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
    /// Revisions up to 4 had the sites here. Nothing needs those to fetch an output.
    former_sites: Vec<(Window, Allele)>,
    pub index_chunks: IndexChunks,
}

impl Variants {
    /// Those of the options that the map reads.
    pub(crate) fn of_map(&self) -> MapOptions<'_> {
        let Prepared { sheet, index_chunks, .. } = &self.prepared.0;
        MapOptions {
            pileup: self.pileup,
            choice: &self.choice,
            sheet: sheet.as_ref(),
            regions: self.mapped_regions().filter(|_| !self.is_widened()),
            ungrouped_regions: self.mapped_regions().filter(|_| self.is_widened()),
            regions_checksum: self.regions_checksum(),
            index_chunks,
            proved: &self.proved.0,
            skips_unknown: self.skip_unknown,
        }
    }

    /// Whether it runs on the store of the whole genome, and so counts more than its sites.
    pub(crate) fn is_widened(&self) -> bool {
        self.choice.rules.is_widened && self.regions.is_empty() && self.only_sites
    }

    fn regions_checksum(&self) -> Option<u64> {
        *self
            .regions_checksum
            .get_or_init(|| self.mapped_regions().map(|regions| checksum(&regions)))
    }

    /// The map skips the reads that lie outside these.
    pub(crate) fn mapped_regions(&self) -> Option<&Regions> {
        let regions = self.prepared.0.regions.as_ref()?;
        let Some(Compressed(repeats)) = &self.repeats else { return Some(regions) };
        let both = || Regions::new(regions.iter().chain(repeats.iter()).copied().collect());
        Some(self.regions_with_repeats.get_or_init(both))
    }

    /// Whether the map counts every read at these positions.
    pub(crate) fn maps_all_of(&self, contig: u32, positions: RangeInclusive<u64>) -> bool {
        self.mapped_regions().is_none_or(|regions| regions.covers(contig, positions))
    }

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
            // These are in the mapped regions.
            repeats: _,
            regions_with_repeats: _,
            regions_checksum: _,
            // These only choose and format rows.
            given: _,
            keep_ids: _,
            skip_unusable_sites: _,
            thresholds: _,
            only_sites: _,
            genotypes: _,
            ploidy: _,
            ploidy_file: _,
            sexes: _,
            terse: _,
            format: _,
            style: _,
            warnings: _,
            allow_unused_lines: _,
            allow_unknown_sexes: _,
            // This can only fail a map.
            proved: _,
            // These only spare a refusal.
            allow_unshifted_reads: _,
            allow_duplicates: _,
            // These differ for each file, and so are in each map's note.
            skip_unknown: _,
            choice: _,
        } = self;
        // The sheet and the chunks differ for each file, and so are in each map's note.
        let Prepared { reference, regions: _, former_sites: _, sheet: _, index_chunks: _ } =
            prepared;
        // The pileups of a whole file do for any regions.
        let selections = self.mapped_regions().into_iter().map(Some).chain([None]);
        let mut keys =
            Vec::from_iter(selections.map(|regions| hash(&(pileup, reference, regions))));
        if self.is_widened() && self.mapped_regions().is_some() {
            keys[0] = hash(&(keys[0], "widened"));
        }
        keys
    }

    /// A hash of all that decides the rows and their counts, except how each file's samples are named
    /// and what its index skips, which are its premises.
    /// There is none if samples can earn a row together, because an earlier output lacks the few reads
    /// that each has for a new allele. Nor is there if mates are counted once, which leaves the stages
    /// nothing to save.
    pub(crate) fn series(&self) -> Option<ContentHash> {
        let Variants { pileup, thresholds, only_sites, prepared, .. } = self;
        let Prepared { reference, regions, former_sites: _, sheet: _, index_chunks: _ } =
            &prepared.0;
        let all = (pileup, thresholds, only_sites, reference, regions, self.sites_key());
        let mut bytes = postcard::to_stdvec(&all).expect("a vector can grow");
        // Only such a base has its samples' reads for the other spellings.
        bytes.extend(self.takes_spellings().then_some(2));
        (thresholds.min_cohort_alt_reads.is_none() && !pileup.count_mates_once)
            .then(|| self.choice.qualify(ContentHash::of(&bytes)))
    }

    /// Stands for the given sites, and for any IDs that they have.
    fn sites_key(&self) -> Option<(ContentHash, bool)> {
        self.given.as_ref().map(|sites| (sites.totals.content, sites.totals.has_ids))
    }

    pub(crate) fn keeps_ids(&self) -> bool {
        self.given.as_ref().is_some_and(|sites| sites.totals.has_ids)
    }

    /// The windows of a partition that have given sites, ascending.
    pub(crate) fn windows_with_sites(&self, keys: &KeyRange) -> Result<Vec<Window>> {
        self.given.as_ref().map_or(Ok(Vec::new()), |sites| sites.windows(keys))
    }

    /// Some given sites, among which are all of this window's.
    pub(crate) fn sites_near(&self, window: Window) -> Result<Option<Rc<SiteBlock>>> {
        self.given.as_ref().map_or(Ok(None), |sites| sites.block_of(window))
    }

    /// Whether an allele is one of the given sites.
    pub(crate) fn lists(&self, window: Window, allele: &Allele) -> Result<bool> {
        Ok(self.sites_near(window)?.is_some_and(|sites| sites.find(window, allele).is_some()))
    }

    /// Whether an allele at this position can earn a row by its reads.
    pub(crate) fn finds_alleles_at(&self, window: Window, offset: u16) -> bool {
        let position = window.start() + u64::from(offset);
        let has_position = |regions: &Regions| regions.contains(window.contig, position);
        !self.only_sites && self.prepared.0.regions.as_ref().is_none_or(has_position)
    }

    /// What the options ask for that can be judged only when all files and samples are known.
    pub(crate) fn cautions(&self) -> Cautions {
        let mut cautions = Cautions { warnings: self.warnings.clone(), ..Cautions::default() };
        cautions.rosters.extend(self.choice.roster(self.skip_unknown));
        cautions.skips = self.skip_unknown.then(|| Skips {
            skipped: sluice_pileups::READS_SKIPPED.into(),
            what: "reads on contigs that the reference lacks".into(),
            counted: sluice_pileups::READS_COUNTED.into(),
        });
        let ploidy = self.style.0.genotypes.as_ref();
        if self.sexes.is_none() && ploidy.is_some_and(Ploidy::goes_by_sex) {
            cautions.warnings.push("without --sexes, all samples are taken for F".into());
        }
        if let Some(ploidy) = ploidy.filter(|_| self.sexes.is_some()) {
            let unused =
                |sex| format!("--ploidy-file has lines for {sex}, which is no sample's sex");
            cautions.warnings.extend(ploidy.unused_sexes().into_iter().map(unused));
            let needs_all = ploidy.goes_by_sex() && !self.allow_unknown_sexes;
            let if_unlisted = match needs_all {
                true => {
                    format!("--sexes gives no sex for these samples (add them, or {TAKE_FOR_F})")
                }
                false => "--sexes does not list these samples, which are taken for F".into(),
            };
            cautions.rosters.push(Roster {
                labels: ploidy.samples().cloned().collect(),
                if_none: "--sexes lists none of the job's samples; spell them as it does".into(),
                if_unlisted,
                needs_all,
                ..Roster::default()
            });
        }
        if let Some(sheet) = &self.prepared.0.sheet {
            cautions.paths = sheet.paths().cloned().collect();
            cautions.if_unmatched = "--sample-sheet names these files, which the job lacks".into();
            let named = |group: &[u8]| (checksum(&group), group.escape_ascii().to_string());
            let is_expected = |group: &&[u8]| {
                sheet
                    .sample("", Some(group))
                    .is_none_or(|sample| !self.choice.rules.withholds(sample))
            };
            cautions.marks = sheet.groups_of("").filter(is_expected).map(named).collect();
            cautions.if_unmarked =
                "--sample-sheet names these read groups, which no file of the job has".into();
            let advice =
                "correct those lines, or give --allow-unused-lines if they are left out on purpose";
            cautions.unless_meant = (!self.allows_unused_lines()).then(|| advice.into());
            cautions.rosters.push(Roster {
                labels: sheet
                    .samples()
                    .filter(|sample| self.choice.wants(sample))
                    .cloned()
                    .collect(),
                if_absent: "no line of --sample-sheet for these samples matched any reads".into(),
                if_unlisted: match self.skip_unknown && !self.choice.is_in_a_folder {
                    true => "--sample-sheet does not name these samples, which go by their headers"
                        .into(),
                    false => String::new(),
                },
                ..Roster::default()
            });
        }
        cautions
    }

    fn allows_unused_lines(&self) -> bool {
        self.allow_unused_lines || self.skip_unknown
    }

    fn read_style(&self, reference: &Reference) -> Result<Style> {
        if self.terse && matches!(self.format, Format::Parquet) {
            return Err(Failure::Input(
                "--terse is for VCF and BCF; leave it or --format out".into(),
            ));
        }
        let mut ploidy = match (&self.ploidy_file, self.ploidy) {
            (Some(path), _) => Ploidy::read(path, reference, self.allows_unused_lines())?,
            (None, Some(preset)) => Ploidy::of_preset(preset, reference)?,
            (None, None) => Ploidy::default(),
        };
        self.sexes.iter().try_for_each(|path| ploidy.read_sexes(path))?;
        if self.sexes.is_none() && ploidy.goes_by_sex() && !self.allow_unknown_sexes {
            return Err(Failure::Input(format!(
                "this ploidy goes by sex; list the samples with --sexes, or {TAKE_FOR_F}"
            )));
        } else if let Some(sex) =
            ploidy.unused_sexes().first().filter(|_| !self.allows_unused_lines())
        {
            return Err(Failure::Input(format!(
                "--ploidy-file has lines for {sex}, which is no sample's sex; spell it as --sexes \
                 does, or give --allow-unused-lines"
            )));
        }
        Ok(Style { genotypes: self.genotypes.then_some(ploidy), terse: self.terse })
    }
}

impl JobFactory for Variants {
    const NAME: &'static str = "variants";
    const ABOUT: &'static str = "Count the reads that support each allele in each sample";
    const REVISION: u32 = 6;
    const PREPARATION: &'static str = "the reference";
    const CHANGE_FORMATS: &'static [&'static str] = &["changes", "sites", "new-samples"];
    const LABELS_FORMAT: Option<&'static str> = Some(crate::output::SampleList::NAME);
    const REPORTED_LOOK_UP: &'static [&'static str] = &["--sample-stats"];

    fn file_kind() -> FileKind {
        FileKind::Alignments
    }

    fn inspect(file: &InputSplit<'_>) -> Result<Inspection> {
        sluice_pileups::input::inspect(file)
    }

    fn has_undeclared(file: &InputSplit<'_>) -> Result<bool> {
        sluice_pileups::input::has_ungrouped(file)
    }

    fn is_subset(&self) -> bool {
        !self.choice.takes_all()
    }

    fn is_pool(&self) -> bool {
        self.pileup.pooled
    }

    fn sheet(&self) -> Option<ContentHash> {
        self.prepared.0.sheet.as_ref().map(hash)
    }

    fn naming(&self) -> Option<sluice_mapreduce::Naming> {
        let hashes = |names: &std::collections::BTreeSet<String>| {
            names.iter().map(|name| sluice_mapreduce::name_hash(name)).collect()
        };
        Some(sluice_mapreduce::Naming {
            sheet: self.prepared.0.sheet.as_ref().map(SampleSheet::lines),
            chosen: self.choice.chosen().map(hashes),
        })
    }

    fn read_sheet(path: &std::path::Path) -> Result<Option<sluice_mapreduce::Sheet>> {
        Ok(Some(SampleSheet::read(path)?.lines()))
    }

    fn withhold_input(&mut self) -> bool {
        let before = hash(&(&self.prepared.0, &self.style.0));
        let Prepared { sheet, index_chunks, .. } = &mut self.prepared.0;
        (*sheet, *index_chunks, self.sample_sheet, self.proved) = Default::default();
        // The list may name people who are not in the job, and its output has the sexes of those who are.
        if let Some(ploidy) = &mut self.style.0.genotypes {
            *ploidy = ploidy.of_samples(&[]);
        }
        before != hash(&(&self.prepared.0, &self.style.0))
    }

    fn heed(&mut self, rules: Arc<LabelRules>) {
        self.choice.rules = rules;
    }

    fn prepare(&mut self) -> Result<()> {
        self.choice.prepare()?;
        self.reference = std::path::absolute(&self.reference)
            .map_err(|error| Failure::Input(format!("--reference: {error}; name a FASTA file")))?;
        let reference = Reference::of_fasta(&self.reference, Cache::of_user().as_ref())?;
        check_contig_names(&reference)?;
        self.style.0 = self.read_style(&reference)?;
        let prepared = &mut self.prepared.0;
        prepared.reference = reference.hash();
        prepared.sheet = self.sample_sheet.as_deref().map(SampleSheet::read).transpose()?;
        if !self.regions.is_empty() {
            let (regions, warnings) =
                Regions::from_arguments(&self.regions, &reference, self.skip_unknown)?;
            prepared.regions = Some(regions);
            self.warnings.extend(Some(warnings.join("; ")).filter(|all| !all.is_empty()));
        }
        if let Some(path) = &self.sites {
            let rules = SiteRules {
                reference: &reference,
                regions: prepared.regions.as_ref(),
                keep_ids: self.keep_ids,
                skip_unusable: self.skip_unusable_sites,
                skip_unknown: self.skip_unknown,
                genotypes: self.genotypes,
                only_sites: self.only_sites,
            };
            let (sites, warnings) = Sites::read(path, rules)?;
            self.given = Some(sites);
            self.warnings.extend(warnings);
        }
        if prepared.regions.as_ref().is_some_and(|regions| regions.count() == 0) {
            self.warnings.push("--regions holds no position of the reference".into());
        } else if self.given.as_ref().is_some_and(|sites| sites.totals.count == 0) {
            self.warnings.push("--sites has no SNV or indel in ALT, within any --regions".into());
        }
        if self.style.0.genotypes.as_ref().is_some_and(Ploidy::overlooks_males) {
            let advice = "give --ploidy, or a --ploidy-file that names M or F";
            self.warnings.push(format!("--sexes changes nothing for its males; {advice}"));
        }
        if let Some(sites) = self.given.as_ref().filter(|_| self.only_sites)
            && let Some(regions) = sites.regions()?
        {
            prepared.regions = Some(regions);
            if self.genotypes {
                let repeats = sites.repeats(&reference)?;
                self.repeats = (repeats.count() > 0).then_some(Compressed(repeats));
            }
        }
        Ok(())
    }

    fn prepare_to_grow(&mut self) -> Result<growing::Sexes> {
        self.prepare_without_samples()
    }

    fn read_remarks(&self, path: &std::path::Path) -> Result<growing::Sexes> {
        self.read_sexes(path)
    }

    fn describe(&mut self, files: sluice_mapreduce::Description) {
        self.take_description(files)
    }

    fn forget_files(&mut self) -> Result<sluice_mapreduce::Description> {
        self.give_up_description()
    }

    fn inspect_inputs(&mut self, files: &[PathBuf]) -> Result<()> {
        let prepared = &self.prepared.0;
        prepared.sheet.iter().try_for_each(|sheet| sheet.check_other_paths(files))?;
        if let Some(regions) = self.mapped_regions() {
            let host = Host { roots: vec!["/".into()], cache: Cache::of_user(), ..Host::default() };
            let reference = Reference::open(&self.reference, prepared.reference, &host)?;
            (self.prepared.0.index_chunks, self.proved.0) =
                IndexChunks::plan(files, regions, &reference);
        }
        Ok(())
    }

    fn open(self, host: &Host) -> Result<Box<dyn Job>> {
        Ok(Box::new(Counting::new(self, host.clone())))
    }

    fn output_format(name: &str) -> Box<dyn OutputFormat> {
        format_named(name)
    }

    fn look_up_options(fetch: clap::Command) -> clap::Command {
        <FetchOptions as clap::Args>::augment_args(fetch)
    }

    fn look_up(options: &clap::ArgMatches) -> Result<Option<Box<dyn sluice_mapreduce::LookUp>>> {
        FetchOptions::look_up(options)
    }
}
