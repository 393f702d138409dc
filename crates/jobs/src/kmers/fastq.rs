//! FASTQ, with sequence and qualities on one line each or wrapped.
//!
//! A line of qualities may begin with `@` as a record does, so a split in mid-file can only guess
//! where its first record is: at the first such line from which two records parse. The record
//! boundaries catch a wrong guess. A record belongs to the split that holds the newline before it.

use super::same_reads::{Record, Sampling, append};
use super::scanner::{Scanner, ignore, is_name};
use super::{BREAK, Sink, uncertain_if};
use sluice_mapreduce::{Failure, InputSplit, Reader, RecordBoundaries, Result};
use std::io::BufRead;

/// After so many wrong guesses, it is cheaper to wait for the previous split to say where this one
/// begins.
pub const MAX_CANDIDATES: usize = 64;

pub fn read_split(
    split: &InputSplit<'_>,
    sink: &mut impl Sink,
    sampling: &mut Sampling,
) -> Result<RecordBoundaries> {
    let known = split.first.or((split.range.start == 0).then_some(0));
    let first = known.map_or_else(|| guess_first(split), Ok)?;
    let mut text = Scanner::new(Reader::new(split, first), split.name, first);
    read_records(&mut text, |text| text.position <= split.range.end, sink, sampling)
        .map_err(uncertain_if(known.is_none()))?;
    Ok(RecordBoundaries { first, next: text.position })
}

/// Reads records for as long as the next one `is_ours`.
pub fn read_records<R: BufRead>(
    text: &mut Scanner<'_, R>,
    is_ours: impl Fn(&Scanner<'_, R>) -> bool,
    sink: &mut impl Sink,
    sampling: &mut Sampling,
) -> Result<()> {
    let record = &mut Record::default();
    while is_ours(text) && read_record(text, sink, record)? {
        sampling.add(record);
    }
    Ok(())
}

fn guess_first(split: &InputSplit<'_>) -> Result<u64> {
    let mut lines = Reader::new(split, split.range.start);
    for _ in 0..MAX_CANDIDATES {
        while lines.skip_until(split.file_bytes, |bytes| memchr::memchr(b'\n', bytes))? {
            lines.consume(1);
            if lines.peek(1)?.starts_with(b"@") {
                break;
            }
        }
        let candidate = lines.position();
        let nearby = InputSplit { range: candidate..candidate, ..*split };
        if begins_here(Scanner::new(Reader::new(&nearby, candidate), split.name, candidate))? {
            return Ok(candidate);
        }
    }
    Err(no_record(split))
}

/// Whether two records parse from here, or the text ends after fewer.
pub fn begins_here(mut text: Scanner<'_, impl BufRead>) -> Result<bool> {
    let mut read = || read_record(&mut text, &mut ignore, &mut Record::default());
    match read().and_then(|_| read()) {
        Ok(_) => Ok(true),
        Err(Failure::Input(_)) => Ok(false),
        Err(failure) => Err(failure),
    }
}

pub fn no_record(split: &InputSplit<'_>) -> Failure {
    let (name, start) = (split.name, split.range.start);
    Failure::UncertainBoundary(format!("{name}: found no FASTQ record after byte {start}"))
}

/// Reads a record and any blank lines after it. Returns false at the end of the text.
fn read_record(
    text: &mut Scanner<'_, impl BufRead>,
    sink: &mut impl Sink,
    record: &mut Record,
) -> Result<bool> {
    [&mut record.title, &mut record.bases, &mut record.qualities].into_iter().for_each(Vec::clear);
    let start = text.position;
    match text.peek()? {
        None => return Ok(false),
        Some(b'@') => {
            text.line(("a name", is_name), &mut |piece| append(&mut record.title, piece))?
        }
        Some(_) => return Err(text.damage(start, "a record should begin here, with `@`")),
    };
    let is_base = |byte: u8| byte.is_ascii_alphabetic() | matches!(byte, b'.' | b'-' | b'*' | b'=');
    let mut bases = 0;
    let take = &mut |piece: &[u8]| append(&mut record.bases, piece).and_then(|()| sink(piece));
    loop {
        match text.peek()? {
            None => {
                return Err(
                    text.damage(start, "this record has no qualities; is the file cut short?")
                );
            }
            Some(b'+') => break,
            Some(_) => bases += text.line(("a sequence", is_base), take)?,
        }
    }
    sink(BREAK)?;
    text.line(("a name", is_name), &mut ignore)?;
    record.length = bases;
    let (mut qualities, take) = (0, &mut |piece: &[u8]| append(&mut record.qualities, piece));
    while qualities < bases && text.peek()?.is_some() {
        qualities += text.line(("qualities", |byte: u8| byte.is_ascii_graphic()), take)?;
    }
    if qualities != bases {
        return Err(
            text.damage(start, &format!("this record has {bases} bases and {qualities} qualities"))
        );
    }
    while matches!(text.peek()?, Some(b'\n' | b'\r')) {
        text.line(("a blank line", |_| false), &mut ignore)?;
    }
    Ok(true)
}
