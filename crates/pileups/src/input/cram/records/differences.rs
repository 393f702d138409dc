//! Applies a plain record's features to the bases under it.

use crate::count::{Substitution, pack_pair};
use crate::input::cram::container::Cursor;
use crate::reference::code;
use std::ops::Range;

/// The bases of the longest plain read, and of a usual one.
pub const MAX_BASES: usize = 320;
const USUAL_BASES: usize = 192;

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

/// The codes of one read, and the substitutions of all in a run.
pub struct Differences {
    codes: [u8; 2 * MAX_BASES],
    pub substitutions: Vec<Substitution>,
}

impl Differences {
    pub fn new() -> Differences {
        Differences { codes: [0; _], substitutions: Vec::new() }
    }

    /// Takes the `count` features of a read of this length, which lies on the bases `under`, and returns its stretch.
    /// If they are not plain, what it has taken and added is of no use.
    #[inline(always)]
    pub fn apply(
        &mut self,
        features: &mut Features<'_>,
        count: usize,
        length: usize,
        under: &[u8; MAX_BASES],
    ) -> Option<Range<usize>> {
        let kinds = features.kinds.split_off(..count)?;
        let distances = features.distances.split_off(..count)?;
        self.codes[..USUAL_BASES].copy_from_slice(&under[..USUAL_BASES]);
        if length > USUAL_BASES {
            self.codes[USUAL_BASES..MAX_BASES].copy_from_slice(&under[USUAL_BASES..]);
        }
        let mut stretch = 0..length;
        // The feature's base, and the first that no feature has dealt with.
        let (mut index, mut free) = (usize::MAX, 0);
        for (kind, distance) in kinds.iter().zip(distances) {
            index = index.wrapping_add(*distance as usize);
            (free..length).contains(&index).then_some(())?;
            if *kind == i32::from(b'X') {
                let choice = *features.choices.split_off_first()? as usize;
                let base = *features.matrix[usize::from(self.codes[index] % 16)].get(choice)?;
                // An N is no SNV.
                base.is_power_of_two().then_some(())?;
                self.codes[index] = base;
                self.substitutions.push(Substitution { index: index as u16, code: base });
                free = index + 1;
            } else if *kind == i32::from(b'S') {
                let clipped = memchr::memchr(features.stop, features.clips.0)?;
                let letters = &features.clips.bytes(clipped + 1)?[..clipped];
                free = index + clipped;
                if index == 0 && (1..length).contains(&clipped) {
                    self.codes[clipped..clipped + MAX_BASES].copy_from_slice(under);
                    stretch.start = clipped;
                } else {
                    (index > stretch.start && free == length).then_some(())?;
                    stretch.end = index;
                }
                for (place, letter) in self.codes[index..free].iter_mut().zip(letters) {
                    *place = code(*letter);
                }
            } else {
                return None;
            }
        }
        Some(stretch)
    }

    /// Packs the codes of the last read.
    #[inline(always)]
    pub fn pack(&self, length: usize, packed: &mut [u8; MAX_BASES / 2]) {
        let pairs = self.codes.as_chunks().0;
        for index in 0..USUAL_BASES / 2 {
            packed[index] = pack_pair(pairs[index]);
        }
        if length > USUAL_BASES {
            for index in USUAL_BASES / 2..MAX_BASES / 2 {
                packed[index] = pack_pair(pairs[index]);
            }
        }
    }
}
