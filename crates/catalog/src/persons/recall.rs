//! What the workers remember of the table, and how that is put back after a restore or a rollback.
//!
//! A withdrawal is remembered by the contents of its files and by their read groups. The restored table may be that of
//! an earlier data set of the same name, and may not have all of those files yet.

use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::{Persons, Place};
use sluice_protocol::{ContentHash, DataFile, FilePart, WithheldFile};
use std::collections::{BTreeMap, BTreeSet};

/// What was known of a data set's withdrawals and its former files before it had a table. Files go by the hashes of
/// their names.
#[derive(Debug, Default)]
pub struct Imported {
    /// The files of each withdrawn name.
    pub withdrawn: BTreeMap<NameHash, Vec<WithheldFile>>,
    /// Each present file that has withdrawn reads, with a name and what that has of it.
    pub marked: Vec<(NameHash, NameHash, WithheldFile)>,
    /// The parts of present files that were a withdrawn person's in a file which they have replaced.
    pub suspected: BTreeMap<NameHash, BTreeMap<FilePart, NameHash>>,
    /// The files that have left, each with the names in its header if those hold.
    pub former: Vec<(ContentHash, Vec<NameHash>)>,
}

impl Persons {
    /// The files of each of these names, or none if it is not withdrawn.
    pub fn withheld_files(
        &self,
        names: &BTreeSet<NameHash>,
    ) -> BTreeMap<NameHash, Option<Vec<WithheldFile>>> {
        let empty = |name: &NameHash| (*name, self.is_withdrawn(*name).then(Vec::new));
        let mut all = BTreeMap::from_iter(names.iter().map(empty));
        for record in self.with_withdrawn.iter().map(|place| self.record(*place)) {
            let is_nobody_elses = std::cell::LazyCell::new(|| {
                let names = record.withdrawn_names();
                let places = record.content.into_iter().flat_map(|own| self.places_of_content(own));
                let mut alike = places.map(|place| self.record(place));
                alike.all(|other| other.is_barred() && other.withdrawn_names() == names)
            });
            for (name, file) in record.withheld_files() {
                if let Some(Some(files)) = all.get_mut(&name) {
                    let is_nobody_elses = file.is_dropped && *is_nobody_elses;
                    files.push(WithheldFile { is_nobody_elses, ..file });
                }
            }
        }
        all
    }

    /// Makes lost withdrawals again. It takes only the reads that they list, whatever the table says of others.
    pub fn recall(
        &mut self,
        lost: &BTreeMap<NameHash, Vec<WithheldFile>>,
        numbering: &mut Numbering,
    ) {
        let mut editor = Editor::new(self, numbering);
        let mut dropped = Vec::new();
        // The memos of a file's persons may be of different histories. It is enough that one has seen it go.
        let mut seen_to_go = BTreeSet::new();
        for (&name, files) in lost {
            editor.set_withdrawn(name, true);
            for file in files {
                let places = editor.places_meant_by(name, file.content);
                // If some file with these bytes was somebody else's, nothing tells which of several that is.
                let alike = files.iter().filter(|other| other.content == file.content);
                let present = places.iter().filter(|place| editor.table.record(**place).is_present);
                let dropped_alike = Vec::from_iter(alike.filter(|other| other.is_dropped));
                let is_spared = dropped_alike.len() < present.count()
                    && !dropped_alike.iter().any(|other| other.is_nobody_elses);
                for &place in &places {
                    seen_to_go.extend((file.is_dropped && !is_spared).then_some(place));
                    editor.change(place, |record, numbering| {
                        record.withdraw_as_told(name, file, numbering);
                        record.is_spared = is_spared && !seen_to_go.contains(&place);
                    });
                    dropped.extend(file.is_dropped.then_some((place, name, file)));
                }
            }
        }
        for (place, name, file) in dropped {
            editor.change(place, |record, _| record.withdraw_all_else(name, file));
        }
        // The history that is lost may have given their other reads to somebody else.
        editor.dispute(|lane| lane.holder.is_some_and(|name| lost.contains_key(&name)));
        editor.finish();
    }

    /// Follows the recall of these withdrawals from a history that had a relabel. That has given to others whatever
    /// else the table still takes for those persons'.
    pub(crate) fn contest_other_reads(
        &mut self,
        names: &BTreeSet<NameHash>,
        numbering: &mut Numbering,
    ) {
        let is_meant = |lane: &Lane| {
            lane.is_certain()
                && matches!(lane.basis, Basis::Disputed(_))
                && lane.holder.is_some_and(|name| names.contains(&name))
        };
        let records = self.places().filter(|(_, record)| record.lanes.iter().any(is_meant));
        let places = Vec::from_iter(records.map(|(place, _)| place));
        let mut editor = Editor::new(self, numbering);
        for place in places {
            editor.change(place, |record, _| {
                let meant = record.lanes.iter_mut().filter(|lane| is_meant(lane));
                meant.for_each(|lane| lane.basis = Basis::Contested(()));
            });
        }
        editor.finish();
    }

    /// Whether the data set has a file with this content.
    pub(crate) fn has_content(&self, content: ContentHash) -> bool {
        self.places_of_content(content).any(|place| self.record(place).is_present)
    }

    /// Notes that a sheet has overruled some headers, and that the table may lack what it said.
    pub fn note_sheet(&mut self) {
        self.has_sheet = true;
        self.revision += 1;
    }

    /// Notes that any file may be somebody else's, until a sheet or a relabel settles it.
    pub fn dispute_all(&mut self, numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        editor.dispute(|_| true);
        editor.finish();
    }

    /// Takes in what was known of these files before there was a table. Their marks stay as they are.
    pub fn import(&mut self, imported: &Imported, files: &[DataFile], numbering: &mut Numbering) {
        let marked = BTreeSet::from_iter(
            files
                .iter()
                .filter(|file| !file.labels.withdrawn.is_empty())
                .filter_map(|file| file.hash),
        );
        let mut editor = Editor::new(self, numbering);
        for (content, declared) in &imported.former {
            if editor.table.places_of_content(*content).next().is_none() {
                editor.record_former(*content, declared);
            }
        }
        let mut told = Vec::new();
        for (file, name, withheld) in &imported.marked {
            told.extend(editor.table.present.get(file).map(|place| (*place, *name, withheld)));
        }
        for (&name, files) in &imported.withdrawn {
            editor.set_withdrawn(name, true);
            for file in
                files.iter().filter(|file| file.is_dropped || !marked.contains(&file.content))
            {
                let absent = editor
                    .table
                    .places_of_content(file.content)
                    .find(|place| !editor.table.record(*place).is_present);
                let place = absent.unwrap_or_else(|| editor.record_former(file.content, &[]));
                told.push((place, name, file));
            }
        }
        for &(place, name, file) in &told {
            editor
                .change(place, |record, numbering| record.withdraw_as_told(name, file, numbering));
        }
        for &(place, name, file) in &told {
            editor.change(place, |record, _| {
                if file.is_dropped {
                    record.withdraw_all_else(name, file);
                }
                record.is_spared = record.is_present;
                for lane in record.lanes.iter_mut().filter(|lane| lane.is_withdrawn) {
                    lane.mark = lane.holder.unwrap_or(lane.mark);
                }
            });
        }
        for (file, parts) in &imported.suspected {
            let Some(&place) = editor.table.present.get(file) else { continue };
            editor.change(place, |record, numbering| {
                record.split_off(&Vec::from_iter(parts.keys().copied()), || numbering.lane());
                for lane in record.lanes.iter_mut().filter(|lane| !lane.is_withdrawn) {
                    if let Some(name) = parts.get(&lane.part) {
                        lane.basis = Basis::Suspect(*name);
                    }
                }
            });
        }
        editor.finish();
    }
}

impl Editor<'_> {
    /// The records of some content that are this person's, or else all of them. There is one at least.
    fn places_meant_by(&mut self, name: NameHash, content: ContentHash) -> Vec<Place> {
        let all = Vec::from_iter(self.table.places_of_content(content));
        let has_lanes = |place: &Place| {
            self.table.record(*place).certain().any(|lane| lane.holder == Some(name))
        };
        let own = Vec::from_iter(all.iter().copied().filter(has_lanes));
        match (all.is_empty(), own.is_empty()) {
            (true, _) => vec![self.record_former(content, &[])],
            (false, true) => all,
            (false, false) => own,
        }
    }

    /// Makes the record of a file that the data set does not have, and whose header has these names if any are known.
    fn record_former(&mut self, content: ContentHash, declared: &[NameHash]) -> Place {
        let place = self.new_record();
        self.change(place, |record, numbering| {
            record.content = Some(content);
            for &name in declared {
                let lane = Lane::new(numbering.lane(), FilePart::Sample(name));
                record.lanes.push(Lane { declared: Some(name), holder: Some(name), ..lane });
                record.detail = Detail::Samples;
            }
            let reads = if declared.is_empty() { Presence::Certain } else { Presence::Presumed };
            record.lanes.push(Lane { reads, ..Lane::new(numbering.lane(), FilePart::Rest) });
        });
        place
    }

    fn dispute(&mut self, is_meant: impl Fn(&Lane) -> bool) {
        let is_open = |lane: &Lane| {
            !lane.is_withdrawn && !lane.is_suspect() && !lane.is_contested() && is_meant(lane)
        };
        let records = self.table.places().filter(|(_, record)| record.lanes.iter().any(is_open));
        for place in Vec::from_iter(records.map(|(place, _)| place)) {
            self.change(place, |record, _| {
                let open = record.lanes.iter_mut().filter(|lane| is_open(lane));
                open.for_each(|lane| lane.basis = Basis::Disputed(None));
            });
        }
    }
}

impl FileRecord {
    pub(super) fn withdrawn_names(&self) -> BTreeSet<NameHash> {
        let holders = self.withdrawn().filter_map(|lane| lane.holder);
        holders.chain(self.unplaced.iter().copied()).collect()
    }

    /// What is remembered of each withdrawn person's part of it, once it has a hash.
    pub(super) fn withheld_files(&self) -> BTreeMap<NameHash, WithheldFile> {
        let mut files = BTreeMap::new();
        let Some(content) = self.content else { return files };
        let is_dropped = self.is_barred() && !(self.is_spared && self.is_present);
        let empty = || WithheldFile {
            content,
            parts: BTreeMap::new(),
            has_all_else: None,
            is_dropped,
            is_nobody_elses: false,
        };
        files.extend(self.unplaced.iter().map(|name| (*name, empty())));
        for lane in self.withdrawn() {
            let Some(name) = lane.holder else { continue };
            files.entry(name).or_insert_with(empty).parts.insert(lane.part, true);
        }
        files
    }

    /// Withdraws what another record of its content has given to a person, whichever of the two knows more of the header.
    pub(super) fn withdraw_as_told(
        &mut self,
        name: NameHash,
        told: &WithheldFile,
        numbering: &mut Numbering,
    ) {
        let can_be_split = |part: &FilePart| match part {
            FilePart::Group(_) => self.detail < Detail::Groups,
            FilePart::Sample(_) => self.detail < Detail::Samples,
            FilePart::Rest => false,
        };
        let parts = Vec::from_iter(told.parts.keys().copied().filter(can_be_split));
        self.split_off(&parts, || numbering.lane());
        // Where no groups are told apart, the rest of a file is all of it.
        let has_groups = self.lanes.len() > 1;
        for lane in self.lanes.iter_mut().filter(|lane| !lane.is_withdrawn) {
            let by_sample =
                lane.declared.and_then(|declared| told.parts.get(&FilePart::Sample(declared)));
            match told.parts.get(&lane.part).or(by_sample).copied().or(told.has_all_else) {
                Some(true) => lane.withdraw_as(name),
                Some(false) if lane.holder == Some(name) && has_groups => lane.holder = None,
                _ => {}
            }
        }
        let is_placed = self.withdrawn().any(|lane| lane.holder == Some(name));
        self.unplaced.retain(|other| *other != name);
        self.unplaced.extend((!is_placed && !told.is_dropped).then_some(name));
    }

    /// Notes that the file was dropped. A read group that nobody is told to have had stays whose it is, if the groups
    /// were told apart: its own withdrawal may have been undone.
    pub(super) fn withdraw_all_else(&mut self, name: NameHash, told: &WithheldFile) {
        let has_any = self.withdrawn().next().is_some();
        let knows_groups = told.parts.keys().any(|part| matches!(part, FilePart::Group(_)));
        for lane in self.lanes.iter_mut().filter(|lane| !lane.is_withdrawn) {
            if !lane.is_certain() || lane.part == FilePart::Rest && has_any {
                lane.reads = Presence::Empty;
            } else if !knows_groups {
                lane.withdraw_as(name);
            }
        }
    }
}
