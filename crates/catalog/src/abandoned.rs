//! The uploads that ended without becoming part of a data set.
//!
//! Their blocks go to the trash, and nothing tells whose reads they have. So any withdrawal of consent deletes them.

use crate::blob_ranges::BlobRanges;
use crate::{DatasetEdit, MetaState};
use serde::{Deserialize, Serialize};
use sluice_protocol::BlobId;
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Abandoned {
    blobs: BlobRanges,
    /// The first blobs of the uploads that had yet to end at the latest withdrawal.
    pending_at_a_withdrawal: BTreeSet<BlobId>,
}

impl MetaState {
    /// One that a data set has taken is no longer pending. One from before the latest cold start may have been
    /// confirmed in a history that is lost, and is set aside.
    pub(crate) fn end_upload(&mut self, first: BlobId) {
        let epochs = self.earlier_epochs.iter().chain([&self.id_offset]);
        let epoch = epochs.filter(|epoch| **epoch <= first.0).max();
        let is_abandoned = epoch == Some(&self.id_offset);
        let ended = self.uploads.extract_if(.., |pending| pending.first == first);
        let mut runs = Vec::from_iter(ended.map(|ended| first.0..first.0 + ended.blocks));
        runs.retain(|_| is_abandoned);
        match self.abandoned.pending_at_a_withdrawal.remove(&first) {
            true => self.note_removed_runs(runs),
            false => self.abandoned.blobs.note_runs(runs),
        }
    }

    pub(crate) fn erase_abandoned_uploads(&mut self, edit: &DatasetEdit) {
        if edit.consent.as_ref().is_some_and(|consent| !consent.withdrawn_labels().is_empty()) {
            let blobs = std::mem::take(&mut self.abandoned.blobs);
            self.note_removed_runs(blobs.latest().map(|run| run.start.0..run.end.0).collect());
            self.abandoned.pending_at_a_withdrawal =
                self.uploads.iter().map(|it| it.first).collect();
        }
    }
}

#[cfg(test)]
#[test]
fn a_withdrawal_deletes_an_abandoned_upload_unless_a_lost_history_may_have_it() {
    use crate::{Change, PendingUpload};
    use sluice_protocol::{Consent, Copies, DataFile, Dataset, Location};
    for (is_cold, ends_first) in [(false, true), (false, false), (true, true)] {
        let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
        let files = vec![DataFile::new("a".into(), 1, None, Location::Adopted(Vec::new()))];
        let dataset = Dataset { name: "cohort".into(), files, copies: Copies::Default };
        let added = Dataset { files: Vec::new(), ..dataset.clone() };
        meta.apply(&Change::Add { dataset: dataset.into(), owner, token, absences });
        let (first, (owner, request)) = (BlobId(5), Default::default());
        meta.apply(&Change::BeginUpload(PendingUpload { owner, request, first, blocks: 2 }));
        if is_cold {
            meta.apply(&Change::ColdStart { term: 2, job_gap: 1, id_offset: 1 << 60, mark: 1 });
        }
        if ends_first {
            meta.apply(&Change::EndUpload(first));
        }
        assert!(!meta.was_removed(BlobId(6)));

        let labels = ["Ada".into()].into();
        let request =
            sluice_protocol::Withdraw { labels, is_confirmed: true, ..Default::default() };
        let consent = Some(
            meta.plan_consent(&meta.datasets["cohort"], &Consent::Withdraw(request)).unwrap().0,
        );
        let (token, (owner, edit, request, absences)) = ("withdrawal".into(), Default::default());
        let edit = DatasetEdit { added, owner, edit, token, request, absences, consent };
        let changes = vec![Change::Edit(edit.into())];
        meta.apply(&Change::Requested(crate::Requested { asker: None, changes }.into()));
        meta.apply(&Change::EndUpload(first));
        assert_eq!(meta.was_removed(BlobId(6)), !is_cold);
    }
}
