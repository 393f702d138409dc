//! Which lanes are erased.
//!
//! A user's withdrawal erases a lane as soon as no member of a cohort store and no unfinished job has it. The workers
//! are told to remember that, so no restore undoes it. A withdrawal that a restore only repeats erases nothing, since a
//! newer backup may have an output with that lane which nobody has removed.
//!
//! Each store also [erases from its own blobs](crate::cohort::Store::erases) the lanes of files that were dropped.

use super::Standing;
use crate::cohort::Store;
use crate::{MetaState, dataset_names};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, Fact, Lanes};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Erasures {
    /// The lanes that a user has withdrawn, and that something still holds.
    withdrawn: Lanes,
    erased: Lanes,
    /// Those that a lost history has erased, until their withdrawal is made again here.
    recalled: Lanes,
    has_erased: bool,
    /// The first blobs of the uploads that had yet to end at a withdrawal.
    pub outlived_uploads: BTreeSet<BlobId>,
}

impl Erasures {
    /// Whether a blob of these lanes is to be erased. One that cannot say whose it is goes at the first erasure.
    pub fn erases(&self, lanes: Option<&Lanes>) -> bool {
        lanes.map_or(self.has_erased, |lanes| self.erased.intersects(lanes))
    }

    pub fn is_any_withdrawn(&self, lanes: &Lanes) -> bool {
        self.withdrawn.intersects(lanes) || self.erased.intersects(lanes)
    }
}

impl MetaState {
    /// Follows a user's own withdrawal of these lanes, which may be a repeat.
    pub(crate) fn erase_withdrawn(&mut self, lanes: &Lanes) {
        let erasures = &mut self.blobs.erasures;
        erasures.withdrawn = erasures.withdrawn.union(&lanes.difference(&erasures.erased));
        erasures.outlived_uploads = self.uploads.iter().map(|upload| upload.first).collect();
        self.blobs.removals += 1;
        self.blobs
            .turn_all(|span| (span.standing == Standing::Abandoned).then_some(Standing::Erased));
        self.remove_hidden_outputs(lanes);
        self.stores.values_mut().for_each(|store| store.withdraw_lanes(lanes));
        self.settle_erasures();
    }

    /// Lets the blobs of these lanes go to the trash until a user withdraws them again, since a history that is lost
    /// may have kept them in an output.
    pub(crate) fn spare_lanes(&mut self, lanes: &Lanes) {
        self.blobs.erasures.withdrawn = self.blobs.erasures.withdrawn.difference(lanes);
        self.stores.values_mut().for_each(|store| store.spare_lanes(lanes));
    }

    /// Follows a readmission of these lanes, or the return of their files.
    pub(crate) fn want_lanes(&mut self, lanes: &Lanes) {
        let erasures = &mut self.blobs.erasures;
        erasures.withdrawn = erasures.withdrawn.difference(lanes);
        erasures.erased = erasures.erased.difference(lanes);
        self.stores.values_mut().for_each(|store| store.want_lanes(lanes));
    }

    /// Follows a worker's memo of an erasure that the log has lost.
    pub(crate) fn recall_erasure(&mut self, lanes: &Lanes) {
        self.blobs.erasures.recalled = self.blobs.erasures.recalled.union(lanes);
    }

    /// Has all spared that the outputs of a history may need which is lost for certain.
    pub(crate) fn follow_lost_history(&mut self) {
        self.blobs.follow_lost_history();
        self.spare_sums_for_lost_history();
        let withdrawn = &self.blobs.erasures.withdrawn;
        self.stores.values_mut().for_each(|store| store.spare_for_lost_history(withdrawn));
        let being_read = withdrawn.difference(&self.without_lanes_of_jobs(withdrawn.clone()));
        self.spare_lanes(&being_read);
        self.keep_spared_members();
    }

    /// Follows a purge, after which no member is kept for a newer backup.
    pub(super) fn erase_spared_members(&mut self) {
        for id in Vec::from_iter(self.stores.keys().copied()) {
            let lanes = self.without_counted_lanes(self.stores[&id].lanes_kept_for_backups());
            self.stores.entry(id).and_modify(|store| store.let_go_of_spared_members(&lanes));
        }
    }

    /// Erases the lanes for which that is due.
    pub(crate) fn settle_erasures(&mut self) {
        let mut recalled = self.blobs.erasures.recalled.clone();
        if !recalled.is_empty() {
            recalled = recalled.intersection(&self.withdrawn_lanes());
        }
        if !recalled.is_empty() {
            self.blobs.erasures.recalled = self.blobs.erasures.recalled.difference(&recalled);
            return self.erase_withdrawn(&recalled);
        }
        let mut due = self.without_lanes_of_jobs(self.blobs.erasures.withdrawn.clone());
        due = without(due, self.stores.values().map(Store::lanes_of_former_members));
        if !due.is_empty() {
            let erasures = &mut self.blobs.erasures;
            erasures.withdrawn = erasures.withdrawn.difference(&due);
            erasures.erased = erasures.erased.union(&due);
            erasures.has_erased = true;
            self.blobs.removals += 1;
            self.remember([Fact::Erased(due)]);
        }
        for id in Vec::from_iter(self.stores.keys().copied()) {
            let store = &self.stores[&id];
            let due = self.without_counted_lanes(store.leaving_lanes().clone());
            let readers = self.jobs.iter().filter(|(_, record)| {
                dataset_names(&record.spec.inputs).any(|name| *name == store.dataset)
            });
            let due = without(due, readers.filter_map(|(job, _)| self.lanes_of(*job).cloned()));
            let due = without(due, [store].into_iter().map(Store::lanes_of_former_members));
            if !due.is_empty() {
                self.stores.entry(id).and_modify(|store| store.erase_lanes(&due));
                self.blobs.removals += 1;
            }
        }
    }

    fn without_counted_lanes(&self, lanes: Lanes) -> Lanes {
        let tables = self.datasets.values().map(|entry| entry.persons());
        without(
            lanes,
            tables.map(|table| table.present_lanes().difference(table.withdrawn_lanes())),
        )
    }

    fn without_lanes_of_jobs(&self, lanes: Lanes) -> Lanes {
        let unfinished = self.jobs.iter().filter(|(_, record)| record.end.is_none());
        without(lanes, unfinished.filter_map(|(job, _)| self.lanes_of(*job).cloned()))
    }
}

/// This goes over no more of the `others` than it must, and as a rule nothing is to be erased.
fn without(mut lanes: Lanes, mut others: impl Iterator<Item = Lanes>) -> Lanes {
    while !lanes.is_empty()
        && let Some(other) = others.next()
    {
        lanes = lanes.difference(&other);
    }
    lanes
}
