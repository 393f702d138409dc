//! Sets of the members of a [cohort store](crate::protocol::CohortSpec).

use serde::{Deserialize, Serialize};
use std::ops::Range;

pub type MemberId = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Range<MemberId>>")]
pub struct Members(pub Vec<Range<MemberId>>);

impl Members {
    pub fn len(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, member: MemberId) -> bool {
        self.first_ending_after(member).is_some_and(|range| range.start <= member)
    }

    pub fn intersects(&self, other: &Members) -> bool {
        let overlaps = |ours: &Range<MemberId>| {
            other.first_ending_after(ours.start).is_some_and(|theirs| theirs.start < ours.end)
        };
        self.0.iter().any(overlaps)
    }

    pub fn iter(&self) -> impl Iterator<Item = MemberId> {
        self.0.iter().cloned().flatten()
    }

    pub fn union(&self, other: &Members) -> Members {
        [&self.0[..], &other.0].concat().into()
    }

    pub fn intersection(&self, other: &Members) -> Members {
        self.difference(&self.difference(other))
    }

    pub fn difference(&self, other: &Members) -> Members {
        let mut left = Vec::new();
        for &Range { mut start, end } in &self.0 {
            let gaps = &other.0[other.0.partition_point(|gap| gap.end <= start)..];
            for gap in gaps.iter().take_while(|gap| gap.start < end) {
                left.push(start..gap.start);
                start = gap.end;
            }
            left.push(start..end);
        }
        left.into()
    }

    fn first_ending_after(&self, member: MemberId) -> Option<&Range<MemberId>> {
        self.0.get(self.0.partition_point(|range| range.end <= member))
    }
}

impl From<Vec<Range<MemberId>>> for Members {
    fn from(mut ranges: Vec<Range<MemberId>>) -> Members {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, earlier| {
            let touches = next.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(next.end);
            }
            touches
        });
        ranges.shrink_to_fit();
        Members(ranges)
    }
}

impl From<Range<MemberId>> for Members {
    fn from(range: Range<MemberId>) -> Members {
        Vec::from([range]).into()
    }
}

impl FromIterator<MemberId> for Members {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Members {
        Vec::from_iter(members.into_iter().map(|member| member..member + 1)).into()
    }
}
