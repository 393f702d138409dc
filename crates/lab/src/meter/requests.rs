//! Which packets on a data port are requests or handshakes, and so belong to no transfer. The
//! packets alone decide: their sizes, and their places in the connection.

use crate::DATA_PORT;
use std::net::SocketAddrV4;

// The signals of `sluice_exchange`, as TCP payload.
const KNOCK_BYTES: u64 = 60;
const ANSWER_BYTES: u64 = 48;
/// The test of a link has a knock of its own, and after the answer one full packet each way.
const TESTING_KNOCK_BYTES: u64 = 61;
const TEST_BYTES: u64 = ANSWER_BYTES + 2 * 1460;
const CALL_BYTES: u64 = 26;
pub const CLEAR_TO_SEND_BYTES: u64 = 19;
const RECEIPT_BYTES: u64 = 20;
const READY_BYTES: u64 = 19;
/// In a sweep, the knock and the call have so many bytes, and more for each segment that they ask for.
const ASKING_KNOCK_BYTES: u64 = 119;
const ASKING_CALL_BYTES: u64 = 83;
const ASKED_SEGMENT_BYTES: u64 = 16;
const MAX_ASKED_SEGMENTS: u64 = 64;

fn is_ask(bytes: u64, head_bytes: u64) -> bool {
    let listed_bytes = bytes.saturating_sub(head_bytes);
    listed_bytes.is_multiple_of(ASKED_SEGMENT_BYTES)
        && (1..=MAX_ASKED_SEGMENTS).contains(&(listed_bytes / ASKED_SEGMENT_BYTES))
}

/// On another system's port, no request has this many bytes in a packet...
const FOREIGN_PACKET_BYTES: u64 = 1000;
/// ...and the requests before one transfer have no more than this in all.
const FOREIGN_BURST_BYTES: u64 = 4096;

/// What a packet's new payload is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payload {
    Data,
    Request,
    /// The request with which a slot passes along a transfer chain.
    ClearToSend,
    /// The request that names a connection's next transfer, after the receipt for its last.
    Call,
    /// The same in a sweep, where it is the receiver that calls.
    Ask,
}

/// How far a connection on Sluice's data port has come in its dialogue.
///
/// ```text
/// knock ─► answer ─► [clear-to-send] ─► items ─► receipt ─► call ─► [clear-to-send] ─► items ...
/// in a sweep:   ask ─► ready ─► clear-to-send ─► items ─► receipt ─► ask ...
/// ```
///
/// A packet is a request only if it has the size of the signal that is due, and comes from the end
/// that sends that signal. Anything else is data, however small it is.
///
/// A download of one byte has the size of a clear-to-send, and its receipt that of two bytes the other way. A download has a
/// connection of its own, which ends with the receipt, and so it is known by the silence that follows.
#[derive(Clone, Copy, Default)]
pub enum Dialogue {
    #[default]
    Opened,
    /// A transfer has been named, and the callee may reply with so many more bytes.
    Called {
        reply_bytes: u64,
        is_first: bool,
    },
    /// It has been a download of one byte, unless more follows.
    OneByteDownloaded,
    Sending {
        by_caller: bool,
    },
    Idle,
    /// A sweep's receiver has asked, and the callee may say in so many bytes that it is ready.
    Asked {
        ready_bytes: u64,
    },
    Ready,
    Cleared,
    TakingTurn,
    BetweenTurns,
    /// It is the test of a link, which may carry so many more bytes.
    Testing {
        left_bytes: u64,
    },
}

impl Dialogue {
    /// Whether a connection between these ends has this dialogue.
    pub fn is_between(ends: [SocketAddrV4; 2]) -> bool {
        ends.iter().any(|end| end.port() == DATA_PORT)
    }

    pub fn hear(&mut self, to: SocketAddrV4, bytes: u64) -> Payload {
        const BOTH_BYTES: u64 = ANSWER_BYTES + CLEAR_TO_SEND_BYTES;
        let from_caller = to.port() == DATA_PORT;
        let payload;
        (*self, payload) = match (*self, from_caller, bytes) {
            (Self::Opened, true, KNOCK_BYTES) => {
                (Self::Called { reply_bytes: BOTH_BYTES, is_first: true }, Payload::Request)
            }
            (Self::Opened, true, TESTING_KNOCK_BYTES) => {
                (Self::Testing { left_bytes: TEST_BYTES }, Payload::Request)
            }
            (Self::Testing { left_bytes }, _, _) if bytes <= left_bytes => {
                (Self::Testing { left_bytes: left_bytes - bytes }, Payload::Request)
            }
            (Self::Opened, true, _) if is_ask(bytes, ASKING_KNOCK_BYTES) => {
                (Self::Asked { ready_bytes: ANSWER_BYTES + READY_BYTES }, Payload::Request)
            }
            (Self::BetweenTurns, true, _) if is_ask(bytes, ASKING_CALL_BYTES) => {
                (Self::Asked { ready_bytes: READY_BYTES }, Payload::Ask)
            }
            (Self::Asked { ready_bytes }, false, _) if bytes == ready_bytes => {
                (Self::Ready, Payload::Request)
            }
            (Self::Ready, true, CLEAR_TO_SEND_BYTES) => (Self::Cleared, Payload::ClearToSend),
            (Self::Cleared | Self::TakingTurn, false, _) => (Self::TakingTurn, Payload::Data),
            (Self::TakingTurn, true, RECEIPT_BYTES) => (Self::BetweenTurns, Payload::Request),
            (Self::Idle, true, CALL_BYTES) => {
                (Self::Called { reply_bytes: CLEAR_TO_SEND_BYTES, is_first: false }, Payload::Call)
            }
            (
                Self::Called { reply_bytes, is_first },
                false,
                ANSWER_BYTES | CLEAR_TO_SEND_BYTES | BOTH_BYTES,
            ) if bytes <= reply_bytes => {
                let kind =
                    if bytes == ANSWER_BYTES { Payload::Request } else { Payload::ClearToSend };
                (Self::Called { reply_bytes: reply_bytes - bytes, is_first }, kind)
            }
            (Self::Called { reply_bytes: 0, is_first: true }, true, RECEIPT_BYTES) => {
                (Self::OneByteDownloaded, Payload::Data)
            }
            (Self::OneByteDownloaded, false, RECEIPT_BYTES) => (Self::Idle, Payload::Request),
            (Self::Sending { by_caller }, _, RECEIPT_BYTES) if by_caller != from_caller => {
                (Self::Idle, Payload::Request)
            }
            _ => (Self::Sending { by_caller: from_caller }, Payload::Data),
        };
        payload
    }
}

/// Judges a packet on the port of another system, such as Spark, whose dialogue the meter does not
/// know. `burst_bytes` is what its burst has carried, this packet included.
pub fn by_size(packet_bytes: u64, burst_bytes: u64) -> Payload {
    let is_small = packet_bytes < FOREIGN_PACKET_BYTES && burst_bytes <= FOREIGN_BURST_BYTES;
    if is_small { Payload::Request } else { Payload::Data }
}
