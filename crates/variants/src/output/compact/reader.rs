//! Reads a part, and renders its rows as lines of the VCF.

use super::block::{Body, RowHead};
use super::counts::Decoder;
use super::{BlockEntry, MAGIC, Manifest, Span, damaged};
use crate::output::cells::Cells;
use crate::output::{Counts, Style, vcf};
use crate::pileup::Change;
use sluice_mapreduce::PartBytes;
use std::io::{self, Write};
use std::ops::Range;

const TRAILER_BYTES: u64 = 16;

pub struct Part<'a> {
    bytes: PartBytes<'a>,
    manifest: Manifest,
}

impl<'a> Part<'a> {
    /// Reads the manifest.
    pub fn open(bytes: PartBytes<'a>) -> io::Result<Part<'a>> {
        let end = bytes.bytes.saturating_sub(TRAILER_BYTES);
        let trailer = bytes.read(end..bytes.bytes)?;
        let manifest = match trailer.strip_suffix(MAGIC).and_then(<[u8]>::first_chunk) {
            Some(length) => {
                let start = end.checked_sub(u64::from_le_bytes(*length)).ok_or_else(damaged)?;
                serde_json::from_slice(&zstd::decode_all(&bytes.read(start..end)?[..])?)?
            }
            None => Manifest { text_bytes: bytes.bytes, ..Manifest::default() },
        };
        Ok(Part { bytes, manifest })
    }

    /// Its text.
    pub fn text(&self) -> PartBytes<'a> {
        PartBytes { bytes: self.manifest.text_bytes, ..self.bytes }
    }

    /// Its samples and its style, unless it is all text.
    pub fn columns(&self) -> Option<(&[String], &Style)> {
        let Manifest { samples, style, text_bytes, .. } = &self.manifest;
        (*text_bytes < self.bytes.bytes).then_some((samples, style))
    }

    /// Its blocks, which follow the text.
    pub fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        self.manifest.blocks.iter().scan(self.manifest.text_bytes, |next, entry| {
            let block = Block { part: self, offset: *next, entry };
            *next += block.bytes();
            Some(block)
        })
    }

    /// Its rows, for a reader that asks for them one at a time.
    pub fn into_rows(self) -> PartRows<'a> {
        let (next_offset, heads) = (self.manifest.text_bytes, Vec::new().into_iter());
        PartRows { part: self, blocks_begun: 0, next_offset, heads, counts: None }
    }
}

/// The rows of a part. Either all rows' counts are read, or none.
pub struct PartRows<'a> {
    part: Part<'a>,
    blocks_begun: usize,
    next_offset: u64,
    /// What is left of the last block that was begun.
    heads: std::vec::IntoIter<PlacedHead>,
    counts: Option<Decoder>,
}

/// A row's span, by its index in the block, its position from 1, and its head.
type PlacedHead = (usize, u64, RowHead);

impl PartRows<'_> {
    pub fn samples(&self) -> &[String] {
        &self.part.manifest.samples
    }

    /// The next row's contig, its position from 1, and its head.
    pub fn next(&mut self) -> io::Result<Option<(&str, u64, RowHead)>> {
        let blocks = &self.part.manifest.blocks;
        loop {
            if let Some((span, position, head)) = self.heads.next() {
                return Ok(Some((
                    &blocks[self.blocks_begun - 1].spans[span].contig,
                    position,
                    head,
                )));
            }
            let Some(entry) = blocks.get(self.blocks_begun) else { return Ok(None) };
            let block = Block { part: &self.part, offset: self.next_offset, entry };
            let (heads, counts) = block.open()?;
            (self.heads, self.counts) = (heads.into_iter(), Some(counts));
            self.next_offset += block.bytes();
            self.blocks_begun += 1;
        }
    }

    /// Fills `row` with each sample's counts in the row that was last returned.
    pub fn read_counts(&mut self, row: &mut [Counts]) -> io::Result<()> {
        self.counts.as_mut().and_then(|counts| counts.next(row)).ok_or_else(damaged)
    }
}

pub struct Block<'a> {
    part: &'a Part<'a>,
    offset: u64,
    entry: &'a BlockEntry,
}

impl Block<'_> {
    pub fn bytes(&self) -> u64 {
        self.entry.annex_bytes + self.entry.body_bytes
    }

    pub fn spans(&self) -> &[Span] {
        &self.entry.spans
    }

    fn open(&self) -> io::Result<(Vec<PlacedHead>, Decoder)> {
        let body = self.offset + self.entry.annex_bytes..self.offset + self.bytes();
        let body: Body =
            postcard::from_bytes(&self.part.bytes.read(body)?).map_err(|_| damaged())?;
        let spans = self.spans().iter().enumerate();
        let mut places = spans.flat_map(|(at, it)| (0..it.rows).map(move |row| (at, row)));
        let mut position = 0;
        let place = |head: RowHead| {
            let (span, number) = places.next().ok_or_else(damaged)?;
            position = if number == 0 { self.spans()[span].first } else { position + head.step };
            Ok((span, position, head))
        };
        let heads = body.heads()?.into_iter().map(place).collect::<io::Result<_>>()?;
        Ok((heads, body.counts(self.part.manifest.samples.len())?))
    }

    pub fn for_each_row(
        &self,
        mut visit: impl FnMut(&mut Row<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (part @ Part { manifest: Manifest { samples, style, .. }, .. }, (heads, mut decoder)) =
            (self.part, self.open()?);
        let cells = &Cells::new(style, &Vec::from_iter(samples.iter().map(String::as_str)));
        let (counts, line) = (&mut vec![Counts::default(); samples.len()], &mut Vec::new());
        let mut annex_end = self.offset;
        for (span, position, head) in heads {
            decoder.next(counts).ok_or_else(damaged)?;
            let annex_start = annex_end;
            if let Change::Deletion(length) = head.change {
                annex_end += (u64::from(length) + 1).saturating_sub(head.letters.len() as u64);
            }
            let (contig, annex) = (&*self.spans()[span].contig, annex_start..annex_end);
            visit(&mut Row { contig, position, part, head, annex, counts, cells, line })?;
        }
        Ok(())
    }
}

pub struct Row<'a> {
    pub contig: &'a str,
    /// Counts from 1.
    pub position: u64,
    part: &'a Part<'a>,
    head: RowHead,
    annex: Range<u64>,
    counts: &'a [Counts],
    cells: &'a Cells<'a>,
    line: &'a mut Vec<u8>,
}

impl Row<'_> {
    /// The positions of its `REF`, from 0.
    pub fn positions(&self) -> Range<u64> {
        let letters = self.head.letters.len() as u64 + self.annex.end - self.annex.start;
        self.position - 1..self.position - 1 + letters
    }

    /// Its line of the VCF, less the newline.
    pub fn line(&mut self) -> io::Result<Vec<u8>> {
        let mut line = Vec::new();
        self.write(&mut line)?;
        line.pop();
        Ok(line)
    }

    /// Writes its line of the VCF.
    pub fn write(&mut self, out: &mut (impl Write + ?Sized)) -> io::Result<()> {
        let Row { contig, position, part, ref head, ref annex, counts, cells, ref mut line } =
            *self;
        line.clear();
        vcf::begin_row(contig, position, line);
        line.extend_from_slice(&head.letters);
        if !annex.is_empty() {
            out.write_all(line)?;
            io::copy(&mut PartBytes { bytes: annex.end, ..part.bytes }.reader(annex.start), out)?;
            line.clear();
        }
        let anchor = head.letters.get(..1).ok_or_else(damaged)?;
        let allele = match &head.change {
            Change::Snv(base) => vec![*b"ACGT".get(usize::from(*base)).ok_or_else(damaged)?],
            Change::Insertion(inserted) => [anchor, inserted].concat(),
            Change::Deletion(_) => anchor.to_vec(),
        };
        vcf::continue_row(&allele, counts, part.manifest.style.genotypes.is_some(), line);
        cells.write((contig, position), &head.change, counts, line);
        out.write_all(line)
    }
}
