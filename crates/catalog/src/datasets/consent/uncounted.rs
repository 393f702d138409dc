//! Spares a shared file the mark for withdrawn reads that no store has.
//!
//! A mark gives the file a new member, and the next changes then list its other samples. The table knows of a lane that
//! came after its person's withdrawal only if it saw the header then. For any other, the stores themselves must prove it.

use crate::cohort::Store;
use crate::persons::Marking;
use crate::{Entry, JobRecord, MetaState, dataset_names};
use sluice_protocol::{DataFile, Lanes, MemberId, NamedBy, name_hash};
use std::collections::BTreeSet;

impl MetaState {
    /// Whether a member is known to have none of the reads that are to be marked. A version of all samples has all reads
    /// of its members, so its job can prove that.
    fn lacks(&self, store: &Store, member: MemberId, marking: &Marking) -> bool {
        let Some(recorded) = store.lanes_of_member(member) else { return false };
        let lacks_names = || {
            let labels = self.member_records.labels_of(store.id, member);
            labels.is_some_and(|all| !all.iter().any(|it| marking.persons.contains(&name_hash(it))))
        };
        let proves_it = |JobRecord { spec, reads, .. }: &JobRecord| {
            let labels = &spec.program.labels;
            // The lanes of a job of version 7 with a sheet were guessed from the headers.
            let is_by_headers = matches!(labels.names, NamedBy::Files | NamedBy::Pool);
            let lacks_lanes = !reads.lanes.intersects(&marking.leaving);
            !labels.is_subset
                && reads.guessed_absent.is_empty()
                && (reads.lanes.intersects(recorded) || reads.lanes.intersects(&marking.staying))
                && (is_by_headers && lacks_lanes
                    || reads.has_recorded_names && (lacks_lanes || lacks_names()))
        };
        let head = store.head().and_then(|head| Some((head.job.as_ref()?, head)));
        let versions = head.into_iter().chain(store.versions());
        let with_it = versions.filter(|(_, version)| version.members.contains(member));
        !recorded.intersects(&marking.leaving)
            || with_it.filter_map(|(job, _)| self.jobs.get(job)).any(proves_it)
    }

    /// The files that have a member, and are about to be marked for reads that nothing has stored or may yet store.
    fn needless_marks<'a>(&self, entry: &'a Entry) -> Vec<(&'a DataFile, Marking)> {
        let name = &entry.dataset.name;
        let stores = || self.stores_of(name);
        let lacked = |file| {
            let marking = entry.persons.marking(file)?;
            let mut members = stores().filter_map(|store| Some((store, store.member_of(file)?)));
            members.any(|(store, own)| self.lacks(store, own, &marking)).then_some((file, marking))
        };
        let (_, mismarked) = entry.persons.out_of_step(&entry.dataset.files);
        let mut files = Vec::from_iter(mismarked.into_iter().filter_map(lacked));
        let sought = Lanes::from_iter(files.iter().flat_map(|(_, marking)| marking.leaving.iter()));
        for store in stores().filter(|_| !sought.is_empty()) {
            files.retain(|(_, marking)| !store.coming_lanes().intersects(&marking.leaving));
            for member in store.held().iter() {
                if store.lanes_of_member(member).is_none_or(|own| own.intersects(&sought)) {
                    files.retain(|(_, marking)| self.lacks(store, member, marking));
                }
            }
        }
        for JobRecord { spec, reads, .. } in self.jobs.values().filter(|it| it.end.is_none()) {
            if dataset_names(&spec.inputs).any(|input| input == name) {
                // A job that chooses samples stores the others too.
                let is_subset = spec.program.labels.is_subset;
                files
                    .retain(|(_, marking)| !is_subset && !reads.lanes.intersects(&marking.leaving));
            }
        }
        files
    }

    /// Comes between a user's change of a data set's table and the edit that marks its files.
    pub(super) fn spare_needless_marks(&mut self, name: &str) {
        let Some(entry) = self.datasets.get(name) else { return };
        let files = self.needless_marks(entry);
        if files.is_empty() {
            return;
        }
        for (file, marking) in &files {
            // A job without a store may have counted those reads.
            self.blobs.telling_runs.extend(entry.kept_keys(file));
            for store in self.stores.values_mut().filter(|store| store.dataset == name) {
                store.note_absent(&marking.leaving, &marking.staying);
            }
        }
        let lanes = Lanes::from_iter(files.iter().flat_map(|(_, marking)| marking.leaving.iter()));
        self.change_persons(name, |persons, _, numbering| {
            persons.note_uncounted(&lanes, numbering);
            BTreeSet::new()
        });
    }
}
