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
//! | [`findings`] | what is made of all that, in figures and words |

mod duplicates;
mod findings;
mod markers;
mod mixture;
mod sums;

pub use markers::{Markers, survey};
pub use sums::answer;

use super::frame::Frame;
use super::{Query, Question, read_packed};
use crate::ploidy::Ploidy;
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
    let (measuring, mut totals) = (
        Query { question: Question::SampleStats(Some(markers)), ..query.clone() },
        Totals::default(),
    );
    for path in holders.ask(Reach::Rows, measuring.selection())? {
        totals.absorb(read_packed(&path)?);
    }
    let (frames, doubts) = findings::table(&totals, sexes, query.samples.are_all());
    doubts.into_iter().for_each(|doubt| holders.warn(doubt));
    Ok(frames)
}
