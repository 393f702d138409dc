//! Packs lists of numbers into bits, without loss.
//!
//! What is drawn of a file's reads is mostly hashes, which no compressor shrinks. It crosses the switch with each new file, and
//! for a small one it is as large as the records. journal/first-count.md has the figures. This is a stored format.

/// A gap whose unary part would be this long is written out in full.
const ESCAPE: u32 = 16;
/// So many bits say how many a number has.
const WIDTH_BITS: u32 = 7;

fn width_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

fn lowest_bits(number: u64, bits: u32) -> u64 {
    number & ((1u128 << bits) - 1) as u64
}

/// Writes bits, the lowest first.
#[derive(Default)]
pub struct Packer {
    bytes: Vec<u8>,
    pending: u128,
    pending_bits: u32,
}

impl Packer {
    #[inline]
    fn bits(&mut self, number: u64, bits: u32) {
        self.pending |= u128::from(lowest_bits(number, bits)) << self.pending_bits;
        self.pending_bits += bits;
        if self.pending_bits >= u64::BITS {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            self.pending >>= u64::BITS;
            self.pending_bits -= u64::BITS;
        }
    }

    fn number(&mut self, number: u64) {
        self.bits(width_of(number).into(), WIDTH_BITS);
        self.bits(number, width_of(number));
    }

    /// Each number takes as many bits as their range needs, and so none if all are equal. The reader must know how many they are.
    pub fn column(&mut self, numbers: impl Iterator<Item = u64> + Clone) {
        let Some(least) = numbers.clone().min() else { return };
        let width = width_of(numbers.clone().fold(0, |all, number| all | (number - least)));
        self.number(least);
        self.bits(width.into(), WIDTH_BITS);
        numbers.for_each(|number| self.bits(number - least, width));
    }

    /// Writes how many numbers there are, and Rice codes of their gaps. They may be in any order, but are short only if they ascend.
    pub fn ascending(&mut self, numbers: impl Iterator<Item = u64>) {
        let mut last = 0;
        let gap_to = |number: u64| number.wrapping_sub(std::mem::replace(&mut last, number));
        let gaps = Vec::from_iter(numbers.map(gap_to));
        self.number(gaps.len() as u64);
        if gaps.is_empty() {
            return;
        }
        // A few gaps may be far longer than the others, so their mean would not do.
        let median = *gaps.clone().select_nth_unstable(gaps.len() / 2).1;
        let shift = median.saturating_add(median / 2).max(1).ilog2();
        self.bits(shift.into(), WIDTH_BITS);
        for gap in gaps {
            if gap >> shift < ESCAPE.into() {
                let zeros = (gap >> shift) as u32;
                self.bits(1 << zeros, zeros + 1);
                self.bits(gap, shift);
            } else {
                self.bits(0, ESCAPE);
                self.number(gap);
            }
        }
    }

    /// Writes pairs that ascend, and of which many have the same first number. The second has so many bits, and at most 32.
    pub fn stacks(&mut self, pairs: &[(u64, u32)], bits: u32) {
        let stacks = || pairs.chunk_by(|one, next| one.0 == next.0);
        self.ascending(stacks().map(|stack| stack[0].0));
        self.ascending((0u64..).zip(stacks()).flat_map(|(place, stack)| {
            stack.iter().map(move |(_, second)| place << bits | u64::from(*second))
        }));
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

/// Reads what a [`Packer`] has written. Other bytes may give `None`, but no list that is longer than they have bits.
pub struct Unpacker<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Unpacker<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Unpacker { bytes, position: 0 }
    }

    /// The next 64 bits, with zeros beyond the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = &self.bytes[self.position / 8..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        (u128::from_le_bytes(word) >> (self.position % 8)) as u64
    }

    #[inline]
    fn bits(&mut self, bits: u32) -> Option<u64> {
        let end = self.position + bits as usize;
        let number = (end <= 8 * self.bytes.len()).then(|| lowest_bits(self.peek(), bits))?;
        self.position = end;
        Some(number)
    }

    fn width(&mut self) -> Option<u32> {
        self.bits(WIDTH_BITS).map(|width| width as u32).filter(|width| *width <= u64::BITS)
    }

    fn number(&mut self) -> Option<u64> {
        let width = self.width()?;
        self.bits(width)
    }

    /// Sets one number in each of these items.
    pub fn column<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut set: impl FnMut(T, u64),
    ) -> Option<()> {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return Some(());
        }
        let least = self.number()?;
        let width = self.width()?;
        for item in items {
            set(item, least.checked_add(self.bits(width)?)?);
        }
        Some(())
    }

    pub fn ascending(&mut self) -> Option<Vec<u64>> {
        let count = self.number().filter(|count| *count <= 8 * self.bytes.len() as u64)?;
        let mut numbers = Vec::with_capacity(count as usize);
        if count == 0 {
            return Some(numbers);
        }
        let shift = self.width().filter(|shift| *shift < u64::BITS)?;
        let mut last = 0u64;
        for _ in 0..count {
            let zeros = self.peek().trailing_zeros();
            let gap = if zeros < ESCAPE {
                self.bits(zeros + 1)?;
                u64::from(zeros) << shift | self.bits(shift)?
            } else {
                self.bits(ESCAPE)?;
                self.number()?
            };
            last = last.wrapping_add(gap);
            numbers.push(last);
        }
        Some(numbers)
    }

    pub fn stacks(&mut self, bits: u32) -> Option<Vec<(u64, u32)>> {
        let firsts = self.ascending()?;
        let pair = |number: u64| {
            Some((*firsts.get((number >> bits) as usize)?, lowest_bits(number, bits) as u32))
        };
        self.ascending()?.into_iter().map(pair).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use xxhash_rust::xxh3::xxh3_64;

    /// Up to 40 numbers of one magnitude, and some of any.
    fn numbers(seed: u64) -> Vec<u64> {
        let random = |index: u64| xxh3_64(&(seed << 32 | index).to_le_bytes());
        let number = |index| match random(index) % 16 {
            0 => u64::MAX,
            1 => random(index) >> (random(index + 100) % 64),
            _ => random(index) >> (seed % 64),
        };
        (0..random(1000) % 41).map(number).collect()
    }

    #[test]
    fn any_numbers_come_back_as_they_were() {
        for seed in 0..5000 {
            let mut numbers = numbers(seed);
            if seed % 3 > 0 {
                numbers.sort_unstable();
            }
            let pair = |number: &u64| (number >> 20, (number % (1 << 20)) as u32);
            let pairs = Vec::from_iter(numbers.iter().map(pair));
            let mut packer = Packer::default();
            packer.ascending(numbers.iter().copied());
            packer.column(numbers.iter().copied());
            packer.stacks(&pairs, 20);
            let bytes = packer.finish();

            let mut unpacker = Unpacker::new(&bytes);
            assert_eq!(unpacker.ascending().unwrap(), numbers);
            let mut column = vec![0; numbers.len()];
            unpacker.column(&mut column, |own, number| *own = number).unwrap();
            assert_eq!(column, numbers);
            assert_eq!(unpacker.stacks(20).unwrap(), pairs);
        }
    }

    #[test]
    fn other_bytes_cause_no_panic_and_no_long_list() {
        for seed in 0..20_000 {
            let bytes = Vec::from_iter(numbers(seed).into_iter().flat_map(u64::to_le_bytes));
            let bytes = &bytes[..bytes.len().saturating_sub(seed as usize % 8)];
            let pairs = Unpacker::new(bytes).stacks(24).unwrap_or_default();
            assert!(pairs.len() <= 8 * bytes.len());
            Unpacker::new(bytes).column(0..50, |_, _| {});
        }
    }
}
