//! Jobs with attachments: what their clients and tasks do, and what is checked of them.

use crate::world::World;
use rand::Rng;
use sluice_protocol::*;

/// Repair keeps three copies of a blob and a spare, and leaves alone the one on a draining worker.
const MAX_COPIES_AT_REST: usize = 5;

impl World {
    /// Gives each client's job one or two attachments. Like the real client, it first submits, and
    /// uploads them when the leader says that they are missing.
    pub fn attach_to_every_job(&mut self) {
        for client in self.nodes.iter_mut().flat_map(|node| &mut node.client) {
            let Some(Request::Submit(spec)) = client.script.back_mut() else { continue };
            for index in 0..self.rng.random_range(1..3) {
                let job = spec.token.rsplit(':').next().unwrap_or_default();
                let name = format!("{}{job}-{index}", Attachment::DATASET_PREFIX);
                spec.program.attachments.push(Attachment::new(&index.to_string(), &name));
                let files = vec![("attachment".into(), self.rng.random_range(1..1_500_000))];
                client.attachments.push(crate::client::put(&name, files, Attachment::MAX_BYTES));
            }
        }
    }

    /// A worker must have been sent a job's attachments before it is given a task.
    pub fn check_attachments_came_first(&mut self, node: usize, order: &FromLeader) {
        let term = self.nodes[node].session.map(|session| self.sessions[session].term);
        match order {
            // An order that was on its way when the history was lost says nothing of this one.
            _ if term.is_some_and(|term| term <= self.checker.lost_term) => {}
            FromLeader::Open(job, program) if !program.attachments.is_empty() => {
                self.checker.attachments.insert(*job, program.attachments.clone());
            }
            FromLeader::Check(job, _) | FromLeader::Map(job, _) | FromLeader::Reduce(job, _) => {
                for blob in self.attached_blobs(*job) {
                    let machine = &self.nodes[node].machine;
                    assert!(
                        self.checker.synced[&blob].contains(machine),
                        "{machine} was given a task of job {job} before its attachment {blob}"
                    );
                }
            }
            _ => {}
        }
    }

    /// Every modelled task reads them, though a real worker reads them only once.
    pub fn read_attachments(&mut self, node: usize, job: JobId) -> Result<(), Failure> {
        for blob in self.attached_blobs(job) {
            if !self.worker(node).disk.blobs.contains(&blob) {
                self.marks.note("task found an attachment damaged");
                return Err(Failure::LostBlob(blob));
            }
        }
        Ok(())
    }

    pub fn check_attachment_is_unused(&self, dataset: &str) {
        assert!(!self.is_needed(dataset), "{dataset} was removed while a job or output needs it");
    }

    /// Describes an attachment that a cluster at rest should have removed, or have fewer copies of.
    pub fn leftover_attachment(&self) -> Option<String> {
        let mut stored = self.checker.promised.iter().filter(|it| Attachment::is_dataset(it.0));
        stored.find_map(|(name, blobs)| match self.machines_with(blobs[0]).len() {
            _ if !self.is_needed(name) => Some(format!("{name} is kept for nothing")),
            0..=MAX_COPIES_AT_REST => None,
            copies => Some(format!("{name} is still on {copies} machines")),
        })
    }

    fn is_needed(&self, dataset: &str) -> bool {
        let checker = &self.checker;
        checker.attachments.iter().any(|(job, attachments)| {
            attachments.iter().any(|attachment| attachment.dataset == dataset)
                && (!checker.ended.contains(job)
                    || checker.promised.contains_key(&format!("job-{job}")))
        })
    }

    fn attached_blobs(&self, job: JobId) -> Vec<BlobId> {
        let attachments = self.checker.attachments.get(&job).into_iter().flatten();
        attachments.map(|it| it.block.as_ref().expect("the job was accepted").blob).collect()
    }
}
