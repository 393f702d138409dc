//! Gives each lane the name of its recorded person, for the jobs of a cohort that has no sheet of its own.
//!
//! A lane gets that name or none. It never goes by its header because the table has only a hash of the name.

use super::Persons;
use super::editor::{Editor, Numbering};
use super::record::{Detail, FileRecord, Lane, NameHash, Presence};
use super::sheets::Lines;
use sluice_protocol::{DataFile, FilePart, name_hash};
use std::collections::BTreeMap;

/// The samples of one file by read group. The empty group stands for all others.
pub type Names = BTreeMap<Vec<u8>, String>;

/// Why the table cannot name all reads of a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unnamed {
    /// It has only the hash of a person's name, since that person has been without a file.
    Person,
    /// It lacks the IDs of the read groups that it would have to tell apart.
    Groups,
}

/// How some lines compare with the record of their file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Agreement {
    /// All that they say is settled.
    Whole,
    /// They give another name to the reads without a group, of which there may be none.
    ButForUngrouped,
    /// They say something else, or something new.
    None,
}

impl Persons {
    /// The names of a file's counted reads. There are none if it goes by its header.
    pub fn finished_names(&self, file: &DataFile) -> Result<Names, Unnamed> {
        match self.place_of(file).is_some_and(|place| self.is_named(self.record(place))) {
            true => self.all_names(file),
            false => Ok(Names::new()),
        }
    }

    /// The same, also if its header has them.
    pub fn all_names(&self, file: &DataFile) -> Result<Names, Unnamed> {
        let record = self.record(self.place_of(file).ok_or(Unnamed::Person)?);
        let counted = Vec::from_iter(self.counted_lanes(record));
        let spell = |lane: &Lane| {
            let holder = lane.holder.ok_or(Unnamed::Groups)?;
            self.spelling(holder, file).ok_or(Unnamed::Person)
        };
        // Unless a line names them, reads without a group are called after their file, which may have had another name.
        let goes_by_file = |lane: &Lane| {
            let is_nobodys = |name| !self.has_column(name) && self.spelling(name, file).is_none();
            lane.holder == lane.declared
                || lane.reads == Presence::Presumed && lane.holder.is_some_and(is_nobodys)
        };
        let Some(first) = counted.first() else { return Ok(Names::new()) };
        if counted.iter().all(|lane| lane.holder == first.holder) {
            return Ok([(Vec::new(), spell(first)?)].into());
        } else if record.detail < Detail::Groups {
            return Err(Unnamed::Groups);
        }
        let parts = file.labels.header.parts(&file.name);
        let ids = BTreeMap::from_iter(parts.iter().filter_map(|part| Some((part.part, part.id?))));
        let mut names = Names::new();
        for lane in counted {
            let id = match ids.get(&lane.part) {
                Some(id) => id,
                None if lane.part == FilePart::Rest && !goes_by_file(lane) => &b""[..],
                // A readmitted group has no ID until its file is added again.
                None => continue,
            };
            names.insert(id.into(), spell(lane)?);
        }
        Ok(names)
    }

    /// Whether the header of a file has another name for some counted reads than their person's.
    pub fn overrules_header(&self, file: &DataFile) -> bool {
        let record = self.place_of(file).map(|place| self.record(place));
        let mut counted = record.into_iter().flat_map(|record| self.counted_lanes(record));
        counted.any(|lane| lane.holder != lane.declared)
    }

    /// How many present files have [finished names](Persons::finished_names).
    pub fn named_files(&self) -> usize {
        self.records.iter().filter(|record| record.is_present && self.is_named(record)).count()
    }

    fn is_named(&self, record: &FileRecord) -> bool {
        self.counted_lanes(record).any(|lane| lane.is_settled() || lane.holder != lane.declared)
    }

    fn counted_lanes<'a>(&'a self, record: &'a FileRecord) -> impl Iterator<Item = &'a Lane> {
        record.filled().filter(|lane| !self.is_withheld(lane))
    }

    /// The counted persons of whose names it has only the hashes.
    pub fn nameless_persons(&self) -> impl Iterator<Item = NameHash> {
        let nameless = self.persons.iter().filter(|(_, person)| person.name.is_none());
        let present = nameless.filter(|(_, person)| person.present_lanes > 0);
        present.map(|(name, _)| *name).filter(|name| !self.is_withdrawn(*name))
    }

    /// Keeps those of some names that counted persons have.
    pub fn learn_names<'a>(
        &mut self,
        names: impl IntoIterator<Item = &'a String>,
        numbering: &mut Numbering,
    ) {
        let mut editor = Editor::new(self, numbering);
        names.into_iter().for_each(|name| _ = editor.spell(name));
        editor.finish();
    }

    /// Compares what a sheet says of a file with its record.
    pub fn agreement(&self, file: &DataFile, said: &Names) -> Agreement {
        let Some(place) = self.place_of(file) else { return Agreement::None };
        let record = self.record(place);
        let lines = Lines::of_names(said);
        let is_as_said = |lane: &Lane| match self.line_for(record, lane, &lines).map(name_hash) {
            Some(given) if self.is_withheld(lane) => self.is_withdrawn(given),
            Some(given) => lane.holder == Some(given),
            None => self.is_withheld(lane) || !lane.is_certain() || lane.holder == lane.declared,
        };
        let has_lanes = lines.groups.keys().all(|part| record.lane(*part).is_some());
        if !has_lanes || !record.certain().all(|lane| lane.is_settled() && is_as_said(lane)) {
            return Agreement::None;
        }
        let mut counted = self.counted_lanes(record);
        if counted.all(is_as_said) { Agreement::Whole } else { Agreement::ButForUngrouped }
    }

    /// Whether some lines give counted reads of a file to another than their person.
    pub fn is_contradicted(&self, file: &DataFile, said: &Names) -> bool {
        let Some(place) = self.place_of(file) else { return false };
        let record = self.record(place);
        let lines = Lines::of_names(said);
        self.counted_lanes(record).filter(|lane| lane.is_certain()).any(|lane| {
            let given = self.line_for(record, lane, &lines).map(name_hash);
            given.zip(lane.holder).is_some_and(|(given, holder)| given != holder)
        })
    }

    /// Records the names under which a cohort of format 8 has counted some files, where its table had others.
    pub fn adopt_names(&mut self, counted_as: &[(DataFile, Names)], numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        for (file, names) in counted_as {
            let table = &*editor.table;
            let Some(place) = table.place_of(file) else { continue };
            let record = table.record(place);
            let lines = Lines::of_names(names);
            let stem = file.labels.header.parts(&file.name).last().and_then(|rest| rest.sample);
            let new_name = |lane: &Lane| {
                let is_counted = lane.reads != Presence::Empty && !table.is_withheld(lane);
                let by_file = stem.filter(|_| lane.part == FilePart::Rest && !lane.is_certain());
                let given = table.line_for(record, lane, &lines).or(by_file);
                let given =
                    given.filter(|name| is_counted && !table.is_withdrawn(name_hash(name)))?;
                let is_known = lane.holder.and_then(|holder| table.name_of(holder)) == Some(given);
                (!is_known).then_some(given)
            };
            let new_names = Vec::from_iter(record.lanes.iter().map(new_name));
            for (number, name) in new_names.into_iter().enumerate() {
                let Some(holder) = name.map(|name| editor.spell(name)) else { continue };
                editor.change(place, |record, _| record.lanes[number].give_to(holder));
            }
        }
        editor.finish();
    }
}
