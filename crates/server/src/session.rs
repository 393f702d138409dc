//! Carries one session's messages to and from the [`Driver`](crate::driver::Driver), which may
//! run on another thread.
//!
//! An idle session needs no timer, and wakes its thread only for its heartbeats.

use crate::driver::Arrival;
use crate::pacing::Pacing;
use sluice_coordinator::SessionId;
use sluice_protocol::{
    FromLeader, HEARTBEAT_INTERVAL, Hello, Refusal, Reply, Request, Role, ToLeader,
};
use sluice_wire::{Receiver, Sender, move_to_current_runtime, now};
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
}

/// An open session's way to the driver.
pub struct Link {
    pub id: SessionId,
    pub to_driver: mpsc::Sender<(SessionId, Arrival)>,
    /// The user, if she is an analyst, and what limits how fast her messages are read.
    pub analyst: Option<(String, Arc<Pacing>)>,
}

impl Link {
    /// Serves the session until either side ends it.
    pub async fn serve(self, caller: Caller, outgoing: mpsc::Receiver<FromLeader>) {
        match caller {
            Caller::Remote(connection) => {
                if let Err(error) = self.exchange_messages(outgoing, *connection).await {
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

    async fn exchange_messages(
        &self,
        outgoing: mpsc::Receiver<FromLeader>,
        Connection { receiver, sender, permits: _permits, worker: _worker }: Connection,
    ) -> io::Result<()> {
        let (receiver, sender) = move_to_current_runtime(receiver, sender)?;
        let unanswered = AtomicIsize::new(0);
        tokio::select! {
            biased;
            end = self.write(sender, outgoing, &unanswered) => end,
            end = self.read(receiver, &unanswered) => end,
        }
    }

    async fn read(
        &self,
        mut receiver: Receiver<ToLeader>,
        unanswered: &AtomicIsize,
    ) -> io::Result<()> {
        while unanswered.load(Relaxed) <= MAX_UNANSWERED {
            match receiver.next_frame_bytes().await? {
                Some(..LONG_BYTES) => {}
                Some(_) => self.pass_on(Arrival::Decoding).await,
                None => {
                    self.pass_on(Arrival::Progress).await;
                    continue;
                }
            }
            let received = match &self.analyst {
                Some((user, pacing)) => pacing.receive(user, &mut receiver).await,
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

    async fn write(
        &self,
        mut sender: Sender<FromLeader>,
        mut outgoing: mpsc::Receiver<FromLeader>,
        unanswered: &AtomicIsize,
    ) -> io::Result<()> {
        while let Some(first) = outgoing.recv().await {
            let queued = std::iter::from_fn(|| outgoing.try_recv().ok());
            let mut assumed = Vec::new();
            for message in [first].into_iter().chain(queued).take(MESSAGES_PER_WRITE) {
                unanswered.fetch_sub(matches!(message, FromLeader::Reply(..)).into(), Relaxed);
                sender.turn_to(message.subject());
                assumed.extend(sender.feed_or(message, FromLeader::instead));
            }
            for answer in assumed {
                self.pass_on(Arrival::Message(answer)).await;
            }
            sender.flush_unless_stalled(WRITE_TIMEOUT).await?;
        }
        Ok(())
    }
}
