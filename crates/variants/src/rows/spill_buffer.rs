//! The records of one window, kept between the pass that finds its rows and those that fill them.
//! What does not fit in memory goes to a temporary file, so any number of samples will do.

use sluice_mapreduce::{Result, Workspace, disk};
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
        let mut visit_all = |mut batch: &[u8]| {
            while let [key_bytes, value_bytes, ..] = *batch.as_chunks().0 {
                let (key, value);
                batch = &batch[2 * size_of::<usize>()..];
                (key, batch) = batch.split_at(usize::from_ne_bytes(key_bytes));
                (value, batch) = batch.split_at(usize::from_ne_bytes(value_bytes));
                visit(key, value)?;
            }
            Ok(())
        };
        let (mut start, mut batch) = (0, Vec::new());
        for (&end, file) in self.ends.iter().zip(self.file.iter().cycle()) {
            batch.resize((end - start) as usize, 0);
            file.read_exact_at(&mut batch, start).map_err(disk(&self.workspace.folder))?;
            visit_all(&batch)?;
            start = end;
        }
        visit_all(&self.batch)
    }
}
