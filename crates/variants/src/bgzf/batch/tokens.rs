//! The second phase: turns one block's tokens into its text.
//!
//! A token has a length less one in its high half. Its low half is a literal if the length is one,
//! and otherwise a distance less one. Vectors turn a few hundred tokens at a time into a list of
//! copies. A run of literals is copied from a list of them, just as a match is from the text, so no
//! branch depends on which of the two comes next.

use super::vector::Vector;
use crate::bgzf::BLOCK_BYTES;
use std::hint::cold_path;

/// Each copy moves so much. What it moves too much is overwritten by the next.
const COPY_BYTES: usize = 32;
const MAX_MATCH_BYTES: usize = 258;
const CHUNK_TOKENS: usize = 512;
/// Where the low bytes of a chunk's tokens lie, out of reach of any copy.
const LITERALS: usize = BLOCK_BYTES + MAX_MATCH_BYTES + 2 * COPY_BYTES;
/// The room in which a block's text is made.
pub const ROOM_BYTES: usize = LITERALS + CHUNK_TOKENS + COPY_BYTES;
/// Marks the token of a match that is longer than one copy, or than its distance.
const IS_AWKWARD: u32 = 1 << 30;

pub type Room = [u8; ROOM_BYTES];

/// The copies that make the text of a chunk of tokens.
struct Copies {
    /// A place in the room, or else a token that [`IS_AWKWARD`]. It is negative if a match reaches
    /// back past the start of the text.
    sources: [u32; CHUNK_TOKENS],
    targets: [u32; CHUNK_TOKENS],
}

/// Writes the text at the start of `room`, and returns its length. Fails if it is longer than a
/// block, or if a match reaches back past its start.
#[inline(always)]
pub fn expand<V: Vector>(tokens: &[u32], room: &mut Room) -> Option<usize> {
    let (mut copies, mut end) = (Copies { sources: [0; _], targets: [0; _] }, 0);
    let (whole_vectors, rest) = tokens.split_at(tokens.len() / V::LANES * V::LANES);
    for chunk in whole_vectors.chunks(CHUNK_TOKENS) {
        let count = copies.list::<V>(chunk, &mut end, room);
        if end > BLOCK_BYTES {
            return None;
        }
        let (sources, last_sources) = copies.sources[..count].as_chunks::<4>();
        let (targets, last_targets) = copies.targets[..count].as_chunks::<4>();
        for (sources, targets) in sources.iter().zip(targets) {
            copy(room, sources[0], targets[0])?;
            copy(room, sources[1], targets[1])?;
            copy(room, sources[2], targets[2])?;
            copy(room, sources[3], targets[3])?;
        }
        for (&source, &target) in last_sources.iter().zip(last_targets) {
            copy(room, source, target)?;
        }
    }
    for &token in rest {
        let to = u16::try_from(end).ok()?;
        match token >> 16 {
            0 => room[end] = token as u8,
            _ => copy_any_match(room, token, to)?,
        }
        end += 1 + (token >> 16) as usize;
    }
    (end <= BLOCK_BYTES).then_some(end)
}

impl Copies {
    /// Lists the copies of tokens whose text begins at `end`, and moves that past them. Returns how
    /// many copies there are.
    #[inline(always)]
    fn list<V: Vector>(&mut self, tokens: &[u32], end: &mut usize, room: &mut Room) -> usize {
        let (one, mut start, mut count) = (V::splat(1), V::splat(*end as u32), 0);
        let mut literal = one.running_sums().add(V::splat(LITERALS as u32 - 1));
        let literals = room[LITERALS..].chunks_exact_mut(V::LANES);
        for (tokens, literals) in tokens.chunks_exact(V::LANES).zip(literals) {
            let token = V::load(tokens);
            token.store_low_bytes(literals);
            let (more, value) = (token.shift_right(V::splat(16)), token.and(V::splat(0xffff)));
            let (length, is_literal) = (more.add(one), one.exceeds(more));
            let sums = length.running_sums();
            let target = start.add(sums).subtract(length);
            let is_awkward = more.exceeds(value.min(V::splat(COPY_BYTES as u32 - 1)));
            let source = is_literal.select(literal, target.subtract(value).subtract(one));
            let source = is_awkward.select(token.or(V::splat(IS_AWKWARD)), source);
            let continues_run = is_literal.and(is_literal.previous_lanes());
            source.store_except(continues_run, &mut self.sources[count..]);
            count += target.store_except(continues_run, &mut self.targets[count..]);
            start = start.add(sums.last_lane());
            literal = literal.add(V::splat(V::LANES as u32));
        }
        *end = start.first_lane() as usize;
        count
    }
}

#[inline(always)]
fn copy(room: &mut Room, source: u32, target: u32) -> Option<()> {
    let (from, to) = (source as usize, target as u16);
    if from > ROOM_BYTES - COPY_BYTES {
        cold_path();
        return copy_any_match(room, source ^ IS_AWKWARD, to);
    }
    room.copy_within(from..from + COPY_BYTES, to.into());
    Some(())
}

#[inline(always)]
fn copy_any_match(room: &mut Room, token: u32, to: u16) -> Option<()> {
    let (length, distance) = (1 + (token >> 16) as usize, 1 + (token & 0xffff) as usize);
    if length > MAX_MATCH_BYTES {
        return None;
    }
    let (mut to, end) = (usize::from(to), usize::from(to) + length);
    let mut from = to.checked_sub(distance)?;
    if distance >= COPY_BYTES {
        while to < end {
            for _ in 0..2 {
                room.copy_within(from..from + COPY_BYTES, to);
                (from, to) = (from + COPY_BYTES, to + COPY_BYTES);
            }
        }
        return Some(());
    }
    let (pattern, period) = match distance {
        1 => ([room[from]; COPY_BYTES], COPY_BYTES),
        _ => (*room[from..].first_chunk()?, distance),
    };
    while to < end {
        room[to..to + COPY_BYTES].copy_from_slice(&pattern);
        to += period;
    }
    Some(())
}
