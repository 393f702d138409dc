//! How a store follows its data set and its outputs, and when it lets go of things.

use super::{Fate, MemberKey, Source, Store, StoreId, Version};
use crate::MetaState;
use crate::protocol::{JobId, Members, Resource};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Released {
    pub last_job: JobId,
    pub what: Release,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Release {
    Members(Members),
    Version(Arc<Version>, Fate),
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
    pub fn release(&mut self, last_job: u64, what: Release) {
        if !matches!(&what, Release::Members(members) if members.is_empty()) {
            self.released.push_back(Released { last_job: JobId(last_job), what });
        }
    }

    pub fn set_head(&mut self, last_job: u64, head: Option<Arc<Version>>) {
        if let Some(old) = std::mem::replace(&mut self.head, head) {
            let fate = self.fate_of_head(&old);
            self.release(last_job, Release::Version(old, fate));
        }
    }
}

impl MetaState {
    pub fn edit_stores(&mut self, name: &str) {
        let is_of_an_old_log = self.replays(6);
        let Some(entry) = self.datasets.get(name) else { return };
        let Some((removed, added)) = entry.latest_edit() else { return };
        let source = |file| MemberKey::of(file).map(Source::File);
        let mut dropped = FxHashSet::from_iter(removed.iter().filter_map(|(_, file)| source(file)));
        for again in entry.dataset.files.iter().rev().take(added).filter_map(source) {
            dropped.remove(&again);
        }
        let is_its = |store: &&mut Store| store.is_attached && store.dataset == name;
        for store in self.stores.values_mut().filter(is_its) {
            let left = store.files.edit(removed, added, &entry.dataset.files);
            store.traces.withdraw(|source| dropped.contains(source));
            store.release(self.last_job, Release::Members(left));
            if !is_of_an_old_log {
                let files = &entry.dataset.files;
                store.keep_originals(removed, &files[files.len() - added..]);
            }
        }
        self.erase_for(name);
    }

    pub fn erase_for(&mut self, name: &str) {
        let (mut runs, is_of_an_old_log) = (Vec::new(), self.replays(6));
        let awaited = self.awaited_carvings(name);
        for store in
            self.stores.values_mut().filter(|store| store.dataset == name && !is_of_an_old_log)
        {
            if let Some(entry) = self.datasets.get(name).filter(|_| store.is_attached) {
                store.follow_withdrawals(entry);
            }
            store.prune_originals(&awaited);
            runs.extend(store.erase_spared());
        }
        if !runs.is_empty() {
            self.dispose(runs, Fate::Removed);
        }
    }

    pub fn survey_stores(&mut self, name: &str) {
        let files = self.datasets.get(name).map(|entry| &entry.dataset.files[..]);
        let is_its = |store: &&mut Store| store.is_attached && store.dataset == name;
        for store in self.stores.values_mut().filter(is_its) {
            let left = store.files.survey(files.unwrap_or_default());
            store.release(self.last_job, Release::Members(left));
            if files.is_none() {
                store.is_attached = false;
                store.traces.withdraw(|_| true);
                store.set_head(self.last_job, None);
            }
        }
        self.erase_for(name);
    }

    pub fn take_out_of_stores(&mut self, name: &str, fate: Fate) -> bool {
        self.survey_stores(name);
        self.forget_fill(name);
        let (mut was_version, is_expiry) = (false, fate == Fate::Expired && !self.replays(6));
        for store in self.stores.values_mut() {
            let Resource::Job(job) = Resource::in_catalog(name) else { break };
            store.traces.withdraw(|source| match source {
                Source::Output(of) => *of == job,
                Source::Night(of) => *of == job && fate == Fate::Removed,
                Source::File(_) => false,
            });
            if let Some(version) = store.versions.remove(&job) {
                if is_expiry {
                    store.note_expiry(&version);
                }
                store.release(self.last_job, Release::Version(version, fate));
                store.readers.remove(&job);
                was_version = true;
            }
        }
        let is_over = |store: &&Store| !store.is_attached && store.versions.is_empty();
        let over = Vec::from_iter(self.stores.values().filter(is_over).map(|store| store.id));
        over.into_iter().for_each(|id| self.remove_store(id, fate));
        was_version
    }

    pub fn remove_store(&mut self, id: StoreId, fate: Fate) {
        if let Some(store) = self.stores.remove(&id) {
            self.dispose(store.traces.into_runs(), fate);
        }
    }

    pub fn settle_stores(&mut self) {
        let unsettled = self.stores.values().filter(|store| !store.released.is_empty());
        let reader =
            |store: &Store| self.first_reader(&store.dataset).filter(|_| store.is_attached);
        for (id, reader) in Vec::from_iter(unsettled.map(|store| (store.id, reader(store)))) {
            let is_unseen =
                |released: &mut Released| reader.is_none_or(|job| job > released.last_job);
            while let Some(store) = self.stores.get_mut(&id)
                && let Some(released) = store.released.pop_front_if(is_unseen)
            {
                if let Release::Version(version, fate) = released.what
                    && !store.kept_versions().any(|kept| kept.is(&version))
                {
                    let runs = store.traces.give_up(&version.summaries, fate);
                    self.dispose(runs, fate);
                }
            }
        }
    }

    pub fn dispose(&mut self, runs: Vec<Range<u64>>, fate: Fate) {
        match fate {
            Fate::Removed => self.note_removed_runs(runs),
            Fate::Expired => self.expired_blobs.note_runs(runs),
        }
    }
}
