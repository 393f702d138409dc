//! Whether the disk still answers reads.

use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

/// A disk that has not answered a read for so many seconds hangs.
pub const HUNG_AFTER_S: u32 = 150;

/// What has become of the reads of the blobs.
#[derive(Default)]
pub struct Watch {
    /// How long the scrub's step has taken. These are counted, since a pause of the whole process
    /// says nothing about its disk.
    pub waited_s: AtomicU32,
    pub losses: AtomicU64,
}

impl Watch {
    /// Fails while the disk hangs. The worker then stays away, so that its blobs are copied anew.
    pub fn check(&self) -> io::Result<()> {
        match self.waited_s.load(Relaxed) {
            ..HUNG_AFTER_S => Ok(()),
            _ => Err(io::Error::other("the disk has stopped answering reads; check it")),
        }
    }
}
