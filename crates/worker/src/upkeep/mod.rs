//! What a worker does for its disk between jobs.

pub(crate) mod disks;
pub(crate) mod kept_runs;
pub(crate) mod scrub;
