//! What is true of the catalog after any changes, in any order.
//!
//! The checks go over the whole state, so only tests run them. The model test does so after each step.

use crate::bounds::require;
use crate::cohort::Store;
use crate::{MetaState, output_name};
use sluice_protocol::{JobState, Members};
use std::collections::BTreeSet;

impl MetaState {
    /// Names an invariant that is broken, if there is one.
    pub fn check_invariants(&self) -> Result<(), String> {
        self.check_job_invariants()?;
        self.check_dataset_invariants()?;
        self.check_blob_invariants()?;
        self.check_hash_invariants()?;
        self.stores.values().try_for_each(|store| self.check_store_invariants(store))
    }

    fn check_job_invariants(&self) -> Result<(), String> {
        let is_counted = self.jobs.keys().all(|job| job.0 <= self.last_job);
        require(is_counted, "no job has a number that is yet to be given out")?;
        for (job, _) in self.outputs() {
            let end = self.jobs.get(&job).and_then(|record| record.end.as_ref());
            let is_committed = matches!(end, Some((JobState::Committed, ..)));
            require(is_committed, "each output has the record of a committed job")?;
        }
        let unfinished = self.jobs.values().filter(|record| record.end.is_none());
        let mut inputs = unfinished.flat_map(|record| crate::dataset_names(&record.spec.inputs));
        require(
            inputs.all(|name| self.datasets.contains_key(name)),
            "the input of an unfinished job exists",
        )
    }

    fn check_dataset_invariants(&self) -> Result<(), String> {
        for (name, entry) in &self.datasets {
            require(*name == entry.dataset.name, "a data set is listed under its own name")?;
            let files = &entry.dataset.files;
            let names = BTreeSet::from_iter(files.iter().map(|file| &file.name));
            require(names.len() == files.len(), "the files of a data set have different names")?;
            if entry.has_lanes() {
                entry.persons.check_invariants(files)?;
            }
        }
        Ok(())
    }

    fn check_store_invariants(&self, store: &Store) -> Result<(), String> {
        let mut held = Members::default();
        for batch in store.batches() {
            require(!held.intersects(&batch.members), "each member is in one batch at most")?;
            held = held.union(&batch.members);
        }
        require(held == *store.held(), "a store holds just the members of its batches")?;
        require(store.current().difference(&held).is_empty(), "a file's member is in a batch")?;
        let is_new = held.iter().all(|member| member < store.next_member());
        require(is_new, "no member has a number that is yet to be given out")?;
        for version in store.kept_versions() {
            let is_whole = version.members.difference(&held).is_empty();
            require(is_whole, "each member of a kept version is in a batch")?;
            let stack = store.stack(version);
            require(
                stack.len() == version.under.len() + usize::from(version.has_sums()),
                "what lies under a version is kept",
            )?;
            let is_its =
                stack.iter().all(|layer| layer.members().difference(&version.members).is_empty());
            require(is_its, "nothing under a version has other members than it")?;
        }
        let is_held = store.index().iter().all(|layer| layer.members.difference(&held).is_empty());
        require(is_held, "the index has no member that has left the store")?;
        let is_listed = |job| self.datasets.contains_key(&output_name(job));
        require(store.versions().keys().copied().all(is_listed), "each version is an output")?;
        require(
            !store.is_attached() || self.datasets.contains_key(&store.dataset),
            "an attached store has its data set",
        )
    }
}
