//! The [look-ups](sluice_mapreduce::LookUp) of an analyst: questions that the holders of an output answer from
//! its counts, with no job and no text.
//!
//! ```text
//! options ─args─► Query ═► first part ─plan─► Plan ═► each part that it touches ─holder─► ═► client ─► answer
//! ```
//!
//! An answer that has rows is made of small [compact parts](crate::output), so every format can render it. Any
//! other is a [`frame`]. Both are the same for an ordinary output as for a version of a cohort store.
//!
//! | module | has |
//! |---|---|
//! | [`args`], [`groups`] | the options of `sluice fetch`, and the files that they name |
//! | [`mod@plan`], [`names`] | checking a query against the output's header |
//! | [`filters`] | which rows and calls are meant |
//! | [`allele_file`], [`assembly`], [`pages`] | files of alleles, checking them, and asking about a stretch of them at a time |
//! | [`piece`] | one part, cut to the rows and samples of a plan |
//! | [`holder`] | that part's answer to each question |
//! | [`carriers`], [`region_names`], [`pedigree`] | the carriers, their genes, and the samples that they are set beside |
//! | [`alleles`] | alleles that are asked for by name, and may have no row |
//! | [`spellings`] | the reads that show such an indel at other positions |
//! | [`split_indels`] | the same for the indels among the carriers of a region |
//! | [`listed_indels`] | the same for those in a file of alleles |
//! | [`coverage`], [`quality`] | the questions whose answers have a line for each sample |
//! | [`kinship`] | the pairs of relatives |
//! | [`pgen`] | the genotypes for PLINK 2 |
//! | [`site_table`] | the sites as text with tabs |
//! | [`series`] | answers that come in pieces |
//! | [`partial`] | refusing an answer that would lack something unseen |
//! | [`client`] | asking, and putting the answers together |

mod allele_file;
mod alleles;
mod args;
mod assembly;
mod carriers;
mod client;
mod coverage;
mod filters;
mod frame;
mod groups;
mod holder;
mod kinship;
mod listed_indels;
mod names;
mod pages;
mod partial;
mod pedigree;
mod pgen;
mod piece;
mod plan;
mod quality;
mod region_names;
mod series;
mod site_table;
mod spellings;
mod split_indels;

pub use args::FetchOptions;
pub use holder::answer;
pub use plan::plan;

use alleles::NamedAllele;
use carriers::Comparison;
use filters::Filters;
use groups::Groups;
use names::SampleNames;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Selection, Threshold};
use spellings::Amendment;
use std::io::{self, Read};
use std::path::Path;

/// A query or a plan comes from a client, and may grow to this much when it is unpacked.
const MAX_UNPACKED_BYTES: u64 = 256 << 20;

/// A plan that only workers can answer has so many regions at most, so that it fits in a request to them.
const MAX_PLANNED_REGIONS: Threshold<usize> = Threshold::new(30_000, 2);

/// What is asked about some rows and samples.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Question {
    /// The rows, with the samples' columns.
    #[default]
    Rows,
    /// The rows, up to their `INFO`.
    Sites,
    /// In each row, the samples whose own reads meet the job's thresholds.
    Carriers,
    /// Each sample's depth at all positions.
    Coverage(coverage::Coverage),
    /// Each sample's sums at these markers or, without any, a survey from which to choose them.
    SampleStats(Option<quality::Markers>),
    /// Each sample's genotypes at these markers. There are none until the rows have been surveyed.
    Kinship(Option<quality::Markers>),
    /// The rows' genotypes, as records of PLINK 2.
    Pgen,
    /// The reference's letters at these places, each with its contig's name. Only the client itself asks that.
    Letters(Vec<(assembly::Place, String)>),
}

/// A question in its user's words, with the files that she has named read in.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Query {
    question: Question,
    /// Lists of regions, as samtools writes them. If there are none, all rows are meant.
    regions: Vec<String>,
    /// The regions that BED files have given a name, each with that, if the answer shows them.
    names: Vec<(String, String)>,
    /// The names of the BED files that those were read from, which must not be regions too.
    region_files: Vec<String>,
    /// If present, only these alleles are meant.
    alleles: Option<Vec<NamedAllele>>,
    /// For each of those, or for none, what has been found at its other spellings.
    amendments: Vec<Amendment>,
    samples: SampleNames,
    /// Present if each row is to have `AC`, `AN` and `AF`, of all those samples and of these groups.
    frequencies: Option<Groups>,
    /// Whether the sums of `INFO` are to be those of the chosen samples, and not the whole cohort's.
    has_own_sums: bool,
    filters: Filters,
    comparison: Comparison,
    /// Whether the samples and the contigs that the output lacks are passed over.
    skips_unknown: bool,
}

impl Query {
    /// Asks for all sites in the same regions.
    fn of_sites(&self) -> Query {
        let (regions, region_files) = (self.regions.clone(), self.region_files.clone());
        Query {
            question: Question::Sites,
            regions,
            region_files,
            skips_unknown: self.skips_unknown,
            ..Query::default()
        }
    }

    /// Whether its [`Query::amendments`] have a cell for every sample of the cohort, and not only for the chosen.
    fn amends_cohort(&self) -> bool {
        self.filters.bounds.are_given() || self.comparison.is_given()
    }

    /// Some of `all` samples, for a question that is put about the whole cohort. An earlier round has warned of
    /// unknown names.
    fn chosen_among<'n>(
        &self,
        samples: &'n SampleNames,
        all: &[&'n str],
    ) -> sluice_mapreduce::Result<Vec<&'n str>> {
        samples.among(all, self.skips_unknown.then_some(&mut Vec::new()))
    }

    fn selection(&self) -> Selection {
        Selection(pack(self))
    }
}

fn pack(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("a vector can grow");
    zstd::bulk::compress(&plain, 1).expect("a vector can grow")
}

fn unpack<T: DeserializeOwned>(packed: &[u8]) -> io::Result<T> {
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(packed)?.take(MAX_UNPACKED_BYTES).read_to_end(&mut plain)?;
    postcard::from_bytes(&plain).map_err(io::Error::other)
}

/// Reads a part's answer that is one packed value.
fn read_packed<T: DeserializeOwned>(path: &Path) -> sluice_mapreduce::Result<T> {
    std::fs::read(path).and_then(|packed| unpack(&packed)).map_err(sluice_mapreduce::disk(path))
}

/// The error of a question that no holder could answer.
fn mistake(why: impl Into<String>) -> io::Error {
    io::Error::other(Failure::Input(why.into()))
}

#[cfg(test)]
pub mod tests {
    use super::names::{SampleNames, Samples};
    use super::plan::Plan;
    use super::{Query, Selection, pack};

    pub fn piece_of(region: &str, sample: &str) -> Selection {
        let samples = SampleNames { chosen: vec![sample.into()], ..SampleNames::default() };
        Query { regions: vec![region.into()], samples, ..Query::default() }.selection()
    }

    /// A plan that names her so many times.
    pub fn plan_of_the_first_sample(times: usize) -> Vec<u8> {
        pack(&Plan { samples: Samples::at(vec![0; times]), ..Plan::default() })
    }
}
