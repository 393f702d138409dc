//! The worker's process, and its session with the leader.

mod schedulers;
pub(crate) mod serve;
pub(crate) mod speed;
pub(crate) mod sync_timer;
mod wipe;
