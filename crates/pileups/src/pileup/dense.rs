//! Writes a [`Multiset`] straight from a counter for each cell, sixteen cells at a time.
//!
//! At an ordinary depth nearly half of the holes' cells are occupied, and listing them would take longer than all else
//! in a pileup. The bytes are the same either way.

use super::bits::{STEP, Writer};
use super::multiset::Multiset;
use crate::window::WIDTH;

/// The two parts of a multiset's code, for the shifts that dense columns have.
#[derive(Clone, Copy)]
enum Part {
    /// The sizes of buckets of one cell.
    Cells,
    /// The sizes of buckets of two, and which of the two each member is.
    Pairs,
    Lows,
}

impl Part {
    /// The bit that each member of this cell adds, and how many zeros follow them.
    const fn bits_of(self, cell: usize) -> (u64, u32) {
        match self {
            Part::Cells => (1, 1),
            Part::Pairs => (1, cell as u32 % 2),
            Part::Lows => (cell as u64 % 2, 0),
        }
    }

    /// For four counts of three bits each, their code above its length. The length is over a [`STEP`] if the
    /// code does not fit.
    const fn table(self) -> [u32; QUADS] {
        let (mut table, mut quad) = ([0; QUADS], 0);
        while quad < QUADS {
            let (mut code, mut length, mut cell) = (0u64, 0, 0);
            while cell < 4 {
                let (count, (bit, zeros)) = (quad as u32 >> (3 * cell) & 7, self.bits_of(cell));
                code |= (bit * ((1 << count) - 1)) << length;
                (length, cell) = (length + count + zeros, cell + 1);
            }
            table[quad] = if length <= 32 - LENGTH_BITS {
                (code as u32) << LENGTH_BITS | length
            } else {
                STEP + 1
            };
            quad += 1;
        }
        table
    }
}

const QUADS: usize = 1 << 12;
/// The sum of four lengths fits too.
const LENGTH_BITS: u32 = 8;
static TABLES: [[u32; QUADS]; 3] = [Part::Cells.table(), Part::Pairs.table(), Part::Lows.table()];

/// The counts of a track that has two cells a position.
pub type Counters = [u8; 2 * WIDTH as usize];

/// What is known of a column whose code is a multiset with buckets of one or two cells.
#[derive(Clone, Copy)]
pub struct DenseShape {
    /// The multiset's first cell, and its last member.
    first: usize,
    last: usize,
    members: u64,
    shift: u32,
}

impl DenseShape {
    /// That of these counters, if they are of that kind.
    #[inline(always)]
    pub fn of(counters: &Counters) -> Option<DenseShape> {
        let (mut members, mut cells) = (0u32, 0u32);
        // Sums of bytes are vectorised best.
        for chunk in counters.as_chunks::<128>().0 {
            members += chunk.iter().map(|count| u32::from(*count)).sum::<u32>();
            cells += u32::from(chunk.iter().map(|count| (*count).min(1)).sum::<u8>());
        }
        let words = counters.as_chunks::<8>().0;
        let (first, last) = (
            words.iter().position(|word| *word != [0; 8])?,
            words.iter().rposition(|word| *word != [0; 8])?,
        );
        let first = 8 * first + u64::from_le_bytes(words[first]).trailing_zeros() as usize / 8;
        let last = 8 * last + u64::from_le_bytes(words[last]).ilog2() as usize / 8;
        let shift = Multiset::shift_for(cells as usize, members.into(), (last - first) as u64)?;
        (shift <= 1).then_some(DenseShape {
            first: first & !1,
            last,
            members: members.into(),
            shift,
        })
    }
}

#[derive(Clone, Copy)]
pub struct DenseColumn<'a> {
    pub counters: &'a Counters,
    pub shape: DenseShape,
}

impl DenseColumn<'_> {
    /// Writes what [`Column::write`](super::Column::write) would.
    #[inline(always)]
    pub fn write(&self, out: &mut Writer<'_>) {
        let DenseShape { first, last, members, shift } = self.shape;
        let all = &self.counters[first..=last];
        let mut quads = [0u16; WIDTH as usize / 2];
        for (quad, counts) in quads.iter_mut().zip(all.as_chunks().0) {
            let counts = u32::from_le_bytes(*counts);
            let pairs = (counts | counts >> 5) & 0x003f_003f;
            *quad = if counts & 0xf8f8_f8f8 == 0 { pairs | pairs >> 10 } else { u32::MAX } as u16;
        }
        out.put(1, 1);
        Multiset::write_head(members, first as u16, shift, out);
        let parts: &[Part] = if shift == 0 { &[Part::Cells] } else { &[Part::Lows, Part::Pairs] };
        for &part in parts {
            // No zero follows the last member.
            let (sixteens, rest) = all[..all.len() - 1].as_chunks::<16>();
            let (table, mut done) = (&TABLES[part as usize], 0);
            let code_of = |four: &[u16; 4]| {
                // Only the lowest byte of this sum means anything.
                let (mut code, mut bits) = (0, 0u32);
                for quad in four {
                    let entry = table[usize::from(*quad) % QUADS];
                    code |= u64::from(entry >> LENGTH_BITS).wrapping_shl(bits);
                    bits = bits.wrapping_add(entry);
                }
                (code, bits % (1 << LENGTH_BITS))
            };
            loop {
                done += out
                    .put_while_short(quads.as_chunks().0[done..sixteens.len()].iter().map(code_of));
                let Some(counts) = sixteens.get(done) else { break };
                out.lend(|out| write_cells(part, counts, true, out));
                done += 1;
            }
            let rest = &all[all.len() - 1 - rest.len()..];
            out.lend(|out| write_cells(part, rest, false, out));
        }
    }
}

/// Writes some counts one by one. The first is of an even cell.
#[cold]
fn write_cells(part: Part, counts: &[u8], goes_on: bool, out: &mut Writer<'_>) {
    for (cell, count) in counts.iter().enumerate() {
        let ((bit, zeros), mut left) = (part.bits_of(cell), u32::from(*count));
        while left > 0 {
            let members = left.min(STEP);
            out.put(bit * ((1 << members) - 1), members);
            left -= members;
        }
        if goes_on || cell + 1 < counts.len() {
            out.put(0, zeros);
        }
    }
}

#[cfg(test)]
#[test]
fn a_dense_column_gets_the_code_of_the_same_column_in_a_list() {
    use super::{Column, Room};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let mut by_shift = [0; 2];
    for seed in 0..600 {
        let (rng, mut counters): (_, Counters) = (&mut StdRng::seed_from_u64(seed), [0; _]);
        let start = rng.random_range(0..counters.len()) * (seed % 2) as usize;
        let end = counters.len().min(start + rng.random_range(1..2 * counters.len()));
        let density = rng.random_range(0.1..0.6);
        for counter in &mut counters[start..end] {
            *counter = (0..).take_while(|_| rng.random_bool(density)).count() as u8;
        }
        counters[rng.random_range(start..end)] = rng.random();
        let Some(shape) = DenseShape::of(&counters) else { continue };
        by_shift[shape.shift as usize] += 1;
        let entries = (0..).zip(counters.map(u64::from)).filter(|(_, count)| *count > 0);
        let (column, mut found, mut expected) = (Column::sum(entries.collect()), vec![], vec![]);
        let mut out = Writer::new(&mut found);
        DenseColumn { counters: &counters, shape }.write(&mut out);
        out.finish();
        let mut out = Writer::new(&mut expected);
        column.write(&mut Room::default(), &mut out);
        out.finish();
        assert!(found == expected, "{seed}");
    }
    assert!(by_shift.iter().all(|columns| *columns > 50), "{by_shift:?}");
}
