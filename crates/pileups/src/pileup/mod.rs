//! What one sample's reads show in one window, in a form that adds up and is small.
//!
//! Nearly every base equals the reference, so a pileup lists only where intervals of bases begin
//! and end, and the exceptions within them. At any position, on each strand,
//!
//! ```text
//! counted bases = intervals that cover it − holes
//! reference     = counted bases − SNVs
//! depth         = counted bases of both strands + blanks that cover it
//! ```
//!
//! where a *hole* is a base that does not count, and a *blank* is an interval of entries that add
//! to the depth but support neither the reference nor an SNV: a gap, an N, or the base before an
//! indel.

pub mod bits;
mod codec;
mod column;
mod counts;
mod coverage;
mod dense;
mod divide;
mod lookup;
mod multiset;
mod short_indel;

pub use bits::bits_of;
pub use codec::{combine, combine_strands, compact, decode_strands, encode_strands};
pub(crate) use column::{Column, Room};
pub use counts::{Counts, Elsewhere};
pub use coverage::{Blocks, Coverage, Sign, SiteSums};
pub(crate) use dense::{Counters, DenseColumn, DenseShape};
pub use lookup::Lookup;
pub(crate) use short_indel::{MAX_SHORT_DELETION, MAX_SHORT_INSERTION, ShortIndel};

use crate::window::WIDTH;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The columns of a pileup. Each has two cells a position, one for each strand, unless it says
/// otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Track {
    /// Intervals of the pileup's usual length, by where they begin. Most reads are one.
    Whole,
    /// Where other intervals begin.
    Open,
    /// The positions just past those intervals, unless they reach the window's end.
    Close,
    Hole,
    /// The even cell is where blanks begin, and the odd cell is just past them.
    Blank,
    /// Eight cells a position: each of `ACGT` on each strand.
    Snv,
}

impl Track {
    pub const ALL: [Track; 6] =
        [Track::Whole, Track::Open, Track::Close, Track::Hole, Track::Blank, Track::Snv];

    /// The cells of all tracks together.
    pub const CELLS: usize = Track::Snv.first() as usize + 8 * WIDTH as usize;

    /// Its first cell, when the cells of all tracks are numbered in a row.
    pub const fn first(self) -> u16 {
        self as u16 * 2 * WIDTH as u16
    }

    /// One of its cells, in that numbering.
    #[inline(always)]
    pub const fn cell(self, cell: usize) -> u16 {
        self.first() + cell as u16
    }
}

const _: () = assert!(Track::CELLS <= 1 << 16);

/// The letters of an insertion. Nearly all are short, and need no allocation.
pub type Letters = SmallVec<[u8; 16]>;

/// How an allele differs from the reference at the base that it is anchored on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Change {
    /// The base is this one of `ACGT`, by index.
    Snv(u8),
    /// These letters of `ACGTN` follow it.
    Insertion(Letters),
    /// So many bases after it are missing.
    Deletion(u32),
}

impl Change {
    /// Orders the kinds of change at one position by `REF` and `ALT`. An insertion's `ALT` begins
    /// with the `reference` letter, and a deletion has a longer `REF`.
    #[inline]
    pub fn rank(&self, reference: u8) -> u8 {
        match self {
            Change::Snv(base) if b"ACGT".get(usize::from(*base)) <= Some(&reference) => 0,
            Change::Insertion(_) => 1,
            Change::Snv(_) => 2,
            Change::Deletion(_) => 3,
        }
    }

    /// The letters that it adds.
    #[inline]
    pub fn inserted(&self) -> &[u8] {
        if let Change::Insertion(letters) = self { letters } else { &[] }
    }

    /// Whether it is kept out of its window's pileup. There are only so many short indels, but deep
    /// input can have millions of distinct long ones, and a record is held whole.
    #[inline]
    pub fn is_long(&self) -> bool {
        match self {
            Change::Snv(_) => false,
            Change::Insertion(letters) => letters.len() > MAX_SHORT_INSERTION as usize,
            Change::Deletion(length) => *length > MAX_SHORT_DELETION,
        }
    }
}

/// An allele within a window.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Allele {
    /// Its position, counted from the window's start.
    pub offset: u16,
    /// How it differs from the reference.
    pub change: Change,
}

impl Allele {
    /// How many letters of its `REF` lie in its window, and how many beyond.
    #[inline]
    pub fn reference_lengths(&self) -> (usize, u64) {
        let deleted = if let Change::Deletion(length) = self.change { length } else { 0 };
        let whole = u64::from(deleted) + 1;
        let inside = whole.min(u64::from(WIDTH) - u64::from(self.offset));
        (inside as usize, whole - inside)
    }
}

/// Reads on the forward and on the reverse strand.
pub type Strands = [u64; 2];

/// What all alleles at one position share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Site {
    /// The bases and gaps that count.
    pub depth: u64,
    /// The reads that support the reference.
    pub reference: Strands,
}

/// A decoded pileup.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pileup {
    /// The length of most of its intervals, which is usually that of a read.
    pub usual_length: u16,
    pub(crate) columns: [Column; Track::ALL.len()],
    /// Ascending, each allele once.
    pub indels: Vec<(Allele, Strands)>,
}

impl Pileup {
    fn column(&self, track: Track) -> &Column {
        &self.columns[track as usize]
    }

    /// Takes indels in any order, and adds up those that are equal.
    pub fn set_indels(&mut self, mut indels: Vec<(Allele, Strands)>) {
        indels.sort_by(|a, b| a.0.cmp(&b.0));
        indels.dedup_by(|(allele, more), (kept, reads)| {
            let same = allele == kept;
            if same {
                *reads = [reads[0].saturating_add(more[0]), reads[1].saturating_add(more[1])];
            }
            same
        });
        self.indels = indels;
    }

    /// Each SNV that any read supports, as four times its offset plus its base, and those reads.
    pub fn snvs(&self) -> impl Iterator<Item = (u16, Strands)> {
        let Column { cells, counts } = self.column(Track::Snv);
        let mut counts = counts.iter();
        cells.chunk_by(|a, b| a / 2 == b / 2).map(move |same| {
            let mut reads = [0; 2];
            for (cell, count) in same.iter().zip(counts.by_ref()) {
                reads[usize::from(cell % 2)] = *count;
            }
            (same[0] / 2, reads)
        })
    }

    /// The alleles that at least `min_count` reads support, and how many do.
    pub fn alleles(&self, min_count: u64) -> impl Iterator<Item = (Allele, u64)> {
        let snvs = self.snvs().map(|(snv, reads)| (snv, reads[0] + reads[1]));
        let snvs = snvs.filter(move |(_, reads)| *reads >= min_count).map(|(snv, reads)| {
            (Allele { offset: snv / 4, change: Change::Snv((snv % 4) as u8) }, reads)
        });
        let indels = self.indels.iter().map(|(allele, reads)| (allele, reads[0] + reads[1]));
        snvs.chain(
            indels
                .filter(move |indel| indel.1 >= min_count)
                .map(|(allele, reads)| (allele.clone(), reads)),
        )
    }
}
