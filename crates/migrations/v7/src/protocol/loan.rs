//! Loans: slots for an engine that moves its bytes by its own means.

use crate::protocol::TransferId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Loan {
    Prepared(TransferId),
    Denied(String),
}
