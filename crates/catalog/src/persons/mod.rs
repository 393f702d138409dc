//! Whose reads a data set has.
//!
//! Each [lane](sluice_protocol::Lanes) of each file belongs to a person. The header fills that in, the first sample
//! sheet that the owner gives for the file overrules it, and after that only a relabel does. Every job records the
//! lanes that it reads. So a withdrawal is a set of lanes, and an output holds the person if the two sets meet.
//!
//! [`Persons`] is the table of one data set. It needs nothing else of the catalog. It never forgets a file, so that
//! the same content gets its old numbers and stays out if it was withdrawn. It keeps a name only while its person
//! has a file and is not withdrawn, and otherwise a hash.

mod carrying;
mod editor;
mod excerpts;
mod filling;
mod finished_names;
mod former_files;
mod guesses;
mod listing;
mod losses;
mod matching;
mod recall;
mod record;
mod relabel;
mod reserved;
mod sheets;
#[cfg(test)]
mod tests;
mod withdrawal;

pub use editor::Numbering;
pub use excerpts::{PersonRecord, Records, TableHead};
pub use finished_names::{Agreement, Names, Unnamed};
pub use listing::Columns;
pub use losses::Losses;
pub use matching::Located;
pub use recall::Imported;
pub use record::NameHash;
pub use sheets::Reading;
pub(crate) use withdrawal::Marking;
pub use withdrawal::{Held, Parting, Ruling};

use record::{FileRecord, Lane};
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, DataFile, FileRule, Lanes, PersonId, Whose, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// A record's place in the table, which never changes.
type Place = u32;

/// The persons and the lanes of one data set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Persons {
    records: Vec<FileRecord>,
    persons: BTreeMap<NameHash, Person>,
    withdrawn: BTreeSet<NameHash>,
    /// Whether the owner counts it with a sheet. The header of a file that no sheet has named then proves nothing.
    has_sheet: bool,
    /// Counts its changes.
    revision: u64,
    // The rest follows from the records. It is kept so that a night need not go over them.
    present: BTreeMap<NameHash, Place>,
    by_content: BTreeSet<(ContentHash, Place)>,
    /// The present files that a job cannot count by their headers and the withdrawn names alone.
    special: BTreeSet<Place>,
    with_withdrawn: BTreeSet<Place>,
    present_lanes: Lanes,
    withdrawn_lanes: Lanes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Person {
    id: PersonId,
    name: Option<Box<str>>,
    /// How many lanes the person holds, how many of them are certain to have a column, and how many are present.
    lanes: u32,
    certain_lanes: u32,
    present_lanes: u32,
}

impl Persons {
    /// The lanes of the files that the data set has now, including any that are withdrawn.
    pub fn present_lanes(&self) -> &Lanes {
        &self.present_lanes
    }

    /// The lanes that are withdrawn, also by the numbers that they had before they were split.
    pub fn withdrawn_lanes(&self) -> &Lanes {
        &self.withdrawn_lanes
    }

    /// The hashes of the names that are withdrawn.
    pub fn withdrawn_names(&self) -> &BTreeSet<NameHash> {
        &self.withdrawn
    }

    /// Whether a file that it has now has withdrawn reads.
    pub fn has_withdrawn_reads(&self) -> bool {
        self.with_withdrawn.iter().any(|place| self.record(*place).is_present)
    }

    /// Whether the owner counts it with a sheet.
    pub fn has_sheet(&self) -> bool {
        self.has_sheet
    }

    /// Whether a confirmed withdrawal of this name takes just the reads that have it in their headers.
    pub fn goes_by_headers(&self, name: NameHash) -> bool {
        let mut lanes = self.records.iter().flat_map(FileRecord::certain);
        !self.has_column(name)
            || lanes.all(|lane| (lane.holder == Some(name)) == (lane.declared == Some(name)))
    }

    /// Differs after any change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// How many files it has recorded so far.
    pub fn recorded_files(&self) -> usize {
        self.records.len()
    }

    /// About what it takes to record the files that have left, which no file's own weight has.
    pub fn weight_of_former_files(&self) -> u64 {
        const RECORD_BYTES: u64 = 256;
        RECORD_BYTES * (self.records.len() - self.present.len()) as u64
    }

    /// The lanes of those that it has recorded after so many.
    pub fn lanes_of_files_after(&self, count: usize) -> Lanes {
        self.records[count..].iter().flat_map(|record| &record.lanes).map(|lane| lane.id).collect()
    }

    /// All lanes of a file that the data set has, or has had.
    pub fn lanes_of_file(&self, file: &DataFile) -> Lanes {
        self.lanes_in(file).map(|lane| lane.id).collect()
    }

    /// Those of them that are this person's.
    pub fn lanes_held_in(&self, file: &DataFile, name: NameHash) -> Lanes {
        self.lanes_in(file).filter(|lane| lane.holder == Some(name)).map(|lane| lane.id).collect()
    }

    /// The names that a file's header has for the read groups that are counted, also if its listed header has lost them.
    pub fn declared_in(&self, file: &DataFile) -> impl Iterator<Item = NameHash> {
        let groups = self
            .lanes_in(file)
            .filter(|lane| matches!(lane.part, sluice_protocol::FilePart::Group(_)));
        groups.filter(|lane| !self.is_withheld(lane)).filter_map(|lane| lane.declared)
    }

    /// Those of them that its marks do not withhold, less any that were withdrawn before they came.
    pub fn counted_lanes_of_file(&self, file: &DataFile) -> Lanes {
        let is_withheld =
            |lane: &Lane| lane.needs_no_mark() || file.labels.withdrawn.contains(&lane.mark);
        let counted = self.lanes_in(file).filter(|lane| !is_withheld(lane));
        counted.map(|lane| lane.id).collect()
    }

    /// Those of them that a job's rule for the file withholds.
    pub fn lanes_withheld_by(&self, rule: &FileRule, file: &DataFile) -> Lanes {
        let is_withheld =
            |lane: &&Lane| lane.is_certain() && rule.0.contains(&(lane.part, Whose::Withheld));
        self.lanes_in(file).filter(is_withheld).map(|lane| lane.id).collect()
    }

    /// The lanes of the file that had this content, and if several did this name. There are none if nobody is known
    /// to have had reads in a file that has left.
    pub fn lanes_of_content(&self, content: ContentHash, name: NameHash) -> Lanes {
        let records = self.places_of_content(content).map(|place| self.record(place));
        let record = records.max_by_key(|record| record.name == name);
        let is_known = |record: &&FileRecord| {
            record.is_present || record.filled().any(|lane| lane.holder.is_some())
        };
        record
            .filter(is_known)
            .iter()
            .flat_map(|record| &record.lanes)
            .map(|lane| lane.id)
            .collect()
    }

    /// What a map is told of a lane that no mark withholds.
    fn counted_as(&self, lane: &Lane) -> Whose {
        let holder = lane.holder.filter(|holder| lane.is_certain() && !self.is_withdrawn(*holder));
        holder.map_or(Whose::Unrecorded, |holder| Whose::Person(self.persons[&holder].id))
    }

    fn lanes_in(&self, file: &DataFile) -> impl Iterator<Item = &Lane> {
        self.place_of(file).into_iter().flat_map(|place| &self.record(place).lanes)
    }

    fn record(&self, place: Place) -> &FileRecord {
        &self.records[place as usize]
    }

    fn places(&self) -> impl Iterator<Item = (Place, &FileRecord)> {
        (0..).zip(&self.records)
    }

    fn places_of_content(&self, content: ContentHash) -> impl Iterator<Item = Place> + Clone {
        self.by_content.range((content, 0)..=(content, Place::MAX)).map(|(_, place)| *place)
    }

    /// The record of a file that the data set has, or has had.
    fn place_of(&self, file: &DataFile) -> Option<Place> {
        let name = name_hash(&file.name);
        let is_it = |place: &Place| self.record(*place).content == file.hash;
        let present = self.present.get(&name).copied().filter(is_it);
        let alike = file.hash.into_iter().flat_map(|content| self.places_of_content(content));
        present.or_else(|| alike.max_by_key(|place| self.record(*place).name == name)).or_else(
            || {
                // It has left before it was hashed.
                let mut unhashed = self.places().filter(|(_, record)| record.content.is_none());
                unhashed.find(|(_, record)| record.name == name).map(|(place, _)| place)
            },
        )
    }

    fn is_withdrawn(&self, name: NameHash) -> bool {
        self.withdrawn.contains(&name)
    }

    /// Whether a lane's holder is withdrawn. A file that came after the withdrawal has such lanes too.
    fn is_withheld(&self, lane: &Lane) -> bool {
        lane.holder.is_some_and(|holder| self.is_withdrawn(holder))
    }

    fn is_special(&self, record: &FileRecord) -> bool {
        let has_withdrawn_name = |lane: &Lane| {
            self.is_withheld(lane) || lane.declared.is_some_and(|name| self.is_withdrawn(name))
        };
        record.is_present
            && (record.has_withdrawn()
                || record.filled().any(|lane| has_withdrawn_name(lane) || lane.is_suspect())
                || record.is_split())
    }

    /// Names an invariant that is broken, given the data set's files.
    pub fn check_invariants(&self, files: &[DataFile]) -> Result<(), String> {
        use crate::bounds::require;
        let is_recorded = |file: &DataFile| {
            let place = self.present.get(&name_hash(&file.name));
            place.is_some_and(|place| self.record(*place).content == file.hash)
        };
        require(files.iter().all(is_recorded), "each file has a record")?;
        let present = Vec::from_iter(self.records.iter().filter(|record| record.is_present));
        require(present.len() == files.len(), "each present record has a file")?;
        let lanes = || self.records.iter().flat_map(|record| &record.lanes);
        let numbers = Lanes::from_iter(lanes().map(|lane| lane.id));
        require(numbers.len() == lanes().count(), "each lane has a number of its own")?;
        let listed = present.iter().flat_map(|record| &record.lanes).map(|lane| lane.id);
        require(self.present_lanes == listed.collect(), "the present lanes are the files'")?;
        let withdrawn = || lanes().filter(|lane| lane.is_withdrawn);
        let numbers = Lanes::from_iter(withdrawn().flat_map(Lane::ids));
        require(self.withdrawn_lanes == numbers, "the withdrawn lanes are listed")?;
        let is_sound = withdrawn().all(|lane| lane.is_settled() && self.is_withheld(lane));
        require(is_sound, "a withdrawn lane is a withdrawn person's")?;
        let special = self.places().filter(|(_, record)| self.is_special(record));
        let is_listed = special.map(|(place, _)| place).eq(self.special.iter().copied());
        require(is_listed, "the files that need a rule are listed")?;
        let held: u32 = self.persons.values().map(|person| person.lanes).sum();
        let is_counted = lanes().filter(|lane| lane.holder.is_some()).count() == held as usize;
        require(is_counted, "each lane's holder is a person")?;
        let mut named = self.persons.iter().filter(|(_, person)| person.name.is_some());
        let may_be_named =
            named.all(|(name, person)| person.present_lanes > 0 && !self.is_withdrawn(*name));
        require(may_be_named, "only a person who is counted is kept by name")
    }
}
