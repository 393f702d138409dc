//! The worker's process, and its session with the leader.

pub(crate) mod serve;
pub(crate) mod speed;
pub(crate) mod sync_timer;
