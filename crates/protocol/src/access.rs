//! Who may use what, and the record of who did. See `docs/operate/access.md`.

use crate::{JobId, Role};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Someone with whom a [`Resource`] can be shared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Principal {
    /// One analyst.
    User(String),
    /// Whoever is in this group at the time of asking.
    Group(String),
}

impl Principal {
    /// The group that has every analyst in it.
    pub const EVERYONE: &str = "everyone";
    /// The group whose members may see the status of every job and the list of all data sets, as
    /// the metrics require. That does not let them read any data.
    pub const MONITORS: &str = "monitors";
}

/// Something that can be shared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// A data set that was uploaded or adopted.
    Dataset(String),
    /// A job's status, report and trace, and its output.
    Job(JobId),
    /// Reading the files below this absolute path or S3 URL, on every worker whose roots include
    /// them.
    Folder(String),
    /// Membership of a group.
    Group(String),
    /// Having the workers deliver output below this S3 URL. It gives no right to read there.
    Destination(String),
}

impl Resource {
    /// Whether a right to it includes one to the other, as for a folder below it.
    pub fn covers(&self, other: &Resource) -> bool {
        match (self, other) {
            (Resource::Folder(above), Resource::Folder(below))
            | (Resource::Destination(above), Resource::Destination(below)) => {
                std::path::Path::new(below).starts_with(above)
            }
            _ => self == other,
        }
    }

    /// What governs the entry of the catalog that has this name.
    pub fn in_catalog(name: &str) -> Resource {
        let job = name.strip_prefix("job-").and_then(|number| number.parse().ok());
        job.map_or_else(|| Resource::Dataset(name.into()), |job| Resource::Job(JobId(job)))
    }
}

/// A resource and some principals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sharing {
    /// What is shared.
    pub resource: Resource,
    /// With whom.
    pub with: Vec<Principal>,
}

/// What a request does to a resource, or to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Looks at a job's status or a data set's size. Only refusals of this are recorded.
    Inspect,
    /// Looks at the names of a data set's files, and the options that made them. Only refusals of
    /// this are recorded.
    List,
    /// Downloads data, or has a job or an adoption read it.
    Read,
    /// Makes a data set.
    Write,
    /// Lets others use it.
    Share,
    /// Undoes that.
    Unshare,
    /// Deletes a data set.
    Remove,
    /// Cancels a job.
    Cancel,
    /// Changes or measures the cluster.
    Administer,
    /// Adds, replaces or removes files of a data set.
    Edit,
    /// Names files on shared storage as a job's input. Only the workers can tell whether those may be
    /// read, so a [`Read`](Action::Read) follows when the job is committed or refused.
    Submit,
}

/// One entry of the audit log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// When, by the leader's clock, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Who. It is empty if the cluster acted by itself.
    pub user: String,
    /// Whether that was with an operator's credential.
    pub as_operator: bool,
    /// What was asked.
    pub action: Action,
    /// Of what, written as on the command line.
    pub object: String,
    /// Whose that was, if anybody's.
    pub owner: Option<String>,
    /// More about it, such as the kind of job that read.
    pub detail: String,
    /// Whether it was allowed.
    pub allowed: bool,
}

/// As much of the audit log as one caller may see.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AuditReport {
    /// Oldest first.
    pub entries: Vec<AuditEntry>,
    /// How many entries, of anybody, have been dropped to make room.
    pub dropped: u64,
}

/// The serial number of a credential's certificate. Its upper 64 bits are the time at which the
/// certificate expires, and the rest are random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u128);

impl Serial {
    /// When the credential expires, in seconds since 1970.
    pub fn expires_unix_s(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

/// One credential that has been issued. A holder gets another with each renewal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credential {
    /// What tells it from all others.
    pub serial: Serial,
    /// What its holder may be.
    pub role: Role,
    /// Its holder's name.
    pub name: String,
}

/// Every credential that a holder was issued before some moment, whether or not a record has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevokedHolder {
    /// What the holder may be.
    pub role: Role,
    /// The holder's name.
    pub name: String,
    /// By the clock of the authority's machine, in nanoseconds since 1970.
    pub issued_before_ns: u64,
}

/// Credentials that are refused.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    /// One.
    Serial(Serial),
    /// A holder's.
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
