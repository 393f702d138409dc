//! One part of a version of a cohort store, as a [`Table`].
//!
//! The rows and their `INFO` come from the summary. The cells are not stored: they are counted from the
//! pileups, a [band] of rows at a time, and only for the windows and samples that are asked for. A [`Sieve`] drops
//! rows before that, and a question that needs only their [calls] counts no band of its own.

mod band;
mod calls;
mod columns;
mod tile;

pub use calls::Carrier;
pub use columns::Columns;

use super::cells::Cells;
use super::select::Places;
use super::table::{BlocksVisitor, Row, Table, visit_blocks};
use super::{AlleleCount, Style, vcf};
use crate::options::Thresholds;
use crate::summary::{RowsOf, Summary, SummedRow};
use band::{Band, Rows, as_row};
use calls::Calls;
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{Failure, LookUpMemory, PartBytes, Result, Threshold};
use sluice_pileups::bgzf;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io::{self, Write};

/// The calls of about so many rows are read at a time, and then those to the end of their window.
const STRETCH_ROWS: Threshold<usize> = Threshold::new(1 << 10, 5);
const MAX_STRETCH_ROWS: Threshold<usize> = Threshold::new(8 << 10, 37);
const MAX_STRETCH_LETTERS: usize = 1 << 20;

/// Which rows and columns of a version are meant.
pub enum Scope<'a> {
    /// All of both.
    Cohort,
    /// All rows, and the samples that have these places among all, in this order.
    Samples(&'a [usize]),
    /// All rows, and the samples of these names, whose members are known.
    Named(&'a [String], &'a Subset),
    /// What a job over only the new and changed samples would give.
    Fresh,
}

/// Which rows a look-up wants, as far as that can be told without their cells.
pub struct Sieve<'a> {
    /// Goes by a row's contig and allele.
    pub lists: &'a dyn Fn(&str, &SummedRow) -> io::Result<bool>,
    /// Goes by the whole cohort's calls. If it is present, the rows get their [`Row::cohort`].
    pub takes: Option<&'a (dyn Fn(AlleleCount) -> bool + Sync)>,
    /// The job's, unless its header is too old to have them.
    pub thresholds: Option<&'a Thresholds>,
}

pub struct View<'a> {
    version: &'a Version<'a>,
    summary: Summary<'a>,
    scope: Scope<'a>,
    /// They are listed on first use, since most parts have no row of a small region.
    columns: OnceCell<Result<Columns<'a>>>,
    /// Its rows, unless they are all of the summary's.
    rows: Option<Vec<SummedRow>>,
    /// Only a look-up has one.
    sieve: Option<Sieve<'a>>,
    /// The header, if this is the first part.
    text: Vec<u8>,
}

impl<'a> View<'a> {
    /// A view that has no header, and perhaps only these rows.
    pub fn of(
        version: &'a Version<'a>,
        summary: Summary<'a>,
        scope: Scope<'a>,
        rows: Option<Vec<SummedRow>>,
    ) -> View<'a> {
        View {
            version,
            summary,
            scope,
            columns: OnceCell::new(),
            rows,
            sieve: None,
            text: Vec::new(),
        }
    }

    /// The same with only the rows that pass a sieve.
    pub fn sifted(self, sieve: Sieve<'a>) -> View<'a> {
        View { sieve: Some(sieve), ..self }
    }

    /// Whether the cohort's calls cost far less than its pileups do.
    pub fn has_indexed_calls(&self, thresholds: &Thresholds) -> io::Result<bool> {
        let calls = Calls::open(self.version, &self.summary, thresholds);
        Ok(calls.map_err(io::Error::other)?.is_indexed())
    }

    pub fn style(&self) -> &Style {
        &self.summary.manifest.style
    }

    /// Visits its rows at some places, a stretch at a time. Each has no cells, but its [`Row::cohort`] and the
    /// whole cohort's carriers.
    pub fn for_carriers(
        &self,
        places: &Places,
        mut visit: impl FnMut(Vec<(Row<'_>, Vec<Carrier<'_>>)>) -> io::Result<()>,
    ) -> io::Result<()> {
        let calls = self.calls()?;
        let takes = self.sieve.as_ref().and_then(|sieve| sieve.takes).unwrap_or(&|_| true);
        let cells = Cells::new(self.style(), &[]);
        let mut visit_some = |rows: &[SummedRow]| {
            let mut carried = Vec::new();
            for (row, found) in rows.iter().zip(calls.read(rows, takes).map_err(io::Error::other)?)
            {
                if !found.carriers.is_empty() {
                    let row = as_row(row, &self.summary, &[], &cells)?;
                    carried.push((Row { cohort: Some(found.cohort), ..row }, found.carriers));
                }
            }
            visit(carried)
        };
        // The rest is left to the band in which they are found, and to their lines.
        let most_carriers = (LookUpMemory::most_bytes() / 4 / size_of::<Carrier<'_>>()) as u64;
        self.for_stretches(places, |rows| {
            let mut carriers = 0;
            let is_full = |row: &SummedRow| {
                carriers = if carriers >= most_carriers { 0 } else { carriers };
                carriers += calls.most_carriers_of(row);
                carriers >= most_carriers
            };
            rows.split_inclusive(is_full).try_for_each(&mut visit_some)
        })
    }

    /// Does some `work` on each of its rows at some places, on all threads, and lets `take` have the results in order. The
    /// row has no cells, but its [`Row::cohort`], and comes with the [dosages](AlleleCount::dosage) of the whole cohort.
    pub fn for_dosages<T: Send>(
        &self,
        places: &Places,
        work: impl Fn(Row<'_>, &[u8]) -> io::Result<T> + Sync,
        mut take: impl FnMut(Vec<T>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (calls, summary) = (self.calls()?, &self.summary);
        let takes = self.sieve.as_ref().and_then(|sieve| sieve.takes).unwrap_or(&|_| true);
        let cells = Cells::new(self.style(), &[]);
        let of_row = |row: &SummedRow, cohort, dosages: &[u8]| {
            work(Row { cohort: Some(cohort), ..as_row(row, summary, &[], &cells)? }, dosages)
        };
        self.for_stretches(places, |rows| {
            let made = calls.with_dosages(&rows, takes, &of_row).map_err(io::Error::other)?;
            take(made.into_iter().flatten().collect::<io::Result<_>>()?)
        })
    }

    fn calls(&self) -> io::Result<Calls<'_>> {
        let thresholds = self.sieve.as_ref().and_then(|sieve| sieve.thresholds);
        let thresholds = thresholds.ok_or_else(|| io::Error::other("the job has no thresholds"))?;
        Calls::open(self.version, &self.summary, thresholds).map_err(io::Error::other)
    }

    /// Visits the rows at some places that its sieve lists, some windows at a time.
    fn for_stretches(
        &self,
        places: &Places,
        mut visit: impl FnMut(Vec<SummedRow>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut rows, mut letters) = (Vec::<SummedRow>::new(), 0);
        let mut add = |row: SummedRow| {
            let contig = self.summary.contig_of(row.window).map_err(io::Error::other)?;
            if !self.sieve.as_ref().map_or(Ok(true), |sieve| (sieve.lists)(contig, &row))? {
                return Ok(());
            }
            let goes_on = rows.last().is_some_and(|last| last.window == row.window);
            let most = if goes_on { MAX_STRETCH_ROWS.get() } else { STRETCH_ROWS.get() };
            if rows.len() >= most || letters >= MAX_STRETCH_LETTERS {
                letters = 0;
                visit(std::mem::take(&mut rows))?;
            }
            letters += row.letters.len() + row.allele.change.inserted().len();
            rows.push(row);
            Ok(())
        };
        match &self.rows {
            Some(given) => given.iter().cloned().try_for_each(&mut add)?,
            None => self.summary.for_each_row(self.rows_of(), places, &mut add)?,
        }
        if rows.is_empty() { Ok(()) } else { visit(rows) }
    }

    pub fn open(version: &'a Version<'a>, scope: Scope<'a>) -> io::Result<View<'a>> {
        let summary = Summary::open(version.summary()).map_err(io::Error::other)?;
        let view = View::of(version, summary, scope, None);
        let mut text = Vec::new();
        if let Some(preamble) = &view.summary.manifest.preamble {
            let mut out = bgzf::Writer::new(&mut text);
            out.write_all(preamble.as_bytes())?;
            vcf::titles(&view.listed_columns()?.names, &mut out.text);
            out.finish()?;
        }
        Ok(View { text, ..view })
    }

    fn listed_columns(&self) -> io::Result<&Columns<'a>> {
        let columns = self.columns.get_or_init(|| self.list_columns());
        columns.as_ref().map_err(|failure| io::Error::other(failure.clone()))
    }

    fn list_columns(&self) -> Result<Columns<'a>> {
        let version = self.version;
        Ok(match self.scope {
            Scope::Cohort => Columns::of(version, version.all())?,
            Scope::Fresh => Columns::of(version, version.fresh().ok_or_else(tells_no_changes)?)?,
            Scope::Named(names, subset) => {
                Columns::new(subset.clone(), names.iter().map(String::as_str).collect())
            }
            Scope::Samples([]) => Columns::default(),
            Scope::Samples(places) => {
                let all = version.labels(version.all())?;
                let names = places.iter().map(|place| all.get(*place).copied());
                let names = Option::<Vec<_>>::from_iter(names)
                    .ok_or_else(|| Failure::Input("these are not the job's samples".into()))?;
                Columns::new(version.subset(&names)?, names)
            }
        })
    }

    fn rows_of(&self) -> RowsOf {
        if let Scope::Fresh = self.scope { RowsOf::FreshSamples } else { RowsOf::Cohort }
    }

    fn visit_band(&self, rows: Rows, visit: &mut BlocksVisitor<'_>) -> io::Result<()> {
        let columns = self.listed_columns()?;
        // Given sites have their rows whatever the reads, but a job over no sample has none.
        if self.rows_of() == RowsOf::FreshSamples && columns.names.is_empty() {
            return Ok(());
        }
        let band = Band::count(self.version, columns, rows).map_err(io::Error::other)?;
        let cells = Cells::new(&self.summary.manifest.style, &columns.names);
        visit_blocks(&band.blocks(&self.summary, self.rows_of(), &cells), visit)
    }
}

impl Table for View<'_> {
    fn text(&self) -> PartBytes<'_> {
        PartBytes { file: &self.text, bytes: self.text.len() as u64 }
    }

    fn columns(&self) -> io::Result<Option<(Vec<&str>, &Style)>> {
        Ok(Some((self.listed_columns()?.names.clone(), &self.summary.manifest.style)))
    }

    fn contig_numbers(&self) -> Option<BTreeMap<String, u32>> {
        Some(
            self.summary
                .manifest
                .contigs
                .iter()
                .map(|(number, name)| (name.clone(), *number))
                .collect(),
        )
    }

    fn for_blocks(&self, places: &Places, visit: &mut BlocksVisitor<'_>) -> io::Result<()> {
        let takes = self.sieve.as_ref().and_then(|sieve| sieve.takes);
        let calls = takes.map(|_| self.calls()).transpose()?;
        let begin = if self.sieve.is_some() { Rows::of_whole_windows } else { Rows::new };
        let mut band = None;
        self.for_stretches(places, |rows| {
            let found = calls.as_ref().map(|calls| calls.read(&rows, &|_| false));
            let mut found = found.transpose().map_err(io::Error::other)?.into_iter().flatten();
            for row in rows {
                let cohort = found.next().map(|calls| calls.cohort);
                if takes.zip(cohort).is_some_and(|(takes, cohort)| !takes(cohort)) {
                    continue;
                }
                let samples = self.listed_columns()?.names.len();
                if let Some(full) = band.get_or_insert_with(|| begin(samples)).push(row, cohort) {
                    self.visit_band(full, visit)?;
                }
            }
            Ok(())
        })?;
        band.map_or(Ok(()), |last| self.visit_band(last, visit))
    }
}

pub fn tells_no_changes() -> Failure {
    Failure::Input(
        "this job was not told to find what has changed; give it --deliver changes".into(),
    )
}
