//! The indexes, by which bcftools, tabix and GATK find the rows of a region.
//!
//! The genome is divided into bins at seven levels, each eight times as wide as the one below. A
//! row belongs to the smallest bin that holds all of its `REF`, and the index lists where each
//! bin's rows lie in the file.

mod files;

use super::lines::{Line, contig_in, for_each_place};
use serde::{Deserialize, Serialize};
use sluice_pileups::bgzf::virtual_offset;
use std::io::{self, Read};
use std::ops::Range;

/// The smallest bins are `1 << MIN_SHIFT` wide, and there are `DEPTH` levels below the one bin for
/// everything.
const MIN_SHIFT: u32 = 14;
const DEPTH: u32 = 6;

/// Rows that follow each other and share a bin.
#[derive(Serialize, Deserialize)]
struct Chunk {
    /// As the rows name it: by its name in VCF, and by the bytes of its number in BCF.
    contig: Vec<u8>,
    bin: Bin,
    /// Where the furthest of the rows ends on the contig.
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
    /// The length of the longest contig that any header in it lists.
    longest_contig: u64,
    /// How many contigs it lists, if it has the header of a BCF file.
    numbered_contigs: usize,
}

impl Chunks {
    /// Reads a stretch of BGZF blocks.
    pub fn find(text: impl Read) -> io::Result<Chunks> {
        let mut found = Chunks::default();
        let bytes = for_each_place(text, |line| match line {
            Line::Row { contig, positions, start } => found.add_row(contig, positions, start),
            Line::Header(line) => {
                let length =
                    contig_in(&String::from_utf8_lossy(line)).map_or(0, |(_, length)| length);
                found.longest_contig = found.longest_contig.max(length);
            }
        })?;
        Ok(found.ending_at(bytes))
    }

    /// The stretch with which a BCF file begins.
    pub fn of_bcf_header(contigs: usize) -> Chunks {
        Chunks { numbered_contigs: contigs, ..Chunks::default() }
    }

    /// Puts together a file's, from each part's piece of the index.
    pub fn join(pieces: &[Vec<u8>]) -> io::Result<Chunks> {
        let mut chunks = Chunks::default();
        for piece in pieces {
            chunks.append(postcard::from_bytes(piece).map_err(io::Error::other)?);
        }
        Ok(chunks)
    }

    /// Adds the next row, whose `REF` has these `positions` and which begins at the virtual offset
    /// `start`.
    pub fn add_row(&mut self, contig: &[u8], positions: Range<u64>, start: u64) {
        let reach = positions.end;
        let bin = Bin::holding(positions);
        if let Some(last) = self.chunks.last_mut() {
            if last.bin == bin && last.contig == contig {
                (last.reach, last.rows) = (last.reach.max(reach), last.rows + 1);
                return;
            }
            last.offsets.end = start;
        }
        let contig = contig.to_vec();
        self.chunks.push(Chunk { contig, bin, reach, offsets: start..start, rows: 1 });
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
        self.numbered_contigs += next.numbered_contigs;
        self.longest_contig = self.longest_contig.max(next.longest_contig);
    }
}

/// A stretch of a contig.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Bin {
    /// How many levels lie below it.
    height: u32,
    /// Its place in its level.
    index: u32,
}

impl Bin {
    /// The smallest that holds these positions.
    fn holding(positions: Range<u64>) -> Bin {
        let holding = |height| {
            let shift = MIN_SHIFT + 3 * height;
            let index = positions.start >> shift;
            (index == (positions.end - 1) >> shift).then_some(Bin { height, index: index as u32 })
        };
        (0..DEPTH).find_map(holding).unwrap_or(Bin { height: DEPTH, index: 0 })
    }

    fn start(self) -> u64 {
        u64::from(self.index) << (MIN_SHIFT + 3 * self.height)
    }

    /// Its number in an index that has so many levels below the top.
    fn number(self, depth: u32) -> u32 {
        first_bin(depth - self.height) + self.index
    }
}

/// The number of the first bin of a level.
fn first_bin(level: u32) -> u32 {
    ((1 << (3 * level)) - 1) / 7
}
