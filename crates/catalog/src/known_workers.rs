//! Every worker that has ever joined, and which of them are *gone*.
//!
//! A worker is gone once it has left and nothing that it sent or received can still be crossing the
//! switch. It gets no session until the log says that it is back. So a new leader has to hold slots
//! only for the others.
//!
//! A worker is *doubted* if an `undrain` of it may have been lost: because all that says it is draining is
//! a backup, or because other workers remember one.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers {
    pub(super) all: BTreeSet<String>,
    pub(super) gone: BTreeSet<String>,
    pub(super) doubted: BTreeSet<String>,
}

impl KnownWorkers {
    pub(super) fn register(&mut self, name: &str) {
        self.all.insert(name.into());
        self.gone.remove(name);
    }

    pub(super) fn note_gone(&mut self, names: &[String]) {
        self.gone.extend(names.iter().filter(|name| self.all.contains(*name)).cloned());
    }

    pub fn is_gone(&self, name: &str) -> bool {
        self.gone.contains(name)
    }

    pub(super) fn doubt(&mut self, names: &BTreeSet<String>) {
        self.doubted = &self.all & names;
    }

    /// The log has lost this worker's first joining, or an `undrain`.
    pub(super) fn recall(&mut self, name: &str) {
        self.all.insert(name.into());
        self.doubted.insert(name.into());
    }

    pub(super) fn end_doubt(&mut self, name: &str) {
        self.doubted.remove(name);
    }

    pub fn is_doubted(&self, name: &str) -> bool {
        self.doubted.contains(name)
    }

    /// Those that may be in a transfer.
    pub fn not_gone(&self) -> impl Iterator<Item = &String> {
        self.all.difference(&self.gone)
    }
}

impl std::ops::Deref for KnownWorkers {
    type Target = BTreeSet<String>;

    fn deref(&self) -> &BTreeSet<String> {
        &self.all
    }
}
