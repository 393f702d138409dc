//! Transfers: the only way that bulk bytes move.
//!
//! ```text
//! leader ── Prepare ──► both ends      they connect; no slot is used yet
//! leader ◄── Ready ── receiver
//! leader ── Grant ──► both ends      a slot is free: the bytes flow
//! leader ◄─ Progress ─ receiver      answered by a longer Grant, if the pace is good
//! leader ◄─ Drained ── receiver      the last byte has crossed the switch: the slot is refilled
//! leader ◄── Stored ── receiver      the bytes are checked and kept, and synced if they are blobs
//! ```
//!
//! A *chained transfer* takes over the slot of the transfer ahead of it, with fewer messages:
//!
//! ```text
//! leader ── Prepare, Grant ──► both ends     they connect, while the receiver's port is still busy
//! sender ◄── clear-to-send ── receiver       the one ahead has drained: the bytes flow
//! leader ◄─ Drained, Stored ─ receiver
//! ```
//!
//! If the two share their sender instead, the clear-to-send comes at once, and the sender waits
//! until it has the receipt for the one ahead. A short transfer that finds a slot idle is chained
//! behind nothing, which saves it the round trip of `Ready` and `Grant`.
//!
//! A grant is not a token that could be forged or replayed: each end hears it from the leader
//! itself. When a job's segments are too many for that, they go in [sweeps](crate::Sweep).

use crate::{
    BlobId, ContentHash, ContentId, Failure, JobId, MapOutputId, Partition, PeerId, PlainFile,
    Source, Time, TransferId,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// Something to move. A transfer carries one or more, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the names of the thing moved")]
pub enum Item {
    /// Map output, from its mapper to its reducer.
    Segment { job: JobId, map_output: MapOutputId, partition: Partition, bytes: u64 },
    /// A blob, to another worker or to a client. Both ends check it against `hash`.
    Blob { blob: BlobId, bytes: u64, hash: ContentHash },
    /// Ranges of the file with this place in a client's upload, to be stored as one blob if they
    /// match `hash`.
    Upload { file: u32, extents: Vec<Range<u64>>, blob: BlobId, hash: ContentHash },
    /// A range of an input file, read from the sender's `source`, for a mapper that does not hold
    /// it.
    RemoteRange {
        job: JobId,
        file: u32,
        content: ContentId,
        file_bytes: u64,
        source: Source,
        range: Range<u64>,
    },
    /// Another engine's bytes, by the number of their [`Borrow`](crate::Borrow). No node is sent
    /// this item.
    Foreign { number: u64, bytes: u64 },
    /// Zeros that measure the switch. They come from no disk and go to none.
    Filler { bytes: u64 },
    /// A part, from its reducer to another worker, in a compressed form of `bytes`. It is stored as
    /// a blob of `plain_bytes` if that matches `hash`.
    CompressedPart { job: JobId, blob: BlobId, bytes: u64, plain_bytes: u64, hash: ContentHash },
    /// A damaged copy of the blob with this length and hash, after the hashes of its chunks. The
    /// receiver joins it with its own, and stores the blob if the result matches the hash. The
    /// transfer succeeds either way, so the receiver tells of the blob by `FoundBlob`.
    Remains((BlobId, u64, ContentHash)),
    /// A kept run, of which the receiver keeps a spare copy.
    KeptRun(crate::KeptRun),
    /// All of the sender's `copy` of an adopted file, to be stored as a blob if it matches `hash`.
    StandIn { copy: PlainFile, blob: BlobId, bytes: u64, hash: ContentHash },
    /// The hashes of the chunks of a file, which the receiver keeps if they make up `hash`.
    ChunkHashes { hash: ContentHash, file_bytes: u64 },
}

impl Item {
    /// All that a call carries which tests its link with one packet of full size each way. It is never granted.
    pub const FULL_PACKETS: Item = Item::Filler { bytes: 0 };

    /// The blob that it becomes at its receiver, if it becomes one.
    pub fn blob(&self) -> Option<BlobId> {
        match self {
            Item::Blob { blob, .. }
            | Item::Upload { blob, .. }
            | Item::StandIn { blob, .. }
            | Item::Remains((blob, ..))
            | Item::CompressedPart { blob, .. } => Some(*blob),
            _ => None,
        }
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        match self {
            Item::Segment { bytes, .. }
            | Item::Blob { bytes, .. }
            | Item::CompressedPart { bytes, .. }
            | Item::Foreign { bytes, .. }
            | Item::StandIn { bytes, .. }
            | Item::Filler { bytes } => *bytes,
            Item::Upload { extents, .. } => {
                extents.iter().map(|extent| extent.end - extent.start).sum()
            }
            Item::KeptRun(run) => run.bytes,
            Item::ChunkHashes { file_bytes, .. } => ContentHash::chunk_hashes_bytes(*file_bytes),
            Item::RemoteRange { range, .. } => range.end - range.start,
            Item::Remains((_, bytes, _)) => {
                bytes.saturating_add(ContentHash::chunk_hashes_bytes(*bytes))
            }
        }
    }
}

/// Why bytes cross the switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Map output goes to its reducer.
    Shuffle,
    /// Input goes to a mapper that does not hold it.
    RemoteRead,
    /// A part gets its second copy.
    OutputCopy,
    /// A blob that lost a copy gets another.
    Repair,
    /// A client's file becomes a data set.
    Upload,
    /// A data set goes to a client.
    Download,
    /// Another engine, such as Spark, has borrowed a slot.
    Loan,
    /// The switch is being measured.
    Probe,
    /// The same bytes go to many workers, such as a job's attachments.
    Broadcast,
    /// A worker reads or writes shared storage that lies behind the switch.
    Storage,
    /// A blob that has enough copies to be confirmed gets its third, in an idle slot.
    ThirdCopy,
    /// A kept run gets a spare copy, in an idle slot.
    SpareRun,
    /// An adopted file that has lost a copy gets a stand-in, in an idle slot.
    StandIn,
    /// A worker that may have to read a file on shared storage gets the hashes of its chunks, in an idle slot.
    ChunkHashes,
}

/// Which end of a transfer a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The bytes leave here.
    Sender,
    /// The bytes arrive here.
    Receiver,
}

/// A random key that only the two ends of one transfer are told.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 32]);

impl std::fmt::Debug for Ticket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Ticket(secret)")
    }
}

/// Get ready for a transfer, without moving any of its bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepare {
    /// The transfer.
    pub transfer: TransferId,
    /// This node's end of it.
    pub end: End,
    /// The address to connect to. The other end has none, and waits to be called. Clients always
    /// call.
    pub dial: Option<String>,
    /// The key to a new connection.
    pub ticket: Ticket,
    /// The other end, if both are workers and may use and keep a connection between them.
    pub peer: Option<PeerId>,
    /// What moves.
    pub items: Vec<Item>,
    /// If this transfer is chained, its place in the chain.
    pub behind: Option<Behind>,
    /// The suspended transfer of the same items that this one goes on with. Its receiver reports
    /// what it has as `Progress`, before `Ready`.
    #[serde(default)]
    pub resumes: Option<TransferId>,
    /// The bytes a second that it is granted, headers included, if anything is stated of its route.
    pub pace: Option<u64>,
}

/// A transfer's place in a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behind {
    /// The transfer ahead of it. There is none if it was given an idle slot.
    pub ahead: Option<TransferId>,
    /// The end that the two have in common, which hands the slot on.
    pub at: End,
}

/// What keeps a transfer from outliving its grant by more than the leader allows for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketLimits {
    /// The most that a sender's kernel may hold, and so may still send while its process is paused.
    pub send_buffer_bytes: u32,
    /// How long the kernel may go on resending bytes that are not acknowledged.
    pub user_timeout: Duration,
    /// How often a receiver reports progress.
    pub progress_every: Duration,
    /// How long a kept connection stays silent between two transfers, so that the switch cannot
    /// take them for one.
    pub reuse_delay: Duration,
}

impl SocketLimits {
    /// The limits for transfers of so many bytes a second.
    pub fn new(rate: u64, user_timeout: Duration, progress_every: Duration) -> SocketLimits {
        // The meter ends a transfer at a gap of ten full packets. This is fifteen.
        const REUSE_DELAY_BYTES: f64 = 15.0 * 1514.0;
        SocketLimits {
            send_buffer_bytes: (rate / 50).clamp(32 << 10, 16 << 20) as u32,
            user_timeout,
            progress_every,
            reuse_delay: Duration::from_secs_f64(REUSE_DELAY_BYTES / rate.max(1) as f64),
        }
    }

    /// The limits for a transfer that may have a [pace](Prepare::pace) of its own.
    pub fn at_pace(self, pace: Option<u64>) -> SocketLimits {
        pace.map_or(self, |rate| SocketLimits::new(rate, self.user_timeout, self.progress_every))
    }

    /// How long after it was prepared a chained transfer is skipped, if it has not started.
    pub fn skip_after(&self) -> Duration {
        self.progress_every * 2
    }
}

/// What the leader tells an end of a transfer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransferOrder {
    /// Connect.
    Prepare(Prepare),
    /// Bytes may move until this time *on the node's own clock*. The leader works it out from the
    /// node's last heartbeat, so a grant that is delayed, or read after a pause, does not end any
    /// later. A further grant extends the lease, but never revives one that has run out.
    Grant(TransferId, Time),
    /// Reset the connection and forget the transfer.
    Abort(TransferId),
    /// Reset the connection, but keep the items open and the place in them, until another transfer
    /// resumes this one or it is aborted.
    Suspend(TransferId),
    /// The receiver has this many bytes already. A resumed transfer's sender hears this before its
    /// grant.
    ResumeAt((TransferId, u64)),
    /// No slot is held for this upload any longer, so its receiver need not tell the next leader
    /// that it was [`Interrupted`](TransferEvent::Interrupted).
    Forget(TransferId),
    /// Use a slot for these senders in turn.
    Sweep(crate::Sweep),
    /// The key under which the leader signs what this worker is [asked](crate::Ask) for, until its session ends.
    SweepKey(Ticket),
}

/// A receiver can hold this many blobs open until the last byte has come, and sync them only then.
/// With more, a slow sync would stall the connection until the sender's kernel gave up.
pub const MAX_BLOBS_PER_TRANSFER: usize = 16;

/// What an end of a transfer tells the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransferEvent {
    /// The receiver has the connection.
    Ready,
    /// The receiver has this many bytes so far.
    Progress(u64),
    /// The receiver has the last byte.
    Drained,
    /// The receiver has checked and kept every item.
    Stored,
    /// The connection could not be made, or broke, or the lease ran out.
    Broken(String),
    /// This end could not read or write an item.
    Failed(Failure),
    /// The end that hands the slot on will never start this chained transfer. Its turn or its
    /// connection did not come in time, or the one ahead of it was skipped.
    Skipped,
    /// This end is waiting for its disk, so the link is not to blame for the delay. It repeats this
    /// as often as a receiver reports progress.
    WaitingForDisk,
    /// The sender of a download has had every byte acknowledged, and has closed its socket. A
    /// client is not trusted, so it is this and not its `Drained` that frees the slot.
    Sent,
    /// The sender cannot go on from where the receiver is.
    CannotResume(()),
    /// The sender's port crawls, and its queue holds about so many of the transfer's bytes, which
    /// no reset can call back. The sender repeats this as often as a receiver reports progress,
    /// even after the transfer or its session has ended, until it has said 0.
    Queued(u64),
    /// This upload, of an earlier session, ended before its last byte had come. Both ends say so
    /// when a session begins. From the receiver it means that the client's machine may still be
    /// sending. From the client it means that the connection is reset, and that it will speak of
    /// whatever is [`Queued`](Self::Queued).
    Interrupted(Ticket),
    /// The sender has reset its connection, and its port has nothing of the transfer left.
    Stopped,
    /// A [sweep](crate::Sweep) is over, and its turns have ended so.
    Swept(Vec<crate::TurnEnd>),
}
