//! Reads gzip of any kind, and notices when `bgzip` did not finish it.

use super::stated_bytes;
use flate2::bufread::GzDecoder;
use std::io::{self, BufRead, Read};

/// The error for a file whose last block holds text. Every block is a whole gzip member, so a
/// writer that is killed leaves what would otherwise pass for a whole file.
pub fn lacks_end_marker() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "it lacks the end marker that bgzip writes last")
}

/// Whether a file's name says that it is gzip, which is never empty. A writer that is killed before
/// its first block leaves nothing else to go by.
pub fn is_named_as_gzip(name: &str) -> bool {
    [".gz", ".bgz", ".bgzf"].iter().any(|end| name.ends_with(end))
}

/// The text of all members of a gzip file.
pub struct Unzipped<R> {
    /// It is `None` after the last.
    member: Option<GzDecoder<R>>,
    has_text: bool,
}

impl<R: BufRead> Unzipped<R> {
    /// Reads from the start of a member.
    pub fn new(file: R) -> Unzipped<R> {
        Unzipped { member: Some(GzDecoder::new(file)), has_text: false }
    }
}

impl<R: BufRead> Read for Unzipped<R> {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.member {
            let bytes = member.read(text)?;
            if bytes > 0 || text.is_empty() {
                self.has_text |= bytes > 0;
                return Ok(bytes);
            }
            let is_block = member.header().and_then(|it| stated_bytes(it.extra()?)).is_some();
            let is_last = member.get_mut().fill_buf()?.is_empty();
            if is_last && is_block && self.has_text {
                return Err(lacks_end_marker());
            }
            let rest = self.member.take().filter(|_| !is_last).map(GzDecoder::into_inner);
            (self.member, self.has_text) = (rest.map(GzDecoder::new), false);
        }
        Ok(0)
    }
}
