//! Nominates the files that are to be [compared read by read](super::exact).
//!
//! A sample of a large file has no read of a small extract, nor any that crosses into the next piece. But two files can
//! have one read only where both have reads begin, and nearly all tools leave it its sample and its read group.

use super::ReadPlace;
use super::sketch::are_independent;
use crate::FileReads;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use xxhash_rust::xxh3::xxh3_64;

/// So many contigs have a span of their own. The last is shared by all further ones.
const MAX_SPANS: u32 = 64;
/// Files of more reads are not read again if their sketches show each to have its own.
const MANY_READS: u64 = 1 << 20;

/// A first and a last place.
pub type Span = [ReadPlace; 2];

const EVERYWHERE: Span =
    [ReadPlace { contig: 0, position: 0 }, ReadPlace { contig: u32::MAX, position: u32::MAX }];

/// Where the reads that count in some splits of one file begin, and their read groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// One for each contig, ascending.
    spans: Vec<Span>,
    /// The [hashes](Footprint::group) of the groups' IDs.
    pub groups: BTreeSet<u32>,
}

impl Footprint {
    /// Stands for the read groups of a file that has too many to list.
    pub const ANY_GROUP: u32 = 0;

    /// What stands for a read group's ID. That of reads without a group is empty.
    pub fn group(id: &[u8]) -> u32 {
        xxh3_64(id) as u32 | 1
    }

    /// Whether it has no reads, as when an earlier release has mapped the file.
    pub fn is_absent(&self) -> bool {
        self.spans.is_empty()
    }

    /// Notes that a read begins here.
    #[inline]
    pub fn add(&mut self, place: ReadPlace) {
        let slot = |place: &ReadPlace| place.contig.min(MAX_SPANS - 1);
        match self.spans.binary_search_by_key(&slot(&place), |[first, _]| slot(first)) {
            Ok(at) => {
                let [first, last] = self.spans[at];
                self.spans[at] = [first.min(place), last.max(place)];
            }
            Err(at) => self.spans.insert(at, [place; 2]),
        }
    }

    /// Adds that of other splits of the file.
    pub(crate) fn absorb(&mut self, other: &Footprint) {
        other.spans.as_flattened().iter().for_each(|place| self.add(*place));
        self.groups.extend(&other.groups);
    }

    fn spans(&self) -> &[Span] {
        if self.is_absent() { &[EVERYWHERE] } else { &self.spans }
    }

    fn may_have(&self, group: u32) -> bool {
        self.is_absent() || [group, Footprint::ANY_GROUP].iter().any(|it| self.groups.contains(it))
    }
}

/// Files that may have reads in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspects {
    /// Their numbers, ascending.
    pub files: Vec<u32>,
    /// Where such reads would begin, ascending.
    pub places: Vec<Span>,
}

impl Suspects {
    /// Among some files, each with its number, those that give one sample reads of one read group in the same places.
    /// One of any two must be new.
    pub fn among(files: &[(u32, &FileReads)], is_new: impl Fn(u32) -> bool) -> Vec<Suspects> {
        let mut by_owner = HashMap::<u64, Vec<usize>>::new();
        for (at, (_, reads)) in files.iter().enumerate() {
            reads.sample.owners().for_each(|owner| by_owner.entry(owner).or_default().push(at));
        }
        let mut alike = BTreeSet::new();
        for own in BTreeSet::from_iter(by_owner.into_values().filter(|own| own.len() > 1)) {
            let mut by_group = BTreeMap::<u32, Vec<usize>>::new();
            let mut vague = Vec::new();
            for at in own {
                let footprint = &files[at].1.footprint;
                footprint.groups.iter().for_each(|it| by_group.entry(*it).or_default().push(at));
                vague.extend(footprint.may_have(Footprint::ANY_GROUP).then_some(at));
            }
            let with_vague = |all: Vec<usize>| BTreeSet::from_iter([all, vague.clone()].concat());
            alike.extend(by_group.into_values().map(with_vague).filter(|all| all.len() > 1));
        }
        let nominated = alike.into_iter().filter_map(|all| {
            Suspects::of(Vec::from_iter(all.into_iter().map(|at| files[at])), &is_new)
        });
        BTreeSet::from_iter(nominated).into_iter().collect()
    }

    /// Those of some files of one sample and one read group whose places overlap.
    fn of(mut files: Vec<(u32, &FileReads)>, is_new: &dyn Fn(u32) -> bool) -> Option<Suspects> {
        let mut edges = Vec::new();
        for (number, reads) in &files {
            let (spans, is_new) = (reads.footprint.spans().iter(), is_new(*number));
            edges
                .extend(spans.flat_map(|span| [(span[0], false, is_new), (span[1], true, is_new)]));
        }
        edges.sort_unstable();
        let (mut open, mut open_new, mut start, mut places) = (0, 0, None, Vec::new());
        for (place, is_end, is_new) in edges {
            let step = if is_end { -1 } else { 1 };
            open += step;
            open_new += step * i32::from(is_new);
            match open > 1 && open_new > 0 {
                true => _ = start.get_or_insert(place),
                false => places.extend(start.take().map(|start| [start, place])),
            }
        }
        files.retain(|(_, reads)| reads.footprint.spans().iter().any(|it| meets(&places, it)));
        let are_large = files.iter().all(|(_, reads)| reads.sample.totals.records > MANY_READS);
        let sketches = Vec::from_iter(files.iter().map(|(_, reads)| &reads.sketch));
        if files.is_empty() || are_large && are_independent(&sketches) {
            return None;
        }
        let numbers = BTreeSet::from_iter(files.iter().map(|(number, _)| *number));
        Some(Suspects { files: numbers.into_iter().collect(), places })
    }

    /// Makes them take few bytes, at the price of listing more reads.
    pub fn widen(&mut self) {
        self.places = vec![EVERYWHERE];
    }
}

/// Whether a span has a place in common with any of these, which ascend.
pub(super) fn meets(places: &[Span], [first, last]: &Span) -> bool {
    places
        .get(places.partition_point(|[_, end]| end < first))
        .is_some_and(|[start, _]| start <= last)
}
