//! Tells when two files have the same reads, or would be one sample only by their names.

use crate::protocol::encoding::since;
use crate::protocol::{ReadSample, RecordTotals};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::AddAssign;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub totals: RecordTotals,
    pub first: Option<FirstReads>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstReads {
    pub place: u64,
    pub names: Option<u64>,
    pub qualities: u64,
}

impl AddAssign for Fingerprint {
    #[inline]
    fn add_assign(&mut self, other: Fingerprint) {
        self.totals += other.totals;
        let Some(theirs) = other.first else { return };
        let Some(ours) = &mut self.first else { return self.first = other.first };
        match theirs.place.cmp(&ours.place) {
            Ordering::Less => *ours = theirs,
            Ordering::Equal => {
                ours.names = ours.names.zip(theirs.names).map(|(a, b)| a.wrapping_add(b));
                ours.qualities = ours.qualities.wrapping_add(theirs.qualities);
            }
            Ordering::Greater => {}
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    pub counted: Fingerprint,
    pub mapped: Fingerprint,
}

impl AddAssign for Lane {
    fn add_assign(&mut self, other: Lane) {
        self.counted += other.counted;
        self.mapped += other.mapped;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileReads {
    pub lanes: BTreeMap<String, BTreeMap<u32, Lane>>,
    pub named_after_file: Option<String>,
    pub named_by_group: BTreeMap<String, String>,
    #[serde(with = "since::OptionalField::<7>")]
    pub sample: ReadSample,
    #[serde(with = "since::OptionalField::<7>")]
    pub format: Option<SequenceFormat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SequenceFormat {
    Fasta,
    Fastq,
}
