//! The files of an index. Both kinds have the same bins and chunks.
//!
//! CSI reaches 2³² bases, and serves for VCF and BCF. The older TBI lacks its top level, and so reaches
//! only 2²⁹, but it is the only one that GATK and Picard read.

use super::{Chunk, Chunks, DEPTH, MIN_SHIFT, first_bin};
use sluice_pileups::bgzf::{self, END_MARKER};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

const TBI_DEPTH: u32 = 5;
const TBI_BASES: u64 = 1 << (MIN_SHIFT + 3 * TBI_DEPTH);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Csi,
    Tbi,
}

impl Chunks {
    /// Writes the CSI of a whole VCF.
    pub fn write_csi(&self, out: impl Write) -> io::Result<()> {
        let contigs = self.by_contig();
        write(Kind::Csi, csi_header(&as_tabix_describes(&contigs), contigs.len()), &contigs, out)
    }

    /// Writes the CSI of a whole BCF file, which has an entry for each contig of the header.
    pub fn write_csi_of_bcf(&self, out: impl Write) -> io::Result<()> {
        let mut with_rows = self.by_contig().into_iter().peekable();
        let contigs = Vec::from_iter((0..self.numbered_contigs as u32).map(|number| {
            with_rows.next_if(|chunks| chunks[0].contig == number.to_le_bytes()).unwrap_or_default()
        }));
        if with_rows.next().is_some() {
            return Err(io::Error::other("the rows are not in the order of the header's contigs"));
        }
        write(Kind::Csi, csi_header(&[], contigs.len()), &contigs, out)
    }

    /// The TBI of a whole VCF, unless a contig is too long for one.
    pub fn tbi(&self) -> io::Result<Option<Vec<u8>>> {
        // A row may reach past its contig's end.
        if self.chunks.iter().map(|chunk| chunk.reach).fold(self.longest_contig, u64::max)
            > TBI_BASES
        {
            return Ok(None);
        }
        let (contigs, mut header, mut file) = (self.by_contig(), b"TBI\x01".to_vec(), Vec::new());
        words(&[contigs.len() as u32], &mut header);
        header.extend(as_tabix_describes(&contigs));
        write(Kind::Tbi, header, &contigs, &mut file).map(|()| Some(file))
    }

    fn by_contig(&self) -> Vec<&[Chunk]> {
        self.chunks.chunk_by(|one, next| one.contig == next.contig).collect()
    }
}

/// How tabix is to read a VCF: the format, the columns of contig, start and end, the comment mark, the
/// lines to skip, and the contigs' names.
fn as_tabix_describes(contigs: &[&[Chunk]]) -> Vec<u8> {
    let names = contigs.iter().flat_map(|chunks| chunks[0].contig.iter().copied().chain([0]));
    let (names, mut description) = (Vec::from_iter(names), Vec::new());
    words(&[2, 1, 2, 0, b'#'.into(), 0, names.len() as u32], &mut description);
    [description, names].concat()
}

fn csi_header(description: &[u8], contigs: usize) -> Vec<u8> {
    let mut header = b"CSI\x01".to_vec();
    words(&[MIN_SHIFT, DEPTH, description.len() as u32], &mut header);
    header.extend(description);
    words(&[contigs as u32], &mut header);
    header
}

fn write(
    kind: Kind,
    header: Vec<u8>,
    contigs: &[&[Chunk]],
    mut file: impl Write,
) -> io::Result<()> {
    let mut out = bgzf::Writer::new(&mut file);
    out.text = header;
    for contig in contigs {
        write_contig(kind, contig, &mut out.text);
        out.drain()?;
    }
    // Every row has a place.
    out.text.extend(0u64.to_le_bytes());
    out.finish()?;
    file.write_all(END_MARKER)
}

fn write_contig(kind: Kind, chunks: &[Chunk], out: &mut Vec<u8>) {
    let Some((first, last)) = chunks.first().zip(chunks.last()) else { return words(&[0], out) };
    let furthest = |so_far: &mut u64, chunk: &Chunk| {
        *so_far = chunk.reach.max(*so_far);
        Some(*so_far)
    };
    let reaches: Vec<u64> = chunks.iter().scan(0, furthest).collect();
    // No row before this offset reaches the position.
    let first_offset =
        |position: u64| chunks[reaches.partition_point(|reach| *reach <= position)].offsets.start;

    let depth = if kind == Kind::Tbi { TBI_DEPTH } else { DEPTH };
    // For each bin, the first offset for its start, and the ranges of the file that hold its own rows.
    let mut bins = BTreeMap::<u32, (u64, Vec<Range<u64>>)>::new();
    for Chunk { bin, offsets, .. } in chunks {
        let entry = bins.entry(bin.number(depth));
        let (_, ranges) = entry.or_insert_with(|| (first_offset(bin.start()), Vec::new()));
        match ranges.last_mut() {
            Some(last) if last.end == offsets.start => last.end = offsets.end,
            _ => ranges.push(offsets.clone()),
        }
    }
    // One more bin, past the real ones, holds the contig's extent and its number of rows.
    let rows = Range { start: chunks.iter().map(|chunk| chunk.rows).sum(), end: 0 };
    bins.insert(first_bin(depth + 1) + 1, (0, vec![first.offsets.start..last.offsets.end, rows]));

    words(&[bins.len() as u32], out);
    for (bin, (first, ranges)) in bins {
        words(&[bin], out);
        if kind == Kind::Csi {
            out.extend(first.to_le_bytes());
        }
        words(&[ranges.len() as u32], out);
        out.extend(
            ranges.iter().flat_map(|range| [range.start, range.end]).flat_map(u64::to_le_bytes),
        );
    }
    if kind == Kind::Tbi {
        // Its first offsets are a list of their own, with one for each of the smallest bins.
        let starts = (0..reaches[reaches.len() - 1] as u32).step_by(1 << MIN_SHIFT);
        words(&[starts.len() as u32], out);
        out.extend(starts.flat_map(|start| first_offset(start.into()).to_le_bytes()));
    }
}

fn words(words: &[u32], out: &mut Vec<u8>) {
    out.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}
