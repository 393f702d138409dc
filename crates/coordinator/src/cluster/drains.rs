//! When a draining worker may be wiped, and what a leader passes on about it, since the next one may never
//! meet it.
//!
//! It is *drained* when all of its data has enough copies without it, in two racks if there are several, and
//! those have been read since the drain began.
//!
//! The catalog says neither which machine a worker is on, nor what it holds that the catalog has
//! forgotten. So a leader logs both for each draining worker that it has met. One that no leader has
//! vouched for since the latest cold start is taken to hold blobs that are set aside, until it joins or
//! an operator purges those.

use super::Cluster;
use super::copies::Standing;
use sluice_catalog::{Change, Entry, SeenWorker};
use sluice_protocol::{BlobId, Copies, DataFile, DeclaredCopies, Time, Unproved};
use sluice_slots::NodeId;
use std::time::Duration;

/// Whether any blob lacks copies. That is found out only while a worker that drains is without one of its disks.
#[derive(Default)]
pub(super) struct Drains {
    /// When all were last counted, if none did.
    all_had_copies: Option<Time>,
    count_at: Time,
}

impl Cluster {
    /// Whether a worker's disks may be wiped.
    pub fn is_drained_of_data(&self, worker: NodeId) -> bool {
        let mut files = self.meta.datasets.values().flat_map(Entry::kept_files);
        self.workers[worker].draining
            && self.knows_blobs_of(worker)
            && self
                .held_by(worker)
                .chain(self.replicas.damaged_on(worker))
                .all(|blob| self.is_complete(blob))
            && files.all(|file| self.can_spare(worker, file))
            && self.to_prove_for(worker).all(|(blob, since)| self.is_proved(blob, since))
    }

    /// The workers that are to stay, and have read their own copies of a file.
    pub(super) fn sure_adopters(&self, file: &DataFile) -> impl Iterator<Item = NodeId> {
        self.adopters(file, Cluster::is_sure_of_copy).filter(|id| self.workers[*id].is_staying())
    }

    /// Whether a file can do without any copy that a worker has adopted.
    ///
    /// A copy that differs from the others, or has yet to be compared with them, may be the only right one. A
    /// stand-in counts as the second copy, but the file's owner must be left one that she can open herself. Those who
    /// mount a file from this worker have none.
    fn can_spare(&self, worker: NodeId, file: &DataFile) -> bool {
        let (own, Unproved { copies, differing, rewritten, .. }) =
            (&self.workers[worker].name, &file.unproved);
        let is_gone =
            |copy: &(String, _)| copy.0 != *own || self.has_deleted_copy(worker, file, copy);
        if differing.contains(own)
            || rewritten.iter().any(|(name, ..)| name == own)
            || file.served_by.iter().flatten().any(|name| name == own)
        {
            return false;
        } else if file.on_shared_storage || file.adopted_copies().all(is_gone) {
            return true;
        } else if copies.iter().any(|(name, _)| name == own) {
            return false;
        }
        let mut machines = self.sure_adopters(file).map(|id| self.workers[id].machine.as_str());
        let own_machine = match self.workers[worker].machine.as_str() {
            // It is not known, so it may be that of any one of the others.
            "" => machines.next(),
            own => Some(own),
        };
        let stand_in = self.meta.stand_ins.of(file).into_iter();
        let proved =
            stand_in.flat_map(|own| self.proved_holders(own.blob, self.drain_began(worker)));
        let copies =
            self.counted(Standing::Lasting, self.sure_adopters(file).chain(proved)).copies();
        let needed =
            if file.declared_copies == DeclaredCopies::One { 1 } else { Copies::MIN.into() };
        machines.any(|machine| Some(machine) != own_machine) && copies >= needed
    }

    /// The stand-ins of the files that a worker has adopted.
    pub(super) fn stand_ins_for(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        self.replicas.stand_ins().filter(move |blob| {
            let mut copies =
                self.stand_ins.files_of(*blob).iter().flat_map(DataFile::adopted_copies);
            copies.any(|(name, _)| *name == self.workers[worker].name)
        })
    }

    /// Whether the leader's list of a worker's blobs lacks none that could be wanted. A disk that it does
    /// without may be whole, and may have any.
    fn knows_blobs_of(&self, id: NodeId) -> bool {
        let worker = &self.workers[id];
        if worker.since.is_none() {
            return self
                .meta
                .seen_draining
                .get(&worker.name)
                .is_some_and(|seen| seen.has_nothing_aside);
        }
        (worker.failed_disks == 0 || self.drains.all_had_copies > worker.since)
            && !self.replicas.vanished_from(id).any(|blob| self.lacks_copies(blob))
    }

    fn all_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.replicas.catalog_blobs().chain(self.replicas.store_blobs())
    }

    fn count_copies_for_missing_disks(&mut self) {
        if !self.workers.iter().any(|(_, worker)| worker.draining && worker.failed_disks > 0) {
            self.drains = Drains::default();
        } else if self.now >= self.drains.count_at {
            let mut counted = 0;
            let all_have =
                self.all_blobs().inspect(|_| counted += 1).all(|blob| self.is_confirmable(blob));
            // However many blobs there are, this takes a small part of the leader's time.
            let count_at = self.now + Duration::from_micros(20) * counted;
            self.drains = Drains { all_had_copies: all_have.then_some(self.now), count_at };
        }
    }

    /// Proposes to note what has changed about the draining workers.
    pub fn note_draining_workers(&mut self) {
        self.count_copies_for_missing_disks();
        if !self.proposed().any(|it| matches!(it, Change::SeenDraining(_))) {
            self.vouch_for_draining_workers(false);
        }
    }

    /// A purge also gives up what unknown workers may have set aside. It does not while a blob of the
    /// catalog lacks copies, since they may have been given one in a history that the log has lost.
    pub(super) fn purge_unknown_workers(&mut self) {
        if self.all_blobs().all(|blob| self.is_confirmable(blob)) {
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
