//! Unlinks a file, or keeps trying until its disk allows it.
//!
//! Whoever asks takes the file for gone, and so does the leader. It may have a withdrawn person's reads.

use crate::volume::{Volume, lock};
use sluice_protocol::BlobId;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

/// A file that could not be unlinked, and what tells it from a later one of its name, if the disk said that.
pub(crate) struct OwedUnlink(PathBuf, Option<(u64, i64, i64)>);

fn identity(path: &Path) -> Option<(u64, i64, i64)> {
    path.symlink_metadata().ok().map(|file| (file.ino(), file.mtime(), file.mtime_nsec()))
}

fn remove(path: &Path) -> std::io::Result<()> {
    fs::remove_file(path).or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(()),
        _ => Err(error),
    })
}

impl Volume {
    /// Not synced: a file that comes back after a crash is reported, and deleted again.
    pub fn unlink(&self, path: &Path) {
        if let Err(error) = remove(path) {
            tracing::warn!(path = %path.display(), %error, "cannot delete a file yet");
            lock(&self.0.owed_unlinks).push(OwedUnlink(path.into(), identity(path)));
        }
    }

    /// Tries again those that have failed, unless another file has the name or the blob is stored again. A disk that still
    /// refuses some counts as failed, so that an erasure is not shown as done. Returns whether that has changed.
    pub fn repeat_unlinks(&self) -> bool {
        let mut owed = std::mem::take(&mut *lock(&self.0.owed_unlinks));
        owed.retain(|OwedUnlink(path, then)| {
            let publishing = lock(&self.0.publishing);
            let name = path.strip_prefix(self.folder()).ok().and_then(Path::to_str);
            let blob = name.and_then(|name| name.parse().ok()).map(BlobId);
            let is_wanted = blob.is_some_and(|id| publishing.contains(&id) || self.contains(id))
                || then.zip(identity(path)).is_some_and(|(then, now)| then != now);
            !is_wanted && remove(path).is_err()
        });
        let refuses = !owed.is_empty();
        lock(&self.0.owed_unlinks).extend(owed);
        self.0.refuses_unlinks.swap(refuses, Relaxed) != refuses
    }
}

#[cfg(test)]
#[test]
fn an_unlink_that_fails_is_repeated_unless_the_blob_is_stored_again() {
    for is_stored_again in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (volume, id) = (Volume::open(root.path()).unwrap(), BlobId(7));
        fs::write(volume.path(id), "her reads").unwrap();
        // A link to itself fails every call, even for root.
        let (folder, aside) = (volume.folder(), root.path().join("aside"));
        fs::rename(folder, &aside).unwrap();
        std::os::unix::fs::symlink(folder, folder).unwrap();
        volume.delete(None, vec![(id, None)])();
        assert!(volume.repeat_unlinks() && volume.0.refuses_unlinks.load(Relaxed));
        fs::remove_file(folder).and_then(|()| fs::rename(&aside, folder)).unwrap();
        lock(&volume.0.index).extend(is_stored_again.then_some(id));
        volume.repeat_unlinks();
        assert_eq!(volume.path(id).exists(), is_stored_again);
    }
}
