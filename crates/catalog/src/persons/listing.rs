//! The names that the table gives a file.

use super::Persons;
use super::record::{Lane, NameHash, Presence};
use sluice_protocol::{DataFile, ListedFile, name_hash};
use std::collections::BTreeSet;

/// Where a job has taken the names of its columns from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Columns {
    Declared,
    Recorded,
}

impl Persons {
    /// What `sluice data ls --samples` shows of a file.
    pub fn list(&self, file: &DataFile) -> ListedFile {
        let mut listed = ListedFile { name: file.name.clone(), ..ListedFile::default() };
        let Some(record) = self.place_of(file).map(|place| self.record(place)) else {
            return listed;
        };
        listed.is_known = !self.is_in_doubt(record);
        for lane in record.filled() {
            let name = lane.holder.and_then(|holder| self.spelling(holder, file));
            listed.is_known &= name.is_some() || !lane.is_certain() || self.is_withheld(lane);
            match lane.reads {
                Presence::Certain => listed.samples.extend(name),
                _ => listed.presumed.extend(name),
            }
        }
        listed
    }

    /// The columns that a file with these marks gives a job, if their names are known.
    pub fn columns(&self, file: &DataFile, columns: Columns) -> Option<Vec<String>> {
        self.columns_with(file, columns, Presence::Certain)
    }

    /// Those that it may give as well. Only its reads would show.
    pub fn presumed_columns(&self, file: &DataFile, columns: Columns) -> Option<Vec<String>> {
        self.columns_with(file, columns, Presence::Presumed)
    }

    /// Whether a sheet that is recorded later leaves the file's names as they are.
    pub(crate) fn has_settled_names(&self, file: &DataFile) -> bool {
        let record = self.place_of(file).map(|place| self.record(place));
        record.is_some_and(|record| record.certain().all(|lane| lane.is_settled()))
    }

    fn columns_with(
        &self,
        file: &DataFile,
        columns: Columns,
        reads: Presence,
    ) -> Option<Vec<String>> {
        let record = self.record(self.place_of(file)?);
        // A job has counted this form of the file before those reads were withdrawn, under a name that may be gone.
        if record.marks().iter().any(|mark| !file.labels.withdrawn.contains(mark)) {
            return None;
        }
        let name = |lane: &Lane| match columns {
            Columns::Declared => self.spelling(lane.declared?, file),
            Columns::Recorded => self.spelling(lane.holder?, file),
        };
        let counted =
            record.lanes.iter().filter(|lane| lane.reads == reads && !self.is_withheld(lane));
        let names: Option<BTreeSet<_>> = counted.map(name).collect();
        names.map(Vec::from_iter)
    }

    /// The name with this hash, if a person or the file's header has it.
    pub(super) fn spelling(&self, name: NameHash, file: &DataFile) -> Option<String> {
        let in_header = || {
            let mut declared =
                file.labels.header.parts(&file.name).into_iter().filter_map(|part| part.sample);
            declared.find(|sample| name_hash(sample) == name)
        };
        self.name_of(name).or_else(in_header).map(String::from)
    }
}
