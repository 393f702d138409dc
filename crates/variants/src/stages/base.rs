//! The part that an earlier job made of the same partition, on which this job builds.
//!
//! An allele gets a row if some one sample has enough reads for it. The base therefore has a row for
//! every allele that a settled sample gives one, and that sample's exact counts there. So only the
//! other samples are searched for new alleles, and a settled sample is counted only at those. An old
//! row whose last carrier has gone is recognized by its counts, and left out.
//!
//! A mistake here would be a wrong answer that nobody sees, so [`BaseColumns`] checks all that it
//! can. If a check fails, the engine goes on without the base.

use crate::options::Thresholds;
use crate::output::{Part, PartRows};
use crate::rows::Row;
use sluice_mapreduce::{Failure, PartitionContext, Result};
use sluice_pileups::pileup::{Allele, Counts};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{WIDTH, Window};
use std::io;

/// The rows of the base's part, in order. There are none if the job has no base.
pub struct BaseRows<'a> {
    reference: &'a Reference,
    rows: Option<PartRows<'a>>,
    next: Option<(Window, Row)>,
}

impl<'a> BaseRows<'a> {
    pub fn open(reference: &'a Reference, partition: &PartitionContext<'a>) -> Result<Self> {
        let part = partition.base.part.map(Part::open).transpose().map_err(unreadable)?;
        let mut rows = BaseRows { reference, rows: part.map(Part::into_rows), next: None };
        rows.advance()?;
        Ok(rows)
    }

    pub fn peek(&self) -> Option<&(Window, Row)> {
        self.next.as_ref()
    }

    /// Moves on by one row, and returns the one that it leaves.
    pub fn advance(&mut self) -> Result<Option<(Window, Row)>> {
        let Some(rows) = &mut self.rows else { return Ok(None) };
        let next = rows.next().map_err(unreadable)?.map(|(contig, position, head)| {
            let contig = self.reference.contig_id(contig.as_bytes())?;
            let position = u32::try_from(position.checked_sub(1)?).ok()?;
            let allele = Allele { offset: (position % WIDTH) as u16, change: head.change };
            Some((Window::of(contig, position), Row::at_letter(allele, *head.letters.first()?)))
        });
        let next = next.map(|row| row.ok_or_else(|| unfit("has a row outside the reference")));
        Ok(std::mem::replace(&mut self.next, next.transpose()?))
    }
}

/// The settled samples' counts in the base's rows.
pub struct BaseColumns<'a> {
    rows: BaseRows<'a>,
    /// Each settled sample's column in the new part, and in the base's.
    settled: Vec<(usize, usize)>,
    counts: Vec<Counts>,
}

impl<'a> BaseColumns<'a> {
    pub fn open(reference: &'a Reference, partition: &PartitionContext<'a>) -> Result<Self> {
        let rows = BaseRows::open(reference, partition)?;
        let samples = rows.rows.as_ref().map(PartRows::samples);
        let settled = (partition.labels.iter().enumerate())
            .filter(|(_, sample)| partition.base.settled.contains(*sample))
            .map(|(column, sample)| Some((column, samples?.find(sample.as_bytes())?)));
        let settled = settled.collect::<Option<_>>().ok_or_else(|| unfit("lacks a sample"))?;
        let counts = vec![Counts::default(); samples.map_or(0, |names| names.len())];
        Ok(BaseColumns { settled, counts, rows })
    }

    /// Copies the settled samples' counts into an old row, which must be the base's next.
    pub fn fill(&mut self, window: Window, allele: &Allele, row: &mut [Counts]) -> Result<()> {
        let is_next = self.rows.peek().is_some_and(|it| it.0 == window && it.1.allele == *allele);
        let Some(rows) = self.rows.rows.as_mut().filter(|_| is_next) else {
            return Err(unfit("lacks a row that was broadcast as old"));
        };
        rows.read_counts(&mut self.counts).map_err(unreadable)?;
        self.settled.iter().for_each(|&(new, old)| row[new] = self.counts[old]);
        self.rows.advance().map(drop)
    }

    /// Checks a new row. Had a settled sample enough reads for it, the base would have had it.
    pub fn check_new(&self, thresholds: &Thresholds, row: &[Counts]) -> Result<()> {
        match self.settled.iter().any(|(column, _)| thresholds.are_met_alone(&row[*column])) {
            true => Err(unfit("lacks a row that one of its samples earns")),
            false => Ok(()),
        }
    }

    pub fn finish(self) -> Result<()> {
        self.rows.peek().map_or(Ok(()), |_| Err(unfit("has a row that was not broadcast")))
    }
}

/// The base is not what the job was told.
pub fn unfit(why: &str) -> Failure {
    Failure::Retryable(format!("the earlier output that this job builds on {why}"))
}

/// A failure of the engine's is passed on as it is, since it says which copy is lost.
fn unreadable(error: io::Error) -> Failure {
    error.downcast().unwrap_or_else(|error| unfit(&format!("cannot be read: {error}")))
}
