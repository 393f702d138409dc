//! The samples that are read of a version, and how they are shared out among threads.

use sluice_mapreduce::Result;
use sluice_mapreduce::cohort::{Subset, Version};
use std::sync::OnceLock;

/// Each share's scan goes through the directories of all samples, and so must have many of them.
const MIN_SHARE_SAMPLES: usize = 1024;
const MAX_SHARES: usize = 16;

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

    /// Subsets that have each sample once, for threads to read side by side. Each is a range of names, since a
    /// batch has a window's pileups in that order. So no pileup is read twice.
    pub fn shares(&self, version: &Version<'_>) -> Result<&[Subset]> {
        self.shares.get_or_init(|| self.share_out(version)).as_deref().map_err(Clone::clone)
    }

    fn share_out(&self, version: &Version<'_>) -> Result<Vec<Subset>> {
        let most = (self.names.len() / MIN_SHARE_SAMPLES).min(MAX_SHARES);
        // Asking for the number of threads starts them.
        let count = if most > 1 { most.min(rayon::current_num_threads()) } else { 1 };
        if count == 1 {
            return Ok(vec![self.subset.clone()]);
        }
        let ranges = self.by_name.chunks(self.names.len().div_ceil(count));
        let firsts = Vec::from_iter(ranges.skip(1).map(|range| range[0].0));
        let share_of = |name: &str| firsts.partition_point(|first| *first <= name);
        let mut members = vec![Vec::new(); firsts.len() + 1];
        let mut excepts = vec![self.subset.except.clone(); firsts.len() + 1];
        for (member, labels) in version.members()? {
            if !self.subset.members.contains(member) {
                continue;
            }
            let mut shares = Vec::from_iter(labels.iter().map(|label| share_of(label)));
            shares.sort_unstable();
            shares.dedup();
            for share in shares {
                members[share].push(member);
                let others = labels.iter().filter(|label| share_of(label) != share);
                excepts[share].extend(others.map(|label| label.to_string()));
            }
        }
        let members = members.into_iter().map(|ids| ids.into_iter().collect());
        Ok(members.zip(excepts).map(|(members, except)| Subset { members, except }).collect())
    }
}
