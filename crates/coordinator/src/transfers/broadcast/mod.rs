//! Sends the same items to many workers, as Spark does with a broadcast variable.
//!
//! A worker that has all of the items forwards them to one that has not, so the number of holders
//! doubles in each round until the slots are full. If no worker has them all, they are first
//! gathered: holders pair up and one of each pair sends what it has to the other, so the number of
//! partial holders halves in each round. Either way a worker is in one transfer at a time, and gets
//! all that its sender has and it lacks. Where racks have uplinks or ports differ, `routes` picks the pairs.
//!
//! The owner says who holds what and who wants it, passes on the outcome of each transfer, and
//! calls [`Broadcast::advance`] after each success and on every tick. A failure is therefore
//! retried at the next tick at the latest, by the sender that has failed least.

mod routes;

use crate::cluster::Cluster;
use routes::{Position, PositionOf};
use sluice_protocol::{Failure, Item, Purpose};
use sluice_slots::{Flow, NodeId, Outcome};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Some items on their way to every worker that wants them.
#[derive(Default)]
pub(crate) struct Broadcast {
    items: Vec<Item>,
    peers: BTreeMap<NodeId, Peer>,
    /// The transfers that have been asked for and have not ended, by receiver.
    incoming: BTreeMap<NodeId, Incoming>,
    /// The senders of those.
    sending: BTreeSet<NodeId>,
    /// The peers that hold every item.
    complete: BTreeSet<NodeId>,
    /// Those of them that are in no transfer, by their failures.
    idle_senders: BTreeSet<(u32, NodeId)>,
    /// The other peers that want the items and are in no transfer.
    idle_receivers: BTreeSet<NodeId>,
    /// The sum of what the peers are missing.
    missing_bytes: u128,
}

/// A worker that holds or wants items.
#[derive(Default)]
struct Peer {
    held: ItemSet,
    wants: bool,
    /// How many transfers from it have failed.
    failures: u32,
    /// The size of the items that it wants and lacks.
    missing_bytes: u128,
}

struct Incoming {
    from: NodeId,
    /// The indexes of the items that have no outcome yet, in the order in which they travel.
    items: VecDeque<usize>,
}

/// Whether a transfer from the first worker to the second is worth trying.
type CanSend<'a> = &'a dyn Fn(NodeId, NodeId) -> bool;

impl Broadcast {
    /// Nobody holds or wants the items yet. Other methods name an item by its index here.
    pub fn new(items: Vec<Item>) -> Broadcast {
        Broadcast { items, ..Broadcast::default() }
    }

    /// Changes a peer, and keeps the indexes in step.
    fn update(&mut self, id: NodeId, change: impl FnOnce(&mut Peer)) {
        let peer = self.peers.entry(id).or_default();
        self.idle_senders.remove(&(peer.failures, id));
        self.missing_bytes -= peer.missing_bytes;
        change(peer);
        let has_all = peer.held.len() == self.items.len();
        let lacking = (0..self.items.len()).filter(|item| !peer.held.contains(*item));
        let is_missing = peer.wants && !has_all;
        peer.missing_bytes = match is_missing {
            true => lacking.map(|item| u128::from(self.items[item].bytes())).sum(),
            false => 0,
        };
        self.missing_bytes += peer.missing_bytes;
        let is_idle = !self.incoming.contains_key(&id) && !self.sending.contains(&id);
        set_member(&mut self.complete, id, has_all);
        set_member(&mut self.idle_senders, (peer.failures, id), is_idle && has_all);
        set_member(&mut self.idle_receivers, id, is_idle && is_missing);
    }

    /// A transfer between these workers has begun or ended.
    fn update_ends(&mut self, ends: [NodeId; 2]) {
        for id in ends {
            if self.peers.contains_key(&id) {
                self.update(id, |_| ());
            }
        }
    }

    /// Notes that a worker holds an item, or no longer does.
    pub fn set_holds(&mut self, worker: NodeId, item: usize, holds: bool) {
        assert!(item < self.items.len(), "the broadcast has no item {item}");
        if self.peers.get(&worker).is_none_or(|peer| peer.held.contains(item) != holds) {
            self.update(worker, |peer| peer.held.set(item, holds));
        }
    }

    /// Notes that a worker wants all of the items, or no longer does. No other is sent any.
    pub fn set_wants(&mut self, worker: NodeId, wants: bool) {
        if self.peers.get(&worker).is_none_or(|peer| peer.wants != wants) {
            self.update(worker, |peer| peer.wants = wants);
        }
    }

    /// Forgets what a worker held and wanted. The slot table reports the end of its transfers.
    pub fn worker_left(&mut self, worker: NodeId) {
        if let Some(peer) = self.peers.remove(&worker) {
            self.missing_bytes -= peer.missing_bytes;
            self.complete.remove(&worker);
            self.idle_senders.remove(&(peer.failures, worker));
            self.idle_receivers.remove(&worker);
        }
    }

    /// Whether a worker holds every item.
    pub fn has_all(&self, worker: NodeId) -> bool {
        self.peers.get(&worker).map_or(0, |peer| peer.held.len()) == self.items.len()
    }

    /// The size of the items.
    pub fn bytes(&self) -> u64 {
        self.items.iter().map(Item::bytes).fold(0, u64::saturating_add)
    }

    /// The bytes that have yet to arrive before every worker that wants the items has them all.
    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes.try_into().unwrap_or(u64::MAX)
    }

    /// Whether every worker that wants the items has them.
    pub fn is_done(&self) -> bool {
        self.is_idle() && self.idle_receivers.is_empty()
    }

    /// Whether no transfer is waiting or under way.
    pub fn is_idle(&self) -> bool {
        self.incoming.is_empty()
    }

    /// The indexes of the items that no worker within reach holds. Until each has such a holder, no
    /// worker can get all.
    pub fn unavailable(&self, is_in_reach: impl Fn(NodeId) -> bool) -> impl Iterator<Item = usize> {
        let has_source = self.complete.iter().any(|id| is_in_reach(*id));
        let mut held = ItemSet::default();
        for (id, peer) in self.peers.iter().take_while(|_| !has_source) {
            if peer.held.len() > 0 && is_in_reach(*id) {
                held.absorb(&peer.held);
            }
        }
        (0..self.items.len()).filter(move |item| !has_source && !held.contains(*item))
    }

    /// Takes in what the slot table reports of a transfer. Items of other owners are ignored.
    pub fn moved(&mut self, from: NodeId, to: NodeId, items: &[Item], outcome: &Outcome) {
        let Some(incoming) = self.incoming.get_mut(&to).filter(|it| it.from == from) else {
            return;
        };
        let take = |item: &Item| {
            let at = incoming.items.iter().position(|index| self.items[*index] == *item)?;
            incoming.items.remove(at)
        };
        let ended: Vec<usize> = items.iter().filter_map(take).collect();
        if incoming.items.is_empty() {
            self.incoming.remove(&to);
            self.sending.remove(&from);
        }
        let concerned = if *outcome == Outcome::Stored { to } else { from };
        match outcome {
            _ if !self.peers.contains_key(&concerned) => {}
            Outcome::Stored => {
                self.update(to, |peer| ended.into_iter().for_each(|item| peer.held.set(item, true)))
            }
            Outcome::Failed(worker, failure) if *worker == from => {
                self.update(from, |peer| peer.failures += 1);
                for item in ended {
                    if is_lost(&self.items[item], failure) {
                        self.set_holds(from, item, false);
                    }
                }
            }
            Outcome::Unreachable => self.update(from, |peer| peer.failures += 1),
            Outcome::Gone | Outcome::Failed(..) => {}
        }
        self.update_ends([from, to]);
    }

    /// Asks the slot table for every transfer that can begin now, with [`Purpose::Broadcast`]. The
    /// flow must be open.
    pub fn advance(&mut self, cluster: &mut Cluster, flow: Flow) {
        if self.idle_receivers.is_empty() {
            return;
        }
        let (workers, now) = (cluster.workers(), cluster.now());
        let can_send = |from, to| {
            workers[to].can_work(now)
                && workers[from].can_send()
                && !workers.are_cut_off(now, from, to)
        };
        // A worker that sends slowly forwards only what no other could.
        let is_slow = |id: NodeId| workers[id].sends_slowly() || cluster.is_stalled(id);
        let is_any_slow = self.idle_senders.iter().any(|(_, id)| is_slow(*id)) || self.is_idle();
        let sources = self.complete.iter().copied().take_while(|_| is_any_slow);
        let sources = Vec::from_iter(sources.filter(|id| !is_slow(*id)));
        let should_send = |from, to| {
            can_send(from, to) && !(is_slow(from) && sources.iter().any(|it| can_send(*it, to)))
        };
        let topology = cluster.topology();
        let position = |id: NodeId| Position {
            uplink: topology.uplink_of(workers[id].port),
            rate: topology.port_rate(workers[id].port),
        };
        let position = (!topology.is_uniform()).then_some::<PositionOf>(&position);
        for (from, to, items) in self.plan(&should_send, position) {
            for item in items {
                cluster.want(flow, Purpose::Broadcast, from, to, item);
            }
        }
    }

    /// Chooses the next transfers, as sender, receiver and items, and notes them as under way.
    fn plan(
        &mut self,
        can_send: CanSend<'_>,
        position: Option<PositionOf<'_>>,
    ) -> Vec<(NodeId, NodeId, Vec<Item>)> {
        let mut pairs = match position {
            _ if self.complete.is_empty() => self.gather(can_send, position),
            None => self.spread(can_send),
            Some(position) => self.spread_by_racks(can_send, position),
        };
        if pairs.is_empty() && self.incoming.is_empty() {
            pairs.extend(self.detour(can_send));
        }
        let begin = |(from, to): (NodeId, NodeId)| {
            let lacking =
                VecDeque::from_iter(self.peers[&from].held.without(&self.peers[&to].held));
            let items = lacking.iter().map(|item| self.items[*item].clone()).collect();
            self.incoming.insert(to, Incoming { from, items: lacking });
            self.sending.insert(from);
            self.update_ends([from, to]);
            (from, to, items)
        };
        pairs.into_iter().map(begin).collect()
    }

    /// Pairs each idle worker that has everything with one that wants it.
    fn spread(&self, can_send: CanSend<'_>) -> Vec<(NodeId, NodeId)> {
        let mut senders = VecDeque::from_iter(self.idle_senders.iter().map(|(_, id)| *id));
        let (mut receivers, mut pairs) = (self.idle_receivers.iter(), Vec::new());
        while let Some(&to) = receivers.next().filter(|_| !senders.is_empty()) {
            let at = senders.iter().position(|from| can_send(*from, to));
            pairs.extend(at.and_then(|at| senders.remove(at)).map(|from| (from, to)));
        }
        pairs
    }

    /// Pairs the idle carriers, each with the next larger one that wants the items, and in its own rack if
    /// it can be.
    fn gather(
        &self,
        can_send: CanSend<'_>,
        position: Option<PositionOf<'_>>,
    ) -> Vec<(NodeId, NodeId)> {
        let all_carriers = self.carriers();
        let is_idle = |id: &NodeId| !self.incoming.contains_key(id) && !self.sending.contains(id);
        let (mut wanting, others): (Vec<_>, Vec<_>) =
            all_carriers.iter().copied().filter(is_idle).partition(|id| self.peers[id].wants);
        let carrying = BTreeSet::from_iter(all_carriers);
        let mut spare = Vec::from_iter(self.idle_receivers.difference(&carrying).copied());
        let take = |receivers: &mut Vec<NodeId>, from: NodeId| {
            let suits = |to: &NodeId| can_send(from, *to) && self.adds(from, *to);
            let near = position.and_then(|position| {
                receivers
                    .iter()
                    .rposition(|to| position(*to).uplink == position(from).uplink && suits(to))
            });
            let at = near.or_else(|| receivers.iter().rposition(suits))?;
            Some((from, receivers.remove(at)))
        };
        let mut pairs = Vec::new();
        // A carrier that wants nothing is sent nothing, so it has to hand its items on.
        for from in others {
            pairs.extend(take(&mut wanting, from).or_else(|| take(&mut spare, from)));
        }
        while let Some(from) = wanting.pop() {
            pairs.extend(take(&mut wanting, from));
        }
        pairs
    }

    /// A few workers that, once the transfers under way have ended, will between them hold every
    /// item that anybody does. Those with most come first.
    fn carriers(&self) -> Vec<NodeId> {
        let expected = |(id, peer): (&NodeId, &Peer)| {
            let mut held = peer.held.clone();
            let incoming = self.incoming.get(id).into_iter().flat_map(|it| &it.items);
            incoming.for_each(|item| held.set(*item, true));
            (Reverse(held.len()), !peer.wants, peer.failures, *id, held)
        };
        let has_any =
            |(id, peer): &(&NodeId, &Peer)| peer.held.len() > 0 || self.incoming.contains_key(id);
        let mut peers = Vec::from_iter(self.peers.iter().filter(has_any).map(expected));
        peers.sort_by_key(|(count, declines, failures, ..)| (*count, *declines, *failures));
        let mut covered = ItemSet::default();
        peers.into_iter().filter_map(|(.., id, held)| covered.absorb(&held).then_some(id)).collect()
    }

    /// Any one transfer that brings a worker closer to having everything. It is for when the
    /// workers that would be paired cannot reach each other.
    fn detour(&self, can_send: CanSend<'_>) -> Option<(NodeId, NodeId)> {
        let lacks = |(id, peer): &(&NodeId, &Peer)| peer.wants && !self.has_all(**id);
        let mut receivers = Vec::from_iter(self.peers.iter().filter(lacks));
        if receivers.is_empty() || self.unavailable(|_| true).next().is_some() {
            return None;
        }
        receivers.sort_by_key(|(_, peer)| Reverse(peer.held.len()));
        receivers.into_iter().find_map(|(&to, _)| {
            let senders = self.peers.keys().filter(|id| can_send(**id, to) && self.adds(**id, to));
            Some((*senders.min_by_key(|id| self.peers[id].failures)?, to))
        })
    }

    /// Whether `from` holds an item that `to` lacks.
    fn adds(&self, from: NodeId, to: NodeId) -> bool {
        self.peers[&from].held.without(&self.peers[&to].held).next().is_some()
    }
}

fn set_member<T: Ord>(set: &mut BTreeSet<T>, member: T, is_member: bool) {
    _ = if is_member { set.insert(member) } else { set.remove(&member) };
}

/// Whether a sender's failure says that it no longer has this item.
fn is_lost(item: &Item, failure: &Failure) -> bool {
    match (item, failure) {
        (Item::Blob { blob, .. }, Failure::LostBlob(lost)) => blob == lost,
        (Item::Segment { map_output, .. }, Failure::LostSegment(lost)) => map_output == lost,
        _ => false,
    }
}

/// A set of items, as one bit for each index.
#[derive(Clone, Default)]
struct ItemSet(Vec<u64>);

impl ItemSet {
    fn contains(&self, item: usize) -> bool {
        self.0.get(item / 64).is_some_and(|word| word >> (item % 64) & 1 == 1)
    }

    fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn set(&mut self, item: usize, is_member: bool) {
        self.0.resize(self.0.len().max(item / 64 + 1), 0);
        let (word, bit) = (&mut self.0[item / 64], 1 << (item % 64));
        *word = if is_member { *word | bit } else { *word & !bit };
    }

    /// Adds the members of another set, and says whether any was new.
    fn absorb(&mut self, other: &ItemSet) -> bool {
        let before = self.len();
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, more)| *word |= more);
        self.len() > before
    }

    fn without(&self, other: &ItemSet) -> impl Iterator<Item = usize> {
        (0..64 * self.0.len()).filter(|item| self.contains(*item) && !other.contains(*item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use sluice_protocol::BlobId;

    const ANY_PAIR: CanSend<'_> = &|_, _| true;

    fn blob(number: u64) -> Item {
        Item::Blob { blob: BlobId(number), bytes: 1000, hash: Default::default() }
    }

    /// Item `i` is on worker `holders[i]`.
    pub(super) fn broadcast(holders: &[u32], wanting: std::ops::Range<u32>) -> Broadcast {
        let mut broadcast = Broadcast::new((0..holders.len() as u64).map(blob).collect());
        for (item, holder) in holders.iter().enumerate() {
            broadcast.set_holds(NodeId(*holder), item, true);
        }
        wanting.for_each(|worker| broadcast.set_wants(NodeId(worker), true));
        broadcast
    }

    /// Lets every transfer succeed, and returns how many there were in each round.
    fn rounds(broadcast: &mut Broadcast, can_send: CanSend<'_>) -> Vec<usize> {
        let round = || {
            let transfers = broadcast.plan(can_send, None);
            assert!(transfers.is_empty() || broadcast.plan(can_send, None).is_empty());
            for (from, to, items) in &transfers {
                assert!(can_send(*from, *to) && broadcast.peers[to].wants);
                broadcast.moved(*from, *to, items, &Outcome::Stored);
            }
            Some(transfers.len()).filter(|count| *count > 0)
        };
        let rounds = std::iter::from_fn(round).collect();
        assert!(broadcast.peers.iter().all(|(id, peer)| !peer.wants || broadcast.has_all(*id)));
        rounds
    }

    #[test]
    fn the_holders_double_in_each_round_and_each_worker_is_sent_one_transfer() {
        let mut broadcast = broadcast(&[0, 0, 0], 0..400);
        assert_eq!(rounds(&mut broadcast, ANY_PAIR), [1, 2, 4, 8, 16, 32, 64, 128, 144]);
    }

    #[test]
    fn scattered_items_are_gathered_by_halving_and_then_spread() {
        let holders = Vec::from_iter((0..128).map(|item| item % 16));
        let mut broadcast = broadcast(&holders, 0..32);
        assert_eq!(rounds(&mut broadcast, ANY_PAIR), [8, 4, 2, 1, 1, 2, 4, 8, 16]);
    }

    #[test]
    fn holders_that_want_nothing_only_send() {
        let mut broadcast = broadcast(&[10, 11, 12, 13], 0..4);
        assert_eq!(rounds(&mut broadcast, ANY_PAIR), [4, 2, 1, 1, 2]);
    }

    #[test]
    fn holders_that_cannot_reach_each_other_go_through_a_third() {
        let mut broadcast = broadcast(&[0, 1], 0..3);
        assert_eq!(rounds(&mut broadcast, &|from, to| from.0 + to.0 != 1), [1, 1, 1, 1]);
    }

    #[test]
    fn a_receiver_waits_for_all_of_a_transfer_that_the_slot_table_divided() {
        let mut broadcast = broadcast(&[0, 0], 1..2);
        (0..2).for_each(|item| broadcast.set_holds(NodeId(2), item, true));
        let (from, to, items) = broadcast.plan(ANY_PAIR, None).remove(0);
        broadcast.moved(from, to, &[blob(0), blob(99)], &Outcome::Unreachable);
        assert_eq!(broadcast.plan(ANY_PAIR, None), []);
        broadcast.moved(from, to, &items[1..], &Outcome::Stored);
        assert_eq!(broadcast.plan(ANY_PAIR, None), [(NodeId(2), to, vec![blob(0)])]);
    }

    #[test]
    fn nothing_is_spread_while_an_item_has_no_holder() {
        let mut broadcast = broadcast(&[0, 0], 0..3);
        let (from, to, items) = broadcast.plan(ANY_PAIR, None).remove(0);
        broadcast.moved(from, to, &items, &Outcome::Failed(from, Failure::LostBlob(BlobId(1))));
        assert_eq!(Vec::from_iter(broadcast.unavailable(|_| true)), [1]);
        assert_eq!(broadcast.plan(ANY_PAIR, None), []);
        broadcast.set_holds(NodeId(2), 1, true);
        assert_eq!(rounds(&mut broadcast, ANY_PAIR), [1, 1, 1]);
    }

    #[test]
    fn every_worker_gets_everything_though_transfers_fail_and_workers_leave() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let holders = Vec::from_iter((0..70).map(|_| rng.random_range(0..1 + seed as u32 % 9)));
            let mut broadcast = broadcast(&holders, 3..20);
            let mut under_way = Vec::new();
            for _ in 0..40 {
                for (from, to, items) in broadcast.plan(ANY_PAIR, None) {
                    assert!(!items.is_empty() && under_way.iter().all(|(_, it, _)| *it != to));
                    under_way.push((from, to, items));
                }
                if under_way.is_empty() {
                    break;
                }
                let (from, to, items) = under_way.swap_remove(rng.random_range(0..under_way.len()));
                let outcome = match rng.random_range(0..10) {
                    0 => Outcome::Unreachable,
                    1 => Outcome::Failed(to, Failure::Disk("full".into())),
                    2 if !holders.contains(&to.0) => {
                        broadcast.worker_left(to);
                        broadcast.set_wants(to, true);
                        Outcome::Gone
                    }
                    _ => Outcome::Stored,
                };
                broadcast.moved(from, to, &items, &outcome);
            }
            for (from, to, items) in under_way {
                broadcast.moved(from, to, &items, &Outcome::Stored);
            }
            rounds(&mut broadcast, ANY_PAIR);
        }
    }
}
