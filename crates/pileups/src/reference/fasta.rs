//! Reads a FASTA file from start to end, whether it is plain or was compressed by `bgzip`.

use super::packed::Packer;
use crate::bgzf::{self, BLOCK_BYTES, END_MARKER, HEADER_BYTES};
use crate::selection::BYTE_ORDER_MARK;
use crate::zeros::refuse_zeros;
use libdeflater::Decompressor;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

/// The longest `>` line that is accepted.
const MAX_HEADER_LINE_BYTES: u64 = 1 << 20;

pub fn is_bgzipped(file: &File) -> bool {
    let mut magic = [0; 4];
    file.read_exact_at(&mut magic, 0).is_ok() && magic == *bgzf::MAGIC
}

/// Gives every sequence of `file` to `packer`, or says what is wrong with the file.
pub fn read(file: &File, packer: &mut Packer<'_>) -> Result<(), String> {
    if is_bgzipped(file) {
        let blocks = Inflating { file, inflater: Decompressor::new(), offset: 0, has_ended: false };
        parse(BufReader::with_capacity(BLOCK_BYTES, blocks), packer)
    } else {
        parse(BufReader::with_capacity(BLOCK_BYTES, file), packer)
    }
}

/// All lines of a sequence but its last must be equally long, as samtools demands too. Uneven lines
/// are a sign of a file that was damaged or edited by hand.
fn parse(mut text: impl BufRead, packer: &mut Packer<'_>) -> Result<(), String> {
    let (mut first_line, mut after_short_line) = (None, false);
    if text.fill_buf().map_err(|error| error.to_string())?.starts_with(BYTE_ORDER_MARK.as_bytes()) {
        text.consume(BYTE_ORDER_MARK.len());
    }
    for number in 1u64.. {
        let at = |problem: &str| format!("line {number}: {problem}");
        let failed = |error: io::Error| at(&error.to_string());
        match (text.fill_buf().map_err(failed)?.first(), packer.contig().is_some()) {
            _ if packer.has_failed() => break,
            (None, false) => return Err("it holds no sequence".into()),
            (None, true) => break,
            (Some(b'>'), _) => {
                let mut header = Vec::new();
                let mut limited = (&mut text).take(MAX_HEADER_LINE_BYTES);
                limited.read_until(b'\n', &mut header).map_err(failed)?;
                refuse_zeros(&header).map_err(at)?;
                let name = name_in(&header).ok_or_else(|| at("a sequence has no readable name"))?;
                if !packer.begin_contig(name) {
                    return Err(at(&format!("a second sequence is named {name}")));
                }
                (first_line, after_short_line) = (None, false);
            }
            (Some(0x1f), false) => return Err(at("the file is compressed, but not by bgzip")),
            (Some(b'\n' | b'\r'), false) => drop(read_line(&mut text, |_| ()).map_err(failed)?),
            (Some(_), false) => return Err(at("it does not begin with '>'")),
            (Some(_), true) => {
                let line = read_line(&mut text, |bases| packer.add(bases)).map_err(failed)?;
                let first = *first_line.get_or_insert(line);
                if line.0 > 0 && (after_short_line || line.0 > first.0) {
                    let name = packer.contig().map_or("", |contig| &contig.name);
                    return Err(at(&format!("the lines of {name} differ in length")));
                }
                after_short_line |= line.0 == 0 || line != first;
            }
        }
    }
    Ok(())
}

/// The first word after the `>`, unless the line was too long to be read whole.
fn name_in(header: &[u8]) -> Option<&str> {
    if header.len() as u64 >= MAX_HEADER_LINE_BYTES {
        return None;
    }
    str::from_utf8(header[1..].split(u8::is_ascii_whitespace).find(|word| !word.is_empty())?).ok()
}

/// Passes on the bases of a line, which may be a whole chromosome, and returns its length without
/// and with its ending.
fn read_line(text: &mut impl BufRead, mut add: impl FnMut(&[u8])) -> io::Result<(u64, u64)> {
    let (mut bases, mut bytes) = (0, 0);
    loop {
        let buffer = text.fill_buf()?;
        let end = memchr::memchr(b'\n', buffer);
        let part = &buffer[..end.map_or(buffer.len(), |end| end + 1)];
        refuse_zeros(part).map_err(io::Error::other)?;
        let (letters, taken) = (part.trim_ascii_end(), part.len());
        if !letters.is_empty() {
            // What looked like the line's ending at the end of the last buffer was inside it.
            (bases..bytes).for_each(|_| add(b" "));
            add(letters);
            bases = bytes + letters.len() as u64;
        }
        bytes += taken as u64;
        text.consume(taken);
        if end.is_some() || taken == 0 {
            return Ok((bases, bytes));
        }
    }
}

/// Inflates one block for each read, whose buffer must have room for a whole block.
struct Inflating<'a> {
    file: &'a File,
    inflater: Decompressor,
    offset: u64,
    /// Whether the last block was the end marker.
    has_ended: bool,
}

impl Read for Inflating<'_> {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        loop {
            let offset = self.offset;
            let damaged =
                || io::Error::other(format!("the file is truncated or corrupt at byte {offset}"));
            let mut block = vec![0; HEADER_BYTES];
            if self.file.read_at(&mut block[..1], offset)? == 0 && self.has_ended {
                return Ok(0);
            }
            self.file.read_exact_at(&mut block, offset).map_err(|_| damaged())?;
            block.resize(bgzf::block_bytes(&block).ok_or_else(damaged)?, 0);
            self.file.read_exact_at(&mut block, offset).map_err(|_| damaged())?;
            self.offset += block.len() as u64;
            self.has_ended = block == END_MARKER;
            match bgzf::inflate(&mut self.inflater, &block, text).ok_or_else(damaged)? {
                0 => {}
                length => return Ok(length),
            }
        }
    }
}
