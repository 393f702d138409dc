//! A part's answer to `--carriers`: frames with a line for each sample whose own reads meet the job's thresholds.
//!
//! The lines come from the version's calls if those will do, and otherwise from the rows' cells. The counts' columns
//! are named as in a Parquet output.

use super::frame::{Frame, Kind, Value};
use super::mistake;
use super::names::Samples;
use super::pedigree::Pedigree;
use super::piece::{Piece, too_old};
use super::plan::Plan;
use crate::output::{AlleleCount, Caller, Carrier, Genotype, Row, View};
use crate::ploidy::Ploidy;
use rayon::iter::{IntoParallelRefIterator, IntoParallelRefMutIterator, ParallelIterator};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result, Threshold};
use sluice_pileups::pileup::{Change, Counts};
use std::io::{self, Write};

/// One thread makes a frame of about so many lines.
const LINES_PER_FRAME: Threshold<usize> = Threshold::new(4 << 10, 3);
/// So many of a line's last columns are of the background, if there is one.
pub const BACKGROUND_COLUMNS: usize = 4;

/// The samples that carriers are set beside, in the user's words.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Comparison {
    /// If present, only new mutations are meant.
    pub parents: Option<Pedigree>,
    pub background: Vec<String>,
}

/// The same as columns of a plan.
#[derive(Serialize, Deserialize)]
pub struct Compared {
    /// So many of the first columns are the chosen samples. The others are only read.
    pub chosen: usize,
    /// If only new mutations are meant: each child, its father and its mother, by the child.
    trios: Option<Vec<[usize; 3]>>,
    background: Vec<usize>,
}

impl Comparison {
    pub fn is_given(&self) -> bool {
        self.parents.is_some() || !self.background.is_empty()
    }

    /// Adds to the `chosen` samples the others of `all` that have to be read. Unless it `keeps_all` of those, it drops
    /// the ones who can have no line.
    pub fn widen<'n>(
        &'n self,
        chosen: &mut Vec<&'n str>,
        all: &[&'n str],
        keeps_all: bool,
        skips_unknown: bool,
        warnings: &mut Vec<String>,
    ) -> Result<Compared> {
        let known = FxHashSet::from_iter(all.iter().copied());
        let listed = super::names::lines_among(&self.background, &known);
        let background = super::names::only_known(
            "--background",
            listed,
            &known,
            skips_unknown.then_some(warnings),
        )?;
        if background.is_empty() && !self.background.is_empty() {
            return Err(Failure::Input(
                "--background: this job has none of these samples; spell them as it does".into(),
            ));
        }
        let mut trios = Vec::new();
        if let Some(pedigree) = &self.parents {
            trios = trios_among(pedigree, chosen, &known, warnings)?;
            if !keeps_all {
                *chosen = trios.iter().map(|[child, ..]| *child).collect();
            }
        }
        let count = chosen.len();
        let mut columns = FxHashMap::from_iter(chosen.iter().copied().zip(0..));
        let mut column_of = |name: &'n str| {
            *columns.entry(name).or_insert_with(|| {
                chosen.push(name);
                chosen.len() - 1
            })
        };
        let trios = trios.into_iter().map(|trio| trio.map(&mut column_of)).collect();
        let mut background = Vec::from_iter(background.into_iter().map(column_of));
        background.sort_unstable();
        background.dedup();
        Ok(Compared { chosen: count, trios: self.parents.as_ref().map(|_| trios), background })
    }
}

/// Those of some samples whose parents are both known, each with them.
fn trios_among<'n>(
    pedigree: &'n Pedigree,
    samples: &[&'n str],
    known: &FxHashSet<&str>,
    warnings: &mut Vec<String>,
) -> Result<Vec<[&'n str; 3]>> {
    pedigree.check_columns(|name| known.contains(name))?;
    let (mut trios, mut orphans) = (Vec::new(), Vec::new());
    for &child in samples {
        match pedigree.parents_of(child) {
            [Some(father), Some(mother)] if known.contains(father) && known.contains(mother) => {
                trios.push([child, father, mother]);
            }
            [None, None] => {}
            _ => orphans.push(child),
        }
    }
    if trios.is_empty() {
        return Err(Failure::Input(
            "--de-novo: none of the samples has both of its parents in the output; spell the \
             pedigree's names as the output does"
                .into(),
        ));
    }
    if let [first, ..] = orphans[..] {
        let count = orphans.len();
        warnings.push(format!(
            "--de-novo leaves out {count} of the children, such as {first}, since the output lacks a parent"
        ));
    }
    let is_missed =
        |child: &&str| !known.contains(child) && pedigree.parents_of(child) != [None; 2];
    if let Some(first) = pedigree.people().find(is_missed) {
        warnings.push(format!("the pedigree has children that the output lacks, such as {first}"));
    }
    Ok(trios)
}

impl Compared {
    fn fits(&self, columns: usize) -> bool {
        let mut all = self.trios.iter().flatten().flatten().chain(&self.background);
        self.chosen <= columns && all.all(|column| *column < columns)
    }

    /// Whether a sample's parents let it have a line.
    fn passes(&self, plan: &Plan, row: &Row<'_>, sample: usize) -> bool {
        let Some(trios) = &self.trios else { return true };
        let Ok(place) = trios.binary_search_by_key(&sample, |[child, ..]| *child) else {
            return false;
        };
        let lacks_it = |parent: &usize| {
            row.genotype_of(*parent).is_some_and(|genotype| {
                matches!(genotype.count(), AlleleCount { copies: 0, called: 1.. })
                    && plan.filters.calls.trusts(&row.counts[*parent], genotype.quality)
            })
        };
        let ploidies = trios[place].map(|one| row.cells.ploidy_of((row.contig, row.position), one));
        let [_, father, mother] = trios[place];
        // A son has his X from his mother alone, and his Y from his father.
        let sources: &[usize] = match ploidies.map(|ploidy| ploidy.unwrap_or(2)) {
            [1, 0 | 1, 2] => &[mother],
            [1, 1 | 2, 0] => &[father],
            _ => &[father, mother],
        };
        sources.iter().all(lacks_it)
    }

    /// The background's samples with any depth, their reads for the allele, their depth, and its highest fraction.
    fn background_of<'v>(&self, row: &Row<'_>) -> impl Iterator<Item = Value<'v>> {
        let cells = self.background.iter().map(|column| &row.counts[*column]);
        let cells = cells.filter(|cell| cell.site.depth > 0);
        let reads = |cell: &Counts| cell.reads_in_any_spelling().min(cell.site.depth);
        let fraction = |cell: &Counts| reads(cell) as f64 / cell.site.depth as f64;
        let values: [_; BACKGROUND_COLUMNS] = [
            Value::Integer(cells.clone().count() as u64),
            Value::Integer(cells.clone().map(reads).sum()),
            Value::Integer(cells.clone().map(|cell| cell.site.depth).sum()),
            cells.map(fraction).reduce(f64::max).map_or(Value::Missing, Value::Float),
        ];
        values.into_iter().filter(|_| !self.background.is_empty())
    }
}

/// A sample that gets a line, unless its call fails the filter.
struct Line<'a> {
    sample: &'a str,
    counts: &'a Counts,
    genotype: Option<Genotype>,
}

fn empty_frame(plan: &Plan) -> Frame {
    let integer = |title: &str| (title.to_owned(), Kind::Integer);
    let text = |title: &str| (title.to_owned(), Kind::Text);
    let mut columns = vec![text("chrom"), integer("pos"), text("ref"), text("alt"), text("sample")];
    columns
        .extend(["depth", "ref_forward", "ref_reverse", "alt_forward", "alt_reverse"].map(integer));
    if plan.has_genotypes {
        columns.extend([text("genotype"), integer("genotype_quality")]);
    }
    let of_cohort = plan.shows_cohort.then(String::new);
    for suffix in plan.frequencies.iter().flat_map(|groups| &groups.suffixes).chain(&of_cohort) {
        columns.extend(["AC", "AN"].map(|key| integer(&format!("{key}{suffix}"))));
        columns.push((format!("AF{suffix}"), Kind::Float));
    }
    columns.extend(plan.names.as_ref().map(|_| text("name")));
    if plan.compared.as_ref().is_some_and(|compared| !compared.background.is_empty()) {
        columns.extend(["background_samples", "background_reads", "background_depth"].map(integer));
        columns.push(("background_max_fraction".into(), Kind::Float));
    }
    columns.extend(plan.filters.rechecks_indels.then(|| integer("passes_alone")));
    Frame::new(columns)
}

/// Adds a row's lines.
fn push<'a>(
    frame: &mut Frame,
    plan: &Plan,
    row: &Row<'_>,
    lines: impl Iterator<Item = Line<'a>>,
) -> io::Result<()> {
    let filter = &plan.filters.calls;
    let is_too_rare = row.cohort.is_some_and(|cohort| !plan.filters.bounds.take(cohort));
    let needs_a_call = plan.compared.as_ref().is_some_and(|compared| compared.trios.is_some());
    let passes = |Line { counts, genotype, .. }: &Line<'_>| {
        let quality = genotype.as_ref().and_then(|genotype| genotype.quality);
        let is_called = || genotype.as_ref().is_some_and(|genotype| genotype.count().copies > 0);
        !is_too_rare
            && filter.trusts(counts, quality)
            && filter.has_fraction(counts)
            && (!needs_a_call || is_called())
    };
    // Reads at other spellings can mend each of those failures but a low depth.
    let is_rechecked = plan.filters.rechecks_indels && !matches!(row.change, Change::Snv(_));
    let may_pass = |line: &Line<'_>| {
        passes(line) || is_rechecked && line.counts.site.depth >= filter.min_depth
    };
    let mut lines = lines.filter(may_pass).peekable();
    if lines.peek().is_none() {
        return Ok(());
    }
    let [reference, allele] = [row.reference()?, row.allele()?];
    let [reference, allele] = [&reference, &allele].map(|text| String::from_utf8_lossy(text));
    let place = [Value::Text(row.contig), Value::Integer(row.position)];
    let before = [place, [&*reference, &*allele].map(Value::Text)].concat();

    let of_cohort = row.cohort.filter(|_| plan.shows_cohort);
    let mut after = Vec::new();
    for count in plan.frequencies_of(row).into_iter().chain(of_cohort) {
        after.extend([count.copies, count.called].map(|number| Value::Integer(number.into())));
        after.push(count.frequency().map_or(Value::Missing, Value::Float));
    }
    let name = plan.names.as_ref().map(|names| names.at(row.contig, row.position));
    after.extend(name.map(|name| name.map_or(Value::Missing, Value::Text)));
    after.extend(plan.compared.iter().flat_map(|compared| compared.background_of(row)));

    for (number, line) in lines.enumerate() {
        let passes_alone = plan.filters.rechecks_indels.then(|| passes(&line));
        let Line { sample, counts: Counts { site, allele, .. }, genotype } = line;
        let share = |frame: &mut Frame, values: &[Value<'_>]| match number {
            0 => frame.push(values.iter().copied()),
            _ => frame.repeat(values.len()),
        };
        share(frame, &before);
        frame.push([Value::Text(sample)]);
        let [forward, reverse] = site.reference;
        frame.push([site.depth, forward, reverse, allele[0], allele[1]].map(Value::Integer));
        if let Some(Genotype { name, quality, .. }) = genotype {
            let quality = quality.map_or(Value::Missing, |own| Value::Integer(own.into()));
            frame.push([Value::Text(name), quality]);
        }
        share(frame, &after);
        frame.push(passes_alone.map(|passes| Value::Integer(passes.into())));
    }
    Ok(())
}

/// A frame as it is sent, which is nothing if it has no line.
fn written(frame: &Frame) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if !frame.is_empty() {
        frame.write(&mut bytes)?;
    }
    Ok(bytes)
}

pub fn answer(piece: &Piece<'_>, out: &mut dyn Write) -> io::Result<()> {
    let plan = piece.plan;
    let thresholds = plan.thresholds.as_ref().ok_or_else(too_old)?;
    if piece.preamble.is_some() {
        empty_frame(plan).write(out)?;
    }
    if let Some(view) = piece.with_calls {
        return answer_from_calls(piece, view, out);
    }
    piece.fold(
        |run| {
            let compared = plan.compared.as_ref();
            if compared.is_some_and(|compared| !compared.fits(run.names.len())) {
                return Err(mistake("these are not the job's samples"));
            }
            let chosen = compared.map_or(run.names.len(), |compared| compared.chosen);
            let mut frame = empty_frame(plan);
            run.for_each_row(&mut |row| {
                let has_line = |sample: &usize| {
                    thresholds.make_a_carrier(&row.counts[*sample])
                        && compared.is_none_or(|compared| compared.passes(plan, &row, *sample))
                };
                let line = |sample: usize| Line {
                    sample: run.names[sample],
                    counts: &row.counts[sample],
                    genotype: row.genotype_of(sample),
                };
                push(&mut frame, plan, &row, (0..chosen).filter(has_line).map(line))
            })?;
            written(&frame)
        },
        |written| out.write_all(&written),
    )
}

fn answer_from_calls(piece: &Piece<'_>, view: &View<'_>, out: &mut dyn Write) -> io::Result<()> {
    let (plan, table) = (piece.plan, view.style().genotypes.as_ref());
    let sexes = table.map(Ploidy::sexes).unwrap_or_default();
    let mut columns = None;
    view.for_carriers(&plan.places, |mut rows| {
        if !matches!(plan.samples, Samples::All) && columns.is_none() && !rows.is_empty() {
            columns = Some(FxHashMap::from_iter(piece.columns()?.0.into_iter().zip(0..)));
        }
        if let Some(columns) = &columns {
            rows.par_iter_mut().for_each(|(_, carriers)| {
                carriers.retain(|carrier| columns.contains_key(carrier.sample));
                carriers.sort_by_cached_key(|carrier| -> u32 { columns[carrier.sample] });
            });
        }
        let mut lines = 0;
        let shares = Vec::from_iter(rows.split_inclusive(|(_, carriers)| {
            lines = if lines >= LINES_PER_FRAME.get() { 0 } else { lines } + carriers.len();
            lines >= LINES_PER_FRAME.get()
        }));
        // One frame is not worth starting the threads.
        let frame = |rows: &&[_]| frame_of_calls(plan, (table, &sexes), rows);
        let frames: Vec<_> = match shares.len() {
            ..=1 => shares.iter().map(frame).collect::<io::Result<_>>()?,
            _ => shares.par_iter().map(frame).collect::<io::Result<_>>()?,
        };
        frames.iter().try_for_each(|written| out.write_all(written))
    })
}

fn frame_of_calls(
    plan: &Plan,
    (table, sexes): (Option<&Ploidy>, &[&str]),
    rows: &[(Row<'_>, Vec<Carrier<'_>>)],
) -> io::Result<Vec<u8>> {
    let mut frame = empty_frame(plan);
    for (row, carriers) in rows {
        let caller = Caller::of(row.change);
        let of_all = table.and_then(|table| table.shared_at(row.contig, row.position, sexes));
        let lines = carriers.iter().map(|Carrier { sample, counts }| {
            let own =
                || table.map(|table| table.at(row.contig, row.position, table.sex_of(sample)));
            let ploidy = of_all.or_else(own);
            Line { sample, counts, genotype: ploidy.map(|ploidy| caller.call(counts, ploidy)) }
        });
        push(&mut frame, plan, row, lines)?;
    }
    written(&frame)
}
