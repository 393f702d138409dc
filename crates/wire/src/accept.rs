//! Accepting connections so that no caller can lock the others out of a port.
//!
//! A port that stops accepting when it is full belongs to whoever fills it first. So [`accept_all`]
//! always accepts, and makes room by closing a connection that has not yet authenticated: the
//! oldest one from the address that has the most. Once a caller has shown who it is, it counts
//! against its own allowance in a [`PerUser`] instead.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::sleep;

/// The pause after `accept` has failed, if there is no connection to close in order to make room.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Runs `answer` as a task for each connection. At most `max_unauthenticated` of these tasks hold
/// their [`Unauthenticated`] at a time. Dropping the future ends all of them.
pub async fn accept_all<Answer>(
    listener: TcpListener,
    max_unauthenticated: usize,
    answer: impl Fn(TcpStream, Unauthenticated) -> Answer,
) where
    Answer: Future<Output = io::Result<()>> + Send + 'static,
{
    accept_all_or_tell(listener, max_unauthenticated, || {}, answer).await
}

/// Like [`accept_all`], and calls `tell` several times a second while it can accept nobody.
pub async fn accept_all_or_tell<Answer>(
    listener: TcpListener,
    max_unauthenticated: usize,
    tell: impl Fn(),
    answer: impl Fn(TcpStream, Unauthenticated) -> Answer,
) where
    Answer: Future<Output = io::Result<()>> + Send + 'static,
{
    let (pool, mut tasks) = (Pool::default(), JoinSet::new());
    for number in 0.. {
        let accepted = listener.accept().await;
        while tasks.try_join_next().is_some() {}
        let (tcp, from) = match accepted {
            Ok(connection) => connection,
            // Most likely the process is out of file descriptors.
            Err(_) if pool.evict_beyond(0) => {
                yield_now().await;
                continue;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tell();
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let address = from.ip();
        pool.lock().insert(address, number);
        let answering = answer(tcp, Unauthenticated { pool: pool.clone(), address, number });
        let task = tasks.spawn(async move {
            if let Err(error) = answering.await {
                tracing::debug!(%from, %error, "a connection ended");
            }
        });
        pool.lock().set_task(address, number, task);
        if pool.evict_beyond(max_unauthenticated) {
            // The socket is closed only when the evicted task has been polled.
            yield_now().await;
        }
    }
}

/// While this exists, its connection may be closed to make room for another. Drop it once the
/// caller has shown a credential.
pub struct Unauthenticated {
    pool: Pool,
    address: IpAddr,
    number: u64,
}

impl Drop for Unauthenticated {
    fn drop(&mut self) {
        self.pool.lock().remove(self.address, self.number);
    }
}

#[derive(Clone, Default)]
struct Pool(Arc<Mutex<Connections>>);

impl Pool {
    /// Closes one connection if there are more than `limit`, and returns whether it did.
    fn evict_beyond(&self, limit: usize) -> bool {
        let evicted = self.lock().take_victim(limit);
        evicted.inspect(AbortHandle::abort).is_some()
    }

    fn lock(&self) -> MutexGuard<'_, Connections> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
struct Connections {
    /// The tasks of each address, by order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, Option<AbortHandle>>>,
    count: usize,
}

impl Connections {
    fn insert(&mut self, address: IpAddr, number: u64) {
        self.by_address.entry(address).or_default().insert(number, None);
        self.count += 1;
    }

    /// Does nothing if the task has already authenticated its caller, or ended.
    fn set_task(&mut self, address: IpAddr, number: u64, task: AbortHandle) {
        if let Some(entry) = self.by_address.get_mut(&address).and_then(|it| it.get_mut(&number)) {
            *entry = Some(task);
        }
    }

    fn remove(&mut self, address: IpAddr, number: u64) -> Option<AbortHandle> {
        let tasks = self.by_address.get_mut(&address)?;
        let task = tasks.remove(&number)?;
        self.count -= 1;
        if tasks.is_empty() {
            self.by_address.remove(&address);
        }
        task
    }

    fn take_victim(&mut self, limit: usize) -> Option<AbortHandle> {
        if self.count <= limit {
            return None;
        }
        let oldest_of_each = self.by_address.iter().filter_map(|(address, tasks)| {
            Some((std::cmp::Reverse(tasks.len()), *tasks.first_key_value()?.0, *address))
        });
        let (_, number, address) = oldest_of_each.min()?;
        self.remove(address, number)
    }
}

/// The same allowance of some resource for each user. Users are named by credentials, so there are
/// only as many as the operator has issued.
pub struct PerUser {
    permits: usize,
    users: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl PerUser {
    /// Gives each user this many permits.
    pub fn new(permits: usize) -> PerUser {
        PerUser { permits, users: Mutex::default() }
    }

    /// The allowance of one user.
    pub fn of(&self, user: &str) -> Arc<Semaphore> {
        let mut users = self.users.lock().unwrap_or_else(PoisonError::into_inner);
        users.entry(user.to_owned()).or_insert_with(|| Semaphore::new(self.permits).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    /// Greets each caller and echoes its bytes. The first byte counts as a credential.
    async fn echo(mut tcp: TcpStream, unauthenticated: Unauthenticated) -> io::Result<()> {
        let mut unauthenticated = Some(unauthenticated);
        tcp.write_u8(0).await?;
        loop {
            let byte = tcp.read_u8().await?;
            drop(unauthenticated.take());
            tcp.write_u8(byte).await?;
        }
    }

    async fn is_open(tcp: &mut TcpStream) -> bool {
        tcp.write_u8(7).await.is_ok() && tcp.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn a_flood_from_one_address_evicts_only_its_own_unauthenticated_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap();
        tokio::spawn(accept_all(listener, 4, echo));
        let call_from = async |address: &str| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(address.parse().unwrap()).unwrap();
            let mut tcp = socket.connect(port).await.unwrap();
            tcp.read_u8().await.unwrap();
            tcp
        };
        let mut slow = call_from("127.0.0.2:0").await;
        let mut known = call_from("127.0.0.3:0").await;
        assert!(is_open(&mut known).await);
        let mut flood = Vec::new();
        for _ in 0..20 {
            flood.push(call_from("127.0.0.3:0").await);
        }
        assert!(is_open(&mut slow).await && is_open(&mut known).await);
        assert!(!is_open(&mut flood[0]).await && is_open(&mut flood[19]).await);
    }
}
