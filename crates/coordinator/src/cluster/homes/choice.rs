//! Which workers are a range's homes.
//!
//! They are the fit workers that have most of it already, on different machines and in two racks at
//! least. So a worker that returns takes its place again, unless its replacement has caught up. If
//! those are too few, the workers with the lightest loads are added. A range that is complete moves
//! from its most loaded home to another worker, if that evens the loads out by a clear margin.
//!
//! A worker's *load* is the number of the store's ranges that it has, over its *weight*: its share of all
//! threads or of all room, or the share of a shuffle that its port and its uplink can take, whichever is least.

use super::Move;
use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::tuning::MOVE_MARGIN;
use rand::Rng;
use sluice_catalog::cohort::StoreId;
use sluice_slots::NodeId;
use std::cmp::Reverse;

/// What is known of each worker as a home for one store.
pub(super) struct Scales(Vec<Scale>);

struct Scale {
    weight: f64,
    /// How many ranges it has any blobs of.
    held: usize,
    /// Whether it can be made a home at all, and whether any other is better.
    is_available: bool,
    is_shunned: bool,
}

impl Cluster {
    pub(super) fn scales(&self, store: StoreId) -> Scales {
        let program = &self.meta.stores[&store].spec.program;
        let staying = || self.workers.iter().filter(|(_, worker)| worker.is_staying());
        let threads = staying().map(|(_, worker)| f64::from(worker.threads)).sum::<f64>();
        let room = staying().map(|(id, _)| self.room_on(id) as f64).sum::<f64>();
        let scales = self.workers.iter().map(|(id, worker)| {
            let share = (f64::from(worker.threads) / threads).min(self.room_on(id) as f64 / room);
            let share = share.min(self.topology().intake_of_port(worker.port));
            let must_shed = worker.refuses(program) || self.is_overfull(id);
            Scale {
                weight: if must_shed { 0.0 } else { share }.max(f64::EPSILON),
                held: self.replicas.holdings.ranges_on(id, store).len(),
                is_available: worker.is_schedulable(self.now),
                is_shunned: !worker.can_run(program) || worker.is_sick() || !self.is_roomy(id),
            }
        });
        Scales(scales.collect())
    }

    /// Deals the ranges of a new store out, in one round for each copy, so that every rank is even.
    pub(super) fn choose_first_homes(&mut self, store: StoreId) {
        let scales = self.scales(store);
        for count in 1..=self.wanted_homes() {
            for range in 0..self.meta.stores[&store].range_count() {
                self.choose_homes(RangeId { store, range }, count, &scales);
            }
        }
    }

    pub(super) fn choose_homes(&mut self, id: RangeId, count: usize, scales: &Scales) {
        let (old, holdings) = (&self.homes[id].homes, &self.replicas.holdings);
        let others = holdings.holders(id).filter(|holder| !old.contains(holder));
        let mut known = Vec::from_iter(old.iter().copied().chain(others));
        known.retain(|&worker| {
            self.is_expected(worker) && (!self.workers[worker].up || self.can_complete(id, worker))
        });
        known.sort_by_key(|worker| Reverse(holdings.count(id, *worker)));
        let mut homes = Vec::new();
        while homes.len() < count {
            let start = self.rng.random();
            let spread = self.spread(homes.iter().copied());
            let is_needed = homes.len() < self.store_copies().confirmed_at().into();
            let find = |helps: &dyn Fn(NodeId) -> bool| {
                let suits = |worker| {
                    helps(worker)
                        && (is_needed || self.is_roomy(worker))
                        && self.can_complete(id, worker)
                };
                let known = known.iter().copied().find(|worker| helps(*worker));
                known.or_else(|| self.lightest(id.store, scales, start, None, suits))
            };
            // Where no other rack will do, one still gets as many copies as are needed.
            let found = find(&|worker| spread.would_gain_from(self.workers[worker].port));
            let elsewhere = |worker| is_needed && !spread.contains(self.workers[worker].port);
            let Some(home) = found.or_else(|| find(&elsewhere)) else { break };
            homes.push(home);
        }
        let goes_on = |moving: &Move| self.suits_move(id, &homes, *moving, scales);
        let moving = self.homes[id].moving.filter(goes_on);
        self.homes.set(id, homes, moving);
    }

    /// Begins to move a range, if that is worth it.
    pub(super) fn consider_move(&mut self, id: RangeId, scales: &Scales) {
        let (homes, start) = (self.homes[id].homes.clone(), self.rng.random());
        let load = |worker, more| self.load(id.store, scales, worker, more);
        let mut by_load = homes.clone();
        by_load.sort_by(|one, other| load(*other, 0).total_cmp(&load(*one, 0)));
        // One that gave ranges away although it has less than its share would have to be sent others.
        let available = scales.0.iter().filter(|scale| scale.is_available);
        let all = self.homes.stores[&id.store].ranges.len() * homes.len();
        let mean = all as f64 / available.map(|scale| scale.weight).sum::<f64>();
        by_load.retain(|home| load(*home, 0) > mean);
        let moving = by_load.into_iter().find_map(|from| {
            let limit = load(from, 0) / MOVE_MARGIN;
            let suits = |to| self.suits_move(id, &homes, Move { from, to }, scales);
            let mut holders = self.replicas.holdings.holders(id);
            let holder = holders.find(|holder| load(*holder, 1) < limit && suits(*holder));
            // One that has returned first takes back the ranges that it still has.
            let suits = |to: NodeId| {
                let Scale { held, weight, .. } = scales.0[to.0 as usize];
                (held + 1) as f64 / weight < limit && suits(to)
            };
            let to =
                holder.or_else(|| self.lightest(id.store, scales, start, Some(limit), suits))?;
            Some(Move { from, to })
        });
        self.homes.set(id, homes, moving);
    }

    fn suits_move(
        &self,
        id: RangeId,
        homes: &[NodeId],
        Move { from, to }: Move,
        scales: &Scales,
    ) -> bool {
        let (scale, staying) =
            (&scales.0[to.0 as usize], homes.iter().filter(|home| **home != from));
        homes.contains(&from)
            && !homes.contains(&to)
            && scale.is_available
            && !scale.is_shunned
            && self.spread(staying.copied()).would_gain_from(self.workers[to].port)
            && self.can_complete(id, to)
    }

    /// Whether a worker that is up has all of a range, or can be sent more.
    pub(super) fn can_complete(&self, id: RangeId, worker: NodeId) -> bool {
        let Some(next) = self.lacking(id, worker).next() else { return true };
        let (workers, now) = (&self.workers, self.now);
        let others = self.replicas.holders(next.blob).iter().copied();
        let mut others = others.filter(|other| *other != worker && workers[*other].up).peekable();
        workers[worker].is_schedulable(now)
            && workers[worker].free_bytes > next.bytes
            && !self.is_only_stalled(worker)
            && (others.peek().is_none()
                || others.any(|other| !workers.are_cut_off(now, other, worker)))
    }

    /// Whether it is stalled while most are not. Where every disk is slow, nothing is gained by a change.
    fn is_only_stalled(&self, worker: NodeId) -> bool {
        self.is_stalled(worker)
            && 2 * self.table.stalled().len() < self.places.staying_machines() as usize
    }

    fn load(&self, store: StoreId, scales: &Scales, NodeId(worker): NodeId, more: u32) -> f64 {
        let ranges = self.homes.stores[&store].loads.get(worker as usize).copied().unwrap_or(0);
        f64::from(ranges + more) / scales.0[worker as usize].weight
    }

    /// The worker that suits and would have the least load with one more range, if that is below the
    /// limit. The random `start` breaks ties, so that each worker shares its ranges with many others.
    fn lightest(
        &self,
        store: StoreId,
        scales: &Scales,
        start: u32,
        limit: Option<f64>,
        suits: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let count = scales.0.len() as u32;
        let start = start.checked_rem(count)?;
        let (mut best, mut least) = (None, (limit.is_none(), limit.unwrap_or(f64::INFINITY)));
        for worker in (start..count).chain(0..start).map(NodeId) {
            let scale = &scales.0[worker.0 as usize];
            let cost = (scale.is_shunned, self.load(store, scales, worker, 1));
            if scale.is_available && cost < least && suits(worker) {
                (best, least) = (Some(worker), cost);
            }
        }
        best
    }
}
