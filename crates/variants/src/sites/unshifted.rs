//! Refuses to genotype a given indel that a sample's reads show further right in a repeat.
//!
//! Those reads count for the reference at the given position, so she may be called `0/0`. Every plan therefore finds such
//! a spelling as it finds any allele, even where that may get no row, and fails if it meets a sample's thresholds or the cohort's.

use super::can_shift_left;
use crate::Variants;
use crate::query::NamedAllele;
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{WIDTH, Window, WindowLetters};

impl Variants {
    pub(crate) fn refuses_unshifted_reads(&self) -> bool {
        self.genotypes && self.given.is_some() && !self.allow_unshifted_reads
    }

    /// Why the job fails if this allele meets the thresholds.
    pub(crate) fn objection_to(
        &self,
        reference: &Reference,
        WindowLetters { window, letters, .. }: &WindowLetters,
        allele: &Allele,
    ) -> Result<Option<Failure>> {
        let letters = &letters[usize::from(allele.offset)..];
        let leaves_window =
            matches!(allele.change, Change::Deletion(length) if length as usize >= letters.len());
        if !(self.refuses_unshifted_reads()
            && (leaves_window || can_shift_left(&allele.change, letters)))
        {
            return Ok(None);
        }
        let shown = NamedAllele {
            contig: reference.contigs()[window.contig as usize].name.clone(),
            position: window.start() + u64::from(allele.offset) + 1,
            reference: letters[..1].into(),
            change: allele.change.clone(),
        };
        // With genotypes, every given site is shifted left.
        let others = shown.other_spellings(reference)?.into_iter();
        let leftmost = others
            .filter(|other| other.position < shown.position)
            .min_by_key(|other| other.position);
        let Some(site) = leftmost else { return Ok(None) };
        let position = site.position as u32 - 1;
        let window = Window::of(window.contig, position);
        let allele = Allele { offset: (position % WIDTH) as u16, change: site.change.clone() };
        let is_given =
            self.sites_near(window)?.is_some_and(|sites| sites.find(window, &allele).is_some());
        Ok(is_given.then(|| {
            Failure::Fatal(format!(
                "--sites: a sample's reads show {site} further right, at {}:{}, so she may be called as if she \
                 lacked it; shift the reads' indels left, as `bamleftalign` does, or give --allow-unshifted-reads",
                shown.contig, shown.position
            ))
        }))
    }
}
