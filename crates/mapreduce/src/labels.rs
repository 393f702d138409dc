//! The labels of an output, as the holder of its first part tells them to a client.

use crate::cohort::Version;
use crate::{Failure, Result};
use serde::{Deserialize, Serialize};
use sluice_protocol::MemberId;
use std::collections::BTreeMap;

/// Whose records an output has.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum OutputLabels {
    /// It has added them all up, and names nobody.
    Merged,
    /// Those of an ordinary output.
    Listed(Vec<String>),
    /// Those of each member of a version.
    ByMember(BTreeMap<MemberId, Vec<String>>),
}

impl OutputLabels {
    /// Those of a version.
    pub fn of(version: &Version<'_>) -> Result<OutputLabels> {
        let owned = |(member, labels): (_, smallvec::SmallVec<[&str; 1]>)| {
            (member, labels.into_iter().map(String::from).collect())
        };
        Ok(OutputLabels::ByMember(version.members()?.into_iter().map(owned).collect()))
    }

    /// Every label, once or more.
    pub fn names(&self) -> Vec<&String> {
        match self {
            OutputLabels::Merged => Vec::new(),
            OutputLabels::Listed(labels) => labels.iter().collect(),
            OutputLabels::ByMember(members) => members.values().flatten().collect(),
        }
    }

    /// The bytes that are sent.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector can grow")
    }

    /// Reads those.
    pub fn decode(bytes: &[u8]) -> Result<OutputLabels> {
        postcard::from_bytes(bytes)
            .map_err(|_| Failure::Fatal("a worker has sent a malformed list of samples".into()))
    }
}
