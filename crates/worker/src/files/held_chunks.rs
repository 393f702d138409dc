//! The checked chunks that a job's tasks have left of its hashed files, for the [next splits](crate::executor) of those.
//!
//! They last only as long as the job, so that each job notices a copy's damage by itself.

use crate::files::chunk_hashes::ChunkReader;
use crate::lock;
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// Each reader has at most four chunks.
const MAX_READERS: usize = 32;

/// The latest comes last.
#[derive(Default)]
pub struct HeldChunks(Mutex<VecDeque<(PathBuf, ChunkReader)>>);

impl HeldChunks {
    pub fn take(&self, file: &Path) -> Option<ChunkReader> {
        let mut readers = lock(&self.0);
        let place = readers.iter().rposition(|(path, _)| path == file)?;
        readers.remove(place).map(|(_, reader)| reader)
    }

    pub fn leave(&self, file: &Path, reader: ChunkReader) {
        if reader.is_empty() {
            return;
        }
        let mut readers = lock(&self.0);
        if readers.len() == MAX_READERS {
            readers.pop_front();
        }
        readers.push_back((file.into(), reader));
    }
}
