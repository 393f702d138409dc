//! A job's plan, and the tasks of a job that runs in several stages.

use crate::protocol::{BlobId, ContentHash, Division, JobId, Partition, PartitionBounds};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

pub type Wave = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobPlan {
    pub bounds: Arc<PartitionBounds>,
    pub reducers: Vec<u32>,
    pub waves: u32,
    pub starts: Vec<f32>,
    pub expected_bytes: Option<(u64, u64)>,
    pub base: Option<JobId>,
    #[serde(default)]
    pub divisions: Vec<Division>,
    #[serde(default)]
    pub keeps_files_apart: bool,
}

impl JobPlan {
    pub fn stages(&self) -> u32 {
        self.reducers.len() as u32
    }

    pub fn partitions_of(&self, wave: Wave) -> Range<Partition> {
        if let Some((_, pieces)) =
            wave.checked_sub(self.waves).and_then(|index| self.pieces().nth(index as usize))
        {
            return pieces;
        }
        let partitions = u64::from(self.bounds.partitions());
        let start =
            |wave: Wave| (u64::from(wave) * partitions).div_ceil(self.waves.into()) as Partition;
        start(wave)..start(wave + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BasePart {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: ContentHash,
}
