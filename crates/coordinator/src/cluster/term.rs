//! A leader's term: when it began, and the ids that only it may give out.

use crate::tuning::{QUIET_PERIOD, SETTLE};
use sluice_protocol::{Term, Time};
use std::ops::RangeInclusive;

/// An id is its leader's term, followed by this many bits of a counter, plus the offset of the
/// latest [`Change::ColdStart`](sluice_catalog::Change::ColdStart).
pub(super) const COUNTER_BITS: u32 = 40;

pub(super) struct Tenure {
    term: Term,
    /// When it began, and the wall clock then. Only reports depend on the wall clock.
    began: Time,
    began_unix_ms: u64,
    /// By then, every worker that could has had time to say what it holds.
    settles: Time,
    /// From the term's first id to the last that it has given out.
    ids: RangeInclusive<u64>,
}

impl Tenure {
    pub fn new(term: Term, id_offset: u64, now: Time, unix_ms: u64) -> Tenure {
        let first_id = id_offset + (term << COUNTER_BITS);
        let ids = first_id..=first_id;
        Tenure { term, began: now, began_unix_ms: unix_ms, settles: now + SETTLE, ids }
    }

    pub fn number(&self) -> Term {
        self.term
    }

    pub fn began(&self) -> Time {
        self.began
    }

    pub fn unix_ms(&self, now: Time) -> u64 {
        self.began_unix_ms + (now - self.began).as_millis() as u64
    }

    pub fn is_settled(&self, now: Time) -> bool {
        now >= self.settles
    }

    /// A worker has come back with jobs, so others may be close behind.
    pub fn settle_later(&mut self, now: Time) {
        self.settles = self.settles.max(now + QUIET_PERIOD);
    }

    pub fn first_id(&self) -> u64 {
        *self.ids.start()
    }

    pub fn last_id(&self) -> u64 {
        *self.ids.end()
    }

    /// The first of so many ids in a row that no leader has used or will use.
    pub fn fresh_ids(&mut self, count: u64) -> u64 {
        let first = self.last_id() + 1;
        self.ids = self.first_id()..=self.last_id() + count;
        first
    }
}
