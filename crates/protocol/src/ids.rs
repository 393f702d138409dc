//! Names for things. An id is never used twice, so a late message about an old thing cannot be
//! taken for news of a new one. That holds even if the schedulers are restored from a backup: see
//! `Change::ColdStart` in the coordinator.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A job. Jobs are numbered from 1, with a gap after each restart of all the schedulers.
    JobId
}
id! {
    /// One try at mapping one split.
    AttemptId
}
id! {
    /// The output of some attempts on one worker, flushed together. It is used whole or not at all.
    MapOutputId
}
id! {
    /// Immutable bytes on a worker's disk: a block of a data set, or a part of a job's output.
    BlobId
}
id! {
    /// One use of one slot.
    TransferId
}

id! {
    /// Which content of an input file a split was read from: the first bytes of the
    /// [identity](crate::DataFile::identity) of the file, or of a copy that may differ from it.
    ContentId
}

id! {
    /// One session of one worker, as the other end of a transfer knows it.
    PeerId
}

id! {
    /// One read group of one file's content in one data set, or the rest of that file.
    LaneId
}

id! {
    /// Somebody whose reads a data set has, or has had.
    PersonId
}

/// A leader's Raft term. Nodes never go back to an earlier one.
pub type Term = u64;

/// A range of keys, by its place among the job's [`PartitionBounds`](crate::PartitionBounds).
pub type Partition = u32;
