//! What the whole cohort's calls say of some rows: how common each allele is, and who carries it.
//!
//! Most questions need no more of a version than that, and they all get it from [`Calls::read`]. That reads the
//! [index of calls](crate::calls). It reads pileups only for the samples that the index lacks, for the windows in which
//! some samples' reads were too few or too many for it, and for the listed indels that are called from the reads of several spellings.

use super::band::{Band, Rows};
use super::columns::Columns;
use crate::calls::{CallIndex, Gaps, WindowCalls};
use crate::options::Thresholds;
use crate::output::{AlleleCount, Cells};
use crate::repeats::Calling;
use crate::summary::{Summary, SummedRow};
use rayon::iter::{
    IndexedParallelIterator, IntoParallelIterator, IntoParallelRefIterator, ParallelIterator,
};
use sluice_mapreduce::Result;
use sluice_mapreduce::cohort::{Version, sort_by_label};
use sluice_pileups::pileup::Counts;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// The calls of one part of a version.
pub struct Calls<'a> {
    version: &'a Version<'a>,
    summary: &'a Summary<'a>,
    thresholds: &'a Thresholds,
    columns: OnceLock<Result<Columns<'a>>>,
    index: OnceLock<Result<CallIndex<'a>>>,
    /// The samples that it lacks in some of the windows that have been read.
    lacking: Mutex<BTreeMap<Gaps, Arc<Columns<'a>>>>,
}

/// So many lists of the samples that the index lacks are kept at most.
const MAX_LACKING: usize = 8;
/// A rare allele has about a carrier for each copy, so room for those is made at once.
const MAX_RESERVED: u32 = 4 << 10;

type Wants<'w> = &'w (dyn Fn(AlleleCount) -> bool + Sync);

/// Those of one row.
#[derive(Default)]
pub struct RowCalls<'a> {
    /// The whole cohort's `AC` and `AN`, which are 0 unless genotypes are called.
    pub cohort: AlleleCount,
    /// The samples whose own reads meet the thresholds, by name.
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
        let (columns, index, lacking) = Default::default();
        Ok(Calls { version, summary, thresholds, columns, index, lacking })
    }

    /// Whether they cost far less than all samples' pileups do.
    pub fn is_indexed(&self) -> bool {
        self.version.has_index()
    }

    /// How many carriers the sums of a row's reads leave room for.
    pub fn most_carriers_of(&self, SummedRow { info, .. }: &SummedRow) -> u64 {
        info.samples.min(info.sums.allele_reads() / self.thresholds.min_reads())
    }

    /// Returns the calls of each of some of the summary's rows, which are in its order. A row has its carriers
    /// only if `wants` takes its cohort's count.
    pub fn read(&self, rows: &[SummedRow], wants: Wants<'_>) -> Result<Vec<RowCalls<'a>>> {
        let found = self.look_up(rows, wants)?;
        self.complete(rows, found, |columns, rows| self.carriers_among(columns, rows, wants))
    }

    /// Does some `work` on each of such rows whose count `wants` takes, with that and each sample's
    /// [dosage](AlleleCount::dosage). Only a window for which the index lacks somebody is counted from pileups.
    pub fn with_dosages<T: Send>(
        &self,
        rows: &[SummedRow],
        wants: Wants<'_>,
        work: &(impl Fn(&SummedRow, AlleleCount, &[u8]) -> T + Sync),
    ) -> Result<Vec<Option<T>>> {
        let index = self.index()?;
        let is_whole = |row: &SummedRow| is_plain(row) && index.has_all_at(row.window);
        let whole = Vec::from_iter(rows.iter().filter(|row| is_whole(row)));
        let of_window = |rows: &&[&SummedRow]| {
            let window = index.window(self.summary.contig_of(rows[0].window)?, rows)?;
            let (cohort, covered) =
                (counts_in(&window, rows, &|_| AlleleCount::default())?, window.covered_samples()?);
            let of_row = |dosages: &mut Vec<u8>, row: usize| {
                if !wants(cohort[row]) {
                    return Ok(None);
                }
                match rows[row].calling {
                    Calling::Withheld => dosages.fill(AlleleCount::NO_DOSAGE),
                    _ => window.read_dosages(row, &covered, dosages)?,
                }
                Ok(Some(work(rows[row], cohort[row], dosages)))
            };
            let room = || vec![0; index.samples()];
            (0..rows.len()).into_par_iter().map_init(room, of_row).collect::<Result<Vec<_>>>()
        };
        let windows = Vec::from_iter(whole.chunk_by(|one, next| one.window == next.window));
        let made = windows.par_iter().map(of_window).collect::<Result<Vec<_>>>()?;
        let mut made = made.into_iter().flatten();
        let found = rows.iter().map(|row| if is_whole(row) { made.next() } else { None }).collect();
        self.complete(rows, found, |columns, rows| {
            self.count(columns, rows, &|row, _, called| {
                let mut cohort = AlleleCount::default();
                let dosages =
                    Vec::from_iter(called.inspect(|one| cohort.add(*one)).map(AlleleCount::dosage));
                wants(cohort).then(|| work(row, cohort, &dosages))
            })
        })
    }

    /// Lets `count` make what has not been `found` for some rows, from all samples' pileups.
    fn complete<T>(
        &self,
        rows: &[SummedRow],
        mut found: Vec<Option<T>>,
        count: impl FnOnce(&Columns<'a>, &[&SummedRow]) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let unindexed = rows.iter().zip(&found).filter(|(_, found)| found.is_none());
        let unindexed = Vec::from_iter(unindexed.map(|(row, _)| row));
        if !unindexed.is_empty() {
            let columns =
                self.columns.get_or_init(|| Columns::of(self.version, self.version.all()));
            let counted = count(columns.as_ref().map_err(Clone::clone)?, &unindexed)?;
            for (place, counted) in found.iter_mut().filter(|place| place.is_none()).zip(counted) {
                *place = Some(counted);
            }
        }
        Ok(found.into_iter().flatten().collect())
    }

    fn index(&self) -> Result<&CallIndex<'a>> {
        let ploidy = self.summary.manifest.style.genotypes.as_ref();
        let open = || CallIndex::open(self.version, self.thresholds.min_reads(), ploidy);
        self.index.get_or_init(open).as_ref().map_err(Clone::clone)
    }

    /// The samples that the index lacks in a window with these gaps.
    fn lacking(&self, gaps: Gaps) -> Result<Arc<Columns<'a>>> {
        let mut known = self.lacking.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(columns) = known.get(&gaps) {
            return Ok(columns.clone());
        }
        let names = self.index()?.lacking(&gaps);
        let columns = match names.is_empty() {
            true => Columns::default(),
            false => Columns::new(self.version.subset(&names)?, names),
        };
        if known.len() >= MAX_LACKING {
            known.clear();
        }
        Ok(known.entry(gaps).or_insert(Arc::new(columns)).clone())
    }

    /// The calls of those rows that the index can tell.
    fn look_up(&self, rows: &[SummedRow], wants: Wants<'_>) -> Result<Vec<Option<RowCalls<'a>>>> {
        let mut found = Vec::from_iter(rows.iter().map(|_| None));
        if rows.is_empty() || !self.is_indexed() || self.index()?.is_empty() {
            return Ok(found);
        }
        let plain = Vec::from_iter(rows.iter().filter(|row| is_plain(row)));
        let windows = Vec::from_iter(plain.chunk_by(|one, next| one.window == next.window));
        let of_rest = self.of_rest(&windows)?;
        let of_window = |(rows, of_rest): (&&[_], _)| self.of_window(rows, of_rest, wants);
        let windows = windows.par_iter().zip(of_rest).map(of_window).collect::<Result<Vec<_>>>()?;
        let places = found.iter_mut().zip(rows).filter(|(_, row)| is_plain(row));
        places
            .zip(windows.into_iter().flatten())
            .for_each(|((place, _), calls)| *place = Some(calls));
        Ok(found)
    }

    /// For the rows of each of some windows, the calls of the samples that the index lacks there.
    fn of_rest(&self, windows: &[&[&SummedRow]]) -> Result<Vec<Vec<RowCalls<'a>>>> {
        let (index, mut alike) = (self.index()?, BTreeMap::<_, Vec<_>>::new());
        for (place, rows) in windows.iter().enumerate() {
            alike.entry(index.gaps_at(rows[0].window)).or_default().push(place);
        }
        let mut found = Vec::from_iter(windows.iter().map(|_| Vec::new()));
        for (gaps, places) in alike {
            let columns = self.lacking(gaps)?;
            let rows = Vec::from_iter(places.iter().flat_map(|place| windows[*place]).copied());
            let mut counted = match columns.names.is_empty() {
                true => Vec::from_iter(rows.iter().map(|_| RowCalls::default())),
                false => self.carriers_among(&columns, &rows, &|_| true)?,
            }
            .into_iter();
            for place in places {
                found[place].extend(counted.by_ref().take(windows[place].len()));
            }
        }
        Ok(found)
    }

    /// Adds what the index has for some rows of one window to the calls of the samples that it lacks.
    fn of_window(
        &self,
        rows: &[&SummedRow],
        of_rest: Vec<RowCalls<'a>>,
        wants: Wants<'_>,
    ) -> Result<Vec<RowCalls<'a>>> {
        let index = self.index()?;
        let window = index.window(self.summary.contig_of(rows[0].window)?, rows)?;
        let cohorts = counts_in(&window, rows, &|row| of_rest[row].cohort)?;
        let of_row = |row: usize| {
            let (calling, rest, cohort) = (rows[row].calling, &of_rest[row], cohorts[row]);
            if !wants(cohort) {
                return Ok(RowCalls { cohort, carriers: Vec::new() });
            }
            let mut carriers = Vec::with_capacity(cohort.copies.min(MAX_RESERVED) as usize);
            carriers.extend(&rest.carriers);
            window.for_each_cell(row, |sample, mut counts| {
                calling.mark(std::slice::from_mut(&mut counts));
                if self.thresholds.make_a_carrier(&counts) {
                    carriers.push(Carrier { sample, counts });
                }
            })?;
            sort_by_label(&mut carriers, |carrier| carrier.sample);
            Ok(RowCalls { cohort, carriers })
        };
        (0..rows.len()).into_par_iter().map(of_row).collect()
    }

    /// Finds the calls of some samples in their pileups.
    fn carriers_among(
        &self,
        columns: &Columns<'a>,
        rows: &[&SummedRow],
        wants: Wants<'_>,
    ) -> Result<Vec<RowCalls<'a>>> {
        self.count(columns, rows, &|_, counts, called| {
            let mut calls = RowCalls::default();
            called.for_each(|one| calls.cohort.add(one));
            if wants(calls.cohort) {
                let all = columns.names.iter().zip(counts);
                let carrying = all.filter(|(_, counts)| self.thresholds.make_a_carrier(counts));
                calls.carriers.extend(carrying.map(|(sample, &counts)| Carrier { sample, counts }));
            }
            calls
        })
    }

    /// Counts some samples' pileups, a band at a time. It lets `judge` have each row with their counts and their calls.
    fn count<T: Send>(
        &self,
        columns: &Columns<'a>,
        rows: &[&SummedRow],
        judge: &(impl Fn(&SummedRow, &[Counts], &mut dyn Iterator<Item = AlleleCount>) -> T + Sync),
    ) -> Result<Vec<T>> {
        let cells = Cells::new(&self.summary.manifest.style, &columns.names);
        let count_band = |rows: Rows| {
            let band = Band::count(self.version, columns, rows)?;
            let of_row = |counts: &mut Vec<Counts>, number: usize| {
                let row = band.read_row(number, counts);
                let place = (self.summary.contig_of(row.window)?, row.position());
                Ok(judge(row, counts, &mut cells.called(place, &row.allele.change, counts)))
            };
            let room = || vec![Counts::default(); columns.names.len()];
            (0..band.len()).into_par_iter().map_init(room, of_row).collect::<Result<Vec<T>>>()
        };
        let mut found = Vec::with_capacity(rows.len());
        let mut band = Rows::of_whole_windows(columns.names.len());
        for &row in rows {
            if let Some(full) = band.push(row.clone(), None) {
                found.extend(count_band(full)?);
            }
        }
        found.extend(count_band(band)?);
        Ok(found)
    }
}

/// Whether the index can tell a row's calls.
fn is_plain(row: &SummedRow) -> bool {
    !matches!(row.calling, Calling::WithSpellings(1..) | Calling::WithSpellingsOfHalves(_))
}

/// The whole cohort's count in each row of a window, given that of the samples which the index lacks.
fn counts_in(
    window: &WindowCalls<'_, '_>,
    rows: &[&SummedRow],
    of_rest: &dyn Fn(usize) -> AlleleCount,
) -> Result<Vec<AlleleCount>> {
    let (called, copies) = (window.called(|row| of_rest(row).called)?, window.copies()?);
    let of_row = |row: usize| match rows[row].calling {
        Calling::Withheld => AlleleCount::default(),
        _ => AlleleCount { copies: copies[row] + of_rest(row).copies, called: called[row] },
    };
    Ok((0..rows.len()).map(of_row).collect())
}
