//! Reads the header of a DEFLATE block (RFC 1951), and turns its Huffman codes into a table.
//!
//! The table is a state machine. Each [entry] says how many bits to consume, what they mean, and in
//! which part of the table to look next. Only complete codes are accepted, which is stricter than
//! any library.

/// So many bits index the first part of the table, which has literals and lengths.
pub const SYMBOL_BITS: u32 = 9;
const DISTANCE_BITS: u32 = 7;
/// The longest code of a code length.
const LENGTH_CODE_BITS: u32 = 7;
const LENGTHS_PER_WORD: usize = 57 / LENGTH_CODE_BITS as usize;
const MAX_CODE_BITS: u32 = 15;

/// Where the part for distances begins.
pub const DISTANCES: u32 = 1 << SYMBOL_BITS;
/// An entry that leads only to itself. A lane waits there after the end of a block.
pub const ENDED: u32 = DISTANCES + (1 << DISTANCE_BITS);
/// The same, after a symbol that no stream may use.
pub const INVALID: u32 = ENDED + 1;
/// The same, for a lane that has no stream.
pub const IDLE: u32 = ENDED + 2;
/// Where the parts for longer codes begin.
const LONG_CODES: usize = IDLE as usize + 1;
/// A block whose codes need more room is given up.
pub const ENTRIES: usize = 1328;

pub type Table = [u32; ENTRIES];

/// The layout of an entry. Its lowest five bits say how many bits it consumes. Its *value* is its
/// base plus the number in the last few of those. Its highest two bits say what the value is.
pub mod entry {
    /// From this bit on, five say how many bits that number has.
    pub const EXTRA_BITS: u32 = 5;
    /// From this bit on, four say how many bits fewer than `SYMBOL_BITS` index the next part.
    pub const NARROWING: u32 = 10;
    /// From this bit on, fifteen are the base.
    pub const BASE: u32 = 15;

    /// The value is where the next part begins.
    pub const LINK: u32 = 0;
    pub const LENGTH: u32 = 1 << 30;
    pub const LITERAL: u32 = 2 << 30;
    pub const DISTANCE: u32 = 3 << 30;
}

const fn link(part: u32, index_bits: u32) -> u32 {
    entry::LINK | part << entry::BASE | (SYMBOL_BITS - index_bits) << entry::NARROWING
}

/// Lengths and distances are coded like floats: a symbol has the exponent and `precision` bits.
const fn number(symbol: u32, precision: u32, least: u32) -> u32 {
    let extra_bits = (symbol >> precision).saturating_sub(1);
    let base = least + ((symbol - (extra_bits << precision)) << extra_bits);
    base << entry::BASE | extra_bits << entry::EXTRA_BITS | extra_bits
}

/// An array that is computed as the program is compiled.
macro_rules! tabulate {
    (|$index:ident| $value:expr; $length:expr) => {{
        let (mut values, mut $index) = ([0; $length], 0u32);
        while ($index as usize) < values.len() {
            values[$index as usize] = $value;
            $index += 1;
        }
        values
    }};
}

const LENGTH: u32 = entry::LENGTH | (SYMBOL_BITS - DISTANCE_BITS) << entry::NARROWING;
/// Each symbol's entry, but for the bits of its code.
static SYMBOL_MEANINGS: [u32; 288] = tabulate!(|symbol| match symbol {
    0..256 => entry::LITERAL | symbol << entry::BASE,
    256 => link(ENDED, 0),
    257..285 => LENGTH | number(symbol - 257, 2, 3),
    285 => LENGTH | 258 << entry::BASE,
    _ => link(INVALID, 0),
}; 288);
static DISTANCE_MEANINGS: [u32; 32] = tabulate!(|symbol| match symbol {
    0..30 => entry::DISTANCE | number(symbol, 1, 1),
    _ => link(INVALID, 0),
}; 32);
/// Codes are written with their first bit lowest.
static REVERSED: [u16; 1 << SYMBOL_BITS] =
    tabulate!(|code| (code.reverse_bits() >> (32 - SYMBOL_BITS)) as u16; 1 << SYMBOL_BITS);

/// Reads bits, the least significant first. In the last seven bytes and beyond, it finds zeros.
pub struct Bits<'a> {
    pub bytes: &'a [u8],
    pub position: u32,
}

impl Bits<'_> {
    /// At least the next 57 bits.
    pub fn peek(&self) -> u64 {
        let word = self.bytes.get(self.position as usize / 8..).and_then(<[u8]>::first_chunk);
        word.map_or(0, |word| u64::from_le_bytes(*word) >> (self.position % 8))
    }

    pub fn take(&mut self, count: u32) -> usize {
        let value = self.peek() & ((1 << count) - 1);
        self.position += count;
        value as usize
    }
}

/// A table that has only the entries where lanes wait.
pub fn empty_table() -> Table {
    let mut table = [link(INVALID, 0); ENTRIES];
    table[ENDED as usize] = link(ENDED, 0);
    table[IDLE as usize] = link(IDLE, 0);
    table
}

/// A canonical Huffman code.
struct Code {
    /// The symbols whose codes have each length, in order, and how many they are.
    symbols: [[u16; 288]; 16],
    counts: [usize; 16],
}

/// Fills in tables.
pub struct TableBuilder {
    symbols: Code,
    distances: Code,
}

impl TableBuilder {
    pub fn new() -> TableBuilder {
        TableBuilder { symbols: Code::EMPTY, distances: Code::EMPTY }
    }

    /// Fills in the table of a block with the fixed codes.
    pub fn fixed(&mut self, table: &mut Table) -> Option<()> {
        let mut lengths = [8; 288];
        lengths[144..256].fill(9);
        lengths[256..280].fill(7);
        self.symbols.set(&lengths);
        self.distances.set(&[5; 32]);
        self.fill(table)
    }

    /// Reads the codes of a block that has its own, and fills in their table.
    pub fn dynamic(&mut self, bits: &mut Bits<'_>, table: &mut Table) -> Option<()> {
        const ORDER: [u8; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
        let (symbols, distances) = (257 + bits.take(5), 1 + bits.take(5));
        if symbols > 286 || distances > 30 {
            return None;
        }
        // The lengths have a code of their own, which borrows the place of the symbols' code.
        let mut lengths = [0; ORDER.len()];
        for &symbol in &ORDER[..4 + bits.take(4)] {
            lengths[usize::from(symbol)] = bits.take(3) as u8;
        }
        self.symbols.set(&lengths);
        self.symbols.fill::<LENGTH_CODE_BITS>(table, 0, LONG_CODES, &SYMBOL_MEANINGS)?;
        self.symbols.set(&[]);
        self.distances.set(&[]);

        let mut add = |number: usize, length| match number.checked_sub(symbols) {
            None => self.symbols.add(number, length),
            Some(distance) => self.distances.add(distance, length),
        };
        let (mut last, mut count, wanted) = (0, 0, symbols + distances);
        while count < wanted {
            let (mut word, refill_at) = (bits.peek(), wanted.min(count + LENGTHS_PER_WORD));
            while count < refill_at {
                let found = table[word as usize % (1 << LENGTH_CODE_BITS)];
                word >>= found % 32;
                bits.position += found % 32;
                let times;
                (last, times) = match (found >> entry::BASE) as u8 {
                    length @ ..16 => {
                        add(count, length);
                        (last, count) = (length, count + 1);
                        continue;
                    }
                    16 if count == 0 => return None,
                    16 => (last, 3 + bits.take(2)),
                    17 => (0, 3 + bits.take(3)),
                    _ => (0, 11 + bits.take(7)),
                };
                if count + times > wanted {
                    return None;
                }
                if last > 0 {
                    (count..count + times).for_each(|number| add(number, last));
                }
                count += times;
                break;
            }
        }
        self.fill(table)
    }

    fn fill(&self, table: &mut Table) -> Option<()> {
        let free = self.symbols.fill::<SYMBOL_BITS>(table, 0, LONG_CODES, &SYMBOL_MEANINGS)?;
        self.distances.fill::<DISTANCE_BITS>(
            table,
            DISTANCES as usize,
            free,
            &DISTANCE_MEANINGS,
        )?;
        Some(())
    }
}

impl Code {
    const EMPTY: Code = Code { symbols: [[0; _]; _], counts: [0; _] };

    fn set(&mut self, lengths: &[u8]) {
        self.counts = [0; _];
        lengths.iter().enumerate().for_each(|(symbol, length)| self.add(symbol, *length));
    }

    #[inline]
    fn add(&mut self, symbol: usize, length: u8) {
        let count = &mut self.counts[usize::from(length)];
        self.symbols[usize::from(length)][*count] = symbol as u16;
        *count += 1;
    }

    /// Fills in the part that begins at `first` and is indexed by `BITS` bits, and parts from `free`
    /// on for the codes that are longer. Returns where those end, if the code is complete.
    fn fill<const BITS: u32>(
        &self,
        table: &mut Table,
        first: usize,
        free: usize,
        meanings: &[u32],
    ) -> Option<usize> {
        let counts = &self.counts;
        let with_length = |length: u32| &self.symbols[length as usize][..counts[length as usize]];
        // A code is a binary fraction, counted here in units of the longest code's share.
        let share = |length: u32| 1usize << (MAX_CODE_BITS - length);
        let index = |code: usize| usize::from(REVERSED[code / share(SYMBOL_BITS) % REVERSED.len()]);
        let shares = (1..MAX_CODE_BITS + 1).map(|length| counts[length as usize] * share(length));
        if shares.sum::<usize>() != share(0) {
            return None;
        }

        let (part, mut code) = (&mut table[first..first + REVERSED.len()], 0);
        for length in 1..BITS + 1 {
            // A shorter code means the same whichever bit follows it.
            if code > 0 {
                part.copy_within(..1 << (length - 1), 1 << (length - 1));
            }
            for &symbol in with_length(length) {
                part[index(code)] = meanings[usize::from(symbol)] + length;
                code += share(length);
            }
        }

        // From the last code down, so that the first one in each part is its longest.
        let (mut code, mut part) = (share(0), free..free);
        for rest in (1..MAX_CODE_BITS - BITS + 1).rev() {
            for &symbol in with_length(BITS + rest).iter().rev() {
                if code % share(BITS) == 0 {
                    part = part.end..part.end + (1 << rest);
                    table[first + index(code - share(BITS))] = link(part.start as u32, rest) + BITS;
                }
                code -= share(BITS + rest);
                let mut place = part.start + index(code << BITS);
                while place < part.end {
                    *table.get_mut(place)? = meanings[usize::from(symbol)] + rest;
                    place += 1 << rest;
                }
            }
        }
        Some(part.end)
    }
}
