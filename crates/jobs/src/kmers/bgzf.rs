//! BGZF, as `bgzip` writes it: gzip in small blocks whose headers give their lengths, so that it
//! can be split.
//!
//! A record, or a line of FASTA, belongs to the split in which the block with the newline before it
//! begins. A split finds its first block by its header, and the record boundaries catch a wrong
//! guess. If anything is not a sound block, the file is declared indivisible: it is then read as
//! ordinary gzip, which it may well be, and any damage is reported from there.

use super::same_reads::Sampling;
use super::scanner::{Scanner, ignore};
use super::{Sink, fasta, fastq, uncertain_if, unknown_format};
use flate2::bufread::GzDecoder;
use sluice_mapreduce::{Failure, InputSplit, Reader, RecordBoundaries, Result};
use sluice_pileups::bgzf::lacks_end_marker;
use std::io::{self, BufRead, Read};

const HEADER_BYTES: usize = 18;
/// Neither a block nor its text is longer than this.
const MAX_BLOCK_BYTES: usize = 1 << 16;
/// A position is a block's offset in the file and, in so many low bits, the bytes of its text that
/// have been read. The block is always the one that held the last byte read.
const TEXT_BITS: u32 = 17;
/// The position at the end of the text.
const END: u64 = u64::MAX;

/// Gives `sink` the split's sequence and, in FASTA, `overlap` bases more.
pub fn read_split(
    split: &InputSplit<'_>,
    overlap: usize,
    sink: &mut impl Sink,
    sampling: &mut Sampling,
) -> Result<RecordBoundaries> {
    let head = InputSplit { range: 0..0, ..*split };
    let is_fastq = match open(&head, 0, split.name)?.peek()? {
        Some(b'@') => true,
        Some(b'>') | None => false,
        Some(_) => return Err(unknown_format(split.name)),
    };
    let known = split.first.or((split.range.start == 0).then_some(0));
    let first = known.map_or_else(|| guess_first(split, is_fastq), Ok)?;
    if first == END {
        return Ok(RecordBoundaries { first, next: END });
    }

    let name = format!("{} (unzipped from byte {})", split.name, first >> TEXT_BITS);
    let mut text = open(split, first, &name)?;
    let is_ours = |text: &Scanner<'_, Blocks<'_>>| text.source().last_block < split.range.end;
    let mut read = || {
        if is_fastq {
            fastq::read_records(&mut text, is_ours, sink, sampling)?;
            return position(&mut text);
        }
        let has_lines = is_ours(&text);
        while is_ours(&text) && text.peek()?.is_some() {
            fasta::read_line(&mut text, sink)?;
        }
        let next = position(&mut text)?;
        fasta::read_overlap(&mut text, if has_lines { overlap } else { 0 }, sink).map(|()| next)
    };
    Ok(RecordBoundaries { first, next: read().map_err(uncertain_if(known.is_none()))? })
}

fn guess_first(split: &InputSplit<'_>, is_fastq: bool) -> Result<u64> {
    let Some(block) = find_block(split)? else { return Ok(END) };
    let mut lines = open(split, block << TEXT_BITS, split.name)?;
    let anything = ("a line", |_| true);
    if !is_fastq {
        // Every split within a line as long as a chromosome would have to read on to its end.
        while !lines.step(u64::MAX, anything, &mut ignore)?.ends_line {
            if lines.position > MAX_BLOCK_BYTES as u64 {
                return Err(Failure::Indivisible);
            }
        }
        return position(&mut lines);
    }
    for _ in 0..fastq::MAX_CANDIDATES {
        lines.line(anything, &mut ignore)?;
        while lines.peek()?.is_some_and(|byte| byte != b'@') {
            lines.line(anything, &mut ignore)?;
        }
        let candidate = position(&mut lines)?;
        let block = candidate >> TEXT_BITS;
        let nearby = InputSplit { range: block..block, ..*split };
        if candidate == END || fastq::begins_here(open(&nearby, candidate, split.name)?)? {
            return Ok(candidate);
        }
    }
    Err(fastq::no_record(split))
}

/// The offset of the first block that begins in the split or after it.
fn find_block(split: &InputSplit<'_>) -> Result<Option<u64>> {
    let mut file = Reader::new(split, split.range.start);
    let ahead = file.peek(MAX_BLOCK_BYTES + HEADER_BYTES)?;
    match (0..ahead.len().min(MAX_BLOCK_BYTES)).find(|at| block_bytes(&ahead[*at..]).is_some()) {
        Some(at) => Ok(Some(split.range.start + at as u64)),
        None if ahead.len() < MAX_BLOCK_BYTES => Ok(None),
        None => Err(Failure::Indivisible),
    }
}

/// The length of the block that these bytes begin, if they begin one.
fn block_bytes(bytes: &[u8]) -> Option<usize> {
    match *bytes {
        [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, low, high, ..] => {
            Some(usize::from(u16::from_le_bytes([low, high])) + 1)
        }
        _ => None,
    }
}

/// The text from a position on.
fn open<'a>(
    split: &'a InputSplit<'a>,
    position: u64,
    name: &'a str,
) -> Result<Scanner<'a, Blocks<'a>>> {
    let (block, read) = (position >> TEXT_BITS, position as usize % (1 << TEXT_BITS));
    let file = Reader::new(split, block);
    let mut blocks =
        Blocks { file, block, text: Vec::new(), read, last_block: block, last_read: read };
    blocks.unzip_block()?;
    blocks.read = read.min(blocks.text.len());
    Ok(Scanner::new(blocks, name, read as u64))
}

fn position(text: &mut Scanner<'_, Blocks<'_>>) -> Result<u64> {
    let here = text.source().last_block << TEXT_BITS | text.source().last_read as u64;
    Ok(if text.peek()?.is_some() { here } else { END })
}

struct Blocks<'a> {
    file: Reader<'a>,
    /// The current block's offset, its text, and how much of that has been read.
    block: u64,
    text: Vec<u8>,
    read: usize,
    /// `block` and `read` as of the last byte read. Looking ahead does not change them.
    last_block: u64,
    last_read: usize,
}

impl Blocks<'_> {
    /// Goes on to the next block. Returns false at the end of the file.
    fn unzip_block(&mut self) -> Result<bool> {
        let header = self.file.peek(HEADER_BYTES)?;
        if header.is_empty() {
            return Ok(false);
        }
        let bytes = block_bytes(header).ok_or(Failure::Indivisible)?;
        (self.block, self.read) = (self.file.position(), 0);
        self.text.clear();
        let mut zipped = self.file.peek(bytes)?.get(..bytes).ok_or(Failure::Indivisible)?;
        let limit = MAX_BLOCK_BYTES as u64 + 1;
        let unzipped = GzDecoder::new(&mut zipped).take(limit).read_to_end(&mut self.text);
        if !unzipped.is_ok_and(|bytes| bytes <= MAX_BLOCK_BYTES) || !zipped.is_empty() {
            return Err(Failure::Indivisible);
        }
        self.file.consume(bytes);
        Ok(true)
    }
}

impl BufRead for Blocks<'_> {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.read == self.text.len() {
            if !self.unzip_block().map_err(io::Error::other)? {
                return if self.text.is_empty() { Ok(&[]) } else { Err(lacks_end_marker()) };
            }
        }
        Ok(&self.text[self.read..])
    }

    #[inline]
    fn consume(&mut self, bytes: usize) {
        if bytes > 0 {
            self.read += bytes;
            (self.last_block, self.last_read) = (self.block, self.read);
        }
    }
}

impl Read for Blocks<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
