//! Which workers are a range's homes.
//!
//! They are the fit workers that have most of it already, on different machines and in two racks at
//! least. So a worker that returns takes its place again, unless its replacement has caught up. If
//! those are too few, the workers with the lightest loads are added. A range that is complete moves
//! from its most loaded home to another worker, if that evens the loads out by a clear margin.
//!
//! A range is lost with all of its homes, so the chance that many lost machines take some range with them goes by the
//! number of different *sets* of homes. Among the workers that have less than their share, one is therefore preferred that is
//! in a further rack, and then one that already is in a set with the range's other homes. See `journal/homes.md`.
//!
//! A worker's *load* is the number of the store's ranges that it has, over its *weight*: its share of all
//! threads or of all room, or the share of a shuffle that its port and its uplink can take, whichever is least.

use super::Move;
use crate::cluster::Cluster;
use crate::cluster::bookings::on_disk;
use crate::cluster::holdings::RangeId;
use crate::tuning::MOVE_MARGIN;
use rand::Rng;
use sluice_catalog::cohort::StoreId;
use sluice_slots::{FailureDomain, NodeId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A home with so many times the mean load gives ranges to any worker.
const OVERLOAD: f64 = 1.5;
const MAX_RARER_TRIED: usize = 4;
/// Loads that differ by less than this factor are equal.
const ROUNDING: f64 = 1.0 + 1e-9;

/// What is known of each worker as a home for one store.
pub(super) struct Scales {
    workers: Vec<Scale>,
    /// The load of each, if all had the same.
    mean_load: f64,
    /// The racks whose share is more than one copy of each range.
    pub large_domains: Vec<FailureDomain>,
}

impl Scales {
    /// How many ranges each worker that can be made a home would have, if all had the same load.
    pub fn shares(&self) -> impl Iterator<Item = (NodeId, f64)> {
        let workers = (0..).map(NodeId).zip(&self.workers);
        let available = workers.filter(|(_, scale)| scale.is_available);
        available.map(|(worker, scale)| {
            let share = self.mean_load * scale.weight * ROUNDING;
            (worker, if scale.is_shunned { share.min(scale.held as f64) } else { share })
        })
    }
}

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
        let workers = Vec::from_iter(scales);
        let mut weights = BTreeMap::<_, f64>::new();
        for ((_, worker), scale) in self.workers.iter().zip(&workers).filter(|it| it.1.is_available)
        {
            *weights.entry(self.topology().failure_domain(worker.port)).or_default() +=
                scale.weight;
        }
        let one_copy = weights.values().sum::<f64>() / self.wanted_homes() as f64;
        weights.retain(|_, weight| *weight > one_copy * ROUNDING);
        let mean_load = f64::from(self.meta.stores[&store].range_count()) / one_copy;
        Scales { workers, mean_load, large_domains: weights.into_keys().collect() }
    }

    /// Deals the ranges of a new store out. A set of homes gets ranges until one of them has its share. They take turns at being
    /// the first, which does the work.
    pub(super) fn choose_first_homes(&mut self, store: StoreId) {
        let (scales, wanted) = (self.scales(store), self.wanted_homes());
        let (mut firsts, mut homes) = (vec![0u32; scales.workers.len()], Vec::new());
        // Neighbours get different sets, since they are asked about and delivered together.
        let sets = scales.workers.iter().filter(|scale| scale.is_available).count() / wanted.max(1);
        let mut ranges = Vec::from_iter(0..self.meta.stores[&store].range_count());
        ranges.sort_by_key(|range| *range as usize % sets.max(1));
        for range in ranges {
            let id = RangeId { store, range };
            let has_room =
                |home: &NodeId| self.load(store, &scales, *home, 1) <= scales.mean_load * ROUNDING;
            if homes.is_empty() || !homes.iter().all(has_room) {
                self.choose_homes(id, wanted, &scales);
                homes.clone_from(&self.homes[id].homes);
            }
            let turn = |NodeId(home): &NodeId| {
                f64::from(firsts[*home as usize] + 1) / scales.workers[*home as usize].weight
            };
            homes.sort_by(|one, other| turn(one).total_cmp(&turn(other)));
            homes.first().inspect(|first| firsts[first.0 as usize] += 1);
            self.homes.set(id, homes.clone(), None);
            // That puts a home of another rack second.
            self.choose_homes(id, wanted, &scales);
        }
    }

    pub(super) fn choose_homes(&mut self, id: RangeId, count: usize, scales: &Scales) {
        let (old, holdings) = (&self.homes[id].homes, &self.replicas.holdings);
        let others = holdings.holders(id).filter(|holder| !old.contains(holder));
        let mut known = Vec::from_iter(old.iter().copied().chain(others));
        let needed = self.store_copies().confirmed_at();
        known.retain(|&worker| {
            let is_excused = old.contains(&worker) && self.is_excused(worker, old, needed);
            (self.is_expected(worker) || is_excused)
                && (!self.workers[worker].up || self.can_complete(id, worker))
        });
        known.sort_by_key(|worker| Reverse(holdings.count(id, *worker)));
        let mut homes = Vec::new();
        while homes.len() < count {
            let start = self.rng.random();
            let spread = self.spread(homes.iter().copied());
            let is_needed = homes.len() < needed.into();
            let find = |helps: &dyn Fn(NodeId) -> bool| {
                let suits = |worker| {
                    helps(worker)
                        && (is_needed || self.is_roomy(worker))
                        && self.can_complete(id, worker)
                };
                let known = known.iter().copied().find(|worker| helps(*worker));
                known.or_else(|| self.best_addition(id.store, &homes, scales, start, None, suits))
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

    /// Begins to move a range, if that is worth it. One in a rarer set may go in its place, so that the sets which repairs have
    /// made go again.
    pub(super) fn consider_move(&mut self, id: RangeId, scales: &Scales) {
        let (homes, start) = (self.homes[id].homes.clone(), self.rng.random());
        let load = |worker| self.load(id.store, scales, worker, 0);
        let mut by_load = homes.clone();
        by_load.sort_by(|one, other| load(*other).total_cmp(&load(*one)));
        // One that gave ranges away although it has less than its share would have to be sent others.
        let available = scales.workers.iter().filter(|scale| scale.is_available);
        let all = self.homes.stores[&id.store].ranges.len() * homes.len();
        let mean = all as f64 / available.map(|scale| scale.weight).sum::<f64>();
        by_load.retain(|home| load(*home) > mean);
        let target = |id, from| self.target_of_move(id, from, scales, start);
        let chosen = by_load.into_iter().find_map(|from| {
            let to = target(id, from)?;
            let is_free = self.replicas.holdings.count(id, to) > 0;
            let rarer = if is_free { Vec::new() } else { self.in_rarer_sets(id, from) };
            let other = rarer.into_iter().find_map(|other| Some((other, target(other, from)?)));
            let (moved, to) = other.unwrap_or((id, to));
            Some((moved, Move { from, to }))
        });
        let Some((moved, moving)) = chosen else { return };
        self.homes.set(moved, self.homes[moved].homes.clone(), Some(moving));
        if moved != id {
            self.replicas.holdings.changed.extend([id, moved]);
        }
    }

    /// The worker that should have a range in the place of this home, if any has clearly less.
    fn target_of_move(
        &self,
        id: RangeId,
        from: NodeId,
        scales: &Scales,
        start: u32,
    ) -> Option<NodeId> {
        let (homes, limit) =
            (&self.homes[id].homes, self.load(id.store, scales, from, 0) / MOVE_MARGIN);
        let suits = |to| self.suits_move(id, homes, Move { from, to }, scales);
        let mut holders = self.replicas.holdings.holders(id);
        let holder = holders
            .find(|holder| self.load(id.store, scales, *holder, 1) < limit && suits(*holder));
        // One that has returned first takes back the ranges that it still has.
        let suits = |to: NodeId| {
            let Scale { held, weight, .. } = scales.workers[to.0 as usize];
            (held + 1) as f64 / weight < limit && suits(to)
        };
        let staying = Vec::from_iter(homes.iter().copied().filter(|home| *home != from));
        // A range gives up a rack only for one that could not get its share otherwise, or to leave a home that must shed it.
        let domain = |worker: NodeId| self.topology().failure_domain(self.workers[worker].port);
        let must_go = self.load(id.store, scales, from, 0) > scales.mean_load * OVERLOAD;
        let suits = |to: NodeId| {
            let is_apart = staying.iter().all(|home| domain(*home) != domain(to));
            (is_apart || must_go || scales.large_domains.contains(&domain(to))) && suits(to)
        };
        holder.or_else(|| self.best_addition(id.store, &staying, scales, start, Some(limit), suits))
    }

    /// A few ranges of a home that are at rest, and whose sets have fewer ranges than this one's. The rarest come first.
    fn in_rarer_sets(&self, id: RangeId, home: NodeId) -> Vec<RangeId> {
        let sets = self.homes.stores[&id.store].sets.get(&home);
        let size = |id: &RangeId| sets?.get(&self.homes[*id].future_set()).copied();
        let is_at_rest = |id: &RangeId| {
            let is_sound = |home: &NodeId| {
                self.workers[*home].is_schedulable(self.now) && self.lacks(*id, *home) == 0
            };
            self.homes[*id].moving.is_none()
                && !self.homes.shipments.is_under_way(*id)
                && self.homes[*id].homes.iter().all(is_sound)
        };
        let (own, held) = (size(&id), self.replicas.holdings.ranges_on(home, id.store));
        let mut rarer = Vec::from_iter(held.filter_map(|other| Some((size(&other)?, other))));
        rarer.retain(|(size, _)| Some(*size) < own);
        rarer.sort_unstable();
        rarer.into_iter().map(|(_, other)| other).filter(is_at_rest).take(MAX_RARER_TRIED).collect()
    }

    pub(super) fn suits_move(
        &self,
        id: RangeId,
        homes: &[NodeId],
        Move { from, to }: Move,
        scales: &Scales,
    ) -> bool {
        let (scale, staying) =
            (&scales.workers[to.0 as usize], homes.iter().filter(|home| **home != from));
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
            && workers[worker].free_bytes > on_disk(next.bytes)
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
        f64::from(ranges + more) / scales.workers[worker as usize].weight
    }

    /// The best worker to add to these homes, among those that suit and whose load would stay below the limit. The random
    /// `start` breaks ties.
    fn best_addition(
        &self,
        store: StoreId,
        homes: &[NodeId],
        scales: &Scales,
        start: u32,
        limit: Option<f64>,
        suits: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let count = scales.workers.len() as u32;
        let start = start.checked_rem(count)?;
        let sets = homes.first().and_then(|home| self.homes.stores[&store].sets.get(home));
        let sets = sets.into_iter().flat_map(|sets| sets.keys());
        let sets = sets.filter(|set| homes.iter().all(|home| set.contains(home)));
        let mates = Vec::from_iter(sets.flatten().copied());
        let domain = |worker: NodeId| self.topology().failure_domain(self.workers[worker].port);
        let domains = Vec::from_iter(homes.iter().copied().map(domain));
        // Ties go to the rack that lacks most, so that the last sets still find three.
        let mut lacks = BTreeMap::<_, i64>::new();
        for (worker, scale) in (0..).map(NodeId).zip(&scales.workers).filter(|it| it.1.is_available)
        {
            let lack = (scales.mean_load - self.load(store, scales, worker, 0)) * scale.weight;
            *lacks.entry(domain(worker)).or_default() += lack.round() as i64;
        }
        let mut best = None;
        for worker in (start..count).chain(0..start).map(NodeId) {
            let scale = &scales.workers[worker.0 as usize];
            let load = self.load(store, scales, worker, 1);
            if !scale.is_available || limit.is_some_and(|limit| scale.is_shunned || load >= limit) {
                continue;
            }
            let has_its_share = self.load(store, scales, worker, 0) * ROUNDING >= scales.mean_load;
            let is_near = domains.contains(&domain(worker));
            let is_stranger = has_its_share || !mates.contains(&worker);
            let cost = (
                scale.is_shunned,
                has_its_share,
                is_near,
                is_stranger,
                load,
                Reverse(lacks[&domain(worker)]),
            );
            if best.is_none_or(|(least, _)| cost < least) && suits(worker) {
                best = Some((cost, worker));
            }
        }
        best.map(|(_, worker)| worker)
    }
}
