//! What the whole cohort's calls say of some rows: how common each allele is, and who carries it.
//!
//! Most questions need no more of a version than that, and they all get it from [`Calls::read`]. That reads the
//! [index of calls](crate::calls). It reads pileups only for the samples that the index lacks, for the windows that
//! were too large for it, and for the listed indels that are called from the reads of several spellings.

use super::band::{Band, Rows};
use super::columns::Columns;
use crate::calls::CallIndex;
use crate::options::Thresholds;
use crate::output::{AlleleCount, Cells};
use crate::repeats::Calling;
use crate::summary::{Summary, SummedRow};
use rayon::iter::{IntoParallelIterator, IntoParallelRefIterator, ParallelIterator};
use sluice_mapreduce::Result;
use sluice_mapreduce::cohort::Version;
use sluice_pileups::pileup::Counts;
use std::sync::OnceLock;

/// The calls of one part of a version.
pub struct Calls<'a> {
    version: &'a Version<'a>,
    summary: &'a Summary<'a>,
    thresholds: &'a Thresholds,
    columns: OnceLock<Result<Columns<'a>>>,
    /// The index, and the samples that it lacks.
    index: OnceLock<Result<(CallIndex<'a>, Columns<'a>)>>,
}

type Wants<'w> = &'w (dyn Fn(AlleleCount) -> bool + Sync);

/// Those of one row.
#[derive(Default)]
pub struct RowCalls<'a> {
    /// The whole cohort's `AC` and `AN`, which are 0 unless genotypes are called.
    pub cohort: AlleleCount,
    /// The samples whose own reads meet the thresholds, in any order.
    pub carriers: Vec<Carrier<'a>>,
}

#[derive(Clone, Copy)]
pub struct Carrier<'a> {
    pub sample: &'a str,
    pub counts: Counts,
}

impl<'a> Calls<'a> {
    pub fn open(
        version: &'a Version<'a>,
        summary: &'a Summary<'a>,
        thresholds: &'a Thresholds,
    ) -> Result<Calls<'a>> {
        Ok(Calls { version, summary, thresholds, columns: OnceLock::new(), index: OnceLock::new() })
    }

    /// Whether they cost far less than all samples' pileups do.
    pub fn is_indexed(&self) -> bool {
        self.version.has_index()
    }

    /// Returns the calls of each of some of the summary's rows, which are in its order. A row has its carriers
    /// only if `wants` takes its cohort's count.
    pub fn read(&self, rows: &[SummedRow], wants: Wants<'_>) -> Result<Vec<RowCalls<'a>>> {
        let mut found = self.look_up(rows, wants)?;
        let unindexed = rows.iter().zip(&found).filter(|(_, found)| found.is_none());
        let unindexed = Vec::from_iter(unindexed.map(|(row, _)| row));
        if !unindexed.is_empty() {
            let columns =
                self.columns.get_or_init(|| Columns::of(self.version, self.version.all()));
            let counted =
                self.count_all(columns.as_ref().map_err(Clone::clone)?, &unindexed, wants)?;
            for (calls, counted) in found.iter_mut().filter(|calls| calls.is_none()).zip(counted) {
                *calls = Some(counted);
            }
        }
        Ok(found.into_iter().flatten().collect())
    }

    fn open_index(&self) -> Result<(CallIndex<'a>, Columns<'a>)> {
        let ploidy = self.summary.manifest.style.genotypes.as_ref();
        let index = CallIndex::open(self.version, self.thresholds.min_reads(), ploidy)?;
        let rest = Columns::of(self.version, &index.rest)?;
        Ok((index, rest))
    }

    /// The calls of those rows that the index can tell.
    fn look_up(&self, rows: &[SummedRow], wants: Wants<'_>) -> Result<Vec<Option<RowCalls<'a>>>> {
        let mut found = Vec::from_iter(rows.iter().map(|_| None));
        if rows.is_empty() || !self.is_indexed() {
            return Ok(found);
        }
        let (index, rest) =
            self.index.get_or_init(|| self.open_index()).as_ref().map_err(Clone::clone)?;
        if index.is_empty() {
            return Ok(found);
        }
        let is_plain = |row: &SummedRow| !matches!(row.calling, Calling::WithSpellings(1..));
        let plain = Vec::from_iter(rows.iter().filter(|row| is_plain(row)));
        let of_rest = match rest.names.is_empty() {
            true => plain.iter().map(|_| RowCalls::default()).collect(),
            false => self.count_all(rest, &plain, &|_| true)?,
        };
        let with_rest = Vec::from_iter(plain.into_iter().zip(of_rest));
        let windows =
            Vec::from_iter(with_rest.chunk_by(|(one, _), (next, _)| one.window == next.window));
        let of_window =
            |window: &&[(&SummedRow, RowCalls<'a>)]| self.of_window(index, window, wants);
        let windows = windows.par_iter().map(of_window).collect::<Result<Vec<_>>>()?;
        let places = found.iter_mut().zip(rows).filter(|(_, row)| is_plain(row));
        places.zip(windows.into_iter().flatten()).for_each(|((place, _), calls)| *place = calls);
        Ok(found)
    }

    /// Adds what the index has for some rows of one window to the calls of the samples that it lacks.
    fn of_window(
        &self,
        index: &CallIndex<'a>,
        with_rest: &[(&SummedRow, RowCalls<'a>)],
        wants: Wants<'_>,
    ) -> Result<Vec<Option<RowCalls<'a>>>> {
        let rows = Vec::from_iter(with_rest.iter().map(|(row, _)| *row));
        let Some(mut window) = index.window(self.summary.contig_of(rows[0].window)?, &rows)? else {
            return Ok(rows.iter().map(|_| None).collect());
        };
        let called = window.called(|row| with_rest[row].1.cohort.called)?;
        let (mut found, mut is_wanted) = (Vec::new(), Vec::new());
        for (((row, rest), copies), called) in with_rest.iter().zip(window.copies()?).zip(called) {
            let cohort = match row.calling {
                Calling::Withheld => AlleleCount::default(),
                _ => AlleleCount { copies: copies + rest.cohort.copies, called },
            };
            let wants = wants(cohort);
            found.push(RowCalls {
                cohort,
                carriers: if wants { rest.carriers.clone() } else { Vec::new() },
            });
            is_wanted.push(wants);
        }
        for (row, sample, mut counts) in window.cells(&is_wanted)? {
            rows[row].calling.mark(std::slice::from_mut(&mut counts));
            if self.thresholds.make_a_carrier(&counts) {
                found[row].carriers.push(Carrier { sample, counts });
            }
        }
        Ok(found.into_iter().map(Some).collect())
    }

    /// Finds the calls of some samples in their pileups.
    fn count_all(
        &self,
        columns: &Columns<'a>,
        rows: &[&SummedRow],
        wants: Wants<'_>,
    ) -> Result<Vec<RowCalls<'a>>> {
        let mut found = Vec::with_capacity(rows.len());
        let mut band = Rows::of_whole_windows(columns.names.len());
        for &row in rows {
            if let Some(full) = band.push(row.clone(), None) {
                found.extend(self.count(columns, full, wants)?);
            }
        }
        found.extend(self.count(columns, band, wants)?);
        Ok(found)
    }

    /// The same for one band.
    fn count(
        &self,
        columns: &Columns<'a>,
        rows: Rows,
        wants: Wants<'_>,
    ) -> Result<Vec<RowCalls<'a>>> {
        let band = Band::count(self.version, columns, rows)?;
        let cells = Cells::new(&self.summary.manifest.style, &columns.names);
        let of_row = |counts: &mut Vec<Counts>, number: usize| {
            let row = band.read_row(number, counts);
            let place = (self.summary.contig_of(row.window)?, row.position());
            let mut calls = RowCalls::default();
            cells.called(place, &row.allele.change, counts).for_each(|one| calls.cohort.add(one));
            if wants(calls.cohort) {
                let all = columns.names.iter().zip(&*counts);
                let carrying = all.filter(|(_, counts)| self.thresholds.make_a_carrier(counts));
                calls.carriers.extend(carrying.map(|(sample, &counts)| Carrier { sample, counts }));
            }
            Ok(calls)
        };
        let room = || vec![Counts::default(); columns.names.len()];
        (0..band.len()).into_par_iter().map_init(room, of_row).collect()
    }
}
