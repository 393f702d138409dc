//! What a leader passes on about the draining workers, since the next one may never meet them.
//!
//! The catalog says neither which machine a worker is on, nor what it holds that the catalog has
//! forgotten. So a leader logs both for each draining worker that it has met. One that no leader has
//! vouched for since the latest cold start is taken to hold blobs that are set aside, until it joins or
//! an operator purges those.

use super::Cluster;
use sluice_catalog::{Change, SeenWorker};
use sluice_slots::NodeId;

impl Cluster {
    /// Whether the leader's list of a worker's blobs lacks none that could be wanted.
    pub(super) fn knows_blobs_of(&self, worker: NodeId) -> bool {
        let worker = &self.workers[worker];
        worker.since.is_some()
            || self.meta.seen_draining.get(&worker.name).is_some_and(|it| it.has_nothing_aside)
    }

    /// Proposes to note what has changed about the draining workers.
    pub fn note_draining_workers(&mut self) {
        if !self.proposed().any(|it| matches!(it, Change::SeenDraining(_))) {
            self.vouch_for_draining_workers(false);
        }
    }

    /// A purge also gives up what unknown workers may have set aside. It does not while a blob of the
    /// catalog lacks copies, since they may have been given one in a history that the log has lost.
    pub(super) fn purge_unknown_workers(&mut self) {
        if self
            .replicas
            .catalog_blobs()
            .chain(self.replicas.store_blobs())
            .all(|blob| self.is_confirmable(blob))
        {
            self.vouch_for_draining_workers(true);
        }
    }

    fn vouch_for_draining_workers(&mut self, is_purged: bool) {
        let news = self.workers.iter().filter(|(_, it)| it.draining).filter_map(|(id, worker)| {
            let has_nothing_aside = (is_purged || self.knows_blobs_of(id))
                && self.set_aside(id).chain(self.damaged_set_aside(id)).next().is_none();
            let seen = SeenWorker { machine: worker.machine.clone(), has_nothing_aside };
            let logged = self.meta.seen_draining.get(&worker.name).cloned().unwrap_or_default();
            (seen != logged).then(|| (worker.name.clone(), seen))
        });
        let news = Vec::from_iter(news);
        if !news.is_empty() {
            self.propose(Change::SeenDraining(news), None);
        }
    }
}
