//! What a pedigree says of two samples, and whether their reads bear it out.

use super::genotypes::Shared;
use super::relatives::{Chance, DEGREES, Relation};
use crate::query::pedigree::Pedigree;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// The reads contradict a pedigree only if they lie so many deviations from it.
const DEVIATIONS: f64 = 3.0;
/// With less weight, the markers at which two share no allele are too few to tell siblings from parents.
const MIN_WEIGHT_OF_SIBLINGS: f64 = 500.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Agrees,
    Contradicted,
    /// They are of the second degree or closer, which the pedigree does not show.
    Unexpected,
    /// They have too few markers in common.
    Undecided,
}

impl Verdict {
    pub fn name(self) -> &'static str {
        match self {
            Verdict::Agrees => "agrees",
            Verdict::Contradicted => "contradicted",
            Verdict::Unexpected => "unexpected",
            Verdict::Undecided => "undecided",
        }
    }
}

pub struct Expected<'a> {
    pedigree: &'a Pedigree,
    /// Everybody whom it names.
    generations: BTreeMap<&'a str, usize>,
    known: FxHashMap<[&'a str; 2], f64>,
}

impl<'a> Expected<'a> {
    pub fn by(pedigree: &'a Pedigree) -> Expected<'a> {
        let mut generations =
            pedigree.generations().expect("a pedigree was checked when it was read");
        for parent in pedigree.people().flat_map(|name| pedigree.parents_of(name)).flatten() {
            generations.entry(parent).or_default();
        }
        Expected { pedigree, generations, known: FxHashMap::default() }
    }

    pub fn names(&self, sample: &str) -> bool {
        self.generations.contains_key(sample)
    }

    /// The pairs of the second degree or closer.
    pub fn close_pairs(&mut self) -> Vec<[&'a str; 2]> {
        let parents_of = |name: &str| self.pedigree.parents_of(name).into_iter().flatten();
        let mut descendants = BTreeMap::<&str, BTreeSet<&str>>::new();
        for &name in self.generations.keys() {
            for elder in parents_of(name).chain(parents_of(name).flat_map(parents_of)).chain([name])
            {
                descendants.entry(elder).or_default().insert(name);
            }
        }
        let mut pairs = BTreeSet::new();
        for family in descendants.values() {
            for &one in family {
                pairs.extend(family.range(..one).map(|other| [*other, one]));
            }
        }
        pairs.into_iter().filter(|pair| self.kinship(*pair) >= DEGREES[2]).collect()
    }

    /// The chance that an allele of each comes from one ancestor's.
    fn kinship(&mut self, mut pair: [&'a str; 2]) -> f64 {
        // The later one is not an ancestor of the other.
        pair.sort_by_key(|name| (self.generations[name], *name));
        if let Some(kinship) = self.known.get(&pair) {
            return *kinship;
        }
        let [earlier, later] = pair;
        let kinship = match self.pedigree.parents_of(later) {
            [Some(father), Some(mother)] if earlier == later => {
                0.5 + self.kinship([father, mother]) / 2.0
            }
            _ if earlier == later => 0.5,
            parents => parents
                .into_iter()
                .flatten()
                .map(|parent| self.kinship([earlier, parent]) / 2.0)
                .sum(),
        };
        self.known.insert(pair, kinship);
        kinship
    }

    /// The relation of two whom the pedigree names, and what the reads say of that.
    pub fn judge(
        &mut self,
        pair: [&'a str; 2],
        shared: &Shared,
        chance: &Chance,
    ) -> (Relation, Verdict) {
        let [one, other] = pair;
        let is_child = |child, parent| self.pedigree.parents_of(child).contains(&Some(parent));
        let is_parent = is_child(one, other) || is_child(other, one);
        let due = self.kinship(pair);
        // An inbred pair is closer than siblings are, and still no duplicate.
        let stated = Relation::of(due.min(0.25), is_parent);
        let (found, deviation) = (shared.relation(), chance.deviation(shared));
        let is_far =
            shared.kinship().is_some_and(|kinship| (kinship - due).abs() > DEVIATIONS * deviation);
        use Relation::*;
        let verdict = match (stated, found) {
            (ThirdDegree | Unrelated, ThirdDegree | Unrelated) | (ThirdDegree, SecondDegree) => {
                Verdict::Agrees
            }
            (ThirdDegree | Unrelated, _) => Verdict::Unexpected,
            (ParentAndChild, Siblings) | (Siblings, ParentAndChild)
                if shared.weight() >= MIN_WEIGHT_OF_SIBLINGS =>
            {
                Verdict::Contradicted
            }
            // Relatives of the second degree share more or less by descent, and not only by the markers' chance.
            (ParentAndChild | Siblings, ParentAndChild | Siblings)
            | (SecondDegree, SecondDegree | ThirdDegree) => {
                if chance.shows_relatives(shared) {
                    Verdict::Agrees
                } else {
                    Verdict::Undecided
                }
            }
            _ if is_far => Verdict::Contradicted,
            _ => Verdict::Undecided,
        };
        (stated, verdict)
    }
}
