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
const MAX_CODE_BITS: u32 = 15;

/// Where the part for distances begins.
pub const DISTANCES: u32 = 1 << SYMBOL_BITS;
/// An entry that leads only to itself. A lane waits there after the end of a block.
pub const ENDED: u32 = DISTANCES + (1 << DISTANCE_BITS);
/// The same, after a symbol that no stream may use.
pub const INVALID: u32 = ENDED + 1;
/// The parts for longer codes follow. By zlib's `enough`, two complete codes need less than this.
pub const ENTRIES: usize = 1328;

pub type Table = [u32; ENTRIES];

/// The fields of an entry, by their lowest bits. The first five bits say how many bits it consumes.
pub mod entry {
    /// Four bits: how many of those are the code. The rest are a number to add to the base.
    pub const CODE_BITS: u32 = 5;
    /// Four bits: how many bits fewer than `SYMBOL_BITS` index the next part.
    pub const NARROWING: u32 = 9;
    /// The value is a match's length less one, and its distance comes next.
    pub const IS_LENGTH: u32 = 14;
    /// The value is where the next part begins.
    pub const IS_LINK: u32 = 15;
    /// Sixteen bits. Without either flag, the value is a literal, or a distance less one.
    pub const BASE: u32 = 16;
}

/// What each bit of a code adds to its entry.
const PER_CODE_BIT: u32 = 1 | 1 << entry::CODE_BITS;

const fn link(part: u32, index_bits: u32) -> u32 {
    part << entry::BASE | 1 << entry::IS_LINK | (SYMBOL_BITS - index_bits) << entry::NARROWING
}

/// Lengths and distances are coded like floats: a symbol has the exponent and `precision` bits.
const fn number(symbol: u32, precision: u32) -> u32 {
    let extra_bits = (symbol >> precision).saturating_sub(1);
    (symbol - (extra_bits << precision)) << extra_bits << entry::BASE | extra_bits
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

const LENGTH: u32 = 1 << entry::IS_LENGTH | (SYMBOL_BITS - DISTANCE_BITS) << entry::NARROWING;
static SYMBOL_MEANINGS: [u32; 288] = tabulate!(|symbol| match symbol {
    0..256 => symbol << entry::BASE,
    256 => link(ENDED, 0),
    257..285 => LENGTH + number(symbol - 257, 2) + (2 << entry::BASE),
    285 => LENGTH + (257 << entry::BASE),
    _ => link(INVALID, 0),
}; 288);
static DISTANCE_MEANINGS: [u32; 32] =
    tabulate!(|symbol| if symbol < 30 { number(symbol, 1) } else { link(INVALID, 0) }; 32);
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
    table
}

/// Fills in tables.
pub struct TableBuilder {
    /// The symbols that have codes of each length.
    symbols: [[u16; 288]; 16],
    /// The first entry that no part has taken.
    free: usize,
}

impl TableBuilder {
    pub fn new() -> TableBuilder {
        TableBuilder { symbols: [[0; _]; _], free: 0 }
    }

    /// Fills in the table of a block with the fixed codes.
    pub fn fixed(&mut self, table: &mut Table) -> Option<()> {
        let mut lengths = [8; 288];
        lengths[144..256].fill(9);
        lengths[256..280].fill(7);
        self.add_codes(table, &lengths, &[5; 32])
    }

    /// Reads the codes of a block that has its own, and fills in their table.
    pub fn dynamic(&mut self, bits: &mut Bits<'_>, table: &mut Table) -> Option<()> {
        const ORDER: [u8; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
        let (symbols, distances) = (257 + bits.take(5), 1 + bits.take(5));
        if symbols > 286 || distances > 30 {
            return None;
        }
        let mut length_code = [0; ORDER.len()];
        for &symbol in &ORDER[..4 + bits.take(4)] {
            length_code[usize::from(symbol)] = bits.take(3) as u8;
        }
        self.add_code::<LENGTH_CODE_BITS>(table, 0, &length_code, &SYMBOL_MEANINGS)?;

        let (mut lengths, mut count, wanted) = ([0; 286 + 30 + 8], 0, symbols + distances);
        while count < wanted {
            let (mut word, refill_at) = (bits.peek(), bits.position + 57 - LENGTH_CODE_BITS);
            while count < wanted && bits.position <= refill_at {
                let found = table[word as usize % (1 << LENGTH_CODE_BITS)];
                word >>= found % 32;
                bits.position += found % 32;
                let (length, times) = match found >> entry::BASE {
                    length @ ..16 => {
                        lengths[count] = length as u8;
                        count += 1;
                        continue;
                    }
                    16 => (lengths[count.checked_sub(1)?], 3 + bits.take(2)),
                    17 => (0, 3 + bits.take(3)),
                    _ => (0, 11 + bits.take(7)),
                };
                // Only zeros come in longer runs, and all that lies ahead is kept zero.
                lengths[count..count + 8].fill(length);
                count += times;
                lengths.get_mut(count..count + 8)?.fill(0);
                break;
            }
        }
        if count > wanted {
            return None;
        }
        self.add_codes(table, &lengths[..symbols], &lengths[symbols..wanted])
    }

    fn add_codes(&mut self, table: &mut Table, symbols: &[u8], distances: &[u8]) -> Option<()> {
        self.free = INVALID as usize + 1;
        self.add_code::<SYMBOL_BITS>(table, 0, symbols, &SYMBOL_MEANINGS)?;
        self.add_code::<DISTANCE_BITS>(table, DISTANCES as usize, distances, &DISTANCE_MEANINGS)
    }

    /// Fills in the part that begins at `first` and is indexed by `BITS` bits, and further parts for
    /// the codes that are longer. Fails unless the code is complete.
    fn add_code<const BITS: u32>(
        &mut self,
        table: &mut Table,
        first: usize,
        lengths: &[u8],
        meanings: &[u32],
    ) -> Option<()> {
        let mut counts = [0; 16];
        for (symbol, length) in lengths.iter().enumerate() {
            let length = usize::from(length % 16);
            self.symbols[length][counts[length]] = symbol as u16;
            counts[length] += 1;
        }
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
                part[index(code)] = meanings[usize::from(symbol)] + length * PER_CODE_BIT;
                code += share(length);
            }
        }

        // From the last code down, so that the first one in each part is its longest.
        let (mut code, mut part) = (share(0), self.free..self.free);
        for rest in (1..MAX_CODE_BITS - BITS + 1).rev() {
            for &symbol in with_length(BITS + rest).iter().rev() {
                if code % share(BITS) == 0 {
                    part = part.end..part.end + (1 << rest);
                    table[first + index(code - share(BITS))] =
                        link(part.start as u32, rest) + BITS * PER_CODE_BIT;
                }
                code -= share(BITS + rest);
                let mut place = part.start + index(code << BITS);
                while place < part.end {
                    *table.get_mut(place)? = meanings[usize::from(symbol)] + rest * PER_CODE_BIT;
                    place += 1 << rest;
                }
            }
        }
        self.free = part.end;
        Some(())
    }
}
