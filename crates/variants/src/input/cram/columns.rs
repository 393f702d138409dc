//! The values of a slice's data series.
//!
//! Several series may share a block, so in general a value can be read only in its turn. But writers
//! give nearly every series a block of its own, or a constant. Such a series is decoded ahead, many values
//! in one loop, and taking one then costs a load. A value that cannot be decoded fails only in its turn.

use super::compression_header::CompressionHeader;
use super::container::Cursor;
use super::encoding::{Encoding, Streams};

/// The series that are decoded ahead. The last ones have bytes, and the others integers.
const NAMES: [[u8; 2]; 20] = [
    *b"BF", *b"CF", *b"RI", *b"RL", *b"AP", *b"RG", *b"MF", *b"NS", *b"NP", *b"TS", *b"NF", *b"TL",
    *b"MQ", *b"FN", *b"FP", *b"DL", *b"RS", *b"FC", *b"BS", *b"BA",
];
const FIRST_OF_BYTES: usize = column(b"FC");

const VALUES: usize = 128;

/// The number of a series' column.
pub const fn column(name: &[u8; 2]) -> usize {
    let mut number = 0;
    while u16::from_le_bytes(NAMES[number]) != u16::from_le_bytes(*name) {
        number += 1;
    }
    number
}

pub struct Columns<'a> {
    compression: &'a CompressionHeader,
    pub streams: Streams<'a>,
    /// Each column's values are waiting from this index on.
    next: [usize; NAMES.len()],
    values: [[i32; VALUES]; NAMES.len()],
}

impl<'a> Columns<'a> {
    pub fn new(compression: &'a CompressionHeader, streams: Streams<'a>) -> Columns<'a> {
        Columns { compression, streams, next: [VALUES; _], values: [[0; _]; _] }
    }

    /// The next value of a [`column()`].
    #[inline(always)]
    pub fn take(&mut self, column: usize) -> Option<i32> {
        let Some(&value) = self.values[column].get(self.next[column]) else {
            return self.refill(column);
        };
        self.next[column] += 1;
        Some(value)
    }

    /// Returns the next value, and decodes as many more as is safe.
    #[cold]
    #[inline(never)]
    fn refill(&mut self, column: usize) -> Option<i32> {
        let (encoding, values) =
            (self.compression.series(&NAMES[column]), &mut self.values[column]);
        let has_bytes = column >= FIRST_OF_BYTES;
        let value = match has_bytes {
            true => encoding.byte(&mut self.streams)?.into(),
            false => encoding.int(&mut self.streams)?,
        };
        if let Encoding::Constant(_) = encoding {
            (*values, self.next[column]) = ([value; _], 0);
        } else if let Some(block) = self.compression.own_block(&NAMES[column]) {
            let stream = &mut self.streams.external[block];
            // The last values of a block, which are too few, come one at a time.
            let rest = if has_bytes { bytes(*stream, values) } else { integers(*stream, values) };
            if let Some(rest) = rest {
                (*stream, self.next[column]) = (rest, 0);
            }
        }
        Some(value)
    }
}

/// Fills `values`, and returns the rest of the stream.
#[inline(always)]
fn bytes<'a, const N: usize>(stream: Cursor<'a>, values: &mut [i32; N]) -> Option<Cursor<'a>> {
    let (bytes, rest) = stream.0.split_first_chunk::<N>()?;
    values.iter_mut().zip(bytes).for_each(|(value, byte)| *value = i32::from(*byte));
    Some(Cursor(rest))
}

#[inline(never)]
fn integers<'a>(mut stream: Cursor<'a>, values: &mut [i32; VALUES]) -> Option<Cursor<'a>> {
    if stream.0.first_chunk::<VALUES>()?.is_ascii() {
        return bytes(stream, values);
    }
    (stream.0.len() >= 2 * VALUES).then_some(())?;
    for value in values {
        // Whether an integer has one byte or two is hard to predict.
        *value = match *stream.0 {
            [first @ ..0xc0, second, ..] => {
                stream.0 = &stream.0[1 + usize::from(first >> 7)..];
                let long = i32::from(u16::from_be_bytes([first, second]) & 0x3fff);
                std::hint::select_unpredictable(first < 0x80, first.into(), long)
            }
            _ => stream.itf8()?,
        };
    }
    Some(stream)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn integers_are_the_same_together_as_one_at_a_time(
        stream in proptest::collection::vec(proptest::num::u8::ANY, 5 * VALUES),
        mask in proptest::sample::select(&[0x7f, 0xbf, 0xff][..]),
    ) {
        let stream = Vec::from_iter(stream.iter().map(|byte: &u8| byte & mask as u8));
        let (mut cursor, mut values) = (Cursor(&stream), [0; VALUES]);
        let rest = integers(cursor, &mut values).unwrap();
        assert_eq!(values, [(); VALUES].map(|()| cursor.itf8().unwrap()));
        assert_eq!(rest.0, cursor.0);
    }
}
