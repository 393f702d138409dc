//! The scheduler's port: finds out who calls, and passes the connection to the thread that serves
//! it.
//!
//! Whatever callers do, they cost a bounded number of sockets and a bounded amount of memory.
//! Unauthenticated connections, each analyst, the cluster's own nodes and the Raft peers are all
//! counted apart, so that none of them can shut another out.

use crate::Handle;
use crate::session::{Caller, Connection, NewSession};
use crate::stranded::Callers;
use sluice_protocol::encoding::decode;
use sluice_protocol::{FromLeader, Hello, Refusal, SESSION_TIMEOUT};
use sluice_wire::{
    Identity, MAX_FRAME_BYTES, Opening, Role, Security, compress, framed, move_to_current_runtime,
};
use sluice_wire::{PerUser, Receiver, Unauthenticated, accept_all_or_tell};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// All workers of a large cluster call a new leader at the same moment, and must fit in here.
const MAX_UNAUTHENTICATED: usize = 2048;
/// Sessions of workers and operators.
const MAX_NODE_SESSIONS: usize = 8192;
/// Connections of all analysts together, and of each. A Spark job has one for each executor.
const MAX_ANALYST_CONNECTIONS: usize = 8192;
const MAX_CONNECTIONS_PER_ANALYST: usize = 2048;
const MAX_PEER_CONNECTIONS: usize = 256;

/// The open files that are needed when every one of these limits is reached.
pub const DESCRIPTORS: u64 = (MAX_UNAUTHENTICATED
    + MAX_NODE_SESSIONS
    + MAX_ANALYST_CONNECTIONS
    + MAX_PEER_CONNECTIONS
    + 1024) as u64;

/// The memory for large messages that are partly received: from workers and operators, from each
/// analyst, and from peers.
const NODE_BUDGET_BYTES: usize = 4 * MAX_FRAME_BYTES;
const ANALYST_BUDGET_BYTES: usize = MAX_FRAME_BYTES;
const PEER_BUDGET_BYTES: usize = 1 << 30;
/// The memory for the pages of workers' hellos. It is enough for a hundred million blobs.
const PAGES_BUDGET_BYTES: usize = 1 << 30;

/// The size of an analyst's first message, which is not paced, and the memory for its lists.
const ANALYST_HELLO_BYTES: usize = 64 << 10;
/// The memory for the lists in any later one. The largest job takes under two thirds of that.
const ANALYST_LIST_BYTES: usize = 192 << 20;

/// How long a caller that keeps sending may take over its first message, which can be a large
/// inventory.
const OPENING_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Listener {
    security: Security,
    scheduler: Handle,
    callers: Arc<Callers>,
    raft: tokio::runtime::Handle,
    node_sessions: Arc<Semaphore>,
    analyst_connections: Arc<Semaphore>,
    connections_per_analyst: PerUser,
    peer_connections: Arc<Semaphore>,
    node_budget: Arc<Semaphore>,
    budget_per_analyst: PerUser,
    peer_budget: Arc<Semaphore>,
    pages_budget: Semaphore,
}

impl Listener {
    pub fn new(
        security: Security,
        scheduler: Handle,
        callers: Arc<Callers>,
        raft: tokio::runtime::Handle,
    ) -> Listener {
        let shared = |permits| Arc::new(Semaphore::new(permits));
        Listener {
            security,
            scheduler,
            callers,
            raft,
            node_sessions: shared(MAX_NODE_SESSIONS),
            analyst_connections: shared(MAX_ANALYST_CONNECTIONS),
            connections_per_analyst: PerUser::new(MAX_CONNECTIONS_PER_ANALYST),
            peer_connections: shared(MAX_PEER_CONNECTIONS),
            node_budget: shared(NODE_BUDGET_BYTES),
            budget_per_analyst: PerUser::new(ANALYST_BUDGET_BYTES),
            peer_budget: shared(PEER_BUDGET_BYTES),
            pages_budget: Semaphore::new(PAGES_BUDGET_BYTES),
        }
    }

    /// Answers every connection to the port.
    pub async fn serve(self, socket: TcpListener) {
        let listener = Arc::new(self);
        let tell = || listener.callers.note_deafness();
        accept_all_or_tell(socket, MAX_UNAUTHENTICATED, tell, |tcp, unauthenticated| {
            let listener = listener.clone();
            async move { listener.answer(tcp, unauthenticated).await }
        })
        .await;
    }

    async fn answer(&self, tcp: TcpStream, unauthenticated: Unauthenticated) -> io::Result<()> {
        let (stream, identity) = self.security.accept(tcp).await?;
        // In plain text nobody is ever authenticated, so the connection can be evicted until it has
        // been handed on.
        let _unauthenticated = identity.is_none().then_some(unauthenticated);
        let mut permits = Vec::new();
        let budget = if let Some(Identity { role: Role::Client, name }) = &identity {
            permits.push(permit(&self.connections_per_analyst.of(name))?);
            permits.push(permit(&self.analyst_connections)?);
            self.budget_per_analyst.of(name)
        } else {
            self.node_budget.clone()
        };
        let is_analyst = identity.as_ref().is_some_and(|caller| caller.role == Role::Client);
        let opening_bytes = if is_analyst { ANALYST_HELLO_BYTES } else { MAX_FRAME_BYTES };
        let greeted = framed::<Opening, FromLeader>(stream, opening_bytes);
        let (mut receiver, mut sender) = timeout(SESSION_TIMEOUT, greeted).await??;
        receiver.share_budget(budget);
        if is_analyst {
            receiver.limit_lists(ANALYST_HELLO_BYTES);
        }
        let is_worker = identity.as_ref().is_none_or(|caller| caller.role == Role::Worker);
        let opening = match next_opening(&mut receiver).await? {
            Opening::Page(first) if is_worker => self.join_pages(first, &mut receiver).await?,
            opening => opening,
        };
        if let Opening::Session(Hello { worker: Some(_), .. }) = opening {
            compress(&mut receiver, &mut sender)?;
        }
        let mut worker = None;
        if let Opening::Session(Hello { name, worker: Some(_), .. }) = &opening
            && identity.as_ref().is_none_or(|caller| caller.role == Role::Worker)
        {
            let proved = identity.as_ref().filter(|caller| !caller.is_shared());
            self.callers.note(proved.map_or(name, |caller| &caller.name), Instant::now());
            worker = Some(self.callers.session.clone());
        }
        match opening {
            Opening::Peer | Opening::Relay(..)
                if identity.as_ref().is_some_and(|caller| caller.role != Role::Scheduler) =>
            {
                Err(io::Error::other("only a scheduler's credential makes a peer"))
            }
            Opening::Page(_) => Err(io::Error::other("only a worker's hello comes in pages")),
            Opening::Peer => {
                let (permit, member) =
                    (permit(&self.peer_connections)?, self.scheduler.member.clone());
                receiver.share_budget(self.peer_budget.clone());
                self.raft.spawn(async move {
                    let _permit = permit;
                    let (receiver, sender) = move_to_current_runtime(receiver, sender)?;
                    member.answer(receiver, sender).await
                });
                Ok(())
            }
            Opening::Relay(Identity { role, name }, certificate, request) => {
                // The follower's log may be behind, and a request for a status may wait for long.
                let check = || match certificate.iter().any(|shown| self.security.refuses(shown)) {
                    true => Err(Refusal::forbidden("your credential is revoked, or has expired")),
                    false => Ok(()),
                };
                let reply = async {
                    check()?;
                    let reply = self.scheduler.request(&name, role, *request).await;
                    check().and(reply)
                };
                let reply = reply.await;
                sender.feed(&FromLeader::Reply(0, reply));
                sender.flush_unless_stalled(OPENING_TIMEOUT).await
            }
            Opening::Tunnel(()) => {
                let Some(leader) = self.scheduler.other_leader() else { return Ok(()) };
                // Its second socket counts too.
                let sockets =
                    if is_analyst { &self.analyst_connections } else { &self.node_sessions };
                permits.push(permit(sockets)?);
                if !is_analyst {
                    permits.push(permit(sockets)?);
                }
                crate::tunnel::serve(&self.security, leader, receiver, sender).await
            }
            Opening::Session(_) if !self.scheduler.leads() => {
                timeout(SESSION_TIMEOUT, sender.send(&self.scheduler.redirection())).await?
            }
            Opening::Session(hello) => {
                let is_shared = identity
                    .as_ref()
                    .is_some_and(|caller| caller.role == Role::Operator && caller.is_shared());
                let (hello, role) = authenticate(hello, identity);
                if role == Role::Client {
                    receiver.limit_lists(ANALYST_LIST_BYTES);
                } else {
                    permits.push(permit(&self.node_sessions)?);
                }
                let receiver = receiver.retype(MAX_FRAME_BYTES);
                let mut segments = None;
                let (receiver, sender) = sluice_wire::with_socket(receiver, sender, |socket| {
                    segments = worker.as_ref().and_then(|_| self.callers.links().watch(socket));
                });
                let connection = Connection { receiver, sender, permits, worker, segments };
                let caller = Caller::Remote(Box::new(connection));
                self.scheduler
                    .new_sessions
                    .send(NewSession { hello, role, is_shared, caller })
                    .await
                    .map_err(|_| io::Error::other("shutting down"))
            }
        }
    }

    async fn join_pages(
        &self,
        mut bytes: Vec<u8>,
        receiver: &mut Receiver<Opening>,
    ) -> io::Result<Opening> {
        let mut held = Vec::new();
        loop {
            let Opening::Page(page) = next_opening(receiver).await? else {
                return Err(io::Error::other("its hello lacks a page"));
            };
            if page.is_empty() {
                return decode(receiver.version(), &bytes);
            }
            let room = self.pages_budget.try_acquire_many(page.len() as u32);
            held.push(room.map_err(|_| io::Error::other("too many large hellos are arriving"))?);
            bytes.extend(page);
        }
    }
}

async fn next_opening(receiver: &mut Receiver<Opening>) -> io::Result<Opening> {
    timeout(OPENING_TIMEOUT, receiver.recv_unless_silent(SESSION_TIMEOUT)).await?
}

fn permit(limit: &Arc<Semaphore>) -> io::Result<OwnedSemaphorePermit> {
    limit
        .clone()
        .try_acquire_owned()
        .map_err(|_| io::Error::other("there are too many connections"))
}

/// Replaces what a caller says of itself by what its credential proves. In plain text there are no
/// credentials, so the caller is believed.
fn authenticate(hello: Hello, identity: Option<Identity>) -> (Hello, Role) {
    match identity {
        Some(shared) if shared.is_shared() => (hello, shared.role),
        Some(Identity { role, name }) => (Hello { name, ..hello }, role),
        None if hello.worker.is_some() => (hello, Role::Worker),
        None => (hello, Role::Operator),
    }
}
