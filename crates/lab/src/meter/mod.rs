//! The meter: counts transfers from the packets that leave the core, and from nothing else.

mod reading;

pub use reading::{Calibration, Moment, Reading, Transfer};

/// A full packet as the shapers count it: 1,500 bytes and an Ethernet header.
pub const FULL_PACKET_BYTES: u64 = 1514;
