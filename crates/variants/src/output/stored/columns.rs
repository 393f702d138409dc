//! The samples that are read of a version, and how they are shared out among threads.

use rustc_hash::{FxBuildHasher, FxHashMap};
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{Result, Threshold};
use smallvec::SmallVec;
use std::sync::OnceLock;

/// A share's scan goes through the directories of its batches, and so must have many of their samples.
const MIN_SHARE_SAMPLES: Threshold<usize> = Threshold::new(1024, 1);
/// The samples of one batch may take longer than another's.
const SHARES_PER_THREAD: usize = 2;

#[derive(Default)]
pub struct Columns<'a> {
    subset: Subset,
    /// In the order of the output.
    pub names: Vec<&'a str>,
    /// The same in ascending order, each with its column.
    pub by_name: Vec<(&'a str, u32)>,
    shares: OnceLock<Result<Vec<Subset>>>,
}

impl<'a> Columns<'a> {
    /// The samples of a subset, in this order.
    pub fn new(subset: Subset, names: Vec<&'a str>) -> Columns<'a> {
        let mut by_name = Vec::from_iter(names.iter().copied().zip(0..));
        by_name.sort_unstable();
        Columns { subset, names, by_name, shares: OnceLock::new() }
    }

    /// Those of a subset, by name.
    pub fn of(version: &'a Version<'a>, subset: &Subset) -> Result<Columns<'a>> {
        Ok(Columns::new(subset.clone(), version.labels(subset)?))
    }

    /// Subsets that have each sample once, for threads to read side by side. Each has the samples whose first members
    /// are neighbours, and so lie in a few batches.
    pub fn shares(&self, version: &Version<'_>) -> Result<&[Subset]> {
        self.shares.get_or_init(|| self.share_out(version)).as_deref().map_err(Clone::clone)
    }

    fn share_out(&self, version: &Version<'_>) -> Result<Vec<Subset>> {
        let most = self.names.len() / MIN_SHARE_SAMPLES.get();
        // Asking for the number of threads starts them.
        if most < 2 || rayon::current_num_threads() == 1 {
            return Ok(vec![self.subset.clone()]);
        }
        let count = most.min(SHARES_PER_THREAD * rayon::current_num_threads());
        let all = version.members_among(&self.subset.members)?;
        let mut share_of = FxHashMap::with_capacity_and_hasher(self.names.len(), FxBuildHasher);
        let mut members = vec![Vec::<u32>::new(); count];
        let mut excepts = vec![self.subset.except.clone(); count];
        for (place, (member, labels)) in all.iter().enumerate() {
            let own = place * count / all.len();
            if let [label] = labels[..] {
                members[*share_of.entry(label).or_insert(own)].push(*member);
                continue;
            }
            let shares = labels.iter().map(|label| *share_of.entry(*label).or_insert(own));
            let shares = SmallVec::<[usize; 2]>::from_iter(shares);
            let mut distinct = shares.clone();
            distinct.sort_unstable();
            distinct.dedup();
            for share in distinct {
                members[share].push(*member);
                let others = labels.iter().zip(&shares).filter(|(_, other)| **other != share);
                excepts[share].extend(others.map(|(label, _)| label.to_string()));
            }
        }
        let members = members.into_iter().map(|ids| ids.into_iter().collect());
        Ok(members.zip(excepts).map(|(members, except)| Subset { members, except }).collect())
    }
}
