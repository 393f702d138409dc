//! The labels of a data set, such as its samples: which files and outputs have each, and which are withdrawn.

use crate::protocol::encoding::since;
use crate::protocol::{ContentHash, JobId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Inspection {
    #[default]
    Unknown,
    Declares(Vec<String>),
    Truncated,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileLabels {
    pub declared: Box<[String]>,
    pub withdrawn: Box<[u64]>,
}

impl From<&Inspection> for FileLabels {
    fn from(inspection: &Inspection) -> FileLabels {
        let declared = match inspection {
            Inspection::Declares(labels) => labels[..].into(),
            Inspection::Unknown | Inspection::Truncated => Box::default(),
        };
        FileLabels { declared, withdrawn: Box::default() }
    }
}

impl FileLabels {
    pub fn countable(&self, content: ContentHash) -> ContentHash {
        let without = |content: ContentHash, label: &u64| {
            ContentHash::of(&[&content.0[..], &label.to_le_bytes()].concat())
        };
        self.withdrawn.iter().fold(content, without)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LabelRules {
    pub is_subset: bool,
    pub is_on_store: bool,
    pub withdrawn: BTreeSet<u64>,
    pub marked_files: BTreeMap<u64, BTreeMap<u64, Marked>>,
    #[serde(with = "since::OptionalField::<7>")]
    pub names: NamedBy,
    #[serde(default, with = "since::OptionalField::<7>")]
    pub sheet_lines: BTreeMap<u64, BTreeMap<u64, SheetLines>>,
}

pub type SheetLines = BTreeMap<u64, bool>;

pub const HER_LINES_ARE_GONE: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NamedBy {
    #[default]
    Unrecorded,
    Files,
    Sheet(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Marked {
    AsCopy,
    AsHers,
}

impl LabelRules {
    pub fn as_submitted(&self) -> LabelRules {
        LabelRules { is_subset: self.is_subset, names: self.names, ..LabelRules::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Consent {
    Withdraw {
        state: ContentHash,
        labels: BTreeMap<String, Vec<String>>,
        dropped: BTreeSet<String>,
        taken: (Option<JobId>, NamedBy, BTreeMap<String, Vec<String>>),
        has_no_old_sheet: bool,
        sheet_lines: BTreeMap<String, BTreeMap<String, SheetLines>>,
    },
    Readmit(BTreeSet<String>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlikeJobs {
    pub kind: String,
    pub is_subset: bool,
    pub jobs: Vec<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatestSheet {
    pub job: JobId,
    pub names: NamedBy,
    pub later_without: Option<JobId>,
}
