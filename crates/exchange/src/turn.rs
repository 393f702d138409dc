//! What a sender does when the receiver of a sweep asks it for some segments.
//!
//! The leader has signed the [`Ask`], and with it the end of the lease on this node's clock. So the sender is
//! fenced like any other, and never has to take the receiver's word for a time.
//!
//! It reports no failure. The receiver finds the connection reset, and the segments then get a transfer of their own.

use crate::channel::Channel;
use crate::exchange::Table;
use crate::interrupted::{Interrupted, Record};
use crate::lease::Grant;
use crate::pool::IDLE_TIMEOUT;
use crate::port_queue::Watched;
use crate::socket::DataSocket;
use crate::stream::Outflow;
use crate::{ItemStore, TransferError};
use sluice_protocol::{Ask, End, SocketLimits, Ticket};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::time::timeout;

/// What a turn needs of its node.
pub(crate) struct Sender {
    pub table: Arc<Table>,
    pub store: Arc<dyn ItemStore>,
    pub interrupted: Interrupted,
    pub socket_limits: SocketLimits,
}

impl Sender {
    /// Takes one turn. Returns the connection, if the receiver has all of it.
    pub async fn send(
        &self,
        channel: Channel,
        ask: &Ask,
        grant: Grant,
    ) -> Result<Option<DataSocket>, TransferError> {
        let limits = self.socket_limits.at_pace(ask.pace);
        let mut socket = DataSocket::outgoing(channel.move_to_this_thread()?, &limits)?;
        socket.set_pace(ask.pace)?;
        let Outflow { mut disk, .. } = Outflow::new(self.store.clone(), ask.items(), &limits);
        let preparing = async {
            disk.submit(disk.fit(Vec::new()))?;
            let first_chunk = disk.collect().await?;
            Ok((first_chunk, self.table.port.for_a_turn().await))
        };
        let (mut chunk, port) = tokio::select! {
            biased;
            prepared = grant.run_until_expiry(preparing) => prepared?,
            // The receiver says nothing now, unless it gives up.
            _ = socket.readable() => return Ok(None),
        };

        let is_unfinished = Arc::new(AtomicBool::new(true));
        let record = Record { id: ask.transfer, end: End::Sender, upload: None };
        let _record = self.interrupted.open(record, is_unfinished.clone());
        socket.say_ready().await?;
        // A receiver that runs has cleared its last sender by then.
        let cleared = timeout(limits.skip_after(), socket.await_clear_to_send(&grant));
        cleared.await.map_err(io::Error::from)??;
        if !self.table.port.take_once(ask) {
            return Err(TransferError::Broken("this turn has been taken before".into()));
        }

        let mut socket = Watched::new(socket, port, ask.transfer, self.table.clone(), limits);
        let sending = socket.with(async |socket| {
            while let Some(bytes) = chunk.take() {
                while disk.wants_more() && disk.has_room() {
                    disk.submit(disk.fit(Vec::new()))?;
                }
                socket.write(&grant, &bytes).await?;
                chunk = disk.collect().await?;
            }
            // The kernel may still hold bytes, so the lease applies until the receipt comes.
            Ok(socket.await_receipt().await?)
        });
        grant.run_until_expiry(sending).await?;
        is_unfinished.store(false, SeqCst);
        Ok(socket.if_acknowledged().map(DataSocket::idle))
    }
}

/// Waits on a kept connection for the next ask that is signed with this key.
pub(crate) async fn await_ask(socket: &mut DataSocket, key: &Ticket) -> io::Result<Ask> {
    // The caller gives up first, so that no ask meets a connection that is just being closed.
    timeout(IDLE_TIMEOUT * 2, socket.read_ask(key)).await?
}
