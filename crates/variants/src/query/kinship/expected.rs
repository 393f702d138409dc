//! What a pedigree says of two samples, and whether their reads bear it out.

use super::genotypes::Shared;
use super::relatives::{Chance, DEGREES, Relation};
use crate::query::pedigree::Pedigree;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// The reads contradict a pedigree only if they lie so many deviations from it.
const DEVIATIONS: f64 = 3.5;

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Agrees,
    Contradicted,
    /// They are of the second degree or closer, which the pedigree does not show.
    Unexpected,
    /// Their markers are too few, too thin or too closely linked to tell.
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

    /// Everybody whom it names.
    pub fn people(&self) -> impl Iterator<Item = &'a str> {
        self.generations.keys().copied()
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
        let stated = match Relation::of(due.min(0.25)) {
            Relation::FirstDegree if is_parent => Relation::ParentAndChild,
            Relation::FirstDegree => Relation::Siblings,
            degree => degree,
        };
        (stated, verdict(stated, due, shared, chance))
    }
}

/// A pair agrees only if the markers show its relation, and is contradicted only if they rule that out.
pub fn verdict(stated: Relation, due: f64, shared: &Shared, chance: &Chance) -> Verdict {
    use Relation::*;
    let Some(kinship) = chance.kinship(shared) else { return Verdict::Undecided };
    let nearest = Relation::of(kinship);
    let is_far = chance.is_far(shared, due, DEVIATIONS);
    match (stated, chance.relation(shared)) {
        (ThirdDegree | Unrelated, ThirdDegree | Unrelated) | (ThirdDegree, SecondDegree) => {
            Verdict::Agrees
        }
        (ThirdDegree | Unrelated, Undecided) if kinship < DEGREES[2] || !is_far => {
            Verdict::Undecided
        }
        (ThirdDegree | Unrelated, _) => Verdict::Unexpected,
        (ParentAndChild, ParentAndChild) | (Siblings, Siblings) => Verdict::Agrees,
        // Relatives of the second degree share more or less by descent, and not only by the markers' chance.
        (SecondDegree, SecondDegree | ThirdDegree) => Verdict::Agrees,
        (ParentAndChild, _) if chance.rules_out_a_child(shared) => Verdict::Contradicted,
        // A low kinship alone may come from inbreeding or from foreign reads, and does not deny a parent.
        (ParentAndChild, _) if nearest != Duplicate => Verdict::Undecided,
        (Siblings, ParentAndChild) => Verdict::Contradicted,
        (Siblings, _) if nearest == FirstDegree => Verdict::Undecided,
        (SecondDegree, _) if matches!(nearest, SecondDegree | ThirdDegree) => Verdict::Undecided,
        _ if is_far => Verdict::Contradicted,
        _ => Verdict::Undecided,
    }
}
