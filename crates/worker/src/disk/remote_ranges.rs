//! Ranges of a job's input that were sent here from the workers that hold them.
//!
//! They are hashed like blobs, because many formats would not notice a flipped bit, but never
//! synced.

use crate::lock;
use sluice_mapreduce::{Result, disk};
use sluice_protocol::ContentId;
use sluice_store::checked;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use tempfile::{NamedTempFile, TempPath};

/// An input file by its number, and which content of it. Ranges of two copies are never mixed.
pub type FileContent = (u32, ContentId);

/// A job's remote ranges, by input file.
#[derive(Default)]
pub struct RemoteRanges(Mutex<HashMap<FileContent, Vec<Arc<RemoteRange>>>>);

pub struct RemoteRange {
    file: FileContent,
    pub range: Range<u64>,
    path: TempPath,
}

/// A remote range that is arriving.
pub struct RemoteRangeWriter {
    remote_range: RemoteRange,
    writer: checked::Writer<File>,
}

impl RemoteRanges {
    pub fn keep(&self, writer: RemoteRangeWriter) -> Result<()> {
        let RemoteRangeWriter { remote_range, writer } = writer;
        writer.finish().map_err(disk(&remote_range.path))?;
        lock(&self.0).entry(remote_range.file).or_default().push(Arc::new(remote_range));
        Ok(())
    }

    /// Of those that hold the byte at `offset`, the one that reaches furthest.
    pub fn find(&self, file: FileContent, offset: u64) -> Option<Arc<RemoteRange>> {
        let files = lock(&self.0);
        let holders =
            files.get(&file)?.iter().filter(|remote_range| remote_range.range.contains(&offset));
        holders.max_by_key(|remote_range| remote_range.range.end).cloned()
    }

    pub fn discard(&self, damaged: &Arc<RemoteRange>) {
        lock(&self.0)
            .entry(damaged.file)
            .or_default()
            .retain(|remote_range| !Arc::ptr_eq(remote_range, damaged));
    }
}

impl RemoteRange {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn open(&self) -> io::Result<checked::Reader> {
        checked::Reader::open(File::open(&self.path)?, self.label())
    }

    fn label(&self) -> u64 {
        u64::from(self.file.0).rotate_right(20) ^ self.range.start
    }
}

impl RemoteRangeWriter {
    pub fn create(
        folder: &Path,
        file: FileContent,
        range: Range<u64>,
    ) -> Result<RemoteRangeWriter> {
        let (out, path) = NamedTempFile::with_prefix_in("remote-range-", folder)
            .map_err(disk(folder))?
            .into_parts();
        let remote_range = RemoteRange { file, range, path };
        Ok(RemoteRangeWriter {
            writer: checked::Writer::new(out, remote_range.label()),
            remote_range,
        })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.append(bytes).map_err(disk(&self.remote_range.path))
    }
}
