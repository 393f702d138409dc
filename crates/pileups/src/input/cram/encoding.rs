//! The encodings of CRAM's data series, and the streams that their values are read from.

use super::compression_header::CompressionHeader;
use super::container::Cursor;

/// The blocks of a slice, each read from its start.
pub struct Streams<'a> {
    core: &'a [u8],
    core_bits: usize,
    /// In the order of [`CompressionHeader::blocks`].
    pub external: Vec<Cursor<'a>>,
    /// The limit on an array's length. An array of a constant consumes no input, so nothing else
    /// would bound it.
    pub max_bytes: usize,
}

impl<'a> Streams<'a> {
    pub fn new(
        compression: &CompressionHeader,
        core: &'a [u8],
        block: impl Fn(i32) -> Option<&'a [u8]>,
        max_bytes: usize,
    ) -> Self {
        let external =
            compression.blocks.iter().map(|id| Cursor(block(*id).unwrap_or_default())).collect();
        Streams { core, core_bits: 0, external, max_bytes }
    }

    /// Reads up to 32 bits of the core block.
    fn bits(&mut self, count: u32) -> Option<u32> {
        if let Some(word) = self.core.get(self.core_bits / 8..)?.first_chunk() {
            let word = u64::from_be_bytes(*word) << (self.core_bits % 8);
            self.core_bits += count as usize;
            return Some(word.unbounded_shr(64 - count) as u32);
        }
        (0..count).try_fold(0, |value, _| {
            let bit = self.core.get(self.core_bits / 8)? >> (7 - self.core_bits % 8) & 1;
            self.core_bits += 1;
            Some(value << 1 | u32::from(bit))
        })
    }

    /// Reads a unary number: how many bits equal `bit` before the first that differs.
    fn run(&mut self, bit: u32) -> Option<u32> {
        (0..32).find_map(|length| {
            self.bits(1).map_or(Some(None), |next| (next != bit).then_some(Some(length)))
        })?
    }
}

#[derive(Default)]
pub enum Encoding {
    /// The series is not stored, or is stored in a way that CRAM 3 has dropped.
    #[default]
    Absent,
    External(usize),
    /// A Huffman code of one symbol, which takes no bits.
    Constant(i32),
    /// The length, code and value of each symbol, in the order of their codes.
    Huffman(Vec<(u32, u32, i32)>),
    ByteArrayLen(Box<[Encoding; 2]>),
    ByteArrayStop(u8, usize),
    Beta {
        offset: i32,
        bits: u32,
    },
    Subexponential {
        offset: i32,
        bits: u32,
    },
    Gamma {
        offset: i32,
    },
}

impl Encoding {
    /// Parses an encoding, and adds the IDs of the external blocks that it uses to `blocks`.
    pub fn parse(cursor: &mut Cursor<'_>, blocks: &mut Vec<i32>, nested: bool) -> Option<Encoding> {
        let (kind, mut arguments) = (cursor.itf8()?, cursor.length_prefixed()?);
        let mut block = |id: i32| {
            blocks.iter().position(|known| *known == id).unwrap_or_else(|| {
                blocks.push(id);
                blocks.len() - 1
            })
        };
        let width = |bits: i32| u32::try_from(bits).ok().filter(|bits| *bits <= 32);
        Some(match kind {
            1 => Encoding::External(block(arguments.itf8()?)),
            3 => {
                let (values, lengths) = (arguments.itf8_array()?, arguments.itf8_array()?);
                let symbols = lengths
                    .into_iter()
                    .zip(values)
                    .map(|(length, value)| Some((width(length)?, 0, value)));
                let mut symbols: Vec<(u32, u32, i32)> = symbols.collect::<Option<_>>()?;
                symbols.sort_unstable();
                for next in 1..symbols.len() {
                    let (length, code, _) = symbols[next - 1];
                    symbols[next].1 = code.wrapping_add(1).checked_shl(symbols[next].0 - length)?;
                }
                match symbols[..] {
                    [(0, _, value), ..] => Encoding::Constant(value),
                    _ => Encoding::Huffman(symbols),
                }
            }
            4 if !nested => {
                let mut part = || Encoding::parse(&mut arguments, blocks, true);
                Encoding::ByteArrayLen(Box::new([part()?, part()?]))
            }
            5 => Encoding::ByteArrayStop(arguments.byte()?, block(arguments.itf8()?)),
            6 => Encoding::Beta { offset: arguments.itf8()?, bits: width(arguments.itf8()?)? },
            7 => Encoding::Subexponential {
                offset: arguments.itf8()?,
                bits: width(arguments.itf8()?)?,
            },
            9 => Encoding::Gamma { offset: arguments.itf8()? },
            _ => Encoding::Absent,
        })
    }

    /// Whether this takes nothing from the core block, nor from the first `blocks` external ones.
    pub fn avoids(&self, blocks: usize) -> bool {
        match self {
            Encoding::External(block) | Encoding::ByteArrayStop(_, block) => *block >= blocks,
            Encoding::Huffman(symbols) => symbols.is_empty(),
            Encoding::ByteArrayLen(parts) => parts.iter().all(|part| part.avoids(blocks)),
            other => matches!(other, Encoding::Absent | Encoding::Constant(_)),
        }
    }

    /// Adds one to `users` for each time that this takes from one of those external blocks.
    pub fn count_uses(&self, users: &mut [usize]) {
        match self {
            Encoding::External(block) | Encoding::ByteArrayStop(_, block) => {
                users.get_mut(*block).into_iter().for_each(|users| *users += 1)
            }
            Encoding::ByteArrayLen(parts) => parts.iter().for_each(|part| part.count_uses(users)),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn int(&self, streams: &mut Streams<'_>) -> Option<i32> {
        match *self {
            Encoding::External(block) => streams.external[block].itf8(),
            Encoding::Constant(value) => Some(value),
            _ => self.int_from_core(streams),
        }
    }

    #[inline(never)]
    fn int_from_core(&self, streams: &mut Streams<'_>) -> Option<i32> {
        let (value, offset) = match *self {
            Encoding::Huffman(ref symbols) => {
                let (mut bits, mut held) = (0u32, 0);
                for &(length, code, value) in symbols {
                    bits = bits.unbounded_shl(length - held) | streams.bits(length - held)?;
                    held = length;
                    if bits == code {
                        return Some(value);
                    }
                }
                return None;
            }
            Encoding::Beta { offset, bits } => (streams.bits(bits)?, offset),
            Encoding::Subexponential { offset, bits } => match streams.run(1)? {
                0 => (streams.bits(bits)?, offset),
                ones => {
                    (1u32.checked_shl(ones + bits - 1)? | streams.bits(ones + bits - 1)?, offset)
                }
            },
            Encoding::Gamma { offset } => {
                let zeros = streams.run(0)?;
                (1 << zeros | streams.bits(zeros)?, offset)
            }
            _ => return None,
        };
        Some((value as i32).wrapping_sub(offset))
    }

    #[inline(always)]
    pub fn size(&self, streams: &mut Streams<'_>) -> Option<usize> {
        self.int(streams)?.try_into().ok()
    }

    #[inline(always)]
    pub fn byte(&self, streams: &mut Streams<'_>) -> Option<u8> {
        match *self {
            Encoding::External(block) => streams.external[block].byte(),
            _ => self.int(streams).map(|value| value as u8),
        }
    }

    /// Appends `length` values of a series of bytes.
    #[inline]
    pub fn bytes(&self, length: usize, streams: &mut Streams<'_>, out: &mut Vec<u8>) -> Option<()> {
        match *self {
            _ if out.len() + length > streams.max_bytes => return None,
            Encoding::External(block) => {
                out.extend_from_slice(streams.external[block].bytes(length)?)
            }
            _ => (0..length).try_for_each(|_| self.byte(streams).map(|byte| out.push(byte)))?,
        }
        Some(())
    }

    /// Appends one value of a series of arrays, and returns its length.
    pub fn array(&self, streams: &mut Streams<'_>, out: &mut Vec<u8>) -> Option<usize> {
        match self {
            Encoding::ByteArrayLen(parts) => {
                let length = parts[0].size(streams)?;
                parts[1].bytes(length, streams, out).map(|()| length)
            }
            Encoding::ByteArrayStop(stop, block) => {
                let stream = &mut streams.external[*block];
                let length = memchr::memchr(*stop, stream.0)?;
                out.extend_from_slice(&stream.bytes(length + 1)?[..length]);
                Some(length)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// samtools writes none of these codes for more than one symbol, but other writers do.
    #[test]
    fn the_codes_of_the_core_block_give_the_values_of_the_standard() {
        let decode = |encoding: &[u8], bits: &str, values: &[i32]| {
            let encoding = Encoding::parse(&mut Cursor(encoding), &mut Vec::new(), false).unwrap();
            let core = u64::from_str_radix(&format!("{:0<64}", bits.replace(' ', "")), 2)
                .unwrap()
                .to_be_bytes();
            let mut streams =
                Streams { core: &core, core_bits: 0, external: Vec::new(), max_bytes: 0 };
            values
                .iter()
                .for_each(|value| assert_eq!(encoding.int(&mut streams), Some(*value), "{bits}"));
        };
        decode(&[3, 10, 4, 9, 7, 8, 6, 4, 3, 1, 3, 2], "111 0 110 10", &[9, 7, 8, 6]);
        decode(&[6, 2, 1, 3], "000 101", &[-1, 4]);
        decode(&[7, 2, 0, 1], "01 100 101 11001 1110010", &[1, 2, 3, 5, 10]);
        decode(&[9, 1, 1], "1 010 00101", &[0, 1, 4]);
    }
}
