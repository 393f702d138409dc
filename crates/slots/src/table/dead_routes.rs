//! Routes between a client's machine and a worker on which one try after another has failed.
//!
//! Clients do not listen, so no empty call can test such a route, and each try books the worker's port for
//! seconds. The failures of all of a user's commands on one machine therefore count together. Once the route is *dead*,
//! all that waits for it is handed back, and that machine's dead routes together get one try after each pause.
//!
//! A client may name any machine, so what one user's tries have shown never counts against another's.

use super::*;

/// A user, her machine and a worker.
type Ends = (UserId, Port, NodeId);

/// How many tries in a row have failed on each route, and when the last did.
pub(super) type FailedTries = FxHashMap<Ends, (u32, Time)>;

/// The client's port and the worker, if the route has one of each.
fn client_and_worker(Route { from, to, .. }: &Route) -> Option<(Port, NodeId)> {
    match (from.node.is_client(), to.node.is_client()) {
        (true, false) => Some((from.port, to.node)),
        (false, true) => Some((to.port, from.node)),
        _ => None,
    }
}

impl SlotTable {
    fn ends(&self, route: &Route) -> Option<Ends> {
        let (client, worker) = client_and_worker(route)?;
        Some((self.queue.user_of(route.flow)?, client, worker))
    }

    /// When the route between a worker and the client of this flow last failed, if it is dead.
    pub fn found_dead(&self, flow: Flow, client: Port, worker: NodeId) -> Option<Time> {
        if self.failed_tries.is_empty() {
            return None;
        }
        let &(tries, last) = self.failed_tries.get(&(self.queue.user_of(flow)?, client, worker))?;
        (tries >= MAX_TRANSFER_TRIES).then_some(last)
    }

    /// Counts a try that has moved nothing. Returns whether its route is dead.
    pub(super) fn note_failed_try(&mut self, now: Time, route: Route) -> bool {
        let Some(ends @ (user, client, worker)) = self.ends(&route) else { return false };
        let (tries, last) = self.failed_tries.entry(ends).or_default();
        (*tries, *last) = (tries.saturating_add(1), now);
        if *tries < MAX_TRANSFER_TRIES {
            return false;
        }
        let flows = std::collections::BTreeSet::from_iter(self.queue.flows_of(user));
        self.cut(now, |other| {
            client_and_worker(other) == Some((client, worker)) && flows.contains(&other.flow)
        });
        true
    }

    pub(super) fn note_live_route(&mut self, route: Route) {
        if !self.failed_tries.is_empty()
            && let Some(ends) = self.ends(&route)
        {
            self.failed_tries.remove(&ends);
        }
    }

    /// Returns a batch whose turn has come, unless its route is dead, and its client has just tried such a one.
    pub(super) fn unless_dead(&mut self, now: Time, batch: Batch) -> Option<Batch> {
        let is_dead = |ends: &Ends| self.found_dead(batch.route.flow, ends.1, ends.2).is_some();
        let Some((user, client, _)) = self.ends(&batch.route).filter(is_dead) else {
            return Some(batch);
        };
        let dead = self.failed_tries.iter().filter(|(ends, (tries, _))| {
            (ends.0, ends.1) == (user, client) && *tries >= MAX_TRANSFER_TRIES
        });
        let pause_ends = dead.map(|(_, (_, last))| *last + DEAD_ROUTE_PAUSE).max();
        let Some(until) = pause_ends.filter(|until| now < *until) else { return Some(batch) };
        self.queue.refund(&batch);
        self.queue.rest(batch, until);
        None
    }
}
