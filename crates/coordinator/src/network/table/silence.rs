//! Keeps the slot of a broken transfer while both of its ends are silent.
//!
//! An end that runs resets its connection when the lease ends. If neither does, the sender's kernel
//! sends all that it holds, and on a slow or lossy link that takes longer than the margin.

use super::*;
use crate::tuning::*;

impl SlotTable {
    /// Call this before each tick. `last_heard` says when a node last spoke, or nothing if it has
    /// closed its session, and with that all its connections.
    pub fn note_silence(&mut self, now: Time, last_heard: impl Fn(NodeId) -> Option<Time>) {
        let margin = self.lease.margin;
        for grace in &mut self.grace_periods {
            let is_silent = |end| last_heard(end).is_some_and(|it| it + margin < grace.until);
            grace.is_in_doubt = grace.chain.is_some()
                && !grace.route.is_loan()
                && now - grace.until < SILENT_ENDS_HOLD
                && grace.route.nodes().all(is_silent);
        }
    }
}
