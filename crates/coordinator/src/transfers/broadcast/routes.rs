//! Spreads a broadcast so that it enters each rack once, and goes through fast ports first.
//!
//! A rack is sent the items from outside only while none of its workers can supply them or is being sent
//! them. A holder whose transfers have failed is not counted on, so nobody waits for it.

use super::{Broadcast, CanSend};
use sluice_slots::{NodeId, Rack};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// How a worker is joined to the network.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub uplink: Option<Rack>,
    pub rate: u64,
}

pub(super) type PositionOf<'a> = &'a dyn Fn(NodeId) -> Position;

impl Broadcast {
    /// Pairs idle workers that have everything with those that want it.
    pub(super) fn spread_by_racks(
        &self,
        can_send: CanSend<'_>,
        position: PositionOf<'_>,
    ) -> Vec<(NodeId, NodeId)> {
        let mut idle = BTreeSet::from_iter(self.idle_senders.iter().map(|(_, id)| *id));
        let (mut holders, mut receivers) =
            (Vec::from_iter(&self.complete), Vec::from_iter(&self.idle_receivers));
        holders.sort_by_cached_key(|id| (self.peers[id].failures, Reverse(position(**id).rate)));
        receivers.sort_by_key(|id| Reverse(position(**id).rate));
        let mut by_rack = BTreeMap::<Rack, Vec<&NodeId>>::new();
        for &holder in &holders {
            position(*holder).uplink.inspect(|rack| by_rack.entry(*rack).or_default().push(holder));
        }
        let neighbours = |to| {
            position(to).uplink.and_then(|rack| by_rack.get(&rack)).map_or(&[][..], Vec::as_slice)
        };
        let best = |among: &[&NodeId], to| {
            among.iter().map(|from| **from).find(|from| can_send(*from, to))
        };
        // It is sooner done to wait for a fast sender than to take a slow one.
        let mut take = |among: &[&NodeId], to| {
            let rate =
                position(best(among, to).filter(|_| !idle.is_empty())?).rate.min(position(to).rate);
            let suits = |from: &NodeId| {
                idle.contains(from) && position(*from).rate >= rate && can_send(*from, to)
            };
            let from = among.iter().map(|from| **from).find(suits)?;
            idle.remove(&from);
            Some((from, to))
        };

        let mut supplied =
            BTreeSet::from_iter(self.incoming.keys().filter_map(|to| position(*to).uplink));
        let (mut pairs, mut local) = (Vec::new(), Vec::new());
        for &to in receivers {
            let uplink = position(to).uplink;
            if uplink.is_some_and(|rack| supplied.contains(&rack))
                || best(neighbours(to), to).is_some_and(|from| self.peers[&from].failures == 0)
            {
                local.push(to);
            } else if let Some(pair) = take(&holders, to) {
                supplied.extend(uplink);
                pairs.push(pair);
            }
        }
        pairs.extend(local.into_iter().filter_map(|to| take(neighbours(to), to)));
        pairs
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::broadcast;
    use super::{CanSend, NodeId, Position};
    use sluice_slots::{Outcome, Rack};

    /// The transfers by which worker 0 supplies forty in four racks, and how many rounds they take. Every
    /// other port is slow.
    fn transfers(can_send: CanSend<'_>) -> (Vec<(u32, u32)>, u32) {
        let position =
            |NodeId(id)| Position { uplink: Some(Rack(id / 10)), rate: [10, 1][id as usize % 2] };
        let (mut broadcast, mut all, mut rounds) = (broadcast(&[0], 0..40), Vec::new(), 0);
        while !broadcast.is_done() {
            rounds += 1;
            assert!(rounds < 100, "it is stuck after {all:?}");
            for (from, to, items) in broadcast.plan(can_send, Some(&position)) {
                broadcast.moved(from, to, &items, &Outcome::Stored);
                all.push((from.0, to.0));
            }
        }
        (all, rounds)
    }

    fn between_racks(transfers: &[(u32, u32)]) -> usize {
        transfers.iter().filter(|(from, to)| from / 10 != to / 10).count()
    }

    #[test]
    fn it_enters_each_rack_once_and_no_slow_port_supplies_a_fast_one() {
        let (all, rounds) = transfers(&|_, _| true);
        assert_eq!((all.len(), between_racks(&all), rounds), (39, 3, 6));
        assert!(all.iter().all(|(from, to)| from % 2 <= to % 2), "{all:?}");
    }

    #[test]
    fn a_worker_that_its_neighbours_cannot_reach_is_supplied_from_outside() {
        let (all, _) = transfers(&|from, to| to.0 != 15 || from.0 / 10 != 1);
        assert_eq!((all.len(), between_racks(&all)), (39, 4));
    }
}
