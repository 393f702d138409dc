//! What a pileup says of one allele.

use super::{Site, Strands};
use serde::{Deserialize, Serialize};

/// One sample's counts for one allele.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// What all alleles at its position share.
    pub site: Site,
    /// The reads that support it.
    pub allele: Strands,
    /// It bears on the genotype, and on no count that is written.
    pub elsewhere: Elsewhere,
}

/// One sample's reads that show an indel further right in its repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Elsewhere {
    /// The allele is judged by its own reads.
    #[default]
    NotSought,
    /// The genotype takes these too.
    Reads(u32),
    /// So many are known, but there is no genotype: others may be unseen, or another row has the call.
    Uncalled(u32),
}

impl Elsewhere {
    /// The reads that are known.
    #[inline]
    pub fn reads(self) -> u32 {
        match self {
            Elsewhere::NotSought => 0,
            Elsewhere::Reads(reads) | Elsewhere::Uncalled(reads) => reads,
        }
    }

    /// Takes what another record shows. A cell that either leaves uncalled stays so.
    pub fn join(&mut self, other: Elsewhere) {
        let sum = self.reads().saturating_add(other.reads());
        *self = match (*self, other) {
            (Elsewhere::Uncalled(_), _) | (_, Elsewhere::Uncalled(_)) => Elsewhere::Uncalled(sum),
            _ => Elsewhere::Reads(sum),
        };
    }

    /// Takes some more reads.
    #[inline]
    pub fn add(&mut self, more: u64) {
        if more > 0 {
            let sum = more.saturating_add(self.reads().into());
            *self = Elsewhere::Reads(sum.try_into().unwrap_or(u32::MAX));
        }
    }
}

impl Counts {
    /// The counts of an allele that is judged by its own reads.
    #[inline]
    pub fn new(site: Site, allele: Strands) -> Counts {
        Counts { site, allele, elsewhere: Elsewhere::NotSought }
    }

    /// The reads for the allele, wherever they are known to show it.
    #[inline]
    pub fn reads_in_any_spelling(&self) -> u64 {
        self.allele_reads() + u64::from(self.elsewhere.reads())
    }

    /// The reads for the allele on both strands.
    #[inline]
    pub fn allele_reads(&self) -> u64 {
        self.allele[0] + self.allele[1]
    }

    /// Whether every entry of the depth supports the reference, and no read shows the allele elsewhere.
    #[inline]
    pub fn is_all_reference(&self) -> bool {
        self.site.reference[0] + self.site.reference[1] == self.site.depth
            && self.elsewhere.reads() == 0
    }

    /// The values of `DP`, `AD`, `ADF` and `ADR`.
    #[inline]
    pub fn numbers(&self) -> [u64; 7] {
        let Counts { site: Site { depth, reference }, allele, .. } = *self;
        [
            depth,
            reference[0] + reference[1],
            allele[0] + allele[1],
            reference[0],
            allele[0],
            reference[1],
            allele[1],
        ]
    }
}
