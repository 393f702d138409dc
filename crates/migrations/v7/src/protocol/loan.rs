//! Loans: slots for an engine that moves its bytes by its own means. See `docs/internals/loans.md`.
//!
//! The borrower is a client on the receiving machine, and reports for both ends of the transfer.
//! Once it is prepared, a loan runs like any other transfer. Programs in other languages use these
//! messages, so their encoding is fixed, and a test in `sluice-coordinator` checks it.

use crate::protocol::TransferId;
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

/// What became of a `Borrow`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Loan {
    /// Both ports are reserved: connect, say `Ready`, and wait for a grant. If this transfer
    /// breaks, the loan is prepared again as another.
    Prepared(TransferId),
    /// It will not be prepared again, for this reason.
    Denied(String),
}
