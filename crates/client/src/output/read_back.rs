//! Reads files back, to check that they hold what was written to them.
//!
//! A write that has succeeded proves little. It may have gone to a layer that only its writer sees, or
//! the storage may have lost or damaged it since.

use rayon::prelude::*;
use sluice_protocol::{ContentHash, HASH_CHUNK_BYTES, Rendering};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A file is read in steps of this length, side by side.
const STEP_BYTES: u64 = 64 * HASH_CHUNK_BYTES as u64;

/// Whether a file is exactly these pieces, one after another.
pub(crate) fn consists_of(path: &Path, pieces: &[Rendering]) -> io::Result<bool> {
    // Opening the file makes an NFS client ask the server for its length.
    let file = File::open(path)?;
    let mut end = 0u64;
    let starts = Vec::from_iter(pieces.iter().map(|piece| {
        let start = end;
        end = end.saturating_add(piece.bytes);
        start
    }));
    if file.metadata()?.len() != end {
        return Ok(false);
    }
    let is_intact = |(start, piece): (u64, &Rendering)| {
        hash_of_range(&file, start, piece.bytes).map(|found| found == piece.hash)
    };
    starts.into_par_iter().zip(pieces).map(is_intact).try_reduce(|| true, |a, b| Ok(a && b))
}

fn hash_of_range(file: &File, start: u64, bytes: u64) -> io::Result<ContentHash> {
    let hash = |buffer: &mut Vec<u8>, step: u64| {
        let offset = step * STEP_BYTES;
        buffer.resize(STEP_BYTES.min(bytes - offset) as usize, 0);
        file.read_exact_at(buffer, start + offset)?;
        Ok(Vec::from_iter(buffer.chunks(HASH_CHUNK_BYTES).flat_map(ContentHash::of_chunk)))
    };
    let steps = (0..bytes.div_ceil(STEP_BYTES)).into_par_iter().map_init(Vec::new, hash);
    Ok(ContentHash::from_chunk_hashes(&steps.collect::<io::Result<Vec<_>>>()?.concat(), bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_other_byte_or_length_is_found() {
        let lengths = [3, 0, 2 * STEP_BYTES + 70_000, STEP_BYTES, 28];
        let contents = lengths.map(|bytes| Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)));
        let piece = |it: &Vec<u8>| Rendering { bytes: it.len() as u64, hash: ContentHash::of(it) };
        let file = tempfile::NamedTempFile::new().unwrap();
        let passes = |content: &[u8]| {
            std::fs::write(&file, content).unwrap();
            consists_of(file.path(), &contents.each_ref().map(piece)).unwrap()
        };
        let whole = contents.concat();
        assert!(passes(&whole) && !passes(&whole[1..]) && !passes(&[&whole[..], &[0]].concat()));
        for at in [0, 3, 2 * STEP_BYTES as usize + 70_002, whole.len() - 1] {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            assert!(!passes(&damaged), "{at}");
        }
    }
}
