//! The packed bases of a slice's plain reads. Most are a *piece* of the reference, as it is.
//!
//! A piece is packed twice, from its first base on and from its second, so that every read begins on a whole byte. A slice
//! of deep reads has one piece. One of an exome spans megabases, and gets a short piece wherever it has reads.

use super::ProvedBases;
use super::differences::{MARGIN_BYTES, MAX_BASES, OWN_BYTES};
use crate::count::{PlainRead, pack_pair, with_lanes};
use crate::reference::PageCache;
use crate::simd::Simd;
use sluice_mapreduce::Result;
use std::ops::Range;

const SHORT_PIECE_BASES: usize = 2 * MAX_BASES;
/// Short pieces are dropped between runs once there are so many.
const MAX_SHORT_PIECES: usize = 16;

/// About half of the reads are copied, so it pays to search their bases together if those are under half a read for each.
const MAX_BASES_PER_READ: usize = 64;

/// Where the bases come from that a slice's reads were compressed against.
pub enum Bases {
    /// They are the slice's own, and need not be the reference's.
    Embedded,
    /// They are the reference's, as far as an MD5 proves that.
    Reference(Range<u64>),
}

#[derive(Clone, Copy, Default)]
pub struct Piece {
    start: i64,
    end: i64,
    /// Where its two copies begin among the packed bases.
    halves: [u32; 2],
}

impl Piece {
    /// Where the bases at these positions begin, if it has them.
    #[inline(always)]
    pub fn find(&self, Range { start, end }: Range<i64>) -> Option<u32> {
        let offset = (start - self.start) as u32;
        (self.start <= start && end <= self.end)
            .then(|| self.halves[offset as usize % 2] + offset / 2)
    }
}

pub struct Pieces {
    pub bases: Bases,
    /// [`OWN_BYTES`], and then the pieces.
    pub packed: Vec<u8>,
    pub last: Piece,
    short_pieces: usize,
    codes: Vec<u8>,
    simd: Simd,
}

impl Pieces {
    pub fn new(bases: Bases, proved: ProvedBases<'_>, simd: Simd) -> Pieces {
        let mut packed = Vec::with_capacity(OWN_BYTES + proved.codes.len() + MARGIN_BYTES);
        packed.resize(OWN_BYTES, 0);
        let last = append(simd, proved, &mut packed);
        Pieces { bases, packed, last, short_pieces: 0, codes: Vec::new(), simd }
    }

    /// The packed bases under all these reads and their number, if one piece has them and the reads overlap much.
    #[inline(always)]
    pub fn under(&self, reads: &[PlainRead]) -> Option<(&[u8], usize)> {
        let (first, last) = (reads.first()?.position, reads.last()?.position);
        let bases = (last - first) as usize + MAX_BASES;
        let start = self.last.find(first.into()..i64::from(first) + bases as i64)?;
        (bases <= MAX_BASES_PER_READ * reads.len()).then(|| (&self.packed[start as usize..], bases))
    }

    /// Is called between runs.
    pub fn tidy(&mut self) {
        if self.short_pieces >= MAX_SHORT_PIECES {
            self.packed.truncate(OWN_BYTES);
            (self.last, self.short_pieces) = (Piece::default(), 0);
        }
    }

    /// Makes the last piece one that begins at this position, if the reference may be used there.
    #[cold]
    #[inline(never)]
    pub fn add(&mut self, (contig, start): (u32, u64), pages: &mut PageCache<'_>) -> Result<Piece> {
        if let Bases::Reference(known) = &self.bases
            && known.contains(&start)
        {
            let count = (known.end - start).min(SHORT_PIECE_BASES as u64) as usize;
            self.codes.clear();
            pages.append(contig, start, count, &mut self.codes)?;
            self.last =
                append(self.simd, ProvedBases { start, codes: &self.codes }, &mut self.packed);
            self.short_pieces += 1;
        }
        Ok(self.last)
    }
}

fn append(
    simd: Simd,
    ProvedBases { start, codes }: ProvedBases<'_>,
    packed: &mut Vec<u8>,
) -> Piece {
    let (first, half) = (packed.len(), codes.len().div_ceil(2));
    packed.resize(first + 2 * half + MARGIN_BYTES, 0);
    for skipped in [0, 1] {
        let (pairs, odd) = codes.get(skipped..).unwrap_or_default().as_chunks();
        let room = &mut packed[first + skipped * half..];
        with_lanes!(simd, |_lanes| for (byte, pair) in room.iter_mut().zip(pairs) {
            *byte = pack_pair(*pair);
        });
        odd.iter().for_each(|last| room[pairs.len()] = last << 4);
    }
    let halves = [first as u32, (first + half) as u32];
    Piece { start: start as i64, end: start as i64 + codes.len() as i64, halves }
}
