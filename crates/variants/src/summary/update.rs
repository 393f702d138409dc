//! Makes the sums and the rows of some windows from an earlier summary, and from the samples that have changed since.
//!
//! A window in which none of those has a record is copied as it is, or is left to the summary that has it if that stays
//! under the new one. In any other, the earlier alleles
//! and the changes are merged in the order of the output, a chunk at a time.

use super::file::{Table, TableWriter};
use super::stray_shares::StrayShares;
use super::tally::{Detail, Side, Tally, Term};
use super::{Support, unreadable};
use crate::Variants;
use crate::repeats::Shifter;
use sluice_mapreduce::{KeyRange, Result};
use sluice_pileups::pileup::{Blocks, SiteSums};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LazyLetters, LetterReader, WIDTH, Window, WindowLetters};
use std::collections::{BTreeSet, VecDeque};
use std::io::Write;

/// One pass over the windows of a range, which makes their sums and their rows.
pub struct Pass<'a, S, R> {
    options: &'a Variants,
    detail: Detail,
    earlier_sums: Table<'a>,
    earlier_rows: Table<'a>,
    /// The [`kept_bytes`](sluice_mapreduce::cohort::Update::kept_bytes).
    kept_bytes: u64,
    /// The windows whose given sites have no row yet. They get one even where no read lies.
    pub lacking_sites: BTreeSet<Window>,
    tally: Tally<'a>,
    /// Those of the last window, which have depth in no other blocks than these.
    positions: Vec<SiteSums>,
    blocks: Blocks,
    sums: &'a mut TableWriter<S>,
    rows: &'a mut TableWriter<R>,
}

impl<'a, S: Write, R: Write> Pass<'a, S, R> {
    pub fn new(
        options: &'a Variants,
        detail: Detail,
        sums: &'a mut TableWriter<S>,
        rows: &'a mut TableWriter<R>,
    ) -> Self {
        Pass {
            options,
            detail,
            earlier_sums: Table::default(),
            earlier_rows: Table::default(),
            kept_bytes: 0,
            lacking_sites: BTreeSet::new(),
            tally: Tally::new(options, detail),
            positions: vec![SiteSums::default(); WIDTH as usize],
            blocks: Blocks::default(),
            sums,
            rows,
        }
    }

    pub fn build_on(&mut self, sums: Table<'a>, rows: Table<'a>, kept_bytes: u64) {
        (self.earlier_sums, self.earlier_rows, self.kept_bytes) = (sums, rows, kept_bytes);
    }

    pub fn run(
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
            self.update_window(reference, &LazyLetters::new(&letters, window), sides, shares)?;
        }
    }

    /// Copies the windows before this one, or else all that are left.
    fn copy_earlier(&mut self, before: Option<Window>) -> Result<()> {
        self.sums.copy(&mut self.earlier_sums, before, self.kept_bytes)?;
        self.rows.copy(&mut self.earlier_rows, before, self.kept_bytes)
    }

    pub fn finish(mut self) -> Result<()> {
        self.copy_earlier(None)
    }

    fn update_window(
        &mut self,
        reference: &Reference,
        letters: &LazyLetters<'_>,
        sides: &mut [Side<'_>],
        shares: &mut [StrayShares<'_>],
    ) -> Result<()> {
        let Pass { options, detail, earlier_sums, tally, positions, blocks, sums, rows, .. } = self;
        let window = letters.window;
        let mut shifter = Shifter::new(reference);
        std::mem::take(blocks)
            .iter()
            .for_each(|offsets| positions[offsets].fill(SiteSums::default()));
        if let Some(mut chunk) = earlier_sums.next_of(window)? {
            *blocks = chunk.positions(positions).ok_or_else(unreadable)?;
        }
        sides.iter_mut().try_for_each(|side| side.add_to(tally, window))?;
        *blocks = blocks.union(tally.move_into(positions));
        let given = options.sites_near(window)?;
        if *detail == Detail::All {
            sums.chunk.push_positions(positions, *blocks, &letters.get()?.letters);
            sums.end_chunk(window)?;
        } else if !tally.has_alleles() && given.is_none() && sides[0].next_window()? != Some(window)
        {
            // So it is with most windows of an exome, whose letters are then not even read.
            return Ok(());
        }

        let letters = letters.get()?;
        let mut listed = tally.take(letters);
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
