//! A sparse column of counts, and its code.
//!
//! Reads begin, and bases fail, at nearly random places, so the gaps between occupied cells are geometric and
//! a Rice code comes close to their entropy. Most counts are 1. Those that are not are listed in the same way,
//! as a subset of the occupied cells, so the size grows only with the logarithm of the depth.

use super::bits::{Reader, Writer};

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

    pub fn get(&self, cell: u16) -> u64 {
        self.cells.binary_search(&cell).map_or(0, |index| self.counts[index])
    }

    /// The column that holds the sums of `entries`, which may be in any order.
    pub fn sum(mut entries: Vec<(u16, u64)>) -> Column {
        let mut column = Column::default();
        let span = entries.iter().map(|entry| usize::from(entry.0) + 1).max().unwrap_or(0);
        if entries.len() * CELLS_PER_SORTED_ENTRY > span {
            (column.cells, column.counts) = (vec![0; span], vec![0; span]);
            for (cell, count) in entries {
                column.counts[usize::from(cell)] = count.saturating_add(column.counts[usize::from(cell)]);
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

    pub fn write(&self, out: &mut Writer<'_>) {
        write_set(&self.cells, out);
        if self.cells.is_empty() {
            return;
        }
        let (mut repeated, mut found) = (vec![0; self.counts.len()], 0);
        for (index, count) in self.counts.iter().enumerate() {
            repeated[found] = index as u16;
            found += usize::from(*count > 1);
        }
        repeated.truncate(found);
        write_set(&repeated, out);
        if !repeated.is_empty() {
            let excesses = || repeated.iter().map(|index| self.counts[usize::from(*index)] - 2);
            let width: usize = excesses().map(|excess| (u64::BITS - excess.leading_zeros()) as usize).sum();
            let shift = (width / found).saturating_sub(1).min(15) as u32;
            out.put(shift.into(), 4);
            excesses().for_each(|excess| out.golomb(excess, shift));
        }
    }

    /// Replaces the column with the next one in `bits`.
    pub fn read(&mut self, bits: &mut Reader<'_>) -> Option<()> {
        read_set(bits, &mut self.cells)?;
        self.counts.clear();
        self.counts.resize(self.cells.len(), 1);
        let mut repeated = Vec::new();
        if !self.cells.is_empty() {
            read_set(bits, &mut repeated)?;
        }
        if !repeated.is_empty() {
            let shift = bits.take(4) as u32;
            for index in repeated {
                *self.counts.get_mut(usize::from(index))? = bits.golomb(shift)?.checked_add(2)?;
            }
        }
        Some(())
    }
}

/// The size, the first member, and the gaps. The first stands apart since a split may begin in mid-window.
fn write_set(members: &[u16], out: &mut Writer<'_>) {
    out.golomb(members.len() as u64, 0);
    let Some((&first, &last)) = members.first().zip(members.last()) else { return };
    out.golomb(first.into(), 6);
    let gaps = members.len() as u32 - 1;
    if gaps > 0 {
        // A Rice code is best when its divisor is near the mean gap times ln 2.
        let shift = (u32::from(last - first) * 31 / (32 * gaps)).max(1).ilog2();
        out.put(shift.into(), 4);
        out.rices(shift, members.windows(2).map(|pair| u32::from(pair[1] - pair[0] - 1)));
    }
}

fn read_set(bits: &mut Reader<'_>, members: &mut Vec<u16>) -> Option<()> {
    let size = u16::try_from(bits.golomb(0)?).ok()?;
    members.resize(size.into(), 0);
    let Some((first, rest)) = members.split_first_mut() else { return Some(()) };
    *first = bits.golomb(6)?.try_into().ok()?;
    if !rest.is_empty() {
        let shift = bits.take(4) as u32;
        bits.rices(shift, rest)?;
    }
    let mut member = u32::from(*first);
    for gap in rest {
        member += u32::from(*gap) + 1;
        *gap = member as u16;
    }
    u16::try_from(member).ok().map(drop)
}
