//! Look-ups: questions about a committed output, which the holders of its parts answer.
//!
//! ```text
//! client ── Topic ────────────────► leader                 which output, and how it is divided
//!        ── PlanSelection ────────► the first part's holder  checks the question, and names its keys
//!        ── Select, on some parts ► their holders ══ slots ══► client, which puts the answers together
//! ```
//!
//! The last two are steps of an [export](crate::Export). Only the job's own code can read a question or
//! an answer.

use crate::{BatchesRead, Dataset, JobId, JobStatus, KeyRange, PartitionBounds, Program};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A question, as its job encodes it. The empty one asks for all of the output.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selection(pub Vec<u8>);

/// A [`Selection`] that has been checked against the first part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SelectionPlan {
    /// What each holder is told.
    pub context: Vec<u8>,
    /// Only the parts that have some of these keys need be asked. `None` is all of them.
    pub keys: Option<Vec<KeyRange>>,
    /// What their holders read, if the parts are a version's.
    pub batches: BatchesRead,
    /// What the user should know of her question.
    pub warnings: Vec<String>,
}

/// What a look-up reads. The leader checks the user's right to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Only what a delivery of the output shows.
    #[default]
    Rows,
    /// Also the records from which the rows were made, which lie in a cohort store. That takes the right to
    /// read the data set.
    Records,
    /// Also the rows of this job's output, which is a version of the same store.
    Since(JobId),
}

/// The job that a look-up is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topic {
    /// Where it stands.
    pub status: JobStatus,
    /// Whether the data set that it has counted has other files by now.
    pub is_outdated: bool,
    /// Its output, if it has one.
    pub output: Option<TopicOutput>,
}

/// What can be asked of an output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopicOutput {
    /// What has made it.
    pub program: Program,
    /// Its own parts.
    pub parts: Parts,
    /// The cohort store of which it is a version, if any.
    pub store: Option<u64>,
    /// What there is for [`Reach::Records`].
    pub records: StoredRecords,
}

/// Whether the records from which an output was made can be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoredRecords {
    /// Yes, in the parts of this version.
    In(Parts),
    /// Soon, since a store is being filled with them.
    Coming,
    /// Not by this user.
    Withheld,
    /// No store has them, for this reason.
    Lacking(String),
}

/// The parts of an output, or of a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parts {
    /// They themselves.
    pub dataset: Dataset,
    /// The keys between them, if those are known.
    pub bounds: Option<Arc<PartitionBounds>>,
}

impl Parts {
    /// The numbers of those that may have some of these keys, in ascending order.
    pub fn with_keys(&self, keys: Option<&[KeyRange]>) -> Vec<u32> {
        let count = self.dataset.files.len() as u32;
        let bounds = self.bounds.as_ref().filter(|bounds| bounds.partitions() == count);
        bounds.map_or_else(|| (0..count).collect(), |bounds| bounds.with_keys(keys))
    }
}

impl PartitionBounds {
    /// The numbers of the partitions that may have some of these keys, in ascending order. `None` is all keys.
    pub fn with_keys(&self, keys: Option<&[KeyRange]>) -> Vec<u32> {
        let all = [KeyRange::ALL];
        let touched = keys.unwrap_or(&all).iter().flat_map(|KeyRange { start, end }| {
            let last = self.0.partition_point(|cut| end.as_ref().is_none_or(|end| cut < end));
            start.as_ref().map_or(0, |start| self.partition_of(start))..=last as u32
        });
        BTreeSet::from_iter(touched).into_iter().collect()
    }
}

#[cfg(test)]
#[test]
fn exactly_the_parts_that_overlap_some_keys_are_asked() {
    let part = crate::DataFile::new("".into(), 0, None, crate::Location::Blocks(Vec::new()));
    let dataset = Dataset { name: "".into(), files: vec![part; 4], copies: Default::default() };
    let bounds = Arc::new(PartitionBounds(vec![vec![2], vec![3], vec![6]]));
    let parts = Parts { dataset, bounds: Some(bounds.clone()) };
    for (start, end) in (0..8).flat_map(|start| (start + 1..9).map(move |end| (start, end))) {
        let expected = BTreeSet::from_iter((start..end).map(|key| bounds.partition_of(&[key])));
        let keys = [KeyRange { start: Some(vec![start]), end: Some(vec![end]) }];
        assert_eq!(parts.with_keys(Some(&keys)), Vec::from_iter(expected));
    }
    assert_eq!(parts.with_keys(Some(&[KeyRange::ALL])), parts.with_keys(None));
    assert_eq!(Parts { bounds: None, ..parts }.with_keys(Some(&[])), [0, 1, 2, 3]);
}
