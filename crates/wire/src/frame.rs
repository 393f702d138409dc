//! Messages over a stream.
//!
//! Each direction opens with a greeting: `SLC`, then the newest and the oldest version that the
//! sender speaks, a byte each. Both ends use the newest version that they have in common. Frames
//! follow, each a little-endian `u32` length and one message in that version's
//! [`encoding`](sluice_protocol::encoding). The length is not trusted: memory grows only with the
//! bytes that have arrived.
//!
//! After a worker's hello, the frames of both directions are [compressed](compress).

use crate::Stream;
use crate::compression::{Compressor, Decompressor};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_protocol::encoding::{Version, Versions, decode, decode_within, encode_into};
use sluice_protocol::{Instead, Subject};
use std::io::{self, ErrorKind};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

/// A limit that suits a session. Its largest messages are a job's program and a worker's inventory.
pub const MAX_FRAME_BYTES: usize = sluice_protocol::MAX_MESSAGE_BYTES;

/// What this build sends first on every connection.
pub const GREETING: [u8; 5] = greeting(Versions::SUPPORTED);

/// The last version whose greeting had one version byte rather than two.
const LAST_WITHOUT_NEGOTIATION: Version = 2;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

const LENGTH_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 4 << 10;

/// A buffer that one large message has stretched beyond this is given back.
const KEPT_BYTES: usize = 64 << 10;

/// Agrees on a version with the other end, and splits the stream into its two directions. This
/// waits for the other end's greeting, so the caller must bound the time.
///
/// Incoming frames of over `max_frame_bytes` are refused. The connection closes when both halves
/// are dropped.
pub async fn framed<In, Out>(
    stream: Stream,
    max_frame_bytes: usize,
) -> io::Result<(Receiver<In>, Sender<Out>)> {
    framed_with(Versions::SUPPORTED, stream, max_frame_bytes).await
}

/// Like [`framed`], for an end that speaks the given versions.
pub async fn framed_with<In, Out>(
    versions: Versions,
    stream: Stream,
    max_frame_bytes: usize,
) -> io::Result<(Receiver<In>, Sender<Out>)> {
    let (read, mut write) = tokio::io::split(stream);
    // If this fails, the read below says why: a refusal of our credential may be waiting there.
    if write.write_all(&greeting(versions)).await.is_ok() {
        let _ = write.flush().await;
    }
    let (buffer, taken, share, decompressor) = Default::default();
    let mut inbox = Inbox { read, buffer, taken, heard: Instant::now(), share, decompressor };
    let version = loop {
        match parse_greeting(&inbox.buffer)? {
            Some(theirs) => break versions.negotiate(theirs)?,
            None => inbox.read_more().await?,
        }
    };
    inbox.taken = GREETING.len();
    let (buffer, sent, failure, compressor) = Default::default();
    let outbox =
        Outbox { write, buffer, sealed: 0, sent, failure, compressor, subject: Subject::Nobody };
    let sender = Sender { outbox, version, kind: PhantomData };
    Ok((
        Receiver {
            inbox,
            max_frame_bytes,
            max_list_bytes: None,
            last_list_bytes: 0,
            version,
            kind: PhantomData,
        },
        sender,
    ))
}

/// Compresses all further frames, in both directions. The other end must do the same, after the same
/// messages.
pub fn compress<In, Out>(receiver: &mut Receiver<In>, sender: &mut Sender<Out>) -> io::Result<()> {
    let (inbox, outbox) = (&mut receiver.inbox, &mut sender.outbox);
    inbox.decompressor = Some(Decompressor::new(inbox.buffer.split_off(inbox.taken))?);
    (outbox.compressor, outbox.sealed) = (Some(Compressor::new()?), outbox.buffer.len());
    Ok(())
}

/// Hands both halves of a connection over to the current runtime, whose thread then wakes for it
/// directly.
pub fn move_to_current_runtime<In, Out>(
    mut receiver: Receiver<In>,
    mut sender: Sender<Out>,
) -> io::Result<(Receiver<In>, Sender<Out>)> {
    let mut stream = receiver.inbox.read.unsplit(sender.outbox.write);
    stream.move_to_current_runtime()?;
    (receiver.inbox.read, sender.outbox.write) = tokio::io::split(stream);
    Ok((receiver, sender))
}

/// Shows a connection's socket to `look`, and gives its halves back.
pub fn with_socket<In, Out>(
    mut receiver: Receiver<In>,
    mut sender: Sender<Out>,
    look: impl FnOnce(&tokio::net::TcpStream),
) -> (Receiver<In>, Sender<Out>) {
    let stream = receiver.inbox.read.unsplit(sender.outbox.write);
    look(stream.tcp());
    (receiver.inbox.read, sender.outbox.write) = tokio::io::split(stream);
    (receiver, sender)
}

/// Ends the framing and the TLS of a connection, and returns its socket for another use. Nothing may
/// be on its way in.
pub fn into_socket<In, Out>(receiver: Receiver<In>, sender: Sender<Out>) -> tokio::net::TcpStream {
    receiver.inbox.read.unsplit(sender.outbox.write).into_socket()
}

/// The incoming half of a connection. After an error it is of no further use, unless one message was
/// merely [too heavy](sluice_protocol::encoding::TooHeavy).
pub struct Receiver<In> {
    inbox: Inbox,
    max_frame_bytes: usize,
    max_list_bytes: Option<usize>,
    last_list_bytes: usize,
    version: Version,
    kind: PhantomData<fn() -> In>,
}

impl<In: DeserializeOwned> Receiver<In> {
    /// The next message. Cancelling the call loses nothing.
    pub async fn recv(&mut self) -> io::Result<In> {
        loop {
            if let Some(message) = self.recv_or_progress().await? {
                return Ok(message);
            }
        }
    }

    /// Like [`recv`](Self::recv), but also returns `None` twice a second while the bytes of a long
    /// message keep arriving. This tells a slow link from a dead one.
    pub async fn recv_or_progress(&mut self) -> io::Result<Option<In>> {
        let Some(length) = self.next_frame_bytes().await? else { return Ok(None) };
        let body = self.inbox.take_frame(length);
        let Some(limit) = self.max_list_bytes else { return decode(self.version, body).map(Some) };
        let message;
        (message, self.last_list_bytes) = decode_within(self.version, body, limit);
        message.map(Some)
    }

    /// Like [`recv_or_progress`](Self::recv_or_progress), but leaves the message undecoded for the next
    /// call, and returns its length.
    pub async fn next_frame_bytes(&mut self) -> io::Result<Option<usize>> {
        let mut first_heard = None;
        loop {
            if let Some(length) = self.inbox.whole_frame(self.max_frame_bytes)? {
                return Ok(Some(length));
            }
            if first_heard.is_some_and(|first| self.inbox.heard - first >= PROGRESS_INTERVAL) {
                return Ok(None);
            }
            self.inbox.read_more().await?;
            first_heard.get_or_insert(self.inbox.heard);
        }
    }

    /// Like [`recv`](Self::recv), but fails with `TimedOut` once no byte has come for `silence`. A
    /// large message on a slow link is not silence.
    pub async fn recv_unless_silent(&mut self, silence: Duration) -> io::Result<In> {
        loop {
            let heard = self.inbox.heard;
            match timeout_at(heard + silence, self.recv()).await {
                Ok(message) => return message,
                Err(_) if self.inbox.heard > heard => {}
                Err(_) => {
                    return Err(io::Error::new(
                        ErrorKind::TimedOut,
                        format!("silent for {silence:?}"),
                    ));
                }
            }
        }
    }
}

impl<In> Receiver<In> {
    /// The version that the two ends agreed on.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The memory that the lists of the last message took, if they are [limited](Self::limit_lists).
    pub fn last_list_bytes(&self) -> usize {
        self.last_list_bytes
    }

    /// How many bytes have arrived and are not yet part of a received message.
    pub fn unfinished_bytes(&self) -> usize {
        self.inbox.buffer.len() - self.inbox.taken
    }

    /// Counts silence from now. Call it after a question, as the other end had nothing to say
    /// before.
    pub fn forget_silence(&mut self) {
        self.inbox.heard = Instant::now();
    }

    /// Counts large unfinished messages against a budget of one permit a byte, which many
    /// connections share. A connection that would overdraw it fails; one with small messages never
    /// does.
    pub fn share_budget(&mut self, budget: Arc<Semaphore>) {
        self.inbox.share = budget.try_acquire_many_owned(0).ok();
    }

    /// Refuses any message whose lists would take more memory than this.
    pub fn limit_lists(&mut self, max_bytes: usize) {
        self.max_list_bytes = Some(max_bytes);
    }

    /// Goes on with another kind of message and another limit, as after an
    /// [`Opening`](crate::Opening).
    pub fn retype<Next>(self, max_frame_bytes: usize) -> Receiver<Next> {
        Receiver {
            inbox: self.inbox,
            max_frame_bytes,
            max_list_bytes: self.max_list_bytes,
            last_list_bytes: 0,
            version: self.version,
            kind: PhantomData,
        }
    }
}

struct Inbox {
    read: ReadHalf<Stream>,
    buffer: Vec<u8>,
    /// How much of the buffer has been handed out.
    taken: usize,
    heard: Instant,
    /// A permit for each byte of the buffer beyond [`KEPT_BYTES`], if there is a budget.
    share: Option<OwnedSemaphorePermit>,
    decompressor: Option<Decompressor>,
}

impl Inbox {
    /// The length of the next frame, if all of it has arrived.
    fn whole_frame(&self, max_frame_bytes: usize) -> io::Result<Option<usize>> {
        let Some((&length, rest)) = self.buffer[self.taken..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(length) as usize;
        if length > max_frame_bytes {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("a message of {length} bytes is over the limit of {max_frame_bytes}"),
            ));
        }
        Ok((rest.len() >= length).then_some(length))
    }

    fn take_frame(&mut self, length: usize) -> &[u8] {
        self.taken += LENGTH_BYTES + length;
        &self.buffer[self.taken - length..self.taken]
    }

    fn settle_share(&mut self) -> io::Result<()> {
        let Some(share) = &mut self.share else { return Ok(()) };
        let (held, needed) = (share.num_permits(), self.buffer.len().saturating_sub(KEPT_BYTES));
        if needed < held {
            drop(share.split(held - needed));
        } else if needed > held {
            let more = share.semaphore().clone().try_acquire_many_owned((needed - held) as u32);
            share.merge(
                more.map_err(|_| io::Error::other("too many large messages are arriving at once"))?,
            );
        }
        Ok(())
    }

    async fn read_more(&mut self) -> io::Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        if self.buffer.len() < READ_BYTES {
            self.buffer.shrink_to(KEPT_BYTES);
        }
        self.settle_share()?;
        self.buffer.reserve(READ_BYTES);
        let mut arrived = &mut self.buffer;
        if let Some(decompressor) = &mut self.decompressor {
            if decompressor.decompress(arrived)? {
                return Ok(());
            }
            arrived = &mut decompressor.input;
            arrived.reserve(READ_BYTES);
        }
        match self.read.read_buf(arrived).await {
            Ok(1..) => self.heard = Instant::now(),
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
            _ => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the other end hung up")),
        }
        Ok(())
    }
}

const fn greeting(versions: Versions) -> [u8; 5] {
    [b'S', b'L', b'C', versions.newest, versions.oldest]
}

/// The versions that the other end speaks, or `None` if more bytes are needed to tell.
fn parse_greeting(received: &[u8]) -> io::Result<Option<Versions>> {
    const TLS_ALERT: u8 = 21;
    const TLS_HANDSHAKE: u8 = 22;
    let (kind, problem) = match *received {
        [b'S', b'L', b'C', only @ ..=LAST_WITHOUT_NEGOTIATION, ..] => {
            return Ok(Some(Versions { oldest: only, newest: only }));
        }
        [b'S', b'L', b'C', newest, oldest, ..] => return Ok(Some(Versions { oldest, newest })),
        [] | [_] | [_, _] | [_, _, _] | [b'S', b'L', b'C', _] => return Ok(None),
        [TLS_ALERT | TLS_HANDSHAKE, 3, ..] => {
            (ErrorKind::PermissionDenied, "speaks TLS; give both ends --credential, or neither")
        }
        _ => (ErrorKind::InvalidData, "is not a Sluice node; check the address and the port"),
    };
    Err(io::Error::new(kind, format!("the other end {problem}")))
}

/// The outgoing half of a connection.
pub struct Sender<Out> {
    outbox: Outbox,
    version: Version,
    kind: PhantomData<fn(&Out)>,
}

impl<Out: Serialize> Sender<Out> {
    /// Adds a message to those that the next [`flush`](Self::flush) writes together.
    pub fn feed(&mut self, message: &Out) {
        let Outbox { buffer, failure, .. } = &mut self.outbox;
        let start = buffer.len();
        buffer.extend([0; LENGTH_BYTES]);
        let encoded = encode_into(self.version, message, buffer);
        let (length, body) = buffer[start..].split_at_mut(LENGTH_BYTES);
        match encoded.and_then(|()| u32::try_from(body.len()).map_err(io::Error::other)) {
            Ok(bytes) => length.copy_from_slice(&bytes.to_le_bytes()),
            Err(error) => *failure = Some(error),
        }
    }

    /// Like [`feed`](Self::feed), unless the message is over [`MAX_FRAME_BYTES`], for which the other
    /// end would hang up. It then does as `instead` says, and returns any answer to be assumed.
    pub fn feed_or<Answer>(
        &mut self,
        message: Out,
        instead: fn(Out) -> Instead<Out, Answer>,
    ) -> Option<Answer> {
        let start = self.outbox.buffer.len();
        self.feed(&message);
        let bytes = self.outbox.buffer.len() - start - LENGTH_BYTES;
        if bytes <= MAX_FRAME_BYTES {
            return None;
        }
        tracing::warn!("a message of {bytes} bytes is too large to send");
        self.outbox.buffer.truncate(start);
        match instead(message) {
            Instead::Send(smaller) => {
                smaller.into_iter().for_each(|message| _ = self.feed_or(message, instead))
            }
            Instead::Assume(answer) => return Some(answer),
            Instead::HangUp => {
                self.outbox.failure = Some(io::Error::other(format!("it has {bytes} bytes")))
            }
        }
        None
    }

    /// Says whom the next message concerns, so that it is compressed apart from those of others.
    pub fn turn_to(&mut self, subject: Subject) {
        if subject != Subject::Nobody {
            let earlier = std::mem::replace(&mut self.outbox.subject, subject);
            if earlier != subject || subject == Subject::Private {
                self.outbox.seal(true);
            }
        }
    }

    /// Writes all that was fed. If the call is cancelled, the next one carries on.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.outbox.flush().await
    }

    /// Like [`flush`](Self::flush), but fails with `TimedOut` if no byte is taken for `stall`. A
    /// large message on a slow link is not a stall.
    pub async fn flush_unless_stalled(&mut self, stall: Duration) -> io::Result<()> {
        loop {
            let sent = self.outbox.sent;
            match timeout(stall, self.flush()).await {
                Err(_) if self.outbox.sent != sent => {}
                flushed => return flushed?,
            }
        }
    }

    /// Feeds and flushes.
    pub async fn send(&mut self, message: &Out) -> io::Result<()> {
        self.feed(message);
        self.flush().await
    }
}

impl<Out> Sender<Out> {
    /// Goes on with another kind of message.
    pub fn retype<Next>(self) -> Sender<Next> {
        Sender { outbox: self.outbox, version: self.version, kind: PhantomData }
    }
}

struct Outbox {
    write: WriteHalf<Stream>,
    buffer: Vec<u8>,
    /// How much of the buffer is in the form in which it is written, and how much has been written.
    sealed: usize,
    sent: usize,
    /// Why a message could not be encoded. Nothing may follow the gap.
    failure: Option<io::Error>,
    compressor: Option<Compressor>,
    /// Whom the messages concern that the compressor remembers.
    subject: Subject,
}

impl Outbox {
    fn seal(&mut self, forget: bool) {
        if let Some(compressor) = &mut self.compressor
            && let Err(error) = compressor.compress(&mut self.buffer, self.sealed, forget)
        {
            self.failure = Some(error);
        }
        self.sealed = self.buffer.len();
    }

    async fn flush(&mut self) -> io::Result<()> {
        self.seal(false);
        if let Some(error) = &self.failure {
            return Err(io::Error::new(error.kind(), format!("cannot send a message: {error}")));
        }
        while self.sent < self.sealed {
            match self.write.write(&self.buffer[self.sent..]).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => self.sent += written,
            }
        }
        (self.sealed, self.sent) = (0, 0);
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BYTES);
        self.write.flush().await
    }
}
