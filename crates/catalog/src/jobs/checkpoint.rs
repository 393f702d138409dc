//! What a new leader needs to keep a job's finished waves, and may never hear from the workers.
//!
//! A worker describes its map outputs to every leader. The finished waves also rest on those of a worker
//! that is lost, which nobody can describe any more. So the leader logs those waves with their parts, and
//! the map outputs that have records in them.
//!
//! Each entry is a fact that stays true, whatever becomes of the job. A checkpoint that is old or
//! incomplete can therefore cost time, and nothing else.

use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::{Version, Versions, decode, encode};
use sluice_protocol::{MapOutput, MapOutputId, Part, Wave};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub outputs: BTreeMap<MapOutputId, Arc<LoggedOutput>>,
    pub waves: BTreeMap<Wave, Arc<FinishedWave>>,
}

/// A map output that was in use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedOutput {
    /// The worker that has it, or may yet come back with it.
    pub maker: String,
    /// Whether it is only what has yet to be recomputed of a larger one, whose counters it has.
    pub is_remainder: bool,
    /// Whether it lacks its sampled reads, which are most of a description.
    pub is_abridged: bool,
    /// Every scheduler keeps the description, and hardly ever reads it. Decoded, each of its small maps
    /// would take kilobytes.
    encoded: (Version, Vec<u8>),
}

impl LoggedOutput {
    pub fn new(
        maker: String,
        output: &MapOutput,
        is_remainder: bool,
        is_abridged: bool,
    ) -> LoggedOutput {
        let version = Versions::SUPPORTED.newest;
        let encoded = (version, encode(version, output).expect("any can be encoded"));
        LoggedOutput { maker, is_remainder, is_abridged, encoded }
    }

    /// Its description, unless a release with another format has logged it.
    pub fn output(&self) -> Option<MapOutput> {
        let (version, bytes) = &self.encoded;
        (*version == Versions::SUPPORTED.newest).then(|| decode(*version, bytes).ok())?
    }

    /// About what it takes in the log.
    pub fn bytes(&self) -> u64 {
        (size_of::<MapOutputId>() + self.maker.len() + self.encoded.1.len()) as u64
    }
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
    /// The map outputs that are no longer in use.
    pub dropped: Vec<MapOutputId>,
}

impl Checkpoint {
    pub(crate) fn update(&mut self, CheckpointUpdate { added, dropped }: &CheckpointUpdate) {
        dropped.iter().for_each(|id| _ = self.outputs.remove(id));
        self.outputs.extend(added.outputs.clone());
        self.waves.extend(added.waves.clone());
    }

    /// The size of its map outputs.
    pub fn bytes(&self) -> u64 {
        self.outputs.values().map(|output| output.bytes()).sum()
    }
}
