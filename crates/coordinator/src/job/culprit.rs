//! Tells in which job's code the leader has panicked.
//!
//! The leader's state cannot be trusted after a panic, so its term ends. Its successor would take the same job
//! up and panic too, unless the job has been failed in between.

use super::context::JobCore;
use sluice_catalog::{Change, Ending};
use sluice_protocol::JobId;
use std::cell::Cell;

thread_local! {
    static CULPRIT: Cell<Option<JobId>> = const { Cell::new(None) };
}

/// While this lives, a panic is put down to its job.
pub(super) struct Suspect(pub Option<JobId>);

impl Drop for Suspect {
    fn drop(&mut self) {
        if std::thread::panicking() {
            CULPRIT.set(CULPRIT.get().or(self.0));
        }
    }
}

impl JobCore {
    /// A step without a night is no job of the log's, and cannot be failed.
    pub(super) fn suspect(&self) -> Suspect {
        Suspect(self.goal.step().map_or(Some(self.id), |_| self.goal.night()))
    }
}

/// The change that fails the job in whose code this thread has just panicked, if it was a job's.
pub fn end_of_culprit(unix_ms: u64) -> Option<Change> {
    let reason = "the scheduler met a bug of its own in this job, and has given the job up so that \
                  others can go on; please report this, with the scheduler's log";
    let (job, ending) = (CULPRIT.take()?, Ending::Failed(reason.into()));
    let (report, provenance, profile) = Default::default();
    Some(Change::End { job, ending, report, unix_ms, provenance, profile })
}
