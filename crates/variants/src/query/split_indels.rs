//! Judges the carriers of an indel by the reads of all of its spellings in a [repeat](crate::repeats).
//!
//! An answer about regions has a row for each spelling. In one of them, a carrier may fall short of a filter, and the indel
//! may look new, rare or absent from the background. So the holders also send the lines that may only lack reads. If
//! several spellings of an indel have rows, the question is put again, and each of those rows takes the others' reads. A
//! carrier then keeps one line, the first of hers that passes so, with that call, frequency and background.
//!
//! A job that lists the indel has added up its reads in the first row. Lines keep their calls then, and only the upper
//! bounds, the parents and the background go by that row.

use super::alleles::{AlleleKey, Findings, NamedAllele};
use super::carriers::BACKGROUND_COLUMNS;
use super::client::options_of;
use super::filters::Filters;
use super::frame::{Frame, Value};
use super::names::SampleNames;
use super::partial::IfPartial;
use super::series::for_each_in;
use super::spellings::{Amendment, all_spellings, for_each_row_of, totals_of};
use super::{Query, Question};
use crate::output::CallFilter;
use crate::repeats::are_cut_between;
use crate::sites::change;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Holders, Reach, Result, Threshold, disk};
use sluice_pileups::pileup::{Change, Counts, Elsewhere};
use sluice_pileups::reference::Reference;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

/// Frames are checked together until they have so many indels, or are so many.
const INDELS_AT_ONCE: Threshold<usize> = Threshold::new(10_000, 4);
const FRAMES_AT_ONCE: usize = 256;
/// A question is put again about so many cells at most, since each is sent along with it.
const CELLS_AT_ONCE: Threshold<usize> = Threshold::new(1 << 20, 16);

/// Returns the frames of a query's carriers, less the lines that fail once all spellings count.
pub(super) fn recheck(
    holders: &mut dyn Holders,
    query: &Query,
    answers: Vec<PathBuf>,
    if_partial: IfPartial,
) -> Result<Vec<PathBuf>> {
    if !query.filters.rechecks_indels {
        return Ok(answers);
    }
    let path = holders.scratch().join("rechecked");
    let out = BufWriter::new(File::create(&path).map_err(disk(&path))?);
    let mut check = Recheck {
        holders,
        query,
        if_partial,
        reference: ReferenceState::Unopened,
        counts_mates_once: false,
        served: FxHashSet::default(),
        out,
        path,
    };
    let mut frames = Vec::new();
    let mut indels = FxHashSet::default();
    for_each_in(&answers, |frame: Frame| {
        let lines = frame.lines().map_err(disk(&check.path))?;
        indels.extend(lines.iter().filter_map(|line| indel_of(line)));
        frames.push(frame);
        if indels.len() < INDELS_AT_ONCE.get() && frames.len() < FRAMES_AT_ONCE {
            return Ok(());
        }
        check.pass_on(std::mem::take(&mut frames), &std::mem::take(&mut indels))
    })?;
    check.pass_on(frames, &indels)?;
    check.out.flush().map_err(disk(&check.path))?;
    Ok(vec![check.path])
}

/// The allele of a carrier's line, if it is an indel.
fn indel_of(line: &[Value<'_>]) -> Option<NamedAllele> {
    use Value::{Integer, Text};
    let &[Text(contig), Integer(position), Text(reference), Text(allele), ..] = line else {
        return None;
    };
    let change = change(reference.as_bytes(), allele.as_bytes())
        .filter(|change| !matches!(change, Change::Snv(_)))?;
    Some(NamedAllele { contig: contig.into(), position, reference: reference.into(), change })
}

fn sample_of<'v>(line: &[Value<'v>]) -> &'v str {
    if let Some(Value::Text(sample)) = line.get(4) { sample } else { "" }
}

/// It is opened only for an answer that has an indel.
enum ReferenceState {
    Unopened,
    Open(Box<Reference>),
    Lacking,
}

struct Recheck<'a> {
    holders: &'a mut dyn Holders,
    query: &'a Query,
    if_partial: IfPartial,
    reference: ReferenceState,
    /// This is known once the reference is open.
    counts_mates_once: bool,
    /// The carriers who have got their line, each with the indel's first spelling.
    served: FxHashSet<(AlleleKey, String)>,
    out: BufWriter<File>,
    path: PathBuf,
}

/// The spellings of one indel that have rows, from left to right. The first stands for all.
type Family = Vec<NamedAllele>;

/// How the lines of a family's spelling are judged. Each has the first spelling.
enum Judged {
    /// By the row of that.
    AsListed(AlleleKey),
    /// By their own row, with the reads of the others.
    Jointly(AlleleKey),
}

/// What the question has given when it was put again.
#[derive(Default)]
struct Verdicts {
    spellings: FxHashMap<AlleleKey, Judged>,
    frames: Vec<Frame>,
}

impl Recheck<'_> {
    fn pass_on(&mut self, frames: Vec<Frame>, indels: &FxHashSet<NamedAllele>) -> Result<()> {
        let families = self.families(indels)?;
        let verdicts = self.judge(&families)?;
        let mut passing = FxHashMap::default();
        for frame in &verdicts.frames {
            for line in frame.lines().map_err(disk(&self.path))? {
                passing.insert((indel_of(&line).map(|indel| indel.key()), sample_of(&line)), line);
            }
        }
        // Only a family that these frames go on with can meet the same carrier again.
        self.served.retain(|(first, _)| verdicts.spellings.contains_key(first));
        let renewed =
            if self.query.comparison.background.is_empty() { 0 } else { BACKGROUND_COLUMNS };
        for frame in &frames {
            let mut kept = frame.without_last_column();
            for line in frame.lines().map_err(disk(&self.path))? {
                let Some((last, line)) = line.split_last() else { continue };
                let passes_alone = matches!(last, Value::Integer(1));
                let key = indel_of(line).map(|indel| indel.key());
                let sample = sample_of(line);
                match key.as_ref().and_then(|key| verdicts.spellings.get(key)) {
                    Some(Judged::Jointly(first)) => {
                        if let Some(joint) = passing.get(&(key, sample))
                            && self.served.insert((first.clone(), sample.into()))
                        {
                            kept.push(joint.iter().copied());
                        }
                    }
                    _ if !passes_alone => {}
                    Some(Judged::AsListed(first)) => {
                        if let Some(joint) = passing.get(&(Some(first.clone()), sample)) {
                            kept.push(line[..line.len() - renewed].iter().copied());
                            kept.push(joint[joint.len() - renewed..].iter().copied());
                        }
                    }
                    None => kept.push(line.iter().copied()),
                }
            }
            kept.write(&mut self.out).map_err(disk(&self.path))?;
        }
        Ok(())
    }

    fn judge(&mut self, mut families: &[Family]) -> Result<Verdicts> {
        let mut verdicts = Verdicts::default();
        // The first family shows how many cells a row has.
        let mut row_cells = CELLS_AT_ONCE.get();
        while !families.is_empty() {
            let mut cells = 0;
            let has_room = |family: &&Family| {
                let each = row_cells
                    + family[0].reference.len()
                    + CELLS_AT_ONCE.get() / INDELS_AT_ONCE.get();
                cells += family.len() * each;
                cells <= CELLS_AT_ONCE.get()
            };
            let count = families.iter().take_while(has_room).count().max(1);
            let some;
            (some, families) = families.split_at(count);
            let rows = self.cells_of(&some.concat())?;
            row_cells = rows.values().next().map_or(0, Vec::len);
            self.judge_by_cells(some, &rows, &mut verdicts)?;
        }
        Ok(verdicts)
    }

    fn judge_by_cells(
        &mut self,
        families: &[Family],
        rows: &FxHashMap<AlleleKey, Vec<Counts>>,
        verdicts: &mut Verdicts,
    ) -> Result<()> {
        let (mut listed, mut unlisted) = (Vec::new(), Vec::new());
        for family in families {
            let own = family.iter().map(|spelling| rows.get(&spelling.key()).map(Vec::as_slice));
            let Some(own) = Option::<Vec<_>>::from_iter(own) else { continue };
            let mut of_job = own[0].iter().map(|cell| cell.elsewhere);
            let judged = if of_job.clone().all(|reads| reads == Elsewhere::NotSought) {
                let amendments = (0..own.len()).map(|place| self.amendment_of(&own, place));
                unlisted.extend(family.iter().cloned().zip(amendments));
                Judged::Jointly
            } else if self.query.amends_cohort()
                && of_job.any(|reads| matches!(reads, Elsewhere::Reads(_)))
            {
                listed.push((family[0].clone(), Amendment::default()));
                Judged::AsListed
            } else {
                // Nothing is compared, or the job has withheld its calls.
                continue;
            };
            let spellings = family.iter().map(|spelling| (spelling.key(), judged(family[0].key())));
            verdicts.spellings.extend(spellings);
        }
        let Filters { bounds, calls, .. } = self.query.filters;
        let of_unlisted = Filters { bounds, calls, ..Filters::default() };
        verdicts.frames.extend(self.ask_again(unlisted, of_unlisted)?);
        // A carrier's call has passed in its own row. Only a new mutation needs the family's calls in the first.
        let calls = self.query.comparison.parents.as_ref().map_or(CallFilter::default(), |_| calls);
        let of_listed = Filters { bounds: bounds.only_upper(), calls, ..Filters::default() };
        verdicts.frames.extend(self.ask_again(listed, of_listed)?);
        Ok(())
    }

    /// Those of some indels that have rows for several spellings.
    fn families(&mut self, indels: &FxHashSet<NamedAllele>) -> Result<Vec<Family>> {
        if !indels.is_empty() && matches!(self.reference, ReferenceState::Unopened) {
            let opened = options_of(self.holders).and_then(|options| {
                self.counts_mates_once = options.pileup.count_mates_once;
                Reference::of_user(&options.reference, options.prepared.0.reference)
            });
            self.reference = match opened {
                Ok(reference) => ReferenceState::Open(Box::new(reference)),
                Err(failure) => {
                    let lack = format!(
                        "an indel may seem new or rare, or lack a carrier, since reads show it at another position, which \
                         only the job's reference can tell ({failure}); put it on this machine"
                    );
                    self.if_partial.apply(self.holders, &lack)?;
                    ReferenceState::Lacking
                }
            };
        }
        let ReferenceState::Open(reference) = &self.reference else { return Ok(Vec::new()) };
        let mut families = all_spellings(reference, indels.iter())?;
        let mut seen = FxHashSet::default();
        families.retain(|family| family.len() > 1 && seen.insert(family[0].key()));
        let with_rows = totals_of(self.holders, Reach::Rows, &families.concat())?;
        for family in &mut families {
            family.retain(|spelling| with_rows.contains_key(&spelling.key()));
        }
        families.retain(|family| family.len() > 1);
        Ok(families)
    }

    /// The cells of some rows, for the samples that an amendment has.
    fn cells_of(&mut self, alleles: &[NamedAllele]) -> Result<FxHashMap<AlleleKey, Vec<Counts>>> {
        let everyone = &SampleNames::default();
        let samples = if self.query.amends_cohort() { everyone } else { &self.query.samples };
        let mut rows = FxHashMap::default();
        for_each_row_of(
            self.holders,
            Reach::Rows,
            Question::Rows,
            samples,
            alleles,
            |key, row| {
                rows.insert(key, row.counts.to_vec());
            },
        )?;
        Ok(rows)
    }

    /// What a family's other `rows` add to the one at a `place`.
    fn amendment_of(&self, rows: &[&[Counts]], place: usize) -> Amendment {
        let (first, last) = (rows[0], rows[rows.len() - 1]);
        let cell = |sample: usize| {
            let mut sum = Elsewhere::Reads(0);
            let others = rows[..place].iter().chain(&rows[place + 1..]);
            others.for_each(|row| sum.add(row[sample].allele_reads()));
            let may_be_doubled = self.counts_mates_once
                && sum.reads() > 0
                && are_cut_between(first[sample].site, last[sample].site);
            if may_be_doubled { Elsewhere::Uncalled(sum.reads()) } else { sum }
        };
        Amendment { cells: (0..first.len()).map(cell).collect(), share: None }
    }

    fn ask_again(
        &mut self,
        amended: Vec<(NamedAllele, Amendment)>,
        filters: Filters,
    ) -> Result<Vec<Frame>> {
        let mut frames = Vec::new();
        if amended.is_empty() {
            return Ok(frames);
        }
        let (alleles, amendments) = amended.into_iter().unzip();
        let query = Query {
            regions: Vec::new(),
            region_files: Vec::new(),
            alleles: Some(alleles),
            amendments,
            filters,
            ..self.query.clone()
        };
        let mut answers = self.holders.ask(Reach::Rows, query.selection())?;
        Findings::take_from(&mut answers)?;
        for_each_in(&answers, |frame| {
            frames.push(frame);
            Ok(())
        })?;
        Ok(frames)
    }
}
