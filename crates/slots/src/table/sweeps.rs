//! Sweeps: one slot, leased to a receiver for the short shuffle transfers of many senders.
//!
//! A transfer of its own costs the leader up to seven messages, and a sweep of hundreds costs two. So a
//! flow's short transfers go in sweeps while the leader, and not the switch, would be their limit.
//!
//! A sweep waits for its slot like a transfer that is ready, and takes its *turns* from the queue only then. It
//! holds the slot and its receiver's port. The senders' ports are only *listed*: a sender may be in many sweeps, and
//! in transfers of its own, and sees to it that a turn has its port alone. It cannot do so for another process
//! on its machine or for a loan, so those wait until the port is listed no more.
//!
//! The slot is free when the receiver reports that no turn broke. Otherwise it is kept for the lease and the margin,
//! and then held as any other is (see `holds`). Without a report, every sender may be the one that still sends.
//!
//! A sweep finds no faults. A batch that fails in one gets a transfer of its own, which does.

use super::{SlotTable, holds};
use crate::chain::lasts_ms;
use crate::claim::Claim;
use crate::tuning::*;
use crate::{Action, Batch, Endpoint, NodeId, Outcome, Port, Route, SweptBatch, Topology};
use rustc_hash::FxHashMap;
use sluice_protocol::{Ask, AskedSegment, Purpose, Time, TransferId, TurnEnd};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Sweeps {
    /// Those that wait for a slot.
    pub waiting: FxHashMap<TransferId, Place>,
    pub leased: BTreeMap<TransferId, Leased>,
    /// By port.
    listings: Vec<Listing>,
}

/// What a sweep holds. Its route and its claim are those of one turn, and all turns have a like claim.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub route: Route,
    pub claim: Claim,
    pub since: Time,
}

pub(super) struct Leased {
    pub place: Place,
    /// When the lease and the margin are over.
    pub free_at: Time,
    /// Its turns, until they are settled. One whose sender has left has no items.
    batches: Vec<Batch>,
    /// The senders that may be using the slot.
    pub senders: Vec<Endpoint>,
    /// Whether one of those has not been heard since the end of the lease.
    pub is_a_sender_silent: bool,
    /// Whether something else has been stated of the network since, so that its turns may claim more.
    pub is_reshaped: bool,
}

/// A sender's port, as the sweeps see it.
#[derive(Clone, Copy, Default)]
struct Listing {
    /// How many sweeps list it.
    sweeps: u32,
    /// The worker that keeps their turns apart from its other transfers, while it can be counted on for that.
    keeper: Option<NodeId>,
    /// Until then it joins no sweep, because something else waits for it.
    is_wanted_until: Time,
}

impl Sweeps {
    fn listing(&self, port: Port) -> Listing {
        self.listings.get(port.0 as usize).copied().unwrap_or_default()
    }

    fn listing_mut(&mut self, Port(port): Port) -> &mut Listing {
        self.listings.resize(self.listings.len().max(port as usize + 1), Listing::default());
        &mut self.listings[port as usize]
    }

    fn may_list(&self, now: Time, sender: Endpoint) -> bool {
        let listing = self.listing(sender.port);
        listing.is_wanted_until <= now
            && (listing.sweeps == 0 || listing.keeper == Some(sender.node))
    }

    fn list(&mut self, sender: Endpoint) {
        let listing = self.listing_mut(sender.port);
        listing.sweeps += 1;
        listing.keeper = Some(sender.node);
    }

    fn unlist(&mut self, sender: Endpoint) {
        self.listing_mut(sender.port).sweeps -= 1;
    }

    /// One route of each sweep, whether or not it has its slot.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        let leased = self.leased.values().map(|sweep| &sweep.place);
        self.waiting.values().chain(leased).map(|place| place.route)
    }

    /// The same, of those whose bytes are crossing.
    pub fn crossing(&self) -> impl Iterator<Item = Route> {
        let running = self.leased.values().filter(|sweep| !sweep.batches.is_empty());
        running.map(|sweep| sweep.place.route)
    }
}

impl Leased {
    /// The ports at the ends of each turn that may be crossing.
    pub fn routes(&self) -> impl Iterator<Item = [Port; 2]> {
        self.senders.iter().map(|sender| [sender.port, self.place.claim.to])
    }
}

impl Batch {
    /// Whether a turn could carry it.
    pub(crate) fn fits_a_turn(&self, topology: &Topology) -> bool {
        let [from, to] = self.route.ports();
        self.route.purpose == Purpose::Shuffle
            && self.is_fresh()
            && self.missed_turns < MAX_MISSED_TURNS
            && self.items.len() <= Ask::MAX_SEGMENTS
            && lasts_ms(self.bytes, topology.claim([from, to]).weight) < MAX_TURN_MS
            && self.items.iter().all(|item| AskedSegment::of(item).is_some())
    }
}

impl SlotTable {
    /// Whether a batch could be given a turn now.
    fn may_sweep(&self, now: Time, batch: &Batch) -> bool {
        let sender = batch.route.from;
        batch.fits_a_turn(&self.topology)
            && !self.out_of.in_use.contains(sender.port)
            && self.sweeps.may_list(now, sender)
            && self.speeds.slow_rate(now, sender.port).is_none()
    }

    /// Returns a batch whose turn has come, unless it is left for a sweep. That then waits for a slot.
    pub(super) fn unless_swept(&mut self, now: Time, batch: Batch) -> Option<Batch> {
        let route = batch.route;
        // A receiver that is dead would keep the slot for a whole lease.
        let is_swept = self.queue.is_sweeping(route.flow)
            && self.sound.contains(route.to.port)
            && self.may_sweep(now, &batch);
        if !is_swept {
            return Some(batch);
        }
        self.queue.refund(&batch);
        self.queue.queues(route).expect("its batch came from an open flow").put_back(batch);

        let id = TransferId(self.next_id);
        self.next_id += 1;
        let claim = self.topology.claim(route.ports());
        self.into.hold(&self.topology, claim.to, claim.weight);
        self.trunks.prepared.add(claim);
        self.sweeps.waiting.insert(id, Place { route, claim, since: now });
        self.ready.push_back((id, route.flow));
        None
    }

    /// Returns a batch that is to get a transfer of its own, unless its sender could not keep that apart from a turn.
    pub(super) fn unless_listed(&mut self, now: Time, batch: Batch) -> Option<Batch> {
        let sender = batch.route.from;
        let listing = self.sweeps.listing(sender.port);
        if listing.sweeps == 0 || (listing.keeper == Some(sender.node) && !batch.route.is_loan()) {
            return Some(batch);
        }
        self.sweeps.listing_mut(sender.port).is_wanted_until = now + WANTED_PORT_REST;
        self.queue.refund(&batch);
        self.queue.rest(batch, now);
        None
    }

    /// Gives a slot to a sweep that has waited for it, if any batch is still there for it.
    pub(super) fn lease_sweep(&mut self, now: Time, id: TransferId, until: Time) {
        let place = self.sweeps.waiting.remove(&id).expect("it was among those that are ready");
        let Place { route, claim, .. } = place;
        let batches = self.take_turns(now, id, place);
        if batches.is_empty() {
            return self.into.release(&self.topology, claim.to, claim.weight);
        }
        let senders = Vec::from_iter(batches.iter().map(|batch| batch.route.from));
        senders.iter().for_each(|sender| self.sweeps.list(*sender));
        self.trunks.granted.add(claim);

        let first_id = self.next_id;
        self.next_id += batches.len() as u64;
        let turn = |(id, batch): (u64, &Batch)| SweptBatch {
            id: TransferId(id),
            from: batch.route.from,
            segments: batch.items.iter().filter_map(AskedSegment::of).collect(),
        };
        let turns = Vec::from_iter((first_id..).zip(&batches).map(turn));
        let is_patient = batches.iter().any(|batch| batch.missed_turns > 0);
        let to = route.to.node.0;
        route.flow.span(id).in_scope(|| tracing::debug!(to, turns = turns.len(), "sweeping"));
        self.actions.push_back(Action::Sweep { id, route, until, is_patient, turns });

        let free_at = until + self.margin(claim);
        let place = Place { since: now, ..place };
        let sweep = Leased {
            place,
            free_at,
            batches,
            senders,
            is_a_sender_silent: false,
            is_reshaped: false,
        };
        self.sweeps.leased.insert(id, sweep);
    }

    fn take_turns(&mut self, now: Time, id: TransferId, place: Place) -> Vec<Batch> {
        let Place { route, claim, .. } = place;
        let Some(queues) = self.queue.queues_of(route.flow) else { return Vec::new() };
        // Sweeps that begin at the same sender would wait for each other all the way.
        let scattered = id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let start = Port((scattered % self.topology.machines().max(1) as u64) as u32);
        let (mut senders, mut bytes) = (Vec::new(), 0);
        for (sender, batch) in queues.fronts_into(claim.to, start) {
            if senders.len() == MAX_TURNS || lasts_ms(bytes, claim.weight) >= SWEEP_MS {
                break;
            }
            if batch.route.to == route.to
                && self.topology.claim([sender, claim.to]).is_like(claim)
                && self.may_sweep(now, batch)
            {
                senders.push(sender);
                bytes += batch.bytes;
            }
        }
        let is_small = senders.len() < FEW_TURNS && lasts_ms(bytes, claim.weight) < MAX_TURN_MS;
        self.queue.take_turns(route, &senders, is_small)
    }

    /// A node says how the turns of a sweep have ended.
    pub(super) fn swept(&mut self, now: Time, node: NodeId, id: TransferId, ends: &[TurnEnd]) {
        let Some(sweep) = self.sweeps.leased.get_mut(&id) else { return };
        if sweep.place.route.to.node != node || ends.is_empty() || sweep.batches.len() != ends.len()
        {
            return;
        }
        let batches = std::mem::take(&mut sweep.batches);
        let Place { claim, since, .. } = sweep.place;
        let stored = batches.iter().zip(ends).filter(|(_, end)| matches!(end, TurnEnd::Stored(_)));
        let bytes = stored.clone().map(|(batch, _)| batch.bytes as f64).sum::<f64>();
        // A sweep has few turns only while the slots have time to spare.
        if let turns @ FEW_TURNS.. = stored.count() {
            let needed = Duration::from_secs_f64(bytes / claim.weight as f64);
            self.timing.overhead.observe(turns, now - since, needed);
        }
        // The order came too late for any turn, and so might every further one.
        let was_in_vain = ends.iter().all(|end| *end == TurnEnd::Postponed);
        let mut broken = Vec::new();
        for (mut batch, &end) in batches.into_iter().zip(ends) {
            batch.missed_turns += u32::from(was_in_vain);
            let sender = batch.route.from;
            if end == TurnEnd::Broken {
                self.sweeps.listing_mut(sender.port).keeper = None;
                batch.route.ports().into_iter().for_each(|port| self.sound.set(port, false));
                broken.push(sender);
            } else {
                self.sweeps.unlist(sender);
            }
            self.settle_turn(now, batch, end);
        }
        if broken.is_empty() {
            let sweep = self.sweeps.leased.remove(&id).expect("it was there just now");
            self.free_sweep(sweep.place);
        } else {
            tracing::info!(%id, to = node.0, from = broken[0].node.0, "a sweep broke");
            self.sweeps.leased.entry(id).and_modify(|sweep| sweep.senders = broken);
        }
    }

    fn settle_turn(&mut self, now: Time, mut batch: Batch, end: TurnEnd) {
        let route = batch.route;
        if batch.items.is_empty() {
            return;
        }
        match end {
            TurnEnd::Stored(took_us) => {
                let took = Duration::from_micros(took_us.into());
                let rate = self.topology.rate(route.from.port, route.to.port);
                self.speeds.observe_turn(now, route, rate, batch.bytes, took);
                self.timing.transfer_ended(took);
                return self.actions.push_back(Action::Report(route, batch.items, Outcome::Stored));
            }
            TurnEnd::Postponed => {}
            TurnEnd::Unanswered => batch.missed_turns += 1,
            TurnEnd::Failed | TurnEnd::Broken => batch.missed_turns = MAX_MISSED_TURNS,
        }
        self.queue.refund(&batch);
        if let Some(queues) = self.queue.queues(route) {
            queues.put_back(batch);
        }
    }

    fn free_sweep(&mut self, Place { claim, .. }: Place) {
        self.trunks.granted.remove(claim);
        self.into.release(&self.topology, claim.to, claim.weight);
    }

    /// Ends the sweeps whose leases and margins are over. Their slots are held while a sender may still be using them.
    pub(super) fn end_overdue_sweeps(&mut self, now: Time) {
        let overdue = self.sweeps.leased.extract_if(.., |_, sweep| sweep.free_at <= now);
        for (id, sweep) in Vec::from_iter(overdue) {
            sweep.senders.iter().for_each(|sender| self.sweeps.unlist(*sender));
            self.free_sweep(sweep.place);
            let silence = if sweep.is_a_sender_silent { self.lease.margin } else { Duration::ZERO };
            self.hold(holds::Hold::of_sweep(&sweep, now + silence));
            if !sweep.batches.is_empty() {
                tracing::info!(%id, to = sweep.place.route.to.node.0, "a sweep was not reported");
                self.sound.set(sweep.place.claim.to, false);
            }
            for batch in sweep.batches {
                self.settle_turn(now, batch, TurnEnd::Postponed);
            }
        }
    }

    /// Hands back the turns from and to a node that has left. Their sweeps go on, or end with their leases.
    pub(super) fn leave_sweeps(&mut self, node: NodeId) {
        for listing in &mut self.sweeps.listings {
            listing.keeper.take_if(|keeper| *keeper == node);
        }
        for sweep in self.sweeps.leased.values_mut() {
            for Batch { route, items, .. } in &mut sweep.batches {
                if route.touches(node) && !items.is_empty() {
                    let items = std::mem::take(items);
                    self.actions.push_back(Action::Report(*route, items, Outcome::Gone));
                }
            }
            if sweep.place.route.to.node == node {
                sweep.batches.clear();
                self.sound.set(sweep.place.claim.to, false);
            }
        }
    }
}
