//! A buffered reader of a split's file. It reads as little as possible outside the split, because
//! those bytes may have to be fetched from another worker.

use sluice_mapreduce::{Failure, InputSplit, MemoryLoan, Result};
use std::cell::RefCell;
use std::fmt::Display;

const READ_AHEAD_BYTES: u64 = 128 << 10;

/// What to do about a damaged file.
pub const RESTORE_ADVICE: &str = "restore the file from a good copy";

pub struct SplitReader<'a> {
    pub split: &'a InputSplit<'a>,
    /// Whether to read ahead, which never goes past the split's end.
    pub reads_ahead: bool,
    /// The file's bytes from `start` on are in `buffer[..filled]`.
    start: u64,
    buffer: Vec<u8>,
    filled: usize,
    /// The most that the mapper has had to hold at once, if that is more than its share.
    reserved: RefCell<Option<(usize, MemoryLoan)>>,
}

impl<'a> SplitReader<'a> {
    pub fn new(split: &'a InputSplit<'a>) -> SplitReader<'a> {
        SplitReader {
            split,
            reads_ahead: false,
            start: 0,
            buffer: Vec::new(),
            filled: 0,
            reserved: RefCell::default(),
        }
    }

    /// Returns at least `min_bytes` from `offset` on, unless the file ends sooner.
    pub fn read_at_least(&mut self, offset: u64, min_bytes: usize) -> Result<&[u8]> {
        if !(self.start..=self.start + self.filled as u64).contains(&offset) {
            (self.start, self.filled) = (offset, 0);
        }
        let left = self.split.file_bytes.saturating_sub(offset);
        let (skip, min_bytes) =
            ((offset - self.start) as usize, left.min(min_bytes as u64) as usize);
        if self.filled - skip >= min_bytes {
            return Ok(&self.buffer[skip..self.filled]);
        }
        self.buffer.copy_within(skip..self.filled, 0);
        (self.start, self.filled) = (offset, self.filled - skip);
        let ahead = self.split.range.end.saturating_sub(offset).min(READ_AHEAD_BYTES).min(left);
        let max_bytes = if self.reads_ahead { min_bytes.max(ahead as usize) } else { min_bytes };
        self.buffer.resize(self.buffer.len().max(max_bytes), 0);
        while self.filled < min_bytes {
            let at = offset + self.filled as u64;
            match self.split.file.read_at(at, &mut self.buffer[self.filled..max_bytes])? {
                0 => return Err(self.truncated(at)),
                read => self.filled += read,
            }
        }
        Ok(&self.buffer[..self.filled])
    }

    /// Returns exactly `bytes` from `offset` on, or fails because the file is truncated.
    pub fn read_exact(&mut self, offset: u64, bytes: usize) -> Result<&[u8]> {
        if offset + bytes as u64 > self.split.file_bytes {
            return Err(self.truncated(self.split.file_bytes));
        }
        Ok(&self.read_at_least(offset, bytes)?[..bytes])
    }

    /// Fills `out` with the bytes from `offset` on, or fails because the file is truncated.
    pub fn read_into(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        if offset + out.len() as u64 > self.split.file_bytes {
            return Err(self.truncated(self.split.file_bytes));
        }
        let skip = offset.checked_sub(self.start).map_or(usize::MAX, |skip| skip as usize);
        let held = self.buffer.get(skip..self.filled).unwrap_or_default();
        let mut filled = held.len().min(out.len());
        out[..filled].copy_from_slice(&held[..filled]);
        while filled < out.len() {
            let at = offset + filled as u64;
            match self.split.file.read_at(at, &mut out[filled..])? {
                0 => return Err(self.truncated(at)),
                read => filled += read,
            }
        }
        Ok(())
    }

    /// What the last read returned, which began at `offset`.
    pub fn last_read(&self, offset: u64) -> &[u8] {
        &self.buffer[(offset - self.start) as usize..self.filled]
    }

    /// The largest header or record that a mapper will hold. A damaged length must not exhaust its
    /// memory. The limit is the whole process's memory, so it does not depend on the threads.
    pub fn max_record_bytes(&self) -> usize {
        self.split.workspace.pool.total_bytes().max(32 << 20)
    }

    /// Makes room for a record of this size, or fails if it is too large.
    #[inline]
    pub fn admit(&self, place: impl Display, bytes: usize) -> Result<()> {
        if bytes > self.max_record_bytes() {
            let problem =
                format!("a record claims {bytes} bytes, which is more than a mapper may hold");
            return Err(self.bad_input(place, &problem, "if the file is sound, raise --memory"));
        }
        self.reserve(bytes);
        Ok(())
    }

    /// Waits until the mapper may hold so much. Buffers are reused, so the memory is kept for as
    /// long as this reader.
    #[inline]
    pub fn reserve(&self, bytes: usize) {
        let (workspace, mut reserved) = (self.split.workspace, self.reserved.borrow_mut());
        if bytes > reserved.as_ref().map_or(workspace.memory_bytes, |reserved| reserved.0) {
            *reserved = None;
            // A little more saves asking again for each record that is a little larger.
            let bytes = bytes + bytes / 8;
            *reserved = Some((bytes, workspace.borrow(bytes)));
        }
    }

    /// Fails unless the file ends with `marker`. Only the file's last split checks this.
    pub fn check_end(&mut self, marker: &[u8], what: &str) -> Result<()> {
        let end = self.split.file_bytes;
        let start = end.saturating_sub(marker.len() as u64);
        if self.split.range.end < end || self.read_at_least(start, marker.len())?.ends_with(marker)
        {
            return Ok(());
        }
        Err(self.bad_input(
            format_args!("byte {end}"),
            &format!("the file is truncated: it lacks {what}"),
            RESTORE_ADVICE,
        ))
    }

    pub fn truncated(&self, offset: u64) -> Failure {
        self.bad_input(format_args!("byte {offset}"), "the file is truncated", RESTORE_ADVICE)
    }

    /// An error that names the file, the place in it and what to do.
    pub fn bad_input(&self, place: impl Display, problem: &str, advice: &str) -> Failure {
        Failure::Input(format!("{}: {place}: {problem}; {advice}", self.split.name))
    }
}
