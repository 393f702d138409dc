//! A job's own words for its progress. The leader knows nothing of what keys mean, so the client
//! sends it a legend with the job.

use crate::protocol::{Cautions, JobPlan};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    pub preparation: String,
    pub stages: Vec<String>,
    pub waves: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    pub names: Names,
    pub sequences: Vec<Sequence>,
    pub positions_per_key: u32,
    #[serde(default)]
    pub cautions: Cautions,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub name: String,
    pub first_key: u64,
    pub length: u64,
}

impl Legend {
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
