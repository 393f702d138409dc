//! Reads the inflated bytes of a BGZF file. Each block's checksum is checked, and a damaged one is
//! reported only once it is needed. Where all of a stretch will be read, its blocks are inflated in
//! batches. That never reads outside the split or the chunk.

use super::index_chunks::FileChunks;
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use crate::bgzf::{self, BLOCK_BYTES, BlockBatch, HEADER_BYTES, virtual_offset};
use libdeflater::Decompressor;
use sluice_mapreduce::{Failure, Result, Workspace};
use std::cell::Cell;
use std::fmt;
use std::ops::Range;

/// Padding after the data, so that vector loads of the last read stay inside the buffer.
const SLACK_BYTES: usize = 64;

/// A batch's room, and before it the start of a record that the last batch left unfinished.
const BATCH_DATA_BYTES: usize = BLOCK_BYTES + BlockBatch::ROOM_BYTES;

thread_local! {
    /// The last reader's buffer for batches. Fresh pages for each small split would cost much of the gain.
    static SPARE_DATA: Cell<Option<Vec<u8>>> = const { Cell::new(None) };
}

/// A BGZF virtual offset, formatted for error messages.
pub struct VirtualOffset(pub u64);

impl fmt::Display for VirtualOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block at byte {}, offset {}", self.0 >> 16, self.0 & 0xffff)
    }
}

pub struct BgzfReader<'a> {
    pub file: SplitReader<'a>,
    inflater: Decompressor,
    /// The bytes that are inflated and not yet taken are `data[begin..end]`.
    data: Vec<u8>,
    begin: usize,
    end: usize,
    /// The offset in the file and the inflated length of the last block read.
    last: (u64, usize),
    next_block: u64,
    /// What will all be read, if it is to be inflated in batches.
    batched: Option<FileChunks<'a>>,
    batch: BlockBatch,
    /// Where in `data` the batch's room begins.
    room: usize,
}

impl Drop for BgzfReader<'_> {
    fn drop(&mut self) {
        if self.data.len() == BATCH_DATA_BYTES {
            SPARE_DATA.set(Some(std::mem::take(&mut self.data)));
        }
    }
}

impl<'a> BgzfReader<'a> {
    pub fn new(file: SplitReader<'a>) -> BgzfReader<'a> {
        let inflater = Decompressor::new();
        BgzfReader {
            file,
            inflater,
            data: Vec::new(),
            begin: 0,
            end: 0,
            last: (0, 0),
            next_block: 0,
            batched: None,
            batch: BlockBatch::default(),
            room: 0,
        }
    }

    /// Announces that from now on all that the split has of these chunks will be read, in order.
    pub fn read_through(&mut self, chunks: FileChunks<'a>) {
        self.file.reads_ahead = chunks.is_everything();
        let memory_bytes = BlockBatch::share_of(self.file.split.workspace.memory_bytes);
        self.batched = memory_bytes.map(|_| chunks);
    }

    /// The split's workspace, less the memory that batches may take.
    pub fn spare_workspace(&self) -> Workspace {
        let mut workspace = self.file.split.workspace.clone();
        workspace.memory_bytes -= BlockBatch::share_of(workspace.memory_bytes).unwrap_or(0);
        workspace
    }

    /// The virtual offset of the next byte. It is right only if the buffered bytes all come from
    /// the last block. The end of a block is given as the start of the next, so that each position
    /// has exactly one offset.
    pub fn position(&self) -> u64 {
        self.position_after(0)
    }

    /// What that will be once so many of the buffered bytes are taken.
    pub fn position_after(&self, bytes: usize) -> u64 {
        match self.end - self.begin - bytes {
            0 => virtual_offset(self.next_block, 0),
            left => virtual_offset(self.last.0, self.last.1 - left),
        }
    }

    pub fn next_block(&self) -> u64 {
        self.next_block
    }

    pub fn seek(&mut self, position: u64) -> Result<()> {
        let (block, within) = (position >> 16, position as usize & 0xffff);
        if self.last.0 != block || self.last.1 == 0 || self.end < self.last.1 {
            (self.begin, self.end, self.last, self.next_block) = (0, 0, (0, 0), block);
            if within > 0 {
                self.read_block()?;
            }
        }
        if within > self.last.1 {
            return Err(self.file.bad_input(
                VirtualOffset(position),
                "the block is shorter than that",
                RESTORE_ADVICE,
            ));
        }
        self.begin = self.end - self.last.1 + within;
        Ok(())
    }

    /// The bytes that are inflated and not yet taken.
    pub fn buffered(&self) -> &[u8] {
        &self.data[self.begin..self.end]
    }

    /// Inflates until `bytes` are buffered, and returns false if the file ends first.
    #[inline]
    pub fn fill(&mut self, bytes: usize) -> Result<bool> {
        while self.end - self.begin < bytes {
            if !self.read_block()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Consumes `bytes`. The slice that is returned starts with them, and is followed by padding.
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Result<&[u8]> {
        if !self.fill(bytes)? {
            return Err(self.file.truncated(self.next_block));
        }
        self.begin += bytes;
        Ok(&self.data[self.begin - bytes..])
    }

    /// Inflates one more block, and returns whether there was one.
    pub fn read_block(&mut self) -> Result<bool> {
        let offset = self.next_block;
        if offset >= self.file.split.file_bytes {
            return Ok(false);
        }
        let header = bgzf::header_bytes(self.file.read_exact(offset, HEADER_BYTES)?).unwrap_or(0);
        let length = bgzf::block_bytes(self.file.read_at_least(offset, header)?)
            .ok_or_else(|| self.corrupt(offset))?;
        self.begin_batch(offset, length)?;
        let block = self.file.read_exact(offset, length)?;
        let inflated = match self.batch.take(offset, block, &self.data[self.room..]) {
            Some(text) => self.append(self.room + text.start..self.room + text.end),
            None => self.inflate_alone(offset, length)?,
        };
        (self.last, self.next_block) = ((offset, inflated), offset + length as u64);
        Ok(true)
    }

    /// Inflates a batch that begins with this block, if it is time for one.
    fn begin_batch(&mut self, offset: u64, length: usize) -> Result<()> {
        let Some(chunks) = self.batched else { return Ok(()) };
        if !self.batch.should_begin(offset, self.file.read_exact(offset, length)?) {
            return Ok(());
        }
        let split_end = self.file.split.range.end.min(self.file.split.file_bytes);
        let chunk_end = chunks.end_after(virtual_offset(offset, 0));
        let mut limit = split_end.min(chunk_end >> 16);
        self.read_for_batch(offset, limit)?;
        let is_at_limit = offset + self.file.last_read(offset).len() as u64 == limit;
        if is_at_limit && limit < split_end && chunk_end > virtual_offset(limit, 0) {
            // The chunk ends inside one more block.
            let before = (limit - offset) as usize;
            let header = &self.file.read_at_least(offset, before + HEADER_BYTES)?[before..];
            limit = split_end.min(limit + bgzf::block_bytes(header).unwrap_or(0) as u64);
            self.read_for_batch(offset, limit)?;
        }
        let bytes = self.file.last_read(offset).len().min(limit.saturating_sub(offset) as usize);
        if !self.batch.plan(offset, &self.file.last_read(offset)[..bytes]) {
            return Ok(());
        }
        self.move_to_front();
        if self.data.len() < BATCH_DATA_BYTES {
            let mut data = SPARE_DATA.take().unwrap_or_else(|| vec![0; BATCH_DATA_BYTES]);
            data[..self.end].copy_from_slice(self.buffered());
            self.data = data;
        }
        self.room = self.end.max(BLOCK_BYTES);
        self.data.resize(self.data.len().max(self.room + BlockBatch::ROOM_BYTES), 0);
        self.batch.inflate(self.file.last_read(offset), &mut self.data[self.room..]);
        Ok(())
    }

    fn read_for_batch(&mut self, offset: u64, limit: u64) -> Result<()> {
        while let Some(bytes) = BlockBatch::more_input(offset, self.file.last_read(offset), limit) {
            self.file.read_exact(offset, bytes)?;
        }
        Ok(())
    }

    /// Joins the buffered bytes and a text that lies further on in `data`, by moving the shorter of
    /// the two. Returns the text's length.
    fn append(&mut self, text: Range<usize>) -> usize {
        let (buffered, length) = (self.begin..self.end, text.len());
        if buffered.len() <= length {
            (self.begin, self.end) = (text.start - buffered.len(), text.end);
            self.data.copy_within(buffered, self.begin);
        } else {
            self.data.copy_within(text, self.end);
            self.end += length;
        }
        length
    }

    /// Appends a block's text with libdeflate, and returns its length.
    fn inflate_alone(&mut self, offset: u64, length: usize) -> Result<usize> {
        self.move_to_front();
        self.data.resize(self.data.len().max(self.end + BLOCK_BYTES + SLACK_BYTES), 0);
        let block = self.file.read_exact(offset, length)?;
        let inflated = bgzf::inflate(&mut self.inflater, block, &mut self.data[self.end..]);
        let inflated = inflated.ok_or_else(|| self.corrupt(offset))?;
        self.end += inflated;
        Ok(inflated)
    }

    fn move_to_front(&mut self) {
        if self.begin > 0 {
            self.data.copy_within(self.begin..self.end, 0);
            (self.begin, self.end) = (0, self.end - self.begin);
        }
    }

    fn corrupt(&self, offset: u64) -> Failure {
        self.file.bad_input(
            format_args!("byte {offset}"),
            "a compressed block is corrupt",
            RESTORE_ADVICE,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::{BgzfReader, FileChunks, SplitReader};
    use crate::bgzf::{BLOCK_BYTES, END_MARKER, Writer};
    use crate::simd::Simd;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use sluice_mapreduce::{InputSplit, Workspace};
    use std::io::Write;

    /// Blocks of many sizes, some of them empty.
    fn file(rng: &mut StdRng) -> Vec<u8> {
        let mut file = Vec::new();
        for _ in 0..120 {
            let mut writer = Writer::new(&mut file);
            for _ in 0..rng.random_range(0..9000) {
                write!(writer, "read {:05}", rng.random_range(0..50) * 1999).unwrap();
            }
            writer.finish().unwrap();
            file.extend(END_MARKER.repeat(usize::from(rng.random_bool(0.1))));
        }
        file
    }

    #[test]
    fn batches_change_no_byte_position_or_error() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (sound, workspace) = (file(rng), &Workspace::new("".into(), 16 << 20));
        let mut has_batched = false;
        for _ in 0..60 {
            let mut file = sound.clone();
            match (rng.random_range(0..3), rng.random_range(0..file.len())) {
                (0, place) => file[place] ^= 1,
                (1, place) => file.truncate(place),
                _ => {}
            }
            let whole = InputSplit::whole("s.bam", &file, file.len() as u64, workspace);
            let split = InputSplit { range: 0..rng.random_range(0..=whole.file_bytes), ..whole };
            let mut readers = [(); 2].map(|()| BgzfReader::new(SplitReader::new(&split)));
            readers[0].read_through(FileChunks::whole(split.file_bytes));
            let mut positions = vec![0];
            while positions.len() < 500 {
                let most = if rng.random_bool(0.02) { 30 * BLOCK_BYTES } else { BLOCK_BYTES };
                let (bytes, back) = (rng.random_range(1..most), rng.random_range(0..400));
                let seek = positions.iter().rev().take(12).nth(back).copied();
                let [batched, plain] = readers.each_mut().map(|reader| {
                    let sought = seek.map_or(Ok(()), |position| reader.seek(position));
                    let text = sought.and_then(|()| Ok(reader.take(bytes)?[..bytes].to_vec()));
                    text.map(|text| (text, reader.position())).map_err(|error| error.to_string())
                });
                assert!(batched == plain);
                let Ok((_, position)) = plain else { break };
                positions.push(position);
            }
            has_batched |= readers[0].room > 0;
        }
        assert_eq!(has_batched, Simd::chosen() != Simd::PORTABLE);
    }
}
