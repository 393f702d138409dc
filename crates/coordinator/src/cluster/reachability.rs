//! Reachability checks find the workers that the leader can reach and other workers cannot, without
//! making jobs wait for the answer.
//!
//! When a transfer between two workers breaks, each is told to call a few other workers, its
//! *witnesses*, and to be called by them. The calls are transfers that are prepared and never
//! granted: they carry nothing, and hold no port and no slot. If every call in one direction fails,
//! the worker gets no more work, and is checked again until a call succeeds. On a network that has
//! [flukes](super::flukes), that takes several such checks in a row.

use crate::cluster::Cluster;
use crate::cluster::health::Reach;
use crate::tuning::*;
use rand::Rng;
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::{BTreeMap, VecDeque};

/// Keeps the ids of calls apart from those that the slot table gives within a term.
const CALL_IDS: u64 = 1 << 39;

#[derive(Default)]
pub(super) struct ReachabilityChecks {
    waiting: VecDeque<NodeId>,
    under_way: BTreeMap<NodeId, Check>,
    /// Whom each call is about, and its witness.
    subjects: BTreeMap<TransferId, (NodeId, NodeId)>,
    /// The witness that each worker last reached, which is always asked again. Otherwise a worker
    /// that can reach only a few others would be excluded and readmitted by turns, and lose its
    /// work each time.
    last_reached: BTreeMap<NodeId, NodeId>,
    /// How many checks in a row each worker has failed, up to its exclusion, and when the last of those ended.
    failed: BTreeMap<NodeId, (u32, Time)>,
}

struct Check {
    began: Time,
    witnesses: Vec<NodeId>,
    calls: Vec<(TransferId, [NodeId; 2])>,
    proven: Reach,
}

impl ReachabilityChecks {
    pub fn suspect(&mut self, worker: NodeId) {
        if !self.under_way.contains_key(&worker) && !self.waiting.contains(&worker) {
            self.waiting.push_front(worker);
        }
    }

    /// One of these workers has called the other.
    pub fn note_reached(&mut self, [a, b]: [NodeId; 2]) {
        self.last_reached.extend([(a, b), (b, a)]);
    }

    /// A node says that a transfer has its connection.
    pub fn connected(&mut self, node: NodeId, call: TransferId) {
        let Some((subject, witness)) = self.subjects.get(&call) else { return };
        self.last_reached.insert(*subject, *witness);
        let Some(Check { proven, .. }) = self.under_way.get_mut(subject) else {
            return;
        };
        *(if node == *subject { &mut proven.is_called } else { &mut proven.calls }) = true;
    }
}

impl Cluster {
    /// Handles the slot table's timeouts, and ends and begins checks. Returns the workers whose reach has changed.
    pub fn check_transfers(&mut self) -> Vec<NodeId> {
        let now = self.now;
        self.note_silence();
        self.table.tick(now);
        let is_over =
            |_: &NodeId, it: &mut Check| it.proven == Reach::FULL || now - it.began > REACH_TIMEOUT;
        let mut changed = Vec::new();
        for (worker, check) in
            self.reachability.under_way.extract_if(.., is_over).collect::<Vec<_>>()
        {
            for (call, ends) in &check.calls {
                self.reachability.subjects.remove(call);
                self.end_call(*call, *ends);
            }
            let finding = check.finding(self, worker);
            let believed = finding.filter(|reach| self.believes(worker, *reach));
            if believed.is_some_and(|reach| self.workers[worker].set_reach(reach)) {
                changed.push(worker);
                self.survey_if_any_is_cut(worker);
            }
            if finding != Some(Reach::FULL) {
                self.reachability.waiting.push_back(worker);
            }
        }
        while self.reachability.under_way.len() < MAX_REACH_CHECKS
            && let Some(worker) = self.reachability.waiting.pop_front()
        {
            if self.workers[worker].up {
                self.begin_check(worker);
            }
        }
        changed
    }

    /// Counts a check's finding, and says whether to act on it.
    fn believes(&mut self, worker: NodeId, reach: Reach) -> bool {
        let (now, flukes) = (self.now, &mut self.links.flukes);
        let is_excluded = !self.workers[worker].has_full_reach();
        if reach == Reach::FULL {
            match self.reachability.failed.remove(&worker) {
                Some((checks, ended)) if is_excluded => {
                    flukes.note_overturned(now, ended, checks - 1)
                }
                Some((checks, _)) => flukes.note(now, checks),
                None => {}
            }
        } else if !is_excluded {
            let (checks, ended) = self.reachability.failed.entry(worker).or_default();
            (*checks, *ended) = (*checks + 1, now);
            return *checks > flukes.level(now);
        }
        true
    }

    /// Gives up the transfers of a worker that a check has found unreachable, because each try would
    /// hold the port of a healthy one. Returns whether it is such a worker.
    pub fn withdraw_if_unreachable(&mut self, worker: NodeId) -> bool {
        let is_unreachable = !self.workers[worker].has_full_reach();
        if is_unreachable {
            self.table.node_left(self.now, worker);
        }
        is_unreachable
    }

    /// Has one worker make a call to another.
    pub(super) fn begin_call(&mut self, ends: [NodeId; 2], items: Vec<Item>) -> TransferId {
        let call = TransferId(self.fresh_id() + CALL_IDS);
        // The call has to show that a new connection can be made.
        self.prepare(call, ends, items, None, None, true);
        call
    }

    pub(super) fn end_call(&mut self, call: TransferId, ends: [NodeId; 2]) {
        for end in ends {
            self.send(end, FromLeader::Transfer(TransferOrder::Abort(call)));
        }
    }

    /// Whether a worker has had its session since then, is neither paused nor dying, and has been
    /// heard in time.
    pub(super) fn has_listened(&self, worker: NodeId, since: Time) -> bool {
        let session = self.sessions.get(worker);
        self.workers[worker].since <= Some(since)
            && !self.has_lapsed_since(since)
            && session.is_some_and(|it| self.now - it.last_heard < 2 * HEARTBEAT_INTERVAL)
    }

    fn begin_check(&mut self, worker: NodeId) {
        let Cluster { workers, rng, .. } = self;
        let others =
            workers.iter().filter(|(_, other)| other.up && other.port != workers[worker].port);
        let last_reached = self.reachability.last_reached.get(&worker).copied();
        let mut others: Vec<_> = others
            .map(|(id, other)| {
                // The cuts of a worker that reaches nobody are not tried, and may be long over.
                let is_cut =
                    workers[worker].has_full_reach() && workers.are_cut_off(self.now, worker, id);
                (is_cut, Some(id) != last_reached, !other.has_full_reach(), rng.random::<u32>(), id)
            })
            .collect();
        others.sort_unstable();
        let mut others = others.into_iter().map(|(.., id)| id);
        let mut witnesses = Vec::from_iter(others.by_ref().take(WITNESSES));
        // It may be on a small island, whose other workers seem to reach nobody either.
        if !workers[worker].has_full_reach() {
            witnesses.extend(others.filter(|id| !workers[*id].has_full_reach()).take(WITNESSES));
        }
        let mut calls = Vec::new();
        for (witness, ends) in
            witnesses.iter().flat_map(|&it| [(it, [worker, it]), (it, [it, worker])])
        {
            let call = self.begin_call(ends, Vec::new());
            self.reachability.subjects.insert(call, (worker, witness));
            calls.push((call, ends));
        }
        let proven = Reach { calls: false, is_called: false };
        self.reachability
            .under_way
            .insert(worker, Check { began: self.now, witnesses, calls, proven });
    }
}

impl Check {
    /// The result, or `None` if the workers that took part may have been paused, dying or between
    /// sessions.
    fn finding(&self, cluster: &Cluster, worker: NodeId) -> Option<Reach> {
        let took_part = |node: &NodeId| cluster.has_listened(*node, self.began);
        if self.proven == Reach::FULL || self.witnesses.len() < MIN_WITNESSES {
            return Some(Reach::FULL);
        }
        let witnesses = self.witnesses.iter().filter(|witness| took_part(witness)).count();
        (took_part(&worker) && witnesses >= MIN_WITNESSES).then_some(self.proven)
    }
}
