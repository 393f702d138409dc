//! Transfers that nobody waits for give way when a job begins.
//!
//! They are the third copies, the stand-ins, and the flows of [`IDLE_PRIORITY`]. One may hold two ports for seconds, which is
//! as long as a small job takes. So they are suspended, and rest until no job is left or for [`YIELD_FOR`].
//! That limit keeps them moving in a cluster that is never idle, and a repair may be waiting behind one.
//!
//! Their senders are sound, and say when they have stopped. So their slots need not wait for the leases to end.

use super::{GracePeriod, Phase, SlotTable, Transfer};
use crate::tuning::YIELD_FOR;
use crate::{Batch, Flow, IDLE_PRIORITY, NodeId, Route};
use sluice_protocol::{Purpose, Time, TransferId};

impl SlotTable {
    fn is_unhurried(&self, route: Route) -> bool {
        match route.purpose {
            Purpose::ThirdCopy | Purpose::StandIn => true,
            // Jobs share the broadcast of an attachment, so one may be waiting for it.
            Purpose::Broadcast => false,
            _ => self.queue.priority_of(route.flow) == Some(IDLE_PRIORITY),
        }
    }

    /// Has them give way to the first job, or go on after the last.
    pub(super) fn review_yielding(&mut self, now: Time) {
        let is_job = |flow| {
            matches!(flow, Flow::Job(_)) && self.queue.priority_of(flow) != Some(IDLE_PRIORITY)
        };
        let has_jobs = self.flows().any(is_job);
        if let Some(until) = self.yields_until.take_if(|_| !has_jobs) {
            self.queue.end_rests_until(until, now);
        } else if has_jobs && self.yields_until.is_none() {
            let until = *self.yields_until.insert(now + YIELD_FOR);
            let must_yield = |Transfer { batch, phase, .. }: &Transfer| {
                self.is_unhurried(batch.route)
                    && self.can_resume(batch.route)
                    && !matches!(phase, Phase::Drained)
            };
            for id in self.select(must_yield) {
                let batch = self.suspend(now, id);
                self.queue.rest(batch, until);
                self.grace_periods.last_mut().expect("it had not drained").has_yielded = true;
            }
        }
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
    pub(super) fn unless_yielding(&mut self, now: Time, batch: Batch) -> Option<Batch> {
        // While there are jobs, it is they that ask for these.
        if batch.route.purpose == Purpose::SpareRun {
            return Some(batch);
        }
        let Some(until) =
            self.yields_until.filter(|until| now < *until && self.is_unhurried(batch.route))
        else {
            return Some(batch);
        };
        self.queue.rest(batch, until);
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
}
