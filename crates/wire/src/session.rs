//! A node's side of its session with the leader.
//!
//! Messages arrive in order and without gaps, or the session ends. An idle session costs one small
//! write and one small read for each heartbeat.

use crate::{Receiver, Sender, at, now};
use sluice_protocol::{
    FromLeader, HEARTBEAT_INTERVAL, SESSION_TIMEOUT, SocketLimits, Term, ToLeader,
};
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A leader that is this many messages behind has stopped reading.
const MAX_QUEUED: usize = 1 << 18;

/// The most messages in one write.
const BATCH: usize = 256;

/// An open session. Dropping it closes the connection, and unsent messages are lost.
pub struct Session {
    /// The cluster's identity.
    pub cluster: u128,
    /// The leader's epoch, which each cold start of the schedulers changes.
    pub epoch: u64,
    /// The leader's term.
    pub term: Term,
    /// The limits on every transfer of this session.
    pub socket_limits: SocketLimits,
    /// The leader's address.
    pub leader: String,
    from_leader: Receiver<FromLeader>,
    uplink: Uplink,
    /// The answers to messages that were too large to send.
    assumed: mpsc::UnboundedReceiver<FromLeader>,
    free_bytes: Arc<AtomicU64>,
    /// One task, which ends with the session.
    writer: JoinSet<io::Result<()>>,
}

/// A connection on which a leader has said [`FromLeader::Welcome`].
pub(crate) struct Welcomed {
    pub epoch: u64,
    pub cluster: u128,
    pub term: Term,
    pub socket_limits: SocketLimits,
    pub from_leader: Receiver<FromLeader>,
    pub to_leader: Sender<ToLeader>,
}

impl Session {
    pub(crate) fn start(leader: String, welcomed: Welcomed, free_bytes: u64) -> Session {
        let Welcomed { cluster, epoch, term, socket_limits, from_leader, to_leader } = welcomed;
        let (uplink, queue) = Uplink::channel();
        let free_bytes = Arc::new(AtomicU64::new(free_bytes));
        let (mut writer, (assume, assumed)) = (JoinSet::new(), mpsc::unbounded_channel());
        writer.spawn(write_messages(
            to_leader,
            queue,
            assume,
            uplink.overflowed.clone(),
            free_bytes.clone(),
        ));
        Session {
            cluster,
            epoch,
            term,
            socket_limits,
            leader,
            from_leader,
            uplink,
            assumed,
            free_bytes,
            writer,
        }
    }

    /// A handle for sending to the leader.
    pub fn uplink(&self) -> Uplink {
        self.uplink.clone()
    }

    /// Sets the room on disk that heartbeats report.
    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.free_bytes.store(free_bytes, Ordering::Relaxed);
    }

    /// The leader's next message other than a heartbeat. An error ends the session. Cancelling
    /// loses nothing.
    pub async fn recv(&mut self) -> io::Result<FromLeader> {
        let error = loop {
            tokio::select! {
                // What the leader said before it hung up explains more than a failed write does.
                biased;
                received = self.from_leader.recv_unless_silent(SESSION_TIMEOUT) => match received {
                    Ok(FromLeader::Heartbeat) => {}
                    Ok(message) => return Ok(message),
                    Err(error) => break error,
                },
                Some(answer) = self.assumed.recv() => return Ok(answer),
                ended = self.writer.join_next() => match ended {
                    Some(Ok(Err(error))) => break error,
                    _ => break io::Error::new(ErrorKind::NotConnected, "the session is over"),
                },
            }
        };
        self.writer.abort_all();
        Err(at(format_args!("the leader at {}", self.leader), error))
    }
}

/// Sends to the leader of one session, from any thread.
#[derive(Clone)]
pub struct Uplink {
    queue: mpsc::Sender<ToLeader>,
    overflowed: Arc<AtomicBool>,
}

impl Uplink {
    /// An uplink and its far end, with no connection between them: for tests that act as the
    /// leader.
    pub fn channel() -> (Uplink, mpsc::Receiver<ToLeader>) {
        let (queue, far_end) = mpsc::channel(MAX_QUEUED);
        (Uplink { queue, overflowed: Arc::default() }, far_end)
    }

    /// Queues a message, without blocking. Once the session is over, messages are dropped.
    pub fn send(&self, mut message: ToLeader) {
        message.shorten_reasons();
        if let Err(TrySendError::Full(_)) = self.queue.try_send(message) {
            self.overflowed.store(true, Ordering::SeqCst);
        }
    }
}

/// Writes heartbeats and queued messages, as many at once as are waiting.
async fn write_messages(
    mut to_leader: Sender<ToLeader>,
    mut queue: mpsc::Receiver<ToLeader>,
    assume: mpsc::UnboundedSender<FromLeader>,
    overflowed: Arc<AtomicBool>,
    free_bytes: Arc<AtomicU64>,
) -> io::Result<()> {
    let mut heartbeat_due = pin!(sleep(Duration::ZERO));
    let mut batch = Vec::new();
    loop {
        tokio::select! {
            biased;
            () = &mut heartbeat_due => {}
            count = queue.recv_many(&mut batch, BATCH) => if count == 0 {
                return Ok(());
            },
        }
        // Send a heartbeat early if it is nearly due, which saves the leader a separate read.
        if heartbeat_due.deadline() <= Instant::now() + HEARTBEAT_INTERVAL / 2 {
            batch.push(ToLeader::Heartbeat {
                clock: now(),
                free_bytes: free_bytes.load(Ordering::Relaxed),
            });
            heartbeat_due.as_mut().reset(Instant::now() + HEARTBEAT_INTERVAL);
        }
        if overflowed.load(Ordering::SeqCst) {
            return Err(io::Error::other(format!("it is more than {MAX_QUEUED} messages behind")));
        }
        for message in batch.drain(..) {
            to_leader.turn_to(message.subject());
            if let Some(answer) = to_leader.feed_or(message, ToLeader::instead) {
                _ = assume.send(answer);
            }
        }
        to_leader.flush().await?;
    }
}
