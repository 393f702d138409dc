//! Writes a part, and holds one block at most.

use super::block::{Body, RowHead, Strays, Sums};
use super::counts::Encoder;
use super::{BlockEntry, Manifest, Names, Span};
use crate::output::select::Places;
use crate::output::table::{Row, Table};
use crate::output::{CallFilter, Style};
use sluice_mapreduce::Threshold;
use sluice_pileups::pileup::{Change, Counts};
use std::io::{self, Write};
use std::mem::{replace, take};

/// A block is what one thread renders, and what is read for a small region. Its streams cost about
/// 500 bytes, and each sample's first rows are predicted badly.
const BLOCK_CELLS: Threshold<usize> = Threshold::new(256 << 10, 16);
const MIN_BLOCK_ROWS: Threshold<usize> = Threshold::new(32, 3);
/// This bounds the rows of a block with few samples, or with long insertions.
const MAX_HEADS_BYTES: usize = 64 << 10;

/// Writes all of a table as a part.
pub fn write_table(table: &dyn Table, out: &mut dyn Write) -> io::Result<()> {
    let text_bytes = io::copy(&mut table.text().reader(0), out)?;
    let Some((samples, style)) = table.columns()? else { return Ok(()) };
    let style = style.of_samples(&samples);
    let mut part = Writer::new(out, text_bytes, samples.into_iter().collect(), style);
    part.manifest.contigs = table.contig_numbers();
    table.for_each_row(&Places::ALL, &mut |row| part.write_whole_row(&row))?;
    part.finish()
}

pub struct Writer<W> {
    out: W,
    manifest: Manifest,
    /// The block that is being filled.
    entry: BlockEntry,
    rows: usize,
    heads: Vec<u8>,
    /// It is begun with the first row, which says how many samples there are.
    counts: Option<(Encoder, usize)>,
    sums: Vec<Sums>,
    ids: Vec<u8>,
    strays: Strays,
}

impl<W: Write> Writer<W> {
    /// Continues a part whose `text_bytes` have been written to `out`.
    pub fn new(out: W, text_bytes: u64, samples: Names, style: Style) -> Writer<W> {
        let manifest = Manifest { samples, style, text_bytes, ..Manifest::default() };
        let (entry, rows, heads, counts, sums, ids, strays) = Default::default();
        Writer { out, manifest, entry, rows, heads, counts, sums, ids, strays }
    }

    /// The same for a part that is [joined](Writer::join) to another, or named [at its end](Writer::finish_as).
    pub fn after(out: W, text_bytes: u64) -> Writer<W> {
        Writer::new(out, text_bytes, Names::default(), Style::default())
    }

    /// Whether it has neither text nor rows.
    pub fn is_empty(&self) -> bool {
        self.manifest.text_bytes == 0 && self.manifest.blocks.is_empty() && self.rows == 0
    }

    /// Adds a row of another table. Either all rows have an `INFO` of their own, or none has.
    pub fn write_whole_row(&mut self, row: &Row<'_>) -> io::Result<()> {
        row.annex.for_each_piece(|letters| self.write_annex(letters))?;
        if row.info.is_some() || !row.frequencies.counts.is_empty() {
            self.sums.push(Sums::new(row.info(), row.frequencies.counts));
        }
        self.set_id(row.id);
        self.write_row((row.contig, row.position), row.letters, row.change, row.counts)
    }

    /// Adds the rows that another has been given.
    pub fn join(&mut self, mut other: Writer<Vec<u8>>) -> io::Result<()> {
        self.end_block().and_then(|()| other.end_block())?;
        self.manifest.blocks.append(&mut other.manifest.blocks);
        self.out.write_all(&other.out)
    }

    pub fn samples(&self) -> &Names {
        &self.manifest.samples
    }

    /// Adds to the `REF` of the next row, beyond the letters that it will be given.
    pub fn write_annex(&mut self, letters: &[u8]) -> io::Result<()> {
        self.entry.annex_bytes += letters.len() as u64;
        self.out.write_all(letters)
    }

    /// Notes the [number](Table::contig_numbers) of each contig that has rows. Call it after the last row.
    pub fn number_contigs(&mut self, number_of: impl Fn(&str) -> Option<u32>) {
        let spans = self.manifest.blocks.iter().chain([&self.entry]).flat_map(|block| &block.spans);
        let numbered = |Span { contig, .. }: &Span| Some((contig.clone(), number_of(contig)?));
        self.manifest.contigs = spans.map(numbered).collect();
    }

    /// Gives the next row an ID.
    pub fn set_id(&mut self, id: &[u8]) {
        self.ids.extend_from_slice(id);
    }

    /// Adds a row whose `REF` begins with `letters`. `position` counts from 1.
    pub fn write_row(
        &mut self,
        (contig, position): (&str, u64),
        letters: &[u8],
        change: &Change,
        counts: &[Counts],
    ) -> io::Result<()> {
        let spans = &mut self.entry.spans;
        let step = match spans.last_mut().filter(|span| span.contig == contig) {
            Some(span) => {
                span.rows += 1;
                position - replace(&mut span.last, position)
            }
            None => {
                spans.push(Span {
                    contig: contig.into(),
                    first: position,
                    last: position,
                    rows: 1,
                });
                0
            }
        };
        let head = RowHead { step, change: change.clone(), letters: letters.into() };
        self.heads = postcard::to_extend(&head, take(&mut self.heads)).map_err(io::Error::other)?;
        self.counts
            .get_or_insert_with(|| (Encoder::new(counts.len()), counts.len()))
            .0
            .push(counts);
        self.ids.push(b'\n');
        self.strays.push(self.rows, counts);
        self.rows += 1;
        let is_full =
            self.rows >= MIN_BLOCK_ROWS.get() && self.rows * counts.len() >= BLOCK_CELLS.get();
        if is_full || self.heads.len() >= MAX_HEADS_BYTES { self.end_block() } else { Ok(()) }
    }

    /// Writes the block that is being filled, if it has any rows.
    pub fn end_block(&mut self) -> io::Result<()> {
        let Some((counts, samples)) = self.counts.take() else { return Ok(()) };
        let ids = Some(take(&mut self.ids)).filter(|lines| lines.len() > self.rows);
        let ids = ids.map(|lines| zstd::bulk::compress(&lines, 1)).transpose()?;
        self.entry.ids_bytes = ids.as_ref().map(|ids| ids.len() as u64);
        let strays = take(&mut self.strays).encode()?;
        self.entry.strays_bytes = strays.as_ref().map(|strays| strays.len() as u64);
        let body = Body::new(&take(&mut self.heads), [take(&mut self.rows), samples], counts)?;
        let mut body = postcard::to_stdvec(&body).map_err(io::Error::other)?;
        body.extend(Sums::encode(&take(&mut self.sums))?);
        let body_bytes = body.len() as u64;
        self.manifest.blocks.push(BlockEntry { body_bytes, ..take(&mut self.entry) });
        self.out.write_all(&body)?;
        self.out.write_all(&ids.unwrap_or_default())?;
        self.out.write_all(&strays.unwrap_or_default())
    }

    /// Ends a part that has these samples, frequencies in these groups, and the calls that pass a filter.
    pub fn finish_as(
        mut self,
        samples: &[&str],
        style: &Style,
        groups: &[String],
        filter: CallFilter,
    ) -> io::Result<()> {
        self.manifest.filter = filter;
        self.manifest.samples = samples.iter().collect();
        (self.manifest.style, self.manifest.groups) = (style.of_samples(samples), groups.into());
        self.finish()
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.end_block()?;
        self.manifest.write(&mut self.out)
    }
}
