//! Finds the samples that have the same genotypes, without comparing all pairs.
//!
//! This is locality-sensitive hashing. In each of some rounds, the samples are sorted by their genotypes at a few
//! random markers, and only neighbours that agree there are compared in full. Strangers seldom agree at so many,
//! and two samples of one person are all but sure to in some round.

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::{Deserialize, Serialize};
use sluice_pileups::selection::checksum;
use std::collections::{BTreeMap, BTreeSet};

const ROUNDS: u64 = 64;
/// Each sample is compared with so many of those before her that agree.
const NEIGHBOURS: usize = 4;
/// One person's samples differ at fewer markers than this. Siblings differ at about a third.
const MAX_DISCORD: f64 = 0.08;
/// So many pairs show how strangers differ.
const STRANGERS: usize = 2000;
/// What is assumed of strangers if there are too few samples to tell.
const USUAL_DISCORD: f64 = 0.5;
const MIN_PAIRS: usize = 10;
/// So many samples show which markers are linked.
const WITNESSES: usize = 12;

/// A sample's genotypes, 64 markers at a time: where she has the reference, and where the allele.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fingerprint {
    markers: usize,
    words: Vec<[u64; 2]>,
}

impl Fingerprint {
    /// Adds a marker at which she has so many copies of the allele, if that is known.
    pub fn push(&mut self, copies: Option<u8>) {
        self.push_bits(copies.map_or([0; 2], |copies| [(copies < 2).into(), (copies > 0).into()]));
    }

    pub fn append(&mut self, other: &Fingerprint) {
        (0..other.markers).for_each(|marker| self.push_bits(other.bits(marker)));
    }

    fn push_bits(&mut self, bits: [u64; 2]) {
        self.words.resize(self.markers / 64 + 1, [0; 2]);
        for (word, bit) in self.words[self.markers / 64].iter_mut().zip(bits) {
            *word |= bit << (self.markers % 64);
        }
        self.markers += 1;
    }

    fn bits(&self, marker: usize) -> [u64; 2] {
        self.words[marker / 64].map(|word| word >> (marker % 64) & 1)
    }

    /// The share of the markers at which two differ, among those that both have, and the number of those.
    fn compare(&self, other: &Fingerprint) -> Option<Comparison> {
        let (mut differing, mut markers) = (0, 0);
        for (ours, theirs) in self.words.iter().zip(&other.words) {
            let both = (ours[0] | ours[1]) & (theirs[0] | theirs[1]);
            differing += (both & ((ours[0] ^ theirs[0]) | (ours[1] ^ theirs[1]))).count_ones();
            markers += both.count_ones();
        }
        (markers > 0).then(|| Comparison {
            discord: f64::from(differing) / f64::from(markers),
            markers: markers.into(),
        })
    }

    /// Stands for her genotypes at some markers, if she has all.
    fn key(&self, markers: &[usize]) -> Option<u64> {
        markers.iter().try_fold(0, |key, marker| {
            let [reference, allele] = self.bits(*marker);
            (reference | allele == 1).then_some(key << 2 | reference << 1 | allele)
        })
    }
}

struct Comparison {
    discord: f64,
    markers: f64,
}

/// How this cohort's strangers differ.
struct Strangers {
    discord: f64,
    /// The deviation of that.
    spread: f64,
    independent_markers: f64,
    /// By how many deviations the closest of all pairs might lie below, once in a hundred cohorts.
    reach: f64,
}

impl Strangers {
    fn among(all: &[&Fingerprint]) -> Strangers {
        let pairs = (1..all.len()).flat_map(|apart| all.iter().zip(&all[apart..]));
        let compared = pairs.take(STRANGERS).filter_map(|(one, other)| one.compare(other));
        let discords = Vec::from_iter(compared.map(|compared| compared.discord));
        let reach = (2.0 * (50.0 * (all.len() as f64).powi(2)).ln()).sqrt();
        if discords.len() < MIN_PAIRS {
            return Strangers {
                discord: USUAL_DISCORD,
                spread: 0.0,
                independent_markers: f64::MAX,
                reach,
            };
        }
        let discord = median(discords.clone());
        // That is the deviation of a normal distribution with this median absolute deviation.
        let spread = 1.48 * median(discords.iter().map(|other| (other - discord).abs()).collect());
        Strangers { discord, spread, independent_markers: independent_markers(all), reach }
    }

    fn rule_out(&self, &Comparison { discord, markers }: &Comparison) -> bool {
        let markers = markers.min(self.independent_markers);
        let spread = self.spread.max((self.discord * (1.0 - self.discord) / markers).sqrt());
        discord <= MAX_DISCORD && self.discord - discord > self.reach * spread
    }
}

/// About how many markers tell anything new. In one gene most are linked, and so divide people alike.
fn independent_markers(all: &[&Fingerprint]) -> f64 {
    let called = |hers: &&Fingerprint| hers.compare(hers).map_or(0.0, |compared| compared.markers);
    let usual = median(all.iter().map(called).collect());
    let sound = Vec::from_iter(all.iter().filter(|hers| called(hers) >= 0.9 * usual));
    let witnesses = sound.iter().step_by(sound.len().div_ceil(WITNESSES));
    let mut alike = BTreeMap::<_, f64>::new();
    for marker in 0..all[0].markers {
        *alike
            .entry(Vec::from_iter(witnesses.clone().map(|hers| hers.bits(marker))))
            .or_default() += 1.0;
    }
    (all[0].markers as f64).powi(2) / alike.values().map(|count| count * count).sum::<f64>()
}

pub fn median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

/// So many markers sort the samples in a round. Two strangers agree at about half of all.
fn width(samples: usize) -> u64 {
    u64::from(samples.ilog2() + 1).min(32)
}

/// Whether two samples that each lack this share of their genotypes can expect to meet in a few rounds.
pub fn would_meet(missing: f64, samples: usize) -> bool {
    ROUNDS as f64 * (1.0 - missing).powi(2 * width(samples) as i32) >= 3.0
}

/// For each sample that has any, some others with her genotypes. It is `None` if these markers cannot tell.
pub fn find(all: &[&Fingerprint]) -> Option<BTreeMap<usize, BTreeSet<usize>>> {
    if all.len() < 2 {
        return Some(BTreeMap::new());
    }
    let (strangers, markers) = (Strangers::among(all), all[0].markers);
    if markers == 0 || !strangers.rule_out(&Comparison { discord: 0.0, markers: markers as f64 }) {
        return None;
    }
    let pairs_of = |round: u64| {
        let chosen = Vec::from_iter(
            (0..width(all.len())).map(|nth| (checksum(&(round, nth)) % markers as u64) as usize),
        );
        let mut keys = Vec::from_iter(
            all.iter().enumerate().filter_map(|(sample, hers)| Some((hers.key(&chosen)?, sample))),
        );
        keys.sort_unstable();
        let near = (1..=NEIGHBOURS).flat_map(|apart| keys.iter().zip(keys.iter().skip(apart)));
        let agreeing =
            near.filter(|(one, other)| one.0 == other.0).map(|(one, other)| (one.1, other.1));
        Vec::from_iter(agreeing.filter(|&(one, other)| {
            all[one].compare(all[other]).is_some_and(|compared| strangers.rule_out(&compared))
        }))
    };
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    for (one, other) in (0..ROUNDS).into_par_iter().flat_map(pairs_of).collect::<Vec<_>>() {
        found.entry(one).or_default().insert(other);
        found.entry(other).or_default().insert(one);
    }
    Some(found)
}

#[cfg(test)]
mod tests {
    use super::{Fingerprint, find};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn fingerprint(genotypes: impl Iterator<Item = Option<u8>>) -> Fingerprint {
        let mut made = Fingerprint::default();
        genotypes.for_each(|copies| made.push(copies));
        made
    }

    #[test]
    fn noisy_duplicates_are_found_among_100_000_samples_and_relatives_are_not() {
        let rng = &mut StdRng::seed_from_u64(1);
        let draw =
            |rng: &mut StdRng| u8::from(rng.random_bool(0.3)) + u8::from(rng.random_bool(0.3));
        let mut people =
            Vec::from_iter((0..100_000).map(|_| Vec::from_iter((0..256).map(|_| draw(rng)))));
        for person in 0..100 {
            people[50_000 + person] = people[person].clone();
            people[70_000 + person] = people[1000 + person]
                .iter()
                .map(|own| if rng.random() { *own } else { draw(rng) })
                .collect();
        }
        let mut observe = |copies: &u8| match rng.random_range(0..100) {
            0..3 => None,
            3 => Some(draw(rng)),
            _ => Some(*copies),
        };
        let all = Vec::from_iter(
            people.iter().map(|person| fingerprint(person.iter().map(&mut observe))),
        );
        let found = find(&Vec::from_iter(&all)).unwrap();
        assert!(found.keys().copied().eq((0..100).chain(50_000..50_100)), "{:?}", found.keys());
    }

    #[test]
    fn a_gene_with_few_haplotypes_cannot_tell() {
        let rng = &mut StdRng::seed_from_u64(1);
        let haplotypes =
            [(); 4].map(|()| Vec::from_iter((0..200).map(|_| rng.random_range(0..2u8))));
        let person = |_| {
            let [one, other] = [(); 2].map(|()| &haplotypes[rng.random_range(0..4)]);
            fingerprint(one.iter().zip(other).map(|(one, other)| Some(one + other)))
        };
        assert!(find(&Vec::from_iter(&Vec::from_iter((0..300).map(person)))).is_none());
    }
}
