//! Refuses an answer that would lack something without showing it, such as places that the job has not counted.
//! That would pass for "nobody has it".

use super::client::{for_each_row, options_of};
use super::pages::Pages;
use super::plan::Plan;
use super::{Query, Question};
use rustc_hash::FxHashMap;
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

    /// Checks that the job has counted each allele of `--alleles-file`.
    pub(super) fn check_listed(
        self,
        holders: &mut dyn Holders,
        query: &Query,
        pages: &Pages,
    ) -> Result<()> {
        let Some((entries, contigs)) = &pages.in_doubt else { return Ok(()) };
        let options = options_of(holders)?;
        let mut uncounted = entries.clone();
        if options.only_sites {
            // Each of the job's sites has a row, and no other allele has.
            let numbers = FxHashMap::from_iter(contigs.iter().map(String::as_str).zip(0_u32..));
            let mut rows = FxHashMap::<_, usize>::default();
            let sites =
                pages.ask(&query.of_sites(), |page| holders.ask(Reach::Rows, page.selection()))?;
            for_each_row(&sites, |row| {
                *rows
                    .entry((numbers.get(row.contig).copied(), row.position as u32 - 1))
                    .or_default() += 1;
            })?;
            uncounted.retain(|entry| match rows.get_mut(&(Some(entry.contig), entry.position)) {
                Some(left @ 1..) => {
                    *left -= 1;
                    false
                }
                _ => true,
            });
        } else {
            let Some(counted) = options.prepared.0.regions else { return Ok(()) };
            uncounted.retain(|entry| !counted.contains(entry.contig, entry.position.into()));
        }
        let Some(first) = uncounted.first() else { return Ok(()) };
        let lack = format!(
            "job {} has not counted {} of the alleles in --alleles-file, such as one at {}:{}; leave those out",
            holders.job(),
            uncounted.len(),
            contigs[first.contig as usize],
            u64::from(first.position) + 1
        );
        self.apply(holders, &lack)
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
