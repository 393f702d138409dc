//! The leader's own lapses: times when it stood still, or was behind with its messages.
//!
//! Every timeout measures the leader as much as the node that it waits for. Were the nodes blamed,
//! the leader would have their work to arrange anew, and would fall further behind. So after a lapse
//!
//! - its span counts toward no session's timeout, and the nodes are sent a heartbeat unasked, since
//!   theirs may be waiting behind other messages;
//! - the transfers and calls that were under way say nothing about their ends or their links;
//! - workers that have given the leader up are not unsteady, and jobs wait for them to call again.

use super::Cluster;
use crate::tuning::REJOIN_TIME;
use sluice_protocol::{FromLeader, HEARTBEAT_INTERVAL, SESSION_TIMEOUT, Time};
use std::ops::Range;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Lapses {
    latest: Option<Range<Time>>,
    /// The latest that was so long that workers may have ended their sessions.
    long: Option<Range<Time>>,
    /// When all nodes were last sent a heartbeat.
    reassured: Time,
}

impl Cluster {
    /// The leader has been held up for this span until now.
    pub fn note_lapse(&mut self, now: Time, span: Duration) {
        let began = Time(now.0.saturating_sub(span.as_micros() as u64));
        let earlier = self.lapses.latest.take().filter(|earlier| earlier.end >= began);
        let (began, noted) = earlier.map_or((began, began), |earlier| (earlier.start, earlier.end));
        self.sessions.excuse_silence(now, now - noted);
        self.table.note_lapse(now);
        self.lapses.latest = Some(began..now);
        if now - began > SESSION_TIMEOUT - 2 * HEARTBEAT_INTERVAL {
            self.lapses.long = Some(began..now);
        }
        if now - began.max(self.lapses.reassured) >= HEARTBEAT_INTERVAL {
            self.lapses.reassured = now;
            for node in self.sessions.owed_a_heartbeat(now) {
                self.send(node, FromLeader::Heartbeat);
            }
        }
    }

    /// Messages are queueing for the leader, though not for so long that anything would time out.
    pub fn note_queue(&mut self, now: Time) {
        self.table.pause_timing(now + HEARTBEAT_INTERVAL);
    }

    /// Whether the leader has had a lapse since then.
    pub(super) fn has_lapsed_since(&self, time: Time) -> bool {
        self.lapses.latest.as_ref().is_some_and(|lapse| lapse.end > time)
    }

    /// Whether some worker is away that may only have given up on a silent leader.
    pub fn awaits_rejoins(&self) -> bool {
        let recent = self.lapses.long.as_ref().filter(|lapse| self.now < lapse.end + REJOIN_TIME);
        recent.is_some_and(|lapse| {
            self.workers.iter().any(|(_, worker)| !worker.up && worker.since > Some(lapse.start))
        })
    }
}
