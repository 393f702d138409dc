//! Reads SAM that gzip or bgzip has compressed. Such a file is mapped whole.

use super::header::Header;
use super::read_builder::ReadBuilder;
use super::split_reader::{RESTORE_ADVICE, SplitReader};
use super::{Format, Mapper, Visit, bam, sam};
use crate::bgzf::{self, Unzipped};
use crate::count::{Counter, Read};
use crate::zeros::ZERO_IN_TEXT;
use sluice_mapreduce::{Emit, Failure, PartBytes, RecordBoundaries, Result};
use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read as _};

/// Whether the first bytes of a file are those of SAM in gzip.
pub fn begins(start: &[u8]) -> bool {
    let mut text = [0; 4];
    flate2::bufread::GzDecoder::new(start).read_exact(&mut text).is_ok() && sam::begins(&text)
}

struct Lines<'a> {
    file: &'a SplitReader<'a>,
    text: Box<dyn BufRead + 'a>,
    /// The last line that was read, and its number.
    line: Vec<u8>,
    number: u64,
}

impl<'a> Lines<'a> {
    fn of(file: &'a SplitReader<'a>) -> Lines<'a> {
        let whole = PartBytes { file: file.split.file, bytes: file.split.file_bytes };
        let text = Box::new(BufReader::new(Unzipped::new(BufReader::new(whole.reader(0)))));
        Lines { file, text, line: Vec::new(), number: 0 }
    }

    fn bad(&self, problem: &str) -> Failure {
        self.file.bad_input(format_args!("line {}", self.number), problem, RESTORE_ADVICE)
    }

    /// Reads the next line. Says whether there is one.
    fn advance(&mut self) -> Result<bool> {
        self.line.clear();
        self.number += 1;
        let mut text = self.text.by_ref().take(self.file.max_record_bytes() as u64 + 1);
        let read = text.read_until(b'\n', &mut self.line);
        let damaged =
            |error: io::Error| self.bad(&format!("the file is corrupt or truncated ({error})"));
        read.map_err(|error| error.downcast().unwrap_or_else(damaged))?;
        self.file.admit(format_args!("line {}", self.number), self.line.len())?;
        match self.line.last() {
            _ if memchr::memchr(0, &self.line).is_some() => Err(self.bad(ZERO_IN_TEXT)),
            None => Ok(false),
            Some(b'\n') => Ok(true),
            Some(_) => Err(self.bad("the file is truncated: it lacks a newline at its end")),
        }
    }

    /// Reads on to the first record.
    fn header_text(&mut self) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        while self.advance()? && self.line.starts_with(b"@") {
            text.extend_from_slice(&self.line);
            self.file.admit("header", text.len())?;
        }
        Ok(text)
    }

    fn for_each_read(
        mut self,
        header: &Header,
        needs_mates: bool,
        mut visit: impl FnMut(&Read<'_>, &dyn Display) -> Result<()>,
    ) -> Result<()> {
        let mut builder = ReadBuilder::default();
        while !self.line.is_empty() {
            let read = sam::parse(self.line.trim_ascii_end(), header, needs_mates, &mut builder);
            let read = read
                .map_err(|problem| self.bad(&format!("this is not a valid record: {problem}")))?;
            visit(&read, &format_args!("line {}", self.number))?;
            self.advance()?;
        }
        Ok(())
    }
}

pub fn map(
    job: &Mapper<'_>,
    file: SplitReader<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    let split = file.split;
    if split.range != (0..split.file_bytes) {
        return Err(Failure::Indivisible);
    }
    let mut lines = Lines::of(&file);
    let header = Header::new(Some(&job.options), &file, &lines.header_text()?, None, 0)?;
    if header.samples.left_out.is_everything() {
        return super::pass_over(job, &header, split, out);
    }
    let mut counter =
        Counter::new(&job.options, job.reference.get()?, &header, split, Format::ZippedSam, out);
    lines.for_each_read(&header, job.options.pileup.count_mates_once, |read, place| {
        counter.add(read, place)
    })?;
    counter.finish()?;
    Ok(split.exact_boundaries())
}

pub fn scan(file: SplitReader<'_>, visit: Visit<'_>) -> Result<()> {
    let mut lines = Lines::of(&file);
    let header = Header::new(None, &file, &lines.header_text()?, None, 0)?;
    lines.for_each_read(&header, false, |read, _| {
        visit(&header, read);
        Ok(())
    })
}

pub fn header_text(file: &SplitReader<'_>) -> Result<Vec<u8>> {
    Lines::of(file).header_text()
}

pub fn read_header(job: &Mapper<'_>, file: &SplitReader<'_>) -> Result<Header> {
    Header::new(Some(&job.options), file, &header_text(file)?, None, 0)
}

/// Only bgzip marks the end of a file.
pub fn check_end(file: &mut SplitReader<'_>) -> Result<()> {
    let start = file.read_at_least(0, bgzf::MAGIC.len())?;
    if start.starts_with(bgzf::MAGIC) { bam::check_end(file) } else { Ok(()) }
}
