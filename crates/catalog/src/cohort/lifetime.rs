//! How a store follows its data set and its outputs, and when it lets go of things.
//!
//! A member that ceases to be current, and a version that ceases to be an output or the head, are first
//! *released*. They stay so while any job over the data set that was accepted before is unfinished. A
//! store whose data set is removed loses its head, and lives for as long as its versions do.

use super::{Store, StoreId, Version};
use crate::Departure;
use crate::{Entry, MetaState, Rules};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, JobId, Lanes, Members, Resource};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Released {
    /// The last job that was accepted before.
    last_job: JobId,
    what: Release,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Release {
    Members(Members),
    Version(Arc<Version>, Departure),
}

impl Released {
    pub fn members(&self) -> &Members {
        match &self.what {
            Release::Members(members) => members,
            Release::Version(version, _) => &version.members,
        }
    }

    pub fn version(&self) -> Option<&Arc<Version>> {
        if let Release::Version(version, _) = &self.what { Some(version) } else { None }
    }
}

impl Store {
    pub(super) fn release(&mut self, last_job: u64, what: Release) {
        if !matches!(&what, Release::Members(members) if members.is_empty()) {
            self.released.push_back(Released { last_job: JobId(last_job), what });
        }
    }

    pub(super) fn set_head(&mut self, last_job: u64, head: Option<Arc<Version>>) {
        head.iter().for_each(|head| self.judged.clone_from(&head.judged));
        if let Some(old) = std::mem::replace(&mut self.head, head) {
            // No later erasure would look for a name among its changes.
            let why = if old.names_withdrawn { Departure::Removed } else { Departure::Expired };
            self.release(last_job, Release::Version(old, why));
        }
    }
}

impl MetaState {
    /// Follows the latest edit of a data set, which can still be undone.
    pub(crate) fn edit_stores(&mut self, name: &str) {
        let rules = self.rules();
        let Some(entry) = self.datasets.get(name) else { return };
        let Some((removed, added)) = entry.latest_edit() else { return };
        let added = &entry.dataset.files[entry.dataset.files.len() - added..];
        let staying = FxHashSet::from_iter(added.iter().map(|file| file.hash));
        let dropped = removed.iter().map(|(_, file)| file);
        // A withdrawal decides by itself whether the files that it drops are erased.
        let is_withdrawn = |file: &DataFile| {
            let lanes = entry.persons().counted_lanes_of_file(file);
            lanes.intersects(entry.persons().withdrawn_lanes())
        };
        let dropped = Vec::from_iter(
            dropped.filter(|file| !staying.contains(&file.hash) && !is_withdrawn(file)),
        );
        let lanes_of =
            |file: &DataFile| Vec::from_iter(entry.persons().counted_lanes_of_file(file).iter());
        let dropped_lanes = Lanes::from_iter(dropped.iter().copied().flat_map(lanes_of));
        let mut wanted = Lanes::from_iter(added.iter().flat_map(lanes_of));
        let is_its = |store: &&mut Store| store.is_attached && store.dataset == name;
        for store in self.stores.values_mut().filter(is_its) {
            let members = dropped.iter().filter_map(|file| store.member_of(file)).collect();
            store.drop_lanes(&dropped_lanes, &members);
            if rules == Rules::Present {
                store.forget_earlier_carves(removed, added);
            }
            let left = store.files.edit(removed, added.len(), &entry.dataset.files);
            store.release(self.last_job, Release::Members(left));
            store.keep_originals(removed, added);
            store.references.follow_marks(removed, added);
            let back = added.iter().filter_map(|file| store.member_of(file)).collect();
            wanted = wanted.union(&store.known_lanes_of(&back));
        }
        self.want_lanes(&wanted.difference(entry.persons().withdrawn_lanes()));
        self.prune_originals(name);
    }

    /// Follows the readmission of these lanes. Those whose files are out of the data set now count as dropped.
    pub(crate) fn follow_readmission(&mut self, name: &str, lanes: &Lanes) {
        self.want_lanes(lanes);
        let Some(entry) = self.datasets.get(name) else { return };
        let absent = lanes.difference(entry.persons().present_lanes());
        for store in self.stores.values_mut().filter(|store| store.dataset == name) {
            store.drop_lanes(&absent, &Members::default());
        }
    }

    /// Follows any other change to its files.
    pub(crate) fn survey_stores(&mut self, name: &str) {
        let files = self.datasets.get(name).map(|entry| &entry.dataset.files[..]);
        let is_its = |store: &&mut Store| store.is_attached && store.dataset == name;
        for store in self.stores.values_mut().filter(is_its) {
            let left = store.files.survey(files.unwrap_or_default());
            store.release(self.last_job, Release::Members(left));
            if files.is_none() {
                store.is_attached = false;
                store.set_head(self.last_job, None);
            }
        }
        self.prune_originals(name);
    }

    /// Follows the removal of a data set or an output. Returns whether it was a version, whose blobs are
    /// its store's to dispose of.
    pub(crate) fn take_out_of_stores(&mut self, entry: &Entry, why: Departure) -> bool {
        let name = &entry.dataset.name;
        for store in
            self.stores.values_mut().filter(|store| store.is_attached && store.dataset == *name)
        {
            store.drop_lanes(entry.persons().present_lanes(), &store.held.clone());
        }
        self.survey_stores(name);
        self.forget_fill(name);
        let mut was_version = false;
        for store in self.stores.values_mut() {
            let Resource::Job(job) = Resource::in_catalog(name) else { break };
            if let Some(version) = store.versions.remove(&job) {
                if why == Departure::Expired {
                    store.hide(job, &version.members);
                }
                store.release(self.last_job, Release::Version(version, why));
                store.readers.remove(&job);
                store.remakeable.remove(&job);
                was_version = true;
            }
        }
        let is_over = |store: &&Store| !store.is_attached && store.versions.is_empty();
        let over = Vec::from_iter(self.stores.values().filter(is_over).map(|store| store.id));
        over.into_iter().for_each(|id| self.remove_store(id, why));
        was_version
    }

    pub(super) fn remove_store(&mut self, id: StoreId, why: Departure) {
        if self.stores.remove(&id).is_some() {
            self.blobs.remove_store(id, why);
        }
    }

    /// Lets go of all that is released, and that no unfinished job can have seen.
    pub(crate) fn settle_stores(&mut self) {
        let unsettled = self.stores.values().filter(|store| !store.released.is_empty());
        let reader =
            |store: &Store| self.first_reader(&store.dataset).filter(|_| store.is_attached);
        for (id, reader) in Vec::from_iter(unsettled.map(|store| (store.id, reader(store)))) {
            let is_unseen =
                |released: &mut Released| reader.is_none_or(|job| job > released.last_job);
            while let Some(store) = self.stores.get_mut(&id)
                && let Some(released) = store.released.pop_front_if(is_unseen)
            {
                let Release::Version(version, why) = released.what else { continue };
                for layer in store.let_go_of(version) {
                    let why = if self.is_hidden(layer.id()) { Departure::Expired } else { why };
                    self.blobs.leave_with_version(&layer, why);
                }
            }
        }
    }
}
