//! Virtual output queues, as in a switch: one queue of batches for each pair of ports, so that a
//! busy receiver never blocks the bytes for another. Senders and receivers are served round-robin.

use super::chain::TransferChain;
use super::ports::PortSet;
use super::room::{BookedUp, Room, Search, pair};
use super::{Batch, NodeId, Port, Route};
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_protocol::{End, Item, MAX_BLOBS_PER_TRANSFER, Purpose, TransferId};
use std::collections::{BTreeSet, VecDeque};

#[derive(Debug, Default)]
pub(super) struct OutputQueues {
    pub waiting_bytes: u64,
    /// The waiting bytes, by receiver.
    backlogs: FxHashMap<Port, u64>,
    batches: FxHashMap<(Port, Port), VecDeque<Batch>>,
    senders: Side,
    receivers: Side,
    /// The senders that may have a batch for their own racks. Those go early, so they are soon few.
    local_senders: PortSet,
    /// The receivers whose segments gather for a larger sweep.
    pub gathering: PortSet,
    /// The pairs that may have a batch waiting which [goes first](goes_first), the earliest first.
    awaited: Vec<(Port, Port)>,
    /// The ports at which each node has had a batch. A worker has one, but a borrower may have many.
    ports_of: FxHashMap<NodeId, BTreeSet<Port>>,
}

/// The senders, or the receivers, that have a batch waiting.
#[derive(Debug, Default)]
struct Side {
    ports: PortSet,
    /// For each of those ports, the ports at the other end of its queues.
    partners: FxHashMap<Port, PortSet>,
    /// The one that was served last.
    last: Port,
}

impl Side {
    fn set(&mut self, port: Port, partner: Port, waits: bool) {
        let partners = self.partners.entry(port).or_default();
        partners.set(partner, waits);
        self.ports.set(port, waits || !partners.is_empty());
    }

    /// The next of these ports that is among `chosen`, is free and has a free partner, with that partner.
    fn next_pair(
        &self,
        chosen: &PortSet,
        full: &PortSet,
        mut search: Search,
    ) -> Option<(Port, Port)> {
        let mut ports = chosen.after(self.last, full);
        ports.find_map(|port| search.pair_for(port, self.partners.get(&port)?))
    }
}

/// A broadcast takes a dozen rounds, one after another, and a thread waits for a remote read. Each would otherwise wait for
/// its sender's turn, and then for its receiver's among all of that sender's.
pub(super) fn goes_first(route: Route) -> bool {
    matches!(route.purpose, Purpose::Broadcast | Purpose::RemoteRead)
}

impl OutputQueues {
    /// Adds an item to the last batch for its route, unless that would take it past `max_bytes`.
    pub fn push(&mut self, route: Route, item: Item, max_bytes: u64, is_pressing: bool) {
        if route.purpose != Purpose::Shuffle {
            self.gathering.set(route.to.port, false);
        }
        if (is_pressing || goes_first(route))
            && self.awaited.last() != Some(&(route.from.port, route.to.port))
        {
            self.awaited.push((route.from.port, route.to.port));
        }
        let bytes = item.bytes();
        let is_blob = item.blob().is_some();
        let max_items = if is_blob { MAX_BLOBS_PER_TRANSFER } else { MAX_ITEMS_PER_TRANSFER };
        let queue = self.queue(route, bytes);
        match queue.back_mut() {
            Some(last)
                if last.route == route
                    && last.is_pressing == is_pressing
                    && last.resume.is_none()
                    && last.bytes + bytes <= max_bytes
                    && last.items.len() < max_items =>
            {
                last.items.push(item);
                last.bytes += bytes;
            }
            _ => queue.push_back(Batch {
                route,
                items: vec![item],
                bytes,
                failures: 0,
                resume: None,
                restarts: Default::default(),
                preemptions: 0,
                missed_turns: 0,
                is_pressing,
            }),
        }
    }

    pub fn put_back(&mut self, batch: Batch) {
        // What has been begun is finished first.
        if batch.is_pressing {
            let ports = (batch.route.from.port, batch.route.to.port);
            self.awaited.retain(|other| *other != ports);
            self.awaited.insert(0, ports);
        }
        self.queue(batch.route, batch.bytes).push_front(batch);
    }

    pub fn put_last(&mut self, batch: Batch) {
        if batch.is_pressing {
            return self.put_back(batch);
        }
        self.queue(batch.route, batch.bytes).push_back(batch);
    }

    /// Whether a batch waits to go on with this transfer.
    pub fn will_resume(&self, route: Route, id: TransferId) -> bool {
        let mut queue = self.batches.get(&(route.from.port, route.to.port)).into_iter().flatten();
        queue.any(|batch| batch.resume.is_some_and(|resume| resume.of == id))
    }

    /// The next batch for which there is room, and whose ports are in neither set.
    pub fn take(&mut self, room: &Room, full_out: &PortSet, full_in: &PortSet) -> Option<Batch> {
        if self.batches.is_empty() {
            return None;
        }
        if let Some(batch) = self.take_awaited(room, full_out, full_in) {
            return Some(batch);
        }
        let closed_in = (!self.gathering.is_empty()).then(|| self.gathering.clone().union(full_in));
        let full_in = closed_in.as_ref().unwrap_or(full_in);
        let anywhere = match room.trunks {
            None => self.next_pair(room, full_out, full_in),
            Some(BookedUp { core: true, .. }) => None,
            Some(BookedUp { out_of, into, .. }) => {
                self.next_pair(room, &out_of.clone().union(full_out), &into.clone().union(full_in))
            }
        };
        anywhere.inspect(|ports| (self.senders.last, self.receivers.last) = *ports);
        let ports = anywhere
            .or_else(|| room.trunks.and_then(|_| self.local_pair(room, full_out, full_in)))?;
        self.pop(ports)
    }

    fn take_awaited(
        &mut self,
        room: &Room,
        full_out: &PortSet,
        full_in: &PortSet,
    ) -> Option<Batch> {
        let is_free = |&(from, to): &(Port, Port)| {
            !full_out.contains(from) && !full_in.contains(to) && room.admits((from, to))
        };
        if room.trunks.is_some_and(|trunks| trunks.core) {
            return None;
        }
        while let Some(place) = self.awaited.iter().position(is_free) {
            let ports = self.awaited.remove(place);
            let Some(queue) = self.batches.get_mut(&ports) else { continue };
            if let Some(at) = queue.iter().position(Batch::goes_first) {
                queue.make_contiguous()[..=at].rotate_right(1);
                // Items that were wanted one after another have only one place.
                if queue.iter().skip(1).any(|batch| batch.is_pressing) {
                    self.awaited.insert(place, ports);
                }
                return self.pop(ports);
            }
        }
        None
    }

    /// The ports of a batch that stays within a rack.
    fn local_pair(
        &mut self,
        room: &Room,
        full_out: &PortSet,
        full_in: &PortSet,
    ) -> Option<(Port, Port)> {
        let mut search = room.search(End::Sender, self.receivers.last, full_in);
        let (mut near, mut without, none) = (PortSet::default(), Vec::new(), PortSet::default());
        let found = self.local_senders.after(self.senders.last, full_out).find_map(|port| {
            let rack = room.topology.uplink_of(port).map(|rack| room.topology.ports_in(rack));
            near.set_to_common(&self.senders.partners[&port], rack.unwrap_or(&none));
            without.extend(near.is_empty().then_some(port));
            search.pair_for(port, &near)
        });
        without.into_iter().for_each(|port| self.local_senders.set(port, false));
        found
    }

    /// The ports of the next batch, if the trunks have room for any.
    pub fn next_pair(
        &self,
        room: &Room,
        full_out: &PortSet,
        full_in: &PortSet,
    ) -> Option<(Port, Port)> {
        let OutputQueues { senders, receivers, .. } = self;
        if self.batches.is_empty() || !receivers.ports.has_any_but(full_in) {
            return None;
        }
        let by_sender = |chosen| {
            senders.next_pair(chosen, full_out, room.search(End::Sender, receivers.last, full_in))
        };
        let by_receiver = |chosen| {
            receivers.next_pair(chosen, full_in, room.search(End::Receiver, senders.last, full_out))
        };
        // A slow port cannot make up for the time that it has stood idle, so it goes first.
        let slow = &room.topology.census.slow;
        if room.topology.has_mixed_rates()
            && let Some(ports) = by_sender(slow).or_else(|| by_receiver(slow))
        {
            return Some(ports);
        }
        // When a thousand senders wait for a few busy receivers, only the receivers are worth
        // looking through. Otherwise the senders take turns, or one with much to send would be left
        // until last.
        if senders.ports.len_without(full_out) <= 8 * receivers.ports.len_without(full_in) {
            by_sender(&senders.ports)
        } else {
            by_receiver(&receivers.ports)
        }
    }

    /// The next batch that has this end in common with a chain, and can follow it. One
    /// that has failed before is passed over: its ends must show that they can connect before they
    /// get a slot. So is a download, because a client cannot be trusted to take turns.
    pub fn take_sharing(
        &mut self,
        chain: &TransferChain,
        at: End,
        room: &Room,
        is_sweeping: bool,
    ) -> Option<Batch> {
        let (shared, other_full) = (chain.route.end(at), &room.opposite(at).full);
        let (side, other) = match at {
            End::Sender => (&self.senders, &mut self.receivers),
            End::Receiver => (&self.receivers, &mut self.senders),
        };
        let ports = |partner| pair(at, shared.port, partner);
        let is_next = |partner: &Port| {
            room.can_follow(chain.claim, at, *partner)
                && self.batches[&ports(*partner)].front().is_some_and(|it| {
                    it.route.end(at) == shared
                        && it.is_fresh()
                        && !it.route.to.node.is_client()
                        && !(is_sweeping && it.fits_a_turn(room.topology))
                })
        };
        let partner =
            side.partners.get(&shared.port)?.after(other.last, other_full).find(is_next)?;
        other.last = partner;
        self.pop(ports(partner))
    }

    /// The next chosen batch for this receiver, from a port that is not in `full_out`.
    pub fn take_into(
        &mut self,
        port: Port,
        full_out: &PortSet,
        is_chosen: impl Fn(&Batch) -> bool,
    ) -> Option<Batch> {
        let is_next = |from: &Port| self.batches[&(*from, port)].front().is_some_and(&is_chosen);
        let from =
            self.receivers.partners.get(&port)?.after(self.senders.last, full_out).find(is_next)?;
        self.senders.last = from;
        self.pop((from, port))
    }

    /// Each sender's first batch for this receiver, going round from the one after `last`.
    pub fn fronts_into(&self, port: Port, last: Port) -> impl Iterator<Item = (Port, &Batch)> {
        static NONE: PortSet = PortSet::EMPTY;
        let senders = self.receivers.partners.get(&port).unwrap_or(&NONE).after(last, &NONE);
        senders.filter_map(move |from| Some((from, self.batches[&(from, port)].front()?)))
    }

    /// Whether a batch waits for this receiver.
    pub fn wait_into(&self, port: Port) -> bool {
        self.receivers.ports.contains(port)
    }

    /// Whether a batch waits for the port at this end of a route.
    pub fn wait_for(&self, route: Route, at: End) -> bool {
        let side = if at == End::Sender { &self.senders } else { &self.receivers };
        side.ports.contains(route.end(at).port)
    }

    /// Whether a batch waits for either of this route's ports.
    pub fn wait_for_either(&self, route: Route) -> bool {
        self.wait_for(route, End::Sender) || self.wait_for(route, End::Receiver)
    }

    /// These sets of sending and receiving ports, with those added that a batch here waits for.
    pub fn reserve(&self, (out_of, into): (PortSet, PortSet)) -> (PortSet, PortSet) {
        (out_of.union(&self.senders.ports), into.union(&self.receivers.ports))
    }

    /// Whether a batch waits that is [pressing](Batch::is_pressing).
    pub fn has_pressing(&self) -> bool {
        let queues = self.awaited.iter().filter_map(|ports| self.batches.get(ports));
        queues.flatten().any(|batch| batch.is_pressing)
    }

    /// Whether anything waits here, and either less than this for the average pair, or something that goes first.
    pub fn are_short(&self, short_bytes: u64) -> bool {
        !self.awaited.is_empty()
            || self.waiting_bytes < short_bytes.saturating_mul(self.pairs() as u64)
    }

    /// Whether more waits for this port than for the average receiver.
    pub fn lags(&self, port: Port) -> bool {
        self.backlogs.get(&port).is_some_and(|bytes| *bytes > self.mean_backlog())
    }

    fn mean_backlog(&self) -> u64 {
        self.waiting_bytes / self.receivers.ports.len().max(1) as u64
    }

    pub fn pop(&mut self, ports: (Port, Port)) -> Option<Batch> {
        let queue = self.batches.get_mut(&ports)?;
        let batch = queue.pop_front()?;
        if queue.is_empty() {
            self.remove_queue(ports);
        }
        self.waiting_bytes -= batch.bytes;
        *self.backlogs.entry(ports.1).or_default() -= batch.bytes;
        Some(batch)
    }

    /// The next batch, but not through a port that a batch of `own` or of `others` waits for, and
    /// only if that leaves an idle slot for each idle receiver of `own`. While `own` has a transfer
    /// under way, it must find an idle slot too: if it waited ready for one, it would take the slot
    /// of a transfer that has to be tried again.
    ///
    /// A short one may take the port of one of `own`'s senders, if the receivers have many others.
    pub fn take_around<'a>(
        &mut self,
        own: &'a OutputQueues,
        is_under_way: impl Fn() -> bool,
        others: impl Iterator<Item = &'a OutputQueues>,
        idle_slots: usize,
        room: &Room,
    ) -> Option<Batch> {
        let (full_out, full_in) = (&room.out_of.full, &room.into.full);
        if self.batches.is_empty()
            || own.receivers.ports.len_without(full_in) >= idle_slots.max(1)
            || (idle_slots == 0 && is_under_way())
        {
            return None;
        }
        let full = (full_out.clone(), full_in.clone());
        let (out_of, into) = others.fold(full, |ports, queues| queues.reserve(ports));
        let into = into.union(&own.receivers.ports);
        let is_crowded = own.pairs() >= CROWDED_RECEIVER * own.receivers.ports.len();
        let short_bytes = own.mean_backlog().saturating_mul(SHORT_COPY_BACKLOGS);
        let is_short = |ports| {
            is_crowded && self.batches[&ports].front().is_some_and(|it| it.bytes < short_bytes)
        };
        match self.next_pair(room, &out_of, &into).is_some_and(is_short) {
            true => self.take(room, &out_of, &into),
            false => self.take(room, &out_of.union(&own.senders.ports), &into),
        }
    }

    /// Lets `edit` take items out of every batch, or only out of those at one node's ports.
    pub fn edit(&mut self, near: Option<NodeId>, edit: &mut impl FnMut(Route, &mut Vec<Item>)) {
        let all = || Vec::from_iter(self.batches.keys().copied());
        for ports in near.map_or_else(all, |node| self.pairs_of(node)) {
            let Some(queue) = self.batches.get_mut(&ports) else { continue };
            queue.retain_mut(|batch| {
                let withdrawn_bytes = batch.edit(edit);
                if withdrawn_bytes > 0 {
                    self.waiting_bytes -= withdrawn_bytes;
                    *self.backlogs.entry(ports.1).or_default() -= withdrawn_bytes;
                }
                !batch.items.is_empty()
            });
            if queue.is_empty() {
                self.remove_queue(ports);
            }
        }
    }

    /// The queues that begin or end at one of a node's ports.
    fn pairs_of(&self, node: NodeId) -> Vec<(Port, Port)> {
        let (mut pairs, none) = (Vec::new(), PortSet::default());
        for &port in self.ports_of.get(&node).into_iter().flatten() {
            let [receivers, senders] = [&self.senders, &self.receivers]
                .map(|side| side.partners.get(&port).unwrap_or(&none).after(port, &none));
            pairs.extend(receivers.map(|to| (port, to)).chain(senders.map(|from| (from, port))));
        }
        pairs
    }

    pub fn pairs(&self) -> usize {
        self.batches.len()
    }

    /// The queue between a route's ports, to which the caller is about to add `bytes`.
    fn queue(&mut self, route: Route, bytes: u64) -> &mut VecDeque<Batch> {
        let (from, to) = (route.from.port, route.to.port);
        self.waiting_bytes += bytes;
        *self.backlogs.entry(to).or_default() += bytes;
        let queue = self.batches.entry((from, to)).or_insert_with(|| {
            self.senders.set(from, to, true);
            self.local_senders.set(from, true);
            self.receivers.set(to, from, true);
            VecDeque::with_capacity(1)
        });
        if queue.back().is_none_or(|last| last.route != route) {
            for end in [route.from, route.to] {
                self.ports_of.entry(end.node).or_default().insert(end.port);
            }
        }
        queue
    }

    fn remove_queue(&mut self, (from, to): (Port, Port)) {
        self.batches.remove(&(from, to));
        self.senders.set(from, to, false);
        self.receivers.set(to, from, false);
        if self.batches.is_empty() {
            self.awaited.clear();
        }
    }
}
