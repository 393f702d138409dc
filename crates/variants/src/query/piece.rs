//! One part of an output, cut to the rows and the samples of a plan.
//!
//! Of an ordinary part, only the blocks that have those rows are read. Of a version, only their windows are, and
//! only in the pileups of those samples. Each row keeps the `INFO` of the whole cohort.
//!
//! The filters are applied here, to every row that a question is shown. A version's rows are also sifted before
//! their cells are counted, which changes no answer.

use super::alleles::{Findings, PlacedAllele, rows_for};
use super::names::Samples;
use super::plan::Plan;
use super::quality::Markers;
use super::spellings::Amendment;
use super::{Question, mistake};
use crate::output::{
    AlleleCount, Block, Cells, Header, Info, Part, Places, Row, RowVisitor, Scope, Sieve, Style,
    Table, View,
};
use crate::summary::{RowsOf, Summary, SummedRow};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{PartBytes, Reach, Threshold};
use sluice_pileups::pileup::{Change, Counts};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A run ends when its blocks have about so many cells.
const RUN_BYTES: Threshold<u64> = Threshold::new(1 << 20, 32);

/// Some rows, whether each has been met, and the alleles that ask for it.
type Wanted<'a> =
    FxHashMap<(&'a str, u64, &'a Change), (AtomicBool, Vec<(usize, &'a PlacedAllele)>)>;

pub struct Piece<'a> {
    pub plan: &'a Plan,
    /// In the first part, the lines of the header that begin with `##`.
    pub preamble: Option<String>,
    table: &'a dyn Table,
    /// The same table, if it is a version whose calls have all that the plan needs.
    pub with_calls: Option<&'a View<'a>>,
    /// The places of the samples among the table's, unless it has no others.
    picks: Option<&'a [usize]>,
    /// The rows that are meant, if the plan names alleles.
    wanted: Option<&'a Wanted<'a>>,
    /// The version, if more than its rows may be shown.
    records: Option<&'a Version<'a>>,
}

impl Piece<'_> {
    /// Lets `answer` read a part. Returns what has been found out about the plan's alleles.
    pub fn read(
        part: PartBytes<'_>,
        (plan, reach): (&Plan, Reach),
        answer: impl FnOnce(&Piece<'_>) -> io::Result<()>,
    ) -> io::Result<Findings> {
        let mut findings = Findings::default();
        let Some(version) = &Version::open(part).map_err(io::Error::other)? else {
            let table = &Part::open(part)?;
            let preamble = Header::find(table.text())?.map(|header| header.preamble);
            return Piece::cut_from_all(table, plan, preamble, None, answer);
        };
        let mut summary = Summary::open(version.summary()).map_err(io::Error::other)?;
        let records = Some(version).filter(|_| reach == Reach::Records);
        let rows = match (&plan.alleles, version.earlier_summary()) {
            (Some(alleles), _) => {
                let asked = (&alleles[..], &plan.places);
                Some(rows_for(&mut summary, asked, records.is_some(), &mut findings)?)
            }
            (None, Some(earlier)) => Some(new_rows(&summary, earlier, &plan.places)?),
            (None, None)
                if let Question::SampleStats(markers) | Question::Kinship(markers) =
                    &plan.question =>
            {
                Some(marker_rows(&summary, markers.as_ref(), &plan.places)?)
            }
            (None, None) => None,
        };
        let preamble = summary.manifest.preamble.take().filter(|_| !plan.filters.is_continued());
        let lists = |contig: &str, row: &SummedRow| {
            plan.filters.list((contig, row.position()), &row.letters, &row.allele.change)
        };
        let takes = |cohort| plan.filters.take(cohort);
        let sieve = Sieve { lists: &lists, takes: None, thresholds: plan.thresholds.as_ref() };
        // Alleles that are named may have no row, or reads elsewhere that only the client has added up.
        if plan.alleles.is_some() && (plan.amends_cohort || plan.needs_cohort()) {
            let table = &View::of(version, summary, Scope::Cohort, rows).sifted(sieve);
            return Piece::cut_from_all(table, plan, preamble, records, answer).map(|_| findings);
        }
        let places = places_read_by(plan);
        let scope = match (&places, &plan.samples) {
            (Some(places), _) => Scope::Samples(places),
            (None, Samples::Named(names, subset)) => Scope::Named(names, subset),
            (None, _) => Scope::Cohort,
        };
        let counts_all = matches!(scope, Scope::Cohort);
        let view = View::of(version, summary, scope, rows);
        let has_index = || view.has_indexed_calls(plan.thresholds.as_ref().ok_or_else(too_old)?);
        let lists_calls = plan.needs_only_calls()
            && (plan.needs_cohort() || !matches!(plan.samples, Samples::Named(..)) && has_index()?);
        // Without an index, the calls cost what all cells do, which may have to be counted anyway.
        let reads_calls = lists_calls || plan.needs_cohort() && (!counts_all || has_index()?);
        let table = &view.sifted(Sieve { takes: reads_calls.then_some(&takes), ..sieve });
        let (with_calls, wanted) = (lists_calls.then_some(table), wanted_by(plan));
        let wanted = wanted.as_ref();
        answer(&Piece { plan, preamble, table, with_calls, picks: None, wanted, records })?;
        Ok(findings)
    }

    /// Reads a table that has every sample.
    fn cut_from_all(
        table: &dyn Table,
        plan: &Plan,
        preamble: Option<String>,
        records: Option<&Version<'_>>,
        answer: impl FnOnce(&Piece<'_>) -> io::Result<()>,
    ) -> io::Result<Findings> {
        let mut picks = places_read_by(plan);
        // That is also so for an ordinary part, which the client makes of a version if a plan is too large for the workers.
        if let (None, Samples::Named(names, _)) = (&picks, &plan.samples)
            && let Some((all, _)) = table.columns()?
        {
            let place = |name: &String| all.binary_search(&&**name).unwrap_or(usize::MAX);
            picks = Some(names.iter().map(place).collect());
        }
        let preamble = preamble.filter(|_| !plan.filters.is_continued());
        let (picks, wanted) = (picks.as_deref(), wanted_by(plan));
        let with_calls = None;
        answer(&Piece {
            plan,
            preamble,
            table,
            with_calls,
            picks,
            wanted: wanted.as_ref(),
            records,
        })?;
        let mut findings = Findings::default();
        let met = wanted.iter().flat_map(Wanted::values).filter(|(met, _)| met.load(Relaxed));
        findings.with_rows.extend(met.flat_map(|(_, asking)| asking).map(|(place, _)| *place));
        Ok(findings)
    }

    /// If the part is all text, as the job's first revision made them: that text, and the places of the samples.
    pub fn as_text(&self) -> Option<(PartBytes<'_>, Option<&[usize]>)> {
        self.table.is_all_text().then(|| (self.table.text(), self.picks))
    }

    /// The names of its samples, and its style. A version has to list them, so a part without rows should not ask.
    pub fn columns(&self) -> io::Result<(Vec<&str>, &Style)> {
        let (all, style) = self.table.columns()?.ok_or_else(too_old)?;
        let Some(picks) = self.picks else { return Ok((all, style)) };
        let names = Option::from_iter(picks.iter().map(|place| all.get(*place).copied()));
        Ok((names.ok_or_else(|| mistake("these are not the job's samples"))?, style))
    }

    /// The version whose pileups may be read, and the piece's samples in it.
    pub fn pileups(&self) -> io::Result<(&Version<'_>, Subset)> {
        let version = self.records.ok_or_else(|| mistake("only the output's rows may be read"))?;
        let subset = match &self.plan.samples {
            Samples::All => version.all().clone(),
            Samples::Named(_, subset) => subset.clone(),
            Samples::At(_) => version.subset(&self.columns()?.0).map_err(io::Error::other)?,
        };
        Ok((version, subset))
    }

    /// Does some `work` on each run of rows, on all threads, and lets `take` have the results in order. The runs
    /// do not depend on the number of threads.
    pub fn fold<T: Send>(
        &self,
        work: impl Fn(&Run<'_>) -> io::Result<T> + Sync,
        mut take: impl FnMut(T) -> io::Result<()>,
    ) -> io::Result<()> {
        let Piece { plan, picks, wanted, .. } = *self;
        self.table.for_blocks(&plan.places, &mut |blocks| {
            if blocks.is_empty() {
                return Ok(());
            }
            let (names, style) = &self.columns()?;
            let is_changed = picks.is_some() || !plan.filters.calls.passes_all();
            let cells = is_changed.then(|| Cells::new(style, names).filtered(plan.filters.calls));
            let (cells, mut bytes) = (cells.as_ref(), 0);
            let runs = blocks.split_inclusive(|block| {
                bytes = if bytes >= RUN_BYTES.get() { 0 } else { bytes } + block.bytes();
                bytes >= RUN_BYTES.get()
            });
            let runs = Vec::from_iter(runs.map(|blocks| Run {
                names,
                blocks,
                plan,
                picks,
                cells,
                wanted,
            }));
            // One run is not worth starting the threads.
            if let [run] = &runs[..] {
                return take(work(run)?);
            }
            for runs in runs.chunks(2 * rayon::current_num_threads()) {
                let results = runs.par_iter().map(&work).collect::<io::Result<Vec<T>>>()?;
                results.into_iter().try_for_each(&mut take)?;
            }
            Ok(())
        })
    }
}

/// The places among all of the samples that a plan reads, if it has them so.
fn places_read_by(plan: &Plan) -> Option<Vec<usize>> {
    if plan.reads_samples() { plan.samples.places() } else { Some(Vec::new()) }
}

fn wanted_by(plan: &Plan) -> Option<Wanted<'_>> {
    let mut wanted = Wanted::default();
    for (place, allele @ PlacedAllele { named, .. }) in plan.alleles.as_ref()?.iter().enumerate() {
        let (_, asking) = wanted.entry((&named.contig, named.position, &named.change)).or_default();
        asking.push((place, allele));
    }
    Some(wanted)
}

/// The error for a question that parts of text cannot answer.
pub fn too_old() -> io::Error {
    mistake("this output is too old for anything but regions and samples; run its job again")
}

/// The markers among a summary's rows, so that no cell of any other is counted.
fn marker_rows(
    summary: &Summary<'_>,
    markers: Option<&Markers>,
    places: &Places,
) -> io::Result<Vec<SummedRow>> {
    let mut rows = Vec::new();
    summary.for_each_row(RowsOf::Cohort, places, |row| {
        let place = (summary.contig_of(row.window).map_err(io::Error::other)?, row.position());
        rows.extend(Markers::include(markers, place, &row.allele.change, &row.info).then_some(row));
        Ok(())
    })?;
    Ok(rows)
}

/// The rows that a summary has at some places, and that an earlier one lacks.
fn new_rows(
    summary: &Summary<'_>,
    earlier: PartBytes<'_>,
    places: &Places,
) -> io::Result<Vec<SummedRow>> {
    let (mut old, mut new) = (FxHashSet::default(), Vec::new());
    let earlier = Summary::open(earlier).map_err(io::Error::other)?;
    earlier.for_each_row(RowsOf::Cohort, places, |row| {
        old.insert((row.window, row.allele));
        Ok(())
    })?;
    summary.for_each_row(RowsOf::Cohort, places, |row| {
        new.extend((!old.contains(&(row.window, row.allele.clone()))).then_some(row));
        Ok(())
    })?;
    Ok(new)
}

/// Some neighbouring rows of a piece.
pub struct Run<'a> {
    /// The piece's samples.
    pub names: &'a [&'a str],
    blocks: &'a [&'a dyn Block],
    plan: &'a Plan,
    picks: Option<&'a [usize]>,
    /// How the piece's cells are called, unless that is as the table's are.
    cells: Option<&'a Cells<'a>>,
    wanted: Option<&'a Wanted<'a>>,
}

impl Run<'_> {
    pub fn for_each_row(&self, visit: &mut RowVisitor<'_>) -> io::Result<()> {
        let plan = self.plan;
        let (mut of_cohort, mut picked, mut of_chosen) = (Vec::new(), Vec::new(), Vec::new());
        let mut cut = |row: Row<'_>| {
            let Some(amendment) = self.find(&row)? else { return Ok(()) };
            if !plan.filters.list((row.contig, row.position), row.letters, row.change)? {
                return Ok(());
            }
            let mut row = Row { ..row };
            if self.picks.is_some() {
                row.info = Some(row.info());
            }
            let amends_all = plan.amends_cohort || matches!(plan.samples, Samples::All);
            if amends_all {
                row.counts = amended(row.counts, amendment, &mut of_cohort);
            }
            if plan.needs_cohort() {
                let cohort = row.cohort.unwrap_or_else(|| {
                    let mut sum = AlleleCount::default();
                    row.called().for_each(|called| sum.add(called));
                    sum
                });
                if !plan.filters.take(cohort) {
                    return Ok(());
                }
                row.cohort = Some(cohort);
            }
            if let Some(picks) = self.picks {
                picked.clear();
                picked.extend(picks.iter().map(|place| row.counts[*place]));
                row.counts = &picked;
            }
            if !amends_all {
                row.counts = amended(row.counts, amendment, &mut of_chosen);
            }
            row.cells = self.cells.unwrap_or(row.cells);
            if plan.has_own_sums {
                row.info = Some(Info::of(row.counts, row.cells.has_genotypes()));
            } else if let Some(share) = amendment.share {
                row.info = row.info.map(|info| Info { share, ..info });
            }
            visit(row)
        };
        self.blocks.iter().try_for_each(|block| block.for_each_row(&mut cut))
    }

    /// If a row is meant, returns what is to be changed in it. Fails if it is asked for with another `REF`.
    fn find(
        &self,
        row @ &Row { contig, position, change, .. }: &Row<'_>,
    ) -> io::Result<Option<&Amendment>> {
        if !self.plan.places.has_any(contig.as_bytes(), position, position) {
            return Ok(None);
        }
        let Some(wanted): Option<&Wanted<'_>> = self.wanted else {
            return Ok(Some(Amendment::NONE));
        };
        let Some((met, asking)) = wanted.get(&(contig, position, change)) else { return Ok(None) };
        met.store(true, Relaxed);
        asking.iter().try_for_each(|(_, allele)| allele.named.check_row(row))?;
        Ok(asking.first().map(|(_, allele)| &allele.amendment))
    }
}

/// Some cells with their reads at other spellings. They are copied to `room` if that changes any.
fn amended<'c>(
    cells: &'c [Counts],
    amendment: &Amendment,
    room: &'c mut Vec<Counts>,
) -> &'c [Counts] {
    if amendment.cells.is_empty() {
        return cells;
    }
    room.clear();
    room.extend_from_slice(cells);
    room.iter_mut().zip(&amendment.cells).for_each(|(cell, elsewhere)| cell.elsewhere = *elsewhere);
    room
}
