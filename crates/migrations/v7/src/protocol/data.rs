//! Data sets: named files whose bytes lie on the workers' disks. A job's committed output is one
//! too.

use crate::protocol::{BlobId, ContentHash, FileVersion, JobId, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    pub name: String,
    pub files: Vec<DataFile>,
    pub copies: Copies,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    #[default]
    Default,
    Exactly(u8),
}

impl Copies {
    pub const MIN: u8 = 2;
    pub const MAX: u8 = 3;

    pub fn confirmed_at(self) -> u8 {
        match self {
            Copies::Default => Copies::MIN,
            Copies::Exactly(count) => count,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    pub name: String,
    pub bytes: u64,
    pub hash: Option<ContentHash>,
    pub location: Location,
    #[serde(default)]
    pub unproved: Unproved,
    #[serde(default)]
    pub ids: BTreeMap<String, FileId>,
    #[serde(default)]
    pub by_operator: bool,
    #[serde(default)]
    pub labels: crate::protocol::FileLabels,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    pub machine: Option<u64>,
    pub device: u64,
    pub inode: u64,
    pub born_ns: Option<i64>,
    pub real_path: Option<String>,
}

impl FileId {
    pub const CLIENT: &str = "";
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unproved {
    pub copies: Vec<(String, PlainFile)>,
    pub differing: Vec<String>,
    pub readers: Vec<(JobId, String)>,
    #[serde(default)]
    pub rewritten: Vec<(String, PlainFile, ContentHash)>,
}

impl DataFile {
    pub fn new(name: String, bytes: u64, hash: Option<ContentHash>, location: Location) -> Self {
        DataFile {
            name,
            bytes,
            hash,
            location,
            unproved: Unproved::default(),
            ids: BTreeMap::new(),
            by_operator: false,
            labels: Default::default(),
        }
    }

    pub fn proved_copies(&self) -> &[(String, PlainFile)] {
        if let Location::Adopted(copies) = &self.location { copies } else { &[] }
    }

    pub fn adopted_copies(&self) -> impl Iterator<Item = &(String, PlainFile)> + Clone {
        self.proved_copies().iter().chain(&self.unproved.copies)
    }

    pub fn link_to(&self, worker: &str) -> Option<String> {
        self.ids.get(worker).or_else(|| self.ids.values().next())?.real_path.clone()
    }

    pub fn identity_of_copy(&self, (worker, file): &(String, PlainFile)) -> ContentHash {
        let (path, (modified_ns, changed_ns)) = (&file.path, file.stamp.numbers());
        let described =
            format!("{} copy {:?}", self.bytes, (worker, path, modified_ns, changed_ns));
        ContentHash::of(described.as_bytes())
    }

    pub fn identities(&self) -> impl Iterator<Item = ContentHash> {
        let proved = self.proved_copies().iter().filter(|_| self.hash.is_some());
        std::iter::once(self.identity()).chain(proved.map(|copy| self.identity_of_copy(copy)))
    }

    pub fn unproved_identities(&self) -> impl Iterator<Item = ContentHash> {
        self.unproved.copies.iter().map(|copy| self.identity_of_copy(copy))
    }

    pub fn difference(&self) -> Option<String> {
        let DataFile { name, unproved: Unproved { differing, .. }, .. } = self;
        let differing = Some(differing.join(", ")).filter(|it| !it.is_empty())?;
        Some(match self.adopted_copies().next() {
            Some((other, _)) => format!("{name} differs between {other} and {differing}"),
            None => format!("{name} has changed on {differing} since it was listed"),
        })
    }

    pub fn is_hashed(&self) -> bool {
        let is_shared = matches!(self.location, Location::Shared(_));
        self.hash.is_some() && !is_shared && self.unproved.copies.is_empty()
    }

    pub fn identity(&self) -> ContentHash {
        self.version().key()
    }

    pub fn version(&self) -> FileVersion {
        let stamp = |file: &PlainFile| {
            let (modified_ns, changed_ns) = file.stamp.numbers();
            (file.path.clone(), modified_ns, changed_ns)
        };
        let described = match (&self.location, self.hash) {
            (Location::Shared(file), _) => format!("shared {:?}", stamp(file)),
            (_, Some(hash)) => return FileVersion::Hashed(hash),
            (Location::Adopted(_), None) => {
                let copies = self.adopted_copies().map(|(worker, file)| (worker, stamp(file)));
                format!("adopted {:?}", Vec::from_iter(copies))
            }
            (Location::Blocks(blocks), None) => {
                format!("blocks {:?}", Vec::from_iter(blocks.iter().map(|block| block.hash)))
            }
        };
        FileVersion::Stamped(ContentHash::of(format!("{} {described}", self.bytes).as_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Location {
    Shared(PlainFile),
    Adopted(Vec<(String, PlainFile)>),
    Blocks(Vec<Block>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlainFile {
    pub path: String,
    pub stamp: Stamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub blob: BlobId,
    pub hash: ContentHash,
    pub range: Range<u64>,
    pub holders: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Plain(PlainFile, Option<ContentHash>),
    Adopted(PlainFile, Option<ContentHash>),
    Blobs(Vec<(BlobId, ContentHash, Vec<Range<u64>>)>),
    Unproved(PlainFile),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundFile {
    pub name: String,
    pub bytes: u64,
    pub hash: ContentHash,
    pub file: PlainFile,
    #[serde(default)]
    pub id: Option<FileId>,
    #[serde(default)]
    pub inspection: crate::protocol::Inspection,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashedCopy {
    pub listed: PlainFile,
    pub found: PlainFile,
    pub bytes: u64,
    pub hash: ContentHash,
    #[serde(default)]
    pub id: Option<FileId>,
    #[serde(default)]
    pub may_be_written: bool,
}
