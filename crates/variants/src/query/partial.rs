//! Finds what an answer would lack without showing it: places that the job has not counted, and reads that show
//! an indel at another position. Either would pass for "nobody has it".

use super::alleles::{AlleleKey, Findings, NamedAllele};
use super::client::{for_each_row, options_of};
use super::plan::Plan;
use super::{Query, Question};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Failure, Holders, Reach, Result, disk};
use sluice_pileups::pileup::Change;
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::{Region, Regions};
use sluice_pileups::window::{WIDTH, Window};

/// Other spellings are asked for in lists of about so many bytes, which fit in a request to the workers.
const LIST_BYTES: usize = 512 << 10;

/// What becomes of such an answer.
#[derive(Clone, Copy, PartialEq)]
pub enum IfPartial {
    Refuse,
    Warn,
}

impl IfPartial {
    fn apply(self, holders: &dyn Holders, lack: &str) -> Result<()> {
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

    /// In a repeat, one indel can be anchored at several positions, and a read counts only where its aligner has
    /// put it. So this looks for reads at each such position that the list lacks. Rows alone cannot show that there are none.
    pub(super) fn check_spellings(
        self,
        holders: &mut dyn Holders,
        reach: Reach,
        alleles: &[NamedAllele],
    ) -> Result<()> {
        let indels = alleles.iter().filter(|allele| !matches!(allele.change, Change::Snv(_)));
        let listed = FxHashSet::from_iter(indels.clone().map(NamedAllele::key));
        if listed.is_empty() {
            return Ok(());
        }
        let plan = holders.last_plan().and_then(|plan| Plan::decode(plan).ok());
        let wants_carriers = plan.is_some_and(|plan| plan.question == Question::Carriers);
        let options = options_of(holders)?;
        let reference = match Reference::of_user(&options.reference, options.prepared.0.reference) {
            Ok(reference) => reference,
            Err(failure) => {
                let lack = format!(
                    "reads may show these indels at other positions, which only the job's reference \
                     can tell ({failure}); put it on this machine"
                );
                return self.apply(holders, &lack);
            }
        };
        let mut others = FxHashMap::default();
        for asked in indels {
            let all = asked.other_spellings(&reference)?.into_iter();
            others.extend(all.map(|other| (other.key(), (other, asked))));
        }
        others.retain(|key, _| !listed.contains(key));
        let all = Vec::from_iter(others.values().map(|(other, _)| other.clone()));
        let shown = with_reads(holders, reach, &all)?;
        let mut shown = Vec::from_iter(shown.iter().filter_map(|key| others.get(key)));
        shown.sort_by_key(|(other, _)| (&other.contig, other.position));
        let Some((_, asked)) = shown.first() else {
            let thresholds = &options.thresholds;
            let tells_all = thresholds.min_reads() == 1 && thresholds.min_alt_fraction == 0.0;
            let would_have_row = |other: &NamedAllele| {
                let position = other.position as u32 - 1;
                let contig = reference.contig_id(other.contig.as_bytes());
                (tells_all || wants_carriers)
                    && contig.is_some_and(|contig| {
                        options.finds_alleles_at(
                            Window::of(contig, position),
                            (position % WIDTH) as u16,
                        )
                    })
            };
            let unseen =
                others.values().filter(|(other, _)| reach == Reach::Rows && !would_have_row(other));
            let Some(asked) = unseen.map(|(_, asked)| asked.to_string()).min() else {
                return Ok(());
            };
            let lack = format!(
                "--alleles {asked}: reads may show this indel at another position that has no row; ask a job \
                 whose pileups are in a cohort store"
            );
            return self.apply(holders, &lack);
        };
        let names = Vec::from_iter(shown.iter().map(|(other, _)| other.to_string())).join(",");
        let lack = format!(
            "--alleles {asked}: reads show this indel at another position; ask for {names} too"
        );
        self.apply(holders, &lack)
    }
}

/// Those of some alleles that any sample has a read of.
pub fn with_reads(
    holders: &mut dyn Holders,
    reach: Reach,
    alleles: &[NamedAllele],
) -> Result<FxHashSet<AlleleKey>> {
    let (mut found, mut bytes) = (FxHashSet::default(), 0);
    let lists = alleles.split_inclusive(|allele| {
        bytes = if bytes >= LIST_BYTES { 0 } else { bytes } + 2 * allele.to_string().len();
        bytes >= LIST_BYTES
    });
    for list in lists {
        let query = Query { alleles: Some(list.into()), ..Query::default().of_sites() };
        let mut answers = holders.ask(reach, query.selection())?;
        Findings::take_from(&mut answers)?;
        for_each_row(&answers, |row| {
            found.extend((row.info().sums.allele_reads() > 0).then(|| NamedAllele::of(row).key()));
        })?;
    }
    Ok(found)
}
