//! Reachability probes find the workers that the leader can reach and other workers cannot, without
//! making jobs wait for the answer.
//!
//! When a transfer between two workers breaks, each is told to call a few other workers, its
//! *witnesses*, and to be called by them. The calls are transfers that are prepared and never
//! granted: they carry nothing, and hold no port and no slot. If every call in one direction fails,
//! the worker gets no more work, and is probed again until a call succeeds.

use crate::cluster::Cluster;
use crate::cluster::workers::Reach;
use crate::network::{Endpoint, Flow, NodeId, Route};
use rand::Rng;
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const WITNESSES: usize = 3;
/// With only one witness, a failed call could be the fault of either end.
const MIN_WITNESSES: usize = 2;
/// Long enough for a lost first packet to be sent again.
const TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_AT_ONCE: usize = 32;
/// Keeps the ids of calls apart from those that the slot table gives within a term.
const CALL_IDS: u64 = 1 << 39;

#[derive(Default)]
pub(crate) struct ReachabilityProbes {
    waiting: VecDeque<NodeId>,
    under_way: BTreeMap<NodeId, ReachabilityProbe>,
    /// Whom each call is about, and its witness.
    subjects: BTreeMap<TransferId, (NodeId, NodeId)>,
    /// The witness that each worker last reached, which is always asked again. Otherwise a worker
    /// that can reach only a few others would be excluded and readmitted by turns, and lose its
    /// work each time.
    last_reached: BTreeMap<NodeId, NodeId>,
}

struct ReachabilityProbe {
    began: Time,
    witnesses: Vec<NodeId>,
    calls: Vec<(TransferId, Route)>,
    proven: Reach,
}

impl ReachabilityProbes {
    pub fn suspect(&mut self, worker: NodeId) {
        if !self.under_way.contains_key(&worker) && !self.waiting.contains(&worker) {
            self.waiting.push_front(worker);
        }
    }

    /// A node says that a transfer has its connection.
    pub fn connected(&mut self, node: NodeId, call: TransferId) {
        let Some((subject, witness)) = self.subjects.get(&call) else { return };
        self.last_reached.insert(*subject, *witness);
        let Some(ReachabilityProbe { proven, .. }) = self.under_way.get_mut(subject) else {
            return;
        };
        *(if node == *subject { &mut proven.is_called } else { &mut proven.calls }) = true;
    }

    /// Ends and begins probes. Returns the workers whose reach has changed.
    pub fn tick(&mut self, cluster: &mut Cluster) -> Vec<NodeId> {
        let now = cluster.now;
        let is_over = |_: &NodeId, it: &mut ReachabilityProbe| {
            it.proven == Reach::FULL || now - it.began > TIMEOUT
        };
        let mut changed = Vec::new();
        for (worker, probe) in self.under_way.extract_if(.., is_over).collect::<Vec<_>>() {
            for (call, route) in &probe.calls {
                self.subjects.remove(call);
                route.nodes().for_each(|end| {
                    cluster.send(end, FromLeader::Transfer(TransferOrder::Abort(*call)))
                });
            }
            let finding = probe.finding(cluster, worker);
            if let Some(reach) = finding.filter(|reach| *reach != cluster.workers[worker].reach) {
                tracing::warn!(
                    worker = cluster.workers[worker].name,
                    ?reach,
                    "its reach of other workers has changed"
                );
                cluster.workers[worker].reach = reach;
                changed.push(worker);
            }
            if finding != Some(Reach::FULL) {
                self.waiting.push_back(worker);
            }
        }
        while self.under_way.len() < MAX_AT_ONCE
            && let Some(worker) = self.waiting.pop_front()
        {
            if cluster.workers[worker].up {
                self.begin(cluster, worker);
            }
        }
        changed
    }

    fn begin(&mut self, cluster: &mut Cluster, worker: NodeId) {
        let Cluster { workers, rng, .. } = cluster;
        let others =
            workers.iter().filter(|(_, other)| other.up && other.port != workers[worker].port);
        let last_reached = self.last_reached.get(&worker).copied();
        let mut others: Vec<_> = others
            .map(|(id, other)| {
                (Some(id) != last_reached, other.reach != Reach::FULL, rng.random::<u32>(), id)
            })
            .collect();
        others.sort_unstable();
        let witnesses: Vec<_> = others.into_iter().take(WITNESSES).map(|(.., id)| id).collect();
        let mut calls = Vec::new();
        for (witness, ends) in
            witnesses.iter().flat_map(|&it| [(it, [worker, it]), (it, [it, worker])])
        {
            let [from, to] = ends.map(|node| Endpoint { node, port: cluster.workers[node].port });
            let route = Route { flow: Flow::Repair, purpose: Purpose::Probe, from, to };
            let call = TransferId(cluster.fresh_id() + CALL_IDS);
            cluster.prepare_transfer(call, route, Vec::new(), None);
            self.subjects.insert(call, (worker, witness));
            calls.push((call, route));
        }
        let proven = Reach { calls: false, is_called: false };
        self.under_way
            .insert(worker, ReachabilityProbe { began: cluster.now, witnesses, calls, proven });
    }
}

impl ReachabilityProbe {
    /// The result, or `None` if the workers that took part may have been paused, dying or between
    /// sessions.
    fn finding(&self, cluster: &Cluster, worker: NodeId) -> Option<Reach> {
        let took_part = |node: &NodeId| {
            cluster.workers[*node].since <= Some(self.began)
                && cluster
                    .sessions
                    .get(node)
                    .is_some_and(|state| cluster.now - state.last_heard < 2 * HEARTBEAT_INTERVAL)
        };
        if self.proven == Reach::FULL || self.witnesses.len() < MIN_WITNESSES {
            return Some(Reach::FULL);
        }
        let witnesses = self.witnesses.iter().filter(|witness| took_part(witness)).count();
        (took_part(&worker) && witnesses >= MIN_WITNESSES).then_some(self.proven)
    }
}
