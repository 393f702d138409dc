//! Jobs and their reports, as versions 3 to 5 stored them.

use super::Migrate;
use super::data::{Absent, DataFile};
use crate::Fingerprint;
use crate::protocol::encoding::since;
use crate::protocol::{
    self as protocol, Account, Attachment, BaseReport, ContentHash, Division, JobId, JobState,
    Names, OnDemand, PartitionBounds, Purpose, Reuse, Selectivity, Sequence, SickWorker,
    StageReport, WaveReport,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    pub spec: Arc<JobSpec>,
    pub submitted_unix_ms: u64,
    pub fingerprint: Fingerprint,
    pub plan: Option<Arc<JobPlan>>,
    pub end: Option<(JobState, Option<String>, JobReport)>,
}

impl Migrate for JobRecord {
    type Live = crate::JobRecord;

    fn migrate(self) -> Self::Live {
        Self::Live {
            spec: self.spec.migrate(),
            submitted_unix_ms: self.submitted_unix_ms,
            fingerprint: self.fingerprint,
            lineage: None,
            counted: None,
            plan: self.plan.migrate(),
            checkpoint: Default::default(),
            end: self.end.map(|(state, message, report)| (state, message, report.migrate())),
            is_delivered: false,
            handover: Default::default(),
            speaks_for: Default::default(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub token: String,
    pub user: String,
    pub priority: i32,
    pub program: Program,
    pub inputs: Vec<Input>,
    pub bound_hints: Vec<Vec<u8>>,
    pub selectivity: Selectivity,
    #[serde(with = "since::Removed::<4>")]
    pub strategy: RetiredStrategy,
    pub split_bytes: Option<u64>,
    #[serde(with = "since::OptionalField::<4>")]
    pub partition_bytes: Option<u64>,
    pub reducers: Option<u32>,
    pub staged: Option<Staging>,
    #[serde(with = "since::OptionalField::<4>")]
    pub series: Option<ContentHash>,
    pub stages: Option<u32>,
    pub waves: Option<u32>,
    pub copies: u8,
    #[serde(with = "since::OptionalField::<4>")]
    pub legend: Box<Legend>,
    #[serde(with = "since::Field::<4>")]
    pub reuse: Reuse,
    #[serde(with = "since::OptionalField::<5>")]
    pub delivered_inputs: Arc<Vec<String>>,
}

impl Migrate for JobSpec {
    type Live = protocol::JobSpec;

    fn migrate(self) -> Self::Live {
        Self::Live {
            token: self.token,
            user: self.user,
            priority: self.priority,
            program: self.program.migrate(),
            inputs: self.inputs.migrate(),
            bound_hints: self.bound_hints,
            selectivity: self.selectivity,
            split_bytes: self.split_bytes,
            partition_bytes: self.partition_bytes,
            reducers: self.reducers,
            staged: self.staged.migrate(),
            series: self.series,
            stages: self.stages,
            waves: self.waves,
            copies: protocol::Copies::Exactly(self.copies),
            legend: self.legend.migrate(),
            reuse: self.reuse,
            delivered_inputs: self.delivered_inputs,
            refuses_equal_inputs: false,
            stands_for_input: false,
            cohort: protocol::CohortUse::Never,
            changes: None,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub kind: String,
    pub revision: u32,
    pub options: String,
    pub attachments: Vec<Attachment>,
    pub folders: Option<Vec<String>>,
    #[serde(with = "since::OptionalField::<4>")]
    pub user: String,
    pub on_demand: Vec<OnDemand>,
}

impl Migrate for Program {
    type Live = protocol::Program;

    fn migrate(self) -> Self::Live {
        Self::Live {
            kind: self.kind,
            revision: self.revision,
            options: self.options,
            attachments: self.attachments,
            folders: self.folders,
            user: self.user,
            on_demand: self.on_demand,
            labels: Arc::default(),
            submitter: None,
            shared_options: None,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a job that has many inputs has files")]
pub enum Input {
    File(DataFile),
    Dataset(String),
}

impl Migrate for Input {
    type Live = protocol::Input;

    fn migrate(self) -> Self::Live {
        match self {
            Self::File(file) => protocol::Input::File(file.migrate()),
            Self::Dataset(name) => protocol::Input::Dataset(name),
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RetiredStrategy {
    #[default]
    Installments,
    OneInstallment,
    Equal,
    Dynamic,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Staging {
    pub stages: u32,
    #[serde(with = "since::Removed::<4>")]
    pub shuffle_part: f64,
    #[serde(with = "since::Removed::<4>")]
    pub broadcast_bytes_per_row: f64,
    #[serde(with = "since::Removed::<4>")]
    pub shuffle_bytes_per_cell: f64,
    #[serde(with = "since::Removed::<4>")]
    pub output_bytes_per_cell: f64,
    #[serde(with = "since::OptionalField::<4>")]
    pub is_deterministic: bool,
}

impl Migrate for Staging {
    type Live = protocol::Staging;

    fn migrate(self) -> Self::Live {
        Self::Live { stages: self.stages, is_deterministic: self.is_deterministic }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    pub names: Names,
    pub sequences: Vec<Sequence>,
    pub positions_per_key: u32,
    #[serde(with = "since::Field::<5>")]
    pub cautions: Cautions,
}

impl Migrate for Legend {
    type Live = protocol::Legend;

    fn migrate(self) -> Self::Live {
        Self::Live {
            names: self.names,
            sequences: self.sequences,
            positions_per_key: self.positions_per_key,
            cautions: self.cautions.migrate(),
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Cautions {
    pub warnings: Vec<String>,
    pub rosters: Vec<Roster>,
    pub paths: BTreeSet<String>,
    pub if_unmatched: String,
    pub marks: BTreeMap<u64, String>,
    pub if_unmarked: String,
}

impl Migrate for Cautions {
    type Live = protocol::Cautions;

    fn migrate(self) -> Self::Live {
        Self::Live {
            warnings: self.warnings,
            rosters: self.rosters.migrate(),
            paths: self.paths,
            if_unmatched: self.if_unmatched,
            marks: self.marks,
            if_unmarked: self.if_unmarked,
            unless_meant: None,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub labels: BTreeSet<String>,
    pub if_none: String,
    pub if_unlisted: String,
    pub if_absent: String,
}

impl Migrate for Roster {
    type Live = protocol::Roster;

    fn migrate(self) -> Self::Live {
        Self::Live {
            labels: self.labels,
            if_none: self.if_none,
            if_unlisted: self.if_unlisted,
            if_absent: self.if_absent,
            needs_all: false,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobPlan {
    pub bounds: Arc<PartitionBounds>,
    pub reducers: Vec<u32>,
    pub waves: u32,
    pub starts: Vec<f32>,
    pub expected_bytes: Option<(u64, u64)>,
    #[serde(with = "since::OptionalField::<4>")]
    pub base: Option<JobId>,
    #[serde(with = "since::Field::<4>")]
    pub divisions: Vec<Division>,
}

impl Migrate for JobPlan {
    type Live = protocol::JobPlan;

    fn migrate(self) -> Self::Live {
        Self::Live {
            bounds: self.bounds,
            reducers: self.reducers,
            waves: self.waves,
            starts: self.starts,
            expected_bytes: self.expected_bytes,
            base: self.base,
            divisions: self.divisions,
            keeps_files_apart: false,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Committed(Vec<DataFile>),
    Failed(String),
    Cancelled,
}

impl Migrate for Ending {
    type Live = crate::Ending;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Committed(parts) => crate::Ending::Committed(parts.migrate()),
            Self::Failed(reason) => crate::Ending::Failed(reason),
            Self::Cancelled => crate::Ending::Cancelled,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct JobReport {
    pub elapsed_s: f64,
    pub remaining_s: Option<f64>,
    pub bound_s: Option<f64>,
    #[serde(with = "since::Removed::<4>")]
    pub diagnosis: Option<RetiredDiagnosis>,
    #[serde(with = "since::OptionalField::<4>")]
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
    #[serde(with = "since::OptionalField::<4>")]
    pub direct_waves: u32,
    #[serde(with = "since::OptionalField::<4>")]
    pub divisions: u32,
    pub reduced: u32,
    pub copied: u32,
    pub mappers: u32,
    pub reducers: u32,
    pub map_outputs: u64,
    pub remapped_bytes: u64,
    #[serde(with = "since::OptionalField::<4>")]
    pub reused_bytes: u64,
    #[serde(with = "since::OptionalField::<4>")]
    pub reused_files: u32,
    pub sick_workers: Vec<SickWorker>,
    pub transfers: BTreeMap<Purpose, u64>,
    pub bytes: BTreeMap<Purpose, u64>,
    pub counters: BTreeMap<String, u64>,
    #[serde(with = "since::Field::<4>")]
    pub differing_files: BTreeMap<String, String>,
    #[serde(with = "since::OptionalField::<4>")]
    pub base: Option<BaseReport>,
    #[serde(with = "since::OptionalField::<5>")]
    pub warnings: Vec<String>,
    #[serde(with = "since::OptionalField::<5>")]
    pub absent: Absent,
    #[serde(with = "since::OptionalField::<5>")]
    pub unproved_copies: Vec<String>,
}

impl Migrate for JobReport {
    type Live = protocol::JobReport;

    fn migrate(self) -> Self::Live {
        Self::Live {
            elapsed_s: self.elapsed_s,
            remaining_s: self.remaining_s,
            bound_s: self.bound_s,
            account: self.account,
            mapped_s: self.mapped_s,
            shuffled_s: self.shuffled_s,
            input_bytes: self.input_bytes,
            mapped_bytes: self.mapped_bytes,
            shuffle_bytes: self.shuffle_bytes,
            flushed_bytes: self.flushed_bytes,
            delivered_bytes: self.delivered_bytes,
            output_bytes: self.output_bytes,
            partitions: self.partitions,
            stages: self.stages,
            waves: self.waves,
            direct_waves: self.direct_waves,
            divisions: self.divisions,
            reduced: self.reduced,
            copied: self.copied,
            mappers: self.mappers,
            reducers: self.reducers,
            map_outputs: self.map_outputs,
            remapped_bytes: self.remapped_bytes,
            reused_bytes: self.reused_bytes,
            reused_files: self.reused_files,
            sick_workers: self.sick_workers,
            transfers: self.transfers,
            bytes: self.bytes,
            counters: self.counters,
            differing_files: self.differing_files,
            base: self.base,
            warnings: self.warnings,
            absent: self.absent.migrate(),
            unproved_copies: self.unproved_copies,
            store: None,
            busiest_link: None,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RetiredDiagnosis {
    pub limit: RetiredLimit,
    pub queued_s: Option<f64>,
    pub mapping_s: f64,
    pub crossing_s: f64,
    pub twice_the_slots_saves_s: f64,
    pub twice_the_workers_saves_s: f64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RetiredLimit {
    Mapping,
    Switch,
    Straggler { worker: String, alone_s: f64 },
    HotKey { partition: u32, share: f64, alone_s: f64 },
    Reducing,
    Queue,
    BusySlots,
    SlowPort { worker: String, busy_s: f64 },
}
