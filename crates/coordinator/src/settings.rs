//! What an operator tells the schedulers.

use std::time::Duration;

/// The cluster's settings. Every scheduler must be given the same.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How many transfers the switch carries at once, until the metadata says otherwise.
    pub slots: u32,
    /// What a slot carries, and a port of which nothing is stated, in bytes a second.
    pub port_rate: u64,
    /// How many transfers a rack's uplink carries each way, until the metadata says otherwise.
    // Off by default: see --uplink-slots in crates/server/src/config.rs, and journal/links.md.
    pub uplink_slots: Option<u32>,
    /// How many workers there will be when all have joined.
    // Off (0) by default, as is `stagger`. Both are explained at their flags in
    // crates/server/src/config.rs. See journal/shares.md.
    pub expect_workers: u32,
    /// How far apart they join.
    pub stagger: Duration,
    /// Jobs that run side by side.
    pub max_running: usize,
    /// Jobs that may wait behind those.
    pub max_queued: usize,
    /// How long a job waits for input that has no living copy, or for room on the disks.
    pub input_timeout: Duration,
    /// How long outputs are kept, until the metadata says otherwise. `None` is for ever.
    // Off by default: see --keep-outputs in crates/server/src/config.rs, and
    // journal/bugs/one-wrong-clock-deletes-outputs.md.
    pub keep_outputs: Option<Duration>,
    /// Whether callers prove who they are. If not, all are operators, and none can be revoked.
    pub has_credentials: bool,
    /// The most files of which a small cluster makes one batch. Only the simulator lowers it, so that small nights have several rounds.
    pub round_files: usize,
    /// A larger cluster takes so many for each worker, if they are small. Only the simulator changes it.
    pub round_files_per_worker: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            slots: 48,
            port_rate: 125_000_000,
            uplink_slots: None,
            expect_workers: 0,
            stagger: Duration::ZERO,
            max_running: 64,
            max_queued: 1000,
            input_timeout: Duration::from_secs(1800),
            keep_outputs: None,
            has_credentials: false,
            round_files: crate::tuning::MAX_BATCH_MEMBERS,
            round_files_per_worker: crate::tuning::ROUND_FILES_PER_WORKER,
        }
    }
}
