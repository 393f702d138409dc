//! Copies an object to a disk by many requests at once. The copy can be read while it is being made.

use crate::{Object, ObjectInfo, side_by_side};
use sluice_mapreduce::{Failure, ReadAt, Result, disk};
use sluice_protocol::{ContentHash, ContentHasher, HASH_CHUNK_BYTES};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

const PIECE_BYTES: u64 = 4 << 20;

/// The hash and the length of each chunk of a piece.
type ChunkHashes = Vec<([u8; 32], u64)>;

/// One version of an object, and its copy. Each piece is fetched once, by the first thread that needs it.
pub struct Download {
    object: ObjectInfo,
    /// It is opened for each use, so there may be more downloads than descriptors.
    path: PathBuf,
    pieces: Vec<OnceLock<Result<ChunkHashes>>>,
}

impl Download {
    /// The copy goes into the empty file at `path`. No request is made yet.
    pub fn new(object: ObjectInfo, path: &Path) -> Result<Download> {
        let file = File::options().write(true).open(path);
        file.and_then(|file| file.set_len(object.bytes)).map_err(disk(path))?;
        let pieces = (0..object.bytes.div_ceil(PIECE_BYTES)).map(|_| OnceLock::new()).collect();
        Ok(Download { object, path: path.into(), pieces })
    }

    /// Fetches all that these lack, in their order.
    pub fn fetch_all(downloads: &[&Download], requests_at_once: usize) -> Result<()> {
        let pieces = downloads
            .iter()
            .flat_map(|download| (0..download.pieces.len()).map(move |number| (download, number)));
        side_by_side(requests_at_once, pieces, |(download, number)| {
            download.piece(number).map(drop)
        })
        .map(drop)
    }

    /// The object's hash. The copy is whole once this has returned.
    pub fn finish(&self) -> Result<ContentHash> {
        let mut hasher = ContentHasher::default();
        for number in 0..self.pieces.len() {
            self.piece(number)?.iter().for_each(|(hash, bytes)| hasher.add_chunk(hash, *bytes));
        }
        Ok(hasher.finish())
    }

    /// Waits until this piece is in the file.
    fn piece(&self, number: usize) -> Result<&ChunkHashes> {
        let start = number as u64 * PIECE_BYTES;
        self.pieces[number].get_or_init(|| self.fetch(start)).as_ref().map_err(Failure::clone)
    }

    fn fetch(&self, start: u64) -> Result<ChunkHashes> {
        let ObjectInfo { url, bytes, etag } = &self.object;
        let end = (start + PIECE_BYTES).min(*bytes);
        let piece = Object::parse(url)?.read(Some(start..end), etag.clone())?;
        if piece.len() as u64 != end - start {
            return Err(Failure::Fatal(format!("{url} has changed since it was listed")));
        }
        let file = File::options().write(true).open(&self.path);
        file.and_then(|file| file.write_all_at(&piece, start)).map_err(disk(&self.path))?;
        let hash = |chunk: &[u8]| (ContentHash::of_chunk(chunk), chunk.len() as u64);
        Ok(piece.chunks(HASH_CHUNK_BYTES).map(hash).collect())
    }
}

impl ReadAt for Download {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        if offset >= self.object.bytes {
            return Ok(0);
        }
        self.piece((offset / PIECE_BYTES) as usize)?;
        let end = (offset + 1).next_multiple_of(PIECE_BYTES).min(self.object.bytes);
        let bytes = buffer.len().min((end - offset) as usize);
        let file = File::open(&self.path).map_err(disk(&self.path))?;
        file.read_exact_at(&mut buffer[..bytes], offset).map_err(disk(&self.path))?;
        Ok(bytes)
    }
}
