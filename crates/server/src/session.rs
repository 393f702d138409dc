//! Carries one session's messages to and from the [`Driver`].
//!
//! The writer runs after all readers that became ready in the same wake-up, so the messages that
//! they cause for one node go out in one write. An idle session needs no timer, and wakes the
//! thread only for its heartbeats.

use crate::driver::Driver;
use sluice_coordinator::SessionId;
use sluice_protocol::{
    FromLeader, HEARTBEAT_INTERVAL, Hello, Refusal, Reply, Request, Role, ToLeader,
};
use sluice_wire::{Receiver, Sender, move_to_current_runtime, now};
use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, interval_at, sleep};

/// A session with more requests than this whose replies it has not yet been sent is dropped.
const MAX_UNANSWERED: usize = 1024;

const MESSAGES_PER_WRITE: usize = 256;

/// A session that accepts no byte for this long is dropped.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// Someone who wants a session, and whose role has been established.
pub enum NewSession {
    Remote(Hello, Role, Connection),
    /// One request from within this process.
    Local(Hello, Role, Request, oneshot::Sender<Result<Reply, Refusal>>),
}

pub struct Connection {
    pub receiver: Receiver<ToLeader>,
    pub sender: Sender<FromLeader>,
    /// What the connection counts against, for as long as it is open.
    pub permits: Vec<OwnedSemaphorePermit>,
}

pub async fn serve(driver: Rc<RefCell<Driver>>, new_session: NewSession) {
    match new_session {
        NewSession::Remote(hello, role, connection) => {
            let name = hello.name.clone();
            let (id, outgoing) = driver.borrow_mut().open(hello, role);
            let analyst = (role == Role::Client).then_some(name.as_str());
            if let Err(error) = exchange_messages(&driver, id, analyst, outgoing, connection).await
            {
                tracing::debug!("the session of {name} ended: {error}");
            }
            driver.borrow_mut().close(id);
        }
        NewSession::Local(hello, role, request, mut reply_to) => {
            let (id, outgoing) = driver.borrow_mut().open(hello, role);
            driver.borrow_mut().received(id, ToLeader::Request(0, request));
            let reply = tokio::select! {
                reply = await_reply(&driver, id, outgoing) => reply,
                () = reply_to.closed() => None,
            };
            driver.borrow_mut().close(id);
            if let Some(reply) = reply {
                _ = reply_to.send(reply);
            }
        }
    }
}

async fn exchange_messages(
    driver: &RefCell<Driver>,
    id: SessionId,
    analyst: Option<&str>,
    outgoing: mpsc::Receiver<FromLeader>,
    Connection { receiver, sender, permits: _permits }: Connection,
) -> io::Result<()> {
    let (receiver, sender) = move_to_current_runtime(receiver, sender)?;
    let unanswered = Cell::new(0);
    tokio::select! {
        biased;
        end = write(sender, outgoing, &unanswered) => end,
        end = read(receiver, driver, id, analyst, &unanswered) => end,
    }
}

async fn read(
    mut receiver: Receiver<ToLeader>,
    driver: &RefCell<Driver>,
    id: SessionId,
    analyst: Option<&str>,
    unanswered: &Cell<usize>,
) -> io::Result<()> {
    while unanswered.get() <= MAX_UNANSWERED {
        let Some(message) = receiver.recv_or_progress().await? else {
            driver.borrow_mut().receiving(id);
            continue;
        };
        unanswered.update(|count| count + usize::from(matches!(message, ToLeader::Request(..))));
        driver.borrow_mut().received(id, message);
        let bytes = receiver.last_frame_bytes();
        let pause = analyst.map(|user| driver.borrow_mut().pacing.charge(now(), user, bytes));
        if let Some(pause) = pause.filter(|pause| !pause.is_zero()) {
            sleep(pause).await;
        }
    }
    Err(io::Error::other(format!("it has over {MAX_UNANSWERED} requests open")))
}

async fn write(
    mut sender: Sender<FromLeader>,
    mut outgoing: mpsc::Receiver<FromLeader>,
    unanswered: &Cell<usize>,
) -> io::Result<()> {
    while let Some(first) = outgoing.recv().await {
        let queued = std::iter::from_fn(|| outgoing.try_recv().ok());
        for message in [first].into_iter().chain(queued).take(MESSAGES_PER_WRITE) {
            sender.feed(&message);
            if matches!(message, FromLeader::Reply(..)) {
                unanswered.update(|count| count.saturating_sub(1));
            }
        }
        sender.flush_unless_stalled(WRITE_TIMEOUT).await?;
    }
    Ok(())
}

/// Sends heartbeats, as any session must, until the leader replies or ends the session.
async fn await_reply(
    driver: &RefCell<Driver>,
    id: SessionId,
    mut outgoing: mpsc::Receiver<FromLeader>,
) -> Option<Result<Reply, Refusal>> {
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
                driver.borrow_mut().received(id, heartbeat);
            }
        }
    }
}
