//! The map of the job `variants`: from aligned reads to what each sample's reads show in each window of
//! the genome, which is its *pileup*. The rules are in `docs/reference/counting.md`.
//!
//! ```text
//! bgzf ─► input ─reads─► count ─► pileup
//!                          ▲
//!                      reference
//! ```
//!
//! This crate is compiled as one unit, on one core, so that the path of a read is inlined across its
//! modules. Whatever the map does not need therefore belongs in `sluice-variants`.

pub mod bgzf;
mod count;
pub mod input;
pub mod lookahead;
mod names;
mod note;
mod options;
#[cfg(any(test, feature = "oracle"))]
pub mod oracle;
pub mod pileup;
pub mod reference;
pub mod selection;
mod simd;
mod storage;
pub mod window;
mod zeros;

pub use count::mates;
pub use count::{READS_COUNTED, READS_SKIPPED};
pub use note::read_groups_in;
pub use options::{MapOptions, PileupOptions};
pub use simd::{Simd, Width};
pub use storage::Storage;
