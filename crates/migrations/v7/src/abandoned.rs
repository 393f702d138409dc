//! The uploads that ended without becoming part of a data set.
//!
//! Their blocks go to the trash, and nothing tells whose reads they have. So any withdrawal of consent deletes them.

use crate::blob_ranges::BlobRanges;
use crate::protocol::BlobId;
use crate::{DatasetEdit, MetaState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Abandoned {
    pub blobs: BlobRanges,
    /// The first blobs of the uploads that had yet to end at the latest withdrawal.
    pub pending_at_a_withdrawal: BTreeSet<BlobId>,
}

impl MetaState {
    /// One that a data set has taken is no longer pending. One from before the latest cold start may have been
    /// confirmed in a history that is lost, and is set aside.
    pub fn end_upload(&mut self, first: BlobId) {
        let epochs = self.earlier_epochs.iter().chain([&self.id_offset]);
        let epoch = epochs.filter(|epoch| **epoch <= first.0).max();
        let is_abandoned = epoch == Some(&self.id_offset) && !self.replays(6);
        let ended = self.uploads.extract_if(.., |pending| pending.first == first);
        let mut runs = Vec::from_iter(ended.map(|ended| first.0..first.0 + ended.blocks));
        runs.retain(|_| is_abandoned);
        match self.abandoned.pending_at_a_withdrawal.remove(&first) {
            true => self.note_removed_runs(runs),
            false => self.abandoned.blobs.note_runs(runs),
        }
    }

    pub fn erase_abandoned_uploads(&mut self, edit: &DatasetEdit) {
        if edit.consent.as_ref().is_some_and(|consent| !consent.withdrawn_labels().is_empty()) {
            let blobs = std::mem::take(&mut self.abandoned.blobs);
            self.note_removed_runs(blobs.latest().map(|run| run.start.0..run.end.0).collect());
            self.abandoned.pending_at_a_withdrawal =
                self.uploads.iter().map(|it| it.first).collect();
        }
    }
}
