//! Stage 1: each sample's counts at the alleles that were broadcast, and the rows made of them.

use super::base::{BaseColumns, unfit};
use super::broadcast::{Question, SETTLED};
use super::site_counts;
use crate::Variants;
use crate::output::{Grid, PartWriter};
use crate::repeats::{Shifter, Strays};
use crate::rows::{Batch, Carriers, SpillBuffer};
use sluice_mapreduce::{Append, PartitionContext, Records, Result};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::{Allele, Counts};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LetterReader, Window, undecodable};
use std::io::Write;

/// Answers each batch once for each sample that has reads at its alleles. A settled sample is asked
/// only about the new ones.
pub fn map(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    broadcast: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    let (mut records, reader) = (Lookahead::new(records), LetterReader::new(reference));
    // A window's pileups are kept, since it may have several batches.
    let [mut fresh, mut settled] = [(); 2].map(|()| SpillBuffer::new(partition.workspace));
    let is_settled = |sample: &[u8]| partition.base.is_settled(sample);
    let mut broadcast = Lookahead::new(broadcast);
    let mut shifter = Shifter::new(reference);
    while let Some(window) = broadcast.peek()?.map(Window::parse).transpose()? {
        records.skip_before(&window.key())?;
        if records.peek()?.is_none_or(|key| !key.starts_with(&window.key())) {
            while broadcast.next_under(&window.key())?.is_some() {}
            continue;
        }
        fresh.clear();
        settled.clear();
        let mut strays = Strays::new(window, options.repeats_in(&mut shifter, window)?);
        while let Some((sample, value)) = records.next_pileup(window)? {
            if is_settled(sample) { &mut settled } else { &mut fresh }.push(sample, value)?;
            strays.add_pileup(sample, value)?;
        }
        strays.finish(partition.workspace, &mut records, |strays, records| {
            while let Some((key, question)) = broadcast.next_under(&window.key())? {
                let Question { key, alleles, is_new, .. } =
                    Question::decode(&reader, key, question, !fresh.is_empty())?;
                let (mut all, mut new) = (Batch::default(), Batch::default());
                for (allele, is_new) in alleles.into_iter().zip(is_new) {
                    let mut carriers = match allele.change.is_long() {
                        true => Carriers::take(window, &allele, records)?,
                        false => Carriers::default(),
                    };
                    let settled_carriers = carriers.split_off(is_settled);
                    if is_new && !settled.is_empty() {
                        new.push(allele.clone(), settled_carriers);
                    }
                    all.push(allele, carriers);
                }
                answer(options, &all, &fresh, strays, key.clone(), out)?;
                answer(options, &new, &settled, strays, [&key[..], &[SETTLED]].concat(), out)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Appends the counts of each pileup, under `key` and its sample's name.
fn answer(
    options: &Variants,
    batch: &Batch,
    pileups: &SpillBuffer<'_>,
    strays: &Strays,
    mut key: Vec<u8>,
    out: &mut dyn Append,
) -> Result<()> {
    if batch.alleles.is_empty() {
        return Ok(());
    }
    let (prefix_bytes, mut value) = (key.len(), Vec::new());
    batch.count(pileups, strays, |sample, counts, read_length| {
        if counts.iter().all(|counts| *counts == Counts::default()) {
            return Ok(());
        }
        key.truncate(prefix_bytes);
        key.extend_from_slice(sample);
        site_counts::encode(&batch.alleles, counts, read_length, &mut value);
        if options.takes_spellings() {
            value.splice(..0, encode_strays(counts));
        }
        out.append(&key, &value)
    })
}

/// What an answer begins with if the job takes spellings: each allele that has strays, by its place, and their number.
fn encode_strays(counts: &[Counts]) -> Vec<u8> {
    let all = counts.iter().map(|counts| counts.elsewhere.reads()).enumerate();
    let strays = Vec::from_iter(all.filter(|(_, reads)| *reads > 0));
    postcard::to_stdvec(&strays).expect("a vector can grow")
}

/// Fills `counts`, which has an entry for each of `alleles`.
fn decode(
    options: &Variants,
    mut value: &[u8],
    alleles: &[Allele],
    counts: &mut [Counts],
) -> Option<()> {
    let mut strays = Vec::<(usize, u32)>::new();
    if options.takes_spellings() {
        (strays, value) = postcard::take_from_bytes(value).ok()?;
    }
    site_counts::decode(value, alleles, counts)?;
    for (place, reads) in strays {
        counts.get_mut(place)?.elsewhere.add(reads.into());
    }
    Some(())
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
    let mut base = BaseColumns::open(reference, partition)?;
    let (mut records, mut counts) = (Lookahead::new(records), Vec::new());
    let reader = LetterReader::new(reference);
    while let Some((key, question)) = broadcast.next()? {
        let Question { key, letters, alleles, is_new } =
            Question::decode(&reader, key, question, true)?;
        let new_rows = Vec::from_iter((0..alleles.len()).filter(|row| is_new[*row]));
        let new_alleles = Vec::from_iter(new_rows.iter().map(|row| alleles[*row].clone()));
        let mut grid = Grid::new(partition.workspace, alleles.len(), partition.labels.len());
        while let Some((answer_key, value)) = records.next_under(&key)? {
            let (sample, is_settled, asked) = match &answer_key[key.len()..] {
                [SETTLED, sample @ ..] => (sample, true, &new_alleles),
                sample => (sample, false, &alleles),
            };
            // Otherwise its cells in the old rows would have two sources, or none.
            if is_settled != partition.base.is_settled(sample) {
                return Err(unfit("gives other samples than the mappers were told"));
            }
            let column = part.column_of(sample)?;
            counts.resize(asked.len(), Counts::default());
            decode(options, value, asked, &mut counts).ok_or_else(undecodable)?;
            match is_settled {
                true => grid.add_rows(column, new_rows.iter().copied(), &counts)?,
                false => grid.add_sample(column, &counts)?,
            }
        }
        grid.for_each(|row, counts| {
            let allele = &alleles[row];
            if is_new[row] {
                base.check_new(&options.thresholds, counts)?;
            } else {
                base.fill(letters.window, allele, counts)?;
                if !part.earns_row(letters.window, allele, counts)? {
                    return Ok(());
                }
            }
            part.write_row(&letters, allele, counts)
        })?;
    }
    // An answer to a batch that is not in this broadcast must not be dropped in silence.
    records.peek()?.map_or(Ok(()), |_| Err(undecodable()))?;
    base.finish()?;
    part.finish()
}
