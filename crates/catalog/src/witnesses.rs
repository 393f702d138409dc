//! Whose word ends the [`Doubt`](crate::Doubt) about the rights.
//!
//! That is fixed when the doubt arises. Neither a further restart nor a drain makes a worker's word count for more.

use super::MetaState;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// It is empty while there is no doubt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witnesses {
    /// The workers that counted when the doubt arose.
    counted: BTreeSet<String>,
    /// Those that an operator has drained since.
    given_up: BTreeSet<String>,
    /// The epochs that have begun since.
    epochs: BTreeSet<u64>,
}

impl MetaState {
    /// The workers of which most must store a withdrawal, and half must be heard after a cold start. Drained
    /// ones are left out, unless there are no others or they were drained during the doubt.
    pub fn witnesses(&self) -> impl Iterator<Item = &String> {
        let stays = |name: &String| !self.draining.contains(name);
        let are_all_drained = !self.workers.iter().any(stays);
        let counted = &self.memos.witnesses.counted;
        self.workers
            .iter()
            .filter(move |name| are_all_drained || stays(name) || counted.contains(*name))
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
    pub(super) fn call_witnesses(&mut self) {
        if !self.replays(6) {
            self.memos.witnesses.counted = self.witnesses().cloned().collect();
            self.memos.witnesses.epochs.insert(self.id_offset);
        }
    }

    pub(super) fn note_drained_witness(&mut self, worker: &str, is_draining: bool) {
        match is_draining && self.memos.doubt.is_some() && !self.replays(6) {
            true => self.memos.witnesses.given_up.insert(worker.into()),
            false => self.memos.witnesses.given_up.remove(worker),
        };
    }
}
