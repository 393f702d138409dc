//! What an operator states about the network's links, and how they are named to users.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// The least that a worker may state of its port, in bytes a second: 128 kbit/s. A new leader waits until
/// the slowest port can have emptied its queue, so a rate whose unit was forgotten would stop the cluster.
pub const MIN_PORT_RATE: u64 = 16_000;

/// Passes a port's rate, unless it makes no sense.
pub fn check_port_rate(rate: u64) -> Result<u64, String> {
    match rate {
        MIN_PORT_RATE.. => Ok(rate),
        _ => Err("a port carries at least 128kbit; write its rate with a unit, like 25Gbit".into()),
    }
}

/// How many full-rate transfers the racks' uplinks carry each way.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uplinks {
    /// That of every rack that has no entry of its own.
    pub usual: Option<u32>,
    /// Those entries.
    pub by_rack: BTreeMap<String, u32>,
}

impl Uplinks {
    /// The slots of a rack's uplink, if it is known to have one.
    pub fn slots_of(&self, rack: &str) -> Option<u32> {
        self.by_rack.get(rack).copied().or(self.usual)
    }

    /// States the slots of one rack or the usual number, or takes that back.
    pub fn set(&mut self, rack: Option<&str>, slots: Option<u32>) {
        match (rack, slots) {
            (None, slots) => self.usual = slots,
            (Some(rack), Some(slots)) => _ = self.by_rack.insert(rack.into(), slots),
            (Some(rack), None) => _ = self.by_rack.remove(rack),
        }
    }
}

/// A rack's uplink as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UplinkStatus {
    /// The rack.
    pub rack: String,
    /// How many full-rate transfers it carries each way.
    pub slots: u32,
    /// How many of those are in use on the way out of the rack, rounded up.
    pub busy_out: u32,
    /// The same on the way in.
    pub busy_in: u32,
}

/// One direction of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkName {
    /// The core switch.
    Core,
    /// This rack's uplink, towards the core.
    OutOfRack(String),
    /// The same, from the core.
    IntoRack(String),
    /// This machine's port, for what it sends.
    OutOfMachine(String),
    /// The same, for what it receives.
    IntoMachine(String),
}

impl fmt::Display for LinkName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            LinkName::Core => write!(out, "the core switch"),
            LinkName::OutOfRack(rack) => write!(out, "the uplink out of {rack}"),
            LinkName::IntoRack(rack) => write!(out, "the uplink into {rack}"),
            LinkName::OutOfMachine(machine) => write!(out, "the port out of {machine}"),
            LinkName::IntoMachine(machine) => write!(out, "the port into {machine}"),
        }
    }
}
