//! What the inflater needs of a processor's vectors, so that its logic is written once.

/// Lanes of 32 bits. In a *mask*, each lane is all ones or zero.
pub trait Vector: Copy {
    const LANES: usize;

    fn splat(value: u32) -> Self;
    fn load(values: &[u32]) -> Self;
    fn store(self, values: &mut [u32]);
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn signed_min(self, other: Self) -> Self;
    /// A mask of the lanes that are greater, as signed numbers.
    fn exceeds(self, other: Self) -> Self;
    /// Chooses by this mask.
    fn select(self, if_set: Self, if_clear: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn and_not(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn shift_right(self, counts: Self) -> Self;
    /// Shifts right, and fills up with the low bits of `above`. These two take counts under 32, and 32 less each of those.
    fn shift_right_from(self, above: Self, counts: [Self; 2]) -> Self;
    /// So many of the highest bits.
    fn top_bits(self, counts: [Self; 2]) -> Self;
    /// The entries at these indexes. An index that is too large gives the last one.
    fn look_up(self, entries: &[u32]) -> Self;
    /// The low and high halves of the eight bytes at these offsets, or else of the last eight.
    fn read_words(self, bytes: &[u8]) -> [Self; 2];
    /// Fills a vector's worth of `values` with some of its lanes, beginning with those of the mask.
    /// Returns how many those are.
    fn store_only(self, mask: Self, values: &mut [u32]) -> usize;
}
