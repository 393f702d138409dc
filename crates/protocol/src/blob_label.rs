//! What a blob says of itself. The label lies beside the blob on each worker that has it, also in the trash, so
//! no restore of the schedulers changes it. It is no part of the content's hash.

use crate::Lanes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// Stands for a job, a step on a cohort store or an upload. It is random, so that even the clone of a running
/// scheduler, which gives out the same blob ids as its original, gives out other owners.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OwnerId(pub u128);

impl OwnerId {
    const CACHE: u128 = 0xcac4_ecac_4eca_c4e5 << 64;

    /// The same for blobs that can always be made again, so that no history needs them kept.
    pub fn of_cache(self) -> OwnerId {
        OwnerId(OwnerId::CACHE | self.0 & u128::from(u64::MAX))
    }

    /// Whether it [is such](OwnerId::of_cache).
    pub fn is_of_cache(self) -> bool {
        self.0 >> 64 == OwnerId::CACHE >> 64
    }
}

/// Who has made a blob, and of whose reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobLabel {
    /// Who has made it.
    pub owner: OwnerId,
    /// The lanes that it may tell of. No two data sets share a lane, so these also say which it is of. An upload
    /// may be anybody's, since its lanes are numbered only after its blocks are stored.
    pub lanes: Option<Lanes>,
}

/// The label that all blobs with these ids share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelledIds {
    /// Most may have no blob.
    pub ids: Range<u64>,
    /// What each says.
    pub label: Arc<BlobLabel>,
}
