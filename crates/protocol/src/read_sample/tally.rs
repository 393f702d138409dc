//! How often a file has each of its lowest *tokens*: once, twice or more often. A token is an
//! [anchor](super::anchors), perhaps with a mark of its read.
//!
//! One inequality tells a copy from another lane. Take the tokens that one file has once, and let another have n₀ of them
//! never, n₁ once and n₂ twice. If its reads were drawn independently, each count follows some Poisson distribution, and
//! for any mixture of those n₁² ≤ 2 n₀ n₂. That holds whatever the depth, the variants and the errors are, and even if the qualities
//! follow from the bases. The original of a copy has them all, and most of them once.

use super::packing::{Packer, Unpacker};
use super::sketch::as_bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// An anchor keeps at most so many marks, or a deep amplicon's first would take all the room, and may be trimmed off.
const MARKS_OF_ANCHOR: usize = 32;
/// Counts stop here.
const OFTEN: u8 = 3;

/// An anchor's rank, and then a mark.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Token(pub u64);

impl Token {
    pub const UNMARKED: u16 = 0;
    pub const BEYOND_ALL: Token = Token(1 << 47);

    pub fn new(rank: u32, mark: u16) -> Token {
        Token(u64::from(rank) << 16 | u64::from(mark))
    }

    pub fn mark_of(hash: u64) -> u16 {
        (hash as u16).max(Token::UNMARKED + 1)
    }

    #[inline(always)]
    fn rank(self) -> u32 {
        (self.0 >> 16) as u32
    }

    fn mark(self) -> u16 {
        self.0 as u16
    }
}

#[derive(Clone, Copy)]
struct Count {
    times: u8,
    /// A hash of the read, if there is only one. A read has several anchors, and is only one piece of evidence.
    read: u8,
}

/// All tokens under a limit, but for the marks that an anchor has too many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// It is zero if nothing was drawn, as when an earlier release has mapped the file.
    limit: Token,
    /// Whether any token has a mark.
    is_marked: bool,
    /// The tokens, their counts, and the reads of those that it has once.
    #[serde(with = "as_bytes")]
    packed: Vec<u8>,
}

impl Tally {
    fn pack(limit: Token, tokens: &[(Token, Count)]) -> Tally {
        let is_marked = tokens.iter().any(|(token, _)| token.mark() != Token::UNMARKED);
        let mut out = Packer::default();
        if is_marked {
            let pair = |(token, _): &(Token, Count)| (token.rank().into(), token.mark().into());
            out.stacks(&Vec::from_iter(tokens.iter().map(pair)), u16::BITS);
        } else {
            out.ascending(tokens.iter().map(|(token, _)| token.rank().into()));
        }
        let counts = tokens.iter().map(|(_, count)| count);
        out.column(counts.clone().map(|count| count.times.into()));
        out.column(counts.filter(|count| count.times == 1).map(|count| count.read.into()));
        Tally { limit, is_marked, packed: out.finish() }
    }

    /// Its tokens, in their order. Bytes that no mapper writes stand for none.
    fn unpack(&self) -> std::vec::IntoIter<(Token, Count)> {
        self.try_to_unpack().unwrap_or_default().into_iter()
    }

    fn try_to_unpack(&self) -> Option<Vec<(Token, Count)>> {
        let mut input = Unpacker::new(&self.packed);
        let uncounted =
            |rank: u64, mark| (Token::new(rank as u32, mark), Count { times: 0, read: 0 });
        let mut tokens: Vec<_> = if self.is_marked {
            let pairs = input.stacks(u16::BITS)?.into_iter();
            pairs.map(|(rank, mark)| uncounted(rank, mark as u16)).collect()
        } else {
            input.ascending()?.into_iter().map(|rank| uncounted(rank, Token::UNMARKED)).collect()
        };
        input.column(&mut tokens, |(_, count), times| count.times = OFTEN.min(times as u8))?;
        let singles = tokens.iter_mut().filter(|(_, count)| count.times == 1);
        input.column(singles, |(_, count), read| count.read = read as u8)?;
        tokens.is_sorted_by_key(|(token, _)| *token).then_some(tokens)
    }

    /// The tally of all these splits of one file.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Tally>, most: usize) -> Tally {
        let parts = Vec::from_iter(parts.into_iter().filter(|part| part.limit != Token::default()));
        let limit = match parts[..] {
            [only] => return only.clone(),
            _ => parts.iter().map(|part| part.limit).min().unwrap_or_default(),
        };
        let under_limit = |part: &&'a Tally| part.unpack().take_while(|(token, _)| *token < limit);
        let mut all = Vec::from_iter(parts.iter().flat_map(under_limit));
        // This sort merges runs that are in order already.
        all.sort_by_key(|(token, _)| *token);
        all.dedup_by(|(token, more), (kept, count)| {
            if token == kept {
                count.times = OFTEN.min(count.times + more.times);
            }
            token == kept
        });
        let (tokens, beyond) = lowest(&all, most);
        Tally::pack(beyond.unwrap_or(limit), &tokens)
    }

    /// Drops what is beyond the tally of `more` splits, which include its own.
    pub fn narrow_to(&mut self, more: &Tally) {
        let limit = self.limit.min(more.limit);
        let kept = Vec::from_iter(self.unpack().take_while(|(token, _)| *token < limit));
        *self = Tally::pack(limit, &kept);
    }

    fn evidence(&self) -> impl Iterator<Item = (Token, Count)> {
        self.unpack().filter(|(token, _)| !self.is_marked || token.mark() != Token::UNMARKED)
    }

    /// How many different tokens it has.
    pub fn len(&self) -> usize {
        self.unpack().count()
    }

    /// The tokens that it has once, and at most so many of each anchor.
    pub fn singles(&self, of_anchor: usize) -> impl Iterator<Item = Token> {
        let mut rank = 0;
        let mut taken = 0;
        let singles = self.evidence().filter(|(_, count)| count.times == 1);
        singles.map(|(token, _)| token).filter(move |token| {
            taken = if token.rank() == rank { taken + 1 } else { 1 };
            rank = token.rank();
            taken <= of_anchor
        })
    }

    /// How far its tokens are among another file's.
    pub fn agreement_with(&self, original: &Tally) -> Agreement {
        let mut agreement = Agreement::default();
        let theirs = Vec::from_iter(original.unpack());
        let mut reads = [false; 256];
        let mut marks = Vec::new();
        for (token, count) in self.evidence().filter(|(token, _)| *token < original.limit) {
            let start = theirs.partition_point(|(own, _)| own.rank() < token.rank());
            let end = theirs.partition_point(|(own, _)| own.rank() <= token.rank());
            let stack = &theirs[start..end];
            if stack.get(MARKS_OF_ANCHOR - 1).is_some_and(|(last, _)| *last < token) {
                continue;
            }
            let found = stack.iter().find(|(own, _)| *own == token);
            match (count.times, found.map_or(0, |(_, count)| count.times)) {
                (1, 1) => {
                    agreement.once += 1;
                    reads[usize::from(count.read)] = true;
                    marks.push(token.mark());
                }
                (1, 2) => agreement.twice += 1,
                (1, 0) => {
                    agreement.never += 1;
                    agreement.lacking += 1;
                }
                (ours, theirs) => agreement.lacking += usize::from(theirs < ours),
            }
        }
        agreement.reads = reads.into_iter().filter(|is_seen| *is_seen).count();
        marks.sort_unstable();
        marks.dedup();
        agreement.has_own_marks = 8 * marks.len() >= 7 * agreement.reads;
        agreement
    }

    /// Whether its tokens have marks.
    pub fn is_marked(&self) -> bool {
        self.is_marked
    }
}

/// So many of these distinct, ascending tokens, and the first for which there is no room.
fn lowest(all: &[(Token, Count)], most: usize) -> (Vec<(Token, Count)>, Option<Token>) {
    let stacks = all.chunk_by(|one, next| one.0.rank() == next.0.rank());
    let mut kept = stacks.flat_map(|stack| stack.iter().take(MARKS_OF_ANCHOR).copied());
    (Vec::from_iter(kept.by_ref().take(most)), kept.next().map(|(beyond, _)| beyond))
}

/// What one file has of another's tokens.
#[derive(Default)]
pub struct Agreement {
    /// Those that it has less often.
    lacking: usize,
    /// Of those that the other has once, how many it has never, once and twice.
    never: usize,
    once: usize,
    twice: usize,
    /// In at least so many reads are those that both have once.
    reads: usize,
    /// Whether nearly each of those reads has a mark of its own.
    pub has_own_marks: bool,
}

impl Agreement {
    /// Whether the inequality is broken twice over, even if n₀ and n₂ have come out far too small.
    /// It takes more than twice the `slack` of reads.
    pub fn is_beyond_chance(&self, slack: f64) -> bool {
        let at_most = |tokens: usize| {
            let reads = (tokens * self.reads) as f64 / self.once.max(1) as f64;
            reads + 3.0 * reads.sqrt() + slack
        };
        self.reads.pow(2) as f64 > 4.0 * at_most(self.lacking) * at_most(self.twice)
    }

    /// Whether it lacks most of those that the other has once.
    pub fn lacks_the_rare(&self) -> bool {
        self.never > self.once + self.twice
    }

    pub fn lacks_at_most_one_in(&self, tokens: usize) -> bool {
        self.lacking * tokens <= self.lacking + self.once
    }
}

/// A [`Tally`] in the making.
pub struct TallyDraft {
    limit: Token,
    most: usize,
    counts: FxHashMap<Token, Count>,
}

impl TallyDraft {
    /// It will keep so many tokens, and none from this limit on.
    pub fn new(limit: Token, most: usize) -> TallyDraft {
        TallyDraft { limit, most, counts: FxHashMap::default() }
    }

    /// No anchor of a later rank is needed.
    #[inline(always)]
    pub fn last_rank(&self) -> u32 {
        self.limit.rank()
    }

    /// Counts a token of the read that has this hash.
    #[inline(always)]
    pub fn add(&mut self, token: Token, read: u8) {
        self.add_count(token, Count { times: 1, read });
    }

    fn add_count(&mut self, token: Token, count: Count) {
        if token >= self.limit {
            return;
        }
        let add = |own: &mut Count| own.times = OFTEN.min(own.times + count.times);
        self.counts.entry(token).and_modify(add).or_insert(count);
        if self.counts.len() >= 2 * self.most {
            let kept = self.take_lowest();
            self.counts.extend(kept);
        }
    }

    fn take_lowest(&mut self) -> Vec<(Token, Count)> {
        let mut all = Vec::from_iter(self.counts.drain());
        all.sort_unstable_by_key(|(token, _)| *token);
        let (kept, beyond) = lowest(&all, self.most);
        self.limit = beyond.unwrap_or(self.limit);
        kept
    }

    pub fn finish(mut self) -> Tally {
        let tokens = self.take_lowest();
        Tally::pack(self.limit, &tokens)
    }
}
