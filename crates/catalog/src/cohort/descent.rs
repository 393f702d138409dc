//! A job whose options have only [grown](sluice_protocol::Descent) goes on with the store of its forerunner.

use super::{cohort_of, dataset_of};
use crate::{MetaState, hash_of};
use sluice_protocol::{CohortSpec, CohortUse, JobSpec};
use std::sync::Arc;

impl MetaState {
    /// Gives a job that has no store the key of its nearest forerunner's, or else that of a
    /// [wider](CohortSpec::wider_key) store. The store itself does not change, so the forerunner can go on too.
    pub fn with_inherited_store(&self, mut spec: JobSpec) -> JobSpec {
        let has_store = self.stores.values().any(|store| store.is_made_by(&spec));
        let has_wider_store = self.stores.values().any(|store| store.is_wider_than(&spec));
        let stores = dataset_of(&spec).into_iter().flat_map(|name| self.stores_of(name));
        let stores = stores.filter(|store| store.spec.program.kind == spec.program.kind);
        let others = Vec::from_iter(stores.filter_map(|store| cohort_of(&store.spec)));
        if let CohortUse::Fit(cohort) = &mut spec.cohort {
            let cohort = Arc::make_mut(cohort);
            let store_of =
                |own| others.iter().copied().find(|other| other.descent.own == Some(own));
            let forerunners = std::mem::take(&mut cohort.descent.forerunners);
            let (wider, alike): (Vec<&CohortSpec>, Vec<_>) = forerunners
                .into_iter()
                .filter_map(store_of)
                .partition(|other| cohort.wider_key.is_some() && !other.is_narrow());
            let alike = alike.into_iter().next().filter(|_| !has_store);
            let wider = wider.into_iter().next().filter(|_| !has_wider_store);
            if alike.or(wider).is_some() {
                cohort.summary_key = hash_of(&(cohort.summary_key, cohort.key));
            }
            if let Some(inherited) = alike {
                cohort.key = inherited.key;
                cohort.descent.own = inherited.descent.own;
            }
            cohort.wider_key = wider.map(|inherited| inherited.key).or(cohort.wider_key);
            let wider_own = cohort.descent.wider.take();
            // A narrow store could serve no other list of sites, once the files are archived.
            if let Some(key) = cohort.wider_key.filter(|_| !has_store && alike.is_none()) {
                cohort.descent.narrow_key = Some(std::mem::replace(&mut cohort.key, key));
                cohort.descent.own = wider.map_or(wider_own, |inherited| inherited.descent.own);
            }
        }
        spec
    }
}
