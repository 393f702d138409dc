//! The reducer of the one-round plan: finds each window's rows, then fills in every sample's
//! counts.

use super::grid::Grid;
use super::part_writer::PartWriter;
use super::row_batch::{Row, RowBatch};
use super::spill_buffer::SpillBuffer;
use super::vcf::Counts;
use crate::Variants;
use crate::lookahead::Lookahead;
use crate::pileup::Pileup;
use crate::reference::Reference;
use crate::window::{Key, LazyLetters, Window, WindowLetters, undecodable};
use sluice_mapreduce::{PartitionContext, Records, Result};
use std::io::Write;

/// Turns a partition's pileups into its part.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Write,
) -> Result<()> {
    let mut part = PartWriter::new(options, reference, partition, out)?;
    let mut kept = SpillBuffer::new(partition.workspace);
    let mut finder = RowFinder {
        options,
        batch: RowBatch::new(partition.workspace.memory_bytes / 4),
        pileup: Pileup::default(),
    };
    let mut pileup = Pileup::default();
    for_each_window(options, reference, partition, records, |window, records| {
        kept.clear();
        while let Some((key, value)) = records.next_under(&window.window.key())? {
            kept.push(key, value)?;
            finder.examine(window, key, value)?;
        }
        loop {
            let (rows, more) = finder.batch.take_selected(options, partition, window)?;
            if !rows.is_empty() {
                let window = window.get()?;
                let mut grid = Grid::new(partition.workspace, rows.len(), partition.labels.len());
                count(window, &rows, &kept, &part, &mut pileup, &mut grid)?;
                grid.for_each(|row, counts| part.write_row(window, &rows[row].allele, counts))?;
            }
            if !more {
                return Ok(());
            }
            kept.for_each(|key, value| finder.examine(window, key, value))?;
        }
    })?;
    part.finish()
}

/// Visits in order the windows of a partition that have records or given sites, since those get
/// their rows even where no read lies. `visit` must take all of the window's records.
pub fn for_each_window(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    mut visit: impl FnMut(&LazyLetters<'_>, &mut Lookahead<'_>) -> Result<()>,
) -> Result<()> {
    let ours = |window: &Window| !window.offsets_in(partition).is_empty();
    let mut with_sites = options.prepared.0.sites.windows().filter(ours).peekable();
    let mut records = Lookahead::new(records);
    loop {
        let with_records = records.peek()?.map(Window::parse).transpose()?;
        let Some(window) = with_records.into_iter().chain(with_sites.peek().copied()).min() else {
            return Ok(());
        };
        with_sites.next_if_eq(&window);
        visit(&LazyLetters::new(reference, window), &mut records)?;
    }
}

/// Finds the alleles of a window that may get a row. It may keep too many, since
/// [`PartWriter::write_row`] has the last word, but never too few.
struct RowFinder<'a> {
    options: &'a Variants,
    batch: RowBatch,
    /// Only a buffer. Nothing that one record says may be used for the next.
    pileup: Pileup,
}

impl RowFinder<'_> {
    fn examine(&mut self, window: &LazyLetters<'_>, key: &[u8], value: &[u8]) -> Result<()> {
        let (options, long_indel) = (self.options, Key::parse(key)?.long_indel);
        if options.only_sites || long_indel.is_some_and(|offset| !self.batch.spans(offset)) {
            return Ok(());
        }
        self.pileup.decode_alleles(value).ok_or_else(undecodable)?;
        let thresholds = &options.thresholds;
        let mut candidates = self.pileup.alleles(thresholds.min_relevant_reads()).peekable();
        if candidates.peek().is_none() {
            return Ok(());
        }
        let window = window.get()?;
        let rows = candidates.map(|(allele, reads)| (Row::new(allele, &window.letters), reads));
        let mut new: Vec<_> = rows.filter(|(row, _)| self.batch.lacks(row)).collect();
        // The record of a long indel does not have the depth.
        let checks_depth = thresholds.min_alt_fraction > 0.0 && long_indel.is_none();
        if checks_depth {
            self.pileup.decode(value).ok_or_else(undecodable)?;
            new.sort_unstable();
        }
        let mut site = self.pileup.sites();
        for (row, reads) in new {
            if reads >= thresholds.min_reads()
                && (!checks_depth
                    || thresholds.passes_fraction(reads, site(row.allele.offset).depth))
            {
                self.batch.add(row);
            } else if thresholds.min_cohort_alt_reads.is_some() {
                self.batch.add_reads(row, reads);
            }
        }
        Ok(())
    }
}

/// Adds to `grid` what a window's records show at `rows`, of which there is at least one.
fn count(
    window: &WindowLetters,
    rows: &[Row],
    records: &SpillBuffer<'_>,
    part: &PartWriter<'_>,
    pileup: &mut Pileup,
    grid: &mut Grid<'_>,
) -> Result<()> {
    let offsets = rows[0].allele.offset..=rows[rows.len() - 1].allele.offset;
    records.for_each(|key, value| {
        let Key { sample, long_indel, .. } = Key::parse(key)?;
        if long_indel.is_some_and(|offset| !offsets.contains(&offset)) {
            return Ok(());
        }
        let sample = part.column_of(sample)?;
        pileup.decode(value).ok_or_else(undecodable)?;
        if long_indel.is_some() {
            let (allele, reads) = pileup.indels.pop().ok_or_else(undecodable)?;
            let found = rows.binary_search(&Row::new(allele, &window.letters));
            let counts = Counts { allele: reads, ..Counts::default() };
            return found.map_or(Ok(()), |row| grid.add(row, sample, counts));
        }
        let mut site = pileup.sites();
        rows.iter().enumerate().try_for_each(|(row, Row { allele, .. })| {
            let counts = Counts { site: site(allele.offset), allele: pileup.support(allele) };
            grid.add(row, sample, counts)
        })
    })
}
