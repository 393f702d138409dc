//! Keeps an indel from looking new, rare or absent from the background only because others' reads show it elsewhere in
//! its [repeat](crate::repeats).
//!
//! An answer about regions has a row for each spelling. If several spellings of one indel have rows, the question is put
//! again about all of them together. A carrier keeps its line only if the indel is still rare or new then, and gets that
//! background. Its other columns stay those of its row, and so does all else that decides about the line.

use super::alleles::{AlleleKey, Findings, NamedAllele};
use super::carriers::BACKGROUND_COLUMNS;
use super::client::options_of;
use super::filters::Filters;
use super::frame::{Frame, Value};
use super::names::SampleNames;
use super::series::for_each_in;
use super::spellings::{Amendment, all_spellings, for_each_row_of, totals_of};
use super::{Query, Question};
use crate::output::CallFilter;
use crate::sites::change;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Holders, Reach, Result, disk};
use sluice_pileups::pileup::{Change, Elsewhere};
use sluice_pileups::reference::Reference;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

/// Frames are checked together until they have so many indels, or are so many.
const INDELS_AT_ONCE: usize = 10_000;
const FRAMES_AT_ONCE: usize = 256;
/// A question is put again about so many cells at most, since each is sent along with it.
const CELLS_AT_ONCE: usize = 1 << 20;

/// Returns the frames of a query's carriers, less the lines that fail once all spellings count.
pub(super) fn recheck(
    holders: &mut dyn Holders,
    query: &Query,
    answers: Vec<PathBuf>,
) -> Result<Vec<PathBuf>> {
    let compares = query.comparison.is_given() || query.filters.bounds.has_upper();
    if !compares || query.alleles.is_some() {
        return Ok(answers);
    }
    let path = holders.scratch().join("rechecked");
    let out = BufWriter::new(File::create(&path).map_err(disk(&path))?);
    let mut check = Recheck { holders, query, reference: ReferenceState::Unopened, out, path };
    let mut frames = Vec::new();
    let mut indels = FxHashSet::default();
    for_each_in(&answers, |frame: Frame| {
        let lines = frame.lines().map_err(disk(&check.path))?;
        indels.extend(lines.iter().filter_map(|line| indel_of(line)));
        frames.push(frame);
        if indels.len() < INDELS_AT_ONCE && frames.len() < FRAMES_AT_ONCE {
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

fn sample_of(line: &[Value<'_>]) -> Option<String> {
    if let Some(Value::Text(sample)) = line.get(4) { Some((*sample).into()) } else { None }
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
    reference: ReferenceState,
    out: BufWriter<File>,
    path: PathBuf,
}

/// The spellings of one indel that have rows, from left to right. The first stands for all.
type Family = Vec<NamedAllele>;

impl Recheck<'_> {
    fn pass_on(&mut self, frames: Vec<Frame>, indels: &FxHashSet<NamedAllele>) -> Result<()> {
        let mut homes = FxHashMap::<AlleleKey, AlleleKey>::default();
        let mut joint = Vec::new();
        let mut waiting = Vec::new();
        let mut cells = 0;
        for family in self.families(indels)? {
            let Some(amendment) = self.amendment_of(&family)? else { continue };
            homes.extend(family.iter().map(|spelling| (spelling.key(), family[0].key())));
            cells += amendment.cells.len() + family[0].reference.len();
            waiting.push((family[0].clone(), amendment));
            if cells >= CELLS_AT_ONCE {
                joint.extend(self.ask_again(std::mem::take(&mut waiting))?);
                cells = 0;
            }
        }
        joint.extend(self.ask_again(waiting)?);

        let mut passing = FxHashMap::default();
        for frame in &joint {
            for line in frame.lines().map_err(disk(&self.path))? {
                passing.insert((indel_of(&line).map(|indel| indel.key()), sample_of(&line)), line);
            }
        }
        let renewed =
            if self.query.comparison.background.is_empty() { 0 } else { BACKGROUND_COLUMNS };
        for mut frame in frames {
            if !homes.is_empty() {
                let mut kept = frame.without_lines();
                for line in frame.lines().map_err(disk(&self.path))? {
                    let Some(home) = indel_of(&line).and_then(|indel| homes.get(&indel.key()))
                    else {
                        kept.push(line);
                        continue;
                    };
                    if let Some(together) = passing.get(&(Some(home.clone()), sample_of(&line))) {
                        kept.push(line[..line.len() - renewed].iter().copied());
                        kept.push(together[together.len() - renewed..].iter().copied());
                    }
                }
                frame = kept;
            }
            frame.write(&mut self.out).map_err(disk(&self.path))?;
        }
        Ok(())
    }

    /// Those of some indels that have rows for several spellings.
    fn families(&mut self, indels: &FxHashSet<NamedAllele>) -> Result<Vec<Family>> {
        if !indels.is_empty() && matches!(self.reference, ReferenceState::Unopened) {
            let opened = options_of(self.holders).and_then(|options| {
                Reference::of_user(&options.reference, options.prepared.0.reference)
            });
            self.reference = match opened {
                Ok(reference) => ReferenceState::Open(Box::new(reference)),
                Err(failure) => {
                    self.holders.warn(&format!(
                        "an indel may seem new or rare since others' reads show it at another position, which only the \
                         job's reference can tell ({failure}); put it on this machine"
                    ));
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

    /// What the other rows add to a family's first. There is nothing to go by if the job has withheld its calls.
    fn amendment_of(&mut self, family: &Family) -> Result<Option<Amendment>> {
        let mut cells = Vec::new();
        let mut of_job = Vec::new();
        let everyone = &SampleNames::default();
        for_each_row_of(
            self.holders,
            Reach::Rows,
            Question::Rows,
            everyone,
            family,
            |key, row| {
                cells.resize(row.counts.len(), Elsewhere::Reads(0));
                if key == family[0].key() {
                    of_job.extend(row.counts.iter().map(|cell| cell.elsewhere));
                } else {
                    cells
                        .iter_mut()
                        .zip(row.counts)
                        .for_each(|(sum, cell)| sum.add(cell.allele_reads()));
                }
            },
        )?;
        Ok(if of_job.iter().all(|own| *own == Elsewhere::NotSought) {
            Some(Amendment { cells, share: None })
        } else {
            // A job that lists the indel has added up its reads already.
            of_job.iter().any(|own| matches!(own, Elsewhere::Reads(_))).then(Amendment::default)
        })
    }

    fn ask_again(&mut self, amended: Vec<(NamedAllele, Amendment)>) -> Result<Vec<Frame>> {
        let mut frames = Vec::new();
        if amended.is_empty() {
            return Ok(frames);
        }
        let (alleles, amendments) = amended.into_iter().unzip();
        // A carrier's call has passed in its own row. Only a new mutation needs the calls of all spellings together.
        let calls = match self.query.comparison.parents {
            Some(_) => self.query.filters.calls,
            None => CallFilter::default(),
        };
        let query = Query {
            regions: Vec::new(),
            names: Vec::new(),
            region_files: Vec::new(),
            alleles: Some(alleles),
            amendments,
            filters: Filters { bounds: self.query.filters.bounds.only_upper(), calls, page: None },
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
