//! Keeps the [roster](sluice_catalog::KnownWorkers) up to date: what workers say of their storage, and
//! what operators take off it.

use super::Cluster;
use sluice_catalog::limits::size_of;
use sluice_catalog::{Change, RosterChange, StatedSize};
use sluice_protocol::{FromLeader, Refusal, RosterEdit, Storage};
use sluice_slots::NodeId;
use std::time::Duration;

/// What the roster keeps of one worker's storage. That is about a thousand mount points.
const MAX_STORAGE_BYTES: u64 = 64 << 10;

impl Cluster {
    /// Tells a worker which storage it is expected to have. It answers if it has any other.
    pub(super) fn send_storage(&mut self, name: &str) {
        if let Some(worker) = self.workers.find(name).filter(|id| self.workers[*id].up) {
            self.send(worker, FromLeader::Storage(self.meta.workers.storage_of(name)));
        }
    }

    pub fn note_storage(&mut self, worker: NodeId, storage: Storage) {
        let name = self.workers[worker].name.clone();
        let is_pending = |change: &Change| matches!(change, Change::Roster(RosterChange::Storage(other, _)) if *other == name);
        if size_of(&storage) > MAX_STORAGE_BYTES {
            tracing::warn!(worker = name, "too many mounts for the roster; give it narrower roots");
        } else if storage != self.meta.workers.storage_of(&name) && !self.proposed().any(is_pending)
        {
            self.propose(Change::Roster(RosterChange::Storage(name, storage)), None);
        }
    }

    /// The change that an operator asks for.
    pub fn edit_roster(&self, edit: RosterEdit) -> Result<Change, Refusal> {
        let roster = &self.meta.workers;
        let is_up = |name| self.workers.find(name).is_some_and(|id| self.workers[id].up);
        Ok(Change::Roster(match &edit {
            RosterEdit::Forget(name) | RosterEdit::ForgetStorage(name)
                if !roster.contains(name) =>
            {
                return Err(Refusal::not_found(format!("there is no worker {name} on the roster")));
            }
            RosterEdit::Forget(name) if is_up(name) => {
                return Err(Refusal::conflict(format!(
                    "{name} is up; stop it first, or give --storage to forget only the roots and \
                     the mounts that it no longer has"
                )));
            }
            RosterEdit::Forget(name) if !roster.is_gone(name) => {
                let why = format!("{name} has only just left, and may still be sending");
                return Err(Refusal::unavailable(why, Duration::from_secs(1)));
            }
            RosterEdit::Forget(name) => RosterChange::Forget(name.clone()),
            RosterEdit::ForgetStorage(name) => {
                RosterChange::Storage(name.clone(), Storage::default())
            }
            RosterEdit::Size(workers) => RosterChange::Size(StatedSize {
                workers: *workers,
                in_place_of: self.settings.expect_workers,
            }),
        }))
    }
}
