//! A night calls its columns what its sheet says, and a cohort calls them what the data set has recorded.

use crate::Cohort;
use crate::register::{Register, Scope, lines_for};
use sluice_mapreduce::{Description, Result, Sheet};
use sluice_protocol::{
    AttributedLane, CarriedFile, DataFile, FilePart, Grounds, Header, Roll, name_hash,
};
use std::collections::{BTreeMap, HashMap, HashSet};

impl Register {
    /// Whether its table cannot name all reads by itself.
    pub(super) fn lacks_names(&self) -> bool {
        self.persons.nameless_persons().next().is_some()
            || self.files.values().any(|entry| !entry.is_listed())
    }

    /// Completes the names of some files that a data set has too. It keeps only the hash of a person's name between the return
    /// of a file and the next night, so the name is sought in the `night`'s sheet. Returns whether anything was new.
    fn take_names(&mut self, files: &[DataFile], night: Option<&Sheet>) -> bool {
        let nameless = self.persons.nameless_persons().count();
        self.recall_names();
        let mut has_changed = false;
        let mut unlisted = Sheet::default();
        let mut said = Vec::new();
        for (file, night) in files.iter().filter_map(|file| Some((file, night?))) {
            let lines = lines_for(night, &file.name, &file.labels.header);
            said.extend(lines.values().cloned());
            if !self.files[&file.name].is_listed() {
                has_changed |= !self.has_recorded(&file.name, &lines);
                unlisted.0.insert(file.name.clone(), lines.clone());
                self.files.entry(file.name.clone()).and_modify(|own| own.keep_if_unlisted(lines));
            }
        }
        self.persons.learn_names(&said, &mut self.numbering);
        self.uphold_withdrawals(files, &unlisted);
        has_changed || self.persons.nameless_persons().count() < nameless
    }

    /// Names the files that an export has just entered, or refuses them.
    pub(super) fn name_exported(
        &mut self,
        files: &[DataFile],
        night: Option<&Sheet>,
    ) -> Result<()> {
        self.take_names(files, night);
        let mut staying = files.iter().filter(|file| self.files.contains_key(&file.name));
        staying.try_for_each(|file| self.names_in(&file.name).map(drop))
    }
}

impl Cohort {
    /// The same for the files that it [could not name](Register::lacks_names) so far.
    pub(super) fn complete_names(&self, data_set: &Roll, night: Option<&Sheet>) -> Result<()> {
        let complete = |register: &mut Register, _: &_| {
            let own = |file: &CarriedFile| {
                let own = register.files.get(&file.name)?;
                (own.hash == file.attribution.content).then(|| own.as_file(&file.name))
            };
            let common = Vec::from_iter(data_set.files.iter().filter_map(own));
            let nameless = register.persons.nameless_persons().count();
            let persons = data_set.files.iter().flat_map(|file| &file.persons);
            register.persons.learn_names(persons, &mut register.numbering);
            let has_learnt = register.persons.nameless_persons().count() < nameless;
            let has_changed = register.take_names(&common, night);
            register.consents += 1;
            Ok((has_learnt || has_changed).then_some(()))
        };
        self.edit(&Scope::whole(), complete).map(drop)
    }
}

/// The lanes of a file that may have reads, each with the hash of its column's name in a night with this sheet.
fn columns<'a>(
    file: &'a CarriedFile,
    sheet: Option<&Sheet>,
) -> impl Iterator<Item = (&'a AttributedLane, Option<u64>)> + use<'a> {
    let lines = sheet.map(|sheet| lines_for(sheet, &file.name, &file.header)).unwrap_or_default();
    let part_of = |id: &[u8]| if id.is_empty() { FilePart::Rest } else { FilePart::group(id) };
    let named = BTreeMap::from_iter(lines.iter().map(|(id, name)| (part_of(id), name_hash(name))));
    let is_counted = |lane: &&AttributedLane| {
        lane.has_reads != Some(false) && lane.grounds != Grounds::Withdrawn
    };
    file.attribution.lanes.iter().filter(is_counted).map(move |lane| {
        (lane, named.get(&lane.part).or(named.get(&FilePart::Rest)).copied().or(lane.declared))
    })
}

fn is_called_otherwise((lane, column): &(&AttributedLane, Option<u64>)) -> bool {
    lane.has_reads == Some(true) && lane.holder.is_some() && *column != lane.holder
}

/// Whether a sheet gives somebody in this file another name than the recorded one.
pub fn is_renamed(file: &CarriedFile, sheet: &Sheet) -> bool {
    columns(file, Some(sheet)).any(|column| is_called_otherwise(&column))
}

/// A file whose header a sheet has contradicted, though nothing is recorded in its place.
pub fn first_unrecorded<'a>(data_set: &'a Roll, sheet: &Sheet) -> Option<&'a String> {
    let is_disputed = |lane: &AttributedLane| matches!(lane.grounds, Grounds::Disputed(_));
    let is_unrecorded = |file: &&CarriedFile| {
        if !file.attribution.lanes.iter().any(is_disputed) {
            return false;
        }
        let lines = sheet.lines_for(&file.name);
        let names_unknown_groups = !matches!(file.header, Header::Groups(_))
            && (lines.has_groups_of_any_file() || lines.groups().next().is_some());
        columns(file, Some(sheet)).any(|column @ (lane, _)| {
            is_disputed(lane)
                && (is_called_otherwise(&column)
                    || names_unknown_groups && lane.has_reads == Some(true))
        })
    };
    data_set.files.iter().find(is_unrecorded).map(|file| &file.name)
}

/// What a night says of the data set's persons, under their recorded names. It leaves out all other names, since no
/// withdrawal would erase what is said of those. If it is not known which names some file has, it leaves out only the
/// sheet's names for recorded persons.
pub fn remarks_by_person(data_set: &Roll, night: &Description) -> BTreeMap<String, String> {
    let said = night.remarks.iter().map(|(label, remark)| (name_hash(label), remark));
    let said = HashMap::<_, _>::from_iter(said);
    let mut lanes = data_set.files.iter().flat_map(|file| &file.attribution.lanes);
    let has_unknown_names = lanes.any(|lane| lane.holder.is_none() && lane.has_reads == Some(true));
    let mut remarks = BTreeMap::new();
    let mut of_recorded = HashSet::new();
    let mut of_unrecorded = HashSet::new();
    for file in data_set.files.iter().take_while(|_| !said.is_empty()) {
        let persons =
            HashMap::<_, _>::from_iter(file.persons.iter().map(|name| (name_hash(name), name)));
        for (lane, column) in columns(file, night.sheet.as_ref()) {
            let Some(holder) = lane.holder else {
                of_unrecorded.extend(column);
                continue;
            };
            of_recorded.extend(column);
            let remark = said.get(&holder).or(column.and_then(|column| said.get(&column)));
            remarks.extend(
                persons
                    .get(&holder)
                    .zip(remark)
                    .map(|(name, remark)| ((*name).clone(), (*remark).clone())),
            );
        }
    }
    for (label, remark) in night.remarks.iter().filter(|_| has_unknown_names) {
        let name = name_hash(label);
        if of_unrecorded.contains(&name) || !of_recorded.contains(&name) {
            remarks.entry(label.clone()).or_insert_with(|| remark.clone());
        }
    }
    remarks
}

#[cfg(test)]
#[test]
fn a_file_of_unknown_samples_does_not_bring_a_sheets_name_for_a_recorded_person() {
    let file = |name: &str, person: Option<&str>| {
        let holder = person.map(name_hash);
        let lane = AttributedLane {
            part: FilePart::Rest,
            declared: holder,
            holder,
            grounds: Grounds::Settled,
            has_reads: Some(true),
            other_names: Vec::new(),
            later_name: None,
        };
        let attribution = sluice_protocol::Attribution {
            name: name_hash(name),
            content: Default::default(),
            detail: 0,
            lanes: vec![lane],
            unplaced: Vec::new(),
            has_left: false,
            returns: 0,
        };
        let persons = person.into_iter().map(String::from).collect();
        CarriedFile { name: name.into(), bytes: 1, header: Header::Unknown, attribution, persons }
    };
    let files = vec![file("ann.sam", Some("Ann")), file("old.sam", None)];
    let remarks = [("Pseudonym", "F"), ("Unrecorded", "M")];
    let night = Description {
        sheet: Some(Sheet([("ann.sam".into(), [(Vec::new(), "Pseudonym".into())].into())].into())),
        remarks: remarks.map(|(name, sex)| (name.into(), sex.into())).into(),
        refuses_unknown: false,
    };
    let carried = remarks_by_person(&Roll { files, ..Roll::default() }, &night);
    assert_eq!(Vec::from_iter(carried.keys()), ["Ann", "Unrecorded"]);
}
