//! Tells relatives from strangers.
//!
//! The kinship is that of KING's robust estimator between families, which needs no allele frequencies. It varies by
//! chance, and the more so the fewer markers two samples both have. So a pair counts only if it is also further from
//! 0 than the closest pair of strangers would be, in all but one cohort of a hundred. A thin sample gains no relatives.

use super::genotypes::{Genotypes, Shared};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use rayon::slice::ParallelSlice;
use sluice_pileups::selection::checksum;

/// The least kinship of duplicates, and of the first, second and third degree. Each is 2^-(degree + 1.5).
pub const DEGREES: [f64; 4] = [0.353_553, 0.176_777, 0.088_388, 0.044_194];
/// Strangers' kinship has about this deviation, over the root of the markers at which one is heterozygous.
const DEVIATION: f64 = 0.43;
/// For each such marker, siblings have about 0.045 at which they share no allele. A parent and a child have only errors.
const MOST_OPPOSITE_OF_A_CHILD: f64 = 0.02;
/// So many pairs show how strangers vary, if there are at least so many samples.
const SAMPLED_PAIRS: u64 = 4000;
const MIN_SAMPLES: usize = 10;
/// The genotypes of so many samples stay in the processor's cache while the others go by.
const SAMPLES_IN_CACHE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relation {
    Duplicate,
    ParentAndChild,
    Siblings,
    SecondDegree,
    ThirdDegree,
    Unrelated,
}

impl Relation {
    pub fn of(kinship: f64, is_parent: bool) -> Relation {
        match DEGREES.iter().position(|least| kinship >= *least) {
            Some(0) => Relation::Duplicate,
            Some(1) if is_parent => Relation::ParentAndChild,
            Some(1) => Relation::Siblings,
            Some(2) => Relation::SecondDegree,
            Some(_) => Relation::ThirdDegree,
            None => Relation::Unrelated,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Relation::Duplicate => "duplicate",
            Relation::ParentAndChild => "parent-child",
            Relation::Siblings => "siblings",
            Relation::SecondDegree => "second-degree",
            Relation::ThirdDegree => "third-degree",
            Relation::Unrelated => "unrelated",
        }
    }
}

impl Shared {
    /// The markers that the estimate rests on.
    pub fn weight(&self) -> f64 {
        self.heterozygous[0].min(self.heterozygous[1]).into()
    }

    /// There is none if either sample is nowhere heterozygous.
    pub fn kinship(&self) -> Option<f64> {
        let [ours, theirs] = self.heterozygous;
        let distance = 4 * self.opposite + ours + theirs - 2 * self.both_heterozygous;
        (self.weight() > 0.0).then(|| 0.5 - f64::from(distance) / (4.0 * self.weight()))
    }

    pub fn relation(&self) -> Relation {
        let is_parent = f64::from(self.opposite) <= MOST_OPPOSITE_OF_A_CHILD * self.weight();
        Relation::of(self.kinship().unwrap_or(0.0), is_parent)
    }
}

/// How kinship varies by chance in one cohort.
pub struct Chance {
    /// How much more than at markers that are not linked.
    linkage: f64,
    /// By so many deviations the closest pair of strangers may lie above 0.
    reach: f64,
}

impl Chance {
    /// `pairs` are to be compared.
    pub fn among(genotypes: &Genotypes, pairs: u64) -> Chance {
        let samples = genotypes.names.len();
        // The normal distribution has about one part in a hundred times the pairs beyond that.
        let rough = 2.0 * (100.0 * pairs.max(1) as f64).ln();
        let reach = (rough - (std::f64::consts::TAU * rough).ln()).sqrt();
        let unlinked = Chance { linkage: 1.0, reach };
        if samples < MIN_SAMPLES {
            return unlinked;
        }
        let score = |number: u64| {
            let [one, other] = [0, 1].map(|side| checksum(&(number, side)) as usize % samples);
            let shared = genotypes.compare(one, other);
            // This is KING's estimate within families, which a sample with too few heterozygotes does not lower.
            let excess = f64::from(shared.both_heterozygous) - 2.0 * f64::from(shared.opposite);
            let kinship = excess / f64::from(shared.heterozygous[0] + shared.heterozygous[1]);
            (one != other && shared.weight() > 0.0).then(|| kinship / unlinked.deviation(&shared))
        };
        let mut scores: Vec<f64> = (0..SAMPLED_PAIRS).into_par_iter().filter_map(score).collect();
        scores.sort_unstable_by(f64::total_cmp);
        let quantile = |share: f64| scores.get((share * scores.len() as f64) as usize).copied();
        // Linked markers widen both sides. A large family widens only the upper, and mixed ancestry only the lower.
        let spread = || {
            let [lower, median, upper] = [quantile(0.16)?, quantile(0.5)?, quantile(0.84)?];
            Some((upper - median).min(median - lower))
        };
        Chance { linkage: spread().unwrap_or(1.0).max(1.0), reach }
    }

    pub fn deviation(&self, shared: &Shared) -> f64 {
        self.linkage * DEVIATION / shared.weight().sqrt()
    }

    /// The least kinship at which these markers show two samples to be related.
    pub fn least_kinship(&self, shared: &Shared) -> f64 {
        (self.reach * self.deviation(shared)).max(DEGREES[3])
    }

    pub fn shows_relatives(&self, shared: &Shared) -> bool {
        shared.kinship().is_some_and(|kinship| kinship >= self.least_kinship(shared))
    }
}

/// The pairs of relatives that have a chosen sample, each with the lower number first.
pub fn find(genotypes: &Genotypes, is_chosen: &[bool], chance: &Chance) -> Vec<[usize; 2]> {
    let all = Vec::from_iter(0..is_chosen.len());
    let chosen = Vec::from_iter(all.iter().copied().filter(|sample| is_chosen[*sample]));
    let among = |some: &[usize], others: &[usize]| {
        let pairs = others.iter().flat_map(|other| some.iter().map(|one| [*one, *other]));
        let once = pairs.filter(|[one, other]| one < other || !is_chosen[*other]);
        let related =
            once.filter(|[one, other]| chance.shows_relatives(&genotypes.compare(*one, *other)));
        Vec::from_iter(related.map(|[one, other]| [one.min(other), one.max(other)]))
    };
    let with_all = |some| {
        all.par_chunks(16 * SAMPLES_IN_CACHE).flat_map_iter(move |others| among(some, others))
    };
    chosen.par_chunks(SAMPLES_IN_CACHE).flat_map(with_all).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// Takes each sample's copies at each marker.
    fn genotypes(samples: &[Vec<Option<u8>>]) -> Genotypes {
        let code = |copies: Option<u8>| copies.map_or(0, |copies| [1, 3, 2][usize::from(copies)]);
        let markers = Vec::from_iter((0..samples[0].len()).map(|marker| {
            let byte =
                |four: &[Vec<_>]| four.iter().rfold(0, |bits, own| bits << 2 | code(own[marker]));
            samples.chunks(4).map(byte).collect()
        }));
        Genotypes::of(vec![String::new(); samples.len()], &markers)
    }

    fn relatives(samples: &[Vec<Option<u8>>], chosen: usize) -> Vec<([usize; 2], Relation)> {
        let genotypes = genotypes(samples);
        let chance = Chance::among(&genotypes, (chosen * samples.len()) as u64);
        let is_chosen = Vec::from_iter((0..samples.len()).map(|sample| sample < chosen));
        let mut pairs = find(&genotypes, &is_chosen, &chance);
        pairs.sort_unstable();
        Vec::from_iter(
            pairs.into_iter().map(|pair| (pair, genotypes.compare(pair[0], pair[1]).relation())),
        )
    }

    #[test]
    fn thin_samples_and_mixed_ancestry_add_no_relative_and_hide_none() {
        let rng = &mut StdRng::seed_from_u64(1);
        let frequencies = Vec::from_iter((0..6000).map(|_| {
            let usual = rng.random_range(0.2..0.8);
            [usual, usual + rng.random_range(-0.19..0.19)]
        }));
        let mut people = Vec::from_iter((0..2000).map(|person| {
            let draw =
                |odds: &[f64; 2]| [(); 2].map(|()| u8::from(rng.random_bool(odds[person % 2])));
            Vec::from_iter(frequencies.iter().map(draw))
        }));
        for (child, father, mother) in
            [(0, 1000, 1002), (1004, 1000, 1002), (1, 1001, 1003), (1005, 1001, 1007)]
        {
            let both = people[father].iter().zip(&people[mother]);
            people[child] = both
                .map(|(his, hers)| [his, hers].map(|two| two[rng.random_range(0..2)]))
                .collect();
        }
        people[1999] = people[2].clone();
        let samples = Vec::from_iter(people.iter().enumerate().map(|(number, person)| {
            let called =
                if (10..200).contains(&number) { 0.0005 * (number - 10) as f64 } else { 0.95 };
            Vec::from_iter(
                person.iter().map(|[one, other]| rng.random_bool(called).then_some(one + other)),
            )
        }));
        use Relation::*;
        let due = [
            ([0, 1000], ParentAndChild),
            ([0, 1002], ParentAndChild),
            ([0, 1004], Siblings),
            ([1, 1001], ParentAndChild),
            ([1, 1003], ParentAndChild),
            ([1, 1005], SecondDegree),
            ([2, 1999], Duplicate),
        ];
        assert_eq!(relatives(&samples, 200), due);
    }

    #[test]
    fn strangers_who_share_a_genes_haplotypes_are_no_relatives() {
        let rng = &mut StdRng::seed_from_u64(1);
        // They descend from one another, as those of one place do.
        let mut haplotypes = vec![vec![0u8; 1500]];
        for branch in 1..40 {
            let mut next = haplotypes[rng.random_range(0..branch)].clone();
            next[30 * branch..][..30].fill(1);
            haplotypes.push(next);
        }
        let samples = Vec::from_iter((0..300).map(|_| {
            let [one, other] = [(); 2].map(|()| &haplotypes[rng.random_range(0..40)]);
            Vec::from_iter(one.iter().zip(other).map(|(one, other)| Some(one + other)))
        }));
        assert_eq!(relatives(&samples, 300), []);
    }
}
