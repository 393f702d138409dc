//! Keeps a job from counting a withdrawn person under another's name, where a file's header may be wrong and the file
//! has no [`SheetLines`] of its own.

use crate::{Entry, MetaState, Origin, dataset_names};
use sluice_protocol::{
    Attachment, DataFile, JobSpec, NamedBy, Program, Refusal, SheetLines, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};

/// The only kind of job that could have a sample sheet in version 6, and how its options then said so.
const OLD_KIND: &str = "variants";
const OLD_SHEET_OPTION: &str = r#""sample_sheet":""#;

impl Entry {
    /// The lines of a withdrawn label for each file that has taken the place of a shared one of hers, after the hashes of that
    /// file's name and of the label. Such a file has the old one's name, or else declares her and the same others.
    pub(crate) fn inherited_sheet_lines(&self) -> Vec<(u64, u64, &SheetLines)> {
        let (mut by_name, mut by_header) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let is_present = |label: &u64| !self.withdrawals.current.contains_key(label);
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
                    let is_alike = *others == declared.clone().filter(is_present).collect();
                    found.extend(is_alike.then_some((label, *lines)));
                }
            }
            found.extend(by_name.get(&name).into_iter().flatten());
            found.retain(|(label, _)| !file.labels.withdrawn.contains(label));
            all.extend(found.into_iter().map(|(label, lines)| (name, label, lines)));
        }
        all
    }

    /// The files that declare her among others, if version 6 has withdrawn this label from them.
    pub(crate) fn files_without_lines(&self, label: u64) -> impl Iterator<Item = &DataFile> {
        let old = self.withdrawals.current.get(&label).filter(|hers| !hers.traces_absent);
        old.into_iter().flat_map(move |withdrawal| {
            self.dataset.files.iter().filter(move |DataFile { name, labels, .. }| {
                let mut with_lines =
                    withdrawal.files.iter().filter(|file| !file.sheet_lines.is_empty());
                labels.withdrawn.contains(&label)
                    && labels.declared.len() > 1
                    && labels.declared.iter().any(|own| name_hash(own) == label)
                    && !with_lines.any(|file| file.name == name_hash(name))
            })
        })
    }
}

impl MetaState {
    /// Refuses a job that would go by a header which the sheet of a withdrawal by version 6 may have corrected.
    pub fn check_old_withdrawals(&self, spec: &JobSpec) -> Result<(), Refusal> {
        if spec.program.labels.names != NamedBy::Files || spec.program.kind != OLD_KIND {
            return Ok(());
        }
        for entry in dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name)) {
            let shared = entry.withdrawals.current.iter();
            let mut shared =
                shared.filter(|(_, hers)| hers.files.iter().any(|file| !file.is_dropped));
            if shared.clone().any(|(_, hers)| !hers.traces_absent)
                && self.shows_a_sheet(entry)
                && let Some(file) =
                    shared.find_map(|(label, _)| entry.files_without_lines(*label).next())
            {
                return Err(Refusal::invalid(format!(
                    "an earlier release has withdrawn a sample from {}, and this job cannot tell which \
                     reads are hers; give the --sample-sheet with her lines, or first repeat her \
                     `sluice data withdraw` while an output with that sheet is kept",
                    file.name
                )));
            }
        }
        Ok(())
    }

    /// Whether a job, an output or a store of this data set has a sheet, unless a withdrawal has ruled that out since.
    fn shows_a_sheet(&self, entry: &Entry) -> bool {
        let id = entry.id();
        let has_sheet = |program: &Program| program.options.contains(OLD_SHEET_OPTION);
        let latest = self.latest_sheet(&id, |job| job.spoken_for().any(|other| *other == id));
        let suspects = self.possible_old_sheets(entry, |_| false);
        let mut outputs =
            self.outputs().filter(|(job, _)| suspects.iter().any(|alike| alike.jobs.contains(job)));
        latest.is_some_and(|latest| {
            matches!(latest.names, NamedBy::Sheet(_)) && Some(latest.job) > entry.withdrawals.no_sheet_until
        }) || outputs.any(|(_, output)| {
            // Only a client can look into attached options.
            matches!(&output.origin, Origin::Job { program, .. }
                if has_sheet(program) || program.kind == OLD_KIND && program.attachment(Attachment::OPTIONS).is_some())
        }) || !suspects.is_empty()
            && self.stores_of(&entry.dataset.name).any(|store| has_sheet(&store.spec.program))
    }
}
