//! The one way to change the table, which keeps all that follows from its records in step with them.

use super::record::{FileRecord, Lane, NameHash};
use super::{Person, Persons, Place};
use serde::{Deserialize, Serialize};
use sluice_protocol::{LaneId, Lanes, PersonId, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// Gives out the numbers of lanes and of persons.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// Is added to each. A new one keeps the numbers of a history that may have been lost from recurring.
    pub offset: u64,
    lanes: u64,
    persons: u64,
}

impl Numbering {
    pub(super) fn lane(&mut self) -> LaneId {
        self.lanes += 1;
        LaneId(self.offset + self.lanes)
    }

    fn person(&mut self) -> PersonId {
        self.persons += 1;
        PersonId(self.offset + self.persons)
    }
}

/// Some changes that are under way. They must be [finished](Editor::finish).
pub(super) struct Editor<'a> {
    pub table: &'a mut Persons,
    numbering: &'a mut Numbering,
    /// Each record that has changed, as it was at first.
    before: BTreeMap<Place, FileRecord>,
    names: BTreeMap<NameHash, &'a str>,
    /// The names that were withdrawn or readmitted.
    toggled: BTreeSet<NameHash>,
}

impl<'a> Editor<'a> {
    pub fn new(table: &'a mut Persons, numbering: &'a mut Numbering) -> Editor<'a> {
        Editor {
            table,
            numbering,
            before: BTreeMap::new(),
            names: BTreeMap::new(),
            toggled: BTreeSet::new(),
        }
    }

    /// Makes a record without lanes.
    pub fn new_record(&mut self) -> Place {
        self.table.records.push(FileRecord::default());
        self.table.records.len() as Place - 1
    }

    /// Learns a name, in case a person has it.
    pub fn spell(&mut self, name: &'a str) -> NameHash {
        let hash = name_hash(name);
        self.names.insert(hash, name);
        hash
    }

    pub fn set_withdrawn(&mut self, name: NameHash, is_withdrawn: bool) {
        let has_changed = match is_withdrawn {
            true => self.table.withdrawn.insert(name),
            false => self.table.withdrawn.remove(&name),
        };
        self.toggled.extend(has_changed.then_some(name));
    }

    pub fn change(&mut self, place: Place, change: impl FnOnce(&mut FileRecord, &mut Numbering)) {
        let Persons { records, present, by_content, with_withdrawn, withdrawn, .. } =
            &mut *self.table;
        let record = &mut records[place as usize];
        self.before.entry(place).or_insert_with(|| record.clone());
        if record.is_present {
            present.remove(&record.name);
        }
        let has_been_present = record.is_present || record.has_left;
        change(record, self.numbering);
        record.has_left = has_been_present && !record.is_present;
        for lane in &mut record.lanes {
            let is_still_so =
                |name: &NameHash| withdrawn.contains(name) && lane.is_plainly_of(*name);
            lane.came_withheld = lane.came_withheld.filter(is_still_so);
        }
        present.extend(record.is_present.then_some((record.name, place)));
        by_content.extend(record.content.map(|content| (content, place)));
        set(with_withdrawn, place, record.has_withdrawn());
    }

    /// Returns the names whose withdrawals have begun, have ended, or cover other reads than before.
    pub fn finish(mut self) -> BTreeSet<NameHash> {
        let mut concerned = BTreeSet::from_iter(self.names.keys().chain(&self.toggled).copied());
        let mut news = self.toggled.clone();
        let mut touches_withdrawn = false;
        let mut lost = Vec::new();
        let mut gained = Vec::new();
        let mut has_changed = !self.toggled.is_empty();
        for (place, before) in std::mem::take(&mut self.before) {
            // One that is replaced by itself has never been away.
            let record = &mut self.table.records[place as usize];
            let has_returned = before.has_left && record.is_present;
            record.returns = record.returns.saturating_add(has_returned.into());
            let after = record.clone();
            if before == after {
                continue;
            }
            has_changed = true;
            let withdrawn = &before.withdrawn_names() | &after.withdrawn_names();
            touches_withdrawn |= !withdrawn.is_empty();
            let (remembered, to_remember) = (before.withheld_files(), after.withheld_files());
            let is_news = |name: &NameHash| remembered.get(name) != to_remember.get(name);
            news.extend(withdrawn.into_iter().filter(is_news));
            for (record, sign, lanes) in [(&before, -1, &mut lost), (&after, 1, &mut gained)] {
                record.lanes.iter().for_each(|lane| self.count(lane, record.is_present, sign));
                concerned.extend(record.lanes.iter().filter_map(|lane| lane.holder));
                lanes.extend(record.lanes.iter().filter(|_| record.is_present).map(|lane| lane.id));
            }
            let is_special = self.table.is_special(&after);
            set(&mut self.table.special, place, is_special);
        }
        concerned.into_iter().for_each(|name| self.tidy_person(name));
        let table = self.table;
        table.revision += u64::from(has_changed);
        let staying = table.present_lanes.difference(&Lanes::from_iter(lost));
        table.present_lanes = staying.union(&Lanes::from_iter(gained));
        if !self.toggled.is_empty() {
            let special = table.places().filter(|(_, record)| table.is_special(record));
            table.special = special.map(|(place, _)| place).collect();
        }
        if touches_withdrawn {
            let records = table.with_withdrawn.iter().map(|place| table.record(*place));
            let lanes = records.flat_map(FileRecord::withdrawn).flat_map(Lane::ids);
            table.withdrawn_lanes = lanes.collect();
        }
        news
    }

    fn count(&mut self, lane: &Lane, is_present: bool, sign: i32) {
        let Some(holder) = lane.holder else { return };
        let person = self.table.persons.entry(holder).or_insert_with(|| Person {
            id: self.numbering.person(),
            name: None,
            lanes: 0,
            certain_lanes: 0,
            present_lanes: 0,
        });
        let add = |sum: &mut u32, counts: bool| {
            *sum = sum.checked_add_signed(sign * i32::from(counts)).expect("it was counted before");
        };
        add(&mut person.lanes, true);
        add(&mut person.certain_lanes, lane.is_certain());
        add(&mut person.present_lanes, is_present);
    }

    /// Forgets a person who has no lanes, and the name of one who is not counted.
    fn tidy_person(&mut self, name: NameHash) {
        let is_withdrawn = self.table.is_withdrawn(name);
        let Some(person) = self.table.persons.get_mut(&name) else { return };
        if person.lanes == 0 {
            self.table.persons.remove(&name);
        } else if is_withdrawn || person.present_lanes == 0 {
            person.name = None;
        } else if person.name.is_none() {
            person.name = self.names.get(&name).map(|name| Box::from(*name));
        }
    }
}

fn set(places: &mut BTreeSet<Place>, place: Place, is_in: bool) {
    match is_in {
        true => places.insert(place),
        false => places.remove(&place),
    };
}
