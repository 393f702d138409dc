//! Why the leader did not carry out a request. Programs act on the code, and people read the
//! reason.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The class of a [`Refusal`]. HTTP statuses, exit statuses and Python exceptions follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    /// The request makes no sense, whatever the state of the cluster.
    Invalid,
    /// The caller's credential does not allow it.
    Forbidden,
    /// It names a job, a data set or a worker that does not exist.
    NotFound,
    /// It clashes with what exists: a name or a token is taken, or a data set is in use.
    Conflict,
    /// It exceeds a fixed limit on the size of one request.
    TooLarge,
    /// It was tried, and could not be finished.
    Failed,
    /// A queue or a quota is full. The same request may succeed later.
    Overloaded,
    /// A leader or a worker that it needs is missing. The same request may succeed later.
    Unavailable,
}

impl RefusalCode {
    /// Whether the same request may succeed later, without anything being done by its sender.
    pub fn is_temporary(self) -> bool {
        matches!(self, RefusalCode::Overloaded | RefusalCode::Unavailable)
    }
}

/// Why a request was not carried out. Nothing has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    /// The class of the refusal.
    pub code: RefusalCode,
    /// What is wrong, and what to do.
    pub reason: String,
    /// When to try again. It is set exactly if the code [is temporary](RefusalCode::is_temporary).
    pub retry_after: Option<Duration>,
    /// Whether the reason is a list that its user needs whole, and so is sent without being [shortened](crate::shorten).
    #[serde(skip)]
    pub is_list: bool,
}

impl Refusal {
    /// See [`RefusalCode::Invalid`].
    pub fn invalid(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Invalid, reason, None)
    }

    /// See [`RefusalCode::Forbidden`].
    pub fn forbidden(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Forbidden, reason, None)
    }

    /// See [`RefusalCode::NotFound`].
    pub fn not_found(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::NotFound, reason, None)
    }

    /// See [`RefusalCode::Conflict`].
    pub fn conflict(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Conflict, reason, None)
    }

    /// See [`RefusalCode::TooLarge`].
    pub fn too_large(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::TooLarge, reason, None)
    }

    /// See [`RefusalCode::Failed`].
    pub fn failed(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Failed, reason, None)
    }

    /// See [`RefusalCode::Overloaded`].
    pub fn overloaded(reason: impl Into<String>, retry_after: Duration) -> Refusal {
        Refusal::new(RefusalCode::Overloaded, reason, Some(retry_after))
    }

    /// An overload that the client is not to wait out.
    pub fn shed(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Overloaded, reason, None)
    }

    /// See [`RefusalCode::Unavailable`].
    pub fn unavailable(reason: impl Into<String>, retry_after: Duration) -> Refusal {
        Refusal::new(RefusalCode::Unavailable, reason, Some(retry_after))
    }

    fn new(code: RefusalCode, reason: impl Into<String>, retry_after: Option<Duration>) -> Refusal {
        Refusal { code, reason: reason.into(), retry_after, is_list: false }
    }
}
