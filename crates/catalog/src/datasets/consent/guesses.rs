//! Turns the guesses that the conversion from version 7 has recorded as facts into unknowns, where they can be told.

use crate::persons::NameHash;
use crate::{Entry, MetaState, blocks, output_name};
use sluice_protocol::{Fact, JobId, Lanes, NamedBy};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl MetaState {
    pub(crate) fn doubt_guesses_about_version_7(&mut self) {
        let inputs = self.datasets.values().filter(|entry| entry.has_lanes());
        for name in Vec::from_iter(inputs.map(|entry| entry.dataset.name.clone())) {
            let mut guessed = self.lanes_guessed_for_the_readmitted(&self.datasets[&name]);
            let mut reopened = BTreeMap::new();
            if self.datasets[&name].persons.has_withdrawn_reads() {
                self.change_persons(&name, |persons, _, numbering| {
                    reopened = persons.reopen_guessed_withdrawals(numbering);
                    reopened.keys().copied().collect()
                });
            }
            for (person, lanes) in reopened {
                let all = guessed.entry(person).or_default();
                *all = all.union(&lanes);
            }
            self.note_guessed_absences(&name, &guessed);
        }
    }

    /// The conversion has given each job all lanes of a file that came after a withdrawal. But one that went by the headers,
    /// and was accepted after the last withdrawal, has left those persons out.
    pub(crate) fn leave_late_lanes_out_of_version_7(&mut self) {
        let inputs =
            self.datasets.iter().map(|(name, entry)| (name, entry.persons.withheld_by_header()));
        let late = BTreeMap::from_iter(inputs.filter(|(_, lanes)| !lanes.is_empty()));
        let absent = self.jobs.iter().filter_map(|(job, record)| {
            let entry = self.dataset_counted_by(*job)?;
            let lanes = late.get(&entry.dataset.name)?;
            let is_by_headers =
                matches!(record.spec.program.labels.names, NamedBy::Files | NamedBy::Pool);
            (is_by_headers && entry.last_job_before_consent < Some(*job))
                .then(|| (*job, lanes.clone()))
        });
        for (job, lanes) in Vec::from_iter(absent) {
            self.jobs.entry(job).and_modify(|record| {
                let reads = Arc::make_mut(&mut record.reads);
                reads.lanes = reads.lanes.difference(&lanes);
            });
        }
    }

    /// The conversion has found a readmitted person's lanes by the headers, which a sheet may have overruled.
    fn lanes_guessed_for_the_readmitted(&self, entry: &Entry) -> BTreeMap<NameHash, Lanes> {
        if !entry.persons.has_sheet() && !self.memos.has(&Fact::Relabel(entry.id())) {
            return BTreeMap::new();
        }
        let readmitted = self.memos.latest.iter().filter_map(|memo| match &memo.fact {
            Fact::Consent { owner, dataset, label, files: None }
                if *owner == entry.owner && *dataset == entry.dataset.name =>
            {
                Some(*label)
            }
            _ => None,
        });
        entry.persons.lanes_declared_as(&BTreeSet::from_iter(readmitted))
    }

    /// Notes that the outputs of version 7 may have these lanes, which were taken from them as withdrawn persons'.
    fn note_guessed_absences(&mut self, name: &str, guessed: &BTreeMap<NameHash, Lanes>) {
        if guessed.is_empty() {
            return;
        }
        let id = self.datasets[name].id();
        let is_concerned = |job: &JobId| {
            self.datasets.get(&output_name(*job)).is_some_and(|output| {
                output.sources.as_ref().is_none_or(|sources| sources.contains(&id))
                    && self.has_blobs_of_version_7(output)
            })
        };
        for job in Vec::from_iter(self.jobs.keys().copied().filter(is_concerned)) {
            let Some(record) = self.jobs.get_mut(&job) else { continue };
            let reads = Arc::make_mut(&mut record.reads);
            for (person, lanes) in guessed {
                let absent = lanes.difference(&reads.lanes);
                if !absent.is_empty() {
                    let all = reads.guessed_absent.entry(*person).or_default();
                    *all = all.union(&absent);
                }
            }
        }
    }

    /// Every later blob has an owner.
    fn has_blobs_of_version_7(&self, output: &Entry) -> bool {
        let first = blocks(&output.dataset.files).next();
        first.is_some_and(|(_, block)| self.owner_of(block.blob).is_none())
    }
}
