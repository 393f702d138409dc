//! Whether the leader's thread has time to serve the workers' sessions itself.
//!
//! Handing a message to another thread and waking that costs about as much as the message does. So the
//! sessions use their own threads only while the leader's would be too busy. The server and the simulator
//! both decide that here.

use sluice_protocol::Time;
use std::time::Duration;

/// The thread's load is judged over spans of at least this length.
const SPAN: Duration = Duration::from_millis(200);
/// It is too busy if it has used more than this part of a span...
const MAX_LOAD_WITH_SESSIONS: f64 = 0.8;
/// ...or this part without the sessions, which take about twice as long as the decisions.
const MAX_LOAD_ALONE: f64 = 0.25;
/// It is also too busy if it has not come to a tick for this long.
const MAX_TICK_GAP: Duration = Duration::from_millis(125);
/// The sessions then stay away for at least this long, since moving them has a cost too.
const MIN_ABSENCE: Duration = Duration::from_secs(1);

/// Follows the load of the leader's thread.
#[derive(Default)]
pub struct SpareTime {
    /// When the present span began, and the thread's processor time by then.
    span: (Time, Duration),
    last_tick: Time,
    busy_until: Time,
}

impl SpareTime {
    /// Takes in, at each tick, how much processor time the thread has used so far.
    pub fn tick(&mut self, now: Time, used: Duration) {
        let (began, used_before) = self.span;
        let most = if began < self.busy_until { MAX_LOAD_ALONE } else { MAX_LOAD_WITH_SESSIONS };
        let is_late = now - std::mem::replace(&mut self.last_tick, now) > MAX_TICK_GAP;
        if is_late || used.saturating_sub(used_before) > (now - began).max(SPAN).mul_f64(most) {
            self.busy_until = now + MIN_ABSENCE;
        }
        if now - began >= SPAN {
            self.span = (now, used);
        }
    }

    /// Until when the sessions may use the thread, unless a further tick says otherwise.
    pub fn until(&self) -> Time {
        if self.last_tick < self.busy_until { Time(0) } else { self.last_tick + MAX_TICK_GAP }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_leave_a_busy_thread_and_return_only_when_they_would_fit() {
        let (mut spare, mut now, mut used) = (SpareTime::default(), Time(0), Duration::ZERO);
        let mut has_time_at = |(load, gap_ms)| {
            let gap = Duration::from_millis(gap_ms);
            for _ in 0..40 {
                (now, used) = (now + gap, used + gap.mul_f64(load));
                spare.tick(now, used);
            }
            spare.until() > now
        };
        let phases = [(0.7, 50), (0.9, 50), (0.3, 50), (0.2, 50), (0.7, 50), (0.0, 200)];
        assert_eq!(phases.map(&mut has_time_at), [true, false, false, true, true, false]);
    }
}
