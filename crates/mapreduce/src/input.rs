//! Ways for a mapper to read its split: in order through a buffer, or line by line.
//!
//! Bytes beyond a split may be slow to come by, so these read in large steps up to the split's end,
//! and from there in steps that start small.

use crate::packing::packing;
use crate::{Failure, InputSplit, ReadAt, RecordBoundaries, Result, Workspace};
use std::fs::File;
use std::io::{self, BufRead, Read};
use std::os::unix::fs::FileExt;

const STEP_BYTES: u64 = 256 << 10;
const FIRST_STEP_BEYOND_BYTES: u64 = 4 << 10;

/// Ends a part that has to be rendered before it is text. It follows a length of eight bytes, in
/// little-endian order, so the byte before it is zero.
pub const COMPACT_PART_END: &[u8; 8] = b"SluiceV1";

impl ReadAt for Vec<u8> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let rest = self.get(offset as usize..).unwrap_or_default();
        let bytes = rest.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(&rest[..bytes]);
        Ok(bytes)
    }
}

/// A file that this process has opened.
pub struct Opened<'a>(pub &'a File);

impl ReadAt for Opened<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.0.read_at(buffer, offset).map_err(|error| Failure::Unreadable(error.to_string()))
    }
}

/// Says what is wrong with a file that has more content than its length admits, as those in `/proc` have.
pub fn hidden_content(file: &File) -> Option<String> {
    let length = || file.metadata().ok().map(|it| it.len());
    let bytes = length()?;
    // A file that has only just grown has another length by the second look.
    (file.read_exact_at(&mut [0], bytes).is_ok() && length() == Some(bytes))
        .then(|| format!("its length is given as {bytes}, but it has content beyond that"))
}

/// Reads a split's file in order, from any offset to the file's end if need be.
pub struct Reader<'a> {
    split: &'a InputSplit<'a>,
    buffer: Vec<u8>,
    /// `buffer[start..end]` is read but not consumed, and begins at `position` in the file.
    start: usize,
    end: usize,
    position: u64,
    expects_text: bool,
}

impl<'a> Reader<'a> {
    /// A reader that stands at `position` in the file.
    pub fn new(split: &'a InputSplit<'a>, position: u64) -> Self {
        Reader { split, buffer: Vec::new(), start: 0, end: 0, position, expects_text: false }
    }

    /// A reader that stands at the split's start, and fails if the file turns out to be compressed, or
    /// a compact part of a job's output. Neither would give an error as text, only a wrong answer.
    pub fn of_text(split: &'a InputSplit<'a>) -> Self {
        Reader { expects_text: true, ..Reader::new(split, split.range.start) }
    }

    /// Looks at the file's two ends as they pass, so that it costs no read.
    fn check_text(&self) -> Result<()> {
        let (held, name) = (&self.buffer[self.start..self.end], self.split.name);
        if self.position == 0
            && let Some(format) = packing(name, held)
        {
            return Err(Failure::Input(format!(
                "{name} is {format}, and this job reads only plain text; decompress it first, after \
                 `sluice fetch` if it is a job's output"
            )));
        }
        let is_at_end = self.position + held.len() as u64 == self.split.file_bytes;
        if is_at_end && held.strip_suffix(COMPACT_PART_END).is_some_and(|rest| rest.ends_with(&[0]))
        {
            return Err(Failure::Input(format!(
                "{name} is a compact part of a job's output, and this job reads only plain text; \
                 write that output to a folder with `sluice fetch`, and decompress it"
            )));
        }
        Ok(())
    }

    /// The offset in the file of the next byte.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The next bytes, without consuming them: at least `min_bytes` of them, unless the file ends
    /// first.
    #[inline]
    pub fn peek(&mut self, min_bytes: usize) -> Result<&[u8]> {
        while self.end - self.start < min_bytes && self.read_more()? {}
        Ok(&self.buffer[self.start..self.end])
    }

    /// Consumes and returns `bytes` of those that were peeked at.
    #[inline]
    pub fn consume(&mut self, bytes: usize) -> &[u8] {
        let taken = &self.buffer[self.start..self.end][..bytes];
        self.start += bytes;
        self.position += bytes as u64;
        taken
    }

    /// Consumes and returns the bytes before the delimiter that `find` points out, or before the
    /// file's end. They are held in memory together, however many they are.
    #[inline]
    pub fn take_until(&mut self, find: impl Fn(&[u8]) -> Option<usize>) -> Result<&[u8]> {
        let mut searched = 0;
        loop {
            let ahead = self.peek(searched + 1)?;
            match find(&ahead[searched..]) {
                Some(at) => return Ok(self.consume(searched + at)),
                None if ahead.len() == searched => return Ok(self.consume(searched)),
                None => searched = ahead.len(),
            }
        }
    }

    /// Skips to the delimiter that `find` points out. Returns false if there is none before the
    /// offset `limit`.
    #[inline]
    pub fn skip_until(
        &mut self,
        limit: u64,
        find: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<bool> {
        while self.position < limit.min(self.split.file_bytes) {
            let ahead = self.peek(1)?;
            let (found, bytes) = find(ahead).map_or((false, ahead.len()), |at| (true, at));
            self.consume(bytes);
            if found {
                return Ok(self.position < limit);
            }
        }
        Ok(false)
    }

    #[cold]
    fn read_more(&mut self) -> Result<bool> {
        let InputSplit { name, file, file_bytes, ref range, .. } = *self.split;
        let offset = self.position + (self.end - self.start) as u64;
        if offset >= file_bytes {
            return Ok(false);
        }
        let wanted = match offset.checked_sub(range.end) {
            // However short the first split is, it sees enough to know a file that is no text.
            None if offset == 0 && self.expects_text => range.end.max(FIRST_STEP_BEYOND_BYTES),
            None => range.end - offset,
            Some(beyond) => beyond.max(FIRST_STEP_BEYOND_BYTES),
        };
        let step = wanted.min(STEP_BYTES).min(file_bytes - offset) as usize;
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.buffer.len() < self.end + step {
            self.buffer.resize(self.end + step, 0);
        }
        match file.read_at(offset, &mut self.buffer[self.end..self.end + step])? {
            0 => Err(Failure::Fatal(format!(
                "{name} ends at byte {offset}, not {file_bytes}: it has changed"
            ))),
            bytes => {
                self.end += bytes;
                if self.expects_text { self.check_text().map(|()| true) } else { Ok(true) }
            }
        }
    }
}

/// For decoders and parsers. Their errors wrap a [`Failure`], which [`io::Error::downcast`] gives
/// back.
impl BufRead for Reader<'_> {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.peek(1).map_err(io::Error::other)
    }

    #[inline]
    fn consume(&mut self, bytes: usize) {
        Reader::consume(self, bytes);
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(self.consume(bytes));
        Ok(bytes)
    }
}

/// The lines that a split owns, of any length.
///
/// A line belongs to the split that holds the newline *before* it, and the first line to the first
/// split. So no split looks back or guesses, and one that lies inside a long line reads no further
/// than its own end.
pub struct Lines<'a> {
    reader: Reader<'a>,
    at_first_line: bool,
}

impl<'a> Lines<'a> {
    /// Stands before the split's first line.
    pub fn new(split: &'a InputSplit<'a>) -> Self {
        let at_first_line = split.range.start == 0 && !split.range.is_empty();
        Lines { reader: Reader::of_text(split), at_first_line }
    }

    /// The next line, without its newline. The file's last line need not have one.
    pub fn next_line(&mut self) -> Result<Option<&[u8]>> {
        Ok(self.next_line_with_offset()?.map(|(_, line)| line))
    }

    /// As [`Lines::next_line`], with the line's offset in the file.
    pub fn next_line_with_offset(&mut self) -> Result<Option<(u64, &[u8])>> {
        let newline = |bytes: &[u8]| memchr::memchr(b'\n', bytes);
        if !std::mem::take(&mut self.at_first_line) {
            if !self.reader.skip_until(self.reader.split.range.end, newline)? {
                return Ok(None);
            }
            self.reader.consume(1);
        }
        let offset = self.reader.position;
        if offset == self.reader.split.file_bytes {
            return Ok(None);
        }
        Ok(Some((offset, self.reader.take_until(newline)?)))
    }
}

impl<'a> InputSplit<'a> {
    /// A whole file as one split.
    pub fn whole(
        name: &'a str,
        file: &'a dyn ReadAt,
        bytes: u64,
        workspace: &'a Workspace,
    ) -> Self {
        InputSplit { name, file, file_bytes: bytes, range: 0..bytes, first: None, workspace }
    }

    /// The record boundaries of a mapper that never guesses, such as one that reads [`Lines`]. Any
    /// split can tell from the bytes alone which records are its own, so the split's offsets serve
    /// as its boundaries.
    pub fn exact_boundaries(&self) -> RecordBoundaries {
        RecordBoundaries { first: self.range.start, next: self.range.end }
    }
}
