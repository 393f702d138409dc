//! Whether blobs have been committed in a log that has parted from this one.
//!
//! If a scheduler is cloned while it runs, two leaders can have a quorum each, and neither makes a
//! cold start. To the one that wins, the other's commits would look like interrupted work. So a leader
//! tells every worker of each commit of blobs, before it tells the client, and a worker shows the latest
//! such [`Landmark`] whenever it joins. If this log has never had that blob, then no unknown blob that
//! is as old is taken for garbage. The worker keeps that landmark, so later leaders know it too.
//!
//! Two leaders of one term issue the same ids. So what such a worker holds, without this log having put
//! it there, may be another blob than the one that has its id here. That id is *ambiguous*, and only a
//! purge deletes any of its copies.
//!
//! After a cold start, or once this log has removed a blob with the landmark's id, no leader could tell
//! that the landmark is another log's. So the first one that can has the worker mark it as a [`RIVAL`]'s.

use super::Cluster;
use super::term::COUNTER_BITS;
use rustc_hash::FxHashSet;
use sluice_protocol::{BlobId, FromLeader, Inventory, Item, Landmark, NewLandmark};
use sluice_slots::NodeId;

/// Most workers show the same landmark. One that is left out here only stays with its worker for longer.
const MAX_PASSED: usize = 256;
/// No epoch has this bit. It is set in that of a landmark which is known to be another log's.
const RIVAL: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct Landmarks {
    /// That of this leader's latest commit.
    latest: Option<Landmark>,
    /// Until there is one, those that workers have shown and that it will take the place of.
    passed: Vec<Landmark>,
    /// Another log may have committed blobs with ids up to this one.
    doubted_up_to: Option<u64>,
    ambiguous: FxHashSet<BlobId>,
}

impl Landmarks {
    pub fn is_in_doubt(&self, blob: BlobId) -> bool {
        Some(blob.0) <= self.doubted_up_to
    }

    pub fn is_ambiguous(&self, blob: BlobId) -> bool {
        self.ambiguous.contains(&blob)
    }
}

impl Cluster {
    /// Tells the workers that these blobs have entered the catalog.
    pub(super) fn set_landmark(&mut self, gained: Vec<BlobId>) {
        // One from before a cold start may leave the catalog without a record of its removal.
        let newest = gained.into_iter().filter(|it| self.was_issued_since_cold_start(*it)).max();
        let Some(Item::Blob { blob, hash, .. }) =
            newest.and_then(|it| self.replicas.catalog_item(it))
        else {
            return;
        };
        let latest =
            Landmark { epoch: self.meta.id_offset, blob, hash, last_id: self.term.last_id() };
        let mut passed = std::mem::take(&mut self.landmarks.passed);
        passed.extend(self.landmarks.latest.replace(latest));
        let message = FromLeader::Landmark(NewLandmark { latest, passed });
        self.workers.ids().for_each(|worker| self.send(worker, message.clone()));
    }

    /// Takes in the landmarks of a worker that joins, before its blobs are counted.
    pub(super) fn check_landmarks(&mut self, worker: NodeId, inventory: &Inventory) {
        let (passed, missed): (Vec<Landmark>, Vec<Landmark>) =
            inventory.landmarks.iter().partition(|it| self.has_passed(it));
        for landmark in &missed {
            self.note_ambiguous_ids(worker, landmark, &inventory.blobs);
        }
        // The blobs of another epoch are set aside in any case.
        let current = missed.iter().filter(|it| it.epoch & !RIVAL == self.meta.id_offset);
        let last_id = current.map(|it| it.last_id).max();
        if last_id > self.landmarks.doubted_up_to {
            self.landmarks.doubted_up_to = last_id;
            tracing::warn!(
                worker = self.workers[worker].name,
                "another leader has made a commit that this log lacks, so older blobs that are \
                 unknown are set aside"
            );
        }
        match self.landmarks.latest {
            Some(latest) => self.send(worker, FromLeader::Landmark(NewLandmark { latest, passed })),
            None => {
                let all = &mut self.landmarks.passed;
                all.retain(|it| !passed.contains(it));
                all.extend(passed);
                all.truncate(MAX_PASSED);
            }
        }
    }

    fn note_ambiguous_ids(&mut self, worker: NodeId, missed: &Landmark, held: &[BlobId]) {
        let is_known = missed.epoch & RIVAL != 0;
        if !is_known && self.meta.may_have_forgotten_removal(missed.blob) {
            return;
        }
        let epoch = missed.epoch & !RIVAL;
        let issued = epoch..=missed.last_id;
        let is_strange =
            |it: &&BlobId| issued.contains(&it.0) && !self.replicas.is_held_by(**it, worker);
        self.landmarks.ambiguous.extend(held.iter().filter(is_strange));
        let first_id = self.term.first_id();
        let is_current = epoch == self.meta.id_offset;
        // A leader that has been deposed lacks the commits of later terms, which are no rival's.
        let is_later = is_current && missed.last_id >= first_id + (1 << COUNTER_BITS);
        if !is_known && !is_later {
            let (latest, passed) = (Landmark { epoch: epoch | RIVAL, ..*missed }, vec![*missed]);
            self.send(worker, FromLeader::Landmark(NewLandmark { latest, passed }));
        }
        // Whatever a worker says, most of this term's ids are left.
        if is_current && missed.last_id < first_id + (1 << (COUNTER_BITS - 2)) {
            self.term.skip_to(missed.last_id);
        }
    }

    /// One of another epoch that this log lacks is most likely one that a restore or a rollback has lost,
    /// and those leave no id to two blobs.
    fn has_passed(&self, landmark: &Landmark) -> bool {
        match self.replicas.catalog_item(landmark.blob) {
            Some(Item::Blob { hash, .. }) => hash == landmark.hash,
            _ if landmark.epoch & RIVAL != 0 => false,
            _ => landmark.epoch != self.meta.id_offset || self.meta.was_removed(landmark.blob),
        }
    }
}
