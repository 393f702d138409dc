//! What a new leader needs to keep a job's finished waves, and cannot hear from the workers.
//!
//! A worker describes its map outputs to every leader. Those of a worker that is lost are *orphans*: the
//! waves that are finished rest on them, but nobody can describe them any more. So the leader logs them,
//! and those waves with their parts. A job that loses no worker logs nothing.
//!
//! Each entry is a fact that stays true, whatever becomes of the job. A checkpoint that is old or
//! incomplete can therefore cost time, and nothing else.

use serde::{Deserialize, Serialize};
use sluice_protocol::{MapOutput, MapOutputId, Part, Wave};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub orphans: BTreeMap<MapOutputId, Arc<Orphan>>,
    pub waves: BTreeMap<Wave, Arc<FinishedWave>>,
}

/// A map output that is in use, and that no worker holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Orphan {
    /// The worker that may yet come back with it.
    pub maker: String,
    pub output: MapOutput,
    /// Whether it is only what has yet to be recomputed of a larger one, whose counters it has.
    pub is_remainder: bool,
}

/// Says that some parts are the right ones for a wave that has these sources and premises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedWave {
    /// A digest of the map outputs that have records in it.
    pub sources: u64,
    /// A digest of the job's labels, and of what it takes from its base.
    pub premises: u64,
    /// By ascending partition.
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointUpdate {
    pub added: Checkpoint,
    /// The map outputs that are orphans no longer.
    pub dropped: Vec<MapOutputId>,
}

impl Checkpoint {
    pub(crate) fn update(&mut self, CheckpointUpdate { added, dropped }: &CheckpointUpdate) {
        dropped.iter().for_each(|id| _ = self.orphans.remove(id));
        self.orphans.extend(added.orphans.clone());
        self.waves.extend(added.waves.clone());
    }
}
