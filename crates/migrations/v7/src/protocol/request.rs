//! What clients ask and are answered. Every request can safely be repeated.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub type Nonce = u128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub remove: Vec<String>,
    pub replace: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdoptOptions {
    pub only: Arc<BTreeSet<String>>,
    pub roll_call: crate::protocol::RollCall,
    // This and the next three are off by default, and are explained at --for, --flat, --trust-copies and
    // --lazy in crates/sluice/src/data.rs. See journal/complete-input.md, journal/identity-of-data.md and
    // journal/first-night.md.
    pub kind: Option<crate::protocol::FileKind>,
    pub is_flat: bool,
    pub trust_copies: bool,
    pub is_lazy: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    Slots(u32),
    KeepOutputs(Option<Duration>),
    Drain(String, bool),
    StoreRoom(crate::protocol::StoreRoom),
    StoreCopies(crate::protocol::Copies),
    UplinkSlots(Option<String>, Option<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    SlowPort { rate: u64 },
    SlowSync { seconds: u64 },
    SlowReads { rate: u64 },
}

impl std::fmt::Display for Symptom {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Symptom::SlowPort { rate } => {
                write!(out, "its port carries only {:.2} Mbit/s", rate as f64 * 8e-6)
            }
            Symptom::SlowSync { seconds } => {
                write!(out, "its disk takes {seconds} s or more to sync")
            }
            Symptom::SlowReads { rate } => {
                write!(out, "its disk reads only {:.2} MB/s", rate as f64 * 1e-6)
            }
        }
    }
}
