//! Makes the summary of a range from an earlier one, and from the samples that have changed since.
//!
//! A window in which none of those has a record is copied as it is, or is left to the summary that has it if that stays
//! under the new one. In any other, the earlier alleles
//! and the changes are merged in the order of the output, a chunk at a time.

use super::file::{Manifest, RowsOf, Summary, Table, TableSize, TableWriter};
use super::stray_shares::StrayShares;
use super::tally::{Detail, Side, Tally, Term};
use super::{Support, unreadable};
use crate::Variants;
use crate::output::preamble;
use crate::repeats::Shifter;
use sluice_mapreduce::cohort::Update;
use sluice_mapreduce::{KeyRange, PartitionContext, Result, disk, unwritable};
use sluice_pileups::pileup::{Sign, SiteSums};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LetterReader, WIDTH, Window, WindowLetters};
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, BufWriter, Seek, Write};

pub fn summarize(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    update: &Update<'_>,
    out: &mut dyn Write,
) -> Result<()> {
    let (workspace, mut contigs) = (partition.workspace, BTreeSet::new());
    let with_sites = || options.windows_with_sites(partition.keys).map(BTreeSet::from_iter);

    // The rows are made beside the sums, but are stored after them.
    let mut spool = tempfile::spooled_tempfile_in(workspace.memory_bytes / 8, &workspace.folder);
    let mut pass = Pass::new(options, Detail::All, &mut *out, BufWriter::new(&mut spool));
    match update.earlier().map(Summary::open).transpose()? {
        Some(earlier) => {
            (pass.earlier_sums, pass.earlier_rows) =
                (earlier.sums()?, earlier.rows(RowsOf::Cohort)?);
            pass.kept_bytes = update.kept_bytes();
            if pass.kept_bytes > 0 {
                contigs.extend(earlier.manifest.contigs.into_keys());
            }
        }
        None => pass.lacking_sites = with_sites()?,
    }
    let spans = spans(options, partition.keys);
    for span in &spans {
        let (before, after) = (&mut update.before(span)?, &mut update.after(span)?);
        let before = Side::new(options, workspace, Sign::Minus, before);
        let after = Side::new(options, workspace, Sign::Plus, after);
        let mut again = match options.takes_spellings() {
            true => Some((update.before(span)?, update.after(span)?)),
            false => None,
        };
        let mut shares = Vec::new();
        if let Some((before, after)) = &mut again {
            shares.push(StrayShares::new(workspace, Sign::Minus, before));
            shares.push(StrayShares::new(workspace, Sign::Plus, after));
        }
        pass.run(reference, span, &mut [before, after], &mut shares)?;
    }
    let (sums, rows) = pass.finish(&mut contigs)?;
    spool.rewind().map_err(disk(&workspace.folder))?;
    io::copy(&mut spool, out).map_err(unwritable)?;

    let mut pass = Pass::new(options, Detail::Rows, io::sink(), &mut *out);
    pass.lacking_sites = with_sites()?;
    for span in &spans {
        if let Some(fresh) = &mut update.fresh(span)? {
            pass.run(
                reference,
                span,
                &mut [Side::new(options, workspace, Sign::Plus, fresh)],
                &mut [],
            )?;
        }
    }
    let (_, fresh_rows) = pass.finish(&mut contigs)?;

    let named = |contig: u32| (contig, reference.contigs()[contig as usize].name.clone());
    let manifest = Manifest {
        preamble: partition.keys.start.is_none().then(|| text_of_preamble(options, reference)),
        style: options.style.0.clone(),
        keys: partition.keys.clone(),
        has_ids: options.keeps_ids(),
        has_callings: options.takes_spellings(),
        contigs: contigs.into_iter().map(named).collect(),
        sums,
        rows,
        fresh_rows,
    };
    manifest.write(out).map_err(unwritable)
}

/// The runs of a range's windows that the job needs. With regions, the store may have many more.
fn spans(options: &Variants, range: &KeyRange) -> Vec<KeyRange> {
    let Some(regions) = &options.prepared.0.regions else { return vec![KeyRange::ALL] };
    let keys = regions.windows().map(|window| u64::from_be_bytes(window.key()));
    let keys = Vec::from_iter(keys.filter(|key| range.contains(&key.to_be_bytes())));
    let bound = |key: u64| Some(key.to_be_bytes().into());
    let span = |run: &[u64]| KeyRange { start: bound(run[0]), end: bound(run[run.len() - 1] + 1) };
    keys.chunk_by(|key, next| *next <= key + 1).map(span).collect()
}

fn text_of_preamble(options: &Variants, reference: &Reference) -> String {
    let mut text = Vec::new();
    preamble(options, reference, &mut text).expect("a vector can grow");
    String::from_utf8(text).expect("it is made of strings")
}

/// One pass over the windows of a range, which makes their sums and their rows.
struct Pass<'a, S, R> {
    options: &'a Variants,
    earlier_sums: Table<'a>,
    earlier_rows: Table<'a>,
    /// The [`Update::kept_bytes`].
    kept_bytes: u64,
    /// The windows whose given sites have no row yet. They get one even where no read lies.
    lacking_sites: BTreeSet<Window>,
    tally: Tally<'a>,
    positions: Vec<SiteSums>,
    sums: TableWriter<S>,
    rows: TableWriter<R>,
}

impl<'a, S: Write, R: Write> Pass<'a, S, R> {
    fn new(options: &'a Variants, detail: Detail, sums: S, rows: R) -> Self {
        Pass {
            options,
            earlier_sums: Table::default(),
            earlier_rows: Table::default(),
            kept_bytes: 0,
            lacking_sites: BTreeSet::new(),
            tally: Tally::new(options, detail),
            positions: vec![SiteSums::default(); WIDTH as usize],
            sums: TableWriter::new(sums),
            rows: TableWriter::new(rows),
        }
    }

    fn run(
        &mut self,
        reference: &Reference,
        span: &KeyRange,
        sides: &mut [Side<'_>],
        shares: &mut [StrayShares<'_>],
    ) -> Result<()> {
        let letters = LetterReader::new(reference);
        loop {
            let mut next = self.lacking_sites.first().copied();
            for side in &mut *sides {
                next = next.into_iter().chain(side.next_window()?).min();
            }
            let is_due =
                |window: &Window| span.end.as_ref().is_none_or(|end| window.key()[..] < end[..]);
            let Some(window) = next.filter(is_due) else {
                return Ok(());
            };
            self.copy_earlier(next)?;
            self.lacking_sites.remove(&window);
            self.earlier_rows.skip(window);
            self.update_window(reference, &letters.read(window)?, sides, shares)?;
        }
    }

    /// Copies the windows before this one, or else all that are left.
    fn copy_earlier(&mut self, before: Option<Window>) -> Result<()> {
        self.sums.copy(&mut self.earlier_sums, before, self.kept_bytes)?;
        self.rows.copy(&mut self.earlier_rows, before, self.kept_bytes)
    }

    /// Ends the sums and the rows, and adds the numbers of their contigs to `contigs`.
    fn finish(mut self, contigs: &mut BTreeSet<u32>) -> Result<(TableSize, TableSize)> {
        self.copy_earlier(None)?;
        Ok((self.sums.finish(contigs)?, self.rows.finish(contigs)?))
    }

    fn update_window(
        &mut self,
        reference: &Reference,
        letters: &WindowLetters,
        sides: &mut [Side<'_>],
        shares: &mut [StrayShares<'_>],
    ) -> Result<()> {
        let Pass { options, earlier_sums, tally, positions, sums, rows, .. } = self;
        let window = letters.window;
        let mut shifter = Shifter::new(reference);
        match earlier_sums.next_of(window)? {
            Some(chunk) => chunk.positions(positions).ok_or_else(unreadable)?,
            None => positions.fill(SiteSums::default()),
        }
        sides.iter_mut().try_for_each(|side| side.add_to(tally, window))?;
        let mut listed = tally.take(letters, positions);
        sums.chunk.push_positions(positions, &letters.letters);
        sums.end_chunk(window)?;

        let given = options.sites_near(window)?;
        for site in given.iter().flat_map(|sites| sites.in_window(window)) {
            let term = Term::new((site.clone(), Support::default()), letters);
            listed.push(Term { is_given: true, ..term });
        }
        for side in shares {
            listed.extend(side.terms(letters, options.repeats_in(&mut shifter, window)?)?);
        }
        listed.sort_by(|one, other| one.row.cmp(&other.row));
        let mut sources: Vec<Source<'_>> = vec![
            Box::new(|| earlier_terms(earlier_sums, letters)),
            Box::new(|| Ok(std::mem::take(&mut listed))),
        ];
        for side in sides {
            sources.push(Box::new(|| side.long_indels(letters)));
        }
        for_each_sum(sources, |sum| {
            let (allele, support) = (&sum.row.allele, &sum.support);
            let site = &positions[usize::from(allele.offset)];
            if *support != Support::default() {
                sums.chunk.push_allele(allele, support);
                if sums.chunk.is_full() {
                    sums.end_chunk(window)?;
                }
            }
            let is_earned = meets_thresholds(options, support, site);
            if sum.is_given || (is_earned && options.finds_alleles_at(window, allele.offset)) {
                let inside = letters.spell(allele, reference, |annex| rows.write_annex(annex))?;
                rows.chunk.push_row(allele, inside, (site, support));
                if options.keeps_ids() {
                    let id = given.as_ref().and_then(|sites| sites.find(window, allele));
                    rows.chunk.push_id(id.unwrap_or_default());
                }
                if options.takes_spellings() {
                    rows.chunk.push_calling(options.calling_of(&mut shifter, window, allele)?);
                }
                if rows.chunk.is_full() {
                    rows.end_chunk(window)?;
                }
            }
            Ok(())
        })?;
        sums.end_chunk(window)?;
        rows.end_chunk(window)
    }
}

fn meets_thresholds(options: &Variants, support: &Support, sums: &SiteSums) -> bool {
    let Support { reads, earners, .. } = *support;
    earners > 0 || options.thresholds.are_met_together(reads[0] + reads[1], sums.site.depth)
}

/// The next chunk of the alleles that an earlier summary has in a window.
fn earlier_terms(sums: &mut Table<'_>, letters: &WindowLetters) -> Result<Vec<Term>> {
    let Some(mut chunk) = sums.next_of(letters.window)? else { return Ok(Vec::new()) };
    let mut terms = Vec::with_capacity(chunk.items_left());
    while chunk.items_left() > 0 {
        terms.push(Term::new(chunk.allele().ok_or_else(unreadable)?, letters));
    }
    Ok(terms)
}

/// Gives some more terms at each call, in the order of the output, and at last none.
type Source<'a> = Box<dyn FnMut() -> Result<Vec<Term>> + 'a>;

/// Visits each allele that any source has, in order, with the sum of its terms.
fn for_each_sum(
    sources: Vec<Source<'_>>,
    mut visit: impl FnMut(&Term) -> Result<()>,
) -> Result<()> {
    let mut queues = Vec::new();
    for mut source in sources {
        let terms = VecDeque::from(source()?);
        queues.extend((!terms.is_empty()).then_some((terms, source)));
    }
    let mut sum = None::<Term>;
    while let Some(least) = (0..queues.len()).min_by_key(|queue| &queues[*queue].0[0].row) {
        let (terms, source) = &mut queues[least];
        let term = terms.pop_front().expect("no queue is empty");
        if terms.is_empty() {
            *terms = source()?.into();
            queues.retain(|(terms, _)| !terms.is_empty());
        }
        match &mut sum {
            Some(sum) if sum.row == term.row => {
                sum.support.add(&term.support);
                sum.is_given |= term.is_given;
            }
            _ => sum.replace(term).iter().try_for_each(&mut visit)?,
        }
    }
    sum.iter().try_for_each(visit)
}
