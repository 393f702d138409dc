//! Reads a split's containers in batches, so that the blocks of many slices are [decoded together](rans).
//!
//! A batch stays within its part of the mapper's memory, unless it is a single container. Reading ahead
//! never changes which failure is reported: that of a later container waits until those before it have
//! been counted.

use super::codecs;
use super::compression_header::CompressionHeader;
use super::container::{Block, Container, Cursor, Slice};
use super::digests::digests;
use super::rans::{self, Content, Request, Scratch, Wanted};
use super::slices::{PlacedSlice, SliceCounter};
use super::{container_at, corrupt};
use crate::input::split_reader::SplitReader;
use crate::simd::Simd;
use sluice_mapreduce::Result;
use xxhash_rust::xxh3::xxh3_64;

/// The qualities of so many slices fill the decoder's lanes.
const BATCH_SLICES: usize = 16;

/// A container that has been read.
struct Stored {
    offset: u64,
    header: Container,
    body: Vec<u8>,
}

struct Parsed<'a> {
    stored: &'a Stored,
    compression: CompressionHeader,
    slices: Vec<Slice<'a>>,
}

/// A container's compression header and its slices, unless it is corrupt.
pub fn parse_body<'a>(
    header: &Container,
    body: &'a [u8],
    needs_names: bool,
    max_bytes: usize,
) -> Option<(CompressionHeader, Vec<Slice<'a>>)> {
    let compression = Block::header(&mut Cursor(body), max_bytes)?;
    let compression = CompressionHeader::parse(&compression, needs_names)?;
    let slice = |start: &i32| Slice::parse(body.get(usize::try_from(*start).ok()?..)?, max_bytes);
    let slices: Vec<_> = header.slices.iter().map(slice).collect::<Option<_>>()?;
    let records: usize = slices.iter().map(|slice| slice.span.records).sum();
    (records == header.span.records).then_some((compression, slices))
}

pub struct BatchReader<'a> {
    pub slices: SliceCounter<'a>,
    simd: Simd,
    max_bytes: usize,
    scratch: Scratch,
}

impl<'a> BatchReader<'a> {
    pub fn new(slices: SliceCounter<'a>, simd: Simd, max_bytes: usize) -> BatchReader<'a> {
        BatchReader { slices, simd, max_bytes, scratch: Scratch::default() }
    }

    /// Counts the split's containers from the one at `next` on, and returns where the last one ends.
    pub fn count(&mut self, file: &mut SplitReader<'_>, mut next: u64) -> Result<u64> {
        let end = file.split.range.end.min(file.split.file_bytes);
        while next < end {
            let (mut batch, mut parsed) = (Vec::new(), Vec::new());
            let reading = self.read(file, &mut next, end, &mut batch);
            let parsing = batch.iter().try_for_each(|stored| {
                let container = self.parse(stored, file.max_record_bytes());
                container
                    .map(|container| parsed.push(container))
                    .ok_or_else(|| corrupt(file, stored.offset))
            });
            self.count_parsed(file, &parsed).and(parsing).and(reading)?;
            batch.into_iter().for_each(|stored| self.scratch.buffers.give(stored.body));
        }
        Ok(next)
    }

    /// Fills a batch with containers from `next` on.
    fn read(
        &mut self,
        file: &mut SplitReader<'_>,
        next: &mut u64,
        end: u64,
        batch: &mut Vec<Stored>,
    ) -> Result<()> {
        let (start, mut slices, mut bytes) = (*next, 0, 0usize);
        while *next < end && slices < BATCH_SLICES {
            let (offset, header) = (*next, container_at(file, *next)?);
            // samtools can give a container of several slices a span that leaves some of them out.
            let is_skipped = header.slices.len() == 1 && !self.slices.is_in_regions(&header.span);
            if header.slices.is_empty() || is_skipped {
                *next += header.bytes() as u64;
                continue;
            }
            // The marks take an eighth of a byte for each base, and all else about as much.
            bytes = bytes.saturating_add(header.bytes()).saturating_add(header.bases / 4);
            // The last few slices of a split would be slow to decode by themselves.
            let leaves_few = slices + 4 == BATCH_SLICES
                && (4..8).contains(&((end - offset) * slices as u64 / (offset - start)));
            if slices > 0 && (bytes > self.max_bytes - self.max_bytes / 8 || leaves_few) {
                break;
            }
            let mut body = self.scratch.buffers.take(header.body_bytes);
            file.read_into(offset + header.header_bytes as u64, &mut body)?;
            (*next, slices) = (offset + header.bytes() as u64, slices + header.slices.len());
            batch.push(Stored { offset, header, body });
        }
        Ok(())
    }

    fn parse<'b>(&self, stored: &'b Stored, max_bytes: usize) -> Option<Parsed<'b>> {
        let needs_names = self.slices.options().count_mates_once;
        let (compression, slices) =
            parse_body(&stored.header, &stored.body, needs_names, max_bytes)?;
        Some(Parsed { stored, compression, slices })
    }

    fn count_parsed(&mut self, file: &SplitReader<'_>, containers: &[Parsed<'_>]) -> Result<()> {
        let (mut slices, mut stored_bytes) = (Vec::new(), 0);
        for Parsed { stored, compression, slices: own } in containers {
            // Data sets may have several files of one name.
            let hash =
                if self.slices.options().count_mates_once { xxh3_64(&stored.body) } else { 0 };
            let offset = stored.offset;
            let placed = |(number, slice)| PlacedSlice {
                slice,
                compression,
                offset,
                hash,
                number,
                last: own[number + 1..].last(),
                digest: None,
            };
            slices.extend(own.iter().enumerate().map(placed));
            stored_bytes += stored.header.bytes();
        }
        slices.retain(|placed| self.slices.is_in_regions(&placed.slice.span));
        for slices in slices.chunks_mut(2 * BATCH_SLICES) {
            let spans = slices
                .iter()
                .map(|placed| self.slices.hashed_span(placed.slice).unwrap_or_default());
            let digests = digests(self.simd, self.slices.reference, &Vec::from_iter(spans));
            slices.iter_mut().zip(digests).for_each(|(slice, digest)| slice.digest = digest);
            let contents = self.decode(slices, self.max_bytes.saturating_sub(stored_bytes));
            let decoded_bytes: usize =
                contents.iter().flatten().flatten().map(Content::bytes).sum();
            for (slice, contents) in slices.iter().zip(contents) {
                self.slices.count(file, slice, &contents, stored_bytes + decoded_bytes)?;
                for content in contents.into_iter().flatten() {
                    content.recycle(&mut self.scratch.buffers);
                }
            }
        }
        Ok(())
    }

    /// For each of the [needed blocks](PlacedSlice::needed_blocks) of each slice, its content if that
    /// could be decoded together with others.
    fn decode(
        &mut self,
        slices: &[PlacedSlice<'_>],
        max_bytes: usize,
    ) -> Vec<Vec<Option<Content>>> {
        let (mut requests, mut contents) = (Vec::new(), Vec::new());
        let min_quality = self.slices.options().min_baseq;
        for (number, slice) in slices.iter().enumerate() {
            let qualities = slice.quality_block();
            for (index, block) in slice.needed_blocks().enumerate() {
                let Some(codec) = codecs::rans(block) else { continue };
                let (data, size) = (block.data, block.raw_bytes);
                let marks = Wanted::Marks { min_quality, keeps_symbols: self.slices.demand > 0 };
                let wanted = if Some(index) == qualities { marks } else { Wanted::Bytes };
                requests.push((Request { codec, data, size, wanted }, (number, index)));
            }
            contents.push(Vec::from_iter(slice.needed_blocks().map(|_| None)));
        }
        // Qualities gain most, so they have the first claim to the memory.
        requests.sort_by_key(|(request, _)| matches!(request.wanted, Wanted::Bytes));
        let (requests, places): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        let decoded = rans::decode(self.simd, &requests, &mut self.scratch, max_bytes);
        for ((number, index), content) in places.into_iter().zip(decoded) {
            contents[number][index] = content;
        }
        contents
    }
}
