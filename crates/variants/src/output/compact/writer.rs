//! Writes a part, and holds one block at most.

use super::block::{Body, RowHead};
use super::counts::Encoder;
use super::{BlockEntry, MAGIC, Manifest, Span};
use crate::output::select::Places;
use crate::output::table::Table;
use crate::output::{Counts, Style};
use crate::pileup::Change;
use std::io::{self, Write};
use std::mem::{replace, take};

/// A block is what one thread renders, and what is read for a small region. Its streams cost about
/// 500 bytes, and each sample's first rows are predicted badly.
const BLOCK_CELLS: usize = 256 << 10;
const MIN_BLOCK_ROWS: usize = 32;
/// This bounds the rows of a block with few samples, or with long insertions.
const MAX_HEADS_BYTES: usize = 64 << 10;

/// Writes all of a table as a part. Each row's `INFO` must be that of its own samples.
pub fn write_table(table: &dyn Table, out: &mut dyn Write) -> io::Result<()> {
    let text_bytes = io::copy(&mut table.text().reader(0), out)?;
    let Some((samples, style)) = table.columns()? else { return Ok(()) };
    let samples = samples.into_iter().map(String::from).collect();
    let mut part = Writer::new(out, text_bytes, samples, style.clone());
    table.for_each_row(&Places::ALL, &mut |row| {
        row.annex.for_each_piece(|letters| part.write_annex(letters))?;
        part.write_row((row.contig, row.position), row.letters, row.change, row.counts)
    })?;
    part.finish()
}

pub struct Writer<W> {
    out: W,
    manifest: Manifest,
    /// The block that is being filled.
    entry: BlockEntry,
    rows: usize,
    heads: Vec<u8>,
    counts: Encoder,
}

impl<W: Write> Writer<W> {
    /// Continues a part whose `text_bytes` have been written to `out`.
    pub fn new(out: W, text_bytes: u64, samples: Vec<String>, style: Style) -> Writer<W> {
        let counts = Encoder::new(samples.len());
        let manifest = Manifest { samples, style, text_bytes, blocks: Vec::new() };
        Writer { out, manifest, entry: BlockEntry::default(), rows: 0, heads: Vec::new(), counts }
    }

    pub fn samples(&self) -> &[String] {
        &self.manifest.samples
    }

    /// Adds to the `REF` of the next row, beyond the letters that it will be given.
    pub fn write_annex(&mut self, letters: &[u8]) -> io::Result<()> {
        self.entry.annex_bytes += letters.len() as u64;
        self.out.write_all(letters)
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
        self.counts.push(counts);
        self.rows += 1;
        let is_full = self.rows >= MIN_BLOCK_ROWS && self.rows * counts.len() >= BLOCK_CELLS;
        if is_full || self.heads.len() >= MAX_HEADS_BYTES { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        let samples = self.manifest.samples.len();
        let counts = replace(&mut self.counts, Encoder::new(samples));
        let body = Body::new(&take(&mut self.heads), [take(&mut self.rows), samples], counts)?;
        let body = postcard::to_stdvec(&body).map_err(io::Error::other)?;
        let body_bytes = body.len() as u64;
        self.manifest.blocks.push(BlockEntry { body_bytes, ..take(&mut self.entry) });
        self.out.write_all(&body)
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.rows > 0 {
            self.end_block()?;
        }
        let manifest = zstd::bulk::compress(&serde_json::to_vec(&self.manifest)?, 0)?;
        let length = (manifest.len() as u64).to_le_bytes();
        self.out.write_all(&[&manifest[..], &length, MAGIC].concat())
    }
}
