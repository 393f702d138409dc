//! Whether a disk works, and what becomes of its blobs when it stops or starts to.
//!
//! No failure proves that a disk's bytes are gone. So the blobs of one that fails are all taken for
//! [damaged](crate::damaged): none counts, and each counts again once all of it has been read.

use crate::volume::{FULL, Volume, lock};
use rustix::io::Errno;
use sluice_protocol::BlobId;
use std::fs;
use std::io;
use std::time::{Duration, Instant};

/// A disk that has refused a write for want of room stands back for so long. The failed writer has since deleted its
/// files, so no probe would find the disk full.
const STAND_BACK_FOR: Duration = Duration::from_secs(600);

/// The state of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// It takes new files.
    Sound,
    /// It has refused a write, or is gone. It may still be read.
    Failing,
    /// It does not answer, so it is left alone.
    Hung,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Measure {
    pub free_bytes: u64,
    pub disk_bytes: u64,
    pub has_few_inodes: bool,
}

impl Volume {
    pub(crate) fn measure(&self) {
        let measure = Measure {
            free_bytes: self.free_bytes(),
            disk_bytes: self.disk_bytes(),
            has_few_inodes: self.0.folder.has_few_inodes(),
        };
        *lock(&self.0.last_measure) = measure;
    }

    /// Takes note of a failure's text, if that says that this disk lacks room. Executors tell of theirs in no other way.
    pub fn note_failure(&self, why: &str) {
        let says = |code: Errno| why.contains(&io::Error::from(code).to_string());
        let is_here = why.contains(&format!("{}/", self.root().display()));
        if is_here && (says(Errno::NOSPC) || says(Errno::DQUOT) || why.contains(FULL)) {
            *lock(&self.0.refused_at) = Some(Instant::now());
        }
    }

    /// Whether its free bytes may be of no use, so that others should take the new files.
    pub(crate) fn stands_back(&self) -> bool {
        self.0.folder.refuses_files()
            || lock(&self.0.last_measure).has_few_inodes
            || lock(&self.0.refused_at).is_some_and(|at| at.elapsed() < STAND_BACK_FOR)
    }

    /// What was last found of it.
    pub fn health(&self) -> Health {
        *lock(&self.0.health)
    }

    /// Fails if the disk is gone or takes no writes. One that is merely full passes, and then has no free bytes.
    pub fn probe(&self) -> io::Result<()> {
        let write = || {
            self.0.folder.check_disk()?;
            let written = self.0.folder.try_writing();
            self.measure();
            fs::read_dir(self.folder())?.next().transpose()?;
            written
        };
        let shortages = [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM];
        write().or_else(|error| match Errno::from_io_error(&error) {
            Some(code) if shortages.contains(&code) => Ok(()),
            _ => Err(error),
        })
    }

    /// Whether a read has waited for so many seconds.
    pub fn has_read_older_than(&self, limit_s: u32) -> bool {
        lock(&self.0.reads).values().any(|(_, waited_s)| *waited_s >= limit_s)
    }

    /// Stops listing its blobs, and tells nobody. This does not touch the disk.
    pub(crate) fn doubt_blobs(&self) {
        let blobs = std::mem::take(&mut *lock(&self.0.index));
        lock(&self.0.damaged).extend(blobs);
    }

    /// Finds what could not be deleted while it was failing, so that the leader hears of that again.
    pub fn look_again(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.folder())? {
            let Ok(id) = entry?.file_name().to_string_lossy().parse().map(BlobId) else { continue };
            if !self.contains(id) {
                lock(&self.0.damaged).insert(id);
            }
        }
        self.list_damaged().and_then(|()| self.list_trash())
    }
}
