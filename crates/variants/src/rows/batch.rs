//! Some neighbouring candidates of one window, at which every sample is counted.
//!
//! Most windows have one batch. The limits on its size are fixed, so that any worker can hold it
//! and every reducer would make the same ones.

use super::SpillBuffer;
use crate::repeats::Strays;
use sluice_mapreduce::{Result, Threshold};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::{Allele, Change, Counts, Lookup, Strands, decode_strands};
use sluice_pileups::window::{Key, Window, undecodable};
use smallvec::SmallVec;

const MAX_ALLELES: Threshold<usize> = Threshold::new(4096, 5);
/// The carriers of long indels are held in memory, and each may have as many as a row has columns.
/// Rare ones take little room, and small batches of them would only lengthen the broadcast.
const MAX_COMMON_INDELS: usize = 32;
/// An indel with fewer carriers counts as that fraction of a common one.
const COMMON_CARRIERS: usize = 128;
const MAX_INSERTED_LETTERS: usize = 256 << 10;

/// The samples that have reads for a long indel, in the order of their names.
#[derive(Default)]
pub struct Carriers(Vec<(SmallVec<[u8; 16]>, Strands)>);

impl Carriers {
    /// Takes the records of a long indel, and skips any that come before them.
    pub fn take(window: Window, allele: &Allele, records: &mut Lookahead<'_>) -> Result<Carriers> {
        let (mut prefix, mut carriers) = (Vec::new(), Carriers::default());
        Key::write(window, Some(allele), b"", &mut prefix);
        records.skip_before(&prefix)?;
        while let Some((key, value)) = records.next_under(&prefix)? {
            let (sample, more) = (&key[prefix.len()..], decode_strands(value));
            let more = more.ok_or_else(undecodable)?;
            // A sample has several records if they come from several workers.
            match carriers.0.last_mut() {
                Some((last, reads)) if **last == *sample => {
                    *reads = [reads[0] + more[0], reads[1] + more[1]]
                }
                _ => carriers.0.push((sample.into(), more)),
            }
        }
        Ok(carriers)
    }

    /// Takes the chosen samples out.
    pub fn split_off(&mut self, is_chosen: impl Fn(&[u8]) -> bool) -> Carriers {
        Carriers(self.0.extract_if(.., |(sample, _)| is_chosen(sample)).collect())
    }

    /// Each sample's reads on both strands.
    pub fn reads(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|(_, reads)| reads[0] + reads[1])
    }
}

#[derive(Default)]
pub struct Batch {
    /// In the order of the output.
    pub alleles: Vec<Allele>,
    /// The long indels, by their index in `alleles`.
    long_indels: Vec<(usize, Carriers)>,
    /// Their carriers, up to [`COMMON_CARRIERS`] of each.
    carriers: usize,
    inserted_letters: usize,
}

impl Batch {
    /// Only a long indel has `carriers`. The reads for other alleles are in the pileups.
    pub fn push(&mut self, allele: Allele, carriers: Carriers) {
        if let Change::Insertion(letters) = &allele.change {
            self.inserted_letters += letters.len();
        }
        if allele.change.is_long() {
            self.carriers += match carriers.0.len() {
                // The carriers of a given site may not be known until it is counted.
                0 => COMMON_CARRIERS,
                known => known.min(COMMON_CARRIERS),
            };
            self.long_indels.push((self.alleles.len(), carriers));
        }
        self.alleles.push(allele);
    }

    pub fn is_full(&self) -> bool {
        self.alleles.len() >= MAX_ALLELES.get()
            || self.carriers >= MAX_COMMON_INDELS * COMMON_CARRIERS
            || self.inserted_letters >= MAX_INSERTED_LETTERS
    }

    /// Visits each sample that has a pileup, with its counts at each allele and the usual length of
    /// its reads. `pileups` are the window's, by the samples' names.
    pub fn count(
        &self,
        pileups: &SpillBuffer<'_>,
        strays: &Strays,
        mut visit: impl FnMut(&[u8], &mut [Counts], u16) -> Result<()>,
    ) -> Result<()> {
        let mut lookup = Lookup::new(&self.alleles);
        let mut unvisited =
            Vec::from_iter(self.long_indels.iter().map(|(row, it)| (*row, &it.0[..])));
        pileups.for_each(|sample, value| {
            let (counts, read_length) = lookup.count(value).ok_or_else(undecodable)?;
            for (row, carriers) in &mut unvisited {
                if let [(carrier, reads), rest @ ..] = carriers
                    && **carrier == *sample
                {
                    (counts[*row].allele, *carriers) = (*reads, rest);
                }
            }
            strays.add_to(sample, &self.alleles, counts);
            visit(sample, counts, read_length)
        })?;
        // The base that an indel is anchored on is in its sample's pileup.
        unvisited
            .iter()
            .all(|(_, carriers)| carriers.is_empty())
            .then_some(())
            .ok_or_else(undecodable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_holds_many_rare_indels_but_few_that_may_be_common() {
        for (carriers, indels) in [(1, 4096), (8, 512), (128, 32), (10_000, 32), (0, 32)] {
            let mut batch = Batch::default();
            while !batch.is_full() {
                let allele = Allele { offset: 0, change: Change::Deletion(100) };
                batch.push(allele, Carriers(vec![Default::default(); carriers]));
            }
            assert_eq!(batch.alleles.len(), indels, "with {carriers} carriers");
        }
    }
}
