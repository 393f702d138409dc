//! Calls between members: one question and one reply at a time on each connection.
//!
//! Raft opens separate lines for heartbeats, entries and snapshots, so a long message delays no short one.

use crate::raft::{LogId, Snapshot, SnapshotMeta, Types, Vote};
use crate::rejoin::{Standing, VOTE_LIFE};
use crate::store::{Image, Store};
use crate::{Config, MemberId};
use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use sluice_wire::{Opening, Receiver, Role, Sender, framed};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// The largest message, which is a whole log with its snapshot.
pub const MAX_CALL_BYTES: usize = 1 << 30;

const CONNECT_PATIENCE: Duration = Duration::from_secs(1);
const CALL_PATIENCE: Duration = Duration::from_secs(2);
const SLOWEST_LINK_BYTES_PER_S: f64 = 250e3;

/// Follows [`Opening::Peer`]. It catches a wrong `--peers` before that can break a quorum's arithmetic.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    from: MemberId,
    /// Where the caller believes itself to be.
    address: String,
    to: MemberId,
    members: BTreeSet<MemberId>,
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    Standing,
    Image,
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Bytes),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Standing(Standing),
    Image(Box<Image>),
    Vote(VoteResponse<Types>),
    Appended(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
    Installed(Vote),
    Refused(String),
}

impl Call {
    fn patience(&self) -> Duration {
        let bytes = match self {
            Call::Snapshot(_, _, bytes) => bytes.len(),
            Call::Append(request) => (request.entries.iter())
                .map(
                    |entry| {
                        if let EntryPayload::Normal(piece) = &entry.payload { piece.bytes.len() } else { 0 }
                    },
                )
                .sum(),
            _ => 0,
        };
        CALL_PATIENCE + Duration::from_secs_f64(bytes as f64 / SLOWEST_LINK_BYTES_PER_S)
    }
}

impl Reply {
    /// The error for a reply that is not of the kind asked for.
    pub fn unexpected(self) -> io::Error {
        match self {
            Reply::Refused(why) => io::Error::other(why),
            _ => io::Error::other("a peer answered another question"),
        }
    }
}

/// Where the members are, and when each was last heard.
#[derive(Clone)]
pub struct Peers {
    config: Arc<Config>,
    store: Store,
    contacts: Arc<Mutex<BTreeMap<MemberId, Contact>>>,
}

struct Contact {
    address: String,
    /// The address that it gave when it last called. It is tried in turn with the configured one, so that a
    /// member can be replaced on another machine without restarting the rest.
    announced: String,
    took_entries: Option<Instant>,
}

impl Peers {
    pub fn new(config: Arc<Config>, store: Store) -> Peers {
        let contact =
            |at: &String| Contact { address: at.clone(), announced: at.clone(), took_entries: None };
        let contacts = config.members.iter().map(|(id, address)| (*id, contact(address))).collect();
        Peers { config, store, contacts: Arc::new(Mutex::new(contacts)) }
    }

    /// A line to a member, which connects when it is first used and again after any failure.
    pub fn line(&self, to: MemberId) -> Line {
        Line { peers: self.clone(), to, connection: None }
    }

    /// Each member's address, and whether it has lately followed this one.
    pub fn roll(&self) -> Vec<(MemberId, String, bool)> {
        let lately = |contact: &Contact| contact.took_entries.is_some_and(|at| at.elapsed() < CALL_PATIENCE);
        self.contacts().iter().map(|(id, contact)| (*id, contact.address.clone(), lately(contact))).collect()
    }

    /// Checks that a caller means this member of this cluster.
    pub fn admit(&self, Greeting { from, address, to, members }: Greeting) -> Result<(), String> {
        let (me, ours) = (self.config.id, self.config.ids());
        if to != me || from == me || members != ours || !ours.contains(&from) {
            return Err(format!(
                "scheduler {from} called {to} of {members:?} but reached {me} of {ours:?}; check --id and --peers"
            ));
        }
        self.contact(from, |contact| contact.announced = address);
        Ok(())
    }

    async fn connect(&self, to: MemberId) -> io::Result<Connection> {
        let address = self.contact(to, |contact| contact.address.clone());
        let connecting = timeout(CONNECT_PATIENCE, self.config.security.connect(&address, Role::Scheduler));
        let stream =
            connecting.await.map_err(|_| io::Error::other(format!("{address} does not answer")))??;
        let (receiver, mut sender) = framed(stream, MAX_CALL_BYTES);
        let from = self.config.id;
        let address = self.config.members[&from].clone();
        sender.feed(&Opening::Peer);
        let mut sender = sender.retype();
        sender.feed(&Greeting { from, address, to, members: self.config.ids() });
        Ok((receiver, sender.retype()))
    }

    fn try_other_address(&self, to: MemberId, failed: &str) {
        let configured = &self.config.members[&to];
        self.contact(to, |contact| {
            contact.address =
                if failed == configured { contact.announced.clone() } else { configured.clone() };
        });
    }

    fn contact<T>(&self, id: MemberId, visit: impl FnOnce(&mut Contact) -> T) -> T {
        visit(self.contacts().get_mut(&id).expect("every log and greeting has the configured members"))
    }

    fn contacts(&self) -> MutexGuard<'_, BTreeMap<MemberId, Contact>> {
        self.contacts.lock().expect("nothing panics while holding the contacts")
    }
}

type Connection = (Receiver<Reply>, Sender<Call>);

pub struct Line {
    peers: Peers,
    to: MemberId,
    connection: Option<Connection>,
}

impl Line {
    pub async fn call(&mut self, call: Call) -> io::Result<Reply> {
        let fresh_to = self.connection.is_none().then(|| self.peers.contact(self.to, |c| c.address.clone()));
        let reply = self.exchange(call).await;
        if let (Err(_), Some(address)) = (&reply, fresh_to) {
            self.peers.try_other_address(self.to, &address);
        }
        reply
    }

    async fn exchange(&mut self, call: Call) -> io::Result<Reply> {
        // The connection is put back only after the reply, so no reply is ever taken for a later call's.
        let (mut receiver, mut sender) = match self.connection.take() {
            Some(connection) => connection,
            None => self.peers.connect(self.to).await?,
        };
        timeout(call.patience(), sender.send(&call)).await??;
        let reply = receiver.recv_unless_silent(call.patience()).await?;
        self.connection = Some((receiver, sender));
        Ok(reply)
    }

    async fn ask_for_vote(&mut self, call: Call) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(call).await.map_err(unreachable)? {
            Reply::Vote(response) => Ok(response),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Line;

    async fn new_client(&mut self, to: MemberId, _: &EmptyNode) -> Line {
        self.line(to)
    }
}

impl RaftNetworkV2<Types> for Line {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(Call::Append(request)).await.map_err(unreachable)? {
            Reply::Appended(last) => {
                self.peers.contact(self.to, |contact| contact.took_entries = Some(Instant::now()));
                Ok(Ok(last))
            }
            Reply::Conflict(log_id) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Reply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            other => Err(unreachable(other.unexpected()).into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Call::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let response = self.ask_for_vote(Call::Vote(request)).await?;
        if self.peers.store.vote_age() > VOTE_LIFE {
            return Err(unreachable(io::Error::other("a vote came so late that it may be forgotten")).into());
        }
        Ok(response)
    }

    /// A leader only ever hands over to itself, of which the others need not hear.
    async fn transfer_leader(
        &mut self,
        _: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(Ok(()))
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            reply = self.call(Call::Snapshot(vote, meta, snapshot)) => match reply.map_err(unreachable)? {
                Reply::Installed(vote) => Ok(SnapshotResponse::new(vote)),
                other => Err(unreachable(other.unexpected()).into()),
            },
        }
    }
}
