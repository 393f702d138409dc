//! How to divide a job, and how fast it could possibly be. Pure functions: no I/O, no clock.
//!
//! The model is that of divisible-load theory. Input can be divided anywhere; a [`Mapper`] starts
//! at some time and then maps at a steady speed; map output crosses a [`Switch`] that carries so
//! many transfers at once. Times are seconds and sizes are bytes, both as `f64`.
//!
//! A job is planned in four decisions. None of them changes its output.
//!
//! 1. **Who maps what.** If one worker ends before another, moving input between them ends the job sooner. So in the
//!    best plan all end together, at a time that we call *Tm*. Two workers of 400 and 200 MB/s, the second of which
//!    starts after 300 s, map 840 GB when 0.4 Tm + 0.2 (Tm - 300) = 840, so Tm is 1,500 s. No plan ends before that.
//! 2. **When to send.** Workers send map output while they go on mapping, in exactly as many transfers as there are
//!    slots. If the switch keeps up, the shuffle is then hidden behind the maps.
//! 3. **One stage or two.** If it cannot keep up, the job must send less. `variants` can first agree on the alleles,
//!    and then send only the counts at those. That does not always pay, so workers try both on a few kilobytes.
//! 4. **Waves.** The alleles at a position are known only once every sample is mapped there. So sorted input is mapped
//!    from the start of the genome on, and each *wave* of it goes through both stages while later ones are mapped.

mod account;
mod balance;
mod bound;
mod density;
mod division;
mod forecast;
pub mod merging;
mod one_installment;
mod partition_bounds;
mod reducers;
mod sample;
pub mod stacking;
mod stages;
mod tiling;
mod trials;
mod whole_files;

pub use account::{Blame, Charge, Ledger, Slots};
pub use balance::{Pool, balance};
pub use bound::{lower_bound, map_time, unsplittable_time};
pub use density::Density;
pub use division::{LargePartition, MIN_PIECE_S, Outlook, Work};
pub use forecast::{Outset, Prediction, known_speeds, remember};
pub use one_installment::{OneInstallment, one_installment};
pub use partition_bounds::choose_bounds;
pub use reducers::{Layout, choose_layout};
pub use sample::Sample;
pub use stages::{StagedLayout, StagedLoad, choose_staged_layout};
pub use tiling::Tiling;
pub use trials::{RowWidth, Trials};
pub use whole_files::{WholeFile, assign_whole_files};

/// A worker, as the theory sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mapper {
    /// When it is free to begin.
    pub start_s: f64,
    /// Input bytes that it maps in a second. Positive.
    pub speed: f64,
}

/// The core switch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Switch {
    /// How many transfers it carries at once.
    pub slots: u32,
    /// Bytes that one transfer moves in a second.
    pub port_rate: f64,
}

impl Switch {
    /// Bytes that it carries in a second with every slot busy.
    pub fn capacity(&self) -> f64 {
        f64::from(self.slots) * self.port_rate
    }
}

/// The sizes of a job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Load {
    /// What is mapped.
    pub input_bytes: f64,
    /// Map output that must cross the switch.
    pub shuffle_bytes: f64,
    /// The second copy of the output.
    pub output_bytes: f64,
}

impl Load {
    /// Shuffled bytes for each byte of input.
    pub fn selectivity(&self) -> f64 {
        if self.input_bytes > 0.0 { self.shuffle_bytes / self.input_bytes } else { 0.0 }
    }
}
