//! How the two ends of a transfer find each other.
//!
//! The caller names the transfer: in the handshake of a new connection, or in one short record on a
//! kept one. The callee either hands the connection to that transfer or resets it. A transfer takes
//! one call. In a sweep, the receiver calls and the leader's signature stands for the preparing.
//! Calls that have proved nothing are bounded in number and in time.

use crate::channel::{Channel, Knock, no_deadline};
use crate::exchange::Table;
use crate::pool::IDLE_TIMEOUT;
use sluice_protocol::{PeerId, TransferId};
use sluice_wire::{Security, accept_all};
use socket2::SockRef;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// How long a call may take to name its transfer and to find it prepared. The leader prepares both
/// ends at once, but the callee may hear of it later.
const TIMEOUT: Duration = Duration::from_secs(10);

/// How many new connections may be waiting to prove that they hold a ticket.
const MAX_UNMATCHED: usize = 1024;

/// Takes new connections for ever.
pub(crate) async fn listen(listener: TcpListener, security: Security, table: Arc<Table>) {
    // Connections inherit this, so that the answer can also acknowledge the call. It only saves a
    // packet.
    let _ = SockRef::from(&listener).set_tcp_quickack(false);
    accept_all(listener, MAX_UNMATCHED, |tcp, unauthenticated| {
        let (security, table) = (security.clone(), table.clone());
        async move {
            let _unauthenticated = unauthenticated;
            security.admit(&tcp)?;
            timeout(TIMEOUT, answer_new(tcp, &table)).await?
        }
    })
    .await;
}

async fn answer_new(tcp: TcpStream, table: &Arc<Table>) -> io::Result<()> {
    let knock = Knock::read(tcp).await?;
    if knock.is_asking {
        let key = table.sweep_key().await;
        let (channel, ask) = knock.accept_asking(&key)?;
        table.take_turn(key, channel, ask);
        return Ok(());
    }
    let transfer = knock.transfer;
    let (ticket, _) = table.expected(transfer).await?;
    table.hand_over(transfer, knock.accept(&ticket)?)
}

/// Waits for the next call on a connection that `peer` opened for an earlier transfer.
pub(crate) async fn answer_kept(
    mut channel: Channel,
    peer: PeerId,
    table: &Table,
) -> io::Result<()> {
    let mut id = [0; size_of::<TransferId>()];
    // The caller gives up first, so that no call meets a connection that is just being closed.
    timeout(IDLE_TIMEOUT * 2, channel.read_exact(&mut id, no_deadline)).await??;
    let transfer = TransferId(u64::from_le_bytes(id));
    match timeout(TIMEOUT, table.expected(transfer)).await?? {
        (_, Some(expected)) if expected == peer => table.hand_over(transfer, channel),
        _ => Err(io::Error::other(format!("transfer {transfer} is another peer's"))),
    }
}
