//! The records of one window, kept between the pass that finds its rows and those that fill them.
//! What does not fit in memory goes to a temporary file, so any number of samples will do.

use sluice_mapreduce::{Records, Result, Workspace, disk};
use std::borrow::Cow;
use std::fs::File;
use std::os::unix::fs::FileExt;

pub struct SpillBuffer<'a> {
    workspace: &'a Workspace,
    /// The latest records, each behind the lengths of its key and its value.
    batch: Vec<u8>,
    /// Earlier batches, and where each ends.
    file: Option<File>,
    ends: Vec<u64>,
}

impl<'a> SpillBuffer<'a> {
    pub fn new(workspace: &'a Workspace) -> SpillBuffer<'a> {
        SpillBuffer { workspace, batch: Vec::new(), file: None, ends: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.batch.clear();
        self.ends.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.batch.is_empty()
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if self.batch.len() + key.len() + value.len() > self.workspace.memory_bytes / 8 {
            let (folder, start) = (&self.workspace.folder, self.ends.last().copied().unwrap_or(0));
            let file = self
                .file
                .take()
                .map_or_else(|| tempfile::tempfile_in(folder), Ok)
                .map_err(disk(folder))?;
            self.file.insert(file).write_all_at(&self.batch, start).map_err(disk(folder))?;
            self.ends.push(start + self.batch.len() as u64);
            self.batch.clear();
        }
        self.batch.extend(key.len().to_ne_bytes());
        self.batch.extend(value.len().to_ne_bytes());
        self.batch.extend_from_slice(key);
        self.batch.extend_from_slice(value);
        Ok(())
    }

    /// Visits the records in the order in which they came.
    pub fn for_each(&self, mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        let mut records = self.records();
        while let Some((key, value)) = records.next()? {
            visit(key, value)?;
        }
        Ok(())
    }

    /// The same, one at a time.
    pub fn records(&self) -> impl Records {
        Reader { buffer: self, loaded_batches: 0, batch: Cow::Borrowed(&[]), taken_bytes: 0 }
    }
}

struct Reader<'a> {
    buffer: &'a SpillBuffer<'a>,
    loaded_batches: usize,
    batch: Cow<'a, [u8]>,
    taken_bytes: usize,
}

impl Reader<'_> {
    fn load_next_batch(&mut self) -> Result<()> {
        let SpillBuffer { workspace, batch, file, ends } = self.buffer;
        match ends.get(self.loaded_batches).zip(file.as_ref()) {
            Some((end, file)) => {
                let start = ends[..self.loaded_batches].last().copied().unwrap_or(0);
                let batch = self.batch.to_mut();
                batch.resize((end - start) as usize, 0);
                file.read_exact_at(batch, start).map_err(disk(&workspace.folder))?;
            }
            None => self.batch = Cow::Borrowed(batch),
        }
        self.loaded_batches += 1;
        self.taken_bytes = 0;
        Ok(())
    }
}

impl Records for Reader<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        while self.taken_bytes == self.batch.len() && self.loaded_batches <= self.buffer.ends.len()
        {
            self.load_next_batch()?;
        }
        let rest = &self.batch[self.taken_bytes..];
        let [key_bytes, value_bytes, ..] = *rest.as_chunks().0 else { return Ok(None) };
        let lengths_bytes = 2 * size_of::<usize>();
        let (key, rest) = rest[lengths_bytes..].split_at(usize::from_ne_bytes(key_bytes));
        let value = &rest[..usize::from_ne_bytes(value_bytes)];
        self.taken_bytes += lengths_bytes + key.len() + value.len();
        Ok(Some((key, value)))
    }
}
