//! Files and data sets, as versions 3 to 5 stored them.

use super::Migrate;
use crate::protocol::encoding::since;
use crate::protocol::{self, Block, ContentHash, JobId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    pub name: String,
    pub files: Vec<DataFile>,
    pub copies: u8,
}

impl Migrate for Dataset {
    type Live = protocol::Dataset;

    fn migrate(self) -> Self::Live {
        Self::Live {
            name: self.name,
            files: self.files.migrate(),
            copies: protocol::Copies::Exactly(self.copies),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    pub name: String,
    pub bytes: u64,
    pub hash: Option<ContentHash>,
    pub location: Location,
    #[serde(with = "since::Field::<4>")]
    pub unproved: Unproved,
    #[serde(with = "since::OptionalField::<5>")]
    pub ids: BTreeMap<String, FileId>,
}

impl Migrate for DataFile {
    type Live = protocol::DataFile;

    fn migrate(self) -> Self::Live {
        let (mut location, mut ids) = (self.location.migrate(), self.ids.migrate());
        if let Some(id) = ids.get_mut(protocol::FileId::CLIENT) {
            // It was zero, or an upload's time of writing.
            id.machine = None;
            if let protocol::Location::Shared(file) = &mut location {
                set_inode(file, id.inode);
            }
        }
        Self::Live {
            name: self.name,
            bytes: self.bytes,
            hash: self.hash,
            location,
            unproved: self.unproved.migrate(),
            ids,
            by_operator: false,
            labels: Default::default(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Location {
    Shared(PlainFile),
    Adopted(Vec<(String, PlainFile)>),
    Blocks(Vec<Block>),
}

impl Migrate for Location {
    type Live = protocol::Location;

    fn migrate(self) -> Self::Live {
        match self {
            Self::Shared(file) => protocol::Location::Shared(file.migrate()),
            Self::Adopted(copies) => protocol::Location::Adopted(copies.migrate()),
            Self::Blocks(blocks) => protocol::Location::Blocks(blocks),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PlainFile {
    pub path: String,
    pub modified_ns: i64,
    pub changed_ns: i64,
}

impl Migrate for PlainFile {
    type Live = protocol::PlainFile;

    fn migrate(self) -> Self::Live {
        let PlainFile { path, modified_ns, changed_ns } = self;
        let stamp = match path.starts_with("s3://") {
            true => protocol::Stamp::Object { etag: changed_ns },
            false => protocol::Stamp::File { changed_ns, modified_ns, inode: None },
        };
        Self::Live { path, stamp }
    }
}

/// Completes the stamp of a file whose inode was stored beside it.
pub fn set_inode(file: &mut protocol::PlainFile, number: u64) {
    if let protocol::Stamp::File { inode, .. } = &mut file.stamp {
        *inode = Some(number);
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FileId {
    pub machine: u64,
    pub device: u64,
    pub inode: u64,
    pub born_ns: Option<i64>,
    pub real_path: Option<String>,
}

impl Migrate for FileId {
    type Live = protocol::FileId;

    fn migrate(self) -> Self::Live {
        Self::Live {
            machine: Some(self.machine),
            device: self.device,
            inode: self.inode,
            born_ns: self.born_ns,
            real_path: self.real_path,
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Unproved {
    pub copies: Vec<(String, PlainFile)>,
    pub differing: Vec<String>,
    pub readers: Vec<(JobId, String)>,
    #[serde(with = "since::OptionalField::<5>")]
    pub rewritten: Vec<(String, PlainFile, ContentHash)>,
}

impl Migrate for Unproved {
    type Live = protocol::Unproved;

    fn migrate(self) -> Self::Live {
        Self::Live {
            copies: self.copies.migrate(),
            differing: self.differing,
            readers: self.readers,
            rewritten: self
                .rewritten
                .into_iter()
                .map(|(worker, file, hash)| (worker, file.migrate(), hash))
                .collect(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FoundFile {
    pub name: String,
    pub bytes: u64,
    pub hash: ContentHash,
    pub file: PlainFile,
    #[serde(with = "since::OptionalField::<5>")]
    pub id: Option<FileId>,
}

impl Migrate for FoundFile {
    type Live = protocol::FoundFile;

    fn migrate(self) -> Self::Live {
        Self::Live {
            name: self.name,
            bytes: self.bytes,
            hash: self.hash,
            file: self.file.migrate(),
            inspection: Default::default(),
            id: self.id.migrate(),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct HashedCopy {
    pub listed: PlainFile,
    pub found: PlainFile,
    pub bytes: u64,
    pub hash: ContentHash,
    #[serde(with = "since::OptionalField::<5>")]
    pub id: Option<FileId>,
    #[serde(with = "since::OptionalField::<5>")]
    pub has_other_bytes: bool,
}

impl Migrate for HashedCopy {
    type Live = protocol::HashedCopy;

    fn migrate(self) -> Self::Live {
        Self::Live {
            listed: self.listed.migrate(),
            found: self.found.migrate(),
            bytes: self.bytes,
            hash: self.hash,
            id: self.id.migrate(),
            may_be_written: self.has_other_bytes,
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Absent {
    pub down: BTreeSet<String>,
    pub unmounted: BTreeSet<String>,
    pub never_joined: u32,
}

impl Migrate for Absent {
    type Live = protocol::Absent;

    fn migrate(self) -> Self::Live {
        // A retired worker's name had a suffix, and so had the words that stood for a replacement.
        let (replacements, down): (Vec<_>, Vec<_>) =
            self.down.into_iter().partition(|name| name.starts_with("one of --expect-workers"));
        let down = down.iter().map(|name| name.trim_end_matches(" (drained)").to_owned());
        let unnamed = self.never_joined.max(replacements.len() as u32);
        Self::Live { workers: down.chain(self.unmounted).collect(), unnamed }
    }
}

/// Who was absent from the latest adoption of all of a folder, by the folder.
pub type Absences = BTreeMap<String, Absent>;
