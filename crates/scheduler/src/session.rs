//! Carries one session's messages to and from the [`Desk`].
//!
//! The writer runs after every reader that the same wake-up made ready, so all that they cause for one node
//! goes out in one write. An idle session costs no timer and no wake-up but for its beats.

use crate::desk::Desk;
use sluice_protocol::{BEAT_EVERY, Down, Hello, Refusal, Reply, Request, Role, Up};
use sluice_schedule::SessionId;
use sluice_wire::{Receiver, Sender, now, rehome};
use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, interval_at, timeout};

/// A session with more requests than this whose replies it has not yet been sent is dropped.
const MAX_UNANSWERED: usize = 1024;

const MESSAGES_PER_WRITE: usize = 256;

/// A session that takes longer than this to accept one write is dropped.
const WRITE_PATIENCE: Duration = Duration::from_secs(20);

/// Someone who wants a session, and whose role has been established.
pub enum Arrival {
    Remote(Hello, Role, Connection),
    /// One request from within this process.
    Local(Hello, Role, Request, oneshot::Sender<Result<Reply, Refusal>>),
}

pub struct Connection {
    pub receiver: Receiver<Up>,
    pub sender: Sender<Down>,
    pub seat: OwnedSemaphorePermit,
}

pub async fn serve(desk: Rc<RefCell<Desk>>, arrival: Arrival) {
    match arrival {
        Arrival::Remote(hello, role, connection) => {
            let name = hello.name.clone();
            let (id, downs) = desk.borrow_mut().open(hello, role);
            if let Err(error) = converse(&desk, id, downs, connection).await {
                tracing::debug!("the session of {name} ended: {error}");
            }
            desk.borrow_mut().close(id);
        }
        Arrival::Local(hello, role, request, mut asker) => {
            let (id, downs) = desk.borrow_mut().open(hello, role);
            desk.borrow_mut().received(id, Up::Request(0, request));
            let reply = tokio::select! {
                reply = await_reply(&desk, id, downs) => reply,
                () = asker.closed() => None,
            };
            desk.borrow_mut().close(id);
            reply.map(|reply| asker.send(reply));
        }
    }
}

async fn converse(
    desk: &RefCell<Desk>,
    id: SessionId,
    downs: mpsc::Receiver<Down>,
    Connection { receiver, sender, seat: _seat }: Connection,
) -> io::Result<()> {
    let (receiver, sender) = rehome(receiver, sender)?;
    let unanswered = Cell::new(0);
    tokio::select! {
        biased;
        end = write(sender, downs, &unanswered) => end,
        end = read(receiver, desk, id, &unanswered) => end,
    }
}

async fn read(
    mut receiver: Receiver<Up>,
    desk: &RefCell<Desk>,
    id: SessionId,
    unanswered: &Cell<usize>,
) -> io::Result<()> {
    while unanswered.get() <= MAX_UNANSWERED {
        let up = receiver.recv().await?;
        unanswered.update(|count| count + usize::from(matches!(up, Up::Request(..))));
        desk.borrow_mut().received(id, up);
    }
    Err(io::Error::other(format!("it has over {MAX_UNANSWERED} requests open")))
}

async fn write(
    mut sender: Sender<Down>,
    mut downs: mpsc::Receiver<Down>,
    unanswered: &Cell<usize>,
) -> io::Result<()> {
    while let Some(first) = downs.recv().await {
        let queued = std::iter::from_fn(|| downs.try_recv().ok());
        for down in [first].into_iter().chain(queued).take(MESSAGES_PER_WRITE) {
            sender.feed(&down);
            if matches!(down, Down::Reply(..)) {
                unanswered.update(|count| count.saturating_sub(1));
            }
        }
        timeout(WRITE_PATIENCE, sender.flush()).await??;
    }
    Ok(())
}

/// Beats, as any session must, until the leader replies or ends the session.
async fn await_reply(
    desk: &RefCell<Desk>,
    id: SessionId,
    mut downs: mpsc::Receiver<Down>,
) -> Option<Result<Reply, Refusal>> {
    let (mut beats, mut welcomed) = (interval_at(Instant::now() + BEAT_EVERY, BEAT_EVERY), false);
    loop {
        tokio::select! {
            down = downs.recv() => match down? {
                Down::Reply(_, reply) => return Some(reply),
                Down::Goodbye(why) => return Some(Err(Refusal::new(why))),
                _ => welcomed = true,
            },
            _ = beats.tick(), if welcomed => {
                desk.borrow_mut().received(id, Up::Beat { clock: now(), free_bytes: 0 });
            }
        }
    }
}
