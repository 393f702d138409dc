//! Partitions that turn out large while a job runs, and are divided into *pieces*.
//!
//! A division only adds to the plan. The pieces get the next free partition numbers and make up a
//! new wave, and the divided partition is never reduced. So every segment, result and number that
//! exists keeps its meaning. Map outputs are still cut at the planned bounds, and it is the new
//! wave's stage maps that cut them further, on the workers that hold them.
//!
//! ```text
//! planned      | 0     | 1                 | 2     |     waves 0..
//! 1 divided            | 3  | 4       | 5  |             the next wave
//! 4 divided                 | 6  | 7  |                  the one after
//! parts        | 0     | 3  | 6  | 7  | 5  | 2     |
//! ```

use crate::protocol::{JobPlan, Partition, PartitionBounds, SkewSample, Wave};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The most divisions of one job, and the most pieces of one division.
pub const MAX_DIVISIONS: usize = 128;
/// See `MAX_DIVISIONS`.
pub const MAX_PIECES: usize = 128;
/// The most that all of them add to a plan, which is kept in the log and sent to every worker.
const MAX_CUTS: usize = 1024;
const MAX_CUT_BYTES: usize = 128 << 10;

/// The decision to reduce a partition in pieces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    /// The partition, which may itself be a piece.
    pub partition: Partition,
    /// The bounds between its pieces, which ascend and lie inside it.
    pub cuts: Vec<Vec<u8>>,
}

/// The keys of one partition: from its start up to, but not including, its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// Absent in the first partition.
    pub start: Option<Vec<u8>>,
    /// Absent in the last.
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    /// All keys.
    pub const ALL: KeyRange = KeyRange { start: None, end: None };

    /// Whether a group, or a place within one, lies in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_deref().is_none_or(|start| start <= key)
            && self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Whether a cut at this key would leave some of it on either side.
    pub fn can_be_cut_at(&self, key: &[u8]) -> bool {
        self.contains(key) && self.start.as_deref().unwrap_or_default() != key
    }

    /// The range that has this index among those between some cuts.
    pub fn between(self, cuts: &[Vec<u8>], index: usize) -> KeyRange {
        let start = index.checked_sub(1).map(|before| cuts[before].clone());
        KeyRange { start: start.or(self.start), end: cuts.get(index).cloned().or(self.end) }
    }
}

impl PartitionBounds {
    /// The keys of a partition.
    pub fn keys_of(&self, partition: Partition) -> KeyRange {
        KeyRange::ALL.between(&self.0, partition as usize)
    }
}

/// How the records that one worker has for a partition are spread over its keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionSample {
    /// The partition.
    pub partition: Partition,
    /// About how large the records are.
    pub bytes: u64,
    /// As `Mapped::sample`(crate::protocol::Mapped::sample).
    pub sample: Vec<Vec<u8>>,
    /// As `Mapped::skew_sample`(crate::protocol::Mapped::skew_sample).
    pub skew_sample: SkewSample,
}

impl JobPlan {
    /// This plan with one more division, unless that does not fit it.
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

    /// Whether this is the earlier plan, perhaps with further divisions.
    pub fn extends(&self, earlier: &JobPlan) -> bool {
        let divisions = self.divisions.iter().take(earlier.divisions.len()).cloned().collect();
        *earlier == JobPlan { divisions, ..self.clone() }
    }

    /// The number of partitions, counting both those that are divided and their pieces.
    pub fn partitions(&self) -> u32 {
        self.pieces().last().map_or(self.bounds.partitions(), |(_, pieces)| pieces.end)
    }

    /// The number of waves, counting that of each division.
    pub fn all_waves(&self) -> u32 {
        self.waves + self.divisions.len() as u32
    }

    /// Whether a partition's pieces have taken its place.
    pub fn is_divided(&self, partition: Partition) -> bool {
        self.divisions.iter().any(|division| division.partition == partition)
    }

    /// Each division and its pieces.
    pub fn pieces(&self) -> impl Iterator<Item = (&Division, Range<Partition>)> {
        self.divisions.iter().scan(self.bounds.partitions(), |next, division| {
            let first = std::mem::replace(next, *next + division.cuts.len() as u32 + 1);
            Some((division, first..*next))
        })
    }

    /// The division whose pieces make up a wave, unless that is a planned one.
    pub fn division_of(&self, wave: Wave) -> Option<&Division> {
        self.divisions.get(wave.checked_sub(self.waves)? as usize)
    }

    /// Whether a wave's segments are made by stage maps, and are not the map outputs' own.
    pub fn has_stage_maps(&self, wave: Wave) -> bool {
        self.is_staged() || wave >= self.waves
    }

    /// The planned partition in which a partition lies, and for which map outputs have segments.
    pub fn planned_partition(&self, partition: Partition) -> Partition {
        let division = self.division_of(self.wave_of(partition));
        division.map_or(partition, |it| self.planned_partition(it.partition))
    }

    /// The planned wave in which a wave lies, and with which it closes.
    pub fn planned_wave(&self, wave: Wave) -> Wave {
        self.division_of(wave).map_or(wave, |it| self.wave_of(self.planned_partition(it.partition)))
    }

    /// The keys of a partition.
    pub fn keys_of(&self, partition: Partition) -> KeyRange {
        match self.pieces().find(|(_, pieces)| pieces.contains(&partition)) {
            Some((Division { partition: whole, cuts }, pieces)) => {
                self.keys_of(*whole).between(cuts, (partition - pieces.start) as usize)
            }
            None => self.bounds.keys_of(partition),
        }
    }

    /// The partitions that make the job's parts, in the order of their keys. Their keys are all
    /// keys, each once.
    pub fn parts(&self) -> Vec<Partition> {
        self.parts_among(0..self.bounds.partitions())
    }

    /// Those that lie in some partitions.
    pub fn parts_among(&self, partitions: Range<Partition>) -> Vec<Partition> {
        let mut parts = Vec::from_iter(partitions);
        for (division, pieces) in self.pieces() {
            if let Some(at) = parts.iter().position(|it| *it == division.partition) {
                parts.splice(at..=at, pieces);
            }
        }
        parts
    }

    /// The bounds between those parts.
    pub fn part_bounds(&self) -> PartitionBounds {
        PartitionBounds(self.parts().into_iter().filter_map(|it| self.keys_of(it).end).collect())
    }
}
