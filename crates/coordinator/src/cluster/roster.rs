//! Keeps the [roster](sluice_catalog::KnownWorkers) up to date: what workers say of their storage, and
//! what operators take off it.

use super::Cluster;
use sluice_catalog::limits::size_of;
use sluice_catalog::{Change, Maintenance, RosterChange, StatedSize};
use sluice_protocol::{FromLeader, Refusal, RosterEdit, Storage};
use sluice_slots::NodeId;
use std::time::Duration;

/// What the roster keeps of one worker's storage. That is about a thousand mount points.
const MAX_STORAGE_BYTES: u64 = 64 << 10;

const MAX_MAINTENANCE: Duration = Duration::from_secs(7 * 86_400);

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
        } else if !self.workers[worker].is_compute_only
            && storage != self.meta.workers.storage_of(&name)
            && !self.proposed().any(is_pending)
        {
            self.propose(Change::Roster(RosterChange::Storage(name, storage)), None);
        }
    }

    /// Takes from the log how long these workers are under maintenance.
    pub(super) fn follow_maintenance(&mut self, names: &[String]) {
        for name in names {
            let logged = self.meta.workers.maintenance().get(name);
            let left =
                logged.map(|maintenance| maintenance.left(self.unix_ms())).unwrap_or_default();
            let worker = self.workers.named(name);
            self.workers[worker].maintenance_until = self.now + left;
        }
        self.homes.review_all();
        self.repair.review_soon(self.now);
    }

    /// The workers on the roster that a name stands for. `worker:` or `rack:` before it says which it is.
    fn worker_or_rack(&self, given: &str) -> Result<Vec<String>, Refusal> {
        let (roster, places) = (&self.meta.workers, &self.meta.places);
        let rack = given.strip_prefix("rack:").unwrap_or(given);
        let is_in_rack = |name: &&String| {
            places.get(*name).is_some_and(|place| place.rack.as_deref() == Some(rack))
        };
        let in_rack = Vec::from_iter(roster.iter().filter(is_in_rack).cloned());
        match roster.get(given.strip_prefix("worker:").unwrap_or(given)) {
            Some(worker) if in_rack.iter().all(|other| other == worker) => Ok(vec![worker.clone()]),
            Some(_) => Err(Refusal::invalid(format!(
                "{given} is both a worker and a rack; write worker:{given} or rack:{given}"
            ))),
            None if in_rack.is_empty() => Err(Refusal::not_found(format!(
                "no worker or rack that stores data is called {given}; `sluice nodes` lists them"
            ))),
            None => Ok(in_rack),
        }
    }

    /// Refuses to forget a worker that is up, or that the log does not say `is_gone`.
    fn check_gone(&self, name: &str, is_gone: bool) -> Result<(), Refusal> {
        if self.workers.find(name).is_some_and(|id| self.workers[id].up) {
            return Err(Refusal::conflict(format!(
                "{name} is up; stop it first, or give --storage to forget only the roots and \
                 the mounts that it no longer has"
            )));
        } else if !is_gone {
            let why = format!("{name} has only just left, and may still be sending");
            return Err(Refusal::unavailable(why, Duration::from_secs(1)));
        }
        Ok(())
    }

    /// The change that an operator asks for.
    pub fn edit_roster(&self, edit: RosterEdit) -> Result<Change, Refusal> {
        let roster = &self.meta.workers;
        Ok(Change::Roster(match &edit {
            RosterEdit::Forget(name) if roster.unwiped().contains(name) => {
                self.check_gone(name, !roster.compute_only().contains(name))?;
                RosterChange::Forget(name.clone())
            }
            RosterEdit::Forget(name) | RosterEdit::ForgetStorage(name)
                if !roster.contains(name) =>
            {
                return Err(Refusal::not_found(format!("there is no worker {name} on the roster")));
            }
            RosterEdit::Forget(name) => {
                self.check_gone(name, roster.is_gone(name))?;
                RosterChange::Forget(name.clone())
            }
            RosterEdit::ForgetStorage(name) => {
                RosterChange::Storage(name.clone(), Storage::default())
            }
            RosterEdit::Maintenance(_, span) if *span > MAX_MAINTENANCE => {
                return Err(Refusal::invalid(
                    "maintenance lasts seven days at most; drain what is away for longer",
                ));
            }
            RosterEdit::Maintenance(name, span) => RosterChange::Maintenance(
                self.worker_or_rack(name)?,
                Maintenance { began_unix_ms: self.unix_ms(), span: *span },
            ),
            RosterEdit::Size(workers) => RosterChange::Size(StatedSize {
                workers: *workers,
                in_place_of: self.settings.expect_workers,
            }),
        }))
    }
}
