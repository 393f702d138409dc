//! Which side has the later word on a person or on a name, by the [events](CohortEvent) that only one of them has.

use crate::register::Register;
use sluice_protocol::{AttributedLane, CohortEvent, Grounds, Preview, Roll, Transcript};
use std::collections::BTreeSet;

impl Register {
    pub(super) fn side<'a>(&'a self, roll: &'a Roll) -> Side<'a> {
        Side { kind: Kind::Cohort, roll, events: &self.events }
    }

    pub(crate) fn note_readmission(&mut self, names: &BTreeSet<u64>) {
        let id = rand::random();
        self.events.extend(names.iter().map(|&name| CohortEvent::Readmission { name, id }));
    }

    pub(crate) fn note_relabel(&mut self, preview: &Preview) {
        if preview.moved > 0 {
            self.events.insert(CohortEvent::Relabel(rand::random()));
        }
    }

    /// Gives a register of version 8 its events. That counted each relabel among its consents.
    pub(crate) fn recover_events(&mut self) {
        let id = CohortEvent::OF_VERSION_8;
        let names = std::mem::take(&mut self.readmitted);
        self.events.extend(names.into_iter().map(|name| CohortEvent::Readmission { name, id }));
        if self.consents > 0 {
            self.events.insert(CohortEvent::PossibleRelabel(self.revision));
        }
    }
}

/// The names that some events readmit.
pub fn readmitted_in<'a>(events: impl IntoIterator<Item = &'a CohortEvent>) -> BTreeSet<u64> {
    let name = |event: &CohortEvent| match event {
        CohortEvent::Readmission { name, .. } => Some(*name),
        _ => None,
    };
    events.into_iter().filter_map(name).collect()
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    DataSet,
    Cohort,
}

#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub kind: Kind,
    pub roll: &'a Roll,
    pub events: &'a BTreeSet<CohortEvent>,
}

/// Whose name stands where one side gives some reads to another person than the other does.
#[derive(Clone, Copy, PartialEq)]
pub enum Precedence {
    /// It has relabelled, and the other has not heard of that.
    Own,
    /// Neither is known to have. A name that a sheet has settled stands, and any other gives way.
    Settled,
    /// Only the other has.
    Other,
}

impl Precedence {
    pub fn gives_up(self, lane: &AttributedLane) -> bool {
        self == Precedence::Other || self == Precedence::Settled && lane.grounds != Grounds::Settled
    }
}

impl<'a> Side<'a> {
    pub fn of(data_set: &'a Transcript) -> Side<'a> {
        Side { kind: Kind::DataSet, roll: &data_set.roll, events: &data_set.events }
    }

    /// The names that it has readmitted without the other's knowledge.
    pub fn readmitted_since(self, other: Side<'_>) -> BTreeSet<u64> {
        readmitted_in(self.events.difference(other.events))
    }

    pub fn precedence_over(self, other: Side<'_>) -> Precedence {
        let is_relabel = |event: &CohortEvent| matches!(event, CohortEvent::Relabel(_));
        let may_be_one = |event: &CohortEvent| matches!(event, CohortEvent::PossibleRelabel(_));
        let own = || self.events.difference(other.events);
        if own().any(is_relabel) {
            Precedence::Own
        } else if !own().any(may_be_one) && other.events.difference(self.events).any(is_relabel) {
            Precedence::Other
        } else {
            Precedence::Settled
        }
    }
}
