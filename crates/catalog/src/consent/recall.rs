//! Has the workers remember withdrawals, and makes again those that a restore or a rollback has lost.
//!
//! The data set may then be older than any that the person was withdrawn from. It may have been made anew since, and
//! its files may have yet to be listed or hashed. Each is judged by its content once that is known, and no job is
//! accepted before.

use super::{ConsentChange, Step};
use crate::persons::NameHash;
use crate::{Change, DatasetEdit, Entry, MetaState, dataset_names};
use sluice_protocol::{Dataset, Edit, Fact, JobId, JobSpec, Refusal, WithheldFile};
use std::collections::{BTreeMap, BTreeSet};

/// The files of each withdrawn name.
type Recalled = BTreeMap<NameHash, Vec<WithheldFile>>;

impl MetaState {
    /// Has the workers remember the withdrawals of these names from a data set, unless they know them so.
    pub(super) fn remember_consents(&mut self, name: &str, labels: &BTreeSet<NameHash>) {
        let Some(entry) = self.datasets.get(name).filter(|_| !labels.is_empty()) else { return };
        let mut news = entry.persons.withheld_files(labels);
        let mut known = BTreeMap::new();
        for memo in &self.memos.latest {
            if let Fact::Consent { owner, dataset, label, files } = &memo.fact
                && (owner, dataset.as_str()) == (&entry.owner, name)
            {
                // What another history has said may be all that a backup is ever told.
                known.insert(*label, (memo.id.0 == self.id_offset).then_some(files));
            }
        }
        news.retain(|label, files| known.get(label) != Some(&Some(&*files)));
        let facts = news.into_iter().map(|(label, files)| Fact::Consent {
            owner: entry.owner.clone(),
            dataset: name.into(),
            label,
            files,
        });
        self.remember(Vec::from_iter(facts));
    }

    /// The withdrawals that the log has lost and that this change makes again, by the names of their data sets. A lost
    /// readmission is not made again, but it cancels a lost withdrawal.
    pub fn lost_withdrawals(&self, change: &Change) -> BTreeMap<String, Recalled> {
        let mut by_name = BTreeMap::<_, Recalled>::new();
        for memo in self.memos.due_with(change) {
            if let Fact::Consent { owner, dataset, label, files } = memo.fact {
                let labels = by_name.entry((owner, dataset)).or_default();
                labels.remove(&label);
                labels.extend(files.map(|files| (label, files)));
            }
        }
        let lost = |(name, entry): (&String, &Entry)| {
            Some((name.clone(), by_name.remove(&(entry.owner.clone(), name.clone()))?))
        };
        self.datasets.iter().filter_map(lost).filter(|(_, labels)| !labels.is_empty()).collect()
    }

    pub(crate) fn repeat_lost_withdrawals(&mut self, change: &Change) {
        for (name, recalled) in self.lost_withdrawals(change) {
            self.change_persons(&name, |persons, _, numbering| {
                persons.recall(&recalled, numbering);
                BTreeSet::new()
            });
            let last_job = Some(JobId(self.last_job));
            self.datasets
                .entry(name.clone())
                .and_modify(|entry| entry.last_job_before_consent = last_job);
            self.reprieve_recalled(&name);
            self.follow_withdrawals(&name);
            self.reprieve_recalled(&name);
        }
    }

    /// Follows a lost history in which the data set with this id had a sheet, or was relabelled. No withdrawal may go
    /// by what that has overruled.
    pub(crate) fn recall_sheet(&mut self, id: &str, was_relabelled: bool) {
        let mut entries = self.datasets.values();
        let Some(name) =
            entries.find(|entry| entry.id() == id).map(|entry| entry.dataset.name.clone())
        else {
            return;
        };
        self.change_persons(&name, |persons, _, numbering| {
            match was_relabelled {
                true => persons.dispute_all(numbering),
                false => persons.note_sheet(),
            }
            BTreeSet::new()
        });
    }

    /// Drops and marks a data set's files as its table says, by an edit that no user has asked for. If it cannot be
    /// edited now, every job is still told to leave those reads out.
    pub(crate) fn follow_withdrawals(&mut self, name: &str) {
        let has_any = |entry: &&Entry| entry.persons.has_withdrawn_reads();
        let Some(entry) = self.datasets.get(name).filter(has_any) else { return };
        let (mut barred, mismarked) = entry.persons.out_of_step(&entry.dataset.files);
        // A data set cannot be empty.
        if barred.len() == entry.dataset.files.len() {
            barred.clear();
        }
        let remove = Vec::from_iter(barred.into_iter().map(|file| file.name.clone()));
        if remove.is_empty() && mismarked.is_empty() {
            return;
        }
        let request = entry.state();
        let edit = DatasetEdit {
            added: Dataset { name: name.into(), files: Vec::new(), copies: entry.dataset.copies },
            owner: entry.owner.clone(),
            edit: Edit { remove, replace: true },
            token: format!("recalled-{:x}", request.id().0),
            request,
            absences: Default::default(),
            consent: Some(ConsentChange { state: request, step: Step::Follow }),
        };
        if self.check_edit(&edit).is_ok() {
            self.edit_with_receipt(&edit);
        }
    }

    /// Has a job wait while a file of its input may turn out to have withdrawn reads.
    pub fn check_files_are_judged(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
        let mut guarded = entries.filter(|entry| !entry.persons.withdrawn_names().is_empty());
        guarded.try_for_each(Entry::check_hashed)
    }
}
