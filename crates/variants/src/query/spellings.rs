//! Finds the reads that show an indel of `--alleles` elsewhere in its [repeat](crate::repeats).
//!
//! The client asks for the other spellings as for any alleles, and adds up each sample's reads. It then repeats its
//! question with those sums, so that genotypes, frequencies and carriers all take them. If several spellings of one
//! indel are asked for, the leftmost of them gets the calls.
//!
//! Only a cohort store has every read. A spelling without a row may hide as many as stay under the thresholds, and
//! one that the job has not counted may hide any number. A sample whose genotype those could change gets none.
//! Any number may also be unseen if mates are counted once, and are not known to be [cut](are_cut_between) elsewhere.

use super::alleles::{AlleleKey, Findings, NamedAllele};
use super::client::{for_each_row, options_of};
use super::names::SampleNames;
use super::partial::IfPartial;
use super::{Query, Question};
use crate::Variants;
use crate::output::{CallFilter, Caller, Info, Row};
use crate::repeats::{Shifter, are_cut_between};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Holders, Reach, Result, StoredRecords, Threshold};
use sluice_pileups::pileup::{Allele, Change, Counts, Elsewhere, Site};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{WIDTH, Window};

/// Alleles are asked for in lists of about so many bytes, which fit in a request to the workers.
const LIST_BYTES: Threshold<usize> = Threshold::new(512 << 10, 256);
/// Other spellings are looked for so far. Beyond that, any number of reads may be unseen.
pub(super) const MAX_STEPS: u16 = WIDTH as u16;

/// What the reads for its other spellings change in the row of an indel.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Amendment {
    /// One for each sample that is meant, or none.
    pub cells: Vec<Elsewhere>,
    /// The [`Info::share`] of the whole cohort.
    pub share: Option<u64>,
}

impl Amendment {
    pub const NONE: &Amendment = &Amendment { cells: Vec::new(), share: None };

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.share.is_none()
    }
}

/// An indel that is asked for.
struct Indel<'a> {
    asked: &'a NamedAllele,
    others: Vec<Spelling>,
    /// Whether those are all of its other spellings.
    has_all: bool,
    /// Whether one further left is asked for too. It then needs no others.
    is_second: bool,
}

impl Indel<'_> {
    /// Its first and its last spelling, if it has several.
    fn ends(&self) -> Option<[&NamedAllele; 2]> {
        let all = || self.others.iter().map(|other| &other.allele).chain([self.asked]);
        let first = all().min_by_key(|allele| allele.position)?;
        let last = all().max_by_key(|allele| allele.position)?;
        (!self.others.is_empty()).then_some([first, last])
    }

    /// Whether a job that lists it has given it no genotypes, though it may have counted all of its repeat.
    fn leaves_its_window(&self) -> bool {
        let window = |allele: &NamedAllele| (allele.position - 1) / u64::from(WIDTH);
        self.others.last().is_some_and(|last| window(&last.allele) != window(self.asked))
    }
}

struct Spelling {
    allele: NamedAllele,
    /// Whether a cohort store has all reads for it.
    is_mapped: bool,
    /// Whether enough reads would have given it a row.
    can_earn_a_row: bool,
}

/// How far a sample's known reads for an indel may be from the truth.
#[derive(Clone, Copy)]
struct Unseen {
    /// It may have so many more.
    reads: u64,
    /// Whether both mates of a fragment may have been counted.
    may_be_doubled: bool,
}

impl Unseen {
    const ANY: Unseen = Unseen { reads: u64::MAX, may_be_doubled: true };
}

/// What has been found for some indels.
#[derive(Default)]
struct Found {
    /// Each sample's reads, for the rows whose cells are to be changed.
    cells: FxHashMap<AlleleKey, Vec<Elsewhere>>,
    /// Their shares together, for the rows that have reads elsewhere.
    shares: FxHashMap<AlleleKey, u64>,
    /// Whether unseen reads have cost any sample its genotype.
    has_doubts: bool,
    /// An indel for which they could make a sample a carrier that passes the filter, is not listed, and is not `0/0`.
    lacks_carriers: Option<NamedAllele>,
}

/// Returns the [`Query::amendments`] of a query whose alleles the holders can answer for with this reach.
pub(super) fn find(
    holders: &mut dyn Holders,
    mut reach: Reach,
    query: &Query,
    if_partial: IfPartial,
) -> Result<Vec<Amendment>> {
    let alleles = query.alleles.as_deref().unwrap_or_default();
    let mut keys = FxHashSet::default();
    let is_indel = |allele: &&NamedAllele| !matches!(allele.change, Change::Snv(_));
    let asked =
        Vec::from_iter(alleles.iter().filter(is_indel).filter(|allele| keys.insert(allele.key())));
    if asked.is_empty() {
        return Ok(Vec::new());
    }
    let options = options_of(holders)?;
    let reference = Reference::of_user(&options.reference, options.prepared.0.reference);
    if let Err(failure) = &reference {
        let lack = format!(
            "--alleles: reads may show these indels at other positions, which only the job's reference can tell \
             ({failure}); put it on this machine"
        );
        if_partial.apply(holders, &lack)?;
    }
    let mut indels = match &reference {
        Ok(reference) => spell(&options, reference, &asked)?,
        Err(_) => asked
            .iter()
            .map(|asked| Indel { asked, others: Vec::new(), has_all: false, is_second: false })
            .collect(),
    };
    let has_calls = options.genotypes
        && (query.question != Question::Sites
            || query.frequencies.is_some()
            || query.filters.bounds.are_given()
            || query.has_own_sums);
    let everyone = &SampleNames::default();
    let samples = if query.amends_cohort() { everyone } else { &query.samples };
    let filter = &query.filters.calls;
    let wants_cells = has_calls || query.question == Question::Carriers;
    let mut found = Found::default();
    if wants_cells {
        found = add_up(holders, reach, (&options, filter), samples, &indels)?;
    } else {
        warn_of_strays(holders, reach, &indels, &keys)?;
    }
    let awaits_a_store = reach == Reach::Rows && matches!(holders.records(), StoredRecords::Coming);
    let lacks_carriers = found.lacks_carriers.is_some() && query.question == Question::Carriers;
    // The store may have moved on by the time that it has filled. The rows' answer then stands.
    if (found.has_doubts || lacks_carriers)
        && if_partial == IfPartial::Refuse
        && awaits_a_store
        && let Ok(exact) = add_up(holders, Reach::Records, (&options, filter), samples, &indels)
    {
        found = exact;
        reach = Reach::Records;
    }
    let or_mates = match options.pileup.count_mates_once {
        true => ", and without --count-mates-once if amplicons have their middle there",
        false => "",
    };
    if found.has_doubts && has_calls {
        holders.warn(&format!(
            "--alleles: some genotypes are missing, since reads may show those indels at positions that have no row; \
             ask a job that has counted their repeats on a cohort store{or_mates}"
        ));
    }
    if !options.genotypes || query.question == Question::Carriers {
        found.shares.clear();
    } else if !wants_cells || !samples.are_all() {
        // `INFO` is of the whole cohort.
        let shown = with_reads(holders, reach, &askable(&indels, reach))?;
        indels.retain(|indel| indel.others.iter().any(|other| shown.contains(&other.allele.key())));
        found.shares = add_up(holders, reach, (&options, filter), everyone, &indels)?.shares;
    }
    if let Some(indel) = found.lacks_carriers.filter(|_| query.question == Question::Carriers) {
        let lack = format!(
            "--alleles {indel}: a carrier's reads may show this indel at other positions, which have no row; \
             ask a job that has counted all of its repeat on a cohort store{or_mates}"
        );
        if_partial.apply(holders, &lack)?;
    }
    let amendment = |allele: &NamedAllele| Amendment {
        cells: found.cells.get(&allele.key()).cloned().unwrap_or_default(),
        share: found.shares.get(&allele.key()).copied(),
    };
    Ok(alleles.iter().map(amendment).collect())
}

/// All spellings of an indel, from left to right.
fn spellings_of(
    shifter: &mut Shifter<'_>,
    reference: &Reference,
    indel: &NamedAllele,
) -> Result<Vec<NamedAllele>> {
    let contig = indel.contig_in(reference)?;
    let anchor = indel.position as u32 - 1;
    let allele = Allele { offset: (anchor % WIDTH) as u16, change: indel.change.clone() };
    let (home, Allele { offset, change }) =
        shifter.leftmost(Window::of(contig, anchor), &allele)?;
    let leftmost =
        NamedAllele { position: home.start() + u64::from(offset) + 1, change, ..indel.clone() };
    let steps = shifter.steps(contig, leftmost.position - 1, &leftmost.change, MAX_STEPS)?;
    leftmost.spellings(reference, steps)
}

/// The same for each of some indels.
pub(super) fn all_spellings<'a>(
    reference: &Reference,
    indels: impl Iterator<Item = &'a NamedAllele>,
) -> Result<Vec<Vec<NamedAllele>>> {
    let mut shifter = Shifter::new(reference);
    indels.map(|indel| spellings_of(&mut shifter, reference, indel)).collect()
}

/// Finds the other spellings of some indels.
fn spell<'a>(
    options: &Variants,
    reference: &Reference,
    asked: &[&'a NamedAllele],
) -> Result<Vec<Indel<'a>>> {
    let mut shifter = Shifter::new(reference);
    let keys = FxHashSet::from_iter(asked.iter().map(|allele| allele.key()));
    let with_spellings = |&asked: &&'a NamedAllele| {
        let contig = asked.contig_in(reference)?;
        let mut others = spellings_of(&mut shifter, reference, asked)?;
        let has_all = others.len() <= usize::from(MAX_STEPS);
        let is_second = others
            .iter()
            .any(|other| other.position < asked.position && keys.contains(&other.key()));
        others.retain(|other| !is_second && other.position != asked.position);
        let judge = |allele: NamedAllele| {
            let position = allele.position - 1;
            let window = Window::of(contig, position as u32);
            Spelling {
                is_mapped: options.maps_all_of(contig, position..=position),
                can_earn_a_row: options
                    .finds_alleles_at(window, (position - window.start()) as u16),
                allele,
            }
        };
        let others = others.into_iter().map(judge).collect();
        Ok(Indel { asked, others, has_all, is_second })
    };
    asked.iter().map(with_spellings).collect()
}

/// The other spellings about which the holders can be asked.
fn askable(indels: &[Indel<'_>], reach: Reach) -> Vec<NamedAllele> {
    let others = indels.iter().flat_map(|indel| &indel.others);
    let askable = others.filter(|other| reach == Reach::Rows || other.is_mapped);
    askable.map(|other| other.allele.clone()).collect()
}

/// An answer that has only counts is right as it is, but its user may want those of the other spellings too.
fn warn_of_strays(
    holders: &mut dyn Holders,
    reach: Reach,
    indels: &[Indel<'_>],
    asked: &FxHashSet<AlleleKey>,
) -> Result<()> {
    let mut others = askable(indels, reach);
    others.retain(|other| !asked.contains(&other.key()));
    let shown = with_reads(holders, reach, &others)?;
    others.retain(|other| shown.contains(&other.key()));
    if !others.is_empty() {
        let names = Vec::from_iter(others.iter().map(NamedAllele::to_string)).join(",");
        holders.warn(&format!(
            "--alleles: reads also show these indels at other positions, and are counted at {names}"
        ));
    }
    Ok(())
}

/// Asks for the cells of the other spellings that have reads, and then for those of the rows that they bear on.
fn add_up(
    holders: &mut dyn Holders,
    reach: Reach,
    (options, filter): (&Variants, &CallFilter),
    samples: &SampleNames,
    indels: &[Indel<'_>],
) -> Result<Found> {
    let mut others = askable(indels, reach);
    let with_rows = totals_of(holders, reach, &others)?;
    others.retain(|other| with_rows.get(&other.key()).is_some_and(|reads| *reads > 0));
    let of_indel = |indel: &Indel<'_>| {
        Vec::from_iter(indel.others.iter().map(|other| (other.allele.key(), indel.asked.key())))
    };
    let leftmost = FxHashMap::from_iter(indels.iter().flat_map(of_indel));
    let mut strays = FxHashMap::<&AlleleKey, Vec<Elsewhere>>::default();
    for_each_row_of(holders, reach, Question::Rows, samples, &others, |key, row| {
        let Some(site) = leftmost.get(&key) else { return };
        let sums = strays.entry(site).or_default();
        sums.resize(row.counts.len(), Elsewhere::Reads(0));
        sums.iter_mut().zip(row.counts).for_each(|(sum, cell)| sum.add(cell.allele_reads()));
    })?;

    let ends_of = |indel| Indel::ends(indel).filter(|_| options.pileup.count_mates_once);
    let askable = FxHashSet::from_iter(
        with_rows.keys().cloned().chain(indels.iter().map(|indel| indel.asked.key())),
    );
    let ends =
        indels.iter().filter_map(ends_of).flatten().filter(|end| askable.contains(&end.key()));
    let ends = Vec::from_iter(ends.cloned());
    let mut sites = FxHashMap::<AlleleKey, Vec<Site>>::default();
    for_each_row_of(holders, reach, Question::Rows, samples, &ends, |key, row| {
        sites.insert(key, row.counts.iter().map(|cell| cell.site).collect());
    })?;

    let mut unseen = FxHashMap::default();
    let mut affected = Vec::new();
    for indel in indels {
        let reads = most_unseen_reads(options, indel, &with_rows);
        let may_have_strays = reads > 0 || strays.contains_key(&indel.asked.key());
        if may_have_strays
            || indel.leaves_its_window()
            || indel.is_second
            || ends_of(indel).is_some()
        {
            unseen.insert(indel.asked.key(), (indel, Unseen { reads, may_be_doubled: false }));
            affected.push(indel.asked.clone());
        }
    }
    let mut found = Found::default();
    for_each_row_of(holders, reach, Question::Rows, samples, &affected, |key, row| {
        let Some(&(indel @ &Indel { asked, is_second, .. }, unseen)) = unseen.get(&key) else {
            return;
        };
        let ends = ends_of(indel).map(|ends| ends.map(|end| sites.get(&end.key())));
        let unseen = |sample: usize| match ends {
            None => unseen,
            Some([Some(first), Some(last)]) if !are_cut_between(first[sample], last[sample]) => {
                unseen
            }
            Some(_) => Unseen::ANY,
        };
        // A job that lists the indel has had all of its reads, and has called them in the leftmost row.
        let is_settled = |cell: &Counts| match cell.elsewhere {
            Elsewhere::NotSought => false,
            Elsewhere::Reads(_) => true,
            Elsewhere::Uncalled(_) => !asked.is_shifted_left(),
        };
        let has_call = |cell: &Counts| matches!(cell.elsewhere, Elsewhere::Reads(_));
        if row.counts.iter().all(is_settled) || row.counts.iter().any(has_call) {
            return;
        }
        let cells = match is_second {
            true => vec![Elsewhere::Uncalled(0); row.counts.len()],
            false => found.judge(
                (options, filter),
                asked,
                row,
                strays.get(&key).map_or(&[], Vec::as_slice),
                unseen,
            ),
        };
        if strays.contains_key(&key) {
            let amend = |(cell, &elsewhere): (&Counts, &Elsewhere)| Counts { elsewhere, ..*cell };
            let amended = Vec::from_iter(row.counts.iter().zip(&cells).map(amend));
            found.shares.insert(key.clone(), Info::of(&amended, true).share);
        }
        found.cells.insert(key, cells);
    })?;
    Ok(found)
}

/// How many reads one sample may have for those of an indel's spellings that the holders have given no row.
fn most_unseen_reads(
    options: &Variants,
    indel: &Indel<'_>,
    with_rows: &FxHashMap<AlleleKey, u64>,
) -> u64 {
    let bound = options.thresholds.most_reads_without_a_row();
    let at = |other: &Spelling| bound.filter(|_| other.can_earn_a_row).unwrap_or(u64::MAX);
    let rowless = indel.others.iter().filter(|other| !with_rows.contains_key(&other.allele.key()));
    rowless.map(at).fold(if indel.has_all { 0 } else { u64::MAX }, u64::saturating_add)
}

impl Found {
    /// What each sample of a row has elsewhere, given its `strays`, if any has some, and what is `unseen`.
    fn judge(
        &mut self,
        (options, filter): (&Variants, &CallFilter),
        asked: &NamedAllele,
        row: &Row<'_>,
        strays: &[Elsewhere],
        unseen: impl Fn(usize) -> Unseen,
    ) -> Vec<Elsewhere> {
        let caller = Caller::of(row.change);
        let judge = |(sample, cell): (usize, &Counts)| {
            let elsewhere = strays.get(sample).copied().unwrap_or(Elsewhere::Reads(0));
            let least = Counts { elsewhere, ..*cell };
            let reads = least.reads_in_any_spelling().saturating_add(unseen(sample).reads);
            let most = Counts::new(cell.site, [reads.min(cell.site.depth), 0]);
            let ploidy = row.cells.ploidy_of((row.contig, row.position), sample).unwrap_or(2);
            let is_open = caller.call(&least, ploidy).name != caller.call(&most, ploidy).name
                || unseen(sample).may_be_doubled && cell.site.depth > 0;
            self.has_doubts |= is_open;
            let elsewhere =
                if is_open { Elsewhere::Uncalled(elsewhere.reads()) } else { elsewhere };
            let has_line = |counts: &Counts| {
                options.thresholds.make_a_carrier(counts)
                    && filter.has_fraction(counts)
                    && filter.trusts(counts, caller.call(counts, ploidy).quality)
            };
            let possible = least.reads_in_any_spelling().min(most.allele[0])..=most.allele[0];
            if (is_open || caller.count(&most, ploidy).copies > 0)
                && !has_line(&Counts { elsewhere, ..*cell })
                && possible.rev().any(|reads| has_line(&Counts::new(cell.site, [reads, 0])))
            {
                self.lacks_carriers.get_or_insert_with(|| asked.clone());
            }
            elsewhere
        };
        row.counts.iter().enumerate().map(judge).collect()
    }
}

/// Those of some alleles that any sample has a read of.
pub(super) fn with_reads(
    holders: &mut dyn Holders,
    reach: Reach,
    alleles: &[NamedAllele],
) -> Result<FxHashSet<AlleleKey>> {
    let totals = totals_of(holders, reach, alleles)?;
    Ok(totals.into_iter().filter_map(|(key, reads)| (reads > 0).then_some(key)).collect())
}

/// All samples' reads for each of some alleles that the holders give a row.
pub(super) fn totals_of(
    holders: &mut dyn Holders,
    reach: Reach,
    alleles: &[NamedAllele],
) -> Result<FxHashMap<AlleleKey, u64>> {
    let mut totals = FxHashMap::default();
    let everyone = &SampleNames::default();
    for_each_row_of(holders, reach, Question::Sites, everyone, alleles, |key, row| {
        totals.insert(key, row.info().sums.allele_reads());
    })?;
    Ok(totals)
}

/// Visits the rows that the holders give for some alleles.
pub(super) fn for_each_row_of(
    holders: &mut dyn Holders,
    reach: Reach,
    question: Question,
    samples: &SampleNames,
    alleles: &[NamedAllele],
    mut visit: impl FnMut(AlleleKey, &Row<'_>),
) -> Result<()> {
    let mut bytes = 0;
    let lists = alleles.split_inclusive(|allele| {
        bytes = if bytes >= LIST_BYTES.get() { 0 } else { bytes } + 2 * allele.to_string().len();
        bytes >= LIST_BYTES.get()
    });
    for list in lists {
        let query = Query {
            question: question.clone(),
            alleles: Some(list.into()),
            samples: samples.clone(),
            // The user's own question has refused unknown samples, unless she has them skipped.
            skips_unknown: true,
            ..Query::default()
        };
        let mut answers = holders.ask(reach, query.selection())?;
        Findings::take_from(&mut answers)?;
        for_each_row(&answers, |row| visit(NamedAllele::of(row).key(), row))?;
    }
    Ok(())
}
