//! The session between a node and the leader.

use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const SESSION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Scheduler,
    Worker,
    Operator,
    Client,
}
