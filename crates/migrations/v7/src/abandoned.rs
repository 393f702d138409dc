//! The uploads that ended without becoming part of a data set.

use crate::blob_ranges::BlobRanges;
use crate::protocol::BlobId;
use crate::{DatasetEdit, MetaState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Abandoned {
    pub blobs: BlobRanges,
    pub pending_at_a_withdrawal: BTreeSet<BlobId>,
}

impl MetaState {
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
