//! Keeps the sets of homes from wearing out with a store's age.
//!
//! A repair spreads a lost worker's ranges over many others, and so makes [sets](super::choice) that no later move is
//! sure to undo. So once the cluster has been quiet for a while, each store is dealt out anew on paper, keeping its
//! largest sets. If that has clearly fewer sets, the other ranges move to their *goals*, one home at a time and like any
//! other move. No range has fewer copies meanwhile.
//!
//! There is one plan for each upheaval at most, so the ranges come to rest. None is logged: a new leader makes its own.

use super::choice::Scales;
use super::{HomeSet, Homes, Move};
use crate::cluster::Cluster;
use crate::cluster::holdings::RangeId;
use crate::tuning::{REGROUP_AFTER, REGROUP_MARGIN};
use sluice_catalog::cohort::StoreId;
use sluice_protocol::{Partition, Time};
use sluice_slots::{FailureDomain, NodeId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Regrouping {
    /// When a worker last came or a range last needed other homes, unless a plan has been made since.
    upheaval: Option<Time>,
    goals: BTreeMap<RangeId, HomeSet>,
}

/// The sets that a store is to have.
struct Deal {
    /// How many more ranges each worker should get.
    shares: BTreeMap<NodeId, f64>,
    /// Each with the number of its ranges.
    sets: Vec<(HomeSet, usize)>,
    undealt: usize,
}

impl Deal {
    fn share_of(&self, worker: NodeId) -> f64 {
        self.shares.get(&worker).copied().unwrap_or(0.0)
    }

    fn least_share(&self, set: &HomeSet) -> f64 {
        set.iter().map(|home| self.share_of(*home)).fold(f64::INFINITY, f64::min)
    }

    /// Adds a set, with ranges until one of its homes has its share.
    fn add(&mut self, set: HomeSet) {
        let count = self.undealt.min(self.least_share(&set) as usize);
        if count > 0 {
            self.sets.push((set, 0));
            self.give(self.sets.len() - 1, count);
        }
    }

    fn give(&mut self, place: usize, count: usize) {
        let (set, ranges) = &mut self.sets[place];
        *ranges += count;
        self.undealt -= count;
        for home in set {
            self.shares.entry(*home).and_modify(|share| *share -= count as f64);
        }
    }

    /// Shares are seldom whole numbers. The ranges that this leaves go to the sets that are furthest below theirs.
    fn round_up(&mut self) {
        let least = |deal: &Deal, place: usize| deal.least_share(&deal.sets[place].0);
        while self.undealt > 0
            && let Some(place) = (0..self.sets.len())
                .filter(|place| least(self, *place) > 0.01)
                .max_by(|one, other| least(self, *one).total_cmp(&least(self, *other)))
        {
            self.give(place, 1);
        }
    }

    /// Gives each range the set that has most of its `present` homes. Those that are left over get none.
    fn into_goals(mut self, present: &[HomeSet], homes: usize) -> BTreeMap<Partition, HomeSet> {
        let mut goals = BTreeMap::new();
        for least_common in (0..=homes).rev() {
            for (range, own) in (0..).zip(present) {
                if goals.contains_key(&range) {
                    continue;
                }
                let common = |set: &HomeSet| set.iter().filter(|home| own.contains(home)).count();
                let mut open = self.sets.iter_mut().filter(|(_, ranges)| *ranges > 0);
                if let Some((set, ranges)) = open.find(|(set, _)| common(set) >= least_common) {
                    *ranges -= 1;
                    goals.insert(range, set.clone());
                }
            }
        }
        goals.retain(|range, goal| *goal != present[*range as usize]);
        goals
    }
}

impl Homes {
    /// A worker has come, or a range needs other homes. No earlier plan has reckoned with that.
    pub fn note_upheaval(&mut self, now: Time) {
        self.regrouping = Regrouping { upheaval: Some(now), goals: BTreeMap::new() };
    }
}

impl Cluster {
    pub(super) fn plan_regroupings(&mut self) {
        let (now, regrouping) = (self.now, &mut self.homes.regrouping);
        regrouping.goals.retain(|id, _| self.meta.stores.contains_key(&id.store));
        // A worker that is expected back, as after a maintenance, would be dealt nothing.
        let mut homes = self
            .homes
            .stores
            .values()
            .flat_map(|state| &state.ranges)
            .flat_map(|range| &range.homes);
        let is_due = |since: &mut Time| {
            now - *since >= REGROUP_AFTER
                && homes.all(|home| self.workers[*home].is_schedulable(now))
        };
        if regrouping.upheaval.take_if(is_due).is_none() {
            return;
        }
        for store in Vec::from_iter(self.homes.stores.keys().copied()) {
            let goals = self.goals_for(store).into_iter();
            self.homes
                .regrouping
                .goals
                .extend(goals.map(|(range, goal)| (RangeId { store, range }, goal)));
        }
    }

    fn goals_for(&self, store: StoreId) -> BTreeMap<Partition, HomeSet> {
        let (scales, homes) = (self.scales(store), self.wanted_homes());
        let ranges = &self.homes.stores[&store].ranges;
        let present = Vec::from_iter(ranges.iter().map(|range| range.future_set()));
        let mut sizes = BTreeMap::<&HomeSet, usize>::new();
        for set in &present {
            *sizes.entry(set).or_default() += 1;
        }
        let mut largest = Vec::from_iter(sizes.keys().copied());
        largest.sort_by_key(|set| Reverse(sizes[set]));

        let shares = scales.shares().collect();
        let mut deal = Deal { shares, sets: Vec::new(), undealt: present.len() };
        for set in largest.into_iter().filter(|set| set.len() == homes) {
            let is_spread =
                (1..homes).all(|place| self.may_join(&set[..place], set[place], &scales));
            // Otherwise it would get few ranges, and leave the rest of the others' shares to further sets.
            let least = deal.least_share(set);
            let is_even = set.iter().all(|home| deal.share_of(*home) <= 2.0 * least);
            if is_spread && is_even {
                deal.add(set.clone());
            }
        }
        self.add_new_sets(&mut deal, &scales);
        deal.round_up();
        // Fewer workers are left over than make a set, and each takes the place of as many at most.
        for _ in 0..homes * homes {
            if self.seat_a_leftover(&mut deal, &scales).is_none() {
                break;
            }
        }
        self.add_new_sets(&mut deal, &scales);
        deal.round_up();
        // A range that is left over keeps its set, and a worker that is left over gets each of its ranges from another.
        let unmet = deal.shares.values().map(|share| *share as usize).sum::<usize>();
        let sets_afterwards = deal.sets.len() + deal.undealt + unmet;
        match sizes.len() as f64 > sets_afterwards as f64 * REGROUP_MARGIN {
            true => deal.into_goals(&present, homes),
            false => BTreeMap::new(),
        }
    }

    fn domain_of(&self, worker: NodeId) -> FailureDomain {
        self.topology().failure_domain(self.workers[worker].port)
    }

    /// Whether a worker is on a further machine, and in a further rack unless its own could not get its share so.
    fn may_join(&self, set: &[NodeId], worker: NodeId, scales: &Scales) -> bool {
        let domain = self.domain_of(worker);
        let racks = Vec::from_iter(set.iter().map(|home| self.domain_of(*home)));
        let is_second_rack_sure =
            set.len() + 1 < self.wanted_homes() || racks.iter().any(|rack| *rack != domain);
        set.iter().all(|home| self.workers[*home].port != self.workers[worker].port)
            && (!racks.contains(&domain)
                || is_second_rack_sure && scales.large_domains.contains(&domain))
    }

    fn add_new_sets(&self, deal: &mut Deal, scales: &Scales) {
        while deal.undealt > 0
            && let Some(set) = self.emptiest_set(deal, self.wanted_homes(), scales)
        {
            deal.add(set);
        }
    }

    /// Has a worker that lacks more ranges than are left take some from a home of a set. That one then lacks them, and
    /// can make a set with it. Returns none if there is no such pair.
    fn seat_a_leftover(&self, deal: &mut Deal, scales: &Scales) -> Option<()> {
        let lack = |worker: NodeId| deal.share_of(worker) as usize;
        let mut lacking =
            Vec::from_iter(deal.shares.keys().copied().filter(|worker| lack(*worker) > 0));
        lacking.sort_by_key(|worker| Reverse(lack(*worker)));
        let leftover = *lacking.first()?;
        let excess = lack(leftover).checked_sub(deal.undealt).filter(|excess| *excess > 0)?;
        let without = |all: &[NodeId], home: NodeId| {
            let others = all.iter().copied().filter(|other| *other != home);
            HomeSet::from_iter(others.take(self.wanted_homes() - 1))
        };
        let sets = deal.sets.iter().enumerate().filter(|(_, (_, ranges))| *ranges > 0);
        let seats = sets.flat_map(|(place, (set, _))| set.iter().map(move |home| (place, *home)));
        let fit = seats.filter(|&(place, home)| {
            lack(home) < deal.undealt
                && self.may_join(&without(&deal.sets[place].0, home), leftover, scales)
                && self.may_join(&without(&lacking, home), home, scales)
        });
        let (place, home) = fit.max_by_key(|&(place, home)| (lack(home), deal.sets[place].1))?;
        let count = excess.min(deal.undealt - lack(home)).min(deal.sets[place].1);
        let mut set = without(&deal.sets[place].0, home);
        set.push(leftover);
        set.sort_unstable();
        deal.sets[place].1 -= count;
        deal.sets.push((set, count));
        deal.shares.entry(home).and_modify(|share| *share += count as f64);
        deal.shares.entry(leftover).and_modify(|share| *share -= count as f64);
        Some(())
    }

    /// A set of workers that each lack a range at least, from the racks that lack most.
    fn emptiest_set(&self, deal: &Deal, homes: usize, scales: &Scales) -> Option<HomeSet> {
        let open = || deal.shares.iter().filter(|(_, share)| **share >= 1.0);
        let mut by_domain = BTreeMap::<FailureDomain, usize>::new();
        for (worker, share) in open() {
            *by_domain.entry(self.domain_of(*worker)).or_default() += *share as usize;
        }
        let mut set = HomeSet::new();
        while set.len() < homes {
            let fit = open().filter(|(worker, _)| self.may_join(&set, **worker, scales));
            let (&best, _) = fit.max_by_key(|(worker, share)| {
                let domain = self.domain_of(**worker);
                let is_apart = set.iter().all(|home| self.domain_of(*home) != domain);
                (is_apart, by_domain[&domain], **share as usize)
            })?;
            set.push(best);
        }
        set.sort_unstable();
        Some(set)
    }

    /// Whether some of a store's ranges have goals. The loads are then uneven only for a time.
    pub(super) fn is_regrouping(&self, store: StoreId) -> bool {
        let ranges = RangeId { store, range: 0 }..=RangeId { store, range: Partition::MAX };
        self.homes.regrouping.goals.range(ranges).next().is_some()
    }

    /// Begins a range's next move, within a rack if it can. A goal that is reached, or cannot be, is given up.
    pub(super) fn move_towards_goal(&mut self, id: RangeId, scales: &Scales) {
        let Some(goal) = self.homes.regrouping.goals.get(&id) else { return };
        let homes = self.homes[id].homes.clone();
        let leaving = homes.iter().filter(|home| !goal.contains(home));
        let moves = leaving.flat_map(|&from| goal.iter().map(move |&to| Move { from, to }));
        let possible = moves.filter(|moving| self.suits_move(id, &homes, *moving, scales));
        match possible.min_by_key(|moving| self.domain_of(moving.from) != self.domain_of(moving.to))
        {
            Some(moving) => self.homes.set(id, homes, Some(moving)),
            None => _ = self.homes.regrouping.goals.remove(&id),
        }
    }
}
