//! Content hashes of ordinary files, remembered for as long as a file stays untouched.
//!
//! Hashing terabytes takes hours. The cache lets an adoption that is repeated after a change of
//! leader carry on where it was, and lets all the splits of a touched file share one pass over it.
//!
//! A file's chunks may be hashed in any order, by a pass over the file or by the tasks that read it
//! anyway. A pass reads only the chunks that are still missing.

use crate::lock;
use crate::plain::unreadable;
use sluice_mapreduce::Result;
use sluice_protocol::{
    ContentHash, ContentHasher, Failure, HASH_CHUNK_BYTES, HashProgress, PlainFile,
};
use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::mem::replace;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

const MAX_CACHED: usize = 100_000;
/// A file that is touched during each of so many passes is given up.
const MAX_PASSES: usize = 5;
const CHUNK_BYTES: u64 = HASH_CHUNK_BYTES as u64;
const READ_BYTES: usize = 4 * HASH_CHUNK_BYTES;
/// The chunks that are remembered beyond a file's first gap, which is 64 GiB of it. Others are read
/// again.
const MAX_CHUNKS_AHEAD: usize = 1 << 20;
/// A task reads at most so many chunks that it does not need itself.
const MAX_REMAINDER_CHUNKS: usize = 4;
/// The kernel stamps files by a clock that ticks every 10 ms at worst. A second write within one
/// tick would leave the stamp as it is, so a file is not read until its stamp is this old.
const STAMP_RESOLUTION: Duration = Duration::from_millis(20);

/// A pass locks its entry during each read, so that passes over one file share the work.
static CACHE: Mutex<BTreeMap<Stamp, Arc<Mutex<Tree>>>> = Mutex::new(BTreeMap::new());

/// What the file system says about a file. Every write changes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    pub changed_ns: i64,
    pub modified_ns: i64,
    pub bytes: u64,
    inode: (u64, u64),
}

impl Stamp {
    pub fn of(file: &Metadata) -> Stamp {
        let ns = |seconds: i64, ns| seconds.saturating_mul(1_000_000_000).saturating_add(ns);
        Stamp {
            changed_ns: ns(file.ctime(), file.ctime_nsec()),
            modified_ns: ns(file.mtime(), file.mtime_nsec()),
            bytes: file.len(),
            inode: (file.dev(), file.ino()),
        }
    }

    /// The number of its inode. That of its device may change whenever it is mounted.
    pub fn inode(&self) -> u64 {
        self.inode.1
    }

    /// Its `ctime`.
    pub fn changed(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_nanos(self.changed_ns.max(0) as u64)
    }

    /// How a file with this stamp is listed.
    pub fn listed(&self, path: String) -> PlainFile {
        PlainFile { path, modified_ns: self.modified_ns, changed_ns: self.changed_ns }
    }

    fn of_open(file: &File, path: &Path) -> Result<Stamp> {
        file.metadata().map(|it| Stamp::of(&it)).map_err(|error| unreadable(path, error))
    }
}

/// Whether a file with this `ctime` could be written now and keep it.
pub fn is_recent(changed_ns: i64) -> bool {
    let changed = SystemTime::UNIX_EPOCH + Duration::from_nanos(changed_ns.max(0) as u64);
    changed.elapsed().unwrap_or_else(|ahead| ahead.duration()) < STAMP_RESOLUTION
}

/// The hash of `file`, and the stamp that goes with it. `progress` is told of each further amount
/// that is done, and of each further amount that there is to do. It may take its time.
///
/// A file that is touched meanwhile, as by a `chmod` or a new hard link, is read again. One that is
/// being written is refused.
pub fn hash(
    file: &File,
    path: &Path,
    progress: &dyn Fn(HashProgress),
) -> Result<(Stamp, ContentHash)> {
    let first = Stamp::of_open(file, path)?;
    let (mut stamp, mut buffer) = (first, vec![0; READ_BYTES]);
    for pass in 0..MAX_PASSES {
        progress(HashProgress { bytes: 0, total_bytes: if pass > 0 { stamp.bytes } else { 0 } });
        let (tree, mut told) = (Tree::of(stamp), 0);
        let hash = loop {
            let mut tree = lock(&tree);
            let gap = tree.first_gap();
            let bytes = &mut buffer[..(gap.end - gap.start) as usize];
            file.read_exact_at(bytes, gap.start).map_err(|error| unreadable(path, error))?;
            let offsets = gap.step_by(HASH_CHUNK_BYTES);
            for (offset, chunk) in offsets.zip(bytes.chunks(HASH_CHUNK_BYTES)) {
                tree.add(offset, ContentHash::of_chunk(chunk));
            }
            let (done, hash) = (tree.first_gap().start, tree.hash);
            drop(tree);
            progress(HashProgress { bytes: done - replace(&mut told, done), total_bytes: 0 });
            if let Some(hash) = hash {
                break hash;
            }
        };
        let before = replace(&mut stamp, Stamp::of_open(file, path)?);
        if stamp == before {
            return Ok((stamp, hash));
        } else if (stamp.bytes, stamp.modified_ns) != (first.bytes, first.modified_ns) {
            break;
        }
    }
    Err(Failure::Fatal(format!("{} has changed while it was being hashed", path.display())))
}

/// What is known of the hash of a file with a certain stamp.
///
/// A chunk may have been read just after a write. But the stamp has then moved on for good, so
/// whoever finds the file with this stamp after the last chunk was added has the right hash.
#[derive(Default)]
struct Tree {
    bytes: u64,
    /// The chunks from the start of the file up to the first that is missing, if there are any.
    prefix: Option<Box<ContentHasher>>,
    /// The hashes of later chunks, by their offsets.
    ahead: BTreeMap<u64, [u8; 32]>,
    hash: Option<ContentHash>,
}

impl Tree {
    /// Finds it in the cache. This returns only once a write would change the stamp.
    fn of(stamp: Stamp) -> Arc<Mutex<Tree>> {
        let changed = SystemTime::UNIX_EPOCH + Duration::from_nanos(stamp.changed_ns.max(0) as u64);
        let mut cache = lock(&CACHE);
        if let Some(tree) = cache.get(&stamp) {
            return tree.clone();
        }
        drop(cache);
        std::thread::sleep(STAMP_RESOLUTION.saturating_sub(changed.elapsed().unwrap_or_default()));
        cache = lock(&CACHE);
        if cache.len() >= MAX_CACHED {
            cache.pop_first();
        }
        let hash = (stamp.bytes == 0).then(|| ContentHash::of(&[]));
        let tree = Tree { bytes: stamp.bytes, hash, ..Tree::default() };
        cache.entry(stamp).or_insert(Arc::new(Mutex::new(tree))).clone()
    }

    fn prefix_bytes(&self) -> u64 {
        if self.hash.is_some() {
            self.bytes
        } else {
            self.prefix.as_ref().map_or(0, |it| it.bytes())
        }
    }

    fn has(&self, offset: u64) -> bool {
        offset < self.prefix_bytes() || self.ahead.contains_key(&offset)
    }

    /// The first missing chunks, as many as one read takes.
    fn first_gap(&self) -> Range<u64> {
        let start = self.prefix_bytes();
        let end = self.ahead.keys().next().copied().unwrap_or(self.bytes);
        start..end.min(start + READ_BYTES as u64)
    }

    fn add(&mut self, offset: u64, chunk_hash: [u8; 32]) {
        let start = self.prefix_bytes();
        if offset == start || (offset > start && self.ahead.len() < MAX_CHUNKS_AHEAD) {
            self.ahead.insert(offset, chunk_hash);
        }
        while let Some(next) = self.ahead.remove(&self.prefix_bytes()) {
            let prefix = self.prefix.get_or_insert_default();
            prefix.add_chunk(&next, (self.bytes - prefix.bytes()).min(CHUNK_BYTES));
        }
        if let Some(whole) = self.prefix.take_if(|it| it.bytes() == self.bytes) {
            self.hash = Some(whole.finish());
        }
    }
}

/// Hashes whatever one task reads of a file, so that the file need not be read for its hash.
pub struct ReadHasher {
    tree: Arc<Mutex<Tree>>,
    file_bytes: u64,
    /// The chunk that the reads have come to, and what they have seen of it.
    chunk_start: u64,
    chunk: Vec<u8>,
}

impl ReadHasher {
    /// For a file that has this stamp, before any of it is read.
    pub fn new(stamp: Stamp) -> ReadHasher {
        ReadHasher { tree: Tree::of(stamp), file_bytes: stamp.bytes, chunk_start: 0, chunk: vec![] }
    }

    fn reached(&self) -> u64 {
        self.chunk_start + self.chunk.len() as u64
    }

    /// Takes in bytes that were read at this offset.
    pub fn saw(&mut self, offset: u64, bytes: &[u8]) {
        if !(self.chunk_start..=self.reached()).contains(&offset) {
            self.chunk_start = offset.next_multiple_of(CHUNK_BYTES);
            self.chunk.clear();
        }
        let mut rest = bytes.get((self.reached() - offset) as usize..).unwrap_or_default();
        while !rest.is_empty() {
            let (now, later) = rest.split_at(rest.len().min(HASH_CHUNK_BYTES - self.chunk.len()));
            self.chunk.extend_from_slice(now);
            if self.chunk.len() == HASH_CHUNK_BYTES || self.reached() == self.file_bytes {
                let chunk_hash = ContentHash::of_chunk(&self.chunk);
                lock(&self.tree).add(self.chunk_start, chunk_hash);
                self.chunk_start += CHUNK_BYTES;
                self.chunk.clear();
            }
            rest = later;
        }
    }

    /// What has yet to be read of the chunks that begin in a split, unless the task has skipped much.
    /// A split seldom ends where a chunk does, so this is usually the rest of its last chunk.
    pub fn remainder(&self, split: &Range<u64>) -> Vec<Range<u64>> {
        let tree = lock(&self.tree);
        let starts = split.start.next_multiple_of(CHUNK_BYTES)..split.end.min(self.file_bytes);
        let missing = starts.step_by(HASH_CHUNK_BYTES).filter(|start| !tree.has(*start));
        let rest = |start: u64| match (start + CHUNK_BYTES).min(self.file_bytes) {
            end if start == self.chunk_start => self.reached()..end,
            end => start..end,
        };
        // The chunk that the reads have come to is first, since a read elsewhere would drop it.
        let mut ranges = Vec::from_iter(missing.map(rest).take(MAX_REMAINDER_CHUNKS + 1));
        ranges.sort_by_key(|range| range.start != self.reached());
        if ranges.len() > MAX_REMAINDER_CHUNKS { Vec::new() } else { ranges }
    }

    /// The file's hash, once all of it has been read. It holds only if the file is then found
    /// untouched.
    pub fn hash(&self) -> Option<ContentHash> {
        lock(&self.tree).hash
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::fs;

    /// Hashes a file, and does something to it just after it has been read.
    fn hash_during(disturb: impl Fn(&Path)) -> Result<ContentHash> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reads");
        fs::write(&path, "ACGT").unwrap();
        let file = File::open(&path).unwrap();
        let sum = Cell::new(HashProgress { bytes: 0, total_bytes: 4 });
        let (stamp, hash) = hash(&file, &path, &|more| {
            let HashProgress { bytes, total_bytes } = sum.get();
            (bytes == 0 && more.bytes > 0).then(|| disturb(&path));
            let (bytes, total_bytes) = (bytes + more.bytes, total_bytes + more.total_bytes);
            sum.set(HashProgress { bytes, total_bytes });
        })?;
        assert_eq!(sum.get(), HashProgress { bytes: 8, total_bytes: 8 }, "both passes are told");
        assert!(stamp == Stamp::of(&file.metadata().unwrap()));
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
    fn splits_hash_a_file_in_any_order_and_a_pass_reads_only_what_they_skipped() {
        let content = Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8));
        for skipped in [None, Some(300_000..700_000)] {
            let mut file = tempfile::tempfile().unwrap();
            std::io::Write::write_all(&mut file, &content).unwrap();
            let stamp = Stamp::of(&file.metadata().unwrap());
            let mut extra_bytes = 0;
            for split in [700_000..1_000_000, 10..300_000, 300_000..700_000, 0..10] {
                let mut hasher = ReadHasher::new(stamp);
                hasher.saw(0, &content[..5]);
                for at in split.clone().step_by(7001).filter(|_| skipped != Some(split.clone())) {
                    hasher.saw(at, &content[at as usize..(at + 9000).min(split.end) as usize]);
                }
                for Range { start, end } in hasher.remainder(&split) {
                    hasher.saw(start, &content[start as usize..end as usize]);
                    extra_bytes += end - start;
                }
            }
            assert!(extra_bytes < 3 * CHUNK_BYTES);
            assert_eq!(ReadHasher::new(stamp).hash().is_some(), skipped.is_none());
            let reads = Cell::new(0);
            let count = |more: HashProgress| reads.set(reads.get() + u32::from(more.bytes > 0));
            assert_eq!(hash(&file, Path::new(""), &count).unwrap().1, ContentHash::of(&content));
            assert_eq!(reads.get(), if skipped.is_some() { 2 } else { 1 });
        }
    }
}
