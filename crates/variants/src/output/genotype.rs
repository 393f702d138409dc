//! Calls a genotype from one sample's counts for one allele, by the model of `docs/reference/counting.md`.
//!
//! A read that carries an indel near its end is aligned without it, and so counts against it. How
//! many reads are lost that way depends on the indel's length, which we know, and on the repeats
//! around it and the length of the reads, which we do not. So the chance that a read shows the
//! allele has a beta distribution for each genotype, and the counts a beta-binomial one.
//!
//! `libm` computes in software, so every machine agrees to the last bit.

use super::AlleleCount;
use sluice_pileups::pileup::{Change, Counts, Elsewhere};
use std::f64::consts::LN_10;
use std::sync::OnceLock;

/// `PL` and `GQ` stop where they do in the output of `bcftools mpileup` and of GATK.
const MAX_LIKELIHOOD: f64 = 255.0;
const MAX_QUALITY: u8 = 99;

/// An allele's loss is how many reads carry it without showing it, for each one that shows it. It
/// is counted in this many parts of one.
const LOSS_UNITS: f64 = 200.0;
const MAX_LOSS: usize = 160;
/// Likelihoods at lower depths are computed only once, when their depth is first met.
const TABLE_DEPTHS: usize = 128;

#[derive(Debug, PartialEq)]
pub struct Genotype {
    /// `GT`.
    pub name: &'static str,
    /// `GQ`: how much less likely the second best genotype is, on the Phred scale.
    pub quality: Option<u8>,
    /// `PL`: the same for `0/0`, `0/1` and `1/1`. A haploid sample has only the first and the last.
    pub likelihoods: [Option<u8>; 3],
}

impl Genotype {
    pub const NAMES: [&str; 7] = ["0/0", "0/1", "1/1", "./.", "0", "1", "."];

    /// The place of its name among those.
    #[inline]
    pub fn number(&self) -> u8 {
        Genotype::NAMES.iter().take_while(|name| **name != self.name).count() as u8
    }

    /// What it adds to `AC` and `AN`.
    #[inline]
    pub fn count(&self) -> AlleleCount {
        let (copies, called) = match self.name.as_bytes() {
            [b'.', ..] => (0, 0),
            [only] => (only - b'0', 1),
            [first, .., last] => (first + last - 2 * b'0', 2),
            [] => (0, 0),
        };
        AlleleCount { copies: copies.into(), called }
    }

    /// The same with a missing `GT` of its ploidy.
    pub fn into_missing(self) -> Genotype {
        Genotype { name: if self.name.len() == 1 { "." } else { "./." }, ..self }
    }
}

/// So many of so many entries show the allele. Reads for other alleles count against it, so a sample with
/// two alternative alleles has one copy in the row of each.
#[derive(Clone, Copy)]
struct Evidence {
    with: u64,
    depth: u64,
}

impl Evidence {
    /// A cell that is not to be called gets what one without reads does.
    #[inline]
    fn of(counts: &Counts) -> Evidence {
        let is_uncalled = matches!(counts.elsewhere, Elsewhere::Uncalled(_));
        let depth = if is_uncalled { 0 } else { counts.site.depth };
        Evidence { with: counts.reads_in_any_spelling().min(depth), depth }
    }
}

/// The parameters α and β of a beta distribution.
type Beta = (f64, f64);

/// The model for the samples of one row.
#[derive(Clone, Copy)]
pub struct Caller {
    distributions: [Beta; 3],
    table: &'static Table,
}

/// The costs at each depth, for each number of reads with the allele.
type Table = [OnceLock<Vec<[f64; 3]>>; TABLE_DEPTHS];

impl Caller {
    pub fn of(change: &Change) -> Caller {
        static TABLES: [OnceLock<Box<Table>>; MAX_LOSS + 1] = [const { OnceLock::new() }; _];
        let (errors, units) = match change {
            Change::Snv(_) => ((0.3, 30.0), 2),
            Change::Deletion(length) => ((0.1, 10.0), 8 + 3 * *length as usize),
            Change::Insertion(letters) => ((0.1, 10.0), 8 + 8 * letters.len()),
        };
        let units = units.min(MAX_LOSS);
        let loss = units as f64 / LOSS_UNITS;
        let distributions = [errors, (6.0 / loss, 6.0 / loss + 12.0), (3.0 / loss, 3.0)];
        let table = TABLES[units].get_or_init(|| Box::new([const { OnceLock::new() }; _]));
        Caller { distributions, table }
    }

    /// What the genotype that [`Caller::call`] names adds to `AC` and `AN`.
    #[inline]
    pub fn count(&self, counts: &Counts, ploidy: u8) -> AlleleCount {
        let evidence @ Evidence { with, depth } = Evidence::of(counts);
        let called = if depth > 0 { ploidy.into() } else { 0 };
        // That is nearly every cell, and one beyond the table would take a microsecond.
        if with <= depth / 32 {
            return AlleleCount { copies: 0, called };
        }
        let copies = match self.costs(evidence, ploidy) {
            [none, one, two] if none <= one && none <= two => 0,
            [_, one, two] if one <= two => called / 2,
            _ => called,
        };
        AlleleCount { copies, called }
    }

    #[inline]
    fn costs(&self, Evidence { with, depth }: Evidence, ploidy: u8) -> [f64; 3] {
        let of = |with| costs(self.distributions, with, depth);
        let [none, one, two] = match self.table.get(depth as usize) {
            Some(known) => known.get_or_init(|| (0..=depth).map(of).collect())[with as usize],
            None => of(with),
        };
        [none, if ploidy == 1 { f64::INFINITY } else { one }, two]
    }

    pub fn call(self, counts: &Counts, ploidy: u8) -> Genotype {
        let (names, unknown) = match ploidy {
            0 => return Genotype { name: ".", quality: None, likelihoods: [None; 3] },
            1 => (["0", "", "1"], "."),
            _ => (["0/0", "0/1", "1/1"], "./."),
        };
        let evidence = Evidence::of(counts);
        let costs = self.costs(evidence, ploidy);
        let better = |one: usize, later| if costs[later] < costs[one] { later } else { one };
        let best = better(better(0, 1), 2);
        let second = [better(1, 2), better(0, 2), better(0, 1)][best];
        let likelihoods = costs.map(|cost| {
            cost.is_finite().then(|| (cost - costs[best] + 0.5).min(MAX_LIKELIHOOD) as u8)
        });
        Genotype {
            name: if evidence.depth > 0 { names[best] } else { unknown },
            quality: likelihoods[second].min(Some(MAX_QUALITY)),
            likelihoods,
        }
    }
}

/// −10 log₁₀ of the likelihoods of no, one and two copies.
fn costs(distributions: [Beta; 3], with: u64, depth: u64) -> [f64; 3] {
    let ln_beta = |a: f64, b: f64| libm::lgamma(a) + libm::lgamma(b) - libm::lgamma(a + b);
    let (with, without) = (with as f64, (depth - with) as f64);
    distributions.map(|(alpha, beta)| {
        (ln_beta(alpha, beta) - ln_beta(alpha + with, beta + without)) * (10.0 / LN_10)
    })
}

#[cfg(test)]
#[test]
fn the_copies_that_are_counted_are_those_of_the_genotype_that_is_called() {
    let depths = (0..70).chain([127, 128, 640, 100_000]);
    for (depth, length) in depths.flat_map(|depth| (0..60).map(move |length| (depth, length))) {
        let caller =
            Caller::of(&if length == 0 { Change::Snv(0) } else { Change::Deletion(length) });
        for with in (0..=depth).step_by(depth as usize / 70 + 1).chain([depth / 32]) {
            let site = sluice_pileups::pileup::Site { depth, reference: [0; 2] };
            let counts = Counts::new(site, [with, 0]);
            for ploidy in 0..=2 {
                let (name, count) =
                    (caller.call(&counts, ploidy).name, caller.count(&counts, ploidy));
                let due = [&['1'][..], &['0', '1']].map(|signs| name.matches(signs).count() as u32);
                assert_eq!([count.copies, count.called], due, "{name} for {with} of {depth}");
            }
        }
    }
}
