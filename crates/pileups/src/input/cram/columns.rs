//! The values of a slice's data series.
//!
//! Several series may share a block, so in general a value can be read only in its turn. But writers
//! give nearly every series a block of its own, or a constant. Such a series is decoded ahead, many values
//! in one loop, and taking one then costs a load. A value that cannot be decoded fails only in its turn.

use super::compression_header::CompressionHeader;
use super::container::Cursor;
use super::encoding::{Encoding, Streams};
use crate::count::MAX_RUN;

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
    /// Each column's values are waiting from one index up to another.
    next: [usize; NAMES.len()],
    end: [usize; NAMES.len()],
    /// Whether no more of its values can be decoded ahead.
    is_spent: [bool; NAMES.len()],
    values: [[i32; VALUES + MAX_RUN]; NAMES.len()],
}

impl<'a> Columns<'a> {
    pub fn new(compression: &'a CompressionHeader, streams: Streams<'a>) -> Columns<'a> {
        let (next, end, is_spent) = ([0; _], [0; _], [false; _]);
        Columns { compression, streams, next, end, is_spent, values: [[0; _]; _] }
    }

    /// The next value of a [`column()`].
    #[inline(always)]
    pub fn take(&mut self, column: usize) -> Option<i32> {
        if self.next[column] == self.end[column] {
            return self.take_in_turn(column);
        }
        self.next[column] += 1;
        Some(self.values[column][(self.next[column] - 1) % VALUES])
    }

    /// Decodes ahead those of these columns that have fewer than `least` values waiting.
    #[inline(always)]
    pub fn top_up<const N: usize>(&mut self, columns: [usize; N], least: usize) {
        for column in columns {
            if self.end[column] - self.next[column] < least && !self.is_spent[column] {
                self.decode_ahead(column);
            }
        }
    }

    /// How many values each of these columns has waiting, at least.
    #[inline(always)]
    fn count<const N: usize>(&self, columns: [usize; N]) -> usize {
        columns
            .iter()
            .fold(VALUES, |least, column| least.min(self.end[*column] - self.next[*column]))
    }

    /// The values that have been decoded ahead, equally many of each of these columns.
    #[inline(always)]
    pub fn waiting<const N: usize>(&self, columns: [usize; N]) -> [&[i32]; N] {
        let (mut waiting, count) = ([&[][..]; N], self.count(columns));
        for (values, column) in waiting.iter_mut().zip(columns) {
            *values = &self.values[column][self.next[column]..][..count];
        }
        waiting
    }

    /// The same as arrays that vectors can load, and how many values are waiting. Any others mean nothing.
    #[inline(always)]
    pub fn next_values<const N: usize>(
        &self,
        columns: [usize; N],
    ) -> ([&[i32; MAX_RUN]; N], usize) {
        let mut next = [&[0; MAX_RUN]; N];
        for (values, column) in next.iter_mut().zip(columns) {
            *values =
                self.values[column][self.next[column]..].first_chunk().expect("it has a margin");
        }
        (next, self.count(columns))
    }

    /// Takes so many of the values that are [waiting](Columns::waiting).
    #[inline(always)]
    pub fn skip<const N: usize>(&mut self, columns: [usize; N], count: usize) {
        columns.into_iter().for_each(|column| self.next[column] += count);
    }

    /// Returns the next value of a column that has none waiting, and decodes as many more as is safe.
    #[cold]
    #[inline(never)]
    fn take_in_turn(&mut self, column: usize) -> Option<i32> {
        let value = self.decode_one(column)?;
        self.top_up([column], 1);
        Some(value)
    }

    fn decode_one(&mut self, column: usize) -> Option<i32> {
        let encoding = self.compression.series(&NAMES[column]);
        match column >= FIRST_OF_BYTES {
            true => encoding.byte(&mut self.streams).map(i32::from),
            false => encoding.int(&mut self.streams),
        }
    }

    #[cold]
    #[inline(never)]
    fn decode_ahead(&mut self, column: usize) {
        let is_constant = matches!(self.compression.series(&NAMES[column]), Encoding::Constant(_));
        let constant = is_constant.then(|| self.decode_one(column)).flatten();
        let (values, waiting) = (&mut self.values[column], self.next[column]..self.end[column]);
        values.copy_within(waiting.clone(), 0);
        let room = &mut values[waiting.len()..VALUES];
        let count = if let Some(value) = constant {
            room.fill(value);
            room.len()
        } else if let Some(block) = self.compression.own_block(&NAMES[column]) {
            let stream = &mut self.streams.external[block];
            if column >= FIRST_OF_BYTES { bytes(stream, room) } else { integers(stream, room) }
        } else {
            0
        };
        (self.next[column], self.end[column]) = (0, waiting.len() + count);
        self.is_spent[column] = count < room.len();
    }
}

/// Fills as many of `values` as the stream has, and returns their number.
fn bytes(stream: &mut Cursor<'_>, values: &mut [i32]) -> usize {
    let bytes = stream.bytes(stream.0.len().min(values.len())).unwrap_or_default();
    values.iter_mut().zip(bytes).for_each(|(value, byte)| *value = i32::from(*byte));
    bytes.len()
}

/// The same for integers.
fn integers(stream: &mut Cursor<'_>, values: &mut [i32]) -> usize {
    if stream.0[..stream.0.len().min(values.len())].is_ascii() {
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
