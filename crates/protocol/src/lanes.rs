//! The parts of a file that can belong to different persons.
//!
//! A *lane* is one read group of one file's content in one data set, or the rest of that file. The catalog numbers
//! each lane once, and records whose it is.

use crate::number_set::number_set;
use crate::{LaneId, PersonId};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::Path;

number_set! {
    /// A set of lanes, as ascending ranges that neither touch nor are empty.
    Lanes of LaneId as u64, "Vec<Range<u64>>", LaneId, number_of
}

/// Facts are sorted, and one of them has lanes.
impl Ord for Lanes {
    fn cmp(&self, other: &Lanes) -> std::cmp::Ordering {
        let ends = |range: &Range<u64>| (range.start, range.end);
        self.0.iter().map(ends).cmp(other.0.iter().map(ends))
    }
}

impl PartialOrd for Lanes {
    fn partial_cmp(&self, other: &Lanes) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

fn number_of(lane: LaneId) -> u64 {
    lane.0
}

/// Which reads of its file a lane has. A read belongs to the first kind of part that fits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FilePart {
    /// The read group whose `ID` has this hash.
    Group(u64),
    /// The read groups whose `SM` has this hash, in a file whose groups are not known.
    Sample(u64),
    /// All other reads.
    Rest,
}

impl FilePart {
    /// The read group with this `ID`.
    pub fn group(id: &[u8]) -> FilePart {
        FilePart::Group(hash_of_bytes(id))
    }
}

/// Equals the [`name_hash`](crate::name_hash) of a text.
fn hash_of_bytes(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// A read group as a header lists it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeclaredGroup {
    /// Its `ID`.
    pub id: Vec<u8>,
    /// Its `SM`, which is empty if it has none.
    pub sample: String,
}

/// What is known of a file's header.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Header {
    /// Nothing: no job knows its format, or nobody has looked.
    #[default]
    Unknown,
    /// Only its samples, where the file's own name stands for a missing one.
    Samples(Box<[String]>),
    /// Its read groups, if it has any.
    Groups(Box<[DeclaredGroup]>),
}

/// A part of a file, as its header shows it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeclaredPart<'a> {
    /// Which reads it has.
    pub part: FilePart,
    /// The `ID` of its read group, if it is one.
    pub id: Option<&'a [u8]>,
    /// Its sample if no sheet names another, unless the header is not known.
    pub sample: Option<&'a str>,
    /// Whether it may well have no reads, and then has no column.
    pub is_presumed: bool,
}

impl Header {
    /// The most read groups of one file that get lanes.
    pub const MAX_GROUPS: usize = 4096;

    /// The header that lists these groups. Of more than get lanes it keeps only the samples.
    pub fn of(groups: &[DeclaredGroup]) -> Header {
        if groups.len() <= Header::MAX_GROUPS {
            Header::Groups(groups.into())
        } else {
            Header::samples_of(groups).map_or(Header::Unknown, Header::Samples)
        }
    }

    /// The samples of some groups, unless one lacks its own or they are too many for lanes.
    pub(crate) fn samples_of(groups: &[DeclaredGroup]) -> Option<Box<[String]>> {
        let samples =
            std::collections::BTreeSet::from_iter(groups.iter().map(|group| &*group.sample));
        let are_known = samples.len() <= Header::MAX_GROUPS && !samples.contains("");
        are_known.then(|| samples.into_iter().map(String::from).collect())
    }

    /// The parts of the file of this name, of which the last is [`FilePart::Rest`]. Reads without a sample go by
    /// the file's name.
    pub fn parts<'a>(&'a self, file: &'a str) -> Vec<DeclaredPart<'a>> {
        let stem = Path::new(file).file_stem().and_then(|stem| stem.to_str()).unwrap_or(file);
        let certain = |part, id, sample| DeclaredPart { part, id, sample, is_presumed: false };
        let mut parts = match self {
            Header::Unknown => return vec![certain(FilePart::Rest, None, None)],
            Header::Samples(samples) => Vec::from_iter(samples.iter().map(|sample| {
                certain(FilePart::Sample(crate::name_hash(sample)), None, Some(sample.as_str()))
            })),
            Header::Groups(groups) => Vec::from_iter(groups.iter().map(|group| {
                let sample = if group.sample.is_empty() { stem } else { &group.sample };
                certain(FilePart::group(&group.id), Some(&group.id[..]), Some(sample))
            })),
        };
        let mut seen = std::collections::BTreeSet::new();
        parts.retain(|declared| seen.insert(declared.part));
        let is_presumed = !parts.is_empty();
        parts.push(DeclaredPart {
            part: FilePart::Rest,
            id: None,
            sample: Some(stem),
            is_presumed,
        });
        parts
    }
}

/// Whose some reads are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Whose {
    /// They are this person's, and count.
    Person(PersonId),
    /// They are a withdrawn person's.
    Withheld,
    /// The catalog does not know. They count unless the job gives them a withdrawn name.
    Unrecorded,
}

/// Tells a map whose each part of one file is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRule(pub Vec<(FilePart, Whose)>);

impl FileRule {
    /// Whose the read group with this `ID` and this `SM` is, or the reads of no group that the header lists.
    pub fn whose(&self, id: Option<&[u8]>, sample: &[u8]) -> Whose {
        self.whose_by_hash(id.map(FilePart::group), hash_of_bytes(sample))
    }

    /// The same, given the group's part and the [`name_hash`](crate::name_hash) of the `SM`.
    pub fn whose_by_hash(&self, group: Option<FilePart>, sample: u64) -> Whose {
        let of = |part: FilePart| self.0.iter().find(|(other, _)| *other == part);
        let listed = group.and_then(|group| of(group).or_else(|| of(FilePart::Sample(sample))));
        listed.or_else(|| of(FilePart::Rest)).map_or(Whose::Unrecorded, |(_, whose)| *whose)
    }
}
