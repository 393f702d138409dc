//! Stage 0: which alleles may get a row.
//!
//! A sample's reads at one position may lie on several workers, because of lanes, split edges and
//! unsorted files. So no worker can leave out an allele, even one that a single read shows. Counts
//! stop at the threshold, which changes no decision. Depths are not sent, so `--min-alt-fraction`
//! is left to the last stage.

use super::allele_list::{self, AlleleList};
use super::broadcast;
use crate::Variants;
use crate::lookahead::Lookahead;
use crate::pileup::Pileup;
use crate::reference::Reference;
use crate::rows::{Candidates, for_each_window};
use crate::window::{Key, Window, WindowLetters, undecodable};
use sluice_mapreduce::{Append, PartitionContext, Records, Result};

/// Replaces each pileup with the list of its alleles, under the same key. The records of long
/// indels are passed on as they are.
pub fn map(
    options: &Variants,
    reference: &Reference,
    records: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    if options.only_sites {
        return Ok(());
    }
    let mut records = Lookahead::new(records);
    let (mut pileup, mut list) = (Pileup::default(), Vec::new());
    let (mut key, mut coded) = (Vec::new(), Vec::new());
    while let Some(window) = records.peek()?.map(Window::parse).transpose()? {
        let WindowLetters { letters, .. } = WindowLetters::read(reference, window)?;
        while let Some((sample, value)) = records.next_pileup(window)? {
            pileup.decode_alleles(value).ok_or_else(undecodable)?;
            list.clear();
            list.extend(pileup.alleles(1));
            if !list.is_empty() {
                list.sort();
                allele_list::encode(
                    &mut list,
                    options.thresholds.min_reads(),
                    &letters,
                    &mut coded,
                );
                Key::write(window, None, sample, &mut key);
                out.append(&key, &coded)?;
            }
        }
        while let Some((key, value)) = records.next_under(&window.key())? {
            out.append(key, value)?;
        }
    }
    Ok(())
}

/// Broadcasts the given sites, and the alleles that have enough reads in some sample or in all
/// together.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    let mut candidates = Candidates::new(options, partition);
    let (mut key, mut sum, mut piece) = (Vec::new(), Vec::new(), Vec::new());
    for_each_window(options, reference, partition, records, |lazy, records| {
        let letters = lazy.get()?;
        let decode = |value: &[u8], list: &mut AlleleList| {
            allele_list::decode(value, options.thresholds.min_reads(), &letters.letters, list)
                .ok_or_else(undecodable)
        };
        while let Some((sample, value)) = records.next_pileup(lazy.window)? {
            Key::write(lazy.window, None, sample, &mut key);
            decode(value, &mut sum)?;
            while let Some((_, value)) = records.next_if(|next| next == key)? {
                decode(value, &mut piece)?;
                add(&mut sum, &mut piece);
            }
            // A count that was lowered to the threshold passes it, so the cohort's sum is not needed.
            sum.drain(..).for_each(|(allele, reads)| candidates.offer(allele, reads, None));
        }
        let mut batches = 0;
        candidates.for_each_batch(lazy, records, |batch| {
            batches += 1;
            broadcast::append(letters, batches - 1, &batch.alleles, out)
        })
    })
}

/// Moves the reads of `piece` into `sum`. Both are sorted, so the stable sort only merges them.
fn add(sum: &mut AlleleList, piece: &mut AlleleList) {
    sum.append(piece);
    sum.sort_by(|a, b| a.0.cmp(&b.0));
    sum.dedup_by(|(allele, more), (kept, reads)| {
        let same = allele == kept;
        if same {
            *reads = reads.saturating_add(*more);
        }
        same
    });
}
