//! The one queue of the copies that are to be made: of blobs, of [stand-ins](super::stand_ins), and of the
//! [ranges of cohort stores](super::homes).
//!
//! What has the fewest copies left goes first. No copy waits for a job or a client, but only for
//! other copies, and then has half of the slots' time. A last copy waits for no lesser one, even if that has begun. Those that [can wait](Urgency::can_wait) take half
//! of the slots at most while there is other work, and each worker sends one and receives one at a time. Small blobs travel together.
//!
//! Nothing that goes wrong for one blob or one worker holds up the others. Those that cannot begin go to the
//! back, and no worker has more than a part of the copies that are under way. See `journal/one-repair-queue.md`.

use super::Cluster;
use super::copies::Standing;
use super::holdings::RangeId;
use crate::tuning::{MAX_PASSED_OVER, REPAIRS_PER_SLOT, SHIPMENTS_PER_WORKER};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_protocol::{BlobId, End, Purpose, Time};
use sluice_slots::{Flow, NodeId};
use std::collections::BTreeMap;

/// What is to get another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Need {
    Blob(BlobId),
    Range(RangeId),
}

/// Why, with the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// A task waits for it.
    Awaited,
    /// The loss of one machine would destroy it.
    LastCopy,
    /// It has too few copies to be confirmed, or a drain waits for it.
    Short,
    ThirdCopy,
    /// It has all of its copies, and one of them is to lie elsewhere.
    Move,
}

impl Urgency {
    const ALL: [Urgency; 5] =
        [Urgency::Awaited, Urgency::LastCopy, Urgency::Short, Urgency::ThirdCopy, Urgency::Move];

    pub fn can_wait(self) -> bool {
        self >= Urgency::ThirdCopy
    }

    pub fn is_pressing(self) -> bool {
        self <= Urgency::LastCopy
    }

    pub fn purpose(self) -> Purpose {
        if self.can_wait() { Purpose::ThirdCopy } else { Purpose::Repair }
    }
}

/// A copy that is being made.
#[derive(Clone, Copy)]
pub(super) struct Copying {
    /// The sender and the receiver.
    pub ends: [NodeId; 2],
    pub size: Size,
}

#[derive(Clone, Copy)]
pub(super) enum Size {
    Bytes(u64),
    /// A shipment or a large stand-in, of which a worker has only a few at a time.
    Bulky,
    /// A small third copy that travels with another, and so adds nothing to the load.
    Passenger,
}

/// What has come of a need's turn.
pub(super) enum Turn {
    Began(Copying),
    /// It has another, from this time on.
    Postponed(Time),
    /// It leaves its place. If it still lacks a copy, a review will find that.
    Over,
}

#[derive(Default)]
pub(super) struct RepairQueue {
    /// In the order of their turns, each with the time from when it may be tried.
    waiting: BTreeMap<(Urgency, u64), (Need, Time)>,
    places: FxHashMap<Need, (Urgency, u64)>,
    pushes: u64,
}

impl RepairQueue {
    /// One that waits already keeps its place and its time, unless its urgency has changed.
    pub fn push(&mut self, need: Need, urgency: Urgency, from: Time) {
        if self.places.get(&need).is_none_or(|(earlier, _)| *earlier != urgency) {
            self.remove(need);
            self.pushes += 1;
            self.places.insert(need, (urgency, self.pushes));
            self.waiting.insert((urgency, self.pushes), (need, from));
        }
    }

    pub fn remove(&mut self, need: Need) {
        if let Some(place) = self.places.remove(&need) {
            self.waiting.remove(&place);
        }
    }

    fn of(&self, urgency: Urgency) -> impl Iterator<Item = (Need, Time)> {
        self.waiting.range((urgency, 0)..=(urgency, u64::MAX)).map(|(_, waiting)| *waiting)
    }

    fn pop(&mut self, urgency: Urgency) -> Option<(Need, Time)> {
        let (need, from) = self.of(urgency).next()?;
        self.remove(need);
        Some((need, from))
    }
}

/// The copies that are under way, which limit the further ones.
#[derive(Default)]
pub(super) struct Load {
    slots: usize,
    /// How many of those the copies that can wait may take.
    unhurried_slots: usize,
    copies: usize,
    /// The pairs of workers that want a slot. One that is stuck on a bad disk has given its slot up.
    moving: FxHashSet<[NodeId; 2]>,
    /// By sender and by receiver, in units of which a worker may have [`Load::full`].
    by_worker: [FxHashMap<NodeId, usize>; 2],
}

impl Load {
    fn blobs_per_worker(&self) -> usize {
        REPAIRS_PER_SLOT * self.slots
    }

    fn full(&self) -> usize {
        self.blobs_per_worker() * SHIPMENTS_PER_WORKER
    }

    fn add(&mut self, cluster: &Cluster, Copying { ends, size }: Copying) {
        let units = match size {
            Size::Bytes(_) => SHIPMENTS_PER_WORKER,
            Size::Passenger => return,
            Size::Bulky => self.blobs_per_worker(),
        };
        self.copies += 1;
        self.moving
            .extend(Some(ends).filter(|ends| !ends.iter().any(|end| cluster.is_stalled(*end))));
        for (loads, worker) in self.by_worker.iter_mut().zip(ends) {
            *loads.entry(worker).or_default() += units;
        }
    }

    fn has_room(&self, urgency: Urgency) -> bool {
        match urgency {
            Urgency::Awaited => true,
            Urgency::LastCopy | Urgency::Short => self.copies < 8 * self.blobs_per_worker(),
            Urgency::ThirdCopy | Urgency::Move => self.moving.len() < self.unhurried_slots,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.copies == 0
    }

    /// Whether a worker may not be at this end of another copy.
    pub fn is_busy(&self, urgency: Urgency, end: End, worker: NodeId) -> bool {
        let units = self.by_worker[usize::from(end == End::Receiver)].get(&worker);
        units.is_some_and(|units| match urgency {
            Urgency::Awaited => false,
            Urgency::LastCopy | Urgency::Short => *units >= self.full(),
            Urgency::ThirdCopy | Urgency::Move => true,
        })
    }
}

impl Cluster {
    /// How urgent a blob's next copy is.
    pub(super) fn urgency_of(&self, blob: BlobId) -> Urgency {
        let holders = self.holders_of_content(blob);
        let has_drain = holders.iter().any(|holder| self.workers[*holder].draining);
        if self.counted(Standing::Leaving, holders.iter().copied()).machines() < 2 {
            Urgency::LastCopy
        } else if self.is_complete(blob) {
            Urgency::Move
        } else if has_drain || !self.is_confirmable(blob) {
            Urgency::Short
        } else {
            Urgency::ThirdCopy
        }
    }

    /// Each with whether it counts against last copies. Any shipment does, since it is soon over.
    fn all_copying(&self) -> impl Iterator<Item = (bool, Copying)> {
        let shipments = self.shipments().map(|ends| (true, Copying { ends, size: Size::Bulky }));
        let blobs = self.repair.under_way();
        blobs.map(|(urgency, copying)| (urgency.is_pressing(), copying)).chain(shipments)
    }

    /// The sender and the receiver of each copy that has begun.
    pub fn copies_under_way(&self) -> impl Iterator<Item = [NodeId; 2]> {
        self.all_copying().map(|(_, copying)| copying.ends)
    }

    /// Fills the transfer of a small third copy with others, since a busy switch may give it a turn only every few seconds.
    fn add_passengers(&mut self, [from, to]: [NodeId; 2], mut bytes: u64) {
        let most_bytes = self.topology().rate(self.workers[from].port, self.workers[to].port);
        let next = self.repair.queue.of(Urgency::ThirdCopy).take(MAX_PASSED_OVER);
        for (need, due) in Vec::from_iter(next) {
            if let Need::Blob(blob) = need
                && let Some(item) = self.replicas.catalog_item(blob)
                && due <= self.now
                && bytes.saturating_add(item.bytes())
                    <= most_bytes.min(self.room_for_third_copies(to))
                && self.start_passenger(blob, [from, to])
            {
                bytes += item.bytes();
                self.repair.queue.remove(need);
            }
        }
    }

    /// Begins as many of the copies that wait as there is room for.
    pub(super) fn start_copies(&mut self) {
        if self.repair.queue.waiting.is_empty() {
            return;
        }
        let slots = self.topology().slots() as usize;
        let is_idle = self.table.flows().all(|flow| matches!(flow, Flow::Repair | Flow::SpareRuns));
        let unhurried_slots = if is_idle { slots } else { slots.div_ceil(2) };
        let mut load = Load { slots, unhurried_slots, ..Load::default() };
        let (pressing, lesser): (Vec<_>, Vec<_>) = self.all_copying().partition(|copy| copy.0);
        pressing.into_iter().for_each(|(_, copying)| load.add(self, copying));
        for urgency in Urgency::ALL {
            if urgency == Urgency::Short {
                lesser.iter().for_each(|(_, copying)| load.add(self, *copying));
            }
            let mut postponed = Vec::new();
            while load.has_room(urgency)
                && postponed.len() < MAX_PASSED_OVER.max(load.blobs_per_worker())
                && let Some((need, from)) = self.repair.queue.pop(urgency)
            {
                let turn = match need {
                    _ if self.now < from => Turn::Postponed(from),
                    Need::Blob(blob) => self.start_copy_of(blob, urgency, &load),
                    Need::Range(range) => self.start_shipment(range, urgency, &load),
                };
                match turn {
                    Turn::Began(copying) => {
                        load.add(self, copying);
                        if let (Urgency::ThirdCopy, Size::Bytes(bytes)) = (urgency, copying.size) {
                            self.add_passengers(copying.ends, bytes);
                        }
                    }
                    Turn::Postponed(until) => postponed.push((need, until)),
                    Turn::Over => {}
                }
            }
            for (need, from) in postponed {
                self.repair.queue.push(need, urgency, from);
            }
        }
    }
}

#[cfg(test)]
#[test]
fn a_blob_waits_once_and_moves_up_when_it_loses_a_copy() {
    let (mut queue, [one, other]) = (RepairQueue::default(), [1, 2].map(BlobId).map(Need::Blob));
    for need in [one, other, one] {
        queue.push(need, Urgency::ThirdCopy, Time(9));
    }
    queue.push(other, Urgency::LastCopy, Time(0));
    let turns =
        Urgency::ALL.map(|urgency| Vec::from_iter(std::iter::from_fn(|| queue.pop(urgency))));
    assert_eq!(turns.concat(), [(other, Time(0)), (one, Time(9))]);
}
