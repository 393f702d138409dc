//! The one set of filters that every answer about rows has.
//!
//! Rows are chosen by the whole cohort's calls, before any sample is left out and before any call is dropped. So an
//! allele is as rare in one question as in the next.

use super::pages::Page;
use crate::options::parse_fraction;
use crate::output::{AlleleCount, CallFilter};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};
use sluice_pileups::pileup::Change;
use std::io;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Filters {
    pub bounds: Bounds,
    pub calls: CallFilter,
    /// Whether the client [judges an indel's carriers again](super::split_indels). Those who may only lack reads then
    /// get a line too, and a last column says whether each line passes as it is.
    pub rechecks_indels: bool,
    /// Present if the question is asked a stretch of the genome at a time.
    pub page: Option<Page>,
}

/// Inclusive bounds on how common an allele is in the whole cohort.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Bounds {
    /// Only the alleles that have at least this frequency in the whole cohort
    #[arg(long, value_name = "F", value_parser = parse_fraction)]
    min_af: Option<f64>,

    /// Only those that have at most this frequency
    #[arg(long, value_name = "F", value_parser = parse_fraction)]
    max_af: Option<f64>,

    /// Only the alleles of which the whole cohort has at least so many copies
    #[arg(long, value_name = "N")]
    min_ac: Option<u32>,

    /// Only those of which it has at most so many
    #[arg(long, value_name = "N")]
    max_ac: Option<u32>,
}

impl Bounds {
    pub fn are_given(&self) -> bool {
        *self != Bounds::default()
    }

    pub fn only_upper(self) -> Bounds {
        Bounds { min_af: None, min_ac: None, ..self }
    }

    /// Refuses those that no allele could meet.
    pub fn check(&self) -> Result<()> {
        let refuse = |key| Err(Failure::Input(format!("--min-{key} is above --max-{key}")));
        if self.min_af.zip(self.max_af).is_some_and(|(least, most)| least > most) {
            refuse("af")
        } else if self.min_ac.zip(self.max_ac).is_some_and(|(least, most)| least > most) {
            refuse("ac")
        } else {
            Ok(())
        }
    }

    /// An allele for which nobody is called has no frequency, and so meets no bound on that.
    pub fn take(&self, cohort: AlleleCount) -> bool {
        let frequency = cohort.frequency();
        self.min_ac.is_none_or(|least| cohort.copies >= least)
            && self.max_ac.is_none_or(|most| cohort.copies <= most)
            && self.min_af.is_none_or(|least| frequency.is_some_and(|own| own >= least))
            && self.max_af.is_none_or(|most| frequency.is_some_and(|own| own <= most))
    }
}

impl Filters {
    pub fn pass_all(&self) -> bool {
        let has_list = self.page.as_ref().is_some_and(|page| page.list.is_some());
        !self.bounds.are_given() && self.calls.passes_all() && !has_list
    }

    /// Whether a row with this count is read.
    pub fn take(&self, cohort: AlleleCount) -> bool {
        let bounds = if self.rechecks_indels { self.bounds.only_upper() } else { self.bounds };
        bounds.take(cohort)
    }

    /// Whether an earlier answer to the same question has had the header.
    pub fn is_continued(&self) -> bool {
        self.page.as_ref().is_some_and(|page| page.is_continued)
    }

    /// Whether the files of alleles let a row through whose `REF` begins with these letters.
    pub fn list(&self, place: (&str, u64), letters: &[u8], change: &Change) -> io::Result<bool> {
        let list = self.page.as_ref().and_then(|page| page.list.as_ref());
        list.map_or(Ok(true), |list| list.passes(place, letters, change))
    }
}
