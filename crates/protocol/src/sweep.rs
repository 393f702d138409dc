//! Sweeps: a slot that is leased to a receiver, for the short transfers of many senders.
//!
//! ```text
//! leader ── Sweep ──► receiver        one order for hundreds of transfers, which are its *turns*
//! sender ◄── ask ──── receiver        a few senders are asked ahead; no slot is used yet
//! sender ── ready ──► receiver        the sender's port is kept for this turn
//! sender ◄── clear-to-send ──         one sender at a time, in the order in which they were ready
//! sender ══ segments ══► receiver
//! sender ◄── receipt ── receiver      the sender's port is free
//! leader ◄── Swept ── receiver        how each turn ended; the slot is refilled
//! ```
//!
//! A sender hears nothing from the leader. Its [`Ask`] names the segments, and the end of the lease
//! on the sender's own clock. The leader signs that with a key which only that sender shares, so
//! the receiver can neither change it nor use it later, and it works once. A sweep's lease is never renewed.

use crate::{Item, JobId, MapOutputId, Partition, PeerId, SocketLimits, Ticket, Time, TransferId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The leader's order to a receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// What the report goes by.
    pub id: TransferId,
    /// The end of the lease, on the receiver's clock.
    pub until: Time,
    /// Whether the senders get the longer time to become ready, since some were too late before.
    pub is_patient: bool,
    /// The senders, in the order in which they are asked.
    pub turns: Vec<Turn>,
}

impl Sweep {
    /// So many senders are asked ahead, which hides the time to connect and a few busy ports.
    pub const ASKED_AHEAD: usize = 8;

    /// How long the slot waits for any sender to become ready, once the first has had its turn.
    const SHORT_PATIENCE: Duration = Duration::from_millis(30);

    /// How long the slot may stand idle before it is given back.
    pub fn patience(&self, limits: &SocketLimits, has_had_a_turn: bool) -> Duration {
        match self.is_patient || !has_had_a_turn {
            true => limits.progress_every,
            false => Sweep::SHORT_PATIENCE,
        }
    }

    /// From when on no further sender is cleared, if the order came at `began`. The last one then has time to end.
    pub fn last_call(&self, limits: &SocketLimits, began: Time) -> Time {
        let usable = (self.until - began).saturating_sub(limits.progress_every);
        began + usable.min(limits.skip_after())
    }
}

/// One sender's transfer in a sweep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    /// The sender's address.
    pub dial: String,
    /// The sender's session, for a kept connection.
    pub peer: PeerId,
    /// What the sender is asked for.
    pub ask: Ask,
    /// The leader's signature.
    pub signature: Ticket,
    /// The [key to a new connection](Turn::ticket_of).
    pub ticket: Ticket,
}

impl Turn {
    /// Signs an ask under its sender's key.
    pub fn signed(dial: String, peer: PeerId, ask: Ask, key: &Ticket) -> Turn {
        let (signature, ticket) = (ask.sign(key), Turn::ticket_of(ask.transfer, key));
        Turn { dial, peer, ask, signature, ticket }
    }

    /// The sender works this out from the transfer's id alone, so that the ask can be encrypted under it.
    /// It is no signature, since those are hashes of more bytes.
    pub fn ticket_of(transfer: TransferId, key: &Ticket) -> Ticket {
        Ticket(blake3::keyed_hash(&key.0, &transfer.0.to_le_bytes()).into())
    }

    /// What the receiver tells the sender, after the transfer's id.
    pub fn request(&self) -> Vec<u8> {
        [&self.signature.0[..], &self.ask.to_bytes()].concat()
    }
}

/// What a sender may send in its turn, and until when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// The transfer.
    pub transfer: TransferId,
    /// The end of the lease, on the sender's clock.
    pub until: Time,
    /// See [`Prepare::pace`](crate::Prepare::pace).
    pub pace: Option<u64>,
    /// The job whose segments these are.
    pub job: JobId,
    /// From one to [`Ask::MAX_SEGMENTS`].
    pub segments: Vec<AskedSegment>,
}

/// A segment that is short enough for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are those of `Item::Segment`")]
pub struct AskedSegment {
    pub map_output: MapOutputId,
    pub partition: Partition,
    pub bytes: u32,
}

impl AskedSegment {
    /// This item, if a turn can carry it.
    pub fn of(item: &Item) -> Option<AskedSegment> {
        let Item::Segment { map_output, partition, bytes, .. } = *item else { return None };
        Some(AskedSegment { map_output, partition, bytes: bytes.try_into().ok()? })
    }
}

impl Ask {
    /// So many fit one packet.
    pub const MAX_SEGMENTS: usize = 64;
    /// A [request](Turn::request) has a head, from its signature to the number of its segments, and then those. The
    /// sizes are fixed, so that the switch can tell an ask from a transfer.
    pub const HEAD_BYTES: usize = size_of::<Ticket>() + 25;
    /// What each segment adds.
    const SEGMENT_BYTES: usize = 16;
    /// The size of the longest request.
    pub const MAX_BYTES: usize = Ask::HEAD_BYTES + Ask::MAX_SEGMENTS * Ask::SEGMENT_BYTES;

    /// What moves.
    pub fn items(&self) -> Vec<Item> {
        let item = |segment: &AskedSegment| Item::Segment {
            job: self.job,
            map_output: segment.map_output,
            partition: segment.partition,
            bytes: segment.bytes.into(),
        };
        self.segments.iter().map(item).collect()
    }

    /// Its signature, under the sender's key.
    fn sign(&self, key: &Ticket) -> Ticket {
        let mut hasher = blake3::Hasher::new_keyed(&key.0);
        hasher.update(&self.transfer.0.to_le_bytes()).update(&self.to_bytes());
        Ticket(hasher.finalize().into())
    }

    /// Whether this is its signature. The time taken does not tell how close a wrong one came.
    pub fn is_signed(&self, key: &Ticket, signature: &Ticket) -> bool {
        blake3::Hash::from(self.sign(key).0) == signature.0
    }

    /// All of it but the transfer's id, with which every call begins.
    fn to_bytes(&self) -> Vec<u8> {
        assert!((1..=Ask::MAX_SEGMENTS).contains(&self.segments.len()));
        let mut bytes =
            Vec::with_capacity(Ask::HEAD_BYTES + Ask::SEGMENT_BYTES * self.segments.len());
        for number in [self.until.0, self.pace.unwrap_or(0), self.job.0] {
            bytes.extend(number.to_le_bytes());
        }
        bytes.push(self.segments.len() as u8);
        for segment in &self.segments {
            bytes.extend(segment.map_output.0.to_le_bytes());
            bytes.extend(segment.partition.to_le_bytes());
            bytes.extend(segment.bytes.to_le_bytes());
        }
        bytes
    }

    /// How many bytes follow this head, unless it is that of no ask.
    pub fn bytes_after(head: &[u8; Ask::HEAD_BYTES]) -> Option<usize> {
        let count = usize::from(head[Ask::HEAD_BYTES - 1]);
        (1..=Ask::MAX_SEGMENTS).contains(&count).then_some(count * Ask::SEGMENT_BYTES)
    }

    /// Reads a [request](Turn::request), if it is whole and signed under this key.
    pub fn from_request(transfer: TransferId, request: &[u8], key: &Ticket) -> Option<Ask> {
        let (head, rest) = request.split_first_chunk()?;
        Ask::bytes_after(head).filter(|bytes| *bytes == rest.len())?;
        let (signature, head) = head.split_first_chunk()?;
        let number =
            |bytes: &[u8]| bytes.iter().rev().fold(0, |high, low| high << 8 | u64::from(*low));
        let segment = |bytes: &[u8]| AskedSegment {
            map_output: MapOutputId(number(&bytes[..8])),
            partition: number(&bytes[8..12]) as Partition,
            bytes: number(&bytes[12..]) as u32,
        };
        let ask = Ask {
            transfer,
            until: Time(number(&head[..8])),
            pace: Some(number(&head[8..16])).filter(|rate| *rate > 0),
            job: JobId(number(&head[16..24])),
            segments: rest.chunks_exact(Ask::SEGMENT_BYTES).map(segment).collect(),
        };
        ask.is_signed(key, &Ticket(*signature)).then_some(ask)
    }
}

/// How a turn has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TurnEnd {
    /// Its segments are kept. It had the slot for so many microseconds.
    Stored(u32),
    /// The sweep ended first, through no fault of this sender.
    Postponed,
    /// The sender was not ready in time.
    Unanswered,
    /// It could not connect, or its segments were not kept in time. None of its bytes are in the switch.
    Failed,
    /// It was cleared to send, and its last byte has not come. No turn has followed it.
    Broken,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ask_crosses_whole_and_its_signature_fits_no_other() {
        let segment = AskedSegment { map_output: MapOutputId(1 << 41), partition: 7, bytes: 900 };
        let ask = Ask {
            transfer: TransferId(5),
            until: Time(123_456_789),
            pace: Some(1000),
            job: JobId(3),
            segments: vec![segment; 2],
        };
        let key = Ticket([1; 32]);
        let turn = Turn::signed(String::new(), PeerId(1), ask.clone(), &key);
        let request = turn.request();
        let read = |request: &[u8]| Ask::from_request(ask.transfer, request, &key);
        assert_eq!(read(&request), Some(ask.clone()));
        assert_eq!(Ask::from_request(ask.transfer, &request, &Ticket([2; 32])), None);
        assert_eq!(read(&[&request[..], &[0; 16]].concat()), None);
        for at in 0..request.len() {
            let mut changed = request.clone();
            changed[at] ^= 1;
            assert_eq!([read(&changed), read(&request[..at])], [None, None], "byte {at}");
        }

        assert!(!ask.is_signed(&key, &turn.ticket));
        let others = [
            Ask { transfer: TransferId(6), ..ask.clone() },
            Ask { until: Time(123_456_790), ..ask.clone() },
            Ask { pace: None, ..ask.clone() },
            Ask { job: JobId(4), ..ask.clone() },
            Ask { segments: vec![segment], ..ask.clone() },
        ];
        assert!(!others.iter().any(|other| other.is_signed(&key, &turn.signature)));
    }
}
