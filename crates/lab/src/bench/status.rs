//! What the benchmarks read of the engine's JSON. These are not the protocol's own types, because
//! the engine may be of another build. The aliases are the names that commit 0f80847 uses.

use serde::{Deserialize, de::IgnoredAny};
use sluice_protocol::{JobId, JobState};
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub struct JobList {
    pub jobs: Vec<JobStatus>,
}

#[derive(Deserialize)]
pub struct JobStatus {
    pub job: JobId,
    pub state: JobState,
    pub message: Option<String>,
    pub submitted_unix_ms: u64,
    pub report: JobReport,
}

#[derive(Deserialize)]
pub struct JobReport {
    pub elapsed_s: f64,
    pub mapped_s: Option<f64>,
    pub shuffled_s: Option<f64>,
    pub input_bytes: u64,
    pub mapped_bytes: u64,
    pub remapped_bytes: u64,
    /// The input that was not read, because an earlier job's work stood in for it.
    #[serde(default)]
    pub reused_bytes: u64,
    /// What the job says of the earlier output that it built on.
    pub base: Option<serde_json::Value>,
    #[serde(alias = "sealed_bytes")]
    pub flushed_bytes: u64,
    pub output_bytes: u64,
    pub partitions: u32,
    pub reducers: u32,
    #[serde(default)]
    pub stages: Vec<IgnoredAny>,
    #[serde(default)]
    pub waves: Vec<IgnoredAny>,
    #[serde(alias = "installments")]
    pub map_outputs: u64,
    /// Completed transfers, and their bytes, by purpose.
    pub transfers: BTreeMap<String, u64>,
    pub bytes: BTreeMap<String, u64>,
}

impl JobReport {
    pub fn bytes_for(&self, purpose: &str) -> u64 {
        self.bytes.get(purpose).copied().unwrap_or(0)
    }
}

#[derive(Deserialize)]
pub struct Catalog {
    pub datasets: Vec<DatasetSummary>,
}

#[derive(Deserialize)]
pub struct DatasetSummary {
    pub name: String,
    pub copies: u32,
    pub wanted_copies: u8,
    pub unproved_copies: u64,
    pub differing_files: u64,
    #[serde(default)]
    pub stores: Vec<StoreStatus>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct StoreStatus {
    pub batches: u64,
    lacking_files: u64,
    files_to_erase: u64,
    summary_to_erase: bool,
    is_merge_due: bool,
    moving_ranges: u64,
}

impl StoreStatus {
    pub fn has_nothing_pending(&self) -> bool {
        self.lacking_files + self.files_to_erase + self.moving_ranges == 0
            && !(self.summary_to_erase || self.is_merge_due)
    }
}

#[derive(Deserialize)]
pub struct ClusterStatus {
    pub bytes: BTreeMap<String, u64>,
    #[serde(default)]
    pub answer_bytes: u64,
    pub waiting_transfers: u64,
    /// Releases up to the seventh do not say.
    pub longest_step_s: Option<f64>,
    pub workers: Vec<WorkerStatus>,
}

#[derive(Deserialize)]
pub struct WorkerStatus {
    pub up: bool,
}
