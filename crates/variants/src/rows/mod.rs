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
pub use candidates::{Candidates, Row};
pub use spill_buffer::SpillBuffer;

use crate::Variants;
use crate::output::{Grid, PartWriter};
use crate::repeats::{Shifter, Strays};
use crate::summary::Pileups;
use sluice_mapreduce::cohort::Settled;
use sluice_mapreduce::{PartitionContext, Records, Result};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::{Allele, Lookup, Pileup};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LazyLetters, LetterReader, Window, undecodable};
use std::io::Write;

/// Turns a partition's records into its part.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Write,
) -> Result<()> {
    let mut settled;
    let records: &mut dyn Records = if options.pileup.count_mates_once {
        settled = Settled::new(&Pileups, records)?;
        &mut settled
    } else {
        records
    };
    let mut part = PartWriter::new(options, reference, partition, out)?;
    let mut candidates = Candidates::new(options, partition);
    let mut shifter = Shifter::new(reference);
    let (mut pileups, mut pileup) = (SpillBuffer::new(partition.workspace), Pileup::default());
    for_each_window(options, reference, partition, records, |letters, records| {
        pileups.clear();
        let mut strays =
            Strays::new(letters.window, options.repeats_in(&mut shifter, letters.window)?);
        while let Some((sample, value)) = records.next_pileup(letters.window)? {
            pileups.push(sample, value)?;
            strays.add_pileup(sample, value)?;
            if !options.only_sites {
                let min_reads = options.thresholds.min_relevant_reads();
                for_each_allele(options, value, min_reads, &mut pileup, |allele, reads, depth| {
                    candidates.offer(allele, reads, depth)
                })?;
            }
        }
        strays.finish(partition.workspace, records, |strays, records| {
            candidates.for_each_batch(letters, records, |batch| {
                let mut grid =
                    Grid::new(partition.workspace, batch.alleles.len(), partition.labels.len());
                batch.count(&pileups, strays, |sample, counts, _| {
                    grid.add_sample(part.column_of(sample)?, counts)
                })?;
                grid.for_each(|row, counts| {
                    part.write_row(letters.get()?, &batch.alleles[row], counts)
                })
            })
        })
    })?;
    part.finish()
}

/// Visits the alleles that have `min_reads` in a coded pileup, each with its reads, and with the
/// depth if `--min-alt-fraction` needs that. `pileup` is only a buffer.
pub fn for_each_allele(
    options: &Variants,
    value: &[u8],
    min_reads: u64,
    pileup: &mut Pileup,
    mut visit: impl FnMut(Allele, u64, Option<u64>),
) -> Result<()> {
    pileup.decode_alleles(value).ok_or_else(undecodable)?;
    let mut alleles = pileup.alleles(min_reads).peekable();
    if options.thresholds.min_alt_fraction == 0.0 || alleles.peek().is_none() {
        alleles.for_each(|(allele, reads)| visit(allele, reads, None));
        return Ok(());
    }
    // In deep input errors alone have enough reads, and every position would be a candidate.
    let mut alleles = Vec::from_iter(alleles.map(|(allele, _)| allele));
    alleles.sort();
    let mut lookup = Lookup::new(&alleles);
    let (counts, _) = lookup.count(value).ok_or_else(undecodable)?;
    for (allele, counts) in alleles.iter().zip(counts) {
        visit(allele.clone(), counts.allele_reads(), Some(counts.site.depth));
    }
    Ok(())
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
    let mut with_sites = options.windows_with_sites(partition.keys)?.into_iter().peekable();
    let (mut records, reader) = (Lookahead::new(records), LetterReader::new(reference));
    loop {
        let with_records = records.peek()?.map(Window::parse).transpose()?;
        let Some(window) = with_records.into_iter().chain(with_sites.peek().copied()).min() else {
            return Ok(());
        };
        with_sites.next_if_eq(&window);
        visit(&LazyLetters::new(&reader, window), &mut records)?;
    }
}
