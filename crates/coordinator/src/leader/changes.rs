//! What follows from a change once it is committed. Only then does the leader act on it, or answer
//! for it.

use super::Leader;
use sluice_catalog::{AdoptionStep, Change};
use sluice_protocol::{Refusal, Setting};

impl Leader {
    pub(super) fn apply(&mut self, change: &Change) {
        let (proposer, verdict) = self.cluster.apply(change);
        if let Change::Audit(_) = change {
            return proposer.into_iter().for_each(|id| self.advance_operation(id));
        }
        change.parts().iter().for_each(|part| self.follow(part, &verdict));
        // A later try of the command may have taken over from the one that proposed it.
        let waiting = change.asker().map_or(proposer, |asker| self.cluster.try_of(asker));
        if let Some(request_id) = waiting {
            let reply = verdict.and_then(|()| self.answer_to(change));
            self.cluster.reply(request_id, reply);
        }
        self.wake_watchers();
    }

    fn follow(&mut self, change: &Change, verdict: &Result<(), Refusal>) {
        match change {
            Change::Configure(Setting::Drain(..))
            | Change::Roster(sluice_catalog::RosterChange::Forget(_)) => self.jobs.reconsider(),
            Change::RegisterWorker(name)
            | Change::Roster(sluice_catalog::RosterChange::ComputeOnly(name)) => {
                self.welcome_back(name)
            }
            Change::Add { dataset, .. } => self.end_uploads_of(dataset, verdict),
            Change::Edit(edit) => self.end_uploads_of(&edit.added, verdict),
            Change::Adoption(step) => {
                // A folder may have been listed just before it was unshared.
                self.must_review_rights |=
                    matches!(**step, AdoptionStep::Listed(..) | AdoptionStep::ListedInPart(..));
                self.adoptions.applied(&mut self.cluster, step)
            }
            Change::End { .. } => self.adoptions.job_ended(&mut self.cluster),
            // A job may have been allowed just before its input was unshared, and come after.
            Change::Unshare(_) | Change::Recall(_) | Change::Submit { .. } => {
                self.must_review_rights = true
            }
            _ => {}
        }
        self.jobs.applied(&mut self.cluster, change, verdict);
        if let Change::Submit { .. } | Change::End { .. } = change {
            self.deliver_attachments();
        }
    }
}
