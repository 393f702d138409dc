//! What can go wrong, sorted by what the caller may conclude from it.

use sluice_protocol::{Failure, Refusal};
use std::io;
use std::path::Path;

/// The result of anything that a client does.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a request did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The leader refused. Nothing has changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// This client and the cluster will not talk to each other, because of a credential or a
    /// version.
    #[error("the cluster cannot be used: {0}")]
    Denied(String),
    /// No leader was found in time. Nothing has changed.
    #[error("the cluster cannot be reached, and nothing was changed: {0}")]
    Unreachable(String),
    /// A leader may have heard the request, but none answered. It may take effect yet.
    #[error(
        "the request was sent, but no leader answered ({0}); it may or may not have taken effect"
    )]
    Unanswered(String),
    /// A right or a label is withdrawn, but an outage has kept what follows from being done.
    #[error("the withdrawal is made, but {0}; repeat the command")]
    Unconfirmed(String),
    /// Something is wrong with a file or a folder on this machine.
    #[error("{0}")]
    Local(String),
    /// The leader's answer contradicts the request, or itself.
    #[error("the cluster's answer makes no sense ({0}); check that it runs this version of Sluice")]
    InvalidReply(String),
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        Error::Local(failure.to_string())
    }
}

/// Adds `path` to an I/O error.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Error + '_ {
    move |error| Error::Local(format!("{}: {error}", path.display()))
}
