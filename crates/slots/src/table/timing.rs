//! Histograms of how the slots' time is spent. No decision depends on them.

use super::*;
use sluice_protocol::SlotTimes;

#[derive(Default)]
pub(super) struct Timing {
    times: SlotTimes,
    /// The busy slots, as last counted.
    busy: usize,
    /// When each slot fell free that bytes have been waiting for ever since, the oldest first.
    freed: VecDeque<Time>,
}

impl Timing {
    pub fn transfer_ended(&mut self, took: Duration) {
        self.times.transfer.observe(took);
    }

    /// Notes how many slots are busy. This is called before and after each round of grants.
    pub fn count_busy(&mut self, now: Time, busy: usize) {
        self.freed.extend((busy..self.busy).map(|_| now));
        for freed in self.freed.drain(..busy.saturating_sub(self.busy).min(self.freed.len())) {
            self.times.idle.observe(now - freed);
        }
        self.busy = busy;
    }
}

impl SlotTable {
    /// The histograms of this term.
    pub fn times(&self) -> &SlotTimes {
        &self.timing.times
    }

    /// Notes a round of grants. A slot that nothing waits for is unneeded rather than idle.
    pub(super) fn time_grants(&mut self, now: Time) {
        self.timing.count_busy(now, self.chains.len() + self.sweeps.leased.len());
        if !self.timing.freed.is_empty()
            && self.connecting + self.ready.len() == 0
            && self.waiting_pairs() == 0
        {
            self.timing.freed.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_idle_from_its_release_until_the_next_grant() {
        let mut timing = Timing::default();
        for (now_us, busy) in [(0, 2), (1_000, 0), (1_050, 1), (6_000, 3)] {
            timing.count_busy(Time(now_us), busy);
        }
        let idle = timing.times.idle;
        assert_eq!((&idle.counts[..6], idle.sum_us), (&[1, 0, 0, 0, 1, 0][..], 5_050));
    }
}
