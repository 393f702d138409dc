//! The chunks of a hashed file that a split has in common with others: its header, its end, and those at the split's borders.
//!
//! A chunk is checked whole, so each split would read and hash about 150 kB of those besides its own bytes. An executor
//! therefore gets them from its worker, which [holds them](crate::files::held_chunks) for the file's next split.

use super::InputFile;
use crate::files::chunk_hashes::CHUNK_BYTES;
use crate::files::shortcut::{Shortcut, clip};
use sluice_mapreduce::{ReadAt, Result};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

/// A shorter file is usually mapped whole, and asking the worker would cost more than it saves.
const MIN_FILE_BYTES: u64 = 4 * CHUNK_BYTES;

/// Those chunks, by their offsets. Each is fetched when it is first read.
pub struct Borders {
    file_bytes: u64,
    chunks: BTreeMap<u64, OnceLock<Vec<u8>>>,
}

impl Borders {
    pub fn of(file: &InputFile, split: &Range<u64>) -> Borders {
        let is_hashed = matches!(&file.shortcut, Some(Shortcut::File(plain)) if plain.is_checked());
        let mut offsets = Vec::new();
        if is_hashed && file.bytes >= MIN_FILE_BYTES {
            offsets.extend([0, file.bytes - 1]);
            // The last record before a border may reach into the next chunk.
            for border in [split.start, split.end].into_iter().filter(|at| *at > 0) {
                offsets.extend([border, border.saturating_add(CHUNK_BYTES)]);
            }
        }
        let starts = offsets.into_iter().map(|at| at - at % CHUNK_BYTES);
        Borders { file_bytes: file.bytes, chunks: starts.map(|at| (at, OnceLock::new())).collect() }
    }
}

/// A file whose borders are read `from_worker`.
pub struct WithBorders<'a> {
    pub file: &'a dyn ReadAt,
    pub borders: Borders,
    pub from_worker: &'a (dyn Fn(u64, &mut [u8]) -> Result<usize> + Sync),
}

impl WithBorders<'_> {
    fn fetch(&self, start: u64) -> Result<Vec<u8>> {
        let mut chunk = vec![0; CHUNK_BYTES.min(self.borders.file_bytes - start) as usize];
        let bytes = (self.from_worker)(start, &mut chunk)?;
        chunk.truncate(bytes);
        Ok(chunk)
    }
}

impl ReadAt for WithBorders<'_> {
    fn identity(&self) -> Option<u128> {
        self.file.identity()
    }

    fn stamp(&self) -> Option<(u64, i64)> {
        self.file.stamp()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let start = offset - offset % CHUNK_BYTES;
        let chunk = match self.borders.chunks.range(start..).next() {
            Some((next, _)) if *next > start => {
                return self.file.read_at(offset, clip(buffer, offset, *next));
            }
            Some((_, chunk)) if offset < self.borders.file_bytes => chunk,
            _ => return self.file.read_at(offset, buffer),
        };
        if chunk.get().is_none() {
            _ = chunk.set(self.fetch(start)?);
        }
        match chunk.get().and_then(|chunk| chunk.get((offset - start) as usize..)) {
            None | Some([]) => self.file.read_at(offset, buffer),
            Some(rest) => {
                let bytes = rest.len().min(buffer.len());
                buffer[..bytes].copy_from_slice(&rest[..bytes]);
                Ok(bytes)
            }
        }
    }
}
