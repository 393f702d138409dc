//! One aligned read, laid out as in BAM so that a BAM record needs no copying.

use super::lanes::LANES;
use crate::input::{Group, Samples};
use std::cmp::Ordering;
use std::ops::Range;

/// The flag of a read that has a mate.
pub const PAIRED: u16 = 0x1;
/// The flags of a read that has a mate, and whose aligner found the two placed as expected.
const PROPER_PAIR: u16 = 0x3;
/// The flag of a read that has no place on the reference.
pub const UNMAPPED: u16 = 0x4;
/// The flag of a read whose mate has none.
pub const MATE_UNMAPPED: u16 = 0x8;
/// The flag of a read on the reverse strand.
pub const REVERSE: u16 = 0x10;
/// The flag of a read whose mate is on it.
pub const MATE_REVERSE: u16 = 0x20;
pub const FIRST_OF_PAIR: u16 = 0x40;
pub const SECOND_OF_PAIR: u16 = 0x80;
const SECONDARY: u16 = 0x100;
const SUPPLEMENTARY: u16 = 0x800;

/// Short reads overlap only in a template up to this long. A longer one may hold an intron, so its
/// middle says nothing about where the reads lie.
const MAX_HALVED_TEMPLATE: u32 = 600;

/// The letters of the CIGAR operations, by their number in BAM.
pub const OPERATIONS: &[u8; 9] = b"MIDNSHP=X";

pub struct Read<'a> {
    pub name: &'a [u8],
    pub flags: u16,
    pub mapq: u8,
    /// The contig, by its index in the file's header, and the position from 0.
    pub place: Option<(u32, u32)>,
    /// The mate, if it is on the same contig. A reader may leave it out unless mates are counted
    /// once.
    pub mate: Option<Mate>,
    pub cigar: &'a [[u8; 4]],
    /// The number of bases; zero without `SEQ`.
    pub length: usize,
    /// Two codes a byte. Like `qualities`, it may run on past the read, which lets vectors load it
    /// in place.
    pub packed: &'a [u8],
    pub qualities: Qualities<'a>,
    pub group: GroupTag<'a>,
}

#[derive(Clone, Copy)]
pub enum Qualities<'a> {
    /// One for each base. The first is 255 if the read has no `QUAL`.
    Bytes(&'a [u8]),
    /// Bit `first + n` is set if base `n` is under `--min-baseq`. A byte's lowest bit comes first.
    Low { bits: &'a [u8], first: usize },
}

/// What a read says of its read group.
#[derive(Clone, Copy)]
pub enum GroupTag<'a> {
    Missing,
    /// The value of its `RG` tag.
    Id(&'a [u8]),
    /// One that the reader has found in the header.
    Listed(Group),
}

impl GroupTag<'_> {
    /// The group, if the header lists it.
    #[inline(always)]
    pub fn find_in(self, samples: &Samples) -> Option<Group> {
        match self {
            GroupTag::Missing => None,
            GroupTag::Id(id) => samples.group(id),
            GroupTag::Listed(group) => Some(group),
        }
    }
}

impl<'a> From<Option<&'a [u8]>> for GroupTag<'a> {
    fn from(id: Option<&'a [u8]>) -> GroupTag<'a> {
        id.map_or(GroupTag::Missing, GroupTag::Id)
    }
}

#[derive(Clone, Copy)]
pub struct Mate {
    /// From 0.
    pub position: u32,
    /// `TLEN`, without its sign.
    pub template_length: u32,
}

/// How a read of a pair divides the positions from its start on.
pub struct Halves {
    pub is_later: bool,
    pub own: Range<u32>,
    /// The read counts here only where its mate does not.
    pub mates: Range<u32>,
    pub mate_position: u32,
}

/// The kinds of CIGAR operation that differ in how they count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Bases,
    Insertion,
    Deletion,
    Skip,
    SoftClip,
    HardClip,
}

/// The kind of each of the [`OPERATIONS`] but padding. A table saves a branch that is hard to
/// predict in noisy reads.
static KINDS: [Option<Operation>; OPERATIONS.len()] = {
    use Operation::*;
    let [m, i, d, n] = [Some(Bases), Some(Insertion), Some(Deletion), Some(Skip)];
    [m, i, d, n, Some(SoftClip), Some(HardClip), None, m, m]
};

impl<'a> Read<'a> {
    /// One that has only its flags and its length.
    #[inline(always)]
    pub(super) fn bare(flags: u16, length: usize) -> Read<'a> {
        Read {
            name: b"*",
            flags,
            mapq: 0,
            place: None,
            mate: None,
            cigar: &[],
            length,
            packed: &[],
            qualities: Qualities::Bytes(&[]),
            group: GroupTag::Missing,
        }
    }

    /// Takes note of a `CG` tag. A CIGAR of over 65,535 operations is stored there, and the read's
    /// own is then a placeholder that clips every base.
    pub fn take_long_cigar(&mut self, long: &'a [[u8; 4]]) {
        let clip = (self.length as u32) << 4 | 4;
        if self.cigar.first() == Some(&clip.to_le_bytes()) && long.len() >= self.cigar.len() {
            self.cigar = long;
        }
    }

    /// 0 for the forward strand, and 1 for the reverse.
    #[inline(always)]
    pub fn strand(&self) -> usize {
        usize::from(self.flags & REVERSE != 0)
    }

    /// Its aligned bases, if the CIGAR covers the read with one `M` and perhaps a soft clip on either
    /// side.
    #[inline(always)]
    pub fn sole_stretch(&self) -> Option<Range<usize>> {
        const SOFT_CLIP: u32 = 4;
        const NO_CLIP: [u8; 4] = SOFT_CLIP.to_le_bytes();
        let (head, aligned, tail) = match *self.cigar {
            [all] if u32::from_le_bytes(all) as usize == self.length << 4 && self.length > 0 => {
                return Some(0..self.length);
            }
            [aligned, tail] if aligned[0] % 16 == 0 => (NO_CLIP, aligned, tail),
            [head, aligned] => (head, aligned, NO_CLIP),
            [head, aligned, tail] => (head, aligned, tail),
            _ => return None,
        };
        let length_of = |word: [u8; 4], kind: u32| {
            let word = u32::from_le_bytes(word);
            (word % 16 == kind).then_some(word as usize / 16)
        };
        let start = length_of(head, SOFT_CLIP)?;
        let end = start + length_of(aligned, 0)?;
        (start < end && end + length_of(tail, SOFT_CLIP)? == self.length).then_some(start..end)
    }

    /// How many positions the CIGAR spans, if it agrees with the rest of the read.
    #[inline(always)]
    pub fn span(&self) -> Result<u64, String> {
        match self.sole_stretch() {
            Some(stretch) => Ok(stretch.len() as u64),
            None => self.sum_cigar(),
        }
    }

    fn sum_cigar(&self) -> Result<u64, String> {
        let (mut bases, mut span) = (0, 0);
        for word in self.cigar.iter().map(|word| u32::from_le_bytes(*word)) {
            let (kind, length) = (word % 16, u64::from(word / 16));
            if kind as usize >= OPERATIONS.len() {
                return Err(format!("its CIGAR has the unknown operation {kind}"));
            }
            bases += length * (0b1_1001_0011 >> kind & 1);
            span += length * (0b1_1000_1101 >> kind & 1);
        }
        let aligned = self.flags & UNMAPPED == 0 && !self.cigar.is_empty();
        if aligned && self.length > 0 && bases != self.length as u64 {
            return Err(format!("its CIGAR covers {bases} bases, but it has {}", self.length));
        }
        if aligned && bases.max(span) > i32::MAX as u64 {
            return Err("its CIGAR is longer than any contig can be".into());
        }
        Ok(span)
    }

    /// The read's half and its mate's, if mates are counted once. Of a proper pair, the mate that
    /// begins first has the positions up to the template's middle, and the other those from there
    /// on, so that neither strand is favoured. If they begin together, the second of the pair takes
    /// the first half. Both mates find the same cut from their own records.
    pub fn halves(&self) -> Option<Halves> {
        let ((_, position), mate) = self.place.zip(self.mate)?;
        if self.flags & (PROPER_PAIR | MATE_UNMAPPED | SECONDARY | SUPPLEMENTARY) != PROPER_PAIR {
            return None;
        }
        let length = Some(mate.template_length).filter(|length| *length <= MAX_HALVED_TEMPLATE);
        let middle = position.min(mate.position) + length.unwrap_or(0) / 2;
        let cut = middle.max(position).max(mate.position);
        let (before, after) = (position..cut, cut..u32::MAX);
        let (is_later, own, mates) =
            match (position.cmp(&mate.position), self.flags & (FIRST_OF_PAIR | SECOND_OF_PAIR)) {
                (Ordering::Less, _) | (Ordering::Equal, SECOND_OF_PAIR) => (false, before, after),
                (Ordering::Greater, _) | (Ordering::Equal, FIRST_OF_PAIR) => (true, after, before),
                (Ordering::Equal, _) => return None,
            };
        Some(Halves { is_later, own, mates, mate_position: mate.position })
    }

    /// Replaces `tidy` with the CIGAR less padding and empty operations, and with equal neighbours
    /// merged. The read must have a [`Read::span`].
    pub fn tidy_cigar(&self, tidy: &mut Vec<(Operation, u32)>) {
        tidy.clear();
        for word in
            self.cigar.iter().map(|word| u32::from_le_bytes(*word)).filter(|word| word / 16 > 0)
        {
            let Some(operation) = KINDS[word as usize % 16] else { continue };
            match tidy.last_mut() {
                Some((last, length)) if *last == operation => {
                    *length = length.saturating_add(word / 16)
                }
                _ => tidy.push((operation, word / 16)),
            }
        }
    }
}

/// Two codes in one byte. Taking them as one number lets the compiler use vectors.
#[inline(always)]
pub fn pack_pair(codes: [u8; 2]) -> u8 {
    u16::from_le_bytes(codes).wrapping_mul(0x1001).to_le_bytes()[1]
}

/// Replaces `packed` with `codes`, two to a byte, and then enough zeros for one comparison.
pub fn pack(codes: &[u8], packed: &mut Vec<u8>) {
    let (pairs, odd) = codes.as_chunks();
    packed.clear();
    packed.extend(pairs.iter().copied().map(pack_pair));
    packed.extend(odd.iter().map(|last| last << 4));
    packed.extend_from_slice(&[0; LANES / 2]);
}
