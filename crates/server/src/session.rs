//! Carries one session's messages to and from the [`Driver`](crate::driver::Driver), which may
//! run on another thread.
//!
//! A worker's session runs on the [leader's thread](crate::leader_thread) while that has time to spare,
//! and moves to a thread for sessions otherwise, or to decode a long message. Others always run there.
//!
//! An idle session needs no timer, and wakes its thread only for its heartbeats.

use crate::driver::Arrival;
use crate::leader_thread::LeaderThread;
use crate::pacing::Pacing;
use sluice_coordinator::SessionId;
use sluice_protocol::{
    FromLeader, HEARTBEAT_INTERVAL, Hello, Refusal, Reply, Request, Role, ToLeader,
};
use sluice_wire::{Receiver, Sender, move_to_current_runtime, now};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, interval_at};

/// A session with more requests than this whose replies it has not yet been sent is dropped.
const MAX_UNANSWERED: isize = 1024;

const MESSAGES_PER_WRITE: usize = 256;

/// A message of this length may take long to decode, or wait long for its turn.
const LONG_BYTES: usize = 256 << 10;

/// A session that accepts no byte for this long is dropped.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// Someone who wants a session, and whose role has been established.
pub struct NewSession {
    pub hello: Hello,
    pub role: Role,
    /// Whether it has the operators' shared credential.
    pub is_shared: bool,
    pub caller: Caller,
}

pub enum Caller {
    Remote(Box<Connection>),
    /// One request from within this process.
    Local(Box<Request>, oneshot::Sender<Result<Reply, Refusal>>),
}

pub struct Connection {
    pub receiver: Receiver<ToLeader>,
    pub sender: Sender<FromLeader>,
    /// What the connection counts against, for as long as it is open.
    pub permits: Vec<OwnedSemaphorePermit>,
    /// Counts it among the [sessions of workers](crate::stranded::Callers::session), if it is one.
    pub worker: Option<Arc<()>>,
    /// Present if its [losses](crate::lossy_links) are watched.
    pub segments: Option<Arc<sluice_wire::SegmentCounter>>,
}

/// An open session's way to the driver.
#[derive(Clone)]
pub struct Link {
    pub id: SessionId,
    pub to_driver: mpsc::Sender<(SessionId, Arrival)>,
    /// The user, if she is an analyst, and what limits how fast her messages are read.
    pub analyst: Option<(String, Arc<Pacing>)>,
    /// The leader's thread, if the session may use that.
    pub leader_thread: Option<Arc<LeaderThread>>,
}

/// All that a session takes along to another thread.
struct Exchange {
    connection: Connection,
    outgoing: Outgoing,
    unanswered: AtomicIsize,
}

struct Outgoing {
    queue: mpsc::Receiver<FromLeader>,
    /// The answers to messages that were too large to send, which the driver has yet to get.
    assumed: VecDeque<ToLeader>,
}

impl Link {
    /// Serves the session until either side ends it.
    pub async fn serve(self, caller: Caller, outgoing: mpsc::Receiver<FromLeader>) {
        match caller {
            Caller::Remote(connection) => {
                if let Err(error) = self.serve_remote(outgoing, *connection).await {
                    tracing::debug!("session {} ended: {error}", self.id.0);
                }
            }
            Caller::Local(request, mut reply_to) => tokio::select! {
                reply = self.ask(*request, outgoing) => if let Some(reply) = reply {
                    _ = reply_to.send(reply);
                },
                () = reply_to.closed() => {}
            },
        }
        self.pass_on(Arrival::End).await;
    }

    async fn pass_on(&self, arrival: Arrival) {
        // This fails only when the term is over, which ends this task too.
        _ = self.to_driver.send((self.id, arrival)).await;
    }

    async fn serve_remote(
        &self,
        queue: mpsc::Receiver<FromLeader>,
        connection: Connection,
    ) -> io::Result<()> {
        let outgoing = Outgoing { queue, assumed: VecDeque::new() };
        let mut exchange = Exchange { connection, outgoing, unanswered: AtomicIsize::new(0) };
        while let Some(moving) = self.exchange_messages(exchange, false).await? {
            let thread = self.leader_thread.as_ref().expect("no other session moves");
            let link = self.clone();
            let guest = async move { link.exchange_messages(moving, true).await };
            let Some(back) = thread.host(Box::pin(guest)).await.transpose()?.flatten() else {
                break;
            };
            exchange = back;
        }
        Ok(())
    }

    /// Serves the session on this thread, which is the leader's if it `is_guest`. Returns it if it should move.
    async fn exchange_messages(
        &self,
        Exchange { connection, mut outgoing, unanswered }: Exchange,
        is_guest: bool,
    ) -> io::Result<Option<Exchange>> {
        let Connection { receiver, sender, permits, worker, segments } = connection;
        let (mut receiver, mut sender) = move_to_current_runtime(receiver, sender)?;
        // It is the reader that stops for a move, since it could otherwise be holding a message.
        tokio::select! {
            biased;
            end = self.write(&mut sender, &mut outgoing, &unanswered) => return end.map(|()| None),
            end = self.read(&mut receiver, &unanswered, is_guest) => end?,
        }
        let connection = Connection { receiver, sender, permits, worker, segments };
        Ok(Some(Exchange { connection, outgoing, unanswered }))
    }

    /// Passes messages on until the session should move.
    async fn read(
        &self,
        receiver: &mut Receiver<ToLeader>,
        unanswered: &AtomicIsize,
        is_guest: bool,
    ) -> io::Result<()> {
        let is_welcome = || self.leader_thread.as_ref().is_some_and(|thread| thread.has_time());
        while unanswered.load(Relaxed) <= MAX_UNANSWERED {
            let frame_bytes = receiver.next_frame_bytes().await?;
            match frame_bytes {
                Some(..LONG_BYTES) if is_guest != is_welcome() => return Ok(()),
                Some(..LONG_BYTES) => {}
                _ if is_guest => return Ok(()),
                Some(_) => self.pass_on(Arrival::Decoding).await,
                None => {
                    self.pass_on(Arrival::Progress).await;
                    continue;
                }
            }
            let received = match &self.analyst {
                Some((user, pacing)) => pacing.receive(user, receiver).await,
                None => receiver.recv_or_progress().await,
            };
            if let Some((number, why)) = received.as_ref().err().and_then(ToLeader::refusal_after) {
                unanswered.fetch_add(1, Relaxed);
                self.pass_on(Arrival::Refused(number, why)).await;
                continue;
            }
            let Some(message) = received? else { continue };
            unanswered.fetch_add(message.is_request().into(), Relaxed);
            self.pass_on(Arrival::Message(message)).await;
        }
        Err(io::Error::other(format!("it has over {MAX_UNANSWERED} requests open")))
    }

    /// Sends a request, and then heartbeats, as any session must, until the leader replies or ends the
    /// session.
    async fn ask(
        &self,
        request: Request,
        mut outgoing: mpsc::Receiver<FromLeader>,
    ) -> Option<Result<Reply, Refusal>> {
        self.pass_on(Arrival::Message(ToLeader::Request(0, request))).await;
        let (mut heartbeats, mut welcomed) =
            (interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL), false);
        loop {
            tokio::select! {
                message = outgoing.recv() => match message? {
                    FromLeader::Reply(_, reply) => return Some(reply),
                    FromLeader::Goodbye(why) => return Some(Err(Refusal::forbidden(why))),
                    _ => welcomed = true,
                },
                _ = heartbeats.tick(), if welcomed => {
                    let heartbeat = ToLeader::Heartbeat { clock: now(), free_bytes: 0 };
                    self.pass_on(Arrival::Message(heartbeat)).await;
                }
            }
        }
    }

    /// Sends what the driver has for the session, until that closes it. Cancelling this loses nothing.
    async fn write(
        &self,
        sender: &mut Sender<FromLeader>,
        Outgoing { queue, assumed }: &mut Outgoing,
        unanswered: &AtomicIsize,
    ) -> io::Result<()> {
        loop {
            while !assumed.is_empty() {
                let Ok(room) = self.to_driver.reserve().await else { return Ok(()) };
                room.send((self.id, Arrival::Message(assumed.pop_front().expect("there is one"))));
            }
            sender.flush_unless_stalled(WRITE_TIMEOUT).await?;
            let Some(first) = queue.recv().await else { return Ok(()) };
            let queued = std::iter::from_fn(|| queue.try_recv().ok());
            for message in std::iter::once(first).chain(queued).take(MESSAGES_PER_WRITE) {
                unanswered.fetch_sub(matches!(message, FromLeader::Reply(..)).into(), Relaxed);
                sender.turn_to(message.subject());
                assumed.extend(sender.feed_or(message, FromLeader::instead));
            }
        }
    }
}
