//! Gives recorded reads to other persons, by the owner's wish.
//!
//! Lanes keep their numbers. So no blob and no job's record changes, and an old output is from then on known to hold
//! the lanes' new persons. Withdrawn reads stay withdrawn until their person is readmitted. Reads that are given to a
//! withdrawn person are withdrawn at once, but their files stay until that withdrawal is repeated.

use super::Persons;
use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::sheets::{Lines, Named};
use crate::Rules;
use sluice_protocol::{
    DataFile, FilePart, Lanes, Move, Preview, Refusal, Sheet, name_hash, unmatched_paths,
};
use std::collections::{BTreeSet, HashSet};

/// A reply lists so many of the reads that change hands.
const MAX_LISTED_MOVES: usize = 10_000;

impl Persons {
    /// Works out a relabel of these files, which are all that the data set has. Without a sheet they go by their headers.
    /// `dropped` has the hashes of the tails of the names of the files that were dropped.
    pub fn plan_relabel(
        &self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
        dropped: &HashSet<u64>,
    ) -> Result<Preview, Refusal> {
        let named = self.relabelled(files, sheet);
        if named.is_empty() {
            return Err(Refusal::invalid(
                "the sample sheet names none of its files; write the names that `sluice data ls NAME` gives",
            ));
        }
        if let Some(sheet) = sheet {
            let located = Vec::from_iter(files.iter().map(|file| (file, file.name.as_str())));
            self.check_sheet(sheet, &located, &[], dropped)?;
            let names = files.iter().map(|file| file.name.as_str());
            unmatched_paths(sheet.0.keys(), names, dropped).map_err(Refusal::invalid)?;
        }
        let mut preview = Preview::default();
        for Named { file, place, lines } in &named {
            let mut record = self.record(*place).clone();
            let is_open = |lane: &Lane| lane.holder.is_none() || lane.is_suspect();
            let lacks_name =
                |lane: &Lane| is_open(lane) && self.line_for(&record, lane, lines).is_none();
            let is_blind = record.detail < Detail::Groups
                && lines.unknown_groups.is_empty()
                && record.certain().any(lacks_name);
            if lines.is_incomplete || is_blind || !self.can_divide(&record, lines) {
                preview.unread.push(file.name.clone());
                continue;
            }
            record.split_off(&lines.unknown_groups, Default::default);
            let given = self.new_holders(file, &record, lines)?;
            let is_placed =
                |name: &NameHash| given.iter().flatten().any(|to| name_hash(to) == *name);
            if !record.unplaced.iter().all(is_placed) {
                return Err(Refusal::conflict(format!(
                    "{} has a sample that an earlier release has withdrawn, and this gives that sample \
                     none of its reads; give a --sample-sheet with its lines, or drop the file",
                    file.name
                )));
            }
            for (lane, to) in record.lanes.iter().zip(given) {
                let Some(to) =
                    to.filter(|to| lane.is_certain() && lane.holder != Some(name_hash(to)))
                else {
                    continue;
                };
                preview.moved += 1;
                if preview.moves.len() < MAX_LISTED_MOVES {
                    preview.moves.push(self.describe_move(file, lane, to, sheet));
                }
                if self.is_withdrawn(name_hash(to)) {
                    preview.kept_files.insert(file.name.clone());
                }
            }
        }
        let used = BTreeSet::from_iter(named.iter().filter_map(|named| named.lines.path));
        let paths = sheet.iter().flat_map(|sheet| sheet.0.keys());
        let unused = paths.filter(|path| !path.is_empty() && !used.contains(path.as_str()));
        preview.strangers = unused.take(MAX_LISTED_MOVES).cloned().collect();
        let places = BTreeSet::from_iter(named.iter().map(|named| named.place));
        let unnamed = files.iter().filter(|file| {
            let place = self.place_of(file).filter(|place| !places.contains(place));
            place.is_some_and(|place| self.record(place).certain().any(|lane| !lane.is_settled()))
        });
        preview.unknown_files = unnamed.map(|file| file.name.clone()).collect();
        Ok(preview)
    }

    /// Makes a relabel that has been [planned](Persons::plan_relabel). Files that it left unread stay as they are.
    /// Returns the lanes that have changed hands, and the withdrawn names that this bears on.
    pub fn relabel(
        &mut self,
        files: &[DataFile],
        sheet: Option<&Sheet>,
        rules: Rules,
        numbering: &mut Numbering,
    ) -> (Lanes, BTreeSet<NameHash>) {
        let named = self.relabelled(files, sheet);
        let is_first = sheet.is_some() && self.awaits_first_sheet();
        // A sheet that only mends a few files says nothing against the others' headers.
        let only_mends =
            rules == Rules::Present && !self.has_sheet && self.mends_a_few(&named, files);
        self.has_sheet = sheet.is_some() && !only_mends;
        self.revision += 1;
        let mut moved = Vec::new();
        let mut moves = BTreeSet::new();
        let mut editor = Editor::new(self, numbering);
        for Named { file, place, lines } in &named {
            let record = editor.table.record(*place);
            if lines.is_incomplete || !editor.table.can_divide(record, lines) {
                continue;
            }
            let parts = &lines.unknown_groups;
            editor.spell_all(file, lines);
            editor.change(*place, |record, numbering| record.split_off(parts, || numbering.lane()));
            let given = editor.table.new_holders(file, editor.table.record(*place), lines);
            let given = given.unwrap_or_default().into_iter().map(|to| to.map(name_hash));
            let given = given.map(|to| to.map(|to| (to, editor.table.is_withdrawn(to))));
            let given = Vec::from_iter(given);
            editor.change(*place, |record, _| {
                for (lane, to) in record.lanes.iter_mut().zip(given) {
                    let Some((to, is_withdrawn)) = to else { continue };
                    moved.extend(lane.ids().filter(|_| lane.holder != Some(to)));
                    let former = lane.holder.filter(|former| *former != to);
                    if let Some(former) = former.filter(|_| rules == Rules::Present) {
                        lane.note_name(former);
                        moves.extend(lane.is_certain().then_some((former, to)));
                    }
                    lane.came_reserved = None;
                    lane.later_name = None;
                    lane.give_to(to);
                    // A later sheet may still overrule a header.
                    if sheet.is_none() && !is_withdrawn {
                        lane.basis = Basis::Header;
                    }
                }
                record.place_the_unplaced();
            });
            editor.withdraw_given(*place);
        }
        if is_first {
            editor.rename_former_files();
        }
        if !moves.is_empty() {
            editor.tie_former_files(&moves);
        }
        (moved.into_iter().collect(), editor.finish())
    }

    /// A sheet that gives most files names which no header has is meant for all, and only lacks the latest.
    fn mends_a_few(&self, named: &[Named<'_>], files: &[DataFile]) -> bool {
        let lanes = self.records.iter().flat_map(FileRecord::certain);
        let declared = HashSet::<_>::from_iter(lanes.filter_map(|lane| lane.declared));
        let renamed = named.iter().filter(|Named { lines, .. }| {
            let mut given = lines.groups.values().chain(&lines.rest);
            given.any(|name| !declared.contains(&name_hash(name)))
        });
        named.len() < files.len() && 2 * renamed.count() <= files.len()
    }

    fn relabelled<'a>(&self, files: &'a [DataFile], sheet: Option<&'a Sheet>) -> Vec<Named<'a>> {
        let by_header =
            |file| Some(Named { file, place: self.place_of(file)?, lines: Lines::default() });
        match sheet {
            Some(sheet) => self.named_by(sheet, files),
            None => files.iter().filter_map(by_header).collect(),
        }
    }

    /// A group that gets a lane of its own would leave the withdrawn lane in which it may be.
    fn can_divide(&self, record: &FileRecord, lines: &Lines<'_>) -> bool {
        let mut withdrawn = record.withdrawn().map(|lane| lane.part);
        lines.unknown_groups.is_empty() || withdrawn.all(|part| matches!(part, FilePart::Group(_)))
    }

    /// The name that each lane of a file gets, unless it stays as it is.
    fn new_holders<'a>(
        &self,
        file: &'a DataFile,
        record: &FileRecord,
        lines: &Lines<'a>,
    ) -> Result<Vec<Option<&'a str>>, Refusal> {
        let parts = file.labels.header.parts(&file.name);
        let new_holder = |lane: &Lane| {
            let line = self.line_for(record, lane, lines);
            let declared =
                parts.iter().find(|part| part.part == lane.part).and_then(|part| part.sample);
            let is_moved = |to: &&str| lane.is_certain() && lane.holder != Some(name_hash(to));
            match line {
                _ if lane.reads == Presence::Empty => Ok(None),
                Some(to) if lane.is_withdrawn && is_moved(&to) => Err(Refusal::conflict(format!(
                    "the sample sheet gives {to} reads of {} that are a withdrawn sample's; take that \
                     line out, or first run `sluice data readmit` for that sample",
                    file.name
                ))),
                _ if lane.is_withdrawn => Ok(None),
                None if lane.is_suspect() && lines.name_the_file() => Ok(None),
                // With a line for the whole file, it stays its withdrawn person's.
                None if lines.rest.is_some() => Ok(None),
                line => Ok(line.or(declared)),
            }
        };
        record.lanes.iter().map(new_holder).collect()
    }

    fn describe_move(&self, file: &DataFile, lane: &Lane, to: &str, sheet: Option<&Sheet>) -> Move {
        let parts = file.labels.header.parts(&file.name);
        let in_sheet = sheet.into_iter().flat_map(|sheet| sheet.lines_for(&file.name).groups());
        let mut ids = parts.iter().filter_map(|part| part.id).chain(in_sheet.map(|(id, _)| id));
        let id = ids.find(|id| FilePart::group(id) == lane.part);
        Move {
            file: file.name.clone(),
            read_group: id.map(|id| String::from_utf8_lossy(id).into()),
            from: lane.holder.and_then(|holder| self.spelling(holder, file)),
            to: to.into(),
        }
    }
}

impl Editor<'_> {
    /// Withdraws the lanes of a file that are settled as a withdrawn person's.
    fn withdraw_given(&mut self, place: super::Place) {
        let record = self.table.record(place);
        let is_theirs = |lane: &Lane| lane.is_settled() && self.table.is_withheld(lane);
        let named = BTreeSet::from_iter(
            record.certain().filter(|lane| is_theirs(lane)).map(|lane| lane.holder),
        );
        let is_due =
            |lane: &Lane| is_theirs(lane) && !lane.is_withdrawn && named.contains(&lane.holder);
        let due = Vec::from_iter(record.lanes.iter().map(is_due));
        self.change(place, |record, _| {
            record.is_spared |= due.contains(&true);
            for (lane, is_due) in record.lanes.iter_mut().zip(due) {
                lane.is_withdrawn |= is_due;
            }
        });
    }
}
