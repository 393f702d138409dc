//! Ordinary files that are not ours: read only under the roots, and only while they stay as they
//! were listed.

use crate::files::chunk_hashes::{CHUNK_BYTES, ChunkHashes, ChunkReader};
use crate::files::file_hashes::{self, FileHashes, ReadHasher, Stamp};
use crate::files::sightings::{FirstSight, Sightings};
use crate::lock;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Host, Result, shows_next_write};
use sluice_protocol::{ContentHash, Failure, PlainFile, short_hash};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

/// An input file that was unchanged when it was opened.
pub struct Plain {
    host: Host,
    file: File,
    path: PathBuf,
    bytes: u64,
    opened: Stamp,
    expected: Expected,
    /// Present if the file has a hash, is to get one, or may be written without a trace.
    checked: Option<Box<Checked>>,
}

/// How each chunk of a file is checked before it is used.
struct Checked {
    against: Against,
    reader: Mutex<ChunkReader>,
    /// Stays, whatever the job's code makes of a read that has failed.
    mismatch: OnceLock<Failure>,
}

enum Against {
    /// The hashes of the chunks of the content that the catalog names.
    Catalog(Arc<ChunkHashes>, FileHashes),
    /// Whatever has been read of the same chunk before.
    EarlierReads(ReadHasher),
    FirstSight(Arc<FirstSight>),
}

impl Checked {
    fn new(against: Against, bytes: u64) -> Option<Box<Checked>> {
        let reader = Mutex::new(ChunkReader::new(bytes));
        Some(Box::new(Checked { against, reader, mismatch: OnceLock::new() }))
    }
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
        let first = seen.first_sight(&path, &file, bytes)?;
        let checked = first.and_then(|first| Checked::new(Against::FirstSight(first), bytes));
        Ok(Plain { host: host.clone(), file, path, bytes, opened, expected, checked })
    }

    /// Opens this worker's copy of an adopted file, of which every read is checked against `hash`. If
    /// anything has touched the copy since it was adopted, it is hashed again, since a `chmod` or a
    /// restore from a backup does no harm. A copy that differs is as good as lost.
    pub fn open_adopted(
        host: &Host,
        hashes: &FileHashes,
        listed: &PlainFile,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open_copy(host, &path)?;
        let mut stamp = Stamp::of(&metadata);
        let hash_again = || match hashes.hash(&file, &path, &drop) {
            Ok((stamp, found)) if found == hash => Ok(stamp),
            Ok(_) => Err(lost(&path)),
            // Its time has moved during the hashing, which says nothing of its content.
            Err(Failure::Input(_)) => Err(touched(&path)),
            Err(other) => Err(other),
        };
        if stamp.bytes != bytes {
            return Err(lost(&path));
        } else if stamp.listed(listed.path.clone()) != *listed || hashes.is_doubted(stamp, hash) {
            stamp = hash_again()?;
        }
        let chunks = match hashes.folder.get(hash) {
            Some(chunks) => chunks,
            None if bytes == 0 => Arc::default(),
            None => {
                hashes.doubt(stamp);
                stamp = hash_again()?;
                let gone = || Failure::Disk("the hashes of a file's chunks cannot be read".into());
                hashes.folder.get(hash).ok_or_else(gone)?
            }
        };
        let checked = Checked::new(Against::Catalog(chunks, hashes.clone()), bytes);
        let expected = Expected::Stamp(stamp);
        Ok(Plain { host: host.clone(), file, path, bytes, opened: stamp, expected, checked })
    }

    /// Opens a copy that has yet to be hashed. Only its stamp says that it is what the job's other
    /// splits have read, so it fails if anything has touched it.
    pub fn open_unproved(
        host: &Host,
        hashes: &FileHashes,
        listed: &PlainFile,
        bytes: u64,
    ) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open_copy(host, &path)?;
        let stamp = Stamp::of(&metadata);
        if stamp.listed(listed.path.clone()) != *listed || stamp.bytes != bytes {
            return Err(Failure::Touched(listed.path.clone()));
        }
        let checked = Checked::new(Against::EarlierReads(hashes.read_hasher(listed, stamp)), bytes);
        let expected = Expected::Stamp(stamp);
        Ok(Plain { host: host.clone(), file, path, bytes, opened: stamp, expected, checked })
    }

    fn against(&self) -> Option<&Against> {
        self.checked.as_ref().map(|checked| &checked.against)
    }

    /// A split of an unproved copy has been mapped. Returns the file's hash, if that is now known.
    pub fn finish_hashing(&self) -> Option<ContentHash> {
        let Against::EarlierReads(hasher) = self.against()? else { return None };
        let hash = hasher.hash()?;
        self.check_unchanged().ok().map(|()| hash)
    }

    /// Whether every read is checked against the hash that the catalog has.
    pub fn is_hashed(&self) -> bool {
        matches!(self.against(), Some(Against::Catalog(..)))
    }

    /// The file as it was when it was opened.
    pub fn stamp(&self) -> Seen {
        let file = self.opened.listed(self.path.to_string_lossy().into());
        Seen { file, inode: self.opened.inode() }
    }

    /// See [`Sightings::view`]. Workers that found different content under one stamp have different views.
    pub fn view(&self, seen: &Sightings) -> u64 {
        match self.against() {
            Some(Against::FirstSight(first)) => seen.view(self.opened) ^ first.digest,
            _ => seen.view(self.opened),
        }
    }

    /// Whether any write from now on is sure to change the [`Plain::stamp`].
    pub fn would_show_changes(&self) -> bool {
        !file_hashes::is_recent(self.opened.changed_ns) && shows_next_write(&self.file)
    }

    /// A file that has yet to be hashed has none, so that all reads of it pass through here.
    pub fn identity(&self) -> Option<FileIdentity> {
        let chunks = match self.against() {
            None => None,
            Some(Against::Catalog(chunks, _)) if chunks.is_saved() => Some((**chunks).clone()),
            Some(_) => return None,
        };
        let metadata = self.file.metadata().ok()?;
        let (path, inode) = (self.path.clone(), (metadata.dev(), metadata.ino()));
        Some(FileIdentity { path, inode, bytes: self.bytes, chunks })
    }

    pub fn read_exact_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let failed = |error: io::Error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.changed(),
            _ => unreadable(&self.path, error),
        };
        let Some(Checked { against, reader, mismatch }) = self.checked.as_deref() else {
            return self.file.read_exact_at(buffer, offset).map_err(failed);
        };
        let is_sound = |offset, hash| match against {
            Against::Catalog(chunks, _) => chunks.get(offset) == Some(hash),
            Against::EarlierReads(hasher) => hasher.saw(offset, hash),
            Against::FirstSight(it) => {
                it.chunks.get((offset / CHUNK_BYTES) as usize) == Some(&hash)
            }
        };
        while !buffer.is_empty() {
            match lock(reader).read_at(&self.file, offset, buffer, is_sound) {
                Ok(bytes) => (offset, buffer) = (offset + bytes as u64, &mut buffer[bytes..]),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return Err(mismatch.get_or_init(|| self.mismatch(against)).clone());
                }
                Err(error) => return Err(failed(error)),
            }
        }
        Ok(())
    }

    fn mismatch(&self, against: &Against) -> Failure {
        let hashes = match against {
            Against::Catalog(_, hashes) => hashes,
            Against::EarlierReads(_) => return lost(&self.path),
            Against::FirstSight(_) => return changed(&self.path),
        };
        // The hashes of the chunks may be what is damaged. The next attempt finds out.
        hashes.doubt(self.opened);
        crate::files::look::suspect(&self.path.to_string_lossy());
        Failure::Damaged(format!("a read of {} does not match its hash", self.path.display()))
    }

    /// Looks at the open file, which may have been written, and at its name, which may now be
    /// another's.
    pub fn check_unchanged(&self) -> Result<()> {
        let opened = self.file.metadata().map_err(|error| unreadable(&self.path, error))?;
        let open = if self.is_hashed() { open_copy } else { open_regular };
        for now in [opened, open(&self.host, &self.path)?.1] {
            let now = Stamp::of(&now);
            let is_same = match self.expected {
                Expected::Untouched => now == self.opened,
                Expected::Stamp(stamp) if now != stamp && now.bytes == self.bytes => {
                    return Err(touched(&self.path));
                }
                Expected::Stamp(stamp) => now == stamp,
            };
            if now.bytes != self.bytes || !is_same {
                return Err(self.changed());
            }
        }
        self.checked.as_ref().and_then(|it| it.mismatch.get()).cloned().map_or(Ok(()), Err)
    }

    fn changed(&self) -> Failure {
        if self.is_hashed() { lost(&self.path) } else { changed(&self.path) }
    }
}

pub fn changed(path: &Path) -> Failure {
    let shown = path.display();
    Failure::Fatal(format!("{shown} has changed since it was listed; submit or adopt it again"))
}

/// The failure of a copy that may only have had a `chmod` or a `touch`. What was read of it is dropped,
/// and the next attempt hashes it to find out.
fn touched(path: &Path) -> Failure {
    Failure::Damaged(format!("{} was touched while it was read", path.display()))
}

/// The failure of a copy that does not have its file's content. Another copy may.
fn lost(path: &Path) -> Failure {
    let shown = path.display();
    Failure::Input(format!(
        "{shown} has changed since it was adopted; restore it, or adopt it again"
    ))
}

/// Lets another process open the very file that a [`Plain`] has open, and check it in the same way.
#[derive(Serialize, Deserialize)]
pub struct FileIdentity {
    path: PathBuf,
    inode: (u64, u64),
    bytes: u64,
    chunks: Option<ChunkHashes>,
}

pub struct Reopened {
    file: File,
    checked: Option<(ChunkReader, ChunkHashes)>,
}

impl FileIdentity {
    pub fn reopen(self) -> Option<Reopened> {
        let is_same =
            |file: &File| file.metadata().is_ok_and(|it| (it.dev(), it.ino()) == self.inode);
        let file = open_without_waiting(&self.path).ok().filter(is_same)?;
        Some(Reopened { file, checked: self.chunks.map(|it| (ChunkReader::new(self.bytes), it)) })
    }
}

impl Reopened {
    /// Fills the start of `buffer`, and returns how much of it.
    pub fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.checked {
            Some((reader, chunks)) => {
                reader.read_at(&self.file, offset, buffer, |at, hash| chunks.get(at) == Some(hash))
            }
            None => self.file.read_exact_at(buffer, offset).map(|()| buffer.len()),
        }
    }
}

/// Without this flag, opening a named pipe would wait for a writer.
fn open_without_waiting(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path)
}

/// Opens a regular file under the roots.
pub fn open_regular(host: &Host, path: &Path) -> Result<(File, Metadata)> {
    let file = host.open_input(path)?;
    match file.metadata().map_err(|error| unreadable(path, error))? {
        metadata if metadata.is_file() => Ok((file, metadata)),
        _ => Err(Failure::Fatal(format!("{} is not a regular file", path.display()))),
    }
}

/// The same for a copy of an adopted file. That was such a file once, so if it no longer is, the fault is
/// this copy's and not the job's.
fn open_copy(host: &Host, path: &Path) -> Result<(File, Metadata)> {
    open_regular(host, path).map_err(|failure| match failure {
        Failure::Fatal(why) => Failure::Input(why),
        other => other,
    })
}

pub fn unreadable(path: &Path, error: io::Error) -> Failure {
    Failure::of_storage(&error, format!("{}: {error}", path.display()))
}
