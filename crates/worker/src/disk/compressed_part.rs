//! A part's compressed form, in which it is copied to another worker.
//!
//! A part is stored as its job wrote it, since later jobs read it from any offset. But text is several
//! times smaller as a zstd stream. So a reducer also writes that, into the job's folder. The work is
//! then done before a slot is asked for, and the leader knows how long the transfer will be.
//!
//! The file is only a shortcut. If it is missing or damaged, the part is copied as it is.

use sluice_mapreduce::Result;
use sluice_protocol::Failure;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use zstd::stream::raw::{DParameter, Decoder, InBuffer, Operation, OutBuffer};
use zstd::stream::write::Encoder;

const LEVEL: i32 = 1;
const WINDOW_LOG: u32 = 19;
/// A part's start tells whether it is worth compressing.
const TRIAL_BYTES: usize = 64 << 10;
/// A part that is shorter crosses in a few packets anyway.
const MIN_BYTES: usize = 4 << 10;
const BUFFER_BYTES: usize = 128 << 10;

fn gains(plain_bytes: u64, compressed_bytes: u64) -> bool {
    compressed_bytes < plain_bytes - plain_bytes / 8
}

/// Writes the compressed form, for as long as that goes well.
pub enum Compressor {
    Trying { path: PathBuf, start: Vec<u8> },
    Writing(Encoder<'static, File>),
    Off,
}

impl Compressor {
    /// One that writes to this path, if there is one.
    pub fn new(path: Option<PathBuf>) -> Compressor {
        path.map_or(Compressor::Off, |path| Compressor::Trying { path, start: Vec::new() })
    }

    pub fn append(&mut self, bytes: &[u8]) {
        match self {
            Compressor::Trying { start, .. } => {
                start.extend(bytes);
                if start.len() >= TRIAL_BYTES {
                    self.decide();
                }
            }
            Compressor::Writing(encoder) => {
                if encoder.write_all(bytes).is_err() {
                    *self = Compressor::Off;
                }
            }
            Compressor::Off => {}
        }
    }

    /// Returns the file's size, if it is whole and worth sending for a part of so many bytes.
    pub fn finish(mut self, plain_bytes: u64) -> Option<u64> {
        self.decide();
        let Compressor::Writing(encoder) = self else { return None };
        let bytes = encoder.finish().and_then(|file| file.metadata()).ok()?.len();
        gains(plain_bytes, bytes).then_some(bytes)
    }

    fn decide(&mut self) {
        let Compressor::Trying { path, start } = self else { return };
        let begin = || -> io::Result<Compressor> {
            let trial = || zstd::bulk::compress(start, LEVEL).map(|it| it.len() as u64);
            if start.len() < MIN_BYTES || !gains(start.len() as u64, trial()?) {
                return Ok(Compressor::Off);
            }
            let mut encoder = Encoder::new(File::create(&path)?, LEVEL)?;
            encoder.window_log(WINDOW_LOG)?;
            encoder.write_all(start).map(|()| Compressor::Writing(encoder))
        };
        *self = begin().unwrap_or(Compressor::Off);
    }
}

/// Restores a part from its compressed form as that arrives.
pub struct Decompressor {
    decoder: Decoder<'static>,
    buffer: Vec<u8>,
    /// The sender cannot make it write more than the part has.
    left_bytes: u64,
}

impl Decompressor {
    pub fn new(plain_bytes: u64) -> Result<Decompressor> {
        let mut decoder = Decoder::new().map_err(damaged)?;
        decoder.set_parameter(DParameter::WindowLogMax(WINDOW_LOG)).map_err(damaged)?;
        Ok(Decompressor { decoder, buffer: vec![0; BUFFER_BYTES], left_bytes: plain_bytes })
    }

    pub fn take(&mut self, bytes: &[u8], mut write: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut input = InBuffer::around(bytes);
        loop {
            let mut output = OutBuffer::around(&mut self.buffer[..]);
            self.decoder.run(&mut input, &mut output).map_err(damaged)?;
            let plain = output.as_slice();
            let left_bytes = self.left_bytes.checked_sub(plain.len() as u64);
            self.left_bytes = left_bytes.ok_or_else(|| damaged("it is too long"))?;
            write(plain)?;
            if input.pos() == bytes.len() && plain.len() < BUFFER_BYTES {
                return Ok(());
            }
        }
    }
}

pub fn damaged(why: impl std::fmt::Display) -> Failure {
    Failure::Retryable(format!("a part's compressed form cannot be used: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn compress(part: &[u8]) -> Option<Vec<u8>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut compressor = Compressor::new(Some(file.path().into()));
        part.chunks(50_000).for_each(|chunk| compressor.append(chunk));
        let bytes = compressor.finish(part.len() as u64)?;
        Some(std::fs::read(file.path()).unwrap()).filter(|it| it.len() as u64 == bytes)
    }

    fn restore(compressed: &[u8], plain_bytes: usize) -> Result<Vec<u8>> {
        let (mut decompressor, mut part) = (Decompressor::new(plain_bytes as u64)?, Vec::new());
        for chunk in compressed.chunks(70_000) {
            decompressor.take(chunk, |plain| part.write_all(plain).map_err(damaged))?;
        }
        Ok(part)
    }

    fn random_bytes(count: usize, kinds: u32) -> Vec<u8> {
        let mut rng = StdRng::seed_from_u64(1);
        (0..count).map(|_| rng.random_range(0..kinds) as u8).collect()
    }

    #[test]
    fn text_is_restored_exactly_and_never_beyond_its_length() {
        for (bytes, kinds) in [(MIN_BYTES, 4), (8 * BUFFER_BYTES, 1), (3_000_001, 4)] {
            let part = random_bytes(bytes, kinds);
            let compressed = compress(&part).unwrap();
            assert!(compressed.len() < bytes / 2 && restore(&compressed, bytes).unwrap() == part);
            assert!(restore(&compressed, bytes - 1).is_err());
        }
    }

    #[test]
    fn a_part_that_is_short_or_mostly_dense_is_left_as_it_is() {
        let (text, dense) = (random_bytes(100_000, 4), random_bytes(2_000_000, 256));
        for part in [&text[..100], &dense, &[&text[..], &dense].concat()] {
            assert_eq!(compress(part), None);
        }
    }
}
