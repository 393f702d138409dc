//! What all of the leader's work shares: the nodes, the blobs, the slots, and the way out for
//! commands.

pub(crate) mod health;
mod missing_files;
pub(crate) mod quota;
pub(crate) mod reachability;
pub(crate) mod replicas;
pub(crate) mod workers;

use crate::cluster::quota::{Quotas, cost_of_bytes};
use crate::cluster::replicas::Replicas;
use crate::cluster::workers::WorkerRegistry;
use crate::data::PendingUploads;
use crate::meta::access::Caller;
use crate::meta::limits::{MAX_MACHINES, shorten, size_of};
use crate::network::{Endpoint, Flow, NodeId, Port, Route, SlotTable};
use crate::{Change, Command, Ending, MetaState, SessionId, Settings};
use rand::{Rng, rngs::StdRng};
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(crate) struct Cluster {
    pub now: Time,
    /// When the term began, and the wall clock then. Only reports and retention depend on the wall
    /// clock.
    pub began: Time,
    pub began_unix_ms: u64,
    /// By then, every worker that could has had time to say what it holds.
    pub settles: Time,
    pub settings: Settings,
    pub meta: MetaState,
    pub workers: WorkerRegistry,
    pub sessions: FxHashMap<NodeId, SessionState>,
    pub replicas: Replicas,
    pub missing_files: missing_files::MissingFiles,
    pub uploads: PendingUploads,
    pub table: SlotTable,
    pub quotas: Quotas,
    /// As last measured, by [`selectivity_key`].
    pub selectivity: BTreeMap<(Option<String>, String), Selectivity>,
    pub rng: StdRng,
    pub next_id: u64,
    pub effort: Effort,
    pub commands: VecDeque<Command>,
    /// Changes proposed and not yet applied, in order, and who waits for each.
    pub proposed: VecDeque<(Change, Option<RequestId>)>,
    /// Entries for the audit log about the request that is being handled. They are proposed before
    /// anything that it causes, and dropped if it proves to be invalid.
    pub unaudited: Vec<AuditEntry>,
}

/// How much a leader has had to do. This measures its work without a clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The pieces of input, partitions, segments and workers that it has gone over, in the loops
    /// whose length grows with a job.
    pub steps: u64,
    /// How often it has listed all unmapped input of a job.
    pub listings: u64,
}

/// The user, if an analyst, and the kind of job. What an analyst's job shows applies only to her
/// own later jobs. With odd input she could otherwise have others' jobs refused for want of disk.
pub(crate) fn selectivity_key(spec: &JobSpec) -> (Option<String>, String) {
    let is_analyst = spec.program.folders.is_some();
    (is_analyst.then(|| spec.user.clone()), spec.program.kind.clone())
}

/// A request that has yet to be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestId(pub NodeId, pub u64);

impl RequestId {
    pub fn flow(self) -> Flow {
        Flow::Request(self.0, self.1)
    }
}

/// A node's session.
pub(crate) struct SessionState {
    pub session: SessionId,
    /// What other workers know this session by. A client has none.
    pub peer: Option<PeerId>,
    pub role: Role,
    pub name: String,
    pub port: Port,
    /// When the node last spoke, and when it was last sent anything but a heartbeat.
    pub last_heard: Time,
    pub last_sent: Time,
    /// The node's clock had passed the first reading when the leader's showed the second.
    pub anchor: (Time, Time),
}

impl SessionState {
    pub fn caller(&self) -> Caller {
        Caller { user: self.name.clone(), is_operator: self.role == Role::Operator }
    }

    /// A reading that the node's clock will have passed when the leader's shows `time`, even if it
    /// runs slow by one part in a thousand.
    pub fn clock_by(&self, time: Time) -> Time {
        self.anchor.0 + (time - self.anchor.1).mul_f64(0.999)
    }

    /// Takes a new anchor, unless the heartbeat was delayed on its way and the old anchor is
    /// better.
    pub fn heartbeat(&mut self, now: Time, clock: Time) {
        if clock > self.clock_by(now) {
            self.anchor = (clock, now);
        }
    }
}

impl Cluster {
    /// A number that no leader has used or will use.
    pub fn fresh_id(&mut self) -> u64 {
        self.fresh_ids(1)
    }

    /// The first of so many in a row.
    pub fn fresh_ids(&mut self, count: u64) -> u64 {
        self.next_id += count;
        self.next_id - count + 1
    }

    pub fn unix_ms(&self) -> u64 {
        self.began_unix_ms + (self.now - self.began).as_millis() as u64
    }

    pub fn is_settled(&self) -> bool {
        self.now >= self.settles
    }

    /// Whether a worker that has not been heard from in this term may merely be slow to find its
    /// leader.
    pub fn awaits_returns(&self) -> bool {
        self.now - self.began < 2 * SESSION_TIMEOUT
    }

    pub fn coming(&self) -> u32 {
        self.workers.coming(self.now, &self.settings)
    }

    /// What a job will make of its input: as the last of its kind did, or else as it says itself.
    pub fn selectivity_of(&self, spec: &JobSpec) -> Selectivity {
        let sane = |ratio: f64| if (0.0..1e3).contains(&ratio) { ratio } else { 0.0 };
        let said = Selectivity {
            shuffle: sane(spec.selectivity.shuffle),
            output: sane(spec.selectivity.output),
        };
        let of_operators = || self.selectivity.get(&(None, spec.program.kind.clone()));
        self.selectivity.get(&selectivity_key(spec)).or_else(of_operators).copied().unwrap_or(said)
    }

    /// Sends to a node, if it has a session.
    pub fn send(&mut self, node: NodeId, message: FromLeader) {
        if let Some(state) = self.sessions.get_mut(&node) {
            if !matches!(message, FromLeader::Heartbeat) {
                state.last_sent = self.now;
            }
            self.commands.push_back(Command::Send(state.session, message));
        }
    }

    pub fn reply(&mut self, RequestId(node, number): RequestId, mut reply: Result<Reply, Refusal>) {
        match &mut reply {
            Ok(reply) => self.charge(node, cost_of_bytes(size_of(reply))),
            Err(refusal) => shorten(&mut refusal.reason),
        }
        self.send(node, FromLeader::Reply(number, reply));
    }

    /// Charges work to the quota of a session's user, if that is an analyst.
    pub fn charge(&mut self, node: NodeId, work: Duration) {
        if let Some(state) = self.sessions.get(&node).filter(|state| state.role == Role::Client) {
            self.quotas.charge(self.now, &state.name, work);
        }
    }

    /// The port of a machine that a client has named, unless too many new ones have been named.
    pub fn port_named_by(&mut self, user: &str, machine: &str) -> Option<Port> {
        self.workers.port_within(machine, 0).or_else(|| {
            let limit = if self.quotas.take_new_machine(user) { MAX_MACHINES } else { 0 };
            self.workers.port_within(machine, limit)
        })
    }

    pub fn propose(&mut self, mut change: Change, request_id: Option<RequestId>) {
        self.propose_audit(None);
        if let Change::End { ending: Ending::Failed(reason), .. } = &mut change {
            shorten(reason);
        }
        self.commands.push_back(Command::Propose(change.clone()));
        self.proposed.push_back((change, request_id));
    }

    /// Proposes the entries that wait for the audit log. A request that is named does not go on
    /// until they are committed.
    pub fn propose_audit(&mut self, request_id: Option<RequestId>) {
        if !self.unaudited.is_empty() {
            let entries = std::mem::take(&mut self.unaudited);
            self.propose(Change::Audit(entries), request_id);
        }
    }

    /// Asks for an item to be moved between two nodes that have sessions.
    pub fn want(&mut self, flow: Flow, purpose: Purpose, from: NodeId, to: NodeId, item: Item) {
        let end = |node| Endpoint { node, port: self.sessions[&node].port };
        self.table.want(Route { flow, purpose, from: end(from), to: end(to) }, item);
    }

    /// Of these holders, one that is up to send to `to`; one that can reach it, if possible.
    pub fn choose_sender(&mut self, holders: &[NodeId], to: NodeId) -> Option<NodeId> {
        let (workers, now) = (&self.workers, self.now);
        let up = holders.iter().copied().filter(|holder| workers[*holder].up);
        up.min_by_key(|&from| {
            (
                workers.are_cut_off(now, from, to),
                !workers[from].is_healthy(now),
                workers[from].slow_port_rate().is_some(),
                self.rng.random::<u32>(),
            )
        })
    }

    pub fn prepare_transfer(
        &mut self,
        transfer: TransferId,
        Route { from, to, purpose, .. }: Route,
        items: Vec<Item>,
        behind: Option<Behind>,
    ) {
        let ticket = Ticket(self.rng.random());
        // A probe has to show that a new connection can be made.
        let peer = |node| self.sessions.get(&node)?.peer.filter(|_| purpose != Purpose::Probe);
        let (sender, receiver) = peer(from.node).zip(peer(to.node)).unzip();
        // Clients do not listen, so a download is called for by its receiver.
        let receiver_calls = !self.workers.is_worker(to.node);
        let address =
            self.workers[if receiver_calls { from.node } else { to.node }].address.clone();
        for (node, end, peer, items) in [
            (to.node, End::Receiver, sender, items.clone()),
            (from.node, End::Sender, receiver, items),
        ] {
            let dial = (receiver_calls == (end == End::Receiver)).then(|| address.clone());
            self.send(
                node,
                FromLeader::Transfer(TransferOrder::Prepare(Prepare {
                    transfer,
                    end,
                    dial,
                    ticket,
                    peer,
                    items,
                    behind,
                })),
            );
        }
    }

    pub fn grant(&mut self, transfer: TransferId, route: Route, until: Time) {
        for node in route.nodes() {
            if let Some(until) = self.sessions.get(&node).map(|state| state.clock_by(until)) {
                self.send(node, FromLeader::Transfer(TransferOrder::Grant(transfer, until)));
            }
        }
    }
}
