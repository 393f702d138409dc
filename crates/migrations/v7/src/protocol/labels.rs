//! The labels of a data set, such as its samples: which files and outputs have each, and which are withdrawn.
//!
//! A *withdrawal* is an edit. It drops the files that have no other label, and marks those that do. A marked
//! file counts as another file to the cohort stores, the kept runs and the bases, so all that was made of it
//! is erased like a dropped file's. Every later job is given `LabelRules`, by which its maps leave her out.
//!
//! The catalog keeps only the `name_hash` of a withdrawn label.

use crate::protocol::encoding::since;
use crate::protocol::{ContentHash, JobId, MemberId, name_hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a look at a file's two ends has shown, without any job's options.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Inspection {
    /// Nothing: no job knows its format, or nobody has looked.
    #[default]
    Unknown,
    /// It declares these labels.
    Declares(Vec<String>),
    /// Its end is missing.
    Truncated,
}

/// What the catalog knows of a file's labels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileLabels {
    /// Those that it [declares](Inspection::Declares), or none if that is not known.
    pub declared: Box<[String]>,
    /// The hashes of those that were withdrawn from it, in ascending order.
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
    /// What stands for as much of the file's `content` as may be counted.
    pub fn countable(&self, content: ContentHash) -> ContentHash {
        let without = |content: ContentHash, label: &u64| {
            ContentHash::of(&[&content.0[..], &label.to_le_bytes()].concat())
        };
        self.withdrawn.iter().fold(content, without)
    }
}

/// Why a request that would add these truncated files is refused, if there are any.
pub fn refuse_truncated<'a>(files: impl Iterator<Item = &'a str>) -> Result<(), String> {
    let advice =
        "nothing was added; restore from a good copy, or wait until the writing is complete";
    match &Vec::from_iter(files)[..] {
        [] => Ok(()),
        [file] => Err(format!("{file} is truncated, so {advice}")),
        all => Err(format!("{} files are truncated: {}; so {advice}", all.len(), all.join(", "))),
    }
}

/// Which labels a job counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LabelRules {
    /// Whether its options choose only some. The leader fills the next three fields in, whatever the client sent.
    pub is_subset: bool,
    /// Whether it runs on a cohort store. Its maps then serve all jobs, and must ignore that choice.
    pub is_on_store: bool,
    /// The hashes of the labels that are withdrawn from its data sets.
    pub withdrawn: BTreeSet<u64>,
    /// The `FileLabels::withdrawn` of each marked file, by the hash of its name. A job that cannot find
    /// them there, because its options name that file's records otherwise, must fail.
    pub marked_files: BTreeMap<u64, BTreeMap<u64, Marked>>,
    /// Where its labels come from.
    #[serde(with = "since::OptionalField::<7>")]
    pub names: NamedBy,
    /// For those of the `marked_files` whose labels came from a sample sheet, and by the same keys. A client may send those
    /// that [version 6 did not keep](OLD_WITHDRAWAL), or empty ones if it has found that there was no sheet.
    #[serde(default, with = "since::OptionalField::<7>")]
    pub sheet_lines: BTreeMap<u64, BTreeMap<u64, SheetLines>>,
}

/// Which groups of one file's records a sample sheet gave to a label when that was withdrawn, and which to others.
/// They go by the hashes of their names, and the empty name stands for all the rest.
pub type SheetLines = BTreeMap<u64, bool>;

/// `SheetLines` have this key if they are from a later sheet, which has only the others' lines.
pub const HER_LINES_ARE_GONE: u64 = 0;

/// How the refusal of a job begins that needs `SheetLines` which version 6 did not keep.
pub const OLD_WITHDRAWAL: &str = "an earlier release has withdrawn a sample from";

/// Where a job's labels come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NamedBy {
    /// An earlier release has not recorded it.
    #[default]
    Unrecorded,
    /// From its files alone.
    Files,
    /// From a sample sheet with this hash, which overrules the files.
    Sheet(u64),
}

/// Why a file is marked with a withdrawn label.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Marked {
    /// It only has the same bytes as a file of hers. A job's options may give all of its records to others.
    AsCopy,
    /// She was withdrawn from the file of this name.
    AsHers,
}

impl LabelRules {
    /// Whether this label is withdrawn.
    pub fn withholds(&self, label: &str) -> bool {
        !self.withdrawn.is_empty() && self.withdrawn.contains(&name_hash(label))
    }

    /// Only what a client may say.
    pub fn as_submitted(&self) -> LabelRules {
        LabelRules { is_subset: self.is_subset, names: self.names, ..LabelRules::default() }
    }
}

/// A change to the labels that are withdrawn from a data set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Consent {
    /// Leave some labels out from now on.
    Withdraw {
        /// The `FilePage::state` in which the files were looked up. Any other is refused.
        state: ContentHash,
        /// The labels, each with the names of her files.
        labels: BTreeMap<String, Vec<String>>,
        /// Those of the files that have no other label.
        dropped: BTreeSet<String>,
        /// All present labels of each of the files, where they are known, after the job that gave them and its sheet.
        taken: (Option<JobId>, NamedBy, BTreeMap<String, Vec<String>>),
        /// Whether that job has shown that no sheet of an [earlier release](Descendants::unrecorded) renames a file.
        has_no_old_sheet: bool,
        /// What that job's sheet says of the files that may stay, by label and then by file.
        sheet_lines: BTreeMap<String, BTreeMap<String, SheetLines>>,
    },
    /// Count these again. Their dropped files have to be added anew.
    Readmit(BTreeSet<String>),
}

impl Consent {
    /// The most labels in one request. Each gets an entry in the audit log.
    pub const MAX_LABELS: usize = 1000;

    /// The labels that it concerns.
    pub fn labels(&self) -> Vec<&String> {
        match self {
            Consent::Withdraw { labels, .. } => labels.keys().collect(),
            Consent::Readmit(labels) => labels.iter().collect(),
        }
    }
}

/// Some consecutive files of a data set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilePage {
    /// Stands for the whole list. Pages with different states do not belong together.
    pub state: ContentHash,
    /// How many files that has.
    pub total: u32,
    /// As many as the leader lists in a few milliseconds.
    pub files: Vec<ListedFile>,
}

/// One file of a `FilePage`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedFile {
    /// Its name.
    pub name: String,
    /// Its `FileLabels::declared`.
    pub declared: Vec<String>,
    /// What it is to the output that was asked about, if that is known to have it.
    pub counted: Option<CountedAs>,
}

/// What a file is to an output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CountedAs {
    /// This member of a version, which itself has the labels.
    Member(MemberId),
    /// It has given these labels to an ordinary output.
    Labels(Vec<String>),
}

/// What the catalog knows of where a data set's records may have gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descendants {
    /// The last [trusted](Descendant::is_trusted) job that has overruled the files' own labels, or may have.
    pub latest_sheet: Option<LatestSheet>,
    /// The trusted jobs of an earlier release, which has not recorded whether they had a sheet. Those with the same
    /// options are together.
    pub unrecorded: Vec<AlikeJobs>,
    /// The attached options that its cohort stores have from such jobs, each after the job's kind.
    pub stored_options: Vec<(String, crate::protocol::Attachment)>,
    /// The hashes of its withdrawn labels.
    pub withdrawn: BTreeSet<u64>,
    /// The outputs and the unfinished jobs that the caller may read, oldest first. Whoever may edit the data
    /// set is also told of all others that have read it.
    pub jobs: Vec<Descendant>,
    /// How many further outputs, of other users, have no record of their input.
    pub untraced: u32,
}

/// Jobs that had the same options. Their outputs may be gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlikeJobs {
    /// Their [kind](crate::protocol::Program::kind).
    pub kind: String,
    /// See `LabelRules::is_subset`.
    pub is_subset: bool,
    /// The oldest comes first.
    pub jobs: Vec<JobId>,
}

/// A job with a sample sheet. It may have yet to end, or its output may be gone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatestSheet {
    /// The job.
    pub job: JobId,
    /// Its sheet.
    pub names: NamedBy,
    /// The last job after it that has counted the whole data set without any sheet.
    pub later_without: Option<JobId>,
}

/// One output or unfinished job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descendant {
    /// The job.
    pub job: JobId,
    /// Its user.
    pub user: String,
    /// Its [kind](crate::protocol::Program::kind).
    pub kind: String,
    /// Whether it has its output yet.
    pub is_committed: bool,
    /// Whether the caller may read that.
    pub is_readable: bool,
    /// Whether some of that is on no worker that is up.
    pub is_lost: bool,
    /// See `LabelRules::is_subset`.
    pub is_subset: bool,
    /// Where its labels come from.
    pub names: NamedBy,
    /// Whether it is the caller's, the data set's owner's or an operator's, so that its labels count.
    pub is_trusted: bool,
    /// Whether it has left out somebody who has been readmitted since.
    pub omits_readmitted: bool,
    /// Whether it is its data set's owner's or an operator's, and has counted all of that.
    pub stands_for_dataset: bool,
    /// Whether it has read the data set, directly or by way of other outputs. Earlier releases did not
    /// always record that.
    pub is_of_dataset: Option<bool>,
    /// Whether its other input may have been a copy of a file of those labels: it was given by path, or is a data set
    /// that has had such a file or is gone.
    pub may_have_copies: bool,
    /// Those of the withdrawn labels that were asked about of whom it has read a file before her present withdrawal.
    pub has_files_of: BTreeSet<String>,
    /// Those of all that were asked about that stood withdrawn when it was accepted, even if they were readmitted since.
    pub comes_after: BTreeSet<String>,
}
