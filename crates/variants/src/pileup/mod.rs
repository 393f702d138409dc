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

mod bits;
mod codec;
mod column;
mod divide;
mod lookup;
mod multiset;
mod short_indel;

pub use bits::bits_of;
pub use codec::{combine, combine_strands, compact, decode_strands, encode_strands};
pub use column::{Column, Room};
pub use lookup::Lookup;
pub use short_indel::{MAX_SHORT_DELETION, MAX_SHORT_INSERTION, ShortIndel};

use crate::window::WIDTH;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The columns of a pileup. Each has two cells a position, one for each strand, unless it says
/// otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Track {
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
    pub fn rank(&self, reference: u8) -> u8 {
        match self {
            Change::Snv(base) if b"ACGT".get(usize::from(*base)) <= Some(&reference) => 0,
            Change::Insertion(_) => 1,
            Change::Snv(_) => 2,
            Change::Deletion(_) => 3,
        }
    }

    /// Whether it is kept out of its window's pileup. There are only so many short indels, but deep
    /// input can have millions of distinct long ones, and a record is held whole.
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
    pub offset: u16,
    pub change: Change,
}

/// Reads on the forward and on the reverse strand.
pub type Strands = [u64; 2];

/// What all alleles at one position share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Site {
    pub depth: u64,
    pub reference: Strands,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pileup {
    /// The length of the intervals in [`Track::Whole`].
    pub usual_length: u16,
    pub columns: [Column; Track::ALL.len()],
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

    /// The alleles that at least `min_count` reads support, and how many do.
    pub fn alleles(&self, min_count: u64) -> impl Iterator<Item = (Allele, u64)> {
        let Column { cells, counts } = self.column(Track::Snv);
        let mut counts = counts.iter();
        let snvs = cells.chunk_by(|a, b| a / 2 == b / 2).filter_map(move |same| {
            let reads = counts.by_ref().take(same.len()).sum();
            let change = Change::Snv((same[0] / 2 % 4) as u8);
            (reads >= min_count).then_some((Allele { offset: same[0] / 8, change }, reads))
        });
        let indels = self.indels.iter().map(|(allele, reads)| (allele, reads[0] + reads[1]));
        snvs.chain(
            indels
                .filter(move |indel| indel.1 >= min_count)
                .map(|(allele, reads)| (allele.clone(), reads)),
        )
    }
}
