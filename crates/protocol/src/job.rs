//! Jobs, as clients describe them and as they are told about them.

use crate::{Account, Block, ContentHash, DataFile, JobId, Purpose};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The code that a job runs. Only clients and workers look inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// The job's name on the command line, such as `variants`.
    pub kind: String,
    /// The revision of that job's code in the client. Only workers with the same one run its tasks.
    pub revision: u32,
    /// Its options, as JSON. The leader accepts [`Program::MAX_OPTIONS_BYTES`] at most, so the
    /// client moves larger ones to the attachment [`Attachment::OPTIONS`] and leaves this empty.
    pub options: String,
    /// Files that reach each worker through slots, before its first task.
    pub attachments: Vec<Attachment>,
    /// The only folders in which workers may open files for it; `None` is all of their roots. The
    /// leader fills this in, whatever the client sent.
    pub folders: Option<Vec<String>>,
    /// Whose job it is, so that a worker can keep one user's tasks from holding up another's. The
    /// leader fills this in too.
    #[serde(default)]
    pub user: String,
    /// Files that reach a worker through slots only if one of its tasks finds that it lacks them.
    #[serde(default)]
    pub on_demand: Vec<OnDemand>,
    /// Which labels it counts.
    #[serde(default)]
    pub labels: Arc<crate::LabelRules>,
    /// The operator who has submitted it, if `user` is not her name. The leader fills this in, until the job ends.
    #[serde(default)]
    pub submitter: Option<Arc<String>>,
    /// What those with whom the job is shared get in place of its options.
    #[serde(default)]
    pub shared_options: SharedOptions,
}

/// The options that the readers of a job get. Only the job's own code can make them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum SharedOptions {
    /// Its own, which tell nothing of its input.
    #[default]
    Same,
    /// These. They are empty if they are in the attachment [`Attachment::SHARED_OPTIONS`].
    Other(Arc<String>),
    /// They were never made. Readers are refused until its owner [supplies](crate::Settlement::SharedOptions) them.
    Unknown,
}

impl SharedOptions {
    /// How much they take in a message.
    pub fn bytes(&self) -> usize {
        if let SharedOptions::Other(options) = self { options.len() } else { 0 }
    }

    /// Returns them, and keeps only their kind.
    pub fn take(&mut self) -> SharedOptions {
        match self {
            SharedOptions::Other(options) => SharedOptions::Other(std::mem::take(options)),
            other => other.clone(),
        }
    }
}

impl Program {
    /// Options up to this size go through the schedulers' log, and to each worker on the control
    /// port.
    pub const MAX_OPTIONS_BYTES: usize = 8 << 10;

    /// A program of the first revision, without attachments.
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
            shared_options: SharedOptions::Same,
        }
    }

    /// The data sets of its attachments and of its on-demand files.
    pub fn attached_datasets(&self) -> impl Iterator<Item = &str> {
        let on_demand = self.on_demand.iter().map(|file| file.dataset.as_str());
        self.attachments.iter().map(|attachment| attachment.dataset.as_str()).chain(on_demand)
    }

    /// Leaves only what it takes to read its output.
    pub fn withhold_input(&mut self) {
        (self.labels, self.folders) = (self.labels.as_submitted().into(), None);
        if self.shared_options == SharedOptions::Unknown {
            self.options.clear();
            self.attachments.clear();
        } else if let SharedOptions::Other(options) = std::mem::take(&mut self.shared_options) {
            let shared = self.attachment(Attachment::SHARED_OPTIONS).cloned();
            let shared =
                shared.map(|shared| Attachment { name: Attachment::OPTIONS.into(), ..shared });
            (self.options, self.attachments) = (options.to_string(), Vec::from_iter(shared));
        }
    }

    /// The attachment of this name.
    pub fn attachment(&self, name: &str) -> Option<&Attachment> {
        self.attachments.iter().find(|attachment| attachment.name == name)
    }
}

/// A large file that a job needs and that workers usually have already, such as a reference genome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OnDemand {
    /// The hash of its content.
    pub hash: ContentHash,
    /// The data set that it is uploaded as, if need be. The leader fills this in, whatever the
    /// client sent.
    pub dataset: String,
}

impl OnDemand {
    /// How the names of such data sets begin. They are kept and removed like those of attachments.
    pub const DATASET_PREFIX: &str = ".attachment-on-demand-";

    /// Each user has a data set of their own, so knowing a hash gives no access to its content.
    pub fn dataset_of(user: &str, hash: ContentHash) -> String {
        let identity = [&hash.0, user.as_bytes()].concat();
        format!("{}{}", OnDemand::DATASET_PREFIX, ContentHash::of(&identity))
    }
}

/// Where a worker that has been sent an [`OnDemand`] file finds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attached {
    /// Its [`OnDemand::dataset`].
    pub dataset: String,
    /// Its length.
    pub bytes: u64,
    /// Its blocks in order, which are all in the worker's store.
    pub blocks: Vec<Block>,
}

/// A file that every task of a job needs. It is kept for as long as the job or its output is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    /// What the job calls it.
    pub name: String,
    /// The data set that it was uploaded as, which has one file of one block.
    pub dataset: String,
    /// That block. The schedulers fill it in when they accept the job.
    pub block: Option<Block>,
}

impl Attachment {
    /// The name of the attachment that holds a job's options.
    pub const OPTIONS: &str = "options";
    /// The same for its [`Program::shared_options`].
    pub const SHARED_OPTIONS: &str = "shared options";
    /// How the names of attachments' data sets begin. These are not listed with the others, and are
    /// removed when nothing needs them.
    pub const DATASET_PREFIX: &str = ".attachment-";
    /// The largest attachment. A worker reads one into memory whole.
    pub const MAX_BYTES: u64 = 64 << 20;

    /// An attachment as a client submits it.
    pub fn new(name: &str, dataset: &str) -> Attachment {
        Attachment { name: name.into(), dataset: dataset.into(), block: None }
    }

    /// Whether a data set of this name holds an attachment.
    pub fn is_dataset(name: &str) -> bool {
        name.starts_with(Attachment::DATASET_PREFIX)
    }
}

/// Something to read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a job that has many inputs has files")]
pub enum Input {
    /// A file on shared storage.
    File(DataFile),
    /// Every file of a data set.
    Dataset(String),
}

/// What a job may take from earlier jobs. Its output is the same in every case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reuse {
    /// Whatever saves work.
    #[default]
    All,
    /// Only the runs that workers have kept of its files.
    Pileups,
    /// Nothing. All input is mapped again, and replaces what was kept of it.
    None,
}

/// The bytes that a job makes for each byte of input.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selectivity {
    /// Map output.
    pub shuffle: f64,
    /// Output.
    pub output: f64,
}

impl Default for Selectivity {
    fn default() -> Self {
        Selectivity { shuffle: 1.0 / 12.0, output: 0.0 }
    }
}

/// That a job has stages, and how many. What they cost is [measured](crate::Trial).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Staging {
    /// The number of stages.
    pub stages: u32,
    /// Whether mapping the same split always makes the same records. A lost map output can then be
    /// made again for the waves that still need it, and the others are kept. A job that says so
    /// falsely may get a wrong answer after a fault.
    // In the simulated `lab-congested`, a late loss then took 1.00 to 1.07 times the undisturbed
    // time in place of 1.09 to 1.18 (six seeds). It is off unless claimed, since the leader cannot
    // check it. Claim it only if a split always gives the same records. See
    // journal/recomputation.md.
    pub is_deterministic: bool,
}

impl Staging {
    /// So many stages, after a mapper that [is deterministic](Staging::is_deterministic) or not.
    pub fn new(stages: u32, is_deterministic: bool) -> Staging {
        Staging { stages, is_deterministic }
    }
}

/// A request to run a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// Chosen by the client. Submissions by one user with one token are one job.
    pub token: String,
    /// The analyst whose fair share it uses. A client's credential overrides it.
    pub user: String,
    /// Among one analyst's jobs, higher goes first.
    pub priority: i32,
    /// What to run.
    pub program: Program,
    /// What to read.
    pub inputs: Vec<Input>,
    /// Groups of keys that the job expects to divide its records evenly. They temper a sample that
    /// has seen only some of the input. May be empty.
    pub bound_hints: Vec<Vec<u8>>,
    /// What the job expects to make of its input, until one of its kind has been measured.
    pub selectivity: Selectivity,
    /// The largest split, if not the planner's choice.
    pub split_bytes: Option<u64>,
    /// The bytes beyond which a partition is divided, if that is not the planner's choice.
    #[serde(default)]
    pub partition_bytes: Option<u64>,
    /// The number of reducers of each wave, if not the planner's choice.
    pub reducers: Option<u32>,
    /// The job's stages, if it has any.
    pub staged: Option<Staging>,
    /// Jobs of one user, kind and revision that have the same value here may build on each other's
    /// outputs.
    #[serde(default)]
    pub series: Option<ContentHash>,
    /// One for a plan of one stage, and more for the job's own stages, if not the planner's choice.
    /// No wave then goes direct.
    pub stages: Option<u32>,
    /// The number of waves, if not the planner's choice. It implies a plan of several stages, if the
    /// job may have one.
    pub waves: Option<u32>,
    /// How many machines must hold each part of the output.
    pub copies: crate::Copies,
    /// How to speak of its progress.
    #[serde(default)]
    pub legend: Box<crate::Legend>,
    /// What it may take from earlier jobs.
    #[serde(default)]
    pub reuse: Reuse,
    /// Files among its input and its options that an earlier delivery wrote, one for each folder. The
    /// delivery of its output must not replace those.
    #[serde(default)]
    pub delivered_inputs: Arc<Vec<String>>,
    /// Whether it fails if two of its inputs have equal content, and give records.
    #[serde(default)]
    pub refuses_equal_inputs: bool,
    /// Whether a look-up may mean its output by the name of its data set.
    #[serde(default)]
    pub stands_for_input: bool,
    /// Whether it can use its data set's cohort store.
    #[serde(default)]
    pub cohort: crate::CohortUse,
    /// Present if its output must tell what has changed, for which it needs that store.
    #[serde(default)]
    pub changes: Option<crate::Since>,
    /// Whether it commits without those of its new files that are [bad](JobReport::bad_files).
    #[serde(default)]
    pub sets_aside_bad_files: bool,
}

impl JobSpec {
    /// A job that leaves every choice to the planner.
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
            copies: crate::Copies::Default,
            legend: Box::default(),
            reuse: Reuse::default(),
            delivered_inputs: Arc::default(),
            refuses_equal_inputs: false,
            stands_for_input: false,
            cohort: crate::CohortUse::Never,
            changes: None,
            sets_aside_bad_files: false,
        }
    }
}

/// Where a job stands. The last three are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Accepted, and waiting for its turn.
    Queued,
    /// At work.
    Running,
    /// All of its output is on two machines.
    Committed,
    /// It has no output, and never will.
    Failed,
    /// As failed, by a client's wish.
    Cancelled,
}

impl JobState {
    /// Whether the state can never change again.
    pub fn is_final(self) -> bool {
        !matches!(self, JobState::Queued | JobState::Running)
    }
}

/// What a client is told about a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    /// The job.
    pub job: JobId,
    /// Whose it is.
    pub user: String,
    /// Its [`Program::kind`].
    pub kind: String,
    /// Where it stands.
    pub state: JobState,
    /// Why it failed, or what it is waiting for.
    pub message: Option<String>,
    /// When it was submitted, in milliseconds since 1970.
    pub submitted_unix_ms: u64,
    /// The data set that holds its output, from its commit until that is removed.
    pub output: Option<String>,
    /// How far it has come, or came.
    pub report: JobReport,
    /// Files that a worker lacks, and that the job's user should now upload.
    #[serde(default)]
    pub wanted: Vec<OnDemand>,
    /// Files that whoever submits the job should upload, so that its cohort store can make sums again without them.
    #[serde(default)]
    pub to_keep: Vec<OnDemand>,
    /// What it calls its steps.
    #[serde(default)]
    pub names: crate::Names,
    /// Whether its output is a version in a [cohort store](crate::CohortSpec).
    #[serde(default)]
    pub is_version: bool,
    /// Whether it was submitted with [`JobSpec::changes`].
    #[serde(default)]
    pub tells_changes: bool,
    /// Whether its user has had all of its output delivered, or its changes, so that later changes count
    /// from it. This is recorded only for jobs whose options can use a cohort store.
    #[serde(default)]
    pub delivered: Option<bool>,
    /// Whether its changes were not delivered, but a later night of the same user and options stands in for it.
    #[serde(default)]
    pub is_made_up_for: bool,
    /// The data set that is its only input, if the caller may see its input.
    #[serde(default)]
    pub dataset: Option<String>,
    /// Whether the caller may cancel it.
    #[serde(default)]
    pub may_cancel: bool,
}

/// A worker that is given less work, because it is far slower than the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SickWorker {
    /// Its name.
    pub worker: String,
    /// What is wrong with it.
    pub symptom: crate::Symptom,
}

/// A job's figures. Those of transfers and retries count from the last change of leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobReport {
    /// Seconds from submission to now, or to the job's end.
    pub elapsed_s: f64,
    /// The planner's estimate of the seconds to come.
    pub remaining_s: Option<f64>,
    /// The lower bound, by the speeds and starts that the engine measured.
    pub bound_s: Option<f64>,
    /// The link that its bytes need for longest, where rates or uplinks are stated.
    pub busiest_link: Option<crate::LinkName>,
    /// Where its time has gone, once it has begun.
    #[serde(default)]
    pub account: Option<Account>,
    /// When the last split was mapped, in seconds from submission.
    pub mapped_s: Option<f64>,
    /// When the last segment reached its reducer, in seconds from submission.
    pub shuffled_s: Option<f64>,
    /// The input's size.
    pub input_bytes: u64,
    /// How much of it is mapped.
    pub mapped_bytes: u64,
    /// The map output that all of it is expected to yield.
    pub shuffle_bytes: u64,
    /// Map output flushed so far.
    pub flushed_bytes: u64,
    /// How much of that is at its reducers.
    pub delivered_bytes: u64,
    /// The size of the parts made so far.
    pub output_bytes: u64,
    /// Partitions in all; zero until they are cut.
    pub partitions: u32,
    /// The stages of its plan; none until that is chosen.
    pub stages: Vec<StageReport>,
    /// The waves in which the partitions are finished; none until the plan is chosen.
    pub waves: Vec<WaveReport>,
    /// How many of them have left the stages, and send their map output in one shuffle.
    #[serde(default)]
    pub direct_waves: u32,
    /// How many partitions turned out large, and were divided. Their pieces count as partitions.
    #[serde(default)]
    pub divisions: u32,
    /// Partitions reduced.
    pub reduced: u32,
    /// Parts that are on two machines.
    pub copied: u32,
    /// Workers that mapped.
    pub mappers: u32,
    /// Workers that were given partitions.
    pub reducers: u32,
    /// Map outputs in use.
    pub map_outputs: u64,
    /// Input that had to be mapped again.
    pub remapped_bytes: u64,
    /// The part of `mapped_bytes` that was not read, because a worker had kept its runs.
    #[serde(default)]
    pub reused_bytes: u64,
    /// The files of which no byte had to be mapped.
    #[serde(default)]
    pub reused_files: u32,
    /// The first few of its workers that are sick, or were at its end.
    #[serde(default)]
    pub sick_workers: Vec<SickWorker>,
    /// Transfers completed, by purpose.
    pub transfers: BTreeMap<Purpose, u64>,
    /// Their bytes.
    pub bytes: BTreeMap<Purpose, u64>,
    /// The job's own counters, once it is committed. There are none unless they are exact.
    pub counters: BTreeMap<String, u64>,
    /// The first few of its input files whose copies were found to differ. Each is described with the
    /// copy that it read, or that it left out.
    #[serde(default)]
    pub differing_files: BTreeMap<String, String>,
    /// The earlier output that it builds on, if any.
    #[serde(default)]
    pub base: Option<BaseReport>,
    /// What its options asked for and it could not apply, once it is committed.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The workers without which its data sets were adopted.
    #[serde(default)]
    pub absent: crate::Absent,
    /// The first few copies of its input that it has committed without comparing, because their
    /// workers were down or stuck.
    #[serde(default)]
    pub unproved_copies: Vec<String>,
    /// The adopted files that it has counted as they were adopted, though none of their holders could be asked
    /// whether they have changed since. The last of a long list is the number of the others.
    #[serde(default)]
    pub unchecked_files: Vec<String>,
    /// Whether it runs on its data set's cohort store, if jobs of its kind can.
    #[serde(default)]
    pub store: Option<StoreReport>,
    /// The user who has cancelled it.
    #[serde(default)]
    pub cancelled_by: Option<String>,
    /// The files that it has found bad so far. If it has committed, it has set them aside.
    #[serde(default)]
    pub bad_files: crate::BadFiles,
}

/// What a job has to do with a [cohort store](crate::CohortSpec).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreReport {
    /// It runs on one.
    Used {
        /// How many of its files the store lacked.
        new_files: u32,
        /// How many of those it still lacks.
        lacking_files: u32,
    },
    /// It does not, for this reason.
    Unused(String),
}

/// What a job takes from its [base](crate::JobPlan::base).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BaseReport {
    /// The job whose output that is.
    pub job: JobId,
    /// The labels, such as samples, whose results are taken from it.
    pub settled_labels: u32,
    /// All labels that the job has met.
    pub labels: u32,
    /// The copies of parts that their holders computed, and that did not cross the switch.
    pub computed_copies: u32,
}

/// When one wave passed each of its steps, in seconds from submission. A step that a fault or a
/// late record has undone is unset again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaveReport {
    /// All of its input is believed to be mapped.
    pub mapped_s: Option<f64>,
    /// The stages before the last have made their broadcast.
    pub broadcast_s: Option<f64>,
    /// The last stage has all of its map outputs.
    pub complete_s: Option<f64>,
    /// Those have reached their reducers.
    pub shuffled_s: Option<f64>,
    /// Every part is made.
    pub reduced_s: Option<f64>,
    /// Every part is on two machines.
    pub copied_s: Option<f64>,
}

/// How far one stage of a job has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// The size of the segments that it has so far.
    pub bytes: u64,
    /// How much of that is at its reducers.
    pub delivered_bytes: u64,
    /// Workers that were given partitions.
    pub reducers: u32,
    /// Partitions reduced.
    pub reduced: u32,
}

/// What the planner would do with a job now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The input's size.
    pub input_bytes: u64,
    /// Map output for each byte of input: as last measured for this kind of job, or else assumed.
    #[serde(rename = "gamma")]
    pub selectivity: f64,
    /// Whether an earlier job of this kind, and not a tiny one, has left a profile. If not, speeds
    /// may come from a short calibration.
    pub measured: bool,
    /// Each worker's share, expected workers included.
    pub shares: Vec<Share>,
    /// Seconds from submission to commit.
    pub predicted_s: f64,
    /// What no schedule could beat.
    pub bound_s: f64,
    /// The input of which workers have kept runs. The times take it to be reused.
    pub kept_bytes: u64,
    /// The time if none can be, because the job's options call for other runs.
    pub without_reuse_s: f64,
    /// The plan that the times are for, if it has several stages.
    pub staged: Option<StagedForecast>,
    /// Where uplinks are stated: the one that its transfers would fill first, or else the core.
    pub narrowest_link: Option<crate::LinkName>,
}

/// A plan of several stages in a [`Forecast`]. The job chooses its own, from its first maps.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedForecast {
    /// The number of stages.
    pub stages: u32,
    /// The number of waves, if the input is ordered by key.
    pub waves: u32,
    /// What all stages together would shuffle.
    pub shuffle_bytes: u64,
}

/// One worker's share of a [`Forecast`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The worker.
    pub worker: String,
    /// When it is expected to start, in seconds from now.
    pub start_s: f64,
    /// Input bytes that it maps in a second.
    pub speed: f64,
    /// The input that it would map.
    pub bytes: u64,
}
