//! Links that connect, and yet lose packets. No random number is drawn for them unless a scenario has some.

use crate::world::{World, ms};
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

/// What passes a link with a wrong MTU.
const SMALL_BYTES: u64 = 1000;

#[derive(Default)]
pub(crate) struct BadLinks {
    /// The pairs of nodes between which large packets are dropped, the lower first.
    pub narrow: BTreeSet<(usize, usize)>,
    /// The part of its packets that every link between nodes loses. Sessions lose none.
    pub loss: f64,
}

impl World {
    fn is_narrow(&self, [a, b]: [usize; 2]) -> bool {
        self.transfers.bad_links.narrow.contains(&(a.min(b), a.max(b)))
    }

    fn loses_packet(&mut self) -> bool {
        self.transfers.bad_links.loss > 0.0 && self.rng.random_bool(self.transfers.bad_links.loss)
    }

    /// How much longer a call takes for the packets that are sent again, if it gets through at all.
    pub fn time_lost_in_call(&mut self, ends: [usize; 2], is_full: bool) -> Option<Duration> {
        let mut lost = Duration::ZERO;
        // TCP waits longer for the two packets that open a connection.
        for first_wait in
            [1000, 1000, 200, 200, 200, 200].into_iter().take(if is_full { 6 } else { 4 })
        {
            let mut wait = ms(first_wait);
            while self.loses_packet() {
                (lost, wait) = (lost + wait, (2 * wait).min(ms(60_000)));
            }
        }
        (!is_full || !self.is_narrow(ends)).then_some(lost)
    }

    /// Whether a sender's kernel gives up on the next write of a transfer of this size.
    pub fn breaks_on_a_bad_link(&mut self, ends: [usize; 2], bytes: u64) -> bool {
        bytes > SMALL_BYTES && self.is_narrow(ends) || self.loses_packet()
    }
}
