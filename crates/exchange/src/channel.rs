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
//!
//! In a sweep the caller has another greeting, and its first message carries its [request](Turn::request) as the
//! encrypted payload. The length of that comes before the ephemeral key. The callee works the ticket out from the id.
//! The test of a link has a third greeting, and a payload of one byte, by which a meter at the switch can tell it from a transfer.

use crate::fence::fenced;
use crate::records::{Cipher, OVERHEAD_BYTES, RECORD_BYTES, TAG_BYTES, rejected};
use sluice_protocol::{Ask, Ticket, Time, TransferId, Turn};
use sluice_wire::now;
use snow::{Builder, HandshakeState};
use socket2::SockRef;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Read};
use std::mem::take;
use std::os::fd::AsFd;
use std::thread::{self, ThreadId};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;

const PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";

/// The last byte is the version of what crosses the data port. It is not negotiated, and it changes
/// apart from the version of messages.
const GREETING: [u8; 4] = *b"SLD\x04";
const ASKING_GREETING: [u8; 4] = *b"SLA\x04";
const TESTING_GREETING: [u8; 4] = *b"SLT\x04";
const TESTING_PAYLOAD: [u8; 1] = [0];
const PROLOGUE_BYTES: usize = GREETING.len() + size_of::<TransferId>();
const HANDSHAKE_BYTES: usize = 32 + TAG_BYTES;

/// About the most that one system call reads or writes. It is still in the core's own cache when the
/// cipher or the kernel comes to it.
pub(crate) const IO_BYTES: usize = 256 << 10;
/// How much is encrypted ahead for a port that takes only small pieces.
const MIN_BATCH_BYTES: usize = 64 << 10;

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
    cipher: Box<Cipher>,
    /// The most that the kernel is handed at once, if that is limited.
    piece_bytes: Option<usize>,
    /// Encrypted, and not yet written.
    unsent: Vec<u8>,
    /// The beginning of a record.
    sealed: Vec<u8>,
    /// Decrypted, and not yet asked for.
    opened: VecDeque<u8>,
}

impl Channel {
    /// Makes the caller's side of the handshake.
    pub async fn open(
        tcp: TcpStream,
        transfer: TransferId,
        ticket: &Ticket,
    ) -> io::Result<Channel> {
        let prologue = [&GREETING[..], &transfer.0.to_le_bytes()].concat();
        Channel::knock(tcp, &prologue, &[], ticket).await
    }

    /// The same for the test of a link.
    pub(crate) async fn open_testing(
        tcp: TcpStream,
        call: TransferId,
        ticket: &Ticket,
    ) -> io::Result<Channel> {
        let prologue = [&TESTING_GREETING[..], &call.0.to_le_bytes()].concat();
        Channel::knock(tcp, &prologue, &TESTING_PAYLOAD, ticket).await
    }

    /// The same for the receiver of a sweep. The sender answers when it is ready.
    pub async fn open_asking(tcp: TcpStream, turn: &Turn) -> io::Result<Channel> {
        let (id, request) = (turn.ask.transfer.0.to_le_bytes(), turn.request());
        let length = (request.len() as u16).to_le_bytes();
        let prologue = [&ASKING_GREETING[..], &id, &length].concat();
        Channel::knock(tcp, &prologue, &request, &turn.ticket).await
    }

    async fn knock(
        mut tcp: TcpStream,
        prologue: &[u8],
        payload: &[u8],
        ticket: &Ticket,
    ) -> io::Result<Channel> {
        SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        let mut handshake = builder(prologue, ticket)?.build_initiator().map_err(rejected)?;
        let mut message = vec![0; HANDSHAKE_BYTES + payload.len()];
        handshake.write_message(payload, &mut message).map_err(rejected)?;
        tcp.write_all(&[prologue, &message].concat()).await?;
        let mut answer = [0; HANDSHAKE_BYTES];
        tcp.read_exact(&mut answer).await?;
        handshake.read_message(&answer, &mut []).map_err(rejected)?;
        Channel::new(tcp, handshake, Vec::new())
    }

    fn new(tcp: TcpStream, handshake: HandshakeState, unsent: Vec<u8>) -> io::Result<Channel> {
        let cipher = Box::new(Cipher::new(handshake)?);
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
        let batch_bytes = (self.piece_bytes.unwrap_or(0) / 2).clamp(MIN_BATCH_BYTES, IO_BYTES);
        let mut records = bytes.chunks(RECORD_BYTES).peekable();
        while let Some(record) = records.next() {
            self.cipher.seal(record, &mut self.unsent)?;
            if self.unsent.len() >= batch_bytes && records.peek().is_some() {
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

    /// Reads at least one byte, and only bytes that are authentic. The rest of `buffer` may be overwritten.
    /// Cancelling loses nothing.
    pub async fn read(&mut self, buffer: &mut [u8], deadline: impl Deadline) -> io::Result<usize> {
        loop {
            in_time(deadline)?;
            if !self.opened.is_empty() {
                return self.opened.read(buffer);
            }
            poll_fn(|cx| self.tcp.poll_read_ready(cx)).await?;
            if buffer.len() >= MIN_BATCH_BYTES {
                let room = buffer.len().min(IO_BYTES);
                if let count @ 1.. = self.receive(&mut buffer[..room], deadline)? {
                    return Ok(count);
                }
            } else {
                // With their framing, the last records would not fit the buffer.
                let mut room = Vec::from(take(&mut self.opened));
                room.resize(
                    self.sealed.len() + buffer.len().max(self.sealed.len()) + 4 * OVERHEAD_BYTES,
                    0,
                );
                let count = self.receive(&mut room, deadline)?;
                room.truncate(count);
                self.opened = room.into();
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

    /// Reads what the kernel has into `room`, and decrypts it there. Returns how much that gave, which may
    /// be nothing.
    fn receive(&mut self, room: &mut [u8], deadline: impl Deadline) -> io::Result<usize> {
        let begun = self.sealed.len();
        in_time(deadline)?;
        let end = match self.tcp.try_read(&mut room[begun..]) {
            Ok(0) => return Err(hung_up()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            count => begun + count?,
        };
        room[..begun].copy_from_slice(&self.sealed);
        let (opened, next) = self.cipher.open_in_place(&mut room[..end])?;
        room[next..end].clone_into(&mut self.sealed);
        Ok(opened)
    }

    /// Waits, without reading, until the other end has sent something or has gone. Only the first
    /// is `Ok`.
    pub async fn readable(&self) -> io::Result<()> {
        match self.tcp.peek(&mut [0]).await? {
            0 => Err(hung_up()),
            _ => Ok(()),
        }
    }

    /// How much has come of a record that is not whole yet.
    pub(crate) fn sealed_bytes(&self) -> usize {
        self.sealed.len()
    }

    /// Frees the buffers of a connection that will be idle.
    pub(crate) fn shrink(&mut self) {
        self.unsent.shrink_to_fit();
        self.sealed.shrink_to_fit();
        self.opened.shrink_to_fit();
    }
}

/// A connection on which a caller has named a transfer, and has proved nothing yet.
pub struct Knock {
    /// The transfer whose ticket the caller claims to hold.
    pub transfer: TransferId,
    /// Whether it is the receiver of a sweep.
    pub is_asking: bool,
    tcp: TcpStream,
    prologue: Vec<u8>,
    message: Vec<u8>,
}

impl Knock {
    /// Reads the caller's half of the handshake.
    pub async fn read(mut tcp: TcpStream) -> io::Result<Knock> {
        SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        let mut message = vec![0; PROLOGUE_BYTES + HANDSHAKE_BYTES];
        tcp.read_exact(&mut message).await?;
        let is_asking = message.starts_with(&ASKING_GREETING);
        let mut greetings = [GREETING, ASKING_GREETING, TESTING_GREETING].iter();
        let id = greetings.find_map(|it| message.strip_prefix(it)).and_then(<[u8]>::first_chunk);
        let id = id.ok_or_else(|| io::Error::other("not a call of this version"))?;
        let transfer = TransferId(u64::from_le_bytes(*id));
        let mut prologue = Vec::from_iter(message.drain(..PROLOGUE_BYTES));
        if is_asking {
            let length = usize::from(u16::from_le_bytes([message[0], message[1]]));
            if length > Ask::MAX_BYTES {
                return Err(rejected("a request of a wrong length"));
            }
            prologue.extend(message.drain(..size_of::<u16>()));
            let read_bytes = message.len();
            message.resize(HANDSHAKE_BYTES + length, 0);
            tcp.read_exact(&mut message[read_bytes..]).await?;
        } else if prologue.starts_with(&TESTING_GREETING) {
            message.push(tcp.read_u8().await?);
        }
        Ok(Knock { transfer, is_asking, tcp, prologue, message })
    }

    /// Checks that the caller holds `ticket`, which costs no public-key operation if it does not.
    /// The answer is held back until the channel is first written or flushed, so that it can share
    /// a packet with a clear-to-send.
    pub fn accept(self, ticket: &Ticket) -> io::Result<Channel> {
        self.accept_with(ticket, &mut [0; TESTING_PAYLOAD.len()])
    }

    /// The same for the receiver of a sweep, whose ask must be signed under this key.
    pub fn accept_asking(self, key: &Ticket) -> io::Result<(Channel, Ask)> {
        let (transfer, mut request) =
            (self.transfer, vec![0; self.message.len() - HANDSHAKE_BYTES]);
        let channel = self.accept_with(&Turn::ticket_of(transfer, key), &mut request)?;
        Ok((channel, signed_ask(transfer, &request, key)?))
    }

    fn accept_with(self, ticket: &Ticket, payload: &mut [u8]) -> io::Result<Channel> {
        let mut handshake = builder(&self.prologue, ticket)?.build_responder().map_err(rejected)?;
        handshake.read_message(&self.message, payload).map_err(rejected)?;
        let mut answer = vec![0; HANDSHAKE_BYTES];
        handshake.write_message(&[], &mut answer).map_err(rejected)?;
        Channel::new(self.tcp, handshake, answer)
    }
}

pub(crate) fn signed_ask(transfer: TransferId, request: &[u8], key: &Ticket) -> io::Result<Ask> {
    Ask::from_request(transfer, request, key).ok_or_else(|| rejected("an ask that is not signed"))
}

pub(crate) fn builder<'a>(prologue: &'a [u8], ticket: &'a Ticket) -> io::Result<Builder<'a>> {
    let build = || Builder::new(PROTOCOL.parse()?).prologue(prologue)?.psk(0, &ticket.0);
    build().map_err(rejected)
}

fn in_time(deadline: impl Deadline) -> io::Result<()> {
    let is_in_time = now() < deadline();
    is_in_time.then_some(()).ok_or_else(|| io::Error::new(ErrorKind::TimedOut, "time ran out"))
}

fn hung_up() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other end hung up")
}
