//! Undoes what CRAM 3.1 may do before rANS: it packs several bytes into one symbol, and then stores the
//! runs of some symbols by their lengths.

use super::buffers::Buffers;
use super::stream::bitmap_bytes;
use crate::input::cram::vector::Instructions;
use sluice_htscodecs::framing::uint7;

/// How bytes share a symbol.
#[derive(Clone, Copy)]
pub enum Packing {
    None,
    /// Each has so many bits of it, the first the lowest, and those index the list.
    Bits(usize, [u8; 16]),
}

impl Packing {
    pub fn parse(input: &mut &[u8]) -> Option<Packing> {
        let (count, mut bytes) = (usize::from(*input.split_off_first()?), [0; 16]);
        let bits = match count {
            2 => 1,
            3..=4 => 2,
            5..=16 => 4,
            _ => return None,
        };
        bytes[..count].copy_from_slice(input.split_off(..count)?);
        Some(Packing::Bits(bits, bytes))
    }

    pub fn bytes_per_symbol(self) -> usize {
        match self {
            Packing::None => 1,
            Packing::Bits(bits, _) => 8 / bits,
        }
    }

    fn unpack(self, symbol: u8) -> impl DoubleEndedIterator<Item = u8> {
        (0..self.bytes_per_symbol()).map(move |index| match self {
            Packing::None => symbol,
            Packing::Bits(bits, bytes) => {
                bytes[usize::from(symbol >> (index * bits)) % (1 << bits)]
            }
        })
    }
}

/// What rANS has given for a block.
pub struct Symbols<'a> {
    pub ranks: &'a [u8],
    pub alphabet: &'a [u8],
    pub packing: Packing,
    /// The symbols that have runs, and then how often each of them is repeated.
    pub runs: Option<&'a [u8]>,
    /// The size of the block's content.
    pub size: usize,
}

/// Runs are copied so many bytes at a time, and what is too much is then overwritten.
const CHUNK: usize = 64;
/// The bytes that must follow the [`Symbols::ranks`].
pub const SLACK_BYTES: usize = 2 * CHUNK;

impl Symbols<'_> {
    /// The content.
    pub fn expand(&self, cpu: impl Instructions, buffers: &mut Buffers) -> Option<Vec<u8>> {
        let count = self.size;
        let mut symbols = self.undo_runs(cpu, |symbol| symbol, buffers)?;
        let width = self.packing.bytes_per_symbol();
        if width == 1 {
            symbols.truncate(count);
            return Some(symbols);
        }
        let mut bytes = buffers.take(count + 8);
        let mut words = [[0; 8]; 256];
        for &symbol in self.alphabet {
            let word = words[usize::from(symbol)].iter_mut();
            word.zip(self.packing.unpack(symbol)).for_each(|(place, byte)| *place = byte);
        }
        for (index, symbol) in (0..count).step_by(width).zip(&symbols) {
            bytes[index..][..8].copy_from_slice(&words[usize::from(*symbol)]);
        }
        bytes.truncate(count);
        buffers.give(symbols);
        Some(bytes)
    }

    /// A bit for each byte of the content that is under the limit.
    pub fn mark(
        &self,
        cpu: impl Instructions,
        limit: u8,
        buffers: &mut Buffers,
    ) -> Option<Vec<u8>> {
        let add = |marks: u8, byte: u8| marks << 1 | u8::from(byte < limit);
        let marks =
            self.undo_runs(cpu, |symbol| self.packing.unpack(symbol).rev().fold(0, add), buffers)?;
        let mut bitmap = buffers.take(bitmap_bytes(self.size));
        // Each product moves the marks of several bytes side by side into its highest byte.
        cpu.run(
            #[inline(always)]
            || match self.packing.bytes_per_symbol() {
                1 => {
                    let words = bitmap.as_chunks_mut().0;
                    join(
                        &marks,
                        words,
                        #[inline(always)]
                        |marks| (!cpu.below(&marks, 1)).to_le_bytes(),
                    );
                }
                2 => join(&marks, &mut bitmap, |marks| {
                    ((u32::from_le_bytes(marks) & 0x0303_0303).wrapping_mul(0x0104_1040) >> 24)
                        as u8
                }),
                4 => join(&marks, &mut bitmap, |marks| {
                    ((u16::from_le_bytes(marks) & 0x0f0f).wrapping_mul(0x0110) >> 8) as u8
                }),
                _ => join(&marks, &mut bitmap, |[marks]| marks),
            },
        );
        buffers.give(marks);
        Some(bitmap)
    }

    /// A value for each symbol as it was before runs were shortened, and then [`SLACK_BYTES`] others.
    fn undo_runs(
        &self,
        cpu: impl Instructions,
        value: impl Fn(u8) -> u8,
        buffers: &mut Buffers,
    ) -> Option<Vec<u8>> {
        let (mut repeated, mut lengths) = (&[][..], self.runs.unwrap_or_default());
        if self.runs.is_some() {
            let last = usize::from(lengths.split_off_first()?.wrapping_sub(1));
            repeated = lengths.split_off(..=last)?;
        }
        let is_single = ByRank::new(self.alphabet, |symbol| (!repeated.contains(&symbol)).into());
        let (values, size) = (
            ByRank::new(self.alphabet, value),
            self.size.div_ceil(self.packing.bytes_per_symbol()),
        );
        let mut out = buffers.take(size + SLACK_BYTES);
        let written = cpu.run(
            #[inline(always)]
            || repeat(cpu, self.ranks, [&values, &is_single], lengths, &mut out),
        );
        (written? == size).then_some(out)
    }
}

/// Writes the value of each rank, and repeats those that are not single by the next of `lengths`.
/// Returns how many it wrote.
#[inline(always)]
fn repeat(
    cpu: impl Instructions,
    ranks: &[u8],
    [values, is_single]: [&ByRank; 2],
    mut lengths: &[u8],
    out: &mut [u8],
) -> Option<usize> {
    let (mut left, mut chunk) = (ranks.len() - SLACK_BYTES, [0; 2 * CHUNK]);
    // Where the chunk would begin in `out`, if the repeats so far had come before it.
    let mut start = 0;
    for ranks in &ranks.as_chunks().0[..left.div_ceil(CHUNK)] {
        let count = left.min(CHUNK);
        let mut runs = cpu.below(&is_single.look_up(cpu, ranks), 1) & u64::MAX >> (CHUNK - count);
        chunk[..CHUNK].copy_from_slice(&values.look_up(cpu, ranks));
        out.get_mut(start..start + CHUNK)?.copy_from_slice(&chunk[..CHUNK]);
        while runs != 0 {
            let index = runs.trailing_zeros() as usize;
            let (mut filled, rest) = (start + index + 1, &chunk[index + 1..][..CHUNK]);
            start += uint7(&mut lengths)?;
            let end = start + index + 1;
            let room = out.get_mut(..end + CHUNK)?;
            loop {
                room[filled..filled + CHUNK].fill(chunk[index]);
                filled += CHUNK;
                if filled >= end {
                    break;
                }
            }
            room[end..].copy_from_slice(rest);
            runs &= runs - 1;
        }
        (start, left) = (start + count, left - count);
    }
    Some(start)
}

#[inline(always)]
fn join<const N: usize, T>(bytes: &[u8], out: &mut [T], joined: impl Fn([u8; N]) -> T) {
    for (place, bytes) in out.iter_mut().zip(bytes.as_chunks().0) {
        *place = joined(*bytes);
    }
}

/// A byte for each rank.
pub struct ByRank {
    table: [u8; 256],
    last: u8,
}

impl ByRank {
    pub fn new(alphabet: &[u8], value: impl Fn(u8) -> u8) -> ByRank {
        let mut table = [0; 256];
        table.iter_mut().zip(alphabet).for_each(|(place, symbol)| *place = value(*symbol));
        ByRank { table, last: (alphabet.len() - 1) as u8 }
    }

    #[inline(always)]
    fn look_up(&self, cpu: impl Instructions, ranks: &[u8; CHUNK]) -> [u8; CHUNK] {
        cpu.translate(ranks, &self.table, self.last)
    }

    pub fn replace(&self, cpu: impl Instructions, ranks: &mut [u8]) {
        let (chunks, rest) = ranks.as_chunks_mut();
        rest.iter_mut().for_each(|rank| *rank = self.table[usize::from(*rank)]);
        cpu.run(
            #[inline(always)]
            || {
                for chunk in chunks {
                    *chunk = self.look_up(cpu, chunk);
                }
            },
        );
    }
}
