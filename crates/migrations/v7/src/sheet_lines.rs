//! Keeps a job from counting a withdrawn person under another's name, where a file's header may be wrong and the file
//! has no `SheetLines` of its own.

use crate::protocol::{
    Attachment, DataFile, HER_LINES_ARE_GONE, LabelRules, NamedBy, Program, SheetLines, TracedFile,
    name_hash,
};
use crate::{Entry, MetaState, Origin};
use std::collections::{BTreeMap, BTreeSet};

const OLD_KIND: &str = "variants";
const OLD_SHEET_OPTION: &str = r#""sample_sheet":""#;

impl Entry {
    pub fn inherited_sheet_lines(&self) -> Vec<(u64, u64, &SheetLines)> {
        let (mut by_name, mut by_header) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let is_present = |label: &u64| !self.withdrawals.current.contains_key(label);
        let is_back = |label: &u64| self.withdrawals.ended.iter().any(|(other, _)| other == label);
        for (&label, withdrawal) in &self.withdrawals.current {
            for hers in withdrawal.files.iter().filter(|file| !file.sheet_lines.is_empty()) {
                by_name.entry(hers.name).or_default().push((label, &hers.sheet_lines));
                let mut former = self.withdrawals.former.iter();
                if let Some((others, _)) = former.rfind(|(declared, file)| {
                    file.contents == hers.contents && !declared.contains(&label)
                }) {
                    let others = BTreeSet::from_iter(others.iter().copied().filter(is_present));
                    by_header.entry(label).or_default().push((others, &hers.sheet_lines));
                }
            }
        }
        let mut all = Vec::new();
        for file in self.dataset.files.iter().take_while(|_| !by_name.is_empty()) {
            let name = name_hash(&file.name);
            let declared = file.labels.declared.iter().map(|label| name_hash(label));
            let mut found = Vec::new();
            for label in declared.clone() {
                for (others, lines) in by_header.get(&label).into_iter().flatten() {
                    // Whoever was absent when the old file left is not among its `others`.
                    let present = BTreeSet::from_iter(declared.clone().filter(is_present));
                    let is_alike =
                        others.is_subset(&present) && present.difference(others).all(is_back);
                    found.extend(is_alike.then_some((label, *lines)));
                }
            }
            found.extend(by_name.get(&name).into_iter().flatten());
            found.retain(|(label, _)| !file.labels.withdrawn.contains(label));
            all.extend(found.into_iter().map(|(label, lines)| (name, label, lines)));
        }
        all
    }

    pub fn files_without_lines(&self, label: u64) -> Vec<(&DataFile, Option<&TracedFile>)> {
        let old = self.withdrawals.current.get(&label).filter(|hers| !hers.traces_absent);
        let traced = old.map_or(&[][..], |hers| &hers.files);
        let lacks_lines = |name: u64| {
            let mut all =
                traced.iter().filter(|file| file.name == name).map(|file| &file.sheet_lines);
            all.all(|lines| lines.is_empty() || lines.contains_key(&HER_LINES_ARE_GONE))
        };
        if traced.iter().all(|file| file.is_dropped) {
            return Vec::new();
        }
        let is_marked = |file: &&DataFile| file.labels.withdrawn.contains(&label);
        let files = self.dataset.files.iter();
        let marked =
            BTreeSet::from_iter(files.clone().filter(is_marked).map(|file| name_hash(&file.name)));
        let gone = traced.iter().find(|file| {
            !file.is_dropped && !marked.contains(&file.name) && lacks_lines(file.name)
        });
        let shared = files.filter(|file| {
            (is_marked(file) || gone.is_some())
                && file.labels.declared.len() > 1
                && file.labels.declared.iter().any(|own| name_hash(own) == label)
                && lacks_lines(name_hash(&file.name))
        });
        shared.map(|file| (file, gone.filter(|_| !is_marked(&file)))).collect()
    }

    pub fn take_old_lines(&self, found: &LabelRules, rules: &mut LabelRules) {
        for &label in BTreeSet::from_iter(found.sheet_lines.values().flat_map(BTreeMap::keys)) {
            for (file, _) in self.files_without_lines(label) {
                if let Some(lines) = lines_in(found, file, label).filter(|lines| !lines.is_empty())
                {
                    let all = rules.sheet_lines.entry(name_hash(&file.name)).or_default();
                    all.entry(label).or_insert_with(|| lines.clone());
                }
            }
        }
    }
}

fn lines_in<'a>(rules: &'a LabelRules, file: &DataFile, label: u64) -> Option<&'a SheetLines> {
    rules.sheet_lines.get(&name_hash(&file.name))?.get(&label)
}

pub enum OldSheet {
    None,
    Possible,
    Certain,
}

impl MetaState {
    pub fn old_stored_options(&self, entry: &Entry) -> impl Iterator<Item = (String, Attachment)> {
        let programs = self.stores_of(&entry.dataset.name).map(|store| &store.spec.program);
        programs.filter(|program| program.labels.names == NamedBy::Unrecorded).filter_map(
            |program| {
                let options = program.attachment(Attachment::OPTIONS)?;
                Some((program.kind.clone(), Attachment { block: None, ..options.clone() }))
            },
        )
    }

    pub fn old_sheet(&self, entry: &Entry) -> OldSheet {
        let id = entry.id();
        let has_sheet = |program: &Program| program.options.contains(OLD_SHEET_OPTION);
        let latest = self.latest_sheet(&id, |job| job.spoken_for().any(|other| *other == id));
        let suspects = self.possible_old_sheets(entry, |_| false);
        let outputs =
            self.outputs().filter(|(job, _)| suspects.iter().any(|alike| alike.jobs.contains(job)));
        let programs = Vec::from_iter(outputs.filter_map(|(_, output)| match &output.origin {
            Origin::Job { program, .. } if program.kind == OLD_KIND => Some(program),
            _ => None,
        }));
        let is_recorded = latest.is_some_and(|latest| {
            matches!(latest.names, NamedBy::Sheet(_))
                && Some(latest.job) > entry.withdrawals.no_sheet_until
        });
        let mut stores = self.stores_of(&entry.dataset.name).filter(|_| !suspects.is_empty());
        if is_recorded
            || programs.iter().any(|program| has_sheet(program))
            || stores.any(|store| has_sheet(&store.spec.program))
        {
            OldSheet::Certain
        } else if programs.iter().any(|program| program.attachment(Attachment::OPTIONS).is_some())
            || !suspects.is_empty() && self.old_stored_options(entry).next().is_some()
        {
            OldSheet::Possible
        } else {
            OldSheet::None
        }
    }
}
