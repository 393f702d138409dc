//! Sends the blobs of a range to a worker that is to have them, many in one transfer.
//!
//! A shipment is *urgent* if a blob has too few copies to be confirmed, if a drain waits for it, or if the
//! range can be read nowhere. It then takes its turn at the slots, like any repair. All others, which
//! make third copies and moves, wait for [idle slots](crate::cluster::third_copies).

use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::tuning::{SHIPMENT_BLOBS, SHIPMENT_BYTES, SHIPMENTS_PER_WORKER};
use rustc_hash::FxHashMap;
use sluice_protocol::{BasePart, BlobId, Item, Purpose};
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;

/// A range has one shipment at a time, be it waiting or under way.
#[derive(Default)]
pub(super) struct Shipments {
    /// Those that wait, with their receivers.
    urgent: BTreeMap<RangeId, NodeId>,
    unhurried: BTreeMap<RangeId, NodeId>,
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

    pub(in crate::cluster) fn has_unhurried_shipments(&self) -> bool {
        !self.homes.shipments.unhurried.is_empty()
    }

    /// Queues a range's next shipment. Returns false if there is nothing that could be sent.
    pub(super) fn plan_shipment(&mut self, id: RangeId) -> bool {
        let targets =
            || self.homes[id].targets().filter(|to| self.workers[*to].is_schedulable(self.now));
        let urgent = targets().find(|to| self.cargo(id, *to, true).next().is_some());
        let any =
            urgent.or_else(|| targets().find(|to| self.cargo(id, *to, false).next().is_some()));
        let Shipments { urgent: first, unhurried, .. } = &mut self.homes.shipments;
        first.remove(&id);
        unhurried.remove(&id);
        let queue = if urgent.is_some() { first } else { unhurried };
        queue.extend(any.map(|to| (id, to)));
        any.is_some()
    }

    /// The blobs that a worker lacks and could be sent.
    fn cargo(&self, id: RangeId, to: NodeId, only_urgent: bool) -> impl Iterator<Item = BasePart> {
        let state = &self.homes[id];
        let wants_all = !only_urgent || state.targets().next() == Some(to);
        let is_short = move |blob| {
            state.homes.contains(&to) && !self.is_complete(blob) && !self.can_wait(blob)
        };
        self.lacking(id, to).filter(move |&BasePart { blob, .. }| {
            self.senders_to(blob, to).next().is_some() && (wants_all || is_short(blob))
        })
    }

    pub(super) fn senders_to(&self, blob: BlobId, to: NodeId) -> impl Iterator<Item = NodeId> {
        self.senders_of(blob).filter(move |from| !self.workers.are_cut_off(self.now, *from, to))
    }

    pub(super) fn start_shipments(&mut self) {
        if !self.homes.shipments.urgent.is_empty() {
            let mut loads = FxHashMap::<(usize, NodeId), usize>::default();
            let ends = self.shipments().flat_map(|ends| ends.into_iter().enumerate());
            ends.for_each(|end| *loads.entry(end).or_default() += 1);
            let mut waiting = std::mem::take(&mut self.homes.shipments.urgent);
            waiting.retain(|&id, &mut to| {
                let is_free = |end| loads.get(&end).is_none_or(|load| *load < SHIPMENTS_PER_WORKER);
                // A task waits for a guest's blobs, so they do not queue behind the repairs.
                let guest = self.homes.get(id).and_then(|state| state.guest);
                let is_free = |end| guest.is_some_and(|(guest, _)| guest == to) || is_free(end);
                if !is_free((1, to)) || !self.has_sender(id, to, |from| is_free((0, from))) {
                    return true;
                }
                let ends = self.ship(id, to, Purpose::Repair, |from| is_free((0, from)));
                ends.into_iter()
                    .flatten()
                    .enumerate()
                    .for_each(|end| *loads.entry(end).or_default() += 1);
                false
            });
            self.homes.shipments.urgent = waiting;
        }
        if self.has_unhurried_shipments()
            && let Some(mut idle) = self.idle_slots()
            // A shipment has its ports for far longer than a job pauses between two of its stages.
            && !idle.is_within_a_job
        {
            let mut waiting = std::mem::take(&mut self.homes.shipments.unhurried);
            waiting.retain(|&id, &mut to| {
                let is_free = |from| !idle.sending.contains(&from);
                if idle.slots == 0
                    || idle.receiving.contains(&to)
                    || !self.is_roomy(to)
                    || !self.has_sender(id, to, is_free)
                {
                    return true;
                }
                if let Some(ends) = self.ship(id, to, Purpose::ThirdCopy, is_free) {
                    idle.take(ends);
                }
                false
            });
            self.homes.shipments.unhurried = waiting;
        }
    }

    /// Whether a free worker may have something to send. A range that is gone passes, to leave its queue.
    fn has_sender(&self, id: RangeId, to: NodeId, is_free: impl Fn(NodeId) -> bool) -> bool {
        let mut others =
            self.replicas.holdings.holders(id).filter(|holder| *holder != to).peekable();
        others.peek().is_none() || others.any(|holder| self.workers[holder].up && is_free(holder))
    }

    /// Begins a shipment and returns its ends, or else has the range looked at again in a while.
    fn ship(
        &mut self,
        id: RangeId,
        to: NodeId,
        purpose: Purpose,
        is_free: impl Fn(NodeId) -> bool,
    ) -> Option<[NodeId; 2]> {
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
            if size < SHIPMENT_BYTES && self.replicas.is_held_by(blob, from) {
                self.want(Flow::Repair, purpose, from, to, Item::Blob { blob, bytes, hash });
                self.replicas.note_copying(blob, to);
                blobs.push(blob);
                size += bytes;
            }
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
