//! What the meter reports.

use crate::Node;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::time::{SystemTime, UNIX_EPOCH};

/// A moment on the meter's clock: nanoseconds since 1970.
pub fn unix_ns(moment: SystemTime) -> u64 {
    moment.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

/// A rate as people speak of a network's.
pub fn mbit_s(bytes_per_s: f64) -> f64 {
    bytes_per_s * 8.0 / 1e6
}

/// One direction of a connection on a data port, for as long as new payload kept coming.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// The sender.
    pub from: Node,
    /// The receiver.
    pub to: Node,
    /// When its first packet left the core, in nanoseconds since 1970.
    pub first_ns: u64,
    /// When its last one did.
    pub last_ns: u64,
    /// Its TCP payload, each byte once.
    pub bytes: u64,
}

/// One step of the timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// When the step begins, in seconds after the first transfer did.
    pub at_s: f64,
    /// The most slots' worth of transfers at one instant, rounded up.
    pub peak: u32,
    /// The mean of that, not rounded up.
    pub mean: f64,
}

/// All that the meter saw since it was reset.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The lab's slots.
    pub slots: u32,
    /// The most transfers in the core at one instant, rounded up. Each counts as its slower port's share
    /// of the full rate.
    pub peak_transfers: u32,
    /// The first such instant, in seconds since 1970.
    pub peak_unix_s: f64,
    /// The most at one instant if each counts as one.
    pub peak_unweighted: u32,
    /// The slots of each rack's uplink, if the lab has uplinks.
    pub uplink_slots: Option<u32>,
    /// As `peak_transfers`, for the busiest direction of any uplink.
    pub peak_uplink_transfers: u32,
    /// When that was.
    pub peak_uplink_unix_s: f64,
    /// How many transfers there were.
    pub transfers: u64,
    /// Their payload, each byte once.
    pub payload_bytes: u64,
    /// When the first began, in seconds since 1970.
    pub first_unix_s: f64,
    /// When the last ended.
    pub last_unix_s: f64,
    /// `payload_bytes` over the time between those two.
    pub goodput_bytes_per_s: f64,
    /// New payload on the data ports that was taken for requests and handshakes.
    pub left_out_bytes: u64,
    /// How many of those packets were a clear-to-send, with which a slot passes along a
    /// transfer chain.
    #[serde(rename = "cues")]
    pub hand_offs: u64,
    /// Those of them that began a turn in a sweep.
    pub swept_transfers: u64,
    /// Payload that crossed the core more than once.
    pub resent_bytes: u64,
    /// Packets that crossed the core.
    pub packets: u64,
    /// Bytes of those that were not TCP on a data port, headers included.
    pub other_bytes: u64,
    /// Packets on the control ports.
    pub control_packets: u64,
    /// Their bytes, IP headers included.
    pub control_bytes: u64,
    /// Packets that found the queue of the core or of an uplink full.
    pub core_drops: u64,
    /// Packets that found the queue of their receiver's port full.
    pub port_drops: u64,
    /// Packets dropped by a partition or by injected loss.
    pub cut_packets: u64,
    /// Concurrent transfers over time.
    pub timeline: Vec<Step>,
}

/// What as many long transfers as there are slots carried through this switch, on this host.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Calibration {
    /// How many ran: the slots, or fewer if there are fewer ports.
    pub streams: u32,
    /// What they should have carried, headers included.
    pub configured_bytes_per_s: f64,
    /// What they did carry, headers included.
    pub carried_bytes_per_s: f64,
    /// Their payload alone.
    pub goodput_bytes_per_s: f64,
}

impl Calibration {
    /// Fails unless the switch carried its configured rate, within 5%. Nothing may be timed
    /// otherwise.
    pub fn require(&self) -> Result<()> {
        let share = self.carried_bytes_per_s / self.configured_bytes_per_s;
        ensure!(
            (0.95..=1.05).contains(&share),
            "this host carried {:.0}% of the switch's {:.1} Mbit/s, \
             so a timing would measure the host: lower the port rate or the slots, \
             or stop other work",
            share * 100.0,
            mbit_s(self.configured_bytes_per_s)
        );
        Ok(())
    }
}
