//! Statistics that show a thin, contaminated, swapped or duplicated sample.
//!
//! They come from the samples' counts at *markers*: some thousands of the output's rows that are common SNVs
//! of ordinary depth. So they need no list of known sites, any output can give them, and their cost does not
//! grow with the genome. journal/sample-quality.md has the reasons for each threshold.
//!
//! | module | has |
//! |---|---|
//! | [`markers`] | the first round, which surveys the rows and chooses the markers |
//! | [`sums`] | the second, in which each part adds up each sample's counts there |
//! | [`mixture`] | the share of a sample's reads that are another person's |
//! | [`duplicates`] | the samples that have the same genotypes |
//! | [`sex`] | how many X and Y a sample has |
//! | [`findings`] | what is made of all that, in figures and words |

mod duplicates;
mod findings;
mod markers;
mod mixture;
mod sex;
mod sums;

pub use markers::{Chromosome, Markers, Survey, survey};
pub use sums::answer;

use super::frame::Frame;
use super::names::SampleNames;
use super::{Query, Question, read_packed};
use crate::ploidy::Ploidy;
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Failure, Holders, Reach, Result};
use sums::Totals;

/// Asks the holders, and makes the table. `sexes` take the place of the job's own.
pub(super) fn ask(
    holders: &mut dyn Holders,
    query: &Query,
    sexes: Option<&Ploidy>,
) -> Result<Vec<Frame>> {
    let surveys = holders.ask(Reach::Rows, query.selection())?;
    let surveys = surveys.iter().map(|path| read_packed(path)).collect::<Result<_>>()?;
    let markers = Markers::choose(surveys).ok_or_else(|| {
        Failure::Input("--sample-stats needs rows of common SNVs outside X and Y, and there are none; --coverage gives the depth".into())
    })?;
    // A sample is thin or duplicated only beside the others, so all are measured.
    let question = Question::SampleStats(Some(markers));
    let measuring = Query { question, samples: SampleNames::default(), ..query.clone() };
    let mut totals = Totals::default();
    for path in holders.ask(Reach::Rows, measuring.selection())? {
        totals.absorb(read_packed(&path)?);
    }
    let names = Vec::from_iter(totals.names.iter().map(String::as_str));
    let places = FxHashMap::from_iter(names.iter().copied().zip(0..));
    let chosen = query.chosen_among(&query.samples, &names)?;
    let chosen = Vec::from_iter(chosen.iter().map(|name| places[name]));
    let (frames, doubts) = findings::table(&totals, sexes, &chosen);
    doubts.into_iter().for_each(|doubt| holders.warn(doubt));
    Ok(frames)
}
