//! What is kept of the withdrawals that a restore has lost. `datasets/consent/recall.rs` makes them again.

use crate::persons::NameHash;
use serde::{Deserialize, Serialize};
use sluice_protocol::WithheldFile;

/// A withdrawal that the log has lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    pub owner: String,
    pub dataset: String,
    pub label: NameHash,
    pub files: Vec<WithheldFile>,
    /// The id of the last data set in which it was made again.
    pub made_in: Option<String>,
    pub contest: Contest,
}

/// Whether a sheet may be of before a lost relabel, and so give the person of a lost withdrawal another's reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Contest {
    /// No relabel was lost.
    None,
    /// It may, in the data set in which the withdrawal was last made again.
    Open,
    /// A sheet has been recorded there since.
    Ended,
}
