//! What the receiver of a [`Sweep`] does with its slot.
//!
//! The leader counts one slot for all turns. That is correct because a sender is cleared only when the last byte of
//! the one before has come. If that byte does not come, no other sender is cleared.

use crate::channel::Channel;
use crate::interrupted::{Interrupted, Record};
use crate::lease::Grant;
use crate::packing::packed_bytes;
use crate::pool::ConnectionPool;
use crate::reports::Reports;
use crate::socket::{DataSocket, receive_buffer_bytes};
use crate::stream::Inflow;
use crate::{ItemStore, TransferError};
use sluice_protocol::{End, SocketLimits, Sweep, TransferEvent, Turn, TurnEnd};
use sluice_wire::{Security, instant, now};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

/// What a sweep needs of its node.
#[derive(Clone)]
pub(crate) struct Receiver {
    pub security: Security,
    pub store: Arc<dyn ItemStore>,
    /// The idle connections to senders.
    pub pool: Arc<ConnectionPool>,
    pub reports: Reports,
    pub interrupted: Interrupted,
    pub socket_limits: SocketLimits,
}

/// The senders that have been asked, each of which gives its place and its connection once it is ready.
type Asked = JoinSet<(usize, io::Result<DataSocket>)>;

impl Receiver {
    /// Gives the slot to one ready sender after another, and tells the leader how each turn ended.
    pub async fn run(self, sweep: Sweep, grant: Grant) {
        let last_call = sweep.last_call(&self.socket_limits, now());
        let mut ends = vec![TurnEnd::Postponed; sweep.turns.len()];
        let mut unasked = sweep.turns.iter().enumerate();
        let (mut asked, mut keeping) = (Asked::new(), JoinSet::new());
        while now() < last_call {
            for (place, turn) in unasked.by_ref().take(Sweep::ASKED_AHEAD - asked.len()) {
                let (receiver, turn) = (self.clone(), turn.clone());
                asked.spawn(async move { (place, receiver.ask(&turn).await) });
                ends[place] = TurnEnd::Unanswered;
            }
            let patience = sweep.patience(&self.socket_limits, !keeping.is_empty());
            let gives_up = instant(last_call.min(now() + patience));
            let Ok(Some(Ok((place, socket)))) = timeout_at(gives_up, asked.join_next()).await
            else {
                break;
            };
            let Ok(socket) = socket else {
                ends[place] = TurnEnd::Failed;
                continue;
            };
            if now() >= last_call {
                ends[place] = TurnEnd::Postponed;
                break;
            }
            let began = Instant::now();
            let Ok(inflow) = self.receive(&sweep.turns[place], socket, &grant).await else {
                ends[place] = TurnEnd::Broken;
                break;
            };
            let stored = TurnEnd::Stored(began.elapsed().as_micros() as u32);
            ends[place] = TurnEnd::Failed;
            keeping.spawn(async move { inflow.finish().await.map(|()| (place, stored)) });
        }
        while let Some(Ok((place, socket))) = asked.try_join_next() {
            ends[place] = if socket.is_ok() { TurnEnd::Postponed } else { TurnEnd::Failed };
        }
        // That resets their connections, and so frees their ports.
        drop(asked);

        let kept = async {
            while let Some(outcome) = keeping.join_next().await {
                if let Ok(Ok((place, stored))) = outcome {
                    ends[place] = stored;
                }
            }
        };
        // The slot does not wait for a slow disk. What that lacks is sent again.
        let _ = timeout(self.socket_limits.progress_every, kept).await;
        self.reports.send(sweep.id, TransferEvent::Swept(ends));
    }

    /// Calls a sender, and waits until it is ready. A kept connection that has died costs only a new one.
    async fn ask(&self, turn: &Turn) -> io::Result<DataSocket> {
        let limits = self.socket_limits.at_pace(turn.ask.pace);
        let kept = self.pool.take(turn.peer, limits.reuse_delay);
        if let Some(Ok(mut socket)) = kept.map(DataSocket::move_to_this_thread)
            && socket.ask(turn).await.is_ok()
            && socket.await_ready().await.is_ok()
        {
            return Ok(socket);
        }
        let tcp = self.security.dial_to_receive(&turn.dial, receive_buffer_bytes(&limits)).await?;
        let channel = Channel::open_asking(tcp, turn).await?;
        let mut socket = DataSocket::incoming(channel, &limits)?;
        socket.await_ready().await?;
        Ok(socket)
    }

    /// Clears a sender, and reads up to its last byte. The disk has yet to be given the last chunk.
    async fn receive(
        &self,
        turn: &Turn,
        mut socket: DataSocket,
        grant: &Grant,
    ) -> Result<Inflow, TransferError> {
        let is_unfinished = Arc::new(AtomicBool::new(true));
        let record = Record { id: turn.ask.transfer, end: End::Receiver, upload: None };
        let _record = self.interrupted.open(record, is_unfinished.clone());
        let items = turn.ask.items();
        let bytes = packed_bytes(&items);
        let mut inflow = Inflow::new(self.store.clone(), items, &self.socket_limits);
        let receiving = async {
            socket.clear_to_send(grant).await?;
            socket.gather(bytes).await?;
            loop {
                if inflow.chunk.is_empty() {
                    let is_full = !inflow.disk.has_room();
                    let spare = if is_full { inflow.disk.collect().await? } else { None };
                    inflow.chunk = inflow.disk.fit(spare.unwrap_or_default());
                }
                let count = socket.read(grant, inflow.room()).await?;
                if inflow.advance(count)? {
                    return Ok(());
                }
            }
        };
        grant.run_until_expiry(receiving).await?;
        is_unfinished.store(false, SeqCst);
        if socket.send_receipt().await.is_ok() {
            self.pool.put(turn.peer, socket.idle());
        }
        Ok(inflow)
    }
}
