//! Tells relatives from strangers.
//!
//! The kinship is that of KING's robust estimator between families, which needs no allele frequencies. It varies by
//! chance, and the more so the fewer markers two samples both have, and the more those are linked. So a pair counts only
//! if it is also further from 0 than the closest pair of strangers would be, in all but one cohort of a hundred. A
//! relation is named only if its neighbours do not fit. Neither depends on which samples are chosen.

use super::genotypes::{Genotypes, Shared};
use super::linkage::{self, Linkage};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use rayon::slice::ParallelSlice;
use sluice_pileups::selection::checksum;

/// The least kinship of duplicates, and of the first, second and third degree. Each is 2^-(degree + 1.5).
pub const DEGREES: [f64; 4] = [0.353_553, 0.176_777, 0.088_388, 0.044_194];
/// Strangers' kinship has about this deviation, over the root of the markers at which one is heterozygous.
const DEVIATION: f64 = 0.52;
/// A degree is named only if the kinship lies so many deviations from what the next ones have.
const DEVIATIONS_FROM_A_RIVAL: f64 = 2.5;
/// For each heterozygous marker, siblings have about this many at which they share no allele...
const OPPOSITE_OF_SIBLINGS: f64 = 0.045;
/// ...and a parent and a child this many at most, from deletions and misplaced reads.
const OPPOSITE_OF_A_CHILD: f64 = 0.005;
/// Below this they are never taken for siblings, and above it never for a parent and a child.
const OPPOSITE_BETWEEN: f64 = 0.02;
/// The natural logarithm of how unlikely those markers must be for siblings, and for a child, to rule that out.
const EVIDENCE_AGAINST_SIBLINGS: f64 = 4.0;
const EVIDENCE_AGAINST_A_CHILD: f64 = 7.0;
/// So many pairs show how strangers vary, if there are at least so many samples.
const SAMPLED_PAIRS: u64 = 4000;
const MIN_SAMPLES: usize = 10;
/// So many of those pairs are compared locus by locus.
const PAIRS_FOR_LINKAGE: usize = 300;
/// The genotypes of so many samples stay in the processor's cache while the others go by.
const SAMPLES_IN_CACHE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relation {
    Duplicate,
    ParentAndChild,
    Siblings,
    /// One of those two.
    FirstDegree,
    SecondDegree,
    ThirdDegree,
    Unrelated,
    /// The markers fit several degrees.
    Undecided,
}

impl Relation {
    /// The degree that is nearest to a kinship.
    pub fn of(kinship: f64) -> Relation {
        match DEGREES.iter().position(|least| kinship >= *least) {
            Some(0) => Relation::Duplicate,
            Some(1) => Relation::FirstDegree,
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
            Relation::FirstDegree => "first-degree",
            Relation::Undecided => "undecided",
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

    /// KING's estimate from the calls as they are. There is none if either sample is nowhere heterozygous.
    pub fn kinship(&self) -> Option<f64> {
        (self.weight() > 0.0).then(|| 0.5 - self.distance() / (4.0 * self.weight()))
    }

    /// The sum of the squares by which their copies differ.
    fn distance(&self) -> f64 {
        let [ours, theirs] = self.heterozygous;
        (4 * self.opposite + ours + theirs - 2 * self.both_heterozygous).into()
    }

    /// The markers that only seem opposite: a dropped heterozygote beside a homozygote, which has the other allele
    /// in half of all cases.
    fn opposite_by_dropout(&self) -> f64 {
        let of = |side: usize| {
            let beside_a_homozygote = self.heterozygous[side] - self.both_heterozygous;
            self.dropped[side] * f64::from(beside_a_homozygote)
                / f64::from(self.heterozygous[side].max(1))
        };
        (of(0) + of(1)) / 2.0
    }

    /// The opposite markers that a parent and a child may be expected to have. Real reads drop alleles more often
    /// than a fair draw does.
    pub fn opposite_of_a_child(&self) -> f64 {
        1.25 * self.opposite_by_dropout() + OPPOSITE_OF_A_CHILD * self.weight()
    }

    fn has_many_opposite(&self) -> bool {
        f64::from(self.opposite) > self.opposite_by_dropout() + OPPOSITE_BETWEEN * self.weight()
    }
}

/// The natural logarithm of how much likelier a count of rare events is at its own mean than at the one that is `due`.
fn surprise(count: u32, due: f64) -> f64 {
    let count = f64::from(count);
    due - count + if count > 0.0 { count * libm::log(count / due) } else { 0.0 }
}

/// How kinship varies by chance in one cohort.
#[derive(Clone, Copy)]
pub struct Chance {
    /// How much more than at markers that are not linked.
    linkage: f64,
    /// What the loci show of that. The rest may come from mixed ancestry.
    by_loci: Linkage,
    /// Relatives share the markers in so many independent segments.
    segments: f64,
    /// By so many deviations the closest pair of strangers may lie above 0.
    reach: f64,
}

impl Chance {
    pub fn among(genotypes: &Genotypes) -> Chance {
        let samples = genotypes.names.len();
        let all_pairs = samples * samples.saturating_sub(1) / 2;
        // The normal distribution has about one part in a hundred times the pairs beyond that.
        let rough = 2.0 * (100.0 * all_pairs.max(1) as f64).ln();
        let reach = (rough - (std::f64::consts::TAU * rough).ln()).sqrt();
        let pairs = if all_pairs <= PAIRS_FOR_LINKAGE {
            Vec::from_iter((0..samples).flat_map(|one| (0..one).map(move |other| [one, other])))
        } else {
            let draw =
                |number: u64| [0, 1].map(|side| checksum(&(number, side)) as usize % samples);
            Vec::from_iter((0..SAMPLED_PAIRS).map(draw).filter(|[one, other]| one != other))
        };
        let by_loci = linkage::measure(genotypes, &pairs[..pairs.len().min(PAIRS_FOR_LINKAGE)]);
        let by_pairs =
            spread_of(genotypes, &pairs, by_loci.factor()).filter(|_| samples >= MIN_SAMPLES);
        let linkage = by_pairs.into_iter().fold(by_loci.factor(), f64::max);
        Chance { linkage, by_loci, segments: linkage::segments(genotypes), reach }
    }

    /// The same if no markers were linked.
    pub fn unlinked(self) -> Chance {
        Chance { linkage: 1.0, ..self }
    }

    /// A pair's kinship as it would be with deep reads.
    pub fn kinship(&self, shared: &Shared) -> Option<f64> {
        let [ours, theirs] =
            [0, 1].map(|side| f64::from(shared.heterozygous[side]) + shared.dropped[side]);
        // KING divides by the lesser, for the sake of mixed ancestry. That lowers every pair by what is only chance.
        let lesser = ours.min(theirs);
        let weight = ((ours + theirs) / 2.0).min(lesser + 0.5 * self.linkage * lesser.sqrt());
        let distance = shared.distance() - shared.dropped[0] - shared.dropped[1];
        (shared.weight() > 0.0).then(|| 0.5 - distance / (4.0 * weight))
    }

    /// How the kinship varies at these markers for pairs whose mean is `due`. The more they share by descent, the less
    /// is left to the markers' chance, but the more it matters which segments they share.
    fn deviation(&self, shared: &Shared, due: f64) -> f64 {
        let of_strangers = self.linkage * DEVIATION / shared.weight().sqrt();
        let by_descent = if due < DEGREES[0] { due / 8.0 / self.segments } else { 0.0 };
        (of_strangers.powi(2) * (1.0 - 2.0 * due).max(0.1) + by_descent).sqrt()
    }

    /// Whether a pair's kinship lies so many deviations from what is `due`.
    pub fn is_far(&self, shared: &Shared, due: f64, deviations: f64) -> bool {
        let is_far =
            |kinship: f64| (kinship - due).abs() > deviations * self.deviation(shared, due);
        self.kinship(shared).is_some_and(is_far)
    }

    /// The least kinship at which these markers show two samples to be related.
    pub fn least_kinship(&self, shared: &Shared) -> f64 {
        // Kinship falls with a sum of squares, so its upper tail is short. The cube root of such a sum is about normal.
        let spread = 2.0 * self.deviation(shared, 0.0) / 3.0;
        let least_distance = (1.0 - spread * spread - self.reach * spread).powi(3);
        ((1.0 - least_distance) / 2.0).max(DEGREES[3])
    }

    pub fn shows_relatives(&self, shared: &Shared) -> bool {
        self.kinship(shared).is_some_and(|kinship| kinship >= self.least_kinship(shared))
    }

    /// Whether two share no allele at too many markers to be a parent and a child. One deletion takes a whole locus.
    pub fn rules_out_a_child(&self, shared: &Shared) -> bool {
        let evidence = surprise(shared.opposite, shared.opposite_of_a_child());
        shared.has_many_opposite() && evidence > EVIDENCE_AGAINST_A_CHILD * self.linkage.powi(2)
    }

    /// Whether they do so at too few to be siblings, or anything more distant. Siblings have such markers only in a
    /// quarter of their segments.
    pub fn rules_out_siblings(&self, shared: &Shared) -> bool {
        let by_descent = OPPOSITE_OF_SIBLINGS * shared.weight();
        let due = by_descent + shared.opposite_by_dropout();
        let clustering = match self.by_loci {
            Linkage::Free => 1.0,
            Linkage::Widens(factor) => {
                1.0 + (factor * factor - 1.0 + 3.0 * by_descent / self.segments) * by_descent / due
            }
        };
        // By Stirling's formula, this makes it the chance of so few clusters or fewer.
        let clusters = f64::from(shared.opposite) / clustering;
        let width =
            std::f64::consts::TAU * clusters * (1.0 - f64::from(shared.opposite) / due).powi(2);
        let evidence =
            surprise(shared.opposite, due) / clustering + libm::log(width.max(1.0)) / 2.0;
        !shared.has_many_opposite() && evidence > EVIDENCE_AGAINST_SIBLINGS
    }

    /// What the markers show a pair to be.
    pub fn relation(&self, shared: &Shared) -> Relation {
        let Some(kinship) = self.kinship(shared) else { return Relation::Undecided };
        let nearest = Relation::of(kinship);
        let rivals: &[f64] = match nearest {
            Relation::Duplicate => &[0.25],
            Relation::FirstDegree if self.rules_out_siblings(shared) => &[0.5],
            Relation::FirstDegree => &[0.5, 0.125],
            Relation::SecondDegree => &[0.25, 0.0625],
            Relation::ThirdDegree => &[0.125, 0.0],
            _ => &[0.125],
        };
        if !rivals.iter().all(|due| self.is_far(shared, *due, DEVIATIONS_FROM_A_RIVAL)) {
            return Relation::Undecided;
        }
        match nearest {
            Relation::FirstDegree if self.rules_out_siblings(shared) => Relation::ParentAndChild,
            Relation::FirstDegree if self.rules_out_a_child(shared) => Relation::Siblings,
            degree => degree,
        }
    }
}

/// How much more some pairs' kinship varies than that of strangers at markers that are not linked. If most are
/// related, even by this much `linkage`, they vary by their degrees, which tells nothing of strangers.
fn spread_of(genotypes: &Genotypes, pairs: &[[usize; 2]], linkage: f64) -> Option<f64> {
    let score = |&[one, other]: &[usize; 2]| {
        let shared = genotypes.compare(one, other);
        // This is KING's estimate within families, which a sample with too few heterozygotes does not lower.
        let dropped = shared.dropped[0] + shared.dropped[1];
        let heterozygous = f64::from(shared.heterozygous[0] + shared.heterozygous[1]) + dropped;
        let kinship = 0.5 - (shared.distance() - dropped) / (2.0 * heterozygous);
        (shared.weight() > 0.0).then(|| kinship * shared.weight().sqrt() / DEVIATION)
    };
    let mut scores: Vec<f64> = pairs.par_iter().filter_map(score).collect();
    scores.sort_unstable_by(f64::total_cmp);
    let quantile = |share: f64| scores.get((share * scores.len() as f64) as usize).copied();
    // Linked markers widen both sides. A large family widens only the upper, and mixed ancestry only the lower.
    let [lower, median, upper] = [quantile(0.16)?, quantile(0.5)?, quantile(0.84)?];
    // False heterozygous calls raise the median too, but only a family has parents and children, who share an allele everywhere.
    let is_close = |[one, other]: &&[usize; 2]| {
        let shared = genotypes.compare(*one, *other);
        shared.weight() > 0.0 && !shared.has_many_opposite()
    };
    let is_family = median >= DEVIATIONS_FROM_A_RIVAL * linkage
        && 50 * pairs.par_iter().filter(is_close).count() >= pairs.len();
    (!is_family).then(|| (upper - median).min(median - lower))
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
    use super::super::dropout::DropoutTable;
    use super::super::genotypes::{Place, Stretch};
    use super::*;
    use crate::output::CallFilter;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// Takes each sample's copies at each marker.
    fn genotypes(samples: &[Vec<Option<u8>>]) -> Genotypes {
        let table = DropoutTable::of(&CallFilter::default());
        let mut all = Stretch::default();
        all.names = vec![String::new(); samples.len()];
        for marker in 0..samples[0].len() {
            let call = |own: &Vec<Option<u8>>| own[marker].map(|copies| (copies.into(), 60));
            let place = Place { contig: 0, position: 40 * marker as u64 };
            all.push(place, &Vec::from_iter(samples.iter().map(call)), &table);
        }
        Genotypes::of(all)
    }

    fn relatives(samples: &[Vec<Option<u8>>], chosen: usize) -> Vec<([usize; 2], Relation)> {
        let genotypes = genotypes(samples);
        let chance = Chance::among(&genotypes);
        let is_chosen = Vec::from_iter((0..samples.len()).map(|sample| sample < chosen));
        let mut pairs = find(&genotypes, &is_chosen, &chance);
        pairs.sort_unstable();
        Vec::from_iter(
            pairs
                .into_iter()
                .map(|pair| (pair, chance.relation(&genotypes.compare(pair[0], pair[1])))),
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
    fn a_cohort_that_is_one_family_shows_its_parents() {
        let rng = &mut StdRng::seed_from_u64(1);
        let founder =
            |_| Vec::from_iter((0..6000).map(|_| [(); 2].map(|()| rng.random_range(0..2u8))));
        let mut people = Vec::from_iter((0..4).map(founder));
        let parents = [[0, 1], [0, 1], [2, 4], [2, 4], [2, 4], [3, 5], [3, 5], [3, 5]];
        for [father, mother] in parents {
            let both = people[father].iter().zip(&people[mother]);
            let child = both.map(|(his, hers)| [his, hers].map(|two| two[rng.random_range(0..2)]));
            people.push(child.collect());
        }
        let calls = |person: &Vec<[u8; 2]>| person.iter().map(|[a, b]| Some(a + b)).collect();
        let found = relatives(&Vec::from_iter(people.iter().map(calls)), people.len());
        let is_found = |pair| found.iter().any(|(other, _)| *other == pair);
        for (child, parents) in (4..).zip(parents) {
            assert!(parents.iter().all(|parent| is_found([*parent, child])), "{found:?}");
        }
        assert!(found.iter().all(|([_, later], _)| *later >= 4), "{found:?}");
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
