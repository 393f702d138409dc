//! The uploads that ended without becoming part of a data set.
//!
//! Their blocks go to the trash, and nothing tells whose reads they have. So any withdrawal of consent deletes them.

use crate::{DatasetEdit, MetaState};
use sluice_protocol::BlobId;

impl MetaState {
    /// One that a data set has taken is no longer pending. One from before the latest cold start may have been
    /// confirmed in a history that is lost, and is set aside.
    pub(crate) fn end_upload(&mut self, first: BlobId) {
        let epochs = self.earlier_epochs.iter().chain([&self.id_offset]);
        let epoch = epochs.filter(|epoch| **epoch <= first.0).max();
        let is_abandoned = epoch == Some(&self.id_offset) && !self.replays(6);
        for ended in self.uploads.extract_if(.., |pending| pending.first == first) {
            self.abandoned_blobs.note_runs(is_abandoned.then(|| first.0..first.0 + ended.blocks));
        }
    }

    pub(crate) fn erase_abandoned_uploads(&mut self, edit: &DatasetEdit) {
        if edit.consent.is_some() {
            let abandoned = std::mem::take(&mut self.abandoned_blobs);
            self.note_removed_runs(abandoned.latest().map(|run| run.start.0..run.end.0).collect());
        }
    }
}

#[cfg(test)]
#[test]
fn a_withdrawal_deletes_an_abandoned_upload_unless_a_lost_history_may_have_it() {
    use crate::{Change, PendingUpload};
    use sluice_protocol::{Consent, Copies, DataFile, Dataset, Location};
    for is_cold in [false, true] {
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
        meta.apply(&Change::EndUpload(first));
        assert!(!meta.was_removed(BlobId(6)));

        let (entry, (dropped, taken)) = (&meta.datasets["cohort"], Default::default());
        let labels = [("Ada".into(), Default::default())].into();
        let consent = Consent::Withdraw {
            state: entry.state(),
            labels,
            dropped,
            taken,
            has_no_old_sheet: false,
        };
        let consent = Some(entry.plan_consent(&consent, |files| entry.file_keys(files)).unwrap().0);
        let (token, (owner, edit, request, absences)) = ("withdrawal".into(), Default::default());
        let edit = DatasetEdit { added, owner, edit, token, request, absences, consent };
        let changes = vec![Change::Edit(edit.into())];
        meta.apply(&Change::Requested(crate::Requested { asker: None, changes }.into()));
        assert_eq!(meta.was_removed(BlobId(6)), !is_cold);
    }
}
