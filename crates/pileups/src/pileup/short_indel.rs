//! One read's support for a short indel, as a number. A noisy long read has an indel every few
//! bases, and numbers are logged, sorted and coded several times as fast as [`Allele`](super::Allele)s.

use super::{Change, Letters};

pub const MAX_SHORT_INSERTION: u32 = 3;
pub const MAX_SHORT_DELETION: u32 = 32;

/// An insertion's letters in the order of alleles, from 1.
const RANKED: &[u8; 5] = b"ACGNT";
/// Four bits for each of BAM's codes, which hold the rank of its letter.
const RANK_OF_CODE: u64 = 0x4444_4445_4443_4214;
/// The first number of a change that is a deletion. An insertion has three bits for each letter.
const DELETIONS: u32 = 1 << (3 * MAX_SHORT_INSERTION);

/// The offset, the change and the strand. These are ordered as their alleles are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShortIndel(u32);

impl ShortIndel {
    /// Every [`ShortIndel::change_number`] is under this.
    pub const CHANGES: usize = 2 * DELETIONS as usize;

    /// The low twelve bits of `codes` are the three bases after the anchor, the first one highest. If
    /// the indel is long, the result means nothing. This has no branch, since insertions and
    /// deletions come in no order.
    #[inline(always)]
    pub fn new(offset: usize, inserts: bool, length: u32, codes: u16, strand: usize) -> ShortIndel {
        let rank = |at: u32| (RANK_OF_CODE >> ((codes >> (4 * at) & 15) * 4)) as u32 & 7;
        let unused = 3 * (MAX_SHORT_INSERTION - length % 4);
        let letters = (rank(2) << 6 | rank(1) << 3 | rank(0)) >> unused << unused;
        let change = std::hint::select_unpredictable(inserts, letters, DELETIONS | length);
        ShortIndel(((offset * Self::CHANGES) as u32 | change) << 1 | strand as u32)
    }

    pub fn offset(self) -> u16 {
        (self.0 as usize / 2 / Self::CHANGES) as u16
    }

    pub fn change_number(self) -> usize {
        self.0 as usize / 2 % Self::CHANGES
    }

    pub fn strand(self) -> usize {
        self.0 as usize % 2
    }

    pub fn has_allele_of(self, other: ShortIndel) -> bool {
        self.0 / 2 == other.0 / 2
    }

    /// The short change with this number, if there is one.
    pub(super) fn change(number: u32) -> Option<Change> {
        if let Some(length) = number.checked_sub(DELETIONS) {
            return (1..=MAX_SHORT_DELETION).contains(&length).then_some(Change::Deletion(length));
        }
        let ranks = [6, 3, 0].into_iter().map_while(|shift| (number >> shift & 7).checked_sub(1));
        let letters: Option<Letters> =
            ranks.map(|rank| RANKED.get(rank as usize).copied()).collect();
        letters.filter(|letters| !letters.is_empty()).map(Change::Insertion)
    }
}
