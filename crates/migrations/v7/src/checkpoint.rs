//! What a new leader needs to keep a job's finished waves, and may never hear from the workers.

use crate::protocol::encoding::Version;
use crate::protocol::{MapOutputId, Part, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub outputs: BTreeMap<MapOutputId, Arc<LoggedOutput>>,
    pub waves: BTreeMap<Wave, Arc<FinishedWave>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedOutput {
    pub maker: String,
    pub is_remainder: bool,
    pub encoded: (Version, Vec<u8>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedWave {
    pub sources: u64,
    pub premises: u64,
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointUpdate {
    pub added: Checkpoint,
    pub dropped: Vec<MapOutputId>,
}

impl Checkpoint {
    pub fn update(&mut self, CheckpointUpdate { added, dropped }: &CheckpointUpdate) {
        dropped.iter().for_each(|id| _ = self.outputs.remove(id));
        self.outputs.extend(added.outputs.clone());
        self.waves.extend(added.waves.clone());
    }
}
