//! Withdrawing a right also stops the work that depends on it.

use super::Leader;
use crate::cluster::RequestId;
use crate::data::Operation;
use sluice_catalog::access::submitter;
use sluice_catalog::{Change, Ending};
use sluice_protocol::{Action, JobId, JobSpec, Refusal, Resource, Role};
use std::time::Duration;

impl Leader {
    pub(super) fn stop_work_without_rights(&mut self) {
        let meta = self.cluster.meta();
        let unfinished = meta.jobs.iter().filter(|(_, record)| record.end.is_none());
        let withdrawn = unfinished
            .filter_map(|(job, record)| Some((*job, meta.withdrawn_input(*job, &record.spec)?)));
        for (job, reason) in withdrawn.collect::<Vec<_>>() {
            self.fail_job(job, reason);
        }

        let refused = self.operations.iter().filter_map(|(request_id, operation)| {
            Some((*request_id, self.check_operation(*request_id, operation).err()?))
        });
        for (request_id, refusal) in refused.collect::<Vec<_>>() {
            self.finish_operation(request_id, Err(refusal));
        }
    }

    /// Fails the jobs of a user who has been revoked. The request is put off until they have ended, so that it
    /// also finds one that was still on its way into the log.
    ///
    /// Returns the change that ends the request. The workers need its memo even if she has no job, since a rollback
    /// may bring back one that has ended.
    pub(super) fn stop_jobs_of(&mut self, user: &str, role: Role) -> Result<Change, Refusal> {
        let is_hers = |spec: &JobSpec| submitter(spec) == (user, role);
        let jobs = self.cluster.meta().jobs.iter();
        let hers = jobs.filter(|(_, record)| record.end.is_none() && is_hers(&record.spec));
        let hers = Vec::from_iter(hers.map(|(job, _)| *job));
        let submits =
            |change: &Change| matches!(change, Change::Submit { spec, .. } if is_hers(spec));
        let dismissal = Change::Dismiss(user.into(), role);
        if hers.is_empty() && !self.cluster.proposed().any(submits) {
            self.cluster.discard_audit();
            return Ok(dismissal);
        }
        if hers.iter().all(|job| self.cluster.meta().memos.dismissed_jobs.contains(job)) {
            self.stop_work_without_rights();
        } else if !self.cluster.proposed().any(|change| *change == dismissal) {
            self.cluster.propose(dismissal, None);
        }
        let why = format!("the jobs of {user} have yet to end");
        Err(Refusal::unavailable(why, Duration::from_millis(250)))
    }

    fn fail_job(&mut self, job: JobId, reason: String) {
        let report = Box::new(self.status(job).map(|it| it.report).unwrap_or_default());
        let (ending, unix_ms) = (Ending::Failed(reason), self.cluster.unix_ms());
        self.cluster.propose(
            Change::End { job, ending, report, unix_ms, provenance: None, profile: None },
            None,
        );
    }

    fn check_operation(&self, request_id: RequestId, operation: &Operation) -> Result<(), Refusal> {
        let (meta, caller) = (self.cluster.meta(), self.cluster.caller(request_id));
        match operation {
            Operation::Export(export) if export.has_lost_a_prefix(&caller.destinations(meta)) => {
                let reason = format!("the prefixes that {} may write have changed", caller.user);
                Err(Refusal::unavailable(reason, Duration::from_millis(100)))
            }
            Operation::Export(export) => {
                caller.check(meta, Action::Read, &Resource::in_catalog(&export.dataset))?;
                let further = meta.further_reads(&caller, &export.dataset, &export.setup)?;
                further.iter().try_for_each(|what| caller.check(meta, Action::Read, what))
            }
            Operation::Download(download) => {
                download.sources.iter().try_for_each(|it| caller.check(meta, Action::Read, it))
            }
            Operation::Adoption(adoption) if adoption.has_lost_a_folder(&caller.folders(meta)) => {
                let reason = format!("the folders that {} may read have changed", caller.user);
                Err(Refusal::unavailable(reason, Duration::from_millis(100)))
            }
            _ => Ok(()),
        }
    }
}
