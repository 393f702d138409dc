//! How to divide a job, and how fast it could possibly be. Pure functions: no I/O, no clock.
//!
//! The model is that of divisible-load theory. Input can be divided anywhere; a [`Mapper`] starts
//! at some time and then maps at a steady speed; map output crosses a [`Switch`] that carries so
//! many transfers at once. Times are seconds and sizes are bytes, both as `f64`.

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
