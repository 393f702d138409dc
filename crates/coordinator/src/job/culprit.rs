//! Tells in which job's code the leader has panicked, or hangs.
//!
//! The leader's state cannot be trusted after a panic, so its term ends. Its successor would take the same job
//! up and panic too, unless the job has been failed in between. The same goes for a step that never ends.

use super::context::JobCore;
use sluice_catalog::{Change, Ending};
use sluice_protocol::JobId;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

thread_local! {
    static CULPRIT: Cell<Option<JobId>> = const { Cell::new(None) };
    static AT_WORK: JobAtWork = JobAtWork(Arc::new(AtomicU64::new(NO_JOB)));
}

const NO_JOB: u64 = u64::MAX;

/// Shows other threads in which job's code one thread is.
#[derive(Clone)]
pub struct JobAtWork(Arc<AtomicU64>);

impl JobAtWork {
    /// That of the calling thread.
    pub fn of_this_thread() -> JobAtWork {
        AT_WORK.with(Clone::clone)
    }

    /// The job, if it is in any that can be failed.
    pub fn get(&self) -> Option<JobId> {
        Some(self.0.load(Relaxed)).filter(|job| *job != NO_JOB).map(JobId)
    }

    fn replace(&self, job: Option<JobId>) -> Option<JobId> {
        let earlier = self.get();
        self.0.store(job.map_or(NO_JOB, |job| job.0), Relaxed);
        earlier
    }
}

/// While this lives, a panic or a hang is put down to its job.
pub(super) struct Suspect {
    job: Option<JobId>,
    outer: Option<JobId>,
}

impl Suspect {
    pub fn new(job: Option<JobId>) -> Suspect {
        Suspect { job, outer: AT_WORK.with(|at_work| at_work.replace(job)) }
    }
}

impl Drop for Suspect {
    fn drop(&mut self) {
        AT_WORK.with(|at_work| at_work.replace(self.outer));
        if std::thread::panicking() {
            CULPRIT.set(CULPRIT.get().or(self.job));
        }
    }
}

impl JobCore {
    /// A step without a night is no job of the log's, and cannot be failed.
    pub(super) fn suspect(&self) -> Suspect {
        Suspect::new(self.goal.step().map_or(Some(self.id), |_| self.goal.night()))
    }
}

/// The change that fails the job in whose code this thread has just panicked, if it was a job's.
pub fn end_of_culprit(unix_ms: u64) -> Option<Change> {
    Some(give_up(CULPRIT.take()?, "met a bug of its own", unix_ms))
}

/// The change that fails a job in whose code a scheduler is stuck again.
pub fn end_of_hung_job(job: JobId, unix_ms: u64) -> Change {
    give_up(job, "was stuck twice", unix_ms)
}

fn give_up(job: JobId, what: &str, unix_ms: u64) -> Change {
    let ending = Ending::Failed(format!(
        "the scheduler {what} in this job, and has given the job up so that others can go on; \
         please report this, with the scheduler's log"
    ));
    let (report, provenance, profile) = Default::default();
    Change::End { job, ending, report, unix_ms, provenance, profile }
}
