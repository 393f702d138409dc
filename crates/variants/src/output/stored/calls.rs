//! What the whole cohort's calls say of some rows: how common each allele is, and who carries it.
//!
//! Most questions need no more of a version than that, and they all get it from [`Calls::read`].

use super::band::{Band, Rows};
use super::columns::Columns;
use crate::options::Thresholds;
use crate::output::{AlleleCount, Cells};
use crate::summary::{Summary, SummedRow};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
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
}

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
        Ok(Calls { version, summary, thresholds, columns: OnceLock::new() })
    }

    /// Whether they cost far less than all samples' pileups do.
    pub fn is_indexed(&self) -> bool {
        false
    }

    /// Returns the calls of each of some of the summary's rows, which are in its order. A row has its carriers
    /// only if `wants` takes its cohort's count.
    pub fn read(
        &self,
        rows: &[SummedRow],
        wants: &(dyn Fn(AlleleCount) -> bool + Sync),
    ) -> Result<Vec<RowCalls<'a>>> {
        let mut found = Vec::with_capacity(rows.len());
        if rows.is_empty() {
            return Ok(found);
        }
        let columns = self.columns.get_or_init(|| Columns::of(self.version, self.version.all()));
        let columns = columns.as_ref().map_err(Clone::clone)?;
        let mut band = Rows::of_whole_windows(columns.names.len());
        for row in rows {
            if let Some(full) = band.push(row.clone(), None) {
                found.extend(self.count(columns, full, wants)?);
            }
        }
        found.extend(self.count(columns, band, wants)?);
        Ok(found)
    }

    /// Finds them in the pileups.
    fn count(
        &self,
        columns: &Columns<'a>,
        rows: Rows,
        wants: &(dyn Fn(AlleleCount) -> bool + Sync),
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
