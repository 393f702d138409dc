//! Looks among the blobs that are set aside or in a trash for batches that can take the place of some that cannot be read.
//!
//! After a restore or a rollback, the catalog may name batches that were merged or rewritten since. The workers
//! are then asked for the labels of the blobs that it does not know. A batch that is whole, and has a member who is
//! missed, was carved out of one or succeeds one, is [taken in](Store::finding).

use crate::cluster::Cluster;
use crate::cluster::examinations::Examined;
use crate::tuning::RECORD_HOLDERS_EVERY;
use sluice_catalog::Change;
use sluice_catalog::blobs::{BlobChange, Maker};
use sluice_catalog::cohort::Store;
use sluice_protocol::{
    BlobId, ContentHash, Finding, LEDGER, LabelledBlob, Question, Time, id_ranges,
};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// This bounds a worker's answer.
const BLOBS_ASKED_AT_ONCE: usize = 256;

#[derive(Default)]
pub(super) struct Search {
    next_round: Time,
    /// Whether the last round has missed something, and so has had every worker asked.
    has_asked: bool,
    /// The blobs that each worker has yet to be asked about, and its present examination.
    asking: BTreeMap<NodeId, (Vec<BlobId>, u64)>,
    listed: BTreeMap<NodeId, BTreeSet<BlobId>>,
    /// By their batches.
    found: BTreeMap<ContentHash, BTreeMap<BlobId, LabelledBlob>>,
}

impl Cluster {
    /// Whether a store may be about to get back members that it cannot read now.
    pub fn may_find_members(&self, store: &Store) -> bool {
        !self.homes.search.asking.is_empty() || self.best_find(store).is_some()
    }

    /// Whether what a store misses has yet to be looked for, or has just been found.
    pub(super) fn is_search_open(&self) -> bool {
        let may_find = |store| self.may_find_members(store);
        self.meta.id_offset != 0
            && (!self.homes.search.has_asked || self.meta.stores.values().any(may_find))
    }

    pub(super) fn search_for_batches(&mut self) {
        for (worker, (left, number)) in std::mem::take(&mut self.homes.search.asking) {
            match self.take_examined(number) {
                None => _ = self.homes.search.asking.insert(worker, (left, number)),
                Some(Examined::Done(findings)) => {
                    for finding in findings {
                        let Finding::Batch(Some(blob)) = finding else { continue };
                        let batch = self.homes.search.found.entry(blob.batch).or_default();
                        batch.insert(blob.part.blob, *blob);
                    }
                    self.ask_for_labels(worker, left);
                }
                Some(_) => _ = self.homes.search.listed.remove(&worker),
            }
            self.homes.search.next_round = self.now + RECORD_HOLDERS_EVERY;
        }
        // Nothing is set aside before the first cold start.
        if self.now < self.homes.search.next_round || self.meta.id_offset == 0 {
            return;
        }
        self.homes.search.next_round = self.now + RECORD_HOLDERS_EVERY;
        let is_whole =
            |store: &Store| !store.seeks_spares() && self.unreadable_members(store).is_empty();
        if self.meta.stores.values().all(is_whole) {
            self.homes.search.has_asked = false;
            return;
        }
        if !self.proposed().any(|change| !change.store_blobs().is_empty())
            && let Some(change) = self.meta.stores.values().find_map(|store| self.best_find(store))
        {
            tracing::info!("a cohort store takes in a batch that was set aside");
            self.record_labels_of_find(&change);
            self.propose(change, None);
        }
        let mut trashed = self.unknown_in_trashes();
        for worker in Vec::from_iter(self.workers.ids().filter(|id| self.workers[*id].up)) {
            let mut blobs = Vec::from_iter(self.set_aside(worker));
            blobs.extend(trashed.remove(&worker).unwrap_or_default());
            let listed = self.homes.search.listed.entry(worker).or_default();
            blobs.retain(|blob| listed.insert(*blob));
            blobs.sort_unstable();
            self.ask_for_labels(worker, blobs);
        }
        self.homes.search.has_asked = true;
    }

    /// Has the log take over the label that a batch which was found has on its workers.
    fn record_labels_of_find(&mut self, find: &Change) {
        let &Change::Store(store, _) = find else { return };
        for ids in id_ranges(find.store_blobs().iter().map(|part| part.blob)) {
            let first = BlobId(ids.start);
            let mut workers = self.replicas.all_with(first).chain(self.trashes_with(first));
            let label = workers.find_map(|worker| self.labels.of(first, worker).cloned());
            drop(workers);
            if let Some(label) = label {
                let maker = Maker::Step { store, members: Default::default(), night: None };
                self.propose(Change::Blobs(BlobChange::Begin { ids, label, maker }), None);
            }
        }
    }

    fn ask_for_labels(&mut self, worker: NodeId, mut blobs: Vec<BlobId>) {
        let asked = blobs.split_off(blobs.len().saturating_sub(BLOBS_ASKED_AT_ONCE));
        if !asked.is_empty() {
            let number =
                self.examine(worker, None, asked.into_iter().map(Question::Batch).collect());
            self.homes.search.asking.insert(worker, (blobs, number));
        }
    }

    /// The change that would bring back most of the members whom a store misses.
    fn best_find(&self, store: &Store) -> Option<Change> {
        let found = Some(&self.homes.search.found).filter(|found| !found.is_empty())?;
        let missed = self.missed_members(store);
        let lost = self.lost_members(store).intersection(&missed);
        let is_held = |blob: &&LabelledBlob| !self.holders_of_all([blob.part.blob]).is_empty();
        let whole = |blobs: &BTreeMap<BlobId, LabelledBlob>| {
            let is_there = |blob: &&LabelledBlob| {
                let is_up = |worker| self.workers[worker].up;
                blob.label.store == store.id.0
                    && (is_held(blob) || self.trashes_with(blob.part.blob).any(is_up))
            };
            let ranges = blobs.values().filter(is_there).map(|blob| (blob.range, blob));
            let ranges = BTreeMap::from_iter(ranges);
            let LabelledBlob { members, label, .. } = (*ranges.get(&LEDGER)?).clone();
            let blobs = ranges.values().map(|blob| blob.part).collect();
            let (change, gain) = store.finding((members, label), blobs, &missed, &lost);
            let change = change.of(store.id);
            (gain > 0 && self.meta.check(&change).is_ok())
                .then_some(((gain, ranges.values().all(is_held)), change))
        };
        found.values().filter_map(whole).max_by_key(|(gain, _)| *gain).map(|(_, change)| change)
    }
}
