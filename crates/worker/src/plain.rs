//! Ordinary files that are not ours: read only under the roots, and only while they stay as they
//! were listed.

use crate::file_hashes::{self, ReadHasher, Stamp};
use crate::lock;
use crate::sightings::Sightings;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Host, Result, shows_next_write};
use sluice_protocol::{ContentHash, Failure, PlainFile, short_hash};
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// An input file that was unchanged when it was opened.
pub struct Plain {
    host: Host,
    file: File,
    path: PathBuf,
    bytes: u64,
    opened: Stamp,
    expected: Expected,
    /// Present if the file has yet to be hashed.
    hasher: Option<Box<Mutex<ReadHasher>>>,
}

/// What tells that a file of the right length has not changed.
enum Expected {
    /// Its stamp when it was opened. There is no hash to tell a `chmod` from a write.
    Untouched,
    /// All that the file system says about it, when it was last known to be right.
    Stamp(Stamp),
}

/// Which file a worker found at a path, and in what state.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub file: PlainFile,
    /// It is zero for an object on S3.
    pub inode: u64,
}

impl Seen {
    /// A hash that is the same on all machines which mount the file.
    pub fn hash(&self) -> u64 {
        short_hash(format!("{} {}", self.inode, self.file.changed_ns).as_bytes()) as u64
    }
}

impl Plain {
    /// Opens a file whose content has no known hash.
    pub fn open(host: &Host, seen: &Sightings, listed: &PlainFile, bytes: u64) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open_regular(host, &path)?;
        let (opened, expected) = (Stamp::of(&metadata), Expected::Untouched);
        if (opened.bytes, opened.modified_ns) != (bytes, listed.modified_ns) {
            return Err(changed(&path));
        }
        seen.check(listed, opened)?;
        Ok(Plain { host: host.clone(), file, path, bytes, opened, expected, hasher: None })
    }

    /// Opens this worker's copy of an adopted file. If anything has touched the copy since it was
    /// adopted, it is hashed again, since a `chmod` or a restore from a backup does no harm.
    pub fn open_adopted(
        host: &Host,
        listed: &PlainFile,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open_regular(host, &path)?;
        let stamp = Stamp::of(&metadata);
        let is_untouched =
            (stamp.modified_ns, stamp.changed_ns) == (listed.modified_ns, listed.changed_ns);
        let (stamp, found) = match is_untouched || stamp.bytes != bytes {
            true => (stamp, hash),
            false => file_hashes::hash(&file, &path, &drop)?,
        };
        let expected = Expected::Stamp(stamp);
        let plain =
            Plain { host: host.clone(), file, path, bytes, opened: stamp, expected, hasher: None };
        if (stamp.bytes, found) == (bytes, hash) { Ok(plain) } else { Err(plain.changed()) }
    }

    /// Opens a copy that has yet to be hashed. Only its stamp says that it is what the job's other
    /// splits have read, so it fails if anything has touched it.
    pub fn open_unproved(host: &Host, listed: &PlainFile, bytes: u64) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open_regular(host, &path)?;
        let stamp = Stamp::of(&metadata);
        let (expected, hasher) =
            (Expected::Stamp(stamp), Some(Box::new(ReadHasher::new(stamp).into())));
        let plain =
            Plain { host: host.clone(), file, path, bytes, opened: stamp, expected, hasher };
        let is_untouched = stamp.listed(listed.path.clone()) == *listed && stamp.bytes == bytes;
        if is_untouched { Ok(plain) } else { Err(Failure::Touched(listed.path.clone())) }
    }

    /// A split of an unproved copy has been mapped. Returns the file's hash, if that is now known.
    pub fn finish_hashing(&self, split: &Range<u64>) -> Option<ContentHash> {
        let hasher = self.hasher.as_ref()?;
        let remainder = lock(hasher).remainder(split);
        for Range { start, end } in remainder {
            self.read_exact_at(start, &mut vec![0; (end - start) as usize]).ok()?;
        }
        let hash = lock(hasher).hash()?;
        self.check_unchanged().ok().map(|()| hash)
    }

    /// Whether its content is known to have a certain hash.
    pub fn is_hashed(&self) -> bool {
        matches!(self.expected, Expected::Stamp(_)) && self.hasher.is_none()
    }

    /// The file as it was when it was opened.
    pub fn stamp(&self) -> Seen {
        let file = self.opened.listed(self.path.to_string_lossy().into());
        Seen { file, inode: self.opened.inode() }
    }

    /// Whether any write from now on is sure to change the [`Plain::stamp`].
    pub fn would_show_changes(&self) -> bool {
        !file_hashes::is_recent(self.opened.changed_ns) && shows_next_write(&self.file)
    }

    /// A file that has yet to be hashed has none, so that all reads of it pass through here.
    pub fn identity(&self) -> Option<FileIdentity> {
        let metadata = self.file.metadata().ok().filter(|_| self.hasher.is_none())?;
        Some(FileIdentity { path: self.path.clone(), inode: (metadata.dev(), metadata.ino()) })
    }

    pub fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.changed(),
            _ => unreadable(&self.path, error),
        })?;
        self.hasher.iter().for_each(|hasher| lock(hasher).saw(offset, buffer));
        Ok(())
    }

    /// Looks at the open file, which may have been written, and at its name, which may now be
    /// another's.
    pub fn check_unchanged(&self) -> Result<()> {
        let opened = self.file.metadata().map_err(|error| unreadable(&self.path, error))?;
        for now in [opened, open_regular(&self.host, &self.path)?.1] {
            let now = Stamp::of(&now);
            let is_same = match self.expected {
                Expected::Untouched => now == self.opened,
                Expected::Stamp(stamp) if now != stamp && now.modified_ns == stamp.modified_ns => {
                    // It may have been a mere `chmod`. The next attempt hashes it to find out.
                    let shown = self.path.display();
                    return Err(Failure::Retryable(format!(
                        "{shown} was touched while it was read"
                    )));
                }
                Expected::Stamp(stamp) => now == stamp,
            };
            if now.bytes != self.bytes || !is_same {
                return Err(self.changed());
            }
        }
        Ok(())
    }

    fn changed(&self) -> Failure {
        changed(&self.path)
    }
}

pub fn changed(path: &Path) -> Failure {
    let shown = path.display();
    Failure::Fatal(format!("{shown} has changed since it was listed; submit or adopt it again"))
}

/// Lets another process open the very file that a [`Plain`] has open.
#[derive(Serialize, Deserialize)]
pub struct FileIdentity {
    path: PathBuf,
    inode: (u64, u64),
}

impl FileIdentity {
    pub fn reopen(&self) -> Option<File> {
        let is_same =
            |file: &File| file.metadata().is_ok_and(|it| (it.dev(), it.ino()) == self.inode);
        open_without_waiting(&self.path).ok().filter(is_same)
    }
}

/// Without this flag, opening a named pipe would wait for a writer.
fn open_without_waiting(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path)
}

/// Opens a regular file under the roots.
pub fn open_regular(host: &Host, path: &Path) -> Result<(File, Metadata)> {
    let (_, file) = host.open_to_read(path)?;
    match file.metadata().map_err(|error| unreadable(path, error))? {
        metadata if metadata.is_file() => Ok((file, metadata)),
        _ => Err(Failure::Fatal(format!("{} is not a regular file", path.display()))),
    }
}

pub fn unreadable(path: &Path, error: io::Error) -> Failure {
    Failure::Input(format!("{}: {error}", path.display()))
}
