//! Makes again the withdrawals that a restore or a rollback has lost.

use super::{ConsentChange, FilesByLabel, aliases, contents, trace};
use crate::protocol::{
    ContentHash, DataFile, Dataset, Edit, Fact, LabelRules, Marked, Memo, TracedFile, name_hash,
};
use crate::{Change, DatasetEdit, Entry, MetaState};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

pub type Recalled = BTreeMap<u64, (Vec<TracedFile>, Vec<(u64, ContentHash)>)>;

fn is_of_a_sheet(memo: &Memo) -> bool {
    matches!(memo.fact, Fact::Sheet { .. })
}

impl Entry {
    fn files_by_name_hash(&self) -> FxHashMap<u64, &DataFile> {
        self.dataset.files.iter().map(|file| (name_hash(&file.name), file)).collect()
    }

    fn is_traced_as(&self, file: &DataFile, traced: &TracedFile) -> bool {
        !aliases(&[file], &|files| self.file_keys(files)).is_disjoint(&traced.aliases)
    }

    fn trace_by_name(
        &self,
        file: &DataFile,
        label: u64,
        traced: &TracedFile,
        had_sheets: bool,
    ) -> Option<TracedFile> {
        let declares_her =
            |file: &DataFile| file.labels.declared.iter().any(|own| name_hash(own) == label);
        let (name, is_dropped) = if declares_her(file) {
            (traced.name, traced.is_dropped && file.labels.declared.len() == 1)
        } else if had_sheets {
            (name_hash(""), false)
        } else {
            return None;
        };
        let sheet_lines = traced.sheet_lines.clone();
        Some(TracedFile {
            name,
            sheet_lines,
            ..trace(file, is_dropped, &|files| self.file_keys(files))
        })
    }

    pub fn mark_unedited_files(&self, rules: &mut LabelRules) {
        if !self.withdrawals.has_unedited_files {
            return;
        }
        let present = self.files_by_name_hash();
        for (label, withdrawal) in &self.withdrawals.current {
            for traced in &withdrawal.files {
                let file = present.get(&traced.name);
                if file.map_or(self.is_growing(), |file| self.is_traced_as(file, traced)) {
                    rules
                        .marked_files
                        .entry(traced.name)
                        .or_default()
                        .insert(*label, Marked::AsHers);
                    if !traced.sheet_lines.is_empty() {
                        let lines = rules.sheet_lines.entry(traced.name).or_default();
                        lines.insert(*label, traced.sheet_lines.clone());
                    }
                }
            }
        }
    }
}

impl MetaState {
    pub fn lost_withdrawals(&self, change: &Change) -> BTreeMap<String, Recalled> {
        let mut by_name = BTreeMap::<_, Recalled>::new();
        for memo in self.memos.due_with(change) {
            if let Fact::Consent { owner, dataset, label, files, former } = memo.fact {
                let labels = by_name.entry((owner, dataset)).or_default();
                labels.remove(&label);
                labels.extend(files.map(|files| (label, (files, former))));
            }
        }
        let lost = |(name, entry): (&String, &Entry)| {
            Some((name.clone(), by_name.remove(&(entry.owner.clone(), name.clone()))?))
        };
        self.datasets.iter().filter_map(lost).filter(|(_, labels)| !labels.is_empty()).collect()
    }

    pub fn repeat_lost_withdrawals(&mut self, change: &Change) {
        for (dataset, labels) in self.lost_withdrawals(change) {
            let had_sheets = self.memos.latest.iter().any(is_of_a_sheet)
                || self.memos.due_with(change).iter().any(is_of_a_sheet);
            self.withdraw_labels_again(&dataset, labels, had_sheets);
        }
    }

    pub fn finish_recalled_withdrawals(&mut self, name: &str) {
        let is_due = |entry: &&mut Entry| entry.withdrawals.has_unedited_files;
        let Some(entry) = self.datasets.get_mut(name).filter(is_due) else { return };
        let mut recalled = Recalled::new();
        for (label, withdrawal) in &mut Arc::make_mut(&mut entry.withdrawals).current {
            recalled.insert(*label, (std::mem::take(&mut withdrawal.files), Vec::new()));
        }
        for memo in &self.memos.latest {
            if let Fact::Consent { owner, dataset, label, former, .. } = &memo.fact
                && (owner, dataset.as_str()) == (&entry.owner, name)
                && let Some((_, hers)) = recalled.get_mut(label)
            {
                hers.clone_from(former);
            }
        }
        self.withdraw_labels_again(name, recalled, self.memos.latest.iter().any(is_of_a_sheet));
    }

    fn withdraw_labels_again(&mut self, name: &str, mut recalled: Recalled, had_sheets: bool) {
        let Some(entry) = self.datasets.get(name) else { return };
        let present = entry.files_by_name_hash();
        for traced in recalled.values_mut().flat_map(|(files, _)| files) {
            let is_it = |file: &&&DataFile| file.hash.is_none() && entry.is_traced_as(file, traced);
            let file = present.get(&traced.name).filter(is_it);
            traced.contents.extend(file.into_iter().flat_map(|file| contents(file)));
        }
        // A file of hers may have had another name. As it may also be another's copy, it is only marked.
        let files = entry.dataset.files.iter();
        let names = FxHashMap::from_iter(files.filter_map(|file| Some((file.hash?, &file.name))));
        for (files, former) in recalled.values_mut() {
            let unplaced = files.iter().filter(|traced| !present.contains_key(&traced.name));
            let renamed = Vec::from_iter(unplaced.filter_map(|traced| {
                let name = name_hash(names.get(traced.contents.first()?)?);
                let is_known = former.contains(&(name, traced.contents[0]));
                (!is_known).then(|| TracedFile { name, is_dropped: false, ..traced.clone() })
            }));
            files.splice(..0, renamed);
        }
        let mut hers = FxHashMap::<_, bool>::default();
        for (&label, (files, former)) in &mut recalled {
            for traced in files.clone() {
                let unhashed = present.get(&traced.name).filter(|file| file.hash.is_none());
                let Some(file) = unhashed else { continue };
                let is_known = contents(file).any(|content| {
                    former.contains(&(traced.name, content))
                        || files.iter().any(|known| known.contents.contains(&content))
                });
                if !is_known
                    && let Some(found) = entry.trace_by_name(file, label, &traced, had_sheets)
                {
                    hers.entry((traced.name, file.identity())).or_default();
                    files.push(found);
                }
            }
        }
        for file in recalled.values().flat_map(|(files, _)| files) {
            for content in &file.contents {
                *hers.entry((file.name, *content)).or_default() |= file.is_dropped;
            }
        }
        // A user has taken these out. They are not barred, since only their names or headers say whose they are.
        for file in recalled.values().flat_map(|(_, former)| former) {
            hers.entry(*file).or_insert(true);
        }
        let withdrawn =
            FilesByLabel::from_iter(recalled.into_iter().map(|(label, (files, _))| (label, files)));
        let (mut marked, mut remove) = (Vec::new(), Vec::new());
        for file in &entry.dataset.files {
            match contents(file).find_map(|content| hers.get(&(name_hash(&file.name), content))) {
                Some(true) => remove.push(file.name.clone()),
                Some(false) => marked.push(file.clone()),
                None => {}
            }
        }
        let (state, (readmitted, taken, no_sheet_until)) = (entry.state(), Default::default());
        let request = crate::hash_of(&(state, &withdrawn));
        let edit = DatasetEdit {
            added: Dataset { name: name.into(), files: marked, copies: entry.dataset.copies },
            owner: entry.owner.clone(),
            edit: Edit { remove, replace: true },
            token: format!("recalled-{:x}", request.id().0),
            request,
            absences: Default::default(),
            consent: Some(ConsentChange {
                state,
                withdrawn,
                readmitted,
                taken,
                no_sheet_until,
                traces_absent: true,
            }),
        };
        if self.sparing_uploads(&edit).and_then(|edit| self.check_edit(&edit)).is_ok() {
            self.reprieve_recalled(name);
            self.edit_with_receipt(&edit);
            self.reprieve_recalled(name);
        } else if let Some(entry) = self.datasets.get_mut(name) {
            // Its files cannot be edited, but every job still leaves her out.
            entry.withdrawals = entry.withdrawals_after(&edit, self.last_job, false);
            Arc::make_mut(&mut entry.withdrawals).has_unedited_files = true;
        }
    }
}
