//! The roster of workers, and whom an adoption of a whole folder must hear from.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    pub roots: BTreeSet<String>,
    pub mounts: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RollCall {
    #[default]
    Everyone,
    Without(BTreeSet<String>),
    AnyOne,
    WhoeverIsUp,
}

impl RollCall {
    pub fn excused(&self) -> &BTreeSet<String> {
        static NOBODY: BTreeSet<String> = BTreeSet::new();
        if let RollCall::Without(workers) = self { workers } else { &NOBODY }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Absent {
    pub workers: BTreeSet<String>,
    pub unnamed: u32,
}

impl Absent {
    pub fn from_roll_call(roll_call: &RollCall) -> Absent {
        Absent { workers: roll_call.excused().clone(), unnamed: 0 }
    }

    pub fn is_empty(&self) -> bool {
        *self == Absent::default()
    }

    pub fn absorb(&mut self, other: &Absent) {
        self.workers.extend(other.workers.iter().cloned());
        self.unnamed = self.unnamed.max(other.unnamed);
    }
}
