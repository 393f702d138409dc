//! The hashes of the chunks of adopted files, against which every read of those is checked.
//!
//! They are 0.05% of a file, and are kept on the worker's disk under the name of the file's content
//! hash. Nothing is synced or trusted: hashes that are missing, or that a read contradicts, are made
//! again by a pass over the file, which also tells which of the two was damaged.

use crate::lock;
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, HASH_CHUNK_BYTES};
use sluice_store::Store;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

pub const CHUNK_BYTES: u64 = HASH_CHUNK_BYTES as u64;
const HASH_BYTES: u64 = 32;
/// Hashes are written once there are so many bytes of them.
const WRITE_BYTES: usize = 32 << 10;
/// Those of a file that no job has read for so long are removed.
const KEEP_UNUSED_FOR: Duration = Duration::from_secs(90 * 24 * 3600);
const DRAFT: &str = "draft-";
/// What a process leaves to the next, and for how long that is believed.
const HANDED_ON: &str = "handed-on";
const HANDED_ON_FOR: Duration = Duration::from_secs(60);

pub type ChunkHash = [u8; HASH_BYTES as usize];

/// The folders that have them. New ones go to the first, and hide any in the others.
#[derive(Clone)]
pub struct HashFolder {
    store: Store,
    /// Those for which the disk had no room. Without this, each task would need a pass of its own.
    unsaved: Arc<Mutex<BTreeMap<ContentHash, Arc<ChunkHashes>>>>,
}

impl HashFolder {
    /// Removes the drafts that an earlier process has left, and an earlier release's records of reads.
    pub fn open(store: &Store) -> HashFolder {
        let folder = HashFolder { store: store.clone(), unsaved: Arc::default() };
        folder.remove(|name, _| name.starts_with(DRAFT) || name.starts_with("read-"));
        folder
    }

    /// That of each sound disk.
    fn paths(&self) -> Vec<PathBuf> {
        self.store.sound().iter().map(|volume| volume.root().join("chunk-hashes")).collect()
    }

    pub fn remove_unused(&self) {
        let is_old = |path: &Path| {
            let used = path.metadata().and_then(|it| it.modified());
            used.is_ok_and(|it| it.elapsed().is_ok_and(|age| age > KEEP_UNUSED_FOR))
        };
        let is_hash =
            |name: &str| name.len() == 64 && name.bytes().all(|it| it.is_ascii_hexdigit());
        self.remove(|name, path| is_hash(name) && is_old(path));
    }

    fn remove(&self, is_chosen: impl Fn(&str, &Path) -> bool) {
        for entry in self.paths().iter().flat_map(fs::read_dir).flatten().flatten() {
            if is_chosen(&entry.file_name().to_string_lossy(), &entry.path()) {
                _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Those of the content that has this hash, if they are here.
    pub fn get(&self, hash: ContentHash) -> Option<Arc<ChunkHashes>> {
        if let Some(unsaved) = lock(&self.unsaved).get(&hash) {
            return Some(unsaved.clone());
        }
        let mut paths = self.paths().into_iter().map(|folder| folder.join(hash.to_string()));
        let (file, path) = paths.find_map(|path| Some((File::open(&path).ok()?, path)))?;
        let metadata = file.metadata().ok()?;
        if metadata.modified().ok()?.elapsed().is_ok_and(|age| age > KEEP_UNUSED_FOR / 100) {
            _ = file.set_modified(SystemTime::now());
        }
        let (written, open) = (metadata.len(), OnceLock::from(Some(Arc::new(file))));
        Some(Arc::new(ChunkHashes { path, written, rest: Vec::new(), open }))
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path.with_file_name(""))?;
        File::options().write(true).create(true).truncate(false).open(path)
    }

    /// Leaves some bytes to the next process, if the disk takes them.
    pub fn hand_on(&self, bytes: &[u8]) {
        let checked = [ContentHash::of(bytes).to_string().as_bytes(), bytes].concat();
        let file = self.paths().first().and_then(|path| self.create(&path.join(HANDED_ON)).ok());
        file.inspect(|file| _ = file.write_all_at(&checked, 0));
    }

    /// Removes those bytes, and returns them if they are fresh and whole.
    pub fn take_handed_on(&self) -> Option<Vec<u8>> {
        let path = self.paths().first()?.join(HANDED_ON);
        let (age, checked) = (path.metadata().ok()?.modified().ok()?.elapsed(), fs::read(&path));
        fs::remove_file(path).ok()?;
        let checked = checked.ok().filter(|_| age.is_ok_and(|age| age < HANDED_ON_FOR))?;
        let (hash, bytes) = checked.split_at_checked(2 * HASH_BYTES as usize)?;
        (hash == ContentHash::of(bytes).to_string().as_bytes()).then(|| bytes.to_vec())
    }

    pub fn draft(&self) -> Draft {
        let path = self.paths()[0].join(format!("{DRAFT}{:032x}", rand::random::<u128>()));
        Draft { folder: self.clone(), hashes: ChunkHashes { path, ..ChunkHashes::default() } }
    }
}

/// The hashes of one file's chunks, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChunkHashes {
    path: PathBuf,
    /// How many bytes of them are in that file, and those that follow.
    written: u64,
    rest: Vec<u8>,
    #[serde(skip)]
    open: OnceLock<Option<Arc<File>>>,
}

impl ChunkHashes {
    /// Whether all of them are in a file, which another process can read.
    pub fn is_saved(&self) -> bool {
        self.rest.is_empty()
    }

    /// Whether they go up to the end of a file of this length. A loss of power leaves them short, or as zeros.
    pub fn reach(&self, file_bytes: u64) -> bool {
        self.get(file_bytes.saturating_sub(1)).is_some_and(|last| last != ChunkHash::default())
    }

    /// The hash of the chunk that begins at this offset.
    pub fn get(&self, offset: u64) -> Option<ChunkHash> {
        self.read(offset, || self.open.get_or_init(|| self.open_anew()).clone())
    }

    fn open_anew(&self) -> Option<Arc<File>> {
        File::open(&self.path).ok().map(Arc::new)
    }

    fn read(&self, offset: u64, open: impl FnOnce() -> Option<Arc<File>>) -> Option<ChunkHash> {
        let (at, mut hash) = (offset / CHUNK_BYTES * HASH_BYTES, ChunkHash::default());
        match at.checked_sub(self.written) {
            Some(at) => self.rest.get(at as usize..)?.first_chunk().copied(),
            None => open()?.read_exact_at(&mut hash, at).ok().map(|()| hash),
        }
    }
}

/// The hashes of a file's first chunks. It holds no descriptor, since there may be very many drafts.
pub struct Draft {
    folder: HashFolder,
    hashes: ChunkHashes,
}

impl Draft {
    pub fn push(&mut self, hash: &ChunkHash) {
        self.hashes.rest.extend(hash);
        if self.hashes.rest.len().is_multiple_of(WRITE_BYTES) {
            _ = self.write();
        }
    }

    pub fn get(&self, offset: u64) -> Option<ChunkHash> {
        self.hashes.read(offset, || self.hashes.open_anew())
    }

    fn write(&mut self) -> io::Result<()> {
        let ChunkHashes { path, written, rest, .. } = &mut self.hashes;
        self.folder.create(path)?.write_all_at(rest, *written)?;
        *written += std::mem::take(rest).len() as u64;
        Ok(())
    }

    /// All chunks are there, and make up the content that has this hash.
    pub fn finish(mut self, hash: ContentHash) {
        let path = self.folder.paths()[0].join(hash.to_string());
        let saved = self.write().and_then(|()| fs::rename(&self.hashes.path, path));
        let (hashes, mut unsaved) = (std::mem::take(&mut self.hashes), lock(&self.folder.unsaved));
        match saved {
            Ok(()) => unsaved.remove(&hash),
            Err(_) => unsaved.insert(hash, Arc::new(hashes)),
        };
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.hashes.path);
    }
}

/// Reads a file in whole chunks, so that each can be checked before any of it is used.
///
/// Of the chunks that are read singly, it holds the file's first and last, and the latest two. Those are what the file's next
/// split needs: the header, the end, the chunk in which this split ended, and the one with the rest of its last record.
#[derive(Default)]
pub struct ChunkReader {
    file_bytes: u64,
    /// The latest comes last.
    held: Vec<HeldChunk>,
}

struct HeldChunk {
    start: u64,
    hash: ChunkHash,
    bytes: Vec<u8>,
}

impl ChunkReader {
    pub fn new(file_bytes: u64) -> ChunkReader {
        ChunkReader { file_bytes, held: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Goes on with a file that has this length and these hashes. It keeps only the chunks that have them.
    pub fn reused_for(mut self, file_bytes: u64, hashes: &ChunkHashes) -> ChunkReader {
        let is_as_long = self.file_bytes == file_bytes;
        self.held.retain(|chunk| is_as_long && hashes.get(chunk.start) == Some(chunk.hash));
        ChunkReader { file_bytes, ..self }
    }

    /// Fills the start of `buffer`, and returns how much of it. A chunk that is not sound is an error
    /// of the kind `InvalidData`.
    pub fn read_at(
        &mut self,
        file: &File,
        offset: u64,
        buffer: &mut [u8],
        is_sound: impl Fn(u64, ChunkHash) -> bool,
    ) -> io::Result<usize> {
        let start = offset - offset % CHUNK_BYTES;
        // Returns the hash of the last chunk.
        let read = |bytes: &mut [u8]| {
            file.read_exact_at(bytes, start)?;
            let mut hash = ChunkHash::default();
            for (at, chunk) in
                (start..).step_by(HASH_CHUNK_BYTES).zip(bytes.chunks(HASH_CHUNK_BYTES))
            {
                hash = ContentHash::of_chunk(chunk);
                if !is_sound(at, hash) {
                    return Err(io::Error::from(io::ErrorKind::InvalidData));
                }
            }
            Ok(hash)
        };
        if offset >= self.file_bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let whole = (buffer.len() as u64).min(self.file_bytes - offset) / CHUNK_BYTES * CHUNK_BYTES;
        let at = match self.held.iter().position(|chunk| chunk.start == start) {
            Some(at) => at,
            None if offset == start && whole > CHUNK_BYTES => {
                return read(&mut buffer[..whole as usize]).map(|_| whole as usize);
            }
            None => {
                let mut bytes = self.make_room();
                bytes.resize(CHUNK_BYTES.min(self.file_bytes - start) as usize, 0);
                let hash = read(&mut bytes)?;
                self.held.push(HeldChunk { start, hash, bytes });
                self.held.len() - 1
            }
        };
        let rest = &self.held[at].bytes[(offset - start) as usize..];
        let bytes = rest.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(&rest[..bytes]);
        Ok(bytes)
    }

    /// Returns a buffer for a further chunk.
    fn make_room(&mut self) -> Vec<u8> {
        let is_inner = |start: u64| start > 0 && start + CHUNK_BYTES < self.file_bytes;
        let mut inner = (0..self.held.len()).filter(|at| is_inner(self.held[*at].start));
        match (inner.next(), inner.next()) {
            (Some(oldest), Some(_)) => self.held.remove(oldest).bytes,
            _ => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_splits_of_a_file_read_each_chunk_once() {
        let dir = tempfile::tempdir().unwrap();
        let content = Vec::from_iter((0..2_000_000u32).map(|at| (at % 251) as u8));
        let (path, file_bytes) = (dir.path().join("reads"), content.len() as u64);
        fs::write(&path, &content).unwrap();
        let rest = content.chunks(HASH_CHUNK_BYTES).flat_map(ContentHash::of_chunk).collect();
        let hashes = ChunkHashes { rest, ..ChunkHashes::default() };
        let (file, chunks_read) = (File::open(path).unwrap(), std::cell::Cell::new(0));
        let read = |reader: &mut ChunkReader, hashes: &ChunkHashes, mut at: usize, end: usize| {
            let is_sound = |at, hash| {
                chunks_read.set(chunks_read.get() + 1);
                hashes.get(at) == Some(hash)
            };
            while at < end {
                let mut buffer = vec![0; (end - at).min(100_000)];
                let bytes = reader.read_at(&file, at as u64, &mut buffer, is_sound)?;
                assert_eq!(buffer[..bytes], content[at..at + bytes]);
                at += bytes;
            }
            io::Result::Ok(())
        };
        let mut reader = ChunkReader::default();
        for start in (0..content.len()).step_by(250_000) {
            reader = reader.reused_for(file_bytes, &hashes);
            let (end, last_record_end) = (start + 250_000, content.len().min(start + 280_000));
            for (from, to) in [(0, 100), (start, end), (end, last_record_end)] {
                read(&mut reader, &hashes, from, to).unwrap();
            }
        }
        assert_eq!(chunks_read.get(), file_bytes.div_ceil(CHUNK_BYTES));

        let other = ChunkHashes { rest: vec![1; hashes.rest.len()], ..ChunkHashes::default() };
        let refusal = read(&mut reader.reused_for(file_bytes, &other), &other, 0, 100);
        assert_eq!(refusal.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn hashes_are_found_again_whether_or_not_the_disk_takes_them() {
        let dir = tempfile::tempdir().unwrap();
        let of = |chunk: u64| ContentHash::of_chunk(&chunk.to_le_bytes());
        for (path, is_saved) in [("sound", true), ("blocked", false)] {
            let store = Store::open(&dir.path().join(path)).unwrap();
            if !is_saved {
                fs::write(dir.path().join(path).join("chunk-hashes"), "").unwrap();
            }
            let folder = HashFolder::open(&store);
            let mut draft = folder.draft();
            (0..2500).for_each(|chunk| draft.push(&of(chunk)));
            assert!((0..2500).all(|chunk| draft.get(chunk * CHUNK_BYTES) == Some(of(chunk))));
            draft.finish(ContentHash::default());
            let hashes = folder.get(ContentHash::default()).unwrap();
            assert!((0..2500).all(|chunk| hashes.get(chunk * CHUNK_BYTES) == Some(of(chunk))));
            assert_eq!((hashes.get(2500 * CHUNK_BYTES), hashes.is_saved()), (None, is_saved));
        }
    }
}
