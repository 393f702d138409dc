//! Content hashes of ordinary files, remembered for as long as a file stays untouched.
//!
//! Hashing terabytes takes hours. The cache lets an adoption that is repeated after a change of
//! leader carry on where it was, and lets all the splits of a touched file share one pass over it.

use crate::lock;
use crate::plain::unreadable;
use sluice_mapreduce::Result;
use sluice_protocol::{ContentHash, ContentHasher, Failure};
use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

const MAX_CACHED: usize = 100_000;
/// A file that is touched during each of so many passes is given up.
const MAX_PASSES: usize = 5;
const READ_BYTES: usize = 256 << 10;
/// The kernel stamps files by a clock that ticks every 10 ms at worst. A second write within one
/// tick would leave the stamp as it is, so a file is not read until its stamp is this old.
const STAMP_RESOLUTION: Duration = Duration::from_millis(20);

/// An entry is locked while its file is being hashed, so that others wait for the result.
static CACHE: Mutex<BTreeMap<Stamp, Arc<Mutex<Option<ContentHash>>>>> = Mutex::new(BTreeMap::new());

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
/// of bytes that is done.
///
/// A file that is touched meanwhile, as by a `chmod` or a new hard link, is read again. One that is
/// being written is refused.
pub fn hash(file: &File, path: &Path, mut progress: &dyn Fn(u64)) -> Result<(Stamp, ContentHash)> {
    let first = Stamp::of_open(file, path)?;
    let mut stamp = first;
    for _ in 0..MAX_PASSES {
        if let Some(hash) = hash_if_untouched(file, stamp, path, progress)? {
            return Ok((stamp, hash));
        }
        (stamp, progress) = (Stamp::of_open(file, path)?, &drop);
        if (stamp.bytes, stamp.modified_ns) != (first.bytes, first.modified_ns) {
            break;
        }
    }
    Err(Failure::Fatal(format!("{} has changed while it was being hashed", path.display())))
}

fn hash_if_untouched(
    file: &File,
    stamp: Stamp,
    path: &Path,
    progress: &dyn Fn(u64),
) -> Result<Option<ContentHash>> {
    let entry = {
        let mut cache = lock(&CACHE);
        if cache.len() >= MAX_CACHED && !cache.contains_key(&stamp) {
            cache.pop_first();
        }
        cache.entry(stamp).or_default().clone()
    };
    let mut entry = lock(&entry);
    if let Some(hash) = *entry {
        progress(stamp.bytes);
        return Ok(Some(hash));
    }
    let changed = SystemTime::UNIX_EPOCH + Duration::from_nanos(stamp.changed_ns.max(0) as u64);
    std::thread::sleep(STAMP_RESOLUTION.saturating_sub(changed.elapsed().unwrap_or_default()));

    let (mut hasher, mut buffer) = (ContentHasher::default(), vec![0; READ_BYTES]);
    for offset in (0..stamp.bytes).step_by(READ_BYTES) {
        let buffer = &mut buffer[..(stamp.bytes - offset).min(READ_BYTES as u64) as usize];
        file.read_exact_at(buffer, offset).map_err(|error| unreadable(path, error))?;
        hasher.update(buffer);
        progress(buffer.len() as u64);
    }
    *entry = (Stamp::of_open(file, path)? == stamp).then(|| hasher.finish());
    Ok(*entry)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    /// Hashes a file, and does something to it just after it has been read.
    fn hash_during(disturb: impl Fn(&Path)) -> Result<ContentHash> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("reads");
        fs::write(&path, "ACGT").unwrap();
        let file = File::open(&path).unwrap();
        let (stamp, hash) = hash(&file, &path, &|_| disturb(&path))?;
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
}
