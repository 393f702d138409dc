//! Which workers lack a file that a job's tasks need.
//!
//! A task that cannot find an [`OnDemand`] file fails with [`Failure::LacksFile`]. Its worker then
//! gets no task that needs the file, until it holds all of the file's blocks and has been told so.
//!
//! If that takes long, the job does without the worker. A job that is left with nothing to do has its
//! workers look again from time to time, since a mount may only have been late.

use super::Cluster;
use crate::tuning::MISSING_FILE_GRACE;
use sluice_protocol::*;
use sluice_slots::{Flow, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// The workers that wait for each file, by its data set and the job whose task found it missing.
pub(super) type MissingFiles = BTreeMap<(String, JobId), Missing>;

pub(super) struct Missing {
    workers: BTreeSet<NodeId>,
    /// When the job first found it missing, and when its workers last began to look for it.
    since: Time,
    looked: Time,
}

impl Cluster {
    /// Whether a worker has all that it needs to run a program's code.
    pub fn has_attachments(&self, worker: NodeId, program: &Program) -> bool {
        let mut blocks = program.attachments.iter().filter_map(|it| it.block.as_ref());
        let mut lacked = self.missing_files().filter(|(.., workers)| workers.contains(&worker));
        blocks.all(|block| self.replicas.is_held_by(block.blob, worker))
            && !lacked.any(|(name, ..)| program.on_demand.iter().any(|it| it.dataset == name))
    }

    /// Whether a job's attachments are on as many machines as its output needs. It cannot be fetched
    /// without them.
    pub fn are_attachments_durable(&self, spec: &JobSpec) -> bool {
        let mut blocks = spec.program.attachments.iter().flat_map(|it| &it.block);
        blocks.all(|it| {
            self.is_confirmable(it.blob) || self.has_copies(it.blob, spec.copies.confirmed_at())
        })
    }

    /// Whether a worker can be left with tasks of a program.
    pub fn can_work_on(&self, worker: NodeId, program: &Program) -> bool {
        self.workers[worker].can_work(self.now) && self.workers[worker].can_run(program)
    }

    pub fn missing_files(&self) -> impl Iterator<Item = (&str, JobId, &BTreeSet<NodeId>)> {
        let missing = self.missing_files.iter().filter(|(_, it)| !it.workers.is_empty());
        missing.map(|((name, job), it)| (name.as_str(), *job, &it.workers))
    }

    /// The files of a program that a worker is waiting for, and that only its client can supply.
    pub fn wanted_from_client(&self, program: &Program) -> Vec<OnDemand> {
        let is_wanted = |file: &&OnDemand| {
            self.missing_files().any(|(name, ..)| name == file.dataset)
                && self.needs_upload(&file.dataset)
        };
        program.on_demand.iter().filter(is_wanted).cloned().collect()
    }

    /// Whether an on-demand file was never uploaded, or has a block that is on no worker which is up.
    pub fn needs_upload(&self, dataset: &str) -> bool {
        let is_lost = |block: &Block| {
            !self.replicas.holders(block.blob).iter().any(|id| self.workers[*id].up)
        };
        let attached = self.meta.attached(dataset);
        attached.is_none_or(|(_, blocks)| self.is_settled() && blocks.iter().any(is_lost))
    }

    /// Notes that a task of `job` did not find the file with this hash on `worker`.
    pub fn note_missing(&mut self, job: JobId, worker: NodeId, hash: ContentHash) {
        let files = self.open_jobs.get(&job).map_or(&[][..], |spec| &spec.program.on_demand);
        if let Some(file) = files.iter().find(|file| file.hash == hash) {
            let new = Missing { workers: BTreeSet::new(), since: self.now, looked: self.now };
            self.missing_files
                .entry((file.dataset.clone(), job))
                .or_insert(new)
                .workers
                .insert(worker);
        }
    }

    /// Has a job's workers look again for the files that cannot be sent to them, if that is due.
    pub fn look_for_files_again(&mut self, job: JobId) {
        let mut all = std::mem::take(&mut self.missing_files);
        for ((dataset, of), missing) in &mut all {
            if *of == job
                && self.now - missing.looked > MISSING_FILE_GRACE
                && self.needs_upload(dataset)
            {
                missing.looked = self.now;
                missing.workers.clear();
            }
        }
        self.missing_files = all;
    }

    /// Tells the workers whose files have arrived, ends the wait of those that have left or whose job
    /// has ended, and notes which have waited too long. Returns whether anything has changed.
    pub fn review_waits_for_files(&mut self) -> bool {
        if self.missing_files.is_empty() {
            return false;
        }
        let (mut all, mut has_changed) = (std::mem::take(&mut self.missing_files), false);
        let grace = MISSING_FILE_GRACE.min(self.settings.input_timeout / 3);
        let mut overdue = BTreeMap::<NodeId, Vec<String>>::new();
        all.retain(|(dataset, job), Missing { workers, since, .. }| {
            let waiting = workers.len();
            let is_running = self.table.is_open(Flow::Job(*job));
            workers.retain(|&id| is_running && self.workers[id].up && !self.attach(id, dataset));
            has_changed |= workers.len() < waiting;
            if self.now - *since > grace {
                workers.iter().for_each(|id| overdue.entry(*id).or_default().push(dataset.clone()));
            }
            is_running
        });
        self.missing_files = all;
        for id in self.workers.ids() {
            let lacked = overdue.remove(&id).unwrap_or_default();
            has_changed |= self.workers[id].does_without != lacked;
            self.workers[id].does_without = lacked;
        }
        has_changed
    }

    /// If a worker holds all the blocks of a file, tells it so and returns true.
    fn attach(&mut self, worker: NodeId, dataset: &str) -> bool {
        let Some((bytes, blocks)) = self.meta.attached(dataset) else { return false };
        let has_all = blocks.iter().all(|block| self.replicas.is_held_by(block.blob, worker));
        if has_all {
            let file = Attached { dataset: dataset.into(), bytes, blocks: blocks.to_vec() };
            self.send(worker, FromLeader::Attach(file));
        }
        has_all
    }
}
