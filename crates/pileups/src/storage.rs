//! Bytes that can be read anywhere, whether they are in memory or in a file.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// Where a packed reference or a packed list of sites lies.
#[derive(Debug)]
pub enum Storage {
    /// All of its bytes.
    Memory(Arc<Vec<u8>>),
    /// A file that has nothing else.
    File(File),
}

impl Storage {
    /// Its length.
    pub fn bytes(&self) -> io::Result<u64> {
        match self {
            Storage::Memory(bytes) => Ok(bytes.len() as u64),
            Storage::File(file) => Ok(file.metadata()?.len()),
        }
    }

    /// Fails if the bytes end before the buffer is full.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            Storage::Memory(bytes) => {
                bytes.get(offset as usize..).unwrap_or_default().read_exact(buffer)
            }
            Storage::File(file) => file.read_exact_at(buffer, offset),
        }
    }
}
