//! Makes a data set's table of persons from its headers and its withdrawals.
//!
//! Version 7 kept the names that a sheet gave only in outputs. So a data set goes by its headers if it is known never
//! to have had a sheet. Otherwise every file is in dispute, until a night with the sheet or a relabel settles it.

use super::memos::{by_header, by_lines, dropped, unplaced};
use sluice_catalog::MetaState;
use sluice_catalog::persons::Imported;
use sluice_protocol::{ContentHash, FilePart, WithheldFile, name_hash};
use sluice_v7 as v7;
use std::collections::{BTreeMap, BTreeSet};
use v7::protocol::{Attachment, DataFile, NamedBy, TracedFile};
use v7::sheet_lines::OldSheet;

fn may_have_had_sheet(old: &v7::MetaState, entry: &v7::Entry) -> bool {
    let id = entry.id();
    let latest = old.latest_sheet(&id, |job| job.spoken_for().any(|other| *other == id));
    let is_recorded = latest.is_some_and(|latest| {
        matches!(latest.names, NamedBy::Sheet(_))
            && Some(latest.job) > entry.withdrawals.no_sheet_until
    });
    // Only an output has the options of a job that has ended.
    let has_output = |job: &v7::protocol::JobId| old.datasets.contains_key(&v7::output_name(*job));
    let mut suspects = old.possible_old_sheets(entry, |_| false).into_iter();
    is_recorded
        || !matches!(old.old_sheet(entry), OldSheet::None)
        || suspects.any(|alike| alike.kind == "variants" && !alike.jobs.iter().any(has_output))
}

pub fn convert(old: &v7::MetaState, entry: &v7::Entry, new: &mut MetaState) {
    let name = &entry.dataset.name;
    if !matches!(entry.origin, v7::Origin::Client { .. }) || Attachment::is_dataset(name) {
        return;
    }
    let has_sheet = may_have_had_sheet(old, entry);
    let imported = imported(entry, has_sheet);
    new.change_persons(name, |persons, entry, numbering| {
        // Unfinished jobs still read these.
        persons.edit([], &Vec::from_iter(entry.retired_files()), numbering);
        persons.follow(&entry.dataset.files, numbering);
        persons.import(&imported, &entry.dataset.files, numbering);
        if has_sheet {
            persons.dispute_all(numbering);
            persons.note_sheet();
        }
        BTreeSet::new()
    });
}

fn imported(entry: &v7::Entry, has_sheet: bool) -> Imported {
    let mut imported = Imported::default();
    for (declared, file) in &entry.withdrawals.former {
        // Nothing will tell any more what a sheet has said of it.
        let declared = if has_sheet { Vec::new() } else { declared.clone() };
        imported
            .former
            .extend(file.contents.first().map(|content| (ContentHash(content.0), declared)));
    }
    for (&label, withdrawal) in &entry.withdrawals.current {
        let is_by_header = withdrawal.traces_absent || !has_sheet;
        let files = withdrawal.files.iter().filter_map(|file| {
            Some(withheld(ContentHash(file.contents.first()?.0), label, Some(file), is_by_header))
        });
        // A file without a hash is known again by any of its copies.
        let dropped_files = withdrawal.files.iter().filter(|file| file.is_dropped);
        let copies = dropped_files.flat_map(|file| file.contents.iter().skip(1));
        let copies = copies.map(|copy| dropped(ContentHash(copy.0), label));
        imported.withdrawn.insert(label, files.chain(copies).collect());
        let successors = entry.files_without_lines(label).into_iter().filter(|_| !is_by_header);
        for (file, _) in successors.filter(|(_, replaced)| replaced.is_some()) {
            imported.marked.push((name_hash(&file.name), label, unplaced(content_of(file))));
        }
    }
    for file in &entry.dataset.files {
        for &label in &file.labels.withdrawn {
            let withdrawal = entry.withdrawals.current.get(&label);
            let is_by_header = !has_sheet || withdrawal.is_some_and(|known| known.traces_absent);
            let name = name_hash(&file.name);
            let traces = withdrawal.into_iter().flat_map(|withdrawal| &withdrawal.files);
            let traces = traces.filter(|traced| traced.contents.contains(&file.identity()));
            let traced =
                traces.max_by_key(|traced| (!traced.sheet_lines.is_empty(), traced.name == name));
            let kept = traced.map(|traced| TracedFile { is_dropped: false, ..traced.clone() });
            imported.marked.push((
                name,
                label,
                withheld(content_of(file), label, kept.as_ref(), is_by_header),
            ));
        }
    }
    for (file, label, lines) in entry.inherited_sheet_lines() {
        let groups =
            lines.iter().filter(|(group, is_theirs)| **is_theirs && **group != name_hash(""));
        let groups = groups.map(|(group, _)| (FilePart::Group(*group), label));
        imported.suspected.entry(file).or_insert_with(BTreeMap::new).extend(groups);
    }
    imported
}

fn content_of(file: &DataFile) -> ContentHash {
    ContentHash(file.identity().0)
}

fn withheld(
    content: ContentHash,
    label: u64,
    traced: Option<&TracedFile>,
    is_by_header: bool,
) -> WithheldFile {
    match traced {
        Some(traced) if traced.is_dropped => dropped(content, label),
        Some(traced) if !traced.sheet_lines.is_empty() => by_lines(content, &traced.sheet_lines),
        _ if is_by_header => by_header(content, label),
        _ => unplaced(content),
    }
}
