//! Transfers that nobody waits for give way when a user begins to wait: for a job, a request or loans.
//!
//! They are those of the flows of [`IDLE_PRIORITY`]. One may hold two ports for seconds, which is
//! longer than a small job or a look-up takes. So they are suspended, and rest until nobody waits any more, or until
//! all have waited for [`YIELD_FOR`]. However many users come, a turn of [`UNHURRIED_TURN`] is never further off than that.
//! So they keep moving in a cluster that is never idle. No copy that guards data is among them.
//!
//! Their ends are sound, and say when they have stopped. So their slots need not wait for the leases to end.

use super::{GracePeriod, Phase, SlotTable, Transfer};
use crate::tuning::{UNHURRIED_TURN, YIELD_FOR};
use crate::{Batch, Flow, IDLE_PRIORITY, NodeId, Route};
use sluice_protocol::{Purpose, Time, TransferId};

pub(super) struct Yielding {
    /// Whether the unhurried transfers rest, and since when they have or have not.
    is_on: bool,
    since: Time,
    /// When they go on, whoever waits.
    next_turn: Time,
    /// While anybody waits, when the latest began to.
    awaited_since: Option<Time>,
    /// Whether somebody has begun to wait since the last review.
    has_newcomer: bool,
}

impl Yielding {
    pub fn new(now: Time) -> Yielding {
        let next_turn = now + YIELD_FOR;
        Yielding { is_on: false, since: now, next_turn, awaited_since: None, has_newcomer: false }
    }
}

impl SlotTable {
    fn is_unhurried(&self, route: Route) -> bool {
        match route.purpose {
            // Jobs share the broadcast of an attachment, so one may be waiting for it.
            Purpose::Broadcast => false,
            _ => self.queue.priority_of(route.flow) == Some(IDLE_PRIORITY),
        }
    }

    fn is_awaited(&self, flow: Flow) -> bool {
        match flow {
            Flow::Job(_) => self.queue.priority_of(flow) != Some(IDLE_PRIORITY),
            Flow::Request(node, _) | Flow::Loans(node) => node.is_client(),
            Flow::Repair | Flow::SpareRuns => false,
        }
    }

    pub(super) fn note_opened(&mut self, flow: Flow) {
        self.yielding.has_newcomer |= self.is_awaited(flow);
    }

    /// Has them give way, or go on.
    pub(super) fn review_yielding(&mut self, now: Time) {
        let does_any_wait = self.flows().any(|flow| self.is_awaited(flow));
        let Yielding { is_on, since, next_turn, awaited_since, has_newcomer } = &mut self.yielding;
        let was_idle = awaited_since.is_none();
        let latest = std::mem::take(has_newcomer).then_some(now).or(*awaited_since);
        *awaited_since = latest.filter(|_| does_any_wait);
        if !*is_on && now - *since >= UNHURRIED_TURN {
            *next_turn = now + YIELD_FOR;
        }
        let until = *next_turn;
        let is_due = awaited_since.is_some_and(|began| now < until.min(began + YIELD_FOR));
        if is_due == *is_on {
            return;
        }
        (*is_on, *since) = (is_due, now);
        if !is_due {
            return self.queue.end_rests_until(until, now);
        }
        let must_yield = |Transfer { batch, phase, .. }: &Transfer| {
            self.is_unhurried(batch.route)
                // A job that is running may have asked for it.
                && (was_idle || batch.route.purpose != Purpose::SpareRun)
                && self.can_resume(batch.route)
                && !matches!(phase, Phase::Drained)
        };
        for id in self.select(must_yield) {
            let batch = self.suspend(now, id);
            self.queue.rest(batch, until);
            self.grace_periods.last_mut().expect("it had not drained").has_yielded = true;
        }
        // Those that had no grant have sent nothing.
        self.end_grace_periods(|grace| grace.has_yielded && grace.chain.is_none());
    }

    /// Ends the transfers of an idle flow that is being closed. Afterwards nothing would tell that they must give way.
    pub(super) fn stop_if_unhurried(&mut self, now: Time, flow: Flow) {
        let must_stop = |Transfer { batch: Batch { route, .. }, phase, .. }: &Transfer| {
            route.flow == flow
                && self.is_unhurried(*route)
                && matches!(phase, Phase::Granted { .. })
        };
        for id in self.select(must_stop) {
            self.abort(now, id);
            self.grace_periods.last_mut().expect("it had not drained").has_yielded = true;
        }
    }

    /// Returns a batch whose turn has come, unless it has to rest.
    pub(super) fn unless_yielding(&mut self, batch: Batch) -> Option<Batch> {
        // While there are jobs, it is they that ask for these.
        if batch.route.purpose == Purpose::SpareRun {
            return Some(batch);
        }
        if !self.yielding.is_on || !self.is_unhurried(batch.route) {
            return Some(batch);
        }
        self.queue.rest(batch, self.yielding.next_turn);
        None
    }

    /// A sender has reset its connection, and its port is empty. Only what the switch has queued can still cross.
    pub(super) fn sender_stopped(&mut self, now: Time, sender: NodeId, id: TransferId) {
        let is_this = |grace: &GracePeriod| {
            grace.has_yielded && (grace.transfer, grace.route.from.node) == (id, sender)
        };
        if let Some(index) = self.grace_periods.iter().position(is_this) {
            let GracePeriod { claim, until, .. } = self.grace_periods[index];
            let drained = now + (self.margin(claim) - self.lease.socket_limits.user_timeout);
            self.grace_periods[index].until = until.min(drained);
        }
    }

    /// A receiver got the last byte before it was told to give way.
    pub(super) fn drained_meanwhile(&mut self, receiver: NodeId, id: TransferId) {
        self.end_grace_periods(|grace| {
            grace.has_yielded && (grace.transfer, grace.route.to.node) == (id, receiver)
        });
    }
}
