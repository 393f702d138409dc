//! A job whose options have only [grown](sluice_protocol::Descent) goes on with the store of its forerunner.

use super::{cohort_of, dataset_of};
use crate::{MetaState, hash_of};
use sluice_protocol::{CohortUse, JobSpec};
use std::sync::Arc;

impl MetaState {
    /// Gives a job that has no store the key of its nearest forerunner's. The store itself does not change, so the
    /// forerunner can go on too.
    pub fn with_inherited_store(&self, mut spec: JobSpec) -> JobSpec {
        let has_store = self.stores.values().any(|store| store.is_made_by(&spec));
        let stores = dataset_of(&spec).into_iter().flat_map(|name| self.stores_of(name));
        let stores =
            stores.filter(|store| !has_store && store.spec.program.kind == spec.program.kind);
        let others = Vec::from_iter(stores.filter_map(|store| cohort_of(&store.spec)));
        if let CohortUse::Fit(cohort) = &mut spec.cohort {
            let cohort = Arc::make_mut(cohort);
            let store_of = |own| others.iter().find(|other| other.descent.own == Some(own));
            let forerunners = std::mem::take(&mut cohort.descent.forerunners);
            if let Some(inherited) = forerunners.into_iter().find_map(store_of) {
                cohort.summary_key = hash_of(&(cohort.summary_key, cohort.key));
                cohort.key = inherited.key;
                cohort.descent.own = inherited.descent.own;
            }
        }
        spec
    }
}
