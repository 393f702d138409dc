//! Applies a plain record's features to the packed bases under it.

use crate::count::{MAX_RUN, PlainRead, Substitution};
use crate::input::cram::container::Cursor;
use crate::reference::code;

/// The bases of the longest plain read, and of a usual one.
pub const MAX_BASES: usize = 320;
const USUAL_BASES: usize = 192;

/// A run's packed bases begin with room for each of its reads, which those with features use.
pub const OWN_BYTES: usize = MAX_RUN * MAX_BASES / 2;
/// So many bytes must follow the first of the bases under a read.
pub const MARGIN_BYTES: usize = MAX_BASES / 2 + 1;

type Packed = [u8; MAX_BASES / 2];

/// What is left of the series that describe features.
#[derive(Clone, Copy)]
pub struct Features<'a> {
    pub kinds: &'a [i32],
    pub distances: &'a [i32],
    pub choices: &'a [i32],
    /// The soft clips, each of which ends with the byte `stop`.
    pub clips: Cursor<'a>,
    pub stop: u8,
    pub matrix: &'a [[u8; 4]; 16],
}

impl Features<'_> {
    /// How many of the first `most` are of kinds that a plain record may have.
    #[inline(always)]
    pub fn plain(&self, most: usize) -> usize {
        let are_plain = |kinds: &[i32]| {
            kinds.iter().fold(true, |all, kind| {
                all & ((*kind == i32::from(b'X')) | (*kind == i32::from(b'S')))
            })
        };
        // Which of the two comes next is hard to predict, so eight are tested at once.
        let kinds = &self.kinds[..most.min(self.kinds.len())];
        let whole =
            8 * kinds.as_chunks::<8>().0.iter().take_while(|eight| are_plain(*eight)).count();
        whole + kinds[whole..].chunks(1).take_while(|one| are_plain(one)).count()
    }

    /// Takes the `count` features of the read that has this number in its run, which so far is the bases under it. If they
    /// are not plain, what it has taken and changed is of no use.
    #[inline(always)]
    pub fn apply(
        &mut self,
        count: usize,
        (number, read): (usize, &mut PlainRead),
        (own, reference): (&mut [u8; OWN_BYTES], &[u8]),
        substitutions: &mut Vec<Substitution>,
    ) -> Option<()> {
        let kinds = self.kinds.split_off(..count)?;
        let distances = self.distances.split_off(..count)?;
        let (length, source) = (read.length as usize, read.packed as usize - OWN_BYTES);
        let own: &mut Packed = &mut own.as_chunks_mut().0[number];
        let under: &[u8; MARGIN_BYTES] = reference.get(source..)?.first_chunk()?;
        own[..USUAL_BASES / 2].copy_from_slice(&under[..USUAL_BASES / 2]);
        if length > USUAL_BASES {
            own[USUAL_BASES / 2..].copy_from_slice(&under[USUAL_BASES / 2..MAX_BASES / 2]);
        }
        read.packed = (number * MAX_BASES / 2) as u32;
        // The feature's base, and the first that no feature has dealt with.
        let (mut index, mut free) = (usize::MAX, 0);
        for (kind, distance) in kinds.iter().zip(distances) {
            index = index.wrapping_add(*distance as usize);
            (free..length).contains(&index).then_some(())?;
            if *kind != i32::from(b'X') {
                (*kind == i32::from(b'S')).then_some(())?;
                let letters = self.clips.bytes(memchr::memchr(self.stop, self.clips.0)? + 1)?;
                free = index + letters.len() - 1;
                clip(read, (own, under), index, &letters[..letters.len() - 1])?;
                continue;
            }
            let (pair, shift) = (own.get_mut(index / 2)?, 4 - index % 2 * 4);
            let (replaced, choice) = (*pair >> shift & 15, *self.choices.split_off_first()?);
            let base = *self.matrix[usize::from(replaced)].get(choice as usize)?;
            // An N is no SNV.
            base.is_power_of_two().then_some(())?;
            *pair ^= (replaced ^ base) << shift;
            substitutions.push(Substitution {
                position: read.position + index as u32 - read.stretch.start,
                quality: read.qualities + index as u32,
                read: number as u8,
                base: base.trailing_zeros() as u8,
                strand: read.strand() as u8,
            });
            free = index + 1;
        }
        Some(())
    }
}

/// Gives a read these clipped letters from its base `index` on, if they are at one of its ends.
#[inline(never)]
fn clip(
    read: &mut PlainRead,
    (own, under): (&mut Packed, &[u8; MARGIN_BYTES]),
    index: usize,
    mut letters: &[u8],
) -> Option<()> {
    let (clipped, length) = (letters.len(), read.length as usize);
    if index == 0 && (1..length).contains(&clipped) {
        read.stretch.start = clipped as u32;
        let moved = &mut own[clipped / 2..length.div_ceil(2)];
        if clipped % 2 == 0 {
            moved.copy_from_slice(&under[..moved.len()]);
        } else {
            moved[0] = under[0] >> 4;
            for (pair, (early, late)) in moved[1..].iter_mut().zip(under.iter().zip(&under[1..])) {
                *pair = early << 4 | late >> 4;
            }
        }
    } else {
        (index > read.stretch.start as usize && index + clipped == length).then_some(())?;
        read.stretch.end = index as u32;
    }
    let mut pairs = &mut own[index / 2..];
    if index % 2 == 1 {
        let pair = pairs.split_off_first_mut()?;
        *pair = *pair & 0xf0 | code(*letters.split_off_first()?);
    }
    let (whole, last) = letters.as_chunks();
    for (pair, [early, late]) in pairs.iter_mut().zip(whole) {
        *pair = code(*early) << 4 | code(*late);
    }
    if let [last] = last {
        pairs[whole.len()] = code(*last) << 4 | pairs[whole.len()] & 15;
    }
    Some(())
}
