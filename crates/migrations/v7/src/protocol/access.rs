//! Who may use what, and the record of who did. See `docs/operate/access.md`.

use crate::protocol::{JobId, Role};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Principal {
    User(String),
    Group(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Dataset(String),
    Job(JobId),
    Folder(String),
    Group(String),
    Destination(String),
}

impl Resource {
    pub fn covers(&self, other: &Resource) -> bool {
        match (self, other) {
            (Resource::Folder(above), Resource::Folder(below))
            | (Resource::Destination(above), Resource::Destination(below)) => {
                std::path::Path::new(below).starts_with(above)
            }
            _ => self == other,
        }
    }

    pub fn in_catalog(name: &str) -> Resource {
        let job = name.strip_prefix("job-").and_then(|number| number.parse().ok());
        job.map_or_else(|| Resource::Dataset(name.into()), |job| Resource::Job(JobId(job)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sharing {
    pub resource: Resource,
    pub with: Vec<Principal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Inspect,
    List,
    Read,
    Write,
    Share,
    Unshare,
    Remove,
    Cancel,
    Administer,
    Edit,
    Submit,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub unix_ms: u64,
    pub user: String,
    pub as_operator: bool,
    pub action: Action,
    pub object: String,
    pub owner: Option<String>,
    pub detail: String,
    pub allowed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u128);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credential {
    pub serial: Serial,
    pub role: Role,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevokedHolder {
    pub role: Role,
    pub name: String,
    pub issued_before_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    Serial(Serial),
    Holder(RevokedHolder),
}

impl fmt::Display for Serial {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:x}", self.0)
    }
}

impl std::str::FromStr for Serial {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Serial, Self::Err> {
        u128::from_str_radix(text, 16).map(Serial)
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Principal::User(name) => write!(out, "{name}"),
            Principal::Group(name) => write!(out, "group:{name}"),
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Resource::Dataset(name) => write!(out, "data:{name}"),
            Resource::Job(job) => write!(out, "job-{job}"),
            Resource::Folder(path) => write!(out, "{path}"),
            Resource::Group(name) => write!(out, "group:{name}"),
            Resource::Destination(url) => write!(out, "write:{url}"),
        }
    }
}
