//! Inflates many BGZF blocks at once, with vector instructions.
//!
//! An ordinary inflater spends most of its time on wrong guesses of whether a literal or a match
//! comes next. This one has two phases, and neither branches on that:
//!
//! 1. [`lanes`] decodes the Huffman codes of up to 32 blocks side by side, into *tokens*.
//! 2. [`tokens`] makes one block's text from them, when the reader gets to that block. So the text is
//!    still in the cache when it is checked and parsed.
//!
//! It has no errors of its own. It gives a block's text only if the stream was plain, and the length
//! and checksum are right. The caller gives every other block to a library, which decides.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "only x86 has kernels"))]

mod codes;
mod decoder;
mod kernel;
mod lanes;
#[cfg(test)]
mod tests;
mod tokens;
mod vector;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::{BLOCK_BYTES, TRAILER_BYTES, block_bytes, header_bytes, trailer_of};
use crate::simd::Simd;
use decoder::{Decoder, Stream};
use kernel::Kernel;
use lanes::LANES;
use std::cell::Cell;
use std::cmp::Reverse;
use std::ops::Range;

/// With fewer, so many lanes are idle that a library is faster.
const MIN_BLOCKS: usize = 6;
/// A compressed byte gives about one token at most. A block with more than its share is given up.
const TOKEN_BYTES_PER_INPUT_BYTE: usize = 6;
const MAX_INPUT_BYTES: usize = 1_200_000;

thread_local! {
    /// The last batch's decoder. Fresh pages for each small split would cost much of the gain.
    static SPARE: Cell<Option<Decoder>> = const { Cell::new(None) };
}

/// Consecutive blocks of one BGZF file, which are decoded before their reader gets to them.
pub struct BlockBatch {
    max_input_bytes: usize,
    /// Where the blocks lie in the file.
    range: Range<u64>,
    streams: Vec<Stream>,
    /// It is made when it is first needed, so a small file pays nothing.
    decoder: Option<Decoder>,
}

impl BlockBatch {
    /// The room that [`BlockBatch::inflate`] needs, which is a little more than a block.
    pub const ROOM_BYTES: usize = tokens::ROOM_BYTES;

    /// An empty batch for a mapper that has so much memory. It takes at most a quarter of that,
    /// counting the input that it asks for.
    pub fn new(mapper_bytes: usize) -> BlockBatch {
        let bytes = (mapper_bytes / 4).saturating_sub(Decoder::FIXED_BYTES);
        let input_bytes = MAX_INPUT_BYTES.min(bytes / (1 + TOKEN_BYTES_PER_INPUT_BYTE));
        let is_useful = Simd::chosen() != Simd::PORTABLE && input_bytes >= BLOCK_BYTES;
        BlockBatch::with(if is_useful { input_bytes } else { 0 }, None)
    }

    /// For tests: a batch for each kernel that this processor can run, however slow it is.
    pub fn of_each_kernel() -> Vec<BlockBatch> {
        let kernels = Simd::available().last().map(Kernel::all).unwrap_or_default();
        let decoder = |kernel| Some(Decoder::new(kernel, max_tokens(MAX_INPUT_BYTES)));
        kernels
            .into_iter()
            .map(|kernel| BlockBatch::with(MAX_INPUT_BYTES, decoder(kernel)))
            .collect()
    }

    fn with(max_input_bytes: usize, decoder: Option<Decoder>) -> BlockBatch {
        BlockBatch { max_input_bytes, range: 0..0, streams: Vec::new(), decoder }
    }

    /// Whether to [decode](Self::decode) a new batch that begins with this block. One that is
    /// stored without compression has nothing to gain.
    pub fn should_begin(&self, offset: u64, block: &[u8]) -> bool {
        let first = header_bytes(block).and_then(|header| block.get(header));
        let is_compressed = first.is_some_and(|byte| byte & 0b110 != 0);
        self.max_input_bytes > 0 && is_compressed && !self.range.contains(&offset)
    }

    /// About how long an input that begins like this one must be to fill a batch.
    pub fn wanted_bytes(&self, input: &[u8]) -> usize {
        let Some((last, stream)) = self.streams_of(input).enumerate().last() else { return 0 };
        self.max_input_bytes.min((stream.bytes.end + TRAILER_BYTES) * LANES / (last + 1))
    }

    /// Replaces the batch by the first whole blocks of `input`, which lies at `offset` in the file.
    pub fn decode(&mut self, offset: u64, input: &[u8]) {
        self.streams = self.streams_of(input).collect();
        let bytes = self.streams.last().map_or(0, |last| last.bytes.end + TRAILER_BYTES);
        self.range = offset..offset + bytes as u64;
        if self.streams.len() < MIN_BLOCKS {
            return;
        }
        if self.decoder.is_none() {
            let max_tokens = max_tokens(self.max_input_bytes);
            let spare = SPARE.take().filter(|spare| spare.max_tokens() == max_tokens);
            self.decoder = spare.or_else(|| Some(Decoder::new(Kernel::fastest()?, max_tokens)));
        }
        if let Some(decoder) = &mut self.decoder {
            self.streams.sort_unstable_by_key(|stream| Reverse(stream.bytes.len()));
            decoder.decode(&input[..bytes], &mut self.streams);
        }
    }

    /// Writes the text of `block`, which lies at `offset` in the file, to the start of `room`, and
    /// returns its length. `None` says nothing about the block, except that a library must read it.
    pub fn inflate(&self, offset: u64, block: &[u8], room: &mut [u8]) -> Option<usize> {
        let start = offset.checked_sub(self.range.start)? + header_bytes(block)? as u64;
        let stream = self.streams.iter().find(|stream| stream.bytes.start as u64 == start)?;
        let length = self.decoder.as_ref()?.expand(stream, room.first_chunk_mut()?)?;
        block.ends_with(&trailer_of(&room[..length])).then_some(length)
    }

    fn streams_of<'a>(&self, input: &'a [u8]) -> impl Iterator<Item = Stream> + use<'a> {
        let (input, mut end) = (&input[..input.len().min(self.max_input_bytes)], 0);
        let next = move || {
            let (start, rest) = (end, &input[end..]);
            end += block_bytes(rest).filter(|bytes| *bytes <= rest.len())?;
            Some(Stream { bytes: start + header_bytes(rest)?..end - TRAILER_BYTES, tokens: None })
        };
        std::iter::from_fn(next).take(LANES)
    }
}

impl Drop for BlockBatch {
    fn drop(&mut self) {
        // A decoder that a panic interrupted may have lanes that are still at work.
        if let Some(decoder) = self.decoder.take().filter(|_| !std::thread::panicking()) {
            SPARE.set(Some(decoder));
        }
    }
}

fn max_tokens(input_bytes: usize) -> usize {
    input_bytes * TOKEN_BYTES_PER_INPUT_BYTE / size_of::<u32>()
}
