//! Workers that cannot read the input just now: a mount is late, a key has expired, or S3 is down.
//!
//! That is no fault of the job, so the worker pauses and tries again, and others go on meanwhile. The
//! one exception is a wrong path or key, which shows as a file on shared storage that no worker has
//! ever read, and that every worker is refused. To find that out, all are asked to check such a file.

use super::*;
use crate::cluster::workers::WorkerInfo;
use crate::job::blame::Backoff;

#[derive(Default)]
pub(super) struct Readers {
    /// The files that some worker has read.
    read: BTreeSet<u32>,
    /// The workers that were refused each of the others.
    refused: BTreeMap<u32, Refusals>,
    /// When each worker was last asked to check one of those.
    asked: BTreeMap<NodeId, Time>,
    /// The workers that have left during the job, and so may be back before their mounts.
    restarted: BTreeSet<NodeId>,
    /// The copies of adopted files that could not be read.
    pauses: BTreeMap<(u32, NodeId), Backoff>,
    /// What a worker last said of a file whose content it found bad.
    pub complaint: Option<String>,
}

#[derive(Default)]
struct Refusals {
    by: BTreeSet<NodeId>,
    reason: String,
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

/// Whether a worker has only just left or come back.
fn is_restarting(worker: &WorkerInfo, now: Time) -> bool {
    worker.has_ever_left && worker.since.is_some_and(|since| now - since < LATE_MOUNT)
}

impl MapStage {
    /// The workers whose word counts on whether a path is wrong.
    fn witnesses(&self, cx: &Context) -> Vec<NodeId> {
        let workers = cx.cluster.workers().schedulable_for(cx.now(), &cx.job.program);
        workers.map(|(id, _)| id).filter(|id| !self.locality.is_excluded(*id)).collect()
    }

    /// Fails the job if a file's path is wrong, and else asks those workers that have yet to say.
    fn look_into_refusals(&mut self, cx: &mut Context) {
        let most = self.readers.refused.iter().max_by_key(|(_, it)| it.by.len());
        let Some((&file, Refusals { by, reason })) = most else { return };
        let (now, workers) = (cx.now(), cx.cluster.workers());
        let others = Vec::from_iter(self.witnesses(cx).into_iter().filter(|id| !by.contains(id)));
        // Those that are away may be the very ones that can read it.
        let timeout = cx.cluster.settings().input_timeout;
        let away = Vec::from_iter(workers.iter().map(|(_, it)| it).filter(|it| {
            !it.can_work(now)
                && !it.draining
                && (it.up || it.since.is_some_and(|since| now - since < timeout))
        }));
        let are_all = others.is_empty()
            && away.len() < by.len()
            && !away.iter().any(|it| is_restarting(it, now));
        let are_enough = by.len() >= ENOUGH_REFUSALS
            && self.attempts.iter().all(|(_, it)| it.split.file != file);
        if by.len() > 1 && (are_all || are_enough) {
            return cx.job.fail(reason.clone());
        }
        for worker in others {
            let is_due = self.readers.asked.get(&worker).is_none_or(|at| now - *at > FIRST_PAUSE)
                && cx.job.is_running()
                && cx.cluster.has_attachments(worker, &cx.job.program);
            if !is_due {
                continue;
            }
            let check =
                self.checks.start(worker, vec![file], &self.locality, cx.cluster.replicas());
            if !check.is_empty() {
                self.readers.asked.insert(worker, now);
                cx.enlist(worker);
                cx.cluster.send(worker, FromLeader::Check(cx.job.id, check));
            }
        }
    }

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
            && !is_restarting(&cx.cluster.workers()[worker], now)
            && !cx.job.is_inherited
        {
            let refused = readers.refused.entry(file).or_default();
            refused.by.insert(worker);
            refused.reason = why.to_string();
        }
    }

    /// Ends the pauses that are over, and notes if no worker is left that is trusted with the input.
    pub fn review_readers(&mut self, cx: &mut Context) {
        self.look_into_refusals(cx);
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
