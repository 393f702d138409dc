//! Where a job's time went, for people to look at. No scheduling decision depends on it.

use crate::protocol::{Partition, Wave};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub parts: Vec<TimePart>,
    pub late_wave: Option<(Wave, TimePart)>,
    pub bounds: Option<Bounds>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimePart {
    pub step: Step,
    pub cause: Cause,
    pub seconds: f64,
    pub worker: Option<String>,
    pub file: Option<String>,
    pub partition: Option<(Partition, f64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    #[default]
    Start,
    Map,
    Flush,
    EarlyStages,
    Broadcast,
    StageMap,
    Shuffle,
    Reduce,
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Queue,
    LeaderChange,
    Mapping,
    LateWorkers,
    Attachments,
    RemoteReads,
    OtherJobs,
    UnsplittableFile,
    UnsortedFile,
    Holder,
    Straggler,
    SickWorker,
    LostWork,
    Stall,
    Switch,
    LargePartition,
    Finishing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    pub mapping_s: f64,
    pub unsplittable_file: Option<String>,
    pub crossing_s: f64,
    pub twice_the_slots_saves_s: f64,
    pub twice_the_workers_saves_s: f64,
}
