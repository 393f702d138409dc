//! The open sessions, and when each node was last heard.

use crate::tuning::{MAX_EXCUSED, SILENT_SENDER_HOLD};
use rustc_hash::FxHashMap;
use sluice_protocol::{
    FromLeader, HEARTBEAT_INTERVAL, Hello, PeerId, Role, SESSION_TIMEOUT, Ticket, Time,
};
use sluice_slots::{Flow, NodeId, Port};
use std::ops::Index;
use std::time::Duration;

/// The server's id for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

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
    /// The key to its turns in sweeps, once it has been told one.
    pub sweep_key: Option<Ticket>,
    pub role: Role,
    pub name: String,
    /// Whether it has the operators' shared credential, which proves no name.
    pub is_shared: bool,
    pub port: Port,
    /// When the node last spoke, and when it was last sent anything but a heartbeat.
    pub last_heard: Time,
    /// Its silence ends the session only as if it had begun then, if that is later.
    excused: Time,
    last_sent: Time,
    /// The node's clock had passed the first reading when the leader's showed the second.
    anchor: (Time, Time),
}

impl SessionState {
    /// A session that opens at `now`.
    pub(super) fn new(
        session: SessionId,
        peer: Option<PeerId>,
        role: Role,
        port: Port,
        hello: &Hello,
        now: Time,
    ) -> SessionState {
        let (name, anchor) = (hello.name.clone(), (hello.clock, now));
        let (last_heard, excused, last_sent) = (now, now, now);
        SessionState {
            session,
            peer,
            sweep_key: None,
            role,
            name,
            is_shared: false,
            port,
            last_heard,
            excused,
            last_sent,
            anchor,
        }
    }

    /// Whether a heartbeat needs an answer, since nothing else has been sent lately.
    pub(super) fn is_owed_a_heartbeat(&self, now: Time) -> bool {
        now - self.last_sent >= HEARTBEAT_INTERVAL / 2
    }

    fn silent_since(&self) -> Time {
        self.last_heard.max(self.excused)
    }

    /// A reading that the node's clock will have passed when the leader's shows `time`, even if it
    /// runs slow by one part in a thousand.
    pub(super) fn clock_by(&self, time: Time) -> Time {
        self.anchor.0 + (time - self.anchor.1).mul_f64(0.999)
    }

    /// Takes a new anchor, unless the heartbeat was delayed on its way and the old anchor is
    /// better.
    pub(super) fn heartbeat(&mut self, now: Time, clock: Time) {
        if clock > self.clock_by(now) {
            self.anchor = (clock, now);
        }
    }
}

#[derive(Default)]
pub(super) struct SessionTable {
    by_node: FxHashMap<NodeId, SessionState>,
    nodes: FxHashMap<SessionId, NodeId>,
    /// The nodes whose sessions have lately ended in silence, and when each last spoke.
    fell_silent: FxHashMap<NodeId, Time>,
    last_client: Option<NodeId>,
    /// The workers that wait for their sessions to be ended.
    pub stopping: std::collections::BTreeSet<NodeId>,
    /// Those of them that have been told to [wipe](super::wipes) themselves.
    pub wiping: std::collections::BTreeSet<NodeId>,
}

impl SessionTable {
    /// An id for a client's new session.
    pub fn new_client(&mut self) -> NodeId {
        let NodeId(last) = self.last_client.unwrap_or(NodeId::FIRST_CLIENT);
        *self.last_client.insert(NodeId(last.wrapping_add(1)).max(NodeId::FIRST_CLIENT))
    }

    pub fn set_sweep_key(&mut self, node: NodeId, key: Ticket) {
        self.by_node.entry(node).and_modify(|state| state.sweep_key = Some(key));
    }

    pub fn open(&mut self, node: NodeId, state: SessionState) {
        self.nodes.insert(state.session, node);
        self.by_node.insert(node, state);
    }

    /// Forgets a session. Returns its node, if it was open.
    pub fn close(&mut self, session: SessionId, now: Time) -> Option<NodeId> {
        let node = self.nodes.remove(&session)?;
        self.stopping.remove(&node);
        self.wiping.remove(&node);
        match self.by_node.remove(&node).map(|state| state.last_heard) {
            Some(heard) if now - heard > 2 * HEARTBEAT_INTERVAL => {
                self.fell_silent.insert(node, heard)
            }
            _ => self.fell_silent.remove(&node),
        };
        Some(node)
    }

    pub fn get(&self, node: NodeId) -> Option<&SessionState> {
        self.by_node.get(&node)
    }

    /// Notes that something has come on a session. Returns its node, if it is open.
    pub fn hear(&mut self, session: SessionId, now: Time) -> Option<(NodeId, &mut SessionState)> {
        let node = *self.nodes.get(&session)?;
        let state = self.by_node.get_mut(&node)?;
        state.last_heard = now;
        Some((node, state))
    }

    /// Notes that a node is being sent a message. Returns its session, if it has one.
    pub fn send(&mut self, node: NodeId, message: &FromLeader, now: Time) -> Option<SessionId> {
        let state = self.by_node.get_mut(&node)?;
        if !matches!(message, FromLeader::Heartbeat) {
            state.last_sent = now;
        }
        Some(state.session)
    }

    /// When a node last spoke, if it has a session or has lately fallen silent.
    pub fn last_heard(&self, node: NodeId) -> Option<Time> {
        self.get(node).map(|state| state.last_heard).or(self.fell_silent.get(&node).copied())
    }

    /// Forgets the silences for which no slot can be held any more.
    pub fn forget_old_silences(&mut self, now: Time) {
        self.fell_silent.retain(|_, heard| now - *heard < 2 * SILENT_SENDER_HOLD);
    }

    /// The sessions that have been silent for too long.
    pub fn timed_out(&self, now: Time) -> Vec<SessionId> {
        let is_silent = |state: &&SessionState| now - state.silent_since() > SESSION_TIMEOUT;
        self.by_node.values().filter(is_silent).map(|state| state.session).collect()
    }

    /// The nodes that have been sent nothing lately.
    pub fn owed_a_heartbeat(&self, now: Time) -> Vec<NodeId> {
        let owed = self.by_node.iter().filter(|(_, state)| state.is_owed_a_heartbeat(now));
        owed.map(|(node, _)| *node).collect()
    }

    /// Does not count the last `span` as anybody's silence.
    pub fn excuse_silence(&mut self, now: Time, span: Duration) {
        for state in self.by_node.values_mut() {
            state.excused =
                now.min(state.silent_since() + span).min(state.last_heard + MAX_EXCUSED);
        }
    }
}

impl Index<NodeId> for SessionTable {
    type Output = SessionState;

    fn index(&self, node: NodeId) -> &SessionState {
        &self.by_node[&node]
    }
}
