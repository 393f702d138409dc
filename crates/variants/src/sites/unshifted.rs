//! Refuses to give a wrong genotype for a given indel that a sample's reads show further right in a repeat.
//!
//! Those reads count for the reference at the given position, so she may be called `0/0`. Every plan therefore finds such
//! a spelling as it finds any allele, even where that may get no row. If her reads for it meet the thresholds, the job
//! fails unless her genotype would be the same with them.

use super::can_shift_left;
use crate::Variants;
use crate::output::Caller;
use crate::query::NamedAllele;
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::pileup::{Allele, Change, Counts};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{WIDTH, Window, WindowLetters};

/// Another spelling of a given indel.
pub struct Unshifted {
    site: NamedAllele,
    in_window: (Window, Allele),
    /// Where the reads show it, from 1.
    position: u64,
}

impl Unshifted {
    pub fn refusal(&self, whose: &str) -> Failure {
        let Unshifted { site, position, .. } = self;
        Failure::Fatal(format!(
            "--sites: the reads of {whose} show {site} further right, at {}:{position}, so she may be called as if \
             she lacked it; shift the reads' indels left, as `bamleftalign` does, or give --allow-unshifted-reads",
            site.contig
        ))
    }
}

/// The counts at those given indels whose repeats the rows have not passed yet.
#[derive(Default)]
pub struct OpenRepeats(Vec<OpenRepeat>);

struct OpenRepeat {
    site: (Window, Allele),
    /// No other spelling in that window lies beyond this offset.
    last: usize,
    /// Each sample's, with her reads for the spellings so far.
    counts: Vec<Counts>,
}

impl OpenRepeats {
    /// Notes the counts at a given site. The sites must ascend.
    pub fn open(&mut self, letters: &WindowLetters, site: &Allele, counts: &[Counts]) {
        let (window, offset) = (letters.window, usize::from(site.offset));
        self.0.retain(|open| open.site.0 == window && open.last >= offset);
        let after = &letters.letters[offset + 1..];
        let unit = match &site.change {
            Change::Snv(_) => return,
            Change::Insertion(inserted) => &inserted[..],
            Change::Deletion(length) => &after[..after.len().min(*length as usize)],
        };
        let steps = after.iter().zip(unit.iter().cycle()).take_while(|(a, b)| a == b).count();
        if steps > 0 {
            let (site, last) = ((window, site.clone()), offset + steps);
            self.0.push(OpenRepeat { site, last, counts: counts.into() });
        }
    }

    /// Fails unless the reads for another spelling are too few, or are seen to change no genotype.
    pub fn check(
        &mut self,
        options: &Variants,
        unshifted @ Unshifted { site, in_window, .. }: &Unshifted,
        samples: &[String],
        counts: &[Counts],
    ) -> Result<()> {
        if options.style.0.genotypes.is_none() {
            return Ok(());
        }
        let sum = |of: fn(&Counts) -> u64| counts.iter().map(of).sum();
        // A night on a store has only the sums of the earlier samples.
        if options.thresholds.are_met_together(sum(Counts::allele_reads), sum(|of| of.site.depth)) {
            return Err(unshifted.refusal("some sample"));
        }
        let mut open = self.0.iter_mut().find(|open| open.site == *in_window);
        let all = counts.iter().enumerate();
        for (column, strays) in all.filter(|(_, hers)| options.thresholds.are_met_alone(hers)) {
            // A later night may give her any ploidy with `--sexes`, and does not check her reads again.
            let call = |counts: &Counts| {
                [1, 2].map(|ploidy| Caller::of(&site.change).call(counts, ploidy).name)
            };
            let is_harmless = open.as_mut().is_some_and(|open| {
                let hers = &mut open.counts[column];
                let without = call(hers);
                hers.allele[0] += strays.allele_reads();
                call(hers) == without
            });
            if !is_harmless {
                return Err(unshifted.refusal(&format!("{:?}", samples[column])));
            }
        }
        Ok(())
    }
}

impl Variants {
    pub(crate) fn refuses_unshifted_reads(&self) -> bool {
        self.genotypes && self.given.is_some() && !self.allow_unshifted_reads
    }

    /// This allele as another spelling of a given one, if it is that and the job minds those.
    pub(crate) fn as_unshifted(
        &self,
        reference: &Reference,
        WindowLetters { window, letters, .. }: &WindowLetters,
        allele: &Allele,
    ) -> Result<Option<Unshifted>> {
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
        Ok(is_given.then_some(Unshifted {
            site,
            in_window: (window, allele),
            position: shown.position,
        }))
    }
}
