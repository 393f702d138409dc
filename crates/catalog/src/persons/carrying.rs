//! Tells another table what this one knows of some files, and takes in what another has told.
//!
//! Lanes keep the numbers that each table has given them. Nothing that is told ever undoes a withdrawal.

use super::editor::{Editor, Numbering};
use super::record::{Basis, Detail, FileRecord, Lane, NameHash, Presence};
use super::{Persons, Place};
use sluice_protocol::{
    AttributedLane, Attribution, CarriedFile, ContentHash, DataFile, FilePart, Grounds, Header,
    LaneId, Refusal, Roll, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const DETAILS: [Detail; 3] = [Detail::Nothing, Detail::Samples, Detail::Groups];

impl FileRecord {
    fn attribution(&self) -> Option<Attribution> {
        let told = |lane: &Lane| AttributedLane {
            part: lane.part,
            declared: lane.declared,
            holder: lane.holder,
            grounds: match lane.basis {
                _ if lane.is_withdrawn => Grounds::Withdrawn,
                Basis::Header => Grounds::Header,
                Basis::Disputed(said) => Grounds::Disputed(said),
                Basis::Contested(()) => Grounds::Disputed(None),
                Basis::Suspect(name) => Grounds::Suspect(name),
                Basis::Settled => Grounds::Settled,
            },
            has_reads: (lane.reads != Presence::Presumed).then(|| lane.is_certain()),
            other_names: lane.other_names.clone(),
            later_name: lane.later_name,
        };
        Some(Attribution {
            name: self.name,
            content: self.content?,
            detail: self.detail as u8,
            lanes: self.lanes.iter().map(told).collect(),
            unplaced: self.unplaced.clone(),
            has_left: self.has_left,
            returns: self.returns,
        })
    }

    /// The record of a file that is not present.
    fn as_told(told: &Attribution, mut number: impl FnMut() -> LaneId) -> FileRecord {
        let lane = |told: &AttributedLane| Lane {
            declared: told.declared,
            holder: told.holder,
            basis: match told.grounds {
                Grounds::Header => Basis::Header,
                Grounds::Disputed(said) => Basis::Disputed(said),
                Grounds::Suspect(name) => Basis::Suspect(name),
                Grounds::Settled | Grounds::Withdrawn => Basis::Settled,
            },
            reads: match told.has_reads {
                Some(true) => Presence::Certain,
                Some(false) => Presence::Empty,
                None => Presence::Presumed,
            },
            is_withdrawn: told.grounds == Grounds::Withdrawn,
            other_names: told.other_names.clone(),
            later_name: told.later_name,
            ..Lane::new(number(), told.part)
        };
        FileRecord {
            name: told.name,
            content: Some(told.content),
            detail: DETAILS[told.detail as usize],
            lanes: told.lanes.iter().map(lane).collect(),
            unplaced: told.unplaced.clone(),
            ..FileRecord::default()
        }
    }
}

impl Persons {
    /// What it knows of a file, if that has a hash.
    pub fn carried(&self, file: &DataFile) -> Option<CarriedFile> {
        let record = self.record(self.place_of(file)?);
        let holders = BTreeSet::from_iter(record.lanes.iter().filter_map(|lane| lane.holder));
        Some(CarriedFile {
            name: file.name.clone(),
            bytes: file.bytes,
            header: file.labels.header.clone(),
            attribution: record.attribution()?,
            persons: holders
                .into_iter()
                .filter_map(|name| self.name_of(name))
                .map(String::from)
                .collect(),
        })
    }

    /// What it knows of the files that have left, among some of those that it has [recorded](Persons::recorded_files).
    pub fn former_files(&self, places: Range<usize>) -> Vec<Attribution> {
        let former = self.records[places].iter().filter(|record| !record.is_present);
        former.filter_map(FileRecord::attribution).collect()
    }

    /// Whether it knows this content, and no present file has it.
    pub fn is_former(&self, content: ContentHash) -> bool {
        let mut places = self.places_of_content(content).peekable();
        places.peek().is_some() && places.all(|place| !self.record(place).is_present)
    }

    /// Refuses a roll that no table could have told, or for which this one has no room.
    pub fn check_roll(&self, roll: &Roll) -> Result<(), Refusal> {
        self.check_room_for(roll.attributions().count())?;
        self.check_room_to_withdraw(roll.withdrawn.difference(&self.withdrawn).count())?;
        let is_withdrawn =
            |name: NameHash| roll.withdrawn.contains(&name) || self.is_withdrawn(name);
        let is_sound = |told: &Attribution| {
            let parts = BTreeSet::from_iter(told.lanes.iter().map(|lane| lane.part));
            let is_held =
                |lane: &AttributedLane| lane.grounds != Grounds::Withdrawn || lane.holder.is_some();
            (told.detail as usize) < DETAILS.len()
                && parts.len() == told.lanes.len()
                && parts.len() <= 2 * Header::MAX_GROUPS
                && told.lanes.last().is_some_and(|lane| lane.part == FilePart::Rest)
                && told.lanes.iter().all(is_held)
                && told.withdrawn_names().all(is_withdrawn)
        };
        let names = BTreeSet::from_iter(roll.files.iter().map(|file| &file.name));
        let is_named = |file: &CarriedFile| name_hash(&file.name) == file.attribution.name;
        match roll.attributions().all(is_sound)
            && names.len() == roll.files.len()
            && roll.files.iter().all(is_named)
        {
            true => Ok(()),
            false => Err(Refusal::invalid("this list of files and persons contradicts itself")),
        }
    }

    /// Withdraws a roll's names, and just those reads that it lists as theirs.
    pub fn take_withdrawals(&mut self, roll: &Roll, numbering: &mut Numbering) {
        if roll.withdrawn.is_empty() {
            return;
        }
        let mut files = BTreeMap::from_iter(roll.withdrawn.iter().map(|name| (*name, Vec::new())));
        let mut editor = Editor::new(self, numbering);
        roll.withdrawn.iter().for_each(|name| editor.set_withdrawn(*name, true));
        for told in roll.attributions().filter(|told| told.withdrawn_names().next().is_some()) {
            if editor.table.places_of_content(told.content).next().is_none() {
                editor.record_as_told(told);
            }
            let record = FileRecord::as_told(told, LaneId::default);
            for (name, file) in record.withheld_files() {
                files.entry(name).and_modify(|files| files.push(file));
            }
        }
        editor.finish();
        self.recall(&files, numbering);
    }

    /// Records those of another table's former files that it does not know. Otherwise the name of somebody who has only
    /// those would be taken to mean whoever has it in a header.
    pub fn learn_former(&mut self, former: &[Attribution], numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        for told in former.iter().filter(|told| told.withdrawn_names().next().is_none()) {
            if editor.table.places_of_content(told.content).next().is_none() {
                editor.record_as_told(told);
            }
        }
        editor.finish();
    }

    /// Keeps only the hashes of those of these names that are not known to have a column.
    pub fn forget_spellings(&mut self, names: &[NameHash]) {
        for name in names {
            if let Some(person) =
                self.persons.get_mut(name).filter(|person| person.certain_lanes == 0)
            {
                person.name = None;
                self.revision += 1;
            }
        }
    }

    /// Gives the reads of some files to the persons that another table has for them. What is settled here in a present
    /// file stays, unless the other `overrules` it. Names are kept only for present files, so this is repeated once
    /// they have been added.
    pub fn learn(&mut self, files: &[CarriedFile], overrules: bool, numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        for CarriedFile { attribution: told, persons, .. } in files {
            persons.iter().for_each(|name| _ = editor.spell(name));
            let table = &*editor.table;
            let rank = |place: &Place| table.record(*place).name == told.name;
            let known = table.places_of_content(told.content).max_by_key(rank);
            let place = match known {
                // It is a second file with this content, and gets a copy of that record when it is added.
                Some(place) if table.record(place).is_present && !rank(&place) => continue,
                Some(place) => place,
                None => editor.record_as_told(told),
            };
            let theirs = FileRecord::as_told(told, LaneId::default);
            editor.change(place, |record, _| {
                let overrules = overrules || !record.is_present;
                for lane in record.lanes.iter_mut().filter(|lane| !lane.is_withdrawn) {
                    let told = theirs.lane(lane.part).filter(|told| !told.is_withdrawn);
                    let Some(told) = told.filter(|_| theirs.detail == record.detail) else {
                        continue;
                    };
                    if overrules || told.is_settled() && !lane.is_settled() {
                        lane.holder = told.holder;
                        lane.basis = told.basis;
                    }
                    told.other_names.iter().for_each(|name| lane.note_name(*name));
                    lane.later_name = told.later_name.or(lane.later_name.filter(|_| !overrules));
                    if lane.reads == Presence::Presumed {
                        lane.reads = told.reads;
                    }
                }
            });
        }
        editor.finish();
    }

    /// Gives withdrawn persons the read groups that another table has for them in some present files. A cohort takes
    /// those out of a file's header, so that this alone leaves such a person without a place.
    pub(crate) fn place_as_told(&mut self, files: &[CarriedFile], numbering: &mut Numbering) {
        let mut editor = Editor::new(self, numbering);
        for CarriedFile { attribution: told, .. } in files {
            let lacks_places = |place: &Place| {
                let record = editor.table.record(*place);
                record.content == Some(told.content) && !record.unplaced.is_empty()
            };
            let Some(place) = editor.table.present.get(&told.name).copied().filter(lacks_places)
            else {
                continue;
            };
            editor.change(place, |record, numbering| {
                let theirs = FileRecord::as_told(told, LaneId::default);
                let is_lost = |lane: &&Lane| {
                    record.lane(lane.part).is_none()
                        && lane.holder.is_some_and(|name| record.unplaced.contains(&name))
                };
                let lost = Vec::from_iter(theirs.withdrawn().filter(is_lost));
                record.unplaced.retain(|name| lost.iter().all(|lane| lane.holder != Some(*name)));
                let lanes =
                    lost.into_iter().map(|lane| Lane { id: numbering.lane(), ..lane.clone() });
                record.lanes.splice(..0, lanes);
            });
        }
        editor.finish();
    }
}

impl Editor<'_> {
    fn record_as_told(&mut self, told: &Attribution) -> Place {
        let place = self.new_record();
        self.change(place, |record, numbering| {
            *record = FileRecord::as_told(told, || numbering.lane())
        });
        place
    }
}
