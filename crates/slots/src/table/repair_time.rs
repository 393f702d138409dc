//! Shares the slots' time between repair and the users whose transfers are short.
//!
//! A job is a chain of steps that each need every port for a moment, whereas repair always has a long copy waiting. If
//! the two only took turns, each step would wait for a turn of some copy. So repair has an account of time, which grows
//! while it holds more than half of what it could use, and shrinks while it holds less.
//!
//! | repair | and so |
//! |---|---|
//! | has had its half | It stands back. It gives up the ports that short transfers wait for, and the slots that they need beyond its half. |
//! | is *owed* time | Its copies go before all other transfers until it has made that up. |
//!
//! In either case it leaves a lane of a few slots free while short transfers come, so that most of them need not
//! wait for a copy to stop. See `journal/sharing-time-with-repair.md`.

use super::{Phase, SlotTable, Transfer};
use crate::chain::lasts_ms;
use crate::claim::Loads;
use crate::ports::PortSet;
use crate::room::BookedUp;
use crate::tuning::*;
use crate::{Flow, Link, Topology};
use sluice_protocol::{End, Time, TransferId};
use std::time::Duration;

#[derive(Default)]
pub(super) struct RepairTime {
    /// By how many seconds of all that it could use repair is ahead of its half.
    lead_s: f64,
    /// If it is owed time, for how long it has been making that up.
    owed: Option<Duration>,
    lane_until: Time,
}

impl RepairTime {
    pub fn is_owed(&self) -> bool {
        self.owed.is_some()
    }

    /// Repair has held this part of what it could use for so long.
    fn count(&mut self, part: f64, span: Duration) {
        let lead_s = self.lead_s + (part - 0.5) * span.as_secs_f64();
        self.lead_s = lead_s.clamp(-MAX_REPAIR_DEBT_S, MAX_REPAIR_LEAD_S);
        match &mut self.owed {
            None if lead_s <= -MAX_REPAIR_DEBT_S => self.owed = Some(Duration::ZERO),
            Some(spent) if part > 0.0 => {
                *spent += span;
                // What it could use is only estimated, so it may never get its half of that.
                if lead_s >= 0.0 || *spent >= MAX_MAKING_UP {
                    (self.lead_s, self.owed) = (lead_s.max(0.0), None);
                }
            }
            _ => {}
        }
    }

    /// The most that repair may book of a trunk while the lane is open.
    fn allowance(&self, topology: &Topology, link: Link) -> u64 {
        let (capacity, slot) = (topology.capacity(link), topology.full_rate());
        let lane = capacity.div_ceil(slot * LANE_SLOT_IN) * slot;
        // Beside a wide lane it could never make up what it is owed.
        match self.is_owed() && lane > capacity / 4 {
            true => capacity,
            false => capacity.saturating_sub(lane).max(slot),
        }
    }
}

impl SlotTable {
    /// Brings repair's account up to date, and has its copies stand back if they have had their half.
    pub(super) fn share_time(&mut self, now: Time, span: Duration) {
        if self.queue.take_news_of_short_batches() {
            self.repair_time.lane_until = now + LANE_LASTS;
        }
        let usable = self.usable_by_repair();
        if usable == 0.0 {
            (self.repair_time.lead_s, self.repair_time.owed) = (0.0, None);
        } else if self.horizon(now).is_some() {
            let part = self.held_by_repair() as f64 / usable;
            self.repair_time.count(part.min(1.0), span);
        }
        self.queue.is_repair_owed = self.repair_time.is_owed();
        if usable > 0.0 && !self.repair_time.is_owed() {
            self.stand_back(now);
        }
    }

    fn copies(&self) -> impl Iterator<Item = (TransferId, &Transfer)> {
        let is_copy = |transfer: &Transfer| {
            transfer.batch.route.flow == Flow::Repair && !matches!(transfer.phase, Phase::Drained)
        };
        self.transfers.iter().map(|(id, copy)| (*id, copy)).filter(move |(_, copy)| is_copy(copy))
    }

    /// About how many bytes a second repair could move if it were alone.
    fn usable_by_repair(&self) -> f64 {
        let (mut out_of, mut into) = self.queue.ports_awaited_by(Flow::Repair);
        for (_, copy) in self.copies() {
            out_of.set(copy.claim.from, true);
            into.set(copy.claim.to, true);
        }
        if out_of.is_empty() {
            return 0.0;
        }
        let rate = |ports: &PortSet| ports.iter().map(|port| self.topology.port_rate(port)).sum();
        self.topology.switch().capacity().min(u64::min(rate(&out_of), rate(&into)) as f64)
    }

    /// The weight of the slots that it holds, which takes in those of copies that are stopping.
    pub(crate) fn held_by_repair(&self) -> u64 {
        let chains = self.chains.values().filter(|chain| chain.route.flow == Flow::Repair);
        chains.map(|chain| chain.claim.weight).sum()
    }

    /// What its copies have of the trunks, be they prepared or granted.
    fn booked_by_repair(&self) -> Loads {
        let mut booked = Loads::default();
        let chains = self.chains.values().filter(|chain| chain.route.flow == Flow::Repair);
        chains.for_each(|chain| booked.add(chain.claim));
        let prepared = self.copies().filter(|(_, copy)| !copy.is_granted());
        prepared.for_each(|(_, copy)| booked.add(copy.claim));
        booked
    }

    /// The trunks on which repair would enter the lane, if that is open and repair has a batch waiting.
    pub(super) fn closed_to_repair(&self, now: Time) -> Option<BookedUp> {
        if now >= self.repair_time.lane_until || self.queue.waiting_bytes(Flow::Repair) == 0 {
            return None;
        }
        let (topology, booked) = (&self.topology, self.booked_by_repair());
        let is_closed = |link| booked.on(link) >= self.repair_time.allowance(topology, link);
        Some(BookedUp::such_that(topology, is_closed))
    }

    /// Whether the transfer with this id, which is ready, is short and somebody waits for it.
    fn is_short(&self, id: TransferId, flow: Flow) -> bool {
        let is_short = |transfer: &Transfer| self.queue.is_short(&transfer.batch);
        // A sweep is no transfer of its own.
        self.queue.is_users(flow) && self.transfers.get(&id).is_none_or(is_short)
    }

    fn stand_back(&mut self, now: Time) {
        let (out_of, into) = self.queue.keep_repair_back();
        let is_lane_open = now < self.repair_time.lane_until;
        if !is_lane_open && out_of.is_empty() {
            return;
        }
        // What the short transfers that are ready need of the trunks, less what is being freed for them.
        let mut lacking = Loads::default();
        for &(id, _) in self.ready.iter().filter(|(id, flow)| self.is_short(*id, *flow)) {
            lacking.add(self.claim_of_ready(id).0);
        }
        let (mut booked, mut freed) = (self.booked_by_repair(), Loads::default());
        for grace in &self.grace_periods {
            if grace.route.flow == Flow::Repair && grace.has_yielded && grace.chain.is_some() {
                freed.add(grace.claim);
            }
        }
        // Those that have no slot go first, and then those that were begun last.
        let mut copies = Vec::from_iter(self.copies().map(|(id, copy)| (!copy.is_granted(), id)));
        copies.sort_unstable();
        for (_, id) in copies.into_iter().rev() {
            let (copy, topology) = (&self.transfers[&id], &self.topology);
            let claim = copy.claim;
            let is_in_lane =
                |link| booked.on(link) >= self.repair_time.allowance(topology, link) + claim.weight;
            let is_beyond_half = |link| {
                let kept = booked.on(link).saturating_sub(freed.on(link));
                lacking.on(link) > freed.on(link) && kept > topology.capacity(link) / 2
            };
            let wanted = [(End::Sender, &out_of), (End::Receiver, &into)].into_iter();
            let wanted = wanted.filter(|(end, ports)| ports.contains(claim.port(*end)));
            let has_port = wanted.clone().next().is_some();
            if !copy.is_granted() {
                if has_port || is_lane_open && claim.trunks().any(is_in_lane) {
                    booked.remove(claim);
                    self.put_off(now, id);
                }
            } else if copy.may_be_cut_short(now) && (has_port || claim.trunks().any(is_beyond_half))
            {
                freed.add(claim);
                self.put_off(now, id);
                for (end, _) in wanted {
                    self.queue.note_given_up(end, claim.port(end), now + GIVEN_UP_FOR);
                }
            }
        }
    }

    /// Suspends a copy, which goes on as soon as repair may have its ports again.
    fn put_off(&mut self, now: Time, id: TransferId) {
        let batch = self.suspend(now, id);
        self.queue.queues(batch.route).expect("repair's flow stays open").put_back(batch);
        self.grace_periods.last_mut().expect("it had not drained").has_yielded = true;
        // One that had no grant has sent nothing.
        self.end_grace_periods(|grace| grace.transfer == id && grace.chain.is_none());
    }
}

impl Transfer {
    fn is_granted(&self) -> bool {
        matches!(self.phase, Phase::Granted { .. })
    }

    /// Whether it has got somewhere, and would not end in the time that it takes to stop.
    fn may_be_cut_short(&self, now: Time) -> bool {
        let Phase::Granted { received_bytes, progressed, .. } = self.phase else { return false };
        let left_bytes = self.batch.left_bytes().saturating_sub(received_bytes);
        let left = Duration::from_millis(lasts_ms(left_bytes, self.claim.weight.max(1)));
        received_bytes > 0 && progressed + left > now + STOPPING_TIME
    }
}
