//! The data plane: the only code that moves bulk bytes, and only with a grant.
//!
//! An [`Exchange`] carries out the leader's [`TransferOrder`](sluice_protocol::TransferOrder)s. It
//! makes no decisions, and does not know what the bytes mean: an [`ItemStore`] reads and keeps
//! them. Each transfer is one task, and has one TCP connection to itself while it lasts:
//!
//! ```text
//! caller ── the transfer's id ───► callee      prepared: no slot is used
//! sender ◄─ clear-to-send ──────── receiver    if chained: the one ahead has drained
//! sender ══ item, item ══════════► receiver    under a grant
//! sender ◄─ receipt ────────────── receiver    the connection is kept for the pair's next transfer
//! ```
//!
//! | module | holds |
//! |---|---|
//! | `exchange` | the table of transfers, and the orders that change it |
//! | `connect` | how the two ends find each other |
//! | `channel`, `records` | the handshake and the encryption |
//! | `pool` | the connections that are kept between transfers |
//! | `transfer` | what a sender and a receiver do, step by step |
//! | `sweep`, `turn` | the same in a sweep, where the receiver calls its senders |
//! | `link_test` | the same in a call that tries a link with full packets |
//! | `sending_port` | how a turn gets its sender's port to itself |
//! | `lease` | where a `Grant` value comes from, and when it ends |
//! | `hand_off` | how a node passes a slot along a transfer chain |
//! | `reports` | what the leader is told, and when |
//! | `socket` | the socket, which cannot be read or written without a `Grant` |
//! | `port_queue` | what a crawling port has yet to send, even after a reset |
//! | `interrupted` | the uploads that ended early, of which a new leader must hear |
//! | `stream` | what each end keeps from one try to the next |
//! | `packing` | items, as a stream of bytes |
//! | `lanes` | the threads that take long transfers off the session's |
//! | `disk` | the threads that make blocking calls, away from the socket |

pub mod channel;
mod connect;
mod disk;
mod exchange;
mod fence;
mod hand_off;
mod interrupted;
mod item_store;
mod lanes;
mod lease;
mod link_test;
mod packing;
mod pool;
mod port_queue;
mod records;
mod reports;
mod sending_port;
mod socket;
mod stream;
mod sweep;
mod transfer;
mod turn;

pub use exchange::Exchange;
pub use item_store::{Incoming, ItemStore, Outgoing};

use sluice_protocol::Failure;

/// Why a transfer ended early.
#[derive(Debug, PartialEq)]
enum TransferError {
    /// The connection or the lease is at fault.
    Broken(String),
    /// This end could not read or write an item.
    Failed(Failure),
}

impl From<std::io::Error> for TransferError {
    fn from(error: std::io::Error) -> TransferError {
        TransferError::Broken(error.to_string())
    }
}

impl From<Failure> for TransferError {
    fn from(failure: Failure) -> TransferError {
        TransferError::Failed(failure)
    }
}
