//! Finds what an answer would lack without showing it: places that the job has not counted, and reads that show
//! an indel at another position. Either would pass for "nobody has it".

use super::alleles::{AlleleKey, Findings, NamedAllele};
use super::client::{ask_records, for_each_row, options_of};
use super::plan::Plan;
use super::{Query, Question};
use crate::Variants;
use crate::output::{Caller, Row};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_mapreduce::{Failure, Holders, Reach, Result, disk};
use sluice_pileups::pileup::{Change, Counts};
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
    /// put it. So this looks at each such position that the list lacks.
    ///
    /// An allele that has a row is judged by the rows, on a store also by what is [`misleading`], and without
    /// one by what is [`in_doubt`]. For any other, and where the job gives no rows, each read counts.
    pub(super) fn check_spellings(
        self,
        holders: &mut dyn Holders,
        reach: Reach,
        query: &Query,
        alleles: &[NamedAllele],
        findings: &Findings,
    ) -> Result<()> {
        let indels = alleles.iter().filter(|allele| !matches!(allele.change, Change::Snv(_)));
        let listed = FxHashSet::from_iter(indels.map(NamedAllele::key));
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
        let locate = |allele: &NamedAllele| {
            let (contig, position) =
                (reference.contig_id(allele.contig.as_bytes()), allele.position as u32 - 1);
            (Window::of(contig.unwrap_or_default(), position), (position % WIDTH) as u16)
        };
        let regions = options.prepared.0.regions.as_ref();
        let is_summed = |allele: &NamedAllele| {
            let (window, _) = locate(allele);
            let positions = window.start()..window.start() + u64::from(WIDTH);
            regions.is_none_or(|regions| regions.overlaps(window.contig, positions))
        };
        let (mut others, mut unseen) = (FxHashMap::default(), None);
        let (mut in_rows, mut in_sums, mut crossing) = (Vec::new(), Vec::new(), Vec::new());
        let mut faint = Vec::new();
        for (place, asked) in alleles.iter().enumerate() {
            let (all, has_row) =
                (asked.other_spellings(&reference)?, findings.with_rows.contains(&place));
            let mut crosses = false;
            for other in all.iter().filter(|other| !listed.contains(&other.key())) {
                let (window, offset) = locate(other);
                if has_row && options.finds_alleles_at(window, offset) {
                    in_rows.push(other.clone());
                    faint.push((other.clone(), asked));
                } else if has_row
                    && options.only_sites
                    && options.refuses_unshifted_reads()
                    && !wants_carriers
                    && (reach == Reach::Rows || is_summed(other))
                {
                    // The job has seen that such reads change no genotype, if they meet the thresholds.
                    faint.push((other.clone(), asked));
                } else if reach == Reach::Rows {
                    unseen = unseen.or(Some(asked));
                } else if is_summed(other) {
                    in_sums.push(other.clone());
                } else {
                    crosses = true;
                }
                others.insert(other.key(), (other.clone(), asked));
            }
            crossing.extend(crosses.then(|| (asked, [all, vec![asked.clone()]].concat())));
        }
        let mut shown = with_reads(holders, Reach::Rows, &in_rows)?;
        shown.extend(with_reads(holders, Reach::Records, &in_sums)?);
        let mut doubt = None;
        if reach == Reach::Records {
            shown.extend(misleading(holders, &options, faint)?);
        } else {
            doubt = in_doubt(holders, &options, query, &faint)?;
            // A store that was filled after the job settles it, if the user may read that.
            let has_store = |asked: &mut NamedAllele| {
                let alleles = Some(vec![asked.clone()]);
                let query = Query { question: Question::Sites, alleles, ..Query::default() };
                self == IfPartial::Refuse && ask_records(holders, &query, "").is_ok()
            };
            if doubt.take_if(has_store).is_some() {
                shown.extend(misleading(holders, &options, faint)?);
            }
        }
        let all = Vec::from_iter(crossing.iter().flat_map(|(_, all)| all).cloned());
        let mut covered = FxHashMap::default();
        // A store has no sums beyond the job's regions, but has the pileups of the reads that reach out of them.
        for_each_row_of(holders, Reach::Records, Question::Rows, &all, |key, row| {
            shown
                .extend(row.counts.iter().any(|hers| hers.allele_reads() > 0).then(|| key.clone()));
            covered.insert(key, Vec::from_iter(row.counts.iter().map(|hers| hers.site.depth > 0)));
        })?;
        // Version 6 has left those out if it took a file's pileups from an earlier job. Her depth then ends at the border.
        let is_cut_off = |all: &[NamedAllele]| {
            let rows =
                all.iter().filter_map(|one| Some((is_summed(one), covered.get(&one.key())?)));
            let rows = Vec::from_iter(rows);
            let samples = rows.first().map_or(0, |(_, covered)| covered.len());
            (0..samples)
                .any(|sample| rows.iter().all(|(is_inside, covered)| covered[sample] == *is_inside))
        };
        let cut_off = crossing.iter().find(|(_, all)| is_cut_off(all)).map(|(asked, _)| *asked);

        let mut shown = Vec::from_iter(shown.iter().filter_map(|key| others.get(key)));
        shown.sort_by_key(|(other, _)| (&other.contig, other.position));
        let names = Vec::from_iter(shown.iter().map(|(other, _)| other.to_string())).join(",");
        let can_be_asked = |(other, _): &&(NamedAllele, _)| {
            regions
                .is_none_or(|regions| regions.contains(locate(other).0.contig, other.position - 1))
        };
        let lack = match (shown.first(), unseen.or(cut_off)) {
            (Some((_, asked)), _) if shown.iter().all(can_be_asked) => {
                format!("{asked}: reads show this indel at another position; ask for {names} too")
            }
            (Some((_, asked)), _) => format!(
                "{asked}: reads show this indel at another position, which the job has not counted; count {names} too"
            ),
            (None, Some(asked)) => format!(
                "{asked}: reads may show this indel at another position that has no row; ask a job \
                 that has counted all of its repeat"
            ),
            (None, None) => match doubt {
                Some(asked) => format!(
                    "{asked}: enough reads to change a sample's genotype may show this indel at another \
                     position that has no row; ask a job that has a cohort store"
                ),
                None => return Ok(()),
            },
        };
        self.apply(holders, &format!("--alleles {lack}"))
    }
}

/// Takes other spellings, each with the allele that was asked for. Keeps those whose reads in a store lie behind
/// a sample's zero, or together meet her thresholds.
fn misleading(
    holders: &mut dyn Holders,
    options: &Variants,
    mut pairs: Vec<(NamedAllele, &NamedAllele)>,
) -> Result<Vec<AlleleKey>> {
    let mut wanted =
        FxHashMap::from_iter(pairs.iter().map(|(other, _)| (other.key(), other.clone())));
    let shown = with_reads(holders, Reach::Records, &Vec::from_iter(wanted.values().cloned()))?;
    wanted.retain(|key, _| shown.contains(key));
    pairs.retain(|(other, _)| shown.contains(&other.key()));
    wanted.extend(pairs.iter().map(|&(_, asked)| (asked.key(), asked.clone())));
    let (wanted, mut rows) = (Vec::from_iter(wanted.into_values()), FxHashMap::default());
    for_each_row_of(holders, Reach::Records, Question::Rows, &wanted, |key, row| {
        rows.insert(key, row.counts.to_vec());
    })?;
    let misleads = |pairs: &&[(NamedAllele, &NamedAllele)]| {
        let others = Vec::from_iter(pairs.iter().filter_map(|(other, _)| rows.get(&other.key())));
        let is_misled = |(sample, hers): (usize, &Counts)| {
            let own = hers.allele_reads();
            let strays: u64 = others.iter().map(|row| row[sample].allele_reads()).sum();
            let meet =
                |reads| options.thresholds.are_met_alone(&Counts { allele: [reads, 0], ..*hers });
            strays > 0 && (own == 0 || meet(strays) || meet(own + strays) != meet(own))
        };
        rows.get(&pairs[0].1.key()).is_none_or(|row| row.iter().enumerate().any(is_misled))
    };
    let by_allele = pairs.chunk_by(|a, b| a.1.key() == b.1.key());
    Ok(by_allele.filter(misleads).flatten().map(|(other, _)| other.key()).collect())
}

/// Takes the same pairs, where only rows can be asked. A spelling without a row may still have as many of a
/// sample's reads as stay under the thresholds, and those have counted for the reference. Finds an allele at
/// which they could change the genotype of a sample that the answer tells of.
fn in_doubt(
    holders: &mut dyn Holders,
    options: &Variants,
    query: &Query,
    pairs: &[(NamedAllele, &NamedAllele)],
) -> Result<Option<NamedAllele>> {
    if pairs.is_empty() || query.question == Question::Sites && query.frequencies.is_none() {
        return Ok(None);
    }
    let by_allele = pairs.chunk_by(|a, b| a.1.key() == b.1.key());
    let alleles = by_allele.clone().map(|pairs| pairs[0].1.clone()).collect();
    let by_allele = FxHashMap::from_iter(by_allele.map(|pairs| (pairs[0].1.key(), pairs)));
    let of_rows = Query {
        question: Question::Rows,
        alleles: Some(alleles),
        frequencies: None,
        ..query.clone()
    };
    let mut answers = holders.ask(Reach::Rows, of_rows.selection())?;
    Findings::take_from(&mut answers)?;
    let (thresholds, mut found) = (&options.thresholds, None);
    for_each_row(&answers, |row| {
        let Some(pairs) = by_allele.get(&NamedAllele::of(row).key()) else { return };
        let (asked, spellings, depth) =
            (pairs[0].1, pairs.len() as u64, row.info().sums.site.depth);
        let call = |counts: &Counts| Caller::of(&asked.change).call(counts, 2).name;
        let may_differ = |hers: &Counts| {
            let with = |reads| Counts { allele: [reads, 0], ..*hers };
            let is_unseen = |reads: &u64| {
                !thresholds.are_met_alone(&with(*reads))
                    && !thresholds.are_met_together(*reads, depth)
            };
            let for_reference: u64 = hers.site.reference.iter().sum();
            let at_each = (1..=for_reference).take_while(is_unseen).count() as u64;
            let at_most = with(hers.allele_reads() + for_reference.min(at_each * spellings));
            let is_told =
                query.question != Question::Carriers || thresholds.are_met_alone(&at_most);
            is_told && call(&at_most) != call(hers)
        };
        if found.is_none() && row.counts.iter().any(may_differ) {
            found = Some(asked.clone());
        }
    })?;
    Ok(found)
}

/// Those of some alleles that any sample has a read of.
pub fn with_reads(
    holders: &mut dyn Holders,
    reach: Reach,
    alleles: &[NamedAllele],
) -> Result<FxHashSet<AlleleKey>> {
    let mut found = FxHashSet::default();
    for_each_row_of(holders, reach, Question::Sites, alleles, |key, row| {
        found.extend((row.info().sums.allele_reads() > 0).then_some(key));
    })?;
    Ok(found)
}

/// Visits the rows that the holders give for some alleles.
fn for_each_row_of(
    holders: &mut dyn Holders,
    reach: Reach,
    question: Question,
    alleles: &[NamedAllele],
    mut visit: impl FnMut(AlleleKey, &Row<'_>),
) -> Result<()> {
    let mut bytes = 0;
    let lists = alleles.split_inclusive(|allele| {
        bytes = if bytes >= LIST_BYTES { 0 } else { bytes } + 2 * allele.to_string().len();
        bytes >= LIST_BYTES
    });
    for list in lists {
        let query =
            Query { question: question.clone(), alleles: Some(list.into()), ..Query::default() };
        let mut answers = holders.ask(reach, query.selection())?;
        Findings::take_from(&mut answers)?;
        for_each_row(&answers, |row| visit(NamedAllele::of(row).key(), row))?;
    }
    Ok(())
}
