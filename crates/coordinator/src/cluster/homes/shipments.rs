//! Sends the blobs of a range to a worker that is to have them, many in one transfer.
//!
//! A shipment waits in the [queue of all copies](crate::cluster::repair_queue), and is as urgent as the most
//! urgent of its blobs. It also cannot wait if the range can be read nowhere.

use crate::cluster::Cluster;
use crate::cluster::bookings::on_disk;
use crate::cluster::holdings::RangeId;
use crate::cluster::repair_queue::{Copying, Load, Need, Size, Turn, Urgency};
use crate::tuning::{SHIPMENT_BLOBS, SHIPMENT_BYTES};
use sluice_protocol::{BasePart, BlobId, End, Item, Purpose};
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;

/// A range has one shipment at a time, be it waiting or under way.
#[derive(Default)]
pub(super) struct Shipments {
    /// Those that wait, with their receivers.
    waiting: BTreeMap<RangeId, NodeId>,
    under_way: BTreeMap<RangeId, Shipment>,
}

struct Shipment {
    ends: [NodeId; 2],
    blobs: Vec<BlobId>,
}

impl Shipments {
    pub fn is_under_way(&self, id: RangeId) -> bool {
        self.under_way.contains_key(&id)
    }
}

impl Cluster {
    /// The sender and the receiver of each shipment that is under way.
    pub(in crate::cluster) fn shipments(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.homes.shipments.under_way.values().map(|shipment| shipment.ends)
    }

    /// Queues a range's next shipment. Returns false if there is nothing that could be sent.
    pub(super) fn plan_shipment(&mut self, id: RangeId) -> bool {
        let targets =
            || self.homes[id].targets().filter(|to| self.workers[*to].is_schedulable(self.now));
        let shipment = |to, only_urgent| {
            let cargo = self.cargo(id, to, only_urgent).take(SHIPMENT_BLOBS);
            let urgency = cargo.map(|part| self.urgency_of(part.blob)).min()?;
            Some(match self.homes[id].guest {
                Some((guest, _)) if guest == to => (to, Urgency::Awaited),
                _ if only_urgent => (to, urgency.min(Urgency::Short)),
                _ => (to, urgency.max(Urgency::ThirdCopy)),
            })
        };
        let urgent = targets().find_map(|to| shipment(to, true));
        let Some((to, urgency)) = urgent.or_else(|| targets().find_map(|to| shipment(to, false)))
        else {
            self.homes.shipments.waiting.remove(&id);
            return false;
        };
        self.homes.shipments.waiting.insert(id, to);
        self.repair.queue.push(Need::Range(id), urgency, self.now);
        true
    }

    /// The blobs that a worker lacks and could be sent.
    fn cargo(&self, id: RangeId, to: NodeId, only_urgent: bool) -> impl Iterator<Item = BasePart> {
        let state = &self.homes[id];
        let wants_all = !only_urgent || state.targets().next() == Some(to);
        let is_short = move |blob| state.homes.contains(&to) && !self.urgency_of(blob).can_wait();
        self.lacking(id, to).filter(move |&BasePart { blob, .. }| {
            self.senders_to(blob, to).next().is_some() && (wants_all || is_short(blob))
        })
    }

    pub(super) fn senders_to(&self, blob: BlobId, to: NodeId) -> impl Iterator<Item = NodeId> {
        self.without_slow(move || {
            self.senders_of(blob).filter(move |from| !self.workers.are_cut_off(self.now, *from, to))
        })
    }

    /// Leaves the slow senders out, unless all are. One is often the only one that is idle, and would hold its
    /// receiver's port for seconds.
    fn without_slow<Senders: Iterator<Item = NodeId>>(
        &self,
        senders: impl Fn() -> Senders,
    ) -> impl Iterator<Item = NodeId> {
        let is_slow = |from: NodeId| self.workers[from].is_slow_holder(self.now);
        senders().filter(move |from| !is_slow(*from) || senders().all(is_slow))
    }

    pub(in crate::cluster) fn start_shipment(
        &mut self,
        id: RangeId,
        urgency: Urgency,
        load: &Load,
    ) -> Turn {
        let Some(&to) = self.homes.shipments.waiting.get(&id) else { return Turn::Over };
        let is_free = |from| !load.is_busy(urgency, End::Sender, from);
        if urgency.can_wait() && self.lacks_only_rounds(id, to) {
            self.homes.shipments.waiting.remove(&id);
            self.homes.postponed.insert(id);
            return Turn::Over;
        }
        if load.is_busy(urgency, End::Receiver, to)
            || urgency.can_wait() && !self.is_roomy(to)
            || !self.has_sender(id, to, is_free)
        {
            return Turn::Postponed(self.now);
        }
        self.homes.shipments.waiting.remove(&id);
        let ends = self.ship(id, to, urgency, is_free);
        ends.map_or(Turn::Over, |ends| Turn::Began(Copying { ends, size: Size::Bulky }))
    }

    /// Whether a free worker may have something to send. A range that is gone passes, to leave its queue.
    fn has_sender(&self, id: RangeId, to: NodeId, is_free: impl Fn(NodeId) -> bool) -> bool {
        let others = || self.replicas.holdings.holders(id).filter(|holder| *holder != to);
        let up = || others().filter(|holder| self.workers[*holder].up);
        others().next().is_none() || self.without_slow(up).any(is_free)
    }

    /// Begins a shipment and returns its ends, or else has the range looked at again in a while.
    fn ship(
        &mut self,
        id: RangeId,
        to: NodeId,
        urgency: Urgency,
        is_free: impl Fn(NodeId) -> bool,
    ) -> Option<[NodeId; 2]> {
        let purpose = urgency.purpose();
        self.homes.get(id)?;
        self.homes.postponed.insert(id);
        let cargo = self.cargo(id, to, purpose == Purpose::Repair);
        let cargo = cargo.filter(|part| !self.replicas.is_copying(part.blob));
        let cargo = Vec::from_iter(cargo.take(SHIPMENT_BLOBS));
        let first = cargo.first().filter(|_| self.workers[to].is_schedulable(self.now))?;
        let senders = Vec::from_iter(self.senders_to(first.blob, to).filter(|from| is_free(*from)));
        let from = self.choose_sender(&senders, to)?;
        let (mut blobs, mut size) = (Vec::new(), 0);
        for BasePart { blob, bytes, hash } in cargo {
            if size < SHIPMENT_BYTES
                && self.replicas.is_held_by(blob, from)
                && self.unbooked_room(to) > on_disk(bytes)
            {
                self.replicas.bookings.book(Flow::Repair, (blob, bytes), to);
                self.want_copy(urgency, purpose, [from, to], Item::Blob { blob, bytes, hash });
                self.replicas.note_copying(blob, to);
                blobs.push(blob);
                size += bytes;
            }
        }
        if blobs.is_empty() {
            return None;
        }
        self.homes.shipments.under_way.insert(id, Shipment { ends: [from, to], blobs });
        Some([from, to])
    }

    pub(super) fn end_shipments(&mut self) {
        let has_ended = |_: &RangeId, Shipment { ends: [_, to], blobs }: &mut Shipment| {
            !blobs.iter().rev().any(|blob| self.replicas.is_copying_to(*blob, *to))
        };
        let ended = Vec::from_iter(self.homes.shipments.under_way.extract_if(.., has_ended));
        for (id, Shipment { ends: [_, to], blobs }) in ended {
            match blobs.iter().any(|blob| self.replicas.is_held_by(*blob, to)) {
                true => self.replicas.holdings.changed.insert(id),
                false => self.homes.postponed.insert(id),
            };
            for blob in blobs {
                if self.replicas.damaged_copies(blob) > 0 && self.is_complete(blob) {
                    self.drop_damaged(blob);
                }
            }
        }
    }
}
