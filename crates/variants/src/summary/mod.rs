//! What a version of a [cohort store](sluice_mapreduce::cohort) keeps beside the pileups: the cohort's
//! sums at every position and for every allele that any read has shown, and the rows that they give.
//!
//! Each sum is of integers, and each term comes from one sample's total over all her files. So taking
//! her out undoes putting her in, and a window has the same bytes whatever nights have led to it.
//!
//! | module | has |
//! |---|---|
//! | `tally` | what some samples add to the sums of a window, or take from them |
//! | `stray_shares` | what their reads further right in a repeat add to a listed indel's share |
//! | `range` | making the summary of a range, on several threads |
//! | `update` | making some windows' sums and rows from the earlier ones |
//! | `chunk` | the code of some sums or rows of one window |
//! | `file` | how chunks make up a summary |
//! | `window_sums` | the sums of one window, for an allele that has no row |

mod chunk;
mod file;
mod range;
mod stray_shares;
mod tally;
mod update;
mod window_sums;

pub use chunk::SummedRow;
pub use file::{RowsOf, Summary};

use crate::calls;
use crate::job::Counting;
use crate::output::Style;
use crate::ploidy::Ploidy;
use sluice_mapreduce::cohort::{
    CohortSpec, EmitRecord, FileCopy, Fit, Remarks, Schema, Summarizes, Update,
};
use sluice_mapreduce::{
    ContentHash, Failure, FileReads, PartBytes, PartitionContext, Records, Result, Workspace,
};
use sluice_pileups::mates;
use sluice_pileups::pileup::{self, Strands};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::Regions;
use sluice_pileups::window::{KEY_BYTES, Key, undecodable};
use std::collections::BTreeSet;
use std::io::Write;

/// A store has as many ranges as each has windows, within these limits. More ranges keep more workers
/// busy, but each costs every night a few tasks and blobs.
const MIN_RANGES: usize = 48;
const MAX_RANGES: usize = 1024;

/// What some samples have for one allele. Each number wraps, since a change may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Support {
    reads: Strands,
    /// The sum of their [shares](crate::output::share), if genotypes are called.
    share: u64,
    /// How many of them meet the thresholds alone.
    earners: u64,
}

impl Support {
    fn add(&mut self, other: &Support) {
        self.reads = [0, 1].map(|strand| self.reads[strand].wrapping_add(other.reads[strand]));
        self.share = self.share.wrapping_add(other.share);
        self.earners = self.earners.wrapping_add(other.earners);
    }
}

/// The job's records, as far as they are the same under all options.
pub struct Pileups;

impl Schema for Pileups {
    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        key.get(..KEY_BYTES).unwrap_or(key)
    }

    fn label<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]> {
        let unit = self.unit(key)?;
        Ok(memchr::memchr(0, unit).map_or(unit, |end| &unit[..end]))
    }

    fn unit<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]> {
        match Key::is_pileup(key) {
            _ if Key::is_of_claims(key) => Key::unit_of_claims(key),
            true => key.get(KEY_BYTES..).ok_or_else(undecodable),
            false => Key::long_indel_sample(key),
        }
    }

    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        if Key::is_of_claims(key) {
            value.extend_from_slice(other);
            return Ok(());
        }
        let combine = if Key::is_pileup(key) { pileup::combine } else { pileup::combine_strands };
        combine(value, other).ok_or_else(undecodable)
    }

    fn is_provisional(&self, key: &[u8]) -> bool {
        Key::is_of_claims(key)
    }

    fn settle(&self, key: &[u8], value: &[u8], emit: &mut EmitRecord<'_>) -> Result<()> {
        mates::settle(key, value, emit)
    }
}

impl Summarizes for Counting {
    fn spec(&self) -> std::result::Result<CohortSpec, String> {
        let reference = self.reference().map_err(|failure| failure.to_string())?;
        Ok(CohortSpec {
            descent: self.options.descent(reference),
            key: self.options.store_key(),
            options: self.options.store_options(),
            wider_key: self.options.wider_store_key(),
            summary_key: self.options.summary_key(),
            grid: grid(reference),
            is_worth_filling: self.options.prepared.0.regions.is_none()
                && self.options.choice.takes_all(),
            remarks: self.remarks().into(),
            index_floor: Some(calls::floor_for(&self.options.thresholds)),
        })
    }

    fn pools(&self) -> bool {
        self.options.pileup.pooled
    }

    fn remarks(&self) -> Remarks {
        sexes(&self.options.style.0)
    }

    fn remarks_in(&self, summary: PartBytes<'_>) -> Result<Remarks> {
        Ok(sexes(&Summary::open(summary)?.manifest.style))
    }

    fn fit(&self, file: &str, notes: &[&[u8]], labels: &[&str]) -> Result<Fit> {
        Ok(self.options.of_map().fit(self.reference()?, file, notes, labels))
    }

    fn suits_reference(&self, file: &str, notes: &[&[u8]]) -> Result<bool> {
        Ok(self.options.of_map().suits_reference(self.reference()?, file, notes))
    }

    fn copy(&self, file: &str, notes: &[&[u8]], labels: &[&str]) -> Option<FileCopy> {
        self.options.of_map().copy(file, notes, labels)
    }

    fn complete(
        &self,
        file: &str,
        note: &[u8],
        labels: &[&str],
        reads: &FileReads,
    ) -> Option<Vec<u8>> {
        self.options.of_map().complete(file, note, labels, reads)
    }

    fn conceal(&self, file: &str, note: &[u8], labels: &[&str]) -> Option<Vec<u8>> {
        self.options.of_map().conceal(file, note, labels)
    }

    fn labelling_key(&self) -> ContentHash {
        self.options.labelling_key()
    }

    fn chosen(&self) -> Option<&BTreeSet<String>> {
        self.options.choice.chosen()
    }

    fn schema(&self) -> &dyn Schema {
        &Pileups
    }

    fn summarize(
        &self,
        partition: &PartitionContext<'_>,
        update: &Update<'_>,
        out: &mut dyn Write,
    ) -> Result<()> {
        range::summarize(&self.options, self.reference()?, partition, update, out)
    }

    fn index(
        &self,
        labels: &[&str],
        floor: u64,
        records: &mut dyn Records,
        workspace: &Workspace,
        out: &mut dyn Write,
    ) -> Result<()> {
        calls::write(labels, floor, records, workspace, out)
    }
}

fn sexes(style: &Style) -> Remarks {
    style.genotypes.as_ref().map(Ploidy::remarks).unwrap_or_default()
}

/// The windows at which the ranges of a store begin, except the first.
fn grid(reference: &Reference) -> Vec<Vec<u8>> {
    let genome = Regions::whole(reference);
    let windows = genome.windows().count();
    let step = windows.div_ceil(windows.isqrt().clamp(MIN_RANGES, MAX_RANGES)).max(1);
    genome.windows().step_by(step).skip(1).map(|window| window.key().to_vec()).collect()
}

/// A summary is checked against its hash, so this means that it is of some other form.
pub fn unreadable() -> Failure {
    Failure::Fatal(
        "this release cannot read the cohort's sums; check that all workers run the newest".into(),
    )
}
