//! Carries out the [fate](sluice_catalog::MetaState::fate) of each blob that nothing owns, and brings back from the trash
//! one that is missed.
//!
//! A blob stays in a trash for [`KEEP_TRASH`], or until room is short. Two kinds of blob have no label. A selection that an
//! export has made is deleted, and [stand-ins](super::stand_ins) have a review of their own.

use super::Cluster;
use crate::tuning::DISK_TIMEOUT;
use rustc_hash::FxHashMap;
use sluice_catalog::blobs::{BlobChange, Fate, Issued, Sighting};
use sluice_catalog::cohort::StoreChange;
use sluice_catalog::{Change, StandIn};
use sluice_protocol::{BlobId, FromLeader, Inventory, Item, KEEP_TRASH, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// No other blob has the id of a selection. So any leader knows one, and that no data set has it. Those of version 6
/// lay among its stand-ins, and so are set aside like them.
const SELECTIONS: Range<u64> = 9 << 60..10 << 60;

/// What the workers may have in their trash. They do not say when they empty it.
#[derive(Default)]
pub(super) struct Trash {
    copies: BTreeMap<BlobId, BTreeMap<NodeId, Trashed>>,
    /// The workers that have [strayed](Sighting::has_strayed), each with the blobs that were removed on their way to it.
    strayed: FxHashMap<NodeId, BTreeSet<BlobId>>,
    /// When each worker last listed its trash. That replaces all that was believed of it before.
    listed: FxHashMap<NodeId, Time>,
    /// When the copies that must be gone by now were last forgotten.
    pruned: Time,
}

struct Trashed {
    /// It has been there since then at least.
    since: Time,
    /// When the worker was asked for it. One that does not answer has no sound copy.
    asked: Option<Time>,
}

impl Trash {
    fn note(&mut self, blob: BlobId, worker: NodeId, since: Time) {
        let trashed = Trashed { since, asked: None };
        self.copies.entry(blob).or_default().insert(worker, trashed);
    }
}

impl Cluster {
    /// A number for a try of an export, which is also the id of any blob that it makes.
    pub fn fresh_export_id(&mut self) -> u64 {
        SELECTIONS.start + self.fresh_id() % (SELECTIONS.end - SELECTIONS.start)
    }

    /// Takes in the trash of a worker that joins, once its blobs are counted.
    pub(super) fn note_trash(&mut self, worker: NodeId, inventory: &Inventory) {
        match inventory.epochs.iter().all(|epoch| self.meta.has_had_epoch(*epoch)) {
            true => self.trash.strayed.remove(&worker),
            false => self.trash.strayed.insert(worker, BTreeSet::new()),
        };
        self.labels.note_inventory(worker, &inventory.labels);
        self.trash.listed.insert(worker, self.now);
        for &blob in &inventory.trash {
            self.trash.note(blob, worker, self.now);
            if self.fate(blob, worker, true) == Fate::Unlink {
                self.replicas.suspect(blob);
            }
        }
        // A blob with other holders waits for the next review, since those may be about to join.
        let is_lost = |blob: &&BlobId| self.replicas.holders(**blob).is_empty();
        self.recover(inventory.trash.iter().filter(is_lost).copied().collect());
    }

    /// Asks for the blobs in the trash that the catalog has, and that lack copies.
    pub(super) fn recover_from_trash(&mut self) {
        let mut blobs = Vec::from_iter(
            self.replicas
                .catalog_blobs()
                .filter(|blob| self.may_be_in_trash(*blob) && !self.has_given_way(*blob)),
        );
        blobs.sort_unstable();
        self.recover(blobs);
    }

    pub(super) fn has_strayed(&self, worker: NodeId) -> bool {
        self.trash.strayed.contains_key(&worker)
    }

    pub(super) fn may_be_in_trash(&self, blob: BlobId) -> bool {
        self.trash.copies.contains_key(&blob)
    }

    /// The workers from whose trash a blob may still come back.
    pub(super) fn trashes_with(&self, blob: BlobId) -> impl Iterator<Item = NodeId> {
        let copies = self.trash.copies.get(&blob).into_iter().flatten();
        let hopeful = copies.filter(|(worker, Trashed { since, asked })| {
            self.trash.listed.get(worker) <= Some(since)
                && asked.is_none_or(|asked| {
                    !self.workers[**worker].up || self.now - asked < DISK_TIMEOUT
                })
        });
        hopeful.map(|(worker, _)| *worker)
    }

    /// The blobs that may be in some trash, from this id on.
    pub(super) fn trashed_from(&self, first: BlobId) -> impl Iterator<Item = BlobId> {
        self.trash.copies.range(first..).map(|(blob, _)| *blob)
    }

    /// Deletes the stand-ins of files that users have removed, from the trash too.
    pub(super) fn delete_for_good(&mut self, stand_ins: BTreeSet<BlobId>) {
        self.discard(stand_ins, |_, _, _, _| Fate::Unlink);
    }

    /// Has the next sweep look at the blobs with these ids that lie in a trash.
    pub(super) fn suspect_among(&mut self, ids: Range<u64>) {
        let ids = BlobId(ids.start)..BlobId(ids.end);
        for (&blob, copies) in self.trash.copies.range(ids) {
            if copies.keys().any(|worker| self.fate(blob, *worker, true) == Fate::Unlink) {
                self.replicas.suspect(blob);
            }
        }
    }

    /// The same for all ids and for what is set aside, after a removal or an erasure.
    pub(super) fn suspect_all(&mut self) {
        self.suspect_among(0..u64::MAX);
        self.replicas.suspect_set_aside();
    }

    pub(super) fn recover(&mut self, blobs: Vec<BlobId>) {
        let mut orders = BTreeMap::<NodeId, Vec<_>>::new();
        for blob in blobs {
            let Some(Item::Blob { hash, .. }) = self.replicas.catalog_item(blob) else { continue };
            if self.is_complete(blob) {
                continue;
            }
            for (&worker, trashed) in self.trash.copies.get_mut(&blob).into_iter().flatten() {
                if self.workers[worker].up
                    && !self.replicas.is_held_by(blob, worker)
                    && trashed.asked.is_none()
                {
                    trashed.asked = Some(self.now);
                    orders.entry(worker).or_default().push((blob, hash));
                }
            }
        }
        orders.into_iter().for_each(|(worker, all)| self.send(worker, FromLeader::Recover(all)));
    }

    /// Has a worker move copies to its trash, which are no longer counted.
    pub(super) fn move_to_trash(&mut self, worker: NodeId, blobs: Vec<BlobId>) {
        blobs.iter().for_each(|blob| self.trash.note(*blob, worker, self.now));
        self.send(worker, FromLeader::Trash(blobs));
    }

    /// Gets rid of the blobs that are known to be garbage. A holder that is down is dealt with when it
    /// lists them again.
    pub fn sweep(&mut self) {
        let mut garbage = self.replicas.take_unowned();
        // A job on a store may be stopped while its commit is on its way into the log.
        for part in self.log.pending().flat_map(|(change, _)| change.store_blobs()) {
            if garbage.remove(&part.blob) {
                self.replicas.suspect(part.blob);
            }
        }
        garbage.retain(|id| self.is_unowned(*id) && !StandIn::has_id(*id));
        self.discard(garbage, Cluster::fate);
        let now = self.now;
        if now - self.trash.pruned > KEEP_TRASH {
            self.trash.pruned = now;
            self.trash.copies.retain(|_, copies| {
                copies.retain(|_, trashed| now - trashed.since <= 2 * KEEP_TRASH);
                !copies.is_empty()
            });
            self.labels.prune(|ids| {
                let first = BlobId(ids.start);
                (self.meta.was_removed(first) || self.meta.has_expired(first))
                    && self.trash.copies.range(first..BlobId(ids.end)).next().is_none()
            });
        }
    }

    /// Deletes the blobs that are set aside, those in the trash that nothing owns, and stores' forgotten members.
    pub fn purge(&mut self) {
        let all_on = |worker| self.set_aside(worker).chain(self.damaged_set_aside(worker));
        let is_garbage =
            |id: &BlobId| self.is_unowned(*id) && self.replicas.holders(*id).is_empty();
        let trashed = self.trash.copies.keys().copied().filter(is_garbage);
        let blobs = self.workers.ids().flat_map(all_on).chain(trashed).collect();
        self.discard(self.without_stand_ins_of_files(blobs), |_, _, _, _| Fate::Unlink);
        self.propose(Change::Blobs(BlobChange::Purge), None);
        self.purge_unknown_workers();
        let stores = self.meta.stores.values().filter(|store| !store.forgotten().is_empty());
        let retire = stores.map(|store| StoreChange::Retire(store.forgotten()).of(store.id));
        Vec::from_iter(retire).into_iter().for_each(|change| self.propose(change, None));
    }

    /// The blobs that are set aside on this worker.
    pub fn set_aside(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        let held = self.replicas.plain_on(worker).map(|(id, _)| id);
        held.filter(move |id| self.is_set_aside(*id, worker, false))
    }

    /// The blobs that a lost history has moved to a trash, by worker.
    pub(super) fn unknown_in_trashes(&self) -> BTreeMap<NodeId, Vec<BlobId>> {
        let mut unknown = BTreeMap::<_, Vec<_>>::new();
        for &id in self.trash.copies.keys() {
            for worker in
                self.trashes_with(id).filter(|worker| self.is_set_aside(id, *worker, true))
            {
                unknown.entry(worker).or_default().push(id);
            }
        }
        unknown
    }

    /// How many of those have owners that this log never knew. It may not know their lanes either.
    pub(super) fn trash_of_lost_histories(&self) -> usize {
        let is_unknown =
            |blob: &BlobId| !StandIn::has_id(*blob) && self.meta.owner_of(*blob).is_none();
        self.unknown_in_trashes().into_values().flatten().filter(is_unknown).count()
    }

    /// The blobs that are set aside, and of which a worker has only a damaged copy.
    pub(super) fn damaged_set_aside(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        let damaged = self.replicas.damaged_on(worker);
        damaged.filter(move |id| self.is_set_aside(*id, worker, false))
    }

    pub fn has_untraced_trash(&self) -> bool {
        self.trash.copies.keys().any(|blob| self.meta.is_of_untraced_output(*blob))
    }

    fn is_unowned(&self, id: BlobId) -> bool {
        self.replicas.owned_item(id).is_none() && self.uploads.containing(id).is_none()
    }

    fn is_set_aside(&self, id: BlobId, worker: NodeId, is_in_trash: bool) -> bool {
        self.is_unowned(id) && self.fate(id, worker, is_in_trash) == Fate::SetAside
    }

    pub(super) fn was_issued_since_cold_start(&self, id: BlobId) -> bool {
        (self.meta.id_offset..=self.term.last_id()).contains(&id.0)
    }

    /// What becomes of a worker's copy of a blob, if nothing owns that.
    fn fate(&self, blob: BlobId, worker: NodeId, is_in_trash: bool) -> Fate {
        if SELECTIONS.contains(&blob.0) {
            return Fate::Unlink;
        } else if StandIn::has_id(blob) {
            return Fate::SetAside;
        }
        let issued = if !self.was_issued_since_cold_start(blob) {
            Issued::BeforeColdStart
        } else if blob.0 < self.term.first_id() {
            Issued::ByEarlierLeader
        } else {
            Issued::ByThisLeader
        };
        let label = self.labels.of(blob, worker).map(|label| &**label);
        let has_strayed = self.trash.strayed.get(&worker).is_some_and(|sent| !sent.contains(&blob));
        self.meta.fate(&Sighting { blob, label, issued, is_in_trash, has_strayed })
    }

    /// Has each copy of these blobs meet its fate, which is told by its blob, its worker and whether it is in the trash.
    fn discard(
        &mut self,
        blobs: BTreeSet<BlobId>,
        fate: fn(&Cluster, BlobId, NodeId, bool) -> Fate,
    ) {
        let mut deleted = BTreeMap::<_, Vec<_>>::new();
        let mut trashed = BTreeMap::<NodeId, Vec<_>>::new();
        for id in blobs {
            let hash = self.replicas.former_hash(id);
            let holders = BTreeSet::from_iter(self.replicas.all_with(id));
            let mut in_trash = self.trash.copies.remove(&id).unwrap_or_default();
            for worker in BTreeSet::from_iter(holders.iter().chain(in_trash.keys()).copied()) {
                let is_held = holders.contains(&worker);
                match fate(self, id, worker, !is_held) {
                    Fate::SetAside => continue,
                    Fate::Trash => trashed.entry(worker).or_default().extend(is_held.then_some(id)),
                    Fate::Unlink => {
                        in_trash.remove(&worker);
                        let owner = self.labels.of(id, worker).map(|label| label.owner);
                        deleted.entry((worker, owner)).or_default().push((id, hash));
                    }
                }
                self.replicas.forget_copy_on(id, worker);
            }
            self.trash.copies.extend((!in_trash.is_empty()).then_some((id, in_trash)));
            if self.replicas.all_with(id).next().is_none()
                && let Some(receiver) = self.replicas.forget(id)
                && self.meta.was_removed(id)
            {
                self.trash.strayed.entry(receiver).and_modify(|sent| _ = sent.insert(id));
            }
        }
        for ((worker, owner), blobs) in deleted {
            self.send(worker, FromLeader::Delete(owner, blobs));
        }
        for (worker, blobs) in trashed.into_iter().filter(|(_, blobs)| !blobs.is_empty()) {
            self.move_to_trash(worker, blobs);
        }
    }
}
