//! Whose word ends the `Doubt`(crate::Doubt) about the rights.

use super::MetaState;
use crate::protocol::Fact;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnesses {
    pub counted: BTreeSet<String>,
    pub given_up: BTreeSet<String>,
    pub epochs: BTreeSet<u64>,
    pub recalled: BTreeMap<String, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterStep {
    Joined,
    Left,
    Returned,
    Retired,
}

impl MetaState {
    pub fn witnesses(&self) -> impl Iterator<Item = &String> {
        let stays = |name: &String| !self.draining.contains(name);
        let are_all_drained = !self.workers.iter().any(stays);
        let counted = &self.memos.witnesses.counted;
        let reserve = BTreeSet::from_iter(self.reserve().filter(|_| are_all_drained));
        self.workers
            .iter()
            .filter(move |name| reserve.contains(name) || stays(name) || counted.contains(*name))
    }

    fn reserve(&self) -> impl Iterator<Item = &String> {
        let are_all_retired = self.workers.is_subset(&self.memos.retired);
        self.workers
            .iter()
            .filter(move |name| are_all_retired || !self.memos.retired.contains(*name))
    }

    pub fn is_in_service(&self, worker: &str) -> bool {
        self.workers.contains(worker) && !self.draining.contains(worker)
    }

    pub fn change_service(&mut self, worker: &str, change: impl FnOnce(&mut MetaState)) {
        let (was_in, is_new) = (self.is_in_service(worker), !self.workers.contains(worker));
        change(self);
        if self.is_in_service(worker) == was_in || self.replays(6) {
            return;
        }
        if is_new {
            self.note_joining(worker);
            if self.memos.has(&Fact::InService(worker.into(), false)) {
                self.remember([Fact::InService(worker.into(), true)]);
            }
        } else {
            if !self.workers.iter().any(|name| self.is_in_service(name)) {
                self.retire_gone_workers(worker);
            }
            self.note_service(worker.into(), !was_in);
        }
    }

    fn retire_gone_workers(&mut self, last: &str) {
        let gone = self.workers.iter().filter(|name| *name != last && self.workers.is_gone(name));
        let new = Vec::from_iter(gone.filter(|name| !self.memos.retired.contains(*name)).cloned());
        self.memos.retired.extend(new.iter().cloned());
        self.memos
            .roster_changes
            .extend(new.iter().map(|name| (name.clone(), RosterStep::Retired)));
        self.remember(new.into_iter().map(Fact::Retired));
    }

    pub fn note_joining(&mut self, worker: &str) {
        if !self.replays(6) {
            self.memos.roster_changes.push((worker.into(), RosterStep::Joined));
        }
    }

    fn note_service(&mut self, worker: String, is_in: bool) {
        let step = match is_in {
            true if self.memos.retired.remove(&worker) => RosterStep::Joined,
            true => RosterStep::Returned,
            false => RosterStep::Left,
        };
        self.memos.roster_changes.push((worker.clone(), step));
        self.remember([Fact::InService(worker, is_in)]);
    }

    pub fn recall_service(&mut self, worker: String, is_in: bool) {
        if self.memos.doubt.is_some() {
            self.memos.witnesses.recalled.insert(worker, is_in);
        }
    }

    pub fn dismiss_witnesses(&mut self) {
        for (worker, was_in) in std::mem::take(&mut self.memos.witnesses).recalled {
            if self.is_in_service(&worker) != was_in {
                self.note_service(worker, !was_in);
            }
        }
    }

    pub fn call_witnesses(&mut self) {
        if !self.replays(6) {
            self.memos.witnesses.counted = self.witnesses().cloned().collect();
            self.memos.witnesses.epochs.insert(self.id_offset);
        }
    }

    pub fn note_drained_witness(&mut self, worker: &str, is_draining: bool) {
        match is_draining && self.memos.doubt.is_some() && !self.replays(6) {
            true => self.memos.witnesses.given_up.insert(worker.into()),
            false => self.memos.witnesses.given_up.remove(worker),
        };
    }
}
