//! Whose word ends the [`Doubt`](crate::Doubt) about the rights.
//!
//! That is fixed when the doubt arises. Neither a further restart nor a drain makes a worker's word count for more.

use crate::MetaState;
use serde::{Deserialize, Serialize};
use sluice_protocol::Fact;
use std::collections::{BTreeMap, BTreeSet};

/// It is empty while there is no doubt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witnesses {
    /// The workers that counted when the doubt arose.
    counted: BTreeSet<String>,
    /// Those that an operator has drained since.
    given_up: BTreeSet<String>,
    /// The epochs that have begun since.
    epochs: BTreeSet<u64>,
    /// Whether each worker was in service in the lost history, where that has changed it.
    recalled: BTreeMap<String, bool>,
}

/// How a worker has entered service, or left it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterStep {
    Joined,
    Left,
    /// It was drained before.
    Returned,
    /// It was drained before, and no longer counts even if all are.
    Retired,
}

#[derive(Default)]
struct Poll<'a> {
    roster: BTreeSet<&'a str>,
    lacking: BTreeSet<&'a str>,
}

impl<'a> Poll<'a> {
    fn add(&mut self, worker: &'a str, lacks: bool) {
        self.roster.insert(worker);
        self.lacking.extend(lacks.then_some(worker));
    }

    fn remove(&mut self, worker: &str) {
        self.roster.remove(worker);
        self.lacking.remove(worker);
    }
}

impl MetaState {
    /// The workers of which most must store a withdrawal, and half must be heard after a cold start. Drained
    /// ones are left out, unless there are no others or they were drained during the doubt.
    pub fn witnesses(&self) -> impl Iterator<Item = &String> {
        let stays = |name: &String| !self.draining.contains(name);
        let are_all_drained = !self.workers.iter().any(stays);
        let counted = &self.memos.witnesses.counted;
        let reserve = BTreeSet::from_iter(self.reserve().filter(|_| are_all_drained));
        self.workers
            .iter()
            .filter(move |name| reserve.contains(name) || stays(name) || counted.contains(*name))
    }

    /// The workers that count if all are drained.
    fn reserve(&self) -> impl Iterator<Item = &String> {
        let are_all_retired = self.workers.is_subset(&self.memos.retired);
        self.workers
            .iter()
            .filter(move |name| are_all_retired || !self.memos.retired.contains(*name))
    }

    /// Those of the lost history, as far as the workers have told it.
    pub fn recalled_witnesses(&self) -> impl Iterator<Item = &String> {
        let Witnesses { counted, given_up, recalled, .. } = &self.memos.witnesses;
        let stays = move |name: &String| {
            let is_own =
                || self.is_in_service(name) || counted.contains(name) && given_up.contains(name);
            recalled.get(name).copied().unwrap_or_else(is_own)
        };
        let (are_all_drained, mut retired) = (!self.workers.iter().any(stays), BTreeSet::new());
        for memo in if are_all_drained { &self.memos.latest[..] } else { &[] } {
            match &memo.fact {
                Fact::Retired(name) => _ = retired.insert(name),
                Fact::InService(name, true) => _ = retired.remove(name),
                _ => {}
            }
        }
        let counts =
            move |name: &&String| are_all_drained && !retired.contains(name) || stays(name);
        self.workers.iter().filter(counts)
    }

    pub fn is_in_service(&self, worker: &str) -> bool {
        self.workers.contains(worker) && !self.draining.contains(worker)
    }

    /// The workers that lack some memos, if they alone could end a later start's wait. That may have the present
    /// roster, or an earlier one of whose change it hears nothing. No start hears from a worker that is lost.
    pub fn half_that_lacks(
        &self,
        has_stored: impl Fn(&str) -> bool,
        is_lost: impl Fn(&str) -> bool,
    ) -> Option<Vec<&str>> {
        let (mut all, mut in_service) = (Poll::default(), Poll::default());
        for name in self.reserve() {
            all.add(name, !has_stored(name));
            if self.is_in_service(name) {
                in_service.add(name, !has_stored(name));
            }
        }
        let mut steps = self.memos.roster_changes.iter().rev();
        loop {
            let Poll { roster, lacking } =
                if in_service.roster.is_empty() { &all } else { &in_service };
            if !lacking.is_empty() && 2 * lacking.len() >= roster.len() {
                return Some(lacking.iter().copied().collect());
            }
            if steps.len() == self.memos.roster_changes.len() {
                let lost =
                    steps.clone().filter(|(name, step)| *step == RosterStep::Left && is_lost(name));
                lost.for_each(|(name, _)| _ = all.lacking.remove(name.as_str()));
            }
            match steps.next()? {
                (name, RosterStep::Left) => {
                    in_service.add(name, !has_stored(name) && !is_lost(name))
                }
                (name, RosterStep::Returned) => in_service.remove(name),
                (name, RosterStep::Retired) if self.workers.contains(name) => {
                    let has_left = |(other, step): &(String, RosterStep)| {
                        other == name && *step == RosterStep::Left
                    };
                    let is_given_up = is_lost(name) && steps.clone().any(has_left);
                    all.add(name, !has_stored(name) && !is_given_up)
                }
                (_, RosterStep::Retired) => {}
                (name, RosterStep::Joined) => {
                    [&mut all, &mut in_service].into_iter().for_each(|poll| poll.remove(name))
                }
            }
        }
    }

    /// Makes a change that may take a worker into service, or out of it.
    pub(crate) fn change_service(&mut self, worker: &str, change: impl FnOnce(&mut MetaState)) {
        let (was_in, is_new) = (self.is_in_service(worker), !self.workers.contains(worker));
        change(self);
        if self.is_in_service(worker) == was_in {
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

    /// Follows the leaving of the last worker in service. Those that were drained and switched off before could
    /// otherwise be half of a roster that never stores its next change.
    fn retire_gone_workers(&mut self, last: &str) {
        let gone = self.workers.iter().filter(|name| *name != last && self.workers.is_gone(name));
        let new = Vec::from_iter(gone.filter(|name| !self.memos.retired.contains(*name)).cloned());
        self.memos.retired.extend(new.iter().cloned());
        self.memos
            .roster_changes
            .extend(new.iter().map(|name| (name.clone(), RosterStep::Retired)));
        self.remember(new.into_iter().map(Fact::Retired));
    }

    pub(crate) fn note_joining(&mut self, worker: &str) {
        self.memos.roster_changes.push((worker.into(), RosterStep::Joined));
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

    /// A lost drain is not made again. It only tells whom to wait for.
    pub(crate) fn recall_service(&mut self, worker: String, is_in: bool) {
        if self.memos.doubt.is_some() {
            self.memos.witnesses.recalled.insert(worker, is_in);
        }
    }

    /// Follows the end of the doubt. To the workers, the lost history's roster changes into this one's.
    pub(crate) fn dismiss_witnesses(&mut self) {
        for (worker, was_in) in std::mem::take(&mut self.memos.witnesses).recalled {
            if self.is_in_service(&worker) != was_in {
                self.note_service(worker, !was_in);
            }
        }
    }

    /// Whether an operator has said that the doubt need not wait for this worker.
    pub fn is_given_up(&self, worker: &str) -> bool {
        self.memos.witnesses.given_up.contains(worker)
    }

    /// Whether this epoch is known to have come before the doubt. One of a lost history may have come after a
    /// worker had lost its disk.
    pub fn precedes_doubt(&self, epoch: u64) -> bool {
        self.earlier_epochs.contains(&epoch) && !self.memos.witnesses.epochs.contains(&epoch)
    }

    /// Follows a cold start.
    pub(crate) fn call_witnesses(&mut self) {
        self.memos.witnesses.counted = self.witnesses().cloned().collect();
        self.memos.witnesses.epochs.insert(self.id_offset);
    }

    pub(crate) fn note_drained_witness(&mut self, worker: &str, is_draining: bool) {
        match is_draining && self.memos.doubt.is_some() {
            true => self.memos.witnesses.given_up.insert(worker.into()),
            false => self.memos.witnesses.given_up.remove(worker),
        };
    }
}
