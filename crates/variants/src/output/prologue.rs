//! The header of a VCF, as a part of its own, with which each shard begins.

use sluice_mapreduce::{OutputFormat, PartBytes};
use sluice_pileups::bgzf;
use std::io::{self, Write};

/// Takes the header from what a format prints of the first part.
pub fn of(format: &dyn OutputFormat, first: PartBytes<'_>) -> io::Result<Vec<u8>> {
    let mut header = UpToTheRows::default();
    let printed = format.print(first, &mut header);
    if !header.is_whole {
        return printed.and(Err(io::Error::other("the output has no VCF header")));
    }
    let mut part = Vec::new();
    let mut out = bgzf::Writer::new(&mut part);
    out.write_all(&header.text)?;
    out.finish().map(|_| part)
}

/// Keeps the lines of a header, and fails at whatever follows, so that no more is printed.
#[derive(Default)]
struct UpToTheRows {
    text: Vec<u8>,
    line_start: usize,
    is_whole: bool,
}

impl Write for UpToTheRows {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_whole {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let newline = memchr::memchr(b'\n', bytes);
        let taken = newline.map_or(bytes.len(), |at| at + 1);
        self.text.extend_from_slice(&bytes[..taken]);
        if newline.is_some() {
            self.is_whole = self.text[self.line_start..].starts_with(b"#CHROM");
            self.line_start = self.text.len();
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
