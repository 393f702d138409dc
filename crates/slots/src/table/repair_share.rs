//! Keeps repair's share of the slots where transfers are too long for fair queuing to do so.
//!
//! A long copy gives way after a turn if others wait for it. A job's long transfer does the same when repair has
//! had no slot for a while. Both go on later from where they were.

use super::{Phase, SlotTable, Transfer};
use crate::tuning::{COPY_TURN, REPAIR_PATIENCE};
use crate::{Batch, Flow};
use sluice_protocol::{Purpose, Time, TransferId};

impl SlotTable {
    pub(super) fn end_turns(&mut self, now: Time) {
        let copies = self.select(|transfer| self.has_had_its_turn(now, transfer));
        for id in copies.into_iter().chain(self.hindrance_to_repair(now)) {
            self.give_way(now, id);
            self.grace_periods.last_mut().expect("it had not drained").has_yielded = true;
        }
    }

    fn has_had_its_turn(&self, now: Time, transfer: &Transfer) -> bool {
        let Transfer { batch: Batch { route, .. }, claim, user, phase, since, .. } = *transfer;
        // While stand-ins have every booking, nothing else can even become ready.
        let shuts_others_out = || {
            let total = self.admission.limits(self.topology.slots()).total;
            claim.trunks().any(|link| self.trunks.is_booked_up(&self.topology, link, total))
                && self.queue.waiting_users().any(|other| other != user)
        };
        // Nor can it while one that waits for this slot has its port.
        let holds_up_a_port = || {
            let mut ready = self.ready.iter().filter_map(|(id, _)| self.transfers.get(id));
            ready.any(|waiting| self.queue.is_wanted_by_others(user, waiting.batch.route))
        };
        // Stand-ins that took turns with each other would all end late.
        let holds_up_others = || {
            self.ready.iter().any(|(_, flow)| *flow != route.flow)
                || self.queue.is_wanted_by_others(user, route)
                || shuts_others_out()
                || holds_up_a_port()
                || !transfer.batch.is_pressing && self.does_a_last_copy_wait()
        };
        route.takes_turns()
            && matches!(phase, Phase::Granted { .. })
            && now - since > COPY_TURN
            && self.is_in_the_way(transfer)
            && (route.purpose == Purpose::ThirdCopy || holds_up_others())
    }

    fn does_a_last_copy_wait(&self) -> bool {
        let mut ready = self.ready.iter().filter_map(|(id, _)| self.transfers.get(id));
        ready.any(|transfer| transfer.batch.is_pressing)
            || self.queue.queues_of(Flow::Repair).is_some_and(|queues| queues.has_pressing())
    }

    /// A job's transfer that has a port or a slot which repair has long waited for, and is not about to end.
    fn hindrance_to_repair(&mut self, now: Time) -> Option<TransferId> {
        let first_ready = self.ready.iter().position(|(_, flow)| *flow == Flow::Repair);
        let lacks_slot = first_ready.is_some();
        if !lacks_slot && self.queue.waiting_bytes(Flow::Repair) == 0
            || self.horizon(now).is_none()
            || self.crossing().any(|route| route.flow == Flow::Repair)
        {
            self.repair_served = now;
        }
        if now - self.repair_served <= REPAIR_PATIENCE {
            return None;
        } else if let Some(place) = first_ready {
            self.ready.make_contiguous()[..=place].rotate_right(1);
        }
        // One at a time, since that may be enough, and none while a broken transfer holds repair up anyway.
        let mut held = self.grace_periods.iter();
        if held.any(|grace| grace.has_yielded || self.queue.is_wanted_by(Flow::Repair, grace.route))
        {
            return None;
        }
        // If it has its ports, it waits only because too many others are ready.
        let lacks_port = self.transfers.values().any(|Transfer { batch, phase, .. }| {
            !matches!(phase, Phase::Drained) && self.queue.is_wanted_by(Flow::Repair, batch.route)
        });
        let is_connecting = self.transfers.values().any(|Transfer { batch, phase, .. }| {
            batch.route.flow == Flow::Repair && matches!(phase, Phase::Connecting)
        });
        let is_hindrance = |Transfer { batch, claim, phase, since, .. }: &Transfer| {
            let has_its_port = !lacks_slot && self.queue.is_wanted_by(Flow::Repair, batch.route);
            let is_in_the_way = match *phase {
                Phase::Ready => has_its_port || !(lacks_slot || lacks_port),
                Phase::Granted { received_bytes, .. } => {
                    let left_s =
                        batch.left_bytes().saturating_sub(received_bytes) / claim.weight.max(1);
                    (lacks_slot || has_its_port)
                        && now - *since > COPY_TURN
                        && left_s >= COPY_TURN.as_secs()
                }
                Phase::Connecting | Phase::Drained => false,
            };
            is_in_the_way
                && matches!(batch.route.flow, Flow::Job(_))
                && self.can_resume(batch.route)
        };
        self.select(is_hindrance).into_iter().min().filter(|_| !is_connecting)
    }
}
