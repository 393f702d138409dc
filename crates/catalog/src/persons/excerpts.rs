//! The table in pieces, for a home that loads only those which a change concerns.
//!
//! An *excerpt* is a table that is put together from some of them. It judges a file as the whole would if it has the
//! records of that file's name and content, the [pinned](Persons::pinned_contents) ones, and the persons of all those.
//! It must not be asked to withdraw, readmit or relabel, nor to record a [first sheet](Persons::awaits_first_sheet).

use super::record::{FileRecord, Lane, NameHash};
use super::{Person, Persons};
use serde::{Deserialize, Serialize};
use sluice_protocol::ContentHash;
use std::collections::BTreeSet;

/// What concerns all files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableHead {
    pub withdrawn: BTreeSet<NameHash>,
    has_sheet: bool,
    revision: u64,
}

/// The records of one content.
#[derive(Serialize, Deserialize)]
pub struct Records(Vec<FileRecord>);

/// What is kept of one person.
#[derive(Serialize, Deserialize)]
pub struct PersonRecord(Person);

impl Records {
    /// The persons who have lanes in them.
    pub fn holders(&self) -> impl Iterator<Item = NameHash> {
        self.0.iter().flat_map(|record| &record.lanes).filter_map(|lane| lane.holder)
    }

    /// The hashes of the names of the present files that have the content.
    pub fn present_files(&self) -> impl Iterator<Item = NameHash> {
        self.0.iter().filter(|record| record.is_present).map(|record| record.name)
    }
}

impl Persons {
    pub fn head(&self) -> TableHead {
        TableHead {
            withdrawn: self.withdrawn.clone(),
            has_sheet: self.has_sheet,
            revision: self.revision,
        }
    }

    /// The [`Records`] of each content, in their encoding. Every file must have been hashed.
    pub fn records_by_content(&self) -> impl Iterator<Item = (ContentHash, impl Serialize)> {
        assert_eq!(self.by_content.len(), self.records.len(), "each record has a content");
        let mut places = self.by_content.iter().peekable();
        std::iter::from_fn(move || {
            let (content, first) = places.next()?;
            let mut records = vec![self.record(*first)];
            while let Some((_, place)) = places.next_if(|(next, _)| next == content) {
                records.push(self.record(*place));
            }
            Some((*content, records))
        })
    }

    /// Each [`PersonRecord`], in its encoding.
    pub fn person_records(&self) -> impl Iterator<Item = (NameHash, impl Serialize)> {
        self.persons.iter().map(|(name, person)| (*name, person))
    }

    /// The contents whose records bear on other files: those that need a rule or have withdrawn reads, and one that a
    /// sheet has settled if any is.
    pub fn pinned_contents(&self) -> BTreeSet<ContentHash> {
        let ruled = self.special.union(&self.with_withdrawn).map(|place| self.record(*place));
        let is_settled = |lane: &Lane| lane.is_settled() && !lane.is_withdrawn;
        let settled = self.records.iter().find(|record| record.certain().any(is_settled));
        ruled.chain(settled).filter_map(|record| record.content).collect()
    }

    /// Puts a table together.
    pub fn of_pieces(
        TableHead { withdrawn, has_sheet, revision }: TableHead,
        records: Vec<Records>,
        persons: Vec<(NameHash, PersonRecord)>,
    ) -> Persons {
        let mut table = Persons {
            records: records.into_iter().flat_map(|records| records.0).collect(),
            persons: persons.into_iter().map(|(name, person)| (name, person.0)).collect(),
            withdrawn,
            has_sheet,
            revision,
            ..Persons::default()
        };
        let places = || (0..).zip(&table.records);
        let present = || places().filter(|(_, record)| record.is_present);
        table.special = places()
            .filter(|(_, record)| table.is_special(record))
            .map(|(place, _)| place)
            .collect();
        table.present = present().map(|(place, record)| (record.name, place)).collect();
        table.by_content =
            places().filter_map(|(place, record)| Some((record.content?, place))).collect();
        table.with_withdrawn =
            places().filter(|(_, record)| record.has_withdrawn()).map(|(place, _)| place).collect();
        table.present_lanes =
            present().flat_map(|(_, record)| &record.lanes).map(|lane| lane.id).collect();
        table.withdrawn_lanes =
            table.records.iter().flat_map(FileRecord::withdrawn).flat_map(Lane::ids).collect();
        table
    }
}
