//! A transfer's socket. Its items cannot be read or written without a [`Grant`]. It outlives the
//! transfer only if the other end has acknowledged every byte; otherwise it is reset, so the bytes
//! that the kernel still holds are never sent.
//!
//! # What can outlive a lease
//!
//! If either end is running when the lease ends, it resets the connection. If both are paused, the
//! sender's kernel sends what it holds. If those bytes are not taken, it gives up after the user
//! timeout of the [`SocketLimits`]. What the port has queued is sent in any case: see
//! [`crate::port_queue`].
//!
//! A sender that is paused between reading the clock and writing finds its socket shut when it
//! wakes: see [`crate::fence`].

use crate::channel::{Channel, IO_BYTES, no_deadline, signed_ask};
use crate::lease::Grant;
use sluice_protocol::{Ask, SocketLimits, Ticket, TransferId, Turn};
use socket2::{SockRef, Socket};
use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// The handshake has promised the sender a window of 64 kB, and a smaller buffer would drop what
/// was promised.
const MIN_RECEIVE_BYTES: u32 = 128 << 10;

/// What a caller who has proved nothing yet can make the kernel hold.
const MAX_FIRST_RECEIVE_BYTES: u32 = 1 << 20;

/// More than one write of [`IO_BYTES`] with its framing, so that a fast port's writes are not cut.
const MAX_PIECE_BYTES: usize = 2 * IO_BYTES;

/// Well within the interval at which a receiver reports progress.
const GATHER_TIMEOUT: Duration = Duration::from_millis(100);

/// This much fits one packet of an ordinary network.
const PACKET_BYTES: u64 = 1400;

/// Ethernet, IP and TCP add this to each packet.
const HEADER_BYTES: f64 = 66.0;

/// The receiver's only words: once before a chained transfer or a turn, and once after any transfer.
const CLEAR_TO_SEND: &[u8] = b"!";
const RECEIPT: &[u8] = b"ok";
/// What a sender says in a sweep, when its port is free.
const READY: &[u8] = b"?";

pub(crate) struct DataSocket(Channel);

impl DataSocket {
    /// The sending end, within the socket limits.
    pub fn outgoing(mut channel: Channel, socket_limits: &SocketLimits) -> io::Result<DataSocket> {
        let socket = SockRef::from(channel.tcp());
        socket.set_tcp_quickack(false)?;
        socket.set_tcp_user_timeout(
            Some(socket_limits.user_timeout).filter(|timeout| !timeout.is_zero()),
        )?;
        // The kernel doubles the buffer that it is asked for, and overruns it by up to one piece. A
        // low `net.core.wmem_max` only makes the buffer smaller, which is safe.
        let allowed_bytes = socket_limits.send_buffer_bytes as usize;
        let piece_bytes = (allowed_bytes / 4).min(MAX_PIECE_BYTES);
        socket.set_send_buffer_size((allowed_bytes - piece_bytes) / 2)?;
        let packet_bytes = (socket.tcp_mss()? as usize).min(piece_bytes).max(1);
        channel.write_in_pieces(piece_bytes - piece_bytes % packet_bytes);
        Ok(DataSocket(channel))
    }

    /// The receiving end, which takes in little more than the sender may hold.
    pub fn incoming(channel: Channel, socket_limits: &SocketLimits) -> io::Result<DataSocket> {
        let socket = SockRef::from(channel.tcp());
        let bytes = receive_buffer_bytes(socket_limits);
        socket.set_recv_buffer_size(bytes as usize)?;
        // A buffer of fixed size no longer widens the window by itself.
        set_option(&socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, bytes)?;
        Ok(DataSocket(channel))
    }

    /// Has the kernel space the packets out, so that they take no more than so many bytes a second.
    /// Unlike a pause between writes, that sends no bursts, and holds while this process is paused.
    pub fn set_pace(&self, pace: Option<u64>) -> io::Result<()> {
        let socket = SockRef::from(self.0.tcp());
        let payload_rate = match pace {
            Some(rate) => {
                let payload_bytes = f64::from(socket.tcp_mss()?);
                (rate as f64 * payload_bytes / (payload_bytes + HEADER_BYTES)) as libc::c_ulong
            }
            None => libc::c_ulong::MAX,
        };
        set_option(&socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, payload_rate)
    }

    pub fn move_to_this_thread(self) -> io::Result<DataSocket> {
        self.0.move_to_this_thread().map(DataSocket)
    }

    /// Names the next transfer of a kept connection.
    pub async fn call(&mut self, transfer: TransferId) -> io::Result<()> {
        SockRef::from(self.0.tcp()).set_tcp_quickack(false)?;
        self.0.write(&transfer.0.to_le_bytes(), no_deadline).await
    }

    /// Asks for a turn on a kept connection.
    pub async fn ask(&mut self, turn: &Turn) -> io::Result<()> {
        let bytes = [&turn.ask.transfer.0.to_le_bytes()[..], &turn.request()].concat();
        self.0.write(&bytes, no_deadline).await
    }

    /// Reads what [`ask`](Self::ask) has written, which must be signed under this key.
    pub async fn read_ask(&mut self, key: &Ticket) -> io::Result<Ask> {
        let (mut id, mut head) = ([0; 8], [0; Ask::HEAD_BYTES]);
        for part in [&mut id[..], &mut head] {
            self.0.read_exact(part, no_deadline).await?;
        }
        let mut rest = vec![0; Ask::bytes_after(&head).ok_or(io::ErrorKind::InvalidData)?];
        self.0.read_exact(&mut rest, no_deadline).await?;
        signed_ask(TransferId(u64::from_le_bytes(id)), &[&head[..], &rest].concat(), key)
    }

    /// On a new connection, this goes in one packet with the answer to the handshake.
    pub async fn say_ready(&mut self) -> io::Result<()> {
        self.0.write(READY, no_deadline).await
    }

    pub async fn await_ready(&mut self) -> io::Result<()> {
        SockRef::from(self.0.tcp()).set_tcp_quickack(false)?;
        self.0.read_exact(&mut [0; READY.len()], no_deadline).await
    }

    /// Lets the caller of a new connection finish its handshake.
    pub async fn answer(&mut self) -> io::Result<()> {
        self.0.flush(no_deadline).await
    }

    pub async fn clear_to_send(&mut self, grant: &Grant) -> io::Result<()> {
        self.write(grant, CLEAR_TO_SEND).await
    }

    pub async fn await_clear_to_send(&mut self, grant: &Grant) -> io::Result<()> {
        self.0.read_exact(&mut [0; CLEAR_TO_SEND.len()], || grant.end()).await
    }

    /// Says that the last byte has come. The packet also acknowledges that byte.
    pub async fn send_receipt(&mut self) -> io::Result<()> {
        self.0.write(RECEIPT, no_deadline).await
    }

    pub async fn await_receipt(&mut self) -> io::Result<()> {
        self.0.read_exact(&mut [0; RECEIPT.len()], no_deadline).await
    }

    /// Hands all of `bytes` to the kernel.
    pub async fn write(&mut self, grant: &Grant, bytes: &[u8]) -> io::Result<()> {
        self.0.write(bytes, || grant.end()).await
    }

    /// Waits a little for the first `bytes` to come. A short transfer then costs one wake-up and
    /// not one for each packet, and half of the acknowledgements with which a new connection
    /// otherwise begins.
    pub async fn gather(&self, bytes: u64) -> io::Result<()> {
        let socket = SockRef::from(self.0.tcp());
        let wake_at = |bytes| set_option(&socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes);
        socket.set_tcp_quickack(false)?;
        if bytes <= PACKET_BYTES {
            return Ok(());
        }
        wake_at(bytes.min(u64::from(MIN_RECEIVE_BYTES / 2)) as u32)?;
        timeout(GATHER_TIMEOUT, self.readable()).await.unwrap_or(Ok(()))?;
        wake_at(1)
    }

    /// Reads at least one byte. Cancelling loses nothing.
    pub async fn read(&mut self, grant: &Grant, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer, || grant.end()).await
    }

    /// Waits, without reading, until the other end has sent something or has gone. Only the first
    /// is `Ok`.
    pub async fn readable(&self) -> io::Result<()> {
        self.0.readable().await
    }

    /// How much has come that cannot be read yet. On a slow link that is all the progress there is.
    pub fn partial_bytes(&self) -> u64 {
        self.0.sealed_bytes() as u64
    }

    /// Frees the buffers of a connection that will be idle.
    pub fn idle(mut self) -> DataSocket {
        self.0.shrink();
        self
    }

    /// The socket, for its counters.
    pub fn tcp(&self) -> &TcpStream {
        self.0.tcp()
    }

    pub fn into_channel(self) -> Channel {
        self.0
    }

    /// Whether the other end's kernel has acknowledged all that was written, so that none of it can
    /// still be in the switch.
    pub fn is_acknowledged(&self) -> io::Result<bool> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and the kernel only writes one integer to `bytes`.
        match unsafe { libc::ioctl(self.0.tcp().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
            0 => Ok(bytes == 0),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// A receiver that calls its sender sets this before it does. Its window would otherwise begin at 64 kB, and take
/// several round trips of the slot to open.
pub(crate) fn receive_buffer_bytes(socket_limits: &SocketLimits) -> u32 {
    socket_limits.send_buffer_bytes.clamp(MIN_RECEIVE_BYTES, i32::MAX as u32 / 2)
}

/// How far a receiver can be behind its sender: by what both kernels and both channels hold.
pub(crate) fn max_lag_bytes(socket_limits: &SocketLimits) -> u64 {
    3 * u64::from(socket_limits.send_buffer_bytes) + (1 << 20)
}

/// Has a listener's connections offer a wide window from their first packet on. Linux widens a
/// window only as bytes arrive, which would cost a new connection several round trips in its slot.
pub(crate) fn open_window(listener: &Socket, socket_limits: &SocketLimits) {
    let bytes = socket_limits.send_buffer_bytes.clamp(MIN_RECEIVE_BYTES, MAX_FIRST_RECEIVE_BYTES);
    // If this fails, new connections are only slower.
    let _ = listener.set_recv_buffer_size(bytes as usize);
}

fn set_option<Integer: Into<u64>>(
    socket: &SockRef,
    level: libc::c_int,
    name: libc::c_int,
    bytes: Integer,
) -> io::Result<()> {
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel only reads the one integer that `value` points to.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
