//! What a job holds against its tasks and against its workers.
//!
//! [`Failure::blame`] says whose fault a failure is, and [`Context::failed`] draws the consequences.
//!
//! | fault of | consequence |
//! |---|---|
//! | the job | The task loses a try. It is out of tries only once it has failed on different machines, since a machine with bad memory looks the same. |
//! | a machine, or the storage | No try is lost. The job [waits](super::waits) until that step succeeds somewhere. |
//!
//! A worker whose maps keep failing is *benched*: it gets no split of this job for a while. A job
//! can make its own tasks fail wherever it likes, so that never affects another job.

use super::context::Context;
use super::waits::Need;
use crate::tuning::*;
use sluice_protocol::*;
use sluice_slots::{NodeId, Port};
use std::collections::BTreeMap;
use std::time::Duration;

/// What has tries to lose.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    /// The map of the split that starts at this byte of this file.
    Map(u32, u64),
    Flushes,
    StageMaps(u32),
    Reduce(u32, Partition),
}

struct FailedTry {
    worker: NodeId,
    machine: Port,
    at: Time,
}

/// A pause that doubles with each failure in a row.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    failures: u32,
    until: Time,
}

impl Backoff {
    /// The tasks that fail during a pause were begun before it, and do not prolong it.
    pub fn fail(&mut self, now: Time) {
        if !self.is_pausing(now) {
            self.until = now + FIRST_PAUSE * (1 << self.failures.min(MAX_PAUSE_DOUBLINGS));
            self.failures += 1;
        }
    }

    pub fn is_pausing(&self, now: Time) -> bool {
        now < self.until
    }
}

#[derive(Default)]
pub(super) struct Faults {
    tries: BTreeMap<Task, Vec<FailedTry>>,
    /// The workers whose last map failed.
    bench: BTreeMap<NodeId, Backoff>,
    benched: Vec<NodeId>,
    /// How many of each worker's segments were found damaged since its outputs were last given up.
    damaged_segments: BTreeMap<NodeId, u32>,
    /// The workers whose outputs are all to be given up.
    pub doubted: Vec<NodeId>,
}

impl Faults {
    pub fn failures(&self, task: Task) -> usize {
        self.tries.get(&task).map_or(0, Vec::len)
    }

    pub fn failures_on(&self, task: Task, machine: Port) -> usize {
        self.tries.get(&task).into_iter().flatten().filter(|it| it.machine == machine).count()
    }

    pub fn is_benched(&self, worker: NodeId) -> bool {
        self.benched.contains(&worker)
    }

    /// Whether a worker's last map has failed.
    pub fn is_suspect(&self, worker: NodeId) -> bool {
        self.bench.contains_key(&worker)
    }

    /// Whether a worker is benched, and not for the first time. Others then take over its input.
    pub fn keeps_failing(&self, worker: NodeId) -> bool {
        self.is_benched(worker) && self.bench.get(&worker).is_some_and(|it| it.failures > 1)
    }

    pub fn bench(&mut self, worker: NodeId, now: Time) {
        self.bench.entry(worker).or_default().fail(now);
        self.review_bench(now);
    }

    /// Says whether any worker has come off the bench.
    pub fn review_bench(&mut self, now: Time) -> bool {
        let before = self.benched.len();
        let pausing = self.bench.iter().filter(|(_, it)| it.is_pausing(now));
        self.benched = pausing.map(|(worker, _)| *worker).collect();
        self.benched.len() < before
    }

    pub fn has_mapped(&mut self, worker: NodeId) {
        if !self.is_benched(worker) {
            self.bench.remove(&worker);
        }
    }

    /// Whoever kills a node may reach its tasks first, so their failures do not count.
    pub fn worker_left(&mut self, worker: NodeId, now: Time) {
        for tries in self.tries.values_mut() {
            tries.retain(|it| it.worker != worker || now - it.at > DYING_TIME);
        }
    }
}

impl Context<'_> {
    /// A task has failed on a worker. Returns how often it has, if it is now out of its `tries`.
    pub fn failed(
        &mut self,
        (task, tries): (Task, usize),
        need: Need,
        worker: NodeId,
        failure: &Failure,
    ) -> Option<usize> {
        if failure.blame() != Blame::Job {
            self.setback(need, worker, failure);
            return None;
        }
        let (at, workers) = (self.now(), self.cluster.workers());
        let failed = self.job.faults.tries.entry(task).or_default();
        failed.push(FailedTry { worker, machine: workers[worker].port, at });
        let mut by_machine = BTreeMap::<Port, usize>::new();
        failed.iter().for_each(|it| *by_machine.entry(it.machine).or_default() += 1);
        let failures = failed.len();
        if failures < tries {
            return None;
        }
        let usable = Vec::from_iter(workers.iter().filter_map(|(id, it)| {
            let has_files = self.cluster.has_attachments(id, &self.job.program);
            (it.can_send() && !it.draining && it.can_run(&self.job.program) && has_files)
                .then_some(it.port)
        }));
        let is_alone = by_machine.len() == 1 && usable.iter().all(|it| by_machine.contains_key(it));
        // No one machine can use up more than three quarters of the tries.
        let counted: usize = by_machine.values().map(|it| (*it).min(tries * 3 / 4)).sum();
        let is_widespread = by_machine.len() >= MAX_TRIES as usize
            || usable.iter().all(|it| by_machine.contains_key(it))
            || failures >= tries * MAX_TRIES as usize;
        if is_alone || (is_widespread && counted >= tries) {
            return Some(failures);
        }
        let name = &workers[worker].name;
        let reason = format!("waiting for another machine to try what fails on {name}: {failure}");
        self.job.waits.report(need, reason, Some(worker), at);
        None
    }

    /// Something has failed through no fault of the job.
    pub fn setback(&mut self, need: Need, worker: NodeId, failure: &Failure) {
        let name = &self.cluster.workers()[worker].name;
        let what = match (failure.blame(), failure) {
            // The wait for a file begins when the cluster is found to lack it.
            (Blame::Job | Blame::Nobody, _) | (_, Failure::LacksFile(..)) => return,
            (_, Failure::Disk(_)) => "room on the workers' disks",
            (Blame::Machine, _) => "a worker whose work can be trusted",
            (Blame::Storage, _) => "input that cannot be read",
        };
        let reason = format!("waiting for {what} ({name}: {failure})");
        self.job.waits.report(need, reason, Some(worker), self.cluster.now());
    }

    /// A segment that this worker made or kept was found damaged. If that keeps happening, all of
    /// its outputs are given up at once, and others get its work.
    pub fn blame_for_damage(&mut self, worker: NodeId) {
        let (now, faults) = (self.now(), &mut self.job.faults);
        let found = faults.damaged_segments.entry(worker).or_default();
        *found += 1;
        if *found < MAX_TRIES {
            return;
        }
        *found = 0;
        faults.doubted.push(worker);
        let others = self.cluster.workers().schedulable_for(now, &self.job.program);
        match others.filter(|(id, _)| *id != worker && !faults.is_benched(*id)).count() {
            0 => {}
            // It is still needed for the second copy of the output.
            1 => {
                let until = now + (now - self.job.started).min(MAX_DAMAGE_PAUSE);
                faults.bench.insert(worker, Backoff { failures: MAX_PAUSE_DOUBLINGS, until });
                faults.review_bench(now);
            }
            _ => self.cluster.quarantine(worker, "its segments keep turning out damaged"),
        }
        self.reconcile_in(Duration::ZERO);
    }
}
