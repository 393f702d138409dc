//! Inflates many BGZF blocks at once, with vector instructions.
//!
//! An ordinary inflater spends most of its time on wrong guesses of whether a literal or a match
//! comes next. This one never branches on that: each lane of a vector is a state machine that works
//! through a block of its own.
//!
//! It has no errors of its own. It gives a block's text only if the stream was plain, and the length
//! and checksum are right. The caller gives every other block to a library, which decides.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "only x86 has kernels"))]

mod codes;
mod copies;
mod decoder;
mod kernel;
mod lanes;
#[cfg(test)]
mod tests;
mod vector;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::{BLOCK_BYTES, HEADER_BYTES, TRAILER_BYTES, block_bytes, header_bytes, trailer_of};
use crate::simd::Simd;
use copies::{GAP_BYTES, LITERALS};
use decoder::{Decoder, Progress, Stream};
use kernel::Kernel;
use lanes::LANES;
use std::cmp::Reverse;
use std::ops::Range;

/// Unless so many lanes have work on average, a library is faster.
const MIN_BUSY_LANES: f32 = 6.5;
const MAX_INPUT_BYTES: usize = 768 << 10;
const MAX_PAUSE_BYTES: u64 = 64 << 20;
/// Reads end at multiples of this. A worker checks its files in such chunks, and copies a part twice.
const READ_BYTES: u64 = 64 << 10;

/// Consecutive blocks of one BGZF file, which are inflated before their reader gets to them.
#[derive(Default)]
pub struct BlockBatch {
    /// Where the blocks lie in the file, with the pause after them.
    range: Range<u64>,
    /// So much is left to a library after blocks that are mostly literals, on which it is faster.
    pause_bytes: u64,
    streams: Vec<Stream>,
    /// It is made when it is first needed, so a small file pays nothing.
    decoder: Option<Decoder>,
}

impl BlockBatch {
    /// The room that the texts of a batch need.
    pub const ROOM_BYTES: usize = copies::ROOM_BYTES;

    /// What batches take of a mapper's memory, with their input and room, if it can spare that much.
    pub fn share_of(mapper_bytes: usize) -> Option<usize> {
        let bytes = MAX_INPUT_BYTES + Self::ROOM_BYTES + Decoder::HELD_BYTES;
        (3 * bytes <= mapper_bytes).then_some(bytes)
    }

    /// For tests: a batch for each kernel that this processor can run, however slow it is.
    pub fn of_each_kernel() -> Vec<BlockBatch> {
        let kernels = Simd::available().last().map(Kernel::all).unwrap_or_default();
        let decoders = kernels.into_iter().map(|kernel| Some(Decoder::new(kernel)));
        decoders.map(|decoder| BlockBatch { decoder, ..BlockBatch::default() }).collect()
    }

    /// Whether to [plan](Self::plan) a new batch that begins with this block, which lies at `offset`
    /// in the file. One that is stored without compression has nothing to gain.
    pub fn should_begin(&self, offset: u64, block: &[u8]) -> bool {
        let first = header_bytes(block).and_then(|header| block.get(header));
        let is_compressed = first.is_some_and(|byte| byte & 0b110 != 0);
        is_compressed && !self.range.contains(&offset) && Simd::chosen() != Simd::PORTABLE
    }

    /// How long `input`, which lies at `offset` in the file, should become next, if a batch has room
    /// for more of it. Nothing from `limit` on is asked for.
    pub fn more_input(offset: u64, input: &[u8], limit: u64) -> Option<usize> {
        let end = streams_of(input).last().map_or(0, |last| last.input.end + TRAILER_BYTES);
        let is_cut = input.len() < end + block_bytes(&input[end..]).unwrap_or(HEADER_BYTES);
        let next = (offset + input.len() as u64 + 1).next_multiple_of(READ_BYTES).min(limit);
        let bytes = MAX_INPUT_BYTES.min(next.saturating_sub(offset) as usize);
        (is_cut && bytes > input.len()).then_some(bytes)
    }

    /// Replaces the batch by the first whole blocks of `input`, which lies at `offset` in the file.
    /// Returns whether they are enough for [inflating](Self::inflate) them together to pay.
    pub fn plan(&mut self, offset: u64, input: &[u8]) -> bool {
        self.streams.clear();
        self.streams.extend(streams_of(input));
        let counts = LANES.min(self.streams.len())..=self.streams.len();
        let options = counts.map(|count| (busy_lanes(&self.streams[..count]), count));
        let (busy, count) =
            options.max_by(|one, other| one.0.total_cmp(&other.0)).unwrap_or_default();
        self.streams.truncate(count);
        let bytes = self.streams.last().map_or(0, |last| last.input.end + TRAILER_BYTES);
        self.range = offset..offset + bytes as u64;
        self.streams.sort_unstable_by_key(|stream| Reverse(stream.input.len()));
        busy >= MIN_BUSY_LANES
    }

    /// Inflates the blocks that were planned for this `input` into `room`.
    pub fn inflate(&mut self, input: &[u8], room: &mut [u8]) {
        let Some(room) = room.first_chunk_mut() else { return };
        if self.decoder.is_none() {
            self.decoder = Kernel::fastest(room).map(Decoder::new);
        }
        if let Some(decoder) = &mut self.decoder {
            let has_paid = decoder.inflate(input, &mut self.streams, room);
            // The pause doubles, so a few odd blocks cost little, and so does a whole file of them.
            let doubled = 2 * (self.pause_bytes + self.range.end - self.range.start);
            self.pause_bytes = if has_paid { 0 } else { doubled.min(MAX_PAUSE_BYTES) };
            self.range.end += self.pause_bytes;
        }
    }

    /// Where in `room` the text of `block` is, which lies at `offset` in the file. The caller may
    /// then change the room up to the end of that text.
    ///
    /// `None` says nothing about the block, except that a library must read it. The rest of the batch
    /// is then dropped, so the caller may change all of the room.
    pub fn take(&mut self, offset: u64, block: &[u8], room: &[u8]) -> Option<Range<usize>> {
        let text = self.find(offset, block, room);
        self.streams
            .retain(|stream| text.as_ref().is_some_and(|text| stream.text.start > text.end));
        text
    }

    fn find(&self, offset: u64, block: &[u8], room: &[u8]) -> Option<Range<usize>> {
        let start = offset.checked_sub(self.range.start)? + header_bytes(block)? as u64;
        let Stream { text, progress, .. } =
            self.streams.iter().find(|stream| stream.input.start as u64 == start)?;
        (*progress == Progress::Finished && block.ends_with(&trailer_of(room.get(text.clone())?)))
            .then(|| text.clone())
    }
}

/// How many lanes these streams keep busy on average, if the longest begin first.
fn busy_lanes(streams: &[Stream]) -> f32 {
    let mut lengths = [0; 2 * LANES];
    lengths.iter_mut().zip(streams).for_each(|(length, stream)| *length = stream.input.len());
    lengths.sort_unstable();
    let pairs = lengths.iter().zip(lengths.iter().rev()).map(|(short, long)| short + long);
    lengths.iter().sum::<usize>() as f32 / pairs.fold(1, usize::max) as f32
}

/// The first whole blocks of `input`, as many as have room.
fn streams_of(input: &[u8]) -> impl Iterator<Item = Stream> {
    let (input, mut start, mut free) = (&input[..input.len().min(MAX_INPUT_BYTES)], 0, 0);
    std::iter::from_fn(move || {
        let block = input[start..].get(..block_bytes(&input[start..])?)?;
        let text = free..free + u32::from_le_bytes(*block.last_chunk()?) as usize;
        let input = start + header_bytes(block)?..start + block.len() - TRAILER_BYTES;
        (start, free) = (start + block.len(), text.end + GAP_BYTES);
        let has_room = text.len() <= BLOCK_BYTES && free <= LITERALS;
        has_room.then_some(Stream { input, text, progress: Progress::BeforeLastBlock })
    })
    .take(2 * LANES)
}
