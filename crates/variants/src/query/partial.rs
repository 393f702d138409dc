//! Refuses an answer that would lack something without showing it, such as places that the job has not counted.
//! That would pass for "nobody has it".

use super::client::{for_each_row, options_of};
use super::plan::Plan;
use super::{Query, Question};
use sluice_mapreduce::{Failure, Holders, Reach, Result, disk};
use sluice_pileups::selection::{Region, Regions};

/// What becomes of such an answer.
#[derive(Clone, Copy, PartialEq)]
pub enum IfPartial {
    Refuse,
    Warn,
}

impl IfPartial {
    pub(super) fn apply(self, holders: &dyn Holders, lack: &str) -> Result<()> {
        if self == IfPartial::Refuse {
            return Err(Failure::Input(format!("{lack}, or give --allow-partial")));
        }
        holders.warn(lack);
        Ok(())
    }

    /// Checks the regions of the query that the holders have just answered. Rows are a cut of the output, so for
    /// them it is enough that some of each region was counted. Carriers are a finding about all of it.
    pub(super) fn check_regions(self, holders: &mut dyn Holders, query: &Query) -> Result<()> {
        let plan = holders.last_plan().filter(|_| !query.regions.is_empty()).map(Plan::decode);
        let plan = plan.transpose().map_err(disk(holders.scratch()))?;
        let Some(Plan { targets, .. }) = plan.filter(|plan| !plan.targets.is_empty()) else {
            return Ok(());
        };
        let options = options_of(holders)?;
        let counted = match options.prepared.0.regions {
            // A long list of sites is not among the options, but each site has a row.
            _ if options.only_sites => {
                let (mut places, contigs) = (Vec::new(), targets.contig_numbers());
                for_each_row(&holders.ask(Reach::Rows, query.of_sites().selection())?, |row| {
                    let (start, end) = (row.position as u32 - 1, row.position as u32);
                    places.extend(contigs.get(row.contig).map(|&contig| Region {
                        contig,
                        start,
                        end,
                    }));
                })?;
                Regions::new(places)
            }
            Some(regions) => regions,
            None => return Ok(()),
        };
        let Some(lack) = targets.lack(&counted, holders.job()) else { return Ok(()) };
        let is_a_cut =
            query.question != Question::Carriers && targets.untouched(&counted).is_none();
        if is_a_cut { IfPartial::Warn } else { self }.apply(holders, &lack)
    }
}
