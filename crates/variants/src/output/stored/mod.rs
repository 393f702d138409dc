//! One part of a version of a cohort store, as a [`Table`].
//!
//! The rows and their `INFO` come from the summary. The cells are not stored: they are counted from the
//! pileups, a [band] of rows at a time, and only for the windows and samples that are asked for.

mod band;
mod tile;

use super::cells::Cells;
use super::select::Places;
use super::table::{BlocksVisitor, Table, visit_blocks};
use super::{Style, vcf};
use crate::summary::{RowsOf, Summary, SummedRow};
use band::{Band, Rows};
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{Failure, PartBytes, Result};
use sluice_pileups::bgzf;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io::{self, Write};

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

/// The samples of a [`Scope`].
struct Columns<'a> {
    subset: Subset,
    /// In the order of the output.
    names: Vec<&'a str>,
    /// The same in ascending order, each with its column.
    by_name: Vec<(&'a str, u32)>,
}

pub struct View<'a> {
    version: &'a Version<'a>,
    summary: Summary<'a>,
    scope: Scope<'a>,
    /// They are listed on first use, since most parts have no row of a small region.
    columns: OnceCell<Result<Columns<'a>>>,
    /// Its rows, unless they are all of the summary's.
    rows: Option<Vec<SummedRow>>,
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
        View { version, summary, scope, columns: OnceCell::new(), rows, text: Vec::new() }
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
        let whole = |subset: &Subset| version.labels(subset).map(|names| (subset.clone(), names));
        let (subset, names) = match self.scope {
            Scope::Cohort => whole(version.all())?,
            Scope::Fresh => whole(version.fresh().ok_or_else(tells_no_changes)?)?,
            Scope::Named(names, subset) => {
                (subset.clone(), names.iter().map(String::as_str).collect())
            }
            Scope::Samples([]) => Default::default(),
            Scope::Samples(places) => {
                let all = version.labels(version.all())?;
                let names = places.iter().map(|place| all.get(*place).copied());
                let names = Option::<Vec<_>>::from_iter(names)
                    .ok_or_else(|| Failure::Input("these are not the job's samples".into()))?;
                (version.subset(&names)?, names)
            }
        };
        let mut by_name = Vec::from_iter(names.iter().copied().zip(0..));
        by_name.sort_unstable();
        Ok(Columns { subset, names, by_name })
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
        let mut rows = Rows::default();
        let mut add = |row| {
            rows.push(row);
            match rows.fill_a_band(self.listed_columns()?.names.len()) {
                true => self.visit_band(std::mem::take(&mut rows), visit),
                false => Ok(()),
            }
        };
        match &self.rows {
            Some(given) => given.iter().cloned().try_for_each(&mut add)?,
            None => self.summary.for_each_row(self.rows_of(), places, &mut add)?,
        }
        if rows.is_empty() { Ok(()) } else { self.visit_band(rows, visit) }
    }
}

pub fn tells_no_changes() -> Failure {
    Failure::Input(
        "this job was not told to find what has changed; give it --deliver changes".into(),
    )
}
