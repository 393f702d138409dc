//! Reading an input file straight from the worker's disk, as an executor does.

use crate::files::plain::{FileIdentity, Reopened};
use crate::lock;
use serde::{Deserialize, Serialize};
use sluice_protocol::{BlobId, ContentHash};
use sluice_store::checked;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;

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

/// The blobs of one file that are open, the latest to be read last.
///
/// A map goes through its blobs one by one, and needs only one. A cohort store's batches are read side
/// by side, which shows when a blob is wanted again after it was closed. More are then kept open.
pub struct OpenBlobs<R> {
    readers: VecDeque<(BlobId, R)>,
    closed: BTreeSet<BlobId>,
}

impl<R> Default for OpenBlobs<R> {
    fn default() -> Self {
        OpenBlobs { readers: VecDeque::new(), closed: BTreeSet::new() }
    }
}

impl<R> OpenBlobs<R> {
    const MAX_OPEN: usize = 256;

    /// The extent from which to read at `offset`. Every blob has the file's header, so this prefers the
    /// one that was read last, which is known to be here.
    pub fn find<'e>(&self, extents: &'e [Extent], offset: u64) -> Option<&'e Extent> {
        let latest = self.readers.back().map(|(blob, _)| *blob);
        let holders = extents.iter().filter(|extent| extent.range.contains(&offset));
        holders.max_by_key(|extent| (latest == Some(extent.blob), extent.range.end))
    }

    /// The reader of a blob, which is opened if need be.
    pub fn get<E>(
        &mut self,
        blob: BlobId,
        open: impl FnOnce() -> Result<R, E>,
    ) -> Result<&mut R, E> {
        let reader = self.take(blob).map_or_else(open, Ok)?;
        Ok(self.put_back(blob, reader))
    }

    /// Lends a blob's reader, or else makes room for one.
    fn take(&mut self, blob: BlobId) -> Option<R> {
        if let Some(place) = self.readers.iter().rposition(|(open, _)| *open == blob) {
            return self.readers.remove(place).map(|(_, reader)| reader);
        }
        if !self.closed.remove(&blob) || self.readers.len() >= Self::MAX_OPEN {
            self.closed.extend(self.readers.pop_back().map(|(blob, _)| blob));
        }
        None
    }

    fn put_back(&mut self, blob: BlobId, reader: R) -> &mut R {
        &mut self.readers.push_back_mut((blob, reader)).1
    }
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

/// Many threads can read by it at once.
pub enum ShortcutReader {
    File(Mutex<Reopened>),
    Blobs {
        paths: BTreeMap<BlobId, PathBuf>,
        extents: Vec<Extent>,
        open: Mutex<OpenBlobs<checked::Reader>>,
    },
}

impl ShortcutReader {
    pub fn open(shortcut: Shortcut) -> Option<ShortcutReader> {
        match shortcut {
            Shortcut::File(identity) => identity.reopen().map(Mutex::new).map(ShortcutReader::File),
            Shortcut::Blobs { paths, extents } => {
                Some(ShortcutReader::Blobs { paths, extents, open: Mutex::default() })
            }
        }
    }

    /// Takes its blobs to be the layers of a part, each of which will be wanted again. Returns where each ends.
    pub fn keep_layers_open(&self) -> Vec<u64> {
        let ShortcutReader::Blobs { extents, open, .. } = self else { return Vec::new() };
        lock(open).closed.extend(extents.iter().map(|extent| extent.blob));
        extents.iter().map(|extent| extent.range.end).collect()
    }

    /// Reads up to the end of one piece. The buffer must not reach past the end of the file.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Option<usize> {
        match self {
            ShortcutReader::File(file) => lock(file).read_at(offset, buffer).ok(),
            ShortcutReader::Blobs { paths, extents, open } => {
                let extent = lock(open).find(extents, offset)?;
                let reopen = || {
                    let file = File::open(paths.get(&extent.blob)?).ok()?;
                    let reader = checked::Reader::open(file, extent.blob.0).ok();
                    reader.filter(|reader| reader.hash() == extent.hash)
                };
                // Checking the hashes takes most of the time, so no lock is held meanwhile.
                let lent = lock(open).take(extent.blob);
                let mut reader = lent.or_else(reopen)?;
                let buffer = clip(buffer, offset, extent.range.end);
                let read = reader.read_exact_at(extent.in_blob(offset), buffer);
                lock(open).put_back(extent.blob, reader);
                read.ok().map(|()| buffer.len())
            }
        }
    }
}

/// As much of `buffer` as lies before `end`, if it begins at `offset`.
pub fn clip(buffer: &mut [u8], offset: u64, end: u64) -> &mut [u8] {
    let bytes = end.saturating_sub(offset).min(buffer.len() as u64);
    &mut buffer[..bytes as usize]
}
