//! Shared storage that lies beside the switch. Its bytes take no slot, but they share the storage's
//! rate with those of all other machines, and each machine has one link to it.

use crate::world::World;
use rustc_hash::FxHashMap;
use sluice_protocol::Time;
use std::time::Duration;

/// The bytes of compressed VCF for each byte of a part.
pub(crate) const RENDERED_PER_PART_BYTE: f64 = 2.95;

/// A `statx` that goes to a file server. It is a guess: one that the kernel answers takes 2 µs.
pub(crate) const LOOK_TAKES: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct SharedStorage {
    /// The bytes a second that it reads and writes in all. Without this, it takes no time.
    pub rate: Option<f64>,
    /// When it, and each node's link, will be done with what has been asked.
    free: Time,
    links_free: FxHashMap<usize, Time>,
}

impl World {
    /// Has a node write or read so many bytes, and returns how long that takes from now. Its link
    /// is as fast as its port.
    pub fn storage_time(&mut self, node: usize, bytes: f64) -> Duration {
        let SharedStorage { rate: Some(rate), free, links_free } = &mut self.storage else {
            return Duration::ZERO;
        };
        let link = (links_free.entry(node).or_default(), self.settings.port_rate as f64);
        let queue = |(free, rate): (&mut Time, f64)| {
            *free = self.now.max(*free) + Duration::from_secs_f64(bytes / rate);
            *free - self.now
        };
        queue(link).max(queue((free, *rate)))
    }
}
