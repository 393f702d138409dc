//! Compression of all that one direction of a connection carries, as one zstd stream.
//!
//! A worker's messages are too short to compress one by one, but each is much like an earlier one.

use std::io;
use zstd::stream::raw::{CParameter, DParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};
use zstd::zstd_safe::Strategy;

/// Matches reach back 32 kB. With the small tables, that keeps a session's memory to a few hundred kB.
const WINDOW_LOG: u32 = 15;
const TABLE_LOG: u32 = 12;

pub(crate) struct Compressor(Encoder<'static>);

impl Compressor {
    pub fn new() -> io::Result<Compressor> {
        let mut encoder = Encoder::new(1)?;
        for parameter in [
            CParameter::WindowLog(WINDOW_LOG),
            CParameter::HashLog(TABLE_LOG),
            CParameter::ChainLog(TABLE_LOG),
            CParameter::MinMatch(4),
            CParameter::Strategy(Strategy::ZSTD_dfast),
        ] {
            encoder.set_parameter(parameter)?;
        }
        Ok(Compressor(encoder))
    }

    /// Replaces the bytes from `start` on by ones from which the other end can restore all of them.
    /// With `forget`, later bytes do not refer to these or to any before them.
    pub fn compress(&mut self, buffer: &mut Vec<u8>, start: usize, forget: bool) -> io::Result<()> {
        let plain = buffer.split_off(start);
        let mut input = InBuffer::around(&plain);
        loop {
            buffer.reserve(plain.len() / 2 + 64);
            let mut output = OutBuffer::around_pos(buffer, buffer.len());
            let unfinished = match input.pos() < plain.len() {
                true => self.0.run(&mut input, &mut output).map(|_| 1)?,
                false if forget => self.0.finish(&mut output, false)?,
                false => self.0.flush(&mut output)?,
            };
            if unfinished == 0 {
                return Ok(());
            }
        }
    }
}

pub(crate) struct Decompressor {
    decoder: Decoder<'static>,
    /// What has arrived and has not been decompressed.
    pub input: Vec<u8>,
}

impl Decompressor {
    pub fn new(input: Vec<u8>) -> io::Result<Decompressor> {
        let mut decoder = Decoder::new()?;
        decoder.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))?;
        Ok(Decompressor { decoder, input })
    }

    /// Adds to `buffer` no more than it has room for, and returns whether anything was done.
    pub fn decompress(&mut self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let (mut input, before) = (InBuffer::around(&self.input), buffer.len());
        self.decoder.run(&mut input, &mut OutBuffer::around_pos(buffer, before))?;
        let used = input.pos();
        self.input.drain(..used);
        Ok(used > 0 || buffer.len() > before)
    }
}
