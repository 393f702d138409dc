//! Writes reads as BAM, with the names and tags that an Illumina run has after bwa.
//!
//! Blocks are cut as htslib cuts them: the header in blocks of its own, and no record across two
//! blocks unless it is too long for one.

use crate::genome::{Contig, Genome};
use crate::library::flag;
use crate::sequencer::{Op, Read};
use libdeflater::{CompressionLvl, Compressor};
use std::fmt::Write as _;
use std::fs::File;
use std::io::{self, Write};

pub const BLOCK_BYTES: usize = 0xff00;
const BLOCK_HEADER: [u8; 16] = [31, 139, 8, 4, 0, 0, 0, 0, 0, 255, 6, 0, b'B', b'C', 2, 0];
/// A sample whose lanes were merged into one file has this many, each a read group.
const MERGED_LANES: usize = 4;

/// What all the files of one sample have in common.
pub struct Header {
    /// The text that follows the `@HD` line.
    text: String,
    /// The binary list of contigs.
    contigs: Vec<u8>,
    lanes: usize,
    flow_cell: String,
    /// How each read's name begins.
    run: String,
}

impl Header {
    /// The `@SQ` lines, which are the same for every sample.
    pub fn dictionary(genome: &Genome) -> String {
        let line = |contig: &Contig| Header::dictionary_line(&contig.name, &[&contig.bases]);
        genome.contigs.iter().map(line).collect()
    }

    /// The `@SQ` line of a contig whose bases are given in pieces.
    pub fn dictionary_line(name: &str, pieces: &[impl AsRef<[u8]>]) -> String {
        let (mut hash, mut length) = (md5::Context::new(), 0);
        for bases in pieces {
            hash.consume(bases);
            length += bases.as_ref().len();
        }
        format!("@SQ\tSN:{name}\tLN:{length}\tM5:{:x}\n", hash.finalize())
    }

    /// The header of a sample that has so many whole-genome files, on contigs of these names and
    /// lengths.
    pub fn new(
        lengths: &[(String, usize)],
        dictionary: &str,
        sample: &str,
        files: usize,
        run: u32,
    ) -> Self {
        let lanes = if files == 1 { MERGED_LANES } else { files };
        let flow_cell = format!("H{:04X}CCXY", run >> 16);
        let mut text = dictionary.to_owned();
        for lane in 1..=lanes {
            let _ = writeln!(
                text,
                "@RG\tID:{flow_cell}.{lane}\tPL:ILLUMINA\tLB:{sample}-1\tSM:{sample}"
            );
        }
        text.push_str("@PG\tID:sluice-cohort\tPN:sluice-cohort\n");

        let mut contigs = (lengths.len() as u32).to_le_bytes().to_vec();
        for (name, length) in lengths {
            contigs.extend((name.len() as u32 + 1).to_le_bytes());
            contigs.extend(name.bytes().chain([0]));
            contigs.extend((*length as u32).to_le_bytes());
        }
        let run = format!("ST-E00{}:{}:{flow_cell}", 100 + run % 400, 100 + (run >> 8) % 800);
        Self { text, contigs, lanes, flow_cell, run }
    }

    /// The start of a file that claims this sort order.
    pub fn bytes(&self, order: &str) -> Vec<u8> {
        let text = format!("@HD\tVN:1.6\tSO:{order}\n{}", self.text);
        [b"BAM\x01", &(text.len() as u32).to_le_bytes(), text.as_bytes(), &self.contigs].concat()
    }

    /// The lane in which a cluster lies, counted from 0.
    pub fn lane_of(&self, cluster: u64) -> usize {
        (cluster & 0xf_ffff) as usize % self.lanes
    }

    /// Replaces `out` with the record of `read`, which is aligned to `reference`. Those bases begin
    /// at `start` of the contig with the number `contig`.
    pub fn encode(
        &self,
        read: &Read,
        (contig, start): (usize, u32),
        reference: &[u8],
        out: &mut Vec<u8>,
    ) {
        let mut place = read.placement;
        place.position += start;
        place.mate_position += start;
        let bits = |from: u32, below: u64| ((place.cluster >> from & 0xf_ffff) % below) as usize;
        let lane = 1 + self.lane_of(place.cluster);
        let tile = 1101 + 1000 * bits(2, 2) + 100 * bits(3, 2) + bits(4, 24);
        let spanned = read.cigar.iter().filter(|(op, _)| matches!(op, Op::Match | Op::Delete));
        let span = spanned.map(|&(_, length)| length as u32).sum::<u32>().max(1);

        out.clear();
        out.extend([0, contig as u32, place.position].map(u32::to_le_bytes).as_flattened());
        out.extend([0, place.mapq]);
        let bin = bin(place.position, place.position + span - 1);
        out.extend(
            [bin, read.cigar.len() as u16, place.flags].map(u16::to_le_bytes).as_flattened(),
        );
        let length = read.bases.len() as u32;
        let fields = match place.flags & flag::PAIRED {
            0 => [length, u32::MAX, u32::MAX, 0],
            _ => [length, contig as u32, place.mate_position, place.fragment as u32],
        };
        out.extend(fields.map(u32::to_le_bytes).as_flattened());

        let name_starts = out.len();
        out.extend(self.run.as_bytes());
        for number in [lane, tile, 1000 + bits(24, 31_000), 1000 + bits(44, 72_000)] {
            out.push(b':');
            decimal(number, out);
        }
        out.push(0);
        out[12] = (out.len() - name_starts) as u8;

        out.extend(
            read.cigar.iter().flat_map(|&(op, n)| ((n as u32) << 4 | op as u32).to_le_bytes()),
        );
        let (pairs, odd) = read.bases.as_chunks();
        out.extend(pairs.iter().map(|&[first, second]| nibble(first) << 4 | nibble(second)));
        out.extend(odd.iter().map(|&last| nibble(last) << 4));
        out.extend(&read.qualities);
        if !read.cigar.is_empty() {
            aligner_tags(read, reference, out);
        }
        if let Some(bases) = read.mate_bases {
            out.extend(b"MCZ");
            decimal(bases, out);
            out.extend(b"M\0");
        }
        out.extend(b"RGZ");
        out.extend(self.flow_cell.as_bytes());
        out.extend([b'.', b'0' + lane as u8, 0]);
        let length = out.len() as u32 - 4;
        out[..4].copy_from_slice(&length.to_le_bytes());
    }
}

/// `MD` and `NM`, the differences from the reference; `AS` and `XS`, the best two scores; `MQ`, the
/// mate's.
fn aligner_tags(read: &Read, reference: &[u8], out: &mut Vec<u8>) {
    let (mut bases, mut reference) =
        (&read.bases[..], &reference[read.placement.position as usize..]);
    let (mut same, mut edits, mut score) = (0, 0, 0i32);
    out.extend(b"MDZ");
    for &(op, length) in &read.cigar {
        match op {
            Op::Match => {
                score += length as i32;
                for (base, &expected) in bases[..length].iter().zip(reference) {
                    if *base == expected {
                        same += 1;
                    } else {
                        decimal(std::mem::take(&mut same), out);
                        out.push(expected);
                        (edits, score) = (edits + 1, score - 5);
                    }
                }
            }
            Op::Delete => {
                decimal(std::mem::take(&mut same), out);
                out.push(b'^');
                out.extend(&reference[..length]);
            }
            Op::Insert | Op::Clip => {}
        }
        if matches!(op, Op::Insert | Op::Delete) {
            (edits, score) = (edits + length, score - 6 - length as i32);
        }
        bases = &bases[if op == Op::Delete { 0 } else { length }..];
        reference = &reference[if matches!(op, Op::Match | Op::Delete) { length } else { 0 }..];
    }
    decimal(same, out);
    out.push(0);
    if read.placement.flags & flag::PAIRED == 0 {
        out.extend(
            [&b"NMi"[..], &(edits as i32).to_le_bytes(), b"ASi", &score.to_le_bytes()].concat(),
        );
        return;
    }
    let (score, mapq) = (score.max(0) as u8, read.placement.mapq);
    let chance = (read.placement.cluster.rotate_left(read.placement.position) % 40) as u8;
    let runner_up =
        if mapq < 60 { score.saturating_sub(mapq / 4) } else { chance * u8::from(chance > 18) };
    for (tag, value) in
        [(b"NMC", edits as u8), (b"ASC", score), (b"XSC", runner_up), (b"MQC", mapq)]
    {
        out.extend(tag);
        out.push(value);
    }
}

fn decimal(number: usize, out: &mut Vec<u8>) {
    if number >= 10 {
        decimal(number / 10, out);
    }
    out.push(b'0' + (number % 10) as u8);
}

/// BAM's code for one of `ACGTN`, whose second to fourth bits happen to tell them apart.
fn nibble(base: u8) -> u8 {
    [1, 2, 8, 4, 15, 15, 15, 15][usize::from(base >> 1 & 7)]
}

/// The smallest bin of a BAM index that holds both positions.
fn bin(first: u32, last: u32) -> u16 {
    let levels = [(14, 4681), (17, 585), (20, 73), (23, 9), (26, 1)];
    let level = levels.into_iter().find(|(shift, _)| first >> shift == last >> shift);
    level.map_or(0, |(shift, offset)| (offset + (first >> shift)) as u16)
}

/// The BGZF block of a text that has been deflated.
pub fn block(deflated: &[u8], text: &[u8]) -> Vec<u8> {
    let last = (BLOCK_HEADER.len() + 2 + deflated.len() + 8 - 1) as u16;
    let trailer = [crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes);
    [&BLOCK_HEADER[..], &last.to_le_bytes(), deflated, trailer.as_flattened()].concat()
}

/// The empty block that ends a file.
pub fn end_marker() -> Vec<u8> {
    block(&[3, 0], &[])
}

/// One BAM file, or some of its blocks.
pub struct Writer<W = File> {
    file: W,
    compressor: Compressor,
    pending: Vec<u8>,
    /// The length of the file so far.
    pub bytes: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(file: W, header: &[u8]) -> io::Result<Self> {
        let compressor = Compressor::new(CompressionLvl::default());
        let mut writer = Self { file, compressor, pending: Vec::new(), bytes: 0 };
        header.chunks(BLOCK_BYTES).try_for_each(|part| writer.write(part))?;
        writer.flush()?;
        Ok(writer)
    }

    /// The same, at the fastest level that compresses at all.
    pub fn hastily(self) -> Self {
        let level = CompressionLvl::new(1).expect("that is a level");
        Self { compressor: Compressor::new(level), ..self }
    }

    pub fn write(&mut self, record: &[u8]) -> io::Result<()> {
        for piece in record.chunks(BLOCK_BYTES) {
            if self.pending.len() + piece.len() > BLOCK_BYTES {
                self.end_block()?;
            }
            self.pending.extend_from_slice(piece);
        }
        Ok(())
    }

    /// Ends the block that has been begun, if any.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.pending.is_empty() { Ok(()) } else { self.end_block() }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.flush()?;
        self.file.write_all(&end_marker())
    }

    fn end_block(&mut self) -> io::Result<()> {
        let mut deflated = vec![0; 1 << 16];
        let bytes = self.compressor.deflate_compress(&self.pending, &mut deflated);
        let block = block(&deflated[..bytes.map_err(io::Error::other)?], &self.pending);
        self.pending.clear();
        self.bytes += block.len() as u64;
        self.file.write_all(&block)
    }
}
