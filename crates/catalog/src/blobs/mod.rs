//! What becomes of a blob that the catalog does not use.
//!
//! Before a job, a step on a cohort store or an upload stores anything, the log gives it a range of blob ids and a
//! [`BlobLabel`]. The workers keep that label beside its blobs. The catalog keeps two things in return: how the blobs
//! of each range have left it (`spans`), and which lanes are erased (`erasure`). [`MetaState::fate`] compares the two.
//!
//! Neither is ever forgotten for lack of room. An output that expires is only [hidden](Hidden) at first.

mod erasure;
mod fate;
mod hidden;
mod old_trash;
mod spans;
#[cfg(test)]
mod tests;

pub use fate::{Fate, Issued, Sighting};
pub use hidden::Hidden;
pub(crate) use hidden::PathKey;
pub use spans::{Kind, Span, Standing};

use crate::Departure;
use crate::cohort::StoreId;
use crate::{Change, MetaState};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, BlobLabel, FileKey, IdMap, JobId, Members};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// The catalog's part of that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blobs {
    spans: IdMap<Span>,
    /// The ids whose uncommitted blobs go when a job ends, or else when a user removes its output.
    of_jobs: BTreeMap<JobId, Vec<Range<u64>>>,
    erasures: erasure::Erasures,
    pub(crate) hidden: BTreeMap<JobId, Hidden>,
    /// The layers of sums that the stores had when a history was last lost, unless that has been purged.
    older_than_a_loss: BTreeSet<BlobId>,
    /// The files of which a worker may have kept runs that [name somebody who is withdrawn](MetaState::conceal_withheld).
    pub(crate) telling_runs: BTreeSet<FileKey>,
    /// Counts the removals and erasures.
    removals: u64,
}

/// What a [`Change::Blobs`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlobChange {
    /// Gives a label to those of these ids that have none.
    Begin { ids: Range<u64>, label: Arc<BlobLabel>, maker: Maker },
    /// Lets go of a hidden output early, since room is short.
    EndHiding(JobId),
    /// Follows an operator's purge of the workers' trash.
    Purge,
}

/// Who is about to store blobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Maker {
    /// A job whose output is made of its own parts.
    Job(JobId),
    Upload,
    /// A step on a store, whose blobs have these members. They may be new ones. `night` is the job whose version it
    /// makes, if that may name a withdrawn sample as a change.
    Step {
        store: StoreId,
        members: Members,
        night: Option<JobId>,
    },
}

impl Change {
    /// Whether it may end the last hold on a lane that is to be erased.
    pub(crate) fn may_free_lanes(&self) -> bool {
        matches!(
            self,
            Change::End { .. }
                | Change::Remove(_)
                | Change::Expire(_)
                | Change::Edit(_)
                | Change::Adoption(_)
                | Change::Requested(_)
                | Change::Elapsed(_)
                | Change::Blobs(BlobChange::EndHiding(_) | BlobChange::Purge)
                | Change::Store(..)
                | Change::Recall(_)
                | Change::RightsChecked(())
        )
    }
}

impl MetaState {
    pub(crate) fn change_blobs(&mut self, change: &BlobChange) {
        match change {
            BlobChange::Begin { ids, label, maker } => self.begin_blobs(ids, label, maker),
            BlobChange::EndHiding(job) => self.end_hiding(|hidden, _| hidden == *job),
            BlobChange::Purge => {
                self.end_hiding(|_, _| true);
                self.blobs.older_than_a_loss.clear();
                self.erase_spared_members();
                self.blobs.make_room();
            }
        }
    }

    /// The files whose kept runs a worker is to drop when it joins, however long it has been away.
    pub fn telling_runs(&self) -> &BTreeSet<FileKey> {
        &self.blobs.telling_runs
    }

    /// Differs after any change that may doom a blob in a trash, but for the end of the job that has made it.
    pub fn removals(&self) -> u64 {
        self.blobs.removals
    }

    pub(crate) fn check_blob_invariants(&self) -> Result<(), String> {
        use crate::bounds::require;
        let is_given_up = |blob| self.has_expired(blob) || self.was_erased(blob);
        let used = self.blobs_in_use();
        require(!used.into_iter().any(is_given_up), "no blob that is in use is given up")?;
        for (job, hidden) in self.hidden_outputs() {
            let name = crate::output_name(job);
            require(!self.datasets.contains_key(&name), "no output is both listed and hidden")?;
            let is_version =
                self.stores.values().any(|store| store.hidden_versions().contains_key(&job));
            let holds_withdrawn = is_version && self.blobs.erasures.is_any_withdrawn(&hidden.lanes);
            require(!holds_withdrawn, "no hidden version holds a lane that is to be erased")?;
        }
        self.stores.values().try_for_each(|store| self.check_erasure_invariants(store))
    }
}
