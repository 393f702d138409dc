//! Reads a part back, line by line.

use crate::bgzf::{self, virtual_offset};
use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

/// Calls `visit` with each line, less its newline, and the virtual offset where it begins. Returns the part's
/// length in bytes.
pub fn for_each_line(part: &Path, mut visit: impl FnMut(&[u8], u64) -> io::Result<()>) -> io::Result<u64> {
    // The start of a line that goes on in the next block.
    let (mut begun, mut start) = (Vec::new(), 0);
    bgzf::for_each_block(BufReader::new(File::open(part)?), |block, text| {
        let mut from = 0;
        while from < text.len() {
            if begun.is_empty() {
                start = virtual_offset(block, from);
            }
            let Some(length) = memchr::memchr(b'\n', &text[from..]) else { break };
            if begun.is_empty() {
                visit(&text[from..from + length], start)?;
            } else {
                begun.extend_from_slice(&text[from..from + length]);
                visit(&begun, start)?;
                begun.clear();
            }
            from += length + 1;
        }
        begun.extend_from_slice(&text[from..]);
        Ok(())
    })
}

/// A row of the VCF.
pub struct Row<'l> {
    pub contig: &'l [u8],
    /// Counts from 1.
    pub position: u64,
    pub reference: &'l [u8],
    pub allele: &'l [u8],
    /// All of the samples' columns.
    pub samples: &'l [u8],
}

impl<'l> Row<'l> {
    /// `None` for a line of the header.
    pub fn parse(line: &'l [u8]) -> io::Result<Option<Row<'l>>> {
        if line.starts_with(b"#") {
            return Ok(None);
        }
        let mut fields = line.splitn(10, |byte| *byte == b'\t');
        let mut row = || {
            let contig = fields.next()?;
            let position =
                str::from_utf8(fields.next()?).ok()?.parse().ok().filter(|position| *position > 0)?;
            Some(Row {
                contig,
                position,
                reference: fields.nth(1)?,
                allele: fields.next()?,
                samples: fields.nth(4)?,
            })
        };
        row().map(Some).ok_or_else(|| io::Error::other("a line is not a row of a VCF file"))
    }
}
