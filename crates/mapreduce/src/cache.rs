//! Files that are costly to make, kept on this machine from one job to the next.
//!
//! A file is named by the hash of its content, which the cache computes itself while it writes the
//! file. A job asks for a hash, so no job can put something in the way of another: it would have to
//! find a collision. The folder belongs to one user, and nobody else may write to it.
//!
//! The cache also remembers what was made from which source file, for as long as the file system
//! says that the source is untouched. That includes the time of its last change, which no user can
//! set.
//!
//! Nothing is synced, since all can be made again. A reader must therefore have checksums of its
//! own, and [remove](Cache::remove) a file that fails them.

use crate::writers::shows_next_write_once_synced;
use crate::{Failure, Result, disk};
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, ContentHasher};
use std::cmp::Reverse;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// Beyond either limit, the files that were used longest ago are removed.
const MAX_BYTES: u64 = 8 << 30;
const MAX_FILES: usize = 256;
/// How long to wait for another process that may be making the same file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// A file's time tells when it was last used. It is set seldom, since an upload of the file would
/// take that for a change.
const TOUCH_INTERVAL: Duration = Duration::from_secs(3600);
/// So a file whose time is this recent may just have been found by a command that will open it again. It is not removed
/// for the number of files.
const MAYBE_IN_USE: Duration = TOUCH_INTERVAL.saturating_mul(2);
/// Notes and proofs of earlier formats may be of a source that was written through a mapping afterwards.
const NOTE_FORMAT: u32 = 3;
const LOCK: &str = "lock";
/// A sparse table of the hashes of what has been proved. Each has one slot, which a later one may take.
const PROOFS: &str = "proofs";
const PROOF_SLOTS: u32 = 1 << 20;
/// How the name of a file begins while it is being written.
const DRAFT: &str = ".sluice-draft-";

/// Writes the content of a file.
pub type Make<'a> = &'a mut dyn FnMut(&mut dyn Write) -> Result<()>;

/// A folder of files that are named by their content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cache(PathBuf);

impl Cache {
    /// Creates the folder if need be. Fails if it is another user's, or others may write to it.
    pub fn open(folder: &Path) -> io::Result<Cache> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let folder = folder.canonicalize()?;
        let metadata = folder.metadata()?;
        if metadata.uid() != user_id() || metadata.mode() & 0o022 != 0 {
            return Err(io::Error::other("other users may write to this folder"));
        }
        Ok(Cache(folder))
    }

    /// The user's own cache: the first that can be opened of `$SLUICE_CACHE`,
    /// `$XDG_CACHE_HOME/sluice`, `~/.cache/sluice` and a folder under `$TMPDIR`.
    pub fn of_user() -> Option<Cache> {
        let set = |name| std::env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        let folders = [
            set("SLUICE_CACHE"),
            set("XDG_CACHE_HOME").map(|folder| folder.join("sluice")),
            set("HOME").map(|folder| folder.join(".cache/sluice")),
            Some(std::env::temp_dir().join(format!("sluice-cache-{}", user_id()))),
        ];
        let open = |folder: PathBuf| Cache::open(&folder).ok().filter(|it| it.lock_file().is_ok());
        folders.into_iter().flatten().find_map(open)
    }

    /// Opens the file that has this hash, if it is here.
    pub fn get(&self, hash: ContentHash) -> Option<File> {
        open_and_touch(&self.path(hash))
    }

    /// Notes that `key` stands for the file with this hash.
    pub fn remember(&self, key: &str, hash: ContentHash) -> Result<()> {
        fs::write(self.note(key), hash.0).map(|()| self.evict()).map_err(disk(&self.0))
    }

    /// Opens the file that `key` stands for, if it is still here.
    pub fn recall(&self, key: &str) -> Option<(ContentHash, File)> {
        let mut hash = ContentHash::default();
        open_and_touch(&self.note(key))?.read_exact(&mut hash.0).ok()?;
        Some((hash, self.get(hash)?))
    }

    /// Removes a file that was found to be damaged.
    pub fn remove(&self, hash: ContentHash) {
        let _ = fs::remove_file(self.path(hash));
    }

    /// Adds what `make` writes, and returns its hash and the open file.
    pub fn insert(&self, make: Make<'_>) -> Result<(ContentHash, File)> {
        // Someone may have removed the folder to make room.
        Cache::open(&self.0).map_err(disk(&self.0))?;
        let draft =
            tempfile::NamedTempFile::with_prefix_in(DRAFT, &self.0).map_err(disk(&self.0))?;
        let writer = HashingWriter { file: draft.as_file(), hasher: ContentHasher::default() };
        let mut out = BufWriter::with_capacity(1 << 20, writer);
        make(&mut out)?;
        let writer = out.into_inner().map_err(|error| disk(&self.0)(error.into_error()))?;
        let hash = writer.hasher.finish();
        let file = draft.persist(self.path(hash)).map_err(|error| disk(&self.0)(error.error))?;
        self.evict();
        Ok((hash, file))
    }

    /// Returns what `make` writes after reading `source`, which was opened at `path`. If it did so
    /// before under the same `recipe`, and the source is untouched since, it is not called.
    pub fn derive(
        &self,
        recipe: &str,
        (path, source): (&Path, &File),
        make: Make<'_>,
    ) -> Result<(ContentHash, File)> {
        let stamp = || stamp_of(source).map_err(disk(path));
        let before = stamp()?;
        let key = format!("{:?}", (NOTE_FORMAT, recipe, path, before));
        if let Some(found) = self.recall(&key) {
            return Ok(found);
        }
        let _lock = self.lock();
        if let Some(found) = self.recall(&key) {
            return Ok(found);
        }
        let can_remember = settle(source, &before);
        let (hash, file) = self.insert(make)?;
        if stamp()? != before {
            let path = path.display();
            return Err(Failure::Fatal(format!("{path} changed while it was read; try again")));
        }
        if can_remember {
            self.remember(&key, hash)?;
        }
        Ok((hash, file))
    }

    /// Whether `claim` is true of `source`. Once `prove` has found that it is, it is not called again
    /// while the source is untouched.
    pub fn prove_once(&self, claim: &str, source: &File, prove: impl FnOnce() -> bool) -> bool {
        let Ok(before) = stamp_of(source) else { return false };
        let ContentHash(key) =
            ContentHash::of(format!("{:?}", (NOTE_FORMAT, claim, before)).as_bytes());
        let slot = u32::from_le_bytes(key.as_chunks().0[0]) % PROOF_SLOTS;
        let (at, mut found) = (u64::from(slot) * key.len() as u64, ContentHash::default().0);
        let mut options = File::options();
        let proofs = options.read(true).write(true).create(true).open(self.0.join(PROOFS)).ok();
        if proofs
            .as_ref()
            .is_some_and(|it| it.read_exact_at(&mut found, at).is_ok() && found == key)
        {
            return true;
        }
        let can_remember = settle(source, &before);
        let holds = prove() && stamp_of(source).is_ok_and(|after| after == before);
        if let Some(proofs) = proofs.filter(|_| holds && can_remember) {
            let _ = proofs.write_all_at(&key, at);
        }
        holds
    }

    /// Where the file with this hash lies, if it is here.
    pub fn path(&self, hash: ContentHash) -> PathBuf {
        self.0.join(hash.to_string())
    }

    fn note(&self, key: &str) -> PathBuf {
        self.path(ContentHash::of(key.as_bytes())).with_extension("note")
    }

    fn lock_file(&self) -> io::Result<File> {
        File::create(self.0.join(LOCK))
    }

    /// The lock only saves work, so it is no error to go without.
    fn lock(&self) -> Option<File> {
        let (file, began) = (self.lock_file().ok()?, Instant::now());
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock))
            && began.elapsed() < LOCK_TIMEOUT
        {
            std::thread::sleep(Duration::from_millis(20));
        }
        Some(file)
    }

    /// A job that has a file open keeps it, even if it is evicted.
    fn evict(&self) {
        let describe = |entry: fs::DirEntry| {
            // The folder may hold files of its user's besides.
            let name = entry.file_name().into_string().ok()?;
            let stem = name.strip_suffix(".note").unwrap_or(&name);
            let is_hash = stem.len() == 64 && stem.bytes().all(|byte| byte.is_ascii_hexdigit());
            let metadata = entry.metadata().ok().filter(|_| is_hash || name.starts_with(DRAFT))?;
            Some((Reverse(metadata.modified().ok()?), metadata.len(), entry.path()))
        };
        let entries = self.0.read_dir().into_iter().flatten().flatten();
        let mut files = Vec::from_iter(entries.filter_map(describe));
        files.sort();
        let mut total_bytes = 0;
        for (index, (Reverse(touched), bytes, path)) in files.into_iter().enumerate() {
            total_bytes += bytes;
            let is_idle = touched.elapsed().is_ok_and(|age| age > MAYBE_IN_USE);
            if (index >= MAX_FILES && is_idle) || (index > 0 && total_bytes > MAX_BYTES) {
                let _ = fs::remove_file(path);
            }
        }
    }
}

/// A file's device, inode and length, and the times of its last write and its last change.
type Stamp = (u64, u64, u64, [i64; 4]);

fn stamp_of(file: &File) -> io::Result<Stamp> {
    let it = file.metadata()?;
    Ok((it.dev(), it.ino(), it.len(), [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()]))
}

/// Sees to it that the next write will change a file's stamp, and says whether that could be done.
fn settle(file: &File, (.., [.., changed_ns]): &Stamp) -> bool {
    let shows_next_write = shows_next_write_once_synced(file);
    // A write within the same tick of the file system's clock would leave the stamp as it is.
    // Some file systems count in whole seconds, or in twos.
    std::thread::sleep(Duration::from_millis(if *changed_ns == 0 { 2000 } else { 20 }));
    shows_next_write
}

fn user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn open_and_touch(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    let age = file.metadata().and_then(|it| it.modified()).ok()?.elapsed();
    if age.is_ok_and(|age| age > TOUCH_INTERVAL) {
        let _ = file.set_modified(SystemTime::now());
    }
    Some(file)
}

struct HashingWriter<'a> {
    file: &'a File,
    hasher: ContentHasher,
}

impl Write for HashingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_source_is_read_once_and_again_after_a_change_that_keeps_its_length_and_time() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Cache::open(&folder.path().join("cache")).unwrap();
        let path = folder.path().join("source");
        fs::write(&path, "old").unwrap();
        let mut reads = 0;
        let mut derive = || {
            let mut copy = |out: &mut dyn Write| {
                reads += 1;
                out.write_all(&fs::read(&path).unwrap()).map_err(disk(&path))
            };
            (
                cache.derive("copy", (&path, &File::open(&path).unwrap()), &mut copy).unwrap().0,
                reads,
            )
        };
        assert_eq!([derive(), derive()], [(ContentHash::of(b"old"), 1); 2]);

        let file = File::options().write(true).open(&path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"new", 0).unwrap();
        file.set_modified(modified).unwrap();
        drop(file);
        assert_eq!([derive(), derive()], [(ContentHash::of(b"new"), 2); 2]);

        cache.remove(ContentHash::of(b"new"));
        assert_eq!(derive(), (ContentHash::of(b"new"), 3));
    }

    #[test]
    fn a_proof_is_remembered_only_if_it_held_and_only_for_that_claim_and_content() {
        let folder = tempfile::tempdir().unwrap();
        let (cache, path) = (Cache::open(folder.path()).unwrap(), folder.path().join("source"));
        let source = File::create(&path).unwrap();
        let holds = |claim, outcome| cache.prove_once(claim, &source, || outcome);
        assert!(!holds("a", false) && !holds("a", false) && holds("a", true));
        assert!(holds("a", false) && !holds("b", false));
        assert!(!cache.prove_once("b", &source, || fs::write(&path, "").is_ok()));
        assert!(!holds("a", false) && !holds("b", false));
    }

    #[test]
    fn a_source_that_changes_while_it_is_read_is_not_remembered() {
        let folder = tempfile::tempdir().unwrap();
        let (cache, path) = (Cache::open(folder.path()).unwrap(), folder.path().join("source"));
        let source = File::create(&path).unwrap();
        let mut change = |_: &mut dyn Write| fs::write(&path, "").map_err(disk(&path));
        let failure = cache.derive("", (&path, &source), &mut change).unwrap_err();
        assert!(failure.to_string().contains("changed"));
    }

    #[test]
    fn a_folder_that_others_may_write_to_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777)).unwrap();
        assert!(Cache::open(folder.path()).is_err());
    }

    #[test]
    fn the_files_used_longest_ago_are_evicted_but_never_a_stranger() {
        let folder = tempfile::tempdir().unwrap();
        let (cache, stranger) = (Cache::open(folder.path()).unwrap(), folder.path().join("mine"));
        File::create(&stranger).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let insert = |number: usize| {
            let mut write = |out: &mut dyn Write| write!(out, "{number}").map_err(disk(&stranger));
            cache.insert(&mut write).unwrap()
        };
        let (oldest, file) = insert(0);
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let others = Vec::from_iter((1..=MAX_FILES).map(|number| insert(number).0));
        assert!(cache.get(oldest).is_none() && stranger.exists());
        assert!(others.into_iter().all(|hash| cache.get(hash).is_some()));
    }
}
