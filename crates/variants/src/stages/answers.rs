//! Stage 1: each sample's counts at the alleles that were broadcast, and the rows made of them.

use super::broadcast::Question;
use super::site_counts;
use crate::Variants;
use crate::lookahead::Lookahead;
use crate::output::{Counts, Grid, PartWriter};
use crate::reference::Reference;
use crate::rows::{Batch, Carriers, SpillBuffer};
use crate::window::{LetterReader, Window, undecodable};
use sluice_mapreduce::{Append, PartitionContext, Records, Result};
use std::io::Write;

/// Answers each batch once for each sample that has reads at its alleles.
pub fn map(
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    broadcast: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    let mut records = Lookahead::new(records);
    // A window's pileups are kept, since it may have several batches.
    let (mut pileups, mut kept_window) = (SpillBuffer::new(partition.workspace), None);
    let (reader, mut value) = (LetterReader::new(reference), Vec::new());
    while let Some((key, question)) = broadcast.next()? {
        let window = Window::parse(key)?;
        if kept_window.replace(window) != Some(window) {
            records.skip_before(&window.key())?;
            pileups.clear();
            while let Some((sample, value)) = records.next_pileup(window)? {
                pileups.push(sample, value)?;
            }
        }
        if pileups.is_empty() {
            continue;
        }
        let Question { mut key, alleles, .. } = Question::decode(&reader, key, question)?;
        let mut batch = Batch::default();
        for allele in alleles {
            let carriers = match allele.change.is_long() {
                true => Carriers::take(window, &allele, &mut records)?,
                false => Carriers::default(),
            };
            batch.push(allele, carriers);
        }
        let batch_bytes = key.len();
        batch.count(&pileups, |sample, counts, read_length| {
            if counts.iter().all(|counts| *counts == Counts::default()) {
                return Ok(());
            }
            key.truncate(batch_bytes);
            key.extend_from_slice(sample);
            site_counts::encode(&batch.alleles, counts, read_length, &mut value);
            out.append(&key, &value)
        })?;
    }
    Ok(())
}

/// Adds up the answers to each batch, and writes the rows of those alleles that earn one.
pub fn finish(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    broadcast: &mut dyn Records,
    out: &mut dyn Write,
) -> Result<()> {
    let mut part = PartWriter::new(options, reference, partition, out)?;
    let (mut records, mut counts) = (Lookahead::new(records), Vec::new());
    let reader = LetterReader::new(reference);
    while let Some((key, question)) = broadcast.next()? {
        let Question { key, letters, alleles } = Question::decode(&reader, key, question)?;
        let mut grid = Grid::new(partition.workspace, alleles.len(), partition.labels.len());
        counts.resize(alleles.len(), Counts::default());
        while let Some((answer_key, value)) = records.next_under(&key)? {
            let sample = part.column_of(&answer_key[key.len()..])?;
            site_counts::decode(value, &alleles, &mut counts).ok_or_else(undecodable)?;
            grid.add_sample(sample, &counts)?;
        }
        grid.for_each(|row, counts| part.write_row(&letters, &alleles[row], counts))?;
    }
    // An answer to a batch that is not in this broadcast must not be dropped in silence.
    records.peek()?.map_or(Ok(()), |_| Err(undecodable()))?;
    part.finish()
}
