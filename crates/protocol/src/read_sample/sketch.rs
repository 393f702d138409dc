//! About three bytes for each of up to 2,048 reads, by which two files of one sample are compared thoroughly.
//!
//! Each position has a *level*: 1 for every second one, 2 for every fourth, and so on. A read's *probe* is the position of
//! the highest level that it covers, and a sketch has the reads of the highest probes. That choice needs neither names nor
//! qualities, which CRAM is slow to give, and neither renaming nor trimming changes much about it. It takes whole stacks
//! of reads, so that it touches few slices.
//!
//! Of each read it keeps the probe and a *mark*. That is a hash of the first that the read has of these: a sequencer's
//! name, a [core](super::trimmed) of qualities, or just its whole record.
//!
//! As with a [`ReadSample`](super::ReadSample), a file's sketch is the same however the file is split.

use super::packing::{Packer, Unpacker};
use super::{ABSENT, ReadContent, ReadName, ReadPlace, SMALL_FILE_BYTES, trimmed};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Two files that share a hundredth of their reads then have 20 marks in common.
const MAX_MARKS: usize = 2048;
/// A file whose reads lie in a few places may miss all high probes. It gives so many reads of lower ones.
const MIN_READS: u64 = 48;
/// A large CRAM file has at most so many probes in the whole reference, since each costs a slice's names and qualities.
const MAX_COSTLY_PROBES: u64 = 64;
/// A CRAM file of fewer bytes has few splits, so each can afford to look for [`MIN_READS`].
const FEW_SPLITS_BYTES: u64 = 256 << 20;
/// A probe has its contig's number above so many bits.
const POSITION_BITS: u32 = 34;
const LEVELS: usize = POSITION_BITS as usize;

/// Reads are chosen in this order: by falling level, and then by mark.
pub(super) type Priority = u32;

const MARK_BITS: u32 = 24;
/// The bit of a mark that is set for a [plain](MarkedRead::is_plain) one.
const PLAIN: u32 = 1;
/// The one that is set for the reverse strand. Mates have one name, and may cover one probe.
const REVERSE: u32 = 2;
/// The priority that comes after those of all reads.
const UNLIMITED: Priority = (LEVELS as u32) << MARK_BITS;

/// The priority that comes after those of this level and the higher ones.
fn end_of_level(level: u32) -> Priority {
    (LEVELS as u32 - level) << MARK_BITS
}

/// What is kept of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MarkedRead {
    pub probe: u64,
    pub mark: u32,
}

impl MarkedRead {
    /// Whether the mark is of a whole record, which lanes may share if their reads are merely numbered.
    pub fn is_plain(&self) -> bool {
        self.mark & PLAIN != 0
    }

    pub fn on_other_strand(&self) -> MarkedRead {
        MarkedRead { mark: self.mark ^ REVERSE, ..*self }
    }

    pub fn priority(&self) -> Priority {
        end_of_level(self.probe.trailing_zeros() + 1) | self.mark
    }
}

/// The probe of a read that spans so many positions.
#[inline(always)]
fn probe_of(place: ReadPlace, span: u32) -> u64 {
    // Each contig has its probes elsewhere, and none has them at the round numbers where users cut regions.
    let offset = place.contig.wrapping_add(1).wrapping_mul(0x9e37_79b9);
    let before = u64::from(place.position) + u64::from(offset);
    let last = before + u64::from(span.max(1));
    let level = (before ^ last).ilog2();
    u64::from(place.contig) << POSITION_BITS | last >> level << level
}

/// All reads of some kind that come before a limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Marks {
    pub limit: Priority,
    /// The lowest level among them.
    shift: u8,
    /// The probes and the marks, and then which of those are plain. Only suspects are ever unpacked.
    #[serde(with = "as_bytes")]
    packed: Vec<u8>,
}

impl Marks {
    fn pack(mut draft: Draft) -> Marks {
        draft.reads.sort_unstable();
        let shift = draft.reads.iter().map(|read| read.probe.trailing_zeros()).min().unwrap_or(0);
        let pair = |read: &MarkedRead| (read.probe >> shift, read.mark >> 1);
        let mut out = Packer::default();
        out.stacks(&Vec::from_iter(draft.reads.iter().map(pair)), MARK_BITS - 1);
        out.column(draft.reads.iter().map(|read| read.is_plain().into()));
        Marks { limit: draft.limit, shift: shift as u8, packed: out.finish() }
    }

    /// Whether no read of the file was left out for want of room.
    pub fn is_complete(&self) -> bool {
        self.limit == UNLIMITED
    }

    /// Its reads, by probe. Bytes that no mapper writes are passed over.
    pub fn unpack(&self) -> Vec<MarkedRead> {
        let mut input = Unpacker::new(&self.packed);
        let read = |(probe, mark): (u64, u32)| MarkedRead {
            probe: probe.wrapping_shl(self.shift.into()),
            mark: mark << 1,
        };
        let pairs = input.stacks(MARK_BITS - 1).unwrap_or_default();
        let mut reads = Vec::from_iter(pairs.into_iter().map(read));
        input.column(&mut reads, |read, is_plain| read.mark |= is_plain as u32 & PLAIN);
        reads.retain(|read| read.probe.trailing_zeros() < POSITION_BITS);
        reads
    }
}

/// Serde would copy a vector byte by byte, and a night decodes every file's.
pub(super) mod as_bytes {
    use serde::de::{Deserializer, Error, SeqAccess, Visitor};

    pub fn serialize<S: serde::Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
        struct Bytes;
        impl<'de> Visitor<'de> for Bytes {
            type Value = Vec<u8>;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Vec<u8>, E> {
                Ok(bytes.to_vec())
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Vec<u8>, A::Error> {
                std::iter::from_fn(|| bytes.next_element().transpose()).collect()
            }
        }
        input.deserialize_bytes(Bytes)
    }
}

/// [`Marks`] in the making.
struct Draft {
    limit: Priority,
    reads: Vec<MarkedRead>,
}

impl Draft {
    fn new() -> Draft {
        Draft { limit: UNLIMITED, reads: Vec::new() }
    }

    fn add(&mut self, read: MarkedRead) {
        if read.priority() < self.limit {
            self.reads.push(read);
        }
        if self.reads.len() >= 2 * MAX_MARKS {
            self.prune(self.limit);
        }
    }

    /// Keeps only [`MAX_MARKS`] reads, and none from this limit on.
    fn prune(&mut self, limit: Priority) {
        self.limit = self.limit.min(limit);
        if self.reads.len() > MAX_MARKS {
            let (_, beyond, _) =
                self.reads.select_nth_unstable_by_key(MAX_MARKS, MarkedRead::priority);
            self.limit = self.limit.min(beyond.priority());
        }
        self.reads.retain(|read| read.priority() < self.limit);
    }
}

/// Which levels a file's splits take, whatever their reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Floor {
    /// Lower levels are taken only while there are too few reads.
    level: u32,
    min_reads: u64,
}

/// Stands for the reads that count in some splits of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSketch {
    floor: Floor,
    /// The number of reads of each level, from the highest down to the lowest that is taken. A sketch that was never drawn has none.
    reads_by_level: Vec<u64>,
    pub(super) marks: Marks,
}

impl ReadSketch {
    /// Whether it has no reads, as when an earlier release has mapped the file.
    pub fn is_absent(&self) -> bool {
        self.reads_by_level.is_empty()
    }

    /// Adds the sketch of other splits of the file.
    pub fn absorb(&mut self, other: &ReadSketch) {
        *self = ReadSketch::sum([&*self, other]);
    }

    /// The sketch of all these splits of one file.
    pub(crate) fn sum<'a>(parts: impl IntoIterator<Item = &'a ReadSketch>) -> ReadSketch {
        let parts = Vec::from_iter(parts.into_iter().filter(|part| !part.is_absent()));
        let floor = match parts[..] {
            [] => return ReadSketch::default(),
            [only] => return only.clone(),
            [first, ..] => first.floor,
        };
        let (mut reads_by_level, mut marks) = (vec![0u64; LEVELS], Draft::new());
        for part in parts {
            reads_by_level.truncate(part.reads_by_level.len());
            for (sum, reads) in reads_by_level.iter_mut().zip(&part.reads_by_level) {
                *sum = sum.saturating_add(*reads);
            }
            marks.limit = marks.limit.min(part.marks.limit);
            marks.reads.extend(part.marks.unpack());
        }
        let lowest_level = (LEVELS - reads_by_level.len()) as u32;
        ReadSketcher { floor, lowest_level, reads_by_level, marks }.finish()
    }

    /// Drops what is not in the sketch of `more` splits, which include its own.
    pub(crate) fn narrow_to(&mut self, more: &ReadSketch) {
        let mut draft = Draft { limit: self.marks.limit, reads: self.marks.unpack() };
        draft.prune(more.marks.limit);
        self.marks = Marks::pack(draft);
    }
}

/// Whether each of these files has reads of its own where another has reads too, as lanes and chunks do. An extract has
/// none, and nor has a piece by region.
pub(super) fn are_independent(files: &[&ReadSketch]) -> bool {
    const MIN_OWN_READS: usize = 32;
    let limit = files.iter().map(|file| file.marks.limit).min().unwrap_or(0);
    let mut all = Vec::new();
    for (number, file) in files.iter().enumerate() {
        let reads = file.marks.unpack().into_iter().filter(|read| read.priority() < limit);
        all.extend(reads.map(|read| (read, number)));
    }
    all.sort_unstable();
    let mut own_reads = vec![0; files.len()];
    let stacks = all.chunk_by(|one, next| one.0.probe == next.0.probe);
    for stack in stacks.filter(|stack| stack.iter().any(|(_, file)| *file != stack[0].1)) {
        let alike = stack.chunk_by(|one, next| one.0 == next.0);
        alike.filter(|all| all.len() == 1).for_each(|all| own_reads[all[0].1] += 1);
    }
    own_reads.iter().all(|reads| *reads >= MIN_OWN_READS)
}

/// Makes the [`ReadSketch`] of a split. The reads that it [wants](Self::wants) are [added](Self::add).
pub struct ReadSketcher {
    floor: Floor,
    lowest_level: u32,
    reads_by_level: Vec<u64>,
    marks: Draft,
}

impl ReadSketcher {
    /// For a file of this size, in a format that seldom takes more than so many bits for a base. If the
    /// format is slow to give names and qualities, `costly_positions` is the length of the reference.
    pub fn new(file_bytes: u64, bits_per_base: u64, costly_positions: Option<u64>) -> ReadSketcher {
        // If there is a probe at every nth position, one base in n lies on a probe.
        let bases = file_bytes.saturating_mul(8) / bits_per_base;
        let level_of = |step: u64| step.max(1).ilog2().min(POSITION_BITS - 1);
        let level = level_of(bases / MAX_MARKS as u64);
        let floor = match costly_positions.filter(|_| file_bytes >= SMALL_FILE_BYTES) {
            Some(positions) => Floor {
                level: level.max(level_of(2 * positions / MAX_COSTLY_PROBES)),
                min_reads: if file_bytes < FEW_SPLITS_BYTES { MIN_READS } else { 0 },
            },
            None => Floor { level, min_reads: MIN_READS },
        };
        let mut sketcher = ReadSketcher {
            floor,
            lowest_level: 0,
            reads_by_level: vec![0; LEVELS],
            marks: Draft::new(),
        };
        sketcher.drop_needless_levels();
        sketcher
    }

    /// Whether a read that spans so many positions may belong in the sketch.
    #[inline(always)]
    pub fn wants(&self, place: ReadPlace, span: u32) -> bool {
        probe_of(place, span).trailing_zeros() >= self.lowest_level
    }

    /// Adds a read that it wants.
    pub fn add(&mut self, read: &ReadContent, span: u32, name: Option<ReadName>, qualities: &[u8]) {
        let probe = probe_of(read.place, span);
        self.reads_by_level[LEVELS - 1 - probe.trailing_zeros() as usize] += 1;
        let marked = |hash: u64, is_plain: bool| {
            let bits = (xxh3_64(&hash.to_le_bytes()) >> (64 - MARK_BITS)) as u32;
            let flags = (PLAIN * u32::from(is_plain)) | (REVERSE * u32::from(read.is_reverse));
            MarkedRead { probe, mark: bits & !(PLAIN | REVERSE) | flags }
        };
        let mark = match name {
            Some(name) if name.is_unique => Some(marked(name.hash, false)),
            _ => match trimmed::core_of(qualities) {
                ABSENT => name.map(|name| {
                    marked(name.hash ^ read.hash.rotate_left(32) ^ xxh3_64(qualities), true)
                }),
                core => Some(marked(core.into(), false)),
            },
        };
        mark.into_iter().for_each(|mark| self.marks.add(mark));
        self.drop_needless_levels();
    }

    fn drop_needless_levels(&mut self) {
        let mut higher_reads = 0u64;
        let is_needed = |(reads, level): &(&u64, u32)| {
            let wanted = match *level >= self.floor.level {
                true => MAX_MARKS as u64,
                false => self.floor.min_reads,
            };
            let is_needed = higher_reads < wanted;
            higher_reads = higher_reads.saturating_add(**reads);
            is_needed
        };
        let levels = self.reads_by_level.iter().zip((0..POSITION_BITS).rev());
        let needed = levels.take_while(is_needed).count();
        self.reads_by_level.truncate(needed);
        self.lowest_level = (LEVELS - needed) as u32;
    }

    /// The sketch of all that it has been given.
    pub fn finish(mut self) -> ReadSketch {
        self.drop_needless_levels();
        if self.reads_by_level.iter().all(|reads| *reads == 0) {
            return ReadSketch::default();
        }
        let limit = end_of_level(self.lowest_level);
        self.marks.prune(limit);
        ReadSketch {
            floor: self.floor,
            reads_by_level: self.reads_by_level,
            marks: Marks::pack(self.marks),
        }
    }
}
