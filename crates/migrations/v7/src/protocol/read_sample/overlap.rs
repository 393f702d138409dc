//! Finds two files whose [samples](super) show that they have reads in common.

use super::{Owned, ReadSample};

pub struct Side<'a> {
    pub sample: &'a ReadSample,
    pub reads: Vec<Owned>,
    pub unnamed: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Owners {
    Same,
    Unknown,
    Different,
}

pub struct Match {
    pub owners: Owners,
    pub reads: [Owned; 2],
}

pub struct Pair<'a> {
    pub sides: [Side<'a>; 2],
    pub matches: Vec<Match>,
}
