//! The *index of calls*: for each allele, the counts of the samples that may carry it. It is the job's
//! [index](sluice_mapreduce::cohort::Index) in a cohort store.
//!
//! A sample has a *cell* for an allele if it has at least the layer's floor of reads for it, or would not be called
//! `0/0` at some ploidy. The layer also has the *stretches* in which each sample has any depth. None of that depends
//! on a sex, a ploidy or a fraction. So one layer gives the carriers, `AC` and `AN` of every job over its store.
//!
//! | module | has |
//! |---|---|
//! | `code` | the bytes of a layer |
//! | `writer` | making a layer from pileups |
//! | `reader` | one window of all layers |

mod code;
mod reader;
mod writer;

pub use reader::{CallIndex, Gaps, WindowCalls};
pub use writer::write;

use crate::options::Thresholds;

/// No job asks for a higher floor than that of the default thresholds, so most share one index.
const MAX_FLOOR: u64 = 3;

/// The floor that a job with these thresholds asks for.
pub fn floor_for(thresholds: &Thresholds) -> u64 {
    thresholds.min_reads().min(MAX_FLOOR)
}
