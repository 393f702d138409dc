//! A sparse column of counts, and its code.
//!
//! Reads begin, and bases fail, at nearly random places, so the gaps between occupied cells are
//! geometric and a Rice code comes close to their entropy. Most counts are 1. Those that are not
//! are listed in the same way, as a subset of the occupied cells, and so are those over 2, and so
//! on while the subsets keep halving. The counts that remain get a Golomb code, so the size grows
//! only with the logarithm of the depth.
//!
//! Such a code must be read from its start. So a long column of small counts, which is most of a
//! pileup at an ordinary depth, is written as a [`Multiset`] instead.

use super::bits::{Reader, RiceRoom, STEP, Writer};
use super::multiset::Multiset;

/// In the place of a Golomb code's parameter, this says that another subset follows.
const NESTED: u32 = 15;
/// Below this, a subset's size and first member cost more than it saves.
const MIN_TO_NEST: usize = 16;
const MAX_NESTING: u64 = 8;

/// Sorting an entry takes about as long as scanning so many cells.
const CELLS_PER_SORTED_ENTRY: usize = 12;

/// The cells whose count is not zero, ascending, and their counts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Column {
    pub cells: Vec<u16>,
    pub counts: Vec<u64>,
}

impl Column {
    pub fn clear(&mut self) {
        self.cells.clear();
        self.counts.clear();
    }

    pub fn push(&mut self, cell: u16, count: u64) {
        self.cells.push(cell);
        self.counts.push(count);
    }

    pub fn iter(&self) -> impl Iterator<Item = (u16, u64)> {
        self.cells.iter().copied().zip(self.counts.iter().copied())
    }

    /// The column that holds the sums of `entries`, which may be in any order.
    pub fn sum(mut entries: Vec<(u16, u64)>) -> Column {
        let mut column = Column::default();
        let span = entries.iter().map(|entry| usize::from(entry.0) + 1).max().unwrap_or(0);
        if entries.len() * CELLS_PER_SORTED_ENTRY > span {
            (column.cells, column.counts) = (vec![0; span], vec![0; span]);
            for (cell, count) in entries {
                column.counts[usize::from(cell)] =
                    count.saturating_add(column.counts[usize::from(cell)]);
            }
            column.drop_zeros();
            return column;
        }
        // The entries are a few ascending runs, which the stable sort merges.
        entries.sort_by_key(|entry| entry.0);
        for same in entries.chunk_by(|a, b| a.0 == b.0) {
            column.push(same[0].0, same.iter().fold(0, |sum, entry| entry.1.saturating_add(sum)));
        }
        column
    }

    /// Makes the column sparse, given a count for every cell from 0 on and as much room in `cells`.
    fn drop_zeros(&mut self) {
        let mut kept = 0;
        for cell in 0..self.counts.len() {
            let count = self.counts[cell];
            (self.cells[kept], self.counts[kept]) = (cell as u16, count);
            kept += usize::from(count > 0);
        }
        self.cells.truncate(kept);
        self.counts.truncate(kept);
    }

    #[inline(always)]
    pub fn write(&self, room: &mut Room, out: &mut Writer<'_>) {
        match Multiset::shape_of(self) {
            Some(shape) => {
                out.put(1, 1);
                Multiset::write(self, shape, &mut room.rices, out);
            }
            None => {
                out.put(0, 1);
                write_set(&self.cells, &mut room.rices, out);
                write_counts(&self.counts, room, out);
            }
        }
    }

    /// Replaces the column with the next one in `bits`.
    pub fn read(&mut self, bits: &mut Reader<'_>) -> Option<()> {
        if bits.take(1) == 1 {
            return Multiset::open(bits)?.read_into(self, bits);
        }
        self.read_listed(bits)
    }

    /// As [`Column::read`], after the bit which says that it is not a [`Multiset`].
    pub fn read_listed(&mut self, bits: &mut Reader<'_>) -> Option<()> {
        read_set(bits, &mut self.cells)?;
        self.counts.resize(self.cells.len(), 0);
        read_counts(bits, 1, &mut self.counts)
    }
}

/// The encoder's buffers, which serve one column after another.
#[derive(Default)]
pub struct Room {
    rices: RiceRoom,
    places: Vec<u16>,
    greater: Vec<u64>,
    pub(super) ends: Vec<[u32; 2]>,
}

/// Which of the counts are over 1, which of those are over 2, and so on, and then the last of them.
#[inline(always)]
fn write_counts(counts: &[u64], room: &mut Room, out: &mut Writer<'_>) {
    if counts.is_empty() {
        return;
    }
    let Room { rices, places, greater, .. } = room;
    greater.clear();
    // Unlike `any`, a fold is vectorised.
    if counts.iter().fold(0, |bits, count| bits | count) > 1 {
        greater.extend_from_slice(counts);
        places.resize(counts.len(), 0);
    }
    for min_count in 2.. {
        let (counts, places, mut found) = (&mut greater[..], &mut places[..], 0);
        for place in 0..counts.len() {
            let count = counts[place];
            (places[found], counts[found]) = (place as u16, count);
            found += usize::from(count >= min_count);
        }
        greater.truncate(found);
        write_set(&places[..found], rices, out);
        if found == 0 {
            return;
        }
        let halves = || 2 * greater.iter().filter(|count| **count > min_count).count() <= found;
        if found >= MIN_TO_NEST && min_count < MAX_NESTING && halves() {
            out.put(NESTED.into(), 4);
            continue;
        }
        let width_of = |count: &u64| (u64::BITS - (count - min_count).leading_zeros()) as usize;
        let width: usize = greater.iter().map(width_of).sum();
        let shift = ((width / found).saturating_sub(1) as u32).min(NESTED - 1);
        out.put(shift.into(), 4);
        for count in greater {
            out.golomb(*count - min_count, shift);
        }
        return;
    }
}

fn read_counts(bits: &mut Reader<'_>, min_count: u64, counts: &mut [u64]) -> Option<()> {
    counts.fill(min_count);
    let mut places = Vec::new();
    if !counts.is_empty() {
        read_set(bits, &mut places)?;
    }
    if places.is_empty() {
        return Some(());
    }
    let (mut greater, min_count) = (vec![0; places.len()], min_count + 1);
    match bits.take(4) as u32 {
        NESTED if min_count < MAX_NESTING => read_counts(bits, min_count, &mut greater)?,
        shift => {
            for count in &mut greater {
                *count = bits.golomb(shift)?.checked_add(min_count)?;
            }
        }
    }
    for (place, count) in places.into_iter().zip(greater) {
        *counts.get_mut(usize::from(place))? = count;
    }
    Some(())
}

/// The size, the first member, and the gaps. The first stands apart since a split may begin in
/// mid-window.
#[inline(always)]
fn write_set(members: &[u16], room: &mut RiceRoom, out: &mut Writer<'_>) {
    out.golomb(members.len() as u64, 0);
    let Some((&first, &last)) = members.first().zip(members.last()) else { return };
    out.golomb(first.into(), 6);
    let gaps = members.len() as u32 - 1;
    if gaps > 0 {
        // A Rice code is best when its divisor is near the mean gap times ln 2.
        let shift = (u32::from(last - first) * 31 / (32 * gaps)).max(1).ilog2().min(STEP / 4);
        out.put(shift.into(), 4);
        let steps = || members.iter().zip(&members[1..]).map(|(a, b)| u32::from(b - a - 1));
        let all_zeros: u32 = steps().map(|step| step >> shift).sum();
        let (mut codes, mut zeros) = (room.begin(shift, gaps as usize, all_zeros as usize), 0);
        for step in steps() {
            zeros += (step >> shift) as usize;
            codes.push((step & ((1 << shift) - 1)) as u16, zeros);
        }
        out.rices(codes);
    }
}

fn read_set(bits: &mut Reader<'_>, members: &mut Vec<u16>) -> Option<()> {
    let size = u16::try_from(bits.golomb(0)?).ok()?;
    members.resize(size.into(), 0);
    let Some((first, rest)) = members.split_first_mut() else { return Some(()) };
    *first = bits.golomb(6)?.try_into().ok()?;
    if rest.is_empty() {
        return Some(());
    }
    let (shift, mut less_highs, mut member) = (bits.take(4) as u32, usize::from(*first), 0);
    let (gaps, mut unfilled) = (rest.len(), rest.iter_mut());
    bits.rices(shift, gaps, |low, highs| {
        less_highs += low + 1;
        member = less_highs + (highs << shift);
        unfilled.next().into_iter().for_each(|place| *place = member as u16);
    })?;
    u16::try_from(member).ok().map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    /// From crowded to sparse, with counts that thin out fast enough to nest to any depth, and a
    /// few huge ones.
    fn entries() -> impl Strategy<Value = Vec<(u16, u64)>> {
        let count = prop_oneof![
            200 => any::<u32>().prop_map(|bits| 1 + u64::from(bits.trailing_zeros())),
            1 => 1..1u64 << 50,
        ];
        (4..=16u32, prop::collection::vec((any::<u16>(), count), 0..8000)).prop_map(
            |(width, entries)| {
                entries.into_iter().map(|(cell, count)| (cell >> (16 - width), count)).collect()
            },
        )
    }

    proptest! {
        #[test]
        fn a_column_holds_the_sums_of_its_entries_and_survives_its_code(entries in entries()) {
            let mut sums = BTreeMap::new();
            entries.iter().for_each(|(cell, count)| *sums.entry(*cell).or_insert(0) += count);
            let column = Column::sum(entries);
            assert!(column.iter().eq(sums));

            let (mut bytes, mut decoded) = (Vec::new(), Column::default());
            let mut out = Writer::new(&mut bytes);
            column.write(&mut Room::default(), &mut out);
            out.finish();
            let mut bits = Reader::new(&bytes);
            decoded.read(&mut bits).unwrap();
            assert!(decoded == column && bits.bits_left() < 8);
        }
    }
}
