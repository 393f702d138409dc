//! The stores that are yet to be filled with what an ordinary job has counted.

use super::{cohort_of, dataset_of, may_write};
use crate::protocol::{JobId, JobSpec, Reuse};
use crate::{MetaState, output_name};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fills(pub BTreeMap<String, (JobId, Arc<JobSpec>)>);

impl MetaState {
    pub fn is_worth_filling(&self, spec: &JobSpec) -> bool {
        let entry = dataset_of(spec).and_then(|name| self.datasets.get(name));
        cohort_of(spec).is_some_and(|cohort| cohort.is_worth_filling)
            && spec.reuse != Reuse::Pileups
            && entry.is_some_and(|entry| may_write(spec, &entry.owner))
    }

    pub fn note_fill(&mut self, job: JobId) {
        let Some(spec) = self.jobs.get(&job).map(|record| &record.spec) else { return };
        if let Some(name) =
            dataset_of(spec).filter(|_| self.is_worth_filling(spec) && !self.replays(6))
        {
            self.fills.0.insert(name.clone(), (job, spec.clone()));
        }
    }

    pub fn end_fill(&mut self, store: super::StoreId) {
        if let Some(store) = self.stores.get(&store) {
            self.fills.0.retain(|_, (_, spec)| !store.serves(spec));
        }
    }

    pub fn forget_fill(&mut self, name: &str) {
        self.fills.0.retain(|dataset, (job, _)| dataset != name && output_name(*job) != name);
    }
}
