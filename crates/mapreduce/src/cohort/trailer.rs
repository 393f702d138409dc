//! The end of every blob in a store.
//!
//! ```text
//! blob = section, section, section, the length of each, the blob's kind
//! ```
//!
//! A task reads all of its blobs as one file. The trailers let it find them, from the last to the first.

use super::malformed;
use crate::{Failure, PartBytes, ReadAt, Result, unwritable};
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::ops::Range;

const SECTIONS: usize = 3;
const TRAILER_BYTES: u64 = 8 * (SECTIONS as u64 + 1);

/// The last bytes of a blob, which name its format.
pub type Kind = [u8; 8];

/// Some bytes of a file.
#[derive(Clone, Copy)]
pub struct Section<'a> {
    file: &'a dyn ReadAt,
    start: u64,
    pub bytes: u64,
}

impl<'a> From<PartBytes<'a>> for Section<'a> {
    fn from(PartBytes { file, bytes }: PartBytes<'a>) -> Self {
        Section { file, start: 0, bytes }
    }
}

impl<'a> Section<'a> {
    /// Takes the last blob off, if it is of this kind.
    pub fn pop_blob(&mut self, kind: Kind) -> Result<Option<[Section<'a>; SECTIONS]>> {
        let Some(body_bytes) = self.bytes.checked_sub(TRAILER_BYTES) else { return Ok(None) };
        let trailer = self.read(body_bytes..self.bytes)?;
        let (words, _) = trailer.as_chunks();
        if words[SECTIONS] != kind {
            return Ok(None);
        }
        self.bytes = body_bytes;
        let mut sections = [*self; SECTIONS];
        for (section, length) in sections.iter_mut().zip(words).rev() {
            section.bytes = u64::from_le_bytes(*length);
            self.bytes = self.bytes.checked_sub(section.bytes).ok_or_else(malformed)?;
            section.start += self.bytes;
        }
        Ok(Some(sections))
    }

    pub fn as_part(&self) -> PartBytes<'_> {
        PartBytes { file: self, bytes: self.bytes }
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let failure =
            |error: io::Error| error.downcast::<Failure>().unwrap_or_else(|_| malformed());
        self.as_part().read(range).map_err(failure)
    }

    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0..self.bytes)
    }
}

impl ReadAt for Section<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        match self.bytes.saturating_sub(offset).min(buffer.len() as u64) as usize {
            0 => Ok(0),
            wanted => self.file.read_at(self.start + offset, &mut buffer[..wanted]),
        }
    }
}

/// Writes the first section of a blob.
pub struct BlobWriter<'a> {
    out: &'a mut dyn Write,
    bytes: u64,
}

impl<'a> BlobWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        BlobWriter { out, bytes: 0 }
    }

    /// Adds the other sections and the trailer.
    pub fn finish(self, second: &[u8], third: &[u8], kind: Kind) -> Result<()> {
        let lengths = [self.bytes, second.len() as u64, third.len() as u64].map(u64::to_le_bytes);
        let rest = [second, third, lengths.as_flattened(), &kind];
        rest.into_iter().try_for_each(|bytes| self.out.write_all(bytes)).map_err(unwritable)
    }
}

impl Write for BlobWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|written| self.bytes += *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector can grow")
}

pub fn decode<'b, T: Deserialize<'b>>(bytes: &'b [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| malformed())
}
