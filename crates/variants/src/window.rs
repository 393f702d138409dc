//! Windows of the genome, and the keys that name them.

use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result};

/// The bases in a window: few enough to divide a small genome among hundreds of reducers, and for every cell
/// of a pileup to have a 16-bit number.
pub const WIDTH: u32 = 3072;

/// The length of a window's key. A record's key is this, followed by the sample's name.
pub const KEY_BYTES: usize = 8;

/// One window. Windows are ordered as the output is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The contig, by its place in the reference.
    pub contig: u32,
    /// The window's place in the contig.
    pub index: u32,
}

impl Window {
    /// The window that holds a position, which counts from 0.
    pub fn of(contig: u32, position: u32) -> Window {
        Window { contig, index: position / WIDTH }
    }

    /// The position of its first base.
    pub fn start(self) -> u64 {
        u64::from(self.index) * u64::from(WIDTH)
    }

    /// Bytes that sort as the windows do.
    pub fn key(self) -> [u8; KEY_BYTES] {
        (u64::from(self.contig) << 32 | u64::from(self.index)).to_be_bytes()
    }

    /// The window and the sample of a record's key.
    pub fn from_key(key: &[u8]) -> Result<(Window, &[u8])> {
        let (window, sample) = key.split_first_chunk().ok_or_else(garbled)?;
        let number = u64::from_be_bytes(*window);
        Ok((Window { contig: (number >> 32) as u32, index: number as u32 }, sample))
    }
}

/// A record passed the engine's checksums, yet is not one that this version writes.
pub fn garbled() -> Failure {
    Failure::Fatal("a pileup cannot be decoded; check that all workers run the same version of Sluice".into())
}
