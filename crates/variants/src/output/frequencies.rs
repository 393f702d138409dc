//! The fields `AC`, `AN` and `AF`, which a row has only if a look-up has asked for them.

use serde::{Deserialize, Serialize};
use std::io::Write;

/// What the called genotypes of some samples add up to.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct AlleleCount {
    /// `AC`: their copies of the allele.
    pub copies: u32,
    /// `AN`: their copies of the site.
    pub called: u32,
}

impl AlleleCount {
    /// The [dosage](AlleleCount::dosage) of a missing call.
    pub const NO_DOSAGE: u8 = 3;

    /// One sample's copies as if it were diploid. So a haploid call counts twice, as plink2 imports it.
    #[inline]
    pub fn dosage(self) -> u8 {
        (2 * self.copies)
            .checked_div(self.called)
            .map_or(AlleleCount::NO_DOSAGE, |copies| copies as u8)
    }

    /// `AF`, unless nobody is called.
    pub fn frequency(self) -> Option<f64> {
        (self.called > 0).then(|| f64::from(self.copies) / f64::from(self.called))
    }

    #[inline]
    pub fn add(&mut self, other: AlleleCount) {
        self.copies += other.copies;
        self.called += other.called;
    }
}

/// One row's counts in some groups of samples.
#[derive(Clone, Copy, Default)]
pub struct Frequencies<'a> {
    /// What ends the names of each group's fields.
    pub suffixes: &'a [String],
    pub counts: &'a [AlleleCount],
}

impl Frequencies<'_> {
    /// Appends them to the text of an `INFO`.
    pub fn append(&self, text: &mut Vec<u8>) {
        for (suffix, count @ &AlleleCount { copies, called }) in
            self.suffixes.iter().zip(self.counts)
        {
            _ = write!(text, ";AC{suffix}={copies};AN{suffix}={called};AF{suffix}=");
            _ = match count.frequency() {
                None => write!(text, "."),
                Some(frequency) => write!(text, "{}", frequency as f32),
            };
        }
    }
}
