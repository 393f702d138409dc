//! A compute-only worker may never return to be told of an erasure, so it is *wiped* when it stops.
//!
//! The log has such a worker as [unwiped](sluice_catalog::KnownWorkers::unwiped) before it gets any work. That ends only
//! on its own word that its pileups are gone, and not even then if it has blobs of reads from an earlier life as an
//! ordinary worker. Those are never wiped, since one may be a last copy.

use super::Cluster;
use sluice_catalog::{Change, RosterChange};
use sluice_protocol::{Attachment, BlobId, FromLeader};
use sluice_slots::NodeId;

impl Cluster {
    /// Tells a stopping worker to wipe itself, unless it has been told. No job may need it any more.
    pub fn order_wipe(&mut self, worker: NodeId) {
        if self.sessions.wiping.insert(worker) {
            self.send(worker, FromLeader::Wipe);
        }
    }

    /// Takes in a worker's word that it has obeyed. Returns whether it had been told to.
    pub fn note_wiped(&mut self, worker: NodeId) -> bool {
        if !self.sessions.wiping.contains(&worker) {
            return false;
        }
        if !self.may_have_blobs_of_reads(worker) {
            let name = self.workers[worker].name.clone();
            self.propose(Change::Roster(RosterChange::Wiped(name)), None);
        }
        true
    }

    fn may_have_blobs_of_reads(&self, worker: NodeId) -> bool {
        let is_trashed = |blob: &BlobId| self.trashes_with(*blob).any(|other| other == worker);
        let trashed = self.trashed_from(BlobId(0)).filter(is_trashed);
        let mut all = self.held_by(worker).chain(self.replicas.damaged_on(worker)).chain(trashed);
        all.any(|blob| self.may_be_of_reads(blob, worker))
    }

    /// Every worker is sent the jobs' attachments, such as references. Those are uploads, whose labels name no lanes.
    fn may_be_of_reads(&self, blob: BlobId, worker: NodeId) -> bool {
        let datasets = self.replicas.datasets_of(&[blob]);
        let is_attachment =
            datasets.is_ok_and(|names| names.iter().any(|name| Attachment::is_dataset(name)));
        match self.labels.of(blob, worker).map(|label| &label.lanes) {
            Some(Some(lanes)) => !lanes.is_empty(),
            Some(None) => !is_attachment && self.replicas.catalog_item(blob).is_some(),
            None => !is_attachment,
        }
    }
}
