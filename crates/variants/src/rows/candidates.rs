//! Finds the alleles of a window that may get a row, in the order of the output.
//!
//! It may find too many, since the writer of a row has all counts and the last word, but never too
//! few. Short alleles are added up in memory: a position has at most 191. Long indels have no such
//! bound, so they are judged one by one as their records go by.

use super::{Batch, Carriers};
use crate::Variants;
use rustc_hash::FxHashMap;
use sluice_mapreduce::{PartitionContext, Result};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::Allele;
use sluice_pileups::window::{Key, LazyLetters, WIDTH, Window, WindowLetters};

/// Stands for the reads of an allele that one sample has passed alone.
const PASSED: u64 = u64::MAX;

pub struct Candidates<'a> {
    options: &'a Variants,
    partition: &'a PartitionContext<'a>,
    /// The reads of all samples for each short allele of the window, or [`PASSED`].
    sums: FxHashMap<Allele, u64>,
}

impl<'a> Candidates<'a> {
    pub fn new(options: &'a Variants, partition: &'a PartitionContext<'a>) -> Candidates<'a> {
        Candidates { options, partition, sums: FxHashMap::default() }
    }

    /// Notes all of one sample's reads for a short allele, and its depth there if that is known.
    pub fn offer(&mut self, allele: Allele, reads: u64, depth: Option<u64>) {
        let weight = self.weigh(reads, depth);
        if weight > 0 {
            let sum = self.sums.entry(allele).or_default();
            *sum = sum.saturating_add(weight);
        }
    }

    /// What one sample's reads add to an allele's sum.
    fn weigh(&self, reads: u64, depth: Option<u64>) -> u64 {
        let thresholds = &self.options.thresholds;
        if reads >= thresholds.min_reads()
            && depth.is_none_or(|depth| thresholds.passes_fraction(reads, depth))
        {
            PASSED
        } else {
            thresholds.min_cohort_alt_reads.map_or(0, |_| reads)
        }
    }

    fn is_found(&self, window: Window, allele: &Allele, sum: u64) -> bool {
        sum >= self.options.thresholds.min_cohort_alt_reads.unwrap_or(PASSED)
            && self.options.finds_alleles_at(window, allele.offset)
    }

    /// Ends a window whose short alleles have all been offered. Takes the records of its long
    /// indels, and visits the candidates and the given sites.
    pub fn for_each_batch(
        &mut self,
        letters: &LazyLetters<'_>,
        records: &mut Lookahead<'_>,
        mut visit: impl FnMut(&Batch) -> Result<()>,
    ) -> Result<()> {
        let mut batch = Batch::default();
        let mut push = |row: Row, carriers| {
            batch.push(row.allele, carriers);
            if batch.is_full() { visit(&std::mem::take(&mut batch)) } else { Ok(()) }
        };
        let mut listed = self.take_listed(letters)?.into_iter().peekable();
        while let Some(key) = records.peek()?.filter(|key| key.starts_with(&letters.window.key())) {
            let row = Row::new(Key::long_indel_of(key)?, letters.get()?);
            let carriers = Carriers::take(letters.window, &row.allele, records)?;
            while let Some(earlier) = listed.next_if(|listed| *listed < row) {
                push(earlier, Carriers::default())?;
            }
            // A partition also gets the records that only its rows' genotypes need.
            if !self.partition.keys.contains(&letters.window.place_of_row(&row.allele, b'N')) {
                continue;
            }
            let weights = carriers.reads().map(|reads| self.weigh(reads, None));
            let sum = weights.fold(0, u64::saturating_add);
            if listed.next_if_eq(&row).is_some() || self.is_found(letters.window, &row.allele, sum)
            {
                push(row, carriers)?;
            }
        }
        listed.try_for_each(|row| push(row, Carriers::default()))?;
        if batch.alleles.is_empty() { Ok(()) } else { visit(&batch) }
    }

    /// The short alleles that were found and the given sites, as far as their rows are the
    /// partition's.
    fn take_listed(&mut self, letters: &LazyLetters<'_>) -> Result<Vec<Row>> {
        let (window, keys) = (letters.window, self.partition.keys);
        let has_all = keys.contains(&window.key()) && keys.contains(&window.place(WIDTH as u16));
        let sites = self.options.sites_near(window)?;
        let given = sites.iter().flat_map(|sites| sites.in_window(window)).cloned();
        let mut found = Vec::new();
        for (allele, sum) in std::mem::take(&mut self.sums) {
            found.extend(self.is_found(window, &allele, sum).then_some(allele));
        }
        let alleles = found.into_iter().chain(given);
        let rows = alleles.map(|allele| Ok(Row::new(allele, letters.get()?)));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        if !has_all && !rows.is_empty() {
            let letters = &letters.get()?.letters;
            let place = |it: &Allele| window.place_of_row(it, letters[usize::from(it.offset)]);
            rows.retain(|row| keys.contains(&place(&row.allele)));
        }
        rows.sort_unstable();
        rows.dedup();
        Ok(rows)
    }
}

/// An allele, ordered by `POS`, `REF` and `ALT`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    rank: (u16, u8),
    pub allele: Allele,
}

impl Row {
    pub fn new(allele: Allele, letters: &WindowLetters) -> Row {
        let reference = letters.letters[usize::from(allele.offset)];
        Row::at_letter(allele, reference)
    }

    /// `reference` is the letter that the allele is anchored on.
    pub fn at_letter(allele: Allele, reference: u8) -> Row {
        Row { rank: (allele.offset, allele.change.rank(reference)), allele }
    }
}
