//! Whether a disk works, and what becomes of its blobs when it stops or starts to.
//!
//! No failure proves that a disk's bytes are gone. So the blobs of one that fails are all taken for
//! [damaged](crate::damaged): none counts, and each counts again once all of it has been read.

use crate::volume::{Volume, lock};
use rustix::io::Errno;
use sluice_protocol::BlobId;
use std::fs;
use std::io::{self, Write};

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
}

impl Volume {
    pub(crate) fn measure(&self) {
        let measure = Measure { free_bytes: self.free_bytes(), disk_bytes: self.disk_bytes() };
        *lock(&self.0.last_measure) = measure;
    }

    /// What was last found of it.
    pub fn health(&self) -> Health {
        *lock(&self.0.health)
    }

    /// Fails if the disk is gone or takes no writes. One that is merely full passes.
    pub fn probe(&self) -> io::Result<()> {
        let write = || {
            self.0.folder.check_disk()?;
            self.measure();
            fs::read_dir(self.folder())?.next().transpose()?;
            tempfile::tempfile_in(self.root())?.write_all(&[0])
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
