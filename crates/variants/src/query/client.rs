//! The client's half of a look-up: what it asks of the holders, and what it makes of their answers.

use super::alleles::{Findings, NamedAllele};
use super::args::AnswerFormat;
use super::frame::TableFile;
use super::plan::Plan;
use super::{Query, Question, quality};
use crate::Variants;
use crate::options::Format;
use crate::output::{AsOneFile, Header, Part, Places, Rendering, Table};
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
    /// The job whose rows are left out.
    pub since: Option<JobId>,
    pub format: Option<AnswerFormat>,
    /// Whether it asks for nothing but a format.
    pub is_whole: bool,
    pub files: Vec<PathBuf>,
    /// The sexes that the samples are checked against, if not the job's.
    pub sexes: Option<Ploidy>,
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
        let is_binary = matches!(self.format, Some(AnswerFormat::Bcf | AnswerFormat::Parquet));
        let has_rows = matches!(self.query.question, Question::Rows | Question::Sites);
        if is_printed && is_binary && !has_rows {
            return Err(Failure::Input(
                "this answer is printed only as text; name a folder with -o DIR".into(),
            ));
        }
        match &self.query.question {
            Question::Rows | Question::Sites => {
                let rendering = self.rendering(holders, is_printed)?;
                let format: Box<dyn OutputFormat> = match is_printed && is_binary {
                    true => Box::new(AsOneFile(rendering)),
                    false => Box::new(rendering),
                };
                Ok(Answer { format, parts: self.ask(holders)? })
            }
            Question::Coverage(coverage) => {
                let file = self.table_file("coverage.tsv", "coverage.parquet")?;
                file.of_frames(&coverage.ask(holders, &self.query)?, holders.scratch())
            }
            Question::SampleStats(_) => {
                let file = self.table_file("sample-stats.tsv", "sample-stats.parquet")?;
                file.of_frames(
                    &quality::ask(holders, &self.query, self.sexes.as_ref())?,
                    holders.scratch(),
                )
            }
            Question::Carriers => {
                let file = self.table_file("carriers.tsv", "carriers.parquet")?;
                file.answer(&self.ask(holders)?, holders.scratch())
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
            AnswerFormat::Tsv => {
                Err(Failure::Input("rows have no --format tsv; give another".into()))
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
            (Some(alleles), _) => ask_alleles(holders, &self.query, alleles),
            (None, None) => ask_rows(holders, Reach::Rows, &self.query),
            (None, Some(earlier)) if holders.also_hold(earlier)? => {
                ask_rows(holders, Reach::Since(earlier), &self.query)
            }
            (None, Some(earlier)) => {
                let alleles = Some(new_alleles(holders, &self.query, earlier)?);
                let query = Query { alleles, regions: Vec::new(), ..self.query.clone() };
                let mut answers = holders.ask(Reach::Rows, query.selection())?;
                Findings::take_from(&mut answers).map(|_| answers)
            }
        }
    }
}

pub(super) fn options_of(holders: &mut dyn Holders) -> Result<Variants> {
    serde_json::from_str(&holders.options()?)
        .map_err(|error| Failure::Fatal(format!("the job's options cannot be read: {error}")))
}

/// Warns if the job has not counted all of the regions, since no row there then says nothing.
fn ask_rows(holders: &mut dyn Holders, reach: Reach, query: &Query) -> Result<Vec<PathBuf>> {
    let answers = holders.ask(reach, query.selection())?;
    let plan = holders.last_plan().filter(|_| !query.regions.is_empty()).map(Plan::decode);
    if let Some(Plan { targets, .. }) = plan.transpose().map_err(disk(holders.scratch()))?
        && !targets.is_empty()
        && let Some(counted) = options_of(holders)?.prepared.0.regions
        && let Some(lack) = targets.lack(&counted, holders.job())
    {
        holders.warn(&lack);
    }
    Ok(answers)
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

fn ask_alleles(
    holders: &mut dyn Holders,
    query: &Query,
    alleles: &[NamedAllele],
) -> Result<Vec<PathBuf>> {
    let mut need = String::new();
    if !matches!(holders.records(), StoredRecords::In(_)) {
        let mut answers = holders.ask(Reach::Rows, query.selection())?;
        let findings = Findings::take_from(&mut answers)?;
        let Some((_, first)) = findings.without_rows(alleles).next() else { return Ok(answers) };
        first.check_shifted_left()?;
        need = format!("the output has no row for {first}");
    }
    let mut answers = ask_records(holders, query, &need)?;
    let findings = Findings::take_from(&mut answers)?;
    findings.check_the_rest(alleles, || options_of(holders))?;
    findings.without_rows(alleles).try_for_each(|(_, allele)| allele.check_shifted_left())?;
    Ok(answers)
}

/// The alleles that an earlier output lacks, for outputs that are not divided alike or lie on other workers.
/// Only their sites are moved.
fn new_alleles(
    holders: &mut dyn Holders,
    query: &Query,
    earlier: JobId,
) -> Result<Vec<NamedAllele>> {
    let (regions, region_files) = (query.regions.clone(), query.region_files.clone());
    let sites = Query { question: Question::Sites, regions, region_files, ..Query::default() };
    let (mut old, mut new) = (FxHashSet::default(), Vec::new());
    let then = holders.ask_about(earlier, sites.selection())?;
    let then = for_each_allele(&then, |allele| _ = old.insert(allele))?;
    let now = ask_rows(holders, Reach::Rows, &sites)?;
    let now =
        for_each_allele(&now, |allele| new.extend((!old.contains(&allele)).then_some(allele)))?;
    let other = || Failure::Input(format!("--new-since: job {earlier} has another reference"));
    (then == now).then_some(new).ok_or_else(other)
}

/// Visits the rows of some parts, and returns what their header says of the reference.
fn for_each_allele(
    parts: &[PathBuf],
    mut visit: impl FnMut(NamedAllele),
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
            visit(NamedAllele::of(&row));
            Ok(())
        });
        visited.map_err(disk(path))?;
    }
    Ok(reference)
}
