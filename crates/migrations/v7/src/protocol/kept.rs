//! Runs that workers keep from one job to the next, so that a file is mapped only once.

use crate::protocol::{ContentHash, JobId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    pub hash: [u8; 16],
    pub is_in_catalog: bool,
}

impl FileKey {
    pub fn in_catalog(owner: &str, identity: ContentHash) -> FileKey {
        FileKey::of(&[&identity.0, owner.as_bytes()].concat(), true)
    }

    fn of(bytes: &[u8], is_in_catalog: bool) -> FileKey {
        let hash = *ContentHash::of(bytes).0.first_chunk().expect("a hash has 32 bytes");
        FileKey { hash, is_in_catalog }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Audience(pub u128);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeptRun {
    pub file: FileKey,
    pub audience: Audience,
    pub recipe: u128,
    pub start: u64,
    pub end: u64,
    pub bytes: u64,
    pub job: JobId,
    pub serial: u64,
    pub is_spare: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reread {
    pub newest: JobId,
    pub by: JobId,
}
