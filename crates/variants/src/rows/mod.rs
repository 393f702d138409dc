//! From a window's records to its rows, in steps that both plans share.
//!
//! The [`Candidates`] are the alleles that may get a row. They come in [`Batch`]es of a bounded
//! size, and each sample is counted at each batch. In one stage, [`reduce`] does all of that in one
//! place.
//!
//! A window's pileups come first, and are kept. Its long indels follow in the order of the output,
//! and are read once, however many millions there are.

mod batch;
mod candidates;
mod spill_buffer;

pub use batch::{Batch, Carriers};
pub use candidates::Candidates;
pub use spill_buffer::SpillBuffer;

use crate::Variants;
use crate::lookahead::Lookahead;
use crate::output::{Grid, PartWriter};
use crate::pileup::Pileup;
use crate::reference::Reference;
use crate::window::{LazyLetters, Window, undecodable};
use sluice_mapreduce::{PartitionContext, Records, Result};
use std::io::Write;

/// Turns a partition's records into its part.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Write,
) -> Result<()> {
    let mut part = PartWriter::new(options, reference, partition, out)?;
    let mut candidates = Candidates::new(options, partition);
    let (mut pileups, mut pileup) = (SpillBuffer::new(partition.workspace), Pileup::default());
    for_each_window(options, reference, partition, records, |letters, records| {
        pileups.clear();
        while let Some((sample, value)) = records.next_pileup(letters.window)? {
            pileups.push(sample, value)?;
            if !options.only_sites {
                offer_alleles(options, value, &mut pileup, &mut candidates)
                    .ok_or_else(undecodable)?;
            }
        }
        candidates.for_each_batch(letters, records, |batch| {
            let mut grid =
                Grid::new(partition.workspace, batch.alleles.len(), partition.labels.len());
            batch.count(&pileups, &mut pileup, |sample, counts, _| {
                grid.add_sample(part.column_of(sample)?, counts)
            })?;
            grid.for_each(|row, counts| part.write_row(letters.get()?, &batch.alleles[row], counts))
        })
    })?;
    part.finish()
}

/// Offers the alleles of one sample's pileup. `pileup` is only a buffer.
fn offer_alleles(
    Variants { thresholds, .. }: &Variants,
    value: &[u8],
    pileup: &mut Pileup,
    candidates: &mut Candidates<'_>,
) -> Option<()> {
    pileup.decode_alleles(value)?;
    let mut alleles = Vec::from_iter(pileup.alleles(thresholds.min_relevant_reads()));
    if thresholds.min_alt_fraction == 0.0 || alleles.is_empty() {
        alleles.into_iter().for_each(|(allele, reads)| candidates.offer(allele, reads, None));
        return Some(());
    }
    // In deep input errors alone have enough reads, and every position would be a candidate.
    pileup.decode(value)?;
    alleles.sort_unstable();
    let mut site = pileup.sites();
    for (allele, reads) in alleles {
        let depth = site(allele.offset).depth;
        candidates.offer(allele, reads, Some(depth));
    }
    Some(())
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
