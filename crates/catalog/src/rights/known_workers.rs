//! The roster: every worker that has ever joined, with the roots and the mounts that it has had.
//!
//! An adoption of a whole folder must hear from all of them, since only a worker knows what lies on it.
//! So only an operator takes a worker off the roster. Neither a drain nor time does.
//!
//! A worker is *gone* once it has left and nothing that it sent or received can still be crossing the
//! switch. It gets no session until the log says that it is back. So a new leader has to hold slots
//! only for the others.
//!
//! A *compute-only* worker is not on the roster, so nothing waits for its files or its memos. It is known for the sake of
//! those slots until it is gone. It is also *unwiped* from before it joins until it has deleted its pileups on stopping,
//! or an operator forgets it. No erasure is shown as complete while such a worker is down.

use crate::Rules;
use serde::{Deserialize, Serialize};
use sluice_protocol::Storage;
use sluice_protocol::encoding::since;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers {
    pub(crate) all: BTreeSet<String>,
    pub(crate) gone: BTreeSet<String>,
    pub(crate) storage: BTreeMap<String, Storage>,
    pub(crate) stated_size: Option<StatedSize>,
    pub(crate) compute_only: BTreeSet<String>,
    pub(crate) maintenance: BTreeMap<String, Maintenance>,
    #[serde(with = "since::Field::<9>")]
    unwiped: BTreeSet<String>,
}

/// A time for which a worker may be down without being replaced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Maintenance {
    pub began_unix_ms: u64,
    pub span: Duration,
}

impl Maintenance {
    /// What is left of it. A clock that is behind cannot make that more than all of it.
    pub fn left(&self, unix_ms: u64) -> Duration {
        self.span.saturating_sub(Duration::from_millis(unix_ms.saturating_sub(self.began_unix_ms)))
    }
}

/// Where a worker is. What it states is the whole machine's, so it also holds for neighbours that
/// state nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub machine: String,
    pub rack: Option<String>,
    /// In bytes a second.
    pub port_rate: Option<u64>,
}

/// How many workers an operator has said that there are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedSize {
    pub workers: u32,
    /// What the leader's `--expect-workers` was then.
    pub in_place_of: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterChange {
    /// This worker has, or has had, this storage.
    Storage(String, Storage),
    /// Takes a worker off the roster, unless it may be back.
    Forget(String),
    Size(StatedSize),
    /// A worker that is not on the roster is about to join as compute-only.
    ComputeOnly(String),
    /// This takes the place of any earlier time for these workers.
    Maintenance(Vec<String>, Maintenance),
    /// A compute-only worker has stopped, and has nobody's reads left.
    #[serde(with = "since::Variant::<9>")]
    Wiped(String),
}

impl KnownWorkers {
    pub(crate) fn register(&mut self, name: &str) {
        self.all.insert(name.into());
        self.gone.remove(name);
        self.compute_only.remove(name);
        self.unwiped.remove(name);
    }

    /// The compute-only workers that may have pileups on their disks.
    pub fn unwiped(&self) -> &BTreeSet<String> {
        &self.unwiped
    }

    /// Version 8 knew only those that had not gone yet.
    pub(crate) fn upgrade(&mut self) {
        self.unwiped.clone_from(&self.compute_only);
    }

    pub fn compute_only(&self) -> &BTreeSet<String> {
        &self.compute_only
    }

    pub fn maintenance(&self) -> &BTreeMap<String, Maintenance> {
        &self.maintenance
    }

    pub(crate) fn note_gone(&mut self, names: &[String]) {
        self.gone.extend(names.iter().filter(|name| self.all.contains(*name)).cloned());
        names.iter().for_each(|name| _ = self.compute_only.remove(name));
    }

    pub fn is_gone(&self, name: &str) -> bool {
        self.gone.contains(name)
    }

    /// The log has lost this worker's first joining.
    pub(crate) fn recall(&mut self, name: &str) {
        self.all.insert(name.into());
        self.compute_only.remove(name);
        self.unwiped.remove(name);
    }

    pub(crate) fn apply(&mut self, change: &RosterChange, rules: Rules) {
        match change {
            RosterChange::Storage(name, storage) if self.all.contains(name) => {
                self.storage.insert(name.clone(), storage.clone());
            }
            RosterChange::Forget(name) if self.gone.contains(name) => {
                self.all.remove(name);
                self.gone.remove(name);
                self.storage.remove(name);
                self.maintenance.remove(name);
            }
            RosterChange::ComputeOnly(name) if !self.all.contains(name) => {
                self.compute_only.insert(name.clone());
                if rules == Rules::Present {
                    self.unwiped.insert(name.clone());
                }
            }
            RosterChange::Forget(name) if !self.compute_only.contains(name) => {
                self.unwiped.remove(name);
            }
            RosterChange::Wiped(name) => _ = self.unwiped.remove(name),
            RosterChange::Maintenance(names, new) => {
                let known = names.iter().filter(|name| self.all.contains(*name));
                self.maintenance.extend(known.map(|name| (name.clone(), *new)));
                self.maintenance.retain(|_, any| !any.left(new.began_unix_ms).is_zero());
            }
            RosterChange::Size(size) => self.stated_size = Some(*size),
            RosterChange::Storage(..) | RosterChange::Forget(_) | RosterChange::ComputeOnly(_) => {}
        }
    }

    pub fn storage_of(&self, name: &str) -> Storage {
        self.storage.get(name).cloned().unwrap_or_default()
    }

    /// How many workers there are, counting those that have never joined, if anybody has said. Of the
    /// setting and an operator's statement the later holds, so a restore does not undo a new setting.
    pub fn size(&self, expect_workers: u32) -> Option<u32> {
        let stated = self.stated_size.filter(|size| size.in_place_of == expect_workers);
        Some(stated.map_or(expect_workers, |size| size.workers)).filter(|workers| *workers > 0)
    }

    /// Those that may be in a transfer.
    pub fn not_gone(&self) -> impl Iterator<Item = &String> {
        self.all.difference(&self.gone).chain(&self.compute_only)
    }
}

impl std::ops::Deref for KnownWorkers {
    type Target = BTreeSet<String>;

    fn deref(&self) -> &BTreeSet<String> {
        &self.all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_is_back_is_not_forgotten() {
        let mut workers = KnownWorkers::default();
        ["back", "lost"].iter().for_each(|name| workers.register(name));
        workers.note_gone(&["back".into(), "lost".into()]);
        workers.register("back");
        ["back", "lost"]
            .iter()
            .for_each(|&name| workers.apply(&RosterChange::Forget(name.into()), Rules::Present));
        assert!(workers.iter().eq(["back"]));
    }

    #[test]
    fn the_later_of_the_setting_and_a_statement_gives_the_size() {
        let mut workers = KnownWorkers::default();
        assert_eq!([0, 3].map(|setting| workers.size(setting)), [None, Some(3)]);
        workers
            .apply(&RosterChange::Size(StatedSize { workers: 2, in_place_of: 3 }), Rules::Present);
        assert_eq!([3, 4].map(|setting| workers.size(setting)), [Some(2), Some(4)]);
    }
}
