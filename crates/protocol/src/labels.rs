//! The labels of a data set, such as its samples: which files and outputs have each, and which are withdrawn.
//!
//! A *withdrawal* is an edit. It drops the files whose [lanes](crate::Lanes) are all withdrawn, and marks those that
//! have others too. A marked file counts as another file to the cohort stores, the kept runs and the bases, so all that
//! was made of it is erased like a dropped file's. Every later job is given [`LabelRules`], by which its maps leave
//! those lanes out.

use crate::{
    ContentHash, DeclaredGroup, FileRule, Header, JobId, MemberId, Naming, Sheet, name_hash,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a look at a file's two ends has shown, without any job's options.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Inspection {
    /// Nothing: no job knows its format, or nobody has looked.
    #[default]
    Unknown,
    /// Its header lists these read groups, if any.
    Declares(Vec<DeclaredGroup>),
    /// Its end is missing.
    Truncated,
    /// Its header has these samples, in more read groups than are worth listing.
    #[serde(with = "crate::encoding::since::Variant::<9>")]
    HasSamples(Box<[String]>),
}

impl Inspection {
    /// As much of it as takes so many bytes.
    pub fn within(self, bytes: u64) -> Inspection {
        let fits = |inspection: &Inspection| crate::encoded_size(inspection) <= bytes;
        match &self {
            Inspection::Declares(groups) if !fits(&self) => Header::samples_of(groups)
                .map(Inspection::HasSamples)
                .filter(fits)
                .unwrap_or_default(),
            _ => self,
        }
    }
}

/// What a file of a data set is read for, outside any job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sought {
    /// Whether it has records that its header gives to no label.
    Ungrouped,
    /// Its header, whatever it is called.
    Header,
}

/// What that has shown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shown {
    /// See [`Sought::Ungrouped`].
    Ungrouped(bool),
    /// See [`Sought::Header`].
    Header(Inspection),
}

/// What the catalog knows of a file's labels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileLabels {
    /// What its header says.
    pub header: Header,
    /// Its *marks*, in ascending order. Each stands for some withdrawn reads in it.
    pub withdrawn: Box<[u64]>,
}

impl From<&Inspection> for FileLabels {
    fn from(inspection: &Inspection) -> FileLabels {
        let header = match inspection {
            Inspection::Declares(groups) => Header::of(groups),
            Inspection::HasSamples(samples) if samples.len() <= Header::MAX_GROUPS => {
                Header::Samples(samples.clone())
            }
            Inspection::HasSamples(_) | Inspection::Unknown | Inspection::Truncated => {
                Header::Unknown
            }
        };
        FileLabels { header, withdrawn: Box::default() }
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
    /// Whether its options choose only some. The leader fills in all but this, `names` and `naming`.
    pub is_subset: bool,
    /// Whether it runs on a cohort store. Its maps then serve all jobs, and must ignore that choice.
    pub is_on_store: bool,
    /// The hashes of the labels that are withdrawn from its data sets.
    pub withdrawn: BTreeSet<u64>,
    /// Where its labels come from.
    pub names: NamedBy,
    /// Whose reads are in the files whose headers do not tell that, by the hashes of their names. Any other file
    /// is counted without the reads to which the job gives a withdrawn name.
    #[serde(default)]
    pub files: BTreeMap<u64, FileRule>,
    /// What its options say of whose the reads are, unless it reads whole files. Only the leader is told.
    #[serde(default)]
    pub naming: Option<std::sync::Arc<Naming>>,
    /// Whether its store is the [wider](crate::CohortSpec::wider_key) one, all of whose records its maps must then make.
    #[serde(default, with = "crate::encoding::since::Field::<9>")]
    pub is_widened: bool,
}

/// Where a job's labels come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NamedBy {
    /// It is not known.
    #[default]
    Unrecorded,
    /// From its files alone.
    Files,
    /// From a sample sheet with this hash, which overrules the files.
    Sheet(u64),
    /// From its files alone, and its output has one label for them all.
    Pool,
}

impl LabelRules {
    /// Whether this label is withdrawn.
    pub fn withholds(&self, label: &str) -> bool {
        !self.withdrawn.is_empty() && self.withdrawn.contains(&name_hash(label))
    }

    /// What is kept of them once their job has ended.
    pub fn as_submitted(&self) -> LabelRules {
        LabelRules { is_subset: self.is_subset, names: self.names, ..LabelRules::default() }
    }
}

/// A change to whose a data set's reads are, or to who is withdrawn.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Consent {
    /// Leave some labels out from now on.
    Withdraw(Withdraw),
    /// Count these again. Their dropped files have to be added anew.
    Readmit(BTreeSet<String>),
    /// Give reads to other labels.
    Relabel(Relabel),
    /// Record the headers of files that were added without them.
    Describe {
        /// The [`FilePage::state`] in which they were read. Any other is refused.
        state: ContentHash,
        /// The read groups of each file, by its name.
        headers: BTreeMap<String, Vec<DeclaredGroup>>,
    },
    /// Take in what a cohort in a folder has told: its withdrawals, whose its files are, and those that the data set lacks.
    Carry {
        /// The [`FilePage::state`] with which that was compared. Any other is refused.
        state: ContentHash,
        /// As much of it as is news.
        roll: std::sync::Arc<crate::Roll>,
    },
}

/// See [`Consent::Withdraw`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdraw {
    /// Who leaves.
    pub labels: BTreeSet<String>,
    /// Whether the user has confirmed what is recorded, where that may be wrong or may be meant in two ways.
    pub is_confirmed: bool,
    /// A job whose names the user has called right. That confirms them if they are the recorded ones.
    pub names_of: Option<JobId>,
    /// The [`Preview::state`] in which the rest was found out. Any other is refused.
    pub state: Option<ContentHash>,
    /// Whether each file that was [unread](Preview::unread) has reads without a group.
    pub ungrouped: BTreeMap<String, bool>,
    /// The labels of those of the [`Preview::members`] whose outputs could be read.
    pub members: BTreeMap<JobId, BTreeMap<MemberId, Vec<String>>>,
    /// The unread files that cannot be read. Each stays, in case it has another's reads without a group.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub unreadable: BTreeSet<String>,
    /// Whether an export or an import passes it on. Its user has then not been asked about any loss of others' counts here.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub is_carried: bool,
}

/// See [`Consent::Relabel`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Relabel {
    /// The new labels of the files that it names. Without one, every file goes by its header.
    pub sheet: Option<Sheet>,
    /// The [`Preview::state`] in which the rest was found out. Any other is refused.
    pub state: Option<ContentHash>,
}

impl Consent {
    /// The most labels in one request. Each gets an entry in the audit log.
    pub const MAX_LABELS: usize = 1000;

    /// How the refusal ends of one that was worked out in an earlier state. Nothing has changed then.
    pub const STALE: &str = "was edited meanwhile; repeat the command";

    /// The labels that it withdraws or readmits.
    pub fn labels(&self) -> Vec<&String> {
        match self {
            Consent::Withdraw(Withdraw { labels, .. }) | Consent::Readmit(labels) => {
                labels.iter().collect()
            }
            Consent::Relabel(_) | Consent::Describe { .. } | Consent::Carry { .. } => Vec::new(),
        }
    }
}

/// What a [`Consent`] would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    /// Stands for the data set's files, and for whose they are.
    pub state: ContentHash,
    /// The files that must be read first: by a withdrawal for reads without a group, and by a relabel for their headers.
    pub unread: Vec<String>,
    /// The labels of a withdrawal, or the files of a relabel, that the data set does not have.
    pub strangers: BTreeSet<String>,
    /// The files that it takes out.
    pub dropped_files: BTreeSet<String>,
    /// Those that stay though it withdraws some of their reads.
    pub kept_files: BTreeSet<String>,
    /// Those of them that stay only for their reads without a group.
    pub ungrouped_files: Vec<String>,
    /// The files whose labels are in doubt, and which it leaves alone.
    pub unknown_files: Vec<String>,
    /// The files that declare a label that it withdraws, but that are recorded as others'.
    pub renamed_files: Vec<String>,
    /// The members that the dropped and the kept files have in each delivered version whose output is kept. The next
    /// changes need their labels, also if that output is removed.
    pub members: BTreeMap<JobId, BTreeSet<MemberId>>,
    /// The outputs that have expired in the last seven days, and that hold any of its labels or may.
    pub expired_outputs: Vec<ExpiredOutput>,
    /// The URLs of the data set's exports in which a withdrawal has yet to be made.
    pub exports: Vec<String>,
    /// How many lanes a relabel gives to other labels.
    pub moved: u64,
    /// The first of those.
    pub moves: Vec<Move>,
}

/// An output that has expired, and whose blobs may still be in the trash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpiredOutput {
    /// Its job.
    pub job: JobId,
    /// That job's user.
    pub user: String,
    /// Its [kind](crate::Program::kind).
    pub kind: String,
    /// The labels for which the withdrawal removes it. If there are none, it stays.
    pub holds: BTreeSet<String>,
    /// Whether it stays since it only shares a file with them. Otherwise it has counted other input.
    #[serde(with = "crate::encoding::since::Field::<9>")]
    pub delays_erasure: bool,
}

/// Reads that change hands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// Their file.
    pub file: String,
    /// Their read group, if they have one and that is known.
    pub read_group: Option<String>,
    /// Whose they were, if that name is known.
    pub from: Option<String>,
    /// Whose they are.
    pub to: String,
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

/// One file of a [`FilePage`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListedFile {
    /// Its name.
    pub name: String,
    /// Its recorded labels.
    pub samples: BTreeSet<String>,
    /// Those of the reads that it may or may not have, such as reads without a group.
    pub presumed: BTreeSet<String>,
    /// Whether those are all, and are not in doubt.
    pub is_known: bool,
}

/// What the catalog knows of where a data set's records may have gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descendants {
    /// The hashes of its withdrawn labels.
    pub withdrawn: BTreeSet<u64>,
    /// The outputs and the unfinished jobs that the caller may read, oldest first. Whoever may edit the data
    /// set is also told of all others that have read it.
    pub jobs: Vec<Descendant>,
    /// How many further outputs, of other users, have no record of their input.
    pub untraced: u32,
    /// Whether a trash has expired outputs of which nothing is recorded.
    pub has_untraced_trash: bool,
}

/// One output or unfinished job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descendant {
    /// The job.
    pub job: JobId,
    /// Its user.
    pub user: String,
    /// Its [kind](crate::Program::kind).
    pub kind: String,
    /// Whether it has its output yet.
    pub is_committed: bool,
    /// Whether the caller may read that.
    pub is_readable: bool,
    /// Whether some of that is on no worker that is up.
    pub is_lost: bool,
    /// Where its labels come from.
    pub names: NamedBy,
    /// Whether it has read the data set, directly or by way of other outputs, if that is recorded.
    pub is_of_dataset: Option<bool>,
    /// Whether it may have read anything else.
    pub has_other_input: bool,
    /// Whether that may have been a copy of a file of those labels: it was given by path, or is a data set
    /// that has had such a file or is gone.
    pub may_have_copies: bool,
    /// Those of the labels that were asked about whose lanes it has read.
    pub holds: BTreeSet<String>,
    /// Those of whom only its own list of labels can tell that.
    pub may_hold: BTreeSet<String>,
    /// Those of them of whom that list proves nothing, since it may have their names on others' reads, and others' on theirs.
    pub may_be_misnamed: BTreeSet<String>,
}
