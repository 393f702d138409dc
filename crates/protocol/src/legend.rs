//! A job's own words for its progress. The leader knows nothing of what keys mean, so the client
//! sends it a legend with the job.

use crate::{Cautions, JobPlan};
use serde::{Deserialize, Serialize};

/// What a job calls its steps. Any of these may be empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    /// What a worker may have to prepare before its first split, such as "the reference".
    pub preparation: String,
    /// What each stage does, in a plan of several.
    pub stages: Vec<String>,
    /// The keys of each wave, such as `chr7:1-80M`.
    pub waves: Vec<String>,
    /// The job's own options, as they were given. Only numbers keep their values, since a text may name a sample.
    pub options: Vec<String>,
}

/// The names that are known before a job is planned, and the means to name its waves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    /// The names so far.
    pub names: Names,
    /// Some sequences that the keys run through, ascending.
    pub sequences: Vec<Sequence>,
    /// How many positions of a sequence one key stands for.
    pub positions_per_key: u32,
    /// What is to be judged before the commit.
    #[serde(default)]
    pub cautions: Cautions,
}

/// Numbered positions that consecutive keys stand for, such as a chromosome's. A key is read here
/// as the big-endian number in its first eight bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    /// Its name.
    pub name: String,
    /// The key of its first position.
    pub first_key: u64,
    /// How many positions it has.
    pub length: u64,
}

impl Legend {
    /// The most names that a client may send.
    pub const MAX_NAMES: usize = 300;
    /// The longest name.
    pub const MAX_NAME_BYTES: usize = 40;

    /// Whether it is small, and safe to print.
    pub fn is_plausible(&self) -> bool {
        let Names { preparation, stages, waves, options } = &self.names;
        let sequences = self.sequences.iter().map(|sequence| &sequence.name);
        let mut names = sequences.chain(stages).chain(waves).chain(options).chain([preparation]);
        names.clone().count() <= Legend::MAX_NAMES
            && names.all(|it| it.len() <= Legend::MAX_NAME_BYTES && !it.contains(char::is_control))
    }

    /// The names, with those of the plan's waves.
    pub fn names_for(&self, plan: Option<&JobPlan>) -> Names {
        let Some(plan) = plan.filter(|plan| plan.stages() > 1) else { return self.names.clone() };
        let key_before = |partition: u32| {
            let bound = plan.bounds.0.get(partition.checked_sub(1)? as usize)?;
            Some(u64::from_be_bytes(std::array::from_fn(|at| bound.get(at).copied().unwrap_or(0))))
        };
        let name = |wave| {
            let partitions = plan.partitions_of(wave);
            let first = key_before(partitions.start).unwrap_or(0);
            let end = key_before(partitions.end).unwrap_or(u64::MAX);
            self.range(first, end.saturating_sub(1).max(first))
        };
        Names { waves: (0..plan.waves).filter_map(name).collect(), ..self.names.clone() }
    }

    /// Names the keys from `first` to `last`, as in `chr7:1-80M` or `chr7:80M-chr9`.
    fn range(&self, first: u64, last: u64) -> Option<String> {
        let position = |sequence: &Sequence, key: u64| {
            let keys = key.saturating_sub(sequence.first_key);
            keys.saturating_mul(self.positions_per_key.into()).min(sequence.length)
        };
        let mut begun = self.sequences.iter().filter(|it| it.first_key <= last);
        let Some(to) = begun.clone().next_back() else {
            return Some(format!("before {}", self.sequences.first()?.name));
        };
        let Some(from) = begun.find(|it| position(it, first) < it.length) else {
            return Some(format!("after {}", to.name));
        };
        let (start, end) = (position(from, first), position(to, last.saturating_add(1)));
        let (is_from_start, is_to_end) = (start == 0, end == to.length);
        let [start, end] = round_apart(start.saturating_add(1), end);
        let place = |sequence: &Sequence, is_edge: bool, position: &str| match is_edge {
            true => sequence.name.clone(),
            false => format!("{}:{position}", sequence.name),
        };
        Some(match from == to {
            true => place(from, is_from_start && is_to_end, &format!("{start}-{end}")),
            false => place(from, is_from_start, &start) + "-" + &place(to, is_to_end, &end),
        })
    }
}

/// Writes two positions with three digits, or in full if they would then look the same.
fn round_apart(start: u64, end: u64) -> [String; 2] {
    let rounded = [start, end].map(|position| {
        let step = 10u64.pow(position.max(100).ilog10() - 2);
        match position.saturating_add(step / 2) / step * step {
            rounded @ 1_000_000.. => format!("{}M", rounded as f64 / 1e6),
            rounded @ 1_000.. => format!("{}k", rounded as f64 / 1e3),
            rounded => rounded.to_string(),
        }
    });
    if rounded[0] == rounded[1] { [start, end].map(|it| it.to_string()) } else { rounded }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_read_as_a_biologist_writes_them() {
        let key = |contig: u64, position: u64| (contig << 32) + position / 1000;
        let sequence = |(contig, length)| Sequence {
            name: format!("chr{contig}"),
            first_key: key(contig, 0),
            length,
        };
        let sequences = [(7, 159_345_973), (8, 145_138_636), (10, 16_569)].map(sequence).into();
        let legend = Legend { sequences, positions_per_key: 1000, ..Legend::default() };
        for (first, end, name) in [
            (0, key(7, 80_010_000), "chr7:1-80M"),
            (key(7, 80_010_000), key(8, 0), "chr7:80M-159M"),
            (key(7, 80_360_000), key(8, 999_600), "chr7:80.4M-chr8:999k"),
            (key(7, 55_100_000), key(7, 55_120_000), "chr7:55100001-55120000"),
            (key(8, 0), key(9, 5000), "chr8"),
            (key(8, 1_234_000), u64::MAX, "chr8:1.23M-chr10"),
            (key(9, 0), key(9, 5000), "after chr8"),
            (0, key(2, 0), "before chr7"),
        ] {
            assert_eq!(legend.range(first, end - 1).unwrap(), name);
        }
        assert_eq!(Legend::default().range(0, 9), None);
    }
}
