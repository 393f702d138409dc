//! What a job's options say of whose the reads are.

use crate::tails;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The part of a job's options that the catalog must know.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Naming {
    /// Its sample sheet.
    pub sheet: Option<Sheet>,
    /// The hashes of the only names that it counts.
    pub chosen: Option<BTreeSet<u64>>,
}

/// The lines of a sample sheet: samples by file, and then by read group. An empty file or group stands for any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet(pub BTreeMap<String, BTreeMap<Vec<u8>, String>>);

impl Sheet {
    /// The lines that bear on a file. Its own are those with the longest tail of its path, since shorter ones may
    /// be another's.
    pub fn lines_for(&self, file: &str) -> FileLines<'_> {
        let own = tails(file).find_map(|tail| self.0.get_key_value(tail));
        FileLines {
            path: own.map(|(path, _)| path.as_str()),
            own: own.map(|(_, lines)| lines),
            anywhere: self.0.get(""),
        }
    }
}

/// What a [`Sheet`] says of one file.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileLines<'a> {
    /// What the sheet calls the file, if it names it.
    pub path: Option<&'a str>,
    own: Option<&'a BTreeMap<Vec<u8>, String>>,
    anywhere: Option<&'a BTreeMap<Vec<u8>, String>>,
}

impl<'a> FileLines<'a> {
    /// The sample of the line that names this read group.
    pub fn of_group(&self, id: &[u8]) -> Option<&'a str> {
        [self.own, self.anywhere].into_iter().find_map(|lines| lines?.get(id)).map(String::as_str)
    }

    /// The sample of all reads whose group has no line.
    pub fn of_rest(&self) -> Option<&'a str> {
        self.of_group(b"")
    }

    /// The read groups that are named together with the file, and their samples.
    pub fn groups(&self) -> impl Iterator<Item = (&'a [u8], &'a str)> + use<'a> {
        let lines = self.own.into_iter().flatten().filter(|(id, _)| !id.is_empty());
        lines.map(|(id, sample)| (&id[..], sample.as_str()))
    }

    /// Whether some line names a read group in any file.
    pub fn has_groups_of_any_file(&self) -> bool {
        self.anywhere.is_some()
    }
}
