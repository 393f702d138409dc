//! The CSI index, by which bcftools and tabix find the rows of a region.
//!
//! The genome is divided into bins at seven levels, each eight times as wide as the one below. A
//! row belongs to the smallest bin that holds all of its `REF`, and the index lists where each
//! bin's rows lie in the file.

use super::lines::for_each_place;
use crate::bgzf::{self, END_MARKER, virtual_offset};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

/// The smallest bins are `1 << MIN_SHIFT` wide, and there are `DEPTH` levels below the one bin for
/// everything.
const MIN_SHIFT: u32 = 14;
const DEPTH: u32 = 6;

/// Rows that follow each other and share a bin.
#[derive(Serialize, Deserialize)]
struct Chunk {
    contig: Vec<u8>,
    bin: u32,
    /// Where the bin begins, and where the furthest of the rows ends, on the contig.
    bin_start: u64,
    reach: u64,
    /// Virtual offsets.
    offsets: Range<u64>,
    rows: u64,
}

/// The chunks of a stretch of a file, with offsets from the stretch's own start.
#[derive(Default, Serialize, Deserialize)]
pub struct Chunks {
    chunks: Vec<Chunk>,
    /// The length of the stretch.
    bytes: u64,
}

impl Chunks {
    /// Reads a stretch of BGZF blocks.
    pub fn find(text: impl Read) -> io::Result<Chunks> {
        let mut found = Chunks::default();
        let bytes =
            for_each_place(text, |contig, place, start| found.add_row(contig, place, start))?;
        Ok(found.ending_at(bytes))
    }

    /// Adds the next row, whose `REF` has these `positions` and which begins at the virtual offset
    /// `start`.
    pub fn add_row(&mut self, contig: &[u8], positions: Range<u64>, start: u64) {
        let reach = positions.end;
        let (bin, bin_start) = bin_of(positions);
        if let Some(last) = self.chunks.last_mut() {
            if last.bin == bin && last.contig == contig {
                (last.reach, last.rows) = (last.reach.max(reach), last.rows + 1);
                return;
            }
            last.offsets.end = start;
        }
        let contig = contig.to_vec();
        self.chunks.push(Chunk { contig, bin, bin_start, reach, offsets: start..start, rows: 1 });
    }

    /// Ends the last row, and the stretch, after so many bytes.
    pub fn ending_at(mut self, bytes: u64) -> Chunks {
        if let Some(last) = self.chunks.last_mut() {
            last.offsets.end = virtual_offset(bytes, 0);
        }
        Chunks { bytes, ..self }
    }

    /// Adds the stretch that follows this one.
    pub fn append(&mut self, mut next: Chunks) {
        let shift = virtual_offset(self.bytes, 0);
        for Chunk { offsets, .. } in &mut next.chunks {
            *offsets = offsets.start + shift..offsets.end + shift;
        }
        if self.chunks.is_empty() {
            self.chunks = next.chunks
        } else {
            self.chunks.extend(next.chunks)
        }
        self.bytes += next.bytes;
    }
}

/// The number of the first bin of a level.
fn first_bin(level: u32) -> u32 {
    ((1 << (3 * level)) - 1) / 7
}

/// The smallest bin that holds `positions`, and where it begins.
fn bin_of(positions: Range<u64>) -> (u32, u64) {
    let holding = |level| {
        let shift = MIN_SHIFT + 3 * (DEPTH - level);
        let index = positions.start >> shift;
        (index == (positions.end - 1) >> shift)
            .then_some((first_bin(level) + index as u32, index << shift))
    };
    (1..=DEPTH).rev().find_map(holding).unwrap_or((0, 0))
}

/// Writes the index of a whole file.
pub fn write(Chunks { chunks, .. }: &Chunks, mut file: impl Write) -> io::Result<()> {
    let contigs: Vec<_> = chunks.chunk_by(|a, b| a.contig == b.contig).collect();
    let names: Vec<u8> =
        contigs.iter().flat_map(|contig| contig[0].contig.iter().copied().chain([0])).collect();
    let mut out = bgzf::Writer::new(&mut file);
    out.text.extend(b"CSI\x01");
    // As tabix describes VCF: the format, the columns of contig, start and end, the comment mark,
    // lines to skip.
    let tabix = [2, 1, 2, 0, b'#'.into(), 0, names.len() as u32];
    words(&[MIN_SHIFT, DEPTH, (size_of_val(&tabix) + names.len()) as u32], &mut out.text);
    words(&tabix, &mut out.text);
    out.text.extend(names);
    words(&[contigs.len() as u32], &mut out.text);
    for contig in contigs {
        write_contig(contig, &mut out.text);
        out.drain()?;
    }
    out.text.extend(0u64.to_le_bytes());
    out.finish()?;
    file.write_all(END_MARKER)
}

fn write_contig(chunks: &[Chunk], out: &mut Vec<u8>) {
    let furthest = |so_far: &mut u64, chunk: &Chunk| {
        *so_far = chunk.reach.max(*so_far);
        Some(*so_far)
    };
    let reaches: Vec<u64> = chunks.iter().scan(0, furthest).collect();
    // For each bin, the first row that reaches it or beyond, and the ranges of the file that hold
    // its own rows.
    let mut bins = BTreeMap::<u32, (u64, Vec<Range<u64>>)>::new();
    for chunk in chunks {
        let first = &chunks[reaches.partition_point(|reach| *reach <= chunk.bin_start)];
        let (_, ranges) = bins.entry(chunk.bin).or_insert((first.offsets.start, Vec::new()));
        match ranges.last_mut() {
            Some(last) if last.end == chunk.offsets.start => last.end = chunk.offsets.end,
            _ => ranges.push(chunk.offsets.clone()),
        }
    }
    // One more bin, past the real ones, holds the contig's extent and its number of rows.
    let extent = chunks[0].offsets.start..chunks[chunks.len() - 1].offsets.end;
    let rows = Range { start: chunks.iter().map(|chunk| chunk.rows).sum(), end: 0 };
    bins.insert(first_bin(DEPTH + 1) + 1, (0, vec![extent, rows]));

    words(&[bins.len() as u32], out);
    for (bin, (first, ranges)) in bins {
        words(&[bin], out);
        out.extend(first.to_le_bytes());
        words(&[ranges.len() as u32], out);
        out.extend(
            ranges.iter().flat_map(|range| [range.start, range.end]).flat_map(u64::to_le_bytes),
        );
    }
}

fn words(words: &[u32], out: &mut Vec<u8>) {
    out.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}
