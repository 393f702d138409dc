//! What a range needs next: other homes, more copies, a move, or fewer copies.
//!
//! A range is looked at when its copies have changed, when the workers have, and now and then.

use super::Move;
use super::choice::Scales;
use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::cluster::repair_queue::Need;
use crate::tuning::{
    RECORD_HOLDERS_EVERY, REVIEW_AFTER_MOVE, REVIEW_HOMES_EVERY, STORE_STEP_BLOBS,
};
use sluice_catalog::cohort::{Placement, StoreChange, StoreId};
use sluice_protocol::BlobId;
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// A look at a range costs about as much as one at so many blobs.
pub(super) const BLOBS_PER_RANGE: usize = 16;

impl Cluster {
    pub(in crate::cluster) fn advance_homes(&mut self) {
        self.end_shipments();
        self.search_for_batches();
        if self.now >= self.homes.next_round && !self.homes.stores.is_empty() {
            self.homes.next_round = self.now + RECORD_HOLDERS_EVERY;
            self.replicas.holdings.changed.append(&mut self.homes.postponed);
            self.review_room();
            self.record_placements();
        }
        if self.now >= self.homes.next_review {
            self.homes.next_review = self.now + REVIEW_HOMES_EVERY;
            self.drop_replaced_copies();
            self.forget_replaced_copies();
            self.plan_regroupings();
            for (&store, known) in &self.meta.stores {
                let ranges = (0..known.range_count()).map(|range| RangeId { store, range });
                self.replicas.holdings.changed.extend(ranges);
            }
        }
        let (mut scales, mut work) = (BTreeMap::new(), 0);
        while work < STORE_STEP_BLOBS
            && let Some(id) = self.replicas.holdings.changed.pop_first()
        {
            if self.homes.get(id).is_some() && !self.homes.shipments.is_under_way(id) {
                let scales = scales.entry(id.store).or_insert_with(|| self.scales(id.store));
                work += BLOBS_PER_RANGE + self.review_range(id, scales);
                self.homes.unrecorded.insert(id);
            }
        }
        let unproved = std::mem::take(&mut self.homes.unproved);
        self.prove(None, unproved);
        self.count_steps(work as u64);
    }

    /// A damaged copy whose worker has ceased to be a home is replaced by no shipment.
    pub(in crate::cluster) fn drop_replaced_copies(&mut self) {
        for blob in self.replicas.damaged_in_stores() {
            if self.is_complete(blob) {
                self.drop_damaged(blob);
            }
        }
    }

    /// Returns about how many blobs it has looked at.
    fn review_range(&mut self, id: RangeId, scales: &Scales) -> usize {
        let now = self.now;
        self.homes[id].guest.take_if(|(_, until)| *until <= now);
        let earlier = self.homes[id].future_set();
        self.choose_homes(id, self.wanted_homes(), scales);
        if self.homes[id].future_set() != earlier {
            self.homes.note_upheaval(now);
        }
        // A job may be reading or writing where the range is, and more workers may be about to come.
        let is_empty = self.homes.stores[&id.store].layers.is_empty();
        let is_calm = !self.has_job_on(id.store)
            && (is_empty || self.first_arrival().is_none())
            && self.homes[id].homes.iter().all(|home| self.workers[*home].is_schedulable(now));
        if is_calm && self.homes[id].homes.iter().all(|home| self.lacks(id, *home) == 0) {
            match self.homes[id].moving {
                Some(_) => {}
                None if self.is_regrouping(id.store) => self.move_towards_goal(id, scales),
                None => self.consider_move(id, scales),
            }
            self.finish_move(id);
        }
        let lacking = self.homes[id].targets().flat_map(|target| self.lacking(id, target));
        let lacking = Vec::from_iter(lacking.map(|part| part.blob));
        for blob in &lacking {
            self.replicas.fall_back_on_unconfirmed(*blob, &self.workers);
        }
        let is_up = |holder: &NodeId| self.workers[*holder].up;
        let is_short = lacking.iter().any(|blob| self.replicas.holders(*blob).iter().any(is_up));
        let mut work = lacking.len();
        self.recover(lacking);
        let is_stuck = !self.plan_shipment(id) && is_short;
        if is_calm && !is_short {
            work += self.drop_surplus(id);
        } else {
            self.homes[id].surplus_since = None;
        }
        let is_cramped = !is_empty && self.lacks_a_needed_home(id);
        if is_cramped {
            self.ask_for_room(Need::Range(id));
        }
        let is_waiting = self.homes[id].guest.is_some() || self.homes[id].surplus_since.is_some();
        if !is_calm || is_stuck || is_cramped || is_waiting || self.wants_more_homes(id) {
            self.homes.postponed.insert(id);
        }
        work
    }

    /// Whether it has fewer homes than there are machines for.
    fn wants_more_homes(&self, id: RangeId) -> bool {
        self.homes[id].homes.len()
            < self.wanted_homes().min(self.places.staying_machines() as usize)
    }

    /// Whether its homes are too few for a commit, though there are workers that would do if they had room.
    fn lacks_a_needed_home(&self, id: RangeId) -> bool {
        let homes = self.spread(self.homes[id].homes.iter().copied());
        let needed = self.store_copies().confirmed_at();
        homes.copies() < needed.into() && !self.helpful_targets(&homes, needed).is_empty()
    }

    fn finish_move(&mut self, id: RangeId) {
        if let Some(Move { to, .. }) = self.homes[id].moving
            && self.lacks(id, to) == 0
        {
            self.homes.set(id, self.homes[id].future_homes().collect(), None);
            self.replicas.holdings.changed.insert(id);
            self.homes.next_review = self.homes.next_review.min(self.now + REVIEW_AFTER_MOVE);
        }
    }

    /// Has other workers move to their trash what all homes have. One that drains keeps its copies.
    ///
    /// Unless the homes have a copy to spare, they read theirs first, since one may have rotted unnoticed.
    fn drop_surplus(&mut self, id: RangeId) -> usize {
        let since = self.homes[id].surplus_since.take().unwrap_or(self.now);
        let (state, mut work) = (self.homes[id].clone(), 0);
        let is_surplus = |holder: &NodeId| {
            self.workers[*holder].is_staying() && state.targets().all(|target| target != *holder)
        };
        let surplus = Vec::from_iter(self.replicas.holdings.holders(id).filter(is_surplus));
        let wanted = self.store_copies().kept_on(self.places.staying_machines());
        let kept = self.spread_of_staying(&state.homes).copies();
        if surplus.is_empty() || kept < wanted.into() {
            return 0;
        }
        let needs_proof = kept <= self.store_copies().confirmed_at().into();
        if needs_proof && state.homes.iter().any(|home| self.is_proving(*home)) {
            self.homes[id].surplus_since = Some(since);
            return 0;
        }
        for worker in surplus {
            let is_spare = |blob: &BlobId| {
                let holders = self.replicas.holders(*blob);
                state.homes.iter().chain([&worker]).all(|holder| holders.contains(holder))
            };
            let held =
                self.blobs_of(id).map(|part| part.blob).inspect(|_| work += 1).filter(is_spare);
            let held = held.take(self.replicas.holdings.count(id, worker));
            let (blobs, unproved): (Vec<_>, Vec<_>) = held.partition(|blob| {
                !needs_proof
                    || self.is_proved_on(*blob, since, |holder| state.homes.contains(holder))
            });
            if !unproved.is_empty() {
                self.homes[id].surplus_since = Some(since);
                self.homes.unproved.extend(unproved.into_iter().map(|blob| (blob, since)));
            }
            if !blobs.is_empty() {
                blobs.iter().for_each(|blob| self.replicas.remove(*blob, worker));
                self.move_to_trash(worker, blobs);
            }
        }
        work
    }

    fn record_placements(&mut self) {
        let mut news = BTreeMap::<StoreId, Vec<_>>::new();
        for id in std::mem::take(&mut self.homes.unrecorded) {
            let Some(state) = self.homes.get(id) else { continue };
            let name = |worker: NodeId| self.workers[worker].name.clone();
            let is_other = |holder: &NodeId| !state.homes.contains(holder);
            // The next leader must learn too that a worker may have the range on a disk that is away.
            let others = self.replicas.holdings.possible_holders(id).filter(is_other);
            let others = BTreeSet::from_iter(others.map(name)).into_iter().collect();
            let placement =
                Placement { homes: state.homes.iter().copied().map(name).collect(), others };
            if self.meta.stores[&id.store].placements[id.range as usize] != placement {
                news.entry(id.store).or_default().push((id.range, placement));
            }
        }
        for (store, placements) in news {
            self.propose(StoreChange::Placed(placements).of(store), None);
        }
    }
}
