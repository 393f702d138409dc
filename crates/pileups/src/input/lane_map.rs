//! What a map makes of each lane of a file: its sample, its unit, and whether it counts.
//!
//! A *lane* is a read group, or the *rest* of the file. A *unit* is the lanes whose reads are added up in one
//! pileup. Without a cohort store that is all lanes of a sample. A store keeps apart the lanes that differ in their
//! person or in the header's name, so that each person can be taken out again, and adds them up when they are read.
//!
//! A [`LaneMap`] is part of each [note](crate::note), and so a stored format.

use crate::selection::checksum;
use crate::window::Key;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::hash::Hash;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaneUse {
    /// The sample that its reads count for. A withheld lane has a [pseudonym](sluice_mapreduce::pseudonyms::pseudonym).
    pub sample: String,
    /// What tells its unit from the sample's first.
    pub unit: Option<u32>,
    pub is_counted: bool,
}

impl LaneUse {
    /// How the keys of its records end.
    pub fn unit_name(&self) -> String {
        Key::name_of_unit(&self.sample, self.unit)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaneMap {
    /// By their [numbers](super::Group::number), so the rest of the file comes first.
    pub lanes: Vec<LaneUse>,
    /// Whether nothing but the file's name gives the sample of the rest.
    pub is_named_after_file: bool,
}

impl LaneMap {
    pub fn rest(&self) -> &LaneUse {
        &self.lanes[0]
    }

    pub fn groups(&self) -> &[LaneUse] {
        &self.lanes[1..]
    }

    /// The numbers of the lanes that may have reads.
    pub fn numbers(&self, has_rest: bool) -> std::ops::Range<usize> {
        usize::from(!has_rest && !self.groups().is_empty())..self.lanes.len()
    }

    /// Gives the counted lanes of one sample one unit for each `kind`.
    pub fn divide<Kind: Eq + Hash>(&mut self, kind: impl Fn(usize) -> Kind) {
        let mut units = FxHashMap::default();
        let mut samples = FxHashSet::default();
        // The rest is mostly empty. As it comes last, such a file has the same records with a store as without.
        for number in (1..self.lanes.len()).chain([0]) {
            let lane = &mut self.lanes[number];
            lane.unit = match lane.is_counted {
                true => *units.entry((lane.sample.clone(), kind(number))).or_insert_with(|| {
                    (!samples.insert(lane.sample.clone())).then_some(number as u32)
                }),
                false => None,
            };
        }
    }

    /// Whether the sample of the rest gets a column even if the rest has no reads.
    pub fn declares_rest(&self) -> bool {
        let groups = self.groups();
        groups.is_empty() || groups.iter().any(|group| group.sample == self.rest().sample)
    }

    /// The samples that get a column even if they have no reads, in the order in which they first appear.
    pub fn declared(&self) -> Vec<&String> {
        let listed = self.lanes[self.numbers(false)].iter().filter(|lane| lane.is_counted);
        let mut due = FxHashSet::from_iter(listed.map(|lane| &lane.sample));
        self.lanes.iter().map(|lane| &lane.sample).filter(|sample| due.remove(sample)).collect()
    }

    /// The sample that gets a column, and that only the file's name has named.
    pub fn named_after_file(&self, has_rest: bool) -> Option<&String> {
        let has_column = self.rest().is_counted && (has_rest || self.declares_rest());
        (self.is_named_after_file && has_column).then(|| &self.rest().sample)
    }

    /// Whether each lane is left out, if any is that matters.
    pub fn omissions(&self, has_rest: bool) -> Option<Vec<bool>> {
        let counts_nothing = self.lanes.iter().all(|lane| !lane.is_counted);
        let first = usize::from(!has_rest && !self.declares_rest() && !counts_nothing);
        let lanes = &self.lanes[first..];
        let has_any = lanes.iter().any(|lane| !lane.is_counted);
        has_any.then(|| lanes.iter().map(|lane| !lane.is_counted).collect())
    }

    /// The [premises](sluice_mapreduce::Emit::premise) of a map that has skipped what has this checksum.
    pub fn premises(&self, has_rest: bool, index_chunks: Option<u64>) -> Vec<u64> {
        // A sample sheet grows every night, so each file says what the sheet has made of it.
        let by_group = Vec::from_iter(self.groups().iter().map(|group| &group.sample));
        let mut premises = vec![checksum(&(by_group, self.declared()))];
        premises.extend(self.omissions(has_rest).map(|omissions| checksum(&omissions)));
        // A wrong index loses reads. Having none is a premise too, since it may have been deleted.
        premises.push(checksum(&index_chunks));
        // A sample that the header declares must not seem to have changed because some regions lack its reads.
        if has_rest && self.rest().is_counted || self.declares_rest() {
            premises.push(checksum(&self.rest().sample));
        }
        premises
    }

    /// Whether the two count the same lanes.
    pub fn counts_same_lanes(&self, other: &LaneMap, has_rest: bool) -> bool {
        self.numbers(has_rest)
            .all(|lane| self.lanes[lane].is_counted == other.lanes[lane].is_counted)
    }

    /// Whether they also count them for the same samples, in whatever units.
    pub fn gives_same_samples(&self, other: &LaneMap, has_rest: bool) -> bool {
        let agrees = |number: usize| {
            let (ours, theirs) = (&self.lanes[number], &other.lanes[number]);
            !ours.is_counted || ours.sample == theirs.sample
        };
        self.counts_same_lanes(other, has_rest)
            && self.numbers(has_rest).all(agrees)
            && self.named_after_file(has_rest) == other.named_after_file(has_rest)
    }

    /// Whether maps by the two give the very same records.
    pub fn gives_same_records(&self, other: &LaneMap, has_rest: bool) -> bool {
        self.gives_same_samples(other, has_rest)
            && self.numbers(has_rest).all(|lane| self.lanes[lane].unit == other.lanes[lane].unit)
    }
}
