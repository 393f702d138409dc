//! Which files are new, and so may be [set aside](sluice_protocol::BadFiles) without taking counts from anybody.

use crate::cohort::Store;
use crate::datasets::edits::Predecessor;
use crate::files::FileKeys;
use crate::{MetaState, dataset_names};
use sluice_protocol::{DataFile, JobSpec, name_hash};

impl MetaState {
    /// Whether a store of the job's data sets has counted this file, or one that it replaces.
    pub fn is_in_a_store(&self, spec: &JobSpec, file: &DataFile) -> bool {
        let former = Vec::from_iter(self.replaced_by(spec, file));
        // A job that was accepted before the edit may have counted it since.
        let has_it = |store: &Store| {
            store.has_counted(file)
                || former.iter().flat_map(|old| &old.key).any(|key| store.has_member_for(key))
        };
        former.iter().any(|old| old.was_stored)
            || dataset_names(&spec.inputs).flat_map(|name| self.stores_of(name)).any(has_it)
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
        let mut entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        let may_be_replaced = self.replaced_by(spec, file).next().is_some()
            && entries.any(|entry| entry.has_been_counted)
            && last.is_none_or(|last| last.has_lost_a_file(files));
        let may_be_overwritten = spec.inputs.len() > dataset_names(&spec.inputs).count()
            && last.is_some_and(|last| !last.has_names() && last.has_lost_a_file(files));
        may_be_replaced
            || may_be_overwritten
            || last.into_iter().chain(outputs).any(|output| output.has_counted(&files.0[place]))
    }

    /// The files that have had its name.
    fn replaced_by(&self, spec: &JobSpec, file: &DataFile) -> impl Iterator<Item = Predecessor> {
        let name = name_hash(&file.name);
        let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        let replaced = entries.flat_map(|entry| &entry.history.replaced);
        replaced.filter(move |former| former.name == name).copied()
    }
}
