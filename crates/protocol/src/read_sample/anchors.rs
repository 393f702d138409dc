//! Some of a file's k-mers, which are chosen by their bases alone. A copy has the same, wherever its reads were
//! aligned and however they were trimmed or named.
//!
//! An *anchor* is 20 bases of a read, in the direction in which they were sequenced, that have `GC` in their middle.
//! Those with `CAGCTG` there rank first, so that a large file need only be searched for that. Then come those with
//! `AGCT`. All three are their own reverse complements, and so are found without regard to the strand.
//!
//! The anchors of the lowest ranks are [tallied](super::tally) three times: by themselves, with the qualities under them,
//! and with the name that a sequencer gave their read. Only the last two need more of a read than its bases, and the reads
//! that have one anchor lie together, so few slices of CRAM are touched.

use super::tally::{Tally, TallyDraft, Token};
use super::{ReadContent, ReadName, SMALL_FILE_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const BASES: usize = 20;
/// How many tokens each tally keeps. A bare one takes about 2 bytes, and a marked one 3.
const BARE_TOKENS: usize = 1024;
const QUALITY_TOKENS: usize = 128;
const NAME_TOKENS: usize = 64;
/// The splits of a large file take only the ranks under which it is expected to have so many anchors, with their repeats.
const BARE_ANCHORS: u64 = 32 * BARE_TOKENS as u64;
const MARKED_ANCHORS: u64 = 32 * QUALITY_TOKENS as u64;
const COSTLY_ANCHORS: u64 = QUALITY_TOKENS as u64;
/// Qualities that change less often under an anchor say nothing about its read.
const MIN_CHANGES: usize = 4;
/// So many tokens of each tally are keys, by which a file is paired with one of another sample.
const KEYS: usize = 16;

/// The bases as BAM packs them, four bits each.
const CAGCTG: u32 = 0x21_42_84;
/// The hashes of the anchors that have `CAGCTG` are under this.
const END_OF_FIRST: u64 = 1 << 52;
/// Those with `AGCT`, and those with only `GC`, have hashes from these on.
const START_OF_SECOND: u64 = END_OF_FIRST << 1;
const START_OF_THIRD: u64 = END_OF_FIRST << 5;
/// The bases of [`CAGCTG`] that each of the three kinds has.
const ALL_SIX: u32 = 0xff_ff_ff;
const INNER_FOUR: u32 = 0x0f_ff_f0;
const INNER_TWO: u32 = 0x00_ff_00;
/// The bases of an anchor before those six.
const BEFORE_MIDDLE: usize = (BASES - 6) / 2;
/// So many bytes are searched at once.
const STEP: usize = 32;

/// Keeps the order of hashes, and 18 significant bits of them.
fn rank_of(hash: u64) -> u32 {
    (hash as f32).to_bits() >> 5
}

/// The anchors of the reads that count in some splits of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchors {
    bare: Tally,
    by_qualities: Tally,
    by_names: Tally,
}

impl Anchors {
    /// Adds those of other splits of the file.
    pub fn absorb(&mut self, other: &Anchors) {
        *self = Anchors::sum([&*self, other].into_iter());
    }

    /// Those of all these splits of one file.
    pub(crate) fn sum<'a>(parts: impl Iterator<Item = &'a Anchors> + Clone) -> Anchors {
        Anchors {
            bare: Tally::sum(parts.clone().map(|part| &part.bare), BARE_TOKENS),
            by_qualities: Tally::sum(parts.clone().map(|part| &part.by_qualities), QUALITY_TOKENS),
            by_names: Tally::sum(parts.map(|part| &part.by_names), NAME_TOKENS),
        }
    }

    /// Drops what is beyond the anchors of `more` splits, which include its own.
    pub(crate) fn narrow_to(&mut self, more: &Anchors) {
        self.bare.narrow_to(&more.bare);
        self.by_qualities.narrow_to(&more.by_qualities);
        self.by_names.narrow_to(&more.by_names);
    }

    /// Hashes of the tokens that it has once, the lowest so many of each tally. A copy has some of them too.
    pub(super) fn keys(&self, most: usize) -> impl Iterator<Item = u64> {
        let marked = [&self.by_qualities, &self.by_names].into_iter();
        std::iter::once(&self.bare)
            .chain(marked.filter(|tally| tally.is_marked()))
            // Trimming may take an anchor from all of an amplicon's reads.
            .flat_map(move |tally| tally.singles(most.div_ceil(4)).take(most))
            .map(|token| xxh3_64(&token.0.to_le_bytes()))
    }

    /// Those by which it is sought among all files.
    pub(super) fn general_keys(&self) -> impl Iterator<Item = u64> {
        self.keys(KEYS)
    }

    /// Whether fewer occur more than once than in reads that cover the genome once on average.
    pub(super) fn are_seldom_repeated(&self) -> bool {
        let singles = self.bare.singles(1).count();
        10 * singles > 9 * self.bare.len()
    }

    /// Whether the other file has this one's reads, as their names or their qualities show.
    pub(super) fn have_marks_of(&self, original: &Anchors) -> bool {
        let is_copy = |ours: &Tally, theirs| {
            let agreement = ours.agreement_with(theirs);
            // A simulator may give all reads one course of qualities. The marks then say no more than the places do.
            let may_lack = if agreement.has_own_marks { 5 } else { 50 };
            let slack = if agreement.has_own_marks { 4.0 } else { 10.0 };
            ours.is_marked()
                && agreement.is_beyond_chance(slack)
                && agreement.lacks_at_most_one_in(may_lack)
        };
        is_copy(&self.by_qualities, &original.by_qualities)
            || is_copy(&self.by_names, &original.by_names)
    }

    /// The same as their bases alone show, above all by their errors.
    pub(super) fn have_bases_of(&self, original: &Anchors) -> bool {
        let agreement = self.bare.agreement_with(&original.bare);
        agreement.is_beyond_chance(10.0) && agreement.lacks_at_most_one_in(50)
    }

    /// Whether the other file lacks most of the k-mers that this one has once. In a deep file those are its errors.
    pub(super) fn have_own_errors(&self, other: &Anchors) -> bool {
        self.bare.agreement_with(&other.bare).lacks_the_rare()
    }
}

/// An anchor of the read at hand.
#[derive(Clone, Copy)]
struct Found {
    rank: u32,
    /// The index of its first base in the read as it is stored.
    start: usize,
}

/// Makes the [`Anchors`] of a split. Each read is [searched](Self::search). If it counts, it is then
/// [counted](Self::count), and [marked](Self::mark) if that is [wanted](Self::wants_marks).
pub struct AnchorSampler {
    found: Vec<Found>,
    bare: TallyDraft,
    by_qualities: TallyDraft,
    by_names: TallyDraft,
}

impl AnchorSampler {
    /// For a file of this size, in a format that seldom takes more than so many bits for a base, and that may be
    /// slow to give names and qualities.
    pub fn new(file_bytes: u64, bits_per_base: u64, are_marks_costly: bool) -> AnchorSampler {
        let bases = file_bytes.saturating_mul(8) / bits_per_base;
        let limit = |anchors: u64| match file_bytes {
            ..SMALL_FILE_BYTES => Token::BEYOND_ALL,
            _ => {
                let hash = (u64::MAX / bases).saturating_mul(anchors).min(END_OF_FIRST);
                Token::new(rank_of(hash), Token::UNMARKED)
            }
        };
        let marked_limit = limit(if are_marks_costly { COSTLY_ANCHORS } else { MARKED_ANCHORS });
        AnchorSampler {
            found: Vec::new(),
            bare: TallyDraft::new(limit(BARE_ANCHORS), BARE_TOKENS),
            by_qualities: TallyDraft::new(marked_limit, QUALITY_TOKENS),
            by_names: TallyDraft::new(marked_limit, NAME_TOKENS),
        }
    }

    /// Finds the anchors of a read that has so many bases, which are `packed` as in BAM.
    #[inline(always)]
    pub fn search(&mut self, packed: &[u8], bases: usize, is_reverse: bool) {
        self.found.clear();
        // Only those middles are sought that may still rank low enough.
        match self.last_rank() {
            last if last < rank_of(START_OF_SECOND) => {
                self.search_for::<ALL_SIX>(packed, bases, is_reverse)
            }
            last if last < rank_of(START_OF_THIRD) => {
                self.search_for::<INNER_FOUR>(packed, bases, is_reverse)
            }
            _ => self.search_for::<INNER_TWO>(packed, bases, is_reverse),
        }
    }

    /// Whether only a read that [may have a rare one](Self::may_have_rare) can have an anchor that ranks low enough.
    #[inline(always)]
    pub fn seeks_only_rare(&self) -> bool {
        self.last_rank() < rank_of(START_OF_SECOND)
    }

    /// False only for a read that has no anchor with `CAGCTG`. It is much faster than a search, if other bytes follow the bases.
    #[inline(always)]
    pub fn may_have_rare(packed: &[u8], bases: usize) -> bool {
        let steps = (bases.saturating_sub(BASES) / 2 + 1) / STEP + 1;
        let Some(mut rest) = packed.get(BEFORE_MIDDLE / 2..BEFORE_MIDDLE / 2 + steps * STEP + 3)
        else {
            return true;
        };
        let mut least = [u8::MAX; STEP];
        while let Some(bytes) = rest.first_chunk() {
            for (index, least) in least.iter_mut().enumerate() {
                let [even, odd] = [8, 4].map(|shift| differences::<ALL_SIX>(bytes, index, shift));
                *least = (*least).min(even).min(odd);
            }
            rest = &rest[STEP..];
        }
        least.iter().fold(false, |any, least| any | (*least == 0))
    }

    /// Finds those whose middle has these bases of `CAGCTG`.
    #[inline(always)]
    fn search_for<const MASK: u32>(&mut self, packed: &[u8], bases: usize, is_reverse: bool) {
        let Some(last_start) = bases.checked_sub(BASES) else { return };
        let mut first = BEFORE_MIDDLE / 2;
        while 2 * first <= last_start + BEFORE_MIDDLE {
            let hits = match packed[first..].first_chunk() {
                Some(bytes) => middles::<MASK>(bytes),
                None => middles::<MASK>(&padded(&packed[first..])),
            };
            if hits.iter().fold(0, |any, hit| any | hit) != 0 {
                self.take_hits(&hits, first, (packed, last_start), is_reverse);
            }
            first += STEP;
        }
    }

    #[inline(always)]
    fn last_rank(&self) -> u32 {
        self.bare.last_rank().max(self.last_marked_rank())
    }

    #[inline(always)]
    fn last_marked_rank(&self) -> u32 {
        self.by_qualities.last_rank().max(self.by_names.last_rank())
    }

    /// Takes the anchors whose [middles] were found from the byte `first` on.
    #[inline(never)]
    fn take_hits(
        &mut self,
        hits: &[u8; STEP],
        first: usize,
        (packed, last_start): (&[u8], usize),
        is_reverse: bool,
    ) {
        for (eight, first) in hits.as_chunks().0.iter().zip((first..).step_by(8)) {
            let mut hits = u64::from_le_bytes(*eight);
            while hits != 0 {
                let bit = hits.trailing_zeros() as usize;
                hits &= hits - 1;
                let start = (2 * (first + bit / 8) + bit % 8).wrapping_sub(BEFORE_MIDDLE);
                if start > last_start {
                    continue;
                }
                let bytes = &packed[start / 2..];
                let word = u128::from_be_bytes(
                    bytes.first_chunk().copied().unwrap_or_else(|| padded(bytes)),
                );
                let rank = rank_of(hash_of(word >> (128 - 4 * (BASES + start % 2)), is_reverse));
                if rank <= self.last_rank() {
                    self.found.push(Found { rank, start });
                }
            }
        }
    }

    /// Tallies the anchors of the read that was last searched.
    #[inline(always)]
    pub fn count(&mut self, read: &ReadContent) {
        for found in &self.found {
            self.bare.add(Token::new(found.rank, Token::UNMARKED), read.hash as u8);
        }
    }

    /// Whether that read's name and qualities are needed.
    #[inline(always)]
    pub fn wants_marks(&self) -> bool {
        self.found.iter().any(|found| found.rank <= self.last_marked_rank())
    }

    /// Tallies its anchors with those. The qualities are in the order of the stored bases, or are missing.
    pub fn mark(&mut self, read: &ReadContent, name: Option<ReadName>, qualities: &[u8]) {
        // An amplicon's reads differ only in these.
        let own = (read.hash ^ name.map_or(0, |name| name.hash) ^ xxh3_64(qualities)) as u8;
        let name = name.filter(|name| name.is_unique);
        let name = name.map_or(Token::UNMARKED, |name| Token::mark_of(name.hash));
        for &Found { rank, start } in &self.found {
            self.by_names.add(Token::new(rank, name), own);
            if rank <= self.by_qualities.last_rank() {
                let under = qualities.get(start..).and_then(<[u8]>::first_chunk);
                let mark = under.map_or(Token::UNMARKED, |run| mark_of(*run, read.is_reverse));
                self.by_qualities.add(Token::new(rank, mark), own);
            }
        }
    }

    /// The anchors of all that it has been given.
    pub fn finish(self) -> Anchors {
        Anchors {
            bare: self.bare.finish(),
            by_qualities: self.by_qualities.finish(),
            by_names: self.by_names.finish(),
        }
    }
}

/// For each of so many packed bytes, 1 if the bases of `CAGCTG` in the mask begin with its first base, and 2 if with its
/// second. Without branches, this becomes a few vector instructions.
#[inline(always)]
fn middles<const MASK: u32>(bytes: &[u8; STEP + 3]) -> [u8; STEP] {
    let mut hits = [0; STEP];
    for (index, hit) in hits.iter_mut().enumerate() {
        let begins = |shift: u32| u8::from(differences::<MASK>(bytes, index, shift) == 0);
        *hit = begins(8) | begins(4) << 1;
    }
    hits
}

/// Zero if the bytes from `index` on have those bases, after as many bits as `shift` is under 8.
#[inline(always)]
fn differences<const MASK: u32>(bytes: &[u8; STEP + 3], index: usize, shift: u32) -> u8 {
    let (motif, mask) = ((CAGCTG << shift).to_be_bytes(), (MASK << shift).to_be_bytes());
    let differs = |step: usize| (bytes[index + step] ^ motif[step]) & mask[step];
    differs(0) | differs(1) | differs(2) | differs(3)
}

/// Fewer bytes than an array has, and then zeros.
#[cold]
fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut array = [0; N];
    array[..bytes.len()].copy_from_slice(bytes);
    array
}

/// The hash of the anchor in the lowest bits of `kmer`. About one in 2⁶⁴ ÷ n of all k-mers has one under n.
#[inline(always)]
fn hash_of(kmer: u128, is_reverse: bool) -> u64 {
    const SPARE_BITS: usize = 128 - 4 * BASES;
    // To reverse the bits of BAM's codes is to reverse and complement the bases.
    let highest = if is_reverse { kmer.reverse_bits() } else { kmer << SPARE_BITS };
    let kmer = highest >> SPARE_BITS;
    let hash = xxh3_64(&kmer.to_le_bytes());
    match (kmer >> (2 * BASES - 12)) as u32 & ALL_SIX {
        CAGCTG => hash >> 12,
        middle if (middle ^ CAGCTG) & INNER_FOUR == 0 => START_OF_SECOND + (hash >> 8),
        _ => START_OF_THIRD + (hash >> 4),
    }
}

fn mark_of(mut qualities: [u8; BASES], is_reverse: bool) -> u16 {
    if is_reverse {
        qualities.reverse();
    }
    match qualities.array_windows().filter(|[one, next]| one != next).count() {
        ..MIN_CHANGES => Token::UNMARKED,
        _ => Token::mark_of(xxh3_64(&qualities)),
    }
}

#[cfg(test)]
#[test]
fn the_search_finds_every_anchor_that_ranks_low_enough() {
    let mut found = 0;
    for seed in 0..3000u64 {
        let random = |index: usize| xxh3_64(&(seed << 32 | index as u64).to_le_bytes()) as usize;
        let pieces = [&[1u8][..], &[2], &[4], &[8], &[15], &[1, 4, 2, 8], &[2, 1, 4, 2, 8, 4]];
        let codes = Vec::from_iter((1..150).flat_map(|index| pieces[random(index) % 7]).copied());
        let (bases, is_reverse) = (random(0) % codes.len(), seed % 2 == 1);
        // Bases that are not the read's may follow it.
        let given = &codes[..if seed % 4 < 2 { bases } else { codes.len() }];
        let packed =
            Vec::from_iter(given.chunks(2).map(|pair| pair[0] << 4 | pair[pair.len() - 1]));
        let hash = [END_OF_FIRST / 2, START_OF_THIRD / 2, u64::MAX / 2][seed as usize % 3];
        let draft = || TallyDraft::new(Token::new(rank_of(hash), Token::UNMARKED), 1);
        let mut sampler = AnchorSampler {
            found: Vec::new(),
            bare: draft(),
            by_qualities: draft(),
            by_names: draft(),
        };
        sampler.search(&packed, bases, is_reverse);
        let anchors =
            codes[..bases].windows(BASES).enumerate().filter(|(_, kmer)| kmer[9..11] == [4, 2]);
        let ranked = anchors.map(|(start, kmer)| {
            let kmer = kmer.iter().fold(0, |word, code| word << 4 | u128::from(*code));
            (rank_of(hash_of(kmer, is_reverse)), start)
        });
        let expected = ranked.filter(|(rank, _)| *rank <= sampler.last_rank());
        assert!(sampler.found.iter().map(|found| (found.rank, found.start)).eq(expected), "{seed}");
        let may_be_missed =
            sampler.seeks_only_rare() && !AnchorSampler::may_have_rare(&packed, bases);
        assert!(!may_be_missed || sampler.found.is_empty(), "{seed}");
        found += sampler.found.len();
    }
    assert!(found > 10_000, "{found}");
}

#[cfg(test)]
#[test]
fn a_lone_rare_anchor_is_noticed_wherever_it_lies() {
    for bases in BASES..300 {
        assert!(!AnchorSampler::may_have_rare(&[0x11; 200], bases));
        for start in 0..=bases - BASES {
            let mut codes = [1u8; 400];
            codes[start + BEFORE_MIDDLE..][..6].copy_from_slice(&[2, 1, 4, 2, 8, 4]);
            let packed = Vec::from_iter(codes.chunks(2).map(|pair| pair[0] << 4 | pair[1]));
            assert!(AnchorSampler::may_have_rare(&packed, bases), "{start} of {bases}");
        }
    }
}
