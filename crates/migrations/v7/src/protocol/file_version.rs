//! Which state of a file is meant, and how the leader asks a worker what it has.

use crate::protocol::ContentHash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileVersion {
    Hashed(ContentHash),
    Stamped(ContentHash),
}

impl FileVersion {
    pub fn key(self) -> ContentHash {
        let (FileVersion::Hashed(key) | FileVersion::Stamped(key)) = self;
        key
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stamp {
    File { changed_ns: i64, modified_ns: i64, inode: Option<u64> },
    Object { etag: i64 },
}

impl Default for Stamp {
    fn default() -> Stamp {
        Stamp::File { changed_ns: 0, modified_ns: 0, inode: None }
    }
}

impl Stamp {
    pub fn stands(self, now: Stamp) -> bool {
        self.numbers() == now.numbers()
            && self.inode().zip(now.inode()).is_none_or(|(then, now)| then == now)
    }

    pub fn numbers(self) -> (i64, i64) {
        match self {
            Stamp::File { modified_ns, changed_ns, .. } => (modified_ns, changed_ns),
            Stamp::Object { etag } => (0, etag),
        }
    }

    pub fn modified_ns(self) -> Option<i64> {
        if let Stamp::File { modified_ns, .. } = self { Some(modified_ns) } else { None }
    }

    pub fn inode(self) -> Option<u64> {
        if let Stamp::File { inode, .. } = self { inode } else { None }
    }
}
