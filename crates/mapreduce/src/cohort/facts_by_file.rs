//! Puts the records of a batch's ledger in the order of their files.
//!
//! They all have one key, so a merge gives them in any order. Each has some 20 kB, and a batch may have thousands of
//! files. So those that do not fit in memory wait on the disk.

use super::FileFacts;
use super::trailer::decode;
use crate::{Result, Workspace, disk};
use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::Path;
use tempfile::SpooledTempFile;

pub struct FactsByFile<'a> {
    folder: &'a Path,
    spool: SpooledTempFile,
    spooled_bytes: u64,
    /// For each file, the offset and the length of what each flush has said of it.
    pieces: BTreeMap<usize, Vec<(u64, usize)>>,
}

impl<'a> FactsByFile<'a> {
    pub fn new(workspace: &'a Workspace) -> FactsByFile<'a> {
        let folder = &*workspace.folder;
        let spool = tempfile::spooled_tempfile_in(workspace.memory_bytes / 8, folder);
        FactsByFile { folder, spool, spooled_bytes: 0, pieces: BTreeMap::new() }
    }

    /// Takes some encoded [`FileFacts`].
    pub fn add(&mut self, file: usize, piece: &[u8]) -> Result<()> {
        self.spool.write_all(piece).map_err(disk(self.folder))?;
        self.pieces.entry(file).or_default().push((self.spooled_bytes, piece.len()));
        self.spooled_bytes += piece.len() as u64;
        Ok(())
    }

    /// Visits each file's facts, in order.
    pub fn for_each(mut self, mut visit: impl FnMut(usize, FileFacts) -> Result<()>) -> Result<()> {
        for (file, pieces) in std::mem::take(&mut self.pieces) {
            let mut facts = self.read(pieces[0])?;
            for piece in &pieces[1..] {
                facts.absorb(self.read(*piece)?);
            }
            visit(file, facts)?;
        }
        Ok(())
    }

    fn read(&mut self, (offset, length): (u64, usize)) -> Result<FileFacts> {
        let mut piece = vec![0; length];
        self.spool.seek(SeekFrom::Start(offset)).map_err(disk(self.folder))?;
        self.spool.read_exact(&mut piece).map_err(disk(self.folder))?;
        decode(&piece)
    }
}

#[cfg(test)]
#[test]
fn facts_that_exceed_the_memory_wait_on_the_disk_and_come_back_by_file() {
    let folder = tempfile::tempdir().unwrap();
    let workspace = Workspace::new(folder.path().into(), 8 << 10);
    let name = |file: usize| format!("{file:0100}");
    let mut by_file = FactsByFile::new(&workspace);
    for file in (0..50).rev().chain(0..50) {
        let facts = FileFacts { name: name(file), ..FileFacts::default() };
        by_file.add(file, &super::trailer::encode(&facts)).unwrap();
    }
    assert!(by_file.spool.is_rolled());
    let mut found = Vec::new();
    let note = |file, facts: FileFacts| {
        found.push((file, facts.name));
        Ok(())
    };
    by_file.for_each(note).unwrap();
    assert_eq!(found, Vec::from_iter((0..50).map(|file| (file, name(file)))));
}
