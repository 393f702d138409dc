//! Ranges of a job's input that were sent here from the workers that hold them.
//!
//! They are checksummed like blobs, because many formats would not notice a flipped bit, but never synced.

use crate::lock;
use sluice_mapreduce::{Result, disk};
use sluice_store::checked;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use tempfile::{NamedTempFile, TempPath};

/// A job's excerpts, by input file.
#[derive(Default)]
pub struct Excerpts(Mutex<HashMap<u32, Vec<Arc<Excerpt>>>>);

pub struct Excerpt {
    file: u32,
    pub range: Range<u64>,
    path: TempPath,
}

/// An excerpt that is arriving.
pub struct ExcerptDraft {
    excerpt: Excerpt,
    writer: checked::Writer<File>,
}

impl Excerpts {
    pub fn keep(&self, draft: ExcerptDraft) -> Result<()> {
        let ExcerptDraft { excerpt, writer } = draft;
        writer.finish().map_err(disk(&excerpt.path))?;
        lock(&self.0).entry(excerpt.file).or_default().push(Arc::new(excerpt));
        Ok(())
    }

    /// Of those that hold the byte at `offset`, the one that reaches furthest.
    pub fn find(&self, file: u32, offset: u64) -> Option<Arc<Excerpt>> {
        let files = lock(&self.0);
        let holders = files.get(&file)?.iter().filter(|excerpt| excerpt.range.contains(&offset));
        holders.max_by_key(|excerpt| excerpt.range.end).cloned()
    }

    pub fn discard(&self, damaged: &Arc<Excerpt>) {
        lock(&self.0).entry(damaged.file).or_default().retain(|excerpt| !Arc::ptr_eq(excerpt, damaged));
    }
}

impl Excerpt {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn open(&self) -> io::Result<checked::Reader> {
        checked::Reader::open(File::open(&self.path)?, self.label())
    }

    fn label(&self) -> u64 {
        u64::from(self.file).rotate_right(20) ^ self.range.start
    }
}

impl ExcerptDraft {
    pub fn create(folder: &Path, file: u32, range: Range<u64>) -> Result<ExcerptDraft> {
        let (out, path) =
            NamedTempFile::with_prefix_in("excerpt-", folder).map_err(disk(folder))?.into_parts();
        let excerpt = Excerpt { file, range, path };
        Ok(ExcerptDraft { writer: checked::Writer::new(out, excerpt.label()), excerpt })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.append(bytes).map_err(disk(&self.excerpt.path))
    }
}
