//! Where the blobs of the cohort stores lie.
//!
//! A task can read a range of a store only on a worker that has all of its blobs. So each range has a
//! few *homes*, one for each copy, and there is one rule: a range's blobs converge on its homes. It
//! makes the further copies, repairs, drains and moves. A copy elsewhere goes to the trash only once the
//! homes have theirs, and have read them if they have none to spare.
//!
//! The leader works on ranges, by their [counts](super::holdings), and looks at single blobs only as far
//! back as a worker lacks some. Each step does a bounded amount of that.
//!
//! | module | decides |
//! |---|---|
//! | `layers` | nothing: it follows the catalog's layers |
//! | `jobs` | which members and blob ids a job on a store gets |
//! | `choice` | which workers are a range's homes, and when it moves |
//! | `regrouping` | where ranges move once repairs have scattered them over many sets of homes |
//! | `review` | what a range needs next |
//! | `shipments` | which blobs cross the switch, and when |
//! | `protection` | which batches are short of copies, or cannot be read |
//! | `search` | which batches that are set aside take the place of those |
//! | `room` | whether the stores may grow, and how many copies they keep |
//! | `old_sums` | nothing: it knows which outputs are read, and which wait for their sums |
//! | `status` | what users are told |

mod choice;
mod jobs;
mod layers;
mod old_sums;
mod protection;
mod regrouping;
mod review;
mod room;
mod search;
mod shipments;
mod status;
#[cfg(test)]
mod tests;

pub(crate) use status::StoreSurvey;

use super::Cluster;
use super::bookings::on_disk;
use super::holdings::RangeId;
use crate::tuning::KEEP_GUEST;
use rustc_hash::FxHashMap;
use sluice_catalog::cohort::{Layer, StoreId};
use sluice_protocol::{BasePart, BlobId, MemberId, Partition, Program, Time};
use sluice_slots::{Flow, NodeId};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

#[derive(Default)]
pub(super) struct Homes {
    stores: BTreeMap<StoreId, StoreState>,
    jobs: FxHashMap<Flow, jobs::StoreJob>,
    shipments: shipments::Shipments,
    search: search::Search,
    old_sums: old_sums::OldSums,
    /// The ranges that wait for something which nothing reports, and when they are next looked at.
    postponed: BTreeSet<RangeId>,
    next_round: Time,
    /// The ranges that may not be where the catalog says.
    unrecorded: BTreeSet<RangeId>,
    /// The blobs that their homes are to read, as this step has found.
    unproved: Vec<(BlobId, Time)>,
    regrouping: regrouping::Regrouping,
    /// When every range is next looked at.
    next_review: Time,
    /// Whether the stores do without third copies, for lack of room.
    is_cramped: bool,
}

struct StoreState {
    /// In the order in which this leader has learned of them.
    layers: Vec<Layer>,
    /// How many blobs those have in each range.
    blob_counts: Vec<usize>,
    /// The size of one copy of those.
    bytes: u64,
    ranges: Vec<RangeState>,
    /// How many ranges each worker is a home of, once the moves are over.
    loads: Vec<u32>,
    /// The sets of homes that each worker is then in, each in ascending order and with the number of its ranges.
    sets: FxHashMap<NodeId, BTreeMap<HomeSet, u32>>,
    next_member: MemberId,
    rounds: Option<jobs::Rounds>,
}

type HomeSet = SmallVec<[NodeId; 3]>;

#[derive(Clone, Default)]
pub(super) struct RangeState {
    /// Those that have most of it come first. The first two are in different racks.
    homes: Vec<NodeId>,
    moving: Option<Move>,
    /// A worker that is wanted to have all of it at once, and until when.
    guest: Option<(NodeId, Time)>,
    /// Since when a copy elsewhere has waited for the homes to read theirs.
    surplus_since: Option<Time>,
}

/// A worker takes a home's place as soon as it has all of the range.
#[derive(Clone, Copy, PartialEq)]
struct Move {
    from: NodeId,
    to: NodeId,
}

impl RangeState {
    /// The workers that are to have all of it.
    fn targets(&self) -> impl Iterator<Item = NodeId> {
        let guest = self.guest.map(|(guest, _)| guest);
        guest
            .into_iter()
            .chain(self.homes.iter().copied())
            .chain(self.moving.map(|moving| moving.to))
    }

    fn future_homes(&self) -> impl Iterator<Item = NodeId> {
        let moved = |home| {
            self.moving.filter(|moving| moving.from == home).map_or(home, |moving| moving.to)
        };
        self.homes.iter().copied().map(moved)
    }

    fn future_set(&self) -> HomeSet {
        let mut set = HomeSet::from_iter(self.future_homes());
        set.sort_unstable();
        set
    }
}

impl Homes {
    /// Has every range looked at.
    pub fn review_all(&mut self) {
        self.next_review = Time(0);
    }

    fn get(&self, id: RangeId) -> Option<&RangeState> {
        self.stores.get(&id.store)?.ranges.get(id.range as usize)
    }

    fn set(&mut self, id: RangeId, homes: Vec<NodeId>, moving: Option<Move>) {
        let Some(StoreState { ranges, loads, sets, .. }) = self.stores.get_mut(&id.store) else {
            return;
        };
        let range = &mut ranges[id.range as usize];
        let old = range.future_set();
        (range.homes, range.moving) = (homes, moving);
        let new = range.future_set();
        if new == old {
            return;
        }
        for home in &old {
            loads[home.0 as usize] -= 1;
            let own = sets.entry(*home).or_default();
            own.entry(old.clone()).and_modify(|ranges| *ranges -= 1);
            own.retain(|_, ranges| *ranges > 0);
        }
        for home in &new {
            loads.resize(loads.len().max(home.0 as usize + 1), 0);
            loads[home.0 as usize] += 1;
            *sets.entry(*home).or_default().entry(new.clone()).or_default() += 1;
        }
    }
}

impl Index<RangeId> for Homes {
    type Output = RangeState;

    fn index(&self, id: RangeId) -> &RangeState {
        &self.stores[&id.store].ranges[id.range as usize]
    }
}

impl IndexMut<RangeId> for Homes {
    fn index_mut(&mut self, id: RangeId) -> &mut RangeState {
        &mut self.stores.get_mut(&id.store).expect("the store exists").ranges[id.range as usize]
    }
}

impl Cluster {
    /// A range's homes, the best first. One that has only just left is still among them.
    pub fn homes(&self, store: StoreId, range: Partition) -> &[NodeId] {
        self.homes.get(RangeId { store, range }).map_or(&[], |range| &range.homes)
    }

    /// Those of a blob's range, if it has one.
    pub(super) fn homes_of(&self, blob: BlobId) -> &[NodeId] {
        self.replicas.range_of(blob).map_or(&[], |id| self.homes(id.store, id.range))
    }

    /// The workers that are up and have every one of these blobs. Homes come first.
    pub fn holders_of_all(&self, blobs: impl IntoIterator<Item = BlobId>) -> Vec<NodeId> {
        let mut blobs = blobs.into_iter();
        let Some(first) = blobs.next() else { return Vec::new() };
        let (mut holders, homes) = (self.replicas.holders(first).to_vec(), self.homes_of(first));
        holders.retain(|holder| self.workers[*holder].up);
        for others in blobs.map(|blob| self.replicas.holders(blob)) {
            holders.retain(|holder| others.contains(holder));
        }
        holders.sort_by_key(|holder| rank(homes, *holder));
        holders
    }

    /// Hurries all of a range to one worker. Returns false if that cannot succeed for now: some blob has no
    /// copy within reach, or no worker can take them.
    pub fn gather(&mut self, store: StoreId, range: Partition) -> bool {
        let spec = self.meta.stores.get(&store).map(|store| store.spec.clone());
        spec.is_some_and(|spec| self.gather_for(store, range, &spec.program))
    }

    /// The same, to a worker that can run this program.
    pub fn gather_for(&mut self, store: StoreId, range: Partition, program: &Program) -> bool {
        let (id, now) = (RangeId { store, range }, self.now);
        let Some(state) = self.homes.get(id) else { return false };
        let fit = self.workers.schedulable_for(now, program).map(|(worker, _)| worker);
        let is_guest = |worker| state.guest.is_some_and(|(guest, _)| guest == worker);
        let Some(guest) =
            fit.filter(|worker| self.can_complete(id, *worker)).max_by_key(|worker| {
                let scatter = (worker.0 + range) % self.workers.len() as u32;
                let can_be_sent =
                    |part: BasePart| self.senders_to(part.blob, *worker).next().is_some();
                let can_get_all = self.workers.cut_off_from(now, *worker).next().is_none()
                    || self.lacking(id, *worker).all(can_be_sent);
                (can_get_all, self.replicas.holdings.count(id, *worker), is_guest(*worker), scatter)
            })
        else {
            return false;
        };
        if !is_guest(guest) {
            self.replicas.holdings.changed.insert(id);
        }
        self.homes[id].guest = Some((guest, now + KEEP_GUEST));
        self.lacking(id, guest).all(|part| self.senders_of(part.blob).next().is_some())
    }

    /// Hurries these blobs of any store to the worker on which a range is being gathered.
    pub fn gather_beside(&mut self, store: StoreId, range: Partition, blobs: &[BasePart]) {
        let guest = self.homes.get(RangeId { store, range }).and_then(|state| state.guest);
        let Some((worker, until)) = guest else { return };
        for id in blobs
            .iter()
            .filter_map(|part| self.replicas.range_of(part.blob))
            .collect::<BTreeSet<_>>()
        {
            if self.homes.get(id).is_some()
                && self.homes[id]
                    .guest
                    .replace((worker, until))
                    .is_none_or(|(old, _)| old != worker)
            {
                self.replicas.holdings.changed.insert(id);
            }
        }
    }

    /// All blobs that a worker holds, of stores or not.
    pub(super) fn held_by(&self, worker: NodeId) -> impl Iterator<Item = BlobId> {
        let stores = self.homes.stores.keys();
        let ranges = stores.flat_map(move |store| self.replicas.holdings.ranges_on(worker, *store));
        let of_stores = ranges.flat_map(|id| self.blobs_of(id)).map(|part| part.blob);
        let of_stores = of_stores.filter(move |blob| self.replicas.is_held_by(*blob, worker));
        self.replicas.plain_on(worker).map(|(blob, _)| blob).chain(of_stores)
    }

    /// The room that a worker needs for those of a range's blobs that it lacks.
    pub(super) fn room_for_range(&self, id: RangeId, worker: NodeId) -> u64 {
        self.lacking(id, worker).map(|part| on_disk(part.bytes)).fold(0, u64::saturating_add)
    }

    /// How many of a range's blobs a worker lacks.
    fn lacks(&self, id: RangeId, worker: NodeId) -> usize {
        self.homes.stores[&id.store].blob_counts[id.range as usize]
            - self.replicas.holdings.count(id, worker)
    }

    /// A range's blobs, the newest first.
    fn blobs_of(&self, id: RangeId) -> impl Iterator<Item = BasePart> {
        let layers = self.homes.stores[&id.store].layers.iter().rev();
        layers.filter_map(move |layer| layer.blob(id.range))
    }

    /// Those that a worker lacks. This ends at the oldest of them.
    fn lacking(&self, id: RangeId, worker: NodeId) -> impl Iterator<Item = BasePart> {
        let is_lacking = move |part: &BasePart| !self.replicas.is_held_by(part.blob, worker);
        self.blobs_of(id).filter(is_lacking).take(self.lacks(id, worker))
    }

    fn senders_of(&self, blob: BlobId) -> impl Iterator<Item = NodeId> {
        let holders = self.replicas.holders(blob).iter().copied();
        holders.filter(|holder| !self.workers.is_out_of_reach(self.now, *holder))
    }
}

/// A worker's place among some homes. Any other comes after them all.
pub(super) fn rank(homes: &[NodeId], worker: NodeId) -> usize {
    homes.iter().position(|home| *home == worker).unwrap_or(homes.len())
}
