//! The first phase: decodes the Huffman codes of many blocks at once, one in each lane of a vector.
//!
//! In a *step*, every lane looks up one entry of its own [table](super::codes), and may give a
//! [token](super::tokens). Nothing branches on the data. A lane that has reached the end of a DEFLATE
//! block waits in an entry that leads to itself, until the *round* of steps is over.
//!
//! All of this is written once, for any [`Vector`], and is safe code.

use super::codes::{DISTANCES, ENDED, ENTRIES, SYMBOL_BITS, Table, empty_table, entry};
use super::vector::Vector;

/// A lookup takes long, so there are several vectors of lanes, which wait at the same time.
pub const LANES: usize = 32;
/// Three steps consume at most 21, 14 and 20 bits, and eight bytes hold at least 57.
const STEPS_PER_REFILL: usize = 3;
const ROUND_STEPS: usize = 48;
/// A round may write so far past a lane's last token.
pub const ROUND_TOKENS: usize = ROUND_STEPS;

/// What each lane is doing.
#[repr(C, align(64))]
pub struct Lanes {
    /// The place in the input, in bits.
    pub positions: [u32; LANES],
    /// The 32 bits at that place.
    pub bits: [u32; LANES],
    /// The entry of its table to look up next.
    pub entries: [u32; LANES],
    /// The length less one of a match whose distance is yet to come, or zero.
    pub lengths: [u32; LANES],
    /// Where its next token goes.
    pub ends: [usize; LANES],
    /// What each step of a round gave: a token, or all ones.
    steps: [[u32; LANES]; ROUND_STEPS],
    pub tables: [Table; LANES],
}

/// One vector of lanes during a round.
#[derive(Clone, Copy)]
struct Group<V> {
    table: V,
    position: V,
    bits: V,
    /// The bits that follow those.
    reserve: [V; 2],
    entry: V,
    length: V,
}

impl Lanes {
    /// Lanes that all wait.
    pub fn new() -> Box<Lanes> {
        Box::new(Lanes {
            positions: [0; _],
            bits: [0; _],
            entries: [ENDED; _],
            lengths: [0; _],
            ends: [0; _],
            steps: [[0; _]; _],
            tables: [empty_table(); _],
        })
    }

    /// Runs a round in the first `GROUPS` vectors of lanes.
    ///
    /// It has no closures, which would be compiled without the caller's instructions.
    #[inline(always)]
    pub fn round<V: Vector, const GROUPS: usize>(&mut self, input: &[u8], tokens: &mut [u32]) {
        let mut groups = [self.group::<V>(0); GROUPS];
        for (number, group) in groups.iter_mut().enumerate() {
            *group = self.group(number * V::LANES);
        }
        let tables = self.tables.as_flattened();
        for [first, second, third] in self.steps.as_chunks_mut::<STEPS_PER_REFILL>().0 {
            for (number, group) in groups.iter_mut().enumerate() {
                group.refill(input);
                group.step(tables).store(&mut first[number * V::LANES..]);
            }
            for (number, group) in groups.iter_mut().enumerate() {
                group.step(tables).store(&mut second[number * V::LANES..]);
            }
            for (number, group) in groups.iter_mut().enumerate() {
                group.step(tables).store(&mut third[number * V::LANES..]);
            }
        }
        for (number, group) in groups.iter().enumerate() {
            let first = number * V::LANES;
            group.position.store(&mut self.positions[first..]);
            group.bits.store(&mut self.bits[first..]);
            group.entry.store(&mut self.entries[first..]);
            group.length.store(&mut self.lengths[first..]);
        }
        for number in 0..GROUPS {
            let first = number * V::LANES;
            for rows in self.steps.chunks_exact(V::LANES) {
                let (columns, ends) =
                    (V::columns(rows, first), &mut self.ends[first..][..V::LANES]);
                for (column, end) in columns.as_ref().iter().zip(ends) {
                    *end += column.store_except(*column, &mut tokens[*end..]);
                }
            }
        }
    }

    #[inline(always)]
    fn group<V: Vector>(&self, first: usize) -> Group<V> {
        let tables: [u32; LANES] = std::array::from_fn(|lane| (lane * ENTRIES) as u32);
        Group {
            table: V::load(&tables[first..]),
            position: V::load(&self.positions[first..]),
            bits: V::load(&self.bits[first..]),
            reserve: [V::splat(0); 2],
            entry: V::load(&self.entries[first..]),
            length: V::load(&self.lengths[first..]),
        }
    }
}

impl<V: Vector> Group<V> {
    #[inline(always)]
    fn refill(&mut self, input: &[u8]) {
        let [low, high] = self.position.shift_right(V::splat(3)).add(V::splat(4)).read_words(input);
        let within = self.position.and(V::splat(7));
        self.reserve = [low.shift_in(high, within), high.shift_right(within)];
    }

    #[inline(always)]
    fn step(&mut self, tables: &[u32]) -> V {
        let found = self.table.add(self.entry).look_up(tables);
        let used = found.and(V::splat(31));
        let code_bits = found.shift_right(V::splat(entry::CODE_BITS)).and(V::splat(15));
        let narrowing = found.shift_right(V::splat(entry::NARROWING)).and(V::splat(15));
        let is_length = found.shift_left(V::splat(31 - entry::IS_LENGTH)).spread_sign();
        let is_link = found.shift_left(V::splat(31 - entry::IS_LINK)).spread_sign();
        let base = found.shift_right(V::splat(entry::BASE));
        let consumed = self.bits.and_not(V::splat(u32::MAX).shift_left(used));
        let value = base.add(consumed.shift_right(code_bits));

        let [low, high] = self.reserve;
        self.position = self.position.add(used);
        self.bits = self.bits.shift_in(low, used);
        self.reserve = [low.shift_in(high, used), high.shift_right(used)];
        let part = base.and(is_link).or(V::splat(DISTANCES).and(is_length));
        let index = self.bits.and(V::splat((1 << SYMBOL_BITS) - 1).shift_right(narrowing));
        self.entry = part.add(index);

        let token = self.length.shift_left(V::splat(16)).or(value);
        self.length = self.length.and(is_link).or(value.and(is_length));
        token.or(is_length).or(is_link)
    }
}
