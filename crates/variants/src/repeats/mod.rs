//! In a repeat, one indel can be anchored at several positions. Each of those is a *spelling*.
//!
//! A read is counted at the spelling that its aligner chose. But the genotype of a listed indel takes the reads
//! of all spellings, in the row of the leftmost, and the rows of the others have no genotype. How a row is
//! called follows from the options and the reference alone, so it is the same under every plan.
//!
//! A task has the records of whole windows at best. So a repeat that goes on in the next window gets no calls.
//! One inside a window is whole in every task that writes its row, since the shares of a divided window overlap.
//!
//! | module | has |
//! |---|---|
//! | `mates` | the samples whose spellings cannot be added up, if mates are counted once |
//! | `shifter` | moving an indel along the reference |
//! | `strays` | finding the reads for the other spellings among a window's records |

mod mates;
mod shifter;
mod strays;

pub use mates::are_cut_between;
pub use shifter::{Shifter, shifted_right};
pub use strays::{Repeats, Strays};

use crate::Variants;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Result;
use sluice_pileups::pileup::{Allele, Change, Counts, Elsewhere};
use sluice_pileups::window::Window;

/// Which reads the genotypes of a row are called from.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Calling {
    /// Those that it counts.
    #[default]
    Alone,
    /// Also those for its spellings at so many following positions.
    WithSpellings(u16),
    /// It has no genotypes.
    Withheld,
    /// As with spellings, but for the samples whose [mates are cut](are_cut_between) among those.
    WithSpellingsOfHalves(u16),
}

impl Calling {
    /// Marks the cells of a row, which have their reads for the other spellings.
    pub fn mark(self, row: &mut [Counts]) {
        match self {
            Calling::Alone => {}
            Calling::WithSpellings(_) | Calling::WithSpellingsOfHalves(_) => {
                row.iter_mut().for_each(|cell| cell.elsewhere.join(Elsewhere::Reads(0)));
            }
            Calling::Withheld => {
                row.iter_mut().for_each(|cell| cell.elsewhere = Elsewhere::Uncalled(0));
            }
        }
    }
}

impl Variants {
    /// Whether any of its rows may be called otherwise than [alone](Calling::Alone).
    pub(crate) fn takes_spellings(&self) -> bool {
        self.genotypes && self.given.is_some()
    }

    pub(crate) fn calling_of(
        &self,
        shifter: &mut Shifter<'_>,
        window: Window,
        allele: &Allele,
    ) -> Result<Calling> {
        if !self.takes_spellings() || matches!(allele.change, Change::Snv(_)) {
            return Ok(Calling::Alone);
        }
        // With genotypes, every listed indel is its own leftmost spelling.
        if !self.lists(window, allele)? {
            let (home, leftmost) = shifter.leftmost(window, allele)?;
            let is_listed = self.lists(home, &leftmost)?;
            return Ok(if is_listed { Calling::Withheld } else { Calling::Alone });
        }
        // Reads outside the regions are in the pileups only if those were kept of whole files.
        let first = window.start() + u64::from(allele.offset);
        let is_mapped =
            |steps: &u16| self.maps_all_of(window.contig, first..=first + u64::from(*steps));
        let steps = shifter.steps_within(window, allele)?.filter(is_mapped);
        Ok(match steps {
            None => Calling::Withheld,
            Some(steps @ 1..) if self.pileup.count_mates_once => {
                Calling::WithSpellingsOfHalves(steps)
            }
            Some(steps) => Calling::WithSpellings(steps),
        })
    }

    /// The listed indels of a window whose genotypes take other spellings.
    pub(crate) fn repeats_in(&self, shifter: &mut Shifter<'_>, window: Window) -> Result<Repeats> {
        let mut repeats = Repeats::default();
        if self.takes_spellings()
            && let Some(sites) = self.sites_near(window)?
        {
            for site in sites.in_window(window) {
                repeats.push(site, self.calling_of(shifter, window, site)?);
            }
        }
        Ok(repeats)
    }
}
