//! Other ways to decide who sends when, to compare ours with.
//!
//! A rival replaces only the leader's admission of transfers: the job, the map and reduce code and the
//! exchange stay the same. Rivals are linked into the lab alone, so the shipped scheduler cannot run one.

use clap::ValueEnum;
use serde::Serialize;

/// Who may send when.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// The shipped scheduler: a freed slot is refilled at once.
    #[value(alias = "slots")]
    Planned,
    /// As many transfers as slots, and no more until all of those have ended.
    Rounds,
    /// Each receiver fetches from five senders at a time, as Hadoop's reducers do.
    Pull,
    /// Every transfer at once.
    Flood,
}

impl Policy {
    pub(crate) fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }

    pub(crate) fn keeps_to_slots(self) -> bool {
        matches!(self, Policy::Planned | Policy::Rounds)
    }
}
