//! The earlier job since which a job tells its [changes](crate::protocol::Changes).

use crate::protocol::{CohortUse, ContentHash, Input, JobSpec};
use crate::{MetaState, hash_of};

impl MetaState {
    pub fn lineage(&self, spec: &JobSpec) -> Option<ContentHash> {
        let (CohortUse::Fit(cohort), [Input::Dataset(name)]) = (&spec.cohort, &spec.inputs[..])
        else {
            return None;
        };
        let options = (&spec.program.kind, cohort.key, cohort.summary_key);
        Some(hash_of(&(self.datasets.get(name)?.id(), options)))
    }
}
