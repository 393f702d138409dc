//! Parses CRAM's containers, slices and blocks. Each parser returns `None` for malformed input.

use libdeflater::{Decompressor, crc32};
use std::ops::Range;

/// The contig of a container or slice whose reads each name their own.
pub const MULTI_REFERENCE: i32 = -2;

/// The bytes that have yet to be parsed.
#[derive(Clone, Copy, Default)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    pub fn u32_le(&mut self) -> Option<u32> {
        Some(u32::from_le_bytes(self.bytes(4)?.try_into().ok()?))
    }

    /// An ITF-8 integer: the leading ones of its first byte count the bytes that follow.
    #[inline(always)]
    pub fn itf8(&mut self) -> Option<i32> {
        let first = self.byte()?;
        if first < 0x80 { Some(first.into()) } else { self.long_itf8(first) }
    }

    #[inline]
    fn long_itf8(&mut self, first: u8) -> Option<i32> {
        let more = first.leading_ones().min(4);
        let start = u32::from(first & 0xff >> (more + 1).min(4));
        let value = self
            .bytes(more.min(3) as usize)?
            .iter()
            .fold(start, |value, byte| value << 8 | u32::from(*byte));
        Some(if more == 4 { value << 4 | u32::from(self.byte()? & 15) } else { value } as i32)
    }

    pub fn size(&mut self) -> Option<usize> {
        self.itf8()?.try_into().ok()
    }

    /// Reads a length, and then that many bytes.
    pub fn length_prefixed(&mut self) -> Option<Cursor<'a>> {
        self.size().and_then(|length| self.bytes(length)).map(Cursor)
    }

    /// Reads a count, and then that many ITF-8 integers.
    pub fn itf8_array(&mut self) -> Option<Vec<i32>> {
        (0..self.size()?).map(|_| self.itf8()).collect()
    }

    /// An LTF-8 integer, which is like ITF-8 but has up to 64 bits.
    fn ltf8(&mut self) -> Option<u64> {
        let first = self.byte()?;
        let start = u64::from(first) & 0xff >> first.leading_ones();
        let rest = self.bytes(first.leading_ones() as usize)?;
        Some(rest.iter().fold(start, |value, byte| value << 8 | u64::from(*byte)))
    }

    /// Reads a CRC-32 and checks it against all bytes from `start` up to it.
    fn checksum(&mut self, start: &[u8]) -> Option<()> {
        let covered = &start[..start.len() - self.0.len()];
        (self.u32_le()? == crc32(covered)).then_some(())
    }
}

/// Where the reads of a container or slice lie.
pub struct AlignmentSpan {
    /// The contig's index in the header, -1 for unmapped reads, or [`MULTI_REFERENCE`].
    pub contig: i32,
    /// The first position, 1-based.
    pub start: i32,
    length: i32,
    pub records: usize,
}

impl AlignmentSpan {
    fn parse(cursor: &mut Cursor<'_>) -> Option<AlignmentSpan> {
        let contig = cursor.itf8().filter(|contig| *contig >= MULTI_REFERENCE)?;
        let span = AlignmentSpan {
            contig,
            start: cursor.itf8()?,
            length: cursor.itf8()?,
            records: cursor.size()?,
        };
        cursor.ltf8().map(|_| span)
    }

    /// The positions covered, 0-based.
    pub fn positions(&self) -> Range<u64> {
        let start = self.start.max(1) as u64 - 1;
        start..start + self.length.max(0) as u64
    }
}

/// A container's header.
pub struct Container {
    pub header_bytes: usize,
    pub body_bytes: usize,
    pub span: AlignmentSpan,
    /// How many bases it claims to have.
    pub bases: usize,
    /// Where in the body each slice begins.
    pub slices: Vec<i32>,
}

impl Container {
    pub fn parse(bytes: &[u8]) -> Option<Container> {
        let mut cursor = Cursor(bytes);
        let body_bytes = cursor.u32_le()? as usize;
        let span = AlignmentSpan::parse(&mut cursor)?;
        let bases = cursor.ltf8()? as usize;
        cursor.size()?;
        // This is tried at every byte of a split's start, so nothing is allocated before the
        // checksum.
        let mut slices = cursor;
        (0..cursor.size()?).try_for_each(|_| cursor.itf8().map(drop))?;
        cursor.checksum(bytes)?;
        let slices = slices.itf8_array()?;
        Some(Container {
            header_bytes: bytes.len() - cursor.0.len(),
            body_bytes,
            span,
            bases,
            slices,
        })
    }

    pub fn bytes(&self) -> usize {
        self.header_bytes + self.body_bytes
    }
}

pub struct Block<'a> {
    pub id: i32,
    pub method: u8,
    pub raw_bytes: usize,
    pub data: &'a [u8],
}

impl<'a> Block<'a> {
    pub fn parse(cursor: &mut Cursor<'a>) -> Option<Block<'a>> {
        let start = cursor.0;
        let (method, _kind, id) = (cursor.byte()?, cursor.byte()?, cursor.itf8()?);
        let (stored_bytes, raw_bytes) = (cursor.size()?, cursor.size()?);
        let data = cursor.bytes(stored_bytes)?;
        cursor.checksum(start).map(|()| Block { id, method, raw_bytes, data })
    }

    /// The content of a block that holds a header, which writers store as it is or gzipped.
    pub fn header(cursor: &mut Cursor<'a>, max_bytes: usize) -> Option<Vec<u8>> {
        match Block::parse(cursor)? {
            Block { method: 0, data, .. } => Some(data.to_vec()),
            Block { method: 1, data, raw_bytes, .. } if raw_bytes <= max_bytes => {
                let mut content = vec![0; raw_bytes];
                (Decompressor::new().gzip_decompress(data, &mut content).ok()? == raw_bytes)
                    .then_some(content)
            }
            _ => None,
        }
    }
}

pub struct Slice<'a> {
    pub span: AlignmentSpan,
    /// The core block, then the external ones.
    pub blocks: Vec<Block<'a>>,
    /// The ID of the block that holds the reference's bases, or -1.
    pub embedded_reference: i32,
    /// The MD5 of the reference's bases in the span, or zeros if it is not given.
    pub md5: [u8; 16],
}

impl<'a> Slice<'a> {
    /// The positions that its MD5 covers, if it has one.
    pub fn hashed_positions(&self) -> Option<Range<u64>> {
        (self.md5 != [0; 16] && self.span.contig >= 0).then(|| self.span.positions())
    }

    pub fn parse(bytes: &'a [u8], max_bytes: usize) -> Option<Slice<'a>> {
        let mut rest = Cursor(bytes);
        let header = Block::header(&mut rest, max_bytes)?;
        let mut cursor = Cursor(&header);
        let span = AlignmentSpan::parse(&mut cursor)?;
        let count = cursor.size().filter(|count| *count > 0)?;
        let blocks = (0..count).map(|_| Block::parse(&mut rest)).collect::<Option<_>>()?;
        cursor.itf8_array()?;
        Some(Slice {
            span,
            blocks,
            embedded_reference: cursor.itf8()?,
            md5: cursor.bytes(16)?.try_into().ok()?,
        })
    }
}
