//! The bounds that a question sets on calls. A call that fails them is missing, and all else in its cell stays.

use super::genotype::Genotype;
use crate::options::{is_at_least, parse_fraction};
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::Counts;

/// A bound of 0 lets every call pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct CallFilter {
    /// Only calls with this GQ. Others are missing in a table of genotypes, and are no carriers
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=99))]
    pub min_gq: u8,

    /// Only calls with this depth
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    pub min_depth: u64,

    /// Only those calls with the allele whose reads for it are this fraction of their depth
    #[arg(long, value_name = "F", default_value_t = 0.0, hide_default_value = true)]
    #[arg(value_parser = parse_fraction)]
    pub min_fraction: f64,
}

impl CallFilter {
    pub fn passes_all(&self) -> bool {
        *self == CallFilter::default()
    }

    /// Whether a cell's `GQ` and `DP` are high enough.
    pub fn trusts(&self, counts: &Counts, quality: Option<u8>) -> bool {
        counts.site.depth >= self.min_depth && quality.unwrap_or(0) >= self.min_gq
    }

    /// Whether its reads for the allele are enough of its depth. They are those that its genotype takes.
    pub fn has_fraction(&self, counts: &Counts) -> bool {
        is_at_least(self.min_fraction, counts.reads_in_any_spelling(), counts.site.depth)
    }

    /// A cell's genotype, which is missing if it fails.
    #[inline]
    pub fn apply(&self, counts: &Counts, genotype: Genotype) -> Genotype {
        let passes = self.passes_all()
            || self.trusts(counts, genotype.quality)
                && (genotype.count().copies == 0 || self.has_fraction(counts));
        if passes { genotype } else { genotype.into_missing() }
    }
}
