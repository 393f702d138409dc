//! Streams of bits, lowest first, and the two integer codes that pileups use. Neither needs a
//! table, so a pileup of one read is as compact as one of thousands.

/// The most bits that one step can move.
pub const STEP: u32 = 56;

/// Appends bits to a vector.
pub struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    pending: u64,
    pending_bits: u32,
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Writer<'a> {
        Writer { bytes, pending: 0, pending_bits: 0 }
    }

    /// Writes `value`, which fits `bits`, which is at most [`STEP`].
    #[inline]
    pub fn put(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.pending_bits;
        self.pending_bits += bits;
        // Storing all eight bytes and keeping the full ones costs less than a branch.
        let (length, full) = (self.bytes.len(), self.pending_bits / 8);
        self.bytes.extend_from_slice(&self.pending.to_le_bytes());
        self.bytes.truncate(length + full as usize);
        self.pending >>= full * 8;
        self.pending_bits %= 8;
    }

    /// A Rice code, for gaps between random events: the low `shift` bits as they are, the rest in
    /// unary.
    #[inline]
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
    /// has to be shifted out before the next can be read. Gathering bits into words first keeps the
    /// state in registers.
    #[inline]
    pub fn rices(&mut self, shift: u32, values: impl Iterator<Item = u32> + Clone) {
        let (mut word, mut used) = (0, 0);
        if shift > 0 {
            for value in values.clone() {
                if used + shift > STEP {
                    self.put(word, used);
                    (word, used) = (0, 0);
                }
                word |= u64::from(value & ((1 << shift) - 1)) << used;
                used += shift;
            }
        }
        for value in values {
            used += value >> shift;
            while used >= STEP {
                self.put(word, STEP);
                (word, used) = (0, used - STEP);
            }
            word |= 1 << used;
            used += 1;
        }
        self.put(word, used);
    }

    /// An exponential Golomb code, for numbers of any size that are mostly below `1 << shift`.
    #[inline]
    pub fn golomb(&mut self, value: u64, shift: u32) {
        if value >= 1 << 24 {
            return self.long_golomb(value, shift);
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
    pub fn finish(mut self) {
        self.put(0, 7);
    }
}

/// Reads what a [`Writer`] wrote. Past the end there are only zeros, which end in `None` as codes.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    bytes: &'a [u8],
    at_bit: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { bytes, at_bit: 0 }
    }

    pub fn bits_left(&self) -> usize {
        (self.bytes.len() * 8).saturating_sub(self.at_bit)
    }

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

    #[inline]
    pub fn take(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.at_bit += bits as usize;
        value
    }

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
