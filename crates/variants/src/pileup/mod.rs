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

pub use codec::{combine, combine_strands, decode_strands, encode_strands};
pub use column::Column;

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
    /// Whether it is kept out of its window's pileup. There are only so many short indels, but deep
    /// input can have millions of distinct long ones, and a record is held whole.
    pub fn is_long(&self) -> bool {
        match self {
            Change::Snv(_) => false,
            Change::Insertion(letters) => letters.len() > 3,
            Change::Deletion(length) => *length > 32,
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

    pub fn support(&self, allele: &Allele) -> Strands {
        if let Change::Snv(base) = allele.change {
            let cell = allele.offset * 8 + u16::from(base) * 2;
            return [cell, cell + 1].map(|cell| self.column(Track::Snv).get(cell));
        }
        let found = self.indels.binary_search_by(|indel| indel.0.cmp(allele));
        found.map_or([0, 0], |index| self.indels[index].1)
    }

    /// Returns a function from an offset to its site. It must be called with offsets that never
    /// fall.
    pub fn sites(&self) -> impl FnMut(u16) -> Site {
        let [mut begun, mut ended, mut opened, mut closed, mut blanks] =
            [Track::Whole, Track::Whole, Track::Open, Track::Close, Track::Blank]
                .map(|track| Sweep::new(self.column(track), 2));
        let mut holes = Sweep::new(self.column(Track::Hole), 2);
        let mut snvs = Sweep::new(self.column(Track::Snv), 8);
        move |offset| {
            let past = offset + 1;
            let (begun, ended) =
                (begun.before(past), ended.before(past.saturating_sub(self.usual_length)));
            let (opened, closed, blanks) =
                (opened.before(past), closed.before(past), blanks.before(past));
            let (holes, snvs) = (holes.at(offset), snvs.at(offset));
            let bases = [0, 1].map(|s| begun[s] - ended[s] + opened[s] - closed[s] - holes[s]);
            Site {
                depth: bases[0] + bases[1] + blanks[0] - blanks[1],
                reference: [bases[0] - snvs[0], bases[1] - snvs[1]],
            }
        }
    }
}

/// Moves along a column, summing its even and its odd cells.
struct Sweep<'a> {
    column: &'a Column,
    cells_per_position: u16,
    passed: usize,
    sums: Strands,
}

impl<'a> Sweep<'a> {
    fn new(column: &'a Column, cells_per_position: u16) -> Sweep<'a> {
        Sweep { column, cells_per_position, passed: 0, sums: [0, 0] }
    }

    /// The sums over all positions before `offset`.
    fn before(&mut self, offset: u16) -> Strands {
        let (mut all, mut odd) = (0, 0);
        for (cell, count) in
            self.rest().take_while(|entry| entry.0 < offset * self.cells_per_position)
        {
            all += count;
            odd += count * u64::from(cell % 2);
            self.passed += 1;
        }
        self.sums = [self.sums[0] + all - odd, self.sums[1] + odd];
        self.sums
    }

    /// The sums over one position. What it skips is missing from later calls of `before`.
    fn at(&mut self, offset: u16) -> Strands {
        let first = offset * self.cells_per_position;
        self.passed += self.column.cells[self.passed..].partition_point(|cell| *cell < first);
        let mut sums = [0, 0];
        for (cell, count) in
            self.rest().take_while(|entry| entry.0 < first + self.cells_per_position)
        {
            sums[usize::from(cell % 2)] += count;
        }
        sums
    }

    fn rest(&self) -> impl Iterator<Item = (u16, u64)> + use<'a> {
        let Column { cells, counts } = self.column;
        cells[self.passed..].iter().copied().zip(counts[self.passed..].iter().copied())
    }
}
