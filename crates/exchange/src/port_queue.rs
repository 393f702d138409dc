//! Tells the leader of packets that a crawling port has yet to send.
//!
//! A reset discards what a socket holds, but not the packets that it has handed to the machine's
//! port. The kernel counts those against the socket until they have left. So a sender resets its
//! connection without closing the socket, and watches that count. It also watches while it sends,
//! so that the leader is warned even if the sender is then killed.

use crate::exchange::Table;
use crate::sending_port::PortInUse;
use crate::socket::DataSocket;
use sluice_protocol::{SocketLimits, TransferEvent, TransferId};
use socket2::{SockRef, Socket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::sleep;

/// A sound port has sent what it had queued by this time after a reset.
const FIRST_LOOK: Duration = Duration::from_millis(50);

/// The socket of a sender that has its grant.
pub(crate) struct Watched {
    socket: Option<DataSocket>,
    port: Option<PortInUse>,
    watch: Watch,
}

#[derive(Clone)]
struct Watch {
    transfer: TransferId,
    table: Arc<Table>,
    socket_limits: SocketLimits,
    /// Whether the last that the leader heard is that packets are queued.
    has_warned: bool,
}

impl Watched {
    pub fn new(
        socket: DataSocket,
        port: PortInUse,
        transfer: TransferId,
        table: Arc<Table>,
        socket_limits: SocketLimits,
    ) -> Watched {
        let watch = Watch { transfer, table, socket_limits, has_warned: false };
        Watched { socket: Some(socket), port: Some(port), watch }
    }

    /// Runs `work` on the socket. Meanwhile the leader is warned whenever the port, at its recent
    /// rate, would need longer for its queue than the margin allows.
    pub async fn with<T>(&mut self, work: impl AsyncFnOnce(&mut DataSocket) -> T) -> T {
        let Watched { socket, watch, .. } = self;
        let socket = socket.as_mut().expect("it is taken only at the end");
        let fd = socket.tcp().as_raw_fd();
        let watching = async {
            let every = watch.interval();
            let intervals = watch.socket_limits.user_timeout.div_duration_f64(every);
            let mut before = acknowledged_bytes(fd);
            loop {
                sleep(every).await;
                let (queued, acknowledged) = (queued_bytes(fd), acknowledged_bytes(fd));
                let crawls = acknowledged.saturating_sub(before) as f64 * intervals < queued as f64;
                watch.report(if crawls { queued } else { 0 });
                before = acknowledged;
            }
        };
        tokio::select! {
            biased;
            outcome = work(socket) => outcome,
            never = watching => never,
        }
    }

    /// The socket, if the other end's kernel has all of its bytes. Otherwise it is reset.
    pub fn if_acknowledged(mut self) -> Option<DataSocket> {
        let socket = self.socket.take_if(|it| it.is_acknowledged().unwrap_or(false))?;
        self.watch.report(0);
        Some(socket)
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let Some(socket) = self.socket.take() else { return };
        let Ok(socket) = SockRef::from(socket.tcp()).try_clone() else { return };
        if let Ok(runtime) = Handle::try_current()
            && reset(&socket)
        {
            runtime.spawn(self.watch.clone().until_empty(socket, self.port.take()));
        }
    }
}

impl Watch {
    fn interval(&self) -> Duration {
        self.socket_limits.progress_every.max(FIRST_LOOK)
    }

    fn report(&mut self, bytes: u64) {
        if std::mem::replace(&mut self.has_warned, bytes > 0) || bytes > 0 {
            self.table.tell_any_leader(self.transfer, TransferEvent::Queued(bytes));
        }
    }

    async fn until_empty(mut self, socket: Socket, mut port: Option<PortInUse>) {
        let reset = tokio::time::Instant::now();
        sleep(FIRST_LOOK).await;
        loop {
            // The leader too keeps a port only for the margin, however long it holds the slot.
            port.take_if(|_| reset.elapsed() >= self.socket_limits.user_timeout);
            self.report(queued_bytes(socket.as_raw_fd()));
            if !self.has_warned {
                return self.table.tell_any_leader(self.transfer, TransferEvent::Stopped);
            }
            sleep(self.interval()).await;
        }
    }
}

/// Resets a connection, and leaves its socket open. Returns whether the kernel could.
fn reset(socket: &Socket) -> bool {
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the socket is open, and the kernel only reads the address, whose length it is given.
    unsafe { libc::connect(socket.as_raw_fd(), &nowhere, size_of_val(&nowhere) as _) == 0 }
}

/// The memory of the socket's packets that wait in the port's queue or in its device.
fn queued_bytes(socket: RawFd) -> u64 {
    const WMEM_ALLOC: usize = 2;
    let counts: [u32; WMEM_ALLOC + 1] = option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO);
    counts[WMEM_ALLOC].into()
}

fn acknowledged_bytes(socket: RawFd) -> u64 {
    const BYTES_ACKED: usize = 15;
    let info: [u64; BYTES_ACKED + 1] = option(socket, libc::IPPROTO_TCP, libc::TCP_INFO);
    info[BYTES_ACKED]
}

/// The first numbers of a socket's option, or zeros if the kernel lacks it.
fn option<T: Copy + From<u8>, const N: usize>(socket: RawFd, level: i32, name: i32) -> [T; N] {
    let mut numbers = [T::from(0); N];
    let mut length = size_of_val(&numbers) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, and the callers' numbers may have any bits.
    unsafe { libc::getsockopt(socket, level, name, numbers.as_mut_ptr().cast(), &mut length) };
    numbers
}
