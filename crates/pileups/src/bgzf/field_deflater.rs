//! A DEFLATE encoder for rows of many samples, in which whole cells repeat.
//!
//! A general encoder looks for a match at every byte, and walks a chain of candidates for each. That
//! took six sevenths of the time to render a VCF. Here the text is cut at its tabs, and each field
//! is looked up once, as a whole. Only a field that is new is searched for shorter matches. The
//! result is one block with dynamic Huffman codes (RFC 1951), which any decoder reads.

const MAX_TEXT_BYTES: usize = 1 << 16;
const WINDOW_BYTES: usize = 1 << 15;
/// A digit costs little as a literal, so a shorter match would cost more than it saves.
const MIN_MATCH: usize = 7;
const MAX_MATCH: usize = 258;
const HASH_BITS: u32 = 12;
const WORD: usize = 8;

/// Literals, the end of the block and the lengths of matches share one alphabet.
const LITERAL_SYMBOLS: usize = 286;
const END_OF_BLOCK: usize = 256;
const DISTANCE_SYMBOLS: usize = 30;
const MAX_CODE_BITS: u8 = 15;

/// Some literals, and the match that follows them.
#[derive(Clone, Copy)]
struct Match {
    start: u16,
    length: u16,
    distance: u16,
}

/// Where strings were last seen, by their hashes.
struct Seen([u16; 1 << HASH_BITS]);

impl Seen {
    /// Notes a string at `position`, and returns where another with its hash was.
    #[inline]
    fn replace(&mut self, string: u64, position: usize) -> usize {
        let hash = string.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - HASH_BITS);
        std::mem::replace(&mut self.0[hash as usize], position as u16).into()
    }
}

/// The text, with room to read a word at any of its positions.
struct Text([u8; MAX_TEXT_BYTES + WORD]);

impl Text {
    #[inline]
    fn word(&self, position: usize) -> u64 {
        let bytes = &self.0[usize::from(position as u16)..];
        u64::from_le_bytes(std::array::from_fn(|index| bytes[index]))
    }

    /// The shortest string at this position that is worth a match.
    #[inline]
    fn string(&self, position: usize) -> u64 {
        self.word(position) << (8 * (WORD - MIN_MATCH))
    }

    /// The position of the next tab from `position` on, or else `end`.
    #[inline]
    fn next_tab(&self, mut position: usize, end: usize) -> usize {
        const ONES: u64 = u64::MAX / 255;
        while position < end {
            let zero_at_tabs = self.word(position) ^ (ONES * u64::from(b'\t'));
            let found = zero_at_tabs.wrapping_sub(ONES) & !zero_at_tabs & (ONES << 7);
            if found != 0 {
                return end.min(position + found.trailing_zeros() as usize / 8);
            }
            position += WORD;
        }
        end
    }

    /// How many bytes from `position` on, and before `end`, can be copied from `earlier`.
    #[inline]
    fn match_length(&self, earlier: usize, position: usize, end: usize) -> usize {
        if position.wrapping_sub(earlier + 1) >= WINDOW_BYTES {
            return 0;
        }
        let (most, mut length) = (MAX_MATCH.min(end - position), 0);
        while length < most {
            let difference = self.word(earlier + length) ^ self.word(position + length);
            if difference != 0 {
                return most.min(length + difference.trailing_zeros() as usize / 8);
            }
            length += WORD;
        }
        most
    }
}

pub struct FieldDeflater {
    text: Text,
    fields: Seen,
    /// The strings within the fields that were new.
    strings: Seen,
    matches: Vec<Match>,
}

impl FieldDeflater {
    pub fn new() -> Box<FieldDeflater> {
        let [fields, strings] = [(); 2].map(|()| Seen([0; _]));
        Box::new(FieldDeflater { text: Text([0; _]), fields, strings, matches: Vec::new() })
    }

    /// Appends the compressed form of `text`, which is shorter than 64 KiB, to `out`.
    pub fn compress(&mut self, text: &[u8], out: &mut Vec<u8>) {
        self.text.0[..text.len()].copy_from_slice(text);
        self.text.0[text.len()..][..WORD].fill(0);
        self.fields.0.fill(0);
        self.strings.0.fill(0);
        self.matches.clear();
        let mut start = 0;
        while start < text.len() {
            let end = self.text.next_tab(start + 1, text.len());
            if !self.match_field(start, end) {
                self.match_within(start, end);
            }
            start = end;
        }
        write_block(text, &self.matches, out);
    }

    /// Says whether the whole field is a copy of an earlier one.
    #[inline]
    fn match_field(&mut self, start: usize, end: usize) -> bool {
        let Some(last) = (end - start).checked_sub(WORD) else { return false };
        let [first, middle, last] = [0, last / 2, last].map(|it| self.text.word(start + it));
        let earlier =
            self.fields.replace(first ^ middle.rotate_left(21) ^ last.rotate_left(42), start);
        let is_copy = self.text.match_length(earlier, start, end) == end - start;
        if is_copy {
            self.add(earlier, start, end - start);
        }
        is_copy
    }

    fn match_within(&mut self, mut position: usize, end: usize) {
        while position + MIN_MATCH <= end {
            let earlier = self.strings.replace(self.text.string(position), position);
            match self.text.match_length(earlier, position, end) {
                length @ MIN_MATCH.. => {
                    self.add(earlier, position, length);
                    for inside in position + 1..(position + length).min(end - MIN_MATCH) {
                        self.strings.replace(self.text.string(inside), inside);
                    }
                    position += length;
                }
                _ => position += 1,
            }
        }
    }

    #[inline]
    fn add(&mut self, earlier: usize, position: usize, length: usize) {
        let [start, length, distance] = [position, length, position - earlier].map(|it| it as u16);
        match self.matches.last_mut() {
            // A run of equal cells, as where no sample has reads.
            Some(last)
                if last.distance == distance
                    && last.start + last.length == start
                    && usize::from(last.length + length) <= MAX_MATCH =>
            {
                last.length += length
            }
            _ => self.matches.push(Match { start, length, distance }),
        }
    }
}

/// A symbol, and the extra bits that follow its code.
struct Symbol {
    index: usize,
    extra: u32,
    extra_bits: u32,
}

impl Symbol {
    /// Lengths and distances are coded like floats: a symbol has the exponent and `precision` bits.
    #[inline]
    fn of(number: u32, precision: u32) -> Symbol {
        let extra_bits = (number | 1 << precision).ilog2() - precision;
        let index = ((extra_bits << precision) + (number >> extra_bits)) as usize;
        Symbol { index, extra: number & ((1 << extra_bits) - 1), extra_bits }
    }
}

impl Match {
    /// The symbols of its length and of its distance.
    #[inline]
    fn symbols(self) -> [Symbol; 2] {
        let length = match usize::from(self.length) {
            MAX_MATCH => Symbol { index: 28, extra: 0, extra_bits: 0 },
            _ => Symbol::of(u32::from(self.length) - 3, 2),
        };
        let length = Symbol { index: END_OF_BLOCK + 1 + length.index, ..length };
        [length, Symbol::of(u32::from(self.distance) - 1, 1)]
    }
}

/// Calls `visit` with each run of literals, and the match that follows it unless it is the last.
#[inline]
fn for_each_run(text: &[u8], matches: &[Match], mut visit: impl FnMut(&[u8], Option<Match>)) {
    let mut position = 0;
    for &found in matches {
        visit(&text[position..found.start.into()], Some(found));
        position = (found.start + found.length).into();
    }
    visit(&text[position..], None);
}

fn write_block(text: &[u8], matches: &[Match], out: &mut Vec<u8>) {
    let (mut literals, mut distances) = ([0; LITERAL_SYMBOLS], [0; DISTANCE_SYMBOLS]);
    // A complete code needs two symbols.
    (literals[usize::from(b'\n')], literals[END_OF_BLOCK], distances[0], distances[1]) =
        (1, 1, 1, 1);
    for_each_run(text, matches, |run, found| {
        run.iter().for_each(|byte| literals[usize::from(*byte)] += 1);
        if let Some([length, distance]) = found.map(Match::symbols) {
            literals[length.index] += 1;
            distances[distance.index] += 1;
        }
    });
    let (literals, distances) = (Code::for_counts(literals), Code::for_counts(distances));

    let mut out = Bits { out, pending: 0, count: 0 };
    write_header(&[&literals.bits[..], &distances.bits].concat(), &mut out);
    for_each_run(text, matches, |run, found| {
        run.iter().for_each(|byte| literals.write(usize::from(*byte), &mut out));
        if let Some([length, distance]) = found.map(Match::symbols) {
            literals.write_with_extra(length, &mut out);
            distances.write_with_extra(distance, &mut out);
        }
    });
    literals.write(END_OF_BLOCK, &mut out);
    out.finish();
}

/// Begins a final block whose codes have these lengths. The lengths themselves have a fixed code.
fn write_header(mut lengths: &[u8], out: &mut Bits<'_>) {
    const ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
    const FEW_ZEROS: usize = 17;
    const MANY_ZEROS: usize = 18;
    let code = Code::with_bits([4, 5, 5, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 0, 4, 4]);
    out.put(0b101, 3);
    out.put(LITERAL_SYMBOLS as u32 - 257, 5);
    out.put(DISTANCE_SYMBOLS as u32 - 1, 5);
    out.put(ORDER.len() as u32 - 4, 4);
    ORDER.into_iter().for_each(|symbol| out.put(code.bits[symbol].into(), 3));
    while let Some(&length) = lengths.first() {
        let zeros = lengths.iter().take(138).take_while(|it| **it == 0).count();
        let (index, extra, extra_bits, taken) = match zeros {
            ..3 => (length.into(), 0, 0, 1),
            3..11 => (FEW_ZEROS, zeros - 3, 3, zeros),
            _ => (MANY_ZEROS, zeros - 11, 7, zeros),
        };
        code.write_with_extra(Symbol { index, extra: extra as u32, extra_bits }, out);
        lengths = &lengths[taken..];
    }
}

/// A canonical Huffman code.
struct Code<const N: usize> {
    bits: [u8; N],
    /// With their bits in the order in which they are written.
    words: [u16; N],
}

impl<const N: usize> Code<N> {
    /// A code for symbols that occur so often. At least two must occur.
    fn for_counts(mut counts: [u32; N]) -> Code<N> {
        loop {
            let bits = huffman_depths(&counts);
            if bits.iter().all(|it| *it <= MAX_CODE_BITS) {
                return Code::with_bits(bits);
            }
            counts = counts.map(|count| count.div_ceil(2));
        }
    }

    fn with_bits(bits: [u8; N]) -> Code<N> {
        let mut symbols = Vec::from_iter((0..N).filter(|symbol| bits[*symbol] > 0));
        symbols.sort_by_key(|symbol| bits[*symbol]);
        // Each word is the next binary fraction of its length.
        let (mut words, mut next) = ([0; N], 0u16);
        for symbol in symbols {
            words[symbol] = next.reverse_bits();
            next = next.wrapping_add(1 << (16 - bits[symbol]));
        }
        Code { bits, words }
    }

    #[inline]
    fn write(&self, symbol: usize, out: &mut Bits<'_>) {
        out.put(self.words[symbol].into(), self.bits[symbol].into());
    }

    #[inline]
    fn write_with_extra(&self, Symbol { index, extra, extra_bits }: Symbol, out: &mut Bits<'_>) {
        let bits = u32::from(self.bits[index]);
        out.put(u32::from(self.words[index]) | extra << bits, bits + extra_bits);
    }
}

/// Each symbol's depth in a Huffman tree, or 0 if it does not occur.
fn huffman_depths<const N: usize>(counts: &[u32; N]) -> [u8; N] {
    let leaves = counts.iter().copied().zip(0..).filter(|(count, _)| *count > 0);
    let mut roots = std::collections::BinaryHeap::from_iter(leaves.map(std::cmp::Reverse));
    // The symbols, and then the inner nodes in the order of their making.
    let mut parents = vec![None; N];
    while let (Some(one), Some(other)) = (roots.pop(), roots.pop()) {
        let node = parents.len();
        (parents[one.0.1], parents[other.0.1]) = (Some(node), Some(node));
        parents.push(None);
        roots.push(std::cmp::Reverse((one.0.0 + other.0.0, node)));
    }
    let ancestors = |symbol: usize| std::iter::successors(parents[symbol], |it| parents[*it]);
    std::array::from_fn(|symbol| ancestors(symbol).count() as u8)
}

/// Writes bits, the least significant first.
struct Bits<'a> {
    out: &'a mut Vec<u8>,
    pending: u64,
    count: u32,
}

impl Bits<'_> {
    #[inline]
    fn put(&mut self, value: u32, bits: u32) {
        self.pending |= u64::from(value) << self.count;
        self.count += bits;
        // Writing a whole word and taking some of it back needs no branch that could be missed.
        let bytes = self.count / 8;
        let length = self.out.len() + bytes as usize;
        self.out.extend_from_slice(&self.pending.to_le_bytes());
        self.out.truncate(length);
        (self.pending, self.count) = (self.pending >> (8 * bytes), self.count % 8);
    }

    fn finish(mut self) {
        self.put(0, 7);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use std::io::Read;

    /// Two independent decoders must both give the text back.
    fn check(deflater: &mut FieldDeflater, text: &[u8]) -> Vec<u8> {
        let (mut compressed, mut found) = (Vec::new(), Vec::new());
        deflater.compress(text, &mut compressed);
        flate2::read::DeflateDecoder::new(&compressed[..]).read_to_end(&mut found).unwrap();
        assert!(found == text);
        found.fill(0);
        let length = libdeflater::Decompressor::new().deflate_decompress(&compressed, &mut found);
        assert!(length == Ok(text.len()) && found == text);
        compressed
    }

    fn text() -> impl Strategy<Value = Vec<u8>> {
        let letters = prop::sample::select(&b"01,:\t"[..]);
        let field =
            prop_oneof![vec(letters, 0..30), vec(Just(b'A'), 0..600), vec(any::<u8>(), 0..300)];
        (vec(field, 1..200), vec(any::<prop::sample::Index>(), 0..1500)).prop_map(
            |(fields, picks)| {
                let mut text =
                    Vec::from_iter(picks.iter().map(|it| &it.get(&fields)[..])).join(&b'\t');
                text.truncate(MAX_TEXT_BYTES - 1);
                text
            },
        )
    }

    proptest! {
        #[test]
        fn any_text_survives_and_does_not_depend_on_the_text_before(before in text(), text in text()) {
            let mut deflater = FieldDeflater::new();
            let alone = check(&mut deflater, &text);
            check(&mut deflater, &before);
            assert!(check(&mut deflater, &text) == alone);
        }
    }

    #[test]
    fn a_field_is_copied_from_the_very_end_of_the_window_and_no_further() {
        for distance in WINDOW_BYTES - 1..=WINDOW_BYTES + 1 {
            let (field, mut deflater) = ("\t30:30,0:15,0:15,0", FieldDeflater::new());
            let text = format!("{field}\t{}{field}", "A".repeat(distance - field.len() - 1));
            check(&mut deflater, text.as_bytes());
            let is_copied = deflater.matches.iter().any(|it| usize::from(it.length) == field.len());
            assert_eq!(is_copied, distance <= WINDOW_BYTES);
        }
    }

    #[test]
    fn no_code_is_longer_than_the_format_allows() {
        let mut counts = [1; 24];
        (2..counts.len()).for_each(|it| counts[it] = counts[it - 1] + counts[it - 2]);
        assert!(huffman_depths(&counts).into_iter().max() > Some(MAX_CODE_BITS));
        let shares = Code::for_counts(counts).bits.map(|bits| 1u32 << (MAX_CODE_BITS - bits));
        assert_eq!(shares.iter().sum::<u32>(), 1 << MAX_CODE_BITS);
    }
}
