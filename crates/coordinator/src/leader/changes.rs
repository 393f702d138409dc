//! What follows from a change once it is committed. Only then does the leader act on it, or answer
//! for it.

use super::Leader;
use crate::meta::Change;
use sluice_protocol::Setting;

impl Leader {
    pub(super) fn apply(&mut self, change: &Change) {
        let (request_id, verdict) = self.cluster.apply(change);
        match change {
            Change::Configure(Setting::Drain(..)) => self.jobs.reconsider(),
            Change::Add { dataset, .. } => self.end_uploads_of(dataset, &verdict),
            Change::Edit(edit) => self.end_uploads_of(&edit.added, &verdict),
            Change::Adoption(step) => self.adoptions.applied(&mut self.cluster, step),
            Change::End { .. } => self.adoptions.job_ended(&mut self.cluster),
            // A job may have been allowed just before its input was unshared, and come after.
            Change::Unshare(_) | Change::Submit { .. } => self.must_review_rights = true,
            Change::Audit(_) => {
                return request_id.into_iter().for_each(|id| self.advance_operation(id));
            }
            _ => {}
        }
        self.jobs.applied(&mut self.cluster, change);
        if let Change::Submit { .. } | Change::End { .. } = change {
            self.deliver_attachments();
        }
        if let Some(request_id) = request_id {
            let reply = verdict.and_then(|()| self.answer_to(change));
            self.cluster.reply(request_id, reply);
        }
        self.wake_watchers();
    }
}
