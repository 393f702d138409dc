//! What an operator states about the network's links, and how they are named to users.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uplinks {
    pub usual: Option<u32>,
    pub by_rack: BTreeMap<String, u32>,
}

impl Uplinks {
    pub fn set(&mut self, rack: Option<&str>, slots: Option<u32>) {
        match (rack, slots) {
            (None, slots) => self.usual = slots,
            (Some(rack), Some(slots)) => _ = self.by_rack.insert(rack.into(), slots),
            (Some(rack), None) => _ = self.by_rack.remove(rack),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkName {
    Core,
    OutOfRack(String),
    IntoRack(String),
    OutOfMachine(String),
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
