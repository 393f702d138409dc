//! Carries the connection of a client that cannot reach the leader: see [`Opening::Tunnel`].

use sluice_protocol::{FromLeader, SESSION_TIMEOUT};
use sluice_wire::{Opening, Receiver, Security, Sender, into_socket};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::timeout;

/// The ends close a silent session much sooner. This is for ends that have both vanished.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Connects a client to the leader, until one of them hangs up.
pub async fn serve(
    security: &Security,
    leader: String,
    receiver: Receiver<Opening>,
    mut sender: Sender<FromLeader>,
) -> io::Result<()> {
    let mut far = timeout(SESSION_TIMEOUT, security.dial(&leader)).await??;
    timeout(SESSION_TIMEOUT, sender.send(&FromLeader::Redirect(leader))).await??;
    let mut near = into_socket(receiver, sender);
    timeout(SESSION_TIMEOUT, near.read_u8()).await??;
    let ((from_client, to_client), (from_leader, to_leader)) = (near.split(), far.split());
    // The leader's last words must arrive even if it no longer reads.
    let upward = async {
        _ = carry(from_client, to_leader).await;
        std::future::pending().await
    };
    tokio::select! {
        end = upward => end,
        end = carry(from_leader, to_client) => end,
    }
}

async fn carry(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let Ok(bytes @ 1..) = timeout(IDLE_TIMEOUT, from.read(&mut buffer)).await? {
        timeout(IDLE_TIMEOUT, to.write_all(&buffer[..bytes])).await??;
    }
    to.shutdown().await
}
