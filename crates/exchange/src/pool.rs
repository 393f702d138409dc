//! The connections that are kept between transfers.
//!
//! A kept connection has its handshake paid and its windows open. It gives no right of its own:
//! each transfer on it is prepared and granted by the leader, who also says which peer is at the
//! other end. A [`PeerId`] names one session of one worker, so a connection to a worker that has
//! restarted or been dismissed is never chosen again. All connections end with this node's session.
//!
//! A connection stays silent for a moment before it is used again. The switch sees only packets,
//! and would take two transfers in quick succession for one that had held a slot in between. A pair
//! that cannot wait opens a second connection.

use crate::socket::DataSocket;
use sluice_protocol::PeerId;
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// After this long without a transfer, the caller closes a connection.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The most idle connections that a node keeps as their caller, and as their callee. A reducer is
/// called by every mapper. When the limit is reached it is the newest that is closed: an all-to-all
/// goes round its peers in turn, and would always need the oldest next.
pub(crate) const MAX_OUTGOING: usize = 256;
pub(crate) const MAX_INCOMING: usize = 1024;

/// The idle connections that this node opened.
pub(crate) struct ConnectionPool {
    connections: Mutex<Connections>,
    limit: usize,
}

#[derive(Default)]
struct Connections {
    /// The oldest comes first.
    by_peer: HashMap<PeerId, Vec<Idle>>,
    count: usize,
}

struct Idle {
    socket: DataSocket,
    since: Instant,
}

impl ConnectionPool {
    /// For the connections on which this node sends.
    pub fn of_a_sender() -> ConnectionPool {
        ConnectionPool { connections: Mutex::default(), limit: within_file_limit(MAX_OUTGOING) }
    }

    /// For those on which it receives in sweeps.
    pub fn of_a_receiver() -> ConnectionPool {
        ConnectionPool { connections: Mutex::default(), limit: limit_for_sweeps(MAX_INCOMING) }
    }

    /// Keeps a connection whose last byte the other end has confirmed, if there is room.
    pub fn put(&self, peer: PeerId, socket: DataSocket) {
        let mut connections = self.lock();
        if connections.count < self.limit {
            connections.count += 1;
            let idle = Idle { socket, since: Instant::now() };
            connections.by_peer.entry(peer).or_default().push(idle);
        }
    }

    /// The most recently used connection to this peer that has been silent for `reuse_delay`.
    pub fn take(&self, peer: PeerId, reuse_delay: Duration) -> Option<DataSocket> {
        let mut connections = self.lock();
        let of_peer = connections.by_peer.get_mut(&peer)?;
        let idle =
            of_peer.remove(of_peer.iter().rposition(|it| it.since.elapsed() >= reuse_delay)?);
        connections.count -= 1;
        Some(idle.socket)
    }

    /// Closes the connections that have been idle for too long, for ever.
    pub async fn expire(&self) {
        loop {
            sleep(IDLE_TIMEOUT / 8).await;
            let mut connections = self.lock();
            connections.by_peer.retain(|_, of_peer| {
                of_peer.retain(|idle| idle.since.elapsed() < IDLE_TIMEOUT);
                !of_peer.is_empty()
            });
            connections.count = connections.by_peer.values().map(Vec::len).sum();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Connections> {
        self.connections.lock().expect("nothing panics under this lock")
    }
}

/// Lowers a limit on idle connections to an eighth of the files that the process may open.
pub(crate) fn limit_for_sweeps(connections: usize) -> usize {
    within_file_limit(2 * connections) / 2
}

/// Lowers a limit on idle connections to a quarter of the files that the process may open.
pub(crate) fn within_file_limit(connections: usize) -> usize {
    let mut files = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call writes one `rlimit`, and is given one.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut files) };
    connections.min((files.rlim_cur / 4) as usize)
}
