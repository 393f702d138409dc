//! A file format in which any range can be read and verified without reading much else.
//!
//! ```text
//! content │ hash of chunk 0 │ hash of chunk 1 │ … │ length │ checksum
//! ```
//!
//! The chunk hashes and the length determine the file's [`ContentHash`]. Opening a file reads them,
//! and every chunk that is read later is compared with its hash. A reader that has compared
//! [`Reader::hash`] with the catalog therefore gets the catalog's bytes or an error.
//!
//! The checksum covers the content hash and a *label*, such as the blob's id. It lets a reader that
//! has no catalog notice damaged hashes, or a good file under the wrong name.

use sluice_protocol::{ContentHash, HASH_CHUNK_BYTES};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;

/// The unit of verification. A read costs less than one of these extra at either end.
pub const CHUNK_BYTES: usize = HASH_CHUNK_BYTES;
pub(crate) const HASH_BYTES: usize = 32;
const TRAILER_BYTES: usize = 8 + 4;
/// The most that one system call moves, which bounds the buffer of a reader or a writer.
const BATCH_BYTES: usize = 4 * CHUNK_BYTES;

pub(crate) fn trailer(label: u64, bytes: u64, hash: ContentHash) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&label.to_le_bytes()[..], &hash.0].concat());
    [&bytes.to_le_bytes()[..], &checksum.to_le_bytes()].concat()
}

fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

/// Whether an error means that the bytes are gone, rather than that this process is short of
/// something.
pub fn is_loss(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

/// Writes a checked file from start to end.
pub struct Writer<W> {
    out: W,
    label: u64,
    bytes: u64,
    /// Content that is not yet hashed or written. It begins at the start of a chunk.
    buffer: Vec<u8>,
    chunk_hashes: Vec<u8>,
}

impl<W: Write> Writer<W> {
    /// Starts a file that can only be read with the same `label`.
    pub fn new(out: W, label: u64) -> Self {
        Writer { out, label, bytes: 0, buffer: Vec::new(), chunk_hashes: Vec::new() }
    }

    /// The length of the content so far.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds to the content. After an error the writer must be dropped.
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (mut batch, later) =
                bytes.split_at(bytes.len().min(BATCH_BYTES - self.buffer.len()));
            self.bytes += batch.len() as u64;
            bytes = later;
            if batch.len() < BATCH_BYTES {
                self.buffer.extend_from_slice(batch);
                batch = &self.buffer;
            }
            if batch.len() == BATCH_BYTES {
                self.chunk_hashes.extend(hashes_of(batch));
                self.out.write_all(batch)?;
                self.buffer.clear();
            }
        }
        Ok(())
    }

    /// Ends the file, without syncing it, and returns the hash of its content.
    pub fn finish(mut self) -> io::Result<(W, ContentHash)> {
        self.chunk_hashes.extend(hashes_of(&self.buffer));
        let hash = ContentHash::from_chunk_hashes(&self.chunk_hashes, self.bytes);
        self.buffer.append(&mut self.chunk_hashes);
        self.buffer.extend(trailer(self.label, self.bytes, hash));
        self.out.write_all(&self.buffer)?;
        Ok((self.out, hash))
    }
}

fn hashes_of(content: &[u8]) -> impl Iterator<Item = u8> {
    content.chunks(CHUNK_BYTES).flat_map(ContentHash::of_chunk)
}

/// Reads a checked file at any offset. It keeps the chunks that it read last, so small reads are
/// cheap.
pub struct Reader {
    file: File,
    bytes: u64,
    hash: ContentHash,
    chunk_hashes: Vec<u8>,
    /// Verified content, from `cached_at` on.
    cached: Vec<u8>,
    cached_at: u64,
}

impl Reader {
    /// Reads the chunk hashes, and checks that the file has this label and has kept its length.
    pub fn open(file: File, label: u64) -> io::Result<Reader> {
        let trailer_at = file.metadata()?.len().saturating_sub(TRAILER_BYTES as u64);
        let mut found = [0; TRAILER_BYTES];
        file.read_exact_at(&mut found, trailer_at)?;
        let [length @ .., _, _, _, _] = found;
        let bytes = u64::from_le_bytes(length);
        let hashes_bytes = ContentHash::chunk_hashes_bytes(bytes);
        if bytes.checked_add(hashes_bytes) != Some(trailer_at) {
            return Err(damaged("its end is missing or damaged"));
        }
        let mut chunk_hashes = vec![0; hashes_bytes as usize];
        file.read_exact_at(&mut chunk_hashes, bytes)?;
        let hash = ContentHash::from_chunk_hashes(&chunk_hashes, bytes);
        if trailer(label, bytes, hash) != found {
            return Err(damaged("its hashes are damaged, or it is another file"));
        }
        Ok(Reader { file, bytes, hash, chunk_hashes, cached: Vec::new(), cached_at: 0 })
    }

    /// The length of the content.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The hash of the content. No read returns bytes that disagree with it.
    pub fn hash(&self) -> ContentHash {
        self.hash
    }

    /// Fills all of `buffer` with the content at `offset`. Asking for bytes past the end is not a
    /// loss. After an error the buffer has no bytes that failed their check.
    pub fn read_exact_at(&mut self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let end = offset.saturating_add(buffer.len() as u64);
        if end > self.bytes {
            let what = format!("it has {} bytes, and {end} were asked for", self.bytes);
            return Err(io::Error::new(ErrorKind::InvalidInput, what));
        }
        while !buffer.is_empty() {
            if !(self.cached_at..self.cached_at + self.cached.len() as u64).contains(&offset) {
                // Whole chunks need not pass through the cache.
                let whole = (buffer.len() / CHUNK_BYTES * CHUNK_BYTES).min(BATCH_BYTES);
                if whole > 0 && offset.is_multiple_of(CHUNK_BYTES as u64) {
                    let (now, later) = buffer.split_at_mut(whole);
                    self.read_chunks(offset, now).inspect_err(|_| now.fill(0))?;
                    (offset, buffer) = (offset + whole as u64, later);
                    continue;
                }
                self.load(offset, end)?;
            }
            let cached = &self.cached[(offset - self.cached_at) as usize..];
            let (now, later) = buffer.split_at_mut(buffer.len().min(cached.len()));
            now.copy_from_slice(&cached[..now.len()]);
            offset += now.len() as u64;
            buffer = later;
        }
        Ok(())
    }

    /// Reads and verifies the chunks that cover `offset..end`, or the first batch of them.
    fn load(&mut self, offset: u64, end: u64) -> io::Result<()> {
        let start = offset - offset % CHUNK_BYTES as u64;
        let end = end.next_multiple_of(CHUNK_BYTES as u64).min(self.bytes);
        // Taken, so that an error leaves nothing unverified behind for the next read.
        let mut content = std::mem::take(&mut self.cached);
        content.resize((end - start).min(BATCH_BYTES as u64) as usize, 0);
        self.read_chunks(start, &mut content)?;
        (self.cached, self.cached_at) = (content, start);
        Ok(())
    }

    /// Fills `content` with the chunks from `start` on, and verifies them.
    fn read_chunks(&self, start: u64, content: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(content, start)?;
        let first_chunk = start / CHUNK_BYTES as u64;
        let hashes = self.chunk_hashes[first_chunk as usize * HASH_BYTES..].chunks(HASH_BYTES);
        for ((at, chunk), hash) in
            (start..).step_by(CHUNK_BYTES).zip(content.chunks(CHUNK_BYTES)).zip(hashes)
        {
            if ContentHash::of_chunk(chunk) != hash {
                return Err(damaged(format!("the chunk at byte {at} is damaged")));
            }
        }
        Ok(())
    }
}
