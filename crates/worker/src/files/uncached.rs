//! Reading what will not be wanted again, without filling the page cache with it.
//!
//! Filling that takes a core three times as long as the hashing for which these bytes are read, and pushes out what the
//! maps have written (`journal/sharing-unproved-copies.md`).

use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;

/// A read can pass the cache only if its offset, its length and its buffer are multiples of this.
pub const ALIGNMENT: usize = 4096;
/// Other reads may have to wait for one that goes through the cache, on storage that can be far slower.
const CACHED_READ_BYTES: usize = 256 << 10;

/// Fills a buffer from a file that no other thread reads. It goes through the cache if the bytes seem to be there,
/// and whenever passing it fails.
pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let middle = offset + buffer.len() as u64 / 2;
    if is_uncached(file, middle) && read_past_cache(file, buffer, offset).is_ok() {
        return Ok(());
    }
    let offsets = (offset..).step_by(CACHED_READ_BYTES);
    let mut pieces = buffer.chunks_mut(CACHED_READ_BYTES).zip(offsets);
    pieces.try_for_each(|(piece, offset)| file.read_exact_at(piece, offset))
}

/// Whether the file system says that it would have to fetch this byte.
fn is_uncached(file: &File, offset: u64) -> bool {
    // The question must not set off a read-ahead.
    _ = fadvise(file, 0, None, Advice::Random);
    let read = preadv2(file, &mut [IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT);
    _ = fadvise(file, 0, None, Advice::Normal);
    read == Err(Errno::AGAIN)
}

fn read_past_cache(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let flags = fcntl_getfl(file)?;
    fcntl_setfl(file, flags | OFlags::DIRECT)?;
    let read = file.read_exact_at(buffer, offset);
    fcntl_setfl(file, flags)?;
    read
}

#[cfg(test)]
#[test]
fn the_bytes_are_the_same_whether_or_not_a_read_can_pass_the_cache() {
    let content = Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8));
    let mut file = tempfile::tempfile().unwrap();
    io::Write::write_all(&mut file, &content).unwrap();
    file.sync_all().unwrap();
    let mut space = vec![0; content.len() + ALIGNMENT];
    let aligned = space.as_ptr().align_offset(ALIGNMENT);
    for range in [ALIGNMENT..100 * ALIGNMENT, 7..300_000, 200 * ALIGNMENT..content.len()] {
        for advice in [Advice::DontNeed, Advice::WillNeed] {
            fadvise(&file, 0, None, advice).unwrap();
            let buffer = &mut space[aligned..][..range.len()];
            buffer.fill(0);
            read_exact_at(&file, buffer, range.start as u64).unwrap();
            assert!(*buffer == content[range.clone()], "{range:?}");
        }
    }
    assert!(read_exact_at(&file, &mut space[aligned..][..ALIGNMENT], 244 * 4096).is_err());
}
