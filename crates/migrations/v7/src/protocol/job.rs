//! Jobs, as clients describe them and as they are told about them.

use crate::protocol::{Account, Block, ContentHash, DataFile, JobId, Purpose};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub kind: String,
    pub revision: u32,
    pub options: String,
    pub attachments: Vec<Attachment>,
    pub folders: Option<Vec<String>>,
    #[serde(default)]
    pub user: String,
    #[serde(default)]
    pub on_demand: Vec<OnDemand>,
    #[serde(default)]
    pub labels: Arc<crate::protocol::LabelRules>,
    #[serde(default, with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub submitter: Option<Arc<String>>,
    #[serde(default, with = "crate::protocol::encoding::since::OptionalField::<7>")]
    pub shared_options: Option<Arc<String>>,
}

impl Program {
    pub fn new(kind: impl Into<String>, options: impl Into<String>) -> Program {
        Program {
            kind: kind.into(),
            revision: 1,
            options: options.into(),
            attachments: Vec::new(),
            folders: None,
            user: String::new(),
            on_demand: Vec::new(),
            labels: Arc::default(),
            submitter: None,
            shared_options: None,
        }
    }

    pub fn attached_datasets(&self) -> impl Iterator<Item = &str> {
        let on_demand = self.on_demand.iter().map(|file| file.dataset.as_str());
        self.attachments.iter().map(|attachment| attachment.dataset.as_str()).chain(on_demand)
    }

    pub fn attachment(&self, name: &str) -> Option<&Attachment> {
        self.attachments.iter().find(|attachment| attachment.name == name)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OnDemand {
    pub hash: ContentHash,
    pub dataset: String,
}

impl OnDemand {
    pub const DATASET_PREFIX: &str = ".attachment-on-demand-";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub name: String,
    pub dataset: String,
    pub block: Option<Block>,
}

impl Attachment {
    pub const OPTIONS: &str = "options";
    pub const DATASET_PREFIX: &str = ".attachment-";
    pub const MAX_BYTES: u64 = 64 << 20;

    pub fn is_dataset(name: &str) -> bool {
        name.starts_with(Attachment::DATASET_PREFIX)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a job that has many inputs has files")]
pub enum Input {
    File(DataFile),
    Dataset(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reuse {
    #[default]
    All,
    Pileups,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selectivity {
    pub shuffle: f64,
    pub output: f64,
}

impl Default for Selectivity {
    fn default() -> Self {
        Selectivity { shuffle: 1.0 / 12.0, output: 0.0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Staging {
    pub stages: u32,
    // In the simulated `lab-congested`, a late loss then took 1.00 to 1.07 times the undisturbed
    // time in place of 1.09 to 1.18 (six seeds). It is off unless claimed, since the leader cannot
    // check it. Claim it only if a split always gives the same records. See
    // journal/recomputation.md.
    pub is_deterministic: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub token: String,
    pub user: String,
    pub priority: i32,
    pub program: Program,
    pub inputs: Vec<Input>,
    pub bound_hints: Vec<Vec<u8>>,
    pub selectivity: Selectivity,
    pub split_bytes: Option<u64>,
    #[serde(default)]
    pub partition_bytes: Option<u64>,
    pub reducers: Option<u32>,
    pub staged: Option<Staging>,
    #[serde(default)]
    pub series: Option<ContentHash>,
    pub stages: Option<u32>,
    pub waves: Option<u32>,
    pub copies: crate::protocol::Copies,
    #[serde(default)]
    pub legend: Box<crate::protocol::Legend>,
    #[serde(default)]
    pub reuse: Reuse,
    #[serde(default)]
    pub delivered_inputs: Arc<Vec<String>>,
    #[serde(default)]
    pub refuses_equal_inputs: bool,
    #[serde(default)]
    pub stands_for_input: bool,
    #[serde(default)]
    pub cohort: crate::protocol::CohortUse,
    #[serde(default)]
    pub changes: Option<crate::protocol::Since>,
}

impl JobSpec {
    pub fn new(token: impl Into<String>, program: Program, inputs: Vec<Input>) -> JobSpec {
        JobSpec {
            token: token.into(),
            user: String::new(),
            priority: 0,
            program,
            inputs,
            bound_hints: Vec::new(),
            selectivity: Selectivity::default(),
            split_bytes: None,
            partition_bytes: None,
            reducers: None,
            staged: None,
            series: None,
            stages: None,
            waves: None,
            copies: crate::protocol::Copies::Default,
            legend: Box::default(),
            reuse: Reuse::default(),
            delivered_inputs: Arc::default(),
            refuses_equal_inputs: false,
            stands_for_input: false,
            cohort: crate::protocol::CohortUse::Never,
            changes: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Queued,
    Running,
    Committed,
    Failed,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SickWorker {
    pub worker: String,
    pub symptom: crate::protocol::Symptom,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobReport {
    pub elapsed_s: f64,
    pub remaining_s: Option<f64>,
    pub bound_s: Option<f64>,
    pub busiest_link: Option<crate::protocol::LinkName>,
    #[serde(default)]
    pub account: Option<Account>,
    pub mapped_s: Option<f64>,
    pub shuffled_s: Option<f64>,
    pub input_bytes: u64,
    pub mapped_bytes: u64,
    pub shuffle_bytes: u64,
    pub flushed_bytes: u64,
    pub delivered_bytes: u64,
    pub output_bytes: u64,
    pub partitions: u32,
    pub stages: Vec<StageReport>,
    pub waves: Vec<WaveReport>,
    #[serde(default)]
    pub direct_waves: u32,
    #[serde(default)]
    pub divisions: u32,
    pub reduced: u32,
    pub copied: u32,
    pub mappers: u32,
    pub reducers: u32,
    pub map_outputs: u64,
    pub remapped_bytes: u64,
    #[serde(default)]
    pub reused_bytes: u64,
    #[serde(default)]
    pub reused_files: u32,
    #[serde(default)]
    pub sick_workers: Vec<SickWorker>,
    pub transfers: BTreeMap<Purpose, u64>,
    pub bytes: BTreeMap<Purpose, u64>,
    pub counters: BTreeMap<String, u64>,
    #[serde(default)]
    pub differing_files: BTreeMap<String, String>,
    #[serde(default)]
    pub base: Option<BaseReport>,
    #[serde(default)]
    pub warnings: Vec<String>,
    #[serde(default)]
    pub absent: crate::protocol::Absent,
    #[serde(default)]
    pub unproved_copies: Vec<String>,
    #[serde(default)]
    pub store: Option<StoreReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreReport {
    Used { new_files: u32, lacking_files: u32 },
    Unused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BaseReport {
    pub job: JobId,
    pub settled_labels: u32,
    pub labels: u32,
    pub computed_copies: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaveReport {
    pub mapped_s: Option<f64>,
    pub broadcast_s: Option<f64>,
    pub complete_s: Option<f64>,
    pub shuffled_s: Option<f64>,
    pub reduced_s: Option<f64>,
    pub copied_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    pub bytes: u64,
    pub delivered_bytes: u64,
    pub reducers: u32,
    pub reduced: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub worker: String,
    pub start_s: f64,
    pub speed: f64,
    pub bytes: u64,
}
