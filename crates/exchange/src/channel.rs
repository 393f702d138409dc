//! An encrypted connection on the data port: the Noise protocol `NNpsk0`, with X25519, AES-256-GCM
//! and SHA-256.
//!
//! The two ends of a transfer have each shown the leader a certificate, and the leader has given
//! both the same secret [`Ticket`]. That ticket is the pre-shared key, so the ends need no
//! certificates for each other and the whole handshake is 108 bytes. The ticket itself never
//! crosses the data port, and the ephemeral keys keep old traffic secret if it leaks later.
//!
//! ```text
//! caller ── greeting, transfer id, ephemeral key, tag ──► callee    60 bytes
//! caller ◄─ ephemeral key, tag ────────────────────────── callee    48 bytes
//!        ◄═ length, ciphertext, tag ════════════════════►           18 bytes for each record
//! ```

use crate::fence::fenced;
use sluice_protocol::{Ticket, Time, TransferId};
use sluice_wire::now;
use snow::{Builder, HandshakeState, TransportState};
use socket2::SockRef;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::take;
use std::os::fd::AsFd;
use std::thread::{self, ThreadId};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;

const PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";

/// The last byte is the version of what crosses the data port. It is not negotiated, and it changes
/// apart from the version of messages: see `docs/internals/versions.md`.
const GREETING: [u8; 4] = *b"SLD\x04";
const PROLOGUE_BYTES: usize = GREETING.len() + size_of::<TransferId>();
const TAG_BYTES: usize = 16;
const HANDSHAKE_BYTES: usize = 32 + TAG_BYTES;
const LENGTH_BYTES: usize = size_of::<u16>();

/// The most plaintext in one record. Only whole records outlast their connection.
const RECORD_BYTES: usize = 16 << 10;

/// The most that one system call reads or writes.
pub(crate) const IO_BYTES: usize = 64 << 10;

/// The time after which no system call may be made. It is asked anew before each one.
pub trait Deadline: Fn() -> Time + Copy {}
impl<F: Fn() -> Time + Copy> Deadline for F {}

/// The deadline of what needs no slot.
pub fn no_deadline() -> Time {
    Time(u64::MAX)
}

/// A connection whose other end is known to hold the same ticket. However it ends, by a drop or by
/// the death of the process, it is reset: the bytes that the kernel still holds are never sent.
pub struct Channel {
    tcp: TcpStream,
    /// Where it was registered, which decides whom its packets wake.
    thread: ThreadId,
    cipher: TransportState,
    /// The most that the kernel is handed at once, if that is limited.
    piece_bytes: Option<usize>,
    /// Encrypted, and not yet written.
    unsent: Vec<u8>,
    /// Read, and not yet decrypted.
    sealed: Unread,
    /// Decrypted, and not yet asked for.
    opened: Unread,
}

impl Channel {
    /// Makes the caller's side of the handshake.
    pub async fn open(
        mut tcp: TcpStream,
        transfer: TransferId,
        ticket: &Ticket,
    ) -> io::Result<Channel> {
        SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        let prologue = [&GREETING[..], &transfer.0.to_le_bytes()].concat();
        let mut handshake = builder(&prologue, ticket)?.build_initiator().map_err(rejected)?;
        let mut message = [0; HANDSHAKE_BYTES];
        handshake.write_message(&[], &mut message).map_err(rejected)?;
        tcp.write_all(&[&prologue[..], &message].concat()).await?;
        tcp.read_exact(&mut message).await?;
        handshake.read_message(&message, &mut []).map_err(rejected)?;
        Channel::new(tcp, handshake, Vec::new())
    }

    fn new(tcp: TcpStream, handshake: HandshakeState, unsent: Vec<u8>) -> io::Result<Channel> {
        let cipher = handshake.into_transport_mode().map_err(rejected)?;
        let (sealed, opened) = Default::default();
        let thread = thread::current().id();
        Ok(Channel { tcp, thread, cipher, piece_bytes: None, unsent, sealed, opened })
    }

    /// Has its packets wake the calling thread directly.
    pub(crate) fn move_to_this_thread(self) -> io::Result<Channel> {
        match thread::current().id() {
            thread if thread == self.thread => Ok(self),
            thread => {
                Ok(Channel { tcp: TcpStream::from_std(self.tcp.into_std()?)?, thread, ..self })
            }
        }
    }

    /// The socket, for its addresses and options.
    pub fn tcp(&self) -> &TcpStream {
        &self.tcp
    }

    /// Hands the kernel pieces of at most this size, which it may not join. It checks its send
    /// buffer only when it starts a piece. Otherwise it would fill the last one up to 64 kB however
    /// full the buffer is, and could do so again once it has sent some of it.
    pub(crate) fn write_in_pieces(&mut self, bytes: usize) {
        self.piece_bytes = Some(bytes.max(1));
    }

    /// Encrypts `bytes` and hands them to the kernel. If this is cancelled, the channel is
    /// unusable.
    pub async fn write(&mut self, bytes: &[u8], deadline: impl Deadline) -> io::Result<()> {
        let mut records = bytes.chunks(RECORD_BYTES).peekable();
        while let Some(record) = records.next() {
            let start = self.unsent.len() + LENGTH_BYTES;
            self.unsent.extend(((record.len() + TAG_BYTES) as u16).to_be_bytes());
            self.unsent.resize(start + record.len() + TAG_BYTES, 0);
            self.cipher.write_message(record, &mut self.unsent[start..]).map_err(rejected)?;
            if self.unsent.len() >= IO_BYTES && records.peek().is_some() {
                self.flush(deadline).await?;
            }
        }
        self.flush(deadline).await
    }

    /// Writes what has been held back, which is the callee's half of the handshake.
    pub async fn flush(&mut self, deadline: impl Deadline) -> io::Result<()> {
        let flags = libc::MSG_NOSIGNAL | self.piece_bytes.map_or(0, |_| libc::MSG_EOR);
        // A piece that was taken only in part is finished before the next is begun.
        for mut piece in self.unsent.chunks(self.piece_bytes.unwrap_or(usize::MAX)) {
            while !piece.is_empty() {
                poll_fn(|cx| self.tcp.poll_write_ready(cx)).await?;
                let send = || {
                    fenced(self.tcp.as_fd(), deadline(), || {
                        in_time(deadline)?;
                        SockRef::from(&self.tcp).send_with_flags(piece, flags)
                    })
                };
                match self.tcp.try_io(Interest::WRITABLE, send) {
                    Ok(count) => piece = &piece[count..],
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.unsent.clear();
        Ok(())
    }

    /// Reads at least one byte, and only bytes that are authentic. Cancelling loses nothing.
    pub async fn read(&mut self, buffer: &mut [u8], deadline: impl Deadline) -> io::Result<usize> {
        loop {
            in_time(deadline)?;
            if let opened @ [_, ..] = self.opened.take_up_to(buffer.len()) {
                buffer[..opened.len()].copy_from_slice(opened);
                return Ok(opened.len());
            }
            match self.sealed.take_record()? {
                Some(record) if record.len() <= buffer.len() => {
                    return self.cipher.read_message(record, buffer).map_err(rejected);
                }
                Some(record) => {
                    let opened = self.opened.compact();
                    opened.resize(record.len(), 0);
                    let outcome = self.cipher.read_message(record, opened).map_err(rejected);
                    opened.truncate(*outcome.as_ref().unwrap_or(&0));
                    outcome?;
                }
                None => self.fill(buffer.len(), deadline).await?,
            }
        }
    }

    /// Fills `buffer`.
    pub async fn read_exact(
        &mut self,
        mut buffer: &mut [u8],
        deadline: impl Deadline,
    ) -> io::Result<()> {
        while !buffer.is_empty() {
            let count = self.read(buffer, deadline).await?;
            buffer = &mut take(&mut buffer)[count..];
        }
        Ok(())
    }

    /// Reads what the kernel has, with room for about `wanted_bytes`.
    async fn fill(&mut self, wanted_bytes: usize, deadline: impl Deadline) -> io::Result<()> {
        poll_fn(|cx| self.tcp.poll_read_ready(cx)).await?;
        let sealed = self.sealed.compact();
        sealed.reserve(wanted_bytes.min(IO_BYTES) + 4 * (LENGTH_BYTES + TAG_BYTES));
        in_time(deadline)?;
        match self.tcp.try_read_buf(sealed) {
            Ok(0) => Err(hung_up()),
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    /// Waits, without reading, until the other end has sent something or has gone. Only the first
    /// is `Ok`.
    pub async fn readable(&self) -> io::Result<()> {
        match self.tcp.peek(&mut [0]).await? {
            0 => Err(hung_up()),
            _ => Ok(()),
        }
    }

    /// How much has come of records that have not been read.
    pub(crate) fn sealed_bytes(&self) -> usize {
        self.sealed.bytes.len() - self.sealed.start
    }

    /// Frees the buffers of a connection that will be idle.
    pub(crate) fn shrink(&mut self) {
        for buffer in [&mut self.unsent, self.sealed.compact(), self.opened.compact()] {
            buffer.shrink_to_fit();
        }
    }
}

/// A connection on which a caller has named a transfer, and has proved nothing yet.
pub struct Knock {
    /// The transfer whose ticket the caller claims to hold.
    pub transfer: TransferId,
    tcp: TcpStream,
    message: [u8; PROLOGUE_BYTES + HANDSHAKE_BYTES],
}

impl Knock {
    /// Reads the caller's half of the handshake.
    pub async fn read(mut tcp: TcpStream) -> io::Result<Knock> {
        SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        let mut message = [0; PROLOGUE_BYTES + HANDSHAKE_BYTES];
        tcp.read_exact(&mut message).await?;
        let id = message.strip_prefix(&GREETING).and_then(<[u8]>::first_chunk);
        let id = id.ok_or_else(|| io::Error::other("not a call of this version"))?;
        Ok(Knock { transfer: TransferId(u64::from_le_bytes(*id)), tcp, message })
    }

    /// Checks that the caller holds `ticket`, which costs no public-key operation if it does not.
    /// The answer is held back until the channel is first written or flushed, so that it can share
    /// a packet with a clear-to-send.
    pub fn accept(self, ticket: &Ticket) -> io::Result<Channel> {
        let (prologue, message) = self.message.split_at(PROLOGUE_BYTES);
        let mut handshake = builder(prologue, ticket)?.build_responder().map_err(rejected)?;
        handshake.read_message(message, &mut []).map_err(rejected)?;
        let mut answer = vec![0; HANDSHAKE_BYTES];
        handshake.write_message(&[], &mut answer).map_err(rejected)?;
        Channel::new(self.tcp, handshake, answer)
    }
}

/// A buffer that is consumed from the front.
#[derive(Default)]
struct Unread {
    bytes: Vec<u8>,
    start: usize,
}

impl Unread {
    fn take_up_to(&mut self, count: usize) -> &[u8] {
        let start = self.start;
        self.start = self.bytes.len().min(start + count);
        &self.bytes[start..self.start]
    }

    /// The next record's ciphertext, if all of it is here.
    fn take_record(&mut self) -> io::Result<Option<&[u8]>> {
        let Some((length, rest)) = self.bytes[self.start..].split_first_chunk() else {
            return Ok(None);
        };
        let length = usize::from(u16::from_be_bytes(*length));
        if !(TAG_BYTES + 1..=TAG_BYTES + RECORD_BYTES).contains(&length) {
            return Err(rejected(snow::Error::Input));
        }
        let is_whole = rest.len() >= length;
        Ok(is_whole.then(|| &self.take_up_to(LENGTH_BYTES + length)[LENGTH_BYTES..]))
    }

    /// Drops what has been consumed, and returns the rest.
    fn compact(&mut self) -> &mut Vec<u8> {
        self.bytes.drain(..take(&mut self.start));
        &mut self.bytes
    }
}

fn builder<'a>(prologue: &'a [u8], ticket: &'a Ticket) -> io::Result<Builder<'a>> {
    let build = || Builder::new(PROTOCOL.parse()?).prologue(prologue)?.psk(0, &ticket.0);
    build().map_err(rejected)
}

fn in_time(deadline: impl Deadline) -> io::Result<()> {
    let is_in_time = now() < deadline();
    is_in_time.then_some(()).ok_or_else(|| io::Error::new(ErrorKind::TimedOut, "time ran out"))
}

fn rejected(error: snow::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("forged, or damaged on the way ({error})"))
}

fn hung_up() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other end hung up")
}
