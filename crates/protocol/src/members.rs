//! Sets of the members of a [cohort store](crate::CohortSpec).
//!
//! Members are numbered as they join, and few ever leave. So a set of them is a few ranges, however
//! large the cohort is.

use crate::number_set::number_set;
use std::convert::identity;
use std::ops::Range;

/// A member's number in its store. It is never given out again.
pub type MemberId = u32;

number_set! {
    /// A set of members, as ascending ranges that neither touch nor are empty.
    Members of MemberId as MemberId, "Vec<Range<MemberId>>", identity, identity
}

#[cfg(test)]
#[test]
fn every_pair_of_small_sets_behaves_as_bits_do() {
    let set = |bits: u32| Members::from_iter((0..7).rev().filter(|bit| bits >> bit & 1 == 1));
    for (ours, theirs) in (0..128).flat_map(|ours| (0..128).map(move |theirs| (ours, theirs))) {
        assert_eq!(set(ours).union(&set(theirs)), set(ours | theirs));
        assert_eq!(set(ours).intersection(&set(theirs)), set(ours & theirs));
        assert_eq!(set(ours).difference(&set(theirs)), set(ours & !theirs));
        assert_eq!(set(ours).intersects(&set(theirs)), ours & theirs != 0);
        assert_eq!(set(ours).contains(theirs % 8), ours >> (theirs % 8) & 1 == 1);
        assert_eq!(set(ours).len(), ours.count_ones() as usize);
    }
}
