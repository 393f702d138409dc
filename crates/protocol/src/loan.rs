//! Loans: slots for an engine that moves its bytes by its own means.
//!
//! The borrower is a client on the receiving machine, and reports for both ends of the transfer.
//! Once it is prepared, a loan runs like any other transfer. Programs in other languages use these
//! messages, so their encoding is fixed, and a test in `sluice-coordinator` checks it.
//!
//! ```text
//! borrower ── Borrow(loan, from, bytes) ──► leader
//!          ◄─ Prepared(loan, transfer) ──       both ports are reserved: connect, within 1.5 s
//!          ── Ready(transfer) ──►
//!          ◄─ Grant(transfer, until) ──         fetch, until this time on your own clock
//!          ── Progress(transfer, bytes) ──►     answered by a later Grant, if the pace is good
//!          ── Drained, Stored(transfer) ──►     the last byte is here: the slot is lent again at once
//! ```
//!
//! # What a borrower must do
//!
//! 1. Move no bulk byte without a grant, or at or after its `until`. A late grant revives no lease that has run out.
//! 2. When a lease runs out, the leader says `Abort`, or the session ends, stop the sender, by resetting the
//!    connection if need be. Keep no more than the welcome's buffer bytes on their way.
//! 3. Say `Drained` only when the last byte has arrived. For any other end, say `Broken`.
//! 4. Send a heartbeat twice a second. Give the session up after 3 s of silence, and ask for every loan again.
//!
//! The leader cannot check the first three. A borrower that lies can overrun the switch with its own bytes, but
//! cannot keep slots from other users.
//!
//! # On the wire
//!
//! `Session.java` in the plugin for Spark is a whole client. Connect to any scheduler's control port with a user's
//! credential, and check that the scheduler's certificate has a URI that begins `sluice:scheduler/`. Each end first
//! sends `SLC`, and then the newest and the oldest version that it speaks, in a byte each. Then come frames, each a
//! little-endian 32-bit length and that many bytes. A frame is a row of numbers (unsigned LEB128) and *strings* (a
//! number, then that many bytes of UTF-8). Clocks are in microseconds from any origin, and must never go back.
//!
//! | to the leader | fields |
//! |---|---|
//! | Hello, first | 0, *user*, *machine*, 0, clock, 0 |
//! | Heartbeat | 0, clock, 0 |
//! | Ready, Drained, Stored | 1, transfer, and 0, 2 or 3 |
//! | Progress | 1, transfer, 1, bytes so far |
//! | Broken | 1, transfer, 4, *why* |
//! | Borrow | 2, loan, *the sender's machine*, bytes |
//!
//! | from the leader | fields |
//! |---|---|
//! | Welcome | 0, cluster, term, the [limits](crate::SocketLimits) with each time as s and ns, epoch |
//! | Redirect | 1, *the leader's address* |
//! | Goodbye | 2, *why* |
//! | Heartbeat | 3 |
//! | Grant | 4, 1, transfer, until |
//! | Abort | 4, 2, transfer |
//! | Prepared | 5, loan, 0, transfer |
//! | Denied | 5, loan, 1, *why* |
//!
//! Any other first answer means that the scheduler knows of no leader: try the next one.

use crate::TransferId;
use serde::{Deserialize, Serialize};

/// The most loans that one session may have asked for and not finished.
pub const MAX_OPEN_LOANS: usize = 4096;

/// A request to fetch bytes to the session's machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Borrow {
    /// The borrower's name for it.
    pub number: u64,
    /// The machine that has the bytes, as its worker would give it in `--machine`.
    pub from: String,
    /// About how many bytes. The user's share is charged with them.
    pub bytes: u64,
}

/// What became of a [`Borrow`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Loan {
    /// Both ports are reserved: connect, say `Ready`, and wait for a grant. If this transfer
    /// breaks, the loan is prepared again as another.
    Prepared(TransferId),
    /// It will not be prepared again, for this reason.
    Denied(String),
}
