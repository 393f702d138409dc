//! Estimates the share of a sample's reads that come from another person, by maximum likelihood.
//!
//! At each marker, both people's genotypes are unknown, and follow from the allele's frequency. A stranger shows
//! as a few reads of the other allele where the sample is homozygous. Unlike errors, those come only where
//! that allele is common.

use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

/// The shares that are tried. Beyond a half, the two would change places.
const SHARES: [f64; 16] =
    [0.0, 0.005, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.07, 0.1, 0.15, 0.2, 0.25, 0.33, 0.4, 0.5];
/// The chance that a read has the one allele in place of the other.
const ERROR: f64 = 0.002;
/// The share of markers at which the reads follow no genotype, as in a repeat.
const OUTLIERS: f64 = 0.01;
/// More reads are scaled down to this, since they are not as independent as the model has it.
const MAX_READS: u64 = 64;
const FREQUENCIES: usize = 10;
/// A cost is a negative natural logarithm, times this.
const SCALE: f64 = 256.0;

/// The cost of a sample's reads under each model of a [`Table`], which are usually the [`SHARES`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Costs(pub [u64; SHARES.len()]);

impl Costs {
    /// The likeliest share, and the natural logarithm of how much likelier it is than any up to `tolerated`.
    pub fn estimate(&self, tolerated: f64) -> (f64, f64) {
        let all = SHARES.into_iter().zip(self.0);
        let (share, least) = all.clone().min_by_key(|(_, cost)| *cost).unwrap_or_default();
        let otherwise = all.filter(|(share, _)| *share <= tolerated).map(|(_, cost)| cost).min();
        (share, (otherwise.unwrap_or(least) - least) as f64 / SCALE)
    }

    /// Whether two people fit better than one, if these costs come from [`Table::of_balance`].
    pub fn favour_two_people(&self) -> bool {
        let (one, two) = self.0.split_at(SHARES.len() / 2);
        two.iter().min() < one.iter().min()
    }
}

/// The costs of any counts at a marker of one frequency.
pub struct Table(Vec<[u16; SHARES.len()]>);

impl Table {
    pub fn of(frequency: f64) -> &'static Table {
        static TABLES: [OnceLock<Table>; FREQUENCIES] = [const { OnceLock::new() }; _];
        let bin = ((frequency * FREQUENCIES as f64) as usize).min(FREQUENCIES - 1);
        TABLES[bin].get_or_init(|| {
            let frequency = (bin as f64 + 0.5) / FREQUENCIES as f64;
            let other = 1.0 - frequency;
            let priors = [other * other, 2.0 * frequency * other, frequency * frequency];
            Table::new(SHARES.map(|share| (priors, share)))
        })
    }

    /// The table that knows no frequency. Its first half is for one person, and its second for two. Each half tries
    /// several shares of heterozygous markers.
    pub fn of_balance() -> &'static Table {
        static TABLE: OnceLock<Table> = OnceLock::new();
        TABLE.get_or_init(|| {
            Table::new(std::array::from_fn(|model| {
                let (heterozygous, share) = match model.checked_sub(SHARES.len() / 2) {
                    None => (0.25 + 0.1 * model as f64, 0.0),
                    Some(mixed) => ([0.2, 0.35, 0.5, 0.7][mixed / 2], [0.15, 0.4][mixed % 2]),
                };
                let homozygous = (1.0 - heterozygous) / 2.0;
                ([homozygous, heterozygous, homozygous], share)
            }))
        })
    }

    fn new(models: [([f64; 3], f64); SHARES.len()]) -> Table {
        let counts = (0..=MAX_READS as i32)
            .flat_map(|reads| (0..=reads).map(move |with| (with, reads - with)));
        let costs =
            |(with, without)| models.map(|(priors, share)| cost(priors, share, with, without));
        Table(counts.map(costs).collect())
    }

    /// Adds a marker at which `with` of so many `reads` have the allele.
    pub fn add(&self, with: u64, reads: u64, sums: &mut Costs) {
        let (with, reads) = match reads {
            ..=MAX_READS => (with, reads),
            _ => ((with * MAX_READS + reads / 2) / reads, MAX_READS),
        };
        let costs = self.0[(reads * (reads + 1) / 2 + with) as usize];
        sums.0.iter_mut().zip(costs).for_each(|(sum, cost)| *sum += u64::from(cost));
    }
}

/// The cost of some counts if this `share` is foreign, and both people have 0, 1 and 2 copies with these chances.
fn cost(priors: [f64; 3], share: f64, with: i32, without: i32) -> u16 {
    let genotypes = [(ERROR, priors[0]), (0.5, priors[1]), (1.0 - ERROR, priors[2])];
    let orders: f64 = (1..=with).map(|nth| f64::from(without + nth) / f64::from(nth)).product();
    let mut chance = 0.0;
    for (own, own_prior) in genotypes {
        for (foreign, foreign_prior) in genotypes {
            let mixed = (1.0 - share) * own + share * foreign;
            chance +=
                own_prior * foreign_prior * orders * mixed.powi(with) * (1.0 - mixed).powi(without);
        }
    }
    let chance = (1.0 - OUTLIERS) * chance + OUTLIERS / f64::from(with + without + 1);
    (-SCALE * libm::log(chance)).round() as u16
}
