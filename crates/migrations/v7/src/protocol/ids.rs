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
    JobId
}
id! {
    AttemptId
}
id! {
    MapOutputId
}
id! {
    BlobId
}
id! {
    TransferId
}

id! {
    ContentId
}

id! {
    PeerId
}

pub type Term = u64;

pub type Partition = u32;
