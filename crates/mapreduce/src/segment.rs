//! Segments: sorted records as self-contained bytes, which may be copied anywhere and read there.
//!
//! A segment is one or more [blocks](crate::block) and a final byte, its *width*: the number of
//! bits in the length of its largest block. The width tells a merge what memory a segment needs
//! before it is opened, and keeps a damaged length from being believed. A reader hands out no
//! record of a block that fails its check.

use crate::block::{
    self, AdaptiveCompressor, BLOCK_BYTES, CRC_BYTES, Header, MAX_VARINT_BYTES, damaged,
};
use crate::{Extent, RecordTotals};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The totals of one record.
#[inline]
pub fn totals(key: &[u8], value: &[u8]) -> RecordTotals {
    RecordTotals { records: 1, checksum: xxh3_64_with_seed(value, xxh3_64(key)) }
}

fn width_of(bytes: u64) -> u8 {
    (u64::BITS - bytes.leading_zeros()) as u8
}

/// Writes segments, one after another.
#[derive(Default)]
pub struct SegmentWriter {
    compressor: Option<AdaptiveCompressor>,
    records: Vec<u8>,
    key: Vec<u8>,
    crc: u32,
    width: u8,
    bytes: u64,
}

impl SegmentWriter {
    /// A writer that compresses where it gains. The default one never does.
    pub fn compressing() -> Self {
        SegmentWriter { compressor: Some(AdaptiveCompressor::default()), ..Self::default() }
    }

    /// Adds a record, and returns its size before compression.
    pub fn push(&mut self, key: &[u8], value: &[u8], out: &mut impl Write) -> io::Result<usize> {
        let max_bytes = key.len() + value.len() + 3 * MAX_VARINT_BYTES;
        if !self.records.is_empty() && self.records.len() + max_bytes >= BLOCK_BYTES {
            self.write_block(false, out)?;
        }
        let before = self.records.len();
        block::put_record(&mut self.records, &self.key, key, value);
        self.key.clear();
        self.key.extend_from_slice(&key[..key.len().min(BLOCK_BYTES)]);
        Ok(self.records.len() - before)
    }

    /// Ends the segment, and returns its size.
    pub fn finish(&mut self, out: &mut impl Write) -> io::Result<u64> {
        self.write_block(true, out)?;
        out.write_all(&[self.width])?;
        (self.crc, self.width) = (0, 0);
        Ok(std::mem::take(&mut self.bytes) + 1)
    }

    fn write_block(&mut self, last: bool, out: &mut impl Write) -> io::Result<()> {
        let frame =
            self.compressor.as_mut().and_then(|compressor| compressor.compress(&self.records));
        let payload = frame.unwrap_or(&self.records);
        let mut header = Vec::new();
        Header { payload_bytes: payload.len() as u64, last, compressed: frame.is_some() }
            .put(&mut header);
        self.crc = block::chain_crc(self.crc, &header, payload);
        for piece in [&header, payload, &self.crc.to_le_bytes()] {
            out.write_all(piece)?;
            self.bytes += piece.len() as u64;
        }
        self.width = self.width.max(width_of(self.records.len() as u64));
        self.records.clear();
        self.records.shrink_to(2 * BLOCK_BYTES);
        self.key.clear();
        Ok(())
    }
}

/// A segment's last byte, found plausible.
#[derive(Clone, Copy)]
pub struct Width(u8);

impl Width {
    pub fn read(extent: &Extent) -> io::Result<Width> {
        let last = extent.bytes.checked_sub(1).and_then(|bytes| bytes.checked_add(extent.offset));
        let last = last.ok_or_else(|| damaged("a segment has an impossible size"))?;
        let mut width = [0];
        File::open(&extent.path)?.read_exact_at(&mut width, last)?;
        if width[0] > width_of(extent.bytes.max(BLOCK_BYTES as u64)) {
            return Err(damaged("a segment has an impossible width"));
        }
        Ok(Width(width[0]))
    }

    /// The memory that a reader will take: the largest block, a key, and itself.
    pub fn reader_bytes(self) -> usize {
        let block_bytes = 1usize << self.0.min(40);
        block_bytes + if block_bytes > BLOCK_BYTES { block_bytes } else { block_bytes / 4 } + 256
    }
}

/// Reads one segment. It opens the file for each block, so that any number of readers need no
/// descriptors.
pub struct SegmentReader {
    /// Where the blocks lie that are still to be read.
    unread: Range<u64>,
    /// Where the block begins that was read last.
    block: Option<u64>,
    width: u8,
    widest_seen: u8,
    crc: u32,
    ended: bool,
    records: Vec<u8>,
    key: Vec<u8>,
    value: Range<usize>,
}

impl SegmentReader {
    /// A reader that stands before the first record of an extent of that width.
    pub fn new(extent: &Extent, Width(width): Width) -> Self {
        let skipped_bytes = extent.excerpt.as_ref().map_or(0, |excerpt| excerpt.skipped_bytes);
        SegmentReader {
            unread: extent.offset + skipped_bytes..extent.offset + (extent.bytes - 1),
            block: None,
            width,
            widest_seen: 0,
            crc: 0,
            ended: false,
            records: Vec::new(),
            key: Vec::new(),
            value: 0..0,
        }
    }

    #[inline]
    pub fn record(&self) -> (&[u8], &[u8]) {
        (&self.key, &self.records[self.value.clone()])
    }

    /// Where in the file the block of that record begins.
    pub fn block(&self) -> u64 {
        self.block.expect("it stands at a record")
    }

    /// Moves to the next record of the extent that the reader was opened on, if there is one.
    #[inline]
    pub fn advance(&mut self, extent: &Extent) -> io::Result<bool> {
        let Some(excerpt) = &extent.excerpt else { return self.advance_in_segment(extent) };
        while self.advance_in_segment(extent)? {
            if excerpt.keys.start.as_ref().is_none_or(|start| *start <= self.key) {
                return Ok(excerpt.keys.end.as_ref().is_none_or(|end| self.key < *end));
            }
        }
        Ok(false)
    }

    #[inline]
    fn advance_in_segment(&mut self, extent: &Extent) -> io::Result<bool> {
        while self.value.end == self.records.len() {
            if self.ended {
                return Ok(false);
            }
            self.read_block(extent)?;
        }
        self.value = block::take_record(&self.records, self.value.end, &mut self.key)
            .ok_or_else(|| damaged("a record overruns its block"))?;
        Ok(true)
    }

    fn read_block(&mut self, extent: &Extent) -> io::Result<()> {
        let file = File::open(&extent.path)?;
        if self.block.replace(self.unread.start).is_none() && self.unread.start > extent.offset {
            // The chain of checksums goes on from that of the block before.
            let mut crc = [0; CRC_BYTES];
            file.read_exact_at(&mut crc, self.unread.start - CRC_BYTES as u64)?;
            (self.crc, self.widest_seen) = (u32::from_le_bytes(crc), self.width);
        }
        let left = self.unread.end - self.unread.start;
        let head = &mut [0; MAX_VARINT_BYTES][..left.min(MAX_VARINT_BYTES as u64) as usize];
        file.read_exact_at(head, self.unread.start)?;
        let mut header_bytes = 0;
        let header = Header::take(head, &mut header_bytes)
            .ok_or_else(|| damaged("a block has no header"))?;
        let block_bytes = header.payload_bytes + (header_bytes + CRC_BYTES) as u64;
        if block_bytes > left || width_of(header.payload_bytes) > self.width {
            return Err(damaged("a block has an impossible length"));
        }

        let payload_bytes = header.payload_bytes as usize;
        self.records.reserve_exact((payload_bytes + CRC_BYTES).saturating_sub(self.records.len()));
        self.records.resize(payload_bytes + CRC_BYTES, 0);
        file.read_exact_at(&mut self.records, self.unread.start + header_bytes as u64)?;
        let (payload, crc) = self.records.split_at(payload_bytes);
        self.crc = block::chain_crc(self.crc, &head[..header_bytes], payload);
        if crc != self.crc.to_le_bytes() {
            return Err(damaged("a block fails its checksum"));
        }
        self.records.truncate(payload_bytes);
        if header.compressed {
            block::inflate(&mut self.records)?;
        }

        self.unread.start += block_bytes;
        self.widest_seen = self.widest_seen.max(width_of(self.records.len() as u64));
        self.ended = header.last;
        if self.ended && !(self.unread.is_empty() && self.widest_seen == self.width) {
            return Err(damaged("a segment does not end where it should"));
        }
        self.key.clear();
        self.value = 0..0;
        Ok(())
    }
}
