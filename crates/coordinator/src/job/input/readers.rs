//! Workers that cannot read the input just now: a mount is late, a key has expired, or S3 is down.
//!
//! That is no fault of the job, so the worker pauses and tries again, and others go on meanwhile. The
//! one exception is a wrong path or key, which shows as a file on shared storage that no worker has
//! ever read, and that every worker is refused.

use super::*;
use crate::job::blame::Backoff;

#[derive(Default)]
pub(super) struct Readers {
    /// The files that some worker has read.
    read: BTreeSet<u32>,
    /// The workers that were refused each of the others.
    refused: BTreeMap<u32, BTreeSet<NodeId>>,
    /// The workers that have left during the job, and so may be back before their mounts.
    restarted: BTreeSet<NodeId>,
    /// The copies of adopted files that could not be read.
    pauses: BTreeMap<(u32, NodeId), Backoff>,
    /// What a worker last said of a file whose content it found bad.
    pub complaint: Option<String>,
}

impl Readers {
    pub fn has_read(&mut self, file: u32) {
        self.read.insert(file);
        self.refused.remove(&file);
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        self.restarted.insert(worker);
    }
}

impl MapStage {
    pub(super) fn cannot_read(
        &mut self,
        cx: &mut Context,
        file: u32,
        worker: NodeId,
        why: &Failure,
    ) {
        let (now, readers) = (cx.now(), &mut self.readers);
        if !matches!(self.locality.file(file).location, Location::Shared(_)) {
            readers.pauses.entry((file, worker)).or_default().fail(now);
            if self.locality.set_readable(file, worker, false) {
                self.checks.relist();
                self.shares.invalidate();
            }
            return;
        }
        cx.job.faults.bench(worker, now);
        self.shares.replan_soon();
        // An earlier leader may have seen the file read.
        if matches!(why, Failure::Unreadable(_))
            && !readers.read.contains(&file)
            && !readers.restarted.contains(&worker)
            && !cx.job.is_inherited
        {
            let refused = readers.refused.entry(file).or_default();
            refused.insert(worker);
            let workers = cx.cluster.workers();
            let are_all =
                workers.schedulable_for(now, &cx.job.program).all(|it| refused.contains(&it.0));
            let are_enough = refused.len() >= ENOUGH_REFUSALS
                && self.attempts.iter().all(|(_, it)| it.split.file != file);
            if refused.len() > 1 && (are_all || are_enough) {
                cx.job.fail(why.to_string());
            }
        }
    }

    /// Ends the pauses that are over, and notes if no worker is left that is trusted with the input.
    pub fn review_readers(&mut self, cx: &mut Context) {
        let (now, workers) = (cx.now(), cx.cluster.workers());
        if cx.job.faults.review_bench(now) {
            self.shares.replan_soon();
        }
        for (&(file, worker), pause) in &self.readers.pauses {
            let has_other = || self.locality.copies(file).any(|(id, _)| workers[id].can_send());
            if !pause.is_pausing(now)
                && !has_other()
                && self.locality.set_readable(file, worker, true)
            {
                self.shares.invalidate();
            }
        }
        let Some(complaint) = self.readers.complaint.as_ref().filter(|_| !self.input.is_verified())
        else {
            return;
        };
        let mut all = workers.schedulable_for(now, &cx.job.program).peekable();
        if all.peek().is_some() && all.all(|(id, _)| self.locality.is_excluded(id)) {
            drop(all);
            let reason =
                format!("waiting for a second worker, since the only one says: {complaint}");
            cx.wait_for(Need::Worker, reason);
        }
    }
}
