//! The stores that are yet to be filled with what an ordinary job has counted.
//!
//! A job's spec is emptied when it ends. So it is kept here, for a new leader to take the fill up again.

use super::{Reference, StoreId, Version, cohort_of, dataset_of, may_write};
use crate::{MetaState, Rules, output_name};
use serde::{Deserialize, Serialize};
use sluice_protocol::{JobId, JobSpec, Reuse};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The latest such job for each [target](fill_target). Version 8 kept one for each data set, under that one's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fills(BTreeMap<String, (JobId, Arc<JobSpec>)>);

/// Stands for the store that a job fills, and for the reference that this is to serve.
pub fn fill_target(spec: &JobSpec) -> Option<String> {
    let Reference(reference) = Reference::of(spec);
    let key = cohort_of(spec)?.key;
    Some(format!("{} {} {key} {reference:x}", dataset_of(spec)?, spec.program.kind))
}

impl MetaState {
    /// Whether a later night is likely to gain if the store of this ordinary job is filled.
    pub fn is_worth_filling(&self, spec: &JobSpec) -> bool {
        let entry = dataset_of(spec).and_then(|name| self.datasets.get(name));
        cohort_of(spec).is_some_and(|cohort| cohort.is_worth_filling)
            && spec.reuse != Reuse::Pileups
            && entry.is_some_and(|entry| may_write(spec, &entry.owner))
    }

    pub fn fills(&self) -> impl Iterator<Item = &(JobId, Arc<JobSpec>)> {
        self.fills.0.values()
    }

    /// An ordinary job is about to commit.
    pub(crate) fn note_fill(&mut self, job: JobId) {
        let Some(spec) = self.jobs.get(&job).map(|record| &record.spec) else { return };
        let target = match self.rules() {
            Rules::Version8 => dataset_of(spec).cloned(),
            Rules::Present => fill_target(spec),
        };
        if let Some(target) = target.filter(|_| self.is_worth_filling(spec)) {
            self.fills.0.insert(target, (job, spec.clone()));
        }
    }

    /// Forgets the fills of a store that is about to be removed.
    pub(super) fn end_fills(&mut self, store: StoreId) {
        if let Some(store) = self.stores.get(&store) {
            self.fills.0.retain(|_, (_, spec)| !store.serves(spec));
        }
    }

    /// Follows a version that is to be a store's head. That shows whom its members serve, and ends the fill for it.
    pub(super) fn follow_head(&mut self, id: StoreId, head: &Version) {
        if self.rules() == Rules::Version8 {
            return self.end_fills(id);
        }
        let Some(store) = self.stores.get_mut(&id) else { return };
        let of_fill = self.fills.0.values().find(|(job, _)| head.twin == Some(*job));
        let of_fill = of_fill.map(|(_, spec)| Reference::of(spec));
        let Some(reference) = of_fill.or_else(|| store.reference_of(head)) else { return };
        store.note_head(reference, &head.members);
        self.fills.0.retain(|_, (_, spec)| !store.serves(spec) || Reference::of(spec) != reference);
    }

    /// Forgets those of a data set or an output that has left the catalog.
    pub(super) fn forget_fill(&mut self, name: &str) {
        self.fills.0.retain(|_, (job, spec)| {
            dataset_of(spec).is_none_or(|dataset| dataset != name) && output_name(*job) != name
        });
    }
}
