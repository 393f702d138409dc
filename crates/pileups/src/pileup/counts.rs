//! What a pileup says of one allele.

use super::{Site, Strands};

/// One sample's counts for one allele.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// What all alleles at its position share.
    pub site: Site,
    /// The reads that support it.
    pub allele: Strands,
}

impl Counts {
    /// The reads for the allele on both strands.
    #[inline]
    pub fn allele_reads(&self) -> u64 {
        self.allele[0] + self.allele[1]
    }

    /// Whether every entry of the depth supports the reference.
    #[inline]
    pub fn is_all_reference(&self) -> bool {
        self.site.reference[0] + self.site.reference[1] == self.site.depth
    }

    /// The values of `DP`, `AD`, `ADF` and `ADR`.
    #[inline]
    pub fn numbers(&self) -> [u64; 7] {
        let Counts { site: Site { depth, reference }, allele } = *self;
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
