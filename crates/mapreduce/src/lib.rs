//! The map-reduce API, and the runs, spills and merges behind it.

mod api;

pub use api::*;
pub use sluice_protocol::{Cuts, Facts, Failure, Program, Seam, Tally};
