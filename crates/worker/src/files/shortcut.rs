//! Reading an input file straight from the worker's disk, as an executor does.

use crate::files::plain::{FileIdentity, Reopened};
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, ContentHash};
use sluice_store::checked;
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;

/// A range of the file that a blob holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    pub range: Range<u64>,
    pub blob: BlobId,
    pub hash: ContentHash,
    pub offset_in_blob: u64,
}

impl Extent {
    pub fn in_blob(&self, offset: u64) -> u64 {
        self.offset_in_blob.saturating_add(offset - self.range.start)
    }
}

/// The extent from which to read at `offset`. Every blob has the file's header, so this prefers the
/// one that is `open`, which is known to be here.
pub fn find(extents: &[Extent], offset: u64, open: Option<BlobId>) -> Option<&Extent> {
    let holders = extents.iter().filter(|extent| extent.range.contains(&offset));
    holders.max_by_key(|extent| (open == Some(extent.blob), extent.range.end))
}

/// How an executor can read an input file by itself, which saves copying it through a socket.
///
/// It has no failures of its own. Whatever it cannot read is asked of the worker, which then meets
/// the same fault and knows what to do about it.
#[derive(Serialize, Deserialize)]
pub enum Shortcut {
    File(FileIdentity),
    Blobs { paths: BTreeMap<BlobId, PathBuf>, extents: Vec<Extent> },
}

pub enum ShortcutReader {
    File(Reopened),
    Blobs {
        paths: BTreeMap<BlobId, PathBuf>,
        extents: Vec<Extent>,
        open: Option<(BlobId, checked::Reader)>,
    },
}

impl ShortcutReader {
    pub fn open(shortcut: Shortcut) -> Option<ShortcutReader> {
        match shortcut {
            Shortcut::File(identity) => identity.reopen().map(ShortcutReader::File),
            Shortcut::Blobs { paths, extents } => {
                Some(ShortcutReader::Blobs { paths, extents, open: None })
            }
        }
    }

    /// Reads up to the end of one piece. The buffer must not reach past the end of the file.
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Option<usize> {
        match self {
            ShortcutReader::File(file) => file.read_at(offset, buffer).ok(),
            ShortcutReader::Blobs { paths, extents, open } => {
                let extent = find(extents, offset, open.as_ref().map(|(id, _)| *id))?;
                let (_, reader) = match open {
                    Some(open) if open.0 == extent.blob => open,
                    other => {
                        let file = File::open(paths.get(&extent.blob)?).ok()?;
                        let reader = checked::Reader::open(file, extent.blob.0).ok();
                        other.insert((extent.blob, reader.filter(|it| it.hash() == extent.hash)?))
                    }
                };
                let buffer = clip(buffer, offset, extent.range.end);
                reader.read_exact_at(extent.in_blob(offset), buffer).ok().map(|()| buffer.len())
            }
        }
    }
}

/// As much of `buffer` as lies before `end`, if it begins at `offset`.
pub fn clip(buffer: &mut [u8], offset: u64, end: u64) -> &mut [u8] {
    let bytes = end.saturating_sub(offset).min(buffer.len() as u64);
    &mut buffer[..bytes as usize]
}
