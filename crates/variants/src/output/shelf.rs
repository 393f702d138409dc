//! The pileups of one window, kept between the pass that finds its rows and those that fill them. What does not
//! fit in memory goes to a temporary file, so any number of samples will do.

use sluice_mapreduce::{Result, Workspace, disk};
use std::fs::File;
use std::os::unix::fs::FileExt;

pub struct Shelf<'a> {
    workspace: &'a Workspace,
    /// Each value's sample and length. The first values lie in `memory`, and the rest in `file`.
    values: Vec<(usize, usize)>,
    memory: Vec<u8>,
    file: Option<File>,
    file_bytes: u64,
}

impl<'a> Shelf<'a> {
    pub fn new(workspace: &'a Workspace) -> Shelf<'a> {
        Shelf { workspace, values: Vec::new(), memory: Vec::new(), file: None, file_bytes: 0 }
    }

    pub fn clear(&mut self) {
        self.values.clear();
        self.memory.clear();
        self.file_bytes = 0;
    }

    pub fn push(&mut self, sample: usize, value: &[u8]) -> Result<()> {
        self.values.push((sample, value.len()));
        if self.file_bytes == 0 && self.memory.len() + value.len() <= self.workspace.memory_bytes / 4 {
            self.memory.extend_from_slice(value);
            return Ok(());
        }
        let folder = &self.workspace.folder;
        let file =
            self.file.take().map_or_else(|| tempfile::tempfile_in(folder), Ok).map_err(disk(folder))?;
        self.file.insert(file).write_all_at(value, self.file_bytes).map_err(disk(folder))?;
        self.file_bytes += value.len() as u64;
        Ok(())
    }

    pub fn for_each(&self, mut visit: impl FnMut(usize, &[u8]) -> Result<()>) -> Result<()> {
        let (mut offset, mut buffer) = (0, Vec::new());
        for &(sample, length) in &self.values {
            match (offset >= self.memory.len(), &self.file) {
                (true, Some(file)) => {
                    buffer.resize(length, 0);
                    let in_file = (offset - self.memory.len()) as u64;
                    file.read_exact_at(&mut buffer, in_file).map_err(disk(&self.workspace.folder))?;
                    visit(sample, &buffer)?;
                }
                _ => visit(sample, &self.memory[offset..offset + length])?,
            }
            offset += length;
        }
        Ok(())
    }
}
