//! Third copies give their room up to blobs that would otherwise stay on too few machines, or in one rack.
//!
//! One goes to the trash only once the blob's other copies have been read, and only from a worker on which that
//! makes enough room. It is made again when that worker has more than its reserve.
//!
//! A [stand-in](super::stand_ins) may take only half of what is free, so twice as much gives way to it.

use super::Cluster;
use super::bookings::on_disk;
use sluice_catalog::StandIn;
use sluice_protocol::{BlobId, Time};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Cramped {
    /// The blobs that no worker could take since the last review.
    pub blobs: BTreeSet<BlobId>,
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
    fn take(&mut self, blob: BlobId, bytes: u64) -> bool {
        let (bytes, to_match) = match StandIn::has_id(blob) {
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

    pub(super) fn make_room(&mut self) {
        self.repair.cramped.given_way.retain(|blob| self.replicas.catalog_item(*blob).is_some());
        let (now, blobs) = (self.now, std::mem::take(&mut self.repair.cramped.blobs));
        let (mut rooms, stand_ins) = (BTreeMap::<NodeId, Room>::new(), self.bytes_of_stand_ins());
        for blob in blobs {
            let holders = self.holders_of_content(blob);
            let spread = self.spread_of_staying(&holders);
            let is_stuck = !self.is_confirmable(blob) && !self.replicas.is_copying(blob);
            let Some(item) = self.replicas.catalog_item(blob).filter(|_| is_stuck) else {
                continue;
            };
            let lacks_machines = spread.machines() < self.needed_copies(blob).into();
            let mut targets =
                Vec::from_iter(self.workers.schedulable(now).filter(|(id, worker)| {
                    (spread.would_gain_from(worker.port)
                        || lacks_machines && !spread.contains(worker.port))
                        && holders.iter().any(|from| {
                            self.workers[*from].up && !self.workers.cannot_call(*from, *id)
                        })
                }));
            targets.sort_by_key(|(_, worker)| !spread.would_gain_from(worker.port));
            for (id, worker) in targets {
                let room = rooms.entry(id).or_insert_with(|| {
                    let spare = self.third_copies_on(id).map(|(_, bytes)| bytes);
                    let most = spare.fold(worker.free_bytes, u64::saturating_add);
                    Room { most, wanted: 0, to_match: stand_ins[id.0 as usize] }
                });
                if room.take(blob, on_disk(item.bytes())) {
                    break;
                }
            }
            // Its next turn may come only after the next review.
            self.repair.cramped.blobs.extend(StandIn::has_id(blob).then_some(blob));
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
                let others = self.proved_holders(blob, since).filter(|holder| *holder != worker);
                if self.spread(others).copies() < self.needed_copies(blob).into() {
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
