//! A night calls its columns what its sheet says, and a cohort calls them what the data set has recorded.

use crate::add::lines_for;
use sluice_mapreduce::{Description, Sheet};
use sluice_protocol::{AttributedLane, CarriedFile, FilePart, Grounds, Header, Roll, name_hash};
use std::collections::{BTreeMap, HashMap, HashSet};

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
        };
        let attribution = sluice_protocol::Attribution {
            name: name_hash(name),
            content: Default::default(),
            detail: 0,
            lanes: vec![lane],
            unplaced: Vec::new(),
            has_left: false,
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
