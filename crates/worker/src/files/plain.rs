//! Ordinary files that are not ours: read only under the roots, and only while they stay as they
//! were listed.

use crate::files::chunk_hashes::{ChunkHashes, ChunkReader};
use crate::files::chunks_read::ChunksRead;
use crate::files::file_hashes::{FileHashes, FileState, ReadHasher, read_directly};
use crate::files::held_chunks::HeldChunks;
use crate::files::storage_slots::StorageSlots;
use crate::lock;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Host, Result, shows_next_write};
use sluice_protocol::{ContentHash, Failure, Inspection, PlainFile, StorageAccess};
use sluice_storage::Gate;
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
    /// Its state when it was last known to be right.
    opened: FileState,
    /// Present if the file has a hash, or is to get one. Otherwise nothing tells a `chmod` from a write.
    checked: Option<Box<Checked>>,
    /// Whether it is a copy of an adopted file with a hash, which then stands for all that is read.
    is_hashed: bool,
}

/// How each chunk of a file is checked before it is used.
struct Checked {
    against: Against,
    reader: Mutex<ChunkReader>,
    /// Stays, whatever the job's code makes of a read that has failed.
    mismatch: OnceLock<Failure>,
}

enum Against {
    /// The hashes of the chunks of the content that the job is to read.
    Hash(Arc<ChunkHashes>, FileHashes),
    /// Whatever has been read of the same chunk before.
    EarlierReads(ReadHasher),
}

impl Checked {
    fn new(against: Against, bytes: u64) -> Option<Box<Checked>> {
        let reader = Mutex::new(ChunkReader::new(bytes));
        Some(Box::new(Checked { against, reader, mismatch: OnceLock::new() }))
    }
}

impl Plain {
    /// Opens a file whose content has no known hash, if it is the very one that was listed.
    pub fn open(host: &Host, listed: &PlainFile, bytes: u64) -> Result<Plain> {
        let plain = Plain::unchecked(host, listed, open_regular)?;
        let FileState { stamp, bytes: found_bytes, .. } = plain.opened;
        if (found_bytes, stamp.modified_ns()) != (bytes, listed.stamp.modified_ns()) {
            return Err(changed(&plain.path));
        } else if !listed.stamp.stands(stamp) {
            return Err(Failure::OtherFile(changed(&plain.path).to_string()));
        }
        Ok(plain)
    }

    /// Opens a shared file that its client has hashed. Any file with that content will do.
    pub fn open_as_clients(
        host: &Host,
        (hashes, slots): (&FileHashes, &StorageSlots),
        listed: &PlainFile,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Plain> {
        let mut plain = Plain::unchecked(host, listed, open_regular)?;
        if !plain.hold_to(
            hashes,
            Some(slots).filter(|slots| slots.is_behind_switch()),
            None,
            bytes,
            hash,
        )? {
            return Err(Failure::OtherFile(format!(
                "{} is not the same as the client's, or has changed; give every machine the same \
                 file, or upload it with `sluice data put`",
                listed.path
            )));
        }
        Ok(plain)
    }

    /// Opens this worker's copy of an adopted file. A copy that differs is as good as lost.
    pub fn open_adopted(
        host: &Host,
        hashes: &FileHashes,
        listed: &PlainFile,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<Plain> {
        let mut plain = Plain { is_hashed: true, ..Plain::unchecked(host, listed, open_copy)? };
        match plain.hold_to(hashes, None, Some(listed), bytes, hash)? {
            true => Ok(plain),
            false => Err(lost(&plain.path)),
        }
    }

    /// Opens a copy that has yet to be hashed. Only its stamp says that it is what the job's other
    /// splits have read, so it fails if anything has touched it.
    pub fn open_unproved(
        host: &Host,
        hashes: &FileHashes,
        listed: &PlainFile,
        bytes: u64,
    ) -> Result<Plain> {
        let plain = Plain::unchecked(host, listed, open_copy)?;
        if !plain.opened.is_as_listed(listed.stamp, bytes) {
            return Err(Failure::Touched(listed.path.clone()));
        }
        let against = Against::EarlierReads(hashes.read_hasher(plain.opened));
        Ok(Plain { checked: Checked::new(against, bytes), ..plain })
    }

    fn unchecked(
        host: &Host,
        listed: &PlainFile,
        open: fn(&Host, &Path) -> Result<(File, Metadata)>,
    ) -> Result<Plain> {
        let path = PathBuf::from(&listed.path);
        let (file, metadata) = open(host, &path)?;
        let opened = FileState::of(&metadata);
        Ok(Plain { host: host.clone(), file, path, opened, checked: None, is_hashed: false })
    }

    /// Has every read checked against `hash`, or returns false if the file has other content. All of it
    /// is hashed first, unless it is untouched since it was `hashed_as` that.
    fn hold_to(
        &mut self,
        hashes: &FileHashes,
        slots: Option<&StorageSlots>,
        hashed_as: Option<&PlainFile>,
        bytes: u64,
        hash: ContentHash,
    ) -> Result<bool> {
        let Plain { file, path, opened, .. } = self;
        let directly = read_directly(file, path);
        let read = |offset, buffer: &mut [u8]| match slots {
            Some(slots) => slots.pass(StorageAccess::Read, buffer.len() as u64, &mut |lease| {
                let mut done = 0;
                while done < buffer.len() {
                    let end = buffer.len().min(done.saturating_add(lease.next_piece_bytes()?));
                    directly(offset + done as u64, &mut buffer[done..end])?;
                    done = end;
                }
                Ok(())
            }),
            None => directly(offset, buffer),
        };
        let has_hash =
            |state: &mut FileState| match hashes.hash_by(&read, &|| true, file, path, &drop) {
                Ok((now, found)) => {
                    *state = now;
                    Ok(found == hash)
                }
                // Its time has moved during the hashing, which says nothing of its content.
                Err(Failure::Input(_)) => Err(touched(path)),
                Err(other) => Err(other),
            };
        if opened.bytes != bytes {
            return Ok(false);
        }
        let is_known = hashed_as.is_some_and(|listed| listed.stamp.stands(opened.stamp));
        if (!is_known || hashes.is_doubted(*opened, hash)) && !has_hash(opened)? {
            // The client may have hashed its file because that hides writes, and then what is remembered
            // here may be of earlier content.
            if hashed_as.is_some() {
                return Ok(false);
            }
            hashes.doubt(*opened);
            if !has_hash(opened)? {
                return Ok(false);
            }
        }
        let chunks = match hashes.folder.get(hash).filter(|chunks| chunks.reach(bytes)) {
            Some(chunks) => chunks,
            None if bytes == 0 => Arc::default(),
            None => {
                hashes.doubt(*opened);
                if !has_hash(opened)? {
                    return Ok(false);
                }
                let gone = || Failure::Disk("the hashes of a file's chunks cannot be read".into());
                hashes.folder.get(hash).ok_or_else(gone)?
            }
        };
        drop(directly);
        self.checked = Checked::new(Against::Hash(chunks, hashes.clone()), bytes);
        Ok(true)
    }

    fn against(&self) -> Option<&Against> {
        self.checked.as_ref().map(|checked| &checked.against)
    }

    /// Lets `work` read it, beginning with the chunks that the job's earlier tasks have left, if it has a hash.
    pub fn read_with<T>(&self, held: &HeldChunks, work: impl FnOnce() -> T) -> T {
        let Some(Checked { against: Against::Hash(hashes, _), reader, .. }) =
            self.checked.as_deref()
        else {
            return work();
        };
        if let Some(earlier) = held.take(&self.path) {
            *lock(reader) = earlier.reused_for(self.opened.bytes, hashes);
        }
        let result = work();
        let used = std::mem::replace(&mut *lock(reader), ChunkReader::new(self.opened.bytes));
        held.leave(&self.path, used);
        result
    }

    /// A split of an unproved copy has been mapped. Returns the file's hash, if that is now known, and what `inspect` sees in it.
    pub fn finish_hashing(
        &self,
        inspect: impl FnOnce(&File) -> Inspection,
    ) -> Option<(ContentHash, Inspection)> {
        let Against::EarlierReads(hasher) = self.against()? else { return None };
        let hash = hasher.hash()?;
        let inspection = inspect(&self.file);
        self.check_unchanged().ok().map(|()| (hash, inspection))
    }

    /// What has been read of it, if it is an unproved copy.
    pub fn chunks_read(&self) -> Option<ChunksRead> {
        let Against::EarlierReads(hasher) = self.against()? else { return None };
        Some(hasher.chunks_read())
    }

    /// Whether it has a hash, and these chunks are of that content.
    pub fn vouches_for(&self, read: &ChunksRead) -> bool {
        let Some(Against::Hash(chunks, _)) = self.against() else { return false };
        read.agree_with(|offset| chunks.get(offset))
    }

    /// Whether every read is checked against the hash that the catalog has.
    pub fn is_hashed(&self) -> bool {
        self.is_hashed
    }

    /// The file as it was when it was opened.
    pub fn stamp(&self) -> PlainFile {
        PlainFile { path: self.path.to_string_lossy().into(), stamp: self.opened.stamp }
    }

    /// Whether any write from now on is sure to change the [`Plain::stamp`].
    pub fn would_show_changes(&self) -> bool {
        !self.opened.is_recent() && shows_next_write(&self.file)
    }

    /// A file that has yet to be hashed has none, so that all reads of it pass through here.
    pub fn identity(&self) -> Option<FileIdentity> {
        let chunks = match self.against() {
            None => None,
            Some(Against::Hash(chunks, _)) if chunks.is_saved() => Some((**chunks).clone()),
            Some(_) => return None,
        };
        let metadata = self.file.metadata().ok()?;
        let (path, inode) = (self.path.clone(), (metadata.dev(), metadata.ino()));
        Some(FileIdentity { path, inode, bytes: self.opened.bytes, chunks })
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
            Against::Hash(chunks, _) => chunks.get(offset) == Some(hash),
            Against::EarlierReads(hasher) => hasher.saw(offset, hash),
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
            Against::Hash(_, hashes) => hashes,
            Against::EarlierReads(_) => return lost(&self.path),
        };
        // The hashes of the chunks may be what is damaged. The next attempt finds out.
        hashes.doubt(self.opened);
        crate::files::findings::suspect(&self.path.to_string_lossy());
        Failure::Damaged(format!("a read of {} does not match its hash", self.path.display()))
    }

    /// Looks at the open file, which may have been written, and at its name, which may now be
    /// another's.
    pub fn check_unchanged(&self) -> Result<()> {
        let opened = self.file.metadata().map_err(|error| unreadable(&self.path, error))?;
        let open = if self.is_hashed() { open_copy } else { open_regular };
        for now in [opened, open(&self.host, &self.path)?.1] {
            let now = FileState::of(&now);
            if now != self.opened {
                let can_tell = self.checked.is_some() && now.bytes == self.opened.bytes;
                return Err(if can_tell { touched(&self.path) } else { self.changed() });
            }
        }
        self.checked.as_ref().and_then(|it| it.mismatch.get()).cloned().map_or(Ok(()), Err)
    }

    fn changed(&self) -> Failure {
        if self.is_hashed() { lost(&self.path) } else { changed(&self.path) }
    }
}

fn changed(path: &Path) -> Failure {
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
    pub fn is_checked(&self) -> bool {
        self.chunks.is_some()
    }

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

#[cfg(test)]
#[test]
fn no_read_fails_for_hashes_that_a_loss_of_power_has_emptied() {
    let folder = tempfile::tempdir().unwrap();
    let store = sluice_store::Store::open(&folder.path().join("worker")).unwrap();
    let hashes = FileHashes::new(crate::files::chunk_hashes::HashFolder::open(&store));
    let (path, hash) = (folder.path().join("reads"), ContentHash::of(b"ACGT"));
    std::fs::write(&path, "ACGT").unwrap();
    let stamp = FileState::of(&path.metadata().unwrap()).stamp;
    let listed = PlainFile { path: path.to_string_lossy().into(), stamp };
    let open = || Plain::open_adopted(&Host::of_user(), &hashes, &listed, 4, hash).unwrap();
    open();
    for left in [&[0; 32][..], &[]] {
        std::fs::write(folder.path().join(format!("worker/chunk-hashes/{hash}")), left).unwrap();
        let mut read = [0; 4];
        open().read_exact_at(0, &mut read).unwrap();
        assert_eq!(&read, b"ACGT");
    }
}
