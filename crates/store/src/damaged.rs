//! Copies that have failed a read.
//!
//! No error proves that the bytes are gone: a link to the disk may have been reset, or the memory
//! may have flipped a bit. Such a copy is not listed, but it is kept and can be read again. It moves
//! to a folder of its own, so that the next process does not list it either. On a disk that refuses
//! even that, it stays where it is.

use crate::checked::{CHUNK_BYTES, Reader};
use crate::volume::{Volume, lock};
use sluice_protocol::BlobId;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tempfile::TempPath;

const JOINED_SUFFIX: &str = ".part";

impl Volume {
    /// Names what to call when a read has taken a blob off the list, or has put it back. Only the
    /// first call has an effect.
    pub fn on_change(&self, tell: impl Fn(BlobId) + Send + Sync + 'static) {
        _ = self.0.on_change.set(Box::new(tell));
    }

    /// The blobs whose copies have failed a read, ascending.
    pub fn damaged(&self) -> Vec<BlobId> {
        lock(&self.0.damaged).iter().copied().collect()
    }

    pub(crate) fn has_damaged(&self, id: BlobId) -> bool {
        lock(&self.0.damaged).contains(&id)
    }

    /// Whether any file of a blob may be here, however damaged.
    pub fn has_remains(&self, id: BlobId) -> bool {
        let _publishing = lock(&self.0.publishing);
        let paths = [self.path(id), self.damaged_path(id), self.joined_path(id)];
        paths.iter().any(|path| !matches!(path.try_exists(), Ok(false)))
    }

    /// Adds a second to each read that is under way. A copy whose read has now waited for `limit_s`
    /// has failed it. Its file stays where it is, since this must not wait for the disk.
    pub fn time_reads(&self, limit_s: u32) {
        let tick = |(id, waited_s): &mut (BlobId, u32)| {
            *waited_s += 1;
            (*waited_s == limit_s).then_some(*id)
        };
        let hung = Vec::from_iter(lock(&self.0.reads).values_mut().filter_map(tick));
        for id in hung {
            if lock(&self.0.index).remove(&id) {
                lock(&self.0.damaged).insert(id);
                tracing::warn!(blob = %id, "dropped a blob from the list, since a read of it hangs");
                self.announce(id);
            }
        }
    }

    /// Deletes such copies, because others have replaced them. A good copy is never touched.
    pub fn drop_damaged(&self, ids: &[BlobId]) {
        for &id in ids {
            let publishing = lock(&self.0.publishing);
            if self.is_only_damaged(id, &publishing) {
                self.unlink(&self.path(id));
                self.forget_damaged(id);
            }
        }
    }

    /// Reads all of such a copy, and lists it again if it matches its hashes.
    pub fn read_again(&self, id: BlobId) {
        let (aside, path) = (self.damaged_path(id), self.path(id));
        if self.is_being_read(id) || verify(&aside, id).is_err() && aside.exists() {
            return;
        }
        {
            let publishing = lock(&self.0.publishing);
            if !self.is_only_damaged(id, &publishing) {
                return;
            }
            _ = fs::rename(&aside, &path);
        }
        // It is the name that may be at fault, so only a read under that name counts.
        let verdict = verify(&path, id);
        let publishing = lock(&self.0.publishing);
        if !self.is_only_damaged(id, &publishing) {
            return;
        } else if verdict.is_err() {
            return self.move_aside(id);
        }
        lock(&self.0.index).insert(id);
        self.forget_damaged(id);
        drop(publishing);
        tracing::info!(blob = %id, "a blob that had failed a read is sound");
        self.announce(id);
    }

    /// Stops listing the copy in the file `inode`, or a copy whose file could not be looked at. Says
    /// whether the blob is now absent: it is not if a new copy has taken the old one's place.
    pub(crate) fn note_damaged(&self, id: BlobId, inode: Option<u64>) -> bool {
        let publishing = lock(&self.0.publishing);
        if fs::metadata(self.path(id)).is_ok_and(|now| Some(now.ino()) != inode) {
            return false;
        }
        if lock(&self.0.index).remove(&id) {
            lock(&self.0.damaged).insert(id);
            self.move_aside(id);
            drop(publishing);
            self.announce(id);
        }
        true
    }

    /// Finds what earlier processes have moved aside.
    pub(crate) fn list_damaged(&self) -> io::Result<()> {
        let entries = match fs::read_dir(self.damaged_folder()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?,
        };
        for entry in entries {
            let name = entry?.file_name();
            let id = name.to_string_lossy().trim_end_matches(JOINED_SUFFIX).parse();
            let Ok(id) = id.map(BlobId) else { continue };
            lock(&self.0.damaged).insert(id);
            if self.contains(id) {
                self.forget_damaged(id);
            }
        }
        Ok(())
    }

    /// Deletes the copy that was moved aside, if there is one.
    pub(crate) fn forget_damaged(&self, id: BlobId) {
        if lock(&self.0.damaged).remove(&id) {
            self.unlink(&self.damaged_path(id));
            self.unlink(&self.joined_path(id));
        }
    }

    /// Keeps what a [`Joiner`](crate::Joiner) could not complete, as one more damaged copy.
    pub(crate) fn keep_joined(&self, id: BlobId, joined: TempPath) {
        let publishing = lock(&self.0.publishing);
        _ = fs::create_dir(self.damaged_folder());
        let is_new = !publishing.contains(&id)
            && !self.contains(id)
            && joined.persist(self.joined_path(id)).is_ok()
            && lock(&self.0.damaged).insert(id);
        drop(publishing);
        if is_new {
            self.announce(id);
        }
    }

    pub(crate) fn announce(&self, id: BlobId) {
        self.0.on_change.get().inspect(|tell| tell(id));
    }

    fn is_only_damaged(&self, id: BlobId, publishing: &[BlobId]) -> bool {
        !publishing.contains(&id) && !self.contains(id) && lock(&self.0.damaged).contains(&id)
    }

    fn move_aside(&self, id: BlobId) {
        _ = fs::create_dir(self.damaged_folder());
        _ = fs::rename(self.path(id), self.damaged_path(id));
    }

    fn damaged_folder(&self) -> PathBuf {
        self.folder().with_file_name("damaged")
    }

    pub(crate) fn joined_path(&self, id: BlobId) -> PathBuf {
        self.damaged_folder().join(format!("{id}{JOINED_SUFFIX}"))
    }

    pub(crate) fn damaged_path(&self, id: BlobId) -> PathBuf {
        self.damaged_folder().join(id.to_string())
    }
}

pub(crate) fn verify(path: &Path, id: BlobId) -> io::Result<()> {
    let (mut reader, mut buffer) =
        (Reader::open(File::open(path)?, id.0)?, vec![0; 4 * CHUNK_BYTES]);
    for offset in (0..reader.bytes()).step_by(buffer.len()) {
        let bytes = (reader.bytes() - offset).min(buffer.len() as u64);
        reader.read_exact_at(offset, &mut buffer[..bytes as usize])?;
    }
    Ok(())
}
