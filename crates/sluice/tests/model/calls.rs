//! The section "Genotypes" of `docs/reference/counting.md` as a program, for diploid samples.

use crate::rules::{self, Allele, Cell, Contig, Options, Table, Threshold};
use crate::sam::SamFile;
use std::collections::{BTreeMap, BTreeSet};

/// What a genotype is called from: so many of so many entries show the allele.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    pub with: u64,
    pub depth: u64,
}

/// `GT` and `PL`, as the engine wrote them.
#[derive(Debug)]
pub struct Call {
    pub name: String,
    pub likelihoods: [f64; 3],
}

/// Each sample's reads for every allele that any read shows.
pub struct AllReads(BTreeMap<Allele, Vec<Cell>>);

impl AllReads {
    pub fn count(reference: &[Contig], files: &[SamFile], options: &Options) -> AllReads {
        let sample_threshold = Threshold { reads: 1, percent_of_depth: 0 };
        let all = Options { sample_threshold, regions: None, only_sites: false, ..options.clone() };
        let (table, _) = rules::count(reference, files, &all);
        // Without its regions a job may have more samples.
        let samples = rules::count(reference, files, options).0.samples;
        let narrow = |(allele, cells): (Allele, Vec<Cell>)| {
            let named = table.samples.iter().zip(cells);
            (
                allele,
                named.filter(|(name, _)| samples.contains(name)).map(|(_, cell)| cell).collect(),
            )
        };
        AllReads(table.rows.iter().cloned().map(narrow).collect())
    }

    /// Each sample's reads in the cells of a row, and for these other spellings.
    pub fn sums(&self, cells: &[Cell], others: &[Allele]) -> Vec<u64> {
        let of_sample = |(sample, cell): (usize, &Cell)| {
            let elsewhere = others.iter().filter_map(|other| Some(&self.0.get(other)?[sample]));
            elsewhere.chain([cell]).flat_map(|cell| cell.allele).sum()
        };
        cells.iter().enumerate().map(of_sample).collect()
    }

    /// The evidence of a row that takes those.
    pub fn evidence(&self, cells: &[Cell], others: &[Allele]) -> Vec<Evidence> {
        let of_sample = |(cell, reads): (&Cell, u64)| Evidence {
            with: reads.min(cell.depth),
            depth: cell.depth,
        };
        cells.iter().zip(self.sums(cells, others)).map(of_sample).collect()
    }
}

/// The other spellings that a listed allele is called from, unless it gets no calls.
pub fn spellings_taken(
    reference: &[Contig],
    options: &Options,
    listed: &Allele,
) -> Option<Vec<Allele>> {
    let others = listed.further_right(reference);
    let is_counted =
        |other: &Allele| options.only_sites || rules::is_in_regions(other.site, options);
    (listed.has_in_its_window(&others) && others.iter().all(is_counted)).then_some(others)
}

/// The evidence of each cell of a job's table.
pub fn evidence(
    reference: &[Contig],
    files: &[SamFile],
    options: &Options,
    table: &Table,
) -> Vec<Vec<Evidence>> {
    let all = AllReads::count(reference, files, options);
    let listed = options.sites.iter().filter(|site| rules::is_in_regions(site.site, options));
    let of_listed = BTreeSet::from_iter(listed.flat_map(|site| site.further_right(reference)));
    let of_row = |(allele, cells): &(Allele, Vec<Cell>)| {
        let others = match options.sites.contains(allele) {
            true => spellings_taken(reference, options, allele),
            false => (!of_listed.contains(allele)).then(Vec::new),
        };
        others.map_or(vec![Evidence::default(); cells.len()], |others| all.evidence(cells, &others))
    };
    table.rows.iter().map(of_row).collect()
}

impl Evidence {
    /// Whether a call is the one that this gives. The engine rounds its likelihoods.
    pub fn gives(self, allele: &Allele, call: &Call) -> bool {
        let costs = self.costs(allele.alternative.len() as f64 - allele.reference.len() as f64);
        let least = costs.into_iter().fold(f64::INFINITY, f64::min);
        let due = costs.map(|cost| (cost - least).min(255.0));
        let is_best = |(name, cost): (&&str, f64)| **name == call.name && cost < 1e-6;
        let has_right_name = match self.depth {
            0 => call.name == "./.",
            _ => ["0/0", "0/1", "1/1"].iter().zip(due).any(is_best),
        };
        has_right_name
            && due.iter().zip(call.likelihoods).all(|(due, found)| (due - found).abs() < 0.501)
    }

    /// −10 log₁₀ of the likelihoods of no, one and two copies of an allele that is so much `longer` than the
    /// reference. The beta-binomial distribution is that of draws from Pólya's urn.
    fn costs(self, longer: f64) -> [f64; 3] {
        let (loss, errors) = match longer {
            0.0 => (0.01, [0.3, 30.0]),
            ..0.0 => (0.04 - 0.015 * longer, [0.1, 10.0]),
            _ => (0.04 + 0.04 * longer, [0.1, 10.0]),
        };
        let loss = f64::min(loss, 0.8);
        [errors, [6.0 / loss, 6.0 / loss + 12.0], [3.0 / loss, 3.0]].map(|mut urn| {
            let mut cost = 0.0;
            for entry in 0..self.depth {
                let side = usize::from(entry >= self.with);
                cost -= 10.0 * f64::log10(urn[side] / (urn[0] + urn[1]));
                urn[side] += 1.0;
            }
            cost
        })
    }
}

/// Checks each call of some rows.
pub fn assert_calls(found: &[Vec<Call>], table: &Table, due: &[Vec<Evidence>], what: &str) {
    assert_eq!(found.len(), due.len(), "{what}");
    for ((calls, due), (allele, _)) in found.iter().zip(due).zip(&table.rows) {
        assert_eq!(calls.len(), due.len(), "{what}");
        for (call, evidence) in calls.iter().zip(due) {
            assert!(evidence.gives(allele, call), "{what}\n{allele:?}\n{call:?} for {evidence:?}");
        }
    }
}
