//! Lets an indel in a file of alleles stand for all of its spellings in a [repeat](crate::repeats).
//!
//! That is so whenever carriers are [judged by all of them](super::split_indels). A list that went by the row would let
//! an indel back in with the reads of the row that it has left out.

use super::allele_file::{Entry, code_of};
use super::client::options_of;
use super::partial::IfPartial;
use super::spellings::MAX_STEPS;
use crate::repeats::{Shifter, shifted_right};
use sluice_mapreduce::{Holders, Result};
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::Regions;
use sluice_pileups::window::{WIDTH, Window};

pub struct OtherSpellings {
    /// What to do without the reference, if the answer may then lack lines. A line too many has an indel, and is met later.
    pub if_partial: Option<IfPartial>,
}

/// Whether some spelling of an indel may lie in these regions, if there are any.
pub fn may_reach(regions: Option<&Regions>, indel: &Entry) -> bool {
    let (position, steps) = (u64::from(indel.position), u64::from(MAX_STEPS));
    let near = position.saturating_sub(steps)..position + steps + 1;
    regions.is_none_or(|regions| regions.overlaps(indel.contig, near))
}

impl OtherSpellings {
    /// The spellings of some indels, in ascending order. One that does not fit the reference has none.
    pub fn of(
        &self,
        holders: &mut dyn Holders,
        mut indels: Vec<(Entry, Change)>,
        contigs: &[(&str, u64)],
    ) -> Result<Vec<Entry>> {
        let options = options_of(holders)?;
        let reference = match Reference::of_user(&options.reference, options.prepared.0.reference) {
            Ok(reference) => reference,
            Err(failure) => {
                let lack = format!(
                    "--alleles-file: reads may show its indels at other positions, which only the job's reference can \
                     tell ({failure}); put it on this machine"
                );
                self.if_partial.map(|if_partial| if_partial.apply(holders, &lack)).transpose()?;
                return Ok(Vec::new());
            }
        };
        indels.sort_unstable_by_key(|(entry, _)| *entry);
        let (mut shifter, mut all) = (Shifter::new(&reference), Vec::new());
        for (entry, change) in indels {
            let (name, length) = contigs[entry.contig as usize];
            let Some(contig) = reference.contig_id(name.as_bytes()) else { continue };
            let anchor = u64::from(entry.position);
            let deleted = if let Change::Deletion(length) = change { length } else { 0 };
            if anchor + u64::from(deleted) >= length
                || code_of(shifter.letter(contig, anchor)?, &change) != entry.code
            {
                continue;
            }
            let allele = Allele { offset: (entry.position % WIDTH) as u16, change };
            let (home, Allele { offset, change }) =
                shifter.leftmost(Window::of(contig, entry.position), &allele)?;
            let first = home.start() + u64::from(offset);
            for step in 0..=shifter.steps(contig, first, &change, MAX_STEPS)? {
                let position = first + u64::from(step);
                let code =
                    code_of(shifter.letter(contig, position)?, &shifted_right(&change, step));
                all.push(Entry { position: position as u32, code, ..entry });
            }
        }
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }
}
