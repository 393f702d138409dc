//! What the cohort's jobs call the reads of its files. The table of persons decides that, and nothing else is kept of a sheet.
//!
//! The one exception is a file whose header is not on record, for its size or since version 7 has listed it. The table lacks
//! the IDs of its read groups, so its lines are [kept](Entry::unlisted_lines).

use super::{Entry, Register};
use sluice_catalog::persons::{Agreement, NameHash, Names, Unnamed};
use sluice_mapreduce::{Description, Failure, Result, Sheet, tails};
use sluice_protocol::{FilePart, Header};
use std::collections::BTreeMap;

/// Whose each part of a file is.
type Holders = Vec<(FilePart, Option<NameHash>)>;

/// What a sheet says of a file that has this path and this header.
pub fn lines_for(sheet: &Sheet, path: &str, header: &Header) -> Names {
    let lines = sheet.lines_for(path);
    let parts = header.parts(path);
    let listed = parts.iter().filter_map(|part| part.id).chain([&b""[..]]);
    let listed = listed.filter_map(|id| Some((id, lines.of_group(id)?)));
    lines.groups().chain(listed).map(|(id, sample)| (id.into(), sample.into())).collect()
}

impl Entry {
    /// Whether the table has a lane and an ID for each of its read groups.
    pub fn is_listed(&self) -> bool {
        matches!(self.labels.header, Header::Groups(_))
    }

    /// Takes what a sheet says of it, if the table cannot.
    pub fn keep_if_unlisted(&mut self, lines: Names) {
        self.unlisted_lines = if self.is_listed() { Names::new() } else { lines };
    }
}

impl Register {
    /// The name of each read group of a file. There are none if it goes by its header.
    pub fn names_in(&self, name: &str) -> Result<Names> {
        let entry = &self.files[name];
        let file = entry.as_file(name);
        match self.persons.finished_names(&file) {
            Ok(names) if !names.is_empty() => Ok(names),
            _ if !entry.unlisted_lines.is_empty() => Ok(entry.unlisted_lines.clone()),
            Ok(none) => Ok(none),
            Err(Unnamed::Groups) if !self.persons.overrules_header(&file) => Ok(Names::new()),
            Err(Unnamed::Groups | Unnamed::Person) => Err(Failure::Input(format!(
                "the reads of {name} are recorded as those of a sample that its header does not name, \
                 and whose name was not kept; give `sluice cohort add` or `sluice cohort relabel` the \
                 --sample-sheet that names it, or for an export, first run a night with that sheet"
            ))),
        }
    }

    /// The sheet of a job over these files. Each finds its own names in it, whatever the others are called.
    pub fn sheet_of<'a>(
        &self,
        files: impl IntoIterator<Item = &'a String>,
    ) -> Result<Option<Sheet>> {
        let mut sheet = Sheet::default();
        let mut by_header = Vec::new();
        for name in files {
            let names = self.names_in(name)?;
            match names.is_empty() {
                true => by_header.push(name),
                false => _ = sheet.0.insert(name.clone(), names),
            }
        }
        by_header.retain(|name| tails(name).any(|tail| sheet.0.contains_key(tail)));
        sheet.0.extend(by_header.into_iter().map(|name| (name.clone(), Names::new())));
        Ok((!sheet.0.is_empty()).then_some(sheet))
    }

    /// What a job over all files is told. Its summaries repeat the remarks, so it gets only those of its own labels.
    pub fn description(&self) -> Result<Description> {
        let columns = self.files.values().flat_map(|entry| &entry.columns);
        let remarks = columns.filter_map(|column| Some((column, self.remark_on(column)?)));
        let remarks = remarks.map(|(label, remark)| (label.clone(), remark.clone()));
        let remarks = BTreeMap::from_iter(remarks);
        Ok(Description {
            sheet: self.sheet_of(self.files.keys())?,
            remarks,
            refuses_unknown: false,
        })
    }

    /// Spells the persons whose files have come back, as far as the changes still need their names.
    pub fn recall_names(&mut self) {
        let nameless = self.persons.nameless_persons();
        let names = Vec::from_iter(nameless.filter_map(|name| self.former_names.get(&name)));
        self.persons.learn_names(names, &mut self.numbering);
    }

    /// Whether a file's counted reads have the names that a sheet gives them, and those are settled.
    pub fn has_recorded(&self, name: &str, said: &Names) -> bool {
        let entry = &self.files[name];
        if !entry.is_listed() {
            let counted = said.iter().filter(|(_, sample)| !self.is_withdrawn(sample));
            return counted.eq(&entry.unlisted_lines);
        }
        let file = entry.as_file(name);
        let is_spelt = self.persons.finished_names(&file).is_ok();
        match self.persons.agreement(&file, said) {
            Agreement::Whole => is_spelt,
            Agreement::ButForUngrouped => is_spelt && !self.has_ungrouped(name),
            Agreement::None => false,
        }
    }

    /// Whether all that a sheet says of a file is recorded, but for the name of its reads without a group, and it has some.
    pub fn renames_ungrouped(&self, name: &str, said: &Names) -> bool {
        let Some(entry) = self.files.get(name).filter(|entry| entry.is_listed()) else {
            return false;
        };
        self.persons.agreement(&entry.as_file(name), said) == Agreement::ButForUngrouped
            && self.has_ungrouped(name)
    }

    /// All that decides the columns of a file, if the cohort has it.
    pub fn holders_of(&self, name: &str) -> Option<(Holders, Names)> {
        let entry = self.files.get(name)?;
        let holders = self.persons.holders_in(&entry.as_file(name)).collect();
        Some((holders, entry.unlisted_lines.clone()))
    }

    /// Format 8 kept the lines of all files beside the table. Its columns went by those, so the table takes them over.
    pub(super) fn take_over_lines_of_format_8(&mut self) {
        let listed = self.files.iter_mut().filter(|(_, entry)| entry.is_listed());
        let named = listed.filter(|(_, entry)| !entry.unlisted_lines.is_empty());
        let take = |(name, entry): (&String, &mut Entry)| {
            (entry.as_file(name), std::mem::take(&mut entry.unlisted_lines))
        };
        let counted_as = Vec::from_iter(named.map(take));
        self.persons.adopt_names(&counted_as, &mut self.numbering);
        self.recall_names();
    }
}
