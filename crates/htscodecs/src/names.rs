//! Decodes CRAM 3.1's codec for read names. It is written here, since htscodecs trusts the sizes in
//! such a stream, and would hand the streams within it to its decoders unchecked.
//!
//! A name is a row of tokens, such as words and numbers, each of which may refer to the token in the
//! same column of an earlier name. Each column has a stream that gives its tokens' kinds, and a
//! stream for the values of each kind.

use crate::framing::uint7;
use crate::{Codec, Decoder};
use std::ops::Range;

/// The most memory that [`Codec::Names`] takes for each byte of its content.
pub const NAME_BYTES_PER_BYTE: usize =
    STREAM_BYTES_PER_BYTE + size_of::<Token>() + size_of::<Range<u32>>();

/// A name of one digit has two bytes, and takes eleven in the streams.
const STREAM_BYTES_PER_BYTE: usize = 8;
const MAX_COLUMNS: usize = 128;
/// Writing so many bytes, and dropping some again, is faster than writing just a token's.
const SHORT_BYTES: usize = 16;

/// The streams of a column. The first holds kinds, which are the numbers of the others.
const KINDS: u8 = 0;
const WORD: u8 = 1;
const LETTER: u8 = 2;
const PADDED: u8 = 3;
const WIDTH: u8 = 4;
const SAME_NAME: u8 = 5;
const OTHER_NAME: u8 = 6;
const NUMBER: u8 = 7;
const STEP: u8 = 8;
const PADDED_STEP: u8 = 9;
const SAME_TOKEN: u8 = 10;
const NOTHING: u8 = 11;

/// The flags before a stream.
const BEGINS_COLUMN: u8 = 0x80;
const IS_COPY: u8 = 0x40;

#[derive(Clone, Copy)]
enum Token {
    /// These bytes of the content.
    Text { start: u32, end: u32 },
    /// Zeros fill it to this width. Its text begins at `start`.
    Number { value: u32, width: u8, start: u32, length: u8 },
}

/// What has yet to be read of a column's streams.
struct Column<'a> {
    streams: [&'a [u8]; 16],
    /// The next kind, if they have no stream. All but the first are then [`SAME_TOKEN`].
    implied: Option<u8>,
}

/// Appends the names to the empty `out`, each followed by a zero.
pub fn decode(
    decoder: &mut Decoder,
    mut input: &[u8],
    size: usize,
    out: &mut Vec<u8>,
) -> Option<()> {
    let (_size, count) = (word(&mut input)?, word(&mut input)? as usize);
    let codec = if *input.split_off_first()? == 0 { Codec::RansNx16 } else { Codec::Arithmetic };
    let mut bytes = Vec::new();
    let mut places: Vec<([Range<usize>; 16], Option<u8>)> = Vec::new();
    while let Some(&flags) = input.split_off_first() {
        let kind = flags & 15;
        if flags & BEGINS_COLUMN != 0 {
            (places.len() < MAX_COLUMNS).then_some(())?;
            places.push((Default::default(), Some(kind).filter(|kind| *kind != KINDS)));
        }
        let place = if flags & IS_COPY != 0 {
            let [column, kind] = *input.split_off(..2)?.first_chunk()?;
            let (streams, implied) = places.get(usize::from(column))?;
            implied.filter(|_| kind == KINDS).is_none().then_some(())?;
            streams.get(usize::from(kind))?.clone()
        } else {
            let stream = uint7(&mut input).and_then(|length| input.split_off(..length))?;
            let length = uint7(&mut stream.get(1..)?)?;
            (bytes.len() + length <= STREAM_BYTES_PER_BYTE * (size + MAX_COLUMNS)).then_some(())?;
            decoder.decode(codec, stream, length, out)?;
            bytes.append(out);
            bytes.len() - length..bytes.len()
        };
        let (streams, implied) = places.last_mut()?;
        (streams[usize::from(kind)], *implied) = (place, implied.filter(|_| kind != KINDS));
    }
    let mut columns =
        Vec::from_iter(places.into_iter().map(|(streams, implied)| Column {
            streams: streams.map(|place| &bytes[place]),
            implied,
        }));
    let (first, columns) = columns.split_first_mut()?;

    // Each name's tokens, of which a repeated name has no new ones.
    let (mut tokens, mut names) = (Vec::<Token>::new(), Vec::<Range<u32>>::new());
    for number in 0..count {
        let kind = first.kind().filter(|kind| [SAME_NAME, OTHER_NAME].contains(kind))?;
        let model = number.checked_sub(word(first.stream(kind))? as usize)?;
        let mut name = names.get(model).cloned().unwrap_or_default();
        if kind == OTHER_NAME {
            let start = tokens.len() as u32;
            for column in &mut *columns {
                let above = name.next().map(|index| tokens[index as usize]);
                let Some(kind) = column.kind().filter(|kind| *kind <= NOTHING) else { break };
                tokens.push(column.append(kind, above, out)?);
                (out.len() < size && tokens.len() <= size + MAX_COLUMNS).then_some(())?;
            }
            name = start..tokens.len() as u32;
        } else {
            for token in &tokens[name.start as usize..name.end as usize] {
                token.append(out);
                (out.len() < size).then_some(())?;
            }
        }
        (out.len() < size).then_some(())?;
        names.push(name);
        out.push(0);
    }
    (out.len() == size).then_some(())
}

impl<'a> Column<'a> {
    fn stream(&mut self, kind: u8) -> &mut &'a [u8] {
        &mut self.streams[usize::from(kind)]
    }

    fn byte(&mut self, kind: u8) -> Option<u8> {
        self.stream(kind).split_off_first().copied()
    }

    fn kind(&mut self) -> Option<u8> {
        let implied = self.implied.as_mut().map(|kind| std::mem::replace(kind, SAME_TOKEN));
        implied.or_else(|| self.byte(KINDS))
    }

    /// Reads a token of this kind, which may refer to the one `above`, and appends its text.
    #[inline(always)]
    fn append(&mut self, kind: u8, above: Option<Token>, out: &mut Vec<u8>) -> Option<Token> {
        let mut text = |bytes: &[u8]| {
            out.extend(bytes);
            Some(Token::Text { start: (out.len() - bytes.len()) as u32, end: out.len() as u32 })
        };
        let (value, width) = match (kind, above) {
            (SAME_TOKEN, above) => return above.inspect(|token| token.append(out)),
            (NOTHING, _) => return text(&[]),
            (LETTER, _) => return text(&[self.byte(LETTER)?]),
            (WORD, _) => {
                let length = self.stream(WORD).iter().position(|byte| *byte == 0)?;
                return text(&self.stream(WORD).split_off(..=length)?[..length]);
            }
            (NUMBER, _) => (word(self.stream(NUMBER))?, 0),
            (PADDED, _) => (word(self.stream(PADDED))?, self.byte(WIDTH)?),
            (STEP | PADDED_STEP, Some(Token::Number { value, width, .. })) => {
                (value.checked_add(self.byte(kind)?.into())?, if kind == STEP { 0 } else { width })
            }
            _ => return None,
        };
        // The formatting of the standard library would take half of all the time.
        let (start, digits) =
            (out.len(), value.checked_ilog10().map_or(1, |power| power as u8 + 1));
        let length = digits.max(width);
        out.extend_from_slice(&[b'0'; SHORT_BYTES]);
        out.resize(start + usize::from(length), b'0');
        let mut rest = value;
        for digit in out[start + usize::from(length - digits)..].iter_mut().rev() {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        Some(Token::Number { value, width, start: start as u32, length })
    }
}

impl Token {
    /// Appends its text once more.
    #[inline(always)]
    fn append(self, out: &mut Vec<u8>) {
        let (start, length) = match self {
            Token::Text { start, end } => (start as usize, (end - start) as usize),
            Token::Number { start, length, .. } => (start as usize, length.into()),
        };
        match out[start..].first_chunk::<SHORT_BYTES>() {
            Some(&bytes) if length <= SHORT_BYTES => {
                out.extend_from_slice(&bytes);
                out.truncate(out.len() - SHORT_BYTES + length);
            }
            _ => out.extend_from_within(start..start + length),
        }
    }
}

fn word(stream: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*stream.split_off(..4)?.first_chunk()?))
}
