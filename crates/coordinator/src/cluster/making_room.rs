//! Third copies give their room up to blobs and to ranges of stores that would otherwise stay on too few machines, or in one rack.
//!
//! One goes to the trash only once the blob's other copies have been read, and only from a worker on which that
//! makes enough room. It is made again when that worker has more than its reserve.
//!
//! A [stand-in](super::stand_ins) may take only half of what is free, so twice as much gives way to it.

use super::Cluster;
use super::bookings::on_disk;
use super::repair_queue::Need;
use sluice_catalog::StandIn;
use sluice_protocol::{BlobId, Time};
use sluice_slots::{NodeId, Spread};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Cramped {
    /// The blobs and the ranges that no worker could take since the last review.
    needs: BTreeSet<Need>,
    /// Since when there have been any.
    since: Option<Time>,
    /// Those whose third copies were given up.
    given_way: BTreeSet<BlobId>,
}

/// What one worker could have free, in bytes.
struct Room {
    most: u64,
    /// So much must be free for the blobs that it is to take.
    wanted: u64,
    /// The size of the stand-ins that it has, unless that is counted already.
    to_match: u64,
}

impl Room {
    fn take(&mut self, need: Need, bytes: u64) -> bool {
        let is_stand_in = matches!(need, Need::Blob(blob) if StandIn::has_id(blob));
        let (bytes, to_match) = match is_stand_in {
            true => (bytes.saturating_mul(2).saturating_add(self.to_match), 0),
            false => (bytes, self.to_match),
        };
        let fits = self.most - self.wanted > bytes;
        if fits {
            (self.wanted, self.to_match) = (self.wanted + bytes, to_match);
        }
        fits
    }
}

impl Cluster {
    /// Whether a blob's copy is to stay in the trash, since it would take that room again.
    pub fn has_given_way(&self, blob: BlobId) -> bool {
        self.repair.cramped.given_way.contains(&blob) && self.is_confirmable(blob)
    }

    /// No worker can take a copy that is needed, so the next review looks for room.
    pub(super) fn ask_for_room(&mut self, need: Need) {
        self.repair.cramped.needs.insert(need);
        self.repair.review_soon(self.now);
    }

    /// The workers on which a further copy would help, the best first, if there are these and so many are `needed`.
    pub(super) fn helpful_targets(&self, copies: &Spread, needed: u8) -> Vec<NodeId> {
        let lacks_machines = copies.machines() < needed.into();
        let helpful = self.workers.schedulable(self.now).filter(|(_, worker)| {
            copies.would_gain_from(worker.port) || lacks_machines && !copies.contains(worker.port)
        });
        let mut targets = Vec::from_iter(helpful.map(|(id, _)| id));
        targets.sort_by_key(|id| !copies.would_gain_from(self.workers[*id].port));
        targets
    }

    /// Those for a need that is still unmet, which one of its holders can call.
    fn targets_for(&self, need: Need) -> Vec<NodeId> {
        let (holders, copies, needed) = match need {
            Need::Blob(blob) if self.lacks_copies(blob) && !self.replicas.is_copying(blob) => {
                let holders = self.holders_of_content(blob).into_owned();
                let copies = self.spread_of_staying(&holders);
                (holders, copies, self.needed_copies(blob))
            }
            Need::Blob(_) => return Vec::new(),
            Need::Range(id) => {
                let copies = self.spread_of_staying(self.homes(id.store, id.range));
                let holders = Vec::from_iter(self.replicas.holdings.holders(id));
                (holders, copies, self.store_copies().confirmed_at())
            }
        };
        if matches!(need, Need::Range(_)) && copies.copies() >= needed.into() {
            return Vec::new();
        }
        let mut targets = self.helpful_targets(&copies, needed);
        targets.retain(|to| {
            holders
                .iter()
                .any(|from| self.workers[*from].up && !self.workers.cannot_call(*from, *to))
        });
        targets
    }

    /// The room that a worker needs to meet it. That is the same for all that have none of it.
    fn bytes_for(&self, need: Need, worker: NodeId, whole: &OnceCell<u64>) -> u64 {
        match need {
            Need::Blob(blob) => {
                self.replicas.catalog_item(blob).map_or(0, |item| on_disk(item.bytes()))
            }
            Need::Range(id) if self.replicas.holdings.count(id, worker) > 0 => {
                self.room_for_range(id, worker)
            }
            Need::Range(id) => *whole.get_or_init(|| self.room_for_range(id, worker)),
        }
    }

    pub(super) fn make_room(&mut self) {
        self.repair.cramped.given_way.retain(|blob| self.replicas.catalog_item(*blob).is_some());
        let (now, needs) = (self.now, std::mem::take(&mut self.repair.cramped.needs));
        let (mut rooms, stand_ins) = (BTreeMap::<NodeId, Room>::new(), self.bytes_of_stand_ins());
        for need in needs {
            let whole = OnceCell::new();
            for id in self.targets_for(need) {
                let room = rooms.entry(id).or_insert_with(|| {
                    let spare = self.third_copies_on(id).map(|(_, bytes)| bytes);
                    let most = spare.fold(self.workers[id].free_bytes, u64::saturating_add);
                    Room { most, wanted: 0, to_match: stand_ins[id.0 as usize] }
                });
                if room.take(need, self.bytes_for(need, id, &whole)) {
                    break;
                }
            }
            // A stand-in's next turn may come only after the next review.
            if let Need::Blob(blob) = need
                && StandIn::has_id(blob)
                && self.lacks_copies(blob)
                && !self.replicas.is_copying(blob)
            {
                self.repair.cramped.needs.insert(need);
            }
        }
        for (worker, room) in &rooms {
            self.repair.keep_from_third_copies(*worker, room.wanted);
        }
        rooms.retain(|id, room| room.wanted > 0 && room.wanted >= self.workers[*id].free_bytes);
        let since = self.repair.cramped.since.unwrap_or(now);
        self.repair.cramped.since = (!rooms.is_empty()).then_some(since);
        let mut unproved = Vec::new();
        for (worker, Room { wanted, .. }) in rooms {
            let mut free = self.workers[worker].free_bytes;
            for (blob, bytes) in BTreeSet::from_iter(self.third_copies_on(worker)) {
                if free > wanted {
                    break;
                }
                free += bytes;
                if !self.is_proved_on(blob, since, |holder| *holder != worker) {
                    unproved.push((blob, since));
                } else {
                    self.repair.cramped.given_way.insert(blob);
                    self.replicas.remove(blob, worker);
                    self.move_to_trash(worker, vec![blob]);
                }
            }
        }
        self.prove(None, unproved);
    }

    /// A worker's blobs that could be confirmed without it, and their sizes.
    fn third_copies_on(&self, worker: NodeId) -> impl Iterator<Item = (BlobId, u64)> {
        self.replicas.plain_on(worker).filter(move |(blob, _)| {
            let mut others = self.replicas.holders(*blob).to_vec();
            others.retain(|holder| *holder != worker);
            self.replicas.catalog_item(*blob).is_some()
                && !self.replicas.pinned.contains(blob)
                && self.spread_of_staying(&others).copies() >= self.needed_copies(*blob).into()
        })
    }
}
