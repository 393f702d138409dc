//! What a job's options ask for that no single task can judge, because it takes all of the job's
//! labels or all of its files. It is judged just before the commit, on a cluster as on one machine.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cautions {
    pub warnings: Vec<String>,
    pub rosters: Vec<Roster>,
    pub paths: BTreeSet<String>,
    pub if_unmatched: String,
    pub marks: BTreeMap<u64, String>,
    pub if_unmarked: String,
    pub unless_meant: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub labels: BTreeSet<String>,
    pub if_none: String,
    pub if_unlisted: String,
    pub if_absent: String,
    pub needs_all: bool,
}

pub fn name_hash(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

pub fn tails(path: &str) -> impl Iterator<Item = &str> {
    std::iter::once(path).chain(path.match_indices('/').map(|(at, _)| &path[at + 1..]))
}
