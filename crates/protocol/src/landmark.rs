//! What workers remember of the latest commits, so that a leader can tell that it has missed some.

use crate::{BlobId, ContentHash};
use serde::{Deserialize, Serialize};

/// A worker has more than one only while the schedulers' logs have parted, or if they once did.
const MAX_LANDMARKS: usize = 16;

/// A blob that has entered the catalog. It stands for that commit and for all before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    /// The epoch of that commit.
    pub epoch: u64,
    /// The blob.
    pub blob: BlobId,
    /// Its hash. The clone of a leader may give its id to another blob.
    pub hash: ContentHash,
    /// The highest id that had been issued by then.
    pub last_id: u64,
}

/// A leader's latest landmark.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewLandmark {
    /// The worker keeps this one.
    pub latest: Landmark,
    /// It takes the place of these. Any other may be of a log that has parted from this leader's.
    pub passed: Vec<Landmark>,
}

impl NewLandmark {
    /// Brings a worker's list up to date.
    pub fn enter(&self, held: &mut Vec<Landmark>) {
        held.retain(|it| *it != self.latest && !self.passed.contains(it));
        held.push(self.latest);
        held.drain(..held.len().saturating_sub(MAX_LANDMARKS));
    }
}
