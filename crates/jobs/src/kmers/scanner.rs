//! Text read in pieces, so that no line need fit in memory, with errors that name the file and the
//! place.

use sluice_mapreduce::{Failure, Result};
use std::io::{self, BufRead};

pub struct Scanner<'a, R> {
    text: R,
    pub name: &'a str,
    pub position: u64,
}

/// What one step took from a line.
pub struct ScanStep {
    /// Its length, without any line ending.
    pub bytes: usize,
    /// Whether the line, or the text, ends with it.
    pub ends_line: bool,
}

impl<'a, R: BufRead> Scanner<'a, R> {
    pub fn new(text: R, name: &'a str, position: u64) -> Self {
        Scanner { text, name, position }
    }

    pub fn source(&self) -> &R {
        &self.text
    }

    #[inline]
    pub fn peek(&mut self) -> Result<Option<u8>> {
        Ok(self.text.fill_buf().map_err(unreadable(self.name))?.first().copied())
    }

    /// Consumes up to `max_bytes` bytes of the current line and hands them to `take`, less any
    /// carriage return. Fails at a byte that is not `allowed` in this `part` of a record.
    #[inline]
    pub fn step(
        &mut self,
        max_bytes: u64,
        (part, allowed): (&str, impl Fn(u8) -> bool),
        take: &mut impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<ScanStep> {
        let ahead = self.text.fill_buf().map_err(unreadable(self.name))?;
        let ahead = &ahead[..max_bytes.min(ahead.len() as u64) as usize];
        let ending = memchr::memchr2(b'\n', b'\r', ahead);
        let piece = &ahead[..ending.unwrap_or(ahead.len())];
        // Without an early exit, so that it is vectorised.
        if !piece.iter().fold(true, |fine, &byte| fine & allowed(byte)) {
            let place = piece.iter().take_while(|&&byte| allowed(byte)).count();
            let what = format!("`{}` cannot be part of {part}", piece[place].escape_ascii());
            return Err(self.damage(self.position + place as u64, &what));
        }
        take(piece)?;
        let ends_line = ahead.is_empty() || ending.is_some_and(|at| ahead[at] == b'\n');
        let bytes = piece.len();
        let consumed = bytes + usize::from(ending.is_some());
        self.text.consume(consumed);
        self.position += consumed as u64;
        if ending.is_some() && !ends_line && !matches!(self.peek()?, None | Some(b'\n' | b'\r')) {
            return Err(Failure::Input(format!(
                "{}: the line at byte {} ends in a carriage return alone; convert the file, as with \
                 `tr '\\r' '\\n'`",
                self.name,
                self.position - 1
            )));
        }
        Ok(ScanStep { bytes, ends_line })
    }

    /// Takes the rest of the line in pieces, and returns its length.
    #[inline]
    pub fn line(
        &mut self,
        grammar: (&str, impl Fn(u8) -> bool + Copy),
        take: &mut impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<u64> {
        let mut bytes = 0;
        loop {
            let piece = self.step(u64::MAX, grammar, take)?;
            bytes += piece.bytes as u64;
            if piece.ends_line {
                return Ok(bytes);
            }
        }
    }

    pub fn damage(&self, position: u64, what: &str) -> Failure {
        Failure::Input(format!("{} is damaged at byte {position}: {what}", self.name))
    }
}

/// A name may be in any encoding, but zeros are what a hole in a file reads as.
pub fn is_name(byte: u8) -> bool {
    byte != 0
}

pub fn ignore(_: &[u8]) -> Result<()> {
    Ok(())
}

/// A failure to read is passed on as it is. Any other error is the decompressor's.
fn unreadable(name: &str) -> impl Fn(io::Error) -> Failure {
    move |error| {
        error.downcast().unwrap_or_else(|error| {
            Failure::Input(format!("{name} is damaged or cut short: {error}"))
        })
    }
}
