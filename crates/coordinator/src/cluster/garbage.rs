//! What becomes of a blob that nothing owns, and how one that is missed comes back.
//!
//! | the blob | is |
//! |---|---|
//! | is one that a user has removed | deleted, from the workers' trash too |
//! | was made for a job that this leader ran, and was not committed | deleted |
//! | was made for a cohort store of a file or an output that has been removed, and was not committed | deleted, even after a cold start |
//! | is a selection that an export has made for a client, under whichever leader | deleted |
//! | is a [stand-in](super::stand_ins) that the catalog does not have | set aside, until its own review has judged it |
//! | dates from before the latest cold start, and this log never had it | *set aside* |
//! | is any other: expired, surplus, or left by an earlier leader | moved to the trash |
//!
//! A blob that is set aside may belong to a data set that a rolled-back catalog has forgotten. It stays
//! where it is, unused, until an operator purges it or a newer catalog is restored. One in a trash
//! stays for [`KEEP_TRASH`], or until room is short, and is taken out if the catalog has it and it lacks
//! copies.
//!
//! A worker has *strayed* if it has served a leader in an epoch that this log lacks. That leader may
//! have confirmed a blob again which this log had removed before, so an earlier removal does not
//! name that worker's copy. It does name one that this leader was sending there at the time.

use super::Cluster;
use super::replicas::{Forgotten, Owner};
use crate::tuning::DISK_TIMEOUT;
use rustc_hash::FxHashMap;
use sluice_catalog::cohort::StoreChange;
use sluice_protocol::{BlobId, FromLeader, Inventory, Item, KEEP_TRASH, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// No other blob has the id of a selection. So any leader knows one, and that no data set has it. Those of version 6
/// lay among its stand-ins, and so are set aside like them.
const SELECTIONS: Range<u64> = 9 << 60..10 << 60;

/// What the workers may have in their trash. They do not say when they empty it.
#[derive(Default)]
pub(super) struct Trash {
    copies: BTreeMap<BlobId, BTreeMap<NodeId, Trashed>>,
    /// The workers that have strayed, each with the blobs that were removed on their way to it.
    strayed: FxHashMap<NodeId, BTreeSet<BlobId>>,
    /// When each worker last listed its trash. That replaces all that was believed of it before.
    listed: FxHashMap<NodeId, Time>,
    /// When the copies that must be gone by now were last forgotten.
    pruned: Time,
}

/// How far the catalog had come in naming blobs for deletion.
pub(super) struct Removals {
    last_run: Option<Range<BlobId>>,
    /// The first ids of the runs of withdrawn scratch.
    scratch: BTreeSet<BlobId>,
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
        self.trash.listed.insert(worker, self.now);
        for &blob in &inventory.trash {
            self.trash.note(blob, worker, self.now);
            if self.meta.was_removed(blob) || self.meta.is_withdrawn_scratch(blob) {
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
        self.discard(stand_ins, |_, _, _, _| true);
    }

    pub(super) fn removals(&self) -> Removals {
        let scratch = self.meta.withdrawn_scratch().map(|run| run.start).collect();
        Removals { last_run: self.meta.removed_runs().next(), scratch }
    }

    /// An erasure from a cohort store also names blobs in the trash or set aside. This has the next
    /// sweep look at those that were not named `before`.
    pub(super) fn suspect_removed_since(&mut self, before: Removals) {
        let removed =
            self.meta.removed_runs().take_while(|run| Some(run) != before.last_run.as_ref());
        let scratch =
            self.meta.withdrawn_scratch().filter(|run| !before.scratch.contains(&run.start));
        let mut runs = removed.chain(scratch).peekable();
        if runs.peek().is_some() {
            self.replicas.suspect_set_aside();
        }
        for run in runs {
            self.trash.copies.range(run).for_each(|(blob, _)| self.replicas.suspect(*blob));
        }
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
        garbage.retain(|id| self.is_unowned(*id) && self.is_accounted_for(*id));
        self.discard(garbage, Cluster::is_for_good);
        let now = self.now;
        if now - self.trash.pruned > KEEP_TRASH {
            self.trash.pruned = now;
            self.trash.copies.retain(|_, copies| {
                copies.retain(|_, trashed| now - trashed.since <= 2 * KEEP_TRASH);
                !copies.is_empty()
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
        self.discard(self.without_stand_ins_of_files(blobs), |_, _, _, _| true);
        self.purge_unknown_workers();
        let stores = self.meta.stores.values().filter(|store| !store.forgotten().is_empty());
        let retire =
            stores.map(|store| StoreChange::Retire(store.forgotten().clone()).of(store.id));
        Vec::from_iter(retire).into_iter().for_each(|change| self.propose(change, None));
    }

    /// The blobs that are set aside on this worker.
    pub fn set_aside(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        let held = self.replicas.plain_on(worker).map(|(id, _)| id);
        held.filter(|id| self.is_unowned(*id) && !self.is_accounted_for(*id))
    }

    /// The blobs that a lost history has moved to a trash, by worker.
    pub(super) fn unknown_in_trashes(&self) -> BTreeMap<NodeId, Vec<BlobId>> {
        let mut unknown = BTreeMap::<_, Vec<_>>::new();
        for &id in self.trash.copies.keys() {
            if self.is_unowned(id) && !self.is_accounted_for(id) {
                self.trashes_with(id)
                    .for_each(|worker| unknown.entry(worker).or_default().push(id));
            }
        }
        unknown
    }

    /// The blobs that are set aside, and of which a worker has only a damaged copy.
    pub(super) fn damaged_set_aside(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        let damaged = self.replicas.damaged_on(worker);
        damaged.filter(|id| self.is_unowned(*id) && !self.is_accounted_for(*id))
    }

    fn is_unowned(&self, id: BlobId) -> bool {
        self.replicas.owned_item(id).is_none() && self.uploads.containing(id).is_none()
    }

    /// Whether this log knows what the blob was for.
    fn is_accounted_for(&self, id: BlobId) -> bool {
        self.was_issued_since_cold_start(id)
            || self.meta.was_removed(id)
            || self.meta.has_expired(id)
            || SELECTIONS.contains(&id.0)
            || self.meta.is_withdrawn_scratch(id)
    }

    pub(super) fn was_issued_since_cold_start(&self, id: BlobId) -> bool {
        (self.meta.id_offset..=self.term.last_id()).contains(&id.0)
    }

    /// Whether a worker's copy is a job's own scratch, or the very blob that a user has removed.
    fn is_for_good(&self, id: BlobId, last_owner: Option<Owner>, worker: NodeId) -> bool {
        match last_owner {
            Some(Owner::Catalog) => self.meta.was_removed(id),
            Some(Owner::Flow(Flow::Job(_))) => self.was_issued_since_cold_start(id),
            _ if self.replicas.scratch.names(id, worker) => true,
            _ if SELECTIONS.contains(&id.0) || self.meta.is_withdrawn_scratch(id) => true,
            _ => {
                self.meta.was_removed(id)
                    && (self.meta.was_removed_for_good(id)
                        || self.trash.strayed.get(&worker).is_none_or(|sent| sent.contains(&id)))
            }
        }
    }

    fn discard(
        &mut self,
        blobs: BTreeSet<BlobId>,
        is_for_good: fn(&Cluster, BlobId, Option<Owner>, NodeId) -> bool,
    ) {
        let mut deleted = BTreeMap::<NodeId, Vec<_>>::new();
        let mut trashed = BTreeMap::<NodeId, Vec<_>>::new();
        for id in blobs {
            let Forgotten { holders, last_owner, hash, receiver } = self.replicas.forget(id);
            let hash = hash.or(self.meta.removed_hash(id)).or(self.replicas.scratch.hash(id));
            if let Some(receiver) = receiver.filter(|to| is_for_good(self, id, last_owner, *to)) {
                self.trash.strayed.entry(receiver).and_modify(|sent| _ = sent.insert(id));
            }
            let mut in_trash = self.trash.copies.remove(&id).unwrap_or_default();
            for worker in BTreeSet::from_iter(holders.iter().chain(in_trash.keys()).copied()) {
                if is_for_good(self, id, last_owner, worker) {
                    in_trash.remove(&worker);
                    deleted.entry(worker).or_default().push((id, hash));
                } else if holders.contains(&worker) {
                    trashed.entry(worker).or_default().push(id);
                }
            }
            self.trash.copies.extend((!in_trash.is_empty()).then_some((id, in_trash)));
        }
        deleted.into_iter().for_each(|(worker, all)| self.send(worker, FromLeader::Delete(all)));
        trashed.into_iter().for_each(|(worker, all)| self.move_to_trash(worker, all));
    }
}
