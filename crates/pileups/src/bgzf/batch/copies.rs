//! Queues the copies that make the text, and carries them out.
//!
//! Every copy moves 32 bytes with one load and one store. What it moves too much is overwritten by
//! the next copy of its lane. A literal is copied from a list of all bytes, just as a match is from
//! the text, so no branch depends on which of the two comes next.

use super::lanes::{LANES, ROUND_STEPS};
use super::vector::Vector;
use crate::bgzf::BLOCK_BYTES;

pub const COPY_BYTES: usize = 32;
/// How far past the end of its text a lane may write before it is stopped.
pub const GAP_BYTES: usize = (ROUND_STEPS + 1) * COPY_BYTES;
/// Where the list of all bytes lies, after the texts.
pub const LITERALS: usize = LANES * (BLOCK_BYTES + GAP_BYTES);
pub const ROOM_BYTES: usize = LITERALS + 256 + COPY_BYTES;

/// The memory in which the texts of a batch are made.
pub type Room = [u8; ROOM_BYTES];

/// The copies of one round. At every place that it holds, a whole copy fits into a [`Room`].
pub struct Copies {
    sources: [u32; ROUND_STEPS * LANES],
    targets: [u32; ROUND_STEPS * LANES],
}

impl Copies {
    pub const EMPTY: Copies = Copies { sources: [0; _], targets: [0; _] };

    /// Puts the copies of the lanes in `mask` after the first `count`, and returns the new count.
    #[inline(always)]
    pub fn push<V: Vector>(&mut self, count: usize, mask: V, source: V, target: V) -> usize {
        let last = V::splat((ROOM_BYTES - COPY_BYTES) as u32);
        assert!(count <= self.sources.len() - V::LANES);
        source.min(last).store_only(mask, &mut self.sources[count..]);
        count + target.min(last).store_only(mask, &mut self.targets[count..])
    }

    /// Carries out `COUNT` copies, from `first` on.
    #[inline(always)]
    pub fn make<const COUNT: usize>(&self, first: usize, room: &mut Room) {
        assert!(first <= self.sources.len() - COUNT);
        let room = room.as_mut_ptr();
        for copy in 0..COUNT {
            let (source, target) = (self.sources[first + copy], self.targets[first + copy]);
            // SAFETY: only `push` changes the places, and it clamps each so that the copy fits.
            unsafe { room.add(source as usize).copy_to(room.add(target as usize), COPY_BYTES) }
        }
    }

    /// Carries out the copies from `first` up to `end`.
    #[inline(always)]
    pub fn make_rest(&self, mut first: usize, end: usize, room: &mut Room) {
        while first + 8 <= end {
            self.make::<8>(first, room);
            first += 8;
        }
        for copy in first..end {
            self.make::<1>(copy, room);
        }
    }
}
