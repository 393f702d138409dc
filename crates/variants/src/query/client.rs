//! The client's half of a look-up: what it asks of the holders, and what it makes of their answers.

use super::allele_file::AlleleFiles;
use super::alleles::{Findings, NamedAllele};
use super::args::AnswerFormat;
use super::coverage::Lines;
use super::filters::Filters;
use super::frame::TableFile;
use super::pages::{Page, Pages};
use super::partial::IfPartial;
use super::pedigree::Pedigree;
use super::spellings::{self, Amendment, with_reads};
use super::{MAX_PLANNED_REGIONS, Query, Question, kinship, pgen, quality, split_indels};
use crate::Variants;
use crate::options::Format;
use crate::output::{AsOneFile, Header, Part, Places, Rendering, Row, Table};
use crate::ploidy::Ploidy;
use rustc_hash::FxHashSet;
use sluice_mapreduce::{
    Answer, Failure, Holders, JobId, LookUp, OutputFormat, PartFile, Reach, Result, StoredRecords,
    disk,
};
use std::path::PathBuf;

/// All that the options of one `sluice fetch` ask for.
pub(super) struct Asked {
    pub query: Query,
    /// What was passed over in the files that it names.
    pub warnings: Vec<String>,
    pub allele_files: AlleleFiles,
    /// The job whose rows are left out.
    pub since: Option<JobId>,
    pub format: Option<AnswerFormat>,
    /// Whether it asks for nothing but a format.
    pub is_whole: bool,
    pub if_partial: IfPartial,
    pub files: Vec<PathBuf>,
    /// The sexes that the samples are checked against, if not the job's.
    pub sexes: Option<Ploidy>,
    /// What their kinship is checked against.
    pub pedigree: Option<Pedigree>,
}

impl LookUp for Asked {
    fn files(&self) -> &[PathBuf] {
        &self.files
    }

    fn answered_by(&self) -> Box<dyn OutputFormat> {
        Box::new(Rendering::Vcf)
    }

    fn whole_as(&self) -> Option<String> {
        let format = self.format.filter(|_| self.is_whole)?.of_rows().ok()?;
        Some(Rendering::from(format).name())
    }

    fn answer(&self, holders: &mut dyn Holders, is_printed: bool) -> Result<Answer> {
        self.warnings.iter().for_each(|warning| holders.warn(warning));
        let is_binary = matches!(self.format, Some(AnswerFormat::Bcf | AnswerFormat::Parquet));
        let has_rows = matches!(self.query.question, Question::Rows | Question::Sites);
        if is_printed && self.query.question == Question::Pgen {
            return Err(Failure::Input("pgen is three files; name a folder with -o DIR".into()));
        } else if is_printed && is_binary && !has_rows {
            return Err(Failure::Input(
                "this answer is printed only as text; name a folder with -o DIR".into(),
            ));
        }
        match &self.query.question {
            Question::Sites if self.format == Some(AnswerFormat::Tsv) => {
                super::site_table::of(&self.ask(holders)?, holders.scratch())
            }
            Question::Rows | Question::Sites => {
                let rendering = self.rendering(holders, is_printed)?;
                let format: Box<dyn OutputFormat> = match is_printed && is_binary {
                    true => Box::new(AsOneFile(rendering)),
                    false => Box::new(rendering),
                };
                Ok(Answer { format, parts: self.ask(holders)? })
            }
            Question::Coverage(coverage) => {
                let file = match coverage.lines {
                    Lines::Gaps(_) => self.table_file("gaps.tsv", "gaps.parquet")?,
                    _ => self.table_file("coverage.tsv", "coverage.parquet")?,
                };
                file.of_frames(&coverage.ask(holders, &self.query)?, holders.scratch())
            }
            Question::SampleStats(_) => {
                let file = self.table_file("sample-stats.tsv", "sample-stats.parquet")?;
                let frames = quality::ask(holders, &self.query, self.sexes.as_ref())?;
                self.if_partial.check_regions(holders, &self.query)?;
                file.of_frames(&frames, holders.scratch())
            }
            Question::Kinship(_) => {
                let file = self.table_file("kinship.tsv", "kinship.parquet")?;
                let old =
                    self.since.map(|job| samples_of(holders, job)).transpose()?.unwrap_or_default();
                let pages = Pages::of(holders, &self.query, &self.allele_files, self.if_partial)?;
                let frames =
                    kinship::ask(holders, &self.query, &pages, &old, self.pedigree.as_ref())?;
                self.if_partial.check_regions(holders, &self.query)?;
                file.of_frames(&frames, holders.scratch())
            }
            Question::Pgen => {
                let answers = self.ask(holders)?;
                pgen::assemble(holders, &answers)
            }
            Question::Letters(_) => unreachable!("no option asks for those"),
            Question::Carriers => {
                let file = self.table_file("carriers.tsv", "carriers.parquet")?;
                let answers = self.ask(holders)?;
                file.answer(
                    &split_indels::recheck(holders, &self.query, answers, self.if_partial)?,
                    holders.scratch(),
                )
            }
        }
    }
}

impl AnswerFormat {
    fn of_rows(self) -> Result<Format> {
        match self {
            AnswerFormat::Vcf => Ok(Format::Vcf),
            AnswerFormat::Bcf => Ok(Format::Bcf),
            AnswerFormat::Parquet => Ok(Format::Parquet),
            AnswerFormat::Pgen => Err(Failure::Input(
                "a .pgen has the samples' genotypes; leave out --no-samples, or give another format".into(),
            )),
            AnswerFormat::Tsv => {
                Err(Failure::Input("rows have no --format tsv; give another, or --no-samples for their sites".into()))
            }
        }
    }
}

impl Asked {
    fn rendering(&self, holders: &mut dyn Holders, is_printed: bool) -> Result<Rendering> {
        let format = match self.format {
            Some(format) => format.of_rows()?,
            None if is_printed => Format::Vcf,
            None => options_of(holders)?.format,
        };
        Ok(match self.query.question {
            Question::Sites => Rendering::Sites(format),
            _ if format == Format::Parquet && self.query.frequencies.is_some() => {
                return Err(Failure::Input(
                    "in Parquet, only the table of sites has AC, AN and AF; add --no-samples, or \
                     give --format vcf or bcf"
                        .into(),
                ));
            }
            _ => format.into(),
        })
    }

    fn table_file(&self, text: &'static str, parquet: &'static str) -> Result<TableFile> {
        match self.format {
            None | Some(AnswerFormat::Tsv) => Ok(TableFile::Text(text)),
            Some(AnswerFormat::Parquet) => Ok(TableFile::Parquet(parquet)),
            Some(_) => Err(Failure::Input("this answer's --format is tsv or parquet".into())),
        }
    }

    /// The parts' answers, about exactly the rows that are meant.
    fn ask(&self, holders: &mut dyn Holders) -> Result<Vec<PathBuf>> {
        match (&self.query.alleles, self.since) {
            (Some(alleles), _) => {
                let alleles = self.known_alleles(holders, alleles)?;
                let query = Query { alleles: Some(alleles.clone()), ..self.query.clone() };
                let (answers, reach) = ask_alleles(holders, &query, &alleles)?;
                let amendments = spellings::find(holders, reach, &query, self.if_partial)?;
                if amendments.iter().all(Amendment::is_empty) {
                    return Ok(answers);
                }
                let query = Query { amendments, ..query };
                let mut answers = holders.ask(reach, query.selection())?;
                Findings::take_from(&mut answers).map(|_| answers)
            }
            (None, None) => self.ask_rows(holders, Reach::Rows, &self.query),
            (None, Some(earlier))
                if self.query.regions.len() <= MAX_PLANNED_REGIONS.get()
                    && holders.also_hold(earlier)? =>
            {
                self.ask_rows(holders, Reach::Since(earlier), &self.query)
            }
            (None, Some(earlier)) => {
                let pages = Pages::of(holders, &self.query, &self.allele_files, self.if_partial)?;
                self.if_partial.check_listed(holders, &self.query, &pages)?;
                let alleles = Some(self.new_alleles(holders, earlier)?);
                let query = Query { alleles, regions: Vec::new(), ..self.query.clone() };
                let mut answers =
                    pages.ask(&query, |page| holders.ask(Reach::Rows, page.selection()))?;
                Findings::take_from(&mut answers).map(|_| answers)
            }
        }
    }

    /// Leaves out those on contigs that the output lacks, if they are to be passed over. If all are, they are refused later.
    fn known_alleles(
        &self,
        holders: &mut dyn Holders,
        alleles: &[NamedAllele],
    ) -> Result<Vec<NamedAllele>> {
        if !self.query.skips_unknown {
            return Ok(alleles.into());
        }
        let header = header_of(holders)?;
        let contigs = FxHashSet::from_iter(header.contigs().map(|(name, _)| name));
        let (known, others): (Vec<_>, Vec<_>) =
            alleles.iter().cloned().partition(|allele| contigs.contains(&*allele.contig));
        if known.is_empty() {
            return Ok(others);
        }
        let mut unknown = sluice_pileups::selection::PassedOver::default();
        others.iter().for_each(|allele| unknown.add(&allele.contig));
        unknown
            .warning("--alleles", "alleles on contigs that the reference lacks")
            .inspect(|warning| holders.warn(warning));
        Ok(known)
    }

    /// `query` is its own, or has the same regions.
    fn ask_rows(
        &self,
        holders: &mut dyn Holders,
        reach: Reach,
        query: &Query,
    ) -> Result<Vec<PathBuf>> {
        let pages = Pages::of(holders, query, &self.allele_files, self.if_partial)?;
        self.if_partial.check_listed(holders, query, &pages)?;
        let answers = pages.ask(query, |page| holders.ask(reach, page.selection()))?;
        self.if_partial.check_regions(holders, &self.query).map(|()| answers)
    }

    /// The alleles that an earlier output lacks, for outputs that are not divided alike or lie on other workers.
    /// Only their sites are moved.
    fn new_alleles(&self, holders: &mut dyn Holders, earlier: JobId) -> Result<Vec<NamedAllele>> {
        let (sites, mut old, mut new) = (self.query.of_sites(), FxHashSet::default(), Vec::new());
        let then = holders.ask_about(earlier, sites.selection())?;
        let then = for_each_row(&then, |row| _ = old.insert(NamedAllele::of(row)))?;
        let now = holders.ask(Reach::Rows, sites.selection())?;
        self.if_partial.check_regions(holders, &self.query)?;
        let now = for_each_row(&now, |row| {
            new.extend(Some(NamedAllele::of(row)).filter(|allele| !old.contains(allele)));
        })?;
        let other = || Failure::Input(format!("--new-since: job {earlier} has another reference"));
        (then == now).then_some(new).ok_or_else(other)
    }
}

pub(super) fn options_of(holders: &mut dyn Holders) -> Result<Variants> {
    serde_json::from_str(&holders.options()?)
        .map_err(|error| Failure::Fatal(format!("the job's options cannot be read: {error}")))
}

/// The output's header, without its samples.
pub(super) fn header_of(holders: &mut dyn Holders) -> Result<Header> {
    read_header(&holders.ask(Reach::Rows, for_the_header(Question::Sites).selection())?)
}

/// The samples of another job's output.
fn samples_of(holders: &mut dyn Holders, job: JobId) -> Result<Vec<String>> {
    Ok(read_header(&holders.ask_about(job, for_the_header(Question::Rows).selection())?)?.samples)
}

/// A query whose answer has no row.
fn for_the_header(question: Question) -> Query {
    let filters = Filters { page: Some(Page::empty()), ..Filters::default() };
    Query { question, filters, ..Query::default() }
}

fn read_header(answers: &[PathBuf]) -> Result<Header> {
    let path = answers.first().ok_or_else(no_first_part)?;
    let file = PartFile::open(path)?;
    Part::open(file.bytes()).and_then(|part| Header::read(part.text())).map_err(disk(path))
}

pub(super) fn no_first_part() -> Failure {
    Failure::Fatal("the first part has not answered".into())
}

/// Asks what only the pileups can tell. `need` says why the rows will not do.
pub(super) fn ask_records(
    holders: &mut dyn Holders,
    query: &Query,
    need: &str,
) -> Result<Vec<PathBuf>> {
    if let StoredRecords::Lacking(why) = holders.records() {
        return Err(Failure::Input(format!(
            "{need}, and the pileups of job {} are in no cohort store, since {why}. So its BAM or \
             CRAM files would have to be read. To go on, count them as a data set with `sluice run \
             variants --deliver changes`, and ask that job; or count only some alleles, with \
             --sites FILE --only-sites",
            holders.job()
        )));
    }
    holders.ask(Reach::Records, query.selection())
}

/// Also returns how far the answers reach.
fn ask_alleles(
    holders: &mut dyn Holders,
    query: &Query,
    alleles: &[NamedAllele],
) -> Result<(Vec<PathBuf>, Reach)> {
    let mut need = String::new();
    if !matches!(holders.records(), StoredRecords::In(_)) {
        let mut answers = holders.ask(Reach::Rows, query.selection())?;
        let findings = Findings::take_from(&mut answers)?;
        let Some((_, first)) = findings.without_rows(alleles).next() else {
            findings.check_the_rest(alleles, || options_of(holders))?;
            return Ok((answers, Reach::Rows));
        };
        first.check_shifted_left()?;
        need = format!("the output has no row for {first}");
    }
    let mut answers = ask_records(holders, query, &need)?;
    let findings = Findings::take_from(&mut answers)?;
    findings.check_the_rest(alleles, || options_of(holders))?;
    let unshifted = findings.without_rows(alleles).map(|(_, allele)| allele.clone());
    let unshifted = Vec::from_iter(unshifted.filter(|allele| allele.check_shifted_left().is_err()));
    // Such a spelling is of use only if reads show it.
    let with_reads = with_reads(holders, Reach::Records, &unshifted)?;
    let mut useless = unshifted.iter().filter(|allele| !with_reads.contains(&allele.key()));
    useless.try_for_each(NamedAllele::check_shifted_left)?;
    Ok((answers, Reach::Records))
}

/// Visits the rows of some parts, and returns what their header says of the reference.
pub(super) fn for_each_row(
    parts: &[PathBuf],
    mut visit: impl FnMut(&Row<'_>),
) -> Result<Option<String>> {
    let mut reference = None;
    for path in parts {
        let file = PartFile::open(path)?;
        let part = Part::open(file.bytes()).map_err(disk(path))?;
        if part.is_all_text() {
            return Err(Failure::Input(super::piece::too_old().to_string()));
        }
        if let Some(header) = Header::find(part.text()).map_err(disk(path))? {
            reference = header.value_of("reference").map(String::from);
        }
        let visited = part.for_each_row(&Places::ALL, &mut |row| {
            visit(&row);
            Ok(())
        });
        visited.map_err(disk(path))?;
    }
    Ok(reference)
}
