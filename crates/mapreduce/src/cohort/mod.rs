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
//! | `carve` | copying a member without a withdrawn label |
//! | `ledger` | the record about each member |
//! | `review` | judging a version as a whole, and comparing it with earlier ones |
//! | `version` | summaries, and the parts of an output |
//! | `trailer` | how each blob ends, so that several can be read as one file |

mod append;
mod batch;
mod carve;
mod ledger;
mod local;
mod review;
mod scan;
mod trailer;
mod version;

pub use append::{FileRecords, append, flush};
pub use batch::read_label;
pub use carve::carve;
pub use ledger::FileFacts;
pub use local::{LocalStore, LocalVersion};
pub use review::review;
pub use scan::merge_batches;
pub use sluice_protocol::{BatchesRead, Changes, CohortSpec, Members, Remarks, Subset};
pub use version::{Update, Version, summarize};

use crate::{ContentHash, Failure, Job, PartBytes, PartitionContext, Result};
use std::collections::BTreeSet;
use std::io::Write;

/// What must be known of a job's records in order to read them from a store. An output format has
/// this too, on a worker that no longer has the job.
pub trait Schema: Sync {
    /// As [`Job::group`]. No group is empty.
    fn group<'k>(&self, key: &'k [u8]) -> &'k [u8];

    /// The [label](crate::Emit::label) that a record belongs to.
    fn label<'k>(&self, key: &'k [u8]) -> Result<&'k [u8]>;

    /// As [`Job::combine`].
    fn combine(&self, key: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()>;
}

/// A job that can run on a cohort store. It must also be [`Reusable`](crate::Reusable).
pub trait Summarizes: Sync {
    /// What the leader is told, or why these options cannot use a store. Runs at the client.
    fn spec(&self) -> std::result::Result<CohortSpec, String>;

    /// Stands for the options that decide a file's labels. While it stays the same, the members are not
    /// put to [`Reusable::accepts`](crate::Reusable::accepts) again.
    fn labelling_key(&self) -> ContentHash;

    /// The [`CohortSpec::remarks`].
    fn remarks(&self) -> Remarks;

    /// Those of the job that wrote this summary of a first range.
    fn remarks_in(&self, summary: PartBytes<'_>) -> Result<Remarks>;

    /// The only labels that the job's version is to have, if it is a [subset](crate::JobFactory::is_subset).
    fn chosen(&self) -> Option<&BTreeSet<String>> {
        None
    }

    /// The labels under which the map that has left this note of a file may have counted somebody who is now withdrawn.
    fn withdrawn_labels(&self, _file: &str, _note: &[u8]) -> Vec<String> {
        Vec::new()
    }

    /// A map of this file has left this note, and given the labels `had`. Returns the note that a map by this job would
    /// leave, and its [premises](crate::Emit::premise), if that would give exactly the same records of the labels `kept`, and no others.
    fn narrow_note(
        &self,
        _file: &str,
        _note: &[u8],
        _had: &[&str],
        _kept: &[&str],
    ) -> Option<(Vec<u8>, Vec<u64>)> {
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
}

fn summarizer(job: &dyn Job) -> Result<&dyn Summarizes> {
    job.summarizes().ok_or_else(|| Failure::Fatal("this job cannot use a cohort store".into()))
}

/// Every read of a blob is checked against its hash, so this is no fault of a disk.
fn malformed() -> Failure {
    Failure::Fatal("the cohort store has a malformed blob; count afresh with --reuse none".into())
}
