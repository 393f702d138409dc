//! How the slots' time is spent: histograms for the operator, and for planners what a short transfer costs.

use super::*;
use sluice_protocol::SlotTimes;

/// A transfer whose bytes need longer tells more of its ports' true rate than of its overhead.
const SHORT_TRANSFER: Duration = Duration::from_millis(1);
/// One stalled transfer counts for no more than this.
const LONGEST_OVERHEAD: Duration = Duration::from_millis(250);
/// The overhead is known after so many transfers, and is the mean of about so many of the latest.
const OVERHEAD_SAMPLES: f64 = 500.0;
const OVERHEAD_SAMPLES_KEPT: f64 = 20_000.0;

#[derive(Default)]
pub(super) struct Timing {
    times: SlotTimes,
    /// The busy slots, as last counted.
    busy: usize,
    /// When each slot fell free that bytes have been waiting for ever since, the oldest first.
    freed: VecDeque<Time>,
    pub overhead: Overhead,
}

/// How long the latest short transfers have had their slots besides the time that their bytes need.
#[derive(Default)]
pub(super) struct Overhead {
    /// Both sums fade as transfers are added.
    seconds: f64,
    transfers: f64,
}

impl Overhead {
    /// So many transfers, one right after another, have had a slot for `held` in all, of which their bytes needed `needed`.
    pub fn observe(&mut self, transfers: usize, held: Duration, needed: Duration) {
        let transfers = transfers as f64;
        if needed > SHORT_TRANSFER.mul_f64(transfers) {
            return;
        }
        let kept = (-transfers / OVERHEAD_SAMPLES_KEPT).exp();
        let seconds = held.saturating_sub(needed).min(LONGEST_OVERHEAD.mul_f64(transfers));
        self.seconds = kept * self.seconds + seconds.as_secs_f64();
        self.transfers = kept * self.transfers + transfers;
    }

    fn mean(&self) -> Option<Duration> {
        (self.transfers >= OVERHEAD_SAMPLES)
            .then(|| Duration::from_secs_f64(self.seconds / self.transfers))
    }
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

    /// What a short transfer of a shuffle costs its slot besides its bytes, once this term has had enough of them.
    pub fn transfer_overhead(&self) -> Option<Duration> {
        self.timing.overhead.mean()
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
    fn the_overhead_is_that_of_many_short_transfers() {
        let (mut overhead, ms) = (Overhead::default(), Duration::from_millis);
        overhead.observe(100, ms(550), ms(50));
        assert_eq!(overhead.mean(), None);
        overhead.observe(1000, ms(90_000), ms(5000));
        overhead.observe(900, ms(4950), ms(450));
        assert_eq!(overhead.mean().map(|mean| (mean.as_secs_f64() * 1e4).round()), Some(50.0));
    }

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
