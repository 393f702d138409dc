//! The roster: every worker that has ever joined, with the roots and the mounts that it has had.

use crate::protocol::Storage;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers {
    pub all: BTreeSet<String>,
    pub gone: BTreeSet<String>,
    pub storage: BTreeMap<String, Storage>,
    pub stated_size: Option<StatedSize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub machine: String,
    pub rack: Option<String>,
    pub port_rate: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedSize {
    pub workers: u32,
    pub in_place_of: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterChange {
    Storage(String, Storage),
    Forget(String),
    Size(StatedSize),
}

impl KnownWorkers {
    pub fn register(&mut self, name: &str) {
        self.all.insert(name.into());
        self.gone.remove(name);
    }

    pub fn note_gone(&mut self, names: &[String]) {
        self.gone.extend(names.iter().filter(|name| self.all.contains(*name)).cloned());
    }

    pub fn is_gone(&self, name: &str) -> bool {
        self.gone.contains(name)
    }

    pub fn recall(&mut self, name: &str) {
        self.all.insert(name.into());
    }

    pub fn apply(&mut self, change: &RosterChange) {
        match change {
            RosterChange::Storage(name, storage) if self.all.contains(name) => {
                self.storage.insert(name.clone(), storage.clone());
            }
            RosterChange::Forget(name) if self.gone.contains(name) => {
                self.all.remove(name);
                self.gone.remove(name);
                self.storage.remove(name);
            }
            RosterChange::Size(size) => self.stated_size = Some(*size),
            RosterChange::Storage(..) | RosterChange::Forget(_) => {}
        }
    }
}

impl std::ops::Deref for KnownWorkers {
    type Target = BTreeSet<String>;

    fn deref(&self) -> &BTreeSet<String> {
        &self.all
    }
}
