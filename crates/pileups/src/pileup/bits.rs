//! Streams of bits, lowest first, and the two integer codes that pileups use. Neither needs a
//! table, so a pileup of one read is as compact as one of thousands.

/// The most bits that one step can move.
pub const STEP: u32 = 56;

/// One bit for each of eight bytes that are 0 or 1.
#[inline(always)]
pub fn bits_of(bytes: [u8; 8]) -> u8 {
    (u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

/// Appends bits to a vector, which holds more than was written until [`Writer::finish`].
pub struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    /// How many bytes are complete.
    full: usize,
    pending: u64,
    pending_bits: u32,
}

impl<'a> Writer<'a> {
    /// Appends to `bytes`.
    #[inline]
    pub fn new(bytes: &'a mut Vec<u8>) -> Writer<'a> {
        Writer { full: bytes.len(), bytes, pending: 0, pending_bits: 0 }
    }

    /// What `write` writes, which must be at most [`STEP`] bits, and how many those are.
    pub fn record(write: impl FnOnce(&mut Writer<'_>)) -> (u64, u32) {
        let mut bytes = Vec::new();
        let mut out = Writer::new(&mut bytes);
        write(&mut out);
        let bits = 8 * out.full as u32 + out.pending_bits;
        out.finish();
        (Reader::new(&bytes).take(bits), bits)
    }

    /// Lends a copy of the writer to code that is not inlined, so that this one can stay in
    /// registers.
    #[inline(always)]
    pub fn lend(&mut self, write: impl FnOnce(&mut Writer<'_>)) {
        let mut copy = Writer { bytes: self.bytes, ..*self };
        write(&mut copy);
        (self.full, self.pending, self.pending_bits) = (copy.full, copy.pending, copy.pending_bits);
    }

    /// Writes `value`, which fits `bits`, which is at most [`STEP`].
    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.pending_bits;
        self.pending_bits += bits;
        // Storing all eight bytes and keeping the full ones costs less than a branch.
        match self.bytes.get_mut(self.full..self.full + 8) {
            Some(room) => room.copy_from_slice(&self.pending.to_le_bytes()),
            None => grow_and_store(self.bytes, self.full, self.pending),
        }
        self.full += self.pending_bits as usize / 8;
        self.pending >>= self.pending_bits & 56;
        self.pending_bits %= 8;
    }

    /// Writes codes as [`Writer::put`] does, until one has more than [`STEP`] bits. Returns how many it has written. The loop
    /// calls nothing, so all of it stays in registers.
    #[inline(always)]
    pub fn put_while_short(&mut self, codes: impl ExactSizeIterator<Item = (u64, u32)>) -> usize {
        let (count, room) = (codes.len(), self.full + 8 * codes.len() + 8);
        if self.bytes.len() < room {
            self.bytes.resize(room, 0);
        }
        let (mut rest, mut pending, mut pending_bits) =
            (&mut self.bytes[self.full..room], self.pending, self.pending_bits);
        let mut written = count;
        for (number, (code, bits)) in codes.enumerate() {
            if bits > STEP || rest.len() < 8 {
                written = number;
                break;
            }
            pending |= code << pending_bits;
            pending_bits += bits;
            rest[..8].copy_from_slice(&pending.to_le_bytes());
            rest = &mut rest[pending_bits as usize / 8 % 8..];
            pending >>= pending_bits & 56;
            pending_bits %= 8;
        }
        (self.full, self.pending, self.pending_bits) = (room - rest.len(), pending, pending_bits);
        written
    }

    /// A Rice code, for gaps between random events: the low `shift` bits as they are, the rest in
    /// unary.
    #[inline(always)]
    pub fn rice(&mut self, value: u32, shift: u32) {
        let mut zeros = value >> shift;
        while zeros > 32 {
            self.put(0, 32);
            zeros -= 32;
        }
        let low = u64::from(value) & ((1 << shift) - 1);
        self.put((low << 1 | 1) << zeros, zeros + 1 + shift);
    }

    /// Many Rice codes: all of their low bits, and then all of their unary parts. Apart, neither
    /// has to be shifted out before the next can be read.
    #[inline(always)]
    pub fn rices(&mut self, codes: Rices<'_>) {
        let Rices { shift, lows, unary, count, unary_bits } = codes;
        if shift > 0 {
            lows[count..count + 4].fill(0);
            let mut left = count as u32;
            for four in &lows.as_chunks::<4>().0[..count.div_ceil(4)] {
                let [a, b, c, d] = four.map(u64::from);
                self.put(a | b << shift | (c | d << shift) << (2 * shift), left.min(4) * shift);
                left = left.wrapping_sub(4);
            }
        }
        let mut left = unary_bits as u32;
        for step in &unary.as_chunks::<{ STEP as usize }>().0[..left.div_ceil(STEP) as usize] {
            let eights = step.as_chunks().0.iter().rev();
            let word = eights.fold(0, |word, eight| word << 8 | u64::from(bits_of(*eight)));
            self.put(word, left.min(STEP));
            left = left.wrapping_sub(STEP);
        }
        unary[..unary_bits].fill(0);
    }

    /// An exponential Golomb code, for numbers of any size that are mostly below `1 << shift`.
    #[inline(always)]
    pub fn golomb(&mut self, value: u64, shift: u32) {
        if value >= 1 << 24 {
            return self.lend(|out| out.long_golomb(value, shift));
        }
        let biased = value + (1 << shift);
        let (bits, zeros) = (biased.ilog2(), biased.ilog2() - shift);
        self.put(((biased - (1 << bits)) << 1 | 1) << zeros, zeros + 1 + bits);
    }

    #[cold]
    fn long_golomb(&mut self, value: u64, shift: u32) {
        let biased = u128::from(value) + (1 << shift);
        let bits = biased.ilog2();
        self.rice(bits - shift, 0);
        let rest = (biased - (1 << bits)) as u64;
        self.put(rest & 0xffff_ffff, bits.min(32));
        self.put(rest >> 32, bits.saturating_sub(32));
    }

    /// Pads the last byte.
    #[inline(always)]
    pub fn finish(mut self) {
        self.put(0, 7);
        self.bytes.truncate(self.full);
    }
}

#[cold]
fn grow_and_store(bytes: &mut Vec<u8>, at: usize, word: u64) {
    bytes.resize(bytes.capacity().clamp(at + 16, 2 * at + 256), 0);
    bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
}

/// The room in which [`Rices`] are laid out, which serves one list after another.
#[derive(Default)]
pub struct RiceRoom {
    lows: Vec<u16>,
    /// All zero between uses.
    unary: Vec<u8>,
}

impl RiceRoom {
    /// Begins a list of `count` codes, whose unary parts add up to `zeros`. Four low parts must fit
    /// a [`STEP`].
    #[inline(always)]
    pub fn begin(&mut self, shift: u32, count: usize, zeros: usize) -> Rices<'_> {
        let RiceRoom { lows, unary } = self;
        lows.resize(lows.len().max(count + Rices::AT_ONCE), 0);
        unary.resize(unary.len().max(count + zeros + STEP as usize), 0);
        Rices { shift, lows, unary, count: 0, unary_bits: count + zeros }
    }
}

/// A list of Rice codes, with a byte for each bit of their unary parts. Each code is then only stored
/// in its place, and waits for no shift or branch of the one before.
pub struct Rices<'a> {
    shift: u32,
    lows: &'a mut [u16],
    unary: &'a mut [u8],
    count: usize,
    unary_bits: usize,
}

impl Rices<'_> {
    /// Storing more than are needed saves a branch that is hard to predict.
    const AT_ONCE: usize = 8;

    /// Adds a code. `zeros` is the sum of the unary parts so far.
    #[inline(always)]
    pub fn push(&mut self, low: u16, zeros: usize) {
        (self.lows[self.count], self.unary[self.count + zeros]) = (low, 1);
        self.count += 1;
    }

    /// Fills the list with a code for each time that a cell counts. Its low bits and the sum of the
    /// unary parts so far spell the cell's distance from `first`.
    #[inline(always)]
    pub fn set_members(&mut self, cells: &[u16], first: u16, counts: &[u64]) {
        // Most members are holes, whose shift is small. A constant one frees two registers.
        let (lows, unary, column) = (&mut *self.lows, &mut *self.unary, (cells, first, counts));
        self.count = match self.shift {
            0 => lay_out_members(lows, unary, column, || 0),
            1 => lay_out_members(lows, unary, column, || 1),
            shift => lay_out_members(lows, unary, column, move || shift),
        };
    }
}

#[inline(never)]
fn lay_out_members(
    lows: &mut [u16],
    unary: &mut [u8],
    (cells, first, counts): (&[u16], u16, &[u64]),
    shift: impl Fn() -> u32,
) -> usize {
    const ONES: [u8; 2 * Rices::AT_ONCE] = [1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    let mut members = 0u32;
    for (cell, times) in cells.iter().zip(counts) {
        let (member, times) = (u32::from(*cell) - u32::from(first), *times as usize);
        let low = (member & ((1 << shift()) - 1)) as u16;
        let (at, bit) = (members as usize, (members + (member >> shift())) as usize);
        if times > Rices::AT_ONCE {
            std::hint::cold_path();
            lows[at..at + times].fill(low);
            unary[bit..bit + times].fill(1);
        } else {
            if shift() > 0 {
                lows[at..at + Rices::AT_ONCE].fill(low);
            }
            let ones = &ONES[Rices::AT_ONCE - times..][..Rices::AT_ONCE];
            unary[bit..bit + Rices::AT_ONCE].copy_from_slice(ones);
        }
        members += times as u32;
    }
    members as usize
}

/// Reads what a [`Writer`] wrote. Past the end there are only zeros, which end in `None` as codes.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    bytes: &'a [u8],
    at_bit: usize,
}

impl<'a> Reader<'a> {
    /// Begins at the lowest bit of the first byte.
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { bytes, at_bit: 0 }
    }

    /// Past these, all bits read as zeros.
    #[inline]
    pub fn bits_left(&self) -> usize {
        (self.bytes.len() * 8).saturating_sub(self.at_bit)
    }

    /// Passes over so many bits.
    #[inline]
    pub fn skip(&mut self, bits: usize) {
        self.at_bit += bits;
    }

    /// The [`STEP`] bits that begin so far ahead.
    #[inline(always)]
    pub fn peek_at(&self, ahead: usize) -> u64 {
        let at_bit = self.at_bit + ahead;
        let word = match self.bytes.get(at_bit / 8..at_bit / 8 + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("it has eight bytes")),
            None => self.last_word(at_bit / 8),
        };
        word >> (at_bit % 8) & ((1 << STEP) - 1)
    }

    #[cold]
    fn last_word(&self, at: usize) -> u64 {
        let rest = self.bytes.get(at..).unwrap_or_default();
        rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
    }

    #[inline]
    fn peek(&self) -> u64 {
        self.peek_at(0)
    }

    /// Reads a number of at most [`STEP`] bits.
    #[inline]
    pub fn take(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.at_bit += bits as usize;
        value
    }

    /// Reads what [`Writer::rice`] wrote.
    pub fn rice(&mut self, shift: u32) -> Option<u32> {
        let mut zeros = 0u32;
        while self.peek().trailing_zeros() >= STEP {
            (self.bits_left() > 0).then_some(())?;
            self.at_bit += STEP as usize;
            zeros = zeros.checked_add(STEP)?;
        }
        let more = self.peek().trailing_zeros();
        self.at_bit += more as usize + 1;
        Some(zeros.checked_add(more)? << shift | self.take(shift) as u32)
    }

    /// Reads so many codes of [`Writer::rices`]. Visits each one's low bits, and the sum of the
    /// unary parts so far.
    #[inline(always)]
    pub fn rices(
        &mut self,
        shift: u32,
        count: usize,
        mut visit: impl FnMut(usize, usize),
    ) -> Option<()> {
        let lows = *self;
        self.skip(count * shift as usize);
        let (mut index, mut passed, mut end) = (0, 0, 0);
        while index < count {
            (passed < self.bits_left()).then_some(())?;
            let mut ones = self.peek_at(passed);
            while ones != 0 && index < count {
                let low = lows.peek_at(index * shift as usize) as usize & ((1 << shift) - 1);
                end = passed + ones.trailing_zeros() as usize + 1;
                index += 1;
                visit(low, end - index);
                ones &= ones - 1;
            }
            passed += STEP as usize;
        }
        self.skip(end);
        Some(())
    }

    /// Reads what [`Writer::golomb`] wrote.
    #[inline]
    pub fn golomb(&mut self, shift: u32) -> Option<u64> {
        let word = self.peek();
        let (zeros, bits) = (word.trailing_zeros(), word.trailing_zeros() + shift);
        if zeros + 1 + bits > STEP {
            return self.long_golomb(shift);
        }
        self.at_bit += (zeros + 1 + bits) as usize;
        Some((word >> (zeros + 1) & ((1 << bits) - 1)) + (1 << bits) - (1 << shift))
    }

    #[cold]
    fn long_golomb(&mut self, shift: u32) -> Option<u64> {
        let bits = self.rice(0)?.checked_add(shift).filter(|bits| *bits <= 64)?;
        let rest = self.take(bits.min(32)) | self.take(bits.saturating_sub(32)) << 32;
        ((1u128 << bits) + u128::from(rest) - (1 << shift)).try_into().ok()
    }
}
