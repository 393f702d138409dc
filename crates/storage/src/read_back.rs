//! Reads a range of a file back, to check that it holds what was written there.
//!
//! A write that has succeeded proves little. It may have gone to a layer that only its writer sees, or
//! the storage may have lost or damaged it since. The range is read in stretches, which may be taken
//! side by side, and each of which passes the [`Gate`].

use crate::Gate;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::{ContentHash, HASH_CHUNK_BYTES, ReadBack, Rendering, StorageAccess};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::thread::Builder;

const STRETCH_BYTES: u64 = 64 * HASH_CHUNK_BYTES as u64;
/// A further thread has at least so many stretches to read, and so many threads fill a fast link.
const MIN_STRETCHES_PER_THREAD: u64 = 2;
const MAX_THREADS: u64 = 8;
/// How much of each end of a range [`ReadBack::ends`] covers.
const END_BYTES: usize = 64;

/// A range of a file, and what it should hold.
#[derive(Clone, Copy)]
pub struct WrittenRange<'a> {
    /// The file.
    pub file: &'a File,
    /// Where the range begins.
    pub start: u64,
    /// Its length and hash.
    pub expected: Rendering,
}

/// What is remembered of one stretch of a range.
pub struct Stretch {
    chunk_hashes: Vec<u8>,
    crc: u64,
    bytes: u64,
    head: Vec<u8>,
    tail: Vec<u8>,
}

impl WrittenRange<'_> {
    /// The numbers of its stretches.
    pub fn stretches(&self) -> std::ops::Range<u64> {
        0..self.expected.bytes.div_ceil(STRETCH_BYTES)
    }

    /// Reads one stretch by way of `buffer`. It is `None` if the file ends too soon.
    pub fn read(
        &self,
        number: u64,
        gate: &dyn Gate,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<Stretch>> {
        let bytes = STRETCH_BYTES.min(self.expected.bytes - number * STRETCH_BYTES);
        let start = self.start.saturating_add(number * STRETCH_BYTES);
        buffer.resize(bytes as usize, 0);
        // An access whose lease runs out goes on from here.
        let mut done_bytes = 0;
        gate.pass(StorageAccess::Read, bytes, &mut |lease| {
            while let rest @ [_, ..] = &mut buffer[done_bytes..] {
                let piece_bytes = rest.len().min(lease.next_piece_bytes()?);
                match self.file.read_exact_at(&mut rest[..piece_bytes], start + done_bytes as u64) {
                    Ok(()) => done_bytes += piece_bytes,
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                    Err(error) => {
                        return Err(Failure::Fatal(format!(
                            "cannot read from the storage: {error}"
                        )));
                    }
                }
            }
            Ok(())
        })?;
        let end_bytes = END_BYTES.min(buffer.len());
        Ok((done_bytes == buffer.len()).then(|| Stretch {
            chunk_hashes: buffer.chunks(HASH_CHUNK_BYTES).flat_map(ContentHash::of_chunk).collect(),
            crc: crc_of(buffer),
            bytes,
            head: buffer[..end_bytes].into(),
            tail: buffer[buffer.len() - end_bytes..].into(),
        }))
    }

    /// Takes all stretches in order, and returns `None` unless they are what was expected.
    pub fn judge(&self, stretches: &[Stretch]) -> Option<ReadBack> {
        let joined = |of: fn(&Stretch) -> &[u8]| Vec::from_iter(stretches.iter().map(of)).concat();
        let Rendering { bytes, hash } = self.expected;
        if ContentHash::from_chunk_hashes(&joined(|stretch| &stretch.chunk_hashes), bytes) != hash {
            return None;
        }
        let head = stretches.first().map_or(&[][..], |first| &first.head);
        // The last stretch may be shorter than an end.
        let tails = joined(|stretch| &stretch.tail);
        Some(ReadBack {
            ends: ContentHash::of(&[head, &tails[tails.len() - head.len()..]].concat()),
            crc: crc_of_joined(stretches.iter().map(|stretch| (stretch.crc, stretch.bytes))),
        })
    }

    /// Reads all of it on up to so many threads, and returns `None` unless it is what was expected.
    pub fn check(&self, gate: &dyn Gate, threads: usize) -> Result<Option<ReadBack>> {
        Ok(self.read_all(gate, threads)?.and_then(|stretches| self.judge(&stretches)))
    }

    /// The same without a hash to expect. The result has only a CRC.
    pub fn sum(&self, gate: &dyn Gate, threads: usize) -> Result<Option<ReadBack>> {
        Ok(self.read_all(gate, threads)?.map(|stretches| ReadBack {
            crc: crc_of_joined(stretches.iter().map(|stretch| (stretch.crc, stretch.bytes))),
            ..ReadBack::default()
        }))
    }

    fn read_all(&self, gate: &dyn Gate, threads: usize) -> Result<Option<Vec<Stretch>>> {
        let count = self.stretches().end;
        let threads = (count / MIN_STRETCHES_PER_THREAD).min(threads as u64).clamp(1, MAX_THREADS);
        let read_share = &|nth: u64| {
            let (mut buffer, share) =
                (Vec::new(), count * nth / threads..count * (nth + 1) / threads);
            share
                .map(|number| self.read(number, gate, &mut buffer))
                .collect::<Result<Option<Vec<_>>>>()
        };
        let shares: Option<Vec<_>> = std::thread::scope(|scope| {
            let spawn = |nth| (nth, Builder::new().spawn_scoped(scope, move || read_share(nth)));
            let helpers = Vec::from_iter((1..threads).map(spawn));
            let others = helpers.into_iter().map(|(nth, helper)| match helper {
                Ok(helper) => {
                    helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                }
                Err(_) => read_share(nth),
            });
            [read_share(0)].into_iter().chain(others).collect::<Result<_>>()
        })?;
        Ok(shares.map(|shares| shares.into_iter().flatten().collect()))
    }

    /// Whether its ends are here as another machine has found them. That shows that both see the same
    /// file, and that no neighbour's write has since been widened over it. Zeros show nothing, since a
    /// hole has them too.
    pub fn has_ends_of(&self, other: &ReadBack) -> io::Result<bool> {
        let end_bytes = self.expected.bytes.min(END_BYTES as u64);
        let mut ends = vec![0; 2 * end_bytes as usize];
        let (head, tail) = ends.split_at_mut(end_bytes as usize);
        self.file.read_exact_at(head, self.start)?;
        self.file.read_exact_at(tail, self.start + self.expected.bytes - end_bytes)?;
        Ok(ends.iter().any(|byte| *byte != 0) && ContentHash::of(&ends) == other.ends)
    }
}

/// The CRC-64 of some content.
pub fn crc_of(content: &[u8]) -> u64 {
    crc_fast::checksum(Crc64Nvme, content)
}

/// The CRC-64 of pieces in a row, given the CRC and the length of each.
pub fn crc_of_joined(pieces: impl IntoIterator<Item = (u64, u64)>) -> u64 {
    let join = |before, (crc, bytes)| crc_fast::checksum_combine(Crc64Nvme, before, crc, bytes);
    let mut pieces = pieces.into_iter().filter(|(_, bytes)| *bytes > 0);
    pieces.next().map_or(crc_of(&[]), |(first, _)| pieces.fold(first, join))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_threads_find_what_one_does() {
        let content = Vec::from_iter((0..=250).cycle().take(6 * STRETCH_BYTES as usize + 7));
        let file = &tempfile::tempfile().unwrap();
        file.write_all_at(&content, 3).unwrap();
        let range = WrittenRange { file, start: 3, expected: Rendering::of(&content) };
        let check = |threads| range.check(&crate::OpenGate, threads).unwrap();
        assert!(check(1).is_some() && check(1) == check(3));
        file.write_all_at(&[255], 5 * STRETCH_BYTES).unwrap();
        assert!(check(3).is_none());
    }
}
