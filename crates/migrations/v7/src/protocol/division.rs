//! Partitions that turn out large while a job runs, and are divided into *pieces*.

use crate::protocol::{JobPlan, Partition, PartitionBounds};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const MAX_DIVISIONS: usize = 128;
pub const MAX_PIECES: usize = 128;
const MAX_CUTS: usize = 1024;
const MAX_CUT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    pub partition: Partition,
    pub cuts: Vec<Vec<u8>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Option<Vec<u8>>,
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    pub const ALL: KeyRange = KeyRange { start: None, end: None };

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_deref().is_none_or(|start| start <= key)
            && self.end.as_deref().is_none_or(|end| key < end)
    }

    pub fn can_be_cut_at(&self, key: &[u8]) -> bool {
        self.contains(key) && self.start.as_deref().unwrap_or_default() != key
    }

    pub fn between(self, cuts: &[Vec<u8>], index: usize) -> KeyRange {
        let start = index.checked_sub(1).map(|before| cuts[before].clone());
        KeyRange { start: start.or(self.start), end: cuts.get(index).cloned().or(self.end) }
    }
}

impl PartitionBounds {
    pub fn keys_of(&self, partition: Partition) -> KeyRange {
        KeyRange::ALL.between(&self.0, partition as usize)
    }
}

impl JobPlan {
    pub fn divided(&self, division: &Division) -> Option<JobPlan> {
        let Division { partition, cuts } = division;
        let all_cuts = self.divisions.iter().flat_map(|it| &it.cuts).chain(cuts);
        let fits = self.divisions.len() < MAX_DIVISIONS
            && all_cuts.clone().count() <= MAX_CUTS
            && all_cuts.map(Vec::len).sum::<usize>() <= MAX_CUT_BYTES
            && *partition < self.partitions()
            && !self.is_divided(*partition)
            && (1..MAX_PIECES).contains(&cuts.len())
            && cuts.is_sorted_by(|a, b| a < b)
            && cuts.iter().all(|cut| self.keys_of(*partition).can_be_cut_at(cut));
        let divisions = || [&self.divisions[..], std::slice::from_ref(division)].concat();
        fits.then(|| JobPlan { divisions: divisions(), ..self.clone() })
    }

    pub fn partitions(&self) -> u32 {
        self.pieces().last().map_or(self.bounds.partitions(), |(_, pieces)| pieces.end)
    }

    pub fn is_divided(&self, partition: Partition) -> bool {
        self.divisions.iter().any(|division| division.partition == partition)
    }

    pub fn pieces(&self) -> impl Iterator<Item = (&Division, Range<Partition>)> {
        self.divisions.iter().scan(self.bounds.partitions(), |next, division| {
            let first = std::mem::replace(next, *next + division.cuts.len() as u32 + 1);
            Some((division, first..*next))
        })
    }

    pub fn keys_of(&self, partition: Partition) -> KeyRange {
        match self.pieces().find(|(_, pieces)| pieces.contains(&partition)) {
            Some((Division { partition: whole, cuts }, pieces)) => {
                self.keys_of(*whole).between(cuts, (partition - pieces.start) as usize)
            }
            None => self.bounds.keys_of(partition),
        }
    }
}
