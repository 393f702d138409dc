//! Matches a user's sheet against a data set's files, where no job does.
//!
//! A relabel and a cohort in a folder record a sheet without giving it to any map. It is refused here for all that a job
//! would refuse it for, so that no line is recorded for other reads than were meant.

use super::Persons;
use super::sheets::Lines;
use sluice_protocol::{
    DataFile, FilePart, Header, NamedGroups, Refusal, Sheet, SheetLines, check_one_file_each,
    name_hash,
};
use std::collections::{BTreeMap, HashSet};

/// Stands for the ID of a group that no line names. No header can have it, since tabs divide its fields.
const UNKNOWN_ID: &[u8] = b"\t";

/// A file, and as much of its path as is known.
pub type Located<'a> = (&'a DataFile, &'a str);

impl Persons {
    /// Refuses a sheet whose lines for the `given` files can be meant in two ways, also for one of the `others`.
    /// `dropped` has the hashes of the tails of the names of the files that were dropped.
    pub fn check_sheet(
        &self,
        sheet: &Sheet,
        given: &[Located<'_>],
        others: &[Located<'_>],
        dropped: &HashSet<u64>,
    ) -> Result<(), Refusal> {
        let files = given.iter().chain(others).copied();
        let dropped = self.with_rightful_heirs(sheet, files, dropped.clone());
        check_paths(sheet, given, others, &dropped).map_err(Refusal::invalid)?;
        given.iter().try_for_each(|file| self.check_groups(sheet, *file))?;
        self.check_groups_of_any_file(sheet, given, others).map_err(Refusal::invalid)
    }

    /// Adds to `dropped` the files that may keep a line which matches a dropped file too, since it only repeats their record.
    pub(crate) fn with_rightful_heirs<'a>(
        &self,
        sheet: &Sheet,
        files: impl Iterator<Item = Located<'a>>,
        mut dropped: HashSet<u64>,
    ) -> HashSet<u64> {
        let is_heir = |(file, path): &Located<'_>| {
            let shorter = sheet.lines_for(path).path.filter(|line| line.len() < file.name.len());
            shorter.is_some_and(|line| dropped.contains(&name_hash(line)))
                && self.repeats_record(sheet, file)
        };
        let nested =
            files.take_while(|_| !dropped.is_empty()).filter(|(file, _)| file.name.contains('/'));
        let heirs = Vec::from_iter(nested.filter(is_heir).map(|(file, _)| name_hash(&file.name)));
        dropped.extend(heirs);
        dropped
    }

    fn repeats_record(&self, sheet: &Sheet, file: &DataFile) -> bool {
        let Some(record) = self.place_of(file).map(|place| self.record(place)) else {
            return false;
        };
        let lines = Lines::new(sheet, file);
        record.certain().all(|lane| {
            let given = self.line_for(record, lane, &lines).map(name_hash);
            lane.is_settled() && (given.or(lane.declared) == lane.holder || self.is_withheld(lane))
        })
    }

    fn check_groups(&self, sheet: &Sheet, (file, path): Located<'_>) -> Result<(), Refusal> {
        let Header::Groups(groups) = &file.labels.header else { return Ok(()) };
        let mut ids = Vec::from_iter(groups.iter().map(|group| &group.id[..]));
        // A folder takes the withdrawn groups out of its headers, and a sheet may keep their lines.
        let parts = self.lanes_in(file).map(|lane| lane.part);
        let mut unlisted =
            HashSet::<_>::from_iter(parts.filter(|part| matches!(part, FilePart::Group(_))));
        ids.iter().for_each(|id| _ = unlisted.remove(&FilePart::group(id)));
        if !unlisted.is_empty() {
            let named = sheet.lines_for(path).groups().map(|(id, _)| id).chain(sheet.groups_of(""));
            ids.extend(named.filter(|id| unlisted.remove(&FilePart::group(id))));
            ids.extend(unlisted.iter().map(|_| UNKNOWN_ID));
        }
        sheet
            .check_groups(path, &ids)
            .map_err(|(problem, advice)| Refusal::invalid(format!("{path}: {problem}; {advice}")))
    }

    /// Many files have a read group `1`, so a line without a file must not join those that are otherwise different samples.
    fn check_groups_of_any_file(
        &self,
        sheet: &Sheet,
        given: &[Located<'_>],
        others: &[Located<'_>],
    ) -> Result<(), String> {
        if !sheet.has_path("") {
            return Ok(());
        }
        let mut groups = NamedGroups::default();
        let mut meant = HashSet::new();
        for (file, path) in given {
            let named = self.named_by_group(sheet, (file, path));
            groups.add(&file.name, &named)?;
            meant.extend(named.into_keys());
        }
        for (file, path) in others {
            let mut named = self.named_by_group(sheet, (file, path));
            named.retain(|group, _| meant.contains(group));
            groups.add(&file.name, &named)?;
        }
        Ok(())
    }

    /// The counted groups of a file that only a line without a file names, each with the sample that it would be otherwise.
    fn named_by_group(&self, sheet: &Sheet, (file, path): Located<'_>) -> BTreeMap<String, String> {
        let lines = sheet.lines_for(path);
        let withheld = self.lanes_in(file).filter(|lane| lane.is_withdrawn);
        let withheld = HashSet::<_>::from_iter(withheld.map(|lane| lane.part));
        let mut named = BTreeMap::new();
        for part in file.labels.header.parts(&file.name) {
            let Some((id, declared)) = part.id.zip(part.sample) else { continue };
            let has_own_line = lines.path.is_some_and(|own| sheet.line(own, id).is_some());
            if sheet.line("", id).is_some() && !has_own_line && !withheld.contains(&part.part) {
                let otherwise = lines.of_rest().unwrap_or(declared);
                named.insert(id.escape_ascii().to_string(), otherwise.into());
            }
        }
        named
    }
}

fn check_paths<'a>(
    sheet: &'a Sheet,
    given: &[Located<'a>],
    others: &[Located<'a>],
    dropped: &HashSet<u64>,
) -> Result<(), String> {
    let best_match =
        |(file, path): &Located<'a>| Some((sheet.lines_for(path).path?, file.name.as_str()));
    let given = Vec::from_iter(given.iter().filter_map(best_match));
    let meant = HashSet::<_>::from_iter(given.iter().map(|(line, _)| *line));
    let others = others.iter().filter_map(best_match).filter(|(line, _)| meant.contains(line));
    check_one_file_each(others.chain(given.iter().copied()), dropped)
}
