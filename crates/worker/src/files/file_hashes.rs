//! Content hashes of ordinary files, remembered for as long as a file stays untouched.
//!
//! Hashing terabytes takes hours. The cache lets an adoption that is repeated after a change of
//! leader carry on where it was, and lets all the splits of a touched file share one pass over it.
//!
//! A file's chunks may be hashed in any order, by a pass over the file or by the tasks that read it
//! anyway. A pass reads only the chunks that are still missing. The
//! [hashes of the chunks](crate::files::chunk_hashes) are kept.

use crate::files::chunk_hashes::{CHUNK_BYTES, ChunkHash, Draft, HashFolder};
use crate::files::chunks_read::ChunksRead;
use crate::files::plain::unreadable;
use crate::files::uncached::ALIGNMENT;
use crate::lock;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Result;
use sluice_protocol::encoding::{self, Version, Versions};
use sluice_protocol::{
    ContentHash, ContentHasher, CopyToHash, Failure, HASH_CHUNK_BYTES, HashProgress,
    MAX_HEADER_BYTES, Stamp,
};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{File, Metadata};
use std::mem::replace;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

const VERSION: Version = Versions::SUPPORTED.newest;
const MAX_CACHED: usize = 100_000;
/// A file that is touched during each of so many passes is given up.
const MAX_PASSES: usize = 5;
const READ_BYTES: usize = 4 * HASH_CHUNK_BYTES;
/// A read that passes the page cache has no read-ahead, and so is longer.
const RANGE_READ_BYTES: usize = 16 * HASH_CHUNK_BYTES;
/// The chunks that are remembered beyond a file's first gap, which is 64 GiB of it. Others are read
/// again.
const MAX_CHUNKS_AHEAD: usize = 1 << 20;
/// The kernel stamps files by a clock that ticks every 10 ms at worst. A second write within one
/// tick would leave the stamp as it is, so a file is not read until its stamp is this old.
const STAMP_RESOLUTION: Duration = Duration::from_millis(20);

/// A file of this machine in one state.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileState {
    pub stamp: Stamp,
    pub bytes: u64,
    device: u64,
}

impl FileState {
    pub fn of(file: &Metadata) -> FileState {
        FileState { stamp: Stamp::of(file), bytes: file.len(), device: file.dev() }
    }

    /// Whether it is the file that was listed with this stamp and length, and is untouched.
    pub fn is_as_listed(&self, listed: Stamp, bytes: u64) -> bool {
        listed.stands(self.stamp) && bytes == self.bytes
    }

    /// Whether it could be written now and keep its stamp.
    pub fn is_recent(&self) -> bool {
        self.changed().elapsed().unwrap_or_else(|ahead| ahead.duration()) < STAMP_RESOLUTION
    }

    fn changed(&self) -> SystemTime {
        let changed_ns = self.stamp.changed_ns().unwrap_or_default().max(0);
        SystemTime::UNIX_EPOCH + Duration::from_nanos(changed_ns as u64)
    }

    fn of_open(file: &File, path: &Path) -> Result<FileState> {
        file.metadata().map(|now| FileState::of(&now)).map_err(|error| unreadable(path, error))
    }
}

/// Fills a buffer from some offset of a file.
pub fn read_directly(file: &File, path: &Path) -> impl Fn(u64, &mut [u8]) -> Result<()> {
    move |offset, buffer| {
        file.read_exact_at(buffer, offset).map_err(|error| unreadable(path, error))
    }
}

/// The ranges of unproved copies that wait to be hashed beside the maps, and how many threads are at that.
#[derive(Default)]
pub struct RangesToHash {
    pub waiting: VecDeque<(CopyToHash, Range<u64>)>,
    pub threads: usize,
}

/// A file, with its hash or else the chunks that are known.
type HandedOn = (FileState, Option<ContentHash>, Vec<(u64, ChunkHash)>);

/// What a worker knows of the hashes of its files.
#[derive(Clone)]
pub struct FileHashes {
    pub folder: HashFolder,
    /// A pass locks its tree during each read, so that passes over one file share the work.
    trees: Arc<Mutex<BTreeMap<FileState, Arc<Mutex<Tree>>>>>,
}

impl FileHashes {
    /// Begins with the hashes that a process has just [handed on](FileHashes::hand_on).
    pub fn new(folder: HashFolder) -> FileHashes {
        let handed_on = folder.take_handed_on().and_then(|bytes| {
            encoding::decode::<Vec<HandedOn>>(VERSION, bytes.strip_prefix(&[VERSION])?).ok()
        });
        let trees = handed_on.into_iter().flatten().map(|(state, hash, chunks)| {
            let mut tree = Tree { hash, is_of_maps: true, ..Tree::new(state.bytes, &folder) };
            chunks.into_iter().for_each(|(offset, chunk)| tree.add(offset, chunk));
            (state, Arc::new(Mutex::new(tree)))
        });
        FileHashes { trees: Arc::new(Mutex::new(trees.collect())), folder }
    }

    /// Leaves what maps have hashed to the next process, so that a restart does not have their files read again.
    pub fn hand_on(&self) {
        let (trees, mut room) = (lock(&self.trees).clone(), MAX_CHUNKS_AHEAD);
        let known = trees.into_iter().filter_map(|(state, tree)| -> Option<HandedOn> {
            let tree = tree.try_lock().ok().filter(|tree| tree.is_of_maps && !tree.is_doubted)?;
            let prefix = (0..tree.prefix_bytes()).step_by(HASH_CHUNK_BYTES);
            let offsets = prefix.chain(tree.ahead.keys().copied());
            let offsets = offsets.take(if tree.hash.is_some() { 0 } else { room });
            let chunks = Vec::from_iter(offsets.filter_map(|at| Some((at, tree.get(at)?))));
            room -= chunks.len();
            Some((state, tree.hash, chunks))
        });
        let known = Vec::from_iter(known);
        if let Ok(bytes) = encoding::encode(VERSION, &known)
            && !known.is_empty()
        {
            self.folder.hand_on(&[&[VERSION], &bytes[..]].concat());
        }
    }

    /// The hash of `file`, and the state that goes with it. `progress` is told of each further amount
    /// that is done, and of each further amount that there is to do. It may take its time.
    ///
    /// A file that is touched meanwhile, as by a `chmod` or a new hard link, is read again. One that
    /// is being written is refused. This fails as soon as the hash is no longer wanted, and the next
    /// call goes on from there.
    pub fn hash_while(
        &self,
        is_wanted: &dyn Fn() -> bool,
        file: &File,
        path: &Path,
        progress: &dyn Fn(HashProgress),
    ) -> Result<(FileState, ContentHash)> {
        self.hash_by(&read_directly(file, path), is_wanted, file, path, progress)
    }

    /// The same, but `read` does the reading.
    pub fn hash_by(
        &self,
        read: &dyn Fn(u64, &mut [u8]) -> Result<()>,
        is_wanted: &dyn Fn() -> bool,
        file: &File,
        path: &Path,
        progress: &dyn Fn(HashProgress),
    ) -> Result<(FileState, ContentHash)> {
        let first = FileState::of_open(file, path)?;
        let (mut state, mut buffer) = (first, vec![0; READ_BYTES]);
        for pass in 0..MAX_PASSES {
            let total_bytes = if pass > 0 { state.bytes } else { 0 };
            progress(HashProgress { bytes: 0, total_bytes });
            let (tree, mut told) = (self.tree(state), 0);
            let hash = loop {
                let mut tree = lock(&tree);
                let gap = tree.first_gap();
                let bytes = &mut buffer[..(gap.end - gap.start) as usize];
                read(gap.start, bytes)?;
                let offsets = gap.step_by(HASH_CHUNK_BYTES);
                for (offset, chunk) in offsets.zip(bytes.chunks(HASH_CHUNK_BYTES)) {
                    tree.add(offset, ContentHash::of_chunk(chunk));
                }
                let (done, hash) = (tree.first_gap().start, tree.hash);
                drop(tree);
                let bytes = done.saturating_sub(replace(&mut told, done));
                progress(HashProgress { bytes, total_bytes: 0 });
                if let Some(hash) = hash {
                    break hash;
                } else if !is_wanted() {
                    return Err(Failure::Retryable("the hashing was stopped".into()));
                }
            };
            let before = replace(&mut state, FileState::of_open(file, path)?);
            if state == before {
                return Ok((state, hash));
            } else if (state.bytes, state.stamp.modified_ns())
                != (first.bytes, first.stamp.modified_ns())
            {
                break;
            }
        }
        Err(Failure::Input(format!("{} has changed while it was being hashed", path.display())))
    }

    /// Hashes the chunks of a range that are not yet known, and says whether the whole file then has its hash. That
    /// holds only if the file is found in this `state` afterwards.
    pub fn hash_range(
        &self,
        read: &dyn Fn(u64, &mut [u8]) -> Result<()>,
        state: FileState,
        range: Range<u64>,
    ) -> Result<bool> {
        let tree = self.tree(state);
        let end = range.end.min(state.bytes);
        let mut start = range.start - range.start % CHUNK_BYTES;
        let mut space = Vec::<u8>::new();
        loop {
            // The lock is not held during the read, which would keep the file's maps waiting for the disk.
            let Some(gap) = lock(&tree).gap_within(start..end) else { break };
            let bytes = (gap.end - gap.start) as usize;
            space.resize(space.len().max(bytes + ALIGNMENT), 0);
            let aligned = space.as_ptr().align_offset(ALIGNMENT);
            let buffer = &mut space[aligned..][..bytes];
            read(gap.start, buffer)?;
            let hashes = Vec::from_iter(buffer.chunks(HASH_CHUNK_BYTES).map(ContentHash::of_chunk));
            let mut tree = lock(&tree);
            tree.is_of_maps = true;
            for (offset, hash) in gap.clone().step_by(HASH_CHUNK_BYTES).zip(hashes) {
                // What a map has read meanwhile must be what the file's hash stands for.
                if !tree.has(offset) {
                    tree.add(offset, hash);
                }
            }
            start = gap.end;
        }
        Ok(lock(&tree).hash.is_some())
    }

    /// Finds it in the cache. This returns only once a write would change the stamp.
    fn tree(&self, state: FileState) -> Arc<Mutex<Tree>> {
        if let Some(tree) = lock(&self.trees).get(&state) {
            return tree.clone();
        }
        std::thread::sleep(
            STAMP_RESOLUTION.saturating_sub(state.changed().elapsed().unwrap_or_default()),
        );
        let mut trees = lock(&self.trees);
        if trees.len() >= MAX_CACHED {
            trees.pop_first();
        }
        let new = || Arc::new(Mutex::new(Tree::new(state.bytes, &self.folder)));
        trees.entry(state).or_insert_with(new).clone()
    }

    /// Has the file read anew, although nothing has touched it, unless that has begun.
    pub fn doubt(&self, state: FileState) {
        let tree = self.tree(state);
        let mut tree = lock(&tree);
        if tree.hash.is_some() || !tree.is_doubted {
            *tree = Tree { is_doubted: true, ..Tree::new(state.bytes, &self.folder) };
        }
    }

    /// Whether the file was doubted, and has not since been found to have this hash.
    pub fn is_doubted(&self, state: FileState, hash: ContentHash) -> bool {
        let tree = lock(&self.trees).get(&state).cloned();
        tree.is_some_and(|tree| {
            let tree = lock(&tree);
            tree.is_doubted && tree.hash != Some(hash)
        })
    }

    /// For an unproved copy that has this stamp, before any of it is read.
    pub fn read_hasher(&self, state: FileState) -> ReadHasher {
        ReadHasher { tree: self.tree(state), read: Mutex::default() }
    }
}

/// What is known of the hash of a file with a certain stamp.
///
/// A chunk may have been read just after a write. But the stamp has then moved on for good, so
/// whoever finds the file with this stamp after the last chunk was added has the right hash.
struct Tree {
    bytes: u64,
    /// The chunks from the start of the file up to the first that is missing, if there are any.
    prefix: Option<Box<(ContentHasher, Draft)>>,
    /// The hashes of later chunks, by their offsets.
    ahead: BTreeMap<u64, ChunkHash>,
    hash: Option<ContentHash>,
    folder: HashFolder,
    /// Whether it was begun because the stamp alone could not be believed.
    is_doubted: bool,
    /// Whether a task has added to it, or a job has had ranges of it hashed.
    is_of_maps: bool,
}

impl Tree {
    fn new(bytes: u64, folder: &HashFolder) -> Tree {
        let (hash, folder) = ((bytes == 0).then(|| ContentHash::of(&[])), folder.clone());
        Tree {
            bytes,
            prefix: None,
            ahead: BTreeMap::new(),
            hash,
            folder,
            is_doubted: false,
            is_of_maps: false,
        }
    }

    fn prefix_bytes(&self) -> u64 {
        if self.hash.is_some() {
            self.bytes
        } else {
            self.prefix.as_ref().map_or(0, |it| it.0.bytes())
        }
    }

    /// The hash of the chunk at this offset, if it is known.
    fn get(&self, offset: u64) -> Option<ChunkHash> {
        match (self.hash, &self.prefix) {
            (Some(hash), _) => self.folder.get(hash)?.get(offset),
            (None, Some(prefix)) if offset < prefix.0.bytes() => prefix.1.get(offset),
            _ => self.ahead.get(&offset).copied(),
        }
    }

    /// The first missing chunks, as many as one read takes.
    fn first_gap(&self) -> Range<u64> {
        let start = self.prefix_bytes();
        let end = self.ahead.keys().next().copied().unwrap_or(self.bytes);
        start..end.min(start + READ_BYTES as u64)
    }

    fn has(&self, offset: u64) -> bool {
        offset < self.prefix_bytes() || self.ahead.contains_key(&offset)
    }

    /// The first missing chunks that begin within a range, as many as one read takes. It begins with a chunk.
    fn gap_within(&self, range: Range<u64>) -> Option<Range<u64>> {
        let offsets = (range.start.max(self.prefix_bytes())..range.end).step_by(HASH_CHUNK_BYTES);
        let mut offsets = offsets.skip_while(|offset| self.has(*offset));
        let first = offsets.next()?;
        let others = offsets.take(RANGE_READ_BYTES / HASH_CHUNK_BYTES - 1);
        let last = others.take_while(|offset| !self.has(*offset)).last().unwrap_or(first);
        Some(first..self.bytes.min(last + CHUNK_BYTES))
    }

    fn add(&mut self, offset: u64, chunk_hash: ChunkHash) {
        let start = self.prefix_bytes();
        if offset == start || (offset > start && self.ahead.len() < MAX_CHUNKS_AHEAD) {
            self.ahead.insert(offset, chunk_hash);
        }
        while let Some(next) = self.ahead.remove(&self.prefix_bytes()) {
            let begin = || Box::new((ContentHasher::default(), self.folder.draft()));
            let (hasher, draft) = &mut **self.prefix.get_or_insert_with(begin);
            hasher.add_chunk(&next, (self.bytes - hasher.bytes()).min(CHUNK_BYTES));
            draft.push(&next);
        }
        if let Some(whole) = self.prefix.take_if(|it| it.0.bytes() == self.bytes) {
            let (hasher, draft) = *whole;
            draft.finish(*self.hash.insert(hasher.finish()));
        }
    }
}

/// Hashes whatever tasks read of a file, so that the file need not be read for its hash.
pub struct ReadHasher {
    tree: Arc<Mutex<Tree>>,
    read: Mutex<ChunksRead>,
}

impl ReadHasher {
    /// Takes in a chunk that was read at this offset. Returns false if it was read otherwise before.
    pub fn saw(&self, offset: u64, hash: ChunkHash) -> bool {
        lock(&self.read).note(offset, &hash);
        let mut tree = lock(&self.tree);
        let known = tree.get(offset);
        if known.is_none() {
            tree.is_of_maps = true;
            tree.add(offset, hash);
        }
        known.is_none_or(|known| known == hash)
    }

    /// The file's hash, once all of it has been read. It holds only if the file is then found
    /// untouched.
    pub fn hash(&self) -> Option<ContentHash> {
        lock(&self.tree).hash
    }

    /// The chunks that it has taken in. The file's start counts too, since a task may have its header from an
    /// earlier one.
    pub fn chunks_read(&self) -> ChunksRead {
        let (mut read, tree) = (lock(&self.read).clone(), lock(&self.tree));
        let start = (0..tree.prefix_bytes().min(MAX_HEADER_BYTES)).step_by(HASH_CHUNK_BYTES);
        start.for_each(|offset| read.note(offset, &tree.get(offset).unwrap_or_default()));
        read
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::chunk_hashes::ChunkReader;
    use std::cell::Cell;
    use std::fs;

    /// Hashes a file, and does something to it just after it has been read.
    fn hash_during(disturb: impl Fn(&Path)) -> Result<ContentHash> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reads");
        fs::write(&path, "ACGT").unwrap();
        let file = File::open(&path).unwrap();
        let sum = Cell::new(HashProgress { bytes: 0, total_bytes: 4 });
        let hashes = FileHashes::new(HashFolder::open(
            &sluice_store::Store::open(&folder.path().join("store")).unwrap(),
        ));
        let (state, hash) = hashes.hash_while(&|| true, &file, &path, &|more| {
            let HashProgress { bytes, total_bytes } = sum.get();
            (bytes == 0 && more.bytes > 0).then(|| disturb(&path));
            let (bytes, total_bytes) = (bytes + more.bytes, total_bytes + more.total_bytes);
            sum.set(HashProgress { bytes, total_bytes });
        })?;
        assert_eq!(sum.get(), HashProgress { bytes: 8, total_bytes: 8 }, "both passes are told");
        assert!(state == FileState::of(&file.metadata().unwrap()));
        Ok(hash)
    }

    #[test]
    fn a_file_that_is_touched_is_hashed_again_and_one_that_is_written_is_refused() {
        let link = |path: &Path| fs::hard_link(path, path.with_extension("backup")).unwrap();
        assert_eq!(hash_during(link), Ok(ContentHash::of(b"ACGT")));
        assert!(hash_during(|path| fs::write(path, "TTTT").unwrap()).is_err());

        let forge = |path: &Path| {
            let modified = fs::metadata(path).unwrap().modified().unwrap();
            fs::write(path, "TTTT").unwrap();
            File::open(path).unwrap().set_modified(modified).unwrap();
        };
        assert_eq!(hash_during(forge), Ok(ContentHash::of(b"TTTT")));
    }

    #[test]
    fn ranges_that_others_have_mapped_complete_a_hash_and_no_chunk_is_read_twice() {
        let content = Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8));
        let mut file = tempfile::tempfile().unwrap();
        std::io::Write::write_all(&mut file, &content).unwrap();
        let state = FileState::of(&file.metadata().unwrap());
        let folder = tempfile::tempdir().unwrap();
        let store = sluice_store::Store::open(folder.path()).unwrap();
        let hashes = FileHashes::new(HashFolder::open(&store));
        let hasher = hashes.read_hasher(state);
        let mapped = &content[5 * HASH_CHUNK_BYTES..][..HASH_CHUNK_BYTES];
        assert!(hasher.saw(5 * CHUNK_BYTES, ContentHash::of_chunk(mapped)));
        let read_bytes = Cell::new(0);
        let read = |offset, buffer: &mut [u8]| {
            read_bytes.set(read_bytes.get() + buffer.len());
            read_directly(&file, Path::new(""))(offset, buffer)
        };
        let ranges = [700_000..u64::MAX, 0..10, 100_000..700_000, 10..100_000, 0..1_000_000];
        let are_whole = ranges.map(|range| hashes.hash_range(&read, state, range).unwrap());
        assert_eq!(are_whole, [false, false, true, true, true]);
        assert_eq!(read_bytes.get(), content.len() - mapped.len());
        assert_eq!(hasher.hash(), Some(ContentHash::of(&content)));
    }

    #[test]
    fn splits_hash_a_file_in_any_order_and_a_pass_reads_only_what_they_skipped() {
        let content = Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8));
        for skipped in [None, Some(300_000..700_000)] {
            let mut file = tempfile::tempfile().unwrap();
            std::io::Write::write_all(&mut file, &content).unwrap();
            let state = FileState::of(&file.metadata().unwrap());
            let folder = tempfile::tempdir().unwrap();
            let hashes = FileHashes::new(HashFolder::open(
                &sluice_store::Store::open(folder.path()).unwrap(),
            ));
            let hasher = hashes.read_hasher(state);
            for split in [700_000..1_000_000, 10..300_000, 300_000..700_000, 0..10] {
                let (mut reader, chunks) = (ChunkReader::new(state.bytes), Cell::new(0));
                let saw = |offset, hash| {
                    chunks.set(chunks.get() + 1);
                    hasher.saw(offset, hash)
                };
                let mut at = split.start;
                while at < split.end && skipped != Some(split.clone()) {
                    let buffer = &mut vec![0; (split.end - at).min(at / 5 + 7001) as usize];
                    let bytes = reader.read_at(&file, at, buffer, saw).unwrap();
                    assert_eq!(buffer[..bytes], content[at as usize..][..bytes]);
                    at += bytes as u64;
                }
                let touched = split.end.div_ceil(CHUNK_BYTES) - split.start / CHUNK_BYTES;
                assert!(chunks.get() <= touched, "a chunk was read twice");
            }
            assert_eq!(hasher.hash().is_some(), skipped.is_none());
            assert!(!hasher.saw(0, ChunkHash::default()), "other bytes pass for the same");
            // A restart loses nothing, and what is handed on is taken only once.
            hashes.hand_on();
            let [hashes, later] = [(); 2].map(|()| FileHashes::new(hashes.folder.clone()));
            assert_eq!(later.read_hasher(state).hash(), None);
            let reads = Cell::new(0);
            let count = |more: HashProgress| reads.set(reads.get() + u32::from(more.bytes > 0));
            assert_eq!(
                hashes.hash_while(&|| true, &file, Path::new(""), &count).unwrap().1,
                ContentHash::of(&content)
            );
            assert_eq!(reads.get(), if skipped.is_some() { 2 } else { 1 });
        }
    }
}
