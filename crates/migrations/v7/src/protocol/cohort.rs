//! The cohort store, by which a job over a growing data set costs only what its new files cost.

use crate::protocol::{ContentHash, JobId, MemberId, PartitionBounds};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CohortUse {
    #[default]
    Never,
    Unfit(String),
    Fit(Arc<CohortSpec>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CohortSpec {
    pub key: ContentHash,
    pub wider_key: Option<ContentHash>,
    pub summary_key: ContentHash,
    pub grid: Vec<Vec<u8>>,
    pub is_worth_filling: bool,
    pub remarks: Arc<Remarks>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remarks(pub BTreeMap<String, BTreeSet<u64>>);

impl CohortSpec {
    pub fn ranges(&self) -> PartitionBounds {
        PartitionBounds([vec![0]].into_iter().chain(self.grid.iter().cloned()).collect())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    LastDelivered,
    Job(JobId),
    Start,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchLabel {
    pub store: u64,
    pub marks: Vec<u64>,
    pub carved: Vec<(MemberId, [u8; 16])>,
}
