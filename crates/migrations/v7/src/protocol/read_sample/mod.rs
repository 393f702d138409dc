//! A small sample of a file's reads, by which another file that has some of the same is found.

pub mod overlap;

use crate::protocol::RecordTotals;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadPlace {
    pub contig: u32,
    pub position: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SampledRead {
    pub rank: u64,
    pub place: ReadPlace,
    pub is_reverse: bool,
    pub span: u32,
    pub name: u32,
    pub qualities: u32,
    pub core: u32,
    pub has_unique_name: bool,
    pub count: u16,
    pub slopes: [u8; 2],
}

pub type Owned = (u64, SampledRead);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSample {
    pub totals: RecordTotals,
    pub ceiling: u64,
    pub by_owner: Vec<(u64, Vec<SampledRead>)>,
    pub by_name: Vec<Owned>,
}
