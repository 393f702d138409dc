//! How often a sample's heterozygotes are called homozygous, since its few reads happen to show one allele.
//!
//! That follows from the depths of its calls alone. All sums are of integers, so their order does not matter.

use crate::output::{CallFilter, Caller};
use serde::{Deserialize, Serialize};
use sluice_pileups::pileup::{Change, Counts, Site};

/// With more reads it hardly ever happens.
const MAX_DEPTH: u64 = 64;
/// A chance is counted in so many parts of one.
const UNITS: f64 = 1e6;
/// The share of a heterozygote's reads that show the allele. Aligners favour the reference a little.
const BALANCE: f64 = 0.49;

/// The chance at each depth.
pub struct DropoutTable(Vec<u64>);

impl DropoutTable {
    /// For the calls that pass a filter.
    pub fn of(filter: &CallFilter) -> DropoutTable {
        let caller = Caller::of(&Change::Snv(0));
        let at = |depth: u64| {
            let mut chance = (0..depth).fold(1.0, |chance, _| chance * (1.0 - BALANCE));
            let mut called = 0.0;
            let mut wrong = 0.0;
            for with in 0..=depth {
                let counts = Counts::new(Site { depth, reference: [depth - with, 0] }, [with, 0]);
                let call = filter.apply(&counts, caller.call(&counts, 2)).count();
                if call.called > 0 {
                    called += chance;
                    wrong += if call.copies == 1 { 0.0 } else { chance };
                }
                chance *= (depth - with) as f64 / (with + 1) as f64 * BALANCE / (1.0 - BALANCE);
            }
            if called > 0.0 { (UNITS * wrong / called) as u64 } else { 0 }
        };
        DropoutTable((0..=MAX_DEPTH).map(at).collect())
    }

    /// That of one call.
    pub fn at(&self, depth: u64) -> Dropout {
        Dropout { calls: 1, units: self.0[depth.min(MAX_DEPTH) as usize] }
    }
}

/// The sum of those chances over some of a sample's calls.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Dropout {
    calls: u64,
    units: u64,
}

impl Dropout {
    pub fn add(&mut self, other: Dropout) {
        self.calls += other.calls;
        self.units += other.units;
    }

    /// How many heterozygotes are missed for each one that is seen.
    pub fn odds(self) -> f64 {
        let missed = self.units as f64 / UNITS;
        missed / (self.calls as f64 - missed).max(1.0)
    }
}
