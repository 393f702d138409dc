//! The blobs of a [cohort store](sluice_protocol::CohortSpec), and the tasks that make them.
//!
//! The engine keeps each file's records apart, and knows whose they are. A job that implements
//! [`Summarizes`] only has to take some labels' old records out of its summary, and put their new ones
//! in. Its output format gets each part as a [`Version`], from which it makes the rows.
//!
//! | module | has |
//! |---|---|
//! | `append` | how records keep their file through the shuffle, and become a batch |
//! | `batch` | the format of a batch's blob |
//! | `scan` | reading some members of several batches in order, and merging batches |
//! | `provisional` | settling the records whose effect depends on a label's other files |
//! | `carve` | copying a member without its withheld units, or under other labels |
//! | `ledger` | the record about each member |
//! | `file_names` | what that keeps of a file's name |
//! | `ledger_index` | what a night reads in place of all those records |
//! | `suspects`, `same_reads` | finding the members that new ones must be compared with, and comparing them |
//! | `misfits` | finding the members that a job cannot read as they are |
//! | `judgement` | whether the new members fit, and what a sample sheet asks |
//! | `review` | judging a version as a whole, and comparing it with earlier ones |
//! | `version` | summaries, and the parts of an output |
//! | `recall` | making the summaries of an old version again |
//! | `index` | the cache from which some look-ups are answered without the records |
//! | `index_labels` | from which of its layers a version reads each label |
//! | `label_order` | sorting many labels |
//! | `trailer` | how each blob names its kind and its sections, so that several can be read as one file |

mod append;
mod batch;
mod carve;
pub mod changes;
mod facts_by_file;
mod file_names;
mod index;
mod index_labels;
mod judgement;
mod label_order;
mod ledger;
mod ledger_index;
mod local;
mod misfits;
mod provisional;
mod recall;
mod review;
mod same_reads;
#[cfg(test)]
mod same_reads_tests;
mod scan;
mod suspects;
mod trailer;
mod version;

pub use append::{FileRecords, append, flush};
pub use batch::read_label;
pub use carve::{carve, indivisible};
pub use index::index;
pub use index_labels::{Index, IndexLayer};
pub use label_order::sort_by_label;
pub use ledger::{FileFacts, reads_of};
pub use local::{LocalStore, LocalVersion};
pub use misfits::of_other_reference;
pub use provisional::Settled;
pub use recall::recall;
pub use review::{review, summarize_ledger};
pub use scan::{labels_of, merge_batches, renumber};
pub use sluice_protocol::{BatchesRead, Changes, CohortSpec, Labelling, Members, Remarks, Subset};
pub use version::{Update, Version, summarize, summarize_again};

use crate::{
    ContentHash, Failure, FileReads, Job, PartBytes, PartitionContext, Records, Result, Workspace,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

/// Takes a key and its value.
pub type EmitRecord<'a> = dyn FnMut(&[u8], &[u8]) -> Result<()> + 'a;

/// What must be known of a job's records in order to read them from a store. An output format has
/// this too, on a worker that no longer has the job.
pub trait Schema: Sync {
    /// As [`Job::group`]. No group is empty.
    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8];

    /// The [label](crate::Emit::label) that a record belongs to.
    fn label<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]>;

    /// The end of a key, which names the record's *unit*: some of a file's input that is one person's. It begins with
    /// the label. The units of one label must sort side by side, and are combined when they are read.
    fn unit<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]>;

    /// As [`Job::combine`].
    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()>;

    /// Whether what a record adds is known only once it is combined over all of its label's files. Such a record comes
    /// before the others of its group.
    fn is_provisional(&self, _key: &[u8]) -> bool {
        false
    }

    /// Emits what a provisional record adds to the other records of its group and label.
    fn settle(&self, _key: &[u8], _value: &[u8], _emit: &mut EmitRecord<'_>) -> Result<()> {
        Ok(())
    }
}

/// What a job can do with a member.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fit {
    /// It reads the member as it is.
    AsItIs,
    /// The same, but one unit has several persons' records, so the file is better mapped again.
    Mixed,
    /// It needs a [copy](Summarizes::copy) under other labels.
    Renamed,
    /// It must map the file.
    Unfit,
}

/// A member that is made of another's records.
#[derive(Debug, Default)]
pub struct FileCopy {
    /// The [units](Schema::unit) that it has, each after its name in the original.
    pub units: BTreeMap<String, String>,
    /// What a map of the file would give. So nobody seems to have changed when the file is read after all.
    pub labelling: Labelling,
    /// Each label of the original that is kept, with those that its records have now.
    pub labels: BTreeMap<String, BTreeSet<String>>,
    /// Those of them that have lost no record.
    pub whole_labels: BTreeSet<String>,
    /// As [`FileReads::named_after_file`](crate::FileReads::named_after_file).
    pub named_after_file: Option<String>,
    /// Whether it has all of the original's records.
    pub is_whole: bool,
    /// Whether it lacks records that are not withheld, since they share a unit with some that are.
    pub loses_others: bool,
    /// The notes that such a map would leave.
    pub notes: BTreeSet<Vec<u8>>,
}

/// A job that can run on a cohort store. It must also be [`Reusable`](crate::Reusable).
pub trait Summarizes: Sync {
    /// What the leader is told, or why these options cannot use a store. Runs at the client.
    fn spec(&self) -> std::result::Result<CohortSpec, String>;

    /// Stands for the options that decide a file's labels. While it stays the same, the members are not
    /// put to [`Summarizes::fit`] again.
    fn labelling_key(&self) -> ContentHash;

    /// Whether all files give one label, whoever's reads they have.
    fn pools(&self) -> bool {
        false
    }

    /// The [`CohortSpec::remarks`].
    fn remarks(&self) -> Remarks;

    /// Those of the job that wrote this summary of a first range.
    fn remarks_in(&self, summary: PartBytes<'_>) -> Result<Remarks>;

    /// The only labels that the job's version is to have, if it is a [subset](crate::JobFactory::is_subset).
    fn chosen(&self) -> Option<&BTreeSet<String>> {
        None
    }

    /// Whether the member whose maps have left these [notes](crate::Emit::note) of a file, and have given these
    /// labels, serves this job.
    fn fit(&self, file: &str, notes: &[&[u8]], labels: &[&str]) -> Result<Fit>;

    /// Whether such a member has the records that this job's reference would give, whatever its labels.
    fn suits_reference(&self, _file: &str, _notes: &[&[u8]]) -> Result<bool> {
        Ok(true)
    }

    /// How to copy such a member without what is withheld from this job. The copy has this
    /// job's labels if those divide no unit. There is none if the notes do not tell which records are whose.
    fn copy(&self, file: &str, notes: &[&[u8]], labels: &[&str]) -> Option<FileCopy>;

    /// Such a note with what an earlier release has left out of it, if the job needs the member's `reads` to tell that.
    fn complete(
        &self,
        _file: &str,
        _note: &[u8],
        _labels: &[&str],
        _reads: &FileReads,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Such a note without any text that tells of withheld reads, if it has some. It must serve the same jobs.
    fn conceal(&self, _file: &str, _note: &[u8], _labels: &[&str]) -> Option<Vec<u8>> {
        None
    }

    /// How to read the job's records.
    fn schema(&self) -> &dyn Schema;

    /// Writes the summary of one range. Two workers may do so, and must write the same bytes.
    ///
    /// The partition has no labels, since a night must not cost what the whole cohort does. The first
    /// one has no keys either, and is the place for a header.
    fn summarize(
        &self,
        partition: &PartitionContext<'_>,
        update: &Update<'_>,
        out: &mut dyn Write,
    ) -> Result<()>;

    /// Writes one range's layer of the [index](sluice_protocol::IndexOrder), from the records of some ascending labels.
    /// It serves all jobs that share the store, so it must not depend on this one's options.
    fn index(
        &self,
        labels: &[&str],
        floor: u64,
        records: &mut dyn Records,
        workspace: &Workspace,
        out: &mut dyn Write,
    ) -> Result<()>;
}

fn summarizer(job: &dyn Job) -> Result<&dyn Summarizes> {
    job.summarizes().ok_or_else(|| Failure::Fatal("this job cannot use a cohort store".into()))
}

/// Every read of a blob is checked against its hash, so this is no fault of a disk.
fn malformed() -> Failure {
    Failure::Fatal("the cohort store has a malformed blob; count afresh with --reuse none".into())
}
