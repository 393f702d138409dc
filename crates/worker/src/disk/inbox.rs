//! The file that holds the segments which this worker has been sent for a job.
//!
//! A segment costs one write, and never a file of its own. Each arrival reserves its range of the
//! file first, so many can be written at once. A range is never reused, so a second copy of a
//! segment does not disturb a reduce that is reading the first. If the file is deleted or a disk fails, what comes
//! later goes to another.

use crate::disk::SegmentLocation;
use crate::lock;
use rustix::fs::{FallocateFlags, fallocate};
use sluice_mapreduce::{Result, disk};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub struct Inbox {
    /// Present once a segment has come.
    tail: Mutex<Option<Tail>>,
}

struct Tail {
    path: Arc<Path>,
    file: Arc<File>,
    /// The end of what is reserved.
    end: u64,
    disk_changes: u64,
}

/// A range of the inbox that is being filled. Unless it is kept, its disk space is freed.
pub struct Reservation {
    path: Arc<Path>,
    file: Arc<File>,
    filled: Range<u64>,
    end: u64,
}

impl Inbox {
    /// A new file is made in `folder` if there is none, or if there have been more `disk_changes`.
    pub fn reserve(
        &self,
        bytes: u64,
        disk_changes: u64,
        folder: impl FnOnce() -> Result<PathBuf>,
    ) -> Result<Reservation> {
        let mut tail = lock(&self.tail);
        let Tail { path, file, end, .. } = match &mut *tail {
            Some(tail) if tail.disk_changes == disk_changes && tail.path.exists() => tail,
            tail => {
                let mut path = folder()?.join("inbox");
                // Segments of an earlier file must not be looked for in this one.
                if tail.is_some() || path.exists() {
                    path.set_extension(rand::random::<u64>().to_string());
                }
                let file = File::create(&path).map_err(disk(&path))?;
                tail.insert(Tail { path: path.into(), file: Arc::new(file), end: 0, disk_changes })
            }
        };
        let start = std::mem::replace(end, end.saturating_add(bytes));
        Ok(Reservation { path: path.clone(), file: file.clone(), filled: start..start, end: *end })
    }

    pub fn fill(&self, reservation: &mut Reservation, bytes: &[u8]) -> Result<()> {
        let offset = reservation.filled.end;
        assert!(
            offset + bytes.len() as u64 <= reservation.end,
            "the exchange delivers no more than it announced"
        );
        reservation.filled.end += bytes.len() as u64;
        reservation.file.write_all_at(bytes, offset).map_err(disk(&reservation.path))
    }

    /// Keeps a whole segment until the job ends, and says where it lies.
    pub fn keep(&self, mut reservation: Reservation) -> SegmentLocation {
        let Range { start, end } = std::mem::take(&mut reservation.filled);
        SegmentLocation { path: reservation.path.clone(), offset: start, bytes: end - start }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if !self.filled.is_empty() {
            // Where holes cannot be punched, the space comes back when the job ends.
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(
                &*self.file,
                hole,
                self.filled.start,
                self.filled.end - self.filled.start,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn what_comes_after_the_file_was_deleted_can_be_read() {
        let folder = tempfile::tempdir().unwrap();
        let inbox = Inbox::default();
        let job = || Ok(folder.path().join("job")).inspect(|job| fs::create_dir_all(job).unwrap());
        let receive = |bytes: &[u8]| {
            let mut reservation = inbox.reserve(bytes.len() as u64, 0, job).unwrap();
            inbox.fill(&mut reservation, bytes).unwrap();
            inbox.keep(reservation)
        };
        let lost = receive(b"old");
        fs::remove_dir_all(folder.path().join("job")).unwrap();
        let found = receive(b"new");
        assert_eq!(fs::read(&found.path).unwrap()[found.offset as usize..], *b"new");
        assert!(!lost.path.exists());
    }
}
