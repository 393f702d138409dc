//! Stage 0: which alleles may get a row.
//!
//! A sample's reads at one position may lie on several workers, because of lanes, split edges and
//! unsorted files. So a worker sends every allele, even one that a single read shows, unless it is told
//! that it has all of her reads there. It then sends a *thinned* list, of those that reach the threshold.
//! The reducer accepts that only if she has no other list in the window, so the result is always exact.
//!
//! Counts stop at the threshold, which changes no decision. Depths are not sent, so
//! `--min-alt-fraction` is left to the last stage.

use super::allele_list::{self, AlleleList};
use super::broadcast::Broadcaster;
use crate::Variants;
use crate::options::Thresholds;
use crate::rows::{Candidates, SpillBuffer, for_each_window};
use sluice_mapreduce::{Append, Failure, KeyRange, PartitionContext, Records, Result, Threshold};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::Pileup;
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{Key, LetterReader, WIDTH, Window, WindowLetters, undecodable};

/// Bounds the memory for a sample that comes in many pieces.
const MAX_UNMERGED: Threshold<usize> = Threshold::new(4096, 2);

/// It ends the key of a thinned list, which therefore follows the same sample's other lists. No name has it.
const THINNED: u8 = 0;

/// Replaces each pileup with the list of its alleles, under the same key. The records of long
/// indels are passed on as they are. Settled samples are left out.
pub fn map(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    if options.only_sites {
        return Ok(());
    }
    let (mut records, reader) = (Lookahead::new(records), LetterReader::new(reference));
    let (mut pileup, mut list) = (Pileup::default(), Vec::new());
    let (mut key, mut coded) = (Vec::new(), Vec::new());
    while let Some(window) = records.peek()?.map(Window::parse).transpose()? {
        let WindowLetters { letters, .. } = reader.read(window)?;
        while let Some((sample, value)) = records.next_pileup(window)? {
            if partition.base.is_settled(sample) {
                continue;
            }
            pileup.decode_alleles(value).ok_or_else(undecodable)?;
            list.clear();
            list.extend(pileup.alleles(1));
            if !list.is_empty() {
                Key::write(window, None, sample, &mut key);
                let mut max_reads = options.thresholds.min_reads();
                let mut stretches = partition.exclusive.stretches(sample).iter();
                if options.thresholds.min_relevant_reads() > 1
                    && stretches.any(|stretch| has_all_reads(stretch, window, pileup.usual_length))
                {
                    list.retain(|(_, reads)| *reads >= max_reads);
                    key.push(THINNED);
                    max_reads = 1;
                }
                list.sort_by_key(|(allele, _)| allele.offset);
                allele_list::encode(&mut list, max_reads, &letters, &mut coded);
                out.append(&key, &coded)?;
            }
        }
        while let Some((key, value)) = records.next_under(&window.key())? {
            if !partition.base.is_settled(Key::long_indel_sample(key)?) {
                out.append(key, value)?;
            }
        }
    }
    Ok(())
}

/// Whether a stretch of a sorted file is likely to have all of that file's reads in a window. Earlier reads
/// end in the window after the one in which the last of them begins, if they are short.
fn has_all_reads(KeyRange { start, end }: &KeyRange, window: Window, usual_length: u16) -> bool {
    let is_out_of_reach = |last: Window| {
        let is_short = u32::from(usual_length) < WIDTH / 4;
        last.contig < window.contig
            || last.contig == window.contig
                && is_short
                && window.index.saturating_sub(last.index) > 1
    };
    end.as_deref().is_none_or(|end| window.key()[..] < *end)
        && start.as_deref().is_none_or(|start| Window::parse(start).is_ok_and(is_out_of_reach))
}

/// Broadcasts the given sites, the base's rows, and the alleles that have enough reads in some sample
/// or in all together.
pub fn reduce(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    records: &mut dyn Records,
    out: &mut dyn Append,
) -> Result<()> {
    let mut candidates = Candidates::new(options, partition);
    let mut out = Broadcaster::new(reference, partition, out)?;
    let mut pieces = SpillBuffer::new(partition.workspace);
    let (mut key, mut sum) = (Vec::new(), Vec::new());
    for_each_window(options, reference, partition, records, |lazy, records| {
        let letters = lazy.get()?;
        while let Some((sample, value)) = records.next_pileup(lazy.window)? {
            Key::write(lazy.window, None, sample, &mut key);
            if sample.ends_with(&[THINNED]) {
                allele_list::decode(value, 1, &letters.letters, true, &mut sum)
                    .ok_or_else(undecodable)?;
                sum.iter_mut().for_each(|(_, reads)| *reads = options.thresholds.min_reads());
            } else {
                pieces.clear();
                pieces.push(&[], value)?;
                let mut count = 1;
                while let Some((_, value)) = records.next_if(|next| next == key)? {
                    pieces.push(&[], value)?;
                    count += 1;
                }
                add_pieces(&options.thresholds, &pieces, count, &letters.letters, &mut sum)?;
                key.push(THINNED);
            }
            if records.next_if(|next| next == key)?.is_some() {
                return Err(Failure::NotExclusive);
            }
            // A count that was lowered to the threshold passes it, so the cohort's sum is not needed.
            sum.drain(..).for_each(|(allele, reads)| candidates.offer(allele, reads, None));
        }
        candidates.for_each_batch(lazy, records, |batch| out.add(letters, &batch.alleles))
    })?;
    out.finish()
}

/// Replaces `sum` with the reads in one sample's lists, of which there are `count`. It may leave
/// out reads that cannot help an allele to a row.
fn add_pieces(
    thresholds: &Thresholds,
    pieces: &SpillBuffer<'_>,
    count: u64,
    letters: &[u8],
    sum: &mut AlleleList,
) -> Result<()> {
    let min_reads = thresholds.min_reads();
    let decode_all = |wants_singles, sum: &mut AlleleList| {
        sum.clear();
        let mut distinct = 0;
        pieces.for_each(|_, value| {
            allele_list::decode(value, min_reads, letters, wants_singles, sum)
                .ok_or_else(undecodable)?;
            if sum.len() > 2 * distinct + MAX_UNMERGED.get() {
                merge_equal(sum);
                distinct = sum.len();
            }
            Ok(())
        })?;
        merge_equal(sum);
        Ok(())
    };
    // Each list has at most one single for an allele, and then has no more reads for it.
    if count < thresholds.min_relevant_reads() {
        decode_all(false, sum)?;
        if count == 1 || sum.iter().all(|(_, reads)| *reads >= min_reads) {
            return Ok(());
        }
    }
    decode_all(true, sum)
}

/// Leaves each allele in the list once, with all of its reads.
fn merge_equal(sum: &mut AlleleList) {
    sum.sort_by(|a, b| a.0.cmp(&b.0));
    sum.dedup_by(|(allele, more), (kept, reads)| {
        let same = allele == kept;
        if same {
            *reads = reads.saturating_add(*more);
        }
        same
    });
}
