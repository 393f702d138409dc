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

/// It is stored as a list of all names, followed by those that are gone once more, and those that are
/// doubted twice more. Earlier builds stored only the first part, and read the whole as a set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct KnownWorkers {
    all: BTreeSet<String>,
    gone: BTreeSet<String>,
    doubted: BTreeSet<String>,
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

impl From<Vec<String>> for KnownWorkers {
    fn from(names: Vec<String>) -> KnownWorkers {
        let mut workers = KnownWorkers::default();
        for name in names {
            let twice = workers.all.replace(name).and_then(|name| workers.gone.replace(name));
            workers.doubted.extend(twice.and_then(|name| workers.gone.take(&name)));
        }
        workers
    }
}

impl From<KnownWorkers> for Vec<String> {
    fn from(KnownWorkers { all, gone, doubted }: KnownWorkers) -> Vec<String> {
        all.into_iter().chain(gone).chain(doubted.clone()).chain(doubted).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_stored_so_that_a_plain_set_reads_it_and_is_read_by_it() {
        let names = BTreeSet::from(["a", "b", "c", "d"].map(String::from));
        let stored = postcard::to_stdvec(&names).unwrap();
        let mut workers: KnownWorkers = postcard::from_bytes(&stored).unwrap();
        assert!(workers.not_gone().eq(&names));
        workers.note_gone(&["b".into(), "c".into(), "unknown".into()]);
        workers.doubt(&["c", "d", "unknown"].map(String::from).into());
        let stored = postcard::to_stdvec(&workers).unwrap();
        assert_eq!(postcard::from_bytes(&stored), Ok(workers));
        assert_eq!(postcard::from_bytes(&stored), Ok(names));
    }
}
