//! Which files are new, and so may be [set aside](sluice_protocol::BadFiles) without taking counts from anybody.

use crate::cohort::{MemberKey, Store};
use crate::files::FileKeys;
use crate::{MetaState, dataset_names};
use sluice_protocol::{DataFile, JobSpec, name_hash};

impl MetaState {
    /// Whether a store of the job's data sets has counted this file, or may have counted one that it replaces.
    pub fn is_in_a_store(&self, spec: &JobSpec, file: &DataFile) -> bool {
        let has_lost_a_file = |store: &Store| {
            store.head().is_some_and(|head| !head.members.difference(store.current()).is_empty())
        };
        let has_it = |store: &Store| {
            store.member_of(file).is_some()
                || MemberKey::of(file).is_some_and(|key| store.original_for(&key).is_some())
                || has_lost_a_file(store) && self.is_a_replacement(spec, file)
        };
        dataset_names(&spec.inputs).flat_map(|name| self.stores_of(name)).any(has_it)
    }

    /// The same for the user's last outputs, and the file at this place among a job's.
    pub fn is_in_an_output(
        &self,
        spec: &JobSpec,
        files: &FileKeys,
        (place, file): (usize, &DataFile),
    ) -> bool {
        let mut outputs = self.outputs_like(spec);
        let last = outputs.next();
        let may_be_replaced = last
            .is_some_and(|last| self.is_a_replacement(spec, file) && last.has_lost_a_file(files));
        may_be_replaced
            || last.into_iter().chain(outputs).any(|output| output.has_counted(&files.0[place]))
    }

    fn is_a_replacement(&self, spec: &JobSpec, file: &DataFile) -> bool {
        let name = name_hash(&file.name);
        let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        entries.flat_map(crate::Entry::dropped).any(|dropped| dropped == name)
    }
}
