//! What both phases need of a processor's vectors, so that each is written once.

use super::lanes::LANES;

/// Lanes of 32 bits. A shift by 32 or more gives zero.
pub trait Vector: Copy {
    const LANES: usize;
    /// As many vectors as each has lanes.
    type Square: AsRef<[Self]>;

    fn splat(value: u32) -> Self;
    fn load(values: &[u32]) -> Self;
    fn store(self, values: &mut [u32]);
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    /// A mask: all ones in the lanes that are greater, as signed numbers, and zero in the others.
    fn exceeds(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn and_not(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn shift_left(self, counts: Self) -> Self;
    fn shift_right(self, counts: Self) -> Self;
    /// Shifts right by less than 32, and fills up with the low bits of `above`.
    fn shift_in(self, above: Self, counts: Self) -> Self;
    /// All ones in the lanes whose highest bit is set, and zero in the others.
    fn spread_sign(self) -> Self;
    /// The entries at these indexes. An index that is too large gives the last one.
    fn look_up(self, entries: &[u32]) -> Self;
    /// The low and high halves of the eight bytes at these offsets, or else of the last eight.
    fn read_words(self, bytes: &[u8]) -> [Self; 2];
    /// The columns, from `first` on, of a square of the first rows.
    fn columns(rows: &[[u32; LANES]], first: usize) -> Self::Square;
    /// Overwrites a vector's worth of `values`, first with the lanes in which `mask` is not negative.
    /// Returns how many those are.
    fn store_except(self, mask: Self, values: &mut [u32]) -> usize;
    fn store_low_bytes(self, bytes: &mut [u8]);
    /// Each lane's sum with all before it.
    fn running_sums(self) -> Self;
    /// In each lane the value of the one before it, and zero in the first.
    fn previous_lanes(self) -> Self;
    /// The value of the last lane, in all.
    fn last_lane(self) -> Self;
    fn first_lane(self) -> u32;

    /// Chooses by this mask.
    #[inline(always)]
    fn select(self, if_set: Self, if_clear: Self) -> Self {
        if_set.and(self).or(if_clear.and_not(self))
    }
}
