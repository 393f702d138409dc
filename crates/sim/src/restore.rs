//! The loss of all the schedulers' recent history, while the workers keep running.

use crate::client::Client;
use crate::world::World;
use rand::Rng;
use sluice_coordinator::{Change, MetaState};
use sluice_protocol::{BlobId, JobId, Setting};
use std::collections::BTreeSet;

/// Ids that are issued after a cold start are at least this.
pub(crate) const FIRST_NEW_ID: u64 = 1 << 60;

impl World {
    /// Copies the metadata at one random moment, and takes the schedulers back to it at a later
    /// one: by a rollback of their disks, or by a restore onto empty ones. Every client then starts
    /// over, as its user would have it do.
    pub fn lose_history_once(&mut self) {
        let clients = self.nodes.iter().enumerate();
        let clients = Vec::from_iter(clients.filter_map(|(at, it)| Some((at, it.client.clone()?))));
        let (backup_after, lost) = (self.between(0, 15_000), self.between(0, 15_000));
        self.after(backup_after, move |world| {
            let (meta, ended) = (world.quorum.meta.clone(), world.checker.ended.clone());
            let known = BTreeSet::from_iter(world.checker.promised.keys().cloned());
            let plans = world.checker.plans.clone();
            world.after(lost, move |world| {
                world.checker.plans = plans;
                world.go_back(meta, ended, &known);
                world.restart_clients(clients);
            });
        });
    }

    fn go_back(&mut self, meta: MetaState, ended: BTreeSet<JobId>, known: &BTreeSet<String>) {
        let (is_rollback, outage) = (self.rng.random::<bool>(), self.between(0, 5000));
        let newer = self.checker.promised.extract_if(.., |name, _| !known.contains(name));
        let forgotten = BTreeSet::from_iter(newer.flat_map(|(_, blobs)| blobs));
        if !forgotten.is_empty() {
            self.marks.note("data set forgotten");
        }
        self.checker.attachments.retain(|job, _| known.contains(&format!("job-{job}")));
        (self.checker.forgotten, self.checker.ended) = (Some(forgotten), ended);
        if is_rollback {
            self.marks.note("schedulers rolled back");
            self.replace_schedulers(meta, None, outage);
        } else {
            self.marks.note("schedulers restored");
            self.replace_schedulers(MetaState::default(), Some(&meta), outage);
            // A restore turns expiry off, and the operator turns it on again.
            let keep = Setting::KeepOutputs(self.settings.keep_outputs);
            self.quorum.meta.apply(&Change::Configure(keep));
        }
    }

    fn restart_clients(&mut self, clients: Vec<(usize, Client)>) {
        for (node, client) in clients {
            self.kill(node);
            self.nodes[node].client = Some(client);
            self.start(node);
        }
    }

    /// Whether a blob may stay on a worker although nobody is promised it.
    pub fn may_be_set_aside(&self, blob: BlobId) -> bool {
        self.checker.forgotten.is_some() && blob.0 < FIRST_NEW_ID
    }
}
