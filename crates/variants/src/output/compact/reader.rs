//! Reads a part.

use super::block::{Body, CellReader, RowHead, Strays, Sums};
use super::{BlockEntry, MAGIC, Manifest, Names, Span, damaged};
use crate::output::cells::Cells;
use crate::output::select::Places;
use crate::output::table::{self, Annex, BlocksVisitor, Row, RowVisitor, Table, visit_blocks};
use crate::output::{Frequencies, Style};
use sluice_mapreduce::PartBytes;
use sluice_pileups::pileup::{Change, Counts};
use std::collections::BTreeMap;
use std::io;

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

    /// Writes one part that has the rows of several. Only the first may have text.
    pub fn join(parts: &[PartBytes<'_>], out: &mut dyn io::Write) -> io::Result<()> {
        let mut joined: Option<Manifest> = None;
        for &part in parts {
            let manifest = Part::open(part)?.manifest;
            let bytes =
                manifest.text_bytes + manifest.blocks.iter().map(BlockEntry::bytes).sum::<u64>();
            io::copy(&mut PartBytes { bytes, ..part }.reader(0), out)?;
            match &mut joined {
                None => joined = Some(manifest),
                Some(first) if manifest.text_bytes == 0 && manifest.samples == first.samples => {
                    first.blocks.extend(manifest.blocks);
                    let both = first.contigs.take().zip(manifest.contigs);
                    first.contigs =
                        both.map(|(known, more)| known.into_iter().chain(more).collect());
                }
                Some(_) => return Err(damaged()),
            }
        }
        joined.ok_or_else(damaged)?.write(out)
    }

    /// Its blocks, which follow the text.
    fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        self.manifest.blocks.iter().scan(self.manifest.text_bytes, |next, entry| {
            let block = Block { part: self, offset: *next, entry };
            *next += entry.bytes();
            Some(block)
        })
    }

    /// Its rows, for a reader that asks for them one at a time.
    pub fn into_rows(self) -> PartRows<'a> {
        let (next_offset, heads) = (self.manifest.text_bytes, Vec::new().into_iter());
        PartRows { part: self, blocks_begun: 0, next_offset, heads, counts: None }
    }
}

impl Table for Part<'_> {
    fn text(&self) -> PartBytes<'_> {
        PartBytes { bytes: self.manifest.text_bytes, ..self.bytes }
    }

    fn is_all_text(&self) -> bool {
        self.manifest.text_bytes >= self.bytes.bytes
    }

    fn columns(&self) -> io::Result<Option<(Vec<&str>, &Style)>> {
        let Manifest { samples, style, .. } = &self.manifest;
        let samples = samples.iter().collect();
        Ok((!self.is_all_text()).then_some((samples, style)))
    }

    fn contig_numbers(&self) -> Option<BTreeMap<String, u32>> {
        self.manifest.contigs.clone()
    }

    fn for_blocks(&self, places: &Places, visit: &mut BlocksVisitor<'_>) -> io::Result<()> {
        let is_wanted = |span: &Span| places.has_any(span.contig.as_bytes(), span.first, span.last);
        let blocks = self.blocks().filter(|block| block.spans().iter().any(is_wanted));
        visit_blocks(&Vec::from_iter(blocks), visit)
    }
}

/// The rows of a part. Either all rows' counts are read, or none.
pub struct PartRows<'a> {
    part: Part<'a>,
    blocks_begun: usize,
    next_offset: u64,
    /// What is left of the last block that was begun.
    heads: std::vec::IntoIter<PlacedHead>,
    counts: Option<CellReader>,
}

/// A row's span, by its index in the block, its position from 1, and its head.
type PlacedHead = (usize, u64, RowHead);

impl PartRows<'_> {
    pub fn samples(&self) -> &Names {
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
            let (heads, counts, _) = block.open()?;
            (self.heads, self.counts) = (heads.into_iter(), Some(counts));
            self.next_offset += entry.bytes();
            self.blocks_begun += 1;
        }
    }

    /// Fills `row` with each sample's counts in the row that was last returned.
    pub fn read_counts(&mut self, row: &mut [Counts]) -> io::Result<()> {
        self.counts.as_mut().and_then(|counts| counts.next(row)).ok_or_else(damaged)
    }
}

struct Block<'a> {
    part: &'a Part<'a>,
    offset: u64,
    entry: &'a BlockEntry,
}

impl Block<'_> {
    fn spans(&self) -> &[Span] {
        &self.entry.spans
    }

    fn body_end(&self) -> u64 {
        self.offset + self.entry.annex_bytes + self.entry.body_bytes
    }

    /// A line for each row, or else nothing.
    fn ids(&self) -> io::Result<Vec<u8>> {
        let Some(bytes) = self.entry.ids_bytes else { return Ok(Vec::new()) };
        zstd::decode_all(&self.part.bytes.read(self.body_end()..self.body_end() + bytes)?[..])
    }

    fn strays(&self) -> io::Result<Strays> {
        let Some(bytes) = self.entry.strays_bytes else { return Ok(Strays::default()) };
        let start = self.offset + self.entry.bytes_before_strays();
        Strays::decode(&self.part.bytes.read(start..start + bytes)?)
    }

    fn open(&self) -> io::Result<(Vec<PlacedHead>, CellReader, Vec<Sums>)> {
        let body = self.offset + self.entry.annex_bytes..self.body_end();
        let stored = self.part.bytes.read(body)?;
        let (body, sums) = postcard::take_from_bytes::<Body>(&stored).map_err(|_| damaged())?;
        let spans = self.spans().iter().enumerate();
        let mut places = spans.flat_map(|(at, it)| (0..it.rows).map(move |row| (at, row)));
        let mut position = 0;
        let place = |head: RowHead| {
            let (span, number) = places.next().ok_or_else(damaged)?;
            position = if number == 0 { self.spans()[span].first } else { position + head.step };
            Ok((span, position, head))
        };
        let heads = body.heads()?.into_iter().map(place).collect::<io::Result<_>>()?;
        let cells = CellReader::new(body.counts(self.part.manifest.samples.len())?, self.strays()?);
        Ok((heads, cells, Sums::decode(sums)?))
    }
}

impl table::Block for Block<'_> {
    fn bytes(&self) -> u64 {
        self.entry.bytes()
    }

    fn for_each_row(&self, visit: &mut RowVisitor<'_>) -> io::Result<()> {
        let (Manifest { samples, style, groups, .. }, (heads, mut decoder, sums)) =
            (&self.part.manifest, self.open()?);
        let cells = Cells::new(style, &Vec::from_iter(samples.iter()));
        let cells = &cells.filtered(self.part.manifest.filter);
        let counts = &mut vec![Counts::default(); samples.len()];
        let (mut annex_end, mut sums) = (self.offset, sums.iter());
        let ids = self.ids()?;
        let mut ids = ids.split(|byte| *byte == b'\n');
        for &(span, position, RowHead { ref change, ref letters, .. }) in &heads {
            decoder.next(counts).ok_or_else(damaged)?;
            let annex_start = annex_end;
            if let Change::Deletion(length) = *change {
                annex_end += (u64::from(length) + 1).saturating_sub(letters.len() as u64);
            }
            let annex = Annex { file: self.part.bytes, range: annex_start..annex_end };
            let contig = &self.spans()[span].contig;
            let stored = sums.next().map(|sums| (sums.info(), &sums.frequencies[..]));
            let (info, of_groups) = stored.unzip();
            let frequencies =
                Frequencies { suffixes: groups, counts: of_groups.unwrap_or_default() };
            visit(Row {
                contig,
                position,
                id: ids.next().unwrap_or_default(),
                change,
                letters,
                annex,
                info,
                frequencies,
                cohort: None,
                counts,
                cells,
            })?;
        }
        Ok(())
    }
}
