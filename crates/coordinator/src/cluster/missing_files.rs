//! Which workers lack a file that a job's tasks need.
//!
//! A task that cannot find an [`OnDemand`] file fails with [`Failure::LacksFile`]. Its worker then
//! gets no task that needs the file, until it holds all of the file's blocks and has been told so.

use super::Cluster;
use crate::network::{Flow, NodeId};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The workers that wait for each file, by its data set and the job whose task found it missing.
pub(super) type MissingFiles = BTreeMap<(String, JobId), BTreeSet<NodeId>>;

impl Cluster {
    /// Whether a worker has all that it needs to run a program's code.
    pub fn has_attachments(&self, worker: NodeId, program: &Program) -> bool {
        let mut blocks = program.attachments.iter().filter_map(|it| it.block.as_ref());
        let mut lacked = self.missing_files().filter(|(.., workers)| workers.contains(&worker));
        blocks.all(|block| self.replicas.is_held_by(block.blob, worker))
            && !lacked.any(|(name, ..)| program.on_demand.iter().any(|it| it.dataset == name))
    }

    pub fn missing_files(&self) -> impl Iterator<Item = (&str, JobId, &BTreeSet<NodeId>)> {
        self.missing_files.iter().map(|((name, job), workers)| (name.as_str(), *job, workers))
    }

    /// The files of a program that a worker is waiting for, and that only its client can supply.
    pub fn wanted_from_client(&self, program: &Program) -> Vec<OnDemand> {
        let is_wanted = |file: &&OnDemand| {
            self.missing_files().any(|(name, ..)| name == file.dataset)
                && self.meta.attached(&file.dataset).is_none()
        };
        program.on_demand.iter().filter(is_wanted).cloned().collect()
    }

    /// Notes that a task of `job` did not find the file with this hash on `worker`.
    pub fn note_missing(&mut self, job: JobId, worker: NodeId, hash: ContentHash) {
        let files = self.meta.jobs.get(&job).map_or(&[][..], |it| &it.spec.program.on_demand);
        if let Some(file) = files.iter().find(|file| file.hash == hash) {
            self.missing_files.entry((file.dataset.clone(), job)).or_default().insert(worker);
        }
    }

    /// Tells the workers whose files have arrived, and ends the wait of those that have left or
    /// whose job has ended. Returns whether any wait has ended.
    pub fn end_waits_for_files(&mut self) -> bool {
        let (mut missing, mut has_ended_any) = (std::mem::take(&mut self.missing_files), false);
        missing.retain(|(dataset, job), workers| {
            let waiting = workers.len();
            let is_running = self.table.is_open(Flow::Job(*job));
            workers.retain(|&id| is_running && self.workers[id].up && !self.attach(id, dataset));
            has_ended_any |= workers.len() < waiting;
            !workers.is_empty()
        });
        self.missing_files = missing;
        has_ended_any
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
