//! Takes in what a cohort in a folder has told of its files and its withdrawals, as one edit.

use super::{ConsentChange, Step};
use crate::persons::Persons;
use crate::{Entry, MetaState};
use sluice_protocol::{CarriedFile, DataFile, Preview, Refusal, Roll};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl ConsentChange {
    /// The files that its edit must add. Any that the data set has already stay where they are.
    pub fn new_files(&self, entry: &Entry) -> Vec<DataFile> {
        let Step::Carry { roll, .. } = &self.step else { return Vec::new() };
        let present = entry.files_named(roll.files.iter().map(|file| &file.name));
        let new = roll.files.iter().filter(|file| !present.contains_key(&file.name));
        new.map(CarriedFile::as_file).collect()
    }
}

impl MetaState {
    pub(super) fn plan_carrying(
        &self,
        entry: &Entry,
        roll: &Arc<Roll>,
    ) -> Result<(Step, Preview), Refusal> {
        entry.persons.check_roll(roll)?;
        let present = entry.files_named(roll.files.iter().map(|file| &file.name));
        let is_other = |file: &&CarriedFile| {
            present.get(&file.name).is_some_and(|own| own.hash != Some(file.attribution.content))
        };
        if let Some(CarriedFile { name: file, .. }) = roll.files.iter().find(is_other) {
            let name = &entry.dataset.name;
            return Err(Refusal::conflict(format!(
                "{name} has another file called {file}, or has yet to hash it; take one of the two out \
                 with `sluice data drop` or `sluice cohort drop`"
            )));
        }
        let mut preview = Preview::default();
        if !roll.withdrawn.is_empty() {
            self.check_room_for_memos(entry)?;
            entry.check_hashed()?;
            let mut after = Persons::clone(&entry.persons);
            after.take_withdrawals(roll, &mut { self.numbering });
            let (barred, marked) = after.out_of_step(&entry.dataset.files);
            preview.dropped_files = barred.into_iter().map(|file| file.name.clone()).collect();
            preview.kept_files = marked.into_iter().map(|file| file.name.clone()).collect();
        }
        let files = &preview.dropped_files | &preview.kept_files;
        Ok((Step::Carry { roll: roll.clone(), files }, preview))
    }

    /// Changes the table before the edit. The withdrawals concern these present files.
    pub(super) fn take_roll(&mut self, name: &str, roll: &Roll, files: &BTreeSet<String>) {
        self.remember_former_labels(name, files, &BTreeMap::new());
        self.change_persons(name, |persons, _, numbering| {
            persons.take_withdrawals(roll, numbering);
            persons.learn_former(&roll.others, numbering);
            persons.learn(&roll.files, false, numbering);
            if roll.has_sheet {
                persons.note_sheet();
            }
            roll.withdrawn.clone()
        });
    }

    /// Completes that, now that the files are present.
    pub(crate) fn name_carried_persons(&mut self, name: &str, change: &ConsentChange) {
        if let Step::Carry { roll, .. } = &change.step {
            let rules = self.rules;
            self.change_persons(name, |persons, _, numbering| {
                persons.learn(&roll.files, false, numbering);
                if rules == crate::Rules::Present {
                    persons.place_as_told(&roll.files, numbering);
                }
                BTreeSet::new()
            });
        }
    }
}
