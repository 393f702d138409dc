//! Makes the readmissions again that a restore or a rollback has lost.
//!
//! That must never undo a later withdrawal, and the memos of different histories have no order. So a readmission lists
//! the withdrawals that it undoes, and counts only if no other is known once most workers have been heard.

use crate::persons::NameHash;
use crate::{Change, Entry, MetaState, Rules};
use sluice_protocol::{Fact, JobId, Readmission};
use std::collections::{BTreeMap, BTreeSet};

impl MetaState {
    /// For each of these names, the number of the last memo in each epoch that withdraws it from a data set of this name.
    fn last_withdrawals(
        &self,
        entry: &Entry,
        names: impl IntoIterator<Item = NameHash>,
    ) -> BTreeMap<NameHash, BTreeMap<u64, u64>> {
        let mut all = BTreeMap::from_iter(names.into_iter().map(|name| (name, BTreeMap::new())));
        for memo in &self.memos.latest {
            if let Fact::Consent { owner, dataset, label, files: Some(_) } = &memo.fact
                && (owner, dataset) == (&entry.owner, &entry.dataset.name)
                && let Some(by_epoch) = all.get_mut(label)
            {
                let last = by_epoch.entry(memo.id.0).or_default();
                *last = memo.id.1.max(*last);
            }
        }
        all
    }

    /// Follows a user's readmission.
    pub(super) fn remember_readmissions(&mut self, name: &str, names: &BTreeSet<NameHash>) {
        let entry = self.datasets.get(name).filter(|_| self.rules == Rules::Present);
        let Some(entry) = entry else { return };
        let (owner, id) = (entry.owner.clone(), entry.id());
        let undone = self.last_withdrawals(entry, names.iter().copied()).into_iter();
        self.remember(undone.map(|(label, undone)| {
            let (owner, dataset, dataset_id) = (owner.clone(), name.into(), id.clone());
            Fact::Readmitted(Readmission { owner, dataset, dataset_id, label, undone })
        }));
    }

    /// Those who have ever been readmitted to a data set.
    pub(super) fn readmitted_names(&self, entry: &Entry) -> BTreeSet<NameHash> {
        let id = entry.id();
        let names = self.memos.latest.iter().filter_map(|memo| match &memo.fact {
            Fact::Readmitted(readmission) if readmission.dataset_id == id => {
                Some(readmission.label)
            }
            _ => None,
        });
        names.collect()
    }

    /// The names that this change readmits again, by the names of their data sets.
    pub(super) fn lost_readmissions(
        &self,
        change: &Change,
    ) -> BTreeMap<String, BTreeSet<NameHash>> {
        let mut by_id = BTreeMap::<_, Vec<_>>::new();
        for memo in
            self.memos.waiting.iter().filter(|_| matches!(change, Change::RightsChecked(())))
        {
            if let Fact::Readmitted(readmission) = &memo.fact {
                by_id.entry(&readmission.dataset_id).or_default().push(readmission);
            }
        }
        let due = |(name, entry): (&String, &Entry)| {
            let lost = by_id.get(&entry.id())?;
            let withdrawals = self.last_withdrawals(entry, lost.iter().map(|lost| lost.label));
            let holds = |Readmission { label, undone, .. }: &Readmission| {
                entry.persons.withdrawn_names().contains(label)
                    && withdrawals[label]
                        .iter()
                        .all(|(epoch, last)| undone.get(epoch) >= Some(last))
            };
            let names = BTreeSet::from_iter(lost.iter().filter(|it| holds(it)).map(|it| it.label));
            (!names.is_empty()).then(|| (name.clone(), names))
        };
        self.datasets.iter().take_while(|_| !by_id.is_empty()).filter_map(due).collect()
    }

    /// It comes before the lost withdrawals, so that no file is dropped for somebody who is back.
    pub(crate) fn repeat_lost_readmissions(&mut self, change: &Change) {
        for (name, names) in self.lost_readmissions(change) {
            self.change_persons(&name, |persons, entry, numbering| {
                persons.readmit_as_told(&names, &entry.dataset.files, numbering);
                BTreeSet::new()
            });
            self.note_readmission(&name, &names);
            self.forget_awaited(&name, &names);
            let last_job = Some(JobId(self.last_job));
            self.datasets
                .entry(name.clone())
                .and_modify(|entry| entry.last_job_before_consent = last_job);
            self.follow_table(&name);
            self.keep_spared_members();
        }
    }
}
