//! Alleles that get a row whatever their counts.

use super::regions::{Region, Regions};
use super::{for_each_line, unknown_contig};
use crate::pileup::{Allele, Change};
use crate::reference::{Reference, normalize_base};
use crate::window::{WIDTH, Window};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Result;
use std::path::Path;

/// The alleles of `--sites`, sorted and without duplicates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sites(Vec<(Window, Allele)>);

impl Sites {
    /// Reads those alleles of a VCF file that lie in the regions, and checks each `REF` against the
    /// reference. Aligners put an indel as far left as it goes, so no read is likely to show one
    /// that is written further right. `unshifted` is told of each of those, and may refuse it.
    pub fn read(
        path: &Path,
        reference: &Reference,
        regions: Option<&Regions>,
        mut unshifted: impl FnMut(String) -> std::result::Result<(), String>,
    ) -> Result<Sites> {
        let (mut sites, mut letters) = (Vec::new(), Vec::new());
        let normalized = |text: &str| Vec::from_iter(text.bytes().map(normalize_base));
        for_each_line(path, |line| {
            let [name, position, _, ref_allele, alternatives] =
                line.split('\t').take(5).collect::<Vec<_>>()[..]
            else {
                return Err(
                    "this is not a row of a VCF file; give --sites one, plain or gzipped".into()
                );
            };
            let contig =
                reference.contig_id(name.as_bytes()).ok_or_else(|| unknown_contig(name))?;
            let position =
                position.parse::<u32>().ok().and_then(|position| position.checked_sub(1));
            let position = position.ok_or("POS is not a position; correct it")?;
            let span = u64::from(position)..u64::from(position) + ref_allele.len() as u64;
            reference.read(contig, span, &mut letters).map_err(|failure| failure.to_string())?;
            if !letters.iter().copied().map(normalize_base).eq(normalized(ref_allele)) {
                let letters = letters.escape_ascii();
                return Err(format!(
                    "REF is {ref_allele}, but the reference has {letters}; \
                     use sites of this reference"
                ));
            }
            // Symbolic alleles, and the marks for none and for a spanning deletion, are not
            // sequences that a read could support.
            let is_bases =
                |alt_allele: &&str| alt_allele.bytes().all(|byte| byte.is_ascii_alphabetic());
            for alt_allele in alternatives.split(',').filter(is_bases) {
                let change =
                    change(&normalized(ref_allele), &normalized(alt_allele)).ok_or_else(|| {
                        format!(
                            "{ref_allele} to {alt_allele} is not one SNV or anchored indel; \
                             use bcftools norm --atomize"
                        )
                    })?;
                if regions.is_none_or(|regions| regions.contains(contig, position.into())) {
                    if position > 0 && can_shift_left(&change, &normalized(ref_allele)) {
                        let place = u64::from(position) + 1;
                        unshifted(format!("the indel at {name}:{place} is not shifted left"))?;
                    }
                    let allele = Allele { offset: (position % WIDTH) as u16, change };
                    sites.push((Window::of(contig, position), allele));
                }
            }
            Ok(())
        })?;
        sites.sort_unstable();
        sites.dedup();
        Ok(Sites(sites))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// One region for each site's position.
    pub fn regions(&self) -> Regions {
        let region = |(window, allele): &(Window, Allele)| {
            let start = window.start() as u32 + u32::from(allele.offset);
            Region { contig: window.contig, start, end: start + 1 }
        };
        Regions::new(self.0.iter().map(region).collect())
    }

    /// The windows that have sites, ascending.
    pub fn windows(&self) -> impl Iterator<Item = Window> {
        self.0.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0)
    }

    pub fn contains(&self, window: Window, allele: &Allele) -> bool {
        self.0.binary_search_by(|site| (site.0, &site.1).cmp(&(window, allele))).is_ok()
    }

    pub fn in_window(&self, window: Window) -> impl Iterator<Item = &Allele> {
        let from = &self.0[self.0.partition_point(|site| site.0 < window)..];
        from.iter().take_while(move |site| site.0 == window).map(|site| &site.1)
    }
}

/// Whether the same indel can be anchored one base earlier. `letters` begin at its anchor.
pub fn can_shift_left(change: &Change, letters: &[u8]) -> bool {
    let last = match change {
        Change::Snv(_) => None,
        Change::Insertion(inserted) => inserted.last(),
        Change::Deletion(length) => letters.get(*length as usize),
    };
    last.is_some_and(|last| *last != b'N' && Some(last) == letters.first())
}

/// Classifies an allele as an SNV, an insertion or a deletion. The alleles of a VCF row share one
/// `REF`, so a common suffix is trimmed first.
pub fn change(mut ref_allele: &[u8], mut alt_allele: &[u8]) -> Option<Change> {
    while ref_allele.len().min(alt_allele.len()) > 1 && ref_allele.last() == alt_allele.last() {
        (ref_allele, alt_allele) =
            (&ref_allele[..ref_allele.len() - 1], &alt_allele[..alt_allele.len() - 1]);
    }
    match (ref_allele, alt_allele) {
        ([old], [new]) if old != new => {
            Some(Change::Snv(b"ACGT".iter().position(|base| base == new)? as u8))
        }
        ([old], [new, inserted @ ..]) if old == new && !inserted.is_empty() => {
            Some(Change::Insertion(inserted.into()))
        }
        ([old, deleted @ ..], [new]) if old == new && !deleted.is_empty() => {
            Some(Change::Deletion(deleted.len() as u32))
        }
        _ => None,
    }
}
