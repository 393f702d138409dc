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

const VALUES: usize = 512;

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

    /// The values that have been decoded ahead, equally many of each of these columns.
    #[inline(always)]
    pub fn waiting<const N: usize>(&self, columns: [usize; N]) -> [&[i32]; N] {
        let count = VALUES - columns.iter().fold(0, |last, column| self.next[*column].max(last));
        let mut waiting = [&[][..]; N];
        for (values, column) in waiting.iter_mut().zip(columns) {
            *values = &self.values[column][self.next[column]..][..count];
        }
        waiting
    }

    /// Takes so many of the values that are [waiting](Columns::waiting).
    #[inline(always)]
    pub fn skip<const N: usize>(&mut self, columns: [usize; N], count: usize) {
        columns.into_iter().for_each(|column| self.next[column] += count);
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
            let count = if has_bytes { bytes(stream, values) } else { integers(stream, values) };
            self.next[column] = VALUES - count;
            if count < VALUES {
                values.copy_within(..count, VALUES - count);
            }
        }
        Some(value)
    }
}

/// Fills as many of `values` as the stream has, and returns their number.
fn bytes(stream: &mut Cursor<'_>, values: &mut [i32; VALUES]) -> usize {
    let bytes = stream.bytes(stream.0.len().min(VALUES)).unwrap_or_default();
    values.iter_mut().zip(bytes).for_each(|(value, byte)| *value = i32::from(*byte));
    bytes.len()
}

/// The same for integers.
fn integers(stream: &mut Cursor<'_>, values: &mut [i32; VALUES]) -> usize {
    if stream.0[..stream.0.len().min(VALUES)].is_ascii() {
        return bytes(stream, values);
    }
    let (mut rest, mut count) = (*stream, 0);
    for value in values {
        // Whether an integer has one byte or two is hard to predict.
        if let [first @ ..0xc0, second, ..] = *rest.0 {
            rest.0 = &rest.0[1 + usize::from(first >> 7)..];
            let long = i32::from(u16::from_be_bytes([first, second]) & 0x3fff);
            *value = std::hint::select_unpredictable(first < 0x80, first.into(), long);
        } else {
            let mut after = rest;
            let Some(integer) = after.itf8() else { break };
            (*value, rest) = (integer, after);
        }
        count += 1;
    }
    *stream = rest;
    count
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn integers_are_the_same_together_as_one_at_a_time(
        stream in proptest::collection::vec(proptest::num::u8::ANY, 0..3 * VALUES),
        mask in proptest::sample::select(&[0x7f_u8, 0xbf, 0xff][..]),
    ) {
        let stream = Vec::from_iter(stream.iter().map(|byte| byte & mask));
        let (mut together, mut alone, mut values) = (Cursor(&stream), Cursor(&stream), [0; VALUES]);
        let count = integers(&mut together, &mut values);
        assert!(values[..count].iter().all(|value| alone.itf8() == Some(*value)));
        assert_eq!(together.0, alone.0);
        assert!(count == VALUES || alone.itf8().is_none());
    }
}
