//! The way to the slot table. Its orders go to the nodes, and what became of each transfer is noted
//! here before it goes to whoever asked for it.

use super::repair_queue::Urgency;
use super::{Cluster, RequestId};
use rand::Rng;
use sluice_catalog::Change;
use sluice_protocol::*;
use sluice_slots::{Action, Endpoint, Flow, NodeId, Outcome, Port, Route, SweptBatch};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What became of some items.
pub(crate) struct Moved {
    pub route: Route,
    pub items: Vec<Item>,
    pub outcome: Outcome,
    /// Whether it showed that a worker or a copy can no longer be counted on.
    pub is_setback: bool,
}

impl Cluster {
    /// Starts a flow that draws on this user's share of the switch.
    pub fn open_flow(&mut self, flow: Flow, user: &str) {
        self.table.open(flow, user, 0);
    }

    /// Starts a job's flow, with the priority and the number of copies that the job asked for.
    pub fn open_flow_of(&mut self, job: JobId, spec: &Arc<JobSpec>) {
        self.open_jobs.insert(job, spec.clone());
        self.set_copies(Flow::Job(job), spec.copies);
        self.table.open(Flow::Job(job), &spec.user, spec.priority);
    }

    /// A step has passed to another sponsor, whose priority may differ.
    pub fn update_spec_of(&mut self, job: JobId, spec: &Arc<JobSpec>) {
        self.open_jobs.insert(job, spec.clone());
    }

    /// Has the transfers of these jobs, which have one user and one priority, go in their order.
    pub fn rank_flows(&mut self, jobs: impl Iterator<Item = JobId>) {
        for (place, job) in (0..).zip(jobs) {
            let priority = self.open_jobs[&job].priority;
            let lowest = priority.min(sluice_slots::IDLE_PRIORITY + 1);
            self.table.set_priority(Flow::Job(job), priority.saturating_sub(place).max(lowest));
        }
    }

    /// The jobs that run, among which are the steps on cohort stores that the catalog does not list.
    pub fn open_jobs(&self) -> &BTreeMap<JobId, Arc<JobSpec>> {
        &self.open_jobs
    }

    /// Ends a flow's transfers, and gives up those of its blobs that no data set has taken over.
    pub fn close_flow(&mut self, flow: Flow) {
        self.open_jobs.retain(|job, _| Flow::Job(*job) != flow);
        self.table.close(self.now, flow);
        self.replicas.release(flow);
        self.labels.end_flow(flow);
        self.end_store_job(flow);
    }

    /// Ends a request's transfers, and proposes the change that they were for. Its blobs are kept
    /// until that is applied, even if the client leaves.
    pub fn commit_flow(&mut self, request_id: RequestId, change: Change) {
        self.table.close(self.now, request_id.flow());
        self.propose(change, Some(request_id));
    }

    /// Asks for an item to be moved between two nodes that have sessions.
    pub fn want(&mut self, flow: Flow, purpose: Purpose, from: NodeId, to: NodeId, item: Item) {
        let end = |node| Endpoint { node, port: self.sessions[node].port };
        self.table.want(Route { flow, purpose, from: end(from), to: end(to) }, item);
    }

    /// The same for a further copy of a blob. The most urgent go before all other repair.
    pub(super) fn want_copy(
        &mut self,
        urgency: Urgency,
        purpose: Purpose,
        ends: [NodeId; 2],
        item: Item,
    ) {
        let [from, to] = ends.map(|node| Endpoint { node, port: self.sessions[node].port });
        let route = Route { flow: Flow::Repair, purpose, from, to };
        match urgency.is_pressing() {
            true => self.table.want_first(route, item),
            false => self.table.want(route, item),
        }
    }

    /// Asks for a slot between two ports, for bytes that the borrower moves by its own means.
    pub fn lend(&mut self, borrower: NodeId, purpose: Purpose, ports: [Port; 2], item: Item) {
        let [from, to] = ports.map(|port| Endpoint { node: borrower, port });
        self.table.want(Route { flow: Flow::Loans(borrower), purpose, from, to }, item);
    }

    /// Tells a borrower how its loan stands.
    pub fn tell_borrower(&mut self, borrower: NodeId, items: &[Item], event: Loan) {
        if let [Item::Foreign { number, .. }] = items {
            self.send(borrower, FromLeader::Loan(*number, event));
        }
    }

    /// The port through which shared storage serves a worker's machine.
    pub fn storage_port(&mut self, worker: NodeId) -> Port {
        self.table.connect_storage(self.workers[worker].port)
    }

    /// Withdraws the flow's waiting items from or to a node that are no longer `wanted`.
    pub fn withdraw(&mut self, flow: Flow, end: NodeId, wanted: impl FnMut(&Route, &Item) -> bool) {
        self.table.withdraw(flow, end, wanted);
    }

    /// When the route between a request's client and a worker last failed, if it is dead. The least
    /// of these marks the worker to try next.
    pub fn found_dead(&self, request_id: RequestId, worker: NodeId) -> Option<Time> {
        self.table.found_dead(request_id.flow(), self.sessions.get(request_id.0)?.port, worker)
    }

    /// Whether known cuts part a blob's holder from every worker on which a further copy would count.
    pub fn is_cut_off_from_targets(&self, from: NodeId, holders: &[NodeId], bytes: u64) -> bool {
        let (workers, now) = (&self.workers, self.now);
        if workers.cut_off_from(now, from).next().is_none() {
            return false;
        }
        let spread = self.spread_of_staying(holders);
        !workers.schedulable(now).any(|(to, target)| {
            target.free_bytes > bytes
                && spread.would_gain_from(target.port)
                && !workers.are_cut_off(now, from, to)
        })
    }

    /// Of these holders, one that is up to send to `to`; one that can reach it, if possible, and
    /// then one whose route is fast and takes no trunk.
    pub fn choose_sender(&mut self, holders: &[NodeId], to: NodeId) -> Option<NodeId> {
        self.choose_sender_besides(holders, to, None)
    }

    /// The same, but `suspect` is chosen only if something is known against all others.
    pub fn choose_sender_besides(
        &mut self,
        holders: &[NodeId],
        to: NodeId,
        suspect: Option<NodeId>,
    ) -> Option<NodeId> {
        let (workers, now, stalled) = (&self.workers, self.now, self.table.stalled());
        let up = holders.iter().copied().filter(|holder| workers[*holder].up);
        let (topology, receiver) =
            (self.table.topology(), self.sessions.get(to).map(|state| state.port));
        up.min_by_key(|&from| {
            let port = workers[from].port;
            (
                workers.cannot_call(from, to),
                workers.are_cut_off(now, from, to),
                !workers[from].can_work(now),
                stalled.contains_key(&from),
                workers[from].sends_slowly(),
                Some(from) == suspect,
                Reverse(receiver.map(|to| (topology.rate(port, to), topology.is_local(port, to)))),
                self.rng.random::<u32>(),
            )
        })
    }

    /// Carries out the actions of the table, and lets it fill its slots, until it has an outcome to
    /// report or nothing left to do.
    pub fn next_moved(&mut self) -> Option<Moved> {
        loop {
            let action = self.table.poll().or_else(|| {
                self.table.fill(self.now);
                self.table.poll()
            });
            match action? {
                Action::Prepare {
                    id, route: Route { flow: Flow::Loans(node), .. }, items, ..
                } => self.tell_borrower(node, &items, Loan::Prepared(id)),
                Action::Prepare { id, route, items, behind, resumes } => {
                    let is_test = route.purpose == Purpose::Probe;
                    let ends = [route.from.node, route.to.node];
                    self.prepare(id, ends, items, behind, resumes, is_test)
                }
                Action::Grant(id, route, until) => self.grant(id, route, until),
                Action::Sweep { id, route, until, is_patient, turns } => {
                    let turns = turns.into_iter().map(|turn| self.sign_turn(route, until, turn));
                    let turns = turns.collect();
                    let until = self.sessions[route.to.node].clock_by(until);
                    let order = TransferOrder::Sweep(Sweep { id, until, is_patient, turns });
                    self.send(route.to.node, FromLeader::Transfer(order))
                }
                Action::Abort(id, route) => self.stop(route, TransferOrder::Abort(id)),
                Action::Suspend(id, route) => self.stop(route, TransferOrder::Suspend(id)),
                Action::ResumeAt(id, route, offset) => {
                    let order = TransferOrder::ResumeAt((id, offset));
                    self.send(route.from.node, FromLeader::Transfer(order))
                }
                Action::Forget(id, worker) => {
                    self.send(worker, FromLeader::Transfer(TransferOrder::Forget(id)))
                }
                Action::Report(route, _, outcome) if self.note_probe(route, &outcome) => {}
                Action::Report(route, items, outcome) => {
                    let is_setback = self.note_outcome(route, &outcome);
                    self.note_copies(route, &items, &outcome);
                    return Some(Moved { route, items, outcome, is_setback });
                }
            }
        }
    }

    /// Tells both ends to connect. A test of the network uses no kept connection, and is not paced.
    pub(super) fn prepare(
        &mut self,
        transfer: TransferId,
        [from, to]: [NodeId; 2],
        items: Vec<Item>,
        behind: Option<Behind>,
        resumes: Option<TransferId>,
        is_test: bool,
    ) {
        let ticket = Ticket(self.rng.random());
        let peer = |node| self.sessions.get(node)?.peer.filter(|_| !is_test);
        let port = |node| Some(self.sessions.get(node).filter(|_| !is_test)?.port);
        let pace = port(from).zip(port(to)).and_then(|(from, to)| self.topology().pace(from, to));
        let (sender, receiver) = peer(from).zip(peer(to)).unzip();
        // Clients do not listen, so a download is called for by its receiver.
        let receiver_calls = !self.workers.is_worker(to);
        let address = self.workers[if receiver_calls { from } else { to }].address.clone();
        for (node, end, peer, items) in
            [(to, End::Receiver, sender, items.clone()), (from, End::Sender, receiver, items)]
        {
            let dial = (receiver_calls == (end == End::Receiver)).then(|| address.clone());
            let prepare =
                Prepare { transfer, end, dial, ticket, peer, items, behind, resumes, pace };
            self.send(node, FromLeader::Transfer(TransferOrder::Prepare(prepare)));
        }
    }

    /// What a sweep's receiver needs to call one sender. That gets its key ahead of the first such call.
    fn sign_turn(&mut self, route: Route, until: Time, turn: SweptBatch) -> Turn {
        let SweptBatch { id: transfer, from, segments } = turn;
        let Flow::Job(job) = route.flow else { unreachable!("only jobs shuffle") };
        let key = self.sessions[from.node].sweep_key.unwrap_or_else(|| {
            let key = Ticket(self.rng.random());
            self.sessions.set_sweep_key(from.node, key);
            self.send(from.node, FromLeader::Transfer(TransferOrder::SweepKey(key)));
            key
        });
        let session = &self.sessions[from.node];
        let pace = self.topology().pace(from.port, route.to.port);
        let ask = Ask { transfer, until: session.clock_by(until), pace, job, segments };
        let peer = session.peer.expect("only workers have segments");
        Turn::signed(self.workers[from.node].address.clone(), peer, ask, &key)
    }

    fn grant(&mut self, transfer: TransferId, route: Route, until: Time) {
        for node in route.nodes() {
            if let Some(until) = self.sessions.get(node).map(|state| state.clock_by(until)) {
                self.send(node, FromLeader::Transfer(TransferOrder::Grant(transfer, until)));
            }
        }
    }

    fn stop(&mut self, route: Route, order: TransferOrder) {
        for node in route.nodes() {
            self.send(node, FromLeader::Transfer(order.clone()));
        }
        if route.nodes().all(|node| self.workers.is_worker(node) && self.workers[node].up) {
            route.nodes().for_each(|worker| self.reachability.suspect(worker));
            self.suspect_link([route.from.node, route.to.node]);
        }
    }

    /// Notes what became of the blobs that were on their way to a worker.
    fn note_copies(&mut self, route: Route, items: &[Item], outcome: &Outcome) {
        if *outcome == Outcome::Stored {
            self.replicas.forget_recalls(route.flow, items);
            // The surplus copies may have been deleted already, if its job ended meanwhile.
            if route.purpose == Purpose::Broadcast && !self.table.is_open(route.flow) {
                self.repair.review_soon(self.now);
            }
        }
        let (to, is_for_worker) = (route.to.node, self.workers.is_worker(route.to.node));
        for item in items.iter().filter(|_| is_for_worker) {
            let Some(blob) = item.blob() else { continue };
            self.replicas.copy_ended(blob, to);
            match outcome {
                Outcome::Stored if matches!(item, Item::Remains(_)) => {}
                Outcome::Stored if route.purpose == Purpose::ThirdCopy => {
                    self.replicas.add_third_copy(blob, to, self.now)
                }
                Outcome::Stored => self.replicas.add(blob, to),
                Outcome::Failed(..) => self.set_compressed_bytes(blob, None),
                Outcome::Gone | Outcome::Unreachable => {}
            }
        }
    }
}
