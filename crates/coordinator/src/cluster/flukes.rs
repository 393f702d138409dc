//! How far a failure of the network is to be believed.
//!
//! To find a link cut, or a worker unreachable, is to throw work away. On a network that loses packets some calls fail by
//! chance, and among thousands some fail several times in a row. Such a *fluke* is known by the success that follows it.
//! Each verdict therefore takes well more failures than the longest recent fluke has had, and one that proves wrong makes
//! the next harder to reach. A link that is simply cut has no flukes, and so is found as quickly as ever.

use crate::tuning::*;
use sluice_protocol::Time;

#[derive(Default)]
pub(super) struct Flukes {
    /// The most failures in a row that a success has followed, and when that last was.
    longest: u32,
    seen: Time,
}

impl Flukes {
    /// The length of the longest recent one.
    pub fn level(&self, now: Time) -> u32 {
        let faded = (now - self.seen).as_secs() / FLUKE_FADES.as_secs();
        u64::from(self.longest).saturating_sub(faded) as u32
    }

    /// A success has followed so many failures.
    pub fn note(&mut self, now: Time, failures: u32) {
        if failures > 0 && failures >= self.level(now) {
            (self.longest, self.seen) = (failures.min(LONGEST_FLUKE), now);
        }
    }

    /// A success has ended a verdict that was reached at this time. The many links of one short cut count once.
    pub fn note_overturned(&mut self, now: Time, reached: Time, level_then: u32) {
        if now - reached < SHORTEST_TRUE_CUT {
            self.note(now, level_then + 1);
        }
    }

    /// So many calls in a row must fail for a link to be cut.
    pub fn failures_for_a_cut(&self, now: Time) -> u32 {
        2 + 2 * self.level(now)
    }
}
