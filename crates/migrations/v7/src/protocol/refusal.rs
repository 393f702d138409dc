//! Why the leader did not carry out a request. Programs act on the code, and people read the
//! reason.

use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    Invalid,
    Forbidden,
    NotFound,
    Conflict,
    TooLarge,
    Failed,
    Overloaded,
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    pub code: RefusalCode,
    pub reason: String,
    pub retry_after: Option<Duration>,
    #[serde(skip)]
    pub is_list: bool,
}

impl Refusal {
    pub fn invalid(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Invalid, reason, None)
    }

    pub fn not_found(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::NotFound, reason, None)
    }

    pub fn conflict(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Conflict, reason, None)
    }

    pub fn too_large(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::TooLarge, reason, None)
    }

    pub fn failed(reason: impl Into<String>) -> Refusal {
        Refusal::new(RefusalCode::Failed, reason, None)
    }

    pub fn unavailable(reason: impl Into<String>, retry_after: Duration) -> Refusal {
        Refusal::new(RefusalCode::Unavailable, reason, Some(retry_after))
    }

    fn new(code: RefusalCode, reason: impl Into<String>, retry_after: Option<Duration>) -> Refusal {
        Refusal { code, reason: reason.into(), retry_after, is_list: false }
    }
}
