//! Which output a [look-up](crate::protocol::Topic) is about, and what may be read behind its rows.

use crate::cohort::may_write;
use crate::protocol::{Input, JobId, JobSpec};
use crate::{Entry, MetaState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counted {
    pub name: String,
    pub id: String,
    pub is_named_by_it: bool,
}

impl MetaState {
    pub fn counted_by(&self, spec: &JobSpec) -> Option<Counted> {
        let [Input::Dataset(name)] = &spec.inputs[..] else { return None };
        let entry = self.datasets.get(name)?;
        let is_named_by_it = spec.stands_for_input && may_write(spec, &entry.owner);
        Some(Counted { name: name.clone(), id: entry.id(), is_named_by_it })
    }

    pub fn dataset_counted_by(&self, job: JobId) -> Option<&Entry> {
        let Counted { name, id, .. } = self.jobs.get(&job)?.counted.as_ref()?;
        self.datasets.get(name).filter(|entry| entry.id() == *id)
    }

    pub fn is_outdated(&self, job: JobId) -> bool {
        self.dataset_counted_by(job).is_some_and(|entry| {
            self.jobs[&job].fingerprint.datasets.first() != Some(&Some(entry.countable_identity()))
        })
    }
}
